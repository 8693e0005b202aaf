//! The cluster's own bearer tokens: JWTs signed with Ed25519. Edges hold only the public key.
//!
//! Checking one costs about 40 µs, and minting one 20 µs (`journal/tokens.md`).

use std::time::Duration;

use base64::{
    Engine,
    prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD},
};
use driftwood_flow as flow;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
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
pub(crate) const LEEWAY_S: u64 = 60;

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
        self.mint_with(&flow::Claims::new(subject), role, home, lifetime)
    }

    /// The same, with named claims.
    pub fn mint_with(
        &self,
        claims: &flow::Claims,
        role: &str,
        home: u16,
        lifetime: Duration,
    ) -> String {
        #[derive(Serialize)]
        struct Payload<'a> {
            #[serde(flatten)]
            registered: Claims,
            #[serde(flatten)]
            named: Option<&'a serde_json::Map<String, serde_json::Value>>,
        }
        let exp = jsonwebtoken::get_current_timestamp().saturating_add(lifetime.as_secs());
        let registered = Claims { sub: claims.subject().into(), role: role.into(), home, exp };
        self.sign(&Payload { registered, named: claims.named() })
    }

    /// A token with exactly these claims.
    pub fn sign(&self, claims: &impl Serialize) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &self.0)
            .expect("the key was checked when it was loaded")
    }
}
