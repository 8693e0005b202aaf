//! A call with several operations counts whole or not at all, and writes count in any order.

use driftwood_flow::{Key, TallyOp};
use driftwood_protocol::{
    MemoryStorage, STORAGE_VERSION, Updates,
    device::{Device, DeviceError, Stage, Strays, WriteId},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};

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

/// The first batch that `phone` sends on a link that drops.
fn first_small_batch(mut phone: Phone) -> Updates {
    let session = phone.device.begin_sync().with_small_pieces(true);
    let (exchange, _) = phone.send(&mut Cluster::new(1), 0, &session);
    Updates::decode(&exchange.request.uploads[0].updates).unwrap()
}

fn after_a_call_of(adds: i64) -> Phone {
    let mut phone = Phone::new("a");
    phone.show_together(0..adds);
    phone
}

#[test]
fn a_call_is_sent_in_one_batch_if_it_fits() {
    assert_eq!(first_small_batch(after_a_call_of(9000)).len(), 9000);
    let mut phone = Phone::new("a");
    phone.show_together((0..20_000).chain(0..20_000));
    assert_eq!(first_small_batch(phone).len(), 40_000);
}

#[test]
fn a_call_that_fits_in_no_batch_is_refused_and_changes_nothing() {
    let add = |tally, key: Key, amount| (id(tally), key, TallyOp::Add(amount));
    let calls = [
        ("impressions", Vec::from_iter((0..30_000).map(|it| add("impressions", it.into(), 1)))),
        ("impressions", vec![add("impressions", 1.into(), 1); Updates::COUNT_MAX + 1]),
        ("votes", Vec::from(["a", "b"].map(|song| add("votes", song.into(), 60)))),
    ];
    for (tally, call) in calls {
        let mut phone = Phone::new("a");
        let (before, key) = (phone.disk.0.clone(), call[0].1.clone());
        let refusal = phone.device.write(&mut phone.disk, call);
        assert_eq!(refusal, Err(DeviceError::OverLimit(tally.into())));
        assert!(phone.disk.0 == before && phone.device.status().saved == 0);
        assert_eq!(phone.device.holder().level(id(tally), &key).up, 0);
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
        driftwood_protocol::Tuning { unfolded_bytes: 0, retained_updates: 4, ..Default::default() };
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
    phone.send(&mut cluster, 1, &session);
    // The first batch is lost with its only disk.
    cluster.wipe(0);
    assert_eq!([1, 2].map(|campaign| cluster.settled_count(campaign)), [0, 7]);
    let ledger = |cluster: &Cluster| cluster.edge(0).status(cluster.now_ms).ledgers.remove(0);
    (0..3).for_each(|seat| cluster.restart(seat));
    assert_eq!((ledger(&cluster).gaps, ledger(&cluster).unfolded_batches), (1, 0));

    // The phone hears that the second is folded, and must keep the first.
    phone.exchange(&mut cluster, 1, &mut session);
    phone.drain(&mut cluster, 2);
    assert_eq!([1, 2].map(|campaign| cluster.settled_count(campaign)), [50_000, 7]);
    (0..3).for_each(|seat| cluster.restart(seat));
    assert_eq!((ledger(&cluster).gaps, ledger(&cluster).writers), (0, 1));
    assert_eq!(phone.device.status().forks, 0);
}

/// A phone and its clones, each of which has this many writes that they share and no edge has.
fn clones<const N: usize>(shared: usize) -> [Phone; N] {
    let mut phone = Phone::with_role("a", "phone");
    (0..shared).for_each(|_| _ = phone.show_together([SHARED, 1]));
    std::array::from_fn(|_| phone.copy(true))
}

/// Each write adds 1 here, and 1 to each of some keys of its own.
const SHARED: i64 = 0;

#[test]
fn clones_at_different_keepers_have_each_write_counted_once() {
    let mut cluster = Cluster::new(6);
    cluster.cut_off.extend([0, 1, 2]);
    for (seat, mut clone) in (0..).zip(clones::<3>(2)) {
        // Their writes end in different places.
        let own = 10 * (1 + i64::from(seat));
        (0..2).for_each(|_| _ = clone.show_together((own..=own + i64::from(seat)).chain([SHARED])));
        clone.sync(&mut cluster, seat);
        cluster.restart(seat);
    }
    assert_eq!([SHARED, 1, 10, 21, 32].map(|it| cluster.settled_count(it)), [8, 2, 2, 2, 2]);
    for seat in 0..3 {
        cluster.restart(seat);
        let ledger = cluster.edge(seat).status(cluster.now_ms).ledgers.remove(0);
        assert_eq!((ledger.uncounted, ledger.unfolded_batches), (0, 0));
    }
}

#[test]
fn no_keeper_folds_a_write_while_its_twin_is_still_on_its_way_to_one() {
    let (mut cluster, [mut phone, mut clone]) = (Cluster::new(3), clones(1));
    cluster.cut_off.extend([0, 1]);
    phone.show_together([SHARED, 10]);
    clone.show_together((1000..3000).chain([SHARED]));
    phone.lose_reply(&mut cluster, 0);
    clone.lose_reply(&mut cluster, 1);
    // Only the clone's batch is too long to reach the third keeper.
    cluster.choked = Some((2, 3000));
    cluster.cut_off.clear();
    cluster.run(12_000);
    let status = |cluster: &Cluster, seat| cluster.edge(seat).status(cluster.now_ms);
    assert_eq!(
        [0, 1, 2].map(|seat| status(&cluster, seat).ledgers[0].writers),
        [1; 3],
        "only the note"
    );
    (0..3).for_each(|seat| cluster.restart(seat));
    cluster.choked = None;
    assert_eq!([SHARED, 10, 1000].map(|it| cluster.settled_count(it)), [3, 1, 1]);
    assert!((0..3).all(|seat| status(&cluster, seat).ledgers[0].uncounted == 0));
}

#[test]
fn a_late_twin_that_shares_a_batch_with_a_new_write_is_counted_by_no_keeper() {
    let (mut cluster, [mut phone, mut clone]) = (Cluster::new(3), clones(1));
    cluster.cut_off.insert(2);
    phone.show_together([SHARED, 10]);
    phone.sync(&mut cluster, 0);
    [20, 30].into_iter().for_each(|own| _ = clone.show_together([SHARED, own]));
    clone.sync(&mut cluster, 1);
    cluster.run(3000);
    assert_eq!([SHARED, 10, 20, 30].map(|it| count(&cluster, it)), [3, 1, 0, 1]);
    let counts = [SHARED, 10, 20, 30].map(|it| cluster.settled_count(it));
    assert_eq!(counts[0], 1 + counts[1..].iter().sum::<u64>());
}

#[test]
fn a_keeper_that_has_lost_its_disk_takes_no_part_of_a_late_twin() {
    let (mut cluster, [mut phone, mut clone]) = (Cluster::new(3), clones(1));
    phone.show_together([SHARED, 10]);
    phone.drain(&mut cluster, 0);
    cluster.run(2000);
    cluster.cut_off.insert(2);
    cluster.wipe(2);
    clone.show_together([SHARED, 20]);
    clone.lose_reply(&mut cluster, 2);
    assert_eq!([SHARED, 10, 20].map(|it| cluster.settled_count(it)), [2, 1, 0]);
}

#[test]
fn every_write_of_clones_is_whole_or_absent_whatever_the_splits_and_restarts() {
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut cluster, mut clones) = (Cluster::new(5), clones::<3>(rng.random_range(1..3)));
        let (shared, mut writes) = (clones[0].device.status().saved / 2, Vec::new());
        for _ in 0..25 {
            let (clone, seat) = (rng.random_range(0..3), rng.random_range(0..5));
            match rng.random_range(0..10) {
                0..4 => {
                    let first = 10 * (1 + writes.len() as i64);
                    let own = first..first + rng.random_range(1..4);
                    let write = clones[clone].show_together(own.clone().chain([SHARED]));
                    writes.push((own, clone, write));
                }
                4 | 5 => clones[clone].lose_reply(&mut cluster, seat),
                6 => _ = clones[clone].sync(&mut cluster, seat),
                7 | 8 => cluster.apart = (0..5).filter(|_| rng.random_bool(0.4)).collect(),
                _ => cluster.restart(seat),
            }
        }
        cluster.apart.clear();
        (0..6).for_each(|turn| _ = clones[turn % 3].sync(&mut cluster, turn as u16 % 3));
        let mut left = cluster.settled_count(SHARED) - shared;
        assert_eq!(count(&cluster, 1), shared, "seed {seed}");
        for (own, clone, write) in writes {
            let counts = Vec::from_iter(own.map(|key| count(&cluster, key)));
            assert!(counts.iter().all(|&it| it == counts[0] && it <= 1), "seed {seed}");
            let is_reported = clones[clone].device.stage(write) == Stage::InDoubt;
            assert!(counts[0] == 1 || is_reported, "seed {seed}: a write is dropped in silence");
            left = left.checked_sub(counts[0]).expect("a write counts in part");
        }
        assert_eq!(left, 0, "seed {seed}");
    }
}
