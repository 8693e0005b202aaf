//! The store, with a way to keep the core open while nothing can be written.
//!
//! A *frozen* disk reads from the store and holds writes in memory: one long transaction. The core
//! always opens on a frozen disk, so it opens on a full one too. Thawing commits the held writes,
//! after which the same core carries on, with no second rebuild.

use std::time::Instant;

use driftwood_protocol::{Start, Storage};
use driftwood_store::{Held, Store, StoreError, Term, WitnessFlaw};

use super::streak::Streak;

/// The shell's keys lie beyond the protocol's spaces.
pub(crate) const CLUSTER_KEY: &[u8] = b"\xffcluster";
const PROBE_KEY: &[u8] = b"\xffprobe";

/// So many commits within a second make the store busy, so that it uses its redo log.
const BUSY_COMMITS: usize = 8;
/// Among many links, a healing alone brings more than that. What it stores is kept, so the log would write it twice more.
const BUSY_COMMITS_AMONG_MANY: usize = 24;
/// So do so many bytes of batches. An edge that is short of CPU has few turns, and long ones.
const BUSY_BATCH_BYTES: usize = 64 << 10;

/// What the witness makes of a disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Provenance {
    /// It holds the edge's last commit.
    Current,
    /// The witness names another commit, so the disk is old or empty.
    Disowned,
    /// Neither knows of any commit.
    Blank,
    /// It has data, and the witness is gone, as one in memory is after each reboot.
    Rebooted,
    /// It has data, and a witness that outlives reboots is gone: someone has erased or lost it.
    Unwitnessed,
}

pub(crate) struct Disk {
    store: Store,
    /// Only while frozen.
    held: Option<Held>,
    /// Of commits that write something. An edge at rest has everything in its database.
    commits: Streak,
    batch_bytes: Streak,
}

impl Disk {
    pub fn new(store: Store) -> Self {
        let now = Instant::now();
        Self { store, held: None, commits: Streak::new(now), batch_bytes: Streak::new(now) }
    }

    /// Chooses between the redo log and the database, for the next commit. Batches are soon erased, so a stream
    /// of them belongs in the log.
    pub fn begin_turn(&mut self, has_many_links: bool, streams_batches: bool, now: Instant) {
        let per_s = if has_many_links { BUSY_COMMITS_AMONG_MANY } else { BUSY_COMMITS };
        let streaks =
            [self.commits.is_on(per_s, now), self.batch_bytes.is_on(BUSY_BATCH_BYTES, now)];
        match streams_batches || streaks.contains(&true) {
            true => self.store.set_busy(true),
            false => self.checkpoint(),
        }
    }

    /// Has the next commit leave everything in the database, unless nothing can be written.
    pub fn checkpoint(&mut self) {
        if !self.is_frozen() {
            self.store.set_busy(false);
        }
    }

    pub fn set_alone(&mut self, is_alone: bool) {
        self.store.set_alone(is_alone);
    }

    pub fn has_written(&self) -> bool {
        self.store.has_written()
    }

    pub fn has_logged(&self) -> bool {
        self.store.has_logged()
    }

    /// Forgets any held writes, and holds those that follow. Says how a core may start from here.
    pub fn freeze(&mut self) -> Start {
        self.held = Some(Held::default());
        self.store.start()
    }

    pub fn is_frozen(&self) -> bool {
        self.held.is_some()
    }

    /// Ask before anything is written.
    pub fn provenance(&mut self) -> Provenance {
        let is_in_memory = self.store.witness_flaw() == Some(WitnessFlaw::InMemory);
        match () {
            () if self.store.start().vouched => Provenance::Current,
            () if self.store.is_disowned() => Provenance::Disowned,
            () if self.store.get(CLUSTER_KEY).is_none() => Provenance::Blank,
            () if is_in_memory => Provenance::Rebooted,
            () => Provenance::Unwitnessed,
        }
    }

    /// While frozen, this only checks that the reads were sound.
    pub fn commit(&mut self, term: Term) -> Result<(), StoreError> {
        self.commits.add(self.has_written().into());
        self.store.commit_for(term)
    }

    /// Commits the held writes, if there is room for them and for `spare_bytes` more.
    /// After an error the disk is still frozen, and still holds them.
    pub fn thaw(&mut self, spare_bytes: usize) -> Result<(), StoreError> {
        self.store.set_busy(false);
        // With the held writes, never before them: any commit makes the witness vouch for the disk.
        self.held.iter().for_each(|held| held.write_to(&mut self.store));
        if spare_bytes > 0 {
            self.store.put(PROBE_KEY, &vec![0xa5; spare_bytes]);
            self.store.commit()?;
        }
        self.store.delete(PROBE_KEY);
        self.store.commit()?;
        self.held = None;
        Ok(())
    }

    fn with<T>(&mut self, call: impl FnOnce(&mut dyn Storage) -> T) -> T {
        match &mut self.held {
            Some(held) => call(&mut held.over(&mut self.store)),
            None => call(&mut self.store),
        }
    }
}

impl Storage for Disk {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.with(|disk| disk.get(key))
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        self.with(|disk| disk.scan(prefix, visit));
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.with(|disk| disk.put(key, value));
    }

    fn put_owned(&mut self, key: &[u8], value: Vec<u8>) {
        self.batch_bytes.add(value.len());
        self.with(|disk| disk.put_owned(key, value));
    }

    fn is_compacting(&self) -> bool {
        !self.is_frozen() && self.store.is_compacting()
    }

    fn delete(&mut self, key: &[u8]) {
        self.with(|disk| disk.delete(key));
    }

    fn delete_prefix(&mut self, prefix: &[u8]) {
        self.with(|disk| disk.delete_prefix(prefix));
    }

    fn report_damage(&mut self, what: &'static str) {
        self.store.report_damage(what);
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::MemoryStorage;
    use driftwood_store::Options;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn contents(storage: &mut dyn Storage, prefix: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut entries = Vec::new();
        storage.scan(prefix, &mut |key, value| entries.push((key.to_vec(), value.to_vec())));
        entries
    }

    fn apply(storage: &mut dyn Storage, (kind, key, value): &(u8, Vec<u8>, u8)) {
        match kind {
            0 => storage.delete(key),
            1 => storage.delete_prefix(key),
            _ => storage.put(key, &[*value]),
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn a_frozen_disk_reads_its_own_writes_and_stores_them_only_when_it_thaws(
            writes in vec((0..6_u8, vec(1..4_u8, 1..4), any::<u8>()), 40),
        ) {
            let folder = tempfile::tempdir().unwrap();
            let options = Options { witness_folder: folder.path().join("witness") };
            let mut disk = Disk::new(Store::open(&folder.path().join("data"), options).unwrap());
            let mut model = MemoryStorage::default();
            for write in &writes[..20] {
                apply(&mut disk, write);
                apply(&mut model, write);
            }
            disk.commit(Term::Lasting).unwrap();
            let stored = contents(&mut model, &[]);

            disk.freeze();
            for write @ (_, key, _) in &writes[20..] {
                apply(&mut disk, write);
                apply(&mut model, write);
                prop_assert_eq!(disk.get(key), model.get(key));
                prop_assert_eq!(contents(&mut disk, &key[..1]), contents(&mut model, &key[..1]));
            }
            prop_assert_eq!(contents(&mut disk.store, &[]), stored);

            disk.thaw(1000).unwrap();
            prop_assert_eq!(contents(&mut disk.store, &[]), contents(&mut model, &[]));
        }
    }
}
