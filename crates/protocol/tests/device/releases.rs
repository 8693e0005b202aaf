//! Edges beside those of a later release, whose messages have more in them, or of an earlier one.

use bytes::Bytes;
use driftwood_flow::TallyOp;
use driftwood_protocol::{Caller, Durability, PROTOCOL_VERSION, ReadToken, Request, Tuning, Write};
use driftwood_wire::edge::{Envelope, Offer, Offered, Piece, Topic, envelope::Message};
use prost::Message as _;

use crate::{
    cluster::{APP, Cluster, id},
    upgrades::only_above,
};

/// Field 1000, holding an empty message.
const UNKNOWN_FIELD: &[u8] = &[0xc2, 0x3e, 0];

fn encode(envelope: &Envelope, more: &[u8]) -> Bytes {
    [&[PROTOCOL_VERSION], &*envelope.encode_to_vec(), more].concat().into()
}

/// Adds a field and a feature. Before each hello come three messages that this release cannot know.
fn as_a_later_release(message: Bytes) -> Vec<Bytes> {
    let mut envelope = Envelope { features: 1 << 63, ..Envelope::decode(&message[1..]).unwrap() };
    let with = |message| Envelope { message, ..envelope.clone() };
    let new_kind = encode(&with(None), UNKNOWN_FIELD);
    let new_variant = Message::Offer(Offer { session: 1, batches: vec![Offered { form: None }] });
    let new_topic = Message::Piece(Piece {
        topic: Some(Topic { kind: 1000, subject: 7 }),
        parcel: envelope.sent + 1,
        offset: 0,
        parcel_bytes: new_kind.len() as u64,
        bytes: new_kind.clone(),
    });
    let [new_variant, new_topic] = [new_variant, new_topic].map(|it| encode(&with(Some(it)), &[]));
    let mut messages = Vec::new();
    // One more part in the charter gives it another digest.
    match &mut envelope.message {
        Some(Message::Hello(hello)) => {
            hello.charter_digest ^= 1;
            messages = vec![new_kind, new_variant, new_topic];
        }
        Some(Message::Charter(charter)) => charter.digest ^= 1,
        _ => {}
    }
    messages.push(encode(&envelope, UNKNOWN_FIELD));
    messages
}

/// Announces no feature, and says nothing of waves.
fn without_waves(message: Bytes) -> Vec<Bytes> {
    let mut envelope = Envelope { features: 0, ..Envelope::decode(&message[1..]).unwrap() };
    match &mut envelope.message {
        Some(Message::Hello(hello)) => hello.watches.iter_mut().for_each(|it| it.wave = 0),
        Some(Message::Report(report)) => report.wave = 0,
        _ => {}
    }
    vec![encode(&envelope, &[])]
}

/// Has the charter's SQL files use a keyword that this release lacks.
fn with_later_sql(message: Bytes) -> Vec<Bytes> {
    let mut bytes = message.to_vec();
    while let Some(at) = bytes.windows(6).position(|word| word == b"SELECT") {
        bytes[at..at + 6].copy_from_slice(b"CHOOSE");
    }
    vec![bytes.into()]
}

impl Cluster {
    fn times(&self, seat: u16, event: &str) -> u64 {
        self.edge(seat).status(self.now_ms).events.get(event).copied().unwrap_or(0)
    }

    /// How many bytes of gossip `seat` receives in the next minute.
    fn gossip_in_a_minute(&mut self, seat: u16) -> u64 {
        let before = self.edge(seat).status(self.now_ms).gossip_bytes_in;
        self.run(60_000);
        self.edge(seat).status(self.now_ms).gossip_bytes_in - before
    }

    fn agree(&self, one: u16, other: u16) -> bool {
        let [one, other] = [one, other].map(|seat| self.edge(seat));
        one.replica().catalog() == other.replica().catalog() && one.charter() == other.charter()
    }
}

#[test]
fn an_edge_works_beside_a_later_release_and_counts_what_it_ignores() {
    let mut cluster = Cluster::new(3);
    cluster.rewriters.insert(0, as_a_later_release);
    cluster.set_campaign(1, 10);
    cluster.apply(0, only_above(5));
    cluster.wipe(1);
    cluster.run(20_000);
    cluster.set_campaign(2, 10);
    assert!(cluster.agree(0, 1) && !cluster.edge(1).is_catching_up());
    assert!(cluster.times(1, "messages_unknown") > 0);
    assert!(cluster.times(1, "messages_with_unknown_fields") > 0);
    assert_eq!([0, 1, 2].map(|seat| cluster.times(seat, "messages_malformed")), [0; 3]);
}

#[test]
fn a_charter_with_an_unknown_part_is_not_fetched_again_and_again() {
    let mut cluster = Cluster::new(3);
    cluster.rewriters.insert(0, as_a_later_release);
    cluster.run(10_000);
    cluster.rewriters.insert(1, |message| {
        let envelope = Envelope::decode(&message[1..]).unwrap();
        assert!(!matches!(envelope.message, Some(Message::WantCharter(_))));
        vec![message]
    });
    cluster.run(30_000);
}

#[test]
fn an_edge_that_cannot_compile_a_file_waits_quietly_and_rejoins_once_it_is_upgraded() {
    let mut cluster = Cluster::new(3);
    let usual_bytes = cluster.gossip_in_a_minute(2);
    cluster.rewriters.insert(0, with_later_sql);
    cluster.apply(0, only_above(5));
    let bytes = cluster.gossip_in_a_minute(2);
    assert!(bytes < 2 * usual_bytes, "{bytes} against {usual_bytes}");
    assert_eq!(cluster.times(2, "charters_with_unreadable_sql"), 1);
    assert_eq!(cluster.times(2, "messages_malformed"), 0);
    assert!(!cluster.agree(0, 2));

    cluster.rewriters.clear();
    [1, 2].into_iter().for_each(|seat| cluster.restart(seat));
    cluster.run(10_000);
    cluster.set_campaign(1, 10);
    assert!(cluster.agree(0, 1) && cluster.agree(0, 2));
}

#[test]
fn a_read_token_may_end_in_a_value_that_this_release_does_not_know() {
    let mut cluster = Cluster::new(3);
    let token = cluster.edge_mut(0).read_token(None, id("impressions"), None);
    let longer = [&token.encode()[..], &[1, 42]].concat();
    assert_eq!(ReadToken::decode(&longer), Ok(token));
}

#[test]
fn an_edge_from_before_waves_is_sent_plain_totals_and_holds_up_no_count() {
    let tuning = Tuning { fan_out: 2, busy_totals: 0, ..Tuning::default() };
    let mut cluster = Cluster::running(APP.clone(), 12, tuning);
    cluster.rewriters.insert(3, without_waves);
    cluster.run(1000);
    for count in 1..=4 {
        let add = vec![Write::Tally(id("impressions"), 1.into(), TallyOp::Add(1))];
        let write = Request::Write(Caller::new("ops", "operator"), add, Durability::Safe);
        cluster.try_ask(0, write).unwrap();
        cluster.run(4000);
        for seat in 0..12 {
            assert_eq!(cluster.edge(seat).replica().level(id("impressions"), &1.into()).up, count);
        }
    }
    assert_eq!([3, 4].map(|seat| cluster.times(seat, "rises_received") > 0), [false, true]);
}
