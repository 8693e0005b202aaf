//! How two keepers go on folding while the third is silent, perhaps for good, or [cannot keep up](super::laggard).
//!
//! Two folded states merge only if one keeper has all that is in both. So at most one pair may fold
//! by itself, and it must have everything. Each of the two *pledges* itself to the other, on disk,
//! and is *bound* once it has covered its partner's pledge. Timers only decide when they try.
//!
//! Invariant: while a keeper is bound, its partner is pledged to it or in doubt, and the third gets
//! no evidence from either. So nothing is folded that a bound keeper has not counted, and it alone
//! can vouch for a partner that has lost its disk or its witness.
//!
//! Cost: no message while all three answer. The third is *behind* until it has adopted their state.

use std::collections::BTreeMap;

use super::laggard::Watch;
use crate::{
    EdgeId, Millis,
    edge::{
        Io,
        ledger::{Book, Event, Pact, Pledge},
        message::Message,
        tree::Cells,
        tuning::{RETRY_MS, SILENCE_MS},
    },
};

/// A mate that has only started again is back on its link by then.
const HESITATION_MS: u64 = 200;
/// After which a pair folds however little has piled up.
const PATIENCE_MS: u64 = 10 * 60 * 1000;

/// What mates say about a pact. Each is repeated until it has had its effect.
#[derive(Clone, Copy, Debug)]
pub(in crate::edge) enum PactMessage {
    /// "I cannot reach the third keeper. Can you?"
    Wish,
    /// "Do not be bound to me."
    Parting(u64),
    Parted(u64),
    /// "I have folded something without you."
    YouAreBehind(u64),
    Covered(u64),
}

/// The part of a pact that is forgotten at a start.
#[derive(Default)]
pub(in crate::edge::ledger) struct Talks {
    /// Pledges and partings count only if they echo this. It changes with the pact.
    pub ticket: u64,
    /// The same for [`PactMessage::Covered`]. It changes when a mate falls further behind.
    pub behind_ticket: u64,
    /// The ticket of each mate that has said that this keeper is behind.
    told: BTreeMap<EdgeId, u64>,

    /// From when it wishes for a pact, if one mate stays silent.
    wish_at: Option<Millis>,
    speak_at: Millis,
    /// Whether so much has piled up, or for so long, that a bound keeper uses its right.
    is_pressed: bool,
    /// For a bound keeper: the batches that came before this many may be folded at the third keeper.
    /// It is 0 once the pair can fold them all.
    earlier_arrivals: Option<u64>,
    pub(super) watch: Watch,
}

impl Talks {
    pub fn new(io: &mut Io) -> Self {
        Self {
            ticket: io.links.nonce(),
            behind_ticket: io.links.nonce(),

            // Until then a mate may seem silent only because this edge has just started.
            speak_at: io.now + SILENCE_MS,
            ..Self::default()
        }
    }
}

impl Book {
    /// The mate on whose word alone this keeper folds now.
    pub fn sole_witness(&self) -> Option<EdgeId> {
        match self.pact() {
            Pact::Bound(partner) if self.talks.is_pressed => Some(partner),
            _ => None,
        }
    }

    /// The mate without which this keeper folds now.
    pub fn left_out(&self) -> Option<EdgeId> {
        let partner = self.sole_witness()?;
        self.mates.iter().copied().find(|&mate| mate != partner)
    }

    /// Whether the other mate may be bound to this keeper, and so vouch for it without `edge`.
    pub fn has_left_out(&self, edge: EdgeId) -> bool {
        let bound = self.closing.iter().filter(|(_, it)| it.pledge == Some(Pledge::Bound));
        let mut partners = bound.map(|(&mate, _)| mate).chain(self.pact().partner());
        self.mates.contains(&edge) && partners.any(|partner| partner != edge)
    }

    /// Whether `mate` may fold on this keeper's word. One that is behind may not: what it folded would not
    /// merge with the [third copy](super::third_copy).
    pub fn gives_evidence_to(&self, mate: EdgeId) -> bool {
        !self.is_in_doubt()
            && !self.must_readmit
            && !self.behind().contains(&mate)
            && self.pact().partner().is_none_or(|partner| partner == mate)
    }

    pub(super) fn pledge_to(&self, mate: EdgeId) -> Option<Pledge> {
        match self.pact() {
            Pact::Pledged(it) if it == mate && !self.is_in_doubt() => Some(Pledge::Pledged),
            Pact::Bound(it) if it == mate => Some(Pledge::Bound),
            _ => None,
        }
    }

    /// This keeper has counted all that `mate` had when it gave `pledge`, or gave none.
    pub(super) fn on_covered(&mut self, mate: EdgeId, pledge: Option<Pledge>, io: &mut Io) {
        if let Some(&ticket) = self.talks.told.get(&mate).filter(|_| self.pursued().contains(&mate))
        {
            self.say(mate, PactMessage::Covered(ticket), io);
        }
        let (pact, awaits_others) = (self.pact(), self.awaited().iter().any(|&it| it != mate));
        self.apply(Event::Covered(mate, pledge));
        if self.awaited().is_empty() || !self.doubted().contains(&mate) {
            self.set_may_be_old(false, io.disk);
        }
        if awaits_others && self.awaited().is_empty() {
            io.note("keepers_vouched_for");
        } else if pledge == Some(Pledge::Pledged)
            && self.pact() != pact
            && self.pact() == Pact::Bound(mate)
        {
            io.note("pacts_made");
        }
    }

    /// Pledges that were given before now no longer count.
    pub fn void_pledges(&mut self) {
        self.talks.ticket = self.talks.ticket.wrapping_add(1);
        self.closing.retain(|_, closing| closing.pledge.is_none());
    }

    /// Notes that the folded part now holds something that `mates` may lack.
    pub fn leave_behind(&mut self, mates: impl IntoIterator<Item = EdgeId>) {
        for mate in mates {
            self.apply(Event::FoldedWithout(mate));
            self.talks.behind_ticket = self.talks.behind_ticket.wrapping_add(1);
        }
    }

    /// Moves the pact on. Says whether batches may now fold that could not before.
    ///
    /// The third keeper may have folded any batch from before the pact, so the pair begins with all of
    /// those at once. `can_fold` says whether it could, of the batches that came before so many.
    pub fn mind_pact(
        &mut self,
        is_full: bool,
        (arrivals, can_fold): (u64, impl Fn(EdgeId, u64) -> bool),
        cells: &mut Cells,
        io: &mut Io,
    ) -> bool {
        let silent =
            self.pursued().iter().copied().filter(|&mate| !io.links.is_alive(mate, io.now));
        let silent = Vec::from_iter(silent);
        for &mate in &silent {
            self.apply(Event::MateFellSilent(mate));
            self.talks.told.remove(&mate);
        }

        let wish = self.wish(io);
        self.talks.wish_at = wish.map(|_| self.talks.wish_at.unwrap_or(io.now + HESITATION_MS));
        if let Pact::Pledged(partner) | Pact::Bound(partner) = self.pact()
            && self.mates.iter().any(|&mate| mate != partner && self.takes_part(mate, io))
        {
            self.apply_and_save(Event::Parting(partner), cells, io.disk);
        }
        if self.talks.speak_at <= io.now {
            self.speak(wish, io);
        }
        let is_overdue = self.talks.wish_at.is_some_and(|since| since + PATIENCE_MS <= io.now);
        let was_folding = self.sole_witness().is_some();
        // A sealed book gets no third copy, so its batches stay on their third disks. It has no new writers.
        let is_due = (is_full || is_overdue || !self.behind().is_empty()) && !self.is_sealed();
        if let Pact::Bound(partner) = self.pact() {
            let earlier = self.talks.earlier_arrivals.get_or_insert(arrivals);
            if is_due && *earlier > 0 && can_fold(partner, *earlier) {
                *earlier = 0;
            }
        }
        self.talks.is_pressed = is_due && self.talks.earlier_arrivals == Some(0);
        !silent.is_empty() || !was_folding && self.sole_witness().is_some()
    }

    pub fn on_pact_message(
        &mut self,
        mate: EdgeId,
        message: PactMessage,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        match message {
            PactMessage::Wish if self.pact() == Pact::None && self.wish(io) == Some(mate) => {
                self.apply_and_save(Event::Wished(mate), cells, io.disk);
                self.say(mate, PactMessage::Wish, io);
            }
            PactMessage::Parting(ticket) => {
                match self.pact().partner() == Some(mate) {
                    true => self.apply_and_save(Event::Parting(mate), cells, io.disk),
                    false => self.void_pledges(),
                }
                self.say(mate, PactMessage::Parted(ticket), io);
            }
            PactMessage::Parted(ticket) if ticket == self.talks.ticket => {
                self.apply_and_save(Event::Parted(mate), cells, io.disk);
            }
            PactMessage::YouAreBehind(ticket)
                if self.talks.told.insert(mate, ticket) != Some(ticket) =>
            {
                io.note("keepers_left_behind");
                self.apply(Event::Pursues(mate));
                self.closing.remove(&mate);
                self.void_answers();
            }
            PactMessage::YouAreBehind(ticket) if !self.pursued().contains(&mate) => {
                self.say(mate, PactMessage::Covered(ticket), io);
            }
            PactMessage::Covered(ticket) if ticket == self.talks.behind_ticket => {
                self.apply_and_save(Event::MateCaughtUp(mate), cells, io.disk);
            }
            _ => {}
        }
    }

    fn takes_part(&self, mate: EdgeId, io: &Io) -> bool {
        io.links.is_alive(mate, io.now) && self.laggard() != Some(mate)
    }

    /// The one mate that answers, if the other does not and this keeper is free to pledge.
    fn wish(&self, io: &Io) -> Option<EdgeId> {
        let [first, second] = self.mates[..] else { return None };

        match [first, second].map(|mate| self.takes_part(mate, io)) {
            [true, false] if self.is_whole() => Some(first),
            [false, true] if self.is_whole() => Some(second),
            _ => None,
        }
    }

    fn speak(&mut self, wish: Option<EdgeId>, io: &mut Io) {
        let wish = wish.filter(|_| self.talks.wish_at.is_some_and(|at| at <= io.now));
        let about_pact = match self.pact() {
            Pact::None | Pact::Pledged(_) => wish.map(|mate| (mate, PactMessage::Wish)),
            Pact::Bound(_) => None,
            Pact::Ending(partner) => Some((partner, PactMessage::Parting(self.talks.ticket))),
        };
        // A laggard could not catch up with a pair that is folding.
        let may_catch_up = |mate| self.takes_part(mate, io) || self.left_out() != Some(mate);
        let behind = self.behind().iter();
        let behind = behind.filter(|&&it| io.links.is_alive(it, io.now) && may_catch_up(it));
        let behind =
            behind.map(|&mate| (mate, PactMessage::YouAreBehind(self.talks.behind_ticket)));
        for (mate, message) in Vec::from_iter(about_pact.into_iter().chain(behind)) {
            self.say(mate, message, io);
            self.talks.speak_at = io.now + RETRY_MS;
        }
    }

    /// The pact has changed.
    pub fn restart_talks(&mut self) {
        self.void_pledges();
        self.talks.speak_at = 0;
        (self.talks.is_pressed, self.talks.earlier_arrivals) = (false, None);
    }

    fn say(&self, mate: EdgeId, message: PactMessage, io: &mut Io) {
        io.send(mate, Message::Pact(self.id, message));
    }
}
