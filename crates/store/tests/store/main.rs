//! The store on a real disk.

mod faults;
mod in_place;
mod old_parts;
mod power_cuts;
mod redo;
mod size;
mod storage;
mod versions;
mod witness;

use std::fs;
use std::path::{Path, PathBuf};

use driftwood_protocol::Storage;
use driftwood_store::{Options, Store, StoreError};

/// A place for folders, their backups and their witnesses.
struct Machine(tempfile::TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn try_open(&self, name: &str) -> Result<Store, StoreError> {
        Store::open(&self.path(name), Options { witness_folder: self.path("witnesses") })
    }

    fn open(&self, name: &str) -> Store {
        self.try_open(name).unwrap()
    }

    /// Replaces one folder with a copy of another.
    fn copy(&self, from: &str, to: &str) {
        let _ = fs::remove_dir_all(self.path(to));
        fs::create_dir(self.path(to)).unwrap();
        for file in fs::read_dir(self.path(from)).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), self.path(to).join(file.file_name())).unwrap();
        }
    }
}

fn save(store: &mut Store, key: &[u8], value: &[u8]) {
    store.put(key, value);
    store.commit().unwrap();
}

fn contents(store: &mut dyn Storage, prefix: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut entries = Vec::new();
    store.scan(prefix, &mut |key, value| entries.push((key.to_vec(), value.to_vec())));
    entries
}

fn folder_bytes(folder: &Path) -> u64 {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
}
