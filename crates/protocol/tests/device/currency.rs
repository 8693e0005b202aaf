//! A list is called current only by an edge that has no reason to doubt it.

use driftwood_flow::Edit;
use driftwood_protocol::{Caller, Durability, Request, Write};

use crate::{
    cluster::{Cluster, id},
    phone::Phone,
};

/// A batch of so many cells that the edge does not simply show them all.
fn show_many(phone: &mut Phone) {
    (1_000..1_600).for_each(|campaign| _ = phone.show(campaign, 1));
}

/// What the edge publishes, as a phone sees it that has counted nothing itself.
fn published(cluster: &mut Cluster, seat: u16) -> Vec<i64> {
    let mut onlooker = Phone::new("onlooker");
    assert!(onlooker.sync(cluster, seat).current);
    onlooker.ids("ads")
}

/// Syncs until the edge calls a list current, and says how long that took.
fn sync_until_current(phone: &mut Phone, cluster: &mut Cluster, seat: u16) -> u64 {
    let began_ms = cluster.now_ms;
    while !phone.sync(cluster, seat).current {
        assert!(cluster.now_ms < began_ms + 60_000, "the edge never serves again");
    }
    cluster.now_ms - began_ms
}

#[test]
fn a_large_batch_is_reflected_at_once_where_it_reaches_a_cap_alone_or_with_the_one_before() {
    let mut cluster = Cluster::new(3);
    for campaign in 1..=8 {
        cluster.set_campaign(campaign, 1);
        cluster.set_campaign(100 + campaign, 2_000);
        let mut phone = Phone::new(&format!("phone {campaign}"));
        phone.show(100 + campaign, 1_998);
        phone.sync(&mut cluster, 0);
        cluster.run(1_000 + 50 * campaign as u64);

        for campaigns in [[campaign, 100 + campaign], [99, 100 + campaign]] {
            show_many(&mut phone);
            campaigns.iter().for_each(|&campaign| _ = phone.show(campaign, 1));
            phone.sync(&mut cluster, 0);
            assert!(!published(&mut cluster, 0).contains(&campaign));
        }
        assert_eq!(published(&mut cluster, 0), [0; 0]);
    }
}

#[test]
fn a_lowered_cap_meets_the_counts_that_no_view_has_been_shown_yet() {
    let mut cluster = Cluster::new(3);
    for campaign in 1..=8 {
        cluster.set_campaign(campaign, 2_000);
        let mut phone = Phone::new(&format!("phone {campaign}"));
        show_many(&mut phone);
        phone.show(campaign, 5);
        phone.sync(&mut cluster, 0);

        let (table, key) = (id("campaigns"), campaign.into());
        let writes = vec![Write::Table(Edit::Update { table, key, columns: vec![(2, 5.into())] })];
        let request = Request::Write(Caller::new("ops", "operator"), writes, Durability::Safe);
        cluster.try_ask(1, request).unwrap();
        assert_eq!(published(&mut cluster, 0), [0; 0]);
    }
}

#[test]
fn a_read_of_one_key_finds_each_batch_that_its_edge_has_safe_or_not() {
    let (mut cluster, impressions) = (Cluster::new(3), id("impressions"));
    for batches in 1..=16 {
        if batches > 8 {
            cluster.cut_off.insert(0);
        }
        let mut phone = Phone::new(&format!("phone {batches}"));
        show_many(&mut phone);
        phone.show(batches as i64 / 5, 1);
        phone.sync(&mut cluster, 0);
        let key = (1_000 + batches as i64).into();
        cluster.edge_mut(0).refresh_rows(impressions, Some(&key));
        cluster.run(1);
        assert_eq!(cluster.edge(0).replica().level(impressions, &key).up, batches);
        assert_eq!(cluster.edge(0).replica().read(impressions).len(), 601 + batches / 5);
    }
}

#[test]
fn an_edge_that_was_paused_calls_no_list_current_until_it_has_what_it_missed() {
    let (mut cluster, mut phone) = (Cluster::new(5), Phone::new("a"));
    cluster.set_campaign(1, 10);
    cluster.paused.insert(1);
    cluster.set_campaign(2, 10);
    let mut other = Phone::new("b");
    other.show(1, 10);
    other.sync(&mut cluster, 0);
    cluster.run(6_000);

    cluster.paused.clear();
    assert!(!phone.sync(&mut cluster, 1).current);
    assert_eq!(phone.ids("ads"), [1], "the first list is the one from before the pause");
    assert!(sync_until_current(&mut phone, &mut cluster, 1) < 4_000);
    assert_eq!(phone.ids("ads"), [2]);
}

#[test]
fn an_edge_gives_its_list_just_after_a_pause() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.set_campaign(1, 10);
    cluster.run(2_000);
    cluster.paused.insert(1);
    cluster.run(6_000);
    cluster.paused.clear();
    assert!(!phone.sync(&mut cluster, 1).current);
    assert_eq!(phone.ids("ads"), [1]);
}

#[test]
fn an_edge_that_has_just_started_calls_no_list_current_that_lacks_what_it_missed() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.paused.insert(1);
    cluster.set_campaign(1, 10);
    cluster.run(6_000);
    cluster.paused.clear();
    cluster.cut_off.insert(1);
    cluster.restart(1);
    cluster.run(100);
    // Its links take a moment to come up.
    cluster.cut_off.clear();
    sync_until_current(&mut phone, &mut cluster, 1);
    assert_eq!(phone.ids("ads"), [1]);
}

#[test]
fn an_edge_whose_start_takes_seconds_is_not_current_before_it_has_heard_its_peers() {
    let mut cluster = Cluster::new(3);
    cluster.paused.insert(1);
    cluster.set_campaign(1, 10);
    cluster.restart(1);
    cluster.run(12_000);
    cluster.paused.clear();
    cluster.cut_off.insert(1);
    for _ in 0..40 {
        cluster.run(50);
        assert!(!cluster.edge(1).is_current(cluster.now_ms));
    }
    cluster.cut_off.clear();
    let mut phone = Phone::new("a");
    assert!(sync_until_current(&mut phone, &mut cluster, 1) < 2_000);
    assert_eq!(phone.ids("ads"), [1]);
}

#[test]
fn a_hello_makes_an_edge_current_only_once_its_edits_have_come() {
    let mut cluster = Cluster::new(3);
    cluster.gets_no_edits = Some(1);
    cluster.set_campaign(1, 10);
    cluster.run(6_000);
    cluster.restart(1);
    for _ in 0..100 {
        cluster.run(50);
        assert!(!cluster.edge(1).is_current(cluster.now_ms));
    }
}

#[test]
fn time_alone_ends_current() {
    let cluster = Cluster::new(3);
    assert!(cluster.edge(1).is_current(cluster.now_ms));
    assert!(!cluster.edge(1).is_current(cluster.now_ms + 5_000));
}

#[test]
fn an_edge_that_wakes_to_find_itself_cut_off_soon_serves_what_it_has() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.set_campaign(1, 10);
    cluster.cut_off.insert(1);
    for patience_ms in [4_000, 0] {
        cluster.paused.insert(1);
        cluster.run(1_950);
        cluster.paused.clear();
        cluster.run(50);
        assert!(sync_until_current(&mut phone, &mut cluster, 1) <= patience_ms + 1_600);
        assert_eq!(phone.ids("ads"), [1]);
        cluster.run(10_000);
    }
}

#[test]
fn an_edge_that_hears_of_edits_and_cannot_get_them_gives_a_list_that_is_not_current() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.set_campaign(2, 10);
    cluster.gets_no_edits = Some(1);
    cluster.set_campaign(1, 10);
    for _ in 0..10 {
        cluster.run(1_000);
        assert!(!phone.sync(&mut cluster, 1).current);
        assert!(phone.copy(false).sync(&mut cluster, 2).current);
        let mut install = Phone::new("install");
        assert!(!install.sync(&mut cluster, 1).current);
        assert_eq!(install.ids("ads"), [2]);
        assert!(!cluster.edge(1).cannot_keep_up(cluster.now_ms));
    }
    cluster.gets_no_edits = None;
    sync_until_current(&mut phone, &mut cluster, 1);
    assert_eq!(phone.ids("ads"), [1, 2]);
}

#[test]
fn a_cut_off_keeper_calls_no_list_current_that_the_phones_unsafe_batch_would_change() {
    let mut cluster = Cluster::new(3);
    cluster.set_campaign(1, 15);
    let (mut other, mut phone) = (Phone::new("other"), Phone::new("phone"));
    other.show(1, 10);
    other.sync(&mut cluster, 0);
    cluster.run(2_000);
    phone.sync(&mut cluster, 2);
    cluster.cut_off.insert(2);
    cluster.run(10_000);
    phone.show(1, 4);
    assert!(phone.sync(&mut cluster, 2).current);
    phone.show(1, 1);
    for _ in 0..2 {
        let outcome = phone.sync(&mut cluster, 2);
        assert_eq!(phone.ids("ads"), [1], "it knows the count only coarsely");
        assert!(!outcome.safe && !outcome.current);
    }
    assert!(other.sync(&mut cluster, 2).current);
}
