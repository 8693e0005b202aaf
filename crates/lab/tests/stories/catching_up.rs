//! An edge with an old or empty disk catches up before it answers, and takes adds meanwhile.

use std::fs;

use driftwood_client::api::Durability;
use driftwood_lab::workload::FaultKind;
use driftwood_testkit::{for_a_while, until};

use crate::scene::*;

/// These edges may refuse to answer. But any list that they give, over HTTP or to a phone, is `ads`.
#[track_caller]
fn assert_never_wrong(scene: &Scene, edges: &[Edge], ads: &[i64]) {
    let mut phones = Vec::from_iter(edges.iter().map(|_| scene.phone()));
    for_a_while(|| {
        for (&edge, phone) in edges.iter().zip(&mut phones) {
            if phone.try_sync(edge).is_ok_and(|it| it.current) || !phone.ads().is_empty() {
                assert_eq!(phone.ads(), ads, "what edge {edge} gave a phone");
            }
            if let Ok(listed) = scene.ads(edge) {
                assert_eq!(listed, ads, "what edge {edge} lists");
            }
        }
    });
}

/// Grows A to three edges, hands it 1 impression, cuts it off, and starts it on an empty disk with
/// the `cluster.toml` from when it was alone.
fn founder_with_its_first_file() -> Scene {
    let mut scene = Scene::new(1);
    let path = scene.folder().join("cluster.toml");
    let first_file = fs::read(&path).unwrap();
    scene.grow_to(3);
    scene.phone_with(1, 1).sync_fully(A);
    scene.await_count(&[A, B, C], 1, 1);
    scene.await_whole_ledgers();
    scene.split("A|BC");
    let wiped = scene.inject(FaultKind::WipeDisk, &[A]);
    fs::write(&path, first_file).unwrap();
    scene.end(wiped);
    scene
}

#[test]
fn a_wiped_edge_with_the_file_from_when_it_was_alone_gives_no_list_and_calls_nothing_safe() {
    let mut scene = founder_with_its_first_file();
    assert_never_wrong(&scene, &[A], &ALL_ADS);
    let added = scene.client(A).write(vec![add(1, 2)], Durability::Safe).unwrap();
    assert_eq!(added.state, Durability::Saved);
    assert!(!scene.phone_with(1, 4).sync(A).safe);

    // What it has saved since is no evidence that it is alone.
    scene.restart(&[A]);
    assert_never_wrong(&scene, &[A], &ALL_ADS);
    scene.heal();
    scene.await_count(&[A, B, C], 1, 7);
}

#[test]
fn what_a_wiped_edge_takes_with_the_file_from_when_it_was_alone_is_counted() {
    let mut scene = founder_with_its_first_file();
    scene.write(A, [add(1, 2)]);
    scene.phone_with(1, 4).sync(A);
    scene.phone_with(1, 8).hand_over(B);
    // Each side has time to fold what it took, and so to lose track of who wrote it.
    for_a_while(|| assert!(!scene.count(B, 1).is_ok_and(|count| count > 9)));
    scene.heal();
    scene.await_count(&[A, B, C], 1, 15);
    scene.await_whole_ledgers();
    scene.phone_with(1, 16).sync_fully(A);
    scene.await_count(&[A, B, C], 1, 31);
}

fn two_wiped_edges_of_five(sides: &str, pair: [Edge; 2]) {
    let mut scene = Scene::new(5);
    scene.split(sides);
    scene.wipe(&pair);
    assert_never_wrong(&scene, &pair, &ALL_ADS);
    scene.heal();
    scene.agree_on(&ALL_ADS);
}

#[test]
fn two_wiped_keepers_do_not_vouch_for_each_other() {
    two_wiped_edges_of_five("AB|CDE", [A, B]);
}

#[test]
fn two_wiped_edges_that_keep_no_ledger_do_not_vouch_for_each_other() {
    two_wiped_edges_of_five("ABC|DE", [D, E]);
}

#[test]
fn a_wiped_keeper_and_a_wiped_edge_that_keeps_no_ledger_do_not_vouch_for_each_other() {
    two_wiped_edges_of_five("ABE|CD", [C, D]);
}

fn an_old_disk_beside_an_empty_one(sides: &str, old: Edge, empty: Edge) {
    let mut scene = Scene::new(5);
    let backup = scene.back_up(&[old]);
    scene.write_safely(C, [delete_campaign(1)]);
    scene.agree_on(&[2, 3, 4]);
    scene.split(sides);
    let wiped = scene.inject(FaultKind::WipeDisk, &[empty]);
    scene.restore(&[old], &backup);
    scene.end(wiped);
    assert_never_wrong(&scene, &[old, empty], &[2, 3, 4]);
    scene.heal();
    scene.agree_on(&[2, 3, 4]);
}

#[test]
fn a_keeper_on_an_old_disk_beside_a_wiped_one_revives_no_ad() {
    an_old_disk_beside_an_empty_one("AB|CDE", A, B);
}

#[test]
fn an_edge_that_keeps_no_ledger_on_an_old_disk_beside_a_wiped_one_revives_no_ad() {
    an_old_disk_beside_an_empty_one("ABC|DE", D, E);
}

/// Deletes campaign 1 on the disks of A and B alone, and then parts all three. C must not hear of
/// the delete from A before A loses its disk.
fn delete_without_c(scene: &mut Scene) {
    scene.sever("AB|C");
    scene.write_safely(A, [delete_campaign(1)]);
    scene.split("A|B|C");
}

#[test]
fn a_wiped_keeper_waits_for_the_mate_that_holds_a_safe_delete_and_takes_adds_meanwhile() {
    let mut scene = Scene::new(3);
    delete_without_c(&mut scene);
    scene.wipe(&[A]);
    scene.split("AC|B");
    assert_never_wrong(&scene, &[A], &[2, 3, 4]);
    scene.write(A, [add(2, 2)]);
    scene.phone_with(2, 4).sync(A);
    scene.heal();
    scene.await_count(&[A, B, C], 2, 6);
    scene.agree_on(&[2, 3, 4]);
}

#[test]
fn a_keeper_on_an_old_disk_waits_for_the_mate_that_holds_a_safe_delete() {
    let mut scene = Scene::new(3);
    let backup = scene.back_up(&[A]);
    delete_without_c(&mut scene);
    scene.restore(&[A], &backup);
    scene.split("AC|B");
    assert_never_wrong(&scene, &[A], &[2, 3, 4]);
    scene.heal();
    scene.agree_on(&[2, 3, 4]);
}

#[test]
fn status_names_the_mate_that_a_wiped_keeper_waits_for_and_a_new_disk_there_ends_the_wait() {
    let mut scene = Scene::new(3);
    delete_without_c(&mut scene);
    scene.wipe(&[A]);
    let lost = scene.inject(FaultKind::WipeDisk, &[B]);
    scene.heal();
    assert_never_wrong(&scene, &[A], &[2, 3, 4]);

    let report = scene.driftwood("status").unwrap_err().to_lowercase();
    let tells = |line: &str| ["edge 0", "wait", "edge 1"].iter().all(|it| line.contains(it));
    assert!(report.lines().any(tells) && report.contains("cluster replace"), "{report}");

    // Both copies of the delete are gone, and now the others can know that.
    scene.end(lost);
    scene.agree_on(&ALL_ADS);
}

#[test]
fn two_wiped_keepers_wait_for_an_edge_outside_their_quorums_that_holds_a_safe_delete() {
    let (mut scene, outsider) = (Scene::new(10), 9);
    scene.sever("ABJ|CDEFGHI");
    scene.write_safely(A, [delete_campaign(1)]);
    scene.await_ads(&[outsider], &[2, 3, 4]);
    let wiped = scene.inject(FaultKind::WipeDisk, &[A, B]);
    scene.split("ABCDEFGHI|J");
    scene.end(wiped);
    assert_never_wrong(&scene, &[A], &[2, 3, 4]);
    until(|| scene.status(A).waits_for, |it| *it == [outsider as u16]);
    scene.heal();
    scene.agree_on(&[2, 3, 4]);
}

#[test]
fn a_keeper_that_is_wiped_after_a_pact_with_its_surviving_mate_recovers_by_itself() {
    let scene = Scene::new(3);
    let _gone = scene.inject(FaultKind::Destroy, &[C]);
    for wiped in [A, B] {
        for edge in [A, B] {
            until(|| scene.status(edge).ledgers.remove(0), |it| it.folding && it.silent == [2]);
        }
        let campaign = wiped as i64 + 1;
        scene.write_safely(wiped, [delete_campaign(campaign), add(4, 3)]);
        scene.wipe(&[wiped]);
        let first_list = until(|| scene.ads(wiped), Result::is_ok).unwrap();
        assert_eq!(first_list, ALL_ADS[campaign as usize..]);
    }
    scene.phone_with(4, 1).sync_fully(A);
    scene.await_count(&[A, B], 4, 7);
}

#[test]
fn a_cluster_recovers_by_itself_from_a_power_cut_from_which_every_edge_returns() {
    for edges in [1, 2, 3, 5, 6] {
        let scene = Scene::new(edges);
        scene.write_safely(A, [delete_campaign(1), add(2, 3)]);
        scene.reboot(&scene.edges());
        scene.agree_on(&[2, 3, 4]);
        scene.phone_with(2, 4).sync_fully(edges - 1);
        scene.await_count(&scene.edges(), 2, 7);
    }
}

#[test]
fn a_cluster_recovers_by_itself_from_a_power_cut_in_the_middle_of_a_partition() {
    let mut scene = Scene::new(3);
    scene.sever("AB|C");
    scene.write_safely(A, [delete_campaign(1), add(2, 3)]);
    let outages = [C, A, B].map(|edge| scene.inject(FaultKind::PowerLoss, &[edge]));
    scene.heal();
    outages.into_iter().for_each(|outage| scene.end(outage));
    scene.agree_on(&[2, 3, 4]);
    scene.await_count(&[A, B, C], 2, 3);
}

#[test]
fn a_wiped_edge_waits_for_an_edge_of_another_ledger_until_an_operator_says_not_to() {
    let mut scene = Scene::new(6);
    scene.sever("AE|BCDF");
    scene.write_safely(A, [delete_campaign(1)]);
    let wiped = scene.inject(FaultKind::WipeDisk, &[A]);
    scene.split("ABCDF|E");
    scene.end(wiped);
    until(|| scene.status(A).waits_for, |it| *it == [E as u16]);
    assert_never_wrong(&scene, &[A], &[2, 3, 4]);

    scene.driftwood("cluster stop-waiting 0 --timeout 120").unwrap();
    scene.await_ads(&[A], &ALL_ADS);
    scene.heal();
    scene.agree_on(&[2, 3, 4]);
}

#[test]
fn a_lone_edge_on_an_empty_or_old_disk_serves_only_once_it_is_founded_again() {
    for is_empty in [true, false] {
        let scene = Scene::new(1);
        let backup = scene.back_up(&[A]);
        scene.write_safely(A, [delete_campaign(1)]);
        if is_empty {
            scene.wipe(&[A])
        } else {
            scene.restore(&[A], &backup)
        }
        assert_never_wrong(&scene, &[A], &[2, 3, 4]);
        scene.reboot(&[A]);
        assert_never_wrong(&scene, &[A], &[2, 3, 4]);
        scene.write(A, [add(2, 3)]);

        assert!(scene.driftwood("status").unwrap_err().contains("cluster found"));
        scene.driftwood("cluster found").unwrap();
        scene.await_count(&[A], 2, 3);
        scene.write_safely(A, [add(2, 1)]);
    }
}

#[test]
fn an_old_disk_from_when_an_edge_was_alone_is_not_believed_after_a_reboot() {
    let mut scene = Scene::new(1);
    let path = scene.folder().join("cluster.toml");
    let (first_file, backup) = (fs::read(&path).unwrap(), scene.back_up(&[A]));
    scene.grow_to(3);
    scene.write_safely(A, [delete_campaign(1)]);
    scene.split("A|BC");
    let off = scene.inject(FaultKind::PowerLoss, &[A]);
    let old = scene.inject_backup(&[A], &backup);
    fs::write(&path, first_file).unwrap();
    [off, old].into_iter().for_each(|fault| scene.end(fault));
    assert_never_wrong(&scene, &[A], &[2, 3, 4]);
    scene.phone_with(2, 4).sync(A);
    scene.phone_with(2, 2).hand_over(B);
    scene.heal();
    scene.await_count(&[A, B, C], 2, 6);
    scene.await_whole_ledgers();
}
