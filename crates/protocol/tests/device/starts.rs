//! What an edge takes on trust when it starts: its SQL file, and its names.

use std::sync::Arc;

use driftwood_flow::{App, Edit, Row, TallyOp};
use driftwood_protocol::{
    Caller, Durability, ReadToken, Request, Response, Stamp, Stranded, Tuning, Write,
};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

const CLICKS: &str =
    "CREATE TABLE clicks (id BIGINT PRIMARY KEY, n COUNTER); GRANT ALL ON clicks TO operator;";

fn file(sql: &str) -> Arc<App> {
    App::from_sql(sql).unwrap().into()
}

/// The cluster's file can neither follow this one, nor be followed by it.
fn wrong_file() -> Arc<App> {
    file(&(APP.source().replace("active", "live") + CLICKS))
}

fn contract(key: i64) -> Write {
    Write::Table(Edit::Insert { table: id("contracts"), row: Row::new([key.into(), true.into()]) })
}

fn add(amount: i64) -> Write {
    Write::Tally(id("impressions"), 1.into(), TallyOp::Add(amount))
}

impl Cluster {
    fn written(&mut self, seat: u16, writes: Vec<Write>, wanted: Durability) -> ReadToken {
        match self.try_ask(seat, Request::Write(Caller::new("ops", "operator"), writes, wanted)) {
            Ok(Response::Written(durability, token)) if durability >= wanted => token,
            other => panic!("{other:?}"),
        }
    }

    fn prepared(&mut self, seat: u16, writes: Vec<Write>) -> Stamp {
        match self.try_ask(seat, Request::Prepare(Caller::new("ops", "operator"), writes)) {
            Ok(Response::Prepared(stamp)) => stamp,
            other => panic!("{other:?}"),
        }
    }

    fn contracts(&self, seat: u16) -> usize {
        self.edge(seat).replica().read(id("contracts")).iter().count()
    }

    fn runs_of_edits(&self) -> usize {
        self.edge(1).replica().catalog().seen().runs().len()
    }
}

#[test]
fn an_assumed_file_gives_way_to_the_right_one_and_its_adds_count() {
    let mut cluster = Cluster::new(3);
    cluster.wipe_with(2, wrong_file());
    cluster.written(2, vec![add(7)], Durability::Saved);
    cluster.run(10_000);
    cluster.restart_with(2, APP.clone(), cluster.disk(2).clone());
    assert_eq!(cluster.settled_count(1), 7);
}

#[test]
fn an_assumed_file_gives_way_only_to_one_that_has_its_saved_adds() {
    let (mut cluster, clicks) = (Cluster::new(3), wrong_file().find("clicks").unwrap());
    cluster.wipe_with(2, wrong_file());
    cluster.written(2, vec![Write::Tally(clicks, 1.into(), TallyOp::Add(3))], Durability::Saved);
    cluster.restart_with(2, APP.clone(), cluster.disk(2).clone());
    cluster.run(10_000);
    assert!(cluster.edge(2).is_catching_up());
    let widened = file(&[APP.source(), CLICKS].concat());
    cluster.apply(0, widened.clone());
    cluster.restart_with(2, widened, cluster.disk(2).clone());
    cluster.run(20_000);
    assert_eq!(cluster.edge(0).replica().level(clicks, &1.into()).up, 3);
}

#[test]
fn a_file_that_the_cluster_has_borne_out_gives_way_to_no_other() {
    let mut cluster = Cluster::new(3);
    cluster.restart_with(2, wrong_file(), cluster.disk(2).clone());
    assert_eq!(cluster.edge(2).replica().app().digest(), APP.digest());
}

#[test]
fn an_edge_that_went_back_with_its_witness_loses_no_later_write_and_no_stamp() {
    let mut cluster = Cluster::new(3);
    cluster.written(0, vec![contract(1), add(1)], Durability::Safe);
    let snapshot = cluster.disk(0).clone();
    let token = cluster.written(0, vec![contract(2), add(10)], Durability::Safe);
    let stamp = cluster.prepared(0, vec![contract(3), add(100)]);
    cluster.run(10_000);
    cluster.restart_with(0, APP.clone(), snapshot);
    cluster.run(1_000);
    cluster.written(0, vec![contract(4), add(1_000)], Durability::Safe);
    cluster.written(0, vec![contract(5), add(10_000)], Durability::Safe);
    for seat in [0, 1] {
        cluster.try_ask(seat, Request::Commit(stamp.clone(), Durability::Safe)).unwrap();
    }
    assert_eq!(cluster.settled_count(1), 11_111);
    for seat in 0..3 {
        cluster.try_ask(seat, Request::Reach(token.clone())).unwrap();
        assert_eq!(cluster.contracts(seat), 5);
    }
}

#[test]
fn a_restart_costs_names_only_if_its_process_writes() {
    let mut cluster = Cluster::new(3);
    let costs = |cluster: &mut Cluster| {
        cluster.run(10_000);
        (cluster.runs_of_edits(), cluster.marks(1))
    };
    cluster.edge_mut(0).set_process(1);
    cluster.written(0, vec![contract(0), add(1)], Durability::Safe);
    (0..20).for_each(|_| cluster.restart(0));
    assert_eq!(costs(&mut cluster), (1, 1));
    // As after failed commits.
    for key in 1..10 {
        cluster.restart(0);
        cluster.edge_mut(0).set_process(1);
        cluster.written(0, vec![contract(key), add(1)], Durability::Saved);
    }
    assert_eq!(costs(&mut cluster), (1, 1));
    cluster.restart(0);
    (10..20).for_each(|key| _ = cluster.written(0, vec![contract(key), add(1)], Durability::Saved));
    assert_eq!(costs(&mut cluster), (2, 2));
    assert_eq!((cluster.settled_count(1), cluster.contracts(2)), (20, 20));
}

#[test]
fn tokens_and_phones_outlast_more_restarts_than_a_token_can_list_authors() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.set_campaign(1, 10);
    phone.sync(&mut cluster, 1);
    let first = cluster.written(0, vec![contract(2)], Durability::Safe);
    let row = Row::new([9.into(), 9.into(), 9.into(), b"no contract"[..].into()]);
    let campaign = Write::Table(Edit::Insert { table: id("campaigns"), row });
    for _ in 0..800 {
        cluster.restart(0);
        cluster.written(0, vec![contract(2), campaign.clone()], Durability::Saved);
    }
    cluster.set_campaign(3, 10);
    let last = cluster.written(0, vec![contract(4)], Durability::Safe);
    cluster.run(5_000);
    cluster.paused.insert(0);
    cluster.written(1, vec![contract(5)], Durability::Saved);
    cluster.run(10_000);
    for token in [first, last] {
        cluster.try_ask(2, Request::Reach(token)).unwrap();
    }
    assert!(phone.sync(&mut cluster, 2).current);
    assert_eq!((phone.ids("ads"), cluster.contracts(2)), (vec![1, 3], 5));
}

#[test]
fn what_two_stranded_keepers_have_folded_of_a_phone_can_be_handed_over_and_counts_once() {
    let mut old =
        Cluster::running(APP.clone(), 6, Tuning { unfolded_bytes: 0, ..Tuning::default() });
    let (mut restored, mut phone) = (Cluster::new(6), Phone::new("a"));
    old.paused.insert(2);
    phone.show(1, 3);
    phone.lose_reply(&mut restored, 0);
    phone.show(1, 4);
    old.run(10_000);
    assert!(phone.sync(&mut old, 0).safe);
    old.run(60_000);
    assert_eq!(old.edge(0).status(old.now_ms).ledgers[0].unfolded_batches, 0);
    for seat in [0, 1] {
        for stamp in Stranded::read(&mut old.disk(seat).clone()).unwrap().stamps {
            restored.try_ask(0, Request::Commit(stamp, Durability::Safe)).unwrap();
        }
    }
    assert_eq!(restored.settled_count(1), 7);
}
