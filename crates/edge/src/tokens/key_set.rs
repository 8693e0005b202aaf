//! An outside issuer's public keys: a JWK set (RFC 7517), and how it is fetched.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_dial::Names;
use jsonwebtoken::{
    Algorithm, DecodingKey,
    jwk::{AlgorithmParameters, EllipticCurve, Jwk, KeyAlgorithm, KeyOperations, PublicKeyUse},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{TokenError, jwt::Jwt};
use crate::outside;

const BYTES_MAX: u64 = 1 << 20;
/// A token without a `kid` is tried against each.
const KEYS_MAX: usize = 32;
const FETCH_TIME_MAX: Duration = Duration::from_secs(20);
/// The length in base64 of an RSA modulus of 2,048 bits, which is the least that RFC 7518 allows.
const MODULUS_LENGTH_MIN: usize = 342;

/// The keys of a JWK set that can check a token. The others are left out.
#[derive(Debug, Default, PartialEq)]
pub struct KeySet(Vec<Arc<Key>>);

#[derive(Debug)]
pub(super) struct Key {
    jwk: Jwk,
    /// The only one that it is used with.
    algorithm: Algorithm,
    decoding: DecodingKey,
}

impl KeySet {
    /// Fetches the set at `uri`, trusting the system's CAs. It blocks. The error says what went wrong.
    pub fn fetch(uri: &str) -> Result<Self, String> {
        let agent = outside::agent_for(uri, FETCH_TIME_MAX)?;
        let failed = |error: ureq::Error| {
            Names::shared().note_failure_at(uri);
            error.to_string()
        };
        let response = agent.get(uri).call().map_err(failed)?;
        if response.status() != 200 {
            return Err(format!("it answered {}", response.status()));
        }
        let body = response.into_body().into_with_config().limit(BYTES_MAX).read_to_vec();
        Self::parse(&body.map_err(failed)?)
    }

    /// Reads a JWK set.
    pub fn parse(json: &[u8]) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Set {
            keys: Vec<Value>,
        }
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
        let Set { keys } = serde_json::from_slice(json).map_err(|error| {
            format!("that is no JWK set ({error}); give the jwks_uri of the issuer's openid-configuration")
        })?;
        let keys = Vec::from_iter(keys.into_iter().filter_map(Key::new).map(Arc::new));
        match keys.len() {
            ..=KEYS_MAX => Ok(Self(keys)),
            count => Err(format!("it has {count} keys, and edges take at most {KEYS_MAX}")),
        }
    }

    /// As a JWK set.
    pub fn to_json(&self) -> String {
        json!({ "keys": Vec::from_iter(self.0.iter().map(|key| &key.jwk)) }).to_string()
    }

    /// How many keys it has.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn contains(&self, key: &Arc<Key>) -> bool {
        self.0.contains(key)
    }

    /// The key that signed `jwt`.
    pub(super) fn signer_of(&self, jwt: &Jwt) -> Result<Arc<Key>, TokenError> {
        let algorithm = match jwt.header.alg.as_str() {
            "RS256" => Algorithm::RS256,
            "ES256" => Algorithm::ES256,
            "EdDSA" => Algorithm::EdDSA,
            _ => return Err(TokenError::Algorithm("RS256, ES256 or EdDSA")),
        };
        let kid = &jwt.header.kid;
        let mut error = TokenError::UnknownKey;
        for key in self.0.iter().filter(|key| key.algorithm == algorithm) {
            let is_named = kid.is_some() && *kid == key.jwk.common.key_id;
            let may_be_it = is_named || kid.is_none() || key.jwk.common.key_id.is_none();
            if may_be_it && jwt.is_signed_by(&key.decoding, key.algorithm) {
                return Ok(key.clone());
            } else if is_named {
                error = TokenError::Forged;
            }
        }
        Err(error)
    }
}

impl Key {
    fn new(json: Value) -> Option<Self> {
        let mut jwk: Jwk = serde_json::from_value(json).ok()?;
        if let AlgorithmParameters::RSA(key) = &mut jwk.algorithm {
            (key.n, key.e) = (without_leading_zeros(&key.n)?, without_leading_zeros(&key.e)?);
        }
        let (algorithm, name) = match &jwk.algorithm {
            AlgorithmParameters::RSA(key) if key.n.len() >= MODULUS_LENGTH_MIN => {
                (Algorithm::RS256, KeyAlgorithm::RS256)
            }
            AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P256 => {
                (Algorithm::ES256, KeyAlgorithm::ES256)
            }
            AlgorithmParameters::OctetKeyPair(key) if key.curve == EllipticCurve::Ed25519 => {
                (Algorithm::EdDSA, KeyAlgorithm::EdDSA)
            }
            _ => return None,
        };
        let common = &mut jwk.common;
        let is_for_tokens = common.key_algorithm.is_none_or(|it| it == name)
            && common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature)
            && common.key_operations.as_ref().is_none_or(|it| it.contains(&KeyOperations::Verify));
        // It is never used, and is most of a set's bytes.
        common.x509_chain = None;
        let decoding = DecodingKey::from_jwk(&jwk).ok()?;
        is_for_tokens.then_some(Self { jwk, algorithm, decoding })
    }
}

/// Some issuers write a number with a sign byte, against RFC 7518. No signature fits it in that form.
fn without_leading_zeros(number: &str) -> Option<String> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(number).ok()?;
    Some(BASE64_URL_SAFE_NO_PAD.encode(&bytes[bytes.iter().position(|&byte| byte != 0)?..]))
}

impl PartialEq for Key {
    fn eq(&self, other: &Self) -> bool {
        self.jwk == other.jwk
    }
}
