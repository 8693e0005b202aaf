//! A slice that shows what the cluster has since lost.

use super::{Player, target, untarget};
use crate::cluster::Cluster;

/// A phone that has seen `writes`, and then the loss of the only two disks that had them.
fn after_losing(writes: impl FnOnce(&mut Cluster)) -> (Cluster, Player) {
    let mut cluster = Cluster::targeted(3, 1..3, 3..4);
    cluster.stop_relaying();
    cluster.cut_off.insert(2);
    writes(&mut cluster);
    let mut player = Player::of(&["chess"]);
    player.sync(&mut cluster, 0);
    [0, 1].into_iter().for_each(|seat| cluster.wipe_with(seat, super::TARGETED.clone()));
    cluster.cut_off.clear();
    cluster.run(20_000);
    (cluster, player)
}

#[test]
fn a_lost_target_and_a_lost_count_reset_the_phone() {
    let (mut cluster, mut player) = after_losing(|cluster| {
        cluster.edit_at(0, [target("chess", 3)]);
        cluster.count_at(0, 1, 100);
    });
    assert_eq!(player.ads(), [2, 3]);
    assert!(player.sync(&mut cluster, 2).current);
    assert_eq!((player.ads(), player.device.resets()), (vec![1, 2], 1));
}

#[test]
fn a_lost_count_of_a_row_that_has_left_is_found_when_the_row_comes_back() {
    for leaves_before_the_download in [true, false] {
        let (mut cluster, mut player) = after_losing(|cluster| cluster.count_at(0, 1, 100));
        let mut session = player.device.begin_sync();
        if !leaves_before_the_download {
            assert_eq!(player.step(&mut cluster, 2, &mut session), None);
        }
        cluster.edit_at(2, [untarget("chess", 1)]);
        assert!(player.finish(&mut cluster, 2, session).current);
        assert_eq!((player.ads(), player.device.resets()), (vec![2], 0));
        player.restart();
        cluster.edit_at(2, [target("chess", 1)]);
        assert!(player.sync(&mut cluster, 2).current);
        assert_eq!((player.ads(), player.device.resets()), (vec![1, 2], 1));
    }
}

#[test]
fn a_key_outside_the_slice_does_not_make_every_sync_check_again() {
    let (mut cluster, mut player) = after_losing(|_| {});
    player.show(3, 5);
    player.drain(&mut cluster, 2);
    let requests = player.requests;
    assert!(player.sync(&mut cluster, 2).current);
    assert_eq!(player.requests, requests + 1);
}

#[test]
fn a_phone_that_returns_to_earlier_claims_remembers_their_counts() {
    for (games, ads) in [(&["chess"][..], &[2][..]), (&["chess", "go"], &[2, 3])] {
        let (mut cluster, mut player) = (Cluster::targeted(3, 1..3, 3..4), Player::of(&["chess"]));
        cluster.cut_off.insert(2);
        cluster.count_at(0, 1, 100);
        for (game, seat, ads) in [("chess", 0, [2]), ("go", 0, [3])] {
            player.switch_to(&[game]);
            player.sync(&mut cluster, seat);
            assert_eq!(player.ads(), ads);
        }
        player.restart();
        assert_eq!(player.count(1), 0, "the erased count shows");
        player.switch_to(games);
        player.sync(&mut cluster, 2);
        assert_eq!(player.ads(), ads, "a capped ad is back");
        player.restart();
        assert_eq!(player.ads(), ads, "a capped ad is back");
    }
}

#[test]
fn a_lost_count_of_earlier_claims_is_found_when_they_come_back() {
    let (mut cluster, mut player) = after_losing(|cluster| cluster.count_at(0, 1, 100));
    for (game, ads, resets) in [("go", vec![3], 0), ("chess", vec![1, 2], 1)] {
        player.switch_to(&[game]);
        // The first sync erases the count before any check has claimed it.
        let mut session = player.device.begin_sync();
        while player.ads() != ads && player.step(&mut cluster, 2, &mut session).is_none() {}
        player.restart();
        assert!(player.sync(&mut cluster, 2).current);
        assert_eq!((player.ads(), player.device.resets()), (ads, resets));
    }
}
