//! The carried batches that no total counts yet, and since when this edge could have delivered them.
//!
//! They are in no keeper's evidence, so their carrier's own watermark waits for them. A batch that is
//! delivered late still has the whole tree to climb, so the watermark stays put for as long as that may take.
//!
//! Mates do not wait for a keeper that is slow or has stalled. So a batch that only such a keeper has is not delivered yet.
//! One late batch takes "current" from every edge, so none waits in the queue of a single keeper.
//!
//! Invariant: only the silence of its keepers excuses a batch, and not even that if a safe edit waits for its adds.
//! A carrier's own slowness is excused too, for a batch that is not safe, or that a prompt edge also owes.
//! Cost: a pass over these batches in each turn, or in each round if they are many.

use std::collections::BTreeMap;

use driftwood_wire::edge::Feature;
use smallvec::SmallVec;

use crate::{
    EdgeId, Layout, Millis,
    batch::{Batch, BatchId},
    edge::{
        Io,
        lag::DELAY_MAX_MS,
        ledger::{Holding, Ledgers, Offered, RetryKind},
        links::Links,
        tuning::{AGE_MAX_MS, REQUEST_MS, ROUND_MS},
    },
};

/// Up to so many are looked at in each turn.
const FEW: usize = 64;
/// A batch that has been owed for so long is named to another keeper too. Both others are tried before it is late.
const PRESS_MS: Millis = 550;
/// More of one ledger are a backlog, which is late anyway, and must not be asked about three times.
const PRESSED_MAX: usize = 4;

#[derive(Default)]
pub(in crate::edge::ledger) struct Undelivered {
    batches: BTreeMap<BatchId, Carried>,
    /// As of the last review.
    since: Option<Millis>,
    /// Since when some have been owed that were late, and until when their totals may be on the way.
    late: Option<(Millis, Millis)>,
    reviewed_at: Millis,
    /// Those that this turn is to name to another keeper.
    overdue: Vec<BatchId>,
}

struct Carried {
    came_at: Millis,
    /// Whether one of its writes has both an edit and an add to a counter. `None` until that has been looked at.
    ties_a_count: Option<bool>,
    /// A keeper has it, and has said that no other may.
    is_sole: bool,
    /// That one has also said that it reaches no other.
    is_stranded: bool,
    /// The keepers that it has been named to out of turn.
    pressed: SmallVec<[EdgeId; 2]>,
}

impl Undelivered {
    fn insert(&mut self, id: BatchId, now: Millis) -> &mut Carried {
        self.batches.entry(id).or_insert(Carried {
            came_at: now,
            ties_a_count: None,
            is_sole: false,
            is_stranded: false,
            pressed: SmallVec::new(),
        })
    }

    /// `keeper` is confirming a batch. To repeat that is no news, if it alone has it.
    pub fn note_delivery(&mut self, id: BatchId, keeper: EdgeId, links: &Links) {
        let is_repeated = || links.confirmations.holders(id).any(|it| it == keeper);
        if self
            .batches
            .get(&id)
            .is_some_and(|it| !((it.is_sole || it.is_stranded) && is_repeated()))
        {
            self.batches.remove(&id);
        }
    }
}

/// How many other keepers are known to have a batch.
fn keepers_with(id: BatchId, layout: &Layout, links: &Links) -> usize {
    links.confirmations.holders(id).filter(|it| layout.keepers(id.ledger).contains(it)).count()
}

impl Holding {
    /// It has waited at the barrier, where a mate has probably confirmed the batch.
    pub fn note_copies(&mut self, layout: &Layout, links: &Links) {
        if keepers_with(self.id, layout, links) > 0 {
            (self.is_sole, self.is_stranded) = (false, false);
        }
    }
}

impl Ledgers {
    /// Other edges may lack a batch that this one has carried since then, whatever its keepers report.
    pub fn carried_since(&self) -> Option<Millis> {
        let Undelivered { since, late, .. } = self.undelivered;
        since.into_iter().chain(late.map(|it| it.0)).min()
    }

    /// Must come in each turn, before any hello or report.
    pub fn review_undelivered(&mut self, is_new_round: bool, links: &Links, now: Millis) {
        let gap_ms = now - std::mem::replace(&mut self.undelivered.reviewed_at, now).min(now);
        let stall_ms = if gap_ms >= DELAY_MAX_MS { gap_ms } else { 0 };
        if !is_new_round && stall_ms == 0 && self.undelivered.batches.len() > FEW {
            return;
        }
        let mut batches = std::mem::take(&mut self.undelivered.batches);
        batches.retain(|&id, _| self.holds(id) && !self.keeps(id.ledger));
        let mut owed = Vec::new();
        for (&id, carried) in batches.iter_mut().filter(|(id, _)| self.can_count(id.ledger)) {
            if carried.ties_a_count == Some(true) {
                owed.push((id, carried.came_at, false));
                continue;
            }
            if (stall_ms > 0 || links.is_excused()) && self.may_leave(id, carried, links, now) {
                let excused_until =
                    if links.is_excused() { now } else { carried.came_at + stall_ms };
                carried.came_at = excused_until.min(now);
            }
            let answering = self.lacking(id, links).filter_map(|it| links.answering_since(it, now));
            let Some(since) = answering.min().map(|it| it.max(carried.came_at)) else { continue };
            let presses = carried.pressed.len() as Millis;
            owed.push((id, since, presses < 2 && since + (presses + 1) * PRESS_MS <= now));
        }
        let few =
            owed.chunk_by(|a, b| a.0.ledger == b.0.ledger).filter(|it| it.len() <= PRESSED_MAX);
        self.undelivered.overdue = few.flatten().filter(|it| it.2).map(|it| it.0).collect();
        self.undelivered.since = owed.iter().map(|it| it.1).min();
        self.undelivered.batches = batches;
        let Undelivered { since, late, .. } = &mut self.undelivered;
        late.take_if(|&mut (_, until)| until <= now);
        // Until then its client waits for a keeper's answer.
        if let Some(since) = since.filter(|&it| it + REQUEST_MS <= now) {
            *late = Some((late.map_or(since, |it| it.0.min(since)), now + AGE_MAX_MS));
        }
    }

    /// Whether nobody needs this edge's word on a batch: it is not safe, or another edge owes it too.
    fn may_leave(&self, id: BatchId, carried: &Carried, links: &Links, now: Millis) -> bool {
        // A keeper need have no link with hellos to this edge.
        let will_pass_on = |it| match self.is_keeper(it, id.ledger) {
            true => links.is_heard(it, now) && !links.is_straggler(it),
            false => links.is_prompt(it, now),
        };
        self.pending.is_lone(id)
            || !carried.is_stranded && links.confirmations.holders(id).any(will_pass_on)
    }

    /// Names each overdue batch to a keeper that has not been asked, ahead of whatever waits for that one. It is
    /// sent only if that answers that it lacks it, so slow keepers draw no copies.
    pub(super) fn press_undelivered(&mut self, io: &mut Io) {
        for id in std::mem::take(&mut self.undelivered.overdue) {
            let asked = self.pending.get(id).and_then(|held| held.asking);
            let lacking = Vec::from_iter(self.lacking(id, io.links));
            let keepers = self.keepers_to_try(id.ledger, io);
            let Some(Carried { pressed, .. }) = self.undelivered.batches.get_mut(&id) else {
                continue;
            };
            let is_untried =
                |it: &EdgeId| lacking.contains(it) && Some(*it) != asked && !pressed.contains(it);
            let mut untried = keepers.into_iter().filter(is_untried);
            let is_slow = |it| {
                io.links.is_straggler(it)
                    || io.links.is_suspect(it, io.now)
                    || io.links.is_clogged(it, io.now)
            };
            if let Some(keeper) = untried.find(|&it| !is_slow(it)) {
                io.note("batches_named_to_another_keeper");
                pressed.push(keeper);
                self.offers.entry(keeper).or_default().push(Offered::Id(id));
            }
        }
    }

    /// Asks once of each such batch that is safe and encloses an edit, whether it `ties_a_count`. No device is sent that
    /// write whole until a keeper has counted it.
    pub fn find_tied_counts(&mut self, mut ties_a_count: impl FnMut(BatchId) -> bool) {
        for (&id, carried) in &mut self.undelivered.batches {
            let has_edits = self.pending.get(id).is_some_and(|held| held.has_edits);
            if carried.ties_a_count.is_none() && has_edits && !self.pending.is_lone(id) {
                carried.ties_a_count = Some(ties_a_count(id));
            }
        }
    }

    /// The keepers that have not confirmed a carried batch.
    fn lacking(&self, id: BatchId, links: &Links) -> impl Iterator<Item = EdgeId> {
        let keepers = self.layout.keepers(id.ledger).iter().copied();
        keepers.filter(move |&keeper| links.confirmations.holders(id).all(|it| it != keeper))
    }

    /// Notes a batch that is carried from now on, unless a keeper has it.
    pub(in crate::edge::ledger) fn note_carried(&mut self, id: BatchId, io: &Io) {
        if !io.links.confirmations.holders(id).any(|it| self.is_keeper(it, id.ledger)) {
            self.undelivered.insert(id, io.now);
        }
    }

    /// Whether this keeper has a batch, and knows of no mate that does.
    fn is_unshared(&self, id: BatchId, links: &Links) -> bool {
        let mates = self.mates_for(id);
        !mates.is_empty() && self.holds(id) && keepers_with(id, &self.layout, links) == 0
    }

    /// Whether this keeper cannot pass a batch on to any mate.
    pub(super) fn is_stranded(&self, id: BatchId, io: &Io) -> bool {
        let is_in_reach = |&mate: &EdgeId| io.links.has_just_acknowledged(mate, io.now);
        self.is_unshared(id, io.links) && !self.mates_for(id).iter().any(is_in_reach)
    }

    /// Whether no other keeper may have a batch, and one excuses this keeper, or would if it stalled now.
    pub(super) fn is_sole(&self, id: BatchId, io: &Io) -> bool {
        let would_excuse = |&mate: &EdgeId| {
            io.links.is_alive(mate, io.now)
                && (io.links.straggling.is_on() || !io.links.is_straggler(mate))
        };
        self.is_unshared(id, io.links) && self.mates_for(id).iter().any(would_excuse)
    }

    /// What follows an offer to a stand-in, if no mate has the batch. The stand-in must owe that before it is safe.
    pub(super) fn warning(&self, to: EdgeId, offer: &Offered, io: &Io) -> Option<Offered> {
        let &Offered::Batch(Batch { id, .. }) = offer else { return None };
        let is_told =
            !self.is_keeper(to, id.ledger) && io.links.has_feature(to, Feature::SoleCopies);
        (is_told && self.is_sole(id, io)).then_some(Offered::Sole(id))
    }

    /// A keeper has said that it [alone](Self::is_sole) has a carried batch, which is then still owed to the others.
    pub(super) fn note_sole(&mut self, id: BatchId, io: &Io) {
        if self.holds(id) && keepers_with(id, &self.layout, io.links) < 2 {
            self.undelivered.insert(id, io.now).is_sole = true;
        }
    }

    pub(super) fn note_keepers_word(&mut self, holding: &Holding, io: &Io) {
        if holding.is_sole {
            self.note_sole(holding.id, io);
        } else if holding.on_disk && !holding.is_stranded {
            self.undelivered.batches.remove(&holding.id);
        }
    }

    /// `peer` had a batch, and has started again. If that is owed to it once more, its answer must not be long in coming.
    pub(in crate::edge::ledger) fn ask_again_if_undelivered(
        &mut self,
        id: BatchId,
        peer: EdgeId,
        io: &Io,
    ) {
        if self.undelivered.batches.contains_key(&id) && self.is_keeper(peer, id.ledger) {
            self.ask_keeper(id, peer, RetryKind::Ask, io.now);
        }
    }

    /// A batch is [stranded](Self::is_stranded) at a keeper, so this carrier owes it to the others too.
    /// Names the one to try now. Those that have been silent are tried only with a probe.
    pub(super) fn way_around(&mut self, id: BatchId, io: &Io) -> Option<EdgeId> {
        let held = self.pending.get_mut(id)?;
        let is_probe = std::mem::take(&mut held.is_probe);
        self.undelivered.insert(id, io.now).is_stranded = true;
        let lacking = Vec::from_iter(self.lacking(id, io.links));
        let in_turn = lacking.iter().cycle().nth((io.now / ROUND_MS % 2) as usize);
        let likely = lacking.iter().find(|&&it| !io.links.is_suspect(it, io.now));
        likely.or(in_turn.filter(|_| is_probe)).copied()
    }
}
