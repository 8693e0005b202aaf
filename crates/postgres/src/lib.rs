//! How commands reach a PostgreSQL database: its URL, password and TLS.
//!
//! Invariant: no error, and nothing that is displayed, holds a password.

mod connection;
mod replication;
mod tls;
mod url;

use std::{env, error::Error, fmt, io, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
pub use connection::{Connection, Doubt};
pub use replication::{Incoming, Outgoing, Replication, ReplicationError};
use tls::{Connector, SslMode, Tls};
use tokio_postgres::{
    Config,
    config::{Host, SslNegotiation},
};
use url::{Environment, FORM, Url};

const DEFAULT_PORT: u16 = 5432;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A server that has vanished without closing its connections is noticed after about this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_GAP: Duration = Duration::from_secs(10);

/// How each SQLSTATE begins that [is transient](is_transient). It tells of a lost connection, a transaction
/// that took too long or was rolled back, a standby that is yet to be promoted, a lack of resources, a lock
/// that was not granted in time, or an operator's intervention.
pub const TRANSIENT_STATES: [&str; 8] =
    ["08", "25006", "25P03", "25P04", "40", "53", "55P03", "57"];
/// The SQLSTATE of a login that `pg_hba.conf` does not admit.
const NOT_ADMITTED: &str = "28000";

/// A database, and how to log in to it. It displays as its URL without the password or options.
#[derive(Clone)]
pub struct Database {
    config: Config,
    tls: Connector,
}

impl Database {
    /// Reads a URL as `psql` takes it. `PGPASSWORD` and the variables about TLS fill its gaps.
    ///
    /// This is not `FromStr`, since clap would print a URL that does not parse, password and all.
    pub fn from_url(url: &str) -> Result<Self> {
        Self::in_environment(url, &|name| Some(env::var_os(name)?.to_string_lossy().into()))
    }

    /// The same, with these variables in place of the process's own.
    pub fn in_environment(url: &str, environment: Environment) -> Result<Self> {
        ensure!(Self::is_url(url), FORM);
        let mut url = Url::parse(url, environment)?;
        let home = environment("HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let defaults = home.or_else(env::home_dir).map(|home| home.join(".postgresql"));
        let mut tls = Tls::take_from(&mut url, defaults.as_deref())?;
        let mut config = url.into_config()?;
        ensure!(config.get_hosts().len() == 1, "the database's URL must name one host: {FORM}");
        ensure!(config.get_user().is_some(), "the database's URL names no user: {FORM}");
        if let (None, Some(password)) = (config.get_password(), environment("PGPASSWORD")) {
            config.password(password);
        }
        if config.get_application_name().is_none() {
            config.application_name("driftwood");
        }
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_TIMEOUT);
        }
        if config.get_tcp_user_timeout().is_none() {
            config.tcp_user_timeout(SILENCE_TIMEOUT);
            config.keepalives_idle(KEEPALIVE_GAP).keepalives_interval(KEEPALIVE_GAP);
        }
        // PostgreSQL has no TLS on a Unix socket, and libpq asks for none there.
        if !matches!(config.get_hosts(), [Host::Tcp(_)]) && config.get_hostaddrs().is_empty() {
            tls.mode = SslMode::Disable;
        }
        config.ssl_mode(tls.mode.negotiation());
        if tls.is_direct && tls.mode != SslMode::Disable {
            config.ssl_negotiation(SslNegotiation::Direct);
        }
        Ok(Self { config, tls: tls.connector()? })
    }

    /// Whether `text` is meant as a database's URL, and not as a path.
    pub fn is_url(text: &str) -> bool {
        text.starts_with("postgres://") || text.starts_with("postgresql://")
    }

    /// Opens a blocking connection.
    pub fn connect(&self) -> Result<Connection> {
        Connection::open(self).with_context(|| format!("cannot connect to {self}"))
    }

    /// Logs in by `open`. As in libpq, if TLS is only preferred and the server's rules do not admit the login,
    /// it is tried again without. `state` gives an error's SQLSTATE.
    async fn log_in<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        open: impl Fn(Config) -> F,
        state: fn(&E) -> Option<&str>,
    ) -> Result<T, E> {
        let is_not_admitted = |error: &E| state(error) == Some(NOT_ADMITTED);
        let is_optional = self.config.get_ssl_mode() == SslMode::Prefer.negotiation();
        let refusal = match open(self.config.clone()).await {
            Err(error) if is_optional && is_not_admitted(&error) => error,
            outcome => return outcome,
        };
        let mut plain = self.config.clone();
        plain.ssl_mode(SslMode::Disable.negotiation());
        open(plain).await.map_err(|error| if is_not_admitted(&error) { refusal } else { error })
    }

    /// A host's name or address, or the folder of a Unix socket.
    fn host(&self) -> String {
        match &self.config.get_hosts()[0] {
            Host::Tcp(name) => name.clone(),
            #[cfg(unix)]
            Host::Unix(folder) => folder.display().to_string(),
        }
    }

    fn port(&self) -> u16 {
        self.config.get_ports().first().copied().unwrap_or(DEFAULT_PORT)
    }
}

impl fmt::Display for Database {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let user = self.config.get_user().unwrap_or_default();
        let name = self.config.get_dbname().unwrap_or(user);
        write!(out, "postgres://{user}@{}:{}/{name}", self.host(), self.port())
    }
}

/// Whether trying again on a new connection may help: the server is away, restarting or busy.
/// A wrong password, a bad certificate or a missing table is not transient.
pub fn is_transient(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        cause.is::<Doubt>()
            || cause.downcast_ref().is_some_and(tls::is_cut_short)
            || cause.downcast_ref().is_some_and(is_transient_query)
            || cause.downcast_ref().is_some_and(ReplicationError::is_transient)
    })
}

fn is_transient_query(error: &postgres::Error) -> bool {
    match (error.code(), error.source().and_then(|cause| cause.downcast_ref::<io::Error>())) {
        (Some(state), _) => is_transient_state(state.code()),
        (None, Some(cause)) => is_transient_io(cause),
        (None, None) => error.is_closed(),
    }
}

fn is_transient_io(error: &io::Error) -> bool {
    error.kind() != io::ErrorKind::InvalidData
}

fn is_transient_state(state: &str) -> bool {
    TRANSIENT_STATES.iter().any(|class| state.starts_with(class))
}
