//! The tables on disk: a checkpoint, and the edits since. Some older edits are kept as well, so
//! that a peer that missed a few is sent those few.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_flow::{App, Catalog};
use driftwood_lattice::{Dot, DotSet, Lattice};
use serde::{Deserialize, Serialize};

use crate::{
    OpenError, Storage, WireError,
    storage::{Space, require},
    stored,
};

/// The checkpoint is stored in parts, so that writing it takes little memory.
const PART_BYTES: usize = 256 << 10;

pub(super) struct EditLog {
    least_bytes: usize,
    /// Each entry's size and dots, by position.
    entries: BTreeMap<u64, (usize, Box<[Dot]>)>,
    /// From the last dot of each run that can be passed on, to its first and its entry.
    by_dot: BTreeMap<Dot, (u64, u64)>,
    next: u64,
    bytes: usize,
    checkpoint_at_bytes: usize,
}

/// Where an entry came from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Origin {
    /// A client: it is on no other edge's disk until one says so.
    Client,
    Peer,
    /// A peer's state less this edge's: it would be incomplete for any other edge.
    Difference,
}

/// Decodes a catalog from the network or the disk.
pub(super) fn decode_catalog(bytes: &[u8], app: &App) -> Result<Catalog, WireError> {
    let catalog: Catalog = stored::decode(bytes)?;
    catalog.check(app).map_err(|_| WireError::Malformed)?;
    Ok(catalog)
}

/// The dots of the edits on an edge's disk, read without starting an edge on it.
pub fn stored_edits(disk: &mut dyn Storage) -> DotSet {
    let mut checkpoint = Vec::new();
    disk.scan(&Space::Catalog.key(&[]), &mut |_, part| checkpoint.extend_from_slice(part));
    let mut dots = stored::decode::<Catalog>(&checkpoint).unwrap_or_default().seen().clone();
    disk.scan(&Space::Edits.key(&[]), &mut |_, record| {
        let edit =
            stored::decode_front::<Origin>(record).and_then(|it| stored::decode::<Catalog>(it.1));
        dots.merge(edit.unwrap_or_default().seen());
    });
    dots
}

/// The tables on an edge's disk, with every edit, read without starting an edge on it.
pub(in crate::edge) fn stored_tables(
    app: &App,
    disk: &mut dyn Storage,
) -> Result<Catalog, OpenError> {
    let mut tables = Catalog::default();
    EditLog::open(app, 0, disk, |_, _, edit, _| _ = tables.merge(&edit)).map(|_| tables)
}

/// Replaces the checkpoint, and returns its length.
pub(in crate::edge) fn store_tables(tables: &Catalog, disk: &mut dyn Storage) -> usize {
    disk.delete_prefix(&Space::Catalog.key(&[]));
    let mut numbers = 0_u32..;
    stored::encode_in_parts(tables, PART_BYTES, |part| {
        let number = numbers.next().expect("parts can be numbered");
        disk.put(&Space::Catalog.key(&[&number.to_be_bytes()]), part);
    })
}

fn key(position: u64) -> Vec<u8> {
    Space::Edits.key(&[&position.to_be_bytes()])
}

impl EditLog {
    /// Replays the checkpoint, as a difference at position 0, and then each entry with its encoding.
    pub fn open(
        app: &App,
        least_bytes: usize,
        disk: &mut dyn Storage,
        mut replay: impl FnMut(u64, Origin, Catalog, &[u8]),
    ) -> Result<Self, OpenError> {
        let mut checkpoint = Vec::new();
        disk.scan(&Space::Catalog.key(&[]), &mut |_, part| checkpoint.extend_from_slice(part));
        let mut log = Self {
            least_bytes,
            entries: BTreeMap::new(),
            by_dot: BTreeMap::new(),
            next: 1,
            bytes: 0,
            checkpoint_at_bytes: 2 * least_bytes + checkpoint.len() / 2,
        };
        if !checkpoint.is_empty() {
            let catalog = decode_catalog(&std::mem::take(&mut checkpoint), app);
            replay(
                0,
                Origin::Difference,
                catalog.map_err(|_| OpenError::Damaged("checkpoint"))?,
                &[],
            );
        }
        let mut result = Ok(());
        disk.scan(&Space::Edits.key(&[]), &mut |key, record| {
            let entry = stored::decode_front(record)
                .and_then(|(origin, bytes)| Ok((origin, decode_catalog(bytes, app)?, bytes)));
            // Positions count from 1, so one with a high byte is damage, and could wrap.
            match (key.last_chunk::<8>(), entry) {
                (Some(&position @ [0, ..]), Ok((origin, edit, bytes))) => {
                    log.next = u64::from_be_bytes(position);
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
        // A whole state can be longer than the longest record that a database takes. Nobody is sent
        // it from here, and the checkpoint, which is in parts, stores it in this transaction.
        if origin != Origin::Difference || !self.is_checkpoint_due() {
            disk.put(&key(position), &record);
        }
        position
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

    /// The oldest edits with any of `dots`, until they come to `enough_bytes`. `None` if the log
    /// lacks some of the dots.
    pub fn find(
        &self,
        dots: &DotSet,
        enough_bytes: usize,
        disk: &mut dyn Storage,
    ) -> Option<Vec<Bytes>> {
        let (mut positions, mut found) = (BTreeSet::new(), DotSet::default());
        for wanted in dots.runs() {
            let runs = self.by_dot.range(wanted.start()..);
            for (last, &(first, position)) in runs.take_while(|(last, (first, _))| {
                last.actor == wanted.actor && *first <= wanted.last
            }) {
                found.insert_run(driftwood_lattice::DotRun { first, last: last.seq, ..wanted });
                positions.insert(position);
            }
        }
        if !found.covers(dots) {
            return None;
        }
        let mut bytes = 0;
        let has_room = |position: &u64| {
            let before = bytes;
            bytes += self.entries[position].0;
            before < enough_bytes
        };
        positions
            .into_iter()
            .take_while(has_room)
            .map(|position| Self::load(position, disk))
            .collect()
    }

    pub fn appended_count(&self) -> u64 {
        self.next - 1
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.bytes > self.checkpoint_at_bytes
    }

    /// Stores `safe`, which holds every entry but those that are `lone`, and drops the oldest.
    pub fn checkpoint(&mut self, safe: &Catalog, lone: &BTreeSet<u64>, disk: &mut dyn Storage) {
        let checkpoint_bytes = store_tables(safe, disk);
        self.entries.retain(|&position, (bytes, runs)| {
            let stays = self.bytes <= self.least_bytes || lone.contains(&position);
            if !stays {
                self.bytes -= *bytes;
                runs.iter().for_each(|last| _ = self.by_dot.remove(last));
                disk.delete(&key(position));
            }
            stays
        });
        self.checkpoint_at_bytes = self.bytes + self.least_bytes + checkpoint_bytes / 2;
    }
}
