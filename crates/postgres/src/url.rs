//! A database's URL, and the environment variables that stand in for its options about security.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use tokio_postgres::Config;

pub const FORM: &str = "write the database's URL as postgres://USER:PASSWORD@HOST:PORT/DATABASE, \
    and percent-encode any of @ / ? & % in each part";

/// Each option for which `psql` falls back on a variable, and which is supported here.
const VARIABLES: [(&str, &str); 6] = [
    ("sslmode", "PGSSLMODE"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcrl", "PGSSLCRL"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"),
    ("channel_binding", "PGCHANNELBINDING"),
];

/// Variables that have `psql` make a check which is not supported here, and their values that ask for none.
const UNSUPPORTED: [(&str, &[&str]); 5] = [
    ("PGSSLCRLDIR", &[]),
    ("PGREQUIREAUTH", &[]),
    ("PGREQUIREPEER", &[]),
    ("PGGSSENCMODE", &["disable", "prefer"]),
    ("PGSSLCERTMODE", &["disable", "allow"]),
];

/// Options that ask for what is done anyway, with these values.
const IDLE: [(&str, &[&str]); 6] = [
    ("client_encoding", &["UTF8", "UTF-8", "auto"]),
    ("gssdelegation", &["0"]),
    ("gssencmode", &["disable", "prefer"]),
    ("sslcertmode", &["disable", "allow"]),
    ("sslcompression", &["0"]),
    ("sslsni", &["1"]),
];

/// libpq's other options that the library lacks. To name one of these cannot show a part of a password.
const LACKING: &str = "fallback_application_name gsslib krbsrvname max_protocol_version \
    min_protocol_version oauth_client_id oauth_client_secret oauth_issuer oauth_scope passfile replication \
    require_auth requirepeer requiressl scram_client_key scram_server_key service sslcert sslcrldir sslkey \
    sslkeylogfile sslpassword";

/// Gives the value of an environment variable.
pub type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

/// A URL whose options are split off, since the library knows only some of them.
pub struct Url<'a> {
    address: &'a str,
    options: BTreeMap<String, String>,
}

impl<'a> Url<'a> {
    pub fn parse(url: &'a str, environment: Environment) -> Result<Self> {
        let (address, query) = split(url).context(FORM)?;
        let decode = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
        let options = query.split('&').filter(|option| !option.is_empty()).map(|option| {
            let (name, value) = option.split_once('=')?;
            decode(name).zip(decode(value))
        });
        let mut options = Option::<BTreeMap<_, _>>::from_iter(options).context(FORM)?;
        for (option, variable) in VARIABLES {
            if let Some(value) = environment(variable) {
                options.entry(option.into()).or_insert(value);
            }
        }
        if environment("PGREQUIRESSL").is_some_and(|value| value.starts_with('1')) {
            options.entry("sslmode".into()).or_insert("require".into());
        }
        for (variable, harmless) in UNSUPPORTED {
            ensure!(
                environment(variable).is_none_or(|value| harmless.contains(&&*value)),
                "{variable} asks for a check that `driftwood` cannot make; unset it"
            );
        }
        Ok(Self { address, options })
    }

    /// Removes an option, and gives its value.
    pub fn take(&mut self, option: &str) -> Option<String> {
        self.options.remove(option)
    }

    /// The address, with the options that were not taken.
    pub fn into_config(mut self) -> Result<Config> {
        for (option, values) in IDLE {
            let is_idle = |value: String| values.iter().any(|it| it.eq_ignore_ascii_case(&value));
            ensure!(
                self.take(option).is_none_or(is_idle),
                "{option} can only be {}",
                values.join(" or ")
            );
        }
        for option in LACKING.split(' ') {
            ensure!(
                self.take(option).is_none(),
                "the option {option} is not supported; leave it out"
            );
        }
        // The library has other words for these.
        if let Some(count) = self.take("keepalives_count") {
            self.options.insert("keepalives_retries".into(), count);
        }
        if let Some(kind) = self.options.get_mut("target_session_attrs") {
            *kind = kind.replace("primary", "read-write");
            ensure!(
                ["any", "read-write", "read-only"].contains(&&**kind),
                "target_session_attrs can only be any, primary, read-write or read-only"
            );
        }
        let encode = |text| utf8_percent_encode(text, NON_ALPHANUMERIC);
        let options = self.options.iter().map(|it| format!("{}={}", encode(it.0), encode(it.1)));
        let url = format!("{}?{}", self.address, Vec::from_iter(options).join("&"));
        // The library's error names an unknown option, which may be the end of a password.
        url.parse().map_err(|_| anyhow!("a port or an option is wrong, or not supported: {FORM}"))
    }
}

/// The parts before and after the `?` that begins the options. `None` if an `@` can be read in two
/// ways, since then a part of the password might be taken for the user or the host.
fn split(url: &str) -> Option<(&str, &str)> {
    let (_scheme, rest) = url.split_once("://")?;
    // As in libpq, only an `@` before the first `/` ends a login.
    let (login, place) =
        rest.split_once('@').filter(|it| !it.0.contains('/')).unwrap_or(("", rest));
    let may_be_options = login.split_once('?').is_some_and(|(_, after)| after.contains('='));
    let (target, query) = place.split_once('?').unwrap_or((place, ""));
    let address = &url[..url.len() - place.len() + target.len()];
    (!may_be_options && !target.contains('@')).then_some((address, query))
}
