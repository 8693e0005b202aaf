//! A disk with transactions and a witness, which behaves as `driftwood-store` promises to.

use std::sync::Arc;

use driftwood_lattice::Lattice;
use driftwood_protocol::{MemoryStorage, Storage, stored_runs};

use super::copies::Contents;

#[derive(Clone, Default)]
pub(super) struct Disk {
    data: MemoryStorage,
    /// The writes in `data`, as of the last commit.
    contents: Arc<Contents>,
    /// What the open transaction has overwritten, oldest first.
    undo: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// Whether the witness names the last commit.
    pub vouched: bool,
    pub is_full: bool,
    /// A key whose value fails its checksum, and whether it has been read.
    rotten: Option<(Vec<u8>, bool)>,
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
        let error = match self.rotten {
            Some((_, true)) => CommitError::Damaged,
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
        let key = self.data.0.keys().nth(draw % self.data.0.len().max(1));
        self.rotten = key.map(|key| (key.clone(), false));
    }

    pub fn is_rotten(&self) -> bool {
        self.rotten.is_some()
    }

    /// Once damage is met, reads find nothing.
    fn meets_damage(&mut self, is_read: impl Fn(&[u8]) -> bool) -> bool {
        let Some((key, was_read)) = &mut self.rotten else { return false };
        *was_read |= is_read(key);
        *was_read
    }

    fn overwrite(&mut self, key: &[u8]) {
        self.undo.push((key.to_vec(), self.data.0.remove(key)));
    }
}

impl Storage for Disk {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        if self.meets_damage(|rotten| rotten == key) { None } else { self.data.get(key) }
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        if !self.meets_damage(|rotten| rotten.starts_with(prefix)) {
            self.data.scan(prefix, visit);
        }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.overwrite(key);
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
}
