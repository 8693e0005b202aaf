//! A holder is not sent the values that a view hides above a `LEFT JOIN`, or else the grant says so.

use std::sync::Arc;

use driftwood_flow::{App, Author, Edit, Holder, Replica, Row, Value, ViewState};

use crate::compile;

fn app(column: &str, grant: &str) -> App {
    compile(&format!(
        "CREATE TABLE people (id BIGINT PRIMARY KEY, team BIGINT, is_listed BOOLEAN, number TEXT, pay BIGINT);
         CREATE TABLE teams (id BIGINT PRIMARY KEY, is_open BOOLEAN, motto TEXT);
         CREATE VIEW v AS SELECT p.id, t.is_open, {column} AS it FROM people p LEFT JOIN teams t ON t.id = p.team;
         GRANT SELECT ON v TO phone {grant};"
    ))
}

/// What is sent of an unlisted person in a closed team, and of a listed one with no team.
fn published(app: &Arc<App>, secret: &str, pay: i64) -> ViewState {
    let [people, teams, view] = ["people", "teams", "v"].map(|it| app.find(it).unwrap());
    let edits = [
        (teams, Row::new([1.into(), false.into(), secret.into()])),
        (people, Row::new([1.into(), 1.into(), false.into(), secret.into(), pay.into()])),
        (people, Row::new([2.into(), 9.into(), true.into(), "555".into(), Value::Null])),
    ];
    let mut replica = Replica::new(app.clone());
    let edits = edits.map(|(table, row)| Edit::Insert { table, row });
    replica.merge(&replica.prepare(&mut Author::new(1), &edits).unwrap());
    replica.step();
    let (state, mut holder) = (replica.publish(view), Holder::new(app.clone()));
    holder.hold(view);
    holder.merge(view, &state);
    assert!(holder.read(view).unwrap().iter().eq(replica.read(view).iter()));
    state
}

#[test]
fn replicas_that_differ_only_in_masked_values_send_the_same() {
    for column in [
        "CASE WHEN is_listed THEN number END",
        "CASE WHEN is_listed THEN 'tel:' || number ELSE 'unlisted' END",
        "CASE WHEN t.is_open THEN motto END",
        "number IS NOT NULL",
        "COALESCE(CAST(p.id AS TEXT), number)",
        "number > 'm' AND pay BETWEEN 10 AND 99",
        "CASE WHEN pay < 50 THEN pay END",
        "pay IN (1, 2)",
    ] {
        let app = Arc::new(app(column, ""));
        assert_eq!(app.check_as_new(None), Ok(()), "{column}");
        assert_eq!(published(&app, "secret", 70), published(&app, "other", 80), "{column}");
    }
}

#[test]
fn a_grant_that_sends_more_of_a_column_than_the_view_shows_must_say_so() {
    for column in ["CASE WHEN t.is_open THEN number END", "LENGTH(number)", "pay / 1000"] {
        let silent = app(column, "");
        let refusal = silent.check_as_new(None).expect_err(column);
        assert!(refusal.help.contains("WITH UNMATCHED ROWS"), "{refusal}");
        for grant in ["WITH UNMATCHED ROWS", "; GRANT SELECT ON people, teams TO phone"] {
            let meant = app(column, grant);
            assert_eq!(meant.check_as_new(None), Ok(()), "{column}");
        }
    }
}

#[test]
fn a_file_may_not_need_values_that_devices_hold_only_stand_ins_for() {
    let [low, high, plain] = ["pay > 10", "pay > 20", "pay"].map(|it| app(it, ""));
    for (old, new, is_taken) in
        [(&low, &low, true), (&plain, &low, true), (&low, &high, false), (&low, &plain, false)]
    {
        assert_eq!(new.check_as_new(Some(old)).is_ok(), is_taken);
    }
}

#[test]
fn the_plan_warns_of_just_the_masks_that_cannot_be_undone() {
    let plain = app("pay", "");
    for (column, is_final) in [("CASE WHEN pay < 50 THEN pay END", true), ("pay * 2", false)] {
        let new = app(column, "");
        let changes = new.changes_from(&plain).unwrap();
        assert_eq!(changes.iter().any(|it| !it.cautions().is_empty()), is_final, "{column}");
        assert_eq!(plain.check_as_new(Some(&new)).is_err(), is_final, "{column}");
    }
}
