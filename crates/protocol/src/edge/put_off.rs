//! Messages that name a [tie](super::links::Ties) which this edge lacks, and the questions that bring it.
//!
//! Invariant: a message waits only for what its own sender has. So a slow edge holds up no other's totals.
//! Cost: an answer for each group of new ties, from one peer at a time unless that one is slow.

use std::collections::VecDeque;

use driftwood_lattice::{DotSet, Lattice};

use super::{
    Edge, Io, Millis,
    catch_up::CatchUp,
    message::{Envelope, Message},
    tuning::SILENCE_MS,
};
use crate::{EdgeId, Storage};

/// For each sender. Any message may be lost, so the oldest give way.
const MESSAGES_MAX: usize = 256;

#[derive(Default)]
pub(super) struct PutOff {
    /// Each with when it came, oldest first.
    messages: VecDeque<(Millis, EdgeId, Envelope)>,
    /// The last peer that was asked, and when another may be though that one has not answered.
    asked: Option<(EdgeId, Millis)>,
}

impl PutOff {
    pub fn keep(&mut self, from: EdgeId, envelope: Envelope, now: Millis) {
        let mut earlier = self.messages.iter().enumerate().filter(|(_, it)| it.1 == from);
        if let Some((oldest, _)) = earlier.next().filter(|_| earlier.count() + 1 >= MESSAGES_MAX) {
            self.messages.remove(oldest);
        }
        self.messages.push_back((now, from, envelope));
    }

    /// Asks a peer that has named a tie which this edge lacks, at best one whose message waits.
    pub fn ask(&mut self, catch_up: &mut CatchUp, io: &Io) {
        let is_busy = |(peer, patient_until): (EdgeId, Millis)| match catch_up.is_asking(peer) {
            true => io.now < patient_until,
            false => catch_up.is_resting(peer, io.now),
        };
        if self.asked.is_some_and(is_busy) {
            return;
        }
        let mut peers = self.messages.iter().map(|it| it.1).chain(io.links.ties.sources());
        let peer = peers.find(|&it| io.links.is_heard(it, io.now) && !catch_up.is_asking(it));
        peer.into_iter().for_each(|peer| catch_up.request_ties(peer));
        self.asked = peer.map(|peer| (peer, io.now + io.links.detour_ms()));
    }

    pub fn has_deadlines(&self) -> bool {
        self.asked.is_some()
    }
}

impl Edge {
    /// Takes the messages whose ties have come, and drops those that have waited long.
    pub(super) fn take_up_put_off(&mut self, now: Millis, disk: &mut dyn Storage) {
        for (came_at, from, envelope) in std::mem::take(&mut self.put_off.messages) {
            if self.links.run_of(from) != Some(envelope.run) || came_at + SILENCE_MS <= now {
                continue;
            }
            if !self.links.ties.own().covers(&envelope.ties.named) {
                self.put_off.messages.push_back((came_at, from, envelope));
            } else if self.dispatch(now, disk, from, envelope).is_err() {
                *self.counts.events.entry("messages_malformed").or_default() += 1;
            }
        }
    }
}

impl Io<'_> {
    /// Takes a new tie for what this edge has just begun to show.
    pub(super) fn tie(&mut self, needs_bounds: bool) {
        let tie = self.links.ties.make(self.links.run(), needs_bounds);
        self.links.ties.take(&DotSet::from_iter([tie]), self.disk);
    }

    /// Has `peer` hear of this edge's ties now, and not with the next hello.
    pub(super) fn tell_ties(&mut self, peer: EdgeId) {
        self.send(peer, Message::News(DotSet::new()));
    }
}
