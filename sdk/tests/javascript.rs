//! The npm package, packed and installed outside the checkout: in Node, and under Vite in two browsers.
//! Each plays the shared scenario, and then the tests in `javascript/`, against `driftwood cluster up`.

use std::{
    env::{
        self,
        consts::{DLL_PREFIX, DLL_SUFFIX},
    },
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use driftwood_sdk_bundle::{bundle_javascript, sources};
use tempfile::TempDir;

use crate::{
    programs::{Programs, output_of},
    scenario,
};

/// The package without its addon.
static PACKAGE: LazyLock<PathBuf> = LazyLock::new(|| {
    let mut build = Command::new("cargo");
    // Build scripts watch these, so passing them on would rebuild the chores.
    for (name, _) in env::vars().filter(|(name, _)| name.starts_with("CARGO_PKG_")) {
        build.env_remove(name);
    }
    build.env_remove("CARGO_MANIFEST_DIR").env_remove("CARGO_MANIFEST_PATH");
    output_of(build.args(["xtask", "npm"]).current_dir(sources()));
    Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("npm/package")
});

fn project() -> TempDir {
    let (package, project) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let name = format!("{DLL_PREFIX}driftwood_javascript{DLL_SUFFIX}");
    let addon = env::current_exe().unwrap().with_file_name(name);
    bundle_javascript(&PACKAGE, &addon, package.path()).unwrap();
    let mut install = Command::new(sources().join("tests/javascript/install"));
    output_of(install.args([package.path(), project.path()]));
    project
}

fn run_tests(file: &str, browser: &str) {
    let project = project();
    let mut node = Command::new("timeout");
    node.current_dir(project.path().join("app"))
        .args(["--signal=KILL", "600", "node"])
        .arg(format!("out/{file}.test.js"));
    output_of(node.env("BROWSER", browser).env("DRIFTWOOD", &*driftwood_testkit::DRIFTWOOD));
}

#[test]
fn chromium_plays_the_scenario() {
    scenario::play(&Programs::javascript(project(), "chromium"));
}

#[test]
fn chromium_keeps_writes_through_kills_tabs_and_a_full_quota() {
    run_tests("browser", "chromium");
}

#[test]
fn firefox_plays_the_scenario() {
    scenario::play(&Programs::javascript(project(), "firefox"));
}

#[test]
fn firefox_keeps_writes_through_kills_tabs_and_a_full_quota() {
    run_tests("browser", "firefox");
}

#[test]
fn node_plays_the_scenario() {
    scenario::play(&Programs::javascript(project(), "node"));
}

#[test]
fn node_gives_exact_values_and_refuses_the_rest() {
    run_tests("node", "");
}
