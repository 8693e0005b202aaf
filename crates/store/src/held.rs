//! Writes that wait in memory for a disk that has no room for them.

use std::collections::BTreeMap;

use driftwood_protocol::Storage;

/// Each key's new value; `None` deletes it.
#[derive(Default)]
pub struct Held(BTreeMap<Vec<u8>, Option<Vec<u8>>>);

struct Over<'a> {
    held: &'a mut Held,
    disk: &'a mut dyn Storage,
}

impl Held {
    /// Storage that reads as `disk` would with these writes, and that adds its own to them.
    pub fn over<'a>(&'a mut self, disk: &'a mut dyn Storage) -> impl Storage + 'a {
        Over { held: self, disk }
    }

    /// Makes the writes, and still holds them.
    pub fn write_to(&self, disk: &mut dyn Storage) {
        for (key, value) in &self.0 {
            match value {
                Some(value) => disk.put(key, value),
                None => disk.delete(key),
            }
        }
    }
}

impl Storage for Over<'_> {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.held.0.get(key).cloned().unwrap_or_else(|| self.disk.get(key))
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        let held = &self.held.0;
        let from_prefix = held.range(prefix.to_vec()..);
        let mut written = from_prefix
            .take_while(|(key, _)| key.starts_with(prefix))
            .filter_map(|(key, value)| Some((key.as_slice(), value.as_deref()?)))
            .peekable();
        self.disk.scan(prefix, &mut |key, value| {
            while let Some((key, value)) = written.next_if(|(earlier, _)| *earlier <= key) {
                visit(key, value);
            }
            if !held.contains_key(key) {
                visit(key, value);
            }
        });
        written.for_each(|(key, value)| visit(key, value));
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.held.0.insert(key.to_vec(), Some(value.to_vec()));
    }

    fn delete(&mut self, key: &[u8]) {
        self.held.0.insert(key.to_vec(), None);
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
