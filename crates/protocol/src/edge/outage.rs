//! What an edge learns while its disk takes no writes: only how far the others have come.
//!
//! It may merge nothing, since reads show only what is on disk, and may say nothing that rests on
//! its state. But each hello gives its sender's progress, and progress only grows. So a peer that
//! has come further has something that this edge lacks.
//!
//! The one exception is the rules, since it must not serve those whom the others refuse. Its shell
//! fetches them, and [hands them over](Edge::recall_rules).

use std::collections::BTreeMap;

use super::{
    Edge, Io, Millis, Output, State,
    clients::Freshness,
    message::{Hello, Message},
    tuning::{POLL_MS, ROUND_MS},
};
use crate::{EdgeId, Storage};

/// After this long without a hello, an edge stops refusing reads for a peer that is ahead. It is
/// shorter than the silence that ends a link, since to wait that out is to refuse for want of a network.
const SILENT_MS: Millis = 2 * ROUND_MS;

/// How much an edge has merged.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    /// The number of its dots.
    pub edits: u64,
    /// The sum of its totals.
    pub totals: u128,
    /// The charter's. The sum falls when days close, so sums of different dates cannot be compared.
    pub date: Option<driftwood_flow::Date>,
}

impl Progress {
    pub fn of(state: &State) -> Self {
        Self {
            edits: state.edits.seen().len(),
            totals: state.tree.sum(),
            date: state.amendments.charter.date,
        }
    }

    pub fn has_reached(self, other: Self) -> bool {
        self.edits >= other.edits && (self.date, self.totals) >= (other.date, other.totals)
    }
}

/// What an edge has learned since its disk failed. It outlives a core that is opened again.
#[derive(Clone, Default)]
pub struct Outage {
    is_on: bool,
    /// The peers that are known to have more than this edge, and how much.
    ahead: BTreeMap<EdgeId, Progress>,
    /// When the last hello came of each peer that is ahead.
    heard_at: BTreeMap<EdgeId, Millis>,
    /// What each peer's first hello in this outage said.
    first: BTreeMap<EdgeId, Progress>,
    /// The digest of each peer's charter, if that may have rules which this edge lacks.
    charters: BTreeMap<EdgeId, u64>,
    /// It reads by a SQL file that is not on its disk.
    has_unsaved_file: bool,
}

impl Outage {
    pub(super) fn is_on(&self) -> bool {
        self.is_on
    }

    pub(super) fn note_new_file(&mut self) {
        self.has_unsaved_file = self.is_on;
    }
}

impl Edge {
    /// Tells it that its writes are only held in memory, until [`Self::end_outage`]. Its shell must
    /// give it no write meanwhile. `so_far` is the [outage](Self::outage) of the core before it.
    pub fn begin_outage(&mut self, so_far: Outage) {
        self.outage = Outage { is_on: true, ..so_far };
    }

    /// Tells it that all its writes are on disk, and that the disk takes more.
    pub fn end_outage(&mut self) {
        self.outage.is_on = false;
        self.outage.has_unsaved_file = false;
        self.outage.first.clear();
    }

    /// What it has learned since its disk failed.
    pub fn outage(&self) -> &Outage {
        &self.outage
    }

    /// The peers whose hellos since the last call have named charters that it cannot fetch by itself,
    /// with their digests.
    pub fn take_unknown_charters(&mut self) -> BTreeMap<EdgeId, u64> {
        std::mem::take(&mut self.outage.charters)
    }

    /// Whether it knows that it lacks something that the others took while its disk had failed.
    pub fn is_behind(&self) -> bool {
        !self.outage.ahead.is_empty() || self.outage.has_unsaved_file
    }

    /// Does no work of its own, which could raise a total that is not on disk. It only answers
    /// those who wait for a read token, and asks its mates for hellos.
    pub(super) fn flush_in_outage(&mut self, now: Millis, disk: &mut dyn Storage) -> Vec<Output> {
        let freshness = Freshness {
            hears_no_member: false,
            is_cut_off: true,
            is_behind: self.is_behind(),
            expects_evidence: false,
            may_be_stale: true,
        };
        let Self { identity, catch_up, state, clients, links, counts, .. } = self;
        let io = &mut Io { now, disk, links, counts };
        let replies = clients.answer(freshness, identity, catch_up, state, io);
        // Anything else that it has to say may rest on writes that are only held.
        io.links.flush(now);
        if self.hello_at <= now {
            self.hello_at = now + ROUND_MS;
            self.neighbours.mates.iter().for_each(|&mate| io.send(mate, Message::WantHello));
        }
        self.next_timer = if self.clients.has_deadlines() { now + POLL_MS } else { self.hello_at };
        // A midnight changes views without a write.
        let changes = Some(self.state.edits.latest.step().changes).filter(|it| !it.is_empty());
        self.links
            .flush(now)
            .into_iter()
            .chain(changes.map(Output::Changed))
            .chain(replies)
            .collect()
    }

    pub(super) fn progress(&self) -> Progress {
        Progress::of(&self.state)
    }

    pub(super) fn note_progress(&mut self, peer: EdgeId, hello: &Hello, now: Millis) {
        let theirs = hello.progress;
        if !self.outage.is_on {
            // A peer that has since lost its disk can no longer give what it had.
            if let Some(due) = self.outage.ahead.get_mut(&peer) {
                if due.date != theirs.date {
                    (due.date, due.totals) = (theirs.date, theirs.totals);
                }
                (due.edits, due.totals) =
                    (due.edits.min(theirs.edits), due.totals.min(theirs.totals));
                // Nor can one that does not hear this edge be asked for it.
                if hello.hears_you {
                    self.outage.heard_at.insert(peer, now);
                }
            }
            return;
        }
        self.outage.heard_at.insert(peer, now);
        if !self.state.amendments.covers(hello.charter_digest) {
            self.outage.charters.insert(peer, hello.charter_digest);
        }
        // What this edge has and the peer lacks would hide as much of what the peer has. So its
        // lone edits are not counted, and a peer that moves on without reaching it is ahead too.
        let first = *self.outage.first.entry(peer).or_insert(theirs);
        let edits = self.state.edits.safe.catalog().seen().len().min(first.edits);
        let totals = self.state.tree.sum();
        let has_same_edits = hello.edits_digest == self.state.edits.digest();
        if theirs.date > self.charter().date {
            self.outage.ahead.insert(peer, theirs);
        } else if has_same_edits && theirs.totals == totals {
            self.outage.ahead.remove(&peer);
        } else if !has_same_edits && theirs.edits > edits
            || theirs.totals != totals && theirs.totals > totals.min(first.totals)
        {
            self.outage.ahead.insert(peer, theirs);
        }
    }

    /// After an outage, forgets the peers that it has caught up with, or cannot reach.
    pub(super) fn mind_outage(&mut self, now: Millis) {
        if !self.is_behind() {
            return;
        }
        let mine = self.progress();
        self.outage.ahead.retain(|&peer, due| {
            let is_short = !mine.has_reached(*due);
            let is_heard = self.outage.heard_at.get(&peer).is_some_and(|at| now < at + SILENT_MS);
            is_short && is_heard
        });
        if !self.is_behind() {
            self.state.views.refresh();
        }
    }
}
