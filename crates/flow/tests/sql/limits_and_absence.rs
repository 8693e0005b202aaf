//! What the holder of a `LIMIT`, a `LEFT JOIN` or a `NOT EXISTS` is sent, and what a grant must say.

use std::sync::Arc;

use driftwood_flow::{App, Author, Claims, Edit, Key, Replica, Row, TallyKind, TallyOp, ViewState};
use driftwood_lattice::Level;

use crate::{compile, relation};

const SCHEMA: &str = "
    CREATE TABLE best (league BIGINT, player BIGINT, score MAXIMUM, PRIMARY KEY (league, player));
    CREATE TABLE credits (player BIGINT PRIMARY KEY, balance PN_COUNTER);
    CREATE LOCAL TABLE seen (product BIGINT, hour BIGINT, n COUNTER, PRIMARY KEY (product, hour));
    CREATE TABLE categories (id BIGINT PRIMARY KEY, name TEXT NOT NULL);
    CREATE TABLE products (id BIGINT PRIMARY KEY, category BIGINT, owner TEXT);
    CREATE TABLE prices (shop TEXT, product BIGINT, price BIGINT, PRIMARY KEY (shop, product));";
const CATALOG: &str =
    "SELECT p.id, c.name FROM products p LEFT JOIN categories c ON c.id = p.category";

fn with_view(query: &str) -> Arc<App> {
    compile(&format!("{SCHEMA} CREATE VIEW v AS {query}; GRANT SELECT ON v TO phone;")).into()
}

fn offer(replica: &mut Replica, league: i64, player: i64, score: i64) {
    let (_, up) = TallyKind::Max.amount(TallyOp::Offer(score), Level::default()).unwrap();
    let (best, key) =
        (replica.app().find("best").unwrap(), Key::new([league.into(), player.into()]));
    replica.raise(best, &key, Level { up, down: 0 });
}

fn players(state: &ViewState) -> Vec<i64> {
    state.bounds().keys().map(|(_, key)| key[1].as_int().unwrap()).collect()
}

#[test]
fn a_grant_must_ask_for_just_the_rows_that_the_view_would_not_show() {
    for (query, unmatched) in [
        ("SELECT player, score FROM best WHERE league = 1 ORDER BY score DESC LIMIT 3", ""),
        ("SELECT player FROM best WHERE league = auth.jwt()->>'l' ORDER BY score DESC LIMIT 3", ""),
        ("SELECT * FROM best ORDER BY score LIMIT 3", "best"),
        ("SELECT * FROM best WHERE score < 9 ORDER BY score DESC LIMIT 3", "best"),
        ("SELECT DISTINCT score FROM best ORDER BY score DESC LIMIT 3", "best"),
        ("SELECT * FROM credits ORDER BY balance DESC LIMIT 3", "credits"),
        ("SELECT id FROM products ORDER BY id LIMIT 3", "products"),
        (CATALOG, ""),
        (&format!("{CATALOG} WHERE p.owner = auth.uid()"), ""),
        (&format!("{CATALOG} WHERE c.name IS NULL"), "categories products"),
        (
            "SELECT p.id, price FROM products p LEFT JOIN prices ON product = p.id AND shop = auth.uid()",
            "",
        ),
        (
            "SELECT p.id, c.name FROM products p LEFT JOIN categories c ON c.id < p.category",
            "categories",
        ),
        ("SELECT id FROM products WHERE id NOT IN (SELECT product FROM prices)", "products prices"),
        ("SELECT id FROM products EXCEPT SELECT player FROM credits", "credits products"),
        ("SELECT id FROM products p WHERE EXISTS (SELECT 1 FROM prices WHERE product = p.id)", ""),
        (
            "SELECT id FROM products p WHERE NOT EXISTS (SELECT 1 FROM seen WHERE product = p.id)",
            "",
        ),
        (
            "SELECT id FROM products p WHERE NOT EXISTS (SELECT 1 FROM seen WHERE product = p.id AND n > category)",
            "",
        ),
    ] {
        let app = with_view(query);
        let found = app.unmatched(app.find("v").unwrap()).into_iter().map(|(_, name)| name);
        assert_eq!(Vec::from_iter(found).join(" "), unmatched, "{query}");
        assert_eq!(app.check_as_new(None).is_ok(), unmatched.is_empty(), "{query}");
    }
}

#[test]
fn a_left_join_on_a_key_keeps_the_left_key() {
    assert_eq!(relation(&with_view(CATALOG), "v").key_len, 1);
}

#[test]
fn replicas_that_differ_only_in_rows_that_nothing_matches_send_the_same() {
    let states = ["secret", "other"].map(|hidden| {
        let app = with_view(CATALOG);
        let [categories, products, view] =
            ["categories", "products", "v"].map(|it| app.find(it).unwrap());
        let edits = [
            (categories, Row::new([1.into(), "fruit".into()])),
            (categories, Row::new([2.into(), hidden.into()])),
            (products, Row::new([7.into(), 1.into(), hidden.into()])),
        ];
        let edits = edits.map(|(table, row)| Edit::Insert { table, row });
        let mut replica = Replica::inputs_only(app);
        replica.merge(&replica.prepare(&mut Author::new(1), &edits).unwrap());
        replica.publish(view)
    });
    assert_eq!(states[0], states[1]);
    assert_eq!(states[0].carriers().flatten().count(), 2);
}

#[test]
fn only_the_leaders_are_sent_and_one_that_is_passed_is_taken_back() {
    for (query, first) in [
        ("SELECT league, player, score FROM best ORDER BY score DESC LIMIT 2", vec![998, 999]),
        ("SELECT MAX(score) FROM best", vec![999]),
    ] {
        let mut replica = Replica::inputs_only(with_view(query));
        let view = replica.app().find("v").unwrap();
        (0..1_000).for_each(|player| offer(&mut replica, 1, player, player));
        assert_eq!(players(&replica.publish(view)), first);

        offer(&mut replica, 1, 5, 900);
        assert!(replica.step().deltas.is_empty());
        offer(&mut replica, 1, 6, 2_000);
        assert_eq!(players(&replica.step().deltas[0].1), [6]);
        let [((_, passed), needed)] = replica.needed_bounds(view) else { panic!() };
        assert_eq!((&passed[1], *needed), (&first[0].into(), Level::default()));
    }
}

#[test]
fn a_slice_has_only_the_leaders_of_its_own_group() {
    let query =
        "SELECT player FROM best WHERE league = auth.jwt()->>'l' ORDER BY score DESC LIMIT 2";
    let mut replica = Replica::inputs_only(with_view(query));
    let view = replica.app().find("v").unwrap();
    replica.publish_slices(view);
    for player in 0..100 {
        offer(&mut replica, player % 2, player, player);
        replica.step();
    }
    let keys = replica.slices(view).unwrap().scanned_keys(&Claims::new("a").with("l", 0));
    assert_eq!(Vec::from_iter(keys.iter().map(|(_, key)| key[1].as_int().unwrap())), [96, 98]);
}

/// A file that is in force may have such a view, though its grant does not say `WITH UNMATCHED ROWS`.
#[test]
fn no_side_of_a_product_is_sent_beside_an_empty_slice() {
    let app = with_view(
        "SELECT p.id, price FROM products p JOIN prices ON shop = auth.uid() WHERE owner = auth.jwt()->>'team'",
    );
    let [prices, products, view] = ["prices", "products", "v"].map(|it| app.find(it).unwrap());
    let edits = [
        (products, Row::new([7.into(), 1.into(), "red".into()])),
        (prices, Row::new(["alice".into(), 1.into(), 5.into()])),
    ];
    let edits = edits.map(|(table, row)| Edit::Insert { table, row });
    let mut replica = Replica::inputs_only(app);
    replica.merge(&replica.prepare(&mut Author::new(1), &edits).unwrap());
    replica.publish_slices(view);
    for (subject, team, sent) in [("alice", "red", 2), ("mallory", "red", 0), ("alice", "blue", 0)]
    {
        let members = replica
            .slices(view)
            .unwrap()
            .members(&Claims::new(subject).with("team", team).in_role("phone"));
        assert_eq!(members.len(), sent, "{subject} of {team}");
    }
}

/// A game that cannot read a `LIMIT` keeps its own definition, and an old one asks for a maximum as it always has.
#[test]
fn a_limit_has_an_edition_of_its_own_and_a_maximum_keeps_that_of_any_fold() {
    let [all, top, sum, max] = [
        "* FROM best",
        "* FROM best LIMIT 1",
        "SUM(score) AS n FROM best",
        "MAX(score) AS n FROM best",
    ]
    .map(|query| with_view(&format!("SELECT {query}")));
    let view = all.find("v").unwrap();
    assert_ne!(all.edition(view), top.edition(view));
    assert_eq!(sum.edition(view), max.edition(view));
    assert!(!sum.sends_alike(&max, view));
    assert!(sum.changes_from(&max).unwrap()[0].effect().contains("fetch its counts again"));
}
