//! When a device keeps its writer, and when it takes another.

use std::sync::Arc;

use driftwood_flow::App;
use driftwood_protocol::{
    Caller, LedgerId, OpenError, Receipt, Start,
    device::{Device, Identity, Stage},
};

use crate::{
    cluster::{APP, Cluster},
    phone::Phone,
};

#[test]
fn a_thousand_launches_add_no_writer() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    for launch in 0..1_000 {
        phone.restart();
        phone.show(1, 1);
        phone.sync(&mut cluster, launch % 3);
    }
    assert_eq!((cluster.settled_count(1), cluster.marks(0)), (1_000, 1));
}

#[test]
fn a_restored_disk_doubles_nothing_old_and_loses_nothing_new() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    phone.show(1, 100);
    let backup = phone.disk.clone();
    phone.show(1, 10);
    phone.drain(&mut cluster, 0);

    phone.restore(&backup);
    // The second launch is vouched for, and must not take up the old writer again.
    phone.restart();
    phone.show(1, 1);
    phone.drain(&mut cluster, 1);
    assert_eq!(cluster.settled_count(1), 111);
    assert_eq!((phone.device.status().writers, phone.device.status().forks), (2, 0));
}

#[test]
fn a_copy_and_its_original_both_count() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    phone.show(1, 100);
    let mut copy = phone.copy(false);
    phone.show(1, 10);
    copy.show(1, 1);
    copy.drain(&mut cluster, 0);
    phone.drain(&mut cluster, 1);
    assert_eq!(cluster.settled_count(1), 111);
}

#[test]
fn more_writers_than_fit_in_one_request_are_all_delivered_and_forgotten() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    for _ in 0..40 {
        phone.restore(&phone.disk.clone());
        phone.show(1, 3);
    }
    assert!(phone.sync(&mut cluster, 0).safe);
    assert_eq!(cluster.settled_count(1), 120);
    phone.drain(&mut cluster, 0);
    assert!(phone.disk_bytes() < 300, "{} bytes are left", phone.disk_bytes());
}

#[test]
fn a_clone_with_the_witness_is_reported_and_takes_a_fresh_writer() {
    for clone_writes in [2, 5, 9] {
        let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
        phone.show(1, 1);
        let mut clone = phone.copy(true);
        phone.show(2, 5);
        phone.drain(&mut cluster, 0);
        clone.show(3, clone_writes);
        clone.drain(&mut cluster, 1);
        assert_eq!(clone.device.status().forks, 1);

        clone.show(4, 7);
        clone.drain(&mut cluster, 1);
        assert_eq!([1, 2, 4].map(|campaign| cluster.settled_count(campaign)), [1, 5, 7]);
    }
}

#[test]
fn a_device_moves_home_once_it_has_settled_elsewhere() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("a"));
    for home in [0, 0, 1, 1, 1] {
        phone.show(1, 1);
        phone.sync(&mut cluster, 4);
        assert_eq!(phone.device.status().home, LedgerId(home));
    }
    assert_eq!((cluster.settled_count(1), cluster.marks(0), cluster.marks(4)), (5, 1, 1));
}

#[test]
fn a_device_with_no_writer_yet_takes_its_first_edges_ledger() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("a"));
    phone.sync(&mut cluster, 4);
    assert_eq!(phone.device.status().home, LedgerId(1));
}

#[test]
fn a_device_leaves_a_ledger_that_has_long_failed_to_fold() {
    let (mut cluster, mut phone) = (Cluster::new(6), Phone::new("a"));
    cluster.never_replace();
    cluster.cut_off.insert(2);
    phone.show(1, 10);
    phone.sync(&mut cluster, 0);
    assert!(!phone.sync(&mut cluster, 0).stranded);
    cluster.run(11 * 60_000);
    assert!(phone.sync(&mut cluster, 0).stranded);
    phone.sync(&mut cluster, 3);
    assert_eq!(phone.device.status().home, LedgerId(1));

    phone.show(1, 1);
    assert_eq!(cluster.settled_count(1), 10);
    phone.drain(&mut cluster, 3);
    assert_eq!(cluster.settled_count(1), 11);
}

#[test]
fn a_disk_belongs_to_one_subject_and_one_application() {
    let mut phone = Phone::new("a");
    let start = Start { vouched: true, entropy: 1 };
    let other = Identity::new("b", "phone", phone.identity.home);
    assert_eq!(
        phone.device.identify(&mut phone.disk, &other),
        Err(OpenError::Foreign("device").into())
    );
    let opened = Device::open(APP.clone(), &other, start, &mut phone.disk);
    assert_eq!(opened.err(), Some(OpenError::Foreign("device")));

    let other = Arc::new(App::from_sql("CREATE SET seen (id BIGINT PRIMARY KEY);").unwrap());
    let opened = Device::open(other, &phone.identity, start, &mut phone.disk);
    assert_eq!(opened.err(), Some(OpenError::Foreign("application")));
}

#[test]
fn a_later_writer_that_is_safe_does_not_vouch_for_an_earlier_one() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    let first = phone.show(1, 1);
    phone.restore(&phone.disk.clone());
    let second = phone.show(1, 1);
    let mut session = phone.device.begin_sync();
    let exchange = phone.device.request(&mut phone.disk, &session).unwrap();
    let caller = Caller::new("a", "phone");
    let mut reply = cluster.sync(0, caller, &exchange.request);
    reply.receipts[0] = Receipt::default();
    phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();
    assert!(phone.device.stage(first) == Stage::Saved && phone.device.stage(second) >= Stage::Safe);
    assert_eq!(phone.device.status().safe, 0);
    phone.sync(&mut cluster, 0);
    assert_eq!(phone.device.status().safe, second.0);
}
