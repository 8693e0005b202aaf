//! `cargo xtask demo`: builds the command and the demo in `examples/pinecrest`, and runs that.

use std::{os::unix::process::CommandExt, process::Command};

use anyhow::{Context, Result};

use crate::shell::{self, cargo};

pub fn run(arguments: &[String]) -> Result<()> {
    eprintln!("Building Driftwood. The first time, this takes a few minutes.");
    shell::run(&mut cargo("build --release --package driftwood-cli --package pinecrest"))?;
    eprintln!();
    let demo = shell::target()?.join("release/pinecrest-demo");
    // In this process's place, so that Ctrl-C and the exit status are the demo's own.
    Err(Command::new(&demo).args(arguments).exec())
        .with_context(|| format!("cannot run {}", demo.display()))
}
