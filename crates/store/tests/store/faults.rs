//! Full and damaged disks.

use std::fs;

use driftwood_protocol::Storage;
use driftwood_store::StoreError;

use crate::{Machine, contents, save};

#[test]
fn a_full_disk_fails_the_whole_transaction_and_later_commits_work() {
    let machine = Machine::new();
    let mut store = machine.open("a");
    save(&mut store, b"kept", b"before");
    store.limit_size(100_000).unwrap();

    store.put(b"kept", b"after");
    store.put(b"huge", &[7; 200_000]);
    store.put(b"later", b"value");
    assert_eq!(store.get(b"kept"), None, "a poisoned transaction reads nothing");
    assert!(matches!(store.commit(), Err(StoreError::Full)));
    assert!(store.start().vouched);
    assert_eq!(contents(&mut store, &[]), [(b"kept".to_vec(), b"before".to_vec())]);

    save(&mut store, b"small", b"fits");
    store.limit_size(u64::MAX).unwrap();
    save(&mut store, b"huge", &[7; 200_000]);
}

#[test]
fn a_folder_opens_even_if_the_logs_index_cannot_be_made() {
    let machine = Machine::new();
    save(&mut machine.open("a"), b"key", b"value");
    // On a full disk that file is the first thing to fail. A link to nowhere fails the same way.
    std::os::unix::fs::symlink("/nowhere/index", machine.path("a/driftwood.db-shm")).unwrap();
    let mut store = machine.open("a");
    assert!(store.start().vouched);
    assert_eq!(store.get(b"key").unwrap(), b"value");
    save(&mut store, b"key", b"more");
}

#[test]
fn a_failed_first_commit_does_not_make_a_copy_vouched_for() {
    let machine = Machine::new();
    save(&mut machine.open("a"), b"key", b"value");
    machine.copy("a", "b");
    let mut store = machine.open("b");
    store.limit_size(100_000).unwrap();
    store.put(b"huge", &[7; 200_000]);
    assert!(store.commit().is_err());
    assert!(!store.start().vouched);
}

#[test]
fn a_flipped_bit_anywhere_is_an_error_or_harmless_but_never_data() {
    let machine = Machine::new();
    let mut store = machine.open("sound");
    (0..250_u8).for_each(|n| store.put(&[6, n], &[n; 10]));
    save(&mut store, &[4], &[9; 6000]);
    let expected = contents(&mut store, &[]);
    drop(store);

    let sound = fs::read(machine.path("sound/driftwood.db")).unwrap();
    let page_headers = (0..sound.len()).filter(|offset| offset % 4096 < 12);
    let mut errors = 0;
    for offset in (0..sound.len()).step_by(61).chain(page_headers) {
        machine.copy("sound", "a");
        let mut damaged = sound.clone();
        damaged[offset] ^= 1 << (offset % 8);
        fs::write(machine.path("a/driftwood.db"), damaged).unwrap();
        match machine.try_open("a") {
            Ok(mut store) => {
                for (key, value) in &expected {
                    assert_eq!(store.get(key).as_ref(), Some(value), "damage at byte {offset}");
                }
            }
            Err(_) => errors += 1,
        }
    }
    assert!(errors > 100, "only {errors} flips were noticed");
}

#[test]
fn damage_found_while_running_fails_the_commit() {
    let machine = Machine::new();
    let mut store = machine.open("a");
    save(&mut store, b"key", b"value");
    let intruder = rusqlite::Connection::open(machine.path("a/driftwood.db")).unwrap();
    intruder.execute("UPDATE entries SET value = zeroblob(9) WHERE length(key) = 3", []).unwrap();

    assert_eq!(store.get(b"key"), None);
    store.put(b"conclusion", b"the key is absent");
    assert!(matches!(store.commit(), Err(StoreError::Damaged(_))));
    assert_eq!(store.get(b"conclusion"), None);
}

#[test]
fn a_key_that_is_damaged_while_running_is_an_error_and_never_absent() {
    let key = |n: usize| format!("key-{n:04}").into_bytes();
    let value = |n: usize| vec![7; if n.is_multiple_of(5) { 2000 } else { 100 }];
    // Keys in leaves and above them, of small values and large, made greater or less.
    for (n, digit) in (0..120).map(|n| (n, if n % 2 == 0 { b'9' } else { b'!' })) {
        let machine = Machine::new();
        let mut store = machine.open("a");
        (0..120).for_each(|n| store.put(&key(n), &value(n)));
        store.commit().unwrap();

        let path = machine.path("a/driftwood.db");
        let intruder = rusqlite::Connection::open(&path).unwrap();
        intruder.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
        let mut file = fs::read(&path).unwrap();
        let copies = file.windows(8).enumerate().filter(|(_, bytes)| *bytes == key(n));
        Vec::from_iter(copies.map(|(at, _)| at)).into_iter().for_each(|at| file[at + 4] = digit);
        fs::write(&path, file).unwrap();
        // Another's commit makes SQLite drop its cache.
        intruder.execute_batch("PRAGMA application_id = 1").unwrap();

        for other in (0..120).filter(|other| other % 10 == 0 || n.abs_diff(*other) < 2) {
            let found = store.get(&key(other));
            assert!(store.commit().is_err() || found == Some(value(other)), "{other} beside {n}");
            let found = contents(&mut store, &key(other));
            assert!(store.commit().is_err() || found.len() == 1, "a scan of {other} beside {n}");
        }
    }
}

#[test]
fn a_page_header_that_is_damaged_while_running_hides_no_row() {
    let machine = Machine::new();
    let mut store = machine.open("a");
    (0..5000_u16).for_each(|n| store.put(&n.to_be_bytes(), &[7; 20]));
    store.commit().unwrap();
    store.trim(0).unwrap();
    store.limit_cache(0).unwrap();

    // Each leaf of the tree loses its last row.
    let path = machine.path("a/driftwood.db");
    let mut file = fs::read(&path).unwrap();
    file.chunks_mut(4096).filter(|page| page[0] == 0x0a).for_each(|page| page[4] -= 1);
    fs::write(&path, file).unwrap();
    for n in 0..5000_u16 {
        let found = store.get(&n.to_be_bytes());
        assert!(store.commit().is_err() || found.is_some(), "{n} passes for absent");
    }
    let snapshot = driftwood_store::snapshot(&machine.path("a"), &machine.path("snapshot"));
    assert!(snapshot.is_err(), "a backup would lack the rows for good");
}

/// Makes five commits of three frames or more, and returns the log with its length after each.
/// Folder `killed` and the witnesses in `killed-witnesses` are as a kill would then leave them.
fn log_of_a_killed_store(machine: &Machine) -> (Vec<u8>, Vec<usize>) {
    save(&mut machine.open("a"), b"key", b"value");
    let mut store = machine.open("a");
    let log = || fs::read(machine.path("a/driftwood.db-wal")).unwrap();
    let commit = |n: u8| {
        machine.copy("witnesses", "earlier-witnesses");
        save(&mut store, &[n], &[n; 6000]);
        log().len()
    };
    let ends = (0..5).map(commit).collect();
    machine.copy("a", "killed");
    machine.copy("witnesses", "killed-witnesses");
    (log(), ends)
}

fn open_with_log(machine: &Machine, log: &[u8], witnesses: &str) -> Result<usize, StoreError> {
    machine.copy("killed", "a");
    machine.copy(witnesses, "witnesses");
    fs::write(machine.path("a/driftwood.db-wal"), log).unwrap();
    machine.try_open("a").map(|mut store| contents(&mut store, &[]).len() - 1)
}

#[test]
fn a_flipped_bit_in_the_log_is_reported_and_in_its_last_commit_too_if_the_witness_is_there() {
    let machine = Machine::new();
    let (log, ends) = log_of_a_killed_store(&machine);
    fs::create_dir(machine.path("no-witnesses")).unwrap();
    assert_eq!(open_with_log(&machine, &log, "killed-witnesses").unwrap(), 5);
    let frame_headers = (0..log.len()).filter(|at| at % 4120 < 56 && at % 7 == 0);
    for at in (0..32).chain(frame_headers).chain((0..log.len()).step_by(997)) {
        let mut damaged = log.clone();
        damaged[at] ^= 1 << (at % 8);
        let witnesses = if at < ends[2] { "no-witnesses" } else { "killed-witnesses" };
        let opened = open_with_log(&machine, &damaged, witnesses);
        assert!(opened.is_err(), "damage at byte {at} of {ends:?} leaves {opened:?} commits");
    }
}

#[test]
fn a_bad_sector_at_the_start_of_the_log_is_reported_until_the_log_is_cut() {
    let machine = Machine::new();
    let (log, _) = log_of_a_killed_store(&machine);
    fs::create_dir(machine.path("no-witnesses")).unwrap();
    for witnesses in ["killed-witnesses", "no-witnesses"] {
        for (bytes, filling) in [(512, 0), (4096, 0), (4096, 0xee), (3 * 4096, 0)] {
            let mut damaged = log.clone();
            damaged[..bytes].fill(filling);
            let opened = open_with_log(&machine, &damaged, witnesses);
            assert!(matches!(opened, Err(StoreError::DamagedLog)), "{bytes} bytes: {opened:?}");
            assert!(matches!(machine.try_open("a"), Err(StoreError::DamagedLog)));
            driftwood_store::Wreck::open(&machine.path("a")).unwrap().cut_log().unwrap();
            assert_eq!(contents(&mut machine.open("a"), &[]).len(), 1);
        }
    }
}

#[test]
fn a_power_cut_that_tears_the_header_as_the_log_starts_again_is_not_taken_for_damage() {
    let machine = Machine::new();
    let (mut log, _) = log_of_a_killed_store(&machine);
    // The store has closed, so its database has all of that log.
    machine.copy("a", "killed");
    log[..512].fill(0xee);
    assert_eq!(open_with_log(&machine, &log, "killed-witnesses").unwrap(), 5);
}

#[test]
fn a_commit_that_a_power_cut_has_torn_is_not_taken_for_damage() {
    let machine = Machine::new();
    let (log, ends) = log_of_a_killed_store(&machine);
    for sector in (ends[3]..ends[4] - 512).step_by(512) {
        let mut torn = log.clone();
        torn[sector..sector + 512].fill(0xee);
        for torn in [&torn, &log[..sector]] {
            assert_eq!(open_with_log(&machine, torn, "earlier-witnesses").unwrap(), 4);
        }
    }
}

#[test]
fn damage_in_the_log_of_a_running_store_is_reported_when_the_log_is_folded_in() {
    let machine = Machine::new();
    let mut store = machine.open("a");
    store.limit_log(256).unwrap();
    save(&mut store, b"never read again", &[7; 20_000]);
    let path = machine.path("a/driftwood.db-wal");
    let mut log = fs::read(&path).unwrap();
    let at = log.windows(4000).position(|bytes| bytes == [7; 4000]).unwrap();
    log[at] ^= 1;
    fs::write(&path, log).unwrap();

    let failure = (0..200).find_map(|n| {
        store.put(b"key", &[n]);
        store.commit().err()
    });
    assert!(matches!(failure, Some(StoreError::Damaged(_))), "{failure:?}");
}
