//! The disk, as the protocol sees it.

use std::collections::BTreeMap;

use crate::EdgeId;

/// An ordered key-value store, inside a transaction that the caller of the protocol commits.
///
/// Reads see the transaction's own writes. No call fails: after an IO error reads find nothing,
/// and the *commit* fails. The caller then drops the protocol's state and all its output, and
/// opens it again from what is on disk.
///
/// The first byte of each key names the module that owns it: see `Space`.
pub trait Storage {
    /// The value under `key`.
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>>;

    /// Visits each key that starts with `prefix`, with its value, in the order of the keys.
    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]));

    /// Sets the value under `key`.
    fn put(&mut self, key: &[u8], value: &[u8]);

    /// The same, for a batch, which is as a rule deleted within seconds. A store may save a copy.
    fn put_owned(&mut self, key: &[u8], value: Vec<u8>) {
        self.put(key, &value);
    }

    /// Whether this commit will move the store's recent writes to where they cost more. Whatever is
    /// to be deleted soon is best deleted now.
    fn is_compacting(&self) -> bool {
        false
    }

    /// Removes `key`, if it is there.
    fn delete(&mut self, key: &[u8]);

    /// Removes each key that starts with `prefix`.
    fn delete_prefix(&mut self, prefix: &[u8]);

    /// Says that the stored `what` does not decode, or is missing though it must be there. The
    /// commit then fails, as after a bad checksum, so the caller may carry on with anything.
    fn report_damage(&mut self, what: &'static str);
}

/// `found`, which was read from `disk` and must be there. Its absence is reported as damage.
pub(crate) fn require<T>(
    found: Option<T>,
    what: &'static str,
    disk: &mut dyn Storage,
) -> Option<T> {
    if found.is_none() {
        disk.report_damage(what);
    }
    found
}

/// The first byte of a key. Numbers are part of the disk format.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub(crate) enum Space {
    /// An edge's identity.
    Edge = 1,
    /// The checkpoint of the tables, and other pages of them: see `edge/edits/pages.rs`.
    Catalog = 2,
    /// Recent edits.
    Edits = 3,
    /// Batches that are not folded yet.
    Batches = 4,
    /// Each ledger's folded totals.
    Ledgers = 5,
    /// Each writer's folded mark.
    Marks = 6,
    /// Totals heard from other edges.
    Tree = 7,
    /// The cluster's charter.
    Charter = 8,
    /// Ledgers' summaries, for when they lose all their disks.
    Summaries = 9,
    /// The names of the lone batches that a book had counted before it was given up or sealed.
    Withheld = 13,
    /// The names of the batches that came from clients, and that another edge now has too.
    Copied = 14,
    /// The sum of the totals heard. Only versions 3 and 4 wrote it.
    Floor = 15,
    /// A device's identity and streams.
    Device = 16,
    /// A device's updates that are not folded yet.
    Outbox = 17,
    /// A device's own numbers for the keys that it wrote.
    Levels = 18,
    /// The views that a device holds.
    Views = 19,
    /// Where an edge's packs start from.
    Checkpoints = 20,
    /// The totals heard since those in `Tree` were stored.
    Heard = 21,
    /// Contested totals. Only versions before 11 wrote them.
    Contests = 29,
    /// The bounds that an edge's own readers see, beyond its totals.
    Overlay = 30,
    /// The writers of the adds in those bounds.
    Overlaid = 31,
    /// The large debts of subjects that write fast.
    Debts = 40,
    /// The folded updates that wait for the exporter: see `edge/spool/log.rs`.
    Spool = 50,
    /// Where they are exported to.
    Destination = 51,
    /// The batches that have been folded since a restore that is not finished.
    RestoreLog = 55,
    /// The second copy of a device's record. It sorts far from the first, so it is on another page.
    SpareRecord = 60,
}

impl Space {
    /// A key of these parts. Pass numbers big-endian, so that they sort.
    pub(crate) fn key(self, parts: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(1 + parts.iter().map(|it| it.len()).sum::<usize>());
        key.push(self as u8);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key
    }
}

/// Storage in memory, for tests and simulation. Cloning it copies the disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStorage(pub BTreeMap<Vec<u8>, Vec<u8>>);

impl Storage for MemoryStorage {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).cloned()
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        let entries = self.0.range(prefix.to_vec()..);
        entries.take_while(|(key, _)| key.starts_with(prefix)).for_each(|(k, v)| visit(k, v));
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.insert(key.to_vec(), value.to_vec());
    }

    fn delete(&mut self, key: &[u8]) {
        self.0.remove(key);
    }

    fn delete_prefix(&mut self, prefix: &[u8]) {
        self.0.retain(|key, _| !key.starts_with(prefix));
    }

    /// It has no commit that could fail. Whoever gives it transactions must see to this.
    fn report_damage(&mut self, _: &'static str) {}
}

/// What a replica knows about its disk when it starts.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// Whether the witness proves that the disk holds this replica's last commit.
    pub vouched: bool,
    /// A fresh random number, from which the replica draws its identities and nonces.
    pub entropy: u128,
}

/// What is on disk cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// A record does not decode.
    #[error(
        "the stored {0} is damaged; restore the folder from a backup, or start with an empty one"
    )]
    Damaged(&'static str),
    /// The folder belongs to something else.
    #[error("this folder holds the data of another {0}; use a folder of its own")]
    Foreign(&'static str),
    /// A device has rows of this local table or tally, which its SQL file would no longer read.
    #[error(
        "this device has rows of the local `{0}` that the SQL file would hide, since it declares that otherwise; \
         declare it as before, and give the new form another name"
    )]
    Redeclared(String),
    /// The edge is not one of the cluster's.
    #[error("the cluster has no edge {0}; edges are numbered from 0")]
    NoSuchSeat(EdgeId),
}
