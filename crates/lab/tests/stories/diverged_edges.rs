//! A phone that moves between the sides of a partition, each of which has edits that the other lacks.
//!
//! A row that both sides and their merge list never leaves the phone, and a removal that the merge
//! keeps reaches it at its next sync. No disk is lost here, so no listener is ever reset.

use std::collections::BTreeSet;

use driftwood::Value;
use driftwood_client::api::{Durability, Operation};
use driftwood_testkit::until;
use serde_json::json;

use crate::{phone::Phone, scene::*};

/// Splits `AB|CD`. A edits campaign 3. C inserts its contract again, and deletes campaign 4.
fn diverge(scene: &mut Scene, edit_at_a: Operation) {
    scene.split("AB|CD");
    scene.write_safely(A, [edit_at_a]);
    scene.write_safely(C, [insert_contract(3)]);
    scene.write_safely(C, [delete_campaign(4)]);
}

fn raise_cap() -> Operation {
    update_campaign(3, json!({ "cap": 20 }))
}

/// The phone must show `ads` after the first list from each edge in turn, current or not.
///
/// Each side is a pair, so both its edges have every safe write. A starved edge may give no list, or
/// be late to make the phone's adds safe, and only for those two reasons is a sync repeated.
#[track_caller]
fn roam(scene: &Scene, phone: &mut Phone, edges: &[Edge], ads: &[i64]) {
    for &edge in edges {
        let lists_withheld = || scene.status(edge).events.get("syncs_while_behind").copied();
        let sync = || {
            let (before, report) = (lists_withheld(), phone.sync(edge));
            let has_list = report.current || lists_withheld() == before;
            assert!(!has_list || phone.ads() == ads, "{:?} after {report:?}", phone.ads());
            has_list && report.safe
        };
        until(sync, |&is_done| is_done);
    }
}

/// After healing, the phone equals the edges, and has never dropped a row that they list.
#[track_caller]
fn heal_and_check(scene: &mut Scene, phone: &mut Phone, ads: &[i64]) {
    scene.heal();
    scene.agree_on(ads);
    for edge in scene.edges() {
        phone.sync_fully(edge);
        assert_eq!(phone.ads(), ads);
    }
    assert!(phone.dropped.is_disjoint(&ads.iter().copied().collect()), "{:?}", phone.dropped);
    assert_eq!(phone.resets, 0);
}

#[test]
fn a_phone_that_crosses_a_partition_hears_of_a_delete_and_keeps_a_row_that_both_sides_edited() {
    let mut scene = Scene::new(4);
    let mut phone = scene.phone();
    phone.sync_fully(A);
    diverge(&mut scene, raise_cap());
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    roam(&scene, &mut phone, &[C, C, D, A, B, C], &[1, 2, 3]);
    heal_and_check(&mut scene, &mut phone, &[1, 2, 3]);
}

#[test]
fn a_phone_that_crosses_the_other_way_hears_of_that_sides_delete_too() {
    let mut scene = Scene::new(4);
    diverge(&mut scene, raise_cap());
    scene.write_safely(A, [delete_campaign(1)]);
    let mut phone = scene.phone();
    roam(&scene, &mut phone, &[C], &[1, 2, 3]);
    roam(&scene, &mut phone, &[A, A, B, C, D, A], &[2, 3]);
    heal_and_check(&mut scene, &mut phone, &[2, 3]);
}

#[test]
fn a_phone_that_crosses_a_partition_keeps_the_newer_payload() {
    let mut scene = Scene::new(4);
    let mut phone = scene.phone();
    phone.sync_fully(A);
    diverge(&mut scene, update_campaign(3, json!({ "payload": "bmV3" })));
    let payload = |phone: &Phone| phone.device.get("ads", 3).unwrap().unwrap()[1].clone();
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    for edge in [C, D, B, C] {
        roam(&scene, &mut phone, &[edge], &[1, 2, 3]);
        assert_eq!(payload(&phone), Value::from(&b"new"[..]));
    }
    heal_and_check(&mut scene, &mut phone, &[1, 2, 3]);
    assert_eq!(payload(&phone), Value::from(&b"new"[..]));
}

#[test]
fn a_phone_that_crosses_a_partition_keeps_a_lowered_cap() {
    let mut scene = Scene::new(4);
    let mut phone = scene.phone();
    phone.sync_fully(A);
    diverge(&mut scene, update_campaign(3, json!({ "cap": 5 })));
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    roam(&scene, &mut phone, &[C], &[1, 2, 3]);
    phone.add(3, 4);
    roam(&scene, &mut phone, &[C, A], &[1, 2, 3]);
    // C still has the cap of 10, and lists the campaign.
    phone.add(3, 1);
    roam(&scene, &mut phone, &[C, D, A, C], &[1, 2]);
    heal_and_check(&mut scene, &mut phone, &[1, 2]);
}

#[test]
fn a_phone_that_restarts_as_it_crosses_a_partition_shows_the_same() {
    let mut scene = Scene::new(4);
    diverge(&mut scene, raise_cap());
    let mut phone = scene.phone();
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    for edge in [C, C, A, D] {
        phone.restart();
        roam(&scene, &mut phone, &[edge], &[1, 2, 3]);
    }
    phone.restart();
    heal_and_check(&mut scene, &mut phone, &[1, 2, 3]);
}

#[test]
fn a_phone_that_stays_across_a_partition_goes_on_hearing_of_removals() {
    let mut scene = Scene::new(4);
    diverge(&mut scene, raise_cap());
    let mut phone = scene.phone();
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    roam(&scene, &mut phone, &[C], &[1, 2, 3]);
    scene.write_safely(C, [delete_campaign(1)]);
    roam(&scene, &mut phone, &[C], &[2, 3]);
    // Campaign 3 is the row that neither side has as the phone has it.
    scene.write_safely(C, [delete_campaign(3)]);
    roam(&scene, &mut phone, &[C, A, D], &[2]);
    heal_and_check(&mut scene, &mut phone, &[2]);
    assert_eq!(phone.dropped, BTreeSet::from([1, 3, 4]));
}

#[test]
fn a_device_that_holds_the_tables_merges_the_columns_that_each_side_changed() {
    let mut scene = Scene::new(4);
    let mut device = scene.device("operator", 0, &["contracts", "campaigns", "impressions"]);
    diverge(&mut scene, update_campaign(2, json!({ "payload": "bmV3" })));
    scene.write_safely(C, [update_campaign(2, json!({ "cap": 0 }))]);
    roam(&scene, &mut device, &[A], &ALL_ADS);
    roam(&scene, &mut device, &[C], &[1, 3]);
    device.restart();
    roam(&scene, &mut device, &[B, D], &[1, 3]);
    heal_and_check(&mut scene, &mut device, &[1, 3]);
}

#[test]
fn a_contract_that_one_side_switches_off_as_the_other_switches_it_on_leaves_in_either_order() {
    let mut scene = Scene::new(4);
    let switch = |active| switch_contract(3, active);
    scene.split("AB|CD");
    scene.write_safely(A, [switch(true)]);
    // The longer history wins.
    scene.write_safely(C, [switch(true)]);
    scene.write_safely(C, [switch(false)]);
    let [mut first, mut second] = [scene.phone(), scene.phone()];
    roam(&scene, &mut first, &[A], &ALL_ADS);
    roam(&scene, &mut first, &[C, A, D], &[1, 2, 4]);
    roam(&scene, &mut second, &[C, A, B, D], &[1, 2, 4]);
    heal_and_check(&mut scene, &mut first, &[1, 2, 4]);
}

#[test]
fn a_campaign_that_one_side_adds_stays_though_the_other_writes_its_contract_again() {
    let mut scene = Scene::new(4);
    scene.split("AB|CD");
    scene.write_safely(A, [insert_campaign(9), update_campaign(9, json!({ "contract": 1 }))]);
    scene.write_safely(C, [insert_contract(1)]);
    let mut phone = scene.phone();
    roam(&scene, &mut phone, &[A, C, D], &[1, 2, 3, 4, 9]);
    scene.write_safely(C, [switch_contract(1, true)]);
    roam(&scene, &mut phone, &[C, A, D], &[1, 2, 3, 4, 9]);
    assert!(phone.dropped.is_empty());
    scene.write_safely(C, [switch_contract(1, false)]);
    roam(&scene, &mut phone, &[C, A], &[2, 3, 4]);
    heal_and_check(&mut scene, &mut phone, &[2, 3, 4]);
}

/// One side gives campaign 3 another cap, and the other inserts its contract again.
#[test]
fn a_phone_counts_up_to_the_newer_cap_whichever_side_it_visits_first() {
    let mut scene = Scene::new(4);
    diverge(&mut scene, raise_cap());
    scene.write_safely(A, [update_campaign(2, json!({ "cap": 2 }))]);
    scene.write_safely(C, [insert_contract(2)]);
    let mut phones = [scene.phone(), scene.phone()];
    for (phone, [first, second]) in phones.iter_mut().zip([[A, C], [C, A]]) {
        phone.sync(first);
        roam(&scene, phone, &[second], &[1, 2, 3]);
    }
    for phone in &mut phones {
        phone.add(2, 2);
        phone.add(3, 19);
        assert_eq!(phone.ads(), [1, 3]);
        phone.restart();
        phone.add(3, 1);
        assert_eq!(phone.ads(), [1]);
    }
}

#[test]
fn a_row_stays_at_an_edge_that_has_an_update_of_it_but_not_its_insert() {
    let mut scene = Scene::new(4);
    scene.split("AB|CD");
    scene.write_safely(A, [insert_campaign(9), update_campaign(9, json!({ "contract": 1 }))]);
    let mut phone = scene.phone();
    roam(&scene, &mut phone, &[A], &[1, 2, 3, 4, 9]);
    let update = update_campaign(9, json!({ "payload": "bmV3" }));
    let stamp = scene.client(A).prepare(vec![update]).unwrap();
    scene.client(C).commit(stamp, Durability::Saved).unwrap();
    scene.write_safely(C, [delete_campaign(4)]);
    roam(&scene, &mut phone, &[C, D, A, C], &[1, 2, 3, 9]);
    heal_and_check(&mut scene, &mut phone, &[1, 2, 3, 9]);
}

#[test]
fn a_cap_that_wins_reaches_a_phone_from_a_side_whose_contract_is_old() {
    let mut scene = Scene::new(4);
    diverge(&mut scene, raise_cap());
    // The longer history wins.
    scene.write_safely(A, [update_campaign(3, json!({ "cap": 0 }))]);
    scene.write_safely(C, [update_campaign(3, json!({ "cap": 30 }))]);
    let mut phone = scene.phone();
    roam(&scene, &mut phone, &[C], &[1, 2, 3]);
    roam(&scene, &mut phone, &[A, C, B], &[1, 2]);
    heal_and_check(&mut scene, &mut phone, &[1, 2]);
}

#[test]
fn a_cap_that_one_side_has_reached_holds_though_it_deleted_the_contract_and_the_other_inserted_it()
{
    let mut scene = Scene::new(4);
    let [mut counter, mut phone] = [scene.phone(), scene.phone()];
    scene.split("AB|CD");
    scene.write_safely(A, [insert_contract(2), insert_contract(3)]);
    counter.add(3, 10);
    roam(&scene, &mut counter, &[C], &[1, 2, 4]);
    scene.write_safely(C, [delete_contract(2), delete_contract(3)]);
    // The split may hide the count from A, or the phone's ledger may be on that side.
    phone.sync(A);
    // An insert beats a delete, so only the count takes a row away.
    roam(&scene, &mut phone, &[C, D, A], &[1, 2, 4]);
    heal_and_check(&mut scene, &mut phone, &[1, 2, 4]);
}

#[test]
fn a_count_that_passes_a_raised_cap_reaches_the_phone_from_an_edge_that_has_the_old_cap() {
    let mut scene = Scene::new(4);
    let [mut counter, mut phone] = [scene.phone(), scene.phone()];
    scene.split("AB|CD");
    scene.write_safely(A, [raise_cap(), update_campaign(2, json!({ "cap": 20 }))]);
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    counter.add(2, 15);
    counter.add(3, 25);
    roam(&scene, &mut counter, &[C], &[1, 4]);
    roam(&scene, &mut phone, &[C], &[1, 2, 4]);
    phone.restart();
    roam(&scene, &mut phone, &[A, D], &[1, 2, 4]);
    heal_and_check(&mut scene, &mut phone, &[1, 2, 4]);
}

#[test]
fn a_row_that_one_side_has_removed_comes_back_when_that_side_lists_it_again() {
    let mut scene = Scene::new(4);
    let mut phone = scene.phone();
    diverge(&mut scene, insert_contract(4));
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    roam(&scene, &mut phone, &[C], &[1, 2, 3]);
    scene.write_safely(C, [insert_campaign(4)]);
    roam(&scene, &mut phone, &[C, A, D], &ALL_ADS);
}

#[test]
fn a_contract_that_both_sides_insert_again_is_as_the_winning_insert_says() {
    let mut scene = Scene::new(4);
    let inactive = |id| insert_contract_as(id, false);
    scene.split("AB|CD");
    // One side wins both conflicts.
    scene.write_safely(A, [insert_contract(1), inactive(2)]);
    scene.write_safely(C, [inactive(1), insert_contract(2)]);
    let mut phones = [scene.phone(), scene.phone()];
    for (phone, edges) in phones.iter_mut().zip([[A, C], [C, A]]) {
        edges.into_iter().for_each(|edge| _ = phone.sync(edge));
    }
    let apart = phones.each_ref().map(Phone::ads);
    scene.heal();
    scene.agree();
    for (phone, apart) in phones.iter_mut().zip(apart) {
        phone.sync_fully(A);
        assert_eq!(phone.ads().len(), 3);
        assert!(apart.iter().all(|ad| phone.ads().contains(ad)), "{apart:?}");
    }
}

#[test]
fn a_campaign_that_moves_back_to_a_contract_that_the_other_side_has_ended_leaves_again() {
    let mut scene = Scene::new(4);
    let (mut phone, to) = (scene.phone(), |id| update_campaign(3, json!({ "contract": id })));
    scene.split("AB|CD");
    scene.write_safely(A, [delete_contract(3)]);
    scene.write_safely(C, [to(1)]);
    roam(&scene, &mut phone, &[A], &[1, 2, 4]);
    roam(&scene, &mut phone, &[C], &ALL_ADS);
    scene.write_safely(C, [to(3)]);
    roam(&scene, &mut phone, &[C, A, D], &[1, 2, 4]);
    heal_and_check(&mut scene, &mut phone, &[1, 2, 4]);
}

#[test]
fn a_row_that_each_side_lists_leaves_if_the_insert_that_wins_is_of_an_inactive_contract() {
    let mut scene = Scene::new(4);
    let mut phone = scene.phone();
    scene.split("AB|CD");
    scene.write_safely(A, [insert_campaign(3)]);
    scene
        .write_safely(C, [update_campaign(3, json!({ "contract": 2 })), switch_contract(3, false)]);
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    roam(&scene, &mut phone, &[C, A, D], &[1, 2, 4]);
    heal_and_check(&mut scene, &mut phone, &[1, 2, 4]);
}

#[test]
fn a_row_stays_whose_contract_one_side_has_deleted_and_another_has_made_anew() {
    let mut scene = Scene::new(6);
    let mut phone = scene.phone();
    scene.split("AB|CD|EF");
    scene.write_safely(A, [delete_contract(3)]);
    scene.write_safely(C, [delete_contract(3)]);
    scene.write_safely(C, [insert_contract(3)]);
    scene.write_safely(E, [insert_campaign(3)]);
    roam(&scene, &mut phone, &[A], &[1, 2, 4]);
    roam(&scene, &mut phone, &[C, E, D], &ALL_ADS);
    heal_and_check(&mut scene, &mut phone, &ALL_ADS);
}

#[test]
fn a_new_contract_that_a_campaign_was_moved_to_is_not_taken_for_the_deleted_one() {
    let mut scene = Scene::new(6);
    let mut phone = scene.phone();
    scene.split("AB|CD|EF");
    scene.write_safely(C, [delete_contract(3)]);
    let moved = update_campaign(3, json!({ "contract": 5 }));
    scene.write_safely(A, [insert_contract(5), moved, delete_contract(3)]);
    scene.write_safely(E, [insert_campaign(3)]);
    roam(&scene, &mut phone, &[C], &[1, 2, 4]);
    roam(&scene, &mut phone, &[A], &ALL_ADS);
    roam(&scene, &mut phone, &[E, B, D], &[1, 2, 4]);
    heal_and_check(&mut scene, &mut phone, &[1, 2, 4]);
}
