//! Who an edge is, on disk.
//!
//! A reused dot or stamp makes a new write vanish, and a machine that was restored together with its
//! witness cannot tell that it has used some. So each process writes under names of its own. If the
//! witness does not vouch for the disk, the edge also begins a new *disk incarnation*, and has to catch up.
//!
//! Cost: nothing for a process that stamps no write. Otherwise, for good, one run of dots for each table that
//! it edits, and one mark for each ledger that it adds to.

use std::collections::BTreeMap;

use driftwood_flow::Author;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Edge;
use crate::{
    Charter, EdgeId, LedgerId, Mark, OpenError, Start, Storage, WriterId, storage::Space, stored,
};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    pub seat: EdgeId,
    /// Of the machine in the seat. A disk from an earlier one is an old disk, whatever its witness.
    pub tenure: u64,
    disk_incarnation: u128,
    pub author: Author,
    pub stream: Stream,
    /// The id under which this process writes. Until its first write, `author` and `stream` are an earlier one's.
    #[serde(skip)]
    process: u128,
    /// The writers that this run has used for other ledgers.
    #[serde(skip)]
    resting: BTreeMap<LedgerId, Stream>,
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
}

impl Identity {
    /// Tells the inserts of its next stamp into device tables from like ones of the same moment.
    pub fn inserter(&self) -> u32 {
        xxh3_64(&stored::encode(&(self.seat, self.process, &self.author))) as u32
    }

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
            stream: Stream { number: 0, home: LedgerId(0), mark: Mark::default() },
            process: start.entropy,
            resting: BTreeMap::new(),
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
            Some(stored) if start.vouched && stored.tenure == fresh.tenure => {
                Ok((Self { process: start.entropy, ..stored }, true))
            }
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

    /// Must come before each write is stamped.
    pub fn take_own_names(&mut self) {
        if self.author.id() != self.process {
            self.author = Author::new(self.process);
            // The lower half leaves room to count on.
            self.writers = xxh3_64(&self.process.to_le_bytes()) >> 1;
            self.stream = Stream { number: self.writers, mark: Mark::default(), ..self.stream };
            self.resting.clear();
        }
    }

    /// The writer of the next updates that this edge stamps for `home`. A sequence lives in one ledger.
    ///
    /// Prepared writes are in it too. One that is never committed leaves a gap, which blocks nothing.
    pub fn stream_to(&mut self, home: LedgerId) -> WriterId {
        if self.stream.home != home {
            let next = self.resting.remove(&home).unwrap_or_else(|| {
                self.writers += 1;
                Stream { number: self.writers, home, mark: Mark::default() }
            });
            let last = std::mem::replace(&mut self.stream, next);
            self.resting.insert(last.home, last);
        }
        WriterId::of_edge(self.disk_incarnation, self.stream.number)
    }

    /// Whether this run stamps updates as `writer`.
    pub fn writes_as(&self, writer: WriterId) -> bool {
        let mut streams = self.resting.values().chain([&self.stream]);
        streams.any(|it| WriterId::of_edge(self.disk_incarnation, it.number) == writer)
    }
}

impl Edge {
    /// Lets a process that opens its edge again, as after a failed commit, go on under the same names.
    /// `id` must be random, and never stored. Call it before the first request, and then [`Self::resume_author`].
    pub fn set_process(&mut self, id: u128) {
        // A disk that was not vouched for may have lost count of this very process's names.
        self.identity.process = id ^ self.identity.disk_incarnation;
    }

    /// What mints the dots of its clients' edits. Those of prepared writes are not on its disk.
    pub fn author(&self) -> &Author {
        &self.identity.author
    }

    /// Goes on from the [`Self::author`] of the last edge that this process had open.
    pub fn resume_author(&mut self, author: &Author) {
        if author.id() == self.identity.process {
            self.identity.take_own_names();
            self.identity.author = author.clone();
        }
    }
}
