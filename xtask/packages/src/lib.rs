//! Installing Debian's and Python's packages, for `cargo xtask test` and for the lab's comparisons.

pub mod postgres;

use std::{
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

const INSTALL: [&str; 6] =
    ["apt-get", "install", "--yes", "--no-install-recommends", "-o", "DPkg::Lock::Timeout=300"];

/// Installs the package `name`, through `sudo` unless this is root.
///
/// Debian starts a server's own service on installing it. That is undone, since nobody asked for it.
pub fn install(name: &str) -> Result<()> {
    eprintln!("Installing the package {name}.");
    let install = [&INSTALL[..], &[name]].concat();
    // A fresh machine may have no list of packages yet.
    let installed = as_root(&install).or_else(|_| {
        as_root(&["apt-get", "update"])?;
        as_root(&install)
    });
    installed.with_context(|| format!("install what Debian calls {name}, then try again"))?;
    if Path::new("/etc/init.d").join(name).exists() {
        as_root(&["invoke-rc.d", name, "stop"])?;
        as_root(&["update-rc.d", name, "disable"])?;
    }
    Ok(())
}

/// The program of the Python package `name`, which is installed in `environment` if it is not there.
pub fn python_program(environment: &Path, name: &str, version: &str) -> Result<PathBuf> {
    let program = environment.join("bin").join(name);
    if !program.exists() {
        let create =
            || run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(environment));
        create().or_else(|_| install("python3-venv").and_then(|()| create()))?;
        let pip = environment.join("bin/pip");
        run(Command::new(pip).args(["install", "--quiet", &format!("{name}~={version}")]))?;
    }
    Ok(program)
}

/// Whether [`install`] can work here without asking for a password.
pub fn can_install() -> bool {
    let can_be_root = is_root() || run(Command::new("sudo").args(["-n", "true"])).is_ok();
    can_be_root && run(Command::new("apt-get").arg("--version")).is_ok()
}

fn is_root() -> bool {
    Command::new("id").arg("-u").output().is_ok_and(|output| output.stdout == b"0\n")
}

fn as_root(words: &[&str]) -> Result<()> {
    let mut command = Command::new(if is_root() { "env" } else { "sudo" });
    run(command.arg("DEBIAN_FRONTEND=noninteractive").args(words))
}

fn run(command: &mut Command) -> Result<()> {
    let output =
        command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {said}");
    Ok(())
}
