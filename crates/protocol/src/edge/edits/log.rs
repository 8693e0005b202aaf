//! The tables on disk: a checkpoint, and the edits since. Some older edits are kept as well, so
//! that a peer that missed a few is sent those few.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_flow::{App, Catalog};
use driftwood_lattice::{Dot, DotRun, DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::{
    encoding::decode_catalog,
    pages::{PAGE_BYTES, Section},
};
use crate::{
    OpenError, Storage,
    storage::{Space, require},
    stored,
};

pub(super) struct EditLog {
    least_bytes: usize,
    /// Each entry's size and dots, by position.
    entries: BTreeMap<u64, (usize, Box<[Dot]>)>,
    /// From the last dot of each run that can be passed on, to its first and its entry.
    by_dot: BTreeMap<Dot, (u64, u64)>,
    next: u64,
    bytes: usize,
    checkpoint_at_bytes: usize,
    /// By how much more [`Self::discount`] may raise that. So the log of small tables stays small.
    discount_bytes: usize,
    /// An entry was left for the next checkpoint to store. That stays due even if the log shrinks.
    owes_checkpoint: bool,
}

/// Where an entry came from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Origin {
    /// A client: it is on no other edge's disk until one says so.
    Client,
    Peer,
    /// Part of a peer's state less this edge's, or of many edits merged. It is not passed on.
    Difference,
}

/// Some of the edits that a peer wants.
pub(super) struct Found {
    /// Oldest first.
    pub edits: Vec<Bytes>,
    /// That of the last.
    pub position: u64,
    pub has_more: bool,
}

/// Hands over the origin and the encoding of each entry on `disk`, and says whether all of them had those.
pub(super) fn scan(disk: &mut dyn Storage, visit: &mut dyn FnMut(Origin, &[u8])) -> bool {
    let mut is_sound = true;
    disk.scan(&Space::Edits.key(&[]), &mut |_, record| {
        is_sound &= stored::decode_front::<Origin>(record)
            .map(|(origin, edit)| visit(origin, edit))
            .is_ok();
    });
    is_sound
}

fn key(position: u64) -> Vec<u8> {
    Space::Edits.key(&[&position.to_be_bytes()])
}

impl EditLog {
    /// Replays each entry, with its position and its encoding.
    pub fn open(
        app: &App,
        least_bytes: usize,
        checkpoint_bytes: usize,
        disk: &mut dyn Storage,
        mut replay: impl FnMut(u64, Origin, Catalog, &[u8]),
    ) -> Result<Self, OpenError> {
        let mut log = Self {
            least_bytes,
            entries: BTreeMap::new(),
            by_dot: BTreeMap::new(),
            next: 1,
            bytes: 0,
            checkpoint_at_bytes: 2 * least_bytes + checkpoint_bytes / 2,
            discount_bytes: checkpoint_bytes * 3 / 2,
            owes_checkpoint: false,
        };
        let mut result = Ok(());
        disk.scan(&Space::Edits.key(&[]), &mut |key, record| {
            let entry = stored::decode_front(record)
                .and_then(|(origin, bytes)| Ok((origin, decode_catalog(bytes, app)?, bytes)));
            // Positions count from 1, so one with a high byte is damage, and could wrap.
            match (key.last_chunk::<8>(), entry) {
                (Some(&position @ [0, ..]), Ok((origin, edit, bytes))) => {
                    log.next = u64::from_be_bytes(position);
                    log.discount(&edit, bytes.len());
                    replay(log.index(origin, edit.seen(), record.len()), origin, edit, bytes);
                }
                _ => result = Err(OpenError::Damaged("log of edits")),
            }
        });
        result.map(|()| log)
    }

    /// Stores an encoded edit, and returns its position.
    pub fn append(
        &mut self,
        origin: Origin,
        dots: &DotSet,
        edit: &[u8],
        disk: &mut dyn Storage,
    ) -> u64 {
        let record = [&stored::encode(&origin), edit].concat();
        let position = self.index(origin, dots, record.len());
        // Nobody is sent a difference from here, and the checkpoint stores it in this transaction.
        if origin != Origin::Difference || !self.is_checkpoint_due() {
            disk.put(&key(position), &record);
        } else {
            self.owes_checkpoint = true;
        }
        position
    }

    /// Puts off the next checkpoint for an `edit` of these `bytes` that is logged, if it is as good as a page of one.
    /// An import then writes its rows one and a half times more, and not three.
    pub fn discount(&mut self, edit: &Catalog, bytes: usize) {
        if bytes >= PAGE_BYTES / 8 && edit.predecessors().is_empty() {
            let discount_bytes = self.discount_bytes.min(bytes * 3 / 4);
            self.discount_bytes -= discount_bytes;
            self.checkpoint_at_bytes += discount_bytes;
        }
    }

    /// Stores an entry again, now that a peer has it. Returns its edit's encoding.
    pub fn confirm(position: u64, disk: &mut dyn Storage) -> Option<Bytes> {
        let edit = Self::load(position, disk)?;
        disk.put(&key(position), &[stored::encode(&Origin::Peer), edit.clone()].concat());
        Some(edit)
    }

    fn index(&mut self, origin: Origin, dots: &DotSet, bytes: usize) -> u64 {
        let position = self.next;
        let runs = Vec::from_iter(dots.runs().filter(|_| origin != Origin::Difference));
        self.by_dot.extend(runs.iter().map(|run| (run.end(), (run.first, position))));
        self.entries.insert(position, (bytes, runs.iter().map(|run| run.end()).collect()));
        self.bytes += bytes;
        self.next += 1;
        position
    }

    /// Reads an entry that the log has. `None` means damage, and that the commit will fail.
    fn load(position: u64, disk: &mut dyn Storage) -> Option<Bytes> {
        let record = Bytes::from(disk.get(&key(position)).unwrap_or_default());
        let entry = stored::decode_front::<Origin>(&record).ok();
        require(entry, "log of edits", disk).map(|(_, edit)| record.slice_ref(edit))
    }

    /// The runs that can be passed on and have some of `dots`, each with its entry's position.
    fn runs_among(&self, dots: &DotSet) -> impl Iterator<Item = (DotRun, u64)> {
        dots.runs().flat_map(|wanted| {
            let runs = self.by_dot.range(wanted.start()..).map(|(last, &(first, position))| {
                (DotRun { actor: last.actor, first, last: last.seq }, position)
            });
            runs.take_while(move |(run, _)| run.start() <= wanted.end())
        })
    }

    /// The oldest edits with any of `dots`, until they come to `enough_bytes`. `None` if the log
    /// lacks some of the dots.
    pub fn find(
        &self,
        dots: &DotSet,
        enough_bytes: usize,
        disk: &mut dyn Storage,
    ) -> Option<Found> {
        let (found, positions): (DotSet, BTreeSet<u64>) = self.runs_among(dots).unzip();
        if !found.covers(dots) {
            return None;
        }
        let (mut edits, mut bytes, mut last) = (Vec::new(), 0, 0);
        for &position in &positions {
            if bytes >= enough_bytes {
                break;
            }
            edits.push(Self::load(position, disk)?);
            (bytes, last) = (bytes + self.entries[&position].0, position);
        }
        Some(Found { has_more: edits.len() < positions.len(), edits, position: last })
    }

    /// Those of `dots`, which this edge has, that it may have had before the entry at `position`.
    pub fn before(&self, position: u64, dots: &DotSet) -> DotSet {
        let later = self.runs_among(dots).filter(|&(_, it)| it > position);
        dots.difference(&later.map(|(run, _)| run).collect())
    }

    pub fn appended_count(&self) -> u64 {
        self.next - 1
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.owes_checkpoint || self.bytes > self.checkpoint_at_bytes
    }

    /// Stores `safe`, which holds every entry but those that are `lone`, and drops the oldest.
    pub fn checkpoint(&mut self, safe: &Catalog, lone: &BTreeSet<u64>, disk: &mut dyn Storage) {
        self.owes_checkpoint = false;
        Section::UnpagedCheckpoint.erase(disk);
        let checkpoint_bytes = Section::Checkpoint.store(safe, disk);
        for position in Vec::from_iter(self.entries.keys().copied()) {
            if self.bytes > self.least_bytes && !lone.contains(&position) {
                self.remove(position, disk);
            }
        }
        self.checkpoint_at_bytes = self.bytes + self.least_bytes + checkpoint_bytes / 2;
        self.discount_bytes = checkpoint_bytes * 3 / 2;
    }

    /// The entries up to `position`, but those that are `lone`.
    pub fn shared_through(&self, position: u64, lone: &BTreeSet<u64>) -> Vec<u64> {
        self.entries.range(..=position).map(|it| *it.0).filter(|it| !lone.contains(it)).collect()
    }

    /// Drops an entry whose edit is stored elsewhere.
    pub fn remove(&mut self, position: u64, disk: &mut dyn Storage) {
        if let Some((bytes, runs)) = self.entries.remove(&position) {
            self.bytes -= bytes;
            runs.iter().for_each(|last| _ = self.by_dot.remove(last));
            disk.delete(&key(position));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStorage;

    #[test]
    fn a_difference_that_was_left_to_the_checkpoint_keeps_that_due_though_the_log_shrinks() {
        let (app, disk) =
            (App::from_sql("CREATE SET s (id BIGINT);").unwrap(), &mut MemoryStorage::default());
        let mut log = EditLog::open(&app, 50, 0, disk, |_, _, _, _| {}).unwrap();
        let lone = log.append(Origin::Client, &DotSet::new(), &[0; 90], disk);
        let difference = log.append(Origin::Difference, &DotSet::new(), &[0; 20], disk);
        assert_eq!(disk.get(&key(difference)), None);
        log.remove(lone, disk);
        assert!(log.is_checkpoint_due());
        log.checkpoint(&Catalog::default(), &BTreeSet::new(), disk);
        assert!(!log.is_checkpoint_due());
    }
}
