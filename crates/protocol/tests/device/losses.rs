//! A device that was shown what the cluster has since lost.

use driftwood_flow::TallyOp;
use driftwood_lattice::Lane;
use driftwood_protocol::{
    Caller, Cell, Check, Claims, Durability, EdgeId, Request, SyncRequest, Update, Updates,
    Verdict, VersionId, Write,
};

use crate::{
    cluster::{APP, Cluster, id},
    phone::Phone,
};

impl Cluster {
    /// Campaigns 1 and 2 with caps of 10, and a phone that has seen campaign 3 and the end of
    /// campaign 1. Only edges 0 and 1 have those two writes, and the rest are still cut off.
    fn ahead_at_two_of(size: u16) -> (Self, Phone) {
        Self::new(size).ahead_at_two()
    }

    /// The same, and the phone does not carry the insert of campaign 3.
    fn irreplaceably_ahead_at_two_of(size: u16) -> (Self, Phone) {
        let mut cluster = Self::new(size);
        cluster.stop_relaying();
        cluster.ahead_at_two()
    }

    fn ahead_at_two(self) -> (Self, Phone) {
        let (size, mut cluster, mut phone) = (self.size(), self, Phone::new("a"));
        [1, 2].into_iter().for_each(|campaign| cluster.set_campaign(campaign, 10));
        cluster.run(5_000);
        cluster.cut_off.extend(2..size);
        cluster.set_campaign(3, 10);
        cluster.add_safely(1, 10);
        phone.sync(&mut cluster, 0);
        assert_eq!(phone.ids("ads"), [2, 3]);
        (cluster, phone)
    }

    fn add_safely(&mut self, campaign: i64, amount: i64) {
        let operator = Caller::new("ops", "operator");
        let add = Write::Tally(id("impressions"), campaign.into(), TallyOp::Add(amount));
        self.try_ask(0, Request::Write(operator, vec![add], Durability::Safe)).unwrap();
    }

    fn lose_both(&mut self) {
        [0, 1].into_iter().for_each(|seat| self.wipe(seat));
        self.cut_off.clear();
        self.run(20_000);
    }

    fn events(&self, seat: u16, name: &str) -> u64 {
        self.edge(seat).status(self.now_ms).events.get(name).copied().unwrap_or(0)
    }

    /// What edge 0 says of a claim that a key of `tally` has a total which nobody wrote.
    fn verdict_on_made_up(&mut self, tally: &str, key: impl Into<driftwood_flow::Key>) -> Verdict {
        let cell = Cell { tally: id(tally), lane: Lane::Up, key: key.into() };
        let totals = Updates::pack([&Update { cell, amount: 1000 }]).encode();
        let check =
            Some(Check { claims: Claims { totals, ..Claims::default() }, ticket: None }.into());
        let version = VersionId::first(&APP);
        let request = SyncRequest {
            sdk: Default::default(),
            version,
            uploads: vec![],
            downloads: vec![],
            unreflected: Vec::new(),
            check,
            takes_packs: false,
            relay: Default::default(),
            saved_under: None,
        };
        let caller = Caller::new("mallory", "phone");
        self.sync(0, caller, &request).verdict.unwrap()
    }
}

#[test]
fn one_sync_takes_the_clusters_state_however_deep_its_tree() {
    for size in [3, 6, 30] {
        let (mut cluster, mut phone) = Cluster::irreplaceably_ahead_at_two_of(size);
        cluster.lose_both();
        assert!(phone.sync(&mut cluster, size - 1).current, "among {size}");
        assert_eq!((phone.ids("ads"), phone.count(1), phone.device.resets()), (vec![1, 2], 0, 1));
        phone.restart();
        assert_eq!((phone.ids("ads"), phone.count(1), phone.device.resets()), (vec![1, 2], 0, 1));
    }
}

#[test]
fn one_lost_disk_costs_a_phone_one_request_and_the_edges_no_roll_call() {
    let (mut cluster, mut phone) = Cluster::ahead_at_two_of(6);
    cluster.wipe(0);
    cluster.cut_off.clear();
    cluster.run(20_000);
    for expected in [2, 1] {
        phone.requests = 0;
        assert!(phone.sync(&mut cluster, 4).current);
        assert_eq!(phone.requests, expected);
    }
    assert_eq!((phone.ids("ads"), phone.device.resets()), (vec![2, 3], 0));
    assert_eq!(cluster.events(4, "roll_calls"), 0);
}

#[test]
fn a_dead_edge_delays_a_reset_and_is_named_and_the_phone_is_served_meanwhile() {
    let (mut cluster, mut phone) = Cluster::ahead_at_two_of(6);
    cluster.lose_both();
    cluster.paused.insert(5);
    cluster.set_campaign(4, 10);
    for _ in 0..3 {
        assert!(!phone.sync(&mut cluster, 2).current);
        assert_eq!((phone.ids("ads"), phone.device.resets()), (vec![2, 3, 4], 0));
        cluster.run(300_000);
    }
    assert_eq!(cluster.edge(4).status(cluster.now_ms).resets_await, [EdgeId(5)]);

    cluster.paused.clear();
    cluster.run(10_000);
    phone.restart();
    assert!(phone.sync(&mut cluster, 3).current);
    // The count of campaign 1 is lost. The phone has brought the insert of campaign 3 back.
    assert_eq!((phone.ids("ads"), phone.device.resets()), (vec![1, 2, 3, 4], 1));
    assert_eq!(cluster.edge(0).replica().read(id("ads")).len(), 4);
    assert_eq!(cluster.edge(4).status(cluster.now_ms).resets_await, []);
}

#[test]
fn a_reset_shows_the_old_list_until_the_new_is_whole_and_keeps_the_writes_made_meanwhile() {
    let (mut cluster, mut phone) = Cluster::irreplaceably_ahead_at_two_of(3);
    phone.device.set_piece_bytes(&mut phone.disk, id("ads"), 1);
    cluster.lose_both();
    let (mut session, mut requests) = (phone.device.begin_download(), 0);
    phone.show(1, 3);
    phone.show(2, 10);
    while phone.device.resets() == 0 {
        assert_eq!(phone.ids("ads"), [3]);
        phone.exchange(&mut cluster, 2, &mut session);
        phone.restart();
        requests += 1;
    }
    assert!(requests > 4, "the lists came in one piece");
    assert_eq!((phone.ids("ads"), phone.count(1), phone.count(2)), (vec![1], 3, 10));
    phone.drain(&mut cluster, 0);
    assert_eq!((cluster.settled_count(1), phone.count(1), phone.device.resets()), (3, 3, 1));
}

#[test]
fn a_phone_is_reset_when_a_total_from_lost_disks_hides_its_later_impressions() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("a"));
    cluster.set_campaign(1, 10);
    cluster.cut_off.insert(2);
    cluster.add_safely(1, 6);
    cluster.run(3_000);
    let stand_in = (3..6).find(|&it| cluster.edge(it).carried_ledgers().next().is_some());
    cluster.wipe(stand_in.unwrap());
    cluster.lose_both();
    assert!(phone.sync(&mut cluster, 0).current);
    phone.show(1, 4);
    assert_eq!((phone.ids("ads"), phone.count(1)), (vec![], 10));

    phone.lose_reply(&mut cluster, 2);
    assert_eq!(cluster.settled_count(1), 6);
    assert!(phone.sync(&mut cluster, 4).current);
    assert_eq!((phone.ids("ads"), phone.count(1), phone.device.resets()), (vec![1], 6, 1));
}

#[test]
fn a_clone_lets_go_of_updates_that_were_not_counted_though_the_first_receipt_is_lost() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    [1, 2].into_iter().for_each(|campaign| cluster.set_campaign(campaign, 10));
    phone.show(1, 1);
    let mut clone = phone.copy(true);
    phone.show(1, 9);
    phone.drain(&mut cluster, 0);
    clone.show(2, 10);
    clone.lose_reply(&mut cluster, 0);
    clone.drain(&mut cluster, 0);
    assert_eq!((cluster.settled_count(2), clone.device.status().forks), (0, 1));
    assert_eq!((clone.ids("ads"), clone.count(2), clone.device.resets()), (vec![2], 0, 1));
}

#[test]
fn false_claims_get_few_roll_calls_and_few_answers() {
    let mut cluster = Cluster::new(3);
    let (start_ms, mut answers) = (cluster.now_ms, 0);
    while cluster.now_ms < start_ms + 60_000 {
        answers += u64::from(cluster.verdict_on_made_up("impressions", 1) == Verdict::Lost);
    }
    assert!((1..=40).contains(&answers), "{answers}");
    assert!(cluster.events(1, "roll_calls") <= 70, "{}", cluster.events(1, "roll_calls"));
}

#[test]
fn roll_calls_that_another_edge_began_hold_up_no_reset_for_long() {
    // Edge 2 keeps both ledgers. It has more links than edge 0, and so a slower pace.
    let (mut cluster, mut phone) = (Cluster::new(5), Phone::new("a"));
    [1, 2].into_iter().for_each(|campaign| cluster.set_campaign(campaign, 10));
    phone.show(1, 1);
    let mut clone = phone.copy(true);
    phone.show(1, 9);
    phone.drain(&mut cluster, 0);
    clone.show(2, 10);
    while cluster.now_ms < 600_000 {
        cluster.verdict_on_made_up("impressions", 1);
    }

    let start_ms = cluster.now_ms;
    while !clone.sync(&mut cluster, 2).current {}
    let waited_ms = cluster.now_ms - start_ms;
    assert!(waited_ms < 15_000, "it was not current for {waited_ms} ms");
    assert_eq!((clone.count(2), clone.device.resets()), (0, 1));
}

#[test]
fn a_check_says_nothing_of_a_tally_that_the_role_may_only_write() {
    assert_eq!(Cluster::new(3).verdict_on_made_up("votes", "song"), Verdict::Held);
}

#[test]
fn a_phone_drops_its_lost_adds_to_a_tally_that_it_may_only_write() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("a"));
    cluster.cut_off.extend(3..6);
    phone.write("votes", "song", TallyOp::Add(5)).unwrap();
    phone.drain(&mut cluster, 0);
    cluster.wipe(2);
    cluster.lose_both();
    (0..3).for_each(|_| assert!(phone.sync(&mut cluster, 4).current));
    let own = phone.device.holder().level(id("votes"), &"song".into()).up;
    let total = cluster.edge(4).replica().level(id("votes"), &"song".into()).up;
    assert!(own <= total, "the phone's own number is above the cluster's");
    assert_eq!(phone.device.resets(), 1);
}

#[test]
fn a_phone_keeps_its_adds_to_a_tally_that_it_may_only_write_if_one_keeper_has_them() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("a"));
    for _ in 0..40 {
        phone.write("votes", "song", TallyOp::Add(1)).unwrap();
        phone.drain(&mut cluster, 0);
        phone = phone.copy(false);
    }
    cluster.lose_both();
    for seat in [0, 4, 1] {
        assert!(phone.sync(&mut cluster, seat).current);
    }
    let requests = phone.requests;
    phone.sync(&mut cluster, 0);
    let own = phone.device.holder().level(id("votes"), &"song".into()).up;
    assert_eq!((own, phone.device.resets(), phone.requests), (40, 0, requests + 1));
}
