//! Bearer tokens: JWTs signed with Ed25519. Edges hold only the public key.
//!
//! Checking one costs about 40 µs, and minting one 20 µs (`journal/tokens.md`).

use std::time::Duration;

use base64::{
    Engine,
    prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD},
};
use driftwood_protocol::Charter;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation, errors::ErrorKind};
use serde::{Deserialize, Serialize};

use super::ClusterError;

/// The role that may read an edge's status and metrics. Its rights to data come from `GRANT`s,
/// like any other role's.
pub const OPERATOR_ROLE: &str = "operator";

/// The role that may read only the metrics.
pub const MONITOR_ROLE: &str = "monitor";

/// The role that may change the charter, and stop an edge. It has an operator's view too.
pub const ADMINISTRATOR_ROLE: &str = "administrator";

/// For clocks that differ.
const LEEWAY_S: u64 = 60;

/// What a token says of its bearer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The device or user.
    pub sub: String,
    /// The role, as `GRANT` names it.
    pub role: String,
    /// The ledger to which a device writes until it has met an edge.
    #[serde(default)]
    pub home: u16,
    /// When the token expires, in seconds since 1970.
    pub exp: u64,
}

/// Mints tokens. Only whoever enrols devices and users needs one.
#[derive(Clone)]
pub struct TokenSigner(EncodingKey);

/// Checks tokens.
pub struct TokenVerifier {
    key: DecodingKey,
    validation: Validation,
}

/// Why a token is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// Its time is over.
    #[error("the token has expired; get a new one")]
    Expired,
    /// It is forged, or another cluster's, or its key has been dropped.
    #[error("the token was not signed by this cluster, or not with a key in use; get one that was")]
    Foreign,
    /// Its subject has been shut out.
    #[error("this token's subject has been revoked; ask whoever runs the cluster")]
    Revoked,
    /// It is not a token.
    #[error("the token is not an EdDSA JWT with the claims sub, role and exp")]
    Malformed,
}

/// A token whose signature has been checked, so that judging it again is cheap.
#[derive(Clone, Debug)]
pub(crate) struct Pass {
    pub claims: Claims,
    /// The key that signed it.
    key: String,
}

impl Pass {
    /// Tries the newest key first. While an old one is still good, its tokens cost two checks.
    pub fn new(token: &str, charter: &Charter) -> Result<Self, TokenError> {
        let verify = |key: &str| {
            let claims = TokenVerifier::new(key).ok_or(TokenError::Foreign)?.verify(token)?;
            Ok(Self { claims, key: key.to_owned() })
        };
        let mut outcomes = charter.keys.token_keys().map(verify);
        let outcome = outcomes.find(|it| !matches!(it, Err(TokenError::Foreign)));
        outcome.unwrap_or(Err(TokenError::Foreign))
    }

    /// Whether it is good now.
    pub fn check(&self, charter: &Charter) -> Result<(), TokenError> {
        let Claims { sub, role, .. } = &self.claims;
        match () {
            () if self.claims.time_left().is_zero() => Err(TokenError::Expired),
            () if !charter.keys.token_keys().any(|key| key == self.key) => Err(TokenError::Foreign),
            // An administrator could undo it, unless it locked them all out.
            () if charter.revoked.contains(sub) && role != ADMINISTRATOR_ROLE => {
                Err(TokenError::Revoked)
            }
            () => Ok(()),
        }
    }
}

/// A new key that signs tokens, in PEM. It is version 1 of PKCS#8, since OpenSSL 3.0 and the JWT
/// libraries that use it cannot read version 2.
pub(super) fn generate_key() -> String {
    // RFC 8410, section 7: all that comes before the 32 bytes of the key.
    const HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let key = BASE64_STANDARD.encode([HEADER, &rand::random::<[u8; 32]>()].concat());
    format!("-----BEGIN PRIVATE KEY-----\n{key}\n-----END PRIVATE KEY-----\n")
}

/// Its public half, in URL-safe base64.
pub(super) fn public_key(pem: &str) -> Result<String, ClusterError> {
    Ok(BASE64_URL_SAFE_NO_PAD.encode(rcgen::KeyPair::from_pem(pem)?.public_key_raw()))
}

impl Claims {
    /// How much longer an edge accepts the token.
    pub fn time_left(&self) -> Duration {
        let end = self.exp.saturating_add(LEEWAY_S);
        Duration::from_secs(end.saturating_sub(jsonwebtoken::get_current_timestamp()))
    }
}

impl TokenSigner {
    pub(super) fn new(key: &rcgen::KeyPair) -> Option<Self> {
        let suits = key.is_compatible(&rcgen::PKCS_ED25519);
        suits.then(|| Self(EncodingKey::from_ed_der(key.serialized_der())))
    }

    /// A token for `subject`, good for `lifetime` from now.
    pub fn mint(&self, subject: &str, role: &str, home: u16, lifetime: Duration) -> String {
        let exp = jsonwebtoken::get_current_timestamp().saturating_add(lifetime.as_secs());
        self.sign(&Claims { sub: subject.to_owned(), role: role.to_owned(), home, exp })
    }

    /// A token with exactly these claims.
    pub fn sign(&self, claims: &Claims) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &self.0)
            .expect("the key was checked when it was loaded")
    }
}

impl TokenVerifier {
    /// From one of the cluster file's keys; `None` if that is no Ed25519 public key.
    pub fn new(token_key: &str) -> Option<Self> {
        let key = BASE64_URL_SAFE_NO_PAD.decode(token_key).ok().filter(|key| key.len() == 32)?;
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.leeway = LEEWAY_S;
        Some(Self { key: DecodingKey::from_ed_der(&key), validation })
    }

    /// The claims of a good token.
    pub fn verify(&self, token: &str) -> Result<Claims, TokenError> {
        let decoded = jsonwebtoken::decode(token, &self.key, &self.validation);
        decoded.map(|token| token.claims).map_err(|error| match error.kind() {
            ErrorKind::ExpiredSignature => TokenError::Expired,
            ErrorKind::InvalidSignature => TokenError::Foreign,
            _ => TokenError::Malformed,
        })
    }
}
