//! Updates for a sealed ledger count wherever no restored or copied folder can make them count
//! twice. The others are in doubt, and are never called safe.

use driftwood_testkit::{for_a_while, until};

use crate::{phone::Phone, scene::*};

/// Six edges, whose first ledger has published something, though not of campaign 1.
fn six_edges() -> Scene {
    let scene = Scene::new(6);
    scene.phone_with(4, 1).sync_fully(A);
    scene.await_count(&scene.edges(), 4, 1);
    scene
}

/// Wipes and restarts the three keepers of the first ledger, and seals it.
fn lose_and_seal(scene: &mut Scene) {
    scene.wipe(&[A, B, C]);
    scene.heal();
    scene.driftwood("ledger seal 0 --timeout 90").unwrap();
}

/// Syncs until the phone's updates are safe or in doubt, and says whether they are safe. It discards those in doubt.
fn settle(phone: &mut Phone, edge: Edge) -> bool {
    let sync = || (phone.sync(edge), phone.device.status().unwrap());
    let (report, _) = until(sync, |(report, status)| report.safe || status.in_doubt > 0);
    // An update that is in doubt at first may still be found to be counted.
    let mut is_safe = report.safe;
    for_a_while(|| is_safe |= phone.sync(edge).safe);
    let writes = (1..=phone.device.status().unwrap().saved).map(driftwood::WriteId);
    let in_doubt =
        writes.filter(|&it| phone.device.stage(it).unwrap() == driftwood::Stage::InDoubt);
    phone.device.discard(&Vec::from_iter(in_doubt)).unwrap();
    is_safe
}

fn assert_count_stays(scene: &Scene, count: i64) {
    scene.await_count(&scene.edges(), 1, count);
    for_a_while(|| scene.await_count(&scene.edges(), 1, count));
}

#[test]
fn what_a_phone_records_offline_after_its_ledger_is_sealed_is_counted() {
    let mut scene = six_edges();
    let (mut phone, mut newcomer) = (scene.phone(), scene.phone());
    phone.sync_fully(A);
    lose_and_seal(&mut scene);
    phone.add(1, 7);
    phone.sync_fully(A);
    scene.await_count(&scene.edges(), 1, 7);
    newcomer.add(1, 2);
    newcomer.sync_fully(D);
    assert_count_stays(&scene, 9);
    assert_eq!([phone, newcomer].map(|it| it.device.status().unwrap().in_doubt), [0, 0]);
}

#[test]
fn what_a_phone_records_for_a_sealed_ledger_that_had_published_nothing_is_counted() {
    let scene = Scene::new(6);
    let mut phone = scene.phone();
    phone.sync_fully(A);
    scene.wipe(&[A, B, C]);
    // Such a ledger cannot be told from a new one. But no keeper has anything to give up.
    scene.driftwood("ledger seal 0 --timeout 90").unwrap();
    phone.add(1, 7);
    phone.sync_fully(A);
    assert_count_stays(&scene, 7);
}

#[test]
fn what_a_phone_records_after_a_seal_is_added_to_what_the_ledger_had_published() {
    let mut scene = six_edges();
    let mut phone = scene.phone_with(1, 2);
    phone.sync_fully(A);
    scene.phone_with(1, 20).sync_fully(B);
    assert_count_stays(&scene, 22);
    lose_and_seal(&mut scene);
    phone.add(1, 7);
    phone.sync_fully(E);
    scene.await_count(&scene.edges(), 1, 29);
    phone.add(1, 1);
    phone.sync_fully(A);
    assert_count_stays(&scene, 30);
}

#[test]
fn a_restored_phone_does_not_count_again_what_a_sealed_ledger_had_published() {
    let mut scene = six_edges();
    let mut phone = scene.phone_with(1, 7);
    let mut restored = phone.copy("backup");
    phone.sync_fully(A);
    scene.await_count(&scene.edges(), 1, 7);
    lose_and_seal(&mut scene);
    settle(&mut restored, D);
    scene.await_count(&scene.edges(), 1, 7);
    restored.add(1, 1);
    restored.sync_fully(A);
    assert_count_stays(&scene, 8);
}

#[test]
fn updates_that_a_phone_and_its_copy_both_bring_to_a_sealed_ledger_count_at_most_once() {
    let mut scene = six_edges();
    let mut phone = scene.phone();
    phone.sync_fully(A);
    lose_and_seal(&mut scene);
    phone.add(1, 7);
    let mut copy = phone.copy("copy");
    if settle(&mut phone, A) | settle(&mut copy, D) {
        assert_count_stays(&scene, 7);
    }
    scene.agree();
    assert!(matches!(scene.count(A, 1), Ok(0 | 7)));
}

#[test]
fn updates_that_only_the_lost_disks_had_are_counted_or_never_called_safe() {
    let mut scene = six_edges();
    scene.sever("A|BCDEF");
    let mut phone = scene.phone_with(1, 7);
    assert!(!phone.sync(A).safe);
    lose_and_seal(&mut scene);
    if settle(&mut phone, D) {
        assert_count_stays(&scene, 7);
    }
    // Either way the phone must come to equal the edges.
    phone.add(1, 3);
    phone.sync_fully(B);
    until(|| scene.count(B, 1).ok(), |count| matches!(count, Some(3 | 10)));
    phone.await_ads(B, &scene.agree());
}

#[test]
fn new_updates_that_pass_a_lost_ledgers_totals_do_not_hide_the_loss() {
    for is_carried in [false, true] {
        let mut scene = Scene::new(6);
        scene.phone_with(1, 3).sync_fully(A);
        scene.await_whole_ledgers();
        assert_count_stays(&scene, 3);
        scene.sever("ABC|DEF");
        let mut phone = scene.phone_with(1, 8);
        if is_carried {
            phone.hand_over(D);
        }
        scene.wipe(&[A, B, C]);
        phone.sync(A);
        scene.heal();
        scene.driftwood("ledger seal 0 --timeout 90").unwrap();
        phone.sync_fully(D);
        scene.await_count(&scene.edges(), 1, 11);
    }
}

/// Syncs until the phone has let go of all its updates.
fn drain(phone: &mut Phone, edge: Edge) {
    let sync = || (phone.sync(edge), phone.device.status().unwrap());
    until(sync, |(_, status)| status.folded == status.saved);
}

/// Has the first ledger fold what `phone` holds, where no other edge can hear of it.
fn fold_unheard(scene: &mut Scene, phone: &mut Phone) {
    scene.await_whole_ledgers();
    scene.sever("ABC|DEF");
    drain(phone, A);
}

#[test]
fn a_ledger_that_is_lost_before_it_has_published_counts_on_with_or_without_a_seal() {
    lose_before_publishing(true);
}

#[test]
fn a_backup_that_may_have_gone_back_unnoticed_doubts_what_it_brings_to_such_a_ledger() {
    lose_before_publishing(false);
}

fn lose_before_publishing(is_witness_apart: bool) {
    for is_sealed in [false, true] {
        let mut scene = Scene::new(6);
        let mut phone = scene.phone_with(1, 3);
        let mut backup = phone.copy("backup");
        if is_witness_apart {
            backup.move_witness(&scene.other_volume("backup"));
        }
        fold_unheard(&mut scene, &mut phone);
        scene.wipe(&[A, B, C]);
        scene.heal();
        if is_sealed {
            scene.driftwood("ledger seal 0 --timeout 90").unwrap();
        }
        phone.add(1, 7);
        drain(&mut phone, D);
        scene.await_count(&scene.edges(), 1, 7);
        // The backup has what the ledger has lost, and that counts. But its original has written on,
        // so no hash shows that the counted write is its own. That matters if a snapshot could have fooled it.
        assert_eq!(settle(&mut backup, B), is_witness_apart);
        assert_eq!(backup.device.status().unwrap().in_doubt, u64::from(!is_witness_apart));
        scene.await_count(&scene.edges(), 1, 10);
        backup.add(1, 1);
        backup.sync_fully(B);
        scene.await_count(&scene.edges(), 1, 11);
        assert_count_stays(&scene, 11);
        assert_eq!(backup.resets, 0, "all that it has shown has counted");
    }
}

/// Each side has folded an update that the other lacks, so neither can take the other's state.
#[test]
fn a_ledger_can_be_sealed_when_an_old_disk_turns_up_after_it_has_counted_on() {
    let mut scene = Scene::new(6);
    let (mut early, mut late) = (scene.phone_with(1, 3), scene.phone_with(2, 7));
    fold_unheard(&mut scene, &mut early);
    // A keeper stores what it has folded a few seconds later.
    for_a_while(|| scene.await_count(&[A], 1, 3));
    let old_disk = scene.back_up(&[A]);
    scene.wipe(&[A, B, C]);
    scene.heal();
    drain(&mut late, A);
    scene.restore(&[A], &old_disk);
    scene.await_count(&scene.edges(), 1, 3);
    scene.driftwood("ledger seal 0 --anyway --timeout 60").unwrap();
    scene.await_whole_ledgers();
    late.sync_fully(A);
    late.add(2, 1);
    late.sync_fully(A);
    scene.await_count(&scene.edges(), 2, 8);
    assert_count_stays(&scene, 3);
}
