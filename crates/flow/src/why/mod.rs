//! Why a view has a row under some key, or has none.
//!
//! Nothing is recorded for this. The plan is walked from the top with the key in hand, and a row
//! that fails a test is followed on, so that every reason shows and not only the first.
//!
//! Invariant: unless the search was cut short, the trails that hold end in exactly the view's rows
//! under that key. Cost: the rows looked at, which a key mostly keeps to a few, and which is bounded.

mod claims;
mod fact;
mod search;

pub use self::fact::Reason;
use self::search::Search;
use crate::{Claims, Definition, Plan, RelationId, Replica, Row, Value};

/// The answer to "why is this row showing, or not?".
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Why {
    /// The ways in which such a row is derived, and then those in which it nearly is.
    pub trails: Vec<Trail>,
    /// How many more there are.
    pub trails_left_out: usize,
    /// Whether the search gave up before it had found them all.
    pub cut_short: bool,
}

/// One way from the variables to a row of the view.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trail {
    /// The row, if every reason holds.
    pub row: Option<Row>,
    /// In the order in which they were met.
    pub reasons: Vec<Reason>,
}

impl Replica {
    /// Why `relation` has rows that start with `key`, or has none. Ask only after a step.
    pub fn why(&self, relation: RelationId, key: &[Value], trails_max: usize) -> Why {
        self.why_for(&Claims::default(), relation, key, trails_max)
    }

    /// The same for the slice of `claims`. It shows rows of the view's inputs that are in no slice of theirs.
    pub fn why_for(
        &self,
        claims: &Claims,
        relation: RelationId,
        key: &[Value],
        trails_max: usize,
    ) -> Why {
        let (app, scan) = (self.app(), Plan::Scan(relation));
        let plan = match &app[relation].definition {
            Definition::View(plan) => plan,
            _ => &scan,
        };
        let mut search = Search::new(self, claims);
        let wanted = key.iter().take(app[relation].columns.len()).cloned().enumerate().collect();
        let mut paths = search.paths(plan, &wanted);
        paths.sort_by_key(|path| !path.holds());
        let trails =
            paths.iter().take(trails_max).map(|path| path.trail(app, fact::LEVELS_SHOWN)).collect();
        Why {
            trails,
            trails_left_out: paths.len().saturating_sub(trails_max),
            cut_short: search.is_spent(),
        }
    }
}
