//! Whether this edge may call a page or a list *current*.
//!
//! For each [`Source`] of writes the edge has a *watermark*: a time such that it shows all that the source had
//! then. It is current if none is five seconds old. Its reports are dated by the same watermarks, so the rule
//! holds along the whole way of a write.
//!
//! A watermark moves when writes have come, and never with the clock alone. The one exception is an edge that
//! this one has found silent, while it was itself running on time. That is across a partition, and owes nothing.
//!
//! A safe write is on two disks, so one slow edge need delay none. A [straggler](super::links::Straggling) answers
//! only for the safe writes that no prompt edge has, and reports do not wait for a mate that has [stalled](Edge::has_stalled).
//! In both cases the write's other holder owes it: a mate by its hellos, and a carrier until two keepers have it.
//!
//! Invariant: without evidence the answer is no. Evidence ages, so time can end "current", and never brings it back.

mod evidence;
mod staleness;

pub(super) use evidence::{Currency, Lead, Merger};
pub use staleness::Staleness;

use driftwood_wire::edge::Feature;

use super::{
    Edge,
    links::LATE_EVIDENCE_MS,
    tuning::{AGE_MAX_MS, ROUND_MS},
};
use crate::{EdgeId, LedgerId, Millis};

/// A linked edge that has sent nothing for so long has missed a hello.
const STALL_MS: Millis = ROUND_MS + 200;

/// Where writes come from, beside the sibling subtrees, whose watermarks are their [ages](super::tree).
#[derive(Clone, Copy)]
enum Source {
    /// The edits of a mate or a guest, and its batches of this edge's ledgers. Its hellos give the watermark.
    Mate(EdgeId),
    /// The edits of any other linked edge. Its counts are in some subtree's reports.
    Peer(EdgeId),
    /// What a mate has counted, while this edge's book has yet to cover it. Hellos do not speak of folded batches.
    Book(EdgeId),
    /// The batches that this edge, a mate or a guest carries, until their keepers' totals have had time to spread.
    Carrier(EdgeId),
}

impl Edge {
    /// Whether it can tell that it shows every write that is five seconds old, but for those across a partition.
    pub fn is_current(&self, now: Millis) -> bool {
        self.staleness(now).is_none()
    }

    /// Why it is not current. Of several reasons it gives the nearest to home.
    pub fn staleness(&self, now: Millis) -> Option<Staleness> {
        let Self { currency, links, reports, state, .. } = self;
        let is_linked = links.alive(now).next().is_some();
        let others = [
            (self.outage.is_on(), "its disk has failed"),
            (self.is_retired() || self.is_replaced(), "it has left the cluster"),
            (self.charter().restores.is_disputed(), "it has met a rival restore"),
            (state.ledgers.awaits_a_past(), "only a silent mate may have its ledger's past"),
            (reports.awaits_own_totals(), "other edges may have higher totals of its ledger"),
            (self.is_cut_from_its_mates(now), "other edges reach its mates, and it reaches none"),
            (state.edits.withholds_safe_edits(), "it withholds edits that may be safe"),
            // It is then its own messages that are held up.
            (!is_linked && currency.is_unheard(links, now), "it hears others, and none hears it"),
        ];
        if let Some((_, why)) = others.into_iter().find(|it| it.0) {
            return Some(Staleness::Other(why));
        }
        if self.lag.is_behind(now) {
            return Some(Staleness::Behind);
        }
        let age_ms = |as_of: Option<Millis>| as_of.map(|at| now.saturating_sub(at));
        if let Some((source, as_of)) = self.watermarks().find(|it| !is_recent(it.1, now)) {
            return Some(match source {
                Source::Mate(peer) | Source::Peer(peer) | Source::Book(peer) => {
                    Staleness::Peer { peer, age_ms: age_ms(as_of) }
                }
                Source::Carrier(carrier) => Staleness::Carried { carrier, age_ms: age_ms(as_of) },
            });
        }
        let (node, contact, as_of) = reports.ages.too_old(now).filter(|_| is_linked)?;
        let mut ledgers = state.tree.shape.ledgers_under(node);
        let first = ledgers.next().unwrap_or(LedgerId(0));
        let ledgers = [first, ledgers.last().unwrap_or(first)];
        Some(Staleness::Totals { ledgers, contact, age_ms: age_ms(as_of) })
    }

    /// The time that none of its reports may be newer than.
    pub(super) fn vouches_until(&self, now: Millis) -> Option<Millis> {
        let passed_on = self.watermarks().filter_map(|(source, as_of)| match source {
            // A silence is dated by the last round, which would age a report at a deadline.
            Source::Mate(it) | Source::Book(it) if self.currency.silent_at(it).is_some() => None,
            Source::Mate(it) | Source::Carrier(it) if self.has_stalled(it, now) => {
                as_of.max(now.checked_sub(STALL_MS))
            }
            // Each level of the tree would otherwise add a hello's age to that of the report.
            Source::Peer(_) => as_of.filter(|_| !is_recent(as_of, now)),
            _ => Some(as_of.unwrap_or(0)),
        });
        passed_on.chain(self.lag.late_since(now)).min()
    }

    /// Whether a mate has stopped speaking while it owed nothing, and the others go on.
    fn has_stalled(&self, mate: EdgeId, now: Millis) -> bool {
        let Self { currency, links, neighbours, .. } = self;
        let quiet_ms = |edge| links.heard_ago_ms(edge, now);
        let mut others = neighbours.mates.iter().filter(|&&it| it != mate);
        quiet_ms(mate) >= STALL_MS
            && neighbours.mates.contains(&mate)
            && neighbours.mates.len() > 1
            && links.has_feature(mate, Feature::SoleCopies)
            && currency.unburdened_at(mate).is_some_and(|at| now <= at + STALL_MS + quiet_ms(mate))
            && others.all(|&it| links.is_prompt(it, now) && quiet_ms(it) < STALL_MS)
    }

    /// Each source with its watermark, which is `None` without any evidence.
    fn watermarks(&self) -> impl Iterator<Item = (Source, Option<Millis>)> {
        let Self { currency, neighbours, state, .. } = self;
        // These links are the other edge's to keep up.
        let is_speaking = |it: &&EdgeId| currency.is_speaking(**it);
        let guests = neighbours.guests.iter().chain(&neighbours.departed).filter(is_speaking);
        let ledgerless = neighbours.ledgerless.iter().filter(is_speaking);
        let mates = neighbours.mates.iter().chain(guests).copied();
        let contacts = neighbours.siblings.iter().filter_map(|sibling| sibling.contact);
        let peers = neighbours
            .members
            .difference(&neighbours.mates)
            .chain(ledgerless)
            .copied()
            .chain(contacts);
        let heard = (mates.clone().map(|it| (Source::Mate(it), currency.as_of(it))))
            .chain(peers.map(|it| (Source::Peer(it), currency.as_of(it))));
        let books = self.uncovered_mates().map(|it| (Source::Book(it), currency.silent_at(it)));
        let carriers = (mates.map(|it| (it, currency.carried_since(it))))
            .chain([(neighbours.me, state.ledgers.carried_since())])
            .filter(|(_, since)| since.is_some());
        heard.chain(books).chain(carriers.map(|(it, since)| (Source::Carrier(it), since)))
    }

    /// The mates that may show counts of a shared ledger which this edge's book does not.
    fn uncovered_mates(&self) -> impl Iterator<Item = EdgeId> {
        self.state.ledgers.uncovered_mates(|mate| self.currency.is_caught_up(mate))
    }

    /// Whether it has found both mates of a ledger silent, though a linked edge hears one. That is no partition.
    fn is_cut_from_its_mates(&self, now: Millis) -> bool {
        let Self { currency, links, silences, .. } = self;
        let is_heard = |&mate: &EdgeId| links.alive(now).any(|it| silences.is_heard_by(it, mate));
        self.state.ledgers.mates_by_book().any(|mates| {
            mates.iter().all(|&it| currency.silent_at(it).is_some()) && mates.iter().any(is_heard)
        })
    }

    /// Whether its watchers would do better at one of its mates, however prompt it is.
    pub(super) fn lacks_mates_counts(&self, now: Millis) -> bool {
        self.uncovered_mates().any(|mate| self.links.is_alive(mate, now))
            // In a split it seems so too, until linked edges have heard of the silences.
            || self.is_cut_from_its_mates(now)
                && self.neighbours.mates.iter().any(|&mate| self.currency.is_long_silent(mate))
    }

    /// Whether [`Self::vouches_until`] rests on what each mate has said, and on no mate's silence.
    pub(super) fn excuses_no_mate(&self, now: Millis) -> bool {
        let is_heard = |&it| self.links.is_alive(it, now) && self.currency.silent_at(it).is_none();
        self.neighbours.mates.iter().all(is_heard)
    }

    /// Whether it is a straggler that has fallen behind its peers. Its shell should then take few syncs: it has no
    /// current list for them, and no edge in the cluster is current while their writes wait here.
    pub fn is_swamped(&self, now: Millis) -> bool {
        let is_late = |(source, as_of): (Source, Option<Millis>)| match source {
            Source::Mate(_) => as_of.is_none_or(|at| at + LATE_EVIDENCE_MS <= now),
            Source::Peer(_) => as_of.is_some() && !is_recent(as_of, now),
            Source::Book(_) | Source::Carrier(_) => false,
        };
        self.links.straggling.is_on() && self.links.is_slow() && self.watermarks().any(is_late)
    }

    /// The age of its best evidence about a mate. If even that is old, the delay is probably its own.
    pub(super) fn mates_age_ms(&self, now: Millis) -> Millis {
        let Self { currency, neighbours, links, .. } = self;
        let is_settled = |&mate: &EdgeId| links.is_alive(mate, now) && !links.is_healing(mate, now);
        let mates = neighbours.mates.iter().copied().filter(is_settled);
        mates.filter_map(|it| currency.as_of(it)).max().map_or(0, |at| now.saturating_sub(at))
    }
}

/// Whether a watermark is recent enough for "current".
pub(super) fn is_recent(at: Option<Millis>, now: Millis) -> bool {
    at.is_some_and(|at| now <= at + AGE_MAX_MS)
}
