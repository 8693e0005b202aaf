//! `CREATE POLICY`.

use driftwood_flow::{App, Claims, Value};

use crate::compile;

const BASE: &str = "
    CREATE TABLE plays (game TEXT, level BIGINT, count COUNTER, PRIMARY KEY (game, level));
    CREATE TABLE games (name TEXT PRIMARY KEY);
    CREATE VIEW names AS SELECT name FROM games;
    GRANT INSERT ON plays TO phone, kiosk;
    GRANT ALL ON plays, games TO operator;";

fn with(policies: &str) -> App {
    compile(&format!("{BASE}{policies}"))
}

fn allows(app: &App, role: &str, claims: &Claims, game: &str, level: i64) -> bool {
    let check = app.write_check(role, claims, app.find("plays").unwrap());
    check.is_none_or(|check| check.allows(&[game.into(), Value::Int(level)]))
}

#[test]
fn a_check_compares_the_key_with_the_subject_and_claims_and_null_allows_nothing() {
    let ada =
        Claims::new("ada").with("game", "chess").with("top", 3).with("games", ["go", "chess"]);
    let cases = [
        ("game = auth.jwt()->>'game'", "chess", "go"),
        ("plays.game = auth.uid()", "ada", "chess"),
        ("game = (SELECT auth.uid())", "ada", "chess"),
        ("game = ANY(auth.jwt()->'games')", "go", "ada"),
        ("game <> auth.jwt()->>'game'", "go", "chess"),
        ("game LIKE auth.uid() || '/%' AND level < (auth.jwt()->>'top')::BIGINT", "ada/1", "bo/1"),
    ];
    for (check, good, bad) in cases {
        let app =
            with(&format!("CREATE POLICY p ON plays FOR INSERT TO phone WITH CHECK ({check})"));
        assert!(
            allows(&app, "phone", &ada, good, 2) && !allows(&app, "phone", &ada, bad, 2),
            "{check}"
        );
        assert!(!allows(&app, "phone", &Claims::new("eve"), good, 2), "{check}");
        assert!(allows(&app, "kiosk", &ada, bad, 2), "another role is not confined");
    }
}

#[test]
fn one_permissive_policy_and_every_restrictive_one_must_hold() {
    let app = with(
        "CREATE POLICY a ON plays FOR INSERT WITH CHECK (game = 'a');
         CREATE POLICY b ON public.plays AS PERMISSIVE FOR INSERT TO phone, kiosk WITH CHECK (game = 'b');
         CREATE POLICY low ON plays AS RESTRICTIVE FOR INSERT TO PUBLIC WITH CHECK (level < 5);",
    );
    let keys = [("a", 1), ("b", 1), ("c", 1), ("b", 5)];
    let verdicts =
        |role| keys.map(|(game, level)| allows(&app, role, &Claims::new("ada"), game, level));
    assert_eq!(verdicts("phone"), [true, true, false, false]);
    assert_eq!(verdicts("operator"), [true, false, false, false]);
}

#[test]
fn what_a_policy_cannot_be_is_refused_with_the_reason() {
    let cases = [
        ("plays USING (game = 'a')", "not FOR INSERT"),
        ("plays FOR SELECT USING (game = 'a')", "not FOR INSERT"),
        ("plays FOR INSERT TO phone USING (game = 'a')", "USING"),
        ("plays FOR INSERT TO phone", "WITH CHECK"),
        ("plays FOR INSERT WITH CHECK (count < 5)", "`count` is not part of the key"),
        ("plays FOR INSERT WITH CHECK (game IN (SELECT name FROM games))", "cannot read a table"),
        ("plays FOR INSERT WITH CHECK (MAX(level) > 1)", "a policy"),
        ("plays FOR INSERT WITH CHECK (level)", "a condition"),
        ("plays FOR INSERT TO fone WITH CHECK (true)", "would confine nothing"),
        ("plays AS RESTRICTIVE FOR INSERT TO phone WITH CHECK (true)", "only restrictive"),
        ("names FOR INSERT WITH CHECK (true)", "is a view"),
        ("play FOR INSERT WITH CHECK (true)", "`play`"),
        (
            "plays FOR INSERT WITH CHECK (true); CREATE POLICY p ON plays FOR INSERT WITH CHECK (true)",
            "already has",
        ),
    ];
    for (rest, reason) in cases {
        let error = App::from_sql(&format!("{BASE} CREATE POLICY p ON {rest}")).unwrap_err();
        assert!(error.to_string().contains(reason), "{rest}: {error}");
    }
}

#[test]
fn a_policy_makes_a_new_version_and_is_kept_by_a_game_that_understands_them_all() {
    let (old, new) =
        (with(""), with("CREATE POLICY p ON plays FOR INSERT TO phone WITH CHECK (game = 'a');"));
    assert!(old.digest() != new.digest() && old.fingerprint() == new.fingerprint());
    let [change] = &new.changes_from(&old).unwrap()[..] else { panic!("there is one change") };
    assert_eq!(change.to_string(), "change the policies of phone on plays");
    assert!(change.effect().contains("refused"));

    let known = |more| compile(&old.known_part_of(&format!("{}{more}", new.source())));
    assert_eq!(known("CREATE GADGET g").policies(), new.policies());
    assert!(
        known("CREATE POLICY q ON plays FOR INSERT WITH CHECK (gadget(game))")
            .policies()
            .is_empty()
    );
}
