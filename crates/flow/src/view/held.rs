//! One view, kept without its inputs.
//!
//! Invariant: the graph above the cut has been fed the row of every live derivation that does not
//! rest on a shadowed incarnation. Cost: that of the state's merge, and one more scan of the supports
//! when a shadow comes or goes.

use driftwood_lattice::Dot;

use super::{
    cut::Cut,
    maintained::{Listener, Maintained},
};
use crate::{
    App, Claims, Derivation, LargeJoin, Relation, RelationId, Rows, ViewState, Withheld,
    graph::Sign, inputs::tallies::Tallies,
};

/// A view's state, and what it reads as.
pub(crate) struct Held {
    pub state: ViewState,
    pub view: Maintained,
    /// The presence dots that are shadowed, in order.
    losers: Vec<Dot>,
    /// A column that is to be shown, and that the state has no value for.
    lacking: Option<String>,
    /// The application that it is held as, if the holder's own claims or calendar decide its rows.
    pub source: Option<App>,
}

impl Held {
    pub fn new(
        app: &App,
        relation: RelationId,
        shown: &Relation,
        claims: &Claims,
        tallies: &mut Tallies,
    ) -> Self {
        let view = Maintained::of_carriers(app, relation, shown, claims, tallies);
        let lacking = shown.column_lacking_in(&app[relation]).map(|column| column.name.clone());
        let is_filtered = app.is_sliced(relation) && Cut::of(app, relation).slices_a_tally();
        let source = (is_filtered || app.follows_calendar(relation)).then(|| app.clone());
        Self { state: ViewState::default(), view, losers: Vec::new(), lacking, source }
    }

    pub fn read(&self, relation: RelationId) -> Option<Rows<'_>> {
        let rows = self.view.read(relation)?;
        Some(if self.lacking.is_some() { Rows::withheld(rows.width()) } else { rows })
    }

    /// Why it cannot be read, in the names of the holder's own `app`.
    pub fn withheld(&self, app: &App, relation: RelationId) -> Option<Withheld> {
        if let Some(column) = self.lacking.clone() {
            return Some(Withheld::Column { view: app[relation].name.clone(), column });
        }
        let join = LargeJoin::new(app, relation, self.view.suspended_join(relation)?);
        Some(Withheld::LargeJoin(join.into()))
    }

    pub fn remove<'a>(
        &mut self,
        derivations: impl IntoIterator<Item = (usize, &'a Derivation)>,
        tallies: &mut Tallies,
        listener: &mut dyn Listener,
    ) {
        for (carrier, derivation) in derivations {
            let was_fed =
                self.state.remove(carrier, derivation) && !is_hidden(derivation, &self.losers);
            if was_fed && self.view.feed(carrier, &derivation.row, Sign::Removed) {
                self.view.run(tallies, &[], listener);
            }
        }
        self.view.run(tallies, &[], listener);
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
