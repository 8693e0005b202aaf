//! What a view's holder receives, in terms that the author of the SQL file knows.
//!
//! A holder gets more than the view's columns, so whoever grants a view should see this.

use std::sync::Arc;

use super::cut::Cut;
use crate::{App, Expr, Plan, RelationId, slice::Selection};

/// One part of what travels to a replica that holds a view without its inputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// Rows with these columns, before any fold, or any condition on a tally, is applied.
    Rows(Vec<String>),
    /// The same, but only those that meet this condition on the holder's claims.
    SlicedRows(Vec<String>, String),
    /// A tally's count under each of those rows' keys, rounded down except at its limit.
    CoarseLevels(RelationId),
    /// A tally's exact value under each of those rows' keys.
    ExactLevels(RelationId),
    /// All of a tally, exactly.
    WholeTally(RelationId),
    /// A tally's exact values under the keys that meet this condition.
    FilteredTally(RelationId, String),
    /// A tally's exact values under the keys that come first, which this describes.
    Leaders(RelationId, String),
    /// At an edge where a game of `c662031f` has asked for the view: every key in place of the leaders,
    /// and exact counts where they are multiplied before their test.
    MoreForOldGames,
}

impl App {
    /// All that a holder of `relation` receives.
    pub fn contents(&self, relation: RelationId) -> Vec<Content> {
        let cut = Cut::of(self, relation);
        let rows = cut.carriers.iter().map(|plan| self.rows_of(plan));
        let levels = cut.lookups.iter().map(|lookup| match lookup.limits {
            Some(_) => Content::CoarseLevels(lookup.tally),
            None => Content::ExactLevels(lookup.tally),
        });
        let tallies = cut.whole_tallies.keys().map(|&tally| {
            let names = Vec::from_iter(self[tally].columns.iter().map(|it| it.name.clone()));
            let show =
                |any: Vec<Expr>| Vec::from_iter(any.iter().map(|it| it.show(&names))).join(", or ");
            match (cut.rankings.get(&tally), cut.conditions_on(tally).map(show)) {
                (Some(ranking), None) => Content::Leaders(tally, ranking.show(&names)),
                (Some(ranking), Some(any)) => {
                    Content::Leaders(tally, format!("{} where {any}", ranking.show(&names)))
                }
                (None, Some(any)) => Content::FilteredTally(tally, any),
                (None, None) => Content::WholeTally(tally),
            }
        });
        let more = Cut::wide(self, relation).map(|_| Content::MoreForOldGames);
        rows.chain(levels).chain(tallies).chain(more).collect()
    }

    fn rows_of(&self, carrier: &Arc<Plan>) -> Content {
        if !carrier.reads_claims() {
            return Content::Rows(carrier.column_names(self));
        }
        Content::SlicedRows(
            carrier.column_names(self),
            Selection::of(carrier, self).show_condition(self),
        )
    }

    /// Whether a holder of `relation` under `other` can go on from its state. An edition does not name
    /// the claims that choose among the keys of a tally which is sent whole anyway.
    pub(crate) fn keeps_state_of(&self, other: &Self, relation: RelationId) -> bool {
        other.get(relation).is_some()
            && self.has_edition(other.edition(relation))
            && self.claims_read(relation) == other.claims_read(relation)
    }

    /// Whether holders of `relation` are sent just what they are under `other`. An edition does not say
    /// whether a tally that is looked up indirectly is also sent whole.
    pub fn sends_alike(&self, other: &Self, relation: RelationId) -> bool {
        let whole = |app| {
            let cut = Cut::of(app, relation);
            Vec::from_iter(cut.whole_tallies.keys().map(|&tally| (tally, cut.conditions_on(tally))))
        };
        self.keeps_state_of(other, relation)
            && self.publishes_alike(other, relation)
            && whole(self) == whole(other)
    }

    /// The variables, by name, of which every holder of a sliced `view` receives the same rows.
    pub fn unsliced_inputs(&self, view: RelationId) -> Vec<&str> {
        let Cut { carriers, whole_tallies, .. } = Cut::of(self, view);
        let of_carriers =
            carriers.iter().filter(|it| !it.reads_claims()).flat_map(|it| it.scanned());
        let is_sliced =
            |condition: &Option<Expr>| condition.as_ref().is_some_and(Expr::reads_claims);
        let tallies = whole_tallies.iter().filter(|(_, any)| !any.iter().all(is_sliced));
        let unsliced = Vec::from_iter(of_carriers.chain(tallies.map(|(tally, _)| *tally)));
        let variables =
            self.relations().filter(|(id, _)| self.reads_claims(view) && unsliced.contains(id));
        variables.map(|(_, variable)| variable.name.as_str()).collect()
    }

    /// The variables, with their names, of which a holder of `view` receives rows that match nothing, and
    /// so are not in the view. It needs them to do a join with a tally or an aggregate itself, to test a
    /// left join, to apply a `LIMIT`, or to multiply its slice by them.
    pub fn unmatched(&self, view: RelationId) -> Vec<(RelationId, &str)> {
        let unmatched = Cut::of(self, view).unmatched;
        let variables = self.relations().filter(|(id, _)| unmatched.contains(id));
        variables.map(|(id, variable)| (id, variable.name.as_str())).collect()
    }
}
