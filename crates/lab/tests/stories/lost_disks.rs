//! A phone that has synced with edges that agree equals them, whatever disks were lost before.
//!
//! Its reads go back only in a reset, which its listeners hear of, and only after every copy of
//! something safe was lost.

use driftwood_client::api::Operation;
use driftwood_lab::workload::FaultKind;
use driftwood_testkit::{for_a_while, until};
use serde_json::json;

use crate::{phone::Phone, scene::*};

/// Each edge in turn says "safe, current", and the phone then shows `ads`.
#[track_caller]
fn assert_shows_everywhere(scene: &Scene, phone: &mut Phone, ads: &[i64]) {
    for edge in scene.edges() {
        phone.sync_fully(edge);
        assert_eq!(phone.ads(), ads, "after a safe and current sync at edge {edge}");
    }
}

/// Makes its write too large for a phone to carry, and so to bring back once it is lost.
fn ballast() -> Operation {
    update_campaign(4, json!({ "payload": "A".repeat(400_000) }))
}

#[test]
fn a_phone_is_not_sent_a_count_that_one_lost_disk_can_take_back() {
    let mut scene = Scene::new(3);
    let (mut phone, mut analyst) =
        (scene.phone(), scene.device("operator", 0, &["ads", "impressions"]));
    scene.write_safely(A, [add(1, 3)]);
    scene.await_count(&[A, B, C], 1, 3);
    scene.sever("A|BC");
    scene.write(A, [add(1, 10)]);
    scene.await_ads(&[A], &[2, 3, 4]);
    phone.sync_until_current(A);
    analyst.sync_until_current(A);
    scene.wipe(&[A]);
    scene.heal();
    scene.agree_on(&ALL_ADS);

    for phone in [&mut phone, &mut analyst] {
        assert_shows_everywhere(&scene, phone, &ALL_ADS);
        assert_eq!(phone.resets, 0, "nothing safe was lost");
    }
    assert_eq!(analyst.count(1), 3);
}

#[test]
fn a_phone_at_a_cut_off_edge_counts_its_own_impressions_and_not_another_phones() {
    let mut scene = Scene::new(3);
    scene.sever("A|BC");
    let (mut lost, mut phone) = (scene.phone_with(1, CAP), scene.phone_with(2, CAP));
    assert!(!lost.sync_until_current(A).safe);
    assert_eq!(lost.ads(), [2, 3, 4]);
    assert!(!phone.sync_until_current(A).safe);
    scene.wipe(&[A]);
    scene.heal();

    // The first phone never returns. The second hands its impressions over again.
    assert_shows_everywhere(&scene, &mut phone, &[1, 3, 4]);
    scene.agree_on(&[1, 3, 4]);
    assert_eq!(phone.resets, 0, "nothing safe was lost");
}

#[test]
fn a_phone_is_not_sent_a_count_that_a_cut_off_edge_only_carries() {
    let mut scene = Scene::new(6);
    scene.sever("D|ABCEF");
    assert!(!scene.phone_with(1, CAP).sync(D).safe);
    let mut phone = scene.phone();
    phone.sync_until_current(D);
    scene.wipe(&[D]);
    scene.heal();
    scene.agree_on(&ALL_ADS);
    assert_shows_everywhere(&scene, &mut phone, &ALL_ADS);
    assert_eq!(phone.resets, 0, "nothing safe was lost");
}

#[test]
fn a_phone_that_carries_a_safe_edit_from_two_lost_disks_brings_it_back() {
    let mut scene = Scene::new(3);
    let mut phone = scene.phone();
    scene.sever("AB|C");
    scene.write_safely(A, [delete_campaign(1)]);
    phone.await_ads(A, &[2, 3, 4]);
    scene.wipe(&[A, B]);
    scene.heal();
    scene.agree_on(&ALL_ADS);
    assert_shows_everywhere(&scene, &mut phone, &[2, 3, 4]);
    scene.agree_on(&[2, 3, 4]);
    assert_eq!(phone.resets, 0);
}

#[test]
fn a_phone_that_holds_edits_from_two_lost_disks_is_reset_and_keeps_its_own_impressions() {
    let mut scene = Scene::new(3);
    let mut phone = scene.phone();
    scene.sever("AB|C");
    scene.write_safely(A, [delete_campaign(1), insert_contract(5), insert_campaign(5), ballast()]);
    phone.await_ads(A, &[2, 3, 4, 5]);
    phone.add(2, CAP);
    scene.wipe(&[A, B]);
    scene.heal();
    scene.agree_on(&ALL_ADS);

    assert_shows_everywhere(&scene, &mut phone, &[1, 3, 4]);
    assert_eq!(phone.resets, 1);
    scene.await_count(&[A, B, C], 2, CAP);

    // From then on it is a phone like any other.
    scene.write_safely(C, [delete_campaign(3)]);
    scene.await_ads(&[B], &[1, 4]);
    phone.await_ads(B, &[1, 4]);
    phone.restart();
    assert_shows_everywhere(&scene, &mut phone, &[1, 4]);
    assert_eq!(phone.resets, 1);
}

#[test]
fn a_phone_is_reset_though_the_cluster_has_gone_on_since_it_lost_the_edit() {
    let mut scene = Scene::new(3);
    let mut phone = scene.phone();
    scene.sever("AB|C");
    scene.write_safely(A, [delete_campaign(1), ballast()]);
    phone.await_ads(A, &[2, 3, 4]);
    scene.wipe(&[A, B]);
    scene.heal();
    scene.agree_on(&ALL_ADS);
    for edge in [A, B, C] {
        scene.write_safely(edge, [insert_contract(3)]);
    }
    scene.write_safely(A, [delete_campaign(4)]);
    scene.restart(&[A, B, C]);
    scene.agree_on(&[1, 2, 3]);

    phone.restart();
    assert_shows_everywhere(&scene, &mut phone, &[1, 2, 3]);
    assert_eq!(phone.resets, 1);
}

#[test]
fn a_phone_that_holds_a_count_from_two_lost_disks_is_reset() {
    let mut scene = Scene::new(3);
    let (mut phone, mut analyst) =
        (scene.phone(), scene.device("operator", 0, &["ads", "impressions"]));
    scene.write_safely(A, [add(1, 3)]);
    scene.await_count(&[A, B, C], 1, 3);
    scene.sever("AB|C");
    scene.write_safely(A, [add(1, 10)]);
    phone.await_ads(A, &[2, 3, 4]);
    scene.await_ads(&[B], &[2, 3, 4]);
    analyst.await_ads(B, &[2, 3, 4]);
    scene.wipe(&[A, B]);
    scene.heal();
    scene.agree_on(&ALL_ADS);

    for phone in [&mut phone, &mut analyst] {
        assert_shows_everywhere(&scene, phone, &ALL_ADS);
        assert_eq!(phone.resets, 1);
    }
    assert_eq!(analyst.count(1), 3);
    scene.write_safely(C, [add(1, 7)]);
    scene.await_ads(&[A], &[2, 3, 4]);
    phone.await_ads(A, &[2, 3, 4]);
}

#[test]
fn a_phone_that_holds_an_edit_which_two_old_disks_lack_is_reset() {
    let mut scene = Scene::new(3);
    let (mut phone, backup) = (scene.phone(), scene.back_up(&[A, B]));
    scene.sever("AB|C");
    scene.write_safely(A, [delete_campaign(1), add(2, CAP), ballast()]);
    phone.await_ads(A, &[3, 4]);
    scene.restore(&[A, B], &backup);
    scene.heal();
    scene.agree_on(&ALL_ADS);
    assert_shows_everywhere(&scene, &mut phone, &ALL_ADS);
    assert_eq!(phone.resets, 1);
}

#[test]
fn status_names_the_dead_edge_that_a_reset_waits_for() {
    let mut scene = Scene::new(6);
    let mut phone = scene.phone();
    scene.sever("AB|CDEF");
    scene.write_safely(A, [delete_campaign(1), ballast()]);
    phone.await_ads(A, &[2, 3, 4]);
    scene.wipe(&[A, B]);
    scene.heal();
    scene.agree_on(&ALL_ADS);
    let dead = scene.inject(FaultKind::WipeDisk, &[E]);

    let report = || {
        let is_current = phone.try_sync(C).is_ok_and(|report| report.current);
        assert_eq!((is_current, phone.ads(), phone.resets), (false, vec![2, 3, 4], 0));
        scene.driftwood("status").unwrap_err()
    };
    until(report, |report| report.contains("is not reset, until these edges answer: 4."));
    scene.end(dead);
    scene.agree_on(&ALL_ADS);
    assert_shows_everywhere(&scene, &mut phone, &ALL_ADS);
    assert_eq!(phone.resets, 1);
}

/// Syncs everywhere while `survivor` alone has what the phone has seen, and then after healing.
fn assert_is_never_reset(scene: &mut Scene, phone: &mut Phone, survivor: Edge, ads: &[i64]) {
    for_a_while(|| {
        for edge in scene.edges().into_iter().filter(|&edge| edge != survivor) {
            _ = phone.try_sync(edge);
            assert_eq!((&phone.ads()[..], phone.resets), (ads, 0), "after a sync at edge {edge}");
        }
    });
    scene.heal();
    scene.agree_on(ads);
    assert_shows_everywhere(scene, phone, ads);
    assert_eq!(phone.resets, 0);
}

#[test]
fn a_phone_is_not_reset_while_a_keeper_has_a_copy_behind_a_partition() {
    let mut scene = Scene::new(3);
    let mut phone = scene.phone();
    scene.sever("AB|C");
    scene.write_safely(A, [delete_campaign(1), add(2, CAP)]);
    phone.await_ads(A, &[3, 4]);
    scene.sever("A|B|C");
    scene.wipe(&[A]);
    scene.split("AC|B");
    assert_is_never_reset(&mut scene, &mut phone, B, &[3, 4]);
}

#[test]
fn a_phone_is_not_reset_while_any_other_edge_has_a_copy_behind_a_partition() {
    let mut scene = Scene::new(6);
    let mut phone = scene.phone();
    scene.sever("ABD|CEF");
    scene.write_safely(A, [delete_campaign(1)]);
    scene.await_ads(&[D], &[2, 3, 4]);
    phone.await_ads(A, &[2, 3, 4]);
    scene.sever("AB|D|CEF");
    scene.wipe(&[A, B]);
    scene.split("ABCEF|D");
    assert_is_never_reset(&mut scene, &mut phone, D, &[2, 3, 4]);
}

#[test]
fn a_phone_goes_on_after_its_ledger_lost_folds_that_no_other_edge_had_heard_of() {
    for (has_old_disks, edge) in [(false, A), (true, D)] {
        let mut scene = Scene::new(6);
        scene.await_whole_ledgers();
        let backup = has_old_disks.then(|| scene.back_up(&[A, B, C]));
        scene.sever("ABC|DEF");
        let mut phone = scene.phone_with(1, CAP);
        until(|| (phone.sync(A), phone.device.status().unwrap()), |(_, it)| it.folded == 1);
        match &backup {
            Some(backup) => scene.restore(&[A, B, C], backup),
            None => scene.wipe(&[A, B, C]),
        }
        scene.heal();
        scene.agree_on(&ALL_ADS);

        phone.add(1, 7);
        phone.sync_fully(edge);
        scene.await_count(&scene.edges(), 1, 7);
        assert_shows_everywhere(&scene, &mut phone, &ALL_ADS);
        // Its reset has left it the edge's bound, which is exact only at the cap.
        assert!(phone.count(1) <= 7);
        phone.add(1, CAP - 7);
        phone.sync_fully(edge);
        scene.await_count(&scene.edges(), 1, CAP);
        assert_eq!(phone.count(1), CAP);
        scene.driftwood("status --wait 60").unwrap();
    }
}
