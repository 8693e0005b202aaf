//! One client's batch, from its arrival until there is something to tell the client.

use super::calls::{self, Taken, TakenRows};
use crate::{
    EdgeId, Mark, Millis, Receipt, Run, Standing, Updates,
    batch::{Batch, BatchId},
    edge::{
        Io, State,
        durability::{is_awaited, would_recover},
        ledger::{Answers, Ledgers},
        links::Written,
        message::Message,
        tree::{Entries, Node},
        tuning::DETOUR_MS,
    },
    ranges::Runs,
};

pub(super) struct Delivery {
    pub id: BatchId,
    reflection: Reflection,
    forked: bool,
    /// Whether its ledger was sealed when it came.
    was_sealed: bool,
    /// If so, the updates that the seal alone would put in doubt.
    under_seal: Runs,
    /// Those that the keeper which has answered has in doubt.
    in_doubt: Runs,
    /// For another ledger's batch: this edge's totals reflect it only once a keeper has answered.
    inquiry: Option<Inquiry>,
    /// A device's batch for another ledger, until it is known whether some of its calls must show without a keeper.
    unshown: Option<(Batch, Updates)>,
    rows: Option<TakenRows>,
    answer: Option<Standing>,
    /// The totals that came with it.
    totals: Option<KeepersTotals>,
    /// The last mark that a mate has given, of those above this keeper's.
    further: Option<Mark>,
    /// As of the last poll: whether this edge [would recover](would_recover) it.
    is_confirmed: bool,
    /// When to seek a confirmation next, and how often it has.
    seek_at: Millis,
    seeks: usize,
}

/// A keeper outside this edge's quorum makes a batch safe only once a member has stored these.
struct KeepersTotals {
    node: Node,
    entries: Entries,
    /// When to send them to a member next, and how many have been tried.
    send_at: Millis,
    tries: usize,
}

struct Inquiry {
    batch: Batch,
    /// Last first.
    untried: Vec<EdgeId>,
    asked: Option<Asked>,
}

#[derive(Clone, Copy)]
struct Asked {
    keeper: EdgeId,
    at: Millis,
    until: Millis,
}

/// What must reflect a batch by the time its client is answered.
#[derive(Clone, Copy)]
pub(super) enum Reflection {
    /// Every count that it changes.
    Counts,
    /// The same, but only once it is safe.
    SafeCounts,
    /// Only the relations that are published to devices. The client has no other batch under way.
    Published,
}

/// How far a batch has come towards the counts that devices are sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Visibility {
    /// No keeper has answered for it.
    Uncounted,
    /// It is counted, but only this disk has it.
    Withheld,
    Shown,
}

impl Delivery {
    pub fn start(
        mut batch: Batch,
        updates: &Updates,
        reflection: Reflection,
        state: &mut State,
        io: &mut Io,
    ) -> Self {
        let id = batch.id;
        let Taken { is_forked: forked, rows } = calls::take(&mut batch, updates, state, io);
        let State { edits, ledgers, tree, .. } = state;
        match reflection {
            Reflection::Counts => drop(ledgers.reflect(id, updates, tree)),
            Reflection::SafeCounts => ledgers.reflect_when_safe(id, updates, tree),
            Reflection::Published => ledgers.reflect_beyond(id, updates, &edits.safe, tree),
        }
        let inquiry = (!state.ledgers.speaks_for(id.ledger)).then(|| {
            let untried = state.ledgers.keepers_to_try(id.ledger, io).into_iter().rev().collect();
            Inquiry { batch, untried, asked: None }
        });
        let needs_no_keeper = |batch: &&Batch| {
            batch.id.digest.is_some() && state.tree.cells.has_levels(updates.cells())
                || calls::has_device_rows(id, updates, &state.edits.vocabulary)
        };
        let unshown = inquiry.as_ref().map(|it| &it.batch).filter(needs_no_keeper);
        let unshown = unshown.map(|batch| (batch.clone(), updates.clone()));
        let was_sealed = state.ledgers.is_sealed(id.ledger);
        let under_seal = state.ledgers.runs_under_seal(id, updates, &mut state.tree.cells);
        // A new batch is on its way to the keepers, whose answers confirm it.
        let is_new = state.ledgers.is_lone(id);
        let (seek_at, seeks) = if is_new { (io.now + DETOUR_MS, 1) } else { (io.now, 0) };
        let (answer, further, is_confirmed) = Default::default();
        Self {
            id,
            reflection,
            forked,
            was_sealed,
            under_seal,
            in_doubt: Runs::default(),
            inquiry,
            unshown,
            rows,
            answer,
            totals: None,
            further,
            is_confirmed,
            seek_at,
            seeks,
        }
    }

    /// Takes its keeper's answer if that is among `answers`, or else tries the next keeper in time.
    pub fn poll(&mut self, answers: &Answers, state: &mut State, io: &mut Io) {
        self.is_confirmed = would_recover(Written::Batch(self.id), state, io.links);
        if let Some((_, node, entries)) = answers.totals.iter().find(|it| it.0 == self.id) {
            let (node, entries) = (*node, entries.clone());
            match self.reflection {
                Reflection::Published => {
                    state.tree.merge_beyond_headroom(node, &entries, state.edits.safe.replica())
                }
                Reflection::Counts | Reflection::SafeCounts => state.tree.merge_kept(),
            }
            self.totals.get_or_insert(KeepersTotals { node, entries, send_at: io.now, tries: 0 });
        }
        if let Some(totals) = self.totals.as_mut().filter(|_| !self.is_confirmed) {
            totals.send_if_due(self.id, state, io);
        }
        let State { ledgers, quorum, .. } = state;
        if !self.is_confirmed && self.seek_at <= io.now && !ledgers.is_lone(self.id) {
            ledgers.seek_confirmation(self.id, self.seeks, |edge| quorum.counts_on(edge), io);
            (self.seek_at, self.seeks) = (io.now + DETOUR_MS, self.seeks + 1);
        }
        let further = answers.further.iter().find(|(id, _)| *id == self.id);
        self.further = further.map(|&(_, mark)| mark).or(self.further);
        if self.inquiry.is_none() {
            return;
        }
        if let Some(&(_, standing)) = answers.standings.iter().find(|(id, _)| *id == self.id) {
            self.answer = Some(standing);
            let in_doubt = answers.in_doubt.iter().find(|(id, _)| *id == self.id);
            self.in_doubt = in_doubt.map(|(_, runs)| runs.clone()).unwrap_or_default();
            self.inquiry = None;
        } else if let Some(inquiry) = &mut self.inquiry
            && (inquiry.asked)
                .is_none_or(|it| it.until <= io.now || io.links.has_broken_since(it.keeper, it.at))
        {
            inquiry.asked.inspect(|it| io.links.suspect(it.keeper, io.now));
            match inquiry.untried.pop() {
                Some(keeper) => {
                    // Those that have been silent come last, and share one wait. Otherwise each
                    // request in a partition would wait for all three in turn.
                    let shares_wait =
                        io.links.is_suspect(keeper, io.now) && !inquiry.untried.is_empty();
                    let until = io.now + if shares_wait { 0 } else { DETOUR_MS };
                    inquiry.asked = Some(Asked { keeper, at: io.now, until });
                    if !io.links.is_clogged(keeper, io.now) {
                        ledgers.inquire(keeper, inquiry.batch.clone());
                    }
                }
                None => self.inquiry = None,
            }
        }
    }

    /// Whether this edge's totals reflect the batch, or cannot be made to.
    pub fn is_reflected(&self) -> bool {
        self.inquiry.is_none()
    }

    /// Whether nothing is left to wait for but a confirmation.
    pub fn awaits_only_confirmation(&self) -> bool {
        self.is_reflected() && !self.is_confirmed
    }

    /// Whether it is for a ledger of which no keeper has answered.
    pub fn is_unanswered(&self, ledgers: &Ledgers) -> bool {
        !ledgers.speaks_for(self.id.ledger) && self.answer.is_none()
    }

    /// Once no keeper has answered in time, or the client `gives_up`, shows the calls that need none.
    pub fn show_unanswered(&mut self, gives_up: bool, state: &mut State, io: &mut Io) {
        let (ledgers, is_due) = (&state.ledgers, gives_up || self.is_reflected());
        if let Some((batch, updates)) = self.unshown.take_if(|_| is_due)
            && self.is_unanswered(ledgers)
            && ledgers.can_count(self.id.ledger)
            && !ledgers.is_sealed(self.id.ledger)
            && let Some(dots) = calls::show_unanswered(&batch, &updates, state, io)
        {
            self.rows = Some(TakenRows::Shown(dots));
        }
    }

    /// Whether only a keeper can show some of its rows.
    pub fn has_rows_for_keepers(&self) -> bool {
        matches!(self.rows, Some(TakenRows::LeftToKeepers(_)))
    }

    /// Whether devices are sent the rows that it has brought.
    pub fn are_rows_published(&self, state: &State) -> bool {
        self.rows.as_ref().is_none_or(|rows| rows.are_published(&state.edits))
    }

    /// Whether the counts that devices are sent have this batch.
    pub fn visibility(&self, ledgers: &Ledgers) -> Visibility {
        let is_counted = match ledgers.speaks_for(self.id.ledger) {
            true => !ledgers.may_have_lost_past(self.id.ledger),
            false => self.answer.is_some() && ledgers.can_count(self.id.ledger),
        };
        match is_counted {
            true if ledgers.withholds(self.id) => Visibility::Withheld,
            true => Visibility::Shown,
            false => Visibility::Uncounted,
        }
    }

    /// Whether it is safe, and devices are sent all that it has added here.
    pub fn is_published(&self, ledgers: &Ledgers) -> bool {
        // This is asked in every turn, and a receipt takes several lookups.
        if !self.is_confirmed {
            return false;
        }
        self.is_reflected() && self.receipt(ledgers).safe && !ledgers.withholds(self.id)
    }

    /// Whether it has given its writer a further span at a keeper, or no keeper is known.
    pub fn is_apart(&self, ledgers: &Ledgers) -> bool {
        let applied = self.receipt(ledgers).standing.map(|it| it.applied.run());
        applied.is_some_and(|it| 0 < it.after && it.after == self.id.after)
            || !ledgers.exists(self.id.ledger)
    }

    /// The updates that a sealed ledger has in doubt.
    pub fn in_doubt(&self, ledgers: &Ledgers) -> Runs {
        match ledgers.speaks_for(self.id.ledger) {
            true => ledgers.runs_in_doubt(self.id, &self.under_seal),
            false => self.in_doubt.clone(),
        }
    }

    /// Whether it is safe, and none of it is in doubt.
    pub fn is_safe_alone(&self, ledgers: &Ledgers) -> bool {
        let Receipt { safe, standing, .. } = self.receipt(ledgers);
        // A device is told that such updates are in doubt. For other clients there is only "saved".
        safe && standing.is_none_or(|it| it.skipped <= self.id.after)
    }

    /// The receipt for a device.
    ///
    /// A batch is not called safe while a lone one has brought some of its updates first: other devices
    /// are not sent those counts, and may be told that they are current.
    pub fn device_receipt(&self, ledgers: &Ledgers) -> Receipt {
        let receipt = self.receipt(ledgers);
        Receipt { safe: receipt.safe && !ledgers.withholds(self.id), ..receipt }
    }

    pub fn receipt(&self, ledgers: &Ledgers) -> Receipt {
        if self.was_sealed != ledgers.is_sealed(self.id.ledger) {
            // A keeper's answer from before the seal would pass for one from after it.
            return Receipt::default();
        }
        let own = ledgers.standing(self.id, self.forked);
        let standing = own.filter(|_| ledgers.speaks_for(self.id.ledger)).or(self.answer);
        // Only a keeper can tell whether a sealed ledger has skipped some of it.
        let is_judged = standing.is_some() || !self.was_sealed;
        let safe = self.is_confirmed && ledgers.can_count(self.id.ledger) && is_judged;
        // A device takes what is folded for safe.
        let folded_max = if safe { u64::MAX } else { self.id.after };
        let standing = standing.map(|it| Standing {
            folded: it.folded.within(Run { after: 0, last: folded_max }),
            ..it
        });
        let is_destroyed = ledgers.is_destroyed(self.id.ledger);
        Receipt { safe, standing, further: self.further, is_destroyed }
    }
}

impl KeepersTotals {
    fn send_if_due(&mut self, id: BatchId, state: &mut State, io: &mut Io) {
        if io.now < self.send_at {
            return;
        }
        let shape = &state.tree.shape;
        // At a keeper, totals that came ahead of their batch would hide other adds.
        let is_fit = |&edge: &EdgeId| {
            is_awaited(edge, state, io.links)
                && shape.holds(edge, self.node)
                && !state.ledgers.is_keeper(edge, id.ledger)
                && !io.links.is_clogged(edge, io.now)
        };
        let mut members = Vec::from_iter(io.links.alive(io.now).filter(is_fit));
        // Best is a mate that sees the ledger as this edge does.
        members.sort_by_key(|&edge| {
            (shape.nearest(edge, id.ledger) != self.node, !state.quorum.has_mate(edge))
        });
        if let Some(&member) = members.iter().cycle().nth(self.tries) {
            io.note("totals_sent_to_member");
            let message = Message::KeepTotals(id, self.node, self.entries.clone());
            // As a rule they passed the barrier at the keeper, and need not wait for this edge's own ledgers.
            match state.ledgers.has_heard_exposed(id.ledger) {
                true => io.links.send_totals(member, message),
                false => io.send(member, message),
            }
            (self.send_at, self.tries) = (io.now + DETOUR_MS, self.tries + 1);
        }
    }
}
