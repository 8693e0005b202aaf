//! What a view's holder receives, in terms that the author of the SQL file knows.
//!
//! A holder gets more than the view's columns, so whoever grants a view should see this.

use super::cut::Cut;
use crate::{App, RelationId};

/// One part of what travels to a replica that holds a view without its inputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// Rows with these columns, before any fold, or any condition on a tally, is applied.
    Rows(Vec<String>),
    /// A tally's count under each of those rows' keys, rounded down except at its limit.
    CoarseLevels(RelationId),
    /// A tally's exact value under each of those rows' keys.
    ExactLevels(RelationId),
    /// All of a tally, exactly.
    WholeTally(RelationId),
    /// A tally's exact values under the keys that meet this condition.
    FilteredTally(RelationId, String),
}

impl App {
    /// All that a holder of `relation` receives.
    pub fn contents(&self, relation: RelationId) -> Vec<Content> {
        let cut = Cut::of(self, relation);
        let rows = cut.carriers.iter().map(|plan| Content::Rows(plan.column_names(self)));
        let levels = cut.lookups.iter().map(|lookup| match lookup.limits {
            Some(_) => Content::CoarseLevels(lookup.tally),
            None => Content::ExactLevels(lookup.tally),
        });
        let tallies = cut.whole_tallies.keys().map(|&tally| {
            let Some(conditions) = cut.conditions_on(tally) else {
                return Content::WholeTally(tally);
            };
            let names = Vec::from_iter(self[tally].columns.iter().map(|it| it.name.clone()));
            let conditions = Vec::from_iter(conditions.iter().map(|it| it.show(&names)));
            Content::FilteredTally(tally, conditions.join(", or "))
        });
        rows.chain(levels).chain(tallies).collect()
    }

    /// The variables, with their names, of which a holder of `view` receives rows that match nothing, and
    /// so are not in the view. It needs them to do a join with a tally or an aggregate itself.
    pub fn unmatched(&self, view: RelationId) -> Vec<(RelationId, &str)> {
        let unmatched = Cut::of(self, view).unmatched;
        let variables = self.relations().filter(|(id, _)| unmatched.contains(id));
        variables.map(|(id, variable)| (id, variable.name.as_str())).collect()
    }
}
