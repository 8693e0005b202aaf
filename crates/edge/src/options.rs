//! The options of `driftwood serve`.

use std::{net::SocketAddr, num::NonZero, path::PathBuf, sync::Arc};

use crate::network::Network;

/// How to run one edge.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ServeOptions {
    /// The application's SQL file.
    #[arg(value_name = "APP.sql")]
    pub app: PathBuf,

    /// The cluster's folder. Without one, the edge runs alone, with keys that it makes itself.
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_CLUSTER")]
    pub cluster: Option<PathBuf>,

    /// This edge's seat in the cluster.
    #[arg(long, value_name = "N", env = "DRIFTWOOD_EDGE", default_value_t = 0)]
    pub edge: u16,

    /// Where to keep the data [default: data/N in the cluster's folder; alone, driftwood-data].
    #[arg(long, value_name = "DIR", env = "DRIFTWOOD_DATA")]
    pub data: Option<PathBuf>,

    /// Where to keep the witness: a second volume, which is never backed up or snapshotted
    /// [default: $DRIFTWOOD_WITNESS_DIR, or a tmpfs, which a cluster that spans machines refuses].
    #[arg(long, value_name = "DIR")]
    pub witness: Option<PathBuf>,

    /// Where to listen for clients [default: as the cluster file says; alone, 127.0.0.1:7400].
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,

    /// For an edge alone: a host name or IP address by which others reach it, as in a container.
    /// Its certificate names these beside its own address, from now on.
    #[arg(long = "name", value_name = "HOST", env = "DRIFTWOOD_NAMES", value_delimiter = ',')]
    #[arg(conflicts_with = "cluster")]
    pub names: Vec<String>,

    /// Where to listen for other edges [default: as the cluster file says].
    #[arg(long, value_name = "IP:PORT", requires = "cluster")]
    pub listen_peers: Option<SocketAddr>,

    /// The most that the database may grow to. Beyond it, writes fail as on a full disk.
    #[arg(long, value_name = "MB")]
    pub max_data_mb: Option<u64>,

    /// Where devices should look for packs first: an HTTP cache whose origin is this edge's
    /// /v1/packs.
    #[arg(long, value_name = "URL", env = "DRIFTWOOD_PACKS_AT")]
    pub packs_at: Option<String>,

    /// A certificate from a public CA, with its chain, in PEM. Browsers that ask for one of its
    /// names are shown it. A renewed file is taken up without a restart.
    #[arg(long, value_name = "FILE", env = "DRIFTWOOD_TLS_CERT", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// The key of --tls-cert, in PEM.
    #[arg(long, value_name = "FILE", env = "DRIFTWOOD_TLS_KEY", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// Let web pages of this origin call the API, such as `https://app.example.com`, or `*` for all.
    /// It may be repeated.
    #[arg(
        long = "allow-origin",
        value_name = "ORIGIN",
        env = "DRIFTWOOD_ALLOW_ORIGIN",
        value_delimiter = ','
    )]
    pub allow_origins: Vec<String>,

    /// For development: let pages on localhost sync by plain HTTP, from this machine only, so that no
    /// certificate need be installed. They still need a token. `cluster up` sets it.
    #[arg(long)]
    pub local_pages: bool,

    /// Threads for TLS and HTTP, beside the core's and the links'. Each is used only once those before it are busy
    /// [default: one for each core, up to 6].
    #[arg(long, value_name = "N")]
    pub network_threads: Option<NonZero<usize>>,

    /// Write each log line as JSON.
    #[arg(long)]
    pub log_json: bool,

    /// Stop when standard input closes, so that a launcher that dies leaves nothing running.
    #[arg(long)]
    pub exit_with_parent: bool,

    /// For a program that embeds the edge: what carries its connections, in place of plain TCP.
    #[arg(skip)]
    pub network: Option<Arc<dyn Network>>,

    /// For a program that embeds the edge: which build that is [default: this crate's version].
    #[arg(skip)]
    pub build: Option<&'static str>,

    /// For a test rig whose machines keep their memory through the reboots that it plays.
    #[arg(skip)]
    pub allows_witness_in_memory: bool,
}
