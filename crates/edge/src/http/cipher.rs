//! Hands a client bytes that it can neither read nor alter, and that any edge can open.
//!
//! The core merges a stamp as it stands, so a forged one could write anything as anyone. A read
//! token holds counts that its bearer may have no right to see. Each message has a key of its own,
//! an HMAC of a random salt under the edges' secret, so no nonce can ever repeat.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_protocol::{Caller, ReadToken, Stamp};
use ring::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey},
    hmac,
};

use crate::failure::Failure;

const SALT_BYTES: usize = 16;
/// A read token is bound to no caller: one service may pass it to another.
const READ_TOKEN: &[u8] = b"read token";

/// Encrypts and opens, for one cluster. The first key encrypts, and any opens.
pub(crate) struct Cipher(Vec<hmac::Key>);

impl Cipher {
    /// From a secret on each line. `None` if there is none, or one is too short.
    pub fn new(secrets: &str) -> Option<Self> {
        let key = |secret: &str| {
            (secret.len() >= 32).then(|| hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()))
        };
        let keys: Vec<_> = secrets.split_whitespace().map(key).collect::<Option<_>>()?;
        (!keys.is_empty()).then_some(Self(keys))
    }

    pub fn stamp(&self, caller: &Caller, stamp: &Stamp) -> String {
        self.close(&stamp_purpose(caller), &stamp.encode())
    }

    /// The stamp, still encoded.
    pub fn open_stamp(&self, caller: &Caller, text: &str) -> Option<Vec<u8>> {
        self.open(&stamp_purpose(caller), text)
    }

    pub fn read_token(&self, token: &ReadToken) -> String {
        self.close(READ_TOKEN, &token.encode())
    }

    pub fn open_read_token(&self, text: &str) -> Result<ReadToken, Failure> {
        let token = self.open(READ_TOKEN, text).and_then(|bytes| ReadToken::decode(&bytes).ok());
        token.ok_or_else(|| {
            Failure::invalid("this cluster made no such read token; read without it")
        })
    }

    fn close(&self, purpose: &[u8], plain: &[u8]) -> String {
        let salt: [u8; SALT_BYTES] = rand::random();
        let (key, nonce) = derive(&self.0[0], &salt);
        let mut encrypted = plain.to_vec();
        key.seal_in_place_append_tag(nonce, Aad::from(purpose), &mut encrypted)
            .expect("a request is far shorter than the cipher's limit");
        encrypted.extend(salt);
        BASE64_URL_SAFE_NO_PAD.encode(encrypted)
    }

    fn open(&self, purpose: &[u8], text: &str) -> Option<Vec<u8>> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (encrypted, salt) = bytes.split_last_chunk::<SALT_BYTES>()?;
        self.0.iter().find_map(|secret| {
            let ((key, nonce), mut plain) = (derive(secret, salt), encrypted.to_vec());
            let length = key.open_in_place(nonce, Aad::from(purpose), &mut plain).ok()?.len();
            plain.truncate(length);
            Some(plain)
        })
    }
}

fn derive(secret: &hmac::Key, salt: &[u8]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, hmac::sign(secret, salt).as_ref());
    let key = LessSafeKey::new(key.expect("SHA-256 gives a key of the cipher's size"));
    (key, Nonce::assume_unique_for_key(Default::default()))
}

fn stamp_purpose(caller: &Caller) -> Vec<u8> {
    postcard::to_stdvec(&("stamp", caller.subject(), &caller.role)).expect("text serializes")
}
