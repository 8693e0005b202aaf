//! What a cut-off edge holds follows the data, and not the number of adds or syncs.

use driftwood_flow::TallyOp;
use driftwood_protocol::{Caller, Durability, Request, Response, Stamp, Write};

use crate::{
    cluster::{Cluster, id},
    phone::Phone,
};

fn operator() -> Caller {
    Caller::new("ops", "operator")
}

/// One write, which adds to two campaigns.
fn adds() -> Vec<Write> {
    [7, 8].map(|key| Write::Tally(id("impressions"), key.into(), TallyOp::Add(key))).into()
}

fn prepare(cluster: &mut Cluster, seat: u16) -> Stamp {
    match cluster.try_ask(seat, Request::Prepare(operator(), adds())) {
        Ok(Response::Prepared(stamp)) => stamp,
        other => panic!("{other:?}"),
    }
}

fn commit(cluster: &mut Cluster, seat: u16, stamp: &Stamp) {
    cluster.try_ask(seat, Request::Commit(stamp.clone(), Durability::Saved)).unwrap();
}

fn shown(cluster: &Cluster, seat: u16) -> u64 {
    cluster.edge(seat).replica().level(id("impressions"), &7.into()).up
}

fn held(cluster: &mut Cluster, seat: u16) -> usize {
    cluster.run(15_000);
    cluster.edge(seat).status(cluster.now_ms).unsafe_batches
}

fn cut_off(size: u16, seat: u16) -> Cluster {
    let mut cluster = Cluster::new(size);
    cluster.cut_off.insert(seat);
    cluster.run(4000);
    cluster
}

#[test]
fn adds_over_http_are_held_in_few_batches_and_count_once() {
    let mut cluster = cut_off(3, 0);
    let mut stamps = Vec::new();
    for _ in 0..2560 {
        cluster.try_ask(0, Request::Write(operator(), adds(), Durability::Saved)).unwrap();
        stamps.push(prepare(&mut cluster, 0));
        commit(&mut cluster, 0, &stamps[stamps.len() - 1]);
    }
    assert_eq!(held(&mut cluster, 0), 10);
    // A client that has lost a reply commits again, here and across the partition.
    for seat in [0, 1] {
        commit(&mut cluster, seat, &stamps[100]);
    }
    assert_eq!((held(&mut cluster, 0), shown(&cluster, 0)), (10, 35_840));
    cluster.restart(0);
    assert_eq!((held(&mut cluster, 0), shown(&cluster, 0)), (10, 35_840));
    assert_eq!([7, 8].map(|key| cluster.settled_count(key)), [35_840, 40_960]);
}

#[test]
fn merged_adds_are_kept_from_phones_until_they_are_safe() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("honest"));
    cluster.set_campaign(7, 3584);
    cluster.cut_off.insert(0);
    cluster.run(4000);
    for _ in 0..512 {
        cluster.try_ask(0, Request::Write(operator(), adds(), Durability::Saved)).unwrap();
    }
    assert_eq!(held(&mut cluster, 0), 1);
    phone.sync(&mut cluster, 0);
    assert_eq!(phone.ids("ads"), [7]);
    assert_eq!(cluster.settled_count(7), 3584);
    phone.sync(&mut cluster, 0);
    assert_eq!(phone.ids("ads"), [0; 0]);
}

#[test]
fn a_phones_backlog_is_held_once_however_often_it_syncs() {
    // At a keeper of its ledger, and at a carrier.
    for seat in [0, 5] {
        let (mut cluster, mut phone) = (cut_off(6, seat), Phone::new("honest"));
        for _ in 0..50 {
            phone.show(7, 20);
            assert!(!phone.sync(&mut cluster, seat).safe);
        }
        assert_eq!(held(&mut cluster, seat), 1);
        assert_eq!(cluster.settled_count(7), 1000);
    }
}

#[test]
fn a_clones_longer_batch_does_not_replace_what_is_counted_under_its_stamps() {
    let (mut cluster, mut phone) = (cut_off(3, 0), Phone::new("honest"));
    phone.show(9, 1);
    let mut clone = phone.copy(true);
    (0..5).for_each(|_| _ = phone.show(7, 1));
    phone.sync(&mut cluster, 0);
    (0..6).for_each(|_| _ = clone.show(8, 1));
    clone.sync(&mut cluster, 0);
    assert_eq!(held(&mut cluster, 0), 2);
    assert_eq!(cluster.settled_count(7), 5);
}

#[test]
#[should_panic(expected = "batches are held")]
fn known_issue_a_side_of_two_holds_a_batch_for_each_add() {
    let mut cluster = Cluster::new(6);
    cluster.apart.extend([0, 3]);
    cluster.run(4000);
    for _ in 0..1100 {
        cluster.try_ask(0, Request::Write(operator(), adds(), Durability::Saved)).unwrap();
    }
    cluster.run(15_000);
    let batches = cluster.edge(0).status(cluster.now_ms).ledgers[0].unfolded_batches;
    assert!(batches < 200, "{batches} batches are held");
}
