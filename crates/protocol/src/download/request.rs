//! What a device asks for. Every part of it means the same at every edge.

use std::cmp::Reverse;

use driftwood_flow::{Edition, RelationId};
use driftwood_lattice::{Actor, Dot, DotSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::slice::SliceCursor;
use crate::{stored, wire};

/// A request for one piece of a relation. A [`DownloadState`](super::DownloadState) makes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The view or variable.
    pub relation: RelationId,
    #[serde(with = "postcard::fixint::le")]
    pub(super) form: u32,
    pub(super) cursor: Cursor<Told>,
    /// The device has large values from another edition, and will ask for any that it lacks.
    pub(super) has_values: bool,
    pub(super) resume: Resume,
    pub(super) wanted: Wanted,
    /// About how large the piece may be.
    pub(super) piece_bytes: u32,
    /// Present if the view is sliced. It follows from the rows that a device has, so it is not stored.
    #[serde(skip)]
    pub slice: Option<SliceCursor>,
    /// The size of the device's [spare values](super::spares). It is only a hint, which is added as the request is sent.
    #[serde(skip)]
    pub spare_bytes: u32,
    /// The device has later records from this step on, so the piece may end there.
    #[serde(skip)]
    pub until_step: Option<u16>,
}

impl Request {
    /// The usual size of a piece: a few seconds of a poor connection.
    pub const PIECE_BYTES: u32 = 2 << 20;
    /// No edge builds a piece much larger than this, whatever is asked.
    pub const PIECE_BYTES_MAX: u32 = 8 << 20;

    /// Asks for a piece of 64 KB in place of the usual 2 MB, and so on. A download state whose
    /// pieces have grown to the largest is left alone: the relation changes so fast that only those
    /// may end it.
    pub fn shrink(&mut self) {
        if self.piece_bytes < Self::PIECE_BYTES_MAX {
            self.piece_bytes /= 32;
        }
    }

    /// A frontier of more bytes than this, or than a piece, is told by its digest if that will do.
    const FRONTIER_BYTES_MAX: u32 = 512;

    /// The most bytes of frontiers that a sync's request tells. Abandoned stamps can make one longer.
    pub(crate) const TOLD_BYTES_MAX: usize = 448 << 10;

    /// The edition that is asked for.
    pub fn edition(&self) -> Edition {
        Edition { relation: self.relation, form: self.form }
    }

    /// Whether it asks only for what follows from its cursor.
    pub(super) fn is_plain(&self) -> bool {
        !self.has_values && self.wanted.0.is_empty() && self.end().is_none()
    }

    /// [`Self::until_step`], unless the round has passed it.
    pub(super) fn end(&self) -> Option<u16> {
        self.until_step.filter(|&step| self.resume < Resume::Records(step))
    }

    /// The same from `resume` and without large values, for an edge that has another edition.
    pub(super) fn for_removals(&self, resume: Resume) -> Self {
        Self {
            resume,
            has_values: true,
            wanted: Wanted::default(),
            until_step: None,
            ..self.clone()
        }
    }

    /// The first request of a round.
    pub(super) fn first(
        Edition { relation, form }: Edition,
        cursor: Cursor,
        piece_bytes: u32,
    ) -> Self {
        let Cursor { frontier, position, bounds } = cursor;
        let is_long = wire::size(&frontier) > piece_bytes.min(Self::FRONTIER_BYTES_MAX) as usize;
        let frontier = if is_long && position.is_some() {
            Told::Digest(digest(&frontier))
        } else {
            Told::Whole(abridge(frontier, Self::TOLD_BYTES_MAX))
        };
        let cursor = Cursor { frontier, position, bounds };
        Self {
            relation,
            form,
            cursor,
            has_values: false,
            resume: Resume::Start,
            wanted: Wanted::default(),
            piece_bytes,
            slice: None,
            spare_bytes: 0,
            until_step: None,
        }
    }
}

/// A frontier, as a request tells it. It grows with the number of edges that have ever edited.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Told {
    /// All of it, or as much as [fits](abridge).
    Whole(DotSet),
    /// Enough for the edge that had it, and for any other that remembers having the same.
    Digest([u8; 8]),
}

/// As many of `dots` as fit in `bytes_max`: each actor's latest, which an edge is likeliest to lack,
/// and then the longest runs.
///
/// A device that tells only part of its frontier is sent some of what it has already. It still shows
/// a download only if that covers all that it has shown, which it checks itself.
pub(crate) fn abridge(dots: DotSet, bytes_max: usize) -> DotSet {
    if wire::size(&dots) <= bytes_max {
        return dots;
    }
    let mut runs = Vec::from_iter(dots.runs());
    runs.sort_by_cached_key(|it| Reverse((it.last == dots.last_seq(it.actor), it.last - it.first)));
    let mut part = dots;
    while wire::size(&part) > bytes_max {
        runs.truncate(runs.len() * 3 / 4);
        part = runs.iter().copied().collect();
    }
    part
}

pub(super) fn digest(frontier: &DotSet) -> [u8; 8] {
    xxh3_64(&stored::encode(frontier)).to_le_bytes()
}

/// How much of a relation a device has. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor<Frontier = DotSet> {
    /// The device has every dot that these edits remove, and every derivation that rests on them
    /// alone. It is what one edge had seen, or an intersection of such, *never a union*: nobody
    /// has joined a row that only one edge saw with a row that only the other saw.
    pub(super) frontier: Frontier,
    /// When an edge had exactly that frontier: a shortcut at that edge.
    pub(super) position: Option<Position>,
    /// The digest of a set of bounds that the device has: a shortcut at any edge.
    pub(super) bounds: Option<[u8; 8]>,
}

impl Cursor {
    /// The edits whose effects the device has.
    pub fn frontier(&self) -> &DotSet {
        &self.frontier
    }
}

/// A moment in one run of one edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    #[serde(with = "postcard::fixint::le")]
    pub run: u64,
    pub tick: u64,
}

/// Where in a round a piece starts. A round has the removed dots, then the large values bucket by
/// bucket, then the other records likewise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Resume {
    Start,
    RemovedDots(Dot),
    Records(u16),
}

/// Names of large values: each actor once, then the gaps between its dots, mostly a byte each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Wanted(pub Vec<(Actor, Vec<u64>)>);

impl Wanted {
    /// The most names that one request asks for.
    pub const NAMES_MAX: usize = 16_384;

    /// The first of `names`, which are sorted.
    pub fn new(names: &[Dot]) -> Self {
        let names = &names[..names.len().min(Self::NAMES_MAX)];
        let pack = |names: &[Dot]| {
            let gaps = names.windows(2).map(|pair| pair[1].seq - pair[0].seq);
            (names[0].actor, [names[0].seq].into_iter().chain(gaps).collect())
        };
        Self(names.chunk_by(|a, b| a.actor == b.actor).map(pack).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = Dot> + '_ {
        let names = self.0.iter().flat_map(|(actor, gaps)| {
            gaps.iter().scan(0_u64, |seq, &gap| {
                *seq = seq.wrapping_add(gap);
                Some(Dot { actor: *actor, seq: *seq })
            })
        });
        names.take(Self::NAMES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SyncRequest;

    /// Each abandoned stamp leaves a gap, and a new edge knows no digest of the frontier.
    #[test]
    fn a_cursor_fits_in_a_sync_after_half_a_million_abandoned_stamps() {
        let decode = |gaps: u64| {
            let frontier = (1..gaps).map(|it| Dot { actor: Actor(1), seq: 2 * it }).collect();
            let edition = Edition { relation: RelationId(1), form: 0 };
            let cursor = Cursor { frontier, ..Cursor::default() };
            let downloads = vec![Request::first(edition, cursor, Request::PIECE_BYTES)];
            let (version, uploads, unreflected, check, takes_packs, relay) = Default::default();
            SyncRequest::decode(
                &SyncRequest {
                    sdk: Default::default(),
                    version,
                    uploads,
                    downloads,
                    unreflected,
                    check,
                    takes_packs,
                    relay,
                    saved_under: None,
                }
                .encode(),
            )
        };
        assert!(decode(400_000).is_ok());
        assert!(decode(600_000).is_ok(), "the request is refused");
    }
}
