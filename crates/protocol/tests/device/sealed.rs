//! A ledger of many writers that loses all its disks.

use driftwood_lattice::Lane;
use driftwood_protocol::{
    Caller, Cell, LedgerId, Request, Response, SyncReply, SyncRequest, Tuning, Update, Updates,
    Upload, VersionId,
};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

/// Each has as many writers as one request holds. That is 20,000 in all.
const SUBJECTS: usize = 1_250;

/// Has each writer of the `subjects` hand over its first `count` updates, which each add 1.
fn try_upload(
    cluster: &mut Cluster,
    seat: u16,
    subjects: impl Iterator<Item = usize>,
    count: usize,
) -> Vec<SyncReply> {
    let mut phone = Phone::new("model");
    phone.show(1, 1);
    let session = phone.device.begin_sync();
    let model = phone.device.request(&mut phone.disk, &session).unwrap().request;
    let cell = Cell { tally: id("impressions"), lane: Lane::Up, key: 1.into() };
    let updates = Updates::pack(&vec![Update { cell, amount: 1 }; count]).encode();
    let upload = |nonce| Upload { nonce, updates: updates.clone(), ..model.uploads[0].clone() };
    let uploads = Vec::from_iter((0..SyncRequest::UPLOADS_MAX as u64).map(upload));
    let request =
        SyncRequest { version: VersionId::first(&APP), uploads, downloads: vec![], ..model };
    let sync = |subject: &usize| {
        let caller = Caller::new(&subject.to_string(), "phone");
        (seat, Request::Sync(caller, request.clone()))
    };
    let mut replies = Vec::new();
    for subjects in Vec::from_iter(subjects).chunks(50) {
        for response in cluster.ask_at_once(subjects.iter().map(sync)) {
            let Ok(Response::Synced(chunks)) = response else { panic!("{response:?}") };
            replies.push(SyncReply::decode(&chunks.concat().into()).unwrap());
        }
    }
    replies
}

/// The same, where each must be safe and none in doubt.
fn upload(cluster: &mut Cluster, seat: u16, subjects: impl Iterator<Item = usize>, count: usize) {
    for reply in try_upload(cluster, seat, subjects, count) {
        assert!(reply.receipts.iter().all(|it| it.safe) && reply.in_doubt.is_empty(), "{reply:?}");
    }
}

#[test]
fn a_seal_tells_20_000_writers_apart_and_the_charter_stays_small() {
    let (mut cluster, ledger) = (Cluster::new(6), LedgerId(0));
    upload(&mut cluster, 0, 0..SUBJECTS, 1);
    cluster.run(3_000);
    upload(&mut cluster, 0, 0..10, 3);
    cluster.run(3_000);
    assert_eq!(cluster.edge(3).replica().level(id("impressions"), &1.into()).up, 20_320);

    (0..3).for_each(|seat| cluster.wipe(seat));
    cluster.run(10_000);
    cluster.try_ask(0, Request::Seal { ledger, anyway: false }).unwrap();
    cluster.run(5_000);
    assert!(postcard::to_stdvec(&cluster.edge(4).charter().seals).unwrap().len() < 100);
    upload(&mut cluster, 4, 0..SUBJECTS, 2);
    assert_eq!(cluster.settled_count(1), 40_160);
    let doubts = cluster.try_ask(1, Request::Doubts(ledger, None));
    assert!(matches!(&doubts, Ok(Response::Doubts(it)) if *it == Default::default()), "{doubts:?}");
}

#[test]
fn a_keeper_that_is_still_being_sent_the_summary_puts_none_of_its_updates_in_doubt() {
    let tuning = Tuning { log_bytes: 1, ..Tuning::default() };
    let mut cluster = Cluster::running(APP.clone(), 6, tuning);
    upload(&mut cluster, 0, 0..150, 1);
    cluster.run(60_000);
    // The budget lets the first of these into the summary, and not the second.
    for subject in [150, 151] {
        upload(&mut cluster, 0, subject..subject + 1, 1);
        cluster.run(2_000);
    }
    (0..3).for_each(|seat| cluster.wipe(seat));
    cluster.run(10_000);
    cluster.try_ask(0, Request::Seal { ledger: LedgerId(0), anyway: false }).unwrap();
    cluster.run(5_000);
    assert!(
        !try_upload(&mut cluster, 0, 200..201, 1)[0].in_doubt.is_empty(),
        "the script has gone astray"
    );

    cluster.choked = Some((0, 20_000));
    cluster.wipe(0);
    cluster.run(5_000);
    let reply = try_upload(&mut cluster, 3, 0..1, 1).remove(0);
    assert!(!reply.sealed.is_empty() && reply.in_doubt.is_empty(), "{reply:?}");
    // A mate that has the summary answers for it.
    let is_known = |it: &driftwood_protocol::Standing| it.summarized.is_some();
    assert!(reply.receipts.iter().all(|it| it.safe && it.standing.iter().any(is_known)));
    cluster.choked = None;
    cluster.run(10_000);
    upload(&mut cluster, 0, 0..1, 1);
}
