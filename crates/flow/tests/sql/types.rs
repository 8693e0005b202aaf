//! Dates, times, exact numbers and UUIDs, where PostgreSQL is no guide. `driftwood-postgres` tests the rest against it.

use std::sync::Arc;

use driftwood_flow::{App, Author, Edit, EditError, Physical, Replica, Row, Type, Value};

use crate::{compile, relation};

const SALES: &str = "CREATE TABLE sales (id UUID PRIMARY KEY, day DATE, at TIMESTAMPTZ, price NUMERIC(6,2), rate REAL);";

fn number(text: &str) -> Value {
    Type::Numeric.parse(text).unwrap()
}

#[test]
fn a_mistake_is_named() {
    for (query, expected) in [
        ("day > '01/02/2027'", "is no DATE"),
        ("day > '2027-02-29'", "is no DATE"),
        ("day = '2027-01-01 12:00'", "is no DATE"),
        ("at > '2027-01-01 12:00 Europe/Berlin'", "is no TIMESTAMPTZ"),
        ("at > '2016-12-31 23:59:60'", "is no TIMESTAMPTZ"),
        ("id = 'abc'", "is no UUID"),
        ("price > 'NaN'", "is no NUMERIC"),
        ("price > 1e200", "out of range"),
        ("price::NUMERIC(101,2)", "NUMERIC(101,2) is not supported"),
        ("at + INTERVAL '1.5 months'", "is no INTERVAL"),
        ("INTERVAL '1 day'", "this use of INTERVAL"),
        ("price + INTERVAL '1 day'", "needs TIMESTAMPTZ or DATE"),
        ("at - at", "the difference of two times"),
        ("at + 1", "a number cannot be added"),
        ("day + day", "not DATE"),
        ("day = 1", "mixes DATE with BIGINT"),
        ("ROUND(rate)", "ROUND needs NUMERIC"),
        ("DATE_TRUNC('dow', at)", "needs a unit"),
        ("price AS x FROM sales UNION SELECT 0.5", "UNION mixes NUMERIC with DOUBLE"),
    ] {
        let file = format!("{SALES}\nCREATE VIEW v AS SELECT {query} AS x FROM sales");
        let error = App::from_sql(&file).expect_err(query).to_string();
        assert!(error.starts_with("line 2") && error.contains(expected), "{query}: {error}");
    }
}

#[test]
fn a_constant_with_a_fraction_is_exact_only_where_it_meets_an_exact_number() {
    let view = "CREATE VIEW v (a, b, c, d, e) AS
        SELECT 0.1 + 0.2, SUM(price) * 1.1, MAX(rate * 1.1), MAX(price * rate), ROUND(COUNT(*) / 3.0, 2) FROM sales";
    let app = compile(&format!("{SALES} {view}"));
    let types = Vec::from_iter(relation(&app, "v").columns.iter().map(|column| column.ty));
    assert_eq!(types, [Type::Real, Type::Numeric, Type::Real, Type::Real, Type::Numeric]);
}

#[test]
fn defaults_are_read_as_pg_dump_writes_them_and_the_types_names_are_still_names() {
    let app = compile(
        "CREATE TABLE t (uuid uuid PRIMARY KEY, date date DEFAULT '2027-01-31'::date,
         numeric numeric(30,20) DEFAULT 0.12345678901234567890, b numeric DEFAULT '-2.50'::numeric,
         c timestamp with time zone DEFAULT '2027-01-31 01:00:00+01'::timestamp with time zone);
         CREATE VIEW v AS SELECT uuid, date, numeric FROM t WHERE date > '2027-01-01'",
    );
    let defaults = relation(&app, "t").columns.iter().filter_map(|it| it.default.logical_text());
    assert_eq!(
        Vec::from_iter(defaults),
        ["2027-01-31", "0.1234567890123456789", "-2.5", "2027-01-31T00:00:00Z"]
    );
    assert!(
        App::from_sql("CREATE TABLE t (k INT PRIMARY KEY, v NUMERIC(3,1) DEFAULT 0.25)").is_err()
    );
}

#[test]
fn a_write_with_too_many_digits_is_refused() {
    let app = Arc::new(compile("CREATE TABLE t (k NUMERIC(3,1) PRIMARY KEY, v NUMERIC(3,1))"));
    let (table, replica) = (app.find("t").unwrap(), Replica::new(app.clone()));
    for (text, fits) in [("-99.90", true), ("0", true), ("100", false), ("0.05", false)] {
        let edit = Edit::Insert { table, row: Row::new([number("1"), number(text)]) };
        let error = replica.prepare(&mut Author::new(1), &[edit]).err();
        assert!(
            matches!((error, fits), (None, true) | (Some(EditError::TooManyDigits { .. }), false)),
            "{text}"
        );
        assert_eq!(app[table].accepts_key(&[number(text)]), fits, "{text}");
    }
}

#[test]
fn only_a_valid_value_in_its_one_form_is_decoded() {
    for bytes in ["1.50", "01", "-0", "1e2", "", "x"] {
        assert_eq!(Type::Numeric.decode(Physical::Bytes(bytes.as_bytes())), None, "{bytes}");
    }
    assert_eq!(Type::Uuid.decode(Physical::Bytes(&[0; 15])), None);
    for (ty, text, step) in [
        (Type::Date, "0001-01-01", -1),
        (Type::Date, "9999-12-31", 1),
        (Type::Timestamp, "0001-01-01T00:00:00Z", -1),
        (Type::Timestamp, "9999-12-31T23:59:59.999999Z", 1),
    ] {
        let last = ty.parse(text).unwrap();
        let Physical::Int(integer) = last.physical() else {
            panic!("{ty} is an integer underneath")
        };
        assert_eq!(last.logical_text().unwrap(), text);
        assert_eq!(ty.decode(Physical::Int(integer + step)), None);
    }
}

#[test]
fn a_key_that_does_not_fit_is_told_which_column_is_at_fault() {
    let app = crate::compile("CREATE SET sales (note TEXT, total NUMERIC(12,2));");
    let note = |text: &str| driftwood_flow::Value::from(text);
    let total = |text| driftwood_flow::Type::Numeric.parse(text).unwrap();
    for (key, problem) in [
        (vec![note("a")], "2 column(s), not 1"),
        (vec![Default::default(), total("1")], "`note` cannot be NULL"),
        (vec![note("a"), note("1")], "`total` is NUMERIC, not TEXT"),
        (vec![note("a"), total("2.505")], "`total` is NUMERIC(12,2), which cannot hold"),
        (vec![note(&"a".repeat(513)), total("1")], "512 bytes"),
    ] {
        let found = crate::relation(&app, "sales").key_problem(&key);
        assert!(found.contains(problem), "{found}");
    }
}
