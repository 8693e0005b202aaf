//! Small integer keys are kept in pages and others are hashed. Random histories use few integers,
//! all on one page, so these tests take keys from both sides of every border.

use driftwood_flow::Key;
use driftwood_lattice::Level;

use crate::scene::{PINECREST, Server};

const IDS: [i64; 10] = [i64::MIN, -1, 0, 31, 32, 5_000, (1 << 20) - 1, 1 << 20, 1 << 32, i64::MAX];

#[test]
fn every_kind_of_key_stops_at_its_own_cap() {
    let [mut server] = Server::several(PINECREST);
    server.contract(1, true);
    // From the greatest down, so that pages are not made in order.
    IDS.into_iter().rev().zip(1..).for_each(|(id, cap)| _ = server.campaign(id, 1, cap));
    let impressions = server.id("impressions");
    for up in 1..=IDS.len() {
        let level = Level { up: up as u64, down: 0 };
        for id in IDS.into_iter().filter(|&id| u32::try_from(id).is_err()) {
            server.replica.raise(impressions, &Key::from(id), level);
        }
        let narrow = IDS.into_iter().filter_map(|id| u32::try_from(id).ok());
        server.replica.raise_counts(impressions, narrow.map(|id| (id, level.up)));
        server.replica.step();
        assert_eq!(server.rows("ads").concat(), IDS[..IDS.len() - up]);
    }
}

#[test]
fn all_counts_at_once_stop_each_key_at_its_own_cap() {
    let [mut server] = Server::several(PINECREST);
    server.contract(1, true);
    let ids = [200, 70, 33, 31, 0];
    ids.into_iter().zip(1..).for_each(|(id, cap)| _ = server.campaign(id, 1, 2 * cap));
    let impressions = server.id("impressions");
    for up in 1..=2 * ids.len() {
        // One more key rises each time, and one page has no campaign.
        let is_counted = |key: usize| ids.contains(&(key as i64)) || (100..100 + up).contains(&key);
        let counts = Vec::from_iter((0..210).map(|key| u64::from(is_counted(key)) * up as u64));
        server.replica.raise_all_counts(impressions, &counts);
        server.replica.step();
        let listed = Vec::from_iter(ids[up / 2..].iter().rev().copied());
        assert_eq!(server.rows("ads").concat(), listed);
        assert_eq!(server.replica.read(impressions).len(), (ids.len() + up) as u64);
        if up > ids.len() {
            assert_eq!(server.rows("impressions").len(), ids.len() + up);
        }
    }
}

#[test]
fn a_tally_lists_the_keys_that_have_risen_and_not_their_neighbours() {
    let [mut server] = Server::several(PINECREST);
    server.contract(1, true);
    server.campaign(7, 1, 100);
    let mut expected = Vec::new();
    for id in IDS.into_iter().chain([1, 4_999]) {
        server.count("impressions", id.wrapping_add(2), 0);
        server.count("impressions", id, 3);
        expected.push([id, 3]);
        expected.sort();
        assert_eq!(server.rows("impressions"), expected);
        assert_eq!(server.replica.read(server.id("impressions")).len(), expected.len() as u64);
    }
}

#[test]
fn only_a_rise_that_reaches_a_cap_may_change_the_view() {
    let [mut server] = Server::several(PINECREST);
    server.contract(1, true);
    server.campaign(7, 1, 1000);
    let impressions = server.id("impressions");
    for (step, up) in [0, 1, 744, 745, 746, 900, 990, 998, 999].into_iter().enumerate() {
        match step % 2 {
            0 => server.replica.raise_counts(impressions, [(7, up)]),
            _ => server.replica.raise(impressions, &7.into(), Level { up, down: 0 }),
        }
        server.replica.step();
        let may_change = server.replica.may_change(impressions);
        assert!(may_change(7, 1000 - up) && !may_change(7, 0) && !may_change(8, 5000), "at {up}");
    }
}

#[test]
fn the_keys_of_new_rows_are_listed_unless_they_are_many() {
    let [mut server] = Server::several(PINECREST);
    server.contract(1, false);
    (0..300).for_each(|id| _ = server.campaign(id, 1, 10));
    assert_eq!(server.replica.take_new_alarms(), Some(Vec::new()));
    server.contract(1, true);
    assert_eq!(server.replica.take_new_alarms(), None);
    server.campaign(300, 1, 10);
    let mut keys = server.replica.take_new_alarms().unwrap();
    keys.dedup();
    assert_eq!(keys, [(server.id("impressions"), Key::from(300))]);
}
