//! Writes that wait in memory: for a disk that has no room for them, or behind the redo log.

use std::{borrow::Cow, collections::BTreeMap};

use driftwood_protocol::Storage;

use crate::database::Visit;

/// What a write takes beside its key and value.
const ENTRY_BYTES: usize = 128;

/// Each key's new value; `None` deletes it.
#[derive(Default)]
pub struct Held {
    writes: BTreeMap<Key<'static>, Option<Vec<u8>>>,
    /// About how much memory they take.
    bytes: usize,
}

/// Ordered as its bytes are. The first sixteen lie in the map's own nodes, so a search seldom follows a pointer.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Key<'a> {
    start: (u64, u64),
    bytes: Cow<'a, [u8]>,
}

impl<'a> Key<'a> {
    fn new(bytes: impl Into<Cow<'a, [u8]>>) -> Self {
        let (bytes, mut start) = (bytes.into(), [0; 16]);
        let len = bytes.len().min(start.len());
        start[..len].copy_from_slice(&bytes[..len]);
        let start = u128::from_be_bytes(start);
        Self { start: ((start >> 64) as u64, start as u64), bytes }
    }
}

struct Over<'a> {
    held: &'a mut Held,
    disk: &'a mut dyn Storage,
}

impl Held {
    /// Storage that reads as `disk` would with these writes, and that adds its own to them.
    pub fn over<'a>(&'a mut self, disk: &'a mut dyn Storage) -> impl Storage + 'a {
        Over { held: self, disk }
    }

    /// Each key, in order, with its new value or `None`.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], Option<&[u8]>)> {
        self.writes.iter().map(|(key, value)| (&*key.bytes, value.as_deref()))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// `None` if the key has not been written.
    pub(crate) fn get<'a>(&'a self, key: &'a [u8]) -> Option<Option<&'a [u8]>> {
        let writes: &BTreeMap<Key<'a>, _> = &self.writes;
        writes.get(&Key::new(key)).map(Option::as_deref)
    }

    pub(crate) fn set(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        self.insert(Key::new(key.to_vec()), value);
    }

    fn insert(&mut self, key: Key<'static>, value: Option<Vec<u8>>) {
        let key_bytes = ENTRY_BYTES + key.bytes.len();
        let weigh = |value: &Option<Vec<u8>>| key_bytes + value.as_ref().map_or(0, Vec::len);
        self.bytes += weigh(&value);
        self.bytes -= self.writes.insert(key, value).as_ref().map_or(0, weigh);
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn extend(&mut self, later: Self) {
        later.writes.into_iter().for_each(|(key, value)| self.insert(key, value));
    }

    /// Visits the entries under `prefix` that `below` visits, as these writes leave them.
    pub(crate) fn scan_over(&self, prefix: &[u8], visit: Visit, below: impl FnOnce(Visit)) {
        let from_prefix = self.writes.range(Key::new(prefix.to_vec())..);
        let mut written = from_prefix
            .take_while(|(key, _)| key.bytes.starts_with(prefix))
            .filter_map(|(key, value)| Some((&*key.bytes, value.as_deref()?)))
            .peekable();
        below(&mut |key, value| {
            while let Some((key, value)) = written.next_if(|(earlier, _)| *earlier <= key) {
                visit(key, value);
            }
            if self.get(key).is_none() {
                visit(key, value);
            }
        });
        written.for_each(|(key, value)| visit(key, value));
    }

    /// Makes the writes, and still holds them.
    pub fn write_to(&self, disk: &mut dyn Storage) {
        for (key, value) in self.iter() {
            match value {
                Some(value) => disk.put(key, value),
                None => disk.delete(key),
            }
        }
    }
}

impl Storage for Over<'_> {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        match self.held.get(key) {
            Some(value) => value.map(<[u8]>::to_vec),
            None => self.disk.get(key),
        }
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        self.held.scan_over(prefix, visit, |visit| self.disk.scan(prefix, visit));
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.held.set(key, Some(value.to_vec()));
    }

    fn delete(&mut self, key: &[u8]) {
        self.held.set(key, None);
    }

    fn delete_prefix(&mut self, prefix: &[u8]) {
        let mut keys = Vec::new();
        self.scan(prefix, &mut |key, _| keys.push(key.to_vec()));
        keys.iter().for_each(|key| self.delete(key));
    }

    fn report_damage(&mut self, what: &'static str) {
        self.disk.report_damage(what);
    }
}
