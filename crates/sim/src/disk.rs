//! A disk with transactions and a witness, which behaves as `driftwood-store` promises to.

use std::sync::Arc;

use driftwood_lattice::Lattice;
use driftwood_protocol::{MemoryStorage, Storage, stored_runs};

use super::{copies::Contents, digest::Digest};

#[derive(Clone, Default)]
pub(super) struct Disk {
    data: MemoryStorage,
    /// The writes in `data`, as of the last commit.
    contents: Arc<Contents>,
    /// What the open transaction has overwritten, oldest first.
    undo: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// Of every write that it has been given.
    pub written: Digest,
    pub written_bytes: usize,
    /// Whether the witness names the last commit.
    pub vouched: bool,
    pub is_full: bool,
    rot: Option<Rot>,
    /// A checksum has failed, or the replica has reported damage. No commit succeeds after that.
    has_met_damage: bool,
}

/// A damaged value.
#[derive(Clone)]
struct Rot {
    key: Vec<u8>,
    /// The disk then hands it over, and only the replica can tell that it does not decode.
    fits_checksum: bool,
    was_read: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum CommitError {
    Full,
    Damaged,
}

impl Disk {
    /// Says whether anything was written.
    pub fn commit(&mut self) -> Result<bool, CommitError> {
        let has_writes = !self.undo.is_empty();
        let error = match &self.rot {
            _ if self.has_met_damage => CommitError::Damaged,
            Some(Rot { was_read: true, key, .. }) => {
                panic!("the damaged value under {key:?} was read, and not reported")
            }
            _ if has_writes && self.is_full => CommitError::Full,
            _ => {
                if has_writes {
                    self.read_contents();
                }
                self.undo.clear();
                self.vouched |= has_writes;
                return Ok(has_writes);
            }
        };
        self.roll_back();
        Err(error)
    }

    pub fn roll_back(&mut self) {
        for (key, value) in self.undo.drain(..).rev() {
            match value {
                Some(value) => self.data.put(&key, &value),
                None => self.data.delete(&key),
            }
        }
    }

    /// What a backup would hold: no witness.
    pub fn backup(&self) -> Self {
        Self { data: self.data.clone(), contents: self.contents.clone(), ..Self::default() }
    }

    /// The writes that it holds, whether or not they could be read. It is another `Arc` after
    /// each commit that changes them.
    pub fn contents(&self) -> &Arc<Contents> {
        &self.contents
    }

    /// Reads it for a check, which meets no damage and changes nothing.
    pub fn peek(&self) -> impl Storage {
        Peek(&self.data)
    }

    /// How far the open transaction has come, for [`Self::written_since`].
    pub fn position(&self) -> usize {
        self.undo.len()
    }

    /// The writes in the records that the open transaction has stored since `position`.
    pub fn written_since(&self, position: usize) -> Contents {
        let keys = self.undo[position..].iter().map(|(key, _)| key);
        let records = keys.filter_map(|key| Some((key.clone(), self.data.0.get(key)?.clone())));
        Contents::read(&mut MemoryStorage(records.collect()))
    }

    /// An edge lets go of batches but never of edits, so only the new edits need decoding.
    fn read_contents(&mut self) {
        let edits = self.contents.edits.clone().joined(&self.written_since(0).edits);
        let contents = Contents { edits, runs: stored_runs(&mut self.data) };
        if *self.contents != contents {
            self.contents = Arc::new(contents);
        }
    }

    /// Damages one value, chosen by `draw`.
    pub fn rot(&mut self, draw: usize) {
        let entry = self.data.0.iter().nth(draw % self.data.0.len().max(1));
        self.rot = entry.map(|(key, value)| {
            // A key that only marks something has no value to decode.
            let fits_checksum = draw >> 15 == 1 && !value.is_empty();
            Rot { key: key.clone(), fits_checksum, was_read: false }
        });
        self.has_met_damage = false;
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.data.0.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    pub fn is_rotten(&self) -> bool {
        self.rot.is_some()
    }

    /// What a read of this entry gives. Once damage is met, reads find nothing.
    fn read<'a>(&mut self, key: &[u8], value: &'a [u8]) -> Option<&'a [u8]> {
        let Some(rot) = self.rot.as_mut().filter(|rot| rot.key == key) else {
            return (!self.has_met_damage).then_some(value);
        };
        rot.was_read = true;
        self.has_met_damage |= !rot.fits_checksum;
        (!self.has_met_damage).then_some(&[0xff])
    }

    fn overwrite(&mut self, key: &[u8]) {
        self.written.add(key);
        self.undo.push((key.to_vec(), self.data.0.remove(key)));
    }
}

struct Peek<'a>(&'a MemoryStorage);

impl Storage for Peek<'_> {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.0.get(key).cloned()
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        let entries = self.0.0.range(prefix.to_vec()..);
        entries.take_while(|(key, _)| key.starts_with(prefix)).for_each(|(k, v)| visit(k, v));
    }

    fn put(&mut self, _: &[u8], _: &[u8]) {
        panic!("a check wrote to the disk");
    }

    fn delete(&mut self, _: &[u8]) {
        panic!("a check wrote to the disk");
    }

    fn delete_prefix(&mut self, _: &[u8]) {
        panic!("a check wrote to the disk");
    }

    fn report_damage(&mut self, what: &'static str) {
        panic!("the stored {what} is called damaged on a sound disk");
    }
}

impl Storage for Disk {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        let value = self.data.get(key)?;
        self.read(key, &value).map(<[u8]>::to_vec)
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        let mut data = std::mem::take(&mut self.data);
        data.scan(prefix, &mut |key, value| self.read(key, value).map_or((), |it| visit(key, it)));
        self.data = data;
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.overwrite(key);
        self.written.add(value);
        self.written_bytes += value.len();
        self.data.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.overwrite(key);
    }

    fn delete_prefix(&mut self, prefix: &[u8]) {
        let mut keys = Vec::new();
        self.data.scan(prefix, &mut |key, _| keys.push(key.to_vec()));
        keys.iter().for_each(|key| self.overwrite(key));
    }

    fn report_damage(&mut self, what: &'static str) {
        assert!(self.is_rotten(), "the stored {what} is called damaged on a sound disk");
        self.has_met_damage = true;
    }
}
