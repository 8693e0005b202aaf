//! A device refuses what an edge would, so that no edge has to.

use driftwood_flow::TallyOp::{self, Add};
use driftwood_protocol::{
    Updates,
    device::{DeviceError, Stage},
};

use crate::{
    cluster::{Cluster, id},
    phone::Phone,
};

fn is_over_limit(phone: &mut Phone, song: &str, op: TallyOp) -> bool {
    phone
        .write("votes", song, op)
        .map_err(|it| assert!(matches!(it, DeviceError::OverLimit(_))))
        .is_err()
}

#[test]
fn only_a_write_that_is_too_large_by_itself_is_refused() {
    let mut phone = Phone::new("a");
    for (amount, is_refused) in [(100, false), (101, true), (-101, true), (-100, false)] {
        assert_eq!(is_over_limit(&mut phone, "x", Add(amount)), is_refused);
    }
}

#[test]
fn a_backlog_of_many_allowances_is_saved_offline_and_delivered_in_batches_that_fit() {
    let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("a"));
    for song in ["a", "b", "c", "d", "e", "a", "f", "g", "a"] {
        assert!(!is_over_limit(&mut phone, song, Add(if song == "a" { 60 } else { 1 })));
        phone.restart();
    }
    assert!(phone.sync(&mut cluster, 0).safe);
    cluster.run(5_000);
    assert_eq!(cluster.edge(0).replica().level(id("votes"), &"a".into()).up, 180);
}

/// The limits are 3 keys, and 100 in amounts of either sign.
#[test]
fn a_batch_is_cut_only_where_its_distinct_keys_or_its_amounts_pass_the_limits() {
    let keys = ["a", "b", "a", "c", "b", "d"].map(|song| (song, 1));
    let amounts = [60, -40, -1].map(|amount| ("a", amount));
    for (votes, fitting) in [(&keys[..], 5), (&amounts[..], 2)] {
        let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("a"));
        for &(song, amount) in votes {
            assert!(!is_over_limit(&mut phone, song, Add(amount)));
            phone.restart();
        }
        let session = phone.device.begin_sync();
        let (exchange, _lost_reply) = phone.send(&mut cluster, 0, &session);
        assert_eq!(Updates::decode(&exchange.request.uploads[0].updates).unwrap().len(), fitting);
        assert!(phone.sync(&mut cluster, 0).safe);
        cluster.run(5_000);
        for (song, _) in votes {
            let level = cluster.edge(0).replica().level(id("votes"), &(*song).into());
            let sum: i64 = votes.iter().filter(|it| it.0 == *song).map(|it| it.1).sum();
            assert_eq!(level.up as i64 - level.down as i64, sum, "{song}");
        }
    }
}

#[test]
fn a_resend_that_spans_many_syncs_is_cut_to_the_limits() {
    let (mut cluster, mut phone) = (Cluster::new(3), Phone::new("a"));
    cluster.cut_off.insert(0);
    for (song, amount) in [("a", 100), ("a", 100), ("b", 1), ("c", 1), ("d", 1), ("e", 1)] {
        assert!(!is_over_limit(&mut phone, song, Add(amount)));
        assert!(!phone.sync(&mut cluster, 0).safe);
    }
    assert!(phone.sync(&mut cluster, 1).safe);
}

#[test]
fn one_bad_write_undoes_the_whole_call() {
    let mut phone = Phone::new("a");
    let before = phone.disk.clone();
    let good = (id("impressions"), 1.into(), Add(1));
    for (tally, key, op, advice) in [
        ("campaigns", 1.into(), Add(1), "not a counter"),
        ("impressions", "one".into(), Add(1), "no key of"),
        ("impressions", 1.into(), Add(-1), "only grows"),
        ("impressions", 1.into(), Add(10_000_001), "smaller parts"),
    ] {
        let error = phone.device.write(&mut phone.disk, [good.clone(), (id(tally), key, op)]);
        assert!(error.unwrap_err().to_string().contains(advice));
    }
    assert_eq!((phone.count(1), phone.device.status().saved), (0, 0));
    assert_eq!(phone.disk, before);
    phone.write("impressions", 1, Add(10_000_000)).unwrap();
}

#[test]
fn a_role_has_only_the_rights_that_it_was_granted() {
    let mut phone = Phone::with_role("a", "visitor");
    assert_eq!(phone.subscribe("ads"), Err(DeviceError::MayNotRead("ads".into())));
    let refusal = DeviceError::MayNotWrite("impressions".into());
    assert_eq!(phone.write("impressions", 1, Add(1)), Err(refusal));
}

#[test]
fn losing_the_right_to_read_does_not_block_the_writes() {
    let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("a"));
    phone.write("likes", 1, TallyOp::Insert).unwrap();
    phone.identity.role = "visitor".into();
    phone.restart();
    assert!(phone.sync(&mut cluster, 0).safe);
}

/// These phones have no token to show for their earlier writes, like those of an earlier release.
#[test]
fn a_write_that_the_new_role_may_not_make_holds_up_no_other() {
    let (mut cluster, mut phone) = (Cluster::new(1), Phone::new("a"));
    phone.show(1, 1);
    let behind = phone.write("likes", 1, TallyOp::Insert).unwrap();
    phone.identity.role = "visitor".into();
    phone.restart();
    let later = phone.write("likes", 2, TallyOp::Insert).unwrap();
    let outcome = phone.sync(&mut cluster, 0);
    assert!(!outcome.safe && outcome.waiting == 1);
    assert!([behind, later].iter().all(|&write| phone.device.stage(write) >= Stage::Safe));

    phone.identity.role = "phone".into();
    phone.restart();
    assert!(phone.sync(&mut cluster, 0).safe);
    assert_eq!(cluster.settled_count(1), 1);
}
