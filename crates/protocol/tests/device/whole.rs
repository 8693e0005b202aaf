//! A call with several operations counts whole or not at all, and writes count in any order.

use driftwood_flow::TallyOp;
use driftwood_protocol::{
    MemoryStorage, STORAGE_VERSION, Updates,
    device::{Device, Stage, Strays, WriteId},
};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

/// The first byte of the keys of a device's pages.
const OUTBOX: u8 = 17;

impl Phone {
    /// Adds 1 to each of `campaigns`, in one call.
    fn show_together(&mut self, campaigns: impl IntoIterator<Item = i64>) -> WriteId {
        let add = |campaign: i64| (id("impressions"), campaign.into(), TallyOp::Add(1));
        self.device.write(&mut self.disk, campaigns.into_iter().map(add)).unwrap()
    }
}

fn count(cluster: &Cluster, campaign: i64) -> u64 {
    cluster.edge(0).replica().level(id("impressions"), &campaign.into()).up
}

#[test]
fn a_batch_ends_between_two_writes() {
    for is_small in [false, true] {
        let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("a"));
        (0..60).for_each(|_| _ = phone.show(1, 999));
        let mut session = phone.device.begin_sync().with_small_pieces(is_small);
        while session.outcome().is_none() {
            let request = phone.device.request(&mut phone.disk, &session).unwrap().request;
            for upload in request.uploads {
                assert_eq!(Updates::decode(&upload.updates).unwrap().len() % 999, 0);
            }
            phone.exchange(&mut cluster, 0, &mut session);
        }
        assert!(phone.requests > 1);
        assert_eq!(cluster.settled_count(1), 60 * 999);
    }
}

#[test]
fn damage_to_any_pages_costs_just_the_writes_that_reach_into_them() {
    let lengths = [3, 70, 1, 54, 200, 2, 54, 5, 130];
    let pages = lengths.iter().sum::<usize>().div_ceil(64);
    for damaged in (0..pages).flat_map(|first| (first..pages).map(move |second| [first, second])) {
        let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("a"));
        let ends = Vec::from_iter((0..).zip(lengths).map(|(key, n)| phone.show(key, n).0 as usize));
        let mut disk: MemoryStorage = phone.disk.clone();
        let stored = disk.0.iter_mut().filter(|(key, _)| key[0] == OUTBOX).enumerate();
        stored.filter(|(page, _)| damaged.contains(page)).for_each(|(_, (_, value))| value.clear());
        let (identity, strays) = (&phone.identity, Strays::new());
        let salvaged = Device::salvage(APP.clone(), identity, STORAGE_VERSION, disk, &strays, None);
        phone.restore(&salvaged.unwrap().disk);
        (0..8).for_each(|_| _ = phone.sync(&mut cluster, 0));
        cluster.run(2000);
        for (key, (end, length)) in (0..).zip(ends.into_iter().zip(lengths)) {
            let is_lost =
                damaged.iter().any(|page| ((end - length) / 64..=(end - 1) / 64).contains(page));
            assert_eq!(
                count(&cluster, key),
                if is_lost { 0 } else { length as u64 },
                "{damaged:?}"
            );
            assert!(!is_lost || phone.device.stage(WriteId(end as u64)) == Stage::InDoubt);
        }
    }
}

#[test]
fn a_clone_whose_write_is_left_out_finds_out_though_its_twins_began_alike() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    phone.show(9, 1);
    phone.drain(&mut cluster, 0);
    let mut clone = phone.copy(true);
    phone.show_together([1]);
    phone.drain(&mut cluster, 0);
    let write = clone.show_together([1, 2]);
    clone.lose_reply(&mut cluster, 0);
    assert!(!clone.sync(&mut cluster, 1).safe);
    assert_eq!(clone.device.stage(write), Stage::InDoubt);
    assert_eq!([1, 2].map(|campaign| cluster.settled_count(campaign)), [1, 0]);
}

#[test]
fn a_phone_that_is_the_third_copy_of_its_last_updates_keeps_whole_writes() {
    let tuning =
        driftwood_protocol::Tuning { unfolded_bytes: 0, reserve_updates: 4, ..Default::default() };
    let (mut cluster, mut phone) = (Cluster::running(APP.clone(), 3, tuning), Phone::new("a"));
    cluster.cut_off.insert(2);
    cluster.run(8000);
    (0..3).for_each(|_| _ = phone.show_together([1, 2, 3]));
    for _ in 0..3 {
        phone.sync(&mut cluster, 0);
        cluster.run(2000);
    }
    assert_eq!(phone.device.status().folded, 3);
}

#[test]
fn a_later_batch_counts_and_folds_before_an_earlier_one_and_each_counts_once() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    phone.show(1, 50_000);
    phone.show(2, 7);
    cluster.cut_off.insert(0);
    let mut session = phone.device.begin_sync();
    phone.exchange(&mut cluster, 0, &mut session);
    phone.exchange(&mut cluster, 1, &mut session);
    // The first batch is lost with its only disk.
    cluster.wipe(0);
    assert_eq!([1, 2].map(|campaign| cluster.settled_count(campaign)), [0, 7]);
    let ledger = |cluster: &Cluster| cluster.edge(0).status(cluster.now_ms).ledgers.remove(0);
    (0..3).for_each(|seat| cluster.restart(seat));
    assert_eq!((ledger(&cluster).gaps, ledger(&cluster).unfolded_batches), (1, 0));

    phone.drain(&mut cluster, 2);
    assert_eq!([1, 2].map(|campaign| cluster.settled_count(campaign)), [50_000, 7]);
    (0..3).for_each(|seat| cluster.restart(seat));
    assert_eq!((ledger(&cluster).gaps, ledger(&cluster).writers), (0, 1));
    assert_eq!(phone.device.status().forks, 0);
}
