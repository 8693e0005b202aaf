//! Into an edge's core: from phones, from clients, from other edges and from its disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::{
    Durability, PROTOCOL_VERSION, ReadToken, Request, Stamp, SyncRequest, batch_pieces::KeptPieces,
};
use driftwood_wire::edge::Envelope;
use prost::Message;

use super::{Samples, named};
use crate::{
    cluster::Cluster,
    frames,
    library::{self, id},
    phone::Phone,
    story::{EDGES, STORY},
};

/// Requests from one hostile phone. Afterwards the edges must agree, and serve an honest one.
pub fn sync(input: &[u8]) -> Option<()> {
    let mut kept = KeptPieces::default();
    let requests = frames::split(input).map(|frame| {
        let (mut request, piece) = SyncRequest::decode_with_piece(&frame.to_vec().into()).ok()?;
        if let Some(batch) = piece.and_then(|piece| kept.join("phone", &piece).ok()) {
            request.uploads.last_mut().expect("a piece has an upload").updates = batch;
        }
        Some(request)
    });
    let requests: Vec<_> = requests.collect::<Option<_>>()?;
    let mut cluster = Cluster::resume(&STORY.disks);
    cluster.exchange();
    // A keeper and a carrier in turn.
    let seats = [0, EDGES - 1].into_iter().cycle();
    let answered = seats.zip(requests).filter_map(|(seat, it)| cluster.answer(seat, it)).count();
    if answered == 0 {
        return None;
    }
    cluster.run(2500);
    assert_eq!(cluster.read(0), cluster.read(EDGES - 1), "the edges disagree");
    Phone::install().sync(|request| cluster.answer(1, request)).expect("an honest sync ends");
    Some(())
}

pub fn syncs() -> Samples {
    let (install, return_) = (&STORY.install.requests, &STORY.return_.requests);
    named([("install", frames::join(install)), ("return", frames::join(return_))])
}

/// Messages to edge 0, each after a byte that names its sender. Edges trust each other, so these
/// may make it wrong, but not make it panic, hang or fail to start again.
pub fn message(input: &[u8]) -> Option<()> {
    let mut cluster = lone_edge();
    for frame in frames::split(input) {
        let (&from, message) = frame.split_first()?;
        cluster.deliver(from.into(), 0, Bytes::copy_from_slice(message));
        if cluster.edges[&0].0.status(0).events.contains_key("messages_malformed") {
            return None;
        }
        cluster.exchange();
    }
    exercise(&mut cluster);
    cluster.start(0, cluster.disks().remove(0)).expect("an edge reads what it wrote");
    Some(())
}

/// The longest message of each kind, after the shortest hello.
pub fn messages() -> Samples {
    let decode = |(_, _, bytes): &(_, _, Bytes)| Envelope::decode(&bytes[1..]).unwrap();
    let mut traffic = Vec::from_iter(STORY.traffic.iter().map(decode));
    traffic.sort_by_key(Envelope::encoded_len);
    let hello = traffic.iter().find(|it| kind(it) == "hello").unwrap();
    let longest = BTreeMap::from_iter(traffic.iter().map(|it| (kind(it), it)));
    let sample = |(kind, message): (String, &Envelope)| {
        // As if from the run that sent the message, so that the edge is not told of a restart.
        let hello = Envelope { run: message.run, era: message.era, ..hello.clone() };
        let frame = |it: &Envelope| [vec![1, PROTOCOL_VERSION], it.encode_to_vec()].concat();
        (kind, frames::join([frame(&hello), frame(message)]))
    };
    longest.into_iter().map(sample).collect()
}

/// The name of the variant that an envelope holds.
fn kind(envelope: &Envelope) -> String {
    let message = format!("{:?}", envelope.message.as_ref().unwrap());
    message[..message.find('(').unwrap()].to_lowercase()
}

pub fn stamp(input: &[u8]) -> Option<()> {
    let stamp = Stamp::decode(input).ok()?;
    let mut cluster = lone_edge();
    cluster.ask(0, Request::Commit(stamp.clone(), Durability::Saved)).ok()?;
    let once = cluster.read(0);
    cluster.ask(0, Request::Commit(stamp, Durability::Saved)).unwrap();
    assert_eq!(cluster.read(0), once, "a stamp counted twice");
    exercise(&mut cluster);
    Some(())
}

pub fn stamps() -> Samples {
    named([("edits-and-updates", STORY.stamp.encode())])
}

pub fn read_token(input: &[u8]) -> Option<()> {
    let token = ReadToken::decode(input).ok()?;
    let mut cluster = lone_edge();
    _ = cluster.ask(0, Request::Reach(token.clone()));
    let (edge, _) = cluster.edges.get_mut(&0).unwrap();
    let next = edge.read_token(Some(&token), id("loans"), Some(&7.into()));
    assert_eq!(ReadToken::decode(&next.encode()), Ok(next));
    Some(())
}

pub fn read_tokens() -> Samples {
    let [one_key, all_keys] = &STORY.read_tokens;
    named([("one-key", one_key.encode()), ("all-keys", all_keys.encode())])
}

pub fn disk(input: &[u8]) -> Option<()> {
    let mut cluster = Cluster::new(EDGES);
    cluster.start(0, frames::split_disk(input)).ok()?;
    exercise(&mut cluster);
    Some(())
}

pub fn disks() -> Samples {
    named(
        [("folded", &STORY.disks[0]), ("unfolded", &STORY.last.0)]
            .map(|(name, disk)| (name, frames::join_disk(disk))),
    )
}

/// Edge 0, whose peers are silent.
fn lone_edge() -> Cluster {
    let mut cluster = Cluster::new(EDGES);
    cluster.start(0, STORY.disks[0].clone()).unwrap();
    cluster
}

/// Ordinary work for edge 0, which may refuse it.
fn exercise(cluster: &mut Cluster) {
    cluster.edit(0, [library::stock(2), library::revise(1)].concat());
    let mut phone = Phone::install();
    phone.borrow(1);
    phone.sync(|request| cluster.answer(0, request));
    cluster.read(0);
}
