//! The counts of rows that have left stay on a phone's disk, and out of its memory.

use std::ops::Range;

use driftwood_flow::{Edit, Row, TallyOp::Add, Value};
use driftwood_protocol::{Caller, Durability, Request, Write};

use crate::{
    cluster::{Cluster, id},
    phone::Phone,
};

const PAST: Range<i64> = 1..5001;

fn edit(cluster: &mut Cluster, seat: u16, edits: impl Iterator<Item = Edit>) {
    let (operator, writes) = (Caller::new("ops", "operator"), edits.map(Write::Table).collect());
    cluster.try_ask(seat, Request::Write(operator, writes, Durability::Safe)).unwrap();
    cluster.run(3_000);
}

/// With a cap of 2, under the contract of campaign 0.
fn campaign(key: i64) -> Edit {
    let row = Row::new([key.into(), 0.into(), 2.into(), Value::from(&b"payload"[..])]);
    Edit::Insert { table: id("campaigns"), row }
}

/// A phone that has listed the past campaigns, has seen them capped and deleted, and has restarted.
/// Edges 3 to 5 have not heard of the counts.
fn after_many_campaigns(is_own: bool) -> (Cluster, Phone) {
    let (mut cluster, mut phone, mut other) = (Cluster::new(6), Phone::new("a"), Phone::new("b"));
    cluster.never_replace();
    cluster.set_campaign(0, 2);
    edit(&mut cluster, 0, PAST.map(campaign));
    cluster.run(20_000);
    phone.sync(&mut cluster, 0);
    cluster.apart.extend(3..6);
    cluster.run(10_000);
    let writer = if is_own { &mut phone } else { &mut other };
    let adds = PAST.map(|key| (id("impressions"), key.into(), Add(2)));
    writer.device.write(&mut writer.disk, adds).unwrap();
    if !is_own {
        other.sync(&mut cluster, 0);
        cluster.run(5_000);
        phone.sync(&mut cluster, 0);
    }
    assert_eq!(phone.ids("ads"), [0]);
    edit(&mut cluster, 0, PAST.map(|key| Edit::Delete { table: id("campaigns"), key: key.into() }));
    phone.sync(&mut cluster, 0);
    cluster.set_campaign(0, 3);
    phone.sync(&mut cluster, 0);
    assert!(phone.device.compact(&mut phone.disk));
    phone.restart();
    assert_eq!(PAST.map(|key| phone.count(key)).sum::<u64>(), 0, "they are in memory");
    (cluster, phone)
}

#[test]
fn a_capped_campaign_that_returns_at_an_edge_without_its_count_stays_capped() {
    for is_own in [false, true] {
        let (mut cluster, mut phone) = after_many_campaigns(is_own);
        phone.sync(&mut cluster, 3);
        edit(&mut cluster, 3, [7, 9000].into_iter().map(campaign));
        assert_eq!(cluster.edge(3).replica().level(id("impressions"), &7.into()).up, 0);
        phone.sync(&mut cluster, 3);
        assert_eq!(phone.ids("ads"), [0, 9000]);
        phone.restart();
        assert_eq!(phone.ids("ads"), [0, 9000]);
    }
}

#[test]
fn a_past_count_is_read_and_written_on_from() {
    for is_own in [false, true] {
        let (_, mut phone) = after_many_campaigns(is_own);
        phone.show(8, 1);
        phone.restart();
        assert_eq!(phone.device.level_in_memory(id("impressions"), &7.into()), None);
        let level =
            |key: i64| phone.device.level(&mut phone.disk, id("impressions"), &key.into()).up;
        assert_eq!([7, 8].map(level), [2, 3]);
    }
}
