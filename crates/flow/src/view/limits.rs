//! Finding the newer limit, such as a cap, when each side of a partition has changed a row of a view.
//!
//! Counts go on rising after a holder has chosen between two versions of a row. So it is not enough
//! that both are listed now: the one that it keeps must have the limit that their merge has. A view's
//! state therefore [labels](super::cells) each update of a column that a count is compared with, in
//! a carrier after the exclusions. Only an [overlay](super::overlay) reads it.
//!
//! Cost: about ten bytes for each row whose limit has been updated.

use std::cmp::Ordering;

use driftwood_lattice::{Dot, DotSet, table::Cell};

use super::{
    cells::{self, Labels},
    cut::Cut,
};
use crate::{App, Derivation, Expr, Merge, Plan, Relation, RelationId, Row, Value};

/// The columns of the carriers that a count is compared with, and that are copies of a table's.
pub(super) struct Limits(Vec<LimitColumn>);

struct LimitColumn {
    carrier: usize,
    /// In the carrier's rows.
    place: usize,
    table: RelationId,
    /// In the table's rows.
    column: usize,
    merge: Merge,
    /// How many dots of a derivation die when its row of the table is inserted again.
    insert_dots: usize,
}

impl Limits {
    pub fn of(app: &App, cut: &Cut) -> Self {
        let (read, mut all) = (cut.columns_read(app), Vec::new());
        for lookup in &cut.lookups {
            let (carrier, plan) = (lookup.carrier, &cut.carriers[lookup.carrier]);
            for place in lookup.limits.iter().flatten().flat_map(|limit| limit.value.columns()) {
                // In a self-join, there is no telling which of the table's two rows a label is of.
                let origin = origin(app, plan, place).filter(|it| count_scans(plan, it.0) == 1);
                let Some((table, column)) = origin else { continue };
                let merge = app[table].columns[column].merge;
                let insert_dots = 1 + read[&table].range(app[table].key_len..).count();
                all.push(LimitColumn { carrier, place, table, column, merge, insert_dots });
            }
        }
        Self(all)
    }

    /// The labels for an update of a row of `table`. Each has its limit's number in place of a column.
    pub fn labels(
        &self,
        (table, relation): (RelationId, &Relation),
        presence: Dot,
        cell: &Cell<Value>,
    ) -> impl Iterator<Item = Derivation> {
        let limits = self.0.iter().enumerate().filter(move |(_, limit)| limit.table == table);
        limits.filter_map(move |(number, limit)| {
            let Derivation { row, support } = cells::label(relation, presence, cell)?;
            let renumbered = [Value::Int(number as i64), row[1].clone(), row[2].clone()];
            (row[0] == Value::Int(limit.column as i64))
                .then(|| Derivation { row: Row::new(renumbered), support })
        })
    }

    /// `own` with the newer of each limit in which it differs from `theirs`. None if no limit
    /// differs, or if there is no telling which is the newer.
    pub fn merge(
        &self,
        carrier: usize,
        [own, theirs]: [&Derivation; 2],
        labels: &Labels,
        dead: &DotSet,
    ) -> Option<Derivation> {
        let differs =
            |it: &LimitColumn| it.carrier == carrier && own.row[it.place] != theirs.row[it.place];
        self.0.iter().any(differs).then_some(())?;
        let (mut row, mut support) = (own.row.to_vec(), own.support.dots().to_vec());
        for (number, limit) in self.0.iter().enumerate().filter(|it| differs(it.1)) {
            let updates = [own, theirs].map(|version| labels.update(version, number, dead));
            // Updates compare only if both versions come from the insert that they are of.
            let is_shared = |(_, dot): &(u64, Dot)| {
                let presence = labels.presence_under(*dot);
                [own, theirs].iter().all(|it| it.support.dots().contains(&presence))
            };
            let order = match updates.map(|update| update.filter(is_shared)) {
                [Some(mine), Some(other)] => {
                    let values = [own, theirs].map(|it| &it.row[limit.place]);
                    cells::compare(limit.merge, values, [mine, other])
                }
                [Some(_), None] => Ordering::Greater,
                [None, Some(_)] => Ordering::Less,
                [None, None] => {
                    limit.may_be_replaced(theirs, dead).cmp(&limit.may_be_replaced(own, dead))
                }
            };
            match order {
                Ordering::Equal => return None,
                Ordering::Greater => {}
                Ordering::Less => {
                    row[limit.place] = theirs.row[limit.place].clone();
                    support.retain(|&dot| updates[0].is_none_or(|loser| loser.1 != dot));
                    support.extend(updates[1].map(|winner| winner.1));
                }
            }
        }
        Some(Derivation { row: Row::new(row), support: support.into_iter().collect() })
    }
}

impl LimitColumn {
    /// Whether so many of its dots are dead that the table's row may have been inserted again.
    fn may_be_replaced(&self, version: &Derivation, dead: &DotSet) -> bool {
        version.support.iter().filter(|&dot| dead.contains(dot)).count() >= self.insert_dots
    }
}

/// The table and the column that this column of `plan` is a copy of, if it is one.
fn origin(app: &App, plan: &Plan, place: usize) -> Option<(RelationId, usize)> {
    match plan {
        Plan::Scan(table) => Some((*table, place)),
        Plan::Filter { input, .. } => origin(app, input, place),
        Plan::Map { input, columns } => match columns[place] {
            Expr::Column(column) => origin(app, input, column),
            _ => None,
        },
        Plan::Product { left, right } | Plan::Join { left, right, .. } => {
            match place.checked_sub(left.width(app)) {
                Some(place) => origin(app, right, place),
                None => origin(app, left, place),
            }
        }
        _ => None,
    }
}

fn count_scans(plan: &Plan, table: RelationId) -> usize {
    let below = plan.inputs().into_iter().map(|input| count_scans(input, table));
    usize::from(*plan == Plan::Scan(table)) + below.sum::<usize>()
}
