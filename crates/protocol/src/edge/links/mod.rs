//! Who answers, and what is on its way to them.
//!
//! There is no membership protocol. An edge knows only whether its own twenty or so links work,
//! and a link that starts to work again is in use within a second.

mod confirmations;
mod neighbours;
mod parcels;
mod silences;
mod straggling;
mod ties;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use confirmations::Confirmations;
pub(super) use confirmations::Written;
use driftwood_wire::{Features, edge::Feature};
pub(super) use neighbours::{Neighbours, Sibling};
use parcels::Parcels;
pub(super) use silences::{Silences, Silent};
pub(super) use straggling::{LATE_EVIDENCE_MS, Straggling};
pub(super) use ties::{TieNews, TiedCells, Ties};
pub(super) use window::Places;
use window::Window;

use super::{
    lag::DELAY_MAX_MS,
    message::{Arrived, Envelope, Hello, Message, Piece, Resting, Topic},
    tuning::{DETOUR_MS, LATE_POLL_MS, POLL_MS, REQUEST_MS, RETRY_MS, ROUND_MS, SILENCE_MS},
    wire,
};
use crate::{EdgeId, LedgerId, Millis, Output, batch::Batch};

/// Offers of up to this many pieces go whole, and so never wait for room.
const WHOLE_OFFER_PIECES: usize = 8;
/// Even batches that clients wait for are held back once this many windows are on their way.
const CLOGGED_WINDOWS: usize = 4;
/// What each round in which this edge runs late adds to its patience, what each other round takes
/// off, and the most.
const PATIENCE_UP_MS: Millis = 2000;
const PATIENCE_DOWN_MS: Millis = 400;
const PATIENCE_MAX_MS: Millis = 16_000;
/// A question and its answer wait for a processor about so often: in each edge's network and core, both ways.
const DELAYS_PER_ROUND_TRIP: Millis = 6;
/// For so long others are asked before an edge that has left a question unanswered.
const SUSPICION_MS: Millis = 10 * SILENCE_MS;
/// After a healing, links come back within three rounds, and hearsay of the split dies out in five more.
const HEALING_MS: Millis = 8 * ROUND_MS;

/// Names the time during which one run of this edge has known one run of a peer.
///
/// An answer that echoes the current session comes from the peer as it is now. One that was
/// delayed past a restart of either end, and perhaps the loss of a disk, does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Session(pub u64);

pub(super) struct Links {
    run: u64,
    era: u64,
    nonces: u64,
    piece_bytes: usize,
    patience_ms: Millis,
    /// This round has added to the patience already.
    is_late_round: bool,
    detour_ms: Millis,
    peers: BTreeMap<EdgeId, Peer>,
    pub confirmations: Confirmations,
    pub ties: Ties,
    pub straggling: Straggling,
    parcels: Parcels,
    outputs: Vec<Output>,
    /// The peers whose answers to this turn are waited for.
    pressed: BTreeSet<EdgeId>,
    /// The same of their answers about batches alone.
    pressed_for_batches: BTreeSet<EdgeId>,
    /// Messages with totals in them, that have been sent since the last `release`.
    counted: Vec<(EdgeId, Message)>,
    withheld: Vec<Withheld>,
}

#[derive(Default)]
struct Peer {
    run: Option<u64>,
    session: Session,
    /// Those of the run that was last heard.
    features: Features,
    /// The run has followed another, and has not yet echoed the session.
    may_be_dead: bool,
    heard_at: Millis,
    heard_until: Millis,
    /// As of its last hello.
    is_caught_up: bool,
    is_straggling: bool,
    is_ahead: bool,
    /// Its run has followed another, and has yet to say that it is current.
    is_returning: bool,
    /// Until when it is known to hear us too.
    alive_until: Millis,
    /// What is left of [`HEALING_MS`] since the link came alive. It passes half as fast at a slow edge.
    healing_ms: Millis,
    fresh_until: Millis,
    /// From when until when it is known to take what it is sent, with hellos or without.
    answering: Range<Millis>,
    needs_us_until: Millis,
    suspect_until: Millis,
    /// The same, but a late answer does not end it.
    tardy_until: Millis,
    /// When a connection to it was last reset or refused.
    broken_at: Option<Millis>,
    /// The era that it was last told of in answer to a message of another, and until when that will do.
    told_era: (u64, Millis),
    window: Window,
}

struct Withheld {
    to: EdgeId,
    message: Message,
    barrier: u64,
    since: Millis,
}

/// Whether a message with totals may leave.
pub(super) enum Clearance {
    Held,
    /// It could never go, and would stand in the way of the next.
    Dropped,
    /// Every write under them is on three disks.
    Free,
    /// Those that are not are on the receiver's, or are enclosed. See [`Resting`].
    RestingOnReceiver {
        enclosed: Vec<Batch>,
        ledgers: Vec<LedgerId>,
    },
}

impl Links {
    pub fn new(run: u64, era: u64, piece_bytes: usize) -> Self {
        Self {
            run,
            era,
            nonces: 0,
            piece_bytes,
            patience_ms: 0,
            is_late_round: false,
            detour_ms: DETOUR_MS,
            peers: BTreeMap::new(),
            confirmations: Confirmations::default(),
            ties: Ties::default(),
            straggling: Straggling::default(),
            parcels: Parcels::new(piece_bytes),
            outputs: Vec::new(),
            pressed: BTreeSet::new(),
            pressed_for_batches: BTreeSet::new(),
            counted: Vec::new(),
            withheld: Vec::new(),
        }
    }

    pub fn era(&self) -> u64 {
        self.era
    }

    pub fn set_era(&mut self, era: u64) {
        self.era = era;
    }

    /// Drops the messages that were made in the last era, but would be sent in this one.
    pub fn begin_era(&mut self, era: u64) {
        self.era = era;
        self.counted.clear();
        self.withheld.clear();
    }

    /// Whether to tell `edge`, which is in another era, of this one. Once a round will do: a hello
    /// for each message of its backlog would fill a slow link.
    pub fn may_tell_era(&mut self, edge: EdgeId, now: Millis) -> bool {
        let (era, until) = &mut self.peers.entry(edge).or_default().told_era;
        let is_due = *era != self.era || *until <= now;
        if is_due {
            (*era, *until) = (self.era, now + ROUND_MS);
        }
        is_due
    }

    /// Names this run of the edge.
    pub fn run(&self) -> u64 {
        self.run
    }

    /// The edges that this run has heard.
    pub fn peers(&self) -> impl Iterator<Item = EdgeId> + '_ {
        self.peers.iter().filter(|(_, peer)| peer.run.is_some()).map(|(&edge, _)| edge)
    }

    /// The run that was last heard from `edge`.
    pub fn run_of(&self, edge: EdgeId) -> Option<u64> {
        self.peers.get(&edge)?.run
    }

    /// A number that this edge has never used, in this run or another.
    pub fn nonce(&mut self) -> u64 {
        self.nonces += 1;
        self.run.wrapping_add(self.nonces)
    }

    /// How much longer than usual this edge waits for a peer, because it has lately run late itself.
    ///
    /// A slow edge would otherwise blame its links. Each that it gave up would cost probes,
    /// handshakes and whole vectors of totals at both ends, and make more edges slow.
    pub fn patience_ms(&self) -> Millis {
        self.patience_ms
    }

    /// How long to wait for an answer about a batch before sending the batch to another edge too.
    ///
    /// It grows with this edge's own recent delays. Those make answers late, and more copies would make them later.
    pub fn detour_ms(&self) -> Millis {
        self.detour_ms
    }

    /// How much longer than usual a round trip has lately taken for this edge's own delays, or 0.
    pub fn slowness_ms(&self) -> Millis {
        self.detour_ms - DETOUR_MS
    }

    /// Whether this edge has lately been slow or late.
    pub fn is_slow(&self) -> bool {
        self.slowness_ms() > 0 || self.patience_ms > 0
    }

    /// How long to wait between looks at deadlines. Those of a late edge are further off, too.
    pub fn poll_ms(&self) -> Millis {
        LATE_POLL_MS.min(POLL_MS * self.detour_ms / DETOUR_MS)
    }

    /// Notes a message, and says whether it begins a new session.
    pub fn hear(&mut self, from: EdgeId, run: u64, now: Millis) -> bool {
        let fresh = Session(self.nonce());
        let peer = self.peers.entry(from).or_default();
        peer.heard_until = now + SILENCE_MS + self.patience_ms;
        peer.suspect_until = 0;
        let previous = peer.run.replace(run);
        let is_new = previous != Some(run);
        if is_new {
            peer.session = fresh;
            // The first run to be heard needs no proof: a connection does not outlive this process,
            // so that run was alive after this one began.
            peer.may_be_dead = previous.is_some();
            peer.is_returning = previous.is_some();
            (peer.alive_until, peer.fresh_until, peer.answering) = (0, 0, 0..0);
            if previous.is_some() {
                self.parcels.forget(from);
            }
        }
        is_new
    }

    /// Notes how far a message of `bytes` shows both directions of its link to have come, and its sender's features.
    pub fn hear_places(
        &mut self,
        from: EdgeId,
        envelope: &Envelope,
        bytes: usize,
        came_at: Millis,
        now: Millis,
    ) {
        let peer = self.peers.entry(from).or_default();
        if peer.run.is_some_and(|run| run != envelope.run) {
            peer.window.on_new_session();
            self.ties.on_new_session(from);
        }
        if envelope.features.has(Feature::Ties) {
            self.ties.hear(from, &envelope.ties);
        }
        // The shell may hand messages over in another order than they came.
        peer.heard_at = peer.heard_at.max(came_at);
        let straggles = peer.is_straggling || self.straggling.is_on();
        peer.window.note_received(envelope.places, bytes, straggles, now);
        peer.features = envelope.features;
    }

    /// A time on this edge's clock, before which the message that has just come from `edge` was not sent.
    /// It acknowledges bytes that left here then.
    pub fn sent_after(&self, edge: EdgeId) -> Option<Millis> {
        self.peers.get(&edge)?.window.sent_after
    }

    /// Whether `edge` announced `feature` in its last message. One that has not been heard has none.
    ///
    /// It may be rolled back before the next message reaches it, and then ignores what it does not know.
    pub fn has_feature(&self, edge: EdgeId, feature: Feature) -> bool {
        self.peers.get(&edge).is_some_and(|peer| peer.features.has(feature))
    }

    /// Whether the run last heard from `edge` may be older than one that was heard before it.
    ///
    /// Runs are random, so they show no order, and a connection from a run that has ended can
    /// deliver after one from its successor has. Only a run that still lives can echo the session.
    pub fn may_be_dead(&self, edge: EdgeId) -> bool {
        self.peers.get(&edge).is_some_and(|peer| peer.may_be_dead)
    }

    pub fn hear_echo(&mut self, from: EdgeId, session: Session) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|peer| peer.session == session) {
            peer.may_be_dead = false;
        }
    }

    /// Notes a hello, and says whether the link has just come alive.
    pub fn hear_hello(&mut self, from: EdgeId, hello: &Hello, now: Millis) -> bool {
        let was_alive = self.is_alive(from, now);
        let peer = self.peers.entry(from).or_default();
        peer.is_caught_up = hello.is_caught_up && !hello.is_backlogged;
        peer.is_straggling = hello.is_straggling;
        peer.is_ahead = hello.backlog_age_ms >= 2 * ROUND_MS;
        peer.is_returning &= hello.is_stale;
        if hello.needs_you {
            peer.needs_us_until = now + SILENCE_MS + self.patience_ms;
        }
        if hello.hears_you {
            peer.healing_ms = if was_alive { peer.healing_ms } else { HEALING_MS };
            peer.alive_until = now + SILENCE_MS + self.patience_ms;
            peer.fresh_until = now + 2 * ROUND_MS;
        }
        hello.hears_you && !was_alive
    }

    /// Notes a message that this edge has understood.
    pub fn note_understood(&mut self, from: EdgeId, now: Millis) {
        let Peer { answering, window, .. } = self.peers.entry(from).or_default();
        let since = if now < answering.end { answering.start } else { now };
        *answering = since..window.acknowledged_at() + SILENCE_MS + self.patience_ms;
    }

    /// Since when `edge` has answered without a silence, if it still does.
    pub fn answering_since(&self, edge: EdgeId, now: Millis) -> Option<Millis> {
        self.peers.get(&edge).filter(|it| now < it.answering.end).map(|it| it.answering.start)
    }

    pub fn session(&self, edge: EdgeId) -> Session {
        self.peers.get(&edge).map(|peer| peer.session).unwrap_or_default()
    }

    pub fn is_heard(&self, edge: EdgeId, now: Millis) -> bool {
        self.peers.get(&edge).is_some_and(|peer| now < peer.heard_until)
    }

    pub fn heard_ago_ms(&self, edge: EdgeId, now: Millis) -> Millis {
        self.peers.get(&edge).map_or(0, |peer| now.saturating_sub(peer.heard_at))
    }

    /// Whether messages have lately passed both ways. Only links with hellos on them can tell.
    pub fn is_alive(&self, edge: EdgeId, now: Millis) -> bool {
        self.peers.get(&edge).is_some_and(|peer| now < peer.alive_until)
    }

    /// Whether the link has come alive so lately that `edge` may still tell of a split which is over.
    pub fn is_healing(&self, edge: EdgeId, now: Millis) -> bool {
        self.is_alive(edge, now) && self.peers[&edge].healing_ms > 0
    }

    /// Whether the link is alive, and `edge` is neither catching up nor far behind.
    pub fn is_serving(&self, edge: EdgeId, now: Millis) -> bool {
        self.is_alive(edge, now) && self.peers[&edge].is_caught_up
    }

    /// Whether the last hello from `edge` said that it is a [straggler](Straggling).
    pub fn is_straggler(&self, edge: EdgeId) -> bool {
        self.peers.get(&edge).is_some_and(|peer| peer.is_straggling)
    }

    /// Whether the last hello from `mate` said that this edge has for seconds lacked some of its batches.
    pub fn is_ahead(&self, mate: EdgeId) -> bool {
        self.peers.get(&mate).is_some_and(|peer| peer.is_ahead)
    }

    /// Whether `edge` has started again, and has not been current since. Its totals are then as old as its absence.
    pub fn is_returning(&self, edge: EdgeId) -> bool {
        self.peers.get(&edge).is_some_and(|peer| peer.is_returning)
    }

    /// Whether `edge` has just said that it hears this one, and is no straggler.
    pub fn is_prompt(&self, edge: EdgeId, now: Millis) -> bool {
        self.is_fresh(edge, now) && !self.is_straggler(edge)
    }

    /// Whether this edge straggles through its own delays. It then [answers only for](super::currency) the safe
    /// writes that no prompt edge has.
    pub fn is_excused(&self) -> bool {
        self.straggling.is_on() && self.is_slow()
    }

    /// Whether `edge` straggles, and this edge does not. Among stragglers, to go around one only adds work.
    pub fn outpaces(&self, edge: EdgeId) -> bool {
        self.is_straggler(edge) && !self.straggling.is_on()
    }

    /// Whether one of the last two rounds has shown the link to be alive.
    pub fn is_fresh(&self, edge: EdgeId, now: Millis) -> bool {
        self.peers.get(&edge).is_some_and(|peer| now < peer.fresh_until)
    }

    /// Whether `edge` has shown in one of the last two rounds that it gets what it is sent.
    pub fn has_just_acknowledged(&self, edge: EdgeId, now: Millis) -> bool {
        self.peers.get(&edge).is_some_and(|it| now < it.window.acknowledged_at() + 2 * ROUND_MS)
    }

    /// The peers that have acknowledged nothing for three rounds. Their hellos take longer to say so.
    pub fn deaf(&self, now: Millis) -> impl Iterator<Item = EdgeId> + '_ {
        let is_deaf = move |peer: &Peer| peer.window.acknowledged_at() + 3 * ROUND_MS <= now;
        self.peers.iter().filter(move |(_, peer)| is_deaf(peer)).map(|(&edge, _)| edge)
    }

    pub fn alive(&self, now: Millis) -> impl Iterator<Item = EdgeId> + '_ {
        self.peers.iter().filter(move |(_, peer)| now < peer.alive_until).map(|(&edge, _)| edge)
    }

    pub fn needing_us(&self, now: Millis) -> impl Iterator<Item = EdgeId> + '_ {
        self.peers.iter().filter(move |(_, peer)| now < peer.needs_us_until).map(|(&edge, _)| edge)
    }

    /// Notes that `edge` left a question unanswered, so that others are asked first for a while.
    pub fn suspect(&mut self, edge: EdgeId, now: Millis) {
        let peer = self.peers.entry(edge).or_default();
        (peer.suspect_until, peer.tardy_until) = (now + SUSPICION_MS, now + SUSPICION_MS);
    }

    /// Notes that a connection to `edge` has been reset or refused, so that no answer is on its way.
    pub fn note_break(&mut self, edge: EdgeId, now: Millis) {
        self.suspect(edge, now);
        self.peers.entry(edge).or_default().broken_at = Some(now);
    }

    pub fn has_broken_since(&self, edge: EdgeId, since: Millis) -> bool {
        self.peers.get(&edge).is_some_and(|peer| Some(since) < peer.broken_at)
    }

    /// Orders the edges that could be asked the same, the likeliest to answer soon first.
    ///
    /// Only a linked edge says that it is slow or catching up, or has just come back. Of any other, a late answer is the only sign.
    pub fn reluctance(&self, edge: EdgeId, now: Millis) -> impl Ord + use<> {
        let is_slow = |peer: &Peer| match now < peer.alive_until {
            true => peer.is_straggling || !peer.is_caught_up || peer.is_returning,
            false => now < peer.tardy_until,
        };
        (self.is_suspect(edge, now), self.peers.get(&edge).is_some_and(is_slow))
    }

    pub fn is_suspect(&self, edge: EdgeId, now: Millis) -> bool {
        self.peers.get(&edge).is_some_and(|peer| now < peer.suspect_until)
    }

    /// Notes that a client or a new link waits for the answer to what `edge` is sent in the rest of this turn.
    pub fn press(&mut self, edge: EdgeId) {
        self.pressed.insert(edge);
    }

    /// The same of what it is sent about batches. Gossip that was hurried too would cost it a turn between ticks.
    pub fn press_for_batches(&mut self, edge: EdgeId) {
        self.pressed_for_batches.insert(edge);
    }

    pub fn send(&mut self, to: EdgeId, message: Message, now: Millis) {
        self.send_resting(to, message, None, now);
    }

    fn send_resting(
        &mut self,
        to: EdgeId,
        mut message: Message,
        resting: Option<Resting>,
        now: Millis,
    ) {
        // An answer may have waited at the barrier until its own batches had arrived by the usual way.
        if let Message::Answer(answer) = &mut message
            && !self.may_be_dead(to)
        {
            answer.carried.retain(|batch| self.confirmations.holders(batch.id).all(|it| it != to));
        }
        let (topic, whole_bytes) = match message {
            // Offers are never dropped for another. Their senders ask for room first.
            Message::Offer(..) => {
                (Some(Topic::Offer(self.nonce())), WHOLE_OFFER_PIECES * self.piece_bytes)
            }
            _ => (message.topic(), self.piece_bytes),
        };
        let is_batches = message.is_batches() || resting.iter().any(|it| !it.enclosed.is_empty());
        let is_awaited = message.is_awaited()
            || self.pressed.contains(&to)
            || is_batches && self.pressed_for_batches.contains(&to);
        let window = &mut self.peers.entry(to).or_default().window;
        let places = window.places();
        let (run, era, features) = (self.run, self.era, wire::features());
        let ties = self.ties.tell(to);
        let bytes = Envelope { run, era, features, places, message, resting, ties }.encode();
        match topic {
            Some(topic) if bytes.len() > whole_bytes => self.parcels.park(to, topic, bytes),
            _ => {
                window.note_sent(bytes.len(), self.piece_bytes, now);
                self.outputs.push(Output::Send { to, message: bytes, is_batches, is_awaited });
            }
        }
    }

    /// How many bytes of a backlog may be sent to `edge` now. None may overtake a long offer.
    pub fn room_bytes(&self, edge: EdgeId, now: Millis) -> usize {
        let (window, taken) = self.window_and_taken_bytes(edge, now);
        if self.parcels.unsent_offer_bytes(edge) > 0 { 0 } else { window.saturating_sub(taken) }
    }

    /// Whether a link that has no room has stopped moving, so that room may never come.
    pub fn is_stalled(&self, edge: EdgeId, now: Millis) -> bool {
        self.peers.get(&edge).is_some_and(|peer| peer.window.is_stalled(now))
    }

    /// Whether a question whose answer is overdue since `lost_at` may only be waiting its turn. It
    /// must not be repeated then: repeats would lengthen the queue that has made it late.
    pub fn is_queued(&self, edge: EdgeId, lost_at: Millis, now: Millis) -> bool {
        let sent_at = lost_at.saturating_sub(RETRY_MS);
        let is_on_link = |it: &Peer| it.window.is_queued(sent_at, self.piece_bytes, now);
        now < sent_at + self.detour_ms || self.peers.get(&edge).is_some_and(is_on_link)
    }

    /// Whether so much is on its way to `edge` that no client could wait for more.
    pub fn is_clogged(&self, edge: EdgeId, now: Millis) -> bool {
        let (window, taken) = self.window_and_taken_bytes(edge, now);
        // No client waits for a straggler. But hellos wait in its socket behind all that it has been sent.
        let windows = if self.outpaces(edge) { 1 } else { CLOGGED_WINDOWS };
        taken + self.parcels.unsent_offer_bytes(edge) > windows * window
    }

    fn window_and_taken_bytes(&self, edge: EdgeId, now: Millis) -> (usize, usize) {
        let unused = Window::default();
        let window = self.peers.get(&edge).map_or(&unused, |peer| &peer.window);
        (window.bytes(self.piece_bytes, now), window.unacknowledged_bytes())
    }

    /// Sends a message with totals in it, once it has passed the barrier: see [`Self::release`].
    pub fn send_totals(&mut self, to: EdgeId, message: Message) {
        self.counted.push((to, message));
    }

    /// Puts the totals of this turn behind `barrier`, and sends all those that `clear` lets go. That
    /// is given each message with its receiver and barrier, and how long it has waited.
    ///
    /// They wait for as long as it takes, or behind a slow mate none would ever go. Their senders
    /// make no second one of a topic meanwhile.
    pub fn release(
        &mut self,
        barrier: u64,
        now: Millis,
        mut clear: impl FnMut(&Self, EdgeId, &mut Message, u64, Millis) -> Clearance,
    ) {
        let counted = self.counted.drain(..);
        self.withheld.extend(counted.map(|(to, message)| Withheld {
            to,
            message,
            barrier,
            since: now,
        }));
        for mut held in std::mem::take(&mut self.withheld) {
            let waited_ms = now - held.since;
            match clear(self, held.to, &mut held.message, held.barrier, waited_ms) {
                Clearance::Free => self.send_resting(held.to, held.message, None, now),
                Clearance::RestingOnReceiver { enclosed, ledgers } => {
                    if let Some(run) = self.peers.get(&held.to).and_then(|peer| peer.run) {
                        self.send_resting(
                            held.to,
                            held.message,
                            Some(Resting { run, enclosed, names_ledgers: true, ledgers }),
                            now,
                        );
                    }
                }
                // The client that waited for it has been answered without.
                Clearance::Held if held.message.topic().is_none() && waited_ms >= REQUEST_MS => {}
                Clearance::Dropped => {}
                Clearance::Held => self.withheld.push(held),
            }
        }
    }

    /// The edges for which totals are withheld.
    pub fn awaiting_totals(&self) -> BTreeSet<EdgeId> {
        self.withheld.iter().map(|held| held.to).collect()
    }

    /// Takes a piece, and returns the whole message if that was its last.
    pub fn on_piece(&mut self, from: EdgeId, piece: Piece, now: Millis) -> Option<Bytes> {
        let (answer, whole) = self.parcels.on_piece(from, piece);
        self.send(from, answer, now);
        whole
    }

    pub fn on_arrived(&mut self, from: EdgeId, arrived: Arrived) {
        self.parcels.on_arrived(from, arrived);
    }

    /// Stops sending the pieces of the last message of `topic` to `edge`, which has no more use for it.
    pub fn withdraw(&mut self, edge: EdgeId, topic: Topic) {
        self.parcels.withdraw(edge, topic);
    }

    /// Whether the last message of `topic` to `edge` is still withheld, or going in pieces.
    pub fn is_sending(&self, edge: EdgeId, topic: Topic) -> bool {
        let withheld = self.withheld.iter().map(|held| (&held.to, &held.message));
        let mut waiting = withheld.chain(self.counted.iter().map(|(to, message)| (to, message)));
        self.parcels.is_sending(edge, topic)
            || waiting.any(|(to, message)| *to == edge && message.topic() == Some(topic))
    }

    /// How much of a message that goes in pieces is yet to be sent.
    pub fn unsent_bytes(&self, edge: EdgeId, topic: Topic) -> usize {
        self.parcels.unsent_bytes(edge, topic)
    }

    pub fn is_receiving(&self, edge: EdgeId, topic: Topic) -> bool {
        self.parcels.is_receiving(edge, topic)
    }

    /// This edge is `delay_ms` late. That must be known before any link is judged: the hellos that it
    /// has not read would make all seem dead, and each would draw whole vectors of totals from a stand-in.
    pub fn note_delay(&mut self, delay_ms: Millis, now: Millis) {
        if delay_ms < DELAY_MAX_MS || std::mem::replace(&mut self.is_late_round, true) {
            return;
        }
        let more_ms = PATIENCE_UP_MS.min(PATIENCE_MAX_MS - self.patience_ms);
        self.patience_ms += more_ms;
        for Peer { heard_until, alive_until, needs_us_until, .. } in self.peers.values_mut() {
            for until in [heard_until, alive_until, needs_us_until] {
                if now.saturating_sub(delay_ms) < *until {
                    *until += more_ms;
                }
            }
        }
    }

    /// Begins a round. In the last, this edge was at worst `delay_ms` late with something.
    pub fn on_round(&mut self, delay_ms: Millis, now: Millis) {
        let round_trip_ms = DELAYS_PER_ROUND_TRIP * delay_ms.min(DELAY_MAX_MS);
        self.detour_ms = round_trip_ms.max(self.detour_ms / 2).max(DETOUR_MS);
        if !std::mem::take(&mut self.is_late_round) {
            self.patience_ms = self.patience_ms.saturating_sub(PATIENCE_DOWN_MS);
        }
        let healed_ms = if self.is_slow() { ROUND_MS / 2 } else { ROUND_MS };
        self.peers
            .values_mut()
            .for_each(|it| it.healing_ms = it.healing_ms.saturating_sub(healed_ms));
        for (to, question) in self.parcels.on_round() {
            self.send(to, question, now);
        }
    }

    pub fn flush(&mut self, now: Millis) -> Vec<Output> {
        // Parcels take turns at the room that batches have left, and none is left without a piece.
        let mut has_sent = true;
        while std::mem::take(&mut has_sent) {
            for (to, topic, is_idle) in self.parcels.unsent() {
                let (window, taken) = self.window_and_taken_bytes(to, now);
                if (is_idle || taken < window)
                    && let Some(piece) = self.parcels.next_piece(to, topic)
                {
                    self.send(to, piece, now);
                    has_sent = true;
                }
            }
        }
        self.pressed.clear();
        self.pressed_for_batches.clear();
        std::mem::take(&mut self.outputs)
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::{Actor, Dot, DotSet};

    use super::*;
    use crate::edge::tree::Report;

    fn topics_of_pieces(outputs: Vec<Output>) -> std::collections::BTreeSet<Topic> {
        let topic = |output| match output {
            Output::Send { message, .. } => match Envelope::decode(message).map(|it| it.envelope) {
                Ok(Envelope { message: Message::Piece(piece), .. }) => Some(piece.topic),
                _ => None,
            },
            _ => None,
        };
        outputs.into_iter().filter_map(topic).collect()
    }

    #[test]
    fn a_long_list_of_one_kind_does_not_shut_out_those_of_other_kinds() {
        let mut dots = DotSet::default();
        (0..100).for_each(|actor| _ = dots.insert(Dot { actor: Actor(actor), seq: 1 }));
        let mut links = Links::new(1, 0, 50);
        links.send(EdgeId(1), Message::Absences(Default::default(), dots.clone()), 0);
        links.send(EdgeId(1), Message::News(dots.clone()), 0);
        links.send(EdgeId(1), Message::Want(dots), 0);
        assert!(links.is_sending(EdgeId(1), Topic::News), "the lists are too short for parcels");
        assert_eq!(topics_of_pieces(links.flush(0)).len(), 3);
    }

    /// An edge sends all of these to one peer in every round, and in this order.
    #[test]
    fn long_totals_of_one_kind_or_node_do_not_shut_out_the_others() {
        let mut messages = vec![Message::Totals(Vec::new())];
        for ledger in [LedgerId(0), LedgerId(1)] {
            messages.extend([
                Message::Summary(ledger, Default::default()),
                Message::Report(Report::empty(ledger.into())),
            ]);
        }
        let (mut links, count) = (Links::new(1, 0, 1), messages.len());
        messages.into_iter().for_each(|message| links.send(EdgeId(1), message, 0));
        assert_eq!(topics_of_pieces(links.flush(0)).len(), count);
    }
}
