//! An edge that has lost the cluster's rules holds devices' uploads until it can judge them.

use std::sync::Arc;

use driftwood_flow::{App, Claims, TallyOp};
use driftwood_protocol::{Charter, EdgeId, Request, Response, Stranded};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

fn amend(cluster: &mut Cluster, seat: u16, change: impl Fn(&mut Charter)) {
    let mut charter = Charter::clone(cluster.edge(seat).charter());
    change(&mut charter);
    cluster.try_ask(seat, Request::Amend(charter.into())).unwrap();
    cluster.run(3_000);
}

fn wipe_and_cut_off(cluster: &mut Cluster) {
    cluster.cut_off.insert(2);
    cluster.wipe(2);
}

/// Each phone adds a power of ten at the wiped edge, and is never seen again. Returns what counts.
fn count_after_visits(cluster: &mut Cluster, phones: impl IntoIterator<Item = Phone>) -> u64 {
    for (mut phone, power) in phones.into_iter().zip(0..) {
        phone.show(1, 10_usize.pow(power));
        assert!(!phone.sync(cluster, 2).safe);
    }
    cluster.restart(2);
    cluster.run(10_000);
    cluster.settled_count(1)
}

#[test]
fn a_wiped_edge_counts_no_upload_of_a_revoked_subject() {
    let mut cluster = Cluster::new(3);
    amend(&mut cluster, 0, |it| it.revoked.revoke("thief", 1));
    wipe_and_cut_off(&mut cluster);
    assert_eq!(count_after_visits(&mut cluster, ["thief", "ann"].map(Phone::new)), 10);
}

/// Edges 2 and 3 are wiped and apart from the others, and have been told to stop waiting.
fn with_two_that_stopped_waiting() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.never_replace();
    amend(&mut cluster, 0, |it| it.revoked.revoke("thief", 1));
    cluster.apart.extend([2, 3]);
    [2, 3].into_iter().for_each(|seat| cluster.wipe(seat));
    cluster.run(5_000);
    [2, 3].into_iter().for_each(|seat| _ = cluster.try_ask(seat, Request::StopWaiting).unwrap());
    cluster.run(20_000);
    cluster
}

#[test]
fn edges_that_stop_waiting_do_not_take_each_others_word_for_the_rules() {
    for is_wiped_again in [false, true] {
        let mut cluster = with_two_that_stopped_waiting();
        if is_wiped_again {
            cluster.wipe(2);
            cluster.run(20_000);
            assert!(!cluster.edge(2).is_catching_up(), "the script has gone astray");
        }
        assert_eq!(count_after_visits(&mut cluster, ["thief", "ann"].map(Phone::new)), 10);
    }
}

#[test]
fn edges_that_stop_waiting_take_uploads_once_the_silent_ones_are_replaced() {
    let mut cluster = with_two_that_stopped_waiting();
    let mut ann = Phone::new("ann");
    ann.show(1, 1);
    assert!(!ann.sync(&mut cluster, 2).safe);
    [0, 1].into_iter().for_each(|seat| cluster.wipe(seat));
    assert_eq!(cluster.settled_count(1), 1);
}

#[test]
fn a_wiped_edge_counts_no_upload_that_a_policy_forbids() {
    let mut cluster = Cluster::new(3);
    let policy = "CREATE POLICY own ON impressions FOR INSERT TO phone
        WITH CHECK (campaign = (auth.jwt()->>'own')::BIGINT);";
    cluster.apply(0, Arc::new(App::from_sql(&[APP.source(), policy].concat()).unwrap()));
    wipe_and_cut_off(&mut cluster);
    let phones = [("bob", 2), ("ann", 1)].map(|(subject, own)| {
        let mut phone = Phone::new(subject);
        phone.take_token("phone", Claims::new(subject).with("own", own));
        phone
    });
    assert_eq!(count_after_visits(&mut cluster, phones), 10);
}

#[test]
fn a_wiped_edge_counts_no_upload_that_a_dropped_key_may_have_signed() {
    for (is_dropped, count) in [(false, 1), (true, 0)] {
        let mut cluster = Cluster::new(3);
        amend(&mut cluster, 0, |it| {
            ["leaked", "new"].into_iter().for_each(|key| it.add_token_key(key));
            is_dropped.then(|| it.keys.drop_token_keys_before("new"));
        });
        wipe_and_cut_off(&mut cluster);
        amend(&mut cluster, 2, |it| it.add_token_key("leaked"));
        assert_eq!(count_after_visits(&mut cluster, [Phone::new("ann")]), count);
    }
}

#[test]
fn held_uploads_count_once_however_many_they_are_and_wherever_else_they_go() {
    let mut cluster = Cluster::new(3);
    wipe_and_cut_off(&mut cluster);
    let mut phones = Vec::from_iter((0..200).map(|number| Phone::new(&format!("p{number}"))));
    for phone in &mut phones {
        for _ in 0..2 {
            phone.show(1, 1);
            phone.sync(&mut cluster, 2);
        }
    }
    assert_eq!(cluster.edge(2).status(cluster.now_ms).unsafe_batches, 200);
    assert_eq!(Stranded::read(&mut cluster.disk(2).clone()).unwrap().stamps.len(), 200);
    assert!(phones[0].sync(&mut cluster, 0).safe);
    assert_eq!(cluster.settled_count(1), 400);
    assert!(Stranded::read(&mut cluster.disk(2).clone()).unwrap().stamps.is_empty());
}

#[test]
fn an_edge_that_retires_with_held_uploads_hands_over_only_those_that_the_cluster_allows() {
    let mut cluster = Cluster::new(4);
    amend(&mut cluster, 0, |it| it.revoked.revoke("thief", 1));
    wipe_and_cut_off(&mut cluster);
    for (subject, times) in [("thief", 1), ("ann", 10)] {
        let mut phone = Phone::new(subject);
        phone.show(1, times);
        phone.sync(&mut cluster, 2);
    }
    let retired = Charter::from(cluster.edge(0).charter().layout.without(EdgeId(2)).unwrap());
    let has_handed_over = |cluster: &mut Cluster, seat| {
        cluster.run(20_000);
        match cluster.try_ask(seat, Request::Amend(retired.clone().into())) {
            Ok(Response::Amended(testimony)) => testimony.has_handed_over,
            other => panic!("{other:?}"),
        }
    };
    assert!([0, 2, 2].into_iter().all(|seat| !has_handed_over(&mut cluster, seat)));
    cluster.cut_off.clear();
    assert!(has_handed_over(&mut cluster, 2));
    cluster.run(10_000);
    assert_eq!(cluster.edge(0).replica().level(id("impressions"), &1.into()).up, 10);
}

#[test]
fn a_held_upload_that_only_a_wrong_file_declares_holds_up_neither_the_right_file_nor_a_rescue() {
    let clicks =
        "CREATE TABLE clicks (id BIGINT PRIMARY KEY, n COUNTER); GRANT ALL ON clicks TO phone;";
    let wrong = Arc::new(App::from_sql(&[APP.source(), clicks].concat()).unwrap());
    let mut cluster = Cluster::new(3);
    cluster.cut_off.insert(2);
    cluster.wipe_with(2, wrong.clone());
    let (mut ann, mut bob) = (Phone::new("ann"), Phone::built_with(wrong.clone(), "bob", "phone"));
    ann.show(1, 1);
    let click = (wrong.find("clicks").unwrap(), 1.into(), TallyOp::Add(1));
    bob.device.write(&mut bob.disk, [click]).unwrap();
    [ann, bob].iter_mut().for_each(|phone| _ = phone.sync(&mut cluster, 2));
    cluster.restart_with(2, APP.clone(), cluster.disk(2).clone());
    assert_eq!(cluster.edge(2).status(cluster.now_ms).unsafe_batches, 2);
    assert_eq!(Stranded::read(&mut cluster.disk(2).clone()).unwrap().stamps.len(), 1);
    assert_eq!(cluster.settled_count(1), 1);
}
