//! How commands reach a PostgreSQL database: its URL, password and TLS.
//!
//! Invariant: no error, and nothing that is displayed, holds a password.

mod tls;

use std::{env, fmt, time::Duration};

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use postgres::{Client, Config, config::Host};
pub use tls::{SslMode, Tls};
use tokio_postgres_rustls::MakeRustlsConnect;

const DEFAULT_PORT: u16 = 5432;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A server that has vanished without closing its connections is noticed after about this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const FORM: &str = "write the database's URL as postgres://USER:PASSWORD@HOST:PORT/DATABASE, \
    and percent-encode any of @ / ? % in the password";

/// A database, and how to log in to it. It displays as its URL without the password or options.
#[derive(Clone)]
pub struct Database {
    config: Config,
    tls: Tls,
    connector: MakeRustlsConnect,
}

impl Database {
    /// Reads a URL as `psql` takes it. Without a password in it, `PGPASSWORD` is used.
    ///
    /// This is not `FromStr`, since clap would print a URL that does not parse, password and all.
    pub fn from_url(url: &str) -> Result<Self> {
        // With a second @, the end of a password would be taken for the host, and displayed.
        ensure!(Self::is_url(url) && url.matches('@').count() <= 1, FORM);
        let (url, tls) = take_tls_options(url)?;
        let mut config: Config = url.parse().context(FORM)?;
        ensure!(config.get_hosts().len() == 1, "the database's URL must name one host: {FORM}");
        ensure!(config.get_user().is_some(), "the database's URL names no user: {FORM}");
        if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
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
            config.keepalives_idle(SILENCE_TIMEOUT / 3).keepalives_interval(SILENCE_TIMEOUT / 3);
        }
        config.ssl_mode(tls.mode.negotiation());
        Ok(Self { config, connector: tls.connector()?, tls })
    }

    /// Whether `text` is meant as a database's URL, and not as a path.
    pub fn is_url(text: &str) -> bool {
        text.starts_with("postgres://") || text.starts_with("postgresql://")
    }

    /// Opens a blocking connection.
    pub fn connect(&self) -> Result<Client> {
        let client = self.config.connect(self.connector.clone());
        client.with_context(|| format!("cannot connect to {self}"))
    }

    /// A host's name or address, or the folder of a Unix socket.
    pub fn host(&self) -> String {
        match &self.config.get_hosts()[0] {
            Host::Tcp(name) => name.clone(),
            #[cfg(unix)]
            Host::Unix(folder) => folder.display().to_string(),
        }
    }

    /// The server's port.
    pub fn port(&self) -> u16 {
        self.config.get_ports().first().copied().unwrap_or(DEFAULT_PORT)
    }

    /// The login, for a connection that another library opens.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// What the URL asks of TLS.
    pub fn tls(&self) -> &Tls {
        &self.tls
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
pub fn is_transient(error: &postgres::Error) -> bool {
    use std::{error::Error, io};
    match (error.code(), error.source().and_then(|cause| cause.downcast_ref::<io::Error>())) {
        (Some(state), _) => is_transient_state(state.code()),
        // TLS reports a bad certificate as invalid data.
        (None, Some(cause)) => cause.kind() != io::ErrorKind::InvalidData,
        (None, None) => error.is_closed(),
    }
}

/// The same for an SQLSTATE. It tells of a lost connection, a transaction that idled too long or was
/// rolled back, a lack of resources, or an operator's intervention.
pub fn is_transient_state(state: &str) -> bool {
    ["08", "25P03", "40", "53", "57"].iter().any(|class| state.starts_with(class))
}

/// Splits off the options about TLS, of which the library knows only some.
fn take_tls_options(url: &str) -> Result<(String, Tls)> {
    let (login, place) = url.split_at(url.find('@').unwrap_or(0));
    let (place, options) = place.split_once('?').unwrap_or((place, ""));
    let (mut tls, mut others) = (Tls::default(), Vec::new());
    for option in options.split('&') {
        match option.split_once('=') {
            Some(("sslmode", mode)) => tls.mode = mode.parse()?,
            Some(("sslrootcert", path)) => {
                tls.roots = Some(percent_decode_str(path).decode_utf8()?.as_ref().into());
            }
            _ => others.push(option),
        }
    }
    // As in libpq, naming a CA asks for it to be checked.
    if tls.mode == SslMode::Require && tls.roots.is_some() {
        tls.mode = SslMode::VerifyCa;
    }
    Ok((format!("{login}{place}?{}", others.join("&")), tls))
}
