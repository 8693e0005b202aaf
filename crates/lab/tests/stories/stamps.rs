//! A prepared write that is called safe holds, though the edge that prepared it loses its disk.

use driftwood_client::api::{Durability, Operation};
use driftwood_testkit::until;
use serde_json::json;

use crate::scene::*;

/// Cuts A off, inserts campaign 1 again there, prepares `removal` there, and commits it at B.
/// `removal` takes campaign 1 out of `ads`.
fn commit_at_b(scene: &mut Scene, removal: Operation) -> (String, Durability) {
    scene.sever("A|BC");
    scene.write(A, [insert_campaign(1)]);
    let stamp = scene.client(A).prepare(vec![removal]).unwrap();
    let mut client = scene.client(B).with_patience(SAFE_WITHIN).insisting_on_safe();
    let state = client.commit(stamp.clone(), Durability::Safe).unwrap().state;
    (stamp, state)
}

/// How long B is given to call a stamp safe. It may never do so, as the stamp rests on A's insert.
const SAFE_WITHIN: std::time::Duration = std::time::Duration::from_secs(6);

fn holds_if_called_safe(removal: Operation) {
    let mut scene = Scene::new(3);
    let (stamp, state) = commit_at_b(&mut scene, removal);
    scene.wipe(&[A]);
    scene.heal();
    let ads = scene.agree();
    let states = [A, B, C].map(|edge| scene.client(edge).commit(stamp.clone(), Durability::Safe));
    let is_safe_now = states.iter().flatten().any(|it| it.state == Durability::Safe);
    if state == Durability::Safe || is_safe_now {
        assert_eq!(ads, [2, 3, 4], "B said {state:?}; asked again, the edges said {states:?}");
    }
}

#[test]
fn a_safe_delete_holds_though_the_insert_that_it_saw_is_lost() {
    holds_if_called_safe(delete_campaign(1));
}

#[test]
fn a_safe_update_holds_though_the_insert_that_it_saw_is_lost() {
    holds_if_called_safe(update_campaign(1, json!({ "cap": 0 })));
}

#[test]
fn a_stamp_that_saw_an_unsafe_insert_becomes_safe_when_the_partition_heals() {
    for removal in [delete_campaign(1), update_campaign(1, json!({ "cap": 0 }))] {
        let mut scene = Scene::new(3);
        let (stamp, _) = commit_at_b(&mut scene, removal);
        scene.heal();
        let ask_again = || scene.client(B).commit(stamp.clone(), Durability::Safe).ok();
        until(ask_again, |reply| reply.as_ref().is_some_and(|it| it.state == Durability::Safe));
        scene.wipe(&[A]);
        scene.agree_on(&[2, 3, 4]);
    }
}

/// A and B make `earlier` safe between them. C lacks it, and commits a delete that A prepared.
fn a_delete_holds_after(earlier: Operation) {
    let mut scene = Scene::new(4);
    scene.sever("AB|CD");
    scene.write_safely(A, [earlier]);
    let stamp = scene.client(A).prepare(vec![delete_campaign(1)]).unwrap();
    let commit = || scene.client(C).commit(stamp.clone(), Durability::Safe).ok();
    until(commit, |reply| reply.as_ref().is_some_and(|it| it.state == Durability::Safe));
    assert_eq!(scene.ads(C).unwrap(), [2, 3, 4]);
    scene.wipe(&[A, B]);
    scene.heal();
    scene.agree_on(&[2, 3, 4]);
}

#[test]
fn a_safe_delete_holds_at_an_edge_that_lacks_the_safe_insert_that_it_saw() {
    a_delete_holds_after(insert_campaign(1));
}

#[test]
fn a_safe_delete_holds_at_an_edge_that_lacks_the_safe_delete_before_it() {
    a_delete_holds_after(delete_campaign(1));
}

#[test]
fn a_safe_add_counts_though_the_add_before_it_is_lost() {
    let mut scene = Scene::new(3);
    scene.sever("A|BC");
    scene.write(A, [add(1, 1)]);
    let stamp = scene.client(A).prepare(vec![add(1, 4)]).unwrap();
    let commit = || scene.client(B).commit(stamp.clone(), Durability::Safe).ok();
    until(commit, |reply| reply.as_ref().is_some_and(|it| it.state == Durability::Safe));
    scene.wipe(&[A]);
    scene.heal();
    scene.await_count(&[A, B, C], 1, 4);
}
