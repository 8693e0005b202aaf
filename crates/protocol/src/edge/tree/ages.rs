//! How old an edge's totals may be.
//!
//! Each report says how old the oldest part of its node's totals is, and comes every round or wave, even if it
//! is empty. So a starved edge or a broken link anywhere on the way shows at every edge beyond it.
//! The time is given on the watcher's clock, counted on from its last hello, so delays on the way
//! make totals seem older, and never newer.
//!
//! A subtree of which no edge answers is given up once the search for another contact has had its
//! turn. It is then across a partition, as far as anyone can tell, and is excused.
//!
//! A report that rests on no excuse is *complete*. It needs no second contact, whatever hellos still say of a split.
//!
//! Invariant: an excuse is no evidence. It ends when the subtree answers, and no mate is told it as that subtree's age.
//!
//! Invariant: an age decides only whether a list is called current, and never whether it is sent.

use std::collections::BTreeMap;

use super::{Node, Report, Shape};
use crate::{
    EdgeId, Millis,
    edge::{
        currency::is_recent,
        links::{Neighbours, Sibling},
    },
};

#[derive(Default)]
pub(in crate::edge) struct Ages {
    siblings: BTreeMap<Node, Subtree>,
    round_at: Millis,
    /// The oldest of this edge's own [watermarks](crate::edge::currency).
    vouches_until: Option<Millis>,
    excuses_no_mate: bool,
}

#[derive(Default)]
struct Subtree {
    contact: Option<EdgeId>,
    is_given_up: bool,
    are_detours_put_off: bool,
    /// This edge has been sent the totals as they were then.
    reported: Option<Millis>,
    /// The same from an edge that the contact does not hear, and so does not speak for.
    second: Option<(EdgeId, Option<Millis>)>,
    /// The same from a complete report, which speaks for every keeper.
    complete: Option<Millis>,
    /// As of the last round, which merged those reports and this edge's own counts.
    as_of: Option<Millis>,
    /// A complete report vouches for `as_of`.
    is_complete: bool,
    /// Of the edge that is the contact, since it became that.
    last_report: Option<Vouching>,
}

/// What a contact's last report was.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::edge) enum Vouching {
    Complete,
    WithExcuses,
}

impl Ages {
    /// A report has come that leaves no gap. It is as of 0 if its sender cannot tell.
    pub fn on_report(&mut self, from: EdgeId, report: &Report, now: Millis) {
        let &Report { node, as_of, is_complete, .. } = report;
        let Some(subtree) = self.siblings.get_mut(&node) else { return };
        if subtree.contact == Some(from) {
            subtree.last_report =
                Some(if is_complete { Vouching::Complete } else { Vouching::WithExcuses });
        }
        if as_of == 0 {
            return;
        }
        subtree.complete = is_complete.then_some(as_of.min(now)).max(subtree.complete);
        // A mate speaks for the subtree only while this edge searches for a contact.
        let is_speaker = subtree.contact.map_or(!subtree.is_given_up, |it| it == from);
        let at = match &mut subtree.second {
            Some((second, at)) if *second == from => at,
            _ if is_speaker => &mut subtree.reported,
            _ => return,
        };
        *at = Some(as_of.min(now)).max(*at);
    }

    pub fn on_round(&mut self, neighbours: &Neighbours, now: Millis) {
        self.on_merged(neighbours, now);
        self.round_at = now;
    }

    /// The reports that have come are merged, but perhaps not this edge's own latest counts.
    pub fn on_merged(&mut self, neighbours: &Neighbours, now: Millis) {
        for sibling in &neighbours.siblings {
            let subtree = self.siblings.entry(sibling.node).or_default();
            subtree.is_given_up = neighbours.has_given_up(sibling);
            subtree.are_detours_put_off = sibling.are_detours_put_off;
            subtree.as_of = subtree.once_merged(now);
            subtree.is_complete = subtree.as_of == subtree.complete && !subtree.is_given_up;
        }
    }

    /// Must come in each turn.
    pub fn poll(
        &mut self,
        vouches_until: Option<Millis>,
        excuses_no_mate: bool,
        neighbours: &Neighbours,
    ) {
        (self.vouches_until, self.excuses_no_mate) = (vouches_until, excuses_no_mate);
        for sibling in &neighbours.siblings {
            let subtree = self.siblings.entry(sibling.node).or_default();
            if std::mem::replace(&mut subtree.contact, sibling.contact) != sibling.contact {
                subtree.last_report = None;
            }
            if subtree.is_given_up && sibling.contact.is_some() {
                (subtree.is_given_up, subtree.as_of) = (false, None);
            }
            let second = sibling.second_contact.filter(|&it| Some(it) != sibling.contact);
            let since = subtree.second.map_or(subtree.reported, |(_, at)| at);
            subtree.second = second.map(|edge| (edge, since));
        }
    }

    /// The age of the totals at a node that this edge holds.
    pub fn age_ms(&self, node: Node, shape: &Shape, now: Millis) -> Millis {
        if self.siblings.get(&node).is_some_and(|it| it.is_given_up) {
            return Millis::MAX;
        }
        let heard = self.under(node, shape).map(|it| it.as_of);
        let oldest =
            heard.chain(self.vouches_until.map(Some)).fold(Some(self.round_at), Option::min);
        oldest.map_or(Millis::MAX, |at| now.saturating_sub(at))
    }

    /// As of when a node's totals would be, if the reports in hand were merged and all counts shown.
    pub fn as_of_once_merged(&self, node: Node, shape: &Shape, now: Millis) -> Option<Millis> {
        let heard = self.under(node, shape).map(|it| it.once_merged(now));
        heard.chain(self.vouches_until.map(Some)).fold(Some(now), Option::min)
    }

    /// Whether that age holds for every keeper under the node.
    pub fn is_complete(&self, node: Node, shape: &Shape) -> bool {
        self.excuses_no_mate && self.under(node, shape).all(|it| it.is_complete)
    }

    fn under(&self, node: Node, shape: &Shape) -> impl Iterator<Item = &Subtree> {
        let is_under = move |below: Node| shape.above(below).any(|it| it == node);
        self.siblings.iter().filter(move |&(&it, _)| is_under(it)).map(|(_, it)| it)
    }

    /// `None` until the sibling's present contact has reported.
    pub fn last_report(&self, sibling: &Sibling) -> Option<Vouching> {
        self.siblings.get(&sibling.node).filter(|it| it.contact == sibling.contact)?.last_report
    }

    /// Whether some total is too old, and none would be with the reports that have come since the last merge.
    pub fn needs_merge(&self, now: Millis) -> bool {
        self.too_old(now).is_some()
            && self.siblings.values().all(|it| is_recent(it.once_merged(now), now))
    }

    /// A sibling whose totals may be too old for a current list, with its contact, and as of when they are.
    pub fn too_old(&self, now: Millis) -> Option<(Node, Option<EdgeId>, Option<Millis>)> {
        let (&node, subtree) = self.siblings.iter().find(|(_, it)| !is_recent(it.as_of, now))?;
        Some((node, subtree.contact, subtree.as_of))
    }
}

impl Subtree {
    /// What `as_of` becomes when the reports that have come are merged.
    fn once_merged(&self, now: Millis) -> Option<Millis> {
        let with_excuses = match self.second {
            _ if self.is_given_up => Some(now),
            _ if self.are_detours_put_off => self.as_of,
            Some((_, second)) => second.min(self.reported),
            None => self.reported,
        };
        with_excuses.max(self.complete)
    }
}
