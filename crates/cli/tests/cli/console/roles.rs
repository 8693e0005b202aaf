//! Each token sees what it may, and nothing that another has seen.

use driftwood_testkit::{eventually, for_a_while};

use super::{SURVEY, link, link_for, signed_in};
use crate::{
    browser::Browser,
    harness::{Desk, PINECREST},
};

#[test]
fn nothing_of_an_operators_stays_for_the_phone_that_signs_in_next() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let browser = signed_in(&desk);
    let sign_out_and_in = || {
        browser.click("#leave");
        browser.types("#token", &desk.run("token phone-1 --role phone"));
    };
    let follow_link = || browser.go_to(&link_for(&desk, "phone"));
    for become_phone in [&sign_out_and_in as &dyn Fn(), &follow_link] {
        browser.go_to(&link(&desk));
        browser.sees("#verdict", "All is well");
        become_phone();
        browser.sees("#whoami", "phone");
        for page in ["#cluster", "#dataflow", "#data/campaigns"] {
            browser.evaluate(&format!("location.hash = '{page}'"));
            eventually(|| browser.evaluate("location.hash") == "#data/ads");
            browser.sees("#summary", "0 rows");
            assert_eq!(browser.count("#verdict, #tiles, #edges, #graph, #ask"), 0);
            assert!(!browser.text("body").contains("campaigns"));
        }
    }
}

#[test]
fn one_viewers_role_does_not_decide_what_another_sees() {
    let desk = Desk::new(&format!("{PINECREST} GRANT SELECT ON ads TO administrator;"));
    let _cluster = desk.up(3);
    let viewers = [(link(&desk), 4), (link_for(&desk, "administrator"), 1)];
    let viewers = viewers.map(|(link, relations)| (Browser::open(&link), relations));
    for (browser, _) in &viewers {
        browser.sees("#verdict", "All is well");
    }
    // Each asks as soon as the other has been answered, well within the time that a survey is kept.
    let ask = format!("{SURVEY}.then((survey) => survey.cluster.digests.length)");
    for_a_while(|| {
        for (browser, relations) in &viewers {
            assert_eq!(browser.evaluate(&ask), *relations);
            assert_eq!(browser.count("#agreement tbody tr"), *relations);
        }
    });
}

#[test]
fn a_role_that_may_read_nothing_is_told_so() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let browser = Browser::open(&link_for(&desk, "monitor"));
    browser.sees(".page", "monitor may read no variable or view");
    assert_eq!((browser.count("nav a"), browser.count(".card")), (0, 1));
}

#[test]
fn a_token_that_was_cut_short_is_refused_and_another_can_be_given() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let (edge, token) = (&desk.profile().edges[0], desk.profile().token);
    let browser = Browser::open(&format!("{edge}/console/#token={}%E2%80%A6", &token[..40]));
    browser.sees("#refusal", "“…”");
    browser.go_to(edge);
    browser.types("#token", &format!("{}…\n", &token[..40]));
    browser.sees("#refusal", "cut short");
    assert_eq!(browser.evaluate("sessionStorage.length"), 0);
    browser.types("#token", &format!(" Bearer {token} \n"));
    browser.sees("#verdict", "All is well");
}

#[test]
fn a_role_that_may_compare_nothing_is_told_neither_of_trouble_nor_of_agreement() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let browser = Browser::open(&link_for(&desk, "administrator"));
    browser.sees("#verdict", "nothing to compare");
    browser.sees("#verdict strong", "Worth a look");
    assert!(!browser.text("#verdict").contains("rows of the majority"));
    browser.sees("#edges tbody tr", "not compared");
}

#[test]
fn a_sliced_view_says_that_its_rows_are_only_this_tokens() {
    let desk = Desk::new(
        "CREATE TABLE notes (id BIGINT PRIMARY KEY, owner TEXT NOT NULL);
         CREATE VIEW mine AS SELECT id FROM notes WHERE owner = auth.uid();
         GRANT ALL ON notes, mine TO operator;",
    );
    let _cluster = desk.up(1);
    desk.run("write insert notes id=1 owner=ann");
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/mine\"]");
    browser.sees("#summary", "0 rows for this token");
    browser.sees("#slice", "--claim");
    browser.types("#ask input", "1\n");
    browser.sees("#why", "Not in this token's slice of mine");
}
