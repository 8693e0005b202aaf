//! The options about TLS, with the meanings and the default files that libpq gives them.

use std::{
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use rustls::{
    ClientConfig, RootCertStore, SupportedProtocolVersion,
    client::WebPkiServerVerifier,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, pem::PemObject},
    version::{TLS12, TLS13},
};

use crate::{revocation, url::Url, verifier::Verifier};

/// The value of `sslrootcert` that names the system's authorities, and no file.
const SYSTEM: &str = "system";
const VERSION_NAMES: [&str; 4] = ["TLSv1", "TLSv1.1", "TLSv1.2", "TLSv1.3"];

/// What is asked of TLS.
pub struct Tls {
    pub mode: SslMode,
    roots: Option<PathBuf>,
    revocations: Option<PathBuf>,
    versions: Vec<&'static SupportedProtocolVersion>,
}

/// Each mode asks for all that the one before it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SslMode {
    /// No TLS.
    Disable,
    /// TLS if the server offers it.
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
        Ok(Self { mode, roots, revocations, versions: take_versions(url)? })
    }

    pub fn client_config(&self) -> Result<ClientConfig> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but is portable")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = self.verifier(&provider)?;
        Ok(ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&self.versions)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth())
    }

    fn verifier(&self, provider: &Arc<CryptoProvider>) -> Result<Verifier> {
        let algorithms = provider.signature_verification_algorithms;
        let checks_name = self.mode == SslMode::VerifyFull;
        // As in libpq, the chain is checked in every mode once there is a file of roots.
        let roots: Vec<CertificateDer> = match (&self.roots, self.mode) {
            (_, SslMode::Disable) | (None, SslMode::Prefer | SslMode::Require) => {
                let (roots, old_lists) = Default::default();
                return Ok(Verifier { chain: None, roots, old_lists, checks_name, algorithms });
            }
            (Some(path), _) => read_pem("sslrootcert", path)?,
            (None, SslMode::VerifyFull) => rustls_native_certs::load_native_certs().certs,
            (None, SslMode::VerifyCa) => bail!(
                "sslmode=verify-ca needs sslrootcert, since the system's authorities vouch for \
                 anybody under some name; give that, or use verify-full"
            ),
        };
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(roots.iter().cloned());
        let revocations = self.revocations.as_ref().map(|path| read_pem("sslcrl", path));
        let lists = revocations.transpose()?.unwrap_or_default();
        let (lists, old_lists) = match lists.iter().any(revocation::is_version_1) {
            true => (Vec::new(), lists),
            false => (lists, Vec::new()),
        };
        let chain = WebPkiServerVerifier::builder_with_provider(store.into(), provider.clone())
            .with_crls(lists)
            .enforce_revocation_expiration()
            .build()
            .context("cannot check certificates by sslrootcert and sslcrl")?;
        Ok(Verifier { chain: Some(chain), roots, old_lists, checks_name, algorithms })
    }
}

fn read_pem<T: PemObject>(option: &str, path: &Path) -> Result<Vec<T>> {
    let read = T::pem_file_iter(path).and_then(Iterator::collect);
    let items: Vec<T> = read.with_context(|| format!("cannot read {option} {}", path.display()))?;
    ensure!(!items.is_empty(), "{option} {} has nothing of its kind in PEM", path.display());
    Ok(items)
}

fn take_versions(url: &mut Url) -> Result<Vec<&'static SupportedProtocolVersion>> {
    let rank = |name: &str| VERSION_NAMES.iter().position(|it| it.eq_ignore_ascii_case(name));
    let mut bound = |option, default| {
        let name = url.take(option).filter(|name| !name.is_empty());
        rank(name.as_deref().unwrap_or(default))
            .with_context(|| format!("{option} is no version of TLS"))
    };
    let least = bound("ssl_min_protocol_version", "TLSv1.2")?;
    let allowed = Some(least)..=Some(bound("ssl_max_protocol_version", "TLSv1.3")?);
    let known = [("TLSv1.2", &TLS12), ("TLSv1.3", &TLS13)].into_iter();
    let versions = Vec::from_iter(known.filter(|it| allowed.contains(&rank(it.0))).map(|it| it.1));
    ensure!(!versions.is_empty(), "the bounds on the version of TLS allow neither 1.2 nor 1.3");
    Ok(versions)
}
