//! One relation on a device's disk: a snapshot, then the pieces as they came, and a head that says
//! how many of them are applied. The rest are staged.
//!
//! A sync writes only its own pieces and the head. When all has grown by a third, the applied pieces
//! are replaced by a new snapshot, so each byte received is written at most about five times.

use std::ops::Range;

use driftwood_flow::{Edition, RelationId};
use serde::{Deserialize, Serialize};

use super::{basis::Basis, erased_levels, slice::Slice, source, withdrawn::Withdrawn};
use crate::{
    OpenError, Storage,
    download::{Cursor, DownloadError, DownloadState, Piece, Request},
    migration::old_overlay::OldOverlay,
    storage::{Space, require},
};

pub(super) const HEADS: &[u8] = &[0];
const PIECES: &[u8] = &[1];

/// A piece is stored in parts of this size, because a store copies each value several times.
const PART_BYTES: usize = 64 << 10;

/// A snapshot's pieces are numbered from here. Others are numbered from zero, and never again.
const SNAPSHOT_FIRST: u32 = 0xfff0_0000;

/// What a piece costs to keep and to read, beyond its bytes.
const PIECE_OVERHEAD_BYTES: u64 = 256;
/// A small relation may grow by this much more before its snapshot.
const SLACK_BYTES: u64 = 16 << 10;

/// The head, but for the download state.
#[derive(Serialize, Deserialize)]
pub(super) struct Archive {
    relation: RelationId,
    pub snapshot: Extent,
    /// The number of the first piece after the snapshot.
    pub first: u32,
    pub applied: Extent,
    pub staged: Extent,
    /// The size of the first download, or of the last snapshot with the download that led to it.
    pub compact_bytes: u64,
    /// While the staged pieces are to replace the applied ones: the cursor of the applied ones.
    pub left_at: Option<Cursor>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Extent {
    pieces: u32,
    pub bytes: u64,
}

impl Archive {
    pub fn new(relation: RelationId) -> Self {
        Self {
            relation,
            snapshot: Extent::default(),
            first: 0,
            applied: Extent::default(),
            staged: Extent::default(),
            compact_bytes: 0,
            left_at: None,
        }
    }

    /// Every head on `disk`.
    pub fn list(disk: &mut dyn Storage) -> Result<Vec<(Self, DownloadState)>, OpenError> {
        let mut heads = Vec::new();
        disk.scan(&Space::Views.key(&[HEADS]), &mut |_, head| heads.push(Self::decode(head)));
        let whole = |(archive, download_state): &(Self, DownloadState)| {
            download_state.request().relation == archive.relation
        };
        let heads = heads.into_iter().map(|head| head.ok().filter(whole));
        heads.collect::<Option<_>>().ok_or(OpenError::Damaged("view"))
    }

    fn decode(head: &[u8]) -> postcard::Result<(Self, DownloadState)> {
        let ((archive, mut download_state), rest) =
            postcard::take_from_bytes::<(_, DownloadState)>(head)?;
        if !rest.is_empty() {
            download_state.set_newer_part(postcard::from_bytes(rest)?);
        }
        Ok((archive, download_state))
    }

    /// Writes the head. Call it after any change, in the same transaction.
    pub fn save(&self, disk: &mut dyn Storage, download_state: &DownloadState) {
        let head = match download_state.newer_part() {
            Some(part) => postcard::to_stdvec(&(self, download_state, part)),
            None => postcard::to_stdvec(&(self, download_state)),
        };
        disk.put(&self.head_key(), &head.expect("a head serializes"));
    }

    /// The numbers of the snapshot's pieces, and of the applied ones.
    pub fn applied(&self) -> impl Iterator<Item = u32> + use<> {
        self.snapshot.numbers(SNAPSHOT_FIRST).chain(self.applied.numbers(self.first))
    }

    /// The edition of the applied pieces, if there are any.
    pub fn applied_edition(&self, disk: &mut dyn Storage) -> Option<Edition> {
        let first = self.applied.numbers(self.first).next()?;
        let (request, _): (Request, _) =
            postcard::take_from_bytes(&disk.get(&self.key(first))?).ok()?;
        Some(request.edition())
    }

    /// Whether it has no piece at all.
    pub fn is_empty(&self) -> bool {
        self.applied().chain(self.staged()).next().is_none()
    }

    /// The numbers of the staged pieces.
    pub fn staged(&self) -> Range<u32> {
        self.staged.numbers(self.applied.numbers(self.first).end)
    }

    /// Visits the pieces with these numbers, in order.
    pub fn read(
        &self,
        disk: &mut dyn Storage,
        numbers: impl Iterator<Item = u32>,
        mut visit: impl FnMut(&Piece<'_>) -> Result<(), DownloadError>,
    ) -> Result<(), DownloadError> {
        // A buffer that doubled as it went would come to twice the largest piece.
        let usual_bytes = Request::PIECE_BYTES as usize + PART_BYTES;
        let mut record = Vec::new();
        for number in numbers {
            record.clear();
            disk.scan(&self.key(number), &mut |_, part| {
                if record.len() > 4 * PART_BYTES {
                    record.reserve_exact(usual_bytes.saturating_sub(record.len()));
                }
                record.extend_from_slice(part);
            });
            let piece = postcard::take_from_bytes::<Request>(&record).ok();
            let piece = piece.and_then(|(request, bytes)| Piece::decode(&request, bytes).ok());
            visit(&require(piece, "view", disk).ok_or(DownloadError::Malformed)?)?;
        }
        Ok(())
    }

    /// Adds the answer to `request`.
    pub fn stage(&mut self, disk: &mut dyn Storage, request: &Request, piece: &[u8]) {
        let key = self.key(self.staged().end);
        self.staged.add(disk, &key, request, piece);
    }

    /// Adds a piece to the snapshot.
    pub fn add_to_snapshot(&mut self, disk: &mut dyn Storage, request: &Request, piece: &[u8]) {
        let key = self.key(self.snapshot.numbers(SNAPSHOT_FIRST).end);
        self.snapshot.add(disk, &key, request, piece);
    }

    /// Removes the snapshot and the applied pieces. The staged ones stay.
    pub fn drop_applied(&mut self, disk: &mut dyn Storage) {
        self.applied().for_each(|number| disk.delete_prefix(&self.key(number)));
        self.first = self.staged().start;
        (self.snapshot, self.applied) = Default::default();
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
            self.compact_bytes = self.snapshot.bytes.saturating_add(staged.bytes);
        }
        self.applied.pieces += staged.pieces;
        self.applied.bytes += staged.bytes;
    }

    /// Whether any download was applied after the first, or after the one that led to the snapshot.
    pub fn has_grown(&self) -> bool {
        self.snapshot.bytes.saturating_add(self.applied.bytes) > self.compact_bytes
    }

    /// Whether a snapshot is due before the staged pieces and `last` are applied.
    pub fn would_bloat(&self, last: &[u8]) -> bool {
        let extents = [self.snapshot, self.applied, self.staged].into_iter();
        let bytes = extents.fold(last.len() as u64, |sum, it| sum.saturating_add(it.bytes));
        let growth = bytes.saturating_sub(self.compact_bytes);
        self.applied.pieces > 0 && growth > self.compact_bytes / 3 + SLACK_BYTES
    }

    /// Removes every piece, and the head.
    pub fn erase(self, disk: &mut dyn Storage) {
        disk.delete_prefix(&Space::Views.key(&[PIECES, &self.relation.0.to_be_bytes()]));
        disk.delete(&self.head_key());
        source::erase(disk, self.relation);
        erased_levels::erase(disk, self.relation);
        OldOverlay::erase(disk, self.relation);
        Withdrawn::erase(disk, self.relation);
        Slice::erase(disk, self.relation);
        Basis(self.relation).erase(disk);
    }

    pub fn relation(&self) -> RelationId {
        self.relation
    }

    fn head_key(&self) -> Vec<u8> {
        Space::Views.key(&[HEADS, &self.relation.0.to_be_bytes()])
    }

    /// The key of a piece's first part.
    pub fn key(&self, number: u32) -> Vec<u8> {
        Space::Views.key(&[PIECES, &self.relation.0.to_be_bytes(), &number.to_be_bytes()])
    }
}

impl Extent {
    fn numbers(self, first: u32) -> Range<u32> {
        first..first.saturating_add(self.pieces)
    }

    fn add(&mut self, disk: &mut dyn Storage, key: &[u8], request: &Request, piece: &[u8]) {
        let request = postcard::to_stdvec(request).expect("a request serializes");
        let mut parts = piece.chunks(PART_BYTES);
        disk.put(key, &[&request, parts.next().unwrap_or_default()].concat());
        for (place, part) in (1_u32..).zip(parts) {
            disk.put(&[key, &place.to_be_bytes()].concat(), part);
        }
        self.pieces += 1;
        self.bytes += (request.len() + piece.len()) as u64 + PIECE_OVERHEAD_BYTES;
    }
}
