//! The web console, in a real browser, against running edges.

mod layout;
mod roles;
mod searches;
mod verdicts;

use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_testkit::eventually;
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

fn link_for(desk: &Desk, role: &str) -> String {
    let token = desk.run(&format!("token someone --role {role}"));
    format!("{}/console/#token={}", desk.profile().edges[0], token.trim())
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
    eventually(|| {
        assert_eq!(browser.count(&dead), 0);
        browser.count("#notice a") == 4
    });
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

#[test]
fn device_tables_top_rows_left_joins_and_absence_are_shown_and_explained() {
    let desk = Desk::new(
        "CREATE TABLE sites (id BIGINT PRIMARY KEY);
         CREATE TABLE forms (id BIGINT PRIMARY KEY, site BIGINT, score BIGINT) WITH (writers = 'devices');
         CREATE LOCAL TABLE drafts (site BIGINT PRIMARY KEY);
         CREATE VIEW begun AS SELECT s.id FROM sites s JOIN drafts d ON d.site = s.id;
         CREATE VIEW best AS SELECT id, score FROM forms ORDER BY score DESC LIMIT 2;
         CREATE VIEW visits AS SELECT s.id, f.score FROM sites s LEFT JOIN forms f ON f.site = s.id;
         CREATE VIEW unvisited AS
         SELECT s.id FROM sites s WHERE NOT EXISTS (SELECT 1 FROM forms f WHERE f.site = s.id);
         GRANT ALL ON sites, forms, begun, best, visits, unvisited TO operator;",
    );
    let _cluster = desk.up(1);
    desk.feed("import sites --format csv", "id\n1\n2\n").unwrap();
    desk.feed("import forms --format csv", "id,site,score\n1,1,5\n2,1,7\n3,1,9\n").unwrap();
    let browser = signed_in(&desk);
    let open = |name: &str, heading: &str| {
        browser.click(&format!("nav a[href=\"#data/{name}\"]"));
        browser.sees("h2", &format!("{name}{heading}"));
    };
    open("forms", "table, written by devices");
    open("begun", "view, derived only on devices");
    open("visits", "view");
    browser.sees("#rows tr:last-child td:nth-child(2)", "NULL");
    for (view, key, reason) in [
        ("best", 1, "its place is 3, and the limit 2"),
        ("visits", 2, "no row of forms matches"),
        ("unvisited", 1, "it must have no match, and has one"),
        ("unvisited", 2, "it must have no match, and has none"),
    ] {
        open(view, "view");
        browser.types("#ask input", &format!("{key}\n"));
        browser.sees("#why", reason);
    }

    browser.click("nav a[href=\"#dataflow\"]");
    for part in ["written by devices", "Top", "Left join", "{matched} IS NULL"] {
        browser.sees("#graph", part);
    }
    // No edge has the rows of these, which is not to say that there are none.
    let figures = browser.evaluate(
        "[...document.querySelectorAll('.remark')].filter((it) => !it.nextSibling.innerText)
            .map((it) => it.innerText)",
    );
    assert_eq!(figures, json!(["local to each device", "derived only on devices"]));
}
