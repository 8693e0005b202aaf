//! A power cut keeps any of the sectors that were not synced. None of that is damage.

use super::*;

const SECTOR: usize = 512;
const FRAME: usize = 4120;
const WAL: &str = "driftwood.db-wal";

/// Starts on the folder `cut` with these `bytes` in `file`, and no witness. Gives the value of `key`.
fn value_after_reboot(machine: &Machine, file: &str, bytes: &[u8]) -> Option<Vec<u8>> {
    machine.copy("cut", "rebooted");
    fs::write(machine.path("rebooted").join(file), bytes).unwrap();
    let mut store = machine.open("rebooted");
    assert!(!store.is_disowned());
    store.get(b"key")
}

/// `written`, with each subset of these `sectors` as it is in `synced`.
fn tears(synced: &[u8], written: &[u8], sectors: Vec<usize>) -> impl Iterator<Item = Vec<u8>> {
    (0..1 << sectors.len()).map(move |subset| {
        let mut torn = written.to_vec();
        for (_, sector) in sectors.iter().enumerate().filter(|(n, _)| subset >> n & 1 == 1) {
            let bytes = sector * SECTOR..(sector + 1) * SECTOR;
            torn[bytes.clone()].copy_from_slice(&synced[bytes]);
        }
        torn
    })
}

/// Has the database's log start again, over frames that each end a commit.
fn use_the_log(store: &mut Store, frames: u32) {
    store.limit_log(4 * frames).unwrap();
    (0..frames).for_each(|n| save(store, b"filling", &n.to_le_bytes().repeat(200)));
    store.limit_log(4096).unwrap();
}

#[test]
fn any_sectors_of_a_small_commit_may_be_lost_in_either_log() {
    for (file, is_busy) in [(WAL, false), ("driftwood.redo", true)] {
        let machine = Machine::new();
        let mut store = machine.open("edge");
        use_the_log(&mut store, 20);
        if is_busy {
            store.set_busy(true);
            (1..5).for_each(|n| save(&mut store, b"filling", &[n; 5000]));
            store.put(b"too large for the redo log", &vec![1; 3 << 20]);
            store.delete(b"too large for the redo log");
            store.commit().unwrap();
            store.trim(0).unwrap();
        }
        save(&mut store, b"key", b"old");
        let read = || fs::read(machine.path("edge").join(file)).unwrap();
        let (synced, new) = (read(), vec![9; if is_busy { 3000 } else { 800 }]);
        save(&mut store, b"key", &new);
        machine.copy("edge", "cut");
        let written = read();
        let pairs = synced.chunks(SECTOR).zip(written.chunks(SECTOR)).enumerate();
        let sectors = Vec::from_iter(pairs.filter(|(_, (a, b))| a != b).map(|(n, _)| n));
        assert!(sectors.len() > 2 && synced.len() == written.len());
        for torn in tears(&synced, &written, sectors) {
            let expected = if torn == written { &new[..] } else { b"old" };
            assert_eq!(value_after_reboot(&machine, file, &torn).unwrap(), expected);
        }
    }
}

#[test]
fn a_frame_whose_header_is_torn_does_not_pass_for_a_commit() {
    let machine = Machine::new();
    let mut store = machine.open("edge");
    use_the_log(&mut store, 100);
    save(&mut store, b"key", b"old");
    let read = || fs::read(machine.path("edge").join(WAL)).unwrap();
    let synced = read();
    save(&mut store, b"key", &[9; 300_000]);
    machine.copy("edge", "cut");
    let written = read();
    for header in (8..72).map(|frame| 32 + frame * FRAME) {
        for torn in tears(&synced, &written, vec![header / SECTOR, header / SECTOR + 1]).skip(1) {
            assert_eq!(value_after_reboot(&machine, WAL, &torn).unwrap(), b"old");
        }
    }
}

#[test]
fn a_write_that_has_outgrown_the_cache_is_dropped_after_any_number_of_logged_commits() {
    for logged in 0..3 {
        let machine = Machine::new();
        let mut store = machine.open("edge");
        save(&mut store, b"key", b"old");
        store.set_busy(true);
        (0..logged).for_each(|n| save(&mut store, b"logged", &[n]));
        store.limit_cache(64).unwrap();
        store.put(b"key", b"new");
        (0..4000_u16).for_each(|n| store.put(&[&b"row"[..], &n.to_be_bytes()].concat(), &[7; 800]));
        machine.copy("edge", "cut");
        let log = fs::read(machine.path("cut").join(WAL)).unwrap();
        assert!(log.len() > 1 << 20, "nothing has been spilled");
        assert_eq!(value_after_reboot(&machine, WAL, &log).unwrap(), b"old");
    }
}
