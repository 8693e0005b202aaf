//! What tables mean, as a function of the *set of operations* that a replica has heard of.
//!
//! The model has no dots, no deltas and no merge. It forgets nothing: an operation names the
//! operations that its author saw, and every read starts again from all of them.

use std::{cmp::Ordering, collections::BTreeMap};

use driftwood_flow::{App, Concurrent, Definition, Edit, Merge, RelationId, Value};
use driftwood_lattice::{Actor, Level};

use super::{naive::RowSet, reached::Reached};

/// Names an operation. Of two concurrent ones, the greater wins.
pub type Stamp = (Actor, usize);

/// Some operations, by name.
pub type Operations = BTreeMap<Stamp, Operation>;

/// All that one replica has heard of.
#[derive(Clone, Default)]
pub struct Inputs {
    pub operations: Operations,
    pub levels: BTreeMap<(RelationId, Vec<Value>), Level>,
}

/// One edit, with what its author saw.
#[derive(Clone)]
pub struct Operation {
    table: RelationId,
    key: Vec<Value>,
    /// The row, if this is an insert.
    inserted: Option<Vec<Value>>,
    /// The inserts that this one replaces or deletes.
    removed: Vec<Stamp>,
    written: Vec<Write>,
}

/// A new value for one column of one insert's row.
#[derive(Clone)]
struct Write {
    insert: Stamp,
    column: usize,
    /// How many writes, each after seeing the last, led to this one.
    depth: u64,
    value: Value,
}

impl Inputs {
    /// Carries out an edit, unless it updates a row that is not there.
    pub fn edit(&mut self, app: &App, stamp: Stamp, edit: &Edit) -> Option<()> {
        let (table, key) = match edit {
            Edit::Insert { table, row } => (*table, row[..app[*table].key_len].to_vec()),
            Edit::Update { table, key, .. } | Edit::Delete { table, key } => (*table, key.to_vec()),
        };
        let seen = self.standing(table).remove(&key).unwrap_or_default();
        let blank = Operation { table, key, inserted: None, removed: vec![], written: vec![] };
        let operation = match edit {
            Edit::Insert { row, .. } => {
                Operation { inserted: Some(row.to_vec()), removed: seen, ..blank }
            }
            Edit::Delete { .. } => Operation { removed: seen, ..blank },
            Edit::Update { .. } if seen.is_empty() => return None,
            Edit::Update { columns, .. } => {
                let cells =
                    seen.iter().flat_map(|&insert| columns.iter().map(move |c| (insert, c)));
                let written = cells.map(|(insert, (column, value))| {
                    let (_, shown) = self.cell(app, insert, *column);
                    Write { depth: shown.depth + 1, value: value.clone(), ..shown }
                });
                Operation { written: written.collect(), ..blank }
            }
        };
        self.operations.insert(stamp, operation);
        Some(())
    }

    /// Hears of operations.
    pub fn hear(&mut self, operations: &Operations, reached: &Reached) {
        for (&stamp, operation) in operations {
            if !self.operations.contains_key(&stamp) {
                self.note_rare_cases(stamp, operation, reached);
                self.operations.insert(stamp, operation.clone());
            }
        }
    }

    pub fn raise(&mut self, tally: RelationId, key: &[Value], to: Level) {
        let level = self.levels.entry((tally, key.to_vec())).or_default();
        *level = Level { up: level.up.max(to.up), down: level.down.max(to.down) };
    }

    pub fn level(&self, tally: RelationId, key: &[Value]) -> Level {
        self.levels.get(&(tally, key.to_vec())).copied().unwrap_or_default()
    }

    /// The rows of a variable.
    pub fn rows(&self, app: &App, variable: RelationId) -> RowSet {
        let standing = self.standing(variable).into_values();
        match app[variable].definition {
            Definition::Table(Concurrent::KeepAll) => {
                standing.flatten().map(|insert| self.row(app, insert)).collect()
            }
            Definition::Table(Concurrent::PickOne) => {
                standing.filter_map(|it| it.into_iter().max()).map(|it| self.row(app, it)).collect()
            }
            Definition::Table(Concurrent::Merge) => unreachable!("no schema here has one"),
            Definition::Tally(kind) => (self.levels.iter())
                .filter(|((tally, _), level)| *tally == variable && kind.is_present(**level))
                .map(|((_, key), level)| {
                    key.iter()
                        .cloned()
                        .chain((!kind.is_set()).then(|| kind.value(*level)))
                        .collect()
                })
                .collect(),
            Definition::View(_) => panic!("a view is not a variable"),
        }
    }

    /// For each key, the inserts that nothing has removed.
    fn standing(&self, table: RelationId) -> BTreeMap<Vec<Value>, Vec<Stamp>> {
        let mut standing = BTreeMap::<_, Vec<_>>::new();
        for (&stamp, operation) in &self.operations {
            if operation.table == table && operation.inserted.is_some() && !self.is_removed(stamp) {
                standing.entry(operation.key.clone()).or_default().push(stamp);
            }
        }
        standing
    }

    fn is_removed(&self, insert: Stamp) -> bool {
        self.operations.values().any(|operation| operation.removed.contains(&insert))
    }

    fn row(&self, app: &App, insert: Stamp) -> Vec<Value> {
        let width = app[self.operations[&insert].table].columns.len();
        (0..width).map(|column| self.cell(app, insert, column).1.value).collect()
    }

    /// The write that wins one column of an insert's row. It may be the insert's own.
    fn cell(&self, app: &App, insert: Stamp, column: usize) -> (Stamp, Write) {
        let Operation { table, inserted, .. } = &self.operations[&insert];
        let value = inserted.as_ref().expect("it is an insert")[column].clone();
        let first = Write { insert, column, depth: 0, value };
        let rule = app[*table].columns[column].merge;
        let winner = |a, b| std::cmp::max_by(a, b, |&a, &b| rank(rule, a, b));
        let (stamp, write) = self.writes(insert, column).fold((insert, &first), winner);
        (stamp, write.clone())
    }

    fn writes(&self, insert: Stamp, column: usize) -> impl Iterator<Item = (Stamp, &Write)> {
        (self.operations.iter())
            .flat_map(|(&stamp, it)| it.written.iter().map(move |write| (stamp, write)))
            .filter(move |(_, write)| write.insert == insert && write.column == column)
    }

    fn note_rare_cases(&self, stamp: Stamp, new: &Operation, reached: &Reached) {
        let unheard = |insert: &Stamp| !self.operations.contains_key(insert);
        let standing = self.standing(new.table).remove(&new.key).unwrap_or_default();
        let survives = |insert: &Stamp| !new.removed.contains(insert);
        let inserts = new.inserted.is_some();
        let deletes = !inserts && !new.removed.is_empty();
        let others_survive = standing.iter().any(survives);
        let winner_goes = standing.iter().max().is_some_and(|winner| !survives(winner));
        reached.note("inserts of one key are concurrent", inserts && others_survive);
        reached.note("an insert arrives after its removal", inserts && self.is_removed(stamp));
        reached.note("an insert survives a concurrent delete", deletes && others_survive);
        reached.note("a shadowed row shows again", deletes && winner_goes && others_survive);
        for write in &new.written {
            let depths = || self.writes(write.insert, write.column).map(|(_, other)| other.depth);
            let covered =
                standing.contains(&write.insert) && standing.last() != Some(&write.insert);
            reached.note("an update arrives before its insert", unheard(&write.insert));
            reached.note("an update arrives after a removal", self.is_removed(write.insert));
            reached.note("an update arrives after a later one", depths().any(|d| d > write.depth));
            reached.note("updates of one cell are concurrent", depths().any(|d| d == write.depth));
            reached.note("a shadowed row is updated", covered);
        }
    }
}

/// Orders two writes of one cell. The greater wins.
fn rank(rule: Merge, (stamp, a): (Stamp, &Write), (other, b): (Stamp, &Write)) -> Ordering {
    let by_rule = match rule {
        Merge::LastWriter => a.depth.cmp(&b.depth),
        Merge::Max => a.value.cmp(&b.value),
        Merge::Min if a.value == Value::Null || b.value == Value::Null => a.value.cmp(&b.value),
        Merge::Min => b.value.cmp(&a.value),
    };
    by_rule.then(stamp.cmp(&other))
}
