//! Folders of which a part has gone back, or is missing, though all that is there fits its checksum.

use super::*;

const PAGE: usize = 4096;

#[test]
fn no_older_version_of_a_page_passes_for_data() {
    let machine = Machine::new();
    let file = machine.path("a/driftwood.db");
    let versions = [1_u8, 2, 3].map(|round| {
        let mut store = machine.open("a");
        for n in (0..200_u8).step_by(round.into()) {
            store.put(&[6, n], &vec![round; if n % 30 == 0 { 6000 } else { 100 }]);
        }
        store.delete(&[6, 50 * round + 1]);
        store.delete_prefix(&[7]);
        save(&mut store, &[7, round], b"value");
        let entries = contents(&mut store, &[]);
        drop(store);
        (fs::read(&file).unwrap(), entries)
    });
    let ((latest, entries), mut refusals) = (&versions[2], 0);
    for (at, page) in versions[..2].iter().flat_map(|(old, _)| old.chunks(PAGE).enumerate()) {
        let mut mixed = latest.clone();
        mixed[at * PAGE..][..PAGE].copy_from_slice(page);
        fs::write(&file, mixed).unwrap();
        match machine.try_open("a") {
            Ok(mut store) => assert!(contents(&mut store, &[]) == *entries, "page {at}"),
            Err(_) => refusals += 1,
        }
    }
    assert!(refusals > 10, "only {refusals} pages had changed");
}

#[test]
fn a_redo_log_that_has_lost_its_end_is_an_old_disk_though_the_witness_is_gone() {
    let machine = Machine::new();
    let mut store = machine.open("edge");
    save(&mut store, b"base", b"0");
    store.set_busy(true);
    // Some records end where the file once did, and some lie across that place.
    (1..=90).for_each(|n| save(&mut store, &[n], &vec![n; if n <= 64 { 1 } else { 9000 }]));
    drop(store);

    let log = fs::read(machine.path("edge/driftwood.redo")).unwrap();
    let zeros = vec![0; log.len()];
    let zeroed_end = [&log[..30 * PAGE], &zeros[30 * PAGE..]].concat();
    let cuts = (0..log.len()).step_by(PAGE).flat_map(|at| [&log[..at], &log[..at + 60]]);
    for (n, left) in cuts.chain([&log[..], &zeros, &zeroed_end]).map(Some).chain([None]).enumerate()
    {
        let name = format!("rebooted-{n}");
        machine.copy("edge", &name);
        let path = machine.path(&name).join("driftwood.redo");
        left.map_or_else(|| fs::remove_file(&path), |left| fs::write(&path, left)).unwrap();
        for start in ["first", "second"] {
            let mut store = machine.open(&name);
            let (is_whole, bytes) = (contents(&mut store, &[]).len() == 91, left.map(<[u8]>::len));
            assert!(is_whole || store.is_disowned(), "{bytes:?} bytes, at the {start} start");
            assert!(left != Some(&log) || is_whole && !store.is_disowned());
        }
        fs::remove_dir_all(machine.path(&name)).unwrap();
    }
}

fn open_edge(machine: &Machine, name: &str) -> Store {
    let seat = driftwood_store::Seat { cluster: 1, edge: 0, tenure: 0 };
    let options = Options { witness_folder: machine.path(&format!("witness of {name}")) };
    Store::open_for(Some(seat), &machine.path(name), options).unwrap()
}

#[test]
fn an_edge_without_its_witness_knows_that_a_log_has_lost_its_last_commits() {
    for (is_busy, log) in [(false, "driftwood.db-wal"), (true, "driftwood.redo")] {
        let machine = Machine::new();
        let mut store = open_edge(&machine, "edge");
        save(&mut store, b"base", b"0");
        store.set_busy(is_busy);
        let mut after = |n| {
            save(&mut store, &[n], b"value");
            fs::read(machine.path("edge").join(log)).unwrap()
        };
        let logs = [1, 2, 3].map(&mut after);
        for (n, left) in [&[][..]].into_iter().chain(logs.iter().map(|it| &it[..])).enumerate() {
            let name = format!("rebooted-{n}");
            machine.copy("edge", &name);
            fs::write(machine.path(&name).join(log), left).unwrap();
            for _start in 0..2 {
                assert_eq!(open_edge(&machine, &name).is_disowned(), n < 3, "{log} has {n}");
                fs::remove_dir_all(machine.path(&format!("witness of {name}"))).unwrap();
            }
            // The edge has now stored that it must catch up.
            save(&mut open_edge(&machine, &name), b"doubt", b"noted");
            fs::remove_dir_all(machine.path(&format!("witness of {name}"))).unwrap();
            assert!(!open_edge(&machine, &name).is_disowned());
        }
    }
}

#[test]
fn a_note_of_the_last_commit_that_is_old_or_torn_says_nothing() {
    let machine = Machine::new();
    let mut store = open_edge(&machine, "edge");
    save(&mut store, b"a", b"1");
    let old = fs::read(machine.path("edge/driftwood.last")).unwrap();
    save(&mut store, b"b", b"2");
    for (n, left) in [&old[..], &old[..9], &[0xff; 24], &[]].into_iter().enumerate() {
        let name = format!("rebooted-{n}");
        machine.copy("edge", &name);
        fs::write(machine.path(&name).join("driftwood.last"), left).unwrap();
        assert!(!open_edge(&machine, &name).is_disowned());
    }
}

#[test]
fn a_snapshot_of_a_busy_store_needs_no_redo_log() {
    let machine = Machine::new();
    let mut store = machine.open("edge");
    save(&mut store, b"base", b"0");
    store.set_busy(true);
    save(&mut store, b"logged", b"1");
    fs::create_dir(machine.path("copy")).unwrap();
    driftwood_store::snapshot(&machine.path("edge"), &machine.path("copy/driftwood.db")).unwrap();
    let mut copy = machine.open("copy");
    assert!(!copy.is_disowned() && copy.get(b"base").is_some());
}

#[test]
fn lost_commits_are_reported_without_the_witness_and_the_next_start_still_knows() {
    let machine = Machine::new();
    let mut store = machine.open("edge");
    let log = || fs::read(machine.path("edge/driftwood.db-wal")).unwrap();
    save(&mut store, b"a", b"1");
    save(&mut store, b"b", b"2");
    let in_the_last_frame_of_b = log().len() - PAGE / 2;
    save(&mut store, b"c", b"3");
    machine.copy("edge", "rebooted");
    let mut damaged = log();
    damaged[in_the_last_frame_of_b] ^= 1;
    fs::write(machine.path("rebooted/driftwood.db-wal"), damaged).unwrap();
    assert!(matches!(machine.try_open("rebooted"), Err(StoreError::DamagedLog)));
    machine.copy("rebooted", "again");
    assert!(matches!(machine.try_open("again"), Err(StoreError::DamagedLog)));
}

/// As `2c0f1acd` leaves a folder.
fn drop_manifest(machine: &Machine, name: &str) {
    let database = rusqlite::Connection::open(machine.path(name).join("driftwood.db")).unwrap();
    assert_eq!(database.execute("DELETE FROM entries WHERE key = ?", [b"\0manifest"]), Ok(1));
}

#[test]
fn a_folder_without_a_manifest_has_sound_snapshots_before_its_first_commit_and_after() {
    let machine = Machine::new();
    save(&mut machine.open("edge"), b"key", b"value");
    drop_manifest(&machine, "edge");
    let mut store = machine.open("edge");
    for name in ["before", "after"] {
        let copy = machine.path(name);
        fs::create_dir(&copy).unwrap();
        driftwood_store::snapshot(&machine.path("edge"), &copy.join("driftwood.db")).unwrap();
        driftwood_store::verify_snapshot(&copy).unwrap();
        save(&mut store, b"more", name.as_bytes());
    }
}

#[test]
fn no_byte_of_the_commit_under_the_redo_log_hides_its_loss() {
    let machine = Machine::new();
    let mut store = machine.open("edge");
    save(&mut store, b"base", b"0");
    let log = fs::read(machine.path("edge/driftwood.db-wal")).unwrap();
    store.set_busy(true);
    save(&mut store, b"logged", b"1");
    for at in (log.len() - PAGE..log.len()).filter(|&at| log[at] != 0) {
        machine.copy("edge", "rebooted");
        let mut damaged = log.clone();
        damaged[at] ^= 1;
        fs::write(machine.path("rebooted/driftwood.db-wal"), damaged).unwrap();
        assert!(matches!(machine.try_open("rebooted"), Err(StoreError::DamagedLog)), "byte {at}");
    }
}
