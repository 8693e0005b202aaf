//! The end of an edge: retired from the layout, or replaced in its seat.
//!
//! A retired edge takes nothing more, from clients or from edges, so what it holds is a fixed set.
//! Its batches go to their keepers as any carrier's do, and its edits are fetched as any edge's are.
//! Stamps that it has saved and not shown are sent to its mates.
//! It may stop once all of them, and all that its books had folded, are on two other disks. A replaced
//! edge only falls silent: its word would be taken for that of the machine that now has its seat.

use std::collections::BTreeSet;

use driftwood_lattice::Lattice;

use super::{Edge, message::Message};
use crate::{EdgeId, Millis, Storage, Testimony};

/// The keepers that have been seen to hold every edit of a retired edge.
#[derive(Default)]
pub(super) struct Recipients(BTreeSet<EdgeId>);

impl Recipients {
    /// A peer has started again, perhaps without its disk.
    pub fn on_new_session(&mut self, peer: EdgeId) {
        self.0.remove(&peer);
    }
}

impl Edge {
    /// Whether the layout has retired this edge.
    pub fn is_retired(&self) -> bool {
        self.charter().layout.is_retired(self.identity.seat)
    }

    /// Whether its disk is from before a restore of the whole cluster. Its totals would hide later
    /// counts, so it does nothing more.
    pub fn is_outlived(&self) -> bool {
        self.is_outlived
    }

    /// Whether another machine or disk has been given this edge's seat.
    pub fn is_replaced(&self) -> bool {
        self.is_outlived || self.charter().roster.tenure(self.identity.seat) != self.identity.tenure
    }

    /// For a retired edge: learns what it can from a message, and says whether to handle it too.
    pub(super) fn screen(&mut self, from: EdgeId, message: &Message) -> bool {
        let has_all_edits = match message {
            Message::Hello(hello) => hello.edits_digest == self.state.edits.digest(),
            Message::News(dots) => dots.covers(self.state.edits.seen()),
            Message::Offer(..) | Message::Edits { .. } | Message::Stamps(_) => return false,
            Message::Answer(_) | Message::Page { .. } => return false,
            _ => false,
        };
        if has_all_edits && !self.links.may_be_dead(from) && self.neighbours.members.contains(&from)
        {
            self.recipients.0.insert(from);
        }
        true
    }

    pub(super) fn recipients_needed(&self) -> usize {
        self.neighbours.mates.len().min(2)
    }

    /// Call it once a round.
    pub(super) fn hand_over_stamps(&mut self, now: Millis, disk: &mut dyn Storage) {
        if !self.is_retired() {
            return;
        }
        for &mate in &self.neighbours.mates {
            let stamps = self.state.edits.deferred.page_for(mate, self.tuning.page_bytes, disk);
            if !stamps.is_empty() {
                self.links.send(mate, Message::Stamps(stamps), now);
            }
        }
    }

    pub(super) fn testify(&self) -> Testimony {
        let has_recipients = self.recipients.0.len() >= self.recipients_needed();
        Testimony {
            edge: self.identity.seat,
            disk_incarnation: self.identity.disk_incarnation(),
            charter: self.charter().as_ref().clone(),
            is_caught_up: !self.is_catching_up(),
            may_vote: self.identity.may_vote,
            ledgers: self.state.ledgers.copies(),
            has_handed_over: self.is_retired()
                && has_recipients
                && self.state.edits.deferred.is_empty()
                && self.state.unjudged.is_empty()
                && self.state.ledgers.has_handed_over(),
        }
    }
}
