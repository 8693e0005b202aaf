//! Asking one peer for everything that it has and this edge lacks.
//!
//! That is how an edge with an old or empty disk catches up, how a keeper gets its ledger back,
//! how edits that have left the logs are repaired, and how a read token is reached. An answer
//! counts only if it echoes the question's nonce. Cost: the difference, found by digests.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Io, Parts,
    links::Neighbours,
    message::{Answer, Ask, Message, Topic},
    tuning::{RETRY_MS, SILENCE_MS},
};
use crate::{EdgeId, Millis, WireError};

/// Rounds of hellos, counted from the first live link, after which the rest are unreachable.
/// Rounds and not time, so that a pause of this process proves nothing about the others.
const PATIENCE_ROUNDS: u32 = 5;

#[derive(Default)]
pub(super) struct CatchUp {
    peers: BTreeMap<EdgeId, Peer>,
    /// Peers to ask once, whatever else is needed.
    requested: BTreeSet<EdgeId>,
    questions: u64,
    rounds: u32,
}

#[derive(Default)]
struct Peer {
    open: Option<Question>,
    rests_until: Millis,
    /// The number of the last question that it answered, and its lineage then.
    answered: Option<(u64, u64)>,
}

struct Question {
    number: u64,
    nonce: u64,
    repeat_at: Millis,
    expires: Millis,
}

impl CatchUp {
    /// Has `peer` asked, if it is not being asked already.
    pub fn request(&mut self, peer: EdgeId) {
        if self.peers.get(&peer).is_none_or(|peer| peer.open.is_none()) {
            self.requested.insert(peer);
        }
    }

    /// A moment, for [`Self::heard_since`].
    pub fn moment(&self) -> u64 {
        self.questions
    }

    /// If this edge has all that `peer` had at some time after `moment`: the peer's lineage then.
    pub fn heard_since(&self, peer: EdgeId, moment: u64) -> Option<u64> {
        let (question, lineage) = self.peers.get(&peer)?.answered?;
        (question > moment).then_some(lineage)
    }

    /// Forgets every question and answer: there are other edges to ask now, about other things.
    pub fn begin_again(&mut self) {
        *self = Self { questions: self.questions, ..Self::default() };
    }

    /// An edge of another era answers. Its link is not alive yet, but it must not be given up on.
    pub fn note_reachable(&mut self) {
        self.rounds = 0;
    }

    /// Says whether the edge has just found its first live link.
    pub fn on_round(&mut self, io: &Io) -> bool {
        let is_connected = io.links.alive(io.now).next().is_some();
        self.rounds = if is_connected { self.rounds.saturating_add(1) } else { 0 };
        self.rounds == 1
    }

    /// The reachable mates that have not answered, and the contacts of such subtrees.
    fn unheard(&self, neighbours: &Neighbours, io: &Io) -> Vec<EdgeId> {
        let mates = neighbours.mates.iter().filter(|&&mate| io.links.is_alive(mate, io.now));
        let siblings = neighbours.siblings.iter().filter(|s| !self.any_answered(&s.edges));
        let mut unheard: Vec<_> =
            mates.copied().filter(|mate| !self.any_answered([mate])).collect();
        unheard.extend(siblings.filter_map(|sibling| sibling.contact));
        unheard
    }

    fn any_answered<'a>(&self, edges: impl IntoIterator<Item = &'a EdgeId>) -> bool {
        edges
            .into_iter()
            .any(|edge| self.peers.get(edge).is_some_and(|peer| peer.answered.is_some()))
    }

    /// Whether every reachable mate and sibling subtree has answered, and at least one edge.
    pub fn is_complete(&self, neighbours: &Neighbours, io: &Io) -> bool {
        let all_answered = neighbours.mates.iter().all(|mate| self.any_answered([mate]))
            && neighbours.siblings.iter().all(|sibling| self.any_answered(&sibling.edges));
        all_answered
            || self.rounds >= PATIENCE_ROUNDS
                && self.any_answered(self.peers.keys())
                && self.unheard(neighbours, io).is_empty()
    }

    pub fn has_deadlines(&self) -> bool {
        !self.requested.is_empty() || self.peers.values().any(|peer| peer.open.is_some())
    }

    pub fn poll(
        &mut self,
        catching_up: bool,
        neighbours: &Neighbours,
        parts: &mut Parts,
        io: &mut Io,
    ) {
        for (&edge, peer) in &mut self.peers {
            let Some(question) = &mut peer.open else { continue };
            if io.links.is_receiving(edge, Topic::Answer) {
                (question.repeat_at, question.expires) = (io.now + RETRY_MS, io.now + SILENCE_MS);
            } else if question.expires <= io.now {
                (peer.open, peer.rests_until) = (None, io.now + RETRY_MS);
            } else if question.repeat_at <= io.now {
                question.repeat_at = io.now + RETRY_MS;
                ask(edge, question.nonce, parts, io);
            }
        }
        let mut needed = if catching_up { self.unheard(neighbours, io) } else { Vec::new() };
        needed.extend(parts.ledgers.awaited().filter(|&mate| io.links.is_alive(mate, io.now)));
        // The first answer may be the whole state, and leaves little for the others to send.
        let is_heavy = catching_up || !needed.is_empty();
        needed.extend(&self.requested);
        needed.sort_by_key(|edge| self.peers.get(edge).map_or(0, |peer| peer.rests_until));
        for edge in needed {
            if is_heavy && self.peers.values().any(|peer| peer.open.is_some()) {
                break;
            }
            let peer = self.peers.entry(edge).or_default();
            if peer.open.is_none() && peer.rests_until <= io.now {
                self.requested.remove(&edge);
                self.questions += 1;
                let (number, nonce) = (self.questions, io.links.nonce());
                let (repeat_at, expires) = (io.now + RETRY_MS, io.now + SILENCE_MS);
                peer.open = Some(Question { number, nonce, repeat_at, expires });
                ask(edge, nonce, parts, io);
            }
        }
    }

    pub fn on_answer(
        &mut self,
        from: EdgeId,
        answer: &Answer,
        parts: &mut Parts,
        io: &mut Io,
    ) -> Result<(), WireError> {
        let Some(peer) = self.peers.get_mut(&from) else { return Ok(()) };
        let Some(question) = peer.open.take_if(|open| open.nonce == answer.nonce) else {
            return Ok(());
        };
        parts.edits.on_missing(from, &answer.edits, io)?;
        parts.tree.hear(&answer.totals, io.disk);
        answer.ledgers.iter().for_each(|a| parts.ledgers.adopt(from, a, &mut parts.tree, io));
        parts.roll_call.on_answer(from, answer.roll_call, io.disk);
        peer.answered = Some((question.number, answer.lineage));
        let must_ask_again = parts.ledgers.awaited().any(|mate| mate == from);
        peer.rests_until = io.now + if must_ask_again { RETRY_MS } else { RETRY_MS / 20 };
        Ok(())
    }
}

fn ask(peer: EdgeId, nonce: u64, parts: &mut Parts, io: &mut Io) {
    let (seen, totals) = (parts.edits.describe(), parts.tree.describe(peer));
    let (charter_digest, ledgers) = (parts.amendments.digest, parts.ledgers.ask(peer));
    io.send(peer, Message::Ask(Ask { nonce, charter_digest, seen, totals, ledgers }));
}

/// Edges that are catching up answer too, so that a cluster recovers from a total power cut.
pub(super) fn answer(from: EdgeId, ask: &Ask, lineage: u64, parts: &mut Parts, io: &mut Io) {
    if !io.links.is_sending(from, Topic::Answer) {
        parts.ledgers.show_all(&mut parts.tree);
        let answer = Answer {
            nonce: ask.nonce,
            lineage,
            charter: parts.amendments.unless(ask.charter_digest),
            edits: parts.edits.missing(&ask.seen, io),
            totals: parts.tree.differences(&ask.totals),
            roll_call: parts.roll_call.stage(),
            ledgers: parts.ledgers.answer(from, &ask.ledgers, &mut parts.tree, io),
        };
        io.links.send_totals(from, Message::Answer(answer));
    }
}
