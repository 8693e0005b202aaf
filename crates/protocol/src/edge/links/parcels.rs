//! Long messages, which go in small pieces as the link's [window](super::window) has room.
//!
//! No piece is sent again because it is late. The sender of a parcel that has stopped moving only
//! asks, with an empty piece, whether all before that has come. So a transfer may take any time, and
//! goes on where it was after a break. A parcel may still be lost as a whole, like any message.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{
    EdgeId,
    edge::message::{Arrived, Message, Piece, Topic},
};

/// A parcel is given up after this many rounds without a word of it: about a minute. Rounds and not
/// time, so that a long turn of this edge does not pass for the other's silence.
const PATIENCE_ROUNDS: u32 = 75;
/// After this many rounds without a new piece, a parcel is no longer waited for.
const SILENT_ROUNDS: u32 = 4;

pub(super) struct Parcels {
    piece_bytes: usize,
    parked_count: u64,
    parked: BTreeMap<(EdgeId, Topic), Parked>,
    arriving: BTreeMap<(EdgeId, Topic), Arriving>,
}

#[derive(Default)]
struct Parked {
    parcel: u64,
    bytes: Bytes,
    sent: usize,
    received: usize,
    silent_rounds: u32,
}

#[derive(Default)]
struct Arriving {
    parcel: u64,
    bytes: Vec<u8>,
    /// Pieces that have overtaken another, by their offsets.
    early: BTreeMap<usize, Bytes>,
    is_whole: bool,
    silent_rounds: u32,
}

impl Parcels {
    pub fn new(piece_bytes: usize) -> Self {
        Self { piece_bytes, parked_count: 0, parked: BTreeMap::new(), arriving: BTreeMap::new() }
    }

    /// Keeps `bytes` to be sent in pieces; or drops them, if their topic is busy.
    pub fn park(&mut self, to: EdgeId, topic: Topic, bytes: Bytes) {
        self.parked_count += 1;
        let parked = Parked { parcel: self.parked_count, bytes, ..Parked::default() };
        self.parked.entry((to, topic)).or_insert(parked);
    }

    /// The parcels with pieces to send, and whether each has none on its way.
    pub fn unsent(&self) -> Vec<(EdgeId, Topic, bool)> {
        let unsent = self.parked.iter().filter(|(_, it)| it.sent < it.bytes.len());
        unsent.map(|(&(to, topic), it)| (to, topic, it.sent <= it.received)).collect()
    }

    /// How much of the offers for `to` is yet to be sent.
    pub fn unsent_offer_bytes(&self, to: EdgeId) -> usize {
        let offers = self.parked.range((to, Topic::Offer(0))..=(to, Topic::Offer(u64::MAX)));
        offers.map(|(_, it)| it.bytes.len() - it.sent).sum()
    }

    pub fn unsent_bytes(&self, to: EdgeId, topic: Topic) -> usize {
        self.parked.get(&(to, topic)).map_or(0, |it| it.bytes.len() - it.sent)
    }

    pub fn next_piece(&mut self, to: EdgeId, topic: Topic) -> Option<Message> {
        Some(self.parked.get_mut(&(to, topic))?.piece(topic, self.piece_bytes))
    }

    pub fn on_arrived(&mut self, from: EdgeId, arrived: Arrived) {
        let Arrived { topic, parcel, received, has_gap } = arrived;
        let key = (from, topic);
        let Some(parked) = self.parked.get_mut(&key).filter(|it| it.parcel == parcel) else {
            return;
        };
        parked.silent_rounds = 0;
        if received >= parked.bytes.len() {
            self.parked.remove(&key);
        } else if has_gap {
            (parked.sent, parked.received) = (received, received);
        } else {
            parked.received = parked.received.max(received);
            parked.sent = parked.sent.max(received);
        }
    }

    /// Returns the answer to a piece, and the message if that has made it whole.
    pub fn on_piece(&mut self, from: EdgeId, piece: Piece) -> (Message, Option<Bytes>) {
        let Piece { topic, parcel, offset, parcel_bytes, bytes } = piece;
        let answer =
            |received, has_gap| Message::Arrived(Arrived { topic, parcel, received, has_gap });
        let arriving = self.arriving.entry((from, topic)).or_default();
        if arriving.parcel < parcel {
            *arriving = Arriving { parcel, ..Arriving::default() };
        } else if arriving.parcel > parcel || arriving.is_whole {
            return (answer(parcel_bytes, false), None);
        }
        let is_question = bytes.is_empty();
        if !is_question && offset >= arriving.bytes.len() {
            arriving.early.insert(offset, bytes);
            arriving.silent_rounds = 0;
        }
        while let Some(next) = arriving.early.remove(&arriving.bytes.len()) {
            arriving.bytes.extend_from_slice(&next);
        }
        let received = arriving.bytes.len();
        arriving.is_whole = received >= parcel_bytes;
        let whole = arriving.is_whole.then(|| std::mem::take(&mut arriving.bytes).into());
        (answer(received, is_question && received < offset), whole)
    }

    pub fn is_sending(&self, to: EdgeId, topic: Topic) -> bool {
        self.parked.contains_key(&(to, topic))
    }

    pub fn withdraw(&mut self, to: EdgeId, topic: Topic) {
        self.parked.remove(&(to, topic));
    }

    pub fn is_receiving(&self, from: EdgeId, topic: Topic) -> bool {
        let is_moving = |it: &Arriving| !it.bytes.is_empty() && it.silent_rounds <= SILENT_ROUNDS;
        self.arriving.get(&(from, topic)).is_some_and(is_moving)
    }

    /// Drops what was under way to or from an earlier run of `edge`.
    pub fn forget(&mut self, edge: EdgeId) {
        self.parked.retain(|&(to, _), _| to != edge);
        self.arriving.retain(|&(from, _), _| from != edge);
    }

    /// Gives up on parcels after a long silence, and asks about those that have stood for a round.
    pub fn on_round(&mut self) -> Vec<(EdgeId, Message)> {
        self.arriving.retain(|_, it| it.silent_rounds < PATIENCE_ROUNDS);
        self.arriving.values_mut().for_each(|it| it.silent_rounds += 1);
        self.parked.retain(|_, it| it.silent_rounds < PATIENCE_ROUNDS);
        self.parked.values_mut().for_each(|it| it.silent_rounds += 1);
        let standing = self.parked.iter_mut().filter(|(_, it)| it.silent_rounds > 1);
        standing.map(|(&(to, topic), it)| (to, it.piece(topic, 0))).collect()
    }
}

impl Parked {
    fn piece(&mut self, topic: Topic, piece_bytes: usize) -> Message {
        let (offset, parcel_bytes) = (self.sent, self.bytes.len());
        self.sent = parcel_bytes.min(offset + piece_bytes);
        let bytes = self.bytes.slice(offset..self.sent);
        Message::Piece(Piece { topic, parcel: self.parcel, offset, parcel_bytes, bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parcel_of_more_than_two_gibibytes_is_taken() {
        let (mut parcels, topic) = (Parcels::new(4), Topic::Answer);
        let bytes = Bytes::from_static(b"1234");
        parcels.on_piece(
            EdgeId(1),
            Piece { topic, parcel: 1, offset: 0, parcel_bytes: 3 << 30, bytes },
        );
        assert!(parcels.is_receiving(EdgeId(1), topic));
    }
}
