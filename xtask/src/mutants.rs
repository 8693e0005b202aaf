//! `cargo xtask mutants`: plants each bug of `mutants.toml`, and shows which checks catch it.
//!
//! All the bugs go into one scratch copy, each behind a switch, so there is one build and not
//! dozens. A run turns on one switch. The first turns on none, and must pass.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::shell::{self, cargo};

const SWITCH: &str = "DRIFTWOOD_MUTANT";
const TEST: &str = "test --no-fail-fast --package driftwood-lab --package driftwood-sim --package driftwood-edge \
                    --package driftwood-protocol --package driftwood-store --package driftwood-flow \
                    --lib --test lab --test edge --test device --test download --test flow --test sql \
                    --test store --test stories --test timed --package driftwood --package driftwood-cli --test cli";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    name: String,
    /// Under `crates/`.
    file: PathBuf,
    /// Text that occurs once in the file. The expression to replace is between « and ».
    find: String,
    put: String,
    /// Parts of the names of the tests to run.
    #[serde(default = "simulator")]
    checks: Vec<String>,
}

fn simulator() -> Vec<String> {
    vec!["scripts::".into()]
}

/// Runs the mutants with these `names`, or all. Fails if one survives.
pub fn run(names: &[String], jobs: NonZeroUsize) -> Result<()> {
    let mutants = load()?;
    for name in names {
        ensure!(mutants.iter().any(|it| it.name == *name), "xtask/mutants.toml has no {name}");
    }
    let copy = build()?;

    let chosen =
        Vec::from_iter(mutants.iter().filter(|it| names.is_empty() || names.contains(&it.name)));
    let checks = BTreeSet::from_iter(chosen.iter().flat_map(|it| it.checks.iter().cloned()));
    let failed = failing_tests(&copy, "none", &Vec::from_iter(checks))?;
    ensure!(failed.is_empty(), "these fail without any bug, so fix them first: {failed:?}");

    let next = AtomicUsize::new(0);
    let play_some = || {
        let mut survivors = Vec::new();
        while let Some(Mutant { name, checks, .. }) = chosen.get(next.fetch_add(1, Relaxed)) {
            let failed = failing_tests(&copy, name, checks)?;
            let verdict = if failed.is_empty() { "SURVIVED" } else { "caught by" };
            let tests = String::from_iter(failed.iter().map(|test| format!("\n    {test}")));
            println!("{name}: {verdict}{tests}");
            survivors.extend(failed.is_empty().then_some(name));
        }
        Ok(survivors)
    };
    let survivors = thread::scope(|scope| {
        let threads = Vec::from_iter((0..jobs.get()).map(|_| scope.spawn(play_some)));
        let ended = threads.into_iter().map(|it| it.join().expect("it does not panic"));
        ended.collect::<Result<Vec<_>>>()
    })?
    .concat();
    println!("What each check said is in target/mutants/logs.");
    ensure!(survivors.is_empty(), "write a check for each of these: {survivors:?}");
    Ok(())
}

/// Builds the tests of the copy that has every bug, and returns its folder.
pub fn build() -> Result<PathBuf> {
    let copy = shell::root().join("target/mutants");
    write_copy(&copy, plant(&load()?)?)?;
    shell::run(cargo_in(&copy).arg("--no-run"))?;
    Ok(copy)
}

/// Fails if a planted bug does not compile, which would stop [`run`] for all of them.
pub fn check_types() -> Result<()> {
    let copy = shell::root().join("target/mutants");
    write_copy(&copy, plant(&load()?)?)?;
    let mut check =
        cargo("check --locked --profile chores --package driftwood-cli --package driftwood-lab");
    shell::run(check.current_dir(&copy).env("CARGO_TARGET_DIR", copy.join("target")))
}

fn load() -> Result<Vec<Mutant>> {
    let mut file: BTreeMap<String, Vec<Mutant>> = toml::from_str(include_str!("../mutants.toml"))?;
    file.remove("mutant").context("mutants.toml lists nothing")
}

/// The new text of each file that has bugs.
fn plant(mutants: &[Mutant]) -> Result<BTreeMap<PathBuf, String>> {
    let mut files = BTreeMap::new();
    for Mutant { name, file, find, put, .. } in mutants {
        let path = Path::new("crates").join(file);
        let read = || fs::read_to_string(shell::root().join(&path));
        let text = files.remove(&path).map_or_else(read, Ok).context(format!("{name}'s file"))?;
        let plain = find.replace(['«', '»'], "");
        ensure!(
            text.matches(&plain).count() == 1,
            "{} no longer has `{plain}` exactly once; update {name} in xtask/mutants.toml",
            path.display()
        );
        let is_on = format!(
            "{{ static ON: std::sync::OnceLock<bool> = std::sync::OnceLock::new(); \
             *ON.get_or_init(|| std::env::var({SWITCH:?}).is_ok_and(|it| it == {name:?})) }}"
        );
        let switched =
            find.replace('«', &format!("(if {is_on} {{ {put} }} else {{ ")).replace('»', " })");
        files.insert(path, text.replace(&plain, &switched));
    }
    Ok(files)
}

/// Leaves unchanged files alone, so that the next build is quick.
pub fn write_copy(copy: &Path, planted: BTreeMap<PathBuf, String>) -> Result<()> {
    let mut git = Command::new("git");
    git.args(["ls-files", "--cached", "--others", "--exclude-standard", "-z"]);
    let listing = String::from_utf8(git.current_dir(shell::root()).output()?.stdout)?;
    // A module that has moved must not be found in both places.
    let earlier = fs::read_to_string(copy.join("listing")).unwrap_or_default();
    for gone in earlier.split_terminator('\0').filter(|it| !shell::root().join(it).exists()) {
        _ = fs::remove_file(copy.join(gone));
    }
    fs::create_dir_all(copy)?;
    fs::write(copy.join("listing"), &listing)?;
    let paths = listing.split_terminator('\0').map(Path::new);
    for path in paths.filter(|path| shell::root().join(path).is_file()) {
        let bytes = match planted.get(path) {
            Some(text) if path.extension() == Some("rs".as_ref()) => {
                format!("#![allow(unused)]\n{text}").into_bytes()
            }
            Some(text) => text.clone().into_bytes(),
            None => fs::read(shell::root().join(path))?,
        };
        let to = copy.join(path);
        if fs::read(&to).ok().as_ref() != Some(&bytes) {
            fs::create_dir_all(to.parent().unwrap_or(copy))?;
            fs::write(to, bytes)?;
        }
    }
    Ok(fs::create_dir_all(copy.join("logs"))?)
}

fn cargo_in(copy: &Path) -> Command {
    let mut command = cargo(TEST);
    command.current_dir(copy).env("CARGO_TARGET_DIR", copy.join("target"));
    command
}

fn failing_tests(copy: &Path, mutant: &str, checks: &[String]) -> Result<Vec<String>> {
    let mut tests = cargo_in(copy);
    // Each test program runs under `timeout`, so that a hang is reported and ends nothing else.
    tests.args(["--config", "target.'cfg(all())'.runner = ['timeout', '900']"]);
    let output = tests.env(SWITCH, mutant).arg("--").args(checks).output()?;
    let log = copy.join(format!("logs/{mutant}.log"));
    fs::write(&log, [&output.stdout[..], &output.stderr].concat())?;
    let lines = String::from_utf8_lossy(&output.stdout);
    let failed =
        lines.lines().filter_map(|it| it.strip_prefix("test ")?.strip_suffix(" ... FAILED"));
    let failed = Vec::from_iter(BTreeSet::from_iter(failed.map(String::from)));
    if !output.status.success() && failed.is_empty() {
        println!("{mutant}: a test crashed or hung, which does not count: see {}", log.display());
        ensure!(mutant != "none", "the tests do not run");
    }
    Ok(failed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mutant_still_finds_its_place() -> Result<()> {
        plant(&load()?).map(drop)
    }
}
