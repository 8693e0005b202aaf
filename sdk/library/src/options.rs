//! What a device is told when it opens.

use std::time::Duration;

use driftwood::{App, Config};

use crate::{DriftwoodError, error::Result};

/// What a device is told when it opens.
#[derive(uniffi::Record)]
pub struct Options {
    /// Where the device keeps its data. Backups may reach it.
    pub folder: String,
    /// Where it keeps its witness. No backup may reach this: see docs/building/sdk.md.
    pub witness_folder: String,
    /// The text of the application's SQL file.
    pub sql: String,
    /// The edges' URLs, the nearest first.
    pub edges: Vec<String>,
    /// The certificate of the cluster's CA, in PEM. No other is trusted.
    pub ca_pem: String,
    /// The device's token. An expired one is good for everything but syncing.
    pub token: String,
    /// How often to sync unasked, and less often while offline. Zero is never.
    #[uniffi(default = 30000)]
    pub sync_interval_ms: u32,
    /// For how long one sync tries edge after edge.
    #[uniffi(default = 30000)]
    pub patience_ms: u32,
    /// Writes and downloads fail rather than grow the database beyond this. Zero is no limit.
    #[uniffi(default = 0)]
    pub disk_bytes_max: u64,
    /// An HTTP proxy for every connection: `http://HOST:PORT` or `http://USER:PASSWORD@HOST:PORT`.
    #[uniffi(default = None)]
    pub proxy: Option<String>,
    /// The role, if the token is an outside issuer's and names none, and the SQL file has several for devices.
    #[uniffi(default = None)]
    pub role: Option<String>,
}

impl Options {
    pub(crate) fn config(&self) -> Result<Config> {
        let app = App::from_sql(&self.sql)
            .map_err(|error| DriftwoodError::Invalid(format!("in the SQL file: {error}")))?;
        let mut config = Config::new(app, &self.edges, &self.ca_pem, &self.token);
        config.store.witness_folder = (&self.witness_folder).into();
        config.retry.patience = Duration::from_millis(self.patience_ms.into());
        config.disk_bytes_max = Some(self.disk_bytes_max).filter(|&bytes| bytes > 0);
        config.proxy.clone_from(&self.proxy);
        config.role.clone_from(&self.role);
        Ok(config)
    }

    pub(crate) fn sync_interval(&self) -> Option<Duration> {
        (self.sync_interval_ms > 0).then(|| Duration::from_millis(self.sync_interval_ms.into()))
    }
}
