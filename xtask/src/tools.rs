//! Finding the programs that chores run, and installing those that a machine lacks.

use std::{env, process::Command};

use anyhow::{Context, Result, ensure};

use crate::shell::{self, cargo};

/// Each of cargo's subcommands, and the component of the toolchain that has it.
const COMPONENTS: &[(&str, &str)] = &[("fmt", "rustfmt"), ("clippy", "clippy")];

pub fn install_components() -> Result<()> {
    for (subcommand, component) in COMPONENTS.iter().filter(|(it, _)| !has_subcommand(it)) {
        eprintln!("Installing {component}, for cargo {subcommand}.");
        shell::run(Command::new("rustup").args(["component", "add", component])).with_context(
            || format!("install {component} the way you installed Rust, then try again"),
        )?;
    }
    Ok(())
}

/// Installs the package of each program that is not on the PATH.
pub fn install_programs(programs: &[(&str, &str)]) -> Result<()> {
    for (program, package) in programs.iter().filter(|(it, _)| !is_on_path(it)) {
        driftwood_packages::install(package).with_context(|| format!("the tests run {program}"))?;
        ensure!(is_on_path(program), "{package} is installed, but {program} is not on the PATH");
    }
    Ok(())
}

fn has_subcommand(subcommand: &str) -> bool {
    shell::succeeds(cargo(subcommand).arg("--version"))
}

/// `program` may also be an absolute path.
pub fn is_on_path(program: &str) -> bool {
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path).any(|folder| folder.join(program).is_file())
}
