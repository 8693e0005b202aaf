//! Lints the Python files that `ruff.toml` does not exclude, and checks the types of those that are not tests.

use std::{path::Path, process::Command};

use anyhow::{Result, ensure};
use driftwood_packages::python_program;

use crate::shell::{self, root};

pub fn check() -> Result<()> {
    let ruff = python_program(&root().join("target/ruff"), "ruff", "0.17.0")?;
    shell::run(Command::new(&ruff).current_dir(root()).args(["check", "--no-cache"]))?;

    let listed =
        Command::new(&ruff).current_dir(root()).args(["check", "--show-files"]).output()?;
    ensure!(listed.status.success(), "ruff cannot list its files");
    let listed = String::from_utf8(listed.stdout)?;
    let files = listed.lines().filter_map(|line| Path::new(line).strip_prefix(root()).ok());
    let sources = Vec::from_iter(files.filter(|file| is_source(file)));
    if sources.is_empty() {
        return Ok(());
    }
    let mypy = python_program(&root().join("target/mypy"), "mypy", "2.5.0")?;
    let options = ["--strict", "--follow-imports=silent", "--cache-dir=target/mypy/cache"];
    shell::run(Command::new(mypy).current_dir(root()).args(options).args(sources))
}

fn is_source(file: &Path) -> bool {
    let is_test = file.iter().any(|part| part == "tests" || part == "faults");
    file.extension().is_some_and(|it| it == "py") && !is_test
}
