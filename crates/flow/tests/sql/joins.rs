//! Joins: keys that are found inside `OR`s, those left without one, and those that are too large.

use std::sync::Arc;

use driftwood_flow::{App, Author, Edit, Key, LargeJoin, Replica, Row};
use driftwood_lattice::Level;

use crate::{PINECREST, compile, explain};

const SCHEMA: &str = "
    CREATE TABLE a (id BIGINT PRIMARY KEY, k BIGINT, x BIGINT);
    CREATE TABLE b (id BIGINT PRIMARY KEY, j BIGINT, y BIGINT);
    CREATE TABLE c (id BIGINT PRIMARY KEY, h BIGINT, z BIGINT);
    CREATE TABLE hits (id BIGINT PRIMARY KEY, n COUNTER);";

const EITHER: &str = "SELECT a.id FROM a, b WHERE (a.k = b.id AND x = 1) OR (a.k = b.id AND y = 1)";
const THREE_WAYS: &str = "SELECT a.id FROM a, c, b WHERE (k = b.id AND j = c.id AND x = 1)
    OR ((z = 1 AND c.id = j) AND b.id = k) OR (j = c.id AND ((y = 1 AND k = b.id) OR (k = b.id AND y = 2)))";

fn app(query: &str) -> App {
    compile(&format!("{SCHEMA} CREATE VIEW v AS {query};"))
}

fn keyless(query: &str) -> Vec<String> {
    app(query).keyless_joins().into_iter().map(|join| join.sides.join(" with ")).collect()
}

#[test]
fn a_key_that_every_side_of_an_or_has_becomes_the_key_of_the_join() {
    let by_hand = "SELECT a.id FROM a JOIN b ON a.k = b.id WHERE x = 1 OR y = 1";
    assert_eq!(explain(&app(EITHER), "v"), explain(&app(by_hand), "v"));
    for query in [
        THREE_WAYS,
        "SELECT a.id FROM a JOIN b ON (x = 1 AND k = b.id) OR (b.id = k AND y = 1)",
        "SELECT a.id FROM a, b WHERE k + 1 = b.id OR (b.id = k + 1 AND y = x)",
        "SELECT x, COUNT(*) AS n FROM a, b WHERE (k = j AND x = 1) OR (k = j AND y = 1) GROUP BY x",
        "SELECT a.id FROM a LEFT JOIN hits ON hits.id = a.id, b WHERE (k = j AND n < y) OR (k = j AND x = 1)",
        "SELECT a.id FROM a, b, hits WHERE (k = j AND x = 1 AND hits.id = y) OR (k = j AND hits.id = y AND n = 1)",
        &format!("SELECT id FROM c UNION {EITHER}"),
        &format!("SELECT c.id FROM c JOIN ({EITHER}) e ON e.id = c.h"),
    ] {
        assert_eq!(keyless(query), [""; 0], "{}", explain(&app(query), "v"));
    }
}

#[test]
fn a_join_that_is_left_without_a_key_is_named_unless_it_is_never_built_or_has_one_row() {
    assert_eq!(keyless("SELECT a.id FROM a, b WHERE k = b.id OR x = b.id"), ["a with b"]);
    assert_eq!(keyless("SELECT a.id FROM a, b WHERE (k = j AND x = 1) OR y = 1"), ["a with b"]);
    assert_eq!(keyless("SELECT a.id FROM a JOIN b ON k = j JOIN c ON y < z"), ["(a, b) with c"]);
    assert_eq!(keyless("SELECT x + y AS sum FROM a, b"), ["a with b"]);
    assert_eq!(keyless("SELECT MAX(x) AS x, MAX(y) AS y FROM a, b"), ["a with b"]);
    for harmless in [
        "SELECT x, y FROM a, b",
        "SELECT COUNT(*) AS n FROM a, b",
        "SELECT id FROM a JOIN (SELECT MAX(y) AS top FROM b) ON x < top",
    ] {
        assert_eq!(keyless(harmless), [""; 0], "{harmless}");
    }
}

/// Folders hold these hashes. The numbers are from before any key was looked for inside an `OR`.
#[test]
fn finding_a_key_changes_neither_the_version_nor_the_edition() {
    let hashes = |app: App, view| (app.fingerprint(), app.edition(app.find(view).unwrap()).form);
    let found =
        [hashes(compile(PINECREST), "ads"), hashes(app(EITHER), "v"), hashes(app(THREE_WAYS), "v")];
    let before = [
        (0x663fddce8fc2499b, 0xa8aaaed4),
        (0x594dcc85b154ef78, 0xb47d2c35),
        (0xf1f8c6e733e19bf6, 0xaeaab5e8),
    ];
    assert_eq!(found, before);
}

#[test]
fn a_view_takes_a_new_edition_if_its_key_changes_what_devices_are_sent() {
    for (factored, by_hand) in [
        // Its derivations no longer rest on `y`.
        ("a, b WHERE k = j OR (k = j AND y = 1)", "a, b WHERE k = j"),
        // Devices were sent both tables, and are now sent their join.
        (
            "a LEFT JOIN hits ON hits.id = a.id, b WHERE (k = j AND n < y) OR (k = j AND x = 1)",
            "a LEFT JOIN hits ON hits.id = a.id, b WHERE k = j AND (n < y OR x = 1)",
        ),
    ] {
        let [factored, by_hand] =
            [factored, by_hand].map(|it| app(&format!("SELECT a.id FROM {it}")));
        assert!(factored.has_edition(by_hand.edition(by_hand.find("v").unwrap())));
    }
}

/// Each table has the rows (i, i, i % 2) for i below 4,000, and each of the first 3,000 has a hit.
fn loaded() -> Replica {
    let mut replica = Replica::new(Arc::new(compile(SCHEMA)));
    let find = |name| replica.app().find(name).unwrap();
    let (tables, hits) = (["a", "b", "c"].map(find), find("hits"));
    let insert =
        |table, i: i64| Edit::Insert { table, row: Row::new([i, i, i % 2].map(Into::into)) };
    let edits = tables.into_iter().flat_map(|table| (0..4_000).map(move |i| insert(table, i)));
    replica.merge(&replica.prepare(&mut Author::new(1), &Vec::from_iter(edits)).unwrap());
    (0..3_000).for_each(|id| replica.raise(hits, &Key::from(id), Level { up: 1, down: 0 }));
    replica.step();
    replica
}

#[test]
fn pairs_are_counted_on_the_rows_that_reach_each_join() {
    let replica = loaded();
    let pairs = |query: &str| {
        let refusal = replica.check_joins(Arc::new(app(query))).run().err();
        refusal.map(|LargeJoin { rows, pairs, .. }| (rows, pairs))
    };
    let cases = [
        ("SELECT a.id FROM a, b WHERE k < j", Some(([4_000, 4_000], 16_000_000))),
        ("SELECT a.id FROM a, b WHERE k > j AND k < 1000", None),
        // Few enough pairs, but so many of them meet the condition that their rows take too much room.
        ("SELECT a.id FROM a, b WHERE k < j AND k < 1000", Some(([1_000, 4_000], 4_000_000))),
        ("SELECT a.id FROM a JOIN b ON x = y", Some(([4_000, 4_000], 8_000_000))),
        ("SELECT a.id FROM a JOIN b ON NULLIF(x, 0) = NULLIF(y, 0) AND k + j < 9", None),
        ("SELECT a.id FROM a JOIN b ON k = j JOIN c ON y = z", Some(([4_000, 4_000], 8_000_000))),
        ("SELECT a.id FROM a JOIN b ON k = j AND x < y JOIN c ON y = z", None),
        ("SELECT a.id FROM a JOIN hits ON x = n", Some(([4_000, 3_000], 6_000_000))),
        (
            "SELECT a.id FROM a LEFT JOIN hits ON hits.id = a.id, b WHERE n > 0 AND k + n < j",
            Some(([3_000, 4_000], 12_000_000)),
        ),
        (
            "SELECT k, j FROM (SELECT k, COUNT(*) AS n FROM a GROUP BY k) JOIN b ON n = y",
            Some(([4_000, 4_000], 8_000_000)),
        ),
        ("SELECT x FROM (SELECT x, COUNT(*) AS n FROM a GROUP BY x), b WHERE n < j", None),
        ("SELECT a.id, j FROM a, b", None),
        ("SELECT a.id, j FROM a, b UNION SELECT h, z FROM c", Some(([4_000, 4_000], 16_000_000))),
        // Two rows meet two, but a device is sent a derivation for each pair that they come from.
        ("SELECT x FROM a INTERSECT SELECT y FROM b", None),
        (
            "SELECT x FROM a INTERSECT SELECT y FROM b; GRANT SELECT ON v TO phone",
            Some(([4_000, 4_000], 8_000_000)),
        ),
        (EITHER, None),
    ];
    for (query, expected) in cases {
        assert_eq!(pairs(query), expected, "{query}");
    }
}

#[test]
fn a_chain_of_small_joins_is_refused_for_what_they_take_together() {
    let side = |n| format!("(SELECT id, k FROM a UNION SELECT id + 4000, j + 4000 FROM b) t{n}");
    let chain = |joins| {
        let rest = String::from_iter(
            (1..joins).map(|n| format!(" JOIN {} ON t{n}.id = t{}.k", side(n), n - 1)),
        );
        let query = format!("SELECT t0.id FROM {}{rest}; GRANT SELECT ON v TO phone", side(0));
        loaded().check_joins(Arc::new(app(&query))).run().map_err(|join| join.pairs)
    };
    assert_eq!(chain(5), Ok(()));
    assert!(chain(62).is_err_and(|pairs| pairs <= 8_000));
}

/// Each of the 10,000 pairs gets its own copy of a text of 20 KB.
#[test]
fn text_that_a_view_computes_for_each_pair_is_counted() {
    let text = "x".repeat(20_000);
    let query = format!(
        "SELECT CAST(k * 100 + j AS TEXT) || '{text}' AS t FROM a, b WHERE k < 100 AND j < 100"
    );
    let checked = loaded().check_joins(Arc::new(app(&query))).run();
    assert!(checked.is_err(), "200 MB of text passes the check");
}

#[test]
fn computed_text_is_counted_wherever_it_is_kept_and_shared_text_is_not() {
    let (replica, text) = (loaded(), "x".repeat(30_000));
    let long = format!("CAST(k AS TEXT) || '{text}'");
    let cases = [
        (format!("SELECT {long} AS t FROM a"), true),
        (format!("SELECT COUNT(*) AS n FROM a GROUP BY UPPER({long})"), true),
        (format!("SELECT a.id FROM a JOIN b ON {long} = CAST(j AS TEXT)"), true),
        (format!("SELECT {long} AS t FROM a LEFT JOIN hits ON hits.id = a.id WHERE n < k"), true),
        (format!("SELECT id, CASE WHEN k < 9 THEN {long} ELSE '{text}' END AS t FROM a"), false),
        (format!("SELECT CAST(LENGTH({long}) AS TEXT) AS t FROM a"), false),
        (
            format!(
                "SELECT t, y FROM (SELECT x, MAX({long}) AS t FROM a WHERE k < 9 GROUP BY x) JOIN b ON x = y"
            ),
            false,
        ),
    ];
    for (query, is_refused) in cases {
        let refusal = replica.check_joins(Arc::new(app(&query))).run().err();
        assert_eq!(
            refusal.map(|it| it.is_text),
            is_refused.then_some(true),
            "{}",
            query.replace(&text, "…")
        );
    }
}

#[test]
fn a_view_whose_text_outgrows_its_room_is_suspended_until_it_fits_again() {
    let app =
        Arc::new(app(&format!("SELECT CAST(k AS TEXT) || '{}' AS t FROM a", "x".repeat(50_000))));
    let (mut replica, [table, view]) = (loaded(), ["a", "v"].map(|it| app.find(it).unwrap()));
    replica.upgrade(app);
    let message = replica.large_join(view).unwrap().to_string();
    assert_eq!(message, "`v` computes text for 4,000 rows of a, which passes the limit of 160 MB");
    let deletes = Vec::from_iter((100..4_000).map(|id| Edit::Delete { table, key: id.into() }));
    replica.merge(&replica.prepare(&mut Author::new(2), &deletes).unwrap());
    replica.step();
    assert_eq!(replica.read(view).len(), 100);
}

/// So many views, each of which takes 58 MB with the 4,000 rows of `b`.
fn large_views(count: usize) -> Arc<App> {
    let view = |n| {
        format!("CREATE VIEW v{n} AS SELECT a.id * {n} + b.id AS n FROM a, b WHERE a.id < 150;")
    };
    Arc::new(compile(&format!("{SCHEMA} {}", String::from_iter((2..2 + count).map(view)))))
}

#[test]
fn views_that_each_fit_are_refused_for_what_they_take_together_even_if_added_one_by_one() {
    let mut replica = loaded();
    assert_eq!(replica.check_joins(large_views(2)).run(), Ok(()));
    assert!(replica.check_joins(large_views(3)).run().is_err_and(|it| it.is_with_others));
    replica.upgrade(large_views(2));
    let refusal = replica.check_joins(large_views(3)).run().unwrap_err();
    assert!(refusal.is_with_others && refusal.name.view == "v4", "{refusal}");
    // A file that adds no large view is taken, whatever the others have grown to.
    replica.upgrade(large_views(3));
    assert_eq!(replica.check_joins(large_views(3)).run(), Ok(()));
}

#[test]
fn views_that_grow_after_their_file_was_applied_are_bounded_together() {
    let (mut replica, app) = (loaded(), large_views(6));
    replica.upgrade(app.clone());
    replica.step();
    let views = Vec::from_iter(app.relations().filter(|(_, it)| it.is_view()).map(|(id, _)| id));
    let (large, served): (Vec<_>, _) =
        views.iter().partition(|&&it| replica.large_join(it).is_some());
    assert_eq!((large.len(), served.len()), (1, 5));
    assert!(replica.read(large[0]).are_withheld());
    let message = replica.large_join(large[0]).unwrap().to_string();
    assert!(message.ends_with("the limit of 320 MB together with the other views"), "{message}");
}

#[test]
#[should_panic(expected = "they refuse different views")]
fn known_issue_replicas_whose_views_grew_in_different_orders_refuse_different_ones() {
    let view =
        |n| format!("CREATE VIEW v{n} AS SELECT c.id * 4000 + b.id AS n FROM c, b WHERE h = {n};");
    let app = Arc::new(compile(&format!("{SCHEMA} {}", String::from_iter((0..6).map(view)))));
    let mut replicas = [loaded(), loaded()];
    replicas.iter_mut().for_each(|it| it.upgrade(app.clone()));
    // Each of these makes one view 58 MB large.
    let (table, mut author) = (app.find("c").unwrap(), Author::new(2));
    let deltas = Vec::from_iter((0..6_i64).map(|n| {
        let insert =
            |id: i64| Edit::Insert { table, row: Row::new([id.into(), n.into(), 0.into()]) };
        let inserts = Vec::from_iter((10_000 + 150 * n..).take(150).map(insert));
        let delta = replicas[0].prepare(&mut author, &inserts).unwrap();
        replicas[0].merge(&delta);
        replicas[0].step();
        delta
    }));
    for delta in deltas.iter().rev() {
        replicas[1].merge(delta);
        replicas[1].step();
    }
    let refused = replicas.each_ref().map(|replica| {
        let views = app.relations().filter(|(_, it)| it.is_view()).map(|(id, _)| id);
        Vec::from_iter(views.filter(|&it| replica.large_join(it).is_some()))
    });
    assert_eq!(refused.each_ref().map(Vec::len), [1, 1], "the script has gone astray");
    assert_eq!(refused[0], refused[1], "they refuse different views");
}

#[test]
fn a_published_view_waits_for_the_room_that_other_views_take_and_is_then_whole() {
    let (mut replica, app) = (loaded(), large_views(5));
    let view = app.find("v2").unwrap();
    replica.upgrade(app);
    replica.publish(view);
    assert!(replica.large_published_join(view).is_some_and(|it| it.is_with_others));

    // Nothing that it reads changes, and the room would not hold it twice.
    replica.upgrade(large_views(3));
    assert_eq!(replica.step().interrupted, [view]);
    assert_eq!(replica.large_published_join(view), None);
    assert_eq!(replica.publish(view).carriers().flatten().count(), 600_000);
}

/// The join of the first `rows` rows of `a` with the 4,000 of `b`, whose pairs weigh 96 bytes each.
fn sums(rows: u64) -> (Result<(), LargeJoin>, Option<u64>) {
    let app =
        Arc::new(app(&format!("SELECT a.id * 4000 + b.id AS n FROM a, b WHERE a.id < {rows}")));
    let (mut replica, view) = (loaded(), app.find("v").unwrap());
    let checked = replica.check_joins(app.clone()).run();
    replica.upgrade(app);
    (checked, replica.large_join(view).is_none().then(|| replica.read(view).len()))
}

#[test]
fn a_join_just_under_each_bound_passes_or_gives_its_rows() {
    assert_eq!(sums(208), (Ok(()), Some(832_000)));
    assert!(sums(209).0.is_err());
    assert_eq!(sums(416).1, Some(1_664_000));
}

#[test]
#[should_panic(expected = "a machine with room to spare would hold it")]
fn known_issue_the_bound_on_a_join_is_the_same_on_any_machine() {
    assert_eq!(sums(417).1, Some(1_668_000), "a machine with room to spare would hold it");
}
