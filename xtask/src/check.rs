//! `cargo xtask test`: everything that a change must pass. It stops at the first step that fails.

use std::{env, time::Instant};

use anyhow::{Context, Result};

use crate::{
    faults, javascript, mutants, python,
    shell::{self, cargo},
    tools,
};

/// Each step's name, and what cargo is told. The quick ones come first.
const STEPS: [(&str, &str); 5] = [
    ("format", "fmt --all --check"),
    ("lints", "clippy --workspace --all-targets -- -D warnings"),
    // Libraries only: the `driftwood` command and library would write to the same folder.
    ("documentation", "doc --workspace --lib --no-deps"),
    ("tests", "test --workspace --all-targets --no-fail-fast"),
    ("doc examples", "test --workspace --doc --no-fail-fast"),
];

pub fn lint_scripts() -> Result<()> {
    python::check()?;
    javascript::check()
}

pub fn run() -> Result<()> {
    let started = Instant::now();
    tools::install_missing()?;
    lint_scripts().context("the scripts' lints failed: fix what is reported above")?;
    let count = STEPS.len() + 1;
    for (index, (name, arguments)) in STEPS.into_iter().enumerate() {
        let (number, elapsed_s) = (index + 1, started.elapsed().as_secs());
        eprintln!("\n[{number}/{count}, {elapsed_s} s in] {name}: cargo {arguments}");
        shell::run(cargo(arguments).env("RUSTDOCFLAGS", "-D warnings"))
            .with_context(|| format!("the {name} step failed: fix what it reports above"))?;
    }
    mutants::check_types().context("a planted bug does not compile: mend xtask/mutants.toml")?;
    // Last and alone, since they judge real processes by the clock.
    eprintln!("\n[{count}/{count}, {} s in] fault cases", started.elapsed().as_secs());
    let outcome = match faults::check_machine() {
        Err(lack) if !env::var("CI").is_ok_and(|it| it == "true") => {
            format!("The fault cases were NOT run: {lack}. The other steps passed")
        }
        _ => {
            faults::run(&["--ci".into()]).context("the fault cases failed")?;
            format!("All {count} steps passed")
        }
    };
    eprintln!("\n{outcome} in {} s.", started.elapsed().as_secs());
    Ok(())
}
