//! What `why` says, in words. The random graphs check that it is right.

use crate::scene::{PINECREST, Server};

/// Each trail's reasons, with a mark on those against the row.
fn why(server: &Server, view: &str, key: i64) -> Vec<Vec<String>> {
    let why = server.replica.why(server.id(view), &[key.into()], 10);
    let line = |reason: driftwood_flow::Reason| match reason.holds {
        true => reason.text,
        false => format!("! {}", reason.text),
    };
    why.trails.into_iter().map(|trail| trail.reasons.into_iter().map(line).collect()).collect()
}

#[test]
fn an_ad_that_is_not_showing_gets_every_reason_and_not_only_the_first() {
    let [mut server] = Server::several(PINECREST);
    assert_eq!(why(&server, "ads", 7), [["! campaigns has no row with id = 7"]]);

    server.campaign(7, 1, 100);
    assert_eq!(why(&server, "ads", 7)[0][1], "! contracts has no row with id = 1");

    server.contract(1, false);
    server.count("impressions", 7, 100);
    let reasons = [
        "campaigns has id = 7, contract = 1, cap = 100, payload = <9 bytes>",
        "contracts has id = 1, active = false",
        "! contracts.active is false",
        "impressions reads 100 for campaign = 7",
        "! impressions.count < campaigns.cap is false: 100 < 100",
    ];
    assert_eq!(why(&server, "ads", 7), [reasons]);
}

#[test]
fn a_search_that_would_take_too_long_says_that_it_gave_up() {
    let [mut server] = Server::several(
        "CREATE TABLE a (id BIGINT PRIMARY KEY);
         CREATE VIEW pairs AS SELECT x.id AS x, y.id AS y FROM a x CROSS JOIN a y;",
    );
    (0..400).for_each(|id| _ = server.insert("a", [id]));
    let pairs = server.id("pairs");
    assert!(server.replica.why(pairs, &[], 1).cut_short);
    let one = server.replica.why(pairs, &[5.into()], 1);
    assert_eq!((one.cut_short, one.trails.len(), one.trails_left_out), (false, 1, 399));
}

#[test]
fn a_search_that_would_copy_too_much_says_that_it_gave_up() {
    let tests = Vec::from_iter((1..=100).map(|n| format!("x.id + y.id <> -{n}"))).join(" AND ");
    let [mut server] = Server::several(&format!(
        "CREATE TABLE a (id BIGINT PRIMARY KEY);
         CREATE VIEW pairs AS SELECT x.id AS x, y.id AS y FROM a x, a y WHERE {tests};"
    ));
    (0..100).for_each(|id| _ = server.insert("a", [id]));
    assert!(server.replica.why(server.id("pairs"), &[], 1).cut_short);
    assert!(!server.replica.why(server.id("pairs"), &[5.into()], 1).cut_short);
}
