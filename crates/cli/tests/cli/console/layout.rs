//! The page can be read and used at every width, and while it updates.

use driftwood_testkit::eventually;
use serde_json::json;

use super::link;
use crate::{
    browser::Browser,
    harness::{Desk, PINECREST},
};

const SHOPS: &str = include_str!("../../../../../examples/shops/app.sql");
const TARGETED_ADS: &str = include_str!("../../../../../examples/targeted-ads/app.sql");
const WIDTHS_PX: [u32; 3] = [390, 768, 1440];

/// How many points along the wires lie inside a node.
const POINTS_BEHIND_NODES: &str = "[...document.querySelectorAll('#graph path')].flatMap((wire) => {
    const boxes = [...document.querySelectorAll('.node')].map((it) => it.getBoundingClientRect());
    const along = (_, step) => wire.getPointAtLength(wire.getTotalLength() * step / 200);
    const points = Array.from({ length: 200 }, along).map((it) => it.matrixTransform(wire.getScreenCTM()));
    return points.filter(({ x, y }) =>
        boxes.some((it) => x > it.left && x < it.right && y > it.top + 1 && y < it.bottom - 1));
}).length";

fn with_ads(desk: &Desk) {
    let campaign =
        |id| json!({"id": id, "contract": 1, "cap": 1_000_000_000_000_u64, "payload": "aGVsbG8="});
    let rows = String::from_iter((0..30).map(|id| format!("{}\n", campaign(id))));
    desk.feed("import campaigns", &rows).unwrap();
    desk.run("write insert contracts id=1 active=true");
}

#[test]
fn the_graph_fits_every_window_zooms_and_has_no_wire_behind_a_node() {
    // The added view has a wire that must pass several rows of nodes.
    let far = "CREATE VIEW far AS SELECT sku FROM recalls UNION SELECT sku FROM withdraw;";
    let desk = Desk::new(&format!("{SHOPS} {far}"));
    let _cluster = desk.up(1);
    for width in WIDTHS_PX {
        let browser = Browser::with_width(&link(&desk), width);
        browser.click("nav a[href=\"#dataflow\"]");
        browser.sees("#graph", "withdraw");
        browser.click("#fit");
        eventually(|| browser.shows_whole(".node"));
        assert!(browser.count("#graph path") >= 15 && browser.count("#graph path[d*=V]") > 0);
        assert_eq!(browser.evaluate(POINTS_BEHIND_NODES), 0);

        let node_width = "document.querySelector('.node').getBoundingClientRect().width";
        let fitted = browser.evaluate(node_width).as_f64().unwrap();
        browser.click("#zoom-in");
        assert!(browser.evaluate(node_width).as_f64().unwrap() > 1.3 * fitted);
        assert!(!browser.shows_whole(".node"));
        browser.click("#fit");
        eventually(|| browser.shows_whole(".node"));

        browser.click("#focus option:nth-child(4)");
        eventually(|| browser.count(".node.relation") == 3);
        browser.evaluate("document.getElementById('fit').click()");
        eventually(|| browser.shows_whole(".node"));
    }
}

#[test]
fn edges_can_be_read_and_why_answers_on_screen_at_every_width() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    with_ads(&desk);
    desk.run("status --wait 60");
    cluster.kill(2);
    for width in WIDTHS_PX {
        let browser = Browser::with_width(&link(&desk), width);
        browser.sees("#edges", "down");
        browser.evaluate("document.querySelector('#edges').scrollIntoView({ block: 'center' })");
        assert!(browser.shows_whole("#edges td"), "{width}");
        assert_eq!(browser.evaluate("document.documentElement.scrollWidth <= innerWidth"), true);

        browser.click("nav a[href=\"#data/ads\"]");
        for row in ["first-child", "last-child"] {
            browser.click(&format!("#rows tr:{row} button"));
            browser.sees("#why", "In ads");
            assert!(browser.shows_whole("#why .banner, #why li"), "{width}");
            browser.click("#close");
        }
    }
}

#[test]
fn an_update_keeps_scrolling_selection_focus_and_a_click_that_has_begun() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    with_ads(&desk);
    let browser = Browser::with_width(&link(&desk), 390);
    let element = |selector: &str| format!("document.querySelector('{selector}')");

    browser.sees("#agreement", "30");
    browser.evaluate(&format!("{}.focus()", element("#agreement a")));
    browser.evaluate(&format!("getSelection().selectAllChildren({})", element("#edges code")));
    let state = "[scrollY, document.activeElement.innerText, String(getSelection())]";
    let before = browser.evaluate(state);
    assert!(before[0] != 0 && before[1] == "contracts" && before[2] != "", "{before}");
    desk.run("write delete campaigns 29");
    browser.sees("#agreement", "29");
    assert_eq!(browser.evaluate(state), before);

    browser.click("nav a[href=\"#data/campaigns\"]");
    browser.sees("#rows", "1000");
    browser.evaluate(&format!("{}.scrollLeft = 40", element("#rows .scroll")));
    desk.run("write update campaigns 0 cap=7777");
    browser.sees("#rows", "7777");
    assert_eq!(browser.evaluate(&format!("{}.scrollLeft", element("#rows .scroll"))), 40);

    browser.click("nav a[href=\"#data/ads\"]");
    browser.sees("#summary", "29 rows");
    browser.clicks_slowly("#rows button", || {
        desk.run("write delete campaigns 5");
        browser.sees("#summary", "28 rows");
    });
    browser.sees("#why", "In ads");
}

#[test]
fn long_texts_and_operators_can_be_read_whole_and_next_keeps_the_focus() {
    let tests = Vec::from_iter((0..20).map(|n| format!("body <> 'word {n}'"))).join(" AND ");
    let desk = Desk::new(&format!(
        "CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT);
         CREATE VIEW rest AS SELECT * FROM notes WHERE {tests}; GRANT ALL ON notes, rest TO operator;"
    ));
    let _cluster = desk.up(1);
    let body = "far   apart".repeat(15);
    let rows = (0..70).map(|id| format!("{}\n", json!({"id": id, "body": body})));
    desk.feed("import notes", &String::from_iter(rows)).unwrap();
    let browser = Browser::open(&link(&desk));
    let clipped = |selector: &str| {
        format!(
            "[...document.querySelectorAll('{selector}')]
                .filter((it) => it.scrollWidth > it.clientWidth + 1 || it.scrollHeight > it.clientHeight + 1)"
        )
    };

    browser.click("nav a[href=\"#data/notes\"]");
    browser.sees("#rows", &body);
    assert_eq!(browser.evaluate(&format!("{}.length", clipped(".value"))), 0);
    browser.click("#next:enabled");
    browser.sees("#rows tbody td", "20");
    assert_eq!(browser.evaluate("document.activeElement.id"), "next");

    browser.click("nav a[href=\"#dataflow\"]");
    browser.sees("#graph", "word 0");
    assert_eq!(browser.evaluate(&format!("{}.length", clipped(".node, .node code"))), 0);
}

#[test]
fn a_large_graph_opens_readable_with_no_box_clipped_or_over_another() {
    let long = "a_view_with_a_name_that_is_far_too_long_for_one_line_of_its_box";
    let desk = Desk::new(&format!("{TARGETED_ADS} CREATE VIEW {long} AS SELECT id FROM capped;"));
    let _cluster = desk.up(1);
    for width in WIDTHS_PX {
        let browser = Browser::with_width(&link(&desk), width);
        browser.click("nav a[href=\"#dataflow\"]");
        browser.sees("#graph", "0 added/s");
        let faults = browser.evaluate(
            "[...document.querySelectorAll('.node')].flatMap((node, _, all) => {
                const box = node.getBoundingClientRect();
                const isClipped = (it) => it.scrollWidth > it.clientWidth + 1 || it.scrollHeight > it.clientHeight + 1;
                const meets = (it) => it.left < box.right && it.right > box.left && it.top < box.bottom && it.bottom > box.top;
                const faults = {
                    clipped: [node, ...node.querySelectorAll('*')].some(isClipped),
                    covered: all.some((it) => it !== node && meets(it.getBoundingClientRect())),
                    small: box.width < 0.8 * node.offsetWidth,
                };
                return Object.keys(faults).filter((it) => faults[it]).map((it) => `${it}: ${node.innerText}`);
            })",
        );
        assert_eq!(faults, json!([]));
        assert_eq!(browser.evaluate(POINTS_BEHIND_NODES), 0);
        browser.sees("#graph [href=\"#data/ads\"]", "sliced for each reader");
    }
}

#[test]
fn every_tone_has_the_contrast_that_small_text_needs() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let browser = Browser::open(&link(&desk));
    browser.sees("#verdict", "All is well");
    // By the formula of WCAG 2. A canvas turns any colour into its channels.
    let faint = browser.evaluate(
        "['light', 'dark'].flatMap((scheme) => ['good', 'busy', 'warn', 'bad'].filter((tone) => {
            const badge = document.body.appendChild(document.createElement('span'));
            Object.assign(badge, { className: `badge ${tone}` }).style.colorScheme = scheme;
            const { color, backgroundColor } = getComputedStyle(badge);
            const [text, ground] = [color, backgroundColor].map((fillStyle) => {
                const canvas = Object.assign(new OffscreenCanvas(1, 1).getContext('2d'), { fillStyle });
                canvas.fillRect(0, 0, 1, 1);
                const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data]
                    .map((it) => it / 255).map((it) => it <= 0.04045 ? it / 12.92 : ((it + 0.055) / 1.055) ** 2.4);
                return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
            });
            return Math.max(text / ground, ground / text) < 4.5;
        }))",
    );
    assert_eq!(faint, json!([]));
}
