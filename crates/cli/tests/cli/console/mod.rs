//! The web console, in a real browser, against running edges.

mod layout;
mod roles;
mod searches;
mod verdicts;

use driftwood_edge::cluster::{Addresses, ClusterFolder};
use serde_json::json;

use crate::{
    browser::Browser,
    harness::{Desk, PINECREST},
};

/// A promise of a survey, asked for with the page's token.
const SURVEY: &str = "fetch('../v1/cluster', {
    cache: 'no-store',
    headers: { authorization: `Bearer ${sessionStorage['driftwood-token']}` },
}).then((reply) => reply.json())";

fn signed_in(desk: &Desk) -> Browser {
    Browser::open(&link(desk))
}

fn link(desk: &Desk) -> String {
    desk.json("console")["url"].as_str().unwrap().to_owned()
}

#[test]
fn the_console_shows_nothing_without_a_good_token_and_a_phone_only_its_view() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let browser = Browser::open(&desk.profile().edges[0]);
    browser.types("#token", "nonsense\n");
    browser.sees("#refusal", "not a JWT");
    browser.picture("entrance");

    browser.types("#token", &desk.run("token phone-1 --role phone"));
    browser.sees("#summary", "0 rows");
    assert_eq!(browser.text("nav .links a"), "ads");
    assert_eq!(browser.count("nav a"), 1);
    assert_eq!((browser.count(".card"), browser.text("#notice")), (1, String::new()));
}

#[test]
fn the_console_sees_an_edge_die_and_its_ledger_fall_short() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(6);
    let browser = signed_in(&desk);
    browser.sees("#verdict", "All is well");
    assert_eq!(browser.evaluate("location.hash"), "#cluster", "the token stays in the address");

    cluster.kill(4);
    browser.sees("#verdict", "Needs attention");
    browser.sees("#tiles", "5 of 6");
    browser.sees("#ledgers tbody tr", "4");
    browser.sees("#edges tbody tr", "down");
    browser.picture("cluster");

    cluster.kill(0);
    browser.sees("#notice", "does not answer");
    let dead = format!("#notice a[href^=\"{}/\"]", desk.profile().edges[4]);
    assert_eq!((browser.count("#notice a"), browser.count(&dead)), (4, 0));
}

#[test]
fn the_console_finds_one_edge_among_a_thousand() {
    let desk = Desk::new(PINECREST);
    let addresses = Addresses::loopback(1000).unwrap();
    ClusterFolder::create(&desk.path("driftwood-cluster"), addresses).unwrap();
    let serve = "serve app.sql --cluster driftwood-cluster --exit-with-parent --edge";
    let _edges = [0, 1, 2, 777].map(|seat| {
        let edge = desk.start(&format!("{serve} {seat}"));
        desk.run(&format!("schema --at {seat} --patience 60"));
        edge
    });
    let browser = signed_in(&desk);
    browser.sees("#tiles", "4 of 1,000");
    assert!(browser.count("#map .dot") >= 1000 && browser.count("#edges tr") < 20);
    browser.click("#map [data-edge=\"777\"]");
    browser.sees("#edges tbody tr", "777");
    browser.picture("thousand");
}

#[test]
fn the_console_searches_forty_thousand_rows_follows_them_and_says_why() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(3);
    let campaign = |id| json!({"id": id, "contract": 1, "cap": id + 5, "payload": "aGVsbG8="});
    let rows: String = (0..40_000).map(|id| format!("{}\n", campaign(id))).collect();
    desk.feed("import campaigns", &rows).unwrap();
    desk.run("write insert contracts id=1 active=true");
    let browser = signed_in(&desk);

    browser.click("nav a[href=\"#data/campaigns\"]");
    browser.sees("#summary", "40,000 rows");
    browser.click("#next:enabled");
    browser.sees("#rows tbody td", "20");
    browser.types("#search", "id>=39999");
    browser.sees("#rows", "40004");
    // One more than JavaScript's numbers can hold, written at another edge.
    desk.run("write update campaigns 39999 cap=9007199254740993 --at 2");
    browser.sees("#rows", "9007199254740993");

    browser.click("nav a[href=\"#data/ads\"]");
    browser.sees("#summary", "40,000 rows");
    browser.click("#rows button");
    browser.sees("#why", "In ads");
    desk.run("write add impressions 0 --amount 5");
    browser.sees("#why", "impressions.count < campaigns.cap is false: 5 < 5");
    browser.picture("why");

    browser.click("nav a[href=\"#dataflow\"]");
    browser.sees("#graph", "39,999 rows");
    desk.run("write add impressions 1 --amount 5000");
    browser.sees("#graph .relation.live[href=\"#data/impressions\"]", "added/s");
    browser.picture("dataflow");
}

#[test]
fn a_stored_value_is_never_taken_for_markup() {
    let desk = Desk::new(
        "CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT); GRANT ALL ON notes TO operator;",
    );
    let _cluster = desk.up(1);
    desk.run("write insert notes id=1 body=<img/src=x>");
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/notes\"]");
    browser.sees("#rows", "<img/src=x>");
}

#[test]
fn a_counter_that_is_only_exported_is_given_no_figures() {
    let desk = Desk::new(
        "CREATE TABLE bills (id BIGINT PRIMARY KEY, total COUNTER) WITH (export = 'only');
         GRANT INSERT ON bills TO operator;",
    );
    let _cluster = desk.up(1);
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#dataflow\"]");
    browser.sees("#graph", "bills");
    assert_eq!(browser.text("#graph .figures"), "");
}
