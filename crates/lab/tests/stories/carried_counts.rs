//! An edge that is cut off from a ledger takes its phones' writes and makes them safe. They count once
//! the split heals. No read exceeds the truth, or falls later.

use std::collections::BTreeMap;

use driftwood_testkit::{for_a_while, until};

use crate::scene::*;

/// The highest count of campaign 1 that each edge has shown.
#[derive(Default)]
struct Readings(BTreeMap<Edge, i64>);

impl Readings {
    /// Reads every edge, and checks each answer.
    fn take(&mut self, scene: &Scene, truth: i64) {
        for edge in scene.edges() {
            if let Ok(count) = scene.count(edge, 1) {
                let before = self.0.insert(edge, count).unwrap_or(0);
                assert!(
                    (before..=truth).contains(&count),
                    "edge {edge}: {before}, then {count} of {truth}"
                );
            }
        }
    }

    /// Reads until each of `edges` shows at least `floor`.
    #[track_caller]
    fn await_at_least(&mut self, scene: &Scene, edges: &[Edge], floor: i64, truth: i64) {
        let look = || {
            self.take(scene, truth);
            self.0.clone()
        };
        until(look, |counts| edges.iter().all(|edge| counts.get(edge) >= Some(&floor)));
    }

    #[track_caller]
    fn heal(&mut self, scene: &mut Scene, truth: i64) {
        scene.heal();
        self.await_at_least(scene, &scene.edges(), truth, truth);
        // The batches are dropped once they are folded, and the totals must have taken their place.
        for_a_while(|| self.take(scene, truth));
    }
}

#[test]
fn only_the_phone_whose_carried_impressions_reach_a_cap_is_not_current_until_they_count() {
    let (mut scene, mut readings) = (Scene::new(6), Readings::default());
    let mut other = scene.device("phone", 1, &["ads"]);
    other.await_ads(D, &ALL_ADS);
    scene.split("ABC|DEF");
    let mut phone = scene.phone_with(1, CAP);
    phone.hand_over(D);
    assert!(!phone.sync(D).current);
    other.await_ads(D, &ALL_ADS);

    scene.restart(&[D]);
    readings.take(&scene, CAP);
    readings.heal(&mut scene, CAP);
    phone.await_ads(D, &[2, 3, 4]);
    other.sync_fully(A);
    assert_eq!((other.ads(), other.resets), (vec![2, 3, 4], 0));
}

#[test]
fn carried_impressions_count_on_top_of_what_both_sides_have_counted() {
    let (mut scene, mut readings) = (Scene::new(6), Readings::default());
    scene.phone_with(1, 4).hand_over(A);
    scene.write_safely(D, [add(1, 100)]);
    readings.await_at_least(&scene, &scene.edges(), 104, 104);
    scene.split("ABC|DEF");
    scene.phone_with(1, 3).hand_over(D);
    readings.await_at_least(&scene, &[D], 104, 107);
    scene.phone_with(1, 5).hand_over(D);
    readings.await_at_least(&scene, &[D], 104, 112);
    scene.phone_with(1, 20).hand_over(A);
    scene.write_safely(E, [add(1, 100)]);
    readings.await_at_least(&scene, &[D], 204, 232);
    readings.heal(&mut scene, 232);
}

#[test]
fn carried_impressions_count_once_however_many_replies_are_lost() {
    let (mut scene, mut readings) = (Scene::new(6), Readings::default());
    let mut phone = scene.phone();
    phone.sync_fully(A);
    phone.add(1, 2);
    scene.lose_reply(&phone, A);
    readings.await_at_least(&scene, &scene.edges(), 2, 2);

    // The phone does not know that those are counted. Each batch now overlaps the one before.
    scene.split("ABC|DEF");
    scene.lose_reply(&phone, D);
    readings.take(&scene, 2);
    phone.add(1, 3);
    for edge in [D, E, D] {
        scene.lose_reply(&phone, edge);
        readings.take(&scene, 5);
    }
    phone.add(1, 4);
    phone.hand_over(D);
    readings.take(&scene, 9);
    scene.await_ads(&[D], &ALL_ADS);
    readings.heal(&mut scene, 9);
}

#[test]
fn carried_impressions_that_the_other_side_has_counted_too_count_once() {
    let (mut scene, mut readings) = (Scene::new(6), Readings::default());
    scene.split("ABC|DEF");
    let mut phone = scene.phone_with(1, 6);
    scene.lose_reply(&phone, A);
    readings.await_at_least(&scene, &[A], 6, 6);
    phone.hand_over(D);
    readings.take(&scene, 6);
    readings.heal(&mut scene, 6);
}

#[test]
fn a_carried_batch_outlives_one_carrier_and_no_phone_is_reset() {
    let mut scene = Scene::new(6);
    scene.split("ABC|DEF");
    scene.phone_with(1, CAP).hand_over(D);
    let mut phone = scene.phone();
    phone.await_ads(D, &ALL_ADS);
    scene.wipe(&[D]);
    for_a_while(|| scene.edges().into_iter().for_each(|edge| _ = phone.try_sync(edge)));
    scene.heal();
    scene.await_count(&scene.edges(), 1, CAP);
    phone.sync_fully(A);
    assert_eq!((phone.ads(), phone.resets), (vec![2, 3, 4], 0));
}
