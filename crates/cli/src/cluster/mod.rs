//! The commands that make or use a cluster's folder: `cluster up`, `cluster init` and `token`.

mod address;
mod auth;
pub mod change;
mod date;
mod finish_restore;
mod grow;
mod init;
mod processes;
mod replace;
mod restart;
mod retire;
mod revoke;
mod rotate;
mod set;
mod token;
mod up;
mod waiting;

use std::path::Path;

use anyhow::Context;
pub use auth::AuthCommand;
use driftwood_edge::cluster::ClusterFolder;
pub use revoke::RevokeOptions;
pub use rotate::RotateOptions;
pub use token::TokenOptions;

/// The folder that these commands use unless they are told another.
const FOLDER: &str = "driftwood-cluster";

/// Where a cluster that was started from here keeps its files: that, and a lone edge's folder.
pub const LOCAL_FOLDERS: [&str; 2] = [FOLDER, "driftwood-data"];

/// What an edge exits with when it is to be started again: `EX_TEMPFAIL`.
pub const RESTART_CODE: u8 = 75;
/// The exit code of an edge that has retired or been replaced, and must not be started again.
pub const DEPARTED_CODE: u8 = 78;

/// Locked while `cluster up` runs the folder's edges.
const UP_LOCK: &str = "up.lock";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run every edge on this machine, each as its own process, until interrupted.
    Up(up::Options),
    /// Make the description and the keys of a cluster on real machines.
    Init(init::Options),
    /// Add edges to a running cluster.
    Grow(grow::Options),
    /// Put another machine in the seat of an edge that is lost.
    Replace(replace::Options),
    /// Take an edge out of a running cluster, with nothing lost.
    Retire(retire::Options),
    /// Change a setting of a running cluster.
    #[command(subcommand)]
    Set(set::Setting),
    /// Restart the edges: one by one, or all at once.
    Restart(restart::Options),
    /// Have edges that are catching up answer reads, without those that they wait for.
    StopWaiting(waiting::StopOptions),
    /// Have a cluster's only edge serve from an empty or old disk.
    Found(waiting::FoundOptions),
    /// Let the cluster's date catch up, after days in which no edge ran.
    ConfirmDate(date::Options),
    /// After `restore --all`, give up every other machine, and stop logging for a merge with them.
    FinishRestore(change::Options),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(options) => up::run(&options),
            Self::Init(options) => init::run(options),
            Self::Grow(options) => grow::run(options),
            Self::Replace(options) => replace::run(&options),
            Self::Retire(options) => retire::run(&options),
            Self::Set(setting) => set::run(&setting),
            Self::Restart(options) => restart::run(&options),
            Self::StopWaiting(options) => waiting::stop(&options),
            Self::ConfirmDate(options) => date::confirm(&options),
            Self::FinishRestore(options) => finish_restore::run(&options),
            Self::Found(options) => waiting::found(&options),
        }
    }
}

/// The folder that was named, or else that of a cluster started from here.
pub fn open_folder(path: Option<&Path>) -> anyhow::Result<ClusterFolder> {
    let local = || LOCAL_FOLDERS.into_iter().map(Path::new).find(|it| ClusterFolder::exists(it));
    let path = path.or_else(local);
    Ok(ClusterFolder::open(
        path.context("which cluster? Give --cluster DIR or set DRIFTWOOD_CLUSTER")?,
    )?)
}
