//! Which of a key's concurrent incarnations a table shows, and with which columns.
//!
//! Invariant: the visible rows are a set. Cost: a key's incarnations, nearly always one.

use driftwood_lattice::table::{Incarnation, Record, Table, Transition};

use crate::{Column, Concurrent, Definition, Relation, Row, Value, graph::Batch, rows::versions};

impl Relation {
    /// A stored row of this table, whichever file it was written under: each column in this file's
    /// place, with its default if the row has never had it.
    pub fn row_of(&self, incarnation: &Incarnation<Row>) -> Row {
        let stored = incarnation.row();
        if stored.len() == self.columns.len() && *incarnation.heading() == self.heading {
            return stored.clone();
        }
        let value = |(column, &id): (&Column, _)| {
            incarnation.value(self.key_len, id).unwrap_or(&column.default).clone()
        };
        let rest = self.columns[self.key_len..].iter().zip(self.heading.columns()).map(value);
        Row::concat(&stored[..self.key_len], &Vec::from_iter(rest))
    }

    pub(crate) fn picks_one(&self) -> bool {
        self.definition == Definition::Table(Concurrent::PickOne)
    }
}

/// The visible rows of `table`, in order, from the key with which `start` begins.
pub(crate) fn rows_from<'a>(
    table: &'a Table<Row>,
    relation: &'a Relation,
    start: &[Value],
) -> impl Iterator<Item = Row> + use<'a> {
    let key_len = table.key_len().unwrap_or(0).min(start.len());
    let first = Row::key(&start[..key_len]);
    let mut merged =
        relation.is_device_table().then(|| versions::starting_at(table, relation, first.clone()));
    let mut incarnations = table.starting_at(first).peekable();
    // What is left to show of the current key, the least last.
    let mut rows = Vec::new();
    std::iter::from_fn(move || {
        if let Some(merged) = &mut merged {
            return merged.find_map(|(_, shown)| Some(shown?.row));
        }
        if rows.is_empty() {
            let (key, _) = *incarnations.peek()?;
            while let Some((_, incarnation)) = incarnations.next_if(|(next, _)| *next == key) {
                if relation.picks_one() {
                    rows.clear();
                }
                rows.push(relation.row_of(incarnation));
            }
            rows.sort_by(|a, b| b.cmp(a));
            rows.dedup();
        }
        rows.pop()
    })
}

/// Adds to `batch` what `transition` does to the visible rows.
pub(crate) fn push_changes(
    transition: &Transition<Row>,
    relation: &Relation,
    batch: &mut Batch<Row>,
) {
    let row_of = |incarnation| relation.row_of(incarnation);
    let (before, after) = (transition.before.map(row_of), transition.after.map(row_of));
    let rivals = || transition.rivals();
    if !relation.picks_one() {
        let alone = |row: &Row| rivals().all(|(_, rival)| row_of(rival) != *row);
        return batch.replace(before.filter(alone), after.filter(alone));
    }
    match rivals().last() {
        Some((rival, _)) if rival > transition.presence => {}
        Some((_, rival)) => {
            batch.replace(before.or(Some(row_of(rival))), after.or(Some(row_of(rival))))
        }
        None => batch.replace(before, after),
    }
}
