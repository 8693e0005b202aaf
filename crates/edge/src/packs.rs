//! The packs that the core has put out, each in a file that has no name.
//!
//! A file lets the kernel send a pack from its page cache, and drop those pages when memory is
//! short. Without a name it ends with the process and is in no backup, so it needs no fsync.
//! Cost: one descriptor for each pack, and about [`PACKS_KEPT_BYTES`] of disk, or twice that while
//! readers linger on old packs.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Write},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use driftwood_protocol::download::{PACKS_KEPT_BYTES, PackId};

use crate::metrics::Metrics;

/// The newest packs.
pub(crate) struct Packs {
    folder: PathBuf,
    limit_bytes: u64,
    files: Mutex<Files>,
    metrics: Arc<Metrics>,
}

/// One pack.
#[derive(Clone)]
pub(crate) struct Pack {
    pub id: PackId,
    pub file: Arc<File>,
    pub bytes: u64,
}

/// Both queues have the oldest first.
#[derive(Default)]
struct Files {
    kept: VecDeque<Pack>,
    kept_bytes: u64,
    /// Packs that are no longer kept, with their lengths. Downloads that have begun may finish.
    dropped: VecDeque<(Weak<File>, u64)>,
    dropped_bytes: u64,
}

impl Packs {
    /// The files will be on the volume of `folder`.
    pub fn new(folder: PathBuf, metrics: Arc<Metrics>) -> Self {
        Self { folder, limit_bytes: PACKS_KEPT_BYTES, files: Mutex::default(), metrics }
    }

    /// A pack that cannot be written is not found later, and its devices download without it.
    pub fn keep(&self, id: PackId, bytes: &[u8]) {
        self.metrics.packs_made.inc();
        match self.write(bytes) {
            Ok(file) => self.add(Pack { id, file: file.into(), bytes: bytes.len() as u64 }),
            Err(error) => {
                if self.metrics.pack_failures.inc().is_multiple_of(100) {
                    tracing::warn!(%error, "cannot write a pack; devices will download without it");
                }
            }
        }
    }

    pub fn find(&self, id: PackId) -> Option<Pack> {
        self.lock().kept.iter().rfind(|pack| pack.id == id).cloned()
    }

    /// Gives the disk back, for a database that needs it more.
    pub fn clear(&self) {
        drop(std::mem::take(&mut *self.lock()));
        self.metrics.pack_kept_bytes.set(0);
    }

    fn write(&self, bytes: &[u8]) -> io::Result<File> {
        let mut file = tempfile::tempfile_in(&self.folder)?;
        file.write_all(bytes).map(|()| file)
    }

    fn add(&self, pack: Pack) {
        let files = &mut *self.lock();
        files.kept_bytes += pack.bytes;
        files.kept.push_back(pack);
        while let Some(oldest) =
            files.kept.pop_front_if(|oldest| files.kept_bytes - oldest.bytes >= self.limit_bytes)
        {
            files.kept_bytes -= oldest.bytes;
            files.dropped_bytes += oldest.bytes;
            files.dropped.push_back((Arc::downgrade(&oldest.file), oldest.bytes));
        }
        // Otherwise readers that never finish could each hold another pack, and fill the disk.
        while files.dropped_bytes > self.limit_bytes
            && let Some((file, bytes)) = files.dropped.pop_front()
        {
            files.dropped_bytes -= bytes;
            drop(file.upgrade().map(|file| file.set_len(0)));
        }
        self.metrics.pack_kept_bytes.set(files.kept_bytes.cast_signed());
    }

    fn lock(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packs(folder: impl Into<PathBuf>) -> Packs {
        Packs { limit_bytes: 250, ..Packs::new(folder.into(), Metrics::new()) }
    }

    fn keep(packs: &Packs, numbers: impl IntoIterator<Item = u8>) {
        numbers.into_iter().for_each(|n| packs.keep(PackId([n; 16]), &[n; 100]));
    }

    fn found(packs: &Packs) -> Vec<u8> {
        (0..10).filter(|&n| packs.find(PackId([n; 16])).is_some()).collect()
    }

    #[test]
    fn the_newest_packs_are_kept_in_no_named_file_and_one_that_is_made_again_is_new() {
        let folder = tempfile::tempdir().unwrap();
        let packs = packs(folder.path());
        keep(&packs, [0, 1, 2, 3]);
        assert_eq!(found(&packs), [1, 2, 3]);
        keep(&packs, [2, 4, 5]);
        assert_eq!(found(&packs), [2, 4, 5]);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn a_reader_holds_a_dropped_pack_only_for_a_while() {
        let packs = packs(std::env::temp_dir());
        keep(&packs, [0]);
        let held = packs.find(PackId([0; 16])).unwrap();
        keep(&packs, 1..5);
        assert_eq!((found(&packs), held.file.metadata().unwrap().len()), (vec![2, 3, 4], 100));
        keep(&packs, [5]);
        assert_eq!(held.file.metadata().unwrap().len(), 0);
    }

    #[test]
    fn a_pack_that_cannot_be_written_is_not_found() {
        let packs = packs("/dev/null");
        keep(&packs, [0]);
        assert_eq!((found(&packs), packs.metrics.pack_failures.get()), (vec![], 1));
    }
}
