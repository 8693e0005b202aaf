//! `cargo xtask test`: everything that a change must pass. It stops at the first step that fails.

use std::time::Instant;

use anyhow::{Context, Result};

use crate::{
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

pub fn run() -> Result<()> {
    let started = Instant::now();
    tools::install_missing()?;
    for (index, (name, arguments)) in STEPS.into_iter().enumerate() {
        let (number, count, elapsed_s) = (index + 1, STEPS.len(), started.elapsed().as_secs());
        eprintln!("\n[{number}/{count}, {elapsed_s} s in] {name}: cargo {arguments}");
        shell::run(cargo(arguments).env("RUSTDOCFLAGS", "-D warnings"))
            .with_context(|| format!("the {name} step failed: fix what it reports above"))?;
    }
    eprintln!("\nAll {} steps passed in {} s.", STEPS.len(), started.elapsed().as_secs());
    Ok(())
}
