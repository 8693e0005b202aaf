//! `WITH (export = …)` and `GRANT EXPORT`.

use driftwood_flow::{App, Change};

use crate::compile;

const BILLS: &str = "CREATE TABLE bills (id BIGINT PRIMARY KEY, count COUNTER)";

#[test]
fn never_is_the_default_and_all_grants_only_writing_of_what_no_edge_holds() {
    assert_eq!(
        compile(&format!("{BILLS} WITH (export = 'never')")).digest(),
        compile(BILLS).digest()
    );
    let app = compile(&format!("{BILLS} WITH (export = 'only'); GRANT ALL ON bills TO phone"));
    let bills = app.find("bills").unwrap();
    assert!(app.may_write("phone", bills).is_some() && !app.may_read("phone", bills));
    assert!(!app.may_export("phone"));
    assert_eq!(App::vocabulary([&app], [])[bills], app[bills]);
}

#[test]
fn mistakes_are_refused_with_the_reason() {
    let only = |rest| format!("{BILLS} WITH (export = 'only'); {rest}");
    let lookup = "CREATE SET s (id BIGINT);
        CREATE VIEW v AS SELECT s.id FROM s LEFT JOIN bills b ON b.id = s.id WHERE b.count < 3";
    for (sql, reason) in [
        (only("CREATE VIEW v AS SELECT id FROM bills"), "no edge holds it"),
        (only(lookup), "no edge holds it"),
        (only("GRANT SELECT ON bills TO phone"), "no edge holds it"),
        (only("GRANT EXPORT ON bills TO phone"), "expected `TO`"),
        (format!("{BILLS} WITH (export = only)"), "expected 'only', 'also' or 'never'"),
        (format!("{BILLS} WITH (exprot = 'only')"), "exprot"),
        (format!("{BILLS} WITH (export = 'only', export = 'also')"), "given twice"),
        ("CREATE TABLE t (id BIGINT PRIMARY KEY) WITH (export = 'also')".into(), "is no tally"),
        ("CREATE SET s (id BIGINT) WITH (export = 'also')".into(), "has removals"),
        (only("").replace("bills", "driftwood_export"), "the export's own tables"),
        (only("").replace("bills", "pg_stats"), "its database's"),
        (
            "CREATE TABLE t (xmin BIGINT PRIMARY KEY, n COUNTER) WITH (export = 'only')".into(),
            "PostgreSQL's own",
        ),
    ] {
        let error = App::from_sql(&sql).unwrap_err().to_string();
        assert!(error.contains(reason), "{sql}: {error}");
    }
}

#[test]
fn a_tally_keeps_its_export_for_good_and_a_role_may_gain_or_lose_the_right() {
    let files =
        ["never", "also", "only"].map(|it| compile(&format!("{BILLS} WITH (export = '{it}')")));
    for (old, new) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let error = files[new].changes_from(&files[old]).unwrap_err().to_string();
        assert!(error.contains("cannot change its `export`"), "{error}");
        assert_ne!(files[new].find("bills"), files[old].find("bills"), "rivals would share data");
    }
    let granted = compile(&format!("{BILLS}; GRANT EXPORT TO books"));
    assert_ne!(granted.digest(), files[0].digest());
    let plan = |new: &App, old| {
        Vec::from_iter(new.changes_from(old).unwrap().iter().map(Change::to_string))
    };
    assert_eq!(plan(&granted, &files[0]), ["let books export"]);
    assert_eq!(plan(&files[0], &granted), ["no longer let books export"]);
}
