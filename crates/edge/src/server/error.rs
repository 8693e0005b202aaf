//! Why an edge cannot start, or has stopped.

use std::{io, path::PathBuf};

use driftwood_api::files::FileError;
use driftwood_flow::SqlError;
use driftwood_protocol::{OpenError, VersionId};
use driftwood_store::StoreError;

use crate::cluster::ClusterError;

/// Why an edge cannot start, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The application's SQL file is wrong.
    #[error("{0}, {1}; {help}", help = .1.help)]
    Sql(PathBuf, Box<SqlError>),
    /// An edge alone was started with an edited SQL file, which it cannot take.
    #[error(
        "{file} cannot follow version {version}, which the data is under: {reason}.\n\
         Mend the file, undo the edit, or start afresh with another --data"
    )]
    Edited {
        /// The file.
        file: PathBuf,
        /// The version in force.
        version: VersionId,
        /// What is wrong with the edit.
        reason: String,
    },
    /// One of the edge's files is missing or wrong.
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    /// The seat is not one of the cluster's.
    #[error("this cluster has no edge {seat}; its {count} edge(s) are numbered from 0")]
    NoSuchSeat {
        /// The seat that was asked for.
        seat: u16,
        /// How many edges the cluster has.
        count: usize,
    },
    /// `--packs-at` is not the URL of a folder.
    #[error("--packs-at needs a URL with no query, such as https://cdn.example.com/0; not {0:?}")]
    PacksAt(String),
    /// `--allow-origin` is not an origin.
    #[error(
        "--allow-origin needs a scheme and a host with no path, such as https://app.example.com, or *; not {0:?}"
    )]
    Origin(String),
    /// The file of `--tls-cert` or `--tls-key` cannot be used.
    #[error(
        "cannot use {0}: {1}. --tls-cert needs a chain in PEM, and --tls-key the unencrypted key of its first certificate"
    )]
    PublicCertificate(PathBuf, String),
    /// The cluster spans machines, and the witness would not outlive a reboot.
    #[error(
        "this cluster spans machines, and the witness is in memory. After a reboot this edge could \
         not tell its disk from an old one, and would answer no reads while cut off. Give it \
         --witness DIR, a folder on a second volume that is never backed up or snapshotted"
    )]
    WitnessInMemory,
    /// The seat has been given to another machine, or closed.
    #[error(
        "edge {0} has been replaced, or has retired; keep this one stopped. If it was replaced, its \
         data folder may hold saved writes that no other edge has. To hand them over, stop the new \
         edge {0} gracefully, and start that on a copy of this data folder"
    )]
    Replaced(u16),
    /// The cluster has been restored from a backup, and this edge was not.
    #[error(
        "this edge is from before the cluster was restored. If its seat is still this machine's, move \
         its data away, give it the present cluster.toml and its keys, and start it on an empty \
         folder. `driftwood rescue` hands over the adds that only this data has. But if no edge has run on the restored folders, and this data is the one to keep, \
         delete the line `restoration` from every cluster.toml instead"
    )]
    Outlived,
    /// Nothing is wrong: an administrator has had it stop, for its supervisor to start it again.
    #[error("stopped at an administrator's request")]
    AskedToStop,
    /// An address cannot be listened on.
    #[error(
        "cannot listen on {0}: {1}; free it, or choose another with --listen or --listen-peers"
    )]
    Listen(String, io::Error),
    /// The data folder cannot be used.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// What is in the data folder cannot be used.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// The system has no thread or descriptor to spare.
    #[error("cannot start: {0}")]
    System(#[from] io::Error),
    /// The core found one of its invariants broken.
    #[error(
        "the edge stopped at a bug; what it had saved is intact, so start it again and report the log"
    )]
    Panicked,
}

impl From<FileError> for ServeError {
    fn from(error: FileError) -> Self {
        Self::Cluster(error.into())
    }
}
