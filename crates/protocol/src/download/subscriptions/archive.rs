//! One relation on a device's disk: the pieces as they came, in order, and a head that says how many
//! of them are applied. The rest are staged.
//!
//! A sync writes only its own pieces and the head. When the pieces have grown by a third, they are
//! replaced by a snapshot, so each byte received is written about five times in all.

use std::ops::Range;

use driftwood_flow::RelationId;
use serde::{Deserialize, Serialize};

use super::source;
use crate::{
    OpenError, Storage,
    download::{Course, Cursor, DownloadError, Piece, Request},
    storage::Space,
};

const HEADS: &[u8] = &[0];
const PIECES: &[u8] = &[1];

/// A piece is stored in parts of this size, because a store copies each value several times.
const PART_BYTES: usize = 64 << 10;

/// What a piece costs to keep and to read, beyond its bytes.
const PIECE_OVERHEAD_BYTES: u64 = 256;
/// A small relation may grow by this much more before its snapshot.
const SLACK_BYTES: u64 = 16 << 10;

/// The head, but for the course.
#[derive(Serialize, Deserialize)]
pub(super) struct Archive {
    relation: RelationId,
    applied: Extent,
    staged: Extent,
    /// The size of the first download, or of the last snapshot.
    compact_bytes: u64,
    /// While the staged pieces are of another edition: the cursor of the applied ones.
    pub left_at: Option<Cursor>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Extent {
    pieces: u32,
    bytes: u64,
}

impl Archive {
    pub fn new(relation: RelationId) -> Self {
        Self {
            relation,
            applied: Extent::default(),
            staged: Extent::default(),
            compact_bytes: 0,
            left_at: None,
        }
    }

    /// Every head on `disk`.
    pub fn list(disk: &mut dyn Storage) -> Result<Vec<(Self, Course)>, OpenError> {
        let mut heads = Vec::new();
        disk.scan(&Space::Views.key(&[HEADS]), &mut |_, head| {
            heads.push(postcard::from_bytes(head))
        });
        let whole =
            |(archive, course): &(Self, Course)| course.request().relation == archive.relation;
        let heads = heads.into_iter().map(|head| head.ok().filter(whole));
        heads.collect::<Option<_>>().ok_or(OpenError::Damaged("view"))
    }

    /// Writes the head. Call it after any change, in the same transaction.
    pub fn save(&self, disk: &mut dyn Storage, course: &Course) {
        let head = postcard::to_stdvec(&(self, course)).expect("a head serializes");
        disk.put(&self.head_key(), &head);
    }

    /// The numbers of the applied pieces.
    pub fn applied(&self) -> Range<u32> {
        0..self.applied.pieces
    }

    /// The numbers of the staged pieces.
    pub fn staged(&self) -> Range<u32> {
        self.applied.pieces..self.applied.pieces.saturating_add(self.staged.pieces)
    }

    /// Visits the pieces with these numbers, in order.
    pub fn read(
        &self,
        disk: &mut dyn Storage,
        numbers: Range<u32>,
        mut visit: impl FnMut(&Piece<'_>) -> Result<(), DownloadError>,
    ) -> Result<(), DownloadError> {
        let mut record = Vec::new();
        for number in numbers {
            record.clear();
            disk.scan(&self.key(number), &mut |_, part| record.extend_from_slice(part));
            let (request, bytes): (Request, _) =
                postcard::take_from_bytes(&record).map_err(|_| DownloadError::Malformed)?;
            visit(&Piece::decode(&request, bytes)?)?;
        }
        Ok(())
    }

    /// Adds the answer to `request`.
    pub fn stage(&mut self, disk: &mut dyn Storage, request: &Request, piece: &[u8]) {
        let request = postcard::to_stdvec(request).expect("a request serializes");
        let (key, mut parts) = (self.key(self.staged().end), piece.chunks(PART_BYTES));
        disk.put(&key, &[&request, parts.next().unwrap_or_default()].concat());
        for (place, part) in (1_u32..).zip(parts) {
            disk.put(&[&key[..], &place.to_be_bytes()].concat(), part);
        }
        self.staged.pieces += 1;
        self.staged.bytes += (request.len() + piece.len()) as u64 + PIECE_OVERHEAD_BYTES;
    }

    /// Removes the staged pieces.
    pub fn unstage(&mut self, disk: &mut dyn Storage) {
        self.staged().for_each(|number| disk.delete_prefix(&self.key(number)));
        self.staged = Extent::default();
    }

    /// Counts the staged pieces as applied.
    pub fn apply(&mut self) {
        let staged = std::mem::take(&mut self.staged);
        if self.applied.pieces == 0 {
            self.compact_bytes = staged.bytes;
        }
        self.applied.pieces += staged.pieces;
        self.applied.bytes += staged.bytes;
    }

    /// Whether a snapshot is better than applying the staged pieces and then `last`.
    pub fn would_bloat(&self, last: &[u8]) -> bool {
        let bytes = self.applied.bytes.saturating_add(self.staged.bytes + last.len() as u64);
        let growth = bytes.saturating_sub(self.compact_bytes);
        self.applied.pieces > 0 && growth > self.compact_bytes / 3 + SLACK_BYTES
    }

    /// Removes every piece.
    pub fn clear(&mut self, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Views.key(&[PIECES, &self.relation.0.to_be_bytes()]));
        *self = Self::new(self.relation);
    }

    /// Removes every piece, and the head.
    pub fn erase(mut self, disk: &mut dyn Storage) {
        self.clear(disk);
        disk.delete(&self.head_key());
        source::erase(disk, self.relation);
    }

    pub fn relation(&self) -> RelationId {
        self.relation
    }

    fn head_key(&self) -> Vec<u8> {
        Space::Views.key(&[HEADS, &self.relation.0.to_be_bytes()])
    }

    fn key(&self, number: u32) -> Vec<u8> {
        Space::Views.key(&[PIECES, &self.relation.0.to_be_bytes(), &number.to_be_bytes()])
    }
}
