//! Files that are removed or replaced while a store has them open.

#![cfg(unix)]

use super::*;

/// A store with `a` in its database's log, and `b` there too or, if it `is_busy`, in its redo log.
fn with_two_commits(machine: &Machine, is_busy: bool) -> Store {
    let mut store = machine.open("edge");
    save(&mut store, b"a", b"1");
    store.set_busy(is_busy);
    save(&mut store, b"b", b"2");
    store
}

/// What a start would find if the store were killed now.
fn keys_after_a_kill(machine: &Machine) -> Vec<u8> {
    machine.copy("edge", "killed");
    contents(&mut machine.open("killed"), b"").into_iter().flat_map(|(key, _)| key).collect()
}

#[test]
fn no_commit_succeeds_once_the_database_its_log_or_the_folder_is_removed_or_replaced() {
    for name in ["edge/driftwood.db", "edge/driftwood.db-wal", "edge"] {
        for (is_busy, is_replaced) in [(false, false), (false, true), (true, false), (true, true)] {
            let machine = Machine::new();
            let mut store = with_two_commits(&machine, is_busy);
            machine.copy("edge", "copy");
            fs::rename(machine.path(name), machine.path("gone")).unwrap();
            if is_replaced {
                fs::rename(machine.path(&name.replace("edge", "copy")), machine.path(name))
                    .unwrap();
            }
            for _ in 0..2 {
                store.put(b"c", b"3");
                let error = store.commit().expect_err(name).to_string();
                assert!(error.contains("removed or replaced"), "{error}");
            }
            assert_eq!([b"b", b"c"].map(|key| store.get(key).is_some()), [true, false]);
            assert_eq!(store.has_lost_only_log(), name.ends_with("wal"));
        }
    }
}

#[test]
fn no_commit_succeeds_once_a_link_to_the_folder_leads_elsewhere() {
    let machine = Machine::new();
    drop([machine.open("one"), machine.open("other")]);
    std::os::unix::fs::symlink("one", machine.path("edge")).unwrap();
    let mut store = with_two_commits(&machine, false);
    fs::remove_file(machine.path("edge")).unwrap();
    std::os::unix::fs::symlink("other", machine.path("edge")).unwrap();
    store.put(b"c", b"3");
    assert!(store.commit().is_err());
}

#[test]
fn closing_a_store_that_has_lost_its_log_keeps_every_commit() {
    for is_busy in [false, true] {
        let machine = Machine::new();
        let store = with_two_commits(&machine, is_busy);
        fs::remove_file(machine.path("edge/driftwood.db-wal")).unwrap();
        drop(store);
        assert_eq!(keys_after_a_kill(&machine), b"ab");
        assert!(machine.open("edge").start().vouched);
    }
}

#[test]
fn the_database_takes_over_from_a_redo_log_that_is_removed() {
    let machine = Machine::new();
    let mut store = with_two_commits(&machine, true);
    fs::remove_file(machine.path("edge/driftwood.redo")).unwrap();
    save(&mut store, b"c", b"3");
    assert_eq!(keys_after_a_kill(&machine), b"abc");
    save(&mut store, b"d", b"4");
    assert!(store.has_logged());
    assert_eq!(keys_after_a_kill(&machine), b"abcd");
}

#[test]
fn after_a_clean_stop_the_databases_file_has_everything() {
    let machine = Machine::new();
    let mut store = with_two_commits(&machine, true);
    store.set_busy(false);
    store.commit().unwrap();
    drop(store);
    fs::create_dir(machine.path("alone")).unwrap();
    fs::copy(machine.path("edge/driftwood.db"), machine.path("alone/driftwood.db")).unwrap();
    assert_eq!(contents(&mut machine.open("alone"), b"").len(), 2);
}
