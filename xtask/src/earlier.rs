//! The commands of earlier releases, built from the history, for the cases that run two releases.

use std::{fs, path::PathBuf, process::Command};

use anyhow::Result;

use crate::shell::{self, cargo};

/// The last release, and the last with another storage version than that. A case finds each in `BIN_` and its name.
pub const COMMITS: [&str; 2] = ["2c0f1acd", "b61d631c"];

/// The fault cases that run one.
pub const CASES: &[&str] = &[
    "backup-after-an-upgrade-is-called-damaged",
    "earlier-game-opens-a-folder-and-lacks-its-past-counts",
    "edge-beside-the-last-release-is-never-current",
    "large-call-never-reaches-an-old-edge-behind-a-proxy",
    "late-machine-of-the-last-release-evicts-a-live-edge",
    "new-game-is-current-with-other-rows-than-its-old-edge",
    "old-folder-cannot-drop-a-set-on-a-full-disk",
    "old-folders-download-still-takes-the-room-of-writes",
    "old-game-is-current-with-other-rows-of-a-scanned-set",
    "old-game-is-current-with-other-rows-on-a-closed-day",
    "old-game-keeps-a-deleted-row-after-a-view-is-sliced",
    "old-game-with-the-right-rows-is-never-current",
    "old-stand-in-keeps-every-batch-of-a-pact",
    "page-from-before-the-upgrade-turns-the-check-off",
    "phone-learns-no-edges-after-a-restore-and-a-rollback",
    "rollback-drops-webhook-events",
    "spare-exporter-is-denied-the-new-table",
    "status-shows-one-build-for-two-releases",
    "upgrade-serves-a-damaged-log-as-whole",
    "upgraded-exporter-breaks-the-backup",
    "upgraded-follower-ends-at-the-exporters-tables",
];

/// An archive, or a shallow clone, lacks them.
pub fn is_in_history() -> bool {
    COMMITS.iter().all(|commit| shell::succeeds(git().args(["cat-file", "-e", commit])))
}

/// Builds `commit` unless that has been done, and returns the folder that has `driftwood`.
pub fn build(commit: &str) -> Result<PathBuf> {
    let folder = shell::target()?.join(commit);
    let (program, source) = (folder.join("driftwood"), folder.join("source"));
    if !program.exists() {
        fs::create_dir_all(&source)?;
        let archive = source.join("source.tar");
        shell::run(git().args(["archive", commit, "--output"]).arg(&archive))?;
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
