//! Merging two versions of a row of a held table, column by column, as the edges will.
//!
//! A derivation does not say which of its dots is behind which column. So the state of a table has a
//! second carrier, with a *label* for each cell that has been updated: its column, its version, and
//! which of the label's two dots is the cell's. Cost: a few bytes for each such cell.

use std::{cmp::Ordering, collections::BTreeMap};

use driftwood_lattice::{Dot, DotSet, table::Cell};

use crate::{Definition, Derivation, Merge, Relation, Row, Type, Value};

/// The place of the labels among the carriers. The rows come first.
pub(super) const LABELS: usize = 1;
pub(super) const LABEL_TYPES: [Option<Type>; 3] = [Some(Type::Int); 3];

pub(super) fn has_labels(relation: &Relation) -> bool {
    matches!(relation.definition, Definition::Table(_))
}

/// The label of an update of `table`, unless it is of a column that only another SQL file has.
///
/// It rests on the row's `presence` too. An edge may have seen an update without its insert, and a
/// holder that has that edge's frontier must not be taken to have the label.
pub(super) fn label(table: &Relation, presence: Dot, cell: &Cell<Value>) -> Option<Derivation> {
    let place = table.heading.columns().iter().position(|&id| id == cell.column())?;
    let (column, dot_place) = (table.key_len + place, i64::from(cell.dot() > presence));
    let row = [column as i64, cell.version().cast_signed(), dot_place].map(Value::Int);
    Some(Derivation { row: Row::new(row), support: [presence, cell.dot()].into_iter().collect() })
}

/// How two concurrent updates of a cell compare, given their values, and their versions and dots.
pub(super) fn compare(merge: Merge, values: [&Value; 2], updates: [(u64, Dot); 2]) -> Ordering {
    let order = match merge {
        Merge::LastWriter => updates[0].0.cmp(&updates[1].0),
        Merge::Max => values[0].cmp(values[1]),
        Merge::Min => values[1].cmp(values[0]),
    };
    order.then(updates[0].1.cmp(&updates[1].1))
}

/// The column, the version and the row's presence of each updated cell, by its dot.
pub(super) struct Labels(BTreeMap<Dot, (usize, u64, Dot)>);

impl Labels {
    pub fn new<'a>(labels: impl Iterator<Item = &'a Derivation>) -> Self {
        let read = |Derivation { row, support }: &Derivation| {
            let (column, version) = (row[0].as_int()?, row[1].as_int()?);
            let dot = support.iter().nth(row[2].as_int()? as usize)?;
            let presence = support.iter().find(|&other| other != dot)?;
            Some((dot, (column as usize, version.cast_unsigned(), presence)))
        };
        Self(labels.filter_map(read).collect())
    }

    /// The presence dot of a row: the first that its insert minted.
    pub fn presence(&self, table: &Relation, row: &Derivation) -> Option<Dot> {
        let unlabelled = row.support.iter().filter(|dot| !self.0.contains_key(dot));
        let is_default = |dot: Dot, of: Dot| {
            table.heading.columns().iter().any(|column| column.lacking(of.actor) == dot.actor)
        };
        unlabelled
            .clone()
            .find(|&dot| !unlabelled.clone().any(|of| of.actor != dot.actor && is_default(dot, of)))
    }

    /// The merge of two versions of one insert of a row. Adds to `dead` the updates that lose.
    pub fn merge(
        &self,
        table: &Relation,
        own: &Derivation,
        theirs: &Derivation,
        dead: &mut DotSet,
    ) -> Derivation {
        let mut row = own.row.to_vec();
        for (column, value) in row.iter_mut().enumerate() {
            // With no live update of theirs, our cell is the same or has replaced it.
            let Some(other @ (_, their_dot)) = self.update(theirs, column, dead) else { continue };
            if let Some(mine @ (_, own_dot)) = self.update(own, column, dead) {
                let values = [&own.row[column], &theirs.row[column]];
                match compare(table.columns[column].merge, values, [mine, other]) {
                    Ordering::Equal => continue,
                    Ordering::Less => _ = dead.insert(own_dot),
                    Ordering::Greater => {
                        dead.insert(their_dot);
                        continue;
                    }
                }
            }
            *value = theirs.row[column].clone();
        }
        let dots = own.support.iter().chain(theirs.support.iter());
        Derivation { row: Row::new(row), support: dots.filter(|&it| !dead.contains(it)).collect() }
    }

    /// The presence dot of the row that a labelled `update` is of.
    pub fn presence_under(&self, update: Dot) -> Dot {
        self.0[&update].2
    }

    /// The version and the dot of the update that `column` shows, if it shows one that is not dead.
    pub fn update(&self, row: &Derivation, column: usize, dead: &DotSet) -> Option<(u64, Dot)> {
        row.support.iter().filter(|&dot| !dead.contains(dot)).find_map(|dot| {
            self.0.get(&dot).filter(|label| label.0 == column).map(|label| (label.1, dot))
        })
    }
}
