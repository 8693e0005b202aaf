//! The commands for lost disks: `backup`, `restore`, `rescue` and `ledger`. They need the cluster's folder.

mod backup;
mod charter;
mod doubts;
mod holders;
mod manifest;
mod merge;
mod rescue;
mod restore;
mod scratch;
mod seal;
mod wholeness;

use std::path::PathBuf;

use anyhow::Result;
use driftwood_edge::cluster::ClusterFolder;

use crate::cluster::open_folder;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save every table and ledger of a running cluster in a folder.
    Backup(backup::Options),
    /// Make edges' data folders from a backup.
    Restore(restore::Options),
    /// Hand the cluster the adds on a disk that cannot join it, such as one from before a restore.
    Rescue(rescue::Options),
    /// Deal with a ledger that has lost all its disks.
    #[command(subcommand)]
    Ledger(LedgerCommand),
}

#[derive(clap::Subcommand)]
pub enum LedgerCommand {
    /// Give up a ledger for good, keep its totals, and give its keepers a new one.
    Seal(seal::Options),
    /// List the updates that a sealed ledger has been handed, by key and by writer.
    Doubts(doubts::Options),
}

/// Which cluster, and in what form.
#[derive(clap::Args)]
struct Site {
    /// The cluster's folder [default: that of a cluster started in this folder].
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_CLUSTER")]
    cluster: Option<PathBuf>,
    /// Print one line of JSON.
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Backup(options) => backup::run(&options),
            Self::Restore(options) => restore::run(&options),
            Self::Rescue(options) => rescue::run(&options),
            Self::Ledger(LedgerCommand::Seal(options)) => seal::run(&options),
            Self::Ledger(LedgerCommand::Doubts(options)) => doubts::run(&options),
        }
    }
}

impl Site {
    fn folder(&self) -> Result<ClusterFolder> {
        open_folder(self.cluster.as_deref())
    }
}
