//! Which files may follow which, what the plan says, and where a refusal points.

use driftwood_flow::Change;

use crate::{PINECREST, compile};

const PAYLOAD: &str = "payload  BYTEA NOT NULL";

fn plan(new: &str) -> Vec<String> {
    let changes = compile(new).changes_from(&compile(PINECREST)).unwrap();
    changes.iter().map(Change::to_string).collect()
}

fn keeps_edition(new: &str) -> bool {
    let old = compile(PINECREST);
    compile(new).has_edition(old.edition(old.find("ads").unwrap()))
}

#[test]
fn a_file_in_another_order_and_style_changes_nothing() {
    let statements = Vec::from_iter(PINECREST.split_inclusive(';').rev());
    let reordered = statements.concat().replace("SELECT", "select");
    assert_eq!(compile(&reordered).digest(), compile(PINECREST).digest());
    assert!(plan(&reordered).is_empty());
}

#[test]
fn additions_are_listed_and_leave_a_view_that_does_not_read_them_alone() {
    let new = PINECREST
        .replace("contract BIGINT NOT NULL,", "note TEXT, contract BIGINT NOT NULL,")
        .replace("active BOOLEAN NOT NULL", "active BOOLEAN NOT NULL, tier INT NOT NULL DEFAULT 1")
        + "CREATE TABLE clicks (campaign BIGINT PRIMARY KEY, count COUNTER);
           CREATE VIEW tiers AS SELECT id, tier FROM contracts;
           GRANT INSERT ON clicks TO phone;";
    let expected = [
        "add the column contracts.tier",
        "add the column campaigns.note",
        "add the variable clicks",
        "add the view tiers",
        "let phone write clicks",
    ];
    assert_eq!(plan(&new), expected);
    assert!(keeps_edition(&new));
}

#[test]
fn a_view_is_sent_anew_only_if_it_changes_below_its_cut() {
    let below = PINECREST.replace("k.active AND", "k.active AND c.contract > 3 AND");
    let above = PINECREST.replace("c.id, c.payload", "c.id, c.payload, c.cap");
    for (new, is_sent_anew) in [(below, true), (above, false)] {
        let changes = compile(&new).changes_from(&compile(PINECREST)).unwrap();
        // The one that is not sent anew gains a column, which an old game's state can fill.
        let (view, is_final, unheld_column) = ("ads".into(), !is_sent_anew, None);
        let change = Change::ChangeView {
            view,
            is_sent_anew,
            needs_counts: false,
            is_final,
            adds_mask: false,
            unheld_column,
        };
        assert_eq!(changes, [change]);
    }
}

#[test]
fn a_view_that_devices_hold_is_dropped_in_two_steps() {
    let revoked = PINECREST.replace("GRANT SELECT ON ads TO phone;", "");
    assert_eq!(plan(&revoked), ["no longer let phone read ads"]);
    let view = &revoked[revoked.find("CREATE VIEW").unwrap()..revoked.find("c.cap;").unwrap() + 6];
    let dropped = compile(&revoked.replace(view, "").replace(", ads TO", " TO"));
    assert_eq!(dropped.changes_from(&compile(&revoked)), Ok(vec![Change::DropView("ads".into())]));
    let refusal = dropped.changes_from(&compile(PINECREST)).unwrap_err();
    assert_eq!(refusal.message, "`ads` is missing from the new file, but `phone` may hold it");
}

#[test]
fn a_lowered_limit_is_allowed_and_says_what_becomes_of_old_batches() {
    let lowered = compile(&PINECREST.replace("10000000", "50"));
    let changes = lowered.changes_from(&compile(PINECREST)).unwrap();
    assert_eq!(changes[0].to_string(), "change the limits of phone on impressions");
    assert!(changes[0].effect().contains("still taken"));
}

#[test]
fn an_unsafe_change_is_refused_at_its_line_with_the_reason() {
    let old = PINECREST.replace(PAYLOAD, &format!("{PAYLOAD},\n note TEXT DEFAULT 'a'"))
        + "CREATE SET spare (id BIGINT);";
    let cases = [
        ("note TEXT DEFAULT 'a'", "note BIGINT", "note", "cannot change from TEXT to BIGINT"),
        ("DEFAULT 'a'", "DEFAULT 'b'", "note", "cannot change its DEFAULT"),
        ("DEFAULT 'a'", "DEFAULT 'a' NOT NULL", "note", "whether it may be NULL"),
        ("DEFAULT 'a'", "DEFAULT 'a' MERGE MAX", "note", "how it merges"),
        ("DEFAULT 'a'", "DEFAULT 'a', size INT NOT NULL", "size", "is new and NOT NULL"),
        ("note TEXT", "remark TEXT", "note", "is missing from the new file"),
        ("SET spare (id BIGINT)", "SET other (id BIGINT)", "spare", "is missing from the new"),
        ("SET spare (id BIGINT)", "SET spare (id TEXT)", "spare", "cannot change its key"),
        ("SET spare", "GROW ONLY SET spare", "spare", "another kind"),
        ("count COUNTER", "count PN_COUNTER", "impressions", "another kind"),
        ("c.id, c.payload", "c.id", "ads", "`ads.payload` is missing from the new view"),
        ("c.id, c.payload", "c.id, c.cap AS payload", "ads", "from BYTEA to BIGINT"),
        ("c.payload\n", "NULLIF(c.payload, X'') AS payload\n", "ads", "could now be NULL"),
        ("c.id, c.payload", "c.cap, c.id, c.payload", "ads", "no longer has the key (id)"),
        ("INSERT ON impressions TO phone", "INSERT ON spare TO phone", "impressions", "stay open"),
    ];
    for (from, to, at, message) in cases {
        let new = old.replace(from, to);
        let refusal = compile(&new).changes_from(&compile(&old)).expect_err(to);
        assert!(refusal.message.contains(message), "{to}: {refusal}");
        let file = if message.starts_with("is missing") { &old } else { &new };
        assert_eq!(&file[refusal.span], at, "{to}");
    }
}

#[test]
fn the_plan_warns_of_a_column_that_a_new_game_cannot_fill_offline() {
    let new = compile(&PINECREST.replace("c.id, c.payload", "c.id, c.payload, c.contract"));
    let cautions = new.changes_from(&compile(PINECREST)).unwrap()[0].cautions();
    assert!(cautions[0].contains("cannot be undone") && cautions[1].contains("`contract`"));
}
