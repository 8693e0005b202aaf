//! Edits that a device takes from one edge to another, as across a partition.
//!
//! A device cannot merge the views of two edges that each have edits which the other lacks. If one
//! changed a campaign and the other its contract, each knows that the other's row is dead, and nobody
//! has derived the row with both changes. So with each download an edge gives the device,
//! encrypted, the safe edits that it does not yet know to be on every edge. An edge that lacks some
//! of what the device has shown asks for those, merges them, and only then answers. New SQL files
//! go along in the same form, until every edge has them. Beyond the bound, see [`basis`](crate::basis).
//!
//! Invariant: a sync is current only at an edge that has every edit which the device has shown.
//! Cost: in a healthy cluster, the edits of the last few seconds. Otherwise each edit once, up to a bound.

use bytes::Bytes;
use driftwood_lattice::DotSet;
use serde::{Deserialize, Serialize};

use crate::{Overflow, download::apply_keystream, wire};

/// The device's part of the relay, in a request. The default takes no part in it.
#[derive(Clone, Debug, Default)]
pub struct RelayRequest {
    /// The edits that it has shown, and that the cursors of its downloads do not tell. Of very many, only some.
    pub shown: DotSet,
    /// The edits that it carries.
    pub carried: DotSet,
    /// Whether it will hand those over if it is asked.
    pub offers: bool,
    /// About how many bytes of further edits it takes.
    pub room_bytes: u32,
    /// The edits that the edge has asked for: encrypted edits, one after another.
    pub edits: Bytes,
    /// A question about the table rows under a view, or nothing. It comes without downloads.
    pub question: Bytes,
}

/// The edge's part, in a reply that answers downloads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelayReply {
    /// Whether the edge has all that the device has shown or staged.
    pub coverage: Coverage,
    /// Those of the carried edits that are on every edge, so that the device may drop them.
    pub settled: DotSet,
    /// More to carry: encrypted edits, one after another.
    pub edits: Bytes,
    /// There are more than the device had room for.
    pub has_more: bool,
    /// What is unsettled and was not given, if there is any.
    pub overflow: Option<Overflow>,
    /// The answer to the request's question, or nothing.
    pub answer: Bytes,
}

/// How an edge's edits compare with a device's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Coverage {
    /// The edge has all of the device's.
    #[default]
    Whole,
    /// It lacks these edits or SQL files, which the device offers. It answers no download until it has them.
    Wants(DotSet),
    /// It lacks some that it cannot get from the device, which so is not current here.
    Lacking,
}

/// One edit, which only an edge can read or make.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncryptedEdit<'a> {
    /// They say no more than a cursor does.
    pub dots: DotSet,
    tag: [u8; 16],
    ciphertext: &'a [u8],
}

/// The keys of the edits that devices relay. The first encrypts, and
/// any opens. With none, an edge gives devices neither, and takes neither.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct RelayKeys(Vec<[u8; 32]>);

impl RelayRequest {
    /// The most that a device carries, and so hands over in one request.
    pub const EDITS_BYTES_MAX: usize = 1 << 20;

    /// Whether the device takes part in the relay. One that does not has no use for an answer from
    /// an edge that lacks its edits or its SQL file.
    pub fn takes_part(&self) -> bool {
        self.room_bytes > 0
    }

    /// Takes few edits at a time, as a download [may](crate::download::Request::shrink) take few rows.
    pub fn shrink(&mut self) {
        self.room_bytes = self.room_bytes.min(32 << 10);
    }
}

impl<'a> EncryptedEdit<'a> {
    /// At most how much longer than its plaintext the one with these `dots` is.
    pub fn overhead_bytes(dots: &DotSet) -> usize {
        wire::size(&(dots, [0_u8; 16], RelayRequest::EDITS_BYTES_MAX))
    }

    /// The edits in `bytes`, each with its encoding, up to the first that does not decode.
    pub fn split(mut bytes: &'a [u8]) -> impl Iterator<Item = (Self, &'a [u8])> {
        std::iter::from_fn(move || {
            let (edit, rest) = postcard::take_from_bytes(bytes).ok()?;
            let encoding = &bytes[..bytes.len() - rest.len()];
            bytes = rest;
            Some((edit, encoding))
        })
    }
}

impl RelayKeys {
    /// From secrets that all edges share, and no device has.
    pub fn new<'a>(secrets: impl IntoIterator<Item = &'a str>) -> Self {
        let key = |secret: &str| blake3::derive_key("Driftwood relayed edits", secret.as_bytes());
        Self(secrets.into_iter().map(key).collect())
    }

    /// Encodes an [`EncryptedEdit`]. It opens only under the same
    /// [`restoration`](crate::Charter::restoration).
    ///
    /// The core has no randomness, so the tag is a keyed hash of the plaintext, and the cipher's key
    /// is a keyed hash of the tag. That is the construction known as a synthetic IV.
    pub(crate) fn encrypt(&self, restoration: u64, dots: &DotSet, plain: &[u8]) -> Option<Bytes> {
        let key = self.0.first()?;
        let (tag, mut ciphertext) = (tag(key, restoration, plain), plain.to_vec());
        apply_keystream(&cipher_key(key, &tag), 0, &mut ciphertext);
        let edit = EncryptedEdit { dots: dots.clone(), tag, ciphertext: &ciphertext };
        Some(postcard::to_stdvec(&edit).expect("a sealed edit serializes").into())
    }

    /// Names the key that encrypts, under this `restoration`.
    pub(crate) fn id(&self, restoration: u64) -> Option<u64> {
        Some(u64::from_le_bytes(*tag(self.0.first()?, restoration, &[]).first_chunk()?))
    }

    /// What was encrypted. It does not vouch for the edit's `dots`.
    pub(crate) fn open(&self, restoration: u64, edit: &EncryptedEdit) -> Option<Vec<u8>> {
        self.0.iter().find_map(|key| {
            let mut plain = edit.ciphertext.to_vec();
            apply_keystream(&cipher_key(key, &edit.tag), 0, &mut plain);
            // Hashes of this type compare in constant time.
            let is_genuine =
                blake3::hash(&tag(key, restoration, &plain)) == blake3::hash(&edit.tag);
            is_genuine.then_some(plain)
        })
    }
}

fn tag(key: &[u8; 32], restoration: u64, plain: &[u8]) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new_keyed(key);
    hasher.update(b"tag").update(&restoration.to_le_bytes()).update(plain);
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn cipher_key(key: &[u8; 32], tag: &[u8; 16]) -> [u8; 32] {
    blake3::Hasher::new_keyed(key).update(b"key").update(tag).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_encrypted_edit_opens_only_unaltered_under_its_key_and_its_restoration() {
        let plain = b"the terms of a contract";
        let encrypted = RelayKeys::new(["old"]).encrypt(1, &DotSet::new(), plain).unwrap();
        let open = |secrets: &[&str], restoration, bytes: &[u8]| {
            let (edit, _) = EncryptedEdit::split(bytes).next()?;
            RelayKeys::new(secrets.iter().copied()).open(restoration, &edit)
        };
        assert!(!encrypted.windows(5).any(|window| window == b"terms"));
        assert_eq!(open(&["new", "old"], 1, &encrypted).unwrap(), plain);
        assert_eq!(open(&["new"], 1, &encrypted), None);
        assert_eq!(open(&["old"], 2, &encrypted), None);
        for bit in 0..8 * encrypted.len() {
            let mut altered = encrypted.to_vec();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(open(&["old"], 1, &altered), None, "bit {bit}");
        }
    }
}
