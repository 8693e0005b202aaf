//! `driftwood check`.

use crate::harness::{Desk, PINECREST, assert_says};

#[test]
fn check_shows_that_phones_receive_caps_though_the_view_has_none() {
    let desk = Desk::new(PINECREST);
    let text = desk.run("check app.sql");
    for part in ["campaigns.cap)", "rounded down", "10,000,000", "3 variables and 1 view"] {
        assert_says(&text, part);
    }
    let json = desk.json("check app.sql");
    assert_eq!(json["relations"][2]["kind"], "counter");
    assert_eq!(json["relations"][3]["holder_receives"].as_array().unwrap().len(), 2);
}

#[test]
fn check_shows_that_a_sum_gives_its_holder_the_whole_tally() {
    let desk = Desk::new(&format!(
        "{PINECREST} CREATE VIEW total AS SELECT SUM(count) AS n FROM impressions;"
    ));
    assert_says(
        &desk.run("check app.sql"),
        "A holder of total receives:\n  - all of impressions, exactly",
    );
}

#[test]
fn a_mistake_is_shown_on_its_line_before_anything_is_made() {
    let desk = Desk::new(&PINECREST.replace("k.active", "k.activ"));
    for command in ["check app.sql", "cluster up app.sql"] {
        for part in ["app.sql:22:9", "WHERE k.activ AND", "did you mean `active`?"] {
            desk.fails(command, part);
        }
    }
    assert!(!desk.path("driftwood-cluster").exists());
    desk.fails("check nothing.sql", "cannot read nothing.sql");
}
