//! One ledger's spool on disk: a queue of entries, and for some writers the stamps that it may lack.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    LedgerId, Storage, WriterId,
    export::{Entry, Offset},
    ranges::Runs,
    storage::{Space, require},
    stored,
};

const HEADER: &[u8] = b"h";
const ENTRIES: &[u8] = b"e";
const GAPS: &[u8] = b"g";
const RECOVERED: &[u8] = b"r";
const MARKER: &[u8] = b"t";

/// It is read afresh for each use, and each change is written at once.
pub(in crate::edge) struct Log {
    ledger: LedgerId,
    header: Header,
}

#[derive(Default, Serialize, Deserialize)]
struct Header {
    /// All before this has been exported.
    start: Offset,
    end: Offset,
    writers_with_gaps: u64,
}

/// A place in a log, with when the log reached it.
#[derive(Serialize, Deserialize)]
pub(super) struct Marker {
    pub entries: u64,
    pub unix_s: u64,
}

impl Log {
    pub fn open(ledger: LedgerId, disk: &mut dyn Storage) -> Self {
        let mut log = Self { ledger, header: Header::default() };
        if let Some(record) = disk.get(&log.key(HEADER, &[])) {
            let header = stored::decode(&record).ok().filter(|it: &Header| it.end.covers(it.start));
            log.header = require(header, "spool", disk).unwrap_or_default();
        }
        log
    }

    pub fn start(&self) -> Offset {
        self.header.start
    }

    pub fn end(&self) -> Offset {
        self.header.end
    }

    pub fn append(&mut self, entry: &Entry, disk: &mut dyn Storage) {
        let record = stored::encode(entry);
        disk.put(&self.key(ENTRIES, &self.end().entries.to_be_bytes()), &record);
        self.header.end = self.end().after(&record);
        self.save(disk);
    }

    /// The encoded entry with this number, which must lie between the start and the end.
    pub fn read(&self, number: u64, disk: &mut dyn Storage) -> Option<Bytes> {
        let record = disk.get(&self.key(ENTRIES, &number.to_be_bytes()));
        let sound = record.filter(|record| stored::decode::<Entry>(record).is_ok());
        require(sound.map(Bytes::from), "spool", disk)
    }

    /// Drops all before `offset`, unless that is no place in the log. Says whether any was dropped.
    pub fn trim(&mut self, offset: Offset, disk: &mut dyn Storage) -> bool {
        let drops =
            offset != self.start() && offset.covers(self.start()) && self.end().covers(offset);
        if drops {
            for number in self.start().entries..offset.entries {
                disk.delete(&self.key(ENTRIES, &number.to_be_bytes()));
            }
            self.header.start = offset;
            self.save(disk);
        }
        drops
    }

    /// The last marker that was set, unless the log has been drained that far.
    pub(super) fn marker(&self, disk: &mut dyn Storage) -> Option<Marker> {
        let record = disk.get(&self.key(MARKER, &[]))?;
        let marker = require(stored::decode::<Marker>(&record).ok(), "spool", disk);
        marker.filter(|it| self.start().entries < it.entries)
    }

    /// Notes that the log has reached its present end by this time.
    pub(super) fn set_marker(&self, unix_s: u64, disk: &mut dyn Storage) {
        let marker = Marker { entries: self.end().entries, unix_s };
        disk.put(&self.key(MARKER, &[]), &stored::encode(&marker));
    }

    pub fn has_gaps(&self) -> bool {
        self.header.writers_with_gaps > 0
    }

    /// Each of a writer's items costs as much as all its gaps, unless they follow one another.
    pub fn add_gaps(&mut self, gaps: &[(WriterId, Runs)], disk: &mut dyn Storage) {
        for items in gaps.chunk_by(|one, next| one.0 == next.0) {
            let (writer, before) = (items[0].0, self.gaps_of(items[0].0, disk));
            let all = items.iter().flat_map(|(_, runs)| runs.iter()).chain(before.iter());
            disk.put(&self.key(GAPS, &writer.0), &stored::encode(&Runs::from_iter(all)));
            let count = &mut self.header.writers_with_gaps;
            *count = count.saturating_add(before.is_empty().into());
        }
        self.save(disk);
    }

    /// Appends a mate's entry, if it has some stamp that is in a gap. Says whether it has.
    pub fn fill_gap(&mut self, entry: &Entry, disk: &mut dyn Storage) -> bool {
        let before = self.gaps_of(entry.writer, disk);
        let (left, key) = (before.without(entry.stamps.iter()), self.key(GAPS, &entry.writer.0));
        if left == before {
            return false;
        }
        if left.is_empty() {
            disk.delete(&key);
            self.header.writers_with_gaps = self.header.writers_with_gaps.saturating_sub(1);
        } else {
            disk.put(&key, &stored::encode(&left));
        }
        self.append(entry, disk);
        true
    }

    /// The writer's stamps that only a seal's summary had, and whose updates have been spooled since.
    pub fn recovered(&self, writer: WriterId, disk: &mut dyn Storage) -> Runs {
        self.runs_of(RECOVERED, writer, disk)
    }

    pub fn note_recovered(&self, writer: WriterId, runs: &Runs, disk: &mut dyn Storage) {
        let all = self.recovered(writer, disk).with(runs);
        disk.put(&self.key(RECOVERED, &writer.0), &stored::encode(&all));
    }

    pub fn forget_gaps(&mut self, disk: &mut dyn Storage) {
        disk.delete_prefix(&self.key(GAPS, &[]));
        self.header.writers_with_gaps = 0;
        self.save(disk);
    }

    fn gaps_of(&self, writer: WriterId, disk: &mut dyn Storage) -> Runs {
        self.runs_of(GAPS, writer, disk)
    }

    fn runs_of(&self, part: &[u8], writer: WriterId, disk: &mut dyn Storage) -> Runs {
        let record = disk.get(&self.key(part, &writer.0));
        record.and_then(|it| require(stored::decode(&it).ok(), "spool", disk)).unwrap_or_default()
    }

    fn save(&self, disk: &mut dyn Storage) {
        disk.put(&self.key(HEADER, &[]), &stored::encode(&self.header));
    }

    fn key(&self, part: &[u8], name: &[u8]) -> Vec<u8> {
        Space::Spool.key(&[&self.ledger.0.to_be_bytes(), part, name])
    }
}
