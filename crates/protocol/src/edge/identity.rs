//! Who an edge is, on disk.
//!
//! A reused dot or stamp makes a new write vanish. So an edge's names outlive a start only if the
//! witness vouches for the disk; otherwise it begins a new *disk incarnation*, and has to catch up.

use std::collections::{BTreeMap, VecDeque};

use driftwood_flow::Author;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Charter, EdgeId, LedgerId, Mark, OpenError, Start, Storage, WriterId, storage::Space, stored,
};

/// A run prepares at most so many writes under one writer, which bounds the gaps that it leaves there.
const PREPARED_MAX: u32 = 4096;
const ENDED_MAX: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    pub seat: EdgeId,
    /// Of the machine in the seat. A disk from an earlier one is an old disk, whatever its witness.
    pub tenure: u64,
    disk_incarnation: u128,
    pub author: Author,
    pub stream: Stream,
    /// The writers that this run has used for other ledgers.
    #[serde(skip)]
    resting: BTreeMap<LedgerId, Stream>,
    /// The last writers that it has ended, whose lone batches may still be merged.
    #[serde(skip)]
    ended: VecDeque<WriterId>,
    writers: u64,
    /// Kept on disk, so that a start in the middle of catching up does not end it.
    pub catching_up: bool,
    /// It has heard from every other elector since its disk came into doubt.
    pub may_vote: bool,
    /// Its disk was sound in the tenure just before, and came here with its witness.
    #[serde(skip)]
    pub has_only_moved: bool,
}

/// The edge's own writer: its number, its ledger, and how far it has come.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Stream {
    number: u64,
    pub home: LedgerId,
    pub mark: Mark,
    /// How many writes this run has prepared in it.
    #[serde(skip)]
    prepared: u32,
}

impl Identity {
    /// Also says whether the disk incarnation carries on.
    pub fn open(
        charter: &Charter,
        seat: EdgeId,
        start: Start,
        disk: &mut dyn Storage,
    ) -> Result<(Self, bool), OpenError> {
        let fresh = Self {
            seat,
            tenure: charter.roster.tenure(seat),
            disk_incarnation: start.entropy,
            author: Author::new(start.entropy),
            stream: Stream { number: 0, home: LedgerId(0), mark: Mark::default(), prepared: 0 },
            resting: BTreeMap::new(),
            ended: VecDeque::new(),
            writers: 0,
            // Even if the charter says that it is alone: the charter may be as old as the disk.
            catching_up: true,
            may_vote: false,
            has_only_moved: false,
        };
        let stored = disk.get(&Space::Edge.key(&[])).map(|record| stored::decode::<Self>(&record));
        match stored.transpose().map_err(|_| OpenError::Damaged("identity"))? {
            _ if charter.layout.stage(seat).is_none() => Err(OpenError::NoSuchSeat(seat)),
            Some(stored) if stored.seat != seat => Err(OpenError::Foreign("edge")),
            Some(stored) if start.vouched && stored.tenure == fresh.tenure => Ok((stored, true)),
            stored => {
                fresh.save(disk);
                let is_last =
                    |it: Self| !it.catching_up && charter.roster.is_successor(seat, it.tenure);
                let has_only_moved = start.vouched && stored.is_some_and(is_last);
                Ok((Self { has_only_moved, ..fresh }, false))
            }
        }
    }

    pub fn save(&self, disk: &mut dyn Storage) {
        disk.put(&Space::Edge.key(&[]), &stored::encode(self));
    }

    pub fn disk_incarnation(&self) -> u64 {
        xxh3_64(&self.disk_incarnation.to_le_bytes())
    }

    /// The writer of the next updates that this edge stamps for `home`. A sequence lives in one ledger.
    ///
    /// Prepared writes are in it too. One that is never committed leaves a gap, which blocks nothing.
    pub fn stream_to(&mut self, home: LedgerId) -> WriterId {
        if self.stream.home != home {
            let next = self.resting.remove(&home).unwrap_or_else(|| {
                self.writers += 1;
                Stream { number: self.writers, home, mark: Mark::default(), prepared: 0 }
            });
            let last = std::mem::replace(&mut self.stream, next);
            self.resting.insert(last.home, last);
        }
        WriterId::of_edge(self.disk_incarnation, self.stream.number)
    }

    /// Must come before a write for `home` is prepared. Keepers hold all the gaps of a writer in
    /// memory while it writes, so a long sequence is ended, and its gaps stay on their disks.
    pub fn end_long_stream(&mut self, home: LedgerId) {
        let writer = self.stream_to(home);
        if self.stream.prepared == PREPARED_MAX {
            self.writers += 1;
            self.stream = Stream { number: self.writers, home, mark: Mark::default(), prepared: 0 };
            self.ended.push_front(writer);
            self.ended.truncate(ENDED_MAX);
        }
        self.stream.prepared += 1;
    }

    /// Whether this run stamps updates as `writer`, or did until lately.
    pub fn writes_as(&self, writer: WriterId) -> bool {
        let mut streams = self.resting.values().chain([&self.stream]);
        self.ended.contains(&writer)
            || streams.any(|it| WriterId::of_edge(self.disk_incarnation, it.number) == writer)
    }
}
