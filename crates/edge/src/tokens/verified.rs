//! The signatures that this process has found good, so that a token which comes again costs a hash.
//!
//! It holds only a fact of arithmetic: this key signed these bytes. Whether the key is still trusted,
//! and whether the token has expired or been revoked, is judged afresh for every request.

use std::{
    collections::HashSet,
    sync::{LazyLock, Mutex, PoisonError},
};

use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind};
use ring::digest::{Context, SHA256};

/// As many as fill a hash table of 2.2 MB.
const GENERATION_MAX: usize = 114_688;

static VERIFIED: LazyLock<Mutex<Generations>> = LazyLock::new(Mutex::default);
/// Secret, so that nobody can search for two tokens with one fingerprint.
static SALT: LazyLock<[u8; 32]> = LazyLock::new(rand::random);

type Fingerprint = [u8; 16];

/// When the young generation is full it becomes the old one, whose unused entries are forgotten.
#[derive(Default)]
struct Generations {
    young: HashSet<Fingerprint>,
    old: HashSet<Fingerprint>,
}

/// Whether `signature`, in base64, is that of `message` under `key`.
pub(super) fn verify(
    signature: &str,
    message: &str,
    key: &DecodingKey,
    algorithm: Algorithm,
) -> bool {
    let verified = || VERIFIED.lock().unwrap_or_else(PoisonError::into_inner);
    let fingerprint = fingerprint(signature, message, key, algorithm);
    let is_known = verified().contains(&fingerprint);
    let is_good = is_known
        || jsonwebtoken::crypto::verify(signature, message.as_bytes(), key, algorithm)
            .unwrap_or(false);
    if is_good {
        verified().insert(fingerprint);
    }
    is_good
}

fn fingerprint(
    signature: &str,
    message: &str,
    key: &DecodingKey,
    algorithm: Algorithm,
) -> Fingerprint {
    let (key, exponent): (&[u8], &[u8]) = match key.kind() {
        DecodingKeyKind::SecretOrDer(key) => (key, &[]),
        DecodingKeyKind::RsaModulusExponent { n, e } => (n, e),
    };
    let mut hash = Context::new(&SHA256);
    for part in
        [&SALT[..], &[algorithm as u8], key, exponent, message.as_bytes(), signature.as_bytes()]
    {
        hash.update(&part.len().to_le_bytes());
        hash.update(part);
    }
    *hash.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}

impl Generations {
    fn contains(&self, fingerprint: &Fingerprint) -> bool {
        self.young.contains(fingerprint) || self.old.contains(fingerprint)
    }

    fn insert(&mut self, fingerprint: Fingerprint) {
        if self.young.len() == GENERATION_MAX {
            self.old = std::mem::take(&mut self.young);
        }
        self.young.insert(fingerprint);
    }
}

#[cfg(test)]
mod tests {
    use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
    use ring::signature::{Ed25519KeyPair, KeyPair};

    use super::*;

    #[test]
    fn a_known_signature_is_good_only_for_its_own_message_key_and_algorithm() {
        let [signer, other] =
            [1, 2].map(|n| Ed25519KeyPair::from_seed_unchecked(&[n; 32]).unwrap());
        let key = |pair: &Ed25519KeyPair| DecodingKey::from_ed_der(pair.public_key().as_ref());
        let sign = |pair: &Ed25519KeyPair| BASE64_URL_SAFE_NO_PAD.encode(pair.sign(b"ann"));
        for _ in 0..2 {
            assert!(verify(&sign(&signer), "ann", &key(&signer), Algorithm::EdDSA));
            assert!(!verify(&sign(&other), "ann", &key(&signer), Algorithm::EdDSA));
            assert!(!verify(&sign(&signer), "bob", &key(&signer), Algorithm::EdDSA));
            assert!(!verify(&sign(&signer), "ann", &key(&other), Algorithm::EdDSA));
            assert!(!verify(&sign(&signer), "ann", &key(&signer), Algorithm::ES256));
        }
    }

    #[test]
    fn a_signature_is_forgotten_after_two_generations_without_use() {
        let mut known = Generations::default();
        (0..=2 * GENERATION_MAX as u128).for_each(|n| known.insert(n.to_le_bytes()));
        assert!(!known.contains(&0u128.to_le_bytes()));
        assert!(known.contains(&(GENERATION_MAX as u128).to_le_bytes()));
    }
}
