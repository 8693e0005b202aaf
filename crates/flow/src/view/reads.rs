//! What the carriers of a view do with each column of their tables.
//!
//! A holder needs this to tell what a write that it has only [heard of](super::labels) does to a row.
//! Tables and columns are numbered by their ids, so the numbers are the same for all of one edition.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::table::ColumnId;

use super::cut::Cut;
use crate::{App, Expr, Merge, Plan, RelationId};

/// The tables that a view reads, and their columns but for the keys.
pub(super) struct Reads {
    pub tables: Vec<RelationId>,
    pub columns: Vec<ReadColumn>,
    /// One for each carrier.
    pub carriers: Vec<CarrierUses>,
}

pub(super) struct ReadColumn {
    pub table: RelationId,
    /// In the table's rows.
    pub place: usize,
    pub id: ColumnId,
    pub merge: Merge,
    /// The conditions on this column alone that every scan of the table has.
    pub conditions: Vec<Expr>,
}

/// A table, and a place in its rows.
type Source = (RelationId, usize);

/// What one carrier does with its tables.
#[derive(Default)]
pub(super) struct CarrierUses {
    /// How many times it scans each.
    pub scans: BTreeMap<RelationId, usize>,
    /// For each of its columns, the table's column that it is a plain copy of.
    pub copies: Vec<Option<Source>>,
    /// The columns that it joins on or computes with, their own conditions aside.
    pub computed: BTreeSet<Source>,
    /// The pairs of columns that its joins make equal.
    equal: Vec<[Source; 2]>,
}

type Conditions = BTreeMap<RelationId, Vec<Expr>>;

impl Reads {
    pub fn of(app: &App, cut: &Cut) -> Self {
        let mut conditions = Conditions::new();
        cut.carriers.iter().for_each(|carrier| note_conditions(carrier, &[], &mut conditions));
        let (read, mut columns) = (cut.columns_read(app), Vec::new());
        for (&table, places) in &read {
            let relation = &app[table];
            for &place in places.range(relation.key_len..) {
                let own = conditions[&table].iter().filter(|it| it.columns().contains(&place));
                columns.push(ReadColumn {
                    table,
                    place,
                    id: relation.heading.columns()[place - relation.key_len],
                    merge: relation.columns[place].merge,
                    conditions: own.cloned().collect(),
                });
            }
        }
        columns.sort_by_key(|column| (column.table, column.id));
        let carriers = cut.carriers.iter().map(|plan| {
            let mut uses = CarrierUses::default();
            uses.copies = uses.trace(app, plan, &conditions);
            uses
        });
        Self { tables: read.into_keys().collect(), columns, carriers: carriers.collect() }
    }

    /// The columns of `table`, each with its number.
    pub fn columns_of(&self, table: RelationId) -> impl Iterator<Item = (usize, &ReadColumn)> {
        self.columns.iter().enumerate().filter(move |(_, column)| column.table == table)
    }
}

impl CarrierUses {
    /// Whether these columns of the carrier pick out one row of each of its tables, as a campaign's
    /// id picks out the campaign and then its contract.
    pub fn picks_rows(&self, app: &App, key: &[usize]) -> bool {
        let mut known = BTreeSet::from_iter(key.iter().filter_map(|&place| self.copies[place]));
        let mut open = Vec::from_iter(self.scans.keys().copied());
        loop {
            let before = (known.len(), open.len());
            let is_picked = |table: &mut RelationId| {
                let has_key = (0..app[*table].key_len).all(|it| known.contains(&(*table, it)));
                has_key && app[*table].picks_one() && self.scans[table] == 1
            };
            for table in Vec::from_iter(open.extract_if(.., is_picked)) {
                known.extend((0..app[table].columns.len()).map(|place| (table, place)));
            }
            for pair in &self.equal {
                if pair.iter().any(|source| known.contains(source)) {
                    known.extend(pair);
                }
            }
            if before == (known.len(), open.len()) {
                return open.is_empty();
            }
        }
    }

    /// Notes what `plan` does, and returns the source of each of its columns that is a copy.
    fn trace(&mut self, app: &App, plan: &Plan, conditions: &Conditions) -> Vec<Option<Source>> {
        let inputs = plan.inputs().into_iter().map(|input| self.trace(app, input, conditions));
        let below = Vec::from_iter(inputs.flatten());
        let mut compute = |expr: &Expr, offset: usize| {
            expr.each_column(&mut |column| self.computed.extend(below[offset + column]));
        };
        match plan {
            Plan::Scan(table) => {
                *self.scans.entry(*table).or_default() += 1;
                return Vec::from_iter((0..plan.width(app)).map(|place| Some((*table, place))));
            }
            Plan::Map { columns, .. } => {
                let computed = columns.iter().filter(|expr| expr.as_column().is_none());
                computed.for_each(|expr| compute(expr, 0));
                return Vec::from_iter(columns.iter().map(|expr| below[expr.as_column()?]));
            }
            Plan::Filter { input, condition } => {
                let is_own = |test: &Expr| matches!(&**input, Plan::Scan(table) if conditions[table].contains(test));
                let others = condition.conjuncts().into_iter().filter(|test| !is_own(test));
                others.for_each(|test| compute(test, 0));
            }
            Plan::Join { left, on, condition, .. } => {
                condition.iter().for_each(|condition| compute(condition, 0));
                for (left_key, right_key) in on {
                    compute(left_key, 0);
                    compute(right_key, left.width(app));
                    let source = |key: &Expr, offset| below[offset + key.as_column()?];
                    let pair = source(left_key, 0).zip(source(right_key, left.width(app)));
                    self.equal.extend(pair.map(<[_; 2]>::from));
                }
            }
            Plan::Product { .. } => {}
            _ => {
                self.computed.extend(below.into_iter().flatten());
                return vec![None; plan.width(app)];
            }
        }
        below
    }
}

/// `tests` are the conditions of the filter directly above `plan`, if there is one.
fn note_conditions(plan: &Plan, tests: &[&Expr], conditions: &mut Conditions) {
    match plan {
        Plan::Scan(table) => {
            let on_one_column = tests.iter().copied().filter(|test| test.columns().len() == 1);
            let common =
                conditions.entry(*table).or_insert_with(|| on_one_column.cloned().collect());
            common.retain(|test| tests.contains(&test));
        }
        Plan::Filter { input, condition } => {
            note_conditions(input, &condition.conjuncts(), conditions);
        }
        _ => plan.inputs().into_iter().for_each(|input| note_conditions(input, &[], conditions)),
    }
}
