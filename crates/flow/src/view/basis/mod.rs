//! Judging a holder's rows at a replica that lacks some of the edits under them.
//!
//! A view's *basis* is the table rows that its derivations rest on. A replica that has those rows cuts
//! [`Excerpt`]s of them. Another reads its own tables as if it had merged the excerpts, and derives the
//! carriers' rows under the keys that the holder [wants](Wanted). From that [`Preview`], the holder tells
//! which of its derivations the merge leaves out. Neither replica changes.
//!
//! Invariant: an excerpt has every dot and rank of its rows, so each write wins or loses as in a real merge.
//! Cost: that of the rows which are asked about, and a pass over a table that is joined on other than its key.

mod admission;
mod excerpt;
mod search;
mod verdict;

use std::collections::BTreeSet;

use driftwood_lattice::{DotSet, Lattice};
use serde::{Deserialize, Serialize};

pub use self::{
    excerpt::Excerpt,
    verdict::{Judge, Memberships},
};
use super::{
    cut::{ColumnsRead, Cut, note_columns},
    factors::Factors,
    shape::key_of,
};
use crate::{App, Claims, Key, RelationId, Value, ViewState};

/// The rows that have one of `keys` in these `columns`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Selection {
    columns: Vec<usize>,
    keys: BTreeSet<Key>,
}

/// Some rows of one carrier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    carrier: usize,
    rows: Selection,
}

/// Whose rows are previewed.
#[derive(Clone, Copy)]
pub struct Previewed<'a> {
    /// Defines the relation. It may be of another SQL file than the replica's.
    pub app: &'a App,
    /// The view or table.
    pub relation: RelationId,
    /// If the view is sliced, a preview has only the rows and levels that these select.
    pub claims: &'a Claims,
}

/// What a replica would publish of the rows that were wanted, if it merged some excerpts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// Columns that decide nothing, such as payloads, are null.
    pub state: ViewState,
    /// The replica's own edits.
    pub seen: DotSet,
    /// The dots of the excerpts' rows.
    excerpted: DotSet,
    /// The presence dots of those rows that lack a value which decides, as under a later SQL file.
    unreadable: DotSet,
    /// The presence dots of all rows that have the key of an excerpt's row.
    rivals: DotSet,
}

impl Lattice for Preview {
    fn merge(&mut self, other: &Self) -> bool {
        self.state.merge(&other.state)
            | self.seen.merge(&other.seen)
            | self.excerpted.merge(&other.excerpted)
            | self.unreadable.merge(&other.unreadable)
            | self.rivals.merge(&other.rivals)
    }
}

impl Selection {
    fn has(&self, row: &[Value]) -> bool {
        self.keys.contains(&pick(row, &self.columns))
    }

    /// A selection of an input that has at least these rows. `source` finds a column there.
    fn passed_down(&self, source: impl Fn(usize) -> Option<usize>) -> Self {
        let found = self.columns.iter().enumerate().filter_map(|(at, &it)| Some((at, source(it)?)));
        let (places, columns): (Vec<_>, _) = found.unzip();
        Self { columns, keys: self.keys.iter().map(|key| pick(key, &places)).collect() }
    }
}

fn pick(row: &[Value], columns: &[usize]) -> Key {
    Key::new(columns.iter().map(|&column| row[column].clone()))
}

/// The columns of tables that decide which keys `relation` and its carriers have. For a table, those that
/// decide any view count too, since its holder may compute that.
fn deciding_columns(app: &App, relation: RelationId) -> ColumnsRead {
    let is_computed = |id| !app[relation].is_view() && app.variables_of(id).contains(&relation);
    let views = app.relations().map(|(id, _)| id).filter(|&id| id == relation || is_computed(id));
    let factors = views.flat_map(|view| Factors::of(app, view).plans);
    let mut deciding = ColumnsRead::new();
    for plan in factors.chain(Cut::of(app, relation).carriers) {
        note_columns(app, &plan, key_of(app, &plan).into_iter().collect(), &mut deciding);
    }
    deciding
}
