//! Who is told of new edits, and when.
//!
//! The edge that takes an edit tells all its links, and the others tell those below them in the tree.
//! Invariant: the edge that an edit came from is told at once, since that is what makes it safe.
//! Cost: in a flood of edits, as after a split, each link below is told once a round.

use std::collections::BTreeMap;

use driftwood_lattice::{DotSet, Lattice};

use crate::{
    EdgeId,
    edge::{Io, links::Neighbours, message::Message},
};

/// How many links below are told at once in one round: a few edits' worth at 1,000 edges.
const PROMPT_PER_ROUND: usize = 48;

#[derive(Default)]
pub(in crate::edge) struct News {
    /// By the peer that they came from, if any.
    untold: BTreeMap<Option<EdgeId>, DotSet>,
    /// By the peer that is to be told.
    held: BTreeMap<EdgeId, DotSet>,
    told_in_round: usize,
}

impl News {
    pub fn note(&mut self, from: Option<EdgeId>, dots: &DotSet) {
        if !dots.is_empty() {
            self.untold.entry(from).or_default().merge(dots);
        }
    }

    /// Has `peer` alone told of `dots`.
    pub fn note_for(&mut self, peer: EdgeId, dots: &DotSet) {
        if !dots.is_empty() {
            add(&mut self.held, [peer], dots);
        }
    }

    /// The edits that no peer has brought, and that none has been told of yet.
    pub fn own(&self) -> Option<&DotSet> {
        self.untold.get(&None)
    }

    pub fn on_round(&mut self) {
        self.told_in_round = 0;
    }

    pub fn tell(&mut self, neighbours: &Neighbours, io: &mut Io) {
        let mut due = BTreeMap::new();
        for (from, dots) in std::mem::take(&mut self.untold) {
            match from {
                Some(from) => {
                    add(&mut due, [from], &dots);
                    add(&mut self.held, neighbours.downstream(from), &dots);
                }
                None => add(&mut due, io.links.alive(io.now), &dots),
            }
        }
        if self.told_in_round < PROMPT_PER_ROUND {
            self.told_in_round += self.held.len();
            let held = std::mem::take(&mut self.held);
            held.into_iter().for_each(|(peer, dots)| add(&mut due, [peer], &dots));
        }
        for (peer, dots) in due {
            if io.links.is_heard(peer, io.now) {
                io.send(peer, Message::News(dots));
            }
        }
    }
}

fn add(to: &mut BTreeMap<EdgeId, DotSet>, peers: impl IntoIterator<Item = EdgeId>, dots: &DotSet) {
    peers.into_iter().for_each(|peer| _ = to.entry(peer).or_default().merge(dots));
}
