//! `cargo xtask faults`: the cases in `faults/`, on a release build.

use std::{path::Path, process::Command};

use anyhow::{Context, Result, ensure};

use crate::{
    shell::{self, cargo},
    tools,
};

/// What cargo is told, to build what the cases run, and no more: each program is linked at length.
pub const BUILD: &str = "build --release --package driftwood-cli --package driftwood-lab \
                         --package driftwood-sdk --package driftwood-sdk-bundle \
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
    ("/usr/sbin/nginx", "nginx"),
    ("promtool", "prometheus"),
    ("mcs", "mono-mcs"),
    ("mono", "mono-runtime"),
    ("pg_ctlcluster", "postgresql"),
];

pub fn run(words: &[String]) -> Result<()> {
    check_machine().context("the fault cases were not run")?;
    tools::install_programs(PROGRAMS)?;
    shell::run(&mut cargo(BUILD))?;
    let mut cases = Command::new("python3");
    cases.arg(shell::root().join("faults/run")).arg("--bin").arg(shell::target()?.join("release"));
    shell::run(cases.args(words))
}

/// Says what this machine lacks, of what cannot be installed.
pub fn check_machine() -> Result<()> {
    let can_unshare = shell::succeeds(Command::new("unshare").args(["--mount", "--net", "true"]));
    ensure!(can_unshare, "they need root, to make namespaces");
    ensure!(Path::new("/dev/loop-control").exists(), "they need loop devices");
    Ok(())
}
