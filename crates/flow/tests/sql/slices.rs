//! Views that read claims: what is sent, what is refused, and what a grant must ask for.

use std::sync::Arc;

use driftwood_flow::{App, Author, Claims, Content, Edit, Holder, Key, Replica, Row, Value};
use driftwood_lattice::Level;

use crate::{compile, explain};

const SCHEMA: &str = "
    CREATE TABLE campaigns (id BIGINT PRIMARY KEY, cap BIGINT, country TEXT, games TEXT);
    CREATE TABLE targets (game TEXT, campaign BIGINT, PRIMARY KEY (game, campaign));
    CREATE TABLE owners (owner TEXT, game TEXT, PRIMARY KEY (owner, game));
    CREATE TABLE shown (campaign BIGINT PRIMARY KEY, count COUNTER);
    CREATE TABLE plays (game TEXT, campaign BIGINT, count COUNTER, PRIMARY KEY (game, campaign));
";

/// `$game` stands for that claim.
fn file(query: &str) -> String {
    format!("{SCHEMA} CREATE VIEW v AS {};", query.replace("$game", "auth.jwt()->>'game'"))
}

fn game(name: &str) -> Claims {
    Claims::new("phone").with("game", name)
}

fn insert(replica: &mut Replica, author: &mut Author, table: &str, row: &[Value]) {
    let insert =
        Edit::Insert { table: replica.app().find(table).unwrap(), row: Row::new(row.to_vec()) };
    replica.merge(&replica.prepare(author, &[insert]).unwrap());
    replica.step();
}

#[test]
fn targeting_stays_at_the_edge_and_counts_stay_coarse() {
    let app = compile(&file(
        "SELECT c.id FROM campaigns c LEFT JOIN shown s ON s.campaign = c.id
         WHERE s.count < c.cap AND c.id IN (SELECT campaign FROM targets WHERE game = $game)
         AND (c.country IS NULL OR c.country = auth.jwt()->>'country')",
    ));
    let condition = "campaigns.id IN (targets.campaign where targets.game = auth.jwt()->>'game') AND \
                     ((campaigns.country IS NULL) OR (campaigns.country = auth.jwt()->>'country'))";
    let rows =
        Content::SlicedRows(vec!["campaigns.id".into(), "campaigns.cap".into()], condition.into());
    let levels = Content::CoarseLevels(app.find("shown").unwrap());
    assert_eq!(app.contents(app.find("v").unwrap()), [rows, levels]);
}

#[test]
fn joins_that_only_filter_are_never_built() {
    let app = compile(&file(
        "SELECT c.id FROM owners o JOIN targets t USING (game) JOIN campaigns c ON c.id = t.campaign
         WHERE o.owner = auth.uid()",
    ));
    let plan = explain(&app, "v");
    assert_eq!((plan.matches("Join").count(), plan.matches("subquery:").count()), (0, 2), "{plan}");
}

#[test]
fn a_form_that_cannot_be_sliced_says_what_to_write() {
    let cases = [
        ("SELECT id, $game AS game FROM campaigns", "computes a column", "only in WHERE"),
        ("SELECT id FROM campaigns WHERE games <> $game", "every row", "by =, IN"),
        ("SELECT id FROM campaigns WHERE games = $game OR cap < $game", "every row", "by =, IN"),
        ("SELECT id FROM campaigns WHERE games = auth.jwt()->'game'", "as text", "->>"),
        ("SELECT id FROM campaigns WHERE games = $game->>'x'", "no fields", "each step"),
        ("SELECT id FROM campaigns WHERE games = auth.jwt()->>country", "constant", "'name'"),
        (
            "SELECT id FROM campaigns WHERE games = auth.jwt()->>'exp'",
            "not a claim",
            "another name",
        ),
        (
            "SELECT id FROM campaigns WHERE games = auth.parameter('x')",
            "no parameters",
            "one-off query",
        ),
        ("SELECT id FROM campaigns WHERE games = auth.uid('x')", "not supported", "auth.uid()"),
        ("SELECT id FROM campaigns WHERE games = ANY($game)", "kind of ANY", "ANY(auth.jwt()->'"),
        (
            "SELECT id FROM campaigns WHERE cap = 1 OR id NOT IN (SELECT campaign FROM targets WHERE game = $game)",
            "inside NOT",
            "may see",
        ),
        (
            "SELECT id FROM campaigns WHERE cap = 1 OR id IN (SELECT campaign FROM targets)",
            "OR",
            "UNION",
        ),
        (
            "SELECT id FROM campaigns WHERE id IN (SELECT campaign FROM plays WHERE game = $game)",
            "a tally in it",
            "tables",
        ),
        (
            "SELECT * FROM plays WHERE game IN (SELECT game FROM owners WHERE owner = auth.uid())",
            "slices a tally",
            "LEFT JOIN",
        ),
        ("SELECT * FROM plays WHERE count = $game", "tally's value", "its key"),
        (
            "SELECT id, count FROM campaigns LEFT JOIN plays ON game = $game AND campaign = id",
            "LEFT JOIN",
            "in WHERE",
        ),
        ("SELECT game FROM targets GROUP BY game HAVING COUNT(*) = $game", "aggregate", "WHERE"),
        ("SELECT id IN (SELECT campaign FROM targets) AS x FROM campaigns", "this place", "WHERE"),
    ];
    for (query, message, help) in cases {
        let Err(error) = App::from_sql(&file(query)) else { panic!("accepted: {query}") };
        let is_right = error.message.contains(message) && error.help.contains(help);
        assert!(is_right, "{query}\n{error}\n{}", error.help);
    }
}

#[test]
fn a_grant_must_ask_for_rows_beyond_the_slice() {
    let revealing = [
        "SELECT c.id, t.campaign FROM campaigns c, targets t WHERE t.game = $game",
        "SELECT COUNT(*) AS n FROM campaigns c, targets t WHERE t.game = $game",
        "SELECT id, count FROM campaigns JOIN shown ON campaign = id WHERE games = $game",
        "SELECT p.* FROM plays p JOIN owners o USING (game) WHERE o.owner = auth.uid()",
    ];
    for query in revealing {
        let granted = |how| compile(&format!("{} GRANT SELECT ON v TO phone {how};", file(query)));
        assert!(granted("").check_as_new(None).is_err(), "{query}");
        assert!(granted("WITH UNMATCHED ROWS").check_as_new(None).is_ok(), "{query}");
    }
}

#[test]
fn a_test_of_claims_alone_holds_back_every_part() {
    let app =
        compile(&file("SELECT c.id, s.count FROM campaigns c, shown s WHERE $game = 'chess'"));
    assert_eq!(app.unsliced_inputs(app.find("v").unwrap()), [""; 0]);
    let app = compile(&file(
        "SELECT id FROM campaigns WHERE games = $game UNION SELECT count FROM shown",
    ));
    assert_eq!(app.unsliced_inputs(app.find("v").unwrap()), ["shown"]);
}

#[test]
fn a_slice_is_named_by_just_the_claims_that_the_view_reads() {
    let app = compile(&file("SELECT id FROM campaigns WHERE games = $game"));
    let id = |claims: Claims| app.slice_id(app.find("v").unwrap(), &claims);
    assert_eq!(id(game("go")), id(Claims::new("other").with("game", "go").with("country", "DE")));
    assert_ne!(id(game("go")), id(game("chess")));
    assert_ne!(id(game("")), id(Claims::new("phone")));
}

#[test]
fn the_edition_changes_with_the_subquery() {
    let query =
        "SELECT id FROM campaigns WHERE games IN (SELECT game FROM owners WHERE owner = $game)";
    let swapped = file(query)
        .replace(
            "owner TEXT, game TEXT, PRIMARY KEY (owner, game)",
            "game TEXT, owner TEXT, PRIMARY KEY (game, owner)",
        )
        .replace("game FROM owners WHERE owner", "owner FROM owners WHERE game");
    let [a, b] = [file(query), swapped]
        .map(|it| compile(&it))
        .map(|app| app.edition(app.find("v").unwrap()));
    assert_ne!(a, b);
}

#[test]
fn a_holder_shows_its_own_writes_only_in_its_slice_of_a_tally() {
    let app = Arc::new(compile(&file("SELECT campaign FROM plays WHERE game = $game")));
    let (view, plays) = (app.find("v").unwrap(), app.find("plays").unwrap());
    let mut holder = Holder::new(app);
    holder.hold(view);
    for (name, campaign) in [("go", 1), ("chess", 2)] {
        holder.raise(plays, &Key::new([name.into(), campaign.into()]), Level { up: 1, down: 0 });
    }
    for (name, campaign) in [("go", 1), ("chess", 2)] {
        holder.set_claims(&game(name));
        holder.step();
        assert_eq!(
            Vec::from_iter(holder.read(view).unwrap().iter()),
            [Row::new([campaign.into()])]
        );
    }
}

#[test]
fn an_edit_leaves_the_slices_that_it_does_not_touch_ready_to_read() {
    let app =
        compile(&file("SELECT id FROM campaigns WHERE $game = ANY(string_to_array(games, ','))"));
    let (view, author) = (app.find("v").unwrap(), &mut Author::new(1));
    let mut replica = Replica::new(app.into());
    let games = ["go", "chess", "che"].map(game);
    games.iter().for_each(|claims| replica.open_for(claims, view).unwrap());
    insert(
        &mut replica,
        author,
        "campaigns",
        &[1.into(), Value::Null, Value::Null, "go,chess".into()],
    );
    assert_eq!(
        games.map(|claims| replica.read_for(&claims, view).are_withheld()),
        [true, true, false]
    );
    assert!(replica.read(view).are_withheld() && replica.publish(view).is_empty());
}

#[test]
fn a_row_that_is_derived_twice_leaves_its_slice_once() {
    let both = "SELECT * FROM targets UNION SELECT * FROM targets WHERE campaign > 0";
    let app = compile(&file(&format!("SELECT campaign FROM ({both}) WHERE game = $game")));
    let (view, table) = (app.find("v").unwrap(), app.find("targets").unwrap());
    let (mut replica, author) = (Replica::new(app.into()), &mut Author::new(1));
    insert(&mut replica, author, "targets", &["go".into(), 1.into()]);
    assert_eq!(replica.publish_slices(view).born.len(), 1);
    let delete = Edit::Delete { table, key: Key::new(["go".into(), 1.into()]) };
    replica.merge(&replica.prepare(author, &[delete]).unwrap());
    assert_eq!(replica.step().slice_deltas[0].1.died.len(), 1);
}

#[test]
fn a_claim_is_cast_to_the_type_of_its_column() {
    let cases = [
        ("UUID", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"),
        ("DATE", "2027-01-08"),
        ("NUMERIC", "12.50"),
        ("BIGINT", "007"),
    ];
    for (ty, text) in cases {
        for test in [
            "x = (SELECT auth.uid())",
            "x = ANY(auth.jwt()->'xs')",
            "auth.uid() IN (SELECT x FROM t)",
        ] {
            let app = compile(&format!(
                "CREATE TABLE t (id BIGINT PRIMARY KEY, x {ty} DEFAULT CAST('{text}' AS {ty}));
                 CREATE VIEW v AS SELECT id FROM t WHERE {test}"
            ));
            let (view, value) =
                (app.find("v").unwrap(), crate::relation(&app, "t").columns[1].default.clone());
            let mut replica = Replica::new(app.into());
            insert(&mut replica, &mut Author::new(1), "t", &[1.into(), value]);
            for (claim, rows) in [(text, 1), ("nonsense", 0)] {
                let claims = Claims::new(claim).with("xs", ["other", claim]);
                replica.open_for(&claims, view).unwrap();
                assert_eq!(replica.read_for(&claims, view).len(), rows, "{ty}: {test}");
            }
        }
    }
}

#[test]
fn why_names_the_membership_that_is_there_or_missing() {
    let app =
        compile(&file("SELECT id FROM campaigns JOIN targets ON campaign = id WHERE game = $game"));
    let (view, author) = (app.find("v").unwrap(), &mut Author::new(1));
    let mut replica = Replica::new(app.into());
    insert(&mut replica, author, "campaigns", &[1.into(), Value::Null, Value::Null, Value::Null]);
    insert(&mut replica, author, "targets", &["go".into(), 1.into()]);
    for (name, holds, text) in [
        ("go", true, "targets has game = 'go', campaign = 1"),
        ("chess", false, "targets has no row with game = 'chess', campaign = 1"),
    ] {
        let why = replica.why_for(&game(name), view, &[1.into()], 10);
        let test = why.trails[0].reasons.last().unwrap();
        assert_eq!((why.trails[0].row.is_some(), test.holds), (holds, holds));
        assert_eq!(test.examples[0].reasons[0].text, text);
    }
}
