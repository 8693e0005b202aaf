//! One view, kept without its inputs.
//!
//! Invariant: the graph above the cut has been fed the row of every live derivation that does not
//! rest on a shadowed incarnation. Cost: that of the state's merge, and one more scan of the supports
//! when a shadow comes or goes.

use driftwood_lattice::Dot;

use super::maintained::{Listener, Maintained};
use crate::{
    App, Derivation, Relation, RelationId, ViewState, graph::Sign, inputs::tallies::Tallies,
};

/// A view's state, and what it reads as.
pub(crate) struct Held {
    pub state: ViewState,
    pub view: Maintained,
    /// The presence dots that are shadowed, in order.
    losers: Vec<Dot>,
}

impl Held {
    pub fn new(app: &App, relation: RelationId, shown: &Relation, tallies: &mut Tallies) -> Self {
        let view = Maintained::of_carriers(app, relation, shown, tallies);
        Self { state: ViewState::default(), view, losers: Vec::new() }
    }

    /// Merges `other`, whose bounds are already in `tallies`.
    pub fn merge(
        &mut self,
        other: &ViewState,
        tallies: &mut Tallies,
        listener: &mut dyn Listener,
    ) -> bool {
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
