//! What a device shows.

use driftwood_flow::TallyOp;

use crate::{cluster::Cluster, phone::Phone};

#[test]
fn a_phone_stops_at_a_cap_offline_and_a_higher_cap_brings_the_campaign_back() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.set_campaign(1, 100);
    phone.sync(&mut cluster, 0);
    phone.show(1, 99);
    assert_eq!(phone.ids("ads"), [1]);
    phone.show(1, 1);
    assert_eq!(phone.ids("ads"), [0i64; 0]);
    phone.restart();
    assert_eq!(phone.ids("ads"), [0i64; 0]);

    cluster.set_campaign(1, 101);
    phone.sync(&mut cluster, 1);
    assert_eq!(phone.ids("ads"), [1]);
}

#[test]
fn own_writes_go_on_top_of_the_edges_bound_and_are_not_counted_again_after_a_sync() {
    let (mut cluster, mut phone, mut other) = (Cluster::new(3), Phone::new("a"), Phone::new("b"));
    cluster.set_campaign(1, 100);
    other.show(1, 80);
    other.drain(&mut cluster, 0);
    phone.sync(&mut cluster, 0);
    assert_eq!(phone.count(1), 75, "the bound is coarse");
    phone.show(1, 10);
    phone.drain(&mut cluster, 0);
    phone.restart();
    assert_eq!(phone.count(1), 85);

    phone.show(1, 10);
    assert_eq!(phone.ids("ads"), [1]);
    phone.sync(&mut cluster, 0);
    assert_eq!((phone.count(1), phone.ids("ads")), (100, vec![]));
}

#[test]
fn a_device_that_holds_the_variables_computes_the_view_itself() {
    let (mut cluster, mut server) = (Cluster::new(3), Phone::with_role("a", "operator"));
    cluster.set_campaign(1, 5);
    cluster.set_campaign(2, 5);
    ["contracts", "campaigns", "impressions"].iter().for_each(|it| server.subscribe(it).unwrap());
    server.sync(&mut cluster, 2);
    server.show(1, 5);
    assert_eq!(server.ids("ads"), [2]);
}

#[test]
fn one_device_removes_what_another_put_in_a_set() {
    let (mut cluster, mut phones) = (Cluster::new(1), [Phone::new("a"), Phone::new("b")]);
    phones.iter_mut().for_each(|phone| phone.subscribe("likes").unwrap());
    let turns = [
        (0, TallyOp::Insert, vec![7]),
        (1, TallyOp::Remove, vec![]),
        (0, TallyOp::Insert, vec![7]),
    ];
    for (writer, op, expected) in turns {
        phones[writer].write("likes", 7, op).unwrap();
        for phone in [writer, 1 - writer] {
            phones[phone].sync(&mut cluster, 0);
            assert_eq!(phones[phone].ids("likes"), expected);
        }
    }
}

#[test]
fn an_edge_that_is_catching_up_takes_writes_but_leaves_the_views_as_they_were() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.set_campaign(1, 100);
    phone.sync(&mut cluster, 0);
    cluster.cut_off.insert(0);
    cluster.wipe(0);
    phone.show(1, 1);
    assert!(!phone.sync(&mut cluster, 0).current);
    assert_eq!((phone.ids("ads"), cluster.settled_count(1)), (vec![1], 1));
}
