//! Removals from a slice that an edge can tell only from the table rows which the phone brings.

use std::sync::Arc;

use driftwood_flow::App;
use driftwood_protocol::Tuning;

use super::{Player, TARGETED, delete, launch, set_cap, target, untarget};
use crate::cluster::Cluster;

impl Cluster {
    /// Chess has campaigns 1 to 8, and go has 9. The cluster is split, and phones carry no edit.
    pub(super) fn beyond_the_bound() -> Self {
        let tuning = Tuning { relay_bytes: 0, ..Tuning::default() };
        let mut cluster = Self::running(TARGETED.clone(), 6, tuning).with_two_games(1..9, 9..10);
        cluster.apart.extend(3..6);
        cluster.run(20_000);
        cluster
    }
}

/// The phone must show `ads` at `seat`, which lacks its edits, and again once the sides have met.
fn assert_apart_and_healed(mut cluster: Cluster, mut player: Player, seat: u16, ads: &[i64]) {
    assert!(!player.sync(&mut cluster, seat).current);
    assert_eq!(player.ads(), ads);
    player.restart();
    assert_eq!(player.ads(), ads);
    cluster.apart.clear();
    cluster.run(30_000);
    assert!(player.sync(&mut cluster, seat).current);
    assert_eq!(player.ads(), ads);
}

#[test]
fn a_row_that_the_earlier_side_has_edited_leaves_if_the_merge_leaves_it_out() {
    let mut cluster = Cluster::beyond_the_bound();
    cluster.edit_at(0, [1, 2, 3].map(|campaign| set_cap(campaign, 500)));
    cluster
        .edit_at(0, [set_cap(4, 10), target("other", 5), target("chess", 6), target("chess", 9)]);
    let player = Player::synced(&["chess", "other"], &mut cluster);
    cluster.edit_at(3, [delete(1), delete(9)]);
    cluster.edit_at(3, [2, 5, 6].map(|campaign| untarget("chess", campaign)));
    cluster.count_at(3, 4, 10);
    assert_apart_and_healed(cluster, player, 3, &[3, 5, 6, 7, 8]);
}

#[test]
fn a_row_that_the_earlier_side_has_inserted_again_is_judged_whichever_insert_has_the_greater_dot() {
    for (first, second) in [(0, 3), (1, 3), (2, 3), (3, 0), (4, 0), (5, 0)] {
        let (mut cluster, mut player) = (Cluster::beyond_the_bound(), Player::of(&["chess"]));
        cluster.edit_at(first, [launch(1, &[]), launch(2, &[]), launch(3, &["chess"])].concat());
        assert!(player.sync(&mut cluster, first).current);
        cluster.edit_at(second, [untarget("chess", 1)]);
        assert_apart_and_healed(cluster, player, second, &[2, 3, 4, 5, 6, 7, 8]);
    }
}

#[test]
fn a_row_leaves_that_only_the_file_of_the_edge_leaves_out() {
    let (mut cluster, mut player) = (Cluster::beyond_the_bound(), Player::of(&["chess"]));
    cluster.edit_at(3, [set_cap(1, 5), target("chess", 9)]);
    assert!(player.sync(&mut cluster, 3).current);
    let narrower = TARGETED.source().replace("WHERE k.active", "WHERE k.active AND c.cap > 5");
    cluster.put_in_force(&Arc::new(App::from_sql(&narrower).unwrap()));
    assert_apart_and_healed(cluster, player, 0, &[2, 3, 4, 5, 6, 7, 8, 9]);
}

#[test]
fn a_removed_row_leaves_at_an_edge_that_lacks_the_file_of_the_view() {
    let mut cluster = Cluster::beyond_the_bound();
    let other = TARGETED.source().replace("WHERE k.active", "WHERE k.active AND c.cap > 5");
    cluster.put_in_force(&Arc::new(App::from_sql(&other).unwrap()));
    let player = Player::synced(&["chess"], &mut cluster);
    cluster.edit_at(3, [delete(1), untarget("chess", 2)]);
    assert_apart_and_healed(cluster, player, 3, &[3, 4, 5, 6, 7, 8]);
}
