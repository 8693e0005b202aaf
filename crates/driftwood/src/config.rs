//! What a device is told when it opens.

use std::sync::Arc;
use std::time::SystemTime;

use crate::{App, Clock, Retry, StoreOptions};

/// What a [`Device`](crate::Device) needs besides its folder. Start from [`Config::new`].
#[derive(Clone)]
#[non_exhaustive]
pub struct Config {
    /// The application: the same SQL file that the edges run.
    pub app: Arc<App>,
    /// The edges' URLs, such as `https://edge-1.example.com:7400`. The device uses the first until
    /// that fails, so put the nearest first.
    pub edges: Vec<String>,
    /// Whether the device learns of edges that join or retire, and remembers them. It does unless
    /// this is cleared, as it should be if devices reach edges only through a proxy.
    pub learns_edges: bool,
    /// An HTTP proxy, as `http://HOST:PORT` or `http://USER:PASSWORD@HOST:PORT`. If set, every
    /// connection is tunnelled through it.
    pub proxy: Option<String>,
    /// The certificate of the cluster's CA, in PEM. No other is trusted.
    pub ca_pem: String,
    /// The device's token. An expired one is good for everything but syncing.
    pub token: String,
    /// The role, if the token is an outside issuer's and names none. It need not be set if the
    /// application has only one role that writes no table.
    pub role: Option<String>,
    /// Where the witness is kept. On a phone, set this to no-backup storage.
    pub store: StoreOptions,
    /// If set, writes and downloads fail as on a full disk rather than grow the database further.
    pub disk_bytes_max: Option<u64>,
    /// How a sync deals with edges that fail.
    pub retry: Retry,
    /// Tells the time for `CURRENT_DATE`. It is the system's, unless a test sets another.
    pub clock: Clock,
    /// Called whenever a [`Listener`](crate::Listener) may have something new, on the thread that
    /// made the change, with no lock held. It lets an event loop sleep between polls.
    pub on_change: Option<Arc<dyn Fn() + Send + Sync>>,
}

impl Config {
    /// The defaults, for this application, cluster and token.
    pub fn new(
        app: impl Into<Arc<App>>,
        edges: impl IntoIterator<Item: Into<String>>,
        ca_pem: impl Into<String>,
        token: impl Into<String>,
    ) -> Self {
        Self {
            app: app.into(),
            edges: edges.into_iter().map(Into::into).collect(),
            learns_edges: true,
            proxy: None,
            ca_pem: ca_pem.into(),
            token: token.into(),
            role: None,
            store: StoreOptions::default(),
            disk_bytes_max: None,
            retry: Retry::default(),
            clock: Arc::new(SystemTime::now),
            on_change: None,
        }
    }
}
