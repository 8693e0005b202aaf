//! The command of an earlier release, built from the history, for the cases that run two releases.

use std::{fs, path::PathBuf, process::Command};

use anyhow::Result;

use crate::shell::{self, cargo};

/// The last release with another storage version than `2c0f1acd`.
const COMMIT: &str = "b61d631c";

/// The fault cases that run it.
pub const CASES: &[&str] =
    &["rollback-drops-webhook-events", "status-shows-one-build-for-two-releases"];

/// An archive, or a shallow clone, lacks it.
pub fn is_in_history() -> bool {
    shell::succeeds(git().args(["cat-file", "-e", COMMIT]))
}

/// Builds it unless that has been done, and returns the folder that has `driftwood`.
pub fn build() -> Result<PathBuf> {
    let folder = shell::target()?.join(COMMIT);
    let (program, source) = (folder.join("driftwood"), folder.join("source"));
    if !program.exists() {
        fs::create_dir_all(&source)?;
        let archive = source.join("source.tar");
        shell::run(git().args(["archive", COMMIT, "--output"]).arg(&archive))?;
        shell::run(Command::new("tar").arg("-xf").arg(&archive).current_dir(&source))?;
        let mut build =
            cargo("build --release --locked --package driftwood-cli --target-dir target");
        shell::run(build.current_dir(&source))?;
        fs::rename(source.join("target/release/driftwood"), &program)?;
        fs::remove_dir_all(source)?;
    }
    Ok(folder)
}

fn git() -> Command {
    let mut git = Command::new("git");
    git.current_dir(shell::root());
    git
}
