//! A slice on a phone that crosses a partition.

use driftwood_protocol::Write;

use super::{Contest, Player, delete, launch, set_cap, target, untarget};
use crate::cluster::Cluster;

impl Cluster {
    /// Chess has campaigns 1 to 8, and go has 9. Edges 0 to 2 are cut off from 3 to 5.
    fn targeted_and_split() -> Self {
        let mut cluster = Self::targeted(6, 1..9, 9..10);
        cluster.apart.extend(3..6);
        cluster
    }
}

#[test]
fn a_phone_carries_the_edits_of_a_splits_first_seconds_and_shows_the_merge() {
    // Before any edge has noticed the split, and after.
    for wait_ms in [0, 10_000] {
        let mut cluster = Cluster::targeted_and_split();
        cluster.write_safely(0, [delete(1), target("chess", 9), set_cap(3, 500)].map(Write::Table));
        cluster.run(wait_ms);
        let mut player = Player::of(&["chess"]);
        player.sync(&mut cluster, 0);
        cluster.edit_at(3, [untarget("chess", 2), set_cap(9, 200)]);
        cluster.run(20_000);
        for seat in [3, 0] {
            assert!(player.sync(&mut cluster, seat).current);
            assert_eq!(player.ads(), [3, 4, 5, 6, 7, 8, 9]);
        }
    }
}

#[test]
fn an_edge_that_is_behind_neither_removes_a_new_row_nor_brings_back_an_old_one() {
    let mut cluster = Cluster::targeted_and_split();
    cluster.stop_relaying();
    cluster.edit_at(0, [delete(1), untarget("chess", 2), target("chess", 9)]);
    cluster.edit_at(0, launch(10, &["chess"]));
    cluster.run(20_000);
    let mut player = Player::synced(&["chess"], &mut cluster);
    assert!(!player.sync(&mut cluster, 3).current);
    assert_eq!(player.ads(), Vec::from_iter(3..11));
}

#[test]
fn removals_and_caps_reach_a_phone_that_cannot_carry_its_edits() {
    let mut cluster = Cluster::targeted_and_split();
    cluster.stop_relaying();
    // The second target of campaign 5 outlives the other side's delete of the first.
    cluster.edit_at(0, [target("chess", 9), target("other", 5), delete(8)]);
    cluster.run(20_000);
    let mut player = Player::synced(&["chess", "other"], &mut cluster);
    cluster.count_at(3, 3, 100);
    cluster.count_at(3, 4, 10);
    cluster.edit_at(3, [delete(1), untarget("chess", 2), set_cap(4, 10), untarget("chess", 5)]);
    cluster.edit_at(
        3,
        [set_cap(6, 500), target("chess", 7)].into_iter().chain(launch(10, &["chess"])),
    );
    for seat in [3, 0, 4] {
        assert!(!player.sync(&mut cluster, seat).current);
        assert_eq!(player.ads(), [5, 6, 7, 9]);
        player.restart();
        assert_eq!(player.ads(), [5, 6, 7, 9]);
    }
    cluster.apart.clear();
    cluster.run(30_000);
    assert!(player.sync(&mut cluster, 0).current);
    assert_eq!(player.ads(), [5, 6, 7, 9, 10]);
}

#[test]
fn a_row_stays_though_an_edge_hides_it_under_an_insert_that_the_phone_has_seen_deleted() {
    let Contest { mut cluster, winner, loser } = Contest::over_campaign_1();
    cluster.edit_at(winner, [set_cap(1, 0)]);
    let mut player = Player::of(&["chess"]);
    assert!(player.sync(&mut cluster, winner).current && player.sync(&mut cluster, loser).current);
    assert!(!player.ads().contains(&1));
    cluster.edit_at(winner, [delete(1)]);
    assert!(player.sync(&mut cluster, winner).current);
    cluster.stop_relaying();
    assert!(!player.sync(&mut cluster, loser).current);
    assert_eq!(player.ads(), Vec::from_iter(1..50));
}

#[test]
fn a_count_does_not_go_back_when_the_claims_change_and_change_back() {
    let mut cluster = Cluster::targeted_and_split();
    cluster.edit_at(0, [target("go", 2)]);
    [1, 2].into_iter().for_each(|campaign| cluster.count_at(0, campaign, 100));
    cluster.run(20_000);
    let mut player = Player::synced(&["chess"], &mut cluster);
    for (game, ads) in [("go", vec![9]), ("chess", Vec::from_iter(3..9))] {
        player.switch_to(&[game]);
        assert!(player.sync(&mut cluster, 3).current);
        let mut restarted = Player::of(&["chess"]);
        (restarted.disk, restarted.identity) = (player.disk.clone(), player.identity.clone());
        restarted.restart();
        assert_eq!((&player.ads(), &restarted.ads()), (&ads, &ads));
    }
}
