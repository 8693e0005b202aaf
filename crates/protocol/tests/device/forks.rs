//! What a phone is told when a clone that has its witness writes under the same stamps.

use driftwood_protocol::{LedgerId, Tuning, device::Stage};

use crate::{
    cluster::{APP, Cluster},
    phone::Phone,
};

/// A phone whose one update is folded, and its clone.
fn twins(cluster: &mut Cluster) -> (Phone, Phone) {
    let mut phone = Phone::new("a");
    phone.show(1, 1);
    phone.drain(cluster, 0);
    let clone = phone.copy(true);
    (phone, clone)
}

#[test]
fn a_clone_is_never_told_safe_of_updates_under_its_originals_stamps() {
    for (clone_writes, seat) in [(2, 0), (5, 1), (9, 2), (2, 4), (5, 4), (9, 4)] {
        let mut cluster = Cluster::new(6);
        let (mut phone, mut clone) = twins(&mut cluster);
        phone.show(2, 5);
        phone.drain(&mut cluster, 0);
        let write = clone.show(3, clone_writes);
        for _ in 0..3 {
            let outcome = clone.sync(&mut cluster, seat);
            assert!(!outcome.safe && outcome.settled, "{outcome:?}");
            clone.restart();
        }
        let status = clone.device.status();
        assert_eq!((status.safe, status.in_doubt), (1, clone_writes as u64));
        assert_eq!(clone.device.stage(write), Stage::InDoubt);

        clone.show(4, 7);
        assert!(!clone.sync(&mut cluster, seat).safe);
        clone.device.discard(&mut clone.disk, write).unwrap();
        clone.restart();
        assert!(clone.sync(&mut cluster, seat).safe);
        assert_eq!([1, 2, 4].map(|campaign| cluster.settled_count(campaign)), [1, 5, 7]);
    }
}

#[test]
fn what_a_keeper_had_counted_before_the_fork_stays_safe() {
    let mut cluster = Cluster::new(3);
    let (mut phone, mut clone) = twins(&mut cluster);
    cluster.cut_off.insert(2);
    phone.show(2, 5);
    assert!(phone.sync(&mut cluster, 0).safe);
    clone.show(3, 9);
    clone.sync(&mut cluster, 0);
    assert!(phone.sync(&mut cluster, 0).safe);
    let status = phone.device.status();
    assert_eq!((status.forks, status.safe, status.in_doubt), (1, 6, 0));
}

#[test]
fn a_mate_that_has_counted_a_clones_updates_does_not_make_others_safe() {
    for clone_writes in [2, 5, 9] {
        let mut cluster = Cluster::new(3);
        let (mut phone, mut clone) = twins(&mut cluster);
        cluster.cut_off.insert(2);
        phone.show(2, 5);
        assert!(phone.sync(&mut cluster, 0).safe);
        // The clone comes first at the third keeper, whose mates hold only the original's.
        cluster.cut_off.clear();
        clone.show(3, clone_writes);
        assert!(!clone.sync(&mut cluster, 2).safe);
        assert_eq!(clone.device.status().in_doubt, clone_writes as u64);
    }
}

#[test]
fn mates_that_have_folded_a_clones_updates_in_a_pact_do_not_make_others_safe() {
    for clone_writes in [2, 5] {
        let tuning = Tuning { unfolded_bytes: 0, ..Tuning::default() };
        let mut cluster = Cluster::running(APP.clone(), 3, tuning);
        let (mut phone, mut clone) = twins(&mut cluster);
        cluster.cut_off.insert(2);
        cluster.run(8000);
        phone.show(2, 5);
        phone.sync(&mut cluster, 0);
        // The third keeper hears its mates again, but their book is too long to reach it.
        cluster.choked = Some((2, 700));
        cluster.cut_off.clear();
        cluster.run(3000);
        clone.show(3, clone_writes);
        let session = clone.device.begin_sync().without_downloads();
        assert!(!clone.finish(&mut cluster, 2, session).safe);
        assert_eq!(clone.device.status().in_doubt, clone_writes as u64);
    }
}

#[test]
fn keepers_that_have_counted_different_clones_tell_whichever_comes_back() {
    let mut cluster = Cluster::new(3);
    let (mut phone, mut clone) = twins(&mut cluster);
    cluster.cut_off.insert(2);
    phone.show(2, 5);
    clone.show(3, 5);
    assert!(phone.sync(&mut cluster, 0).safe && !clone.sync(&mut cluster, 2).safe);
    cluster.cut_off.clear();
    cluster.run(30_000);
    // This keeper's hash is the clone's own, but no other disk has its updates.
    let outcome = clone.sync(&mut cluster, 2);
    assert_eq!((outcome.safe, outcome.in_doubt), (false, 5));
}

#[test]
fn a_clone_that_only_carriers_had_called_safe_finds_out_from_the_first_keeper() {
    let mut cluster = Cluster::new(6);
    let (mut phone, mut clone) = twins(&mut cluster);
    phone.show(2, 5);
    phone.drain(&mut cluster, 0);
    cluster.cut_off.extend([0, 1, 2]);
    cluster.run(5000);
    let write = clone.show(3, 2);
    assert!(clone.sync(&mut cluster, 3).safe, "no edge that it reaches can know better");
    assert!(!clone.sync(&mut cluster, 0).safe);
    assert_eq!(clone.device.stage(write), Stage::InDoubt);
}

#[test]
fn a_clone_that_has_moved_home_is_not_taken_for_a_backup_whose_original_wrote_on() {
    let mut cluster = Cluster::new(6);
    let (mut phone, mut clone) = twins(&mut cluster);
    phone.show(2, 5);
    phone.drain(&mut cluster, 0);
    (0..2).for_each(|_| _ = clone.sync(&mut cluster, 3));
    let session = clone.device.begin_sync();
    let write = clone.show(3, 2);
    clone.finish(&mut cluster, 3, session);
    assert_eq!(clone.device.status().home, LedgerId(1));
    assert!(!clone.sync(&mut cluster, 3).safe);
    assert_eq!(clone.device.stage(write), Stage::InDoubt);
}

#[test]
fn a_clone_stops_showing_updates_that_are_in_doubt_though_they_never_became_safe() {
    let mut cluster = Cluster::new(6);
    let mut other = Phone::new("b");
    other.show(9, 1);
    other.drain(&mut cluster, 0);
    cluster.run(30_000);
    // A destroyed ledger counts, but calls nothing safe until it is sealed.
    (0..3).for_each(|seat| cluster.wipe(seat));
    cluster.run(30_000);
    assert!(cluster.edge(0).status(cluster.now_ms).ledgers[0].destroyed);

    let mut phone = Phone::new("a");
    phone.show(1, 1);
    let (mut twin, mut clone) = (phone.copy(true), phone.copy(true));
    cluster.cut_off.insert(2);
    phone.show(2, 5);
    assert_eq!(phone.sync(&mut cluster, 0).short_ledger, Some(LedgerId(0)));
    twin.show(3, 5);
    twin.sync(&mut cluster, 2);
    cluster.cut_off.clear();
    cluster.run(30_000);

    // These are under stamps that the keepers have used up.
    let write = clone.show(4, 5);
    (0..3).for_each(|_| assert!(!clone.sync(&mut cluster, 0).safe));
    assert_eq!(clone.device.stage(write), Stage::InDoubt);
    assert_eq!(cluster.settled_count(4), 0);
    assert_eq!((clone.count(4), clone.device.status().resets), (0, 1));
}

/// A phone whose one update is folded, and an image of it. Both know that their disks may go back.
fn wary_twins(cluster: &mut Cluster) -> (Phone, Phone) {
    let (mut phone, mut image) = twins(cluster);
    [&mut phone, &mut image].into_iter().for_each(|it| it.device.suspect_rollback());
    (phone, image)
}

#[test]
fn an_image_is_not_told_safe_though_its_original_has_made_the_very_same_writes() {
    for (writes, seat) in [(2, 0), (5, 1), (9, 2), (2, 4), (5, 4), (9, 4)] {
        let mut cluster = Cluster::new(6);
        let (mut phone, mut image) = wary_twins(&mut cluster);
        (0..5).for_each(|_| _ = phone.show(2, 1));
        phone.drain(&mut cluster, 0);
        (0..writes).for_each(|_| _ = image.show(2, 1));
        image.restart();
        let outcome = image.sync(&mut cluster, seat);
        assert_eq!((outcome.safe, outcome.in_doubt), (false, writes));
    }
}

#[test]
fn an_image_that_syncs_before_it_writes_loses_nothing() {
    for seat in [0, 4] {
        let mut cluster = Cluster::new(6);
        let (mut phone, mut image) = wary_twins(&mut cluster);
        phone.show(2, 5);
        phone.drain(&mut cluster, 0);
        assert!(image.sync(&mut cluster, seat).safe);
        image.show(2, 3);
        assert!(image.sync(&mut cluster, seat).safe);
        assert_eq!(cluster.settled_count(2), 8);
    }
}

#[test]
fn tags_cost_no_writer_and_no_request_and_no_backup_takes_them_for_a_fork() {
    let mut cluster = Cluster::new(3);
    let (mut phone, _) = twins(&mut cluster);
    let (mut backups, mut total) = (Vec::new(), 0);
    for launch in 0..40 {
        phone.restart();
        phone.device.suspect_rollback();
        for times in [1 + launch * 7 % 70, 1, 3] {
            phone.show(2, times);
            total += times as u64;
        }
        backups.push(phone.copy(false));
        match launch % 10 {
            1 | 2 => phone.lose_reply(&mut cluster, 0),
            3 => assert!(backups[launch - 1].sync(&mut cluster, 1).safe),
            9 => assert!(phone.sync(&mut cluster, 2).safe && phone.requests == 1),
            _ => {}
        }
    }
    phone.drain(&mut cluster, 0);
    backups.iter_mut().for_each(|backup| assert!(backup.sync(&mut cluster, 0).safe));
    let status = phone.device.status();
    assert_eq!((status.writers, status.forks, cluster.settled_count(2)), (1, 0, total));
}

#[test]
fn an_image_is_not_told_safe_though_it_has_been_rebooted_or_restored_since_it_wrote() {
    for (writes, seat) in [(2, 0), (2, 4), (5, 1)] {
        let mut cluster = Cluster::new(6);
        let (mut phone, mut image) = wary_twins(&mut cluster);
        phone.show(2, 5);
        phone.drain(&mut cluster, 0);
        let write = image.show(3, writes);
        image.restore(&image.disk.clone());
        image.device.suspect_rollback();
        assert!(!image.sync(&mut cluster, seat).safe);
        assert_eq!(image.device.stage(write), Stage::InDoubt);
    }
}

#[test]
#[should_panic(expected = "a lost write is called safe")]
fn known_issue_a_running_clone_that_makes_the_same_writes_is_told_safe() {
    let mut cluster = Cluster::new(3);
    // Neither is launched again, so neither tags a write.
    let (mut phone, mut clone) = twins(&mut cluster);
    phone.show(2, 1);
    phone.drain(&mut cluster, 0);
    clone.show(2, 1);
    let is_safe = clone.sync(&mut cluster, 0).safe;
    assert!(!is_safe || cluster.settled_count(2) == 2, "a lost write is called safe");
}
