//! An edge that is cut off from a ledger shows at least the larger of the total that it knows and
//! the sum of the distinct safe updates that it carries. No read exceeds the truth, or falls later.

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
fn an_edge_stops_serving_an_ad_whose_cap_its_carried_impressions_reach() {
    let (mut scene, mut readings) = (Scene::new(6), Readings::default());
    scene.split("ABC|DEF");
    scene.phone_with(1, CAP).hand_over(D);
    readings.await_at_least(&scene, &[D], CAP, CAP);
    scene.await_ads(&[D], &[2, 3, 4]);
    let mut other = scene.device("phone", 1, &["ads"]);
    other.await_ads(D, &[2, 3, 4]);

    scene.restart(&[D]);
    readings.take(&scene, CAP);
    readings.heal(&mut scene, CAP);
    other.sync_fully(A);
    assert_eq!((other.ads(), other.resets), (vec![2, 3, 4], 0));
}

#[test]
fn carried_impressions_count_beside_the_known_total_and_the_edges_own_ledger() {
    let (mut scene, mut readings) = (Scene::new(6), Readings::default());
    scene.phone_with(1, 4).hand_over(A);
    scene.write_safely(D, [add(1, 100)]);
    readings.await_at_least(&scene, &scene.edges(), 104, 104);
    scene.split("ABC|DEF");
    scene.phone_with(1, 3).hand_over(D);
    readings.await_at_least(&scene, &[D], 104, 107);
    scene.phone_with(1, 5).hand_over(D);
    readings.await_at_least(&scene, &[D], 108, 112);
    scene.phone_with(1, 20).hand_over(A);
    scene.write_safely(E, [add(1, 100)]);
    readings.await_at_least(&scene, &[D], 208, 232);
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
    readings.await_at_least(&scene, &[D], 9, 9);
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
    readings.await_at_least(&scene, &[D], 6, 6);
    readings.heal(&mut scene, 6);
}

#[test]
fn a_phone_that_was_sent_a_carried_count_is_not_reset_when_one_carrier_is_wiped() {
    let mut scene = Scene::new(6);
    scene.split("ABC|DEF");
    scene.phone_with(1, CAP).hand_over(D);
    scene.await_ads(&[D], &[2, 3, 4]);
    let mut phone = scene.phone();
    phone.await_ads(D, &[2, 3, 4]);
    scene.wipe(&[D]);
    for_a_while(|| scene.edges().into_iter().for_each(|edge| _ = phone.try_sync(edge)));
    scene.heal();
    scene.await_count(&scene.edges(), 1, CAP);
    phone.sync_fully(A);
    assert_eq!((phone.ads(), phone.resets), (vec![2, 3, 4], 0));
}
