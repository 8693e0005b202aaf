//! Claims and write policies, as an operator and a device meet them.

use std::fs;

use driftwood_testkit::eventually;
use serde_json::json;

use crate::harness::{Desk, assert_says};

const SQL: &str = "
    CREATE TABLE plays (game TEXT PRIMARY KEY, count COUNTER);
    CREATE TABLE tasks (game TEXT PRIMARY KEY, note TEXT);
    CREATE VIEW hits AS SELECT game FROM plays WHERE count > 1;
    GRANT INSERT ON plays TO phone;
    GRANT ALL ON plays, tasks TO operator, studio;";
const POLICIES: &str = "
    CREATE POLICY own ON plays FOR INSERT TO phone WITH CHECK (game = auth.jwt()->>'game');
    CREATE POLICY own ON tasks FOR INSERT TO studio WITH CHECK (game = ANY(auth.jwt()->'games'));";

fn give_token(desk: &Desk, game: &str) {
    let token = desk.run(&format!("token ada --role phone --claim game={game}"));
    desk.run(&format!("device phone token {}", token.trim()));
}

#[test]
#[should_panic(expected = "does not take some writes yet")]
fn known_issue_a_write_waits_after_a_change_of_both_claims_and_key() {
    let desk = Desk::new(&[SQL, POLICIES].concat());
    let _cluster = desk.up(1);
    desk.run("token ada --role phone --claim game=chess --save ada.toml");
    desk.run("device phone init app.sql --profile ada.toml");
    desk.run("device phone add plays chess");
    desk.run("rotate token-key");
    desk.run("rotate token-key --finish");
    give_token(&desk, "darts");
    desk.run("device phone sync");
    assert_eq!(desk.run("export plays --format csv").trim(), "game,count\nchess,1");
}

#[test]
fn a_device_outlives_changes_of_its_claims_of_the_policies_and_of_the_key() {
    let desk = Desk::new(SQL);
    let _cluster = desk.up(1);
    desk.run("token ada --role phone --claim game=chess --save ada.toml");
    desk.run("device phone init app.sql --profile ada.toml");
    for game in ["chess", "go", "chess"] {
        desk.run(&format!("device phone add plays {game}"));
    }
    give_token(&desk, "darts");
    desk.run("device phone add plays darts");

    fs::write(desk.path("new.sql"), [SQL, POLICIES].concat()).unwrap();
    for line in ["check new.sql", "explain new.sql"] {
        assert_says(&desk.run(line), "game = auth.jwt()->>'game'");
    }
    assert_says(&desk.run("apply new.sql"), "change the policies of phone on plays");
    eventually(|| desk.feed("device phone sync", "").is_err_and(|it| it.contains("has refused")));
    let refused = json!({"write": 2, "reason": "refused", "operation": "add", "variable": "plays", "key": ["go"], "number": 1});
    assert_eq!(desk.json("device phone undelivered")["writes"], json!([refused]));
    desk.fails("device phone add plays go", "a policy on `plays`");
    desk.fails("device phone discard 1", "neither refused nor waiting");
    assert_says(&desk.run("device phone discard"), "1 write");
    desk.run("device phone sync");

    // Nothing vouches for the earlier token once its key is dropped, so its write waits.
    desk.run("device phone add plays darts");
    desk.run("rotate token-key");
    desk.run("rotate token-key --finish");
    give_token(&desk, "chess");
    desk.run("device phone add plays chess");
    desk.fails("device phone sync", "does not take some writes yet");
    give_token(&desk, "darts");
    desk.run("device phone sync");
    assert_eq!(desk.run("export plays --format csv").trim(), "game,count\nchess,3\ndarts,2");

    desk.run("device phone add plays darts");
    desk.run("revoke ada");
    desk.fails("device phone sync", "revoked");
    assert_says(&desk.run("device phone undelivered"), "pending");

    desk.run(r#"token s --role studio --claim games=["go","chess"] --save s.toml"#);
    fs::write(desk.path("theirs.csv"), "game,note\ngo,a\ndarts,b\n").unwrap();
    desk.fails("import tasks theirs.csv --profile s.toml", "a policy on `tasks`");
    fs::write(desk.path("ours.csv"), "game,note\nchess,c\n").unwrap();
    desk.run("import tasks ours.csv --profile s.toml");
    assert_eq!(desk.run("export tasks --format csv").trim(), "game,note\nchess,c");

    let long = format!("a={}", "x".repeat(13_000));
    let mistakes = [
        ("game", "NAME=VALUE"),
        ("role=x", "meaning of its own"),
        ("a=[b]", "not JSON"),
        ("a=1 --claim a=2", "twice"),
        (&long, "16 KB"),
    ];
    for (claim, advice) in mistakes {
        desk.fails(&format!("token s --role studio --claim {claim}"), advice);
    }
}

#[test]
fn a_claim_that_a_view_does_not_read_gets_a_hint() {
    let view = "CREATE VIEW mine AS SELECT game, note FROM tasks WHERE game = auth.jwt()->>'game';
        GRANT SELECT ON mine TO operator;";
    let desk = Desk::new(&format!("{SQL}{view}"));
    let _cluster = desk.up(1);
    let warnings = |line| String::from_utf8(desk.command(line).output().unwrap().stderr).unwrap();
    assert_says(&warnings("read mine --claim gmae=chess"), "did you mean `game`?");
    assert_says(&warnings("why mine chess --claim country=DE"), "sliced by auth.jwt()->>'game'");
    assert_says(&warnings("read tasks --claim game=chess"), "it is not sliced");
    assert_eq!(warnings("read mine --claim game=chess"), "");
}
