//! `cargo xtask faults`: the cases in `faults/`, on a release build.

use std::{path::Path, process::Command};

use anyhow::{Context, Result, ensure};

use crate::{
    earlier,
    shell::{self, cargo},
    tools,
};

/// What cargo is told, to build what the cases run, and no more: each program is linked at length.
pub const BUILD: &str = "build --release --package driftwood-cli --package driftwood-lab \
                         --package driftwood-sdk --package driftwood-sdk-bundle \
                         --package driftwood-javascript \
                         --lib --bin driftwood --bin driftwood-lab --bin bundle";

/// Each program that the cases run, and the Debian package that has it.
pub const PROGRAMS: &[(&str, &str)] = &[
    ("python3", "python3"),
    ("faketime", "faketime"),
    ("mkfs.ext4", "e2fsprogs"),
    ("mkfs.btrfs", "btrfs-progs"),
    ("ip", "iproute2"),
    ("openssl", "openssl"),
    ("/usr/sbin/nft", "nftables"),
    ("strace", "strace"),
    ("systemd-analyze", "systemd"),
    ("/usr/sbin/nginx", "nginx"),
    ("promtool", "prometheus"),
    ("mcs", "mono-mcs"),
    ("mono", "mono-runtime"),
    ("pg_ctlcluster", "postgresql"),
    ("node", "nodejs"),
    ("npm", "npm"),
    ("chromium", "chromium"),
    ("firefox-esr", "firefox-esr"),
];

/// Debian has one version of PostgreSQL, so this comes from conda-forge. `connectors_kit.py` names the folder too.
const POSTGRESQL_18: &str = "/var/cache/driftwood/postgresql-18";
/// The cases that run it.
pub const POSTGRESQL_18_CASES: &[&str] = &[
    "follower-freezes-a-generated-column-after-an-upgrade",
    "follower-never-starts-under-a-transaction-timeout",
];

pub fn run(words: &[String]) -> Result<()> {
    check_machine().context("the fault cases were not run")?;
    tools::install_programs(PROGRAMS)?;
    // Its cases then fail or are skipped, and the others are played.
    install_postgresql_18().unwrap_or_else(|error| eprintln!("No PostgreSQL 18: {error:#}"));
    shell::run(&mut cargo(BUILD))?;
    let mut cases = shell::outside_cargo("python3");
    cases.arg(shell::root().join("faults/run")).arg("--bin").arg(shell::target()?.join("release"));
    if earlier::is_in_history() {
        earlier::provide(&mut cases)?;
    }
    shell::run(cases.args(words))
}

pub fn can_have_postgresql_18() -> bool {
    has_postgresql_18() || tools::is_on_path("micromamba")
}

fn has_postgresql_18() -> bool {
    shell::succeeds(Command::new(format!("{POSTGRESQL_18}/bin/postgres")).arg("--version"))
}

fn install_postgresql_18() -> Result<()> {
    if has_postgresql_18() {
        return Ok(());
    }
    let create = ["create", "--yes", "--quiet", "--channel", "conda-forge", "--prefix"];
    shell::run(Command::new("micromamba").args(create).args([POSTGRESQL_18, "postgresql=18"]))
}

/// Says what this machine lacks, of what cannot be installed.
pub fn check_machine() -> Result<()> {
    let can_unshare = shell::succeeds(Command::new("unshare").args(["--mount", "--net", "true"]));
    ensure!(can_unshare, "they need root, to make namespaces");
    ensure!(Path::new("/dev/loop-control").exists(), "they need loop devices");
    Ok(())
}
