//! A busy store, whose commits go to its redo log.

use driftwood_protocol::MemoryStorage;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const LOG: &str = "driftwood.redo";
const BLOCK: usize = 4096;

/// A store whose database has `base`, and whose log has a record of two blocks for each of `a`, `b` and `c`.
fn with_three_records(machine: &Machine) -> Store {
    let mut store = machine.open("edge");
    save(&mut store, b"base", b"0");
    store.set_busy(true);
    [b"a", b"b"].into_iter().for_each(|key| save(&mut store, key, &[7; 6000]));
    machine.copy("witnesses", "witnesses before c");
    save(&mut store, b"c", &[7; 6000]);
    store
}

fn zero_block(machine: &Machine, block: usize) {
    let path = machine.path("edge").join(LOG);
    let mut bytes = fs::read(&path).unwrap();
    bytes[block * BLOCK..][..BLOCK].fill(0);
    fs::write(path, bytes).unwrap();
}

#[test]
fn it_reads_as_a_map_through_spills_roll_backs_and_restarts() {
    for seed in 0..4 {
        let (machine, mut random) = (Machine::new(), StdRng::seed_from_u64(seed));
        let mut store = machine.open("edge");
        let (mut committed, mut model) = (MemoryStorage::default(), MemoryStorage::default());
        let mut replays = 0;
        save(&mut store, &[9], b"");
        [&mut committed, &mut model].into_iter().for_each(|it| it.put(&[9], b""));
        for step in 0..600_u32 {
            let key = Vec::from_iter(
                (0..random.random_range(1..4)).map(|_| random.random_range(1..4_u8)),
            );
            let both: [&mut dyn Storage; 2] = [&mut store, &mut model];
            match random.random_range(0..40) {
                0..16 => {
                    let repeats = [1, 1, 1, 3000, 3000, 300_000][random.random_range(0..6)];
                    both.into_iter()
                        .for_each(|it| it.put(&key, &step.to_le_bytes().repeat(repeats)));
                }
                16..21 => both.into_iter().for_each(|it| it.delete(&key)),
                21..24 => both.into_iter().for_each(|it| it.delete_prefix(&key)),
                24..33 => {
                    store.commit().unwrap();
                    committed = model.clone();
                }
                33..37 => store.set_busy(true),
                37 => store.set_busy(false),
                choice => {
                    if choice == 38 {
                        store.roll_back();
                    } else {
                        drop(store);
                        store = machine.open("edge");
                        replays += u32::from(store.has_logged());
                    }
                    assert!(store.start().vouched, "seed {seed}, step {step}");
                    model = committed.clone();
                }
            }
            assert!(store.get(&key) == model.get(&key), "seed {seed}, step {step}");
            assert!(contents(&mut store, &key[..1]) == contents(&mut model, &key[..1]));
        }
        assert!(replays > 0, "seed {seed} never opened a log");
    }
}

#[test]
fn the_log_stays_small_and_its_old_records_do_not_come_back() {
    let machine = Machine::new();
    let mut store = with_three_records(&machine);
    for round in 0..40 {
        store.delete(&[1, round]);
        save(&mut store, &[1, round + 1], &vec![round; 1 << 20]);
    }
    drop(store);
    assert!(folder_bytes(&machine.path("edge")) < 28 << 20);
    assert!(contents(&mut machine.open("edge"), &[1]) == [(vec![1, 40], vec![39; 1 << 20])]);
}

#[test]
#[cfg(unix)]
fn a_backlog_of_some_seconds_stays_in_the_log_and_a_longer_one_does_not() {
    for (backlog_mb, stays) in [(8, true), (30, false)] {
        let machine = Machine::new();
        let mut store = with_three_records(&machine);
        for number in 0..48_u8 {
            number.checked_sub(backlog_mb).inspect(|&old| store.delete(&[1, old]));
            store.put_owned(&[1, number], vec![number; 1 << 20]);
            store.commit().unwrap();
        }
        drop(store);
        let database_bytes = machine.path("edge/driftwood.db").metadata().unwrap().len();
        assert_eq!(database_bytes < 1 << 20, stays);
        assert_eq!(contents(&mut machine.open("edge"), &[1]).len(), usize::from(backlog_mb));
    }
}

#[test]
fn the_batches_of_one_long_turn_go_to_the_log() {
    let machine = Machine::new();
    let mut store = with_three_records(&machine);
    (0..6).for_each(|number| store.put_owned(&[1, number], vec![number; 1 << 20]));
    store.commit().unwrap();
    assert!(store.has_logged());
}

#[test]
fn a_record_that_a_power_cut_has_torn_is_dropped_whole() {
    for block in [4, 5] {
        let machine = Machine::new();
        drop(with_three_records(&machine));
        zero_block(&machine, block);
        machine.copy("witnesses before c", "witnesses");
        let mut store = machine.open("edge");
        assert!(store.start().vouched && store.get(b"b").is_some() && store.get(b"c").is_none());
        store.set_busy(true);
        save(&mut store, b"d", b"1");
        drop(store);
        assert_eq!(contents(&mut machine.open("edge"), &[]).len(), 4);
    }
}

#[test]
fn damage_to_any_block_of_a_saved_record_is_reported() {
    for block in 0..6 {
        let machine = Machine::new();
        drop(with_three_records(&machine));
        zero_block(&machine, block);
        assert!(matches!(machine.try_open("edge"), Err(StoreError::DamagedLog)), "block {block}");
    }
}

#[test]
fn damage_before_the_last_record_is_reported_though_the_witness_is_gone() {
    for block in 0..4 {
        let machine = Machine::new();
        drop(with_three_records(&machine));
        zero_block(&machine, block);
        fs::remove_dir_all(machine.path("witnesses")).unwrap();
        assert!(matches!(machine.try_open("edge"), Err(StoreError::DamagedLog)), "block {block}");
    }
}

#[test]
fn a_database_without_its_log_or_beside_another_is_an_old_disk() {
    let machine = Machine::new();
    let mut store = with_three_records(&machine);
    machine.copy("edge", "old");
    store.set_busy(false);
    store.commit().unwrap();
    store.set_busy(true);
    save(&mut store, b"later", b"1");
    drop(store);
    fs::rename(machine.path("edge").join(LOG), machine.path("old").join(LOG)).unwrap();
    assert!(machine.open("edge").is_disowned());
    assert_eq!(contents(&mut machine.open("old"), &[]), [(b"base".to_vec(), b"0".to_vec())]);
}

#[test]
fn a_store_that_is_no_longer_busy_has_everything_in_its_database() {
    let machine = Machine::new();
    let mut store = with_three_records(&machine);
    store.set_busy(false);
    store.commit().unwrap();
    drop(store);
    assert!(!machine.path("edge").join(LOG).exists());
    let mut store = machine.open("edge");
    assert!(store.start().vouched && contents(&mut store, &[]).len() == 4);
}

#[test]
fn damage_to_the_commit_under_the_log_is_reported_though_the_witness_is_gone() {
    let machine = Machine::new();
    let _open = with_three_records(&machine);
    machine.copy("edge", "after a power cut");
    let path = machine.path("after a power cut").join("driftwood.db-wal");
    let mut bytes = fs::read(&path).unwrap();
    // The last page only declares the redo log.
    let in_last_page_of_base = bytes.len() - 3 * BLOCK / 2;
    bytes[in_last_page_of_base] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(matches!(machine.try_open("after a power cut"), Err(StoreError::DamagedLog)));
}
