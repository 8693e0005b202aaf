//! What a file's statements declare.

use driftwood_flow::{Concurrent, Definition, Limits, Merge, TallyKind, Type, Value};

use crate::{PINECREST, compile, relation};

#[test]
fn a_table_has_its_key_nulls_defaults_and_merges() {
    let app = compile(
        r#"CREATE TABLE Scores (game INT, "Player" TEXT, note TEXT, rate REAL DEFAULT -2 NOT NULL,
             best BIGINT NOT NULL MERGE MAX DEFAULT 0, first BIGINT MERGE MIN,
             PRIMARY KEY (game, "Player"));
           create table notes (id bigint primary key, body text) on conflict keep all"#,
    );
    let scores = relation(&app, "scores");
    let columns: Vec<_> = scores
        .columns
        .iter()
        .map(|c| (&*c.name, c.ty, c.nullable, c.default.clone(), c.merge))
        .collect();
    let expected = [
        ("game", Type::Int, false, Value::Null, Merge::LastWriter),
        ("Player", Type::Text, false, Value::Null, Merge::LastWriter),
        ("note", Type::Text, true, Value::Null, Merge::LastWriter),
        ("rate", Type::Real, false, (-2.0).into(), Merge::LastWriter),
        ("best", Type::Int, false, Value::Int(0), Merge::Max),
        ("first", Type::Int, true, Value::Null, Merge::Min),
    ];
    assert_eq!(columns, expected);
    assert_eq!((scores.key_len, &scores.definition), (2, &Definition::Table(Concurrent::PickOne)));
    assert_eq!(relation(&app, "notes").definition, Definition::Table(Concurrent::KeepAll));
}

#[test]
fn every_kind_of_tally_has_a_spelling() {
    let cases = [
        ("TABLE t (k INT PRIMARY KEY, n COUNTER)", TallyKind::Counter, 1),
        ("TABLE t (n COUNTER)", TallyKind::Counter, 0),
        ("TABLE t (a INT, b TEXT, n PN_COUNTER, PRIMARY KEY (a, b))", TallyKind::PnCounter, 2),
        ("TABLE t (k INT PRIMARY KEY, n FLAG)", TallyKind::Flag, 1),
        ("TABLE t (k INT PRIMARY KEY, n MAXIMUM)", TallyKind::Max, 1),
        ("TABLE t (k INT PRIMARY KEY, n MINIMUM)", TallyKind::Min, 1),
        ("SET t (a INT, b TEXT)", TallyKind::Set, 2),
        ("GROW ONLY SET t (k INT PRIMARY KEY)", TallyKind::GrowSet, 1),
    ];
    for (declaration, kind, key_len) in cases {
        let app = compile(&format!("CREATE {declaration}"));
        let tally = relation(&app, "t");
        assert_eq!((tally.tally_kind(), tally.key_len), (Some(kind), key_len), "{declaration}");
    }
}

#[test]
fn statements_may_come_in_any_order() {
    let app = compile(
        "GRANT SELECT ON c TO r; CREATE VIEW c AS SELECT * FROM b JOIN a USING (k);
         CREATE VIEW b AS SELECT * FROM a; CREATE SET a (k INT); CREATE SET d (k INT);",
    );
    let names: Vec<_> = app.relations().map(|(_, relation)| relation.name.as_str()).collect();
    assert_eq!(names, ["a", "b", "c", "d"]);
}

#[test]
fn a_role_has_what_it_was_granted_and_no_more() {
    let app = compile(&format!(
        "{PINECREST} GRANT INSERT ON impressions TO kiosk;
         GRANT SELECT, INSERT ON impressions, campaigns TO tester WITH (max_keys = 5);"
    ));
    let [contracts, impressions, ads] =
        ["contracts", "impressions", "ads"].map(|name| app.find(name).unwrap());
    assert!(app.may_read("phone", ads) && app.may_read("operator", contracts));
    assert!(!app.may_read("phone", contracts) && !app.may_read("phone", impressions));
    assert_eq!(
        app.may_write("phone", impressions),
        Some(Limits { amount: 10_000_000, keys: 20_000 })
    );
    assert_eq!(app.may_write("kiosk", impressions), Some(Limits::DEFAULT));
    assert_eq!(app.may_write("tester", impressions), Some(Limits { keys: 5, ..Limits::DEFAULT }));
    assert_eq!(app.may_write("operator", impressions), Some(Limits::NONE));
    assert_eq!((app.may_write("phone", contracts), app.may_write("operator", ads)), (None, None));
}

#[test]
fn comments_case_and_grants_leave_the_fingerprint_alone() {
    let fingerprint = |source: &str| compile(source).fingerprint();
    let restyled = format!("\u{feff}/* é */ {} GRANT SELECT ON ads TO x", PINECREST.to_uppercase());
    assert_eq!(fingerprint(&restyled), fingerprint(PINECREST));
    assert_ne!(fingerprint(&PINECREST.replace('<', "<=")), fingerprint(PINECREST));
}

#[test]
fn a_view_knows_its_key_its_names_and_its_nulls() {
    // The key comes before the bar, and a column that may be null has a question mark.
    let cases = [
        ("SELECT * FROM ads", "id | payload"),
        ("SELECT payload, id FROM campaigns", "payload id |"),
        ("SELECT contract, cap FROM campaigns", "contract cap |"),
        ("SELECT cap FROM campaigns WHERE id = 7", "| cap"),
        ("SELECT * FROM campaigns JOIN contracts USING (id)", "id | contract cap payload active"),
        ("SELECT k.id, cap FROM contracts k JOIN campaigns c ON k.id = c.contract", "id cap |"),
        ("SELECT id, cap + 1 AS more FROM campaigns", "id | more?"),
        ("SELECT contract, SUM(cap), MAX(cap) FROM campaigns GROUP BY 1", "contract | sum? max"),
        ("SELECT COUNT(*), MIN(cap) FROM campaigns", "| count min?"),
        ("SELECT COUNT(*) FROM campaigns, contracts", "| count"),
        ("SELECT id, cap FROM campaigns UNION SELECT id, NULL FROM contracts", "id cap? |"),
        ("SELECT id, body FROM notes", "id body? |"),
        ("SELECT id, body FROM notes WHERE body IS NOT NULL", "id body |"),
        (
            "SELECT id, i.* FROM contracts LEFT JOIN impressions i ON campaign = id",
            "id | campaign? count",
        ),
    ];
    let notes = "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT) ON CONFLICT KEEP ALL;";
    for (query, expected) in cases {
        let app = compile(&format!("{PINECREST} {notes} CREATE VIEW v AS {query}"));
        let view = relation(&app, "v");
        let mut words: Vec<_> = view
            .columns
            .iter()
            .map(|c| c.name.clone() + if c.nullable { "?" } else { "" })
            .collect();
        words.insert(view.key_len, "|".into());
        assert_eq!(words.join(" "), expected, "{query}");
    }
}

#[test]
fn the_reference_is_one_application_that_compiles() {
    let blocks = include_str!("../../../../docs/building/sql.md").split("```sql").skip(1);
    let app = compile(&blocks.filter_map(|block| block.split("```").next()).collect::<String>());
    assert_eq!(relation(&app, "newcomers").key_len, 1);
}
