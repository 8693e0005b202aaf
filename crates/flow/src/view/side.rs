//! One side of a partition, as a holder last saw it.
//!
//! Its derivations are not kept apart from the other sides'. An edge has exactly those whose dots it
//! has seen and not killed, so its frontier and its deaths pick them out.

use std::collections::BTreeSet;

use driftwood_lattice::{Actor, Dot, DotProbe, DotSet, Lattice};
use serde::{Deserialize, Serialize};

use crate::{Key, RelationId, ViewState};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Side {
    /// The edits that it had.
    pub frontier: DotSet,
    /// The dots under its derivations that no edit mints: those of columns that a row has never had.
    defaults: DotSet,
    /// Its state, but for the derivations.
    pub state: ViewState,
    /// The keys whose exact levels it has told.
    pub counted: BTreeSet<(RelationId, Key)>,
}

impl Side {
    pub fn new(frontier: DotSet, state: &ViewState, counted: BTreeSet<(RelationId, Key)>) -> Self {
        let dots = state.carriers().flatten().flat_map(|derivation| derivation.support.iter());
        let (mut defaults, seen) = (DotSet::new(), DotProbe::new(&frontier));
        dots.filter(|&dot| !seen.contains(dot)).for_each(|dot| _ = defaults.insert(dot));
        let (dead, shadows) = (state.dead().clone(), state.shadows().clone());
        let state = ViewState::from_parts(Vec::new(), dead, shadows, state.bounds().clone());
        Self { frontier, defaults, state, counted }
    }

    /// The dots that only some of `sides` have seen, or killed, and those that any has shadowed.
    pub fn contested(sides: &[&Self]) -> DotSet {
        let mut dots = DotSet::new();
        for pair in sides.windows(2) {
            let sets = |side: &'_ Self| {
                [side.frontier.clone().joined(&side.defaults), side.state.dead().clone()]
            };
            for (one, other) in sets(pair[0]).iter().zip(&sets(pair[1])) {
                dots.merge(&one.difference(other).joined(&other.difference(one)));
            }
        }
        sides.iter().flat_map(|side| side.shadows()).for_each(|&(loser, _)| _ = dots.insert(loser));
        dots
    }

    pub fn has_seen(&self, dot: Dot) -> bool {
        self.frontier.contains(dot) || self.defaults.contains(dot)
    }

    /// Whether its state has whatever rests on `dots`.
    pub fn has(&self, dots: &[Dot]) -> bool {
        dots.iter().all(|&dot| self.has_seen(dot) && !self.state.dead().contains(dot))
    }

    /// The same, and no shadow hides it.
    pub fn shows(&self, dots: &[Dot]) -> bool {
        self.has(dots) && !dots.iter().any(|&dot| self.is_shadowed(dot))
    }

    pub fn is_shadowed(&self, dot: Dot) -> bool {
        let first = Dot { actor: Actor(0), seq: 0 };
        self.shadows().range((dot, first)..).next().is_some_and(|&(loser, _)| loser == dot)
    }

    /// Whether it knows that `dot`, of the row with this `presence`, is dead.
    ///
    /// A stamp can bring an edge an update of a row that it lacks. That kills the cell before it, but
    /// the edge cannot derive or label the new one. So the holder keeps the old until some edge can.
    pub fn has_killed(&self, dot: Dot, presence: Dot) -> bool {
        self.state.dead().contains(dot) && (dot == presence || self.has_seen(presence))
    }

    pub fn shadows(&self) -> &BTreeSet<(Dot, Dot)> {
        self.state.shadows()
    }
}
