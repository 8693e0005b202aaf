//! Declaring tables that devices write, and what is refused of them.

use driftwood_flow::{App, Claims, Key, Limits};

use crate::{compile, relation};

const FORMS: &str = "CREATE TABLE forms (team TEXT, id BIGINT, note TEXT, PRIMARY KEY (team, id)) WITH (writers = 'devices');";

/// Why it is refused as a new file.
fn refusal(source: &str) -> String {
    App::from_sql(source).and_then(|app| app.check_as_new(None)).unwrap_err().to_string()
}

#[test]
fn policies_confine_reads_and_writes_apart_and_only_their_own_roles() {
    let app = compile(&format!(
        "{FORMS} GRANT ALL ON forms TO worker, operator; GRANT SELECT ON forms TO auditor;
        CREATE POLICY sees ON forms FOR SELECT TO worker USING (team = auth.jwt()->>'team' OR id < 0);
        CREATE POLICY recent ON forms AS RESTRICTIVE FOR SELECT TO worker USING (id < 100);
        CREATE POLICY writes ON forms FOR INSERT TO worker WITH CHECK (id = 1);"
    ));
    let forms = app.find("forms").unwrap();
    let is_sent = |role, (team, id): (&str, i64)| {
        let claims = Claims::new("ada").with("team", "red").in_role(role);
        app.sends_key(&claims, forms, &Key::new([team.into(), id.into()]))
    };
    let keys = [("red", 2), ("blue", -1), ("blue", 1), ("red", 100)];
    assert_eq!(keys.map(|key| is_sent("worker", key)), [true, true, false, false]);
    assert_eq!(keys.map(|key| is_sent("auditor", key)), [true; 4]);
    assert_eq!(keys.map(|key| is_sent("stranger", key)), [false; 4]);
    assert_eq!(app.may_write("worker", forms), Some(Limits::DEFAULT));
    assert_eq!(app.may_write("operator", forms), Some(Limits::NONE));
    assert!(!app.may_write_tables("worker") && relation(&app, "forms").is_device_table());
}

#[test]
fn what_such_a_table_cannot_do_is_refused() {
    let with = |from, to| FORMS.replace(from, to);
    let cases = [
        (with("note TEXT", "note BIGINT NOT NULL MERGE MAX"), "the last writer wins"),
        (with(" WITH", " ON CONFLICT KEEP ALL WITH"), "the later of two inserts wins"),
        (with("'devices'", "'devices', export = 'only'"), "edges merge its rows"),
        (with("note TEXT", "n COUNTER"), "devices write it in any case"),
        (with(", PRIMARY KEY (team, id)", ""), "key"),
        (with("note TEXT", "note BIGINT DEFAULT now()"), "note"),
        (format!("{FORMS} GRANT INSERT ON forms TO worker;"), "may write `forms` but not read it"),
        (
            format!("{FORMS} GRANT ALL ON forms TO w; CREATE POLICY p ON forms USING (note = '');"),
            "not part of the key",
        ),
        (
            format!(
                "{FORMS} GRANT ALL ON forms TO w; CREATE POLICY p ON forms FOR DELETE USING (id = 1);"
            ),
            "a policy that is not",
        ),
    ];
    for (source, words) in cases {
        assert!(refusal(&source).contains(words), "{source}: {}", refusal(&source));
    }
}
