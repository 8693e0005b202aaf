//! Every update reaches its ledger, once.

use driftwood_flow::TallyOp;
use driftwood_protocol::device::{DeviceError, Stage};

use crate::{
    cluster::{Cluster, id},
    phone::Phone,
};

#[test]
fn a_write_goes_from_saved_to_safe_to_folded_and_is_kept_until_then() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    let write = phone.show(1, 5_000);
    assert_eq!(phone.device.stage(write), Stage::Saved);
    assert_eq!(phone.device.status().last_sync_ms, None);

    cluster.cut_off.insert(2);
    assert!(phone.sync(&mut cluster, 0).safe);
    assert_eq!(phone.device.stage(write), Stage::Safe);
    assert_eq!(phone.device.status().last_sync_ms, Some(cluster.now_ms));
    assert!(phone.disk_bytes() > 5_000);

    cluster.cut_off.clear();
    phone.drain(&mut cluster, 0);
    assert_eq!(phone.device.stage(write), Stage::Folded);
    assert!(phone.disk_bytes() < 1_000);
    assert_eq!(cluster.settled_count(1), 5_000);
}

#[test]
fn an_edge_that_is_cut_off_withholds_only_safe() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.set_campaign(1, 100);
    cluster.cut_off.insert(0);
    phone.show(1, 10);
    let outcome = phone.sync(&mut cluster, 0);
    assert!(!outcome.safe && outcome.current);
    assert_eq!((phone.ids("ads"), phone.device.status().safe), (vec![1], 0));

    assert!(phone.sync(&mut cluster, 1).safe);
    assert_eq!(cluster.settled_count(1), 10);
}

#[test]
fn lost_replies_and_roaming_count_nothing_twice() {
    let (mut cluster, mut phone) = (Cluster::new(9), Phone::new("a"));
    for seat in 0..9 {
        phone.show(1, 70);
        phone.lose_reply(&mut cluster, seat);
        phone.show(1, 30);
        assert!(phone.sync(&mut cluster, seat * 4 % 9).safe);
    }
    assert_eq!(cluster.settled_count(1), 900);
    assert_eq!(phone.device.status().writers, 1);
}

#[test]
fn a_huge_batch_goes_in_pieces_and_resumes_after_a_restart() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    (0..23).for_each(|_| _ = phone.show(1, 10_000));
    let mut session = phone.device.begin_sync();
    phone.exchange(&mut cluster, 0, &mut session);
    phone.exchange(&mut cluster, 0, &mut session);
    assert_eq!(session.unsent(), 130_000);

    phone.restart();
    assert!(phone.sync(&mut cluster, 1).safe);
    assert_eq!(phone.requests, 3);
    assert_eq!(cluster.settled_count(1), 230_000);
}

#[test]
fn long_keys_are_cut_into_batches_by_their_bytes() {
    let (mut cluster, mut phone) = (Cluster::new(1), Phone::with_role("a", "importer"));
    let vote = |n| (id("votes"), format!("{n:0500}").as_str().into(), TallyOp::Add(-1));
    (0..10_000).for_each(|n| _ = phone.device.write(&mut phone.disk, [vote(n)]).unwrap());
    assert!(phone.sync(&mut cluster, 0).safe);
    assert!(phone.requests >= 5);
}

#[test]
fn what_was_safe_is_sent_again_when_both_its_disks_are_lost() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    phone.show(1, 100);
    phone.drain(&mut cluster, 0);
    cluster.cut_off.insert(2);
    phone.show(1, 10);
    assert!(phone.sync(&mut cluster, 0).safe);
    cluster.wipe(0);
    cluster.wipe(1);
    assert_eq!(cluster.settled_count(1), 100);

    phone.show(1, 1);
    assert!(phone.sync(&mut cluster, 0).safe);
    assert_eq!(cluster.settled_count(1), 111);
}

#[test]
fn a_later_piece_is_not_safe_while_an_earlier_one_is_not() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    (0..6).for_each(|_| _ = phone.show(1, 10_000));
    let mut session = phone.device.begin_sync();
    cluster.cut_off.insert(0);
    phone.exchange(&mut cluster, 0, &mut session);
    let (exchange, reply) = phone.send(&mut cluster, 1, &session);
    assert!(reply.receipts[0].safe, "the script has gone astray");
    phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();
    assert_eq!(phone.device.status().safe, 0);
}

#[test]
fn a_reply_to_another_request_changes_nothing() {
    let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("a"));
    phone.show(1, 1);
    let (mut session, before) = (phone.device.begin_sync(), phone.disk.clone());
    let (exchange, mut reply) = phone.send(&mut cluster, 0, &session);
    reply.pieces.clear();
    let received = phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply);
    assert_eq!((received, phone.disk), (Err(DeviceError::WrongReply), before));
}

#[test]
fn all_keepers_fold_a_batch_before_any_would_ask_about_it() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    // The first batch's questions tell each keeper its mates' sessions.
    phone.show(1, 1);
    phone.drain(&mut cluster, 0);
    cluster.run(1000);
    phone.show(1, 1);
    assert!(phone.sync(&mut cluster, 0).safe);
    let books = (0..3).flat_map(|seat| cluster.edge(seat).status(cluster.now_ms).ledgers);
    assert_eq!(books.map(|it| it.unfolded_batches).sum::<usize>(), 0);
    assert_eq!(cluster.settled_count(1), 2);
}
