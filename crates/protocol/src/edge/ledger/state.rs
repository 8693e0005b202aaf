//! A keeper's state in one ledger, and every way in which that changes.
//!
//! ```text
//! Empty ── past missing ──> Short
//!   │                         │                         ── covered all ──>
//!   └────── past found ───────┴──────────> Recovering                       Whole
//! Provisional ── confirmed ──────────────>              <── may lack ─────
//! ```
//!
//! Every state counts batches. All but `Empty` publish their totals. Only one that has its past and
//! awaits nothing folds, or lets a mate fold. A seal is no transition: it puts a new book in the old one's place.
//!
//! The other modules decide when an [`Event`] has happened, and only [`Book::apply`] acts on it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Book;
use crate::{EdgeId, Storage, edge::tree::Cells};

#[derive(Debug)]
pub(super) struct Keeper {
    state: State,
    is_sealed: bool,
    /// The mates that may lack some of the folded part, because it was folded without them.
    behind: BTreeSet<EdgeId>,
    /// The mates that it must cover though it has lost nothing: it was behind, or is
    /// [comparing](super::loss::comparison). It folds nothing meanwhile, but its mates may.
    pursued: BTreeSet<EdgeId>,
    /// The mates that have answered, in this run, while in doubt themselves.
    doubted: BTreeSet<EdgeId>,
    /// Its disk may have gone back, and it has since covered only mates that were in doubt too.
    pub may_be_old: bool,
}

#[derive(Debug)]
enum State {
    /// Its disk was empty, or the seat has just moved here. It cannot tell yet whether the ledger has a [past](super::loss::past).
    Empty { awaited: Awaited, is_inherited: bool },
    /// Other edges know of more than it has counted. Once it awaits no mate, the ledger is destroyed.
    Short { awaited: Awaited, is_muted: bool },
    /// Its folded part is from before the [seal](super::loss::sealing), and may yet be given up for a mate's.
    Provisional { awaited: Awaited },
    /// It has the ledger's past, but may lack something that was folded since.
    Recovering { awaited: Awaited, pact: Pact },
    /// It has counted all that was folded, unless a pact has left it out.
    Whole { pact: Pact },
}

/// What a keeper *in doubt* must [cover](super::recovery::adoption).
#[derive(Clone, Debug, Default)]
struct Awaited {
    mates: BTreeSet<EdgeId>,
    /// Two keepers may have lost their disks, so an [outsider](super::recovery::third_copy) may have more.
    third_copy: bool,
}

/// A keeper's side of a [pact](super::recovery::pact) with one mate, its partner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Pact {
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
pub(super) enum Pledge {
    Pledged,
    Bound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    /// It has other mates now, or an untrusted disk. What it had agreed with them is void.
    Reseated,
    /// The mate may have folded something that this keeper lacks.
    MayLack(EdgeId),
    /// It has counted all that the mate had when it gave this pledge, or none.
    Covered(EdgeId, Option<Pledge>),
    /// The mate is in doubt too, or (`None`) a restart has made it forget whether one was.
    MateInDoubt(Option<EdgeId>),
    /// Its edge has caught up, so each holder of a third copy in reach has answered.
    HeardCopies,
    PastFound,
    PastMissing {
        is_muted: bool,
    },
    /// Its mates have the provisional part too, or it has given that up.
    Confirmed,
    /// Neither it nor the mate can reach the third keeper.
    Wished(EdgeId),
    /// The third keeper is back, or the partner wants to part.
    Parting(EdgeId),
    /// The partner is no longer bound.
    Parted(EdgeId),
    FoldedWithout(EdgeId),
    MateCaughtUp(EdgeId),
    Pursues(EdgeId),
    MateFellSilent(EdgeId),
}

impl State {
    fn after(&self, event: Event) -> Self {
        use Event::*;
        // Nothing is folded that a bound mate has not counted, so its word stands for everybody's.
        let is_vouched_for = matches!(event, Covered(mate, Some(Pledge::Bound))
            if self.has_past() && [Pact::None, Pact::Pledged(mate)].contains(&self.pact()));
        let mut awaited = self.awaited().clone();
        match event {
            _ if is_vouched_for => awaited = Awaited::default(),
            Reseated => awaited.mates.clear(),
            MayLack(mate) => _ = awaited.mates.insert(mate),
            Covered(mate, _) => _ = awaited.mates.remove(&mate),
            MateInDoubt(_) => awaited.third_copy = true,
            HeardCopies => awaited.third_copy = false,
            _ => {}
        }
        let pact = match (self.pact(), event) {
            (_, Reseated) => Pact::None,
            (Pact::None, Wished(mate)) => Pact::Pledged(mate),
            (_, Covered(mate, _)) if is_vouched_for => Pact::Bound(mate),
            (Pact::Pledged(partner), Covered(mate, pledge)) if mate == partner => {
                let is_mutual = pledge.is_some() && awaited.is_empty();
                if is_mutual { Pact::Bound(partner) } else { Pact::Ending(partner) }
            }
            // A keeper in doubt must earn its bond again.
            (Pact::Bound(partner), MayLack(_)) => Pact::Pledged(partner),
            (pact, Parting(mate)) if pact.partner() == Some(mate) => Pact::Ending(mate),
            (Pact::Ending(partner), Parted(mate)) if mate == partner => Pact::None,
            (pact, _) => pact,
        };
        use State::*;
        match (self, event) {
            (Empty { .. } | Short { .. }, PastMissing { is_muted }) => Short { awaited, is_muted },
            (&Empty { is_inherited, .. }, _) if event != PastFound => {
                Empty { awaited, is_inherited }
            }
            (&Short { is_muted, .. }, _) if event != PastFound => Short { awaited, is_muted },
            (Provisional { .. }, _) if event != Confirmed && !is_vouched_for => {
                Provisional { awaited }
            }
            _ if awaited.is_empty() => Whole { pact },
            _ => Recovering { awaited, pact },
        }
    }

    fn awaited(&self) -> &Awaited {
        static NOTHING: Awaited = Awaited { mates: BTreeSet::new(), third_copy: false };
        match self {
            Self::Empty { awaited, .. } | Self::Short { awaited, .. } => awaited,
            Self::Provisional { awaited } | Self::Recovering { awaited, .. } => awaited,
            Self::Whole { .. } => &NOTHING,
        }
    }

    fn pact(&self) -> Pact {
        match *self {
            Self::Recovering { pact, .. } | Self::Whole { pact } => pact,
            _ => Pact::None,
        }
    }

    fn has_past(&self) -> bool {
        !matches!(self, Self::Empty { .. } | Self::Short { .. })
    }
}

impl Book {
    /// A checkpoint must follow before anything that rests on the new state is sent.
    pub fn apply(&mut self, event: Event) {
        let Keeper { state, behind, pursued, doubted, .. } = &mut self.keeper;
        let before = std::mem::replace(state, state.after(event));
        match event {
            Event::Reseated => {
                behind.retain(|mate| self.mates.contains(mate));
                pursued.clear();
            }
            Event::FoldedWithout(mate) => _ = behind.insert(mate),
            Event::MateCaughtUp(mate) => _ = behind.remove(&mate),
            Event::Pursues(mate) => _ = pursued.insert(mate),
            Event::Covered(mate, _) | Event::MateFellSilent(mate) => _ = pursued.remove(&mate),
            Event::MateInDoubt(mate) => doubted.extend(mate),
            _ => {}
        }
        // Other mates, or a start, bring new talks anyway.
        if self.pact() != before.pact() && event != Event::Reseated {
            self.restart_talks();
        }
        self.assert_invariants(&before, event);
    }

    /// As [`Self::apply`], with the checkpoint if one is needed.
    pub fn apply_and_save(&mut self, event: Event, cells: &mut Cells, disk: &mut dyn Storage) {
        let before = self.stored_state();
        self.apply(event);
        if self.stored_state() != before {
            self.checkpoint(cells, disk);
        }
    }

    /// A keeper that went on from here could fork its ledger for good. One that stops loses only time.
    fn assert_invariants(&self, before: &State, event: Event) {
        let keeper @ Keeper { state, is_sealed, behind, pursued, .. } = &self.keeper;
        let check = |holds: bool, rule: &str| {
            assert!(
                holds,
                "ledger {}: {rule}: {event:?} led from {before:?} to {keeper:?}",
                self.id
            )
        };
        let (old, new) = (before.pact().partner(), state.pact().partner());
        let mut named = self.awaited().iter().chain(behind).chain(pursued).chain(&new);
        check(named.all(|it| self.mates.contains(it)), "a keeper deals only with its mates");
        let is_bound = matches!(state.pact(), Pact::Bound(_));
        check(!is_bound || self.awaited().is_empty(), "a bound keeper awaits no mate");
        check(old.zip(new).is_none_or(|(old, new)| old == new), "one pact ends before the next");
        let may_pledge = matches!(before, State::Whole { .. });
        check(may_pledge || !matches!(event, Event::Wished(_)), "only a whole keeper pledges");
        check(state.has_past() || !before.has_past() && !is_sealed, "a past is never lost");
        check(*is_sealed || !self.is_provisional(), "only a sealed book is provisional");
    }

    pub fn awaited(&self) -> &BTreeSet<EdgeId> {
        &self.keeper.state.awaited().mates
    }

    pub fn behind(&self) -> &BTreeSet<EdgeId> {
        &self.keeper.behind
    }

    pub fn pursued(&self) -> &BTreeSet<EdgeId> {
        &self.keeper.pursued
    }

    pub fn doubted(&self) -> &BTreeSet<EdgeId> {
        &self.keeper.doubted
    }

    pub fn pact(&self) -> Pact {
        self.keeper.state.pact()
    }

    pub fn is_sealed(&self) -> bool {
        self.keeper.is_sealed
    }

    pub fn is_provisional(&self) -> bool {
        matches!(self.keeper.state, State::Provisional { .. })
    }

    pub fn is_whole(&self) -> bool {
        matches!(self.keeper.state, State::Whole { .. })
    }

    /// Whether it may lack something that its ledger has folded.
    pub fn is_in_doubt(&self) -> bool {
        !self.keeper.state.awaited().is_empty()
    }

    /// Whether it has no book to cover, and so may change its folded part by itself.
    pub fn is_settled(&self) -> bool {
        !self.is_in_doubt() && self.pursued().is_empty()
    }

    pub fn has_past(&self) -> bool {
        self.keeper.state.has_past()
    }

    pub fn is_publishing(&self) -> bool {
        !matches!(self.keeper.state, State::Empty { .. })
    }

    /// Whether it publishes only what it has heard, and [nothing of its own](super::loss::past).
    pub fn is_muted(&self) -> bool {
        matches!(self.keeper.state, State::Short { is_muted: true, .. })
    }

    /// Whether its past is missing or may be old, and a mate may have it. What it counts meanwhile hides under the old totals.
    pub fn awaits_its_past(&self) -> bool {
        let may_lack_it = self.past() == Past::Missing || self.has_past() && self.keeper.may_be_old;
        may_lack_it && !self.awaited().is_empty()
    }

    /// Whether its past is missing, and no mate has it either.
    pub fn is_destroyed(&self) -> bool {
        self.past() == Past::Missing && self.awaited().is_empty()
    }

    pub fn past(&self) -> Past {
        match self.keeper.state {
            State::Empty { is_inherited: false, .. } => Past::Unknown,
            State::Empty { is_inherited: true, .. } => Past::Inherited,
            State::Short { .. } => Past::Missing,
            _ if self.is_sealed() => Past::Sealed,
            _ => Past::Known,
        }
    }

    pub fn stored_state(&self) -> StoredState {
        let (awaited, behind) = (self.awaited().clone(), self.behind().clone());
        StoredState { awaited, past: self.past(), pact: self.pact(), behind }
    }

    /// Takes up a stored state. The disk may be a copy of a mate's, and so name edges that are no mates.
    pub fn resume(&mut self, stored: StoredState, is_provisional: bool, is_muted: bool) {
        let StoredState { awaited, past, pact, behind } = stored;
        let mates = BTreeSet::from_iter(self.mates.iter().copied());
        let pact =
            if pact.partner().is_none_or(|it| mates.contains(&it)) { pact } else { Pact::None };
        self.keeper = Keeper::new(past, is_provisional && pact == Pact::None);
        match &mut self.keeper.state {
            State::Short { is_muted: it, .. } => *it = is_muted,
            State::Whole { pact: it } => *it = pact,
            _ => {}
        }
        awaited.intersection(&mates).for_each(|&mate| self.apply(Event::MayLack(mate)));
        behind.intersection(&mates).for_each(|&mate| self.apply(Event::FoldedWithout(mate)));
    }
}

/// Which [`State`] a keeper is in, as far as disks and mates are told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Past {
    #[default]
    Unknown,
    Missing,
    Known,
    Inherited,
    Sealed,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredState {
    awaited: BTreeSet<EdgeId>,
    pub past: Past,
    pact: Pact,
    behind: BTreeSet<EdgeId>,
}

impl Keeper {
    /// One that awaits nothing yet.
    pub fn new(past: Past, is_provisional: bool) -> Self {
        let (awaited, behind, pursued, doubted) = Default::default();
        let state = match past {
            Past::Unknown => State::Empty { awaited, is_inherited: false },
            Past::Inherited => State::Empty { awaited, is_inherited: true },
            Past::Missing => State::Short { awaited, is_muted: false },
            Past::Sealed if is_provisional => State::Provisional { awaited },
            Past::Known | Past::Sealed => State::Whole { pact: Pact::None },
        };
        Self { state, is_sealed: past == Past::Sealed, behind, pursued, doubted, may_be_old: false }
    }
}

impl Default for Keeper {
    fn default() -> Self {
        Self::new(Past::Unknown, false)
    }
}

impl Awaited {
    fn is_empty(&self) -> bool {
        self.mates.is_empty() && !self.third_copy
    }
}

impl Pact {
    pub fn partner(self) -> Option<EdgeId> {
        match self {
            Self::None => None,
            Self::Pledged(mate) | Self::Bound(mate) | Self::Ending(mate) => Some(mate),
        }
    }
}
