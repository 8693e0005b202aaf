//! `driftwood explain` and `driftwood why`.

use crate::harness::{Desk, PINECREST, assert_says};

#[test]
fn explain_draws_a_view_and_marks_what_devices_run() {
    let desk = Desk::new(PINECREST);
    let text = desk.run("explain app.sql ads");
    assert_says(&text, "Filter [impressions.count < campaigns.cap]    (also on devices)\n");
    assert_says(&text, "Join [campaigns.contract = contracts.id]\n");
    assert_says(&desk.run("explain app.sql --dot"), "[label=\"ads\" shape=box");
    assert_eq!(desk.json("explain app.sql")["nodes"][0]["label"], "campaigns");
    desk.fails("explain app.sql campaigns", "there is no view campaigns; try ads");
}

#[test]
fn why_follows_an_ad_from_missing_to_showing_to_capped() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    assert_says(&desk.run("why ads 7"), "✗ campaigns has no row with id = 7");

    desk.run("write insert contracts id=1 active=true");
    desk.run("write insert campaigns id=7 contract=1 cap=3 payload=aGk=");
    assert_says(&desk.run("why ads 7"), "Row 7 is in ads");

    desk.run("write add impressions 7 --amount 3");
    let text = desk.run("why ads 7");
    assert_says(&text, "Row 7 is not in ads");
    assert_says(&text, "✗ impressions.count < campaigns.cap is false: 3 < 3");
    assert_says(&desk.run("read campaigns --search cap<5"), "1 of 1 row");
}
