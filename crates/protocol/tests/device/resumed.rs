//! A list that is called current reflects the phone's own updates, whichever attempt made them safe.

use driftwood_protocol::SyncReply;

use crate::{cluster::Cluster, phone::Phone};

const AD: i64 = 7;
/// An edge of the phone's ledger that it has not met, and one outside that ledger.
const OTHER_EDGES: [u16; 2] = [1, 4];

/// Six edges, and a phone that lists an ad. Others have left that one view short of its cap.
fn one_view_short(mut phone: Phone) -> (Cluster, Phone) {
    let (mut cluster, mut other) = (Cluster::new(6), Phone::new("other"));
    cluster.set_campaign(AD, 10);
    assert!(phone.sync(&mut cluster, 0).current);
    other.show(AD, 9);
    other.sync(&mut cluster, 0);
    cluster.run(6_000);
    (cluster, phone)
}

/// One view of each of `keys` other ads, so that edges do not simply show them all, and one of the ad.
fn reach_the_cap(phone: &mut Phone, keys: i64) {
    (1_000..1_000 + keys).for_each(|campaign| _ = phone.show(campaign, 1));
    phone.show(AD, 1);
}

/// Only the receipts of the reply arrive.
fn cut_reply(phone: &mut Phone, cluster: &mut Cluster, seat: u16) {
    let session = phone.device.begin_sync();
    let (exchange, reply) = phone.send(cluster, seat, &session);
    let head = SyncReply { pieces: Vec::new(), ..reply };
    phone.device.receive_head(0, &mut phone.disk, session, &exchange, &head).unwrap();
    assert_eq!(phone.device.status().safe, phone.device.status().saved);
}

fn assert_current_without_the_ad(phone: &mut Phone, cluster: &mut Cluster, seat: u16) {
    let outcome = phone.sync(cluster, seat);
    assert!(outcome.safe && outcome.current, "{outcome:?}");
    assert_eq!(phone.ids("ads"), [0; 0], "at edge {seat}");
}

#[test]
fn a_sync_that_is_resumed_after_its_receipts_and_a_restart_drops_the_ad_that_it_capped() {
    // A request has no room to name the larger number of keys.
    for (seat, keys) in OTHER_EDGES.into_iter().flat_map(|seat| [(seat, 600), (seat, 10_000)]) {
        let (mut cluster, mut phone) = one_view_short(Phone::new("a"));
        reach_the_cap(&mut phone, keys);
        cut_reply(&mut phone, &mut cluster, 0);
        phone.restart();
        assert_current_without_the_ad(&mut phone, &mut cluster, seat);
    }
}

#[test]
fn updates_that_reach_a_cap_only_with_those_of_an_unfinished_sync_are_reflected() {
    for seat in OTHER_EDGES {
        let (mut cluster, mut phone) = one_view_short(Phone::new("a"));
        cluster.set_campaign(AD, 11);
        reach_the_cap(&mut phone, 600);
        cut_reply(&mut phone, &mut cluster, 0);
        reach_the_cap(&mut phone, 600);
        assert_current_without_the_ad(&mut phone, &mut cluster, seat);
    }
}

#[test]
fn a_large_batch_whose_reply_was_lost_is_reflected_though_only_its_start_is_sent_again() {
    // At each moment of a round of gossip.
    for wait_ms in (0..800).step_by(100) {
        let (mut cluster, mut phone) = one_view_short(Phone::new("a"));
        cluster.run(wait_ms);
        phone.show(1, 10_000);
        reach_the_cap(&mut phone, 600);
        phone.lose_reply(&mut cluster, 0);
        cluster.run(400);
        let mut session = phone.device.begin_sync().with_small_pieces(true);
        phone.exchange(&mut cluster, 4, &mut session);
        assert_eq!(session.unsent(), 0, "the rest is folded");
        assert!(phone.finish(&mut cluster, 4, session).current);
        assert_eq!(phone.ids("ads"), [0; 0]);
    }
}

#[test]
fn a_sync_whose_requests_reach_different_edges_reflects_them_all() {
    let (mut cluster, mut phone) = one_view_short(Phone::new("a"));
    phone.show(AD, 1);
    phone.show(1, 6_000);
    let mut session = phone.device.begin_sync().with_small_pieces(true);
    phone.exchange(&mut cluster, 0, &mut session);
    assert!(session.unsent() > 0 && phone.finish(&mut cluster, 4, session).current);
    assert_eq!(phone.ids("ads"), [0; 0]);
}

#[test]
fn a_view_that_is_subscribed_to_later_reflects_earlier_updates() {
    for seat in OTHER_EDGES {
        let (mut cluster, mut phone) = one_view_short(Phone::with_role("a", "phone"));
        reach_the_cap(&mut phone, 600);
        assert!(phone.sync(&mut cluster, 0).safe);
        phone.subscribe("ads").unwrap();
        assert_current_without_the_ad(&mut phone, &mut cluster, seat);
    }
}

#[test]
fn an_edge_that_reaches_no_keeper_is_current_only_if_those_updates_cannot_change_the_list() {
    for is_at_cap in [false, true] {
        let (mut cluster, mut phone) = one_view_short(Phone::new("a"));
        cluster.apart.extend([3, 4, 5]);
        phone.show(if is_at_cap { AD } else { 1 }, 1);
        cut_reply(&mut phone, &mut cluster, 0);
        cluster.run(30_000);
        assert_eq!(phone.sync(&mut cluster, 4).current, !is_at_cap);
    }
}

#[test]
fn an_ordinary_sync_names_no_earlier_updates_and_stores_none() {
    let (mut cluster, mut phone) = one_view_short(Phone::new("a"));
    reach_the_cap(&mut phone, 600);
    cut_reply(&mut phone, &mut cluster, 0);
    phone.drain(&mut cluster, 4);
    let bytes = phone.disk_bytes();
    reach_the_cap(&mut phone, 600);
    let mut session = phone.device.begin_sync();
    assert!(
        phone.device.request(&mut phone.disk, &session).unwrap().request.unreflected.is_empty()
    );
    phone.exchange(&mut cluster, 4, &mut session);
    assert!(session.outcome().is_some_and(|outcome| outcome.current));
    phone.drain(&mut cluster, 4);
    assert!(phone.disk_bytes() < bytes + 500);
}
