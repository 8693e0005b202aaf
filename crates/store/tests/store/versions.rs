//! Folders of earlier and later versions. Real ones are opened in `cli/tests/cli/old_folders.rs`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use driftwood_protocol::{STORAGE_VERSION, STORAGE_VERSIONS, Storage};
use driftwood_store::{StoreError, snapshot};
use rusqlite::Connection;

use crate::{Machine, contents, save};

const OLDEST: u32 = *STORAGE_VERSIONS.start();

impl Machine {
    /// Makes folder `a`. Its version is only in the log until the connection is dropped.
    fn make_of_version(&self, version: u32) -> Connection {
        save(&mut self.open("a"), b"key", b"value");
        let database = Connection::open(self.path("a/driftwood.db")).unwrap();
        database.pragma_update(None, "user_version", version).unwrap();
        // Releases before version 6 wrote no copy of it, and all later ones must.
        let copy = [b'D', b'w', version as u8, !(version as u8)];
        let copy = if version < 6 { 0 } else { u32::from_be_bytes(copy) };
        database.pragma_update(None, "application_id", copy).unwrap();
        database
    }

    /// The version that a kill would leave in folder `a`.
    fn version(&self) -> u32 {
        self.copy("a", "killed");
        let database = Connection::open(self.path("killed/driftwood.db")).unwrap();
        database.query_row("PRAGMA user_version", [], |row| row.get(0)).unwrap()
    }

    fn files(&self, name: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.path(name)).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    fn flip(&self, name: &str, bit: usize) {
        let path = self.path(name).join("driftwood.db");
        let mut file = fs::read(&path).unwrap();
        file[bit / 8] ^= 1 << (bit % 8);
        fs::write(path, file).unwrap();
    }
}

fn bits_of_the_version_and_its_copy() -> impl Iterator<Item = usize> {
    (60 * 8..64 * 8).chain(68 * 8..72 * 8)
}

#[test]
fn a_flipped_bit_in_the_version_or_its_copy_is_mended() {
    let machine = Machine::new();
    save(&mut machine.open("new"), b"key", b"value");
    let mut store = machine.open("new");
    save(&mut store, b"other", b"is only in the log");
    machine.copy("new", "killed");
    drop(store);
    machine.make_of_version(OLDEST);
    save(&mut machine.open("a"), b"other", b"commits the migration");
    fs::create_dir(machine.path("backup")).unwrap();
    snapshot(&machine.path("a"), &machine.path("backup/driftwood.db")).unwrap();

    let versions =
        |name| fs::read(machine.path(name).join("driftwood.db")).unwrap()[60..72].to_vec();
    for name in ["new", "killed", "a", "backup"] {
        for bit in bits_of_the_version_and_its_copy() {
            machine.copy(name, "damaged");
            machine.flip("damaged", bit);
            let mut store = machine.try_open("damaged").expect(name);
            assert_eq!(contents(&mut store, &[]).len(), 2, "{name}, bit {bit}");
            drop(store);
            assert_eq!(versions("damaged"), versions("new"), "{name}, bit {bit}");
        }
    }
}

#[test]
fn a_flipped_bit_does_not_make_a_newer_folder_pass_for_one_of_ours() {
    let machine = Machine::new();
    machine.make_of_version(STORAGE_VERSION + 1);
    for bit in bits_of_the_version_and_its_copy() {
        machine.copy("a", "damaged");
        machine.flip("damaged", bit);
        let before = machine.files("damaged");
        let refusal = machine.try_open("damaged").err();
        assert!(matches!(refusal, Some(StoreError::Newer { .. })), "bit {bit}: {refusal:?}");
        assert!(machine.files("damaged") == before, "bit {bit}");
    }
}

#[test]
fn a_newer_folder_is_refused_and_untouched_however_it_was_left() {
    let machine = Machine::new();
    let database = machine.make_of_version(STORAGE_VERSION + 1);
    machine.copy("a", "killed");
    drop(database);
    machine.copy("a", "restored");
    fs::remove_file(machine.path("restored/lock")).unwrap();

    for name in ["a", "killed", "restored"] {
        let before = [name, "witnesses"].map(|name| machine.files(name));
        let refusal = machine.try_open(name).err();
        assert!(matches!(refusal, Some(StoreError::Newer { .. })), "{name}: {refusal:?}");
        assert!([name, "witnesses"].map(|name| machine.files(name)) == before, "{name}");
    }
}

#[test]
fn a_format_from_before_the_first_release_is_refused() {
    let machine = Machine::new();
    machine.make_of_version(OLDEST - 1);
    assert!(matches!(machine.try_open("a"), Err(StoreError::Format { .. })));
}

#[test]
fn a_migration_is_committed_with_the_first_write_that_finds_room_and_not_before() {
    let machine = Machine::new();
    machine.make_of_version(OLDEST);
    let mut store = machine.open("a");
    assert_eq!(store.get(b"key").unwrap(), b"value");
    store.commit().unwrap();
    assert_eq!(machine.version(), OLDEST);

    store.limit_size(0).unwrap();
    store.put(b"large", &[7; 1 << 20]);
    assert!(matches!(store.commit(), Err(StoreError::Full)));
    store.put(b"key", b"later");
    assert_eq!(machine.version(), OLDEST);
    store.commit().unwrap();
    assert_eq!(machine.version(), STORAGE_VERSION);
}

#[test]
fn a_migration_does_not_make_the_witness_vouch_for_a_copy() {
    let machine = Machine::new();
    machine.make_of_version(OLDEST);
    machine.copy("a", "copy");
    for _ in 0..2 {
        for (name, is_vouched) in [("a", true), ("copy", false)] {
            let mut store = machine.open(name);
            store.get(b"key");
            store.commit().unwrap();
            assert_eq!(store.start().vouched, is_vouched);
        }
    }
}
