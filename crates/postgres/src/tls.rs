//! The options about TLS, with the meanings and the default files that libpq gives them.
//! OpenSSL checks the certificates, as it does for libpq.

use std::{
    fs,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, bail, ensure};
use openssl::{
    error::ErrorStack,
    nid::Nid,
    ssl::{
        self, ConnectConfiguration, Ssl, SslConnector, SslFiletype, SslMethod, SslVerifyMode,
        SslVersion,
    },
    x509::{
        X509, X509StoreContextRef,
        store::{X509Lookup, X509Store, X509StoreBuilder},
        verify::X509VerifyFlags,
    },
};
use postgres_openssl::MakeTlsConnector;

use crate::url::Url;

/// The value of `sslrootcert` that names the system's authorities, and no file.
const SYSTEM: &str = "system";
const VERSION_NAMES: [&str; 4] = ["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"];
const HOSTNAME_MISMATCH: i32 = 62;
const IP_ADDRESS_MISMATCH: i32 = 64;

/// What is asked of TLS.
pub struct Tls {
    pub mode: SslMode,
    /// Whether the handshake begins without asking the server, which PostgreSQL 17 and later allow.
    pub is_direct: bool,
    roots: Option<PathBuf>,
    revocations: Option<PathBuf>,
    /// The least and the greatest.
    versions: [SslVersion; 2],
}

/// Begins sessions of TLS, for both kinds of connection.
#[derive(Clone)]
pub struct Connector {
    settings: SslConnector,
    checks_name: bool,
}

/// Each mode asks for all that the one before it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SslMode {
    /// No TLS.
    Disable,
    /// TLS if the server offers it, and admits the login with it.
    Prefer,
    /// TLS, with any certificate.
    Require,
    /// The certificate comes from a trusted authority.
    VerifyCa,
    /// It also names the host.
    VerifyFull,
}

impl FromStr for SslMode {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name {
            "disable" => Self::Disable,
            "allow" | "prefer" => Self::Prefer,
            "require" => Self::Require,
            "verify-ca" => Self::VerifyCa,
            "verify-full" => Self::VerifyFull,
            _ => bail!("sslmode must be disable, prefer, require, verify-ca or verify-full"),
        })
    }
}

impl SslMode {
    pub fn negotiation(self) -> postgres::config::SslMode {
        match self {
            Self::Disable => postgres::config::SslMode::Disable,
            Self::Prefer => postgres::config::SslMode::Prefer,
            _ => postgres::config::SslMode::Require,
        }
    }
}

impl Tls {
    /// Takes its options out of `url`. `defaults` is the user's folder `.postgresql`.
    pub fn take_from(url: &mut Url, defaults: Option<&Path>) -> Result<Self> {
        let mut file = |option, default| {
            let named = url.take(option).filter(|path| !path.is_empty()).map(PathBuf::from);
            named.or_else(|| Some(defaults?.join(default)).filter(|path| path.exists()))
        };
        let (roots, revocations) = (file("sslrootcert", "root.crt"), file("sslcrl", "root.crl"));
        let is_system = roots.as_deref() == Some(SYSTEM.as_ref());
        let default = if is_system { SslMode::VerifyFull } else { SslMode::Prefer };
        let mode = url.take("sslmode").map_or(Ok(default), |name| name.parse())?;
        ensure!(!is_system || mode == default, "sslrootcert=system needs sslmode=verify-full");
        let roots = roots.filter(|_| !is_system);
        let is_direct = match url.take("sslnegotiation").as_deref() {
            None | Some("postgres") => false,
            Some("direct") if mode >= SslMode::Require => true,
            Some(_) => {
                bail!("sslnegotiation must be postgres, or direct with sslmode=require or stricter")
            }
        };
        Ok(Self { mode, is_direct, roots, revocations, versions: take_versions(url)? })
    }

    pub fn connector(&self) -> Result<Connector> {
        let mut settings = SslConnector::builder(SslMethod::tls_client())?;
        settings.set_min_proto_version(Some(self.versions[0]))?;
        settings.set_max_proto_version(Some(self.versions[1]))?;
        if self.is_direct {
            postgres_openssl::set_postgresql_alpn(&mut settings)?;
        }
        match self.trusted()? {
            Some(store) => settings.set_cert_store(store),
            None => settings.set_verify(SslVerifyMode::NONE),
        }
        Ok(Connector { settings: settings.build(), checks_name: self.mode == SslMode::VerifyFull })
    }

    /// What a certificate is checked against. `None` takes any.
    fn trusted(&self) -> Result<Option<X509Store>> {
        let mut store = X509StoreBuilder::new()?;
        // As in libpq, the chain is checked in every mode once there is a file of roots.
        match (&self.roots, self.mode) {
            (_, SslMode::Disable) | (None, SslMode::Prefer | SslMode::Require) => return Ok(None),
            (Some(path), _) => read("sslrootcert", path, |path| {
                store.add_lookup(X509Lookup::file())?.load_cert_file(path, SslFiletype::PEM)
            })?,
            (None, SslMode::VerifyFull) => {
                let roots = rustls_native_certs::load_native_certs().certs;
                roots
                    .iter()
                    .flat_map(|der| X509::from_der(der))
                    .try_for_each(|it| store.add_cert(it))?;
            }
            (None, SslMode::VerifyCa) => bail!(
                "sslmode=verify-ca needs sslrootcert, since the system's authorities vouch for \
                 anybody under some name; give that, or use verify-full"
            ),
        }
        if let Some(path) = &self.revocations {
            read("sslcrl", path, |path| {
                store.add_lookup(X509Lookup::file())?.load_crl_file(path, SslFiletype::PEM)?;
                store.set_flags(X509VerifyFlags::CRL_CHECK | X509VerifyFlags::CRL_CHECK_ALL)
            })?;
        }
        Ok(Some(store.build()))
    }
}

impl Connector {
    pub fn for_library(&self) -> MakeTlsConnector {
        let (mut maker, connector) = (MakeTlsConnector::new(self.settings.clone()), self.clone());
        maker.set_callback(move |session, host| {
            connector.expect_host(session, host);
            Ok(())
        });
        maker
    }

    pub fn session(&self, host: &str) -> Result<Ssl, ErrorStack> {
        let mut session = self.settings.configure()?;
        self.expect_host(&mut session, host);
        session.into_ssl(host)
    }

    fn expect_host(&self, session: &mut ConnectConfiguration, host: &str) {
        session.set_verify_hostname(self.checks_name);
        let (mode, host) = (session.verify_mode(), host.to_owned());
        session.set_verify_callback(mode, move |has_passed, check| {
            has_passed || is_met_by_common_name(check, &host) || is_met_by_wildcard(check, &host)
        });
    }
}

/// Whether the failed `check` is that of the host's name, and libpq would pass it. OpenSSL looks only
/// at `subjectAltName`. In a certificate without one, libpq takes the first common name.
fn is_met_by_common_name(check: &X509StoreContextRef, host: &str) -> bool {
    let plain = check.current_cert().filter(|it| it.subject_alt_names().is_none());
    let name = plain.and_then(|it| it.subject_name().entries_by_nid(Nid::COMMONNAME).next());
    [HOSTNAME_MISMATCH, IP_ADDRESS_MISMATCH].contains(&check.error().as_raw())
        && name.is_some_and(|it| it.data().as_slice().eq_ignore_ascii_case(host.as_bytes()))
}

/// The same for a first label with an underscore, which a wildcard covers in libpq but not in OpenSSL.
fn is_met_by_wildcard(check: &X509StoreContextRef, host: &str) -> bool {
    let parts = host.split_once('.').filter(|it| it.0.contains('_') && it.1.contains('.'));
    let names = check.current_cert().and_then(|it| it.subject_alt_names());
    let (Some((_, domain)), Some(names)) = (parts, names) else { return false };
    let mut covered = names.iter().filter_map(|it| it.dnsname()?.strip_prefix("*."));
    check.error().as_raw() == HOSTNAME_MISMATCH && covered.any(|it| it.eq_ignore_ascii_case(domain))
}

/// Whether the connection ended during the handshake, though neither side had refused the other.
pub fn is_cut_short(error: &ssl::Error) -> bool {
    const UNEXPECTED_EOF_WHILE_READING: i32 = 294;
    error.ssl_error().is_none_or(|stack| {
        stack.errors().iter().any(|it| it.reason_code() == UNEXPECTED_EOF_WHILE_READING)
    })
}

/// The bindings panic on a path that has a NUL or is not UTF-8, so `load` gets no such path.
fn read(
    option: &str,
    path: &Path,
    load: impl FnOnce(&str) -> Result<(), ErrorStack>,
) -> Result<()> {
    let path = path.to_string_lossy();
    fs::File::open(&*path).with_context(|| format!("cannot read {option} {path}"))?;
    load(&path).with_context(|| format!("{option} {path} has nothing of its kind in PEM"))
}

fn take_versions(url: &mut Url) -> Result<[SslVersion; 2]> {
    let rank = |name: &str| VERSION_NAMES.iter().position(|it| it.eq_ignore_ascii_case(name));
    let mut bound = |option, default| {
        let name = url.take(option).filter(|name| !name.is_empty());
        rank(name.as_deref().unwrap_or(default))
            .with_context(|| format!("{option} is no version of TLS"))
    };
    let least = bound("ssl_min_protocol_version", "TLSv1.2")?;
    let allowed = Some(least)..=Some(bound("ssl_max_protocol_version", "TLSv1.3")?);
    let known = [("TLSv1.2", SslVersion::TLS1_2), ("TLSv1.3", SslVersion::TLS1_3)].into_iter();
    let versions = Vec::from_iter(known.filter(|it| allowed.contains(&rank(it.0))).map(|it| it.1));
    ensure!(!versions.is_empty(), "the bounds on the version of TLS allow neither 1.2 nor 1.3");
    Ok([versions[0], versions[versions.len() - 1]])
}
