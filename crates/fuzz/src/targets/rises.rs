//! The frames in which a busy edge reports how much its totals have risen.

use bytes::Bytes;
use driftwood_flow::TallyOp;
use driftwood_protocol::{Durability, MemoryStorage, PROTOCOL_VERSION, Request, Write};
use driftwood_wire::edge::{Envelope, Report, envelope};
use prost::Message;

use super::{Samples, named};
use crate::{
    cluster::{Cluster, caller},
    frames,
    library::id,
};

/// The edge that reports the second ledger to edge 0.
const REPORTER: u16 = 3;

/// One stream's frames, to edge 0.
pub fn stream(input: &[u8]) -> Option<()> {
    let mut cluster = busy_cluster();
    let (envelope, last) = reports(&cluster).last().expect("each wave has a report");
    for (frame, up_to) in frames::split(input).zip(last.up_to + 1..) {
        let report = Report { up_to, frame: Some(Bytes::copy_from_slice(frame)), ..last.clone() };
        let message = Some(envelope::Message::Report(report));
        let bytes = Envelope { message, ..envelope.clone() }.encode_to_vec();
        cluster.deliver(REPORTER, 0, [vec![PROTOCOL_VERSION], bytes].concat().into());
    }
    cluster.run(1000);
    let events = cluster.edges[&0].0.status(0).events;
    (events.contains_key("rises_received") && !events.contains_key("messages_malformed"))
        .then_some(())
}

pub fn streams() -> Samples {
    let mut cluster = busy_cluster();
    for wave in 0..4 {
        let add = |key: u32| {
            Write::Tally(
                id("loans"),
                i64::from(key).into(),
                TallyOp::Add((1 + key * key + wave).into()),
            )
        };
        let write =
            Request::Write(caller("operator"), (0..16).map(add).collect(), Durability::Safe);
        cluster.ask(REPORTER, write).unwrap();
        cluster.run(2000);
    }
    named([("four-waves", frames::join(reports(&cluster).filter_map(|(_, report)| report.frame)))])
}

fn busy_cluster() -> Cluster {
    let mut cluster = Cluster::new(9);
    cluster.tuning.busy_totals = 0;
    (0..9).for_each(|seat| cluster.start(seat, MemoryStorage::default()).unwrap());
    cluster.run(5000);
    cluster
}

fn reports(cluster: &Cluster) -> impl Iterator<Item = (Envelope, Report)> {
    let sent = cluster.traffic.iter().filter(|&&(from, to, _)| (from, to) == (REPORTER, 0));
    sent.filter_map(|(_, _, bytes)| {
        let mut envelope = Envelope::decode(&bytes[1..]).ok()?;
        let envelope::Message::Report(report) = envelope.message.take()? else { return None };
        Some((envelope, report))
    })
}
