//! One-off queries: their rows, their parameters, their bounds, and which of them may be waited for.

use std::{collections::BTreeSet, sync::Arc};

use driftwood_flow::{App, Author, Edit, QueryError, Replica, Row, Type, Value};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    against_sqlite::{SCHEMA, ask_sqlite, load_replica, load_sqlite, random_rows},
    compile,
    queries::Queries,
};

fn ask(replica: &Replica, sql: &str, parameters: &[Value]) -> Result<Vec<Row>, QueryError> {
    let query = replica.app().query(sql, parameters, |_| true)?;
    query.gather::<QueryError>(replica.calendar(), |id, _| Ok(replica.read(id)))?.answer()
}

/// Items from 0 on, whose tags are `a`, `B` and `c` in turn.
fn with_items(count: i64) -> Replica {
    let mut replica = Replica::new(compile(SCHEMA).into());
    let table = replica.app().find("items").unwrap();
    let row = |id: i64| [id.into(), Value::Null, 1.into(), ["a", "B", "c"][id as usize % 3].into()];
    let edits = Vec::from_iter((0..count).map(|id| Edit::Insert { table, row: Row::new(row(id)) }));
    replica.merge(&replica.prepare(&mut Author::new(1), &edits).unwrap());
    replica.step();
    replica
}

#[test]
fn random_queries_agree_with_sqlite_also_in_how_many_rows_are_equal() {
    let app = Arc::new(compile(SCHEMA));
    for seed in 0..2_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let data = Vec::from_iter(app.relations().map(|(_, it)| random_rows(it, &mut rng)));
        let (sqlite, replica) = (load_sqlite(&app, &data), load_replica(&app, &data));
        let query = Queries { has_absence: true, budget: 3, ..Queries::new(rng, &app) }.query();
        let rows = match ask(&replica, &query.sql, &[]) {
            Err(error) if error.to_string().contains("too large") => continue,
            rows => rows.unwrap_or_else(|error| panic!("{error}: {}", query.sql)),
        };
        let count = format!("SELECT COUNT(*) FROM ({})", query.sql);
        let count: i64 = sqlite.query_row(&count, [], |row| row.get(0)).unwrap();
        let found = (rows.len() as i64, BTreeSet::from_iter(rows));
        assert_eq!(found, (count, ask_sqlite(&sqlite, "v", &query)), "seed {seed}: {}", query.sql);
    }
}

#[test]
fn rows_come_sorted_and_cut() {
    let sql = "SELECT id FROM items WHERE tag ILIKE $1 ORDER BY id DESC LIMIT $2 OFFSET 1";
    let rows = ask(&with_items(20), sql, &["b%".into(), 2.into()]).unwrap();
    assert_eq!(rows, [16, 13].map(|id| Row::new([id.into()])));
}

#[test]
fn a_parameter_stays_a_value() {
    let replica = with_items(3);
    let mut values = vec![Value::Null, true.into(), i64::MIN.into(), 1e300.into(), (-0.1).into()];
    values.extend(["' OR TRUE; --", "$1", "\0"].map(Value::from));
    values.push([0_u8, 255].as_slice().into());
    let logical = [
        (Type::Date, "0001-01-31"),
        (Type::Timestamp, "2027-01-31T08:30:00.000001Z"),
        (Type::Numeric, "-0.1234567890123456789012345678901234567891"),
        (Type::Uuid, "00112233-4455-6677-8899-aabbccddeeff"),
    ];
    values.extend(logical.map(|(ty, text)| ty.parse(text).unwrap()));
    for value in values {
        let rows = ask(&replica, "SELECT $1 FROM items WHERE id = 1", std::slice::from_ref(&value));
        assert_eq!(rows, Ok(vec![Row::new([value])]));
    }
    let rows = ask(&replica, "SELECT id FROM items ORDER BY $1 DESC LIMIT 1", &[1.into()]);
    assert_eq!(rows, Ok(vec![Row::new([0.into()])]), "it was taken for a column's number");
    for (sql, problem) in [
        ("SELECT $2 FROM items", "has no value"),
        ("SELECT id FROM items", "has no $1"),
        ("SELECT id FROM $1", ""),
        ("SELECT $1 FROM items; SELECT 1 FROM items", "one statement"),
        ("SELECT $1 FROM items WHERE tag = auth.uid()", "cannot read claims"),
    ] {
        let error = ask(&replica, sql, &["items".into()]).unwrap_err();
        assert!(error.to_string().contains(problem), "{sql}: {error}");
    }
}

#[test]
fn nothing_is_told_of_what_the_caller_may_not_read() {
    let app = Arc::new(compile(SCHEMA));
    let refusal = |sql| app.query(sql, &[], |id| app[id].name == "links").unwrap_err();
    for sql in [
        "SELECT rat FROM owners",
        "SELECT a FROM links LEFT JOIN owners ON id = a",
        "SELECT a FROM links WHERE a IN (SELECT id FROM owners)",
        "SELECT a FROM links WHERE NOT EXISTS (SELECT 1 FROM owners)",
    ] {
        assert_eq!(refusal(sql), QueryError::MayNotRead("owners".into()));
    }
    assert!(!refusal("SELECT 1 FROM ownerz").to_string().contains("owners"));
}

#[test]
fn a_query_that_would_take_too_much_is_refused() {
    let (replica, long) = (with_items(10_000), Value::from("x".repeat(500_000).as_str()));
    for (sql, parameters) in [
        ("SELECT a.id FROM items a, items b, items c", vec![]),
        ("SELECT a.id FROM items a JOIN items b ON a.size + b.size = 0", vec![]),
        ("SELECT a.id, b.id AS other FROM items a JOIN items b ON b.id < 11", vec![]),
        ("SELECT id FROM items WHERE tag || $1 LIKE '%y%'", vec![long.clone()]),
        ("SELECT $1 FROM items", vec![long.clone()]),
        (&format!("SELECT id AS {} FROM items", "a".repeat(5_000)), vec![]),
        (
            &format!("SELECT id FROM items WHERE 'x'{} LIKE $2", " || $1".repeat(20)),
            vec!["a".repeat(1_000).as_str().into(), "%a_".repeat(300).as_str().into()],
        ),
    ] {
        let answer = ask(&replica, sql, &parameters);
        assert!(matches!(answer, Err(QueryError::TooLarge { .. })), "{sql}");
    }
}

#[test]
fn an_absence_is_found_without_building_every_pair() {
    let sql = "SELECT id FROM items a WHERE id < 2500 AND NOT EXISTS \
        (SELECT 1 FROM items b WHERE b.id < 2500 AND b.id / 5000 = a.id / 5000 AND b.id > a.id)";
    assert_eq!(ask(&with_items(2_500), sql, &[]), Ok(vec![Row::new([2_499.into()])]));
}

#[test]
fn only_what_stays_true_may_be_waited_for() {
    let views = "CREATE TABLE stock (id BIGINT PRIMARY KEY, n PN_COUNTER);
        CREATE GROW ONLY SET badges (id BIGINT, badge TEXT);
        CREATE VIEW total AS SELECT SUM(n) AS n, COUNT(*) AS keys, MIN(n) AS least FROM hits;";
    let app: Arc<App> = compile(&format!("{SCHEMA}{views}")).into();
    for (sql, stays_true) in [
        ("SELECT n FROM total WHERE n >= 10 AND keys > 2", true),
        ("SELECT n FROM total WHERE n < 10", false),
        ("SELECT n FROM total WHERE n = 10", false),
        ("SELECT n FROM total WHERE least >= 10", false),
        ("SELECT n FROM total WHERE n >= keys", false),
        ("SELECT id FROM badges GROUP BY id HAVING COUNT(*) >= 3", true),
        ("SELECT id FROM badges b LEFT JOIN best USING (id) WHERE n > 3 AND badge = 'a'", true),
        ("SELECT MAX(n) FROM best HAVING MAX(n) > 3", true),
        ("SELECT SUM(n) FROM best HAVING SUM(n) > 3", false),
        ("SELECT 1 FROM hits HAVING COUNT(DISTINCT n) > 3", false),
        ("SELECT 1 FROM stock HAVING SUM(n) > 3", false),
        ("SELECT 1 FROM stock HAVING COUNT(*) > 3", true),
        ("SELECT 1 FROM items HAVING COUNT(*) > 3", false),
        ("SELECT id FROM liked", false),
        ("SELECT id FROM hits WHERE id NOT IN (SELECT id FROM badges)", false),
        ("SELECT id FROM hits WHERE DATE '2027-01-01' + id > CURRENT_DATE", false),
    ] {
        let query = app.query(sql, &[], |_| true).unwrap();
        assert_eq!(query.check_as_threshold().is_ok(), stays_true, "{sql}");
    }
}
