//! The store behaves as an ordered map with transactions.

use driftwood_protocol::{MemoryStorage, Storage};
use driftwood_store::StoreError;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::{Machine, contents};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn it_agrees_with_storage_in_memory(steps in vec((
        0..10,
        vec(prop::sample::select(vec![0_u8, 1, 254, 255]), 1..4),
        prop::sample::select(vec![0_usize, 10, 897, 900, 12_000]),
        any::<u8>(),
    ), 0..80)) {
        let machine = Machine::new();
        let mut store = machine.open("a");
        let (mut model, mut committed) = (MemoryStorage::default(), MemoryStorage::default());
        for (action, key, length, byte) in steps {
            let mut both = |write: &dyn Fn(&mut dyn Storage)| {
                write(&mut store);
                write(&mut model);
            };
            match action {
                0 => both(&|disk| disk.delete(&key)),
                1 => both(&|disk| disk.delete_prefix(&key)),
                2 => {
                    store.commit().unwrap();
                    committed = model.clone();
                }
                3 => {
                    store.roll_back();
                    model = committed.clone();
                }
                4 => {
                    drop(store);
                    (store, model) = (machine.open("a"), committed.clone());
                }
                _ => both(&|disk| disk.put(&key, &vec![byte; length])),
            }
            prop_assert_eq!(store.get(&key), model.get(&key));
            prop_assert_eq!(contents(&mut store, &key[..1]), contents(&mut model, &key[..1]));
        }
        prop_assert_eq!(contents(&mut store, &[]), contents(&mut model, &[]));
    }
}

#[test]
fn damage_that_the_replica_reports_fails_the_commit_and_keeps_none_of_it() {
    let machine = Machine::new();
    let mut store = machine.open("a");
    store.put(b"before", b"1");
    store.report_damage("batch");
    store.put(b"after", b"2");
    assert!(matches!(store.commit(), Err(StoreError::Damaged(_))));
    assert_eq!(contents(&mut store, b""), []);
}

#[test]
fn a_folder_opens_once_at_a_time() {
    let machine = Machine::new();
    let store = machine.open("a");
    assert!(matches!(machine.try_open("a"), Err(StoreError::Locked(_))));
    drop(store);
    machine.open("a");
}
