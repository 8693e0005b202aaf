//! A second copy of one key space, on other sectors than the database. A device keeps its outbox so.
//!
//! Only a salvage reads it, and takes its entries for [strays](Strays): any may be old, or missing. So no
//! commit fails because of it. What a kill or a full disk has kept from it is added at the next open.
//! Cost: as much disk again as the space takes, and a small write and an fsync after each commit that adds to it.

use std::fs;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use driftwood_protocol::device::Strays;
use xxhash_rust::xxh3::xxh3_64;

use crate::folder;

const FILE_NAME: &str = "driftwood.outbox";
/// Each record begins so, and can thus be found behind a damaged one. A checksum of the rest follows, and then
/// the lengths of the key and of the value, and those two.
const MAGIC: [u8; 4] = *b"DWo1";

pub(crate) struct Copies {
    space: u8,
    path: PathBuf,
    /// `None` until it is known to have had every entry.
    file: Option<fs::File>,
    /// The key of the file's last record, and where that begins. A later value of the key replaces it.
    last: Option<(Vec<u8>, u64)>,
    /// What the open transaction has put.
    uncommitted: Vec<(Vec<u8>, Vec<u8>)>,
    has_deleted: bool,
    /// Records to keep beside those of the space.
    pub(crate) other: Vec<u8>,
}

impl Copies {
    pub(crate) fn open(folder: &Path, space: u8) -> Self {
        let path = folder.join(FILE_NAME);
        Self {
            space,
            path,
            file: None,
            last: None,
            uncommitted: Vec::new(),
            has_deleted: false,
            other: Vec::new(),
        }
    }

    pub(crate) fn space(&self) -> u8 {
        self.space
    }

    pub(crate) fn note_put(&mut self, key: &[u8], value: &[u8]) {
        if key.first() == Some(&self.space) {
            self.uncommitted.push((key.to_vec(), value.to_vec()));
        }
    }

    pub(crate) fn note_delete(&mut self, prefix: &[u8]) {
        self.has_deleted |= prefix.first() == Some(&self.space);
    }

    pub(crate) fn roll_back(&mut self) {
        self.uncommitted.clear();
    }

    pub(crate) fn commit(&mut self) {
        let entries = std::mem::take(&mut self.uncommitted);
        if entries.is_empty() {
            return;
        }
        let appended = entries.into_iter().try_for_each(|(key, value)| self.append(key, &value));
        self.file.take_if(|file| appended.and_then(|()| file.sync_data()).is_err());
    }

    fn append(&mut self, key: Vec<u8>, value: &[u8]) -> io::Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        let replaced = self.last.take().filter(|(last, _)| *last == key);
        let start = file.seek(replaced.map_or(SeekFrom::End(0), |it| SeekFrom::Start(it.1)))?;
        file.write_all(&record(&key, value))?;
        self.last = Some((key, start));
        Ok(())
    }

    /// Whether the file lacks entries, or has deleted ones.
    pub(crate) fn is_outdated(&self) -> bool {
        self.file.is_none() || self.has_deleted
    }

    /// Leaves only these `records` in the file. It is overwritten in place, which needs no room.
    pub(crate) fn replace(&mut self, records: &[u8]) {
        let before = fs::read(&self.path).ok();
        let file = fs::File::options().write(true).create(true).truncate(false).open(&self.path);
        let fill = |mut file: fs::File| {
            if before.as_deref() != Some(records) {
                file.write_all(records)?;
                file.set_len(records.len() as u64)?;
                file.sync_data()?;
            }
            if before.is_none() {
                self.path.parent().map_or(Ok(()), folder::sync)?;
            }
            io::Result::Ok(file)
        };
        (self.file, self.last, self.has_deleted) = (file.and_then(fill).ok(), None, false);
    }
}

pub(crate) fn record(key: &[u8], value: &[u8]) -> Vec<u8> {
    let lengths = [key, value].map(|it| (it.len() as u32).to_le_bytes());
    let body = [lengths.as_flattened(), key, value].concat();
    [&MAGIC[..], &xxh3_64(&body).to_le_bytes(), &body].concat()
}

/// Adds the sound entries in the file of `folder` to `strays`.
pub(crate) fn read(folder: &Path, strays: &mut Strays) {
    let file = fs::read(folder.join(FILE_NAME)).unwrap_or_default();
    for (key, value) in (0..file.len()).filter_map(|at| entry_at(&file[at..])) {
        strays.entry(key.to_vec()).or_default().push(value.to_vec());
    }
}

fn entry_at(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (checksum, body) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let length = |bytes: &[u8; 4]| usize::try_from(u32::from_le_bytes(*bytes)).ok();
    let (key_bytes, rest) = body.split_first_chunk()?;
    let (value_bytes, rest) = rest.split_first_chunk()?;
    let (key, rest) = rest.split_at_checked(length(key_bytes)?)?;
    let (value, rest) = rest.split_at_checked(length(value_bytes)?)?;
    let is_sound = xxh3_64(&body[..body.len() - rest.len()]) == u64::from_le_bytes(*checksum);
    is_sound.then_some((key, value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_to_any_byte_costs_only_its_own_record() {
        let folder = tempfile::tempdir().unwrap();
        let mut copies = Copies::open(folder.path(), 1);
        copies.replace(&[]);
        for (key, value) in [(&[1, 1], "a"), (&[1, 1], "ab"), (&[2, 1], "other"), (&[1, 2], "c")] {
            copies.note_put(key, value.as_bytes());
            copies.commit();
        }
        copies.note_put(&[1, 3], b"never committed");
        copies.roll_back();
        copies.commit();
        let sound = fs::read(&copies.path).unwrap();
        let records = [record(&[1, 1], b"ab"), record(&[1, 2], b"c")];
        assert_eq!(sound, records.concat());
        for (at, bit) in (0..sound.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let (mut damaged, mut strays) = (sound.clone(), Strays::new());
            damaged[at] ^= 1 << bit;
            fs::write(&copies.path, damaged).unwrap();
            read(folder.path(), &mut strays);
            let left = strays.iter().map(|(key, values)| record(key, &values.concat()));
            assert_eq!(
                left.collect::<Vec<_>>(),
                [&records[usize::from(at < records[0].len())][..]]
            );
        }
    }
}
