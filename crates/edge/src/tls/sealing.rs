//! AES-128-GCM for TLS 1.3 that encrypts a reply from where it lies.
//!
//! rustls copies each record's plaintext and then encrypts the copy. A reply's segments are rarely
//! in the processor's cache, so the copy only waits for memory, which the cipher can do as it works.
//! The bytes on the wire are the same. Keys, sequence numbers, limits and decryption stay rustls's.

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{
    CipherSuiteCommon, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion,
    SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher::{
            self, AeadKey, Iv, MessageDecrypter, MessageEncrypter, OutboundChunks,
            OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
            UnsupportedOperationError, make_tls13_aad,
        },
    },
};

/// What a record has beyond its plaintext: its type, and the tag.
const TRAILER_BYTES: usize = 1 + 16;
const PLAINTEXT_BYTES_MAX: usize = 16 << 10;

/// `TLS_AES_128_GCM_SHA256`.
pub(super) fn suite() -> SupportedCipherSuite {
    static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
        let Tls13CipherSuite { common, hkdf_provider, .. } = stock();
        let common = CipherSuiteCommon { ..*common };
        Tls13CipherSuite { common, hkdf_provider: *hkdf_provider, aead_alg: &Algorithm, quic: None }
    });
    SupportedCipherSuite::Tls13(&SUITE)
}

fn stock() -> &'static Tls13CipherSuite {
    TLS13_AES_128_GCM_SHA256.tls13().expect("it is a suite of TLS 1.3")
}

struct Algorithm;

struct Encrypter {
    key: LessSafeKey,
    iv: Iv,
}

impl Tls13AeadAlgorithm for Algorithm {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("rustls heeds key_len");
        Box::new(Encrypter { key: LessSafeKey::new(key), iv })
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        stock().aead_alg.decrypter(key, iv)
    }

    fn key_len(&self) -> usize {
        AES_128_GCM.key_len()
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

impl MessageEncrypter for Encrypter {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        sequence: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        static ZEROS: [u8; PLAINTEXT_BYTES_MAX + TRAILER_BYTES] = [0; _];
        let joined;
        let plaintext = match contiguous(&message.payload) {
            Some(plaintext) => plaintext,
            None => {
                joined = message.payload.to_vec();
                &joined
            }
        };
        let length = self.encrypted_payload_len(plaintext.len());
        let mut record = PrefixedPayload::from(ZEROS.get(..length).ok_or(Error::EncryptError)?);
        let (ciphertext, trailer) = record.as_mut().split_at_mut(plaintext.len());
        let nonce = Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, sequence).0);
        let (header, kind) = (Aad::from(make_tls13_aad(length)), message.typ.to_array());
        self.key
            .seal_out_of_place_scatter(nonce, header, plaintext, ciphertext, &kind, trailer)
            .map_err(|_| Error::EncryptError)?;
        // Every record of TLS 1.3 poses as one of 1.2.
        Ok(OutboundOpaqueMessage::new(
            ContentType::ApplicationData,
            ProtocolVersion::TLSv1_2,
            record,
        ))
    }

    fn encrypted_payload_len(&self, plaintext_bytes: usize) -> usize {
        plaintext_bytes + TRAILER_BYTES
    }
}

/// A record's plaintext, if it lies within one chunk.
fn contiguous<'a>(payload: &OutboundChunks<'a>) -> Option<&'a [u8]> {
    match *payload {
        OutboundChunks::Single(chunk) => Some(chunk),
        OutboundChunks::Multiple { chunks, mut start, end } => {
            let length = end - start;
            for chunk in chunks {
                match start.checked_sub(chunk.len()) {
                    Some(beyond) => start = beyond,
                    None => return chunk.get(start..start + length),
                }
            }
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_is_found_where_it_lies_unless_it_spans_two_chunks() {
        let chunks: [&[u8]; 4] = [b"abc", b"", b"defg", b"h"];
        let find =
            |start, end| contiguous(&OutboundChunks::Multiple { chunks: &chunks, start, end });
        assert_eq!([find(0, 3), find(3, 7), find(4, 5)], [b"abc", &b"defg"[..], b"e"].map(Some));
        assert_eq!([find(2, 4), find(3, 8)], [None, None]);
    }
}
