//! Runs the tutorial, the recipes and the examples, and checks that each prints what it says.

use std::{fs, path::Path};

use driftwood_testkit::{Postgres, until};

use crate::{
    harness::{Desk, Running},
    webhooks::receiver::Receiver,
};

const TUTORIAL: &str = include_str!("../../../../docs/building/tutorial.md");
const ANYTHING: char = '…';

#[test]
fn the_tutorial_prints_what_it_says() {
    follow(
        &Desk::new(""),
        TUTORIAL,
        "shops",
        &["app.sql", "lines.csv", "products.csv", "stock.csv"],
    );
}

#[test]
fn the_example_of_targeted_ads_prints_what_it_says() {
    keep_clear_of_midnight();
    let guide = include_str!("../../../../examples/targeted-ads/README.md");
    let (desk, postgres, receiver) = (Desk::new(""), Postgres::start(), Receiver::start());
    let guide = guide.replace("$DATABASE", &postgres.url()).replace("$RECEIVER", &receiver.url);
    let files = ["app.sql", "campaigns.csv", "catalog.sql", "contracts.csv", "targets.csv"];
    let _running = follow(&desk, &guide, "targeted-ads", &files);
    until(|| receiver.taken(), |taken| *taken == [(2, 3), (2, 5)].into());
}

#[test]
fn the_leaderboard_prints_what_it_says() {
    let guide = include_str!("../../../../examples/leaderboard/README.md");
    follow(&Desk::new(""), guide, "leaderboard", &["app.sql"]);
}

#[test]
fn the_recipes_print_what_they_say() {
    keep_clear_of_midnight();
    let guide = include_str!("../../../../docs/building/recipes.md");
    let blocks = guide.split("```sql").skip(1).flat_map(|rest| rest.split("```").next());
    follow(&Desk::new(&String::from_iter(blocks)), guide, "", &[]);
}

/// Daily caps would open again then.
fn keep_clear_of_midnight() {
    while std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() % 86_400 > 86_400 - 180 {
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
}

/// Returns the commands that the guide leaves running.
fn follow(desk: &Desk, guide: &str, example: &str, files: &[&str]) -> Vec<Running> {
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(example);
    for file in files {
        fs::copy(example.join(file), desk.path(file)).unwrap();
    }
    let mut running = Vec::new();
    for (command, expected) in steps(guide) {
        let printed = match command.strip_prefix("driftwood ") {
            Some(line) if line.starts_with("cluster up") => {
                let up = desk.start(line);
                let mut printed = String::new();
                while !printed.contains("Ctrl-C") {
                    printed += &format!("{}\n", up.line());
                }
                running.push(up);
                printed
            }
            Some(line) if line.ends_with(" &") => {
                running.push(desk.start(line.trim_end_matches(" &")));
                String::new()
            }
            _ => desk.shell(command),
        };
        assert!(
            matches(expected.trim(), printed.trim()),
            "$ {command}\n{printed}\nis not\n{expected}"
        );
    }
    assert!(!running.is_empty(), "the tutorial has no steps");
    running
}

#[test]
fn only_an_ellipsis_excuses_a_difference() {
    assert!(matches("…\nb\n…", "a\nb\nc") && matches("…", ""));
    assert!(
        !matches("a", "ab")
            && !matches("a…b", "abc")
            && !matches("a…b…c", "ac")
            && !matches("a…", "ba")
    );
}

/// Each command of the `console` blocks, with what follows it.
fn steps(guide: &str) -> impl Iterator<Item = (&str, &str)> {
    let blocks = guide.split("```console").skip(1).flat_map(|rest| rest.split("```").next());
    let steps = blocks.flat_map(|block| block.split("\n$ ").skip(1));
    steps.map(|step| step.split_once('\n').unwrap_or((step, "")))
}

fn matches(pattern: &str, text: &str) -> bool {
    let Some((start, rest)) = pattern.split_once(ANYTHING) else { return pattern == text };
    text.strip_prefix(start).is_some_and(|text| {
        (0..=text.len()).filter_map(|skipped| text.get(skipped..)).any(|text| matches(rest, text))
    })
}
