//! One view, kept without its inputs.
//!
//! Invariant: the graph above the cut has been fed the row of every live derivation that does not
//! rest on a shadowed incarnation, and then the overlay's differences. Cost: that of the state's
//! merge, and one more scan of the supports when a shadow comes or goes.

use std::collections::BTreeSet;

use driftwood_lattice::{Dot, DotSet};

use super::{
    Overlay, Shown,
    maintained::{Listener, Maintained},
    overlay::Carriers,
};
use crate::{
    App, Derivation, Key, Relation, RelationId, ViewState, graph::Sign, inputs::tallies::Tallies,
};

/// A view's state, and what it reads as.
pub(crate) struct Held {
    pub state: ViewState,
    pub view: Maintained,
    pub overlay: Option<Overlay>,
    carriers: Carriers,
    /// The presence dots that are shadowed, in order.
    losers: Vec<Dot>,
}

impl Held {
    pub fn new(app: &App, relation: RelationId, shown: &Relation, tallies: &mut Tallies) -> Self {
        let view = Maintained::of_carriers(app, relation, shown, tallies);
        let carriers = Carriers::of(app, relation);
        Self { state: ViewState::default(), view, overlay: None, carriers, losers: Vec::new() }
    }

    pub fn shown(&self, left_at: Option<DotSet>, tallies: Tallies) -> Shown {
        let none = Overlay::default();
        Shown::new(
            &self.state,
            self.overlay.as_ref().unwrap_or(&none),
            left_at,
            &self.carriers,
            tallies,
        )
    }

    pub fn reconcile(
        &self,
        shown: Shown,
        view: (&App, RelationId),
        frontier: DotSet,
        tallies: &Tallies,
    ) -> Overlay {
        shown.reconcile(view, &self.carriers, (&self.state, frontier), tallies)
    }

    pub fn tally_keys_under(&self, edits: &DotSet) -> BTreeSet<(RelationId, Key)> {
        let states = self.overlay.iter().map(Overlay::derivations).chain([&self.state]);
        self.carriers.tally_keys_under(states, edits)
    }

    pub fn set_overlay(
        &mut self,
        overlay: Option<Overlay>,
        tallies: &mut Tallies,
        listener: &mut dyn Listener,
    ) {
        let Self { state, view, carriers, .. } = self;
        if let Some(old) = &self.overlay {
            old.differences(state, carriers, |carrier, row, sign| {
                let undone = if sign == Sign::Added { Sign::Removed } else { Sign::Added };
                view.feed(carrier, row, undone);
            });
        }
        if let Some(new) = &overlay {
            new.differences(state, carriers, |at, row, sign| _ = view.feed(at, row, sign));
        }
        view.run(tallies, &[], listener);
        self.overlay = overlay;
    }

    /// Merges `other`, whose bounds are already in `tallies`. There must be no overlay.
    pub fn merge(
        &mut self,
        other: &ViewState,
        tallies: &mut Tallies,
        listener: &mut dyn Listener,
    ) -> bool {
        assert!(self.overlay.is_none(), "an overlay fits only the state that it was made for");
        let mut feed = |carrier: usize, derivation: &Derivation, sign| {
            if self.view.feed(carrier, &derivation.row, sign) {
                self.view.run(tallies, &[], listener);
            }
        };
        let changed = self.state.merge_observed(other, |carrier, derivation, sign| {
            if !is_hidden(derivation, &self.losers) {
                feed(carrier, derivation, sign);
            }
        });
        let mut losers: Vec<_> = self.state.shadows().iter().map(|&(loser, _)| loser).collect();
        losers.dedup();
        if losers != self.losers {
            for (carrier, derivations) in self.state.carriers().enumerate() {
                for derivation in derivations {
                    match (is_hidden(derivation, &self.losers), is_hidden(derivation, &losers)) {
                        (false, true) => feed(carrier, derivation, Sign::Removed),
                        (true, false) => feed(carrier, derivation, Sign::Added),
                        _ => {}
                    }
                }
            }
            self.losers = losers;
        }
        self.view.run(tallies, &[], listener);
        changed
    }
}

fn is_hidden(derivation: &Derivation, losers: &[Dot]) -> bool {
    !losers.is_empty() && derivation.support.iter().any(|dot| losers.binary_search(&dot).is_ok())
}
