//! How two keepers go on folding while the third is silent, perhaps for good.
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

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    EdgeId, Millis,
    edge::{
        Io,
        ledger::{book::Book, loss::past::Past},
        message::Message,
        tree::Cells,
        tuning::{RETRY_MS, SILENCE_MS},
    },
};

/// A mate that has only started again is back on its link by then.
const HESITATION_MS: u64 = 200;
/// After which a pair folds however little has piled up.
const PATIENCE_MS: u64 = 10 * 60 * 1000;

/// A keeper's side of a pact with one mate, its partner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::edge::ledger) enum Pact {
    #[default]
    None,
    /// It makes no other pact, and has yet to cover its partner.
    Pledged(EdgeId),
    /// It may fold on its partner's word alone.
    Bound(EdgeId),
    /// It is pledged only until it knows that its partner is not bound.
    Ending(EdgeId),
}

/// What an answer promises its asker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::edge::ledger) enum Pledge {
    Pledged,
    Bound,
}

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
pub(in crate::edge::ledger) struct Talks {
    /// Pledges and partings count only if they echo this. It changes with the pact.
    pub ticket: u64,
    /// The same for [`PactMessage::Covered`]. It changes when a mate falls further behind.
    pub behind_ticket: u64,
    /// The ticket of each mate that has said that this keeper is behind.
    told: BTreeMap<EdgeId, u64>,
    /// The mates that it has yet to cover, for that or for a
    /// [comparison](crate::edge::ledger::loss::comparison). It has lost nothing, so it is not in
    /// doubt.
    pub pursued: BTreeSet<EdgeId>,
    /// From when it wishes for a pact, if one mate stays silent.
    wish_at: Option<Millis>,
    speak_at: Millis,
    /// Whether so much has piled up, or for so long, that a bound keeper uses its right.
    is_pressed: bool,
    /// For a bound keeper: the batches that came before this many may be folded at the third keeper.
    /// It is 0 once the pair can fold them all.
    earlier_arrivals: Option<u64>,
}

impl Pact {
    pub fn partner(self) -> Option<EdgeId> {
        match self {
            Self::None => None,
            Self::Pledged(mate) | Self::Bound(mate) | Self::Ending(mate) => Some(mate),
        }
    }
}

impl Talks {
    pub fn new(io: &mut Io) -> Self {
        Self {
            ticket: io.links.nonce(),
            behind_ticket: io.links.nonce(),
            told: BTreeMap::new(),
            pursued: BTreeSet::new(),
            wish_at: None,
            // Until then a mate may seem silent only because this edge has just started.
            speak_at: io.now + SILENCE_MS,
            is_pressed: false,
            earlier_arrivals: None,
        }
    }
}

impl Book {
    /// The mate on whose word alone this keeper folds now.
    pub(in crate::edge::ledger) fn sole_witness(&self) -> Option<EdgeId> {
        match self.pact {
            Pact::Bound(partner) if self.talks.is_pressed => Some(partner),
            _ => None,
        }
    }

    /// The mate without which this keeper folds now.
    pub(in crate::edge::ledger) fn left_out(&self) -> Option<EdgeId> {
        let partner = self.sole_witness()?;
        self.mates.iter().copied().find(|&mate| mate != partner)
    }

    /// Whether the other mate may be bound to this keeper, and so vouch for it without `edge`.
    pub(in crate::edge::ledger) fn has_left_out(&self, edge: EdgeId) -> bool {
        let bound = self.closing.iter().filter(|(_, it)| it.pledge == Some(Pledge::Bound));
        let mut partners = bound.map(|(&mate, _)| mate).chain(self.pact.partner());
        self.mates.contains(&edge) && partners.any(|partner| partner != edge)
    }

    /// Whether `mate` may fold on this keeper's word. One that is behind may not: what it folded would not
    /// merge with the [third copy](super::third_copy).
    pub(in crate::edge::ledger) fn gives_evidence_to(&self, mate: EdgeId) -> bool {
        !self.is_in_doubt()
            && !self.behind.contains(&mate)
            && self.pact.partner().is_none_or(|partner| partner == mate)
    }

    pub(super) fn pledge_to(&self, mate: EdgeId) -> Option<Pledge> {
        match self.pact {
            Pact::Pledged(it) if it == mate && !self.is_in_doubt() => Some(Pledge::Pledged),
            Pact::Bound(it) if it == mate => Some(Pledge::Bound),
            _ => None,
        }
    }

    /// This keeper has counted all that `mate` had when it gave `pledge`, or gave none.
    pub(super) fn on_covered(&mut self, mate: EdgeId, pledge: Option<Pledge>, io: &mut Io) {
        self.awaited.remove(&mate);
        if self.talks.pursued.remove(&mate)
            && let Some(&ticket) = self.talks.told.get(&mate)
        {
            self.say(mate, PactMessage::Covered(ticket), io);
        }
        let is_pledged = self.pact == Pact::Pledged(mate);
        match pledge {
            Some(Pledge::Bound) if is_pledged || self.pact == Pact::None => {
                if !std::mem::take(&mut self.awaited).is_empty() {
                    io.note("keepers_vouched_for");
                }
                self.third_copy.is_awaited = false;
                self.set_pact(Pact::Bound(mate));
            }
            Some(Pledge::Pledged) if is_pledged && !self.is_in_doubt() => {
                io.note("pacts_made");
                self.set_pact(Pact::Bound(mate));
            }
            _ if is_pledged => self.set_pact(Pact::Ending(mate)),
            _ => {}
        }
    }

    /// A keeper in doubt may lack something, so it must earn its bond again.
    pub(in crate::edge::ledger) fn loosen_pact(&mut self) {
        if let Pact::Bound(partner) = self.pact {
            self.set_pact(Pact::Pledged(partner));
        }
    }

    /// Pledges that were given before now no longer count.
    pub(in crate::edge::ledger) fn void_pledges(&mut self) {
        self.talks.ticket = self.talks.ticket.wrapping_add(1);
        self.closing.retain(|_, closing| closing.pledge.is_none());
    }

    /// Notes that the folded part now holds something that `mates` may lack.
    pub(in crate::edge::ledger) fn leave_behind(
        &mut self,
        mates: impl IntoIterator<Item = EdgeId>,
    ) {
        for mate in mates {
            self.behind.insert(mate);
            self.talks.behind_ticket = self.talks.behind_ticket.wrapping_add(1);
        }
    }

    /// Moves the pact on. Says whether batches may now fold that could not before.
    ///
    /// The third keeper may have folded any batch from before the pact, so the pair begins with all of
    /// those at once. `can_fold` says whether it could, of the batches that came before so many.
    pub(in crate::edge::ledger) fn mind_pact(
        &mut self,
        is_full: bool,
        (arrivals, can_fold): (u64, impl Fn(EdgeId, u64) -> bool),
        cells: &mut Cells,
        io: &mut Io,
    ) -> bool {
        let pursued = self.talks.pursued.extract_if(.., |&mate| !io.links.is_alive(mate, io.now));
        let has_given_up = pursued.map(|mate| self.talks.told.remove(&mate)).count() > 0;

        let wish = self.wish(io);
        self.talks.wish_at = wish.map(|_| self.talks.wish_at.unwrap_or(io.now + HESITATION_MS));
        if let Pact::Pledged(partner) | Pact::Bound(partner) = self.pact
            && self.mates.iter().any(|&mate| mate != partner && io.links.is_alive(mate, io.now))
        {
            self.set_pact(Pact::Ending(partner));
            self.checkpoint(cells, io.disk);
        }
        if self.talks.speak_at <= io.now {
            self.speak(wish, io);
        }
        let is_overdue = self.talks.wish_at.is_some_and(|since| since + PATIENCE_MS <= io.now);
        let was_folding = self.sole_witness().is_some();
        // A sealed book gets no third copy, so its batches stay on their third disks. It has no new writers.
        let is_due =
            (is_full || is_overdue || !self.behind.is_empty()) && self.past != Past::Sealed;
        if let Pact::Bound(partner) = self.pact {
            let earlier = self.talks.earlier_arrivals.get_or_insert(arrivals);
            if is_due && *earlier > 0 && can_fold(partner, *earlier) {
                *earlier = 0;
            }
        }
        self.talks.is_pressed = is_due && self.talks.earlier_arrivals == Some(0);
        has_given_up || !was_folding && self.sole_witness().is_some()
    }

    pub(in crate::edge::ledger) fn on_pact_message(
        &mut self,
        mate: EdgeId,
        message: PactMessage,
        cells: &mut Cells,
        io: &mut Io,
    ) {
        let before = (self.pact, self.behind.len());
        match message {
            PactMessage::Wish if self.pact == Pact::None && self.wish(io) == Some(mate) => {
                self.set_pact(Pact::Pledged(mate));
                self.say(mate, PactMessage::Wish, io);
            }
            PactMessage::Parting(ticket) => {
                match self.pact {
                    Pact::Ending(it) if it == mate => {}
                    pact if pact.partner() == Some(mate) => self.set_pact(Pact::Ending(mate)),
                    _ => self.void_pledges(),
                }
                self.say(mate, PactMessage::Parted(ticket), io);
            }
            PactMessage::Parted(ticket)
                if self.pact == Pact::Ending(mate) && ticket == self.talks.ticket =>
            {
                self.set_pact(Pact::None);
            }
            PactMessage::YouAreBehind(ticket)
                if self.talks.told.insert(mate, ticket) != Some(ticket) =>
            {
                io.note("keepers_left_behind");
                self.talks.pursued.insert(mate);
                self.closing.remove(&mate);
                self.void_answers();
            }
            PactMessage::YouAreBehind(ticket) if !self.talks.pursued.contains(&mate) => {
                self.say(mate, PactMessage::Covered(ticket), io);
            }
            PactMessage::Covered(ticket) if ticket == self.talks.behind_ticket => {
                self.behind.remove(&mate);
            }
            _ => {}
        }
        if (self.pact, self.behind.len()) != before {
            self.checkpoint(cells, io.disk);
        }
    }

    /// The one mate that answers, if the other does not and this keeper is free to pledge.
    fn wish(&self, io: &Io) -> Option<EdgeId> {
        let [first, second] = self.mates[..] else { return None };
        let is_whole = !self.is_in_doubt() && self.may_fold();
        match [first, second].map(|mate| io.links.is_alive(mate, io.now)) {
            [true, false] if is_whole => Some(first),
            [false, true] if is_whole => Some(second),
            _ => None,
        }
    }

    fn speak(&mut self, wish: Option<EdgeId>, io: &mut Io) {
        let wish = wish.filter(|_| self.talks.wish_at.is_some_and(|at| at <= io.now));
        let about_pact = match self.pact {
            Pact::None | Pact::Pledged(_) => wish.map(|mate| (mate, PactMessage::Wish)),
            Pact::Bound(_) => None,
            Pact::Ending(partner) => Some((partner, PactMessage::Parting(self.talks.ticket))),
        };
        let behind = self.behind.iter().filter(|&&mate| io.links.is_alive(mate, io.now));
        let behind =
            behind.map(|&mate| (mate, PactMessage::YouAreBehind(self.talks.behind_ticket)));
        for (mate, message) in Vec::from_iter(about_pact.into_iter().chain(behind)) {
            self.say(mate, message, io);
            self.talks.speak_at = io.now + RETRY_MS;
        }
    }

    /// A checkpoint must follow.
    fn set_pact(&mut self, pact: Pact) {
        self.pact = pact;
        self.void_pledges();
        self.talks.speak_at = 0;
        (self.talks.is_pressed, self.talks.earlier_arrivals) = (false, None);
    }

    fn say(&self, mate: EdgeId, message: PactMessage, io: &mut Io) {
        io.send(mate, Message::Pact(self.id, message));
    }
}
