//! What the banner says of the cluster, and what the page says when it cannot know.

use std::time::{Duration, Instant};

use driftwood_testkit::{eventually, within};
use rustix::process::Signal;
use serde_json::Value as Json;

use super::{SURVEY, link, signed_in};
use crate::{
    browser::Browser,
    harness::{Desk, PINECREST, assert_says, signal},
};

const WARNING_MAX: Duration = Duration::from_secs(5);
const OFFERS: &str = "#notice a.button";

/// Wakes a paused process, also when a test fails.
struct Paused(u32);

impl Paused {
    fn new(process: u32) -> Self {
        signal(process, Signal::STOP);
        Self(process)
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        signal(self.0, Signal::CONT);
    }
}

fn watching_edge_0(desk: &Desk) -> Browser {
    let browser = Browser::open(desk.json("console --at 0")["url"].as_str().unwrap());
    browser.sees("#verdict", "All is well");
    browser
}

fn is_grey(browser: &Browser) -> bool {
    browser.evaluate("getComputedStyle(document.querySelector('.tile')).filter") == "grayscale(1)"
}

fn warns_and_offers_two(browser: &Browser) -> bool {
    browser.text("#notice").contains("Edge 0") && browser.count(OFFERS) == 2
}

#[track_caller]
fn assert_edge_0_is_missed(browser: &Browser, desk: &Desk) {
    let edges = desk.profile().edges;
    let address = edges[0].trim_start_matches("https://");
    assert_says(&browser.text("#notice"), &format!("Edge 0 at {address} does not answer"));
    assert!(!browser.text("body").contains("All is well") && is_grey(browser));
    for (seat, url) in edges.iter().enumerate() {
        assert_eq!(browser.count(&format!("#notice a[href^=\"{url}/\"]")), u64::from(seat > 0));
    }
}

#[test]
fn a_killed_edge_is_named_within_five_seconds_and_its_page_leads_to_another() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    let browser = watching_edge_0(&desk);
    assert!(!is_grey(&browser));
    cluster.kill(0);
    within(WARNING_MAX, "the warning", || warns_and_offers_two(&browser));
    assert_edge_0_is_missed(&browser, &desk);
    assert_eq!(browser.count("a[href*=token]"), 0);

    browser.click(&format!("#notice a[href^=\"{}/\"]", desk.profile().edges[2]));
    browser.sees("#whoami", "operator at edge 2");
    browser.sees("#tiles", "2 of 3");
    assert_eq!(browser.evaluate("location.hash"), "#cluster");
}

#[test]
fn only_edges_that_answer_now_are_offered_and_a_dead_one_does_not_take_the_sign_in() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(4);
    let (browser, edges) = (watching_edge_0(&desk), desk.profile().edges);
    let offer = |seat: usize| format!("{OFFERS}[href^=\"{}/\"]", edges[seat]);
    // The last survey finds edge 1 down and the others well. Then the opposite comes true.
    cluster.kill(1);
    browser.sees("#tiles", "3 of 4");
    browser.click("nav a[href=\"#data/ads\"]");
    let edge_1 =
        desk.start("serve app.sql --cluster driftwood-cluster --exit-with-parent --edge 1");
    desk.run("schema --at 1 --patience 60");
    let _paused = Paused::new(cluster.edges[3]);
    [2, 0].into_iter().for_each(|seat| cluster.kill(seat));
    eventually(|| {
        assert_eq!(browser.count(&offer(2)) + browser.count(&offer(3)), 0);
        browser.count(&offer(1)) == 1
    });

    // It dies between the offer and the click.
    browser.evaluate(&format!("void (window.offered = document.querySelector('{}'))", offer(1)));
    drop(edge_1);
    browser.evaluate("offered.click()");
    browser.sees("#unanswered", "No other edge answers this browser");
    assert_eq!((browser.count(OFFERS), browser.evaluate("sessionStorage.length")), (0, 1.into()));
}

#[test]
fn a_replaced_edge_is_called_away() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(6);
    desk.run("status --wait 60");
    desk.run("cluster set replace-after 5s");
    let browser = watching_edge_0(&desk);
    cluster.kill(4);
    browser.sees("#edges tbody tr", "away, and down");
}

#[test]
fn signing_out_at_another_edge_leaves_no_token_at_the_first() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    let (browser, edges) = (watching_edge_0(&desk), desk.profile().edges);
    let paused = Paused::new(cluster.edges[0]);
    browser.click(&format!("#notice a[href^=\"{}/\"]", edges[2]));
    browser.sees("#whoami", "operator at edge 2");
    browser.click("#leave");
    drop(paused);
    browser.go_to(&edges[0]);
    browser.sees("form.entrance", "Sign in");
    browser.types("#token", &format!("{}\n", link(&desk)));
    browser.sees("#whoami", "operator");
}

#[test]
fn a_table_follows_its_counts_again_as_soon_as_its_edge_wakes() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(1);
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/impressions\"]");
    browser.sees("#summary", "0 rows");
    let paused = Paused::new(cluster.edges[0]);
    // Ten times this is longer than `sees` waits.
    std::thread::sleep(Duration::from_secs(8));
    drop(paused);
    eventually(|| browser.count(".page.old") == 0);
    desk.run("write add impressions 7 --amount 123");
    browser.sees("#rows", "123");
}

#[test]
fn an_edge_that_reaches_no_other_says_that_it_may_be_cut_off() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    let browser = watching_edge_0(&desk);
    [1, 2].into_iter().for_each(|seat| cluster.kill(seat));
    browser.sees("#verdict", "reaches only 1 of 3 edges, so it may be the one that is cut off");
}

#[test]
fn the_rows_of_an_edge_that_reaches_no_other_are_not_shown_as_live() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    let browser = watching_edge_0(&desk);
    browser.click("nav a[href=\"#data/ads\"]");
    browser.sees("#summary", "0 rows");
    [1, 2].into_iter().for_each(|seat| cluster.kill(seat));
    browser.sees(".lack", "does not hear from some others");
    browser.types("#ask input", "1\n");
    browser.sees("#why .lack", "recent writes may be missing");
    assert_eq!(browser.count("#rows.old, #why .old"), 2);
}

#[test]
fn why_needs_a_key_names_it_and_does_not_vouch_for_a_local_counter() {
    let desk = Desk::new(
        "CREATE TABLE offers (id BIGINT PRIMARY KEY);
         CREATE LOCAL TABLE seen (id BIGINT PRIMARY KEY, count COUNTER);
         CREATE VIEW fresh AS SELECT o.id FROM offers o LEFT JOIN seen s ON s.id = o.id WHERE s.count < 3;
         GRANT ALL ON offers, fresh TO operator;",
    );
    let _cluster = desk.up(1);
    desk.run("write insert offers id=1");
    assert_says(&desk.run("why fresh 1"), "Each device has its own seen");
    let browser = watching_edge_0(&desk);
    browser.click("nav a[href=\"#data/fresh\"]");
    browser.click("#ask button");
    browser.sees("#why .mistake", "Give a key");
    browser.types("#ask input", "1\n");
    browser.sees("#why .banner.warn", "id = 1");
    browser.sees("#why", "Each device has its own seen");
    browser.sees("#why", "seen reads 0 on a device that has not written it");
}

#[test]
fn a_day_that_closes_puts_no_edge_behind() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let lag = watching_edge_0(&desk).evaluate(&format!(
        "Promise.all([import('./trends.js'), {SURVEY}]).then(([{{ Trends }}, {{ cluster }}]) => {{
            const trends = new Trends();
            for (const [taken_ms, updates] of [[0, 500], [10000, 500], [20000, 7]]) {{
                cluster.edges[0].status.progress.updates = updates;
                trends.take({{ taken_ms, cluster }});
            }}
            return trends.latest('lag');
        }})"
    ));
    assert_eq!(lag, 0);
}

#[test]
fn a_paused_edge_is_named_within_five_seconds_and_until_it_wakes() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    let browser = watching_edge_0(&desk);
    let paused = Paused::new(cluster.edges[0]);
    within(WARNING_MAX, "the warning", || warns_and_offers_two(&browser));
    let since = Instant::now();
    while since.elapsed() < Duration::from_secs(3) {
        assert_edge_0_is_missed(&browser, &desk);
    }
    // Nor does another page, or a hidden tab, which asks nothing, make it go.
    browser.click("nav a[href=\"#data/ads\"]");
    browser.evaluate(
        "Object.defineProperty(document, 'hidden', { value: true, configurable: true }) && 0",
    );
    browser.click("nav a[href=\"#cluster\"]");
    browser.sees("#verdict", "Not known");
    assert_edge_0_is_missed(&browser, &desk);
    browser.evaluate("delete document.hidden");

    drop(paused);
    browser.sees("#verdict", "All is well");
    assert!(browser.text("#notice").is_empty() && !is_grey(&browser));
}

#[test]
fn another_edge_that_hangs_is_not_blamed_on_the_one_that_serves_the_page() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    let browser = watching_edge_0(&desk);
    let _paused = Paused::new(cluster.edges[1]);
    eventually(|| {
        assert_eq!(browser.text("#notice"), "");
        browser.text("#edges tbody tr").contains("no answer in 3 s")
    });
    // Each survey now waits for that edge, so viewers who queue must share one.
    let times = format!("Promise.all([1, 2, 3, 4].map(() => {SURVEY}.then((it) => it.taken_ms)))");
    let surveys = browser.evaluate(&format!("{times}.then((all) => new Set(all).size)"));
    assert!(surveys.as_u64().unwrap() <= 2, "{surveys}");
}

/// Waits until the banner has `title`, and checks it against every sentence of `status`.
#[track_caller]
fn assert_banner_is_status(desk: &Desk, title: &str, part: &str) {
    let browser = signed_in(desk);
    browser.sees("#verdict", part);
    browser.sees("#verdict strong", title);
    let output = desk.command("status --json").output().unwrap().stdout;
    let status: Json =
        serde_json::Deserializer::from_slice(&output).into_iter().next().unwrap().unwrap();
    let printed = desk.feed("status", "").unwrap_or_else(|text| text);
    let lines = [&status["shortfall"], &status["summary"]].into_iter();
    let lines = lines.chain(status["notes"].as_array().unwrap()).filter_map(Json::as_str);
    for line in lines.flat_map(str::lines) {
        assert_says(&printed, line);
        assert_says(
            &browser.text("#verdict").to_lowercase(),
            &line.to_lowercase().replace('`', ""),
        );
    }
}

#[test]
fn the_banner_says_that_a_view_is_suspended() {
    let desk = Desk::new(
        "CREATE TABLE a (id BIGINT PRIMARY KEY); CREATE TABLE b (id BIGINT PRIMARY KEY);
         CREATE VIEW few AS SELECT a.id FROM a, b WHERE a.id + b.id = 1;
         GRANT ALL ON a, b, few TO operator;",
    );
    let _cluster = desk.up(1);
    let ids = |count| String::from_iter((0..count).map(|id| format!("{{\"id\":{id}}}\n")));
    desk.feed("import a", &ids(12_000)).unwrap();
    desk.feed("import b", &ids(1_000)).unwrap();
    assert_banner_is_status(&desk, "Needs attention", "A view is suspended");

    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/few\"]");
    browser.sees("#notice", "suspended");
    assert!(!browser.text("#rows").contains("No rows"));
}

#[test]
fn the_banner_has_the_notes_of_status_and_then_does_not_say_that_all_is_well() {
    let desk = Desk::new(PINECREST);
    drop(desk.up(1));
    let longer = format!("{PINECREST}\nCREATE TABLE more (id BIGINT PRIMARY KEY);");
    std::fs::write(desk.path("longer.sql"), longer).unwrap();
    let _edge =
        desk.start("serve longer.sql --cluster driftwood-cluster --exit-with-parent --edge 0");
    desk.run("status --wait 60");
    assert_banner_is_status(&desk, "Worth a look", "never applied: 0");
}

#[test]
fn a_count_that_no_javascript_number_holds_is_shown_and_followed_exactly() {
    let desk = Desk::new(
        "CREATE TABLE bytes (id BIGINT PRIMARY KEY, total COUNTER); GRANT SELECT ON bytes TO operator;
         GRANT INSERT ON bytes TO operator WITH (max_amount = 9007199254740993);",
    );
    let cluster = desk.up(3);
    desk.run("write add bytes 9007199254740995 --amount 9007199254740993");
    let browser = watching_edge_0(&desk);
    browser.click("nav a[href=\"#dataflow\"]");
    browser.sees("#graph", "0 added/s");
    desk.run("write add bytes 9007199254740995 --amount 2");
    browser.sees("#graph .live", "added/s");
    browser.click("nav a[href=\"#data/bytes\"]");
    browser.sees("#rows tbody td:last-child", "9007199254740995");
    browser.click("nav a[href=\"#cluster\"]");
    cluster.kill(1);
    browser.sees("#tiles", "2 of 3");
    assert_eq!(browser.text("#notice"), "");
}

#[test]
fn a_script_error_is_not_taken_for_a_dead_edge_and_the_page_recovers() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let browser = watching_edge_0(&desk);
    // One is met while drawing, and the other while taking an answer.
    for method in ["Number.prototype.toLocaleString", "JSON.parse"] {
        let fault = "function (...all) {
            if (new Error().stack.includes('/console/')) throw new Error('planted');
            return kept.apply(this, all);
        }";
        browser.evaluate(&format!("void (window.kept = {method}, {method} = {fault})"));
        browser.sees("#notice", "The console has a fault");
        assert_says(&browser.text("#notice"), "planted");
        assert!(!browser.text("body").contains("All is well"));
        browser.evaluate(&format!("void ({method} = kept)"));
        browser.sees("#verdict", "All is well");
    }
}
