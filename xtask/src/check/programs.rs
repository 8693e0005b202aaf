//! The workspace's test programs, and which of them need cores of their own.

use std::{path::PathBuf, process::Command};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::shell::{self, cargo};

pub const CLI: &str = "crates/cli/tests/cli/main.rs";
pub const LAB: &str = "crates/lab/tests/lab/main.rs";
pub const POSTGRES: &str = "crates/postgres/tests/connect.rs";
pub const SDK: &str = "sdk/tests/main.rs";
pub const SERVERS: &str = "crates/compare/tests/servers.rs";
pub const STORIES: &str = "crates/lab/tests/stories/main.rs";
pub const TIMED: &str = "crates/lab/tests/timed/main.rs";

/// What cargo is told, to build every test program.
pub const BUILD: &str = "test --workspace --all-targets --no-run";

/// The long programs that only compute, so that a busy machine cannot fail them, longest first.
/// Every other program has its own cores. Add none that has a timeout or asserts a duration.
const UNTIMED: [&str; 7] = [
    "crates/protocol/tests/device/main.rs",
    "crates/sim/src/lib.rs",
    "crates/protocol/tests/download/main.rs",
    "crates/protocol/tests/ledger/main.rs",
    "crates/flow/tests/sql/main.rs",
    "crates/lattice/tests/lattice/main.rs",
    "crates/flow/tests/flow/main.rs",
];

/// The longest of the others, in the order in which they start.
const LONG: [&str; 7] = [TIMED, STORIES, CLI, LAB, SERVERS, SDK, "crates/edge/tests/edge/main.rs"];

/// A test program that has been built.
pub struct Program {
    /// Its root source file, from the workspace's root.
    pub source: String,
    executable: PathBuf,
    package: PathBuf,
}

/// Every test program, once.
pub struct Programs {
    pub untimed: Vec<Program>,
    /// Those that may judge by the clock.
    pub timed: Vec<Program>,
}

/// A line of cargo's `--message-format=json`.
#[derive(Deserialize)]
#[serde(tag = "reason", rename_all = "kebab-case")]
enum Message {
    CompilerArtifact {
        manifest_path: PathBuf,
        target: Target,
        profile: Profile,
        executable: Option<PathBuf>,
    },
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct Target {
    src_path: PathBuf,
}

#[derive(Deserialize)]
struct Profile {
    test: bool,
}

impl Programs {
    /// Asks cargo, which builds them if it has not.
    pub fn list() -> Result<Self> {
        let output = cargo(BUILD).arg("--message-format=json").output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let mut timed = Vec::new();
        for line in String::from_utf8(output.stdout)?.lines() {
            if let Message::CompilerArtifact {
                manifest_path,
                target,
                profile: Profile { test: true },
                executable: Some(executable),
            } = serde_json::from_str(line)?
            {
                let source = target.src_path.canonicalize()?;
                let source = source.strip_prefix(shell::root().canonicalize()?)?;
                let package = manifest_path.parent().context("a manifest has a folder")?.into();
                timed.push(Program { source: source.display().to_string(), executable, package });
            }
        }
        timed.sort_by_cached_key(|program| {
            let rank = LONG.iter().position(|source| *source == program.source);
            (rank.unwrap_or(LONG.len()), program.source.clone())
        });
        let mut untimed = Vec::new();
        for source in UNTIMED {
            let index = timed.iter().position(|program| program.source == source);
            let index = index.with_context(|| format!("{source} is gone: mend {}", file!()))?;
            untimed.push(timed.remove(index));
        }
        Ok(Self { untimed, timed })
    }
}

impl Program {
    /// Runs its tests in its package's folder, as cargo would.
    pub fn command(&self) -> Command {
        let mut command = shell::outside_cargo(&self.executable);
        command.current_dir(&self.package).env("CARGO_MANIFEST_DIR", &self.package);
        command
    }
}
