//! Checks that the known issues name the tests that are expected to fail, and that the README has each issue.

use std::{collections::BTreeSet, fs};

use crate::{
    links::{anchors, files},
    shell::root,
};

const PREFIX: &str = "known_issue_";

fn read(path: &str) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}

fn tests_of_known_issues() -> Vec<String> {
    let mut names = Vec::new();
    for file in ["crates", "sdk"].iter().flat_map(|it| files(&root().join(it), "rs")) {
        let source = fs::read_to_string(file).unwrap();
        for (at, _) in source.match_indices(&format!("fn {PREFIX}")) {
            let name = source[at + "fn ".len()..].split('(').next().unwrap();
            let attribute = source[..at].trim_end().lines().last().unwrap();
            assert!(attribute.contains("should_panic(expected"), "{name} must fail, and say how");
            names.push(name.into());
        }
    }
    names
}

#[test]
fn the_known_issues_name_every_expected_failure_and_no_other_case() {
    let list = read("faults/expected-failures.txt");
    let cases = list.lines().filter_map(|line| line.split('#').next()?.split_whitespace().next());
    let expected = BTreeSet::from_iter(cases.map(String::from).chain(tests_of_known_issues()));

    let issues = read("docs/known-issues.md");
    let is_test = |name: &String| {
        let is_case = root().join("faults/cases").join(name).is_file();
        is_case || name.starts_with(PREFIX) || expected.contains(name)
    };
    let named = issues.split('`').skip(1).step_by(2).map(String::from).filter(is_test).collect();
    assert_eq!(Vec::from_iter(expected.symmetric_difference(&named)), [""; 0]);
}

#[test]
fn the_readme_has_a_line_for_each_known_issue() {
    let (readme, issues) = (read("README.md"), read("docs/known-issues.md"));
    for anchor in issues.lines().filter(|it| it.starts_with("### ")).flat_map(anchors) {
        assert!(readme.contains(&format!("(docs/known-issues.md#{anchor})")), "{anchor}");
    }
}
