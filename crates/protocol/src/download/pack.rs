//! Packs: the bulk of a large download, encrypted once, for any HTTP cache to keep.
//!
//! An edge may answer a request with a [`Manifest`] and a *tail*, in place of a piece. The manifest
//! names the *parts* of a pack, which are the pieces of a round as they were a little earlier. The tail
//! is the round after that. So a [`DownloadState`](super::DownloadState) treats both like any other
//! pieces, and a download that is cut goes on from the same step with another pack, or with none.
//!
//! Invariant: no byte of a part is used unless its hash is the one that an edge has told.

use std::{collections::VecDeque, fmt, ops::Range, str::FromStr};

use bytes::Bytes;
use chacha20::{
    ChaCha20,
    cipher::{KeyIvInit, StreamCipher},
};
use driftwood_flow::RelationId;
use driftwood_lattice::DotSet;
use driftwood_wire::{Limits, device::PackManifest};
use prost::Message;
use serde::{Deserialize, Serialize};

use super::{
    DownloadError, Request,
    format::{Codebook, Header, Seen, Writer, expand_part},
    request::{Position, Resume},
};
use crate::wire::{self, Wire, WireError};

/// A shell keeps at least the newest this many bytes of packs. The core names only those in the newer
/// half, so a device that has been told of one has time to fetch it.
pub const PACKS_KEPT_BYTES: u64 = 192 << 20;

/// The name of a pack. It follows from the content, and cannot be guessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId(pub [u8; 16]);

/// When an edge makes packs, and how it cuts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackSizes {
    /// About how large a part is. A device that is killed fetches a part or two again.
    pub part_bytes: usize,
    /// A smaller download goes in the reply, which saves it a request.
    pub least_bytes: usize,
    /// The fewest dots between two checkpoints. An edit has a few dots.
    pub checkpoint_edits: u64,
}

impl Default for PackSizes {
    fn default() -> Self {
        Self { part_bytes: 64 << 10, least_bytes: 128 << 10, checkpoint_edits: 128 }
    }
}

/// What a device needs in order to fetch and read a pack.
#[derive(Clone, Debug)]
pub(super) struct Manifest {
    pub id: PackId,
    pub key: [u8; 32],
    /// The edits that the pack has beyond the request's frontier.
    pub also: DotSet,
    /// When the pack was made, and the digest of the bounds then.
    pub position: Position,
    pub bounds: [u8; 8],
    /// Where the first of `parts` begins.
    pub offset: u64,
    /// From the first that the device needs to the last of the pack.
    pub parts: VecDeque<PartName>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PartName {
    pub hash: [u8; 16],
    pub bytes: u32,
    /// The step at which the next part begins. The last has none.
    pub next_step: Option<u16>,
}

/// A pack that is still to be fetched, and its tail.
#[derive(Clone, Debug)]
pub struct Fetch {
    relation: RelationId,
    manifest: Manifest,
    tail: Bytes,
}

impl Fetch {
    /// Reads an edge's answer to a request. `None` if it is an ordinary piece.
    pub fn parse(answer: &Bytes) -> Result<Option<Self>, DownloadError> {
        let Ok(((relation, Seen::Packed), rest)) = postcard::take_from_bytes(answer) else {
            return Ok(None);
        };
        let (manifest, tail) =
            Manifest::decode(answer.slice_ref(rest)).or(Err(DownloadError::Malformed))?;
        let Manifest { parts, offset, .. } = &manifest;
        let is_sized = |part: &PartName| (1..=Request::PIECE_BYTES_MAX).contains(&part.bytes);
        let ends_last = parts.iter().position(|part| part.next_step.is_none()).map(|at| at + 1);
        if ends_last != Some(parts.len())
            || !parts.iter().all(is_sized)
            || *offset > u32::MAX.into()
        {
            return Err(DownloadError::Malformed);
        }
        Ok(Some(Self { relation, manifest, tail }))
    }

    /// The pack.
    pub fn id(&self) -> PackId {
        self.manifest.id
    }

    /// The bytes of the pack that are still needed. They run to its end.
    pub fn range(&self) -> Range<u64> {
        let Manifest { offset, parts, .. } = &self.manifest;
        *offset..offset + parts.iter().map(|part| u64::from(part.bytes)).sum::<u64>()
    }

    /// The length of the next part. `None` once all have been opened.
    pub fn part_bytes(&self) -> Option<usize> {
        self.manifest.parts.front().map(|part| part.bytes as usize)
    }

    /// The hash of the next part.
    pub fn part_hash(&self) -> Option<[u8; 16]> {
        self.manifest.parts.front().map(|part| part.hash)
    }

    /// What the parts are encrypted with.
    pub fn key(&self) -> [u8; 32] {
        self.manifest.key
    }

    /// Checks and decrypts the next part. Gives a piece that answers the download state's request.
    pub fn open(&mut self, part: &[u8]) -> Result<Bytes, DownloadError> {
        let (part, mut piece) =
            (self.decrypt(part)?, self.header(self.manifest.parts[0].next_step));
        expand_part(&part, &mut piece)?;
        self.skip();
        Ok(piece.into())
    }

    /// Checks and decrypts the next part, but neither reads it nor moves past it.
    pub fn decrypt(&self, part: &[u8]) -> Result<Vec<u8>, DownloadError> {
        if self.part_hash() != Some(hash(part)) {
            return Err(DownloadError::WrongPart);
        }
        let mut plain = part.to_vec();
        apply_keystream(&self.manifest.key, self.manifest.offset, &mut plain);
        Ok(plain)
    }

    /// Moves past the next part. Gives the step at which the one after it begins, if there is one.
    ///
    /// # Panics
    /// If all parts have been opened.
    pub fn skip(&mut self) -> Option<u16> {
        let part = self.manifest.parts.pop_front().expect("a part is left");
        self.manifest.offset += u64::from(part.bytes);
        part.next_step
    }

    /// One piece for all the parts before `next_step`, without their records, for a caller that has those already.
    pub fn skipped(&self, next_step: Option<u16>) -> Bytes {
        let body = Writer::default().finish_without_header(&Codebook::default());
        [self.header(next_step), body].concat().into()
    }

    /// After the last part: a piece that answers `request`, which is the download state's. `None`
    /// if some parts came from another pack, so that only an edge can tell what the device lacks.
    pub fn tail(self, request: &Request) -> Option<Bytes> {
        let fits = request.cursor.position == Some(self.manifest.position)
            && request.resume == Resume::Start;
        (fits && self.manifest.parts.is_empty()).then_some(self.tail)
    }

    /// The tail as it was sent, whichever request it answers.
    pub fn tail_bytes(&self) -> &[u8] {
        &self.tail
    }

    /// The header that an edge would have put before the part that ends at `next_step`.
    fn header(&self, next_step: Option<u16>) -> Vec<u8> {
        let Manifest { also, position, bounds, .. } = &self.manifest;
        let header = Header {
            position: Some(*position),
            bounds: Some(*bounds),
            resume: next_step.map(Resume::Records),
            ..Header::bare(self.relation, Seen::FromPack(also.clone()))
        };
        postcard::to_stdvec(&header).expect("a header serializes")
    }
}

impl Manifest {
    /// The same without the parts that end by `step`.
    pub fn rest_from(&self, step: u16) -> Self {
        let mut rest = self.clone();
        let is_had = |part: &mut PartName| part.next_step.is_some_and(|next| next <= step);
        while let Some(part) = rest.parts.pop_front_if(is_had) {
            rest.offset += u64::from(part.bytes);
        }
        rest
    }

    /// The last field of its message, which is most of it, and which many devices get alike.
    pub fn encode_parts(&self) -> Vec<u8> {
        let parts = self.parts.iter().map(PartName::to_wire).collect();
        PackManifest { parts, ..PackManifest::default() }.encode_to_vec()
    }

    /// The start of an answer to a device that has `known`. The tail follows.
    pub fn encode(&self, relation: RelationId, known: &DotSet, encoded_parts: &[u8]) -> Bytes {
        let head = Self { also: self.also.difference(known), parts: VecDeque::new(), ..*self };
        let head = head.to_wire().encode_to_vec();
        // A length in postcard is the same varint as in Protocol Buffers.
        let start = (relation, Seen::Packed, head.len() + encoded_parts.len());
        [&postcard::to_stdvec(&start).expect("it serializes"), &head, encoded_parts].concat().into()
    }

    /// Reads what follows [`Seen::Packed`]: the manifest, and the tail.
    fn decode(bytes: Bytes) -> Result<(Self, Bytes), WireError> {
        // A round has fewer steps than this, and each part ends at another.
        let limits = Limits { messages: 1 << 17, number_bytes: usize::MAX };
        let (manifest, tail) = wire::decode_delimited(bytes, limits)?;
        Ok((Self::from_wire(manifest)?, tail))
    }
}

pub(super) fn hash(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Encrypts or decrypts the part at `offset`. No two packs share a key unless they are equal, so the
/// offset will do as the nonce.
pub(crate) fn apply_keystream(key: &[u8; 32], offset: u64, part: &mut [u8]) {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    ChaCha20::new(&(*key).into(), &nonce.into()).apply_keystream(part);
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl FromStr for PackId {
    type Err = DownloadError;

    fn from_str(text: &str) -> Result<Self, DownloadError> {
        let is_hex =
            text.len() == 32 && text.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
        let number = u128::from_str_radix(text, 16).ok().filter(|_| is_hex);
        number.map(|number| Self(number.to_be_bytes())).ok_or(DownloadError::Malformed)
    }
}
