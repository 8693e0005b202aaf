//! The replication connection, on a temporary slot. PostgreSQL drops the slot with the connection,
//! so a follower that is away holds back no WAL.

use std::time::Duration;

use anyhow::{Context, Result};
use driftwood_postgres::{Database, SslMode, is_transient_state};
use pgwire_replication::{
    Lsn, PgWireError, ReplicationClient, ReplicationConfig, ReplicationEvent,
};
use postgres_protocol::escape::escape_identifier;
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
    time::timeout,
};

use crate::{Interruption, table::TEXT_FORMS};

/// How many events are read ahead. Each may hold a whole row.
const BUFFERED_EVENTS: usize = 256;

/// The changes of every transaction that commits once the stream [has started](Self::has_started).
pub struct Stream {
    client: Option<ReplicationClient>,
    starting: JoinHandle<Result<ReplicationClient, PgWireError>>,
    /// Its thread answers PostgreSQL's keepalives while the follower is busy.
    runtime: Runtime,
}

impl Stream {
    pub fn open(database: &Database, publication: &str) -> Result<Self> {
        let config = config(database, publication)?;
        let slot = &config.slot;
        let create = format!(
            "CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')"
        );
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let starting = runtime.spawn(async move {
            let mut client = ReplicationClient::connect_gated(config).await?;
            client.simple_query(TEXT_FORMS).await?;
            client.simple_query("SET lock_timeout = 0").await?;
            client.simple_query(&create).await?;
            client.start().await?;
            client.wait_started().await?;
            Ok(client)
        });
        Ok(Self { client: None, starting, runtime })
    }

    /// A slot is made only when every transaction that was writing has ended, which may take long.
    pub fn has_started(&mut self, wait: Duration) -> Result<bool> {
        if self.client.is_none()
            && let Ok(ended) =
                self.runtime.block_on(async { timeout(wait, &mut self.starting).await })
        {
            self.client = Some(ended?.context("cannot start logical replication")?);
        }
        Ok(self.client.is_some())
    }

    /// `None` if nothing comes within `wait`.
    pub fn next(&mut self, wait: Duration) -> Result<Option<ReplicationEvent>> {
        let client = self.client.as_mut().expect("the stream has started");
        match self.runtime.block_on(async { timeout(wait, client.recv()).await }) {
            Ok(event) => Ok(Some(event?.ok_or(Interruption("PostgreSQL ended replication"))?)),
            Err(_elapsed) => Ok(None),
        }
    }

    /// Lets PostgreSQL drop its WAL up to `position`.
    pub fn confirm(&self, position: Lsn) {
        self.client.as_ref().expect("the stream has started").update_applied_lsn(position);
    }
}

fn config(database: &Database, publication: &str) -> Result<ReplicationConfig> {
    use pgwire_replication::SslMode as Theirs;
    let login = database.config();
    let user = login.get_user().unwrap_or_default();
    let mut config = ReplicationConfig::new(
        login.get_hostaddrs().first().map_or_else(|| database.host(), ToString::to_string),
        user,
        str::from_utf8(login.get_password().unwrap_or_default())?,
        login.get_dbname().unwrap_or(user),
        format!("driftwood_{:016x}", rand::random::<u64>()),
        escape_identifier(publication),
    );
    config.application_name = login.get_application_name().map(Into::into);
    config.options = login.get_options().map(Into::into);
    config.tls.sni_hostname = Some(database.host());
    config.tls.ca_pem_path = database.tls().roots.clone();
    config.tls.mode = match database.tls().mode {
        SslMode::Disable => Theirs::Disable,
        SslMode::Prefer => Theirs::Prefer,
        SslMode::Require => Theirs::Require,
        SslMode::VerifyCa => Theirs::VerifyCa,
        SslMode::VerifyFull => Theirs::VerifyFull,
    };
    Ok(config.with_port(database.port()).with_buffer_size(BUFFERED_EVENTS))
}

pub fn is_transient(error: &PgWireError) -> bool {
    match error {
        // The library gives the code only as part of its message.
        PgWireError::Server(message) => {
            message.rsplit_once("SQLSTATE ").is_some_and(|(_, state)| is_transient_state(state))
        }
        // An ordinary connection has just got through TLS and the login, so the server is going away.
        _ => true,
    }
}
