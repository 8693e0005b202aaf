//! Runs the tutorial and the example of slices, and checks that each prints what it says.

use std::{fs, path::Path};

use crate::harness::Desk;

const TUTORIAL: &str = include_str!("../../../../docs/building/tutorial.md");
const ANYTHING: char = '…';

#[test]
fn the_tutorial_prints_what_it_says() {
    follow(TUTORIAL, "shops", &["app.sql", "lines.csv", "products.csv", "stock.csv"]);
}

#[test]
fn the_example_of_targeted_ads_prints_what_it_says() {
    let guide = include_str!("../../../../examples/targeted-ads/README.md");
    follow(guide, "targeted-ads", &["app.sql", "campaigns.csv", "contracts.csv", "targets.csv"]);
}

fn follow(guide: &str, example: &str, files: &[&str]) {
    let desk = Desk::new("");
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(example);
    for file in files {
        fs::copy(example.join(file), desk.path(file)).unwrap();
    }
    let mut cluster = None;
    for (command, expected) in steps(guide) {
        let printed = match command.strip_prefix("driftwood ") {
            Some(line) if line.starts_with("cluster up") => {
                let up = cluster.insert(desk.start(line));
                let mut printed = String::new();
                while !printed.contains("Ctrl-C") {
                    printed += &format!("{}\n", up.line());
                }
                printed
            }
            _ => desk.shell(command),
        };
        assert!(
            matches(expected.trim(), printed.trim()),
            "$ {command}\n{printed}\nis not\n{expected}"
        );
    }
    assert!(cluster.is_some(), "the tutorial has no steps");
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
