//! Telling the holder of a view which write took the place of which.
//!
//! A derivation is only a row and some dots, and a death does not say what killed it. That is enough
//! until two sides of a partition have to be [merged](super::merge). So after the carriers of its cut,
//! a state has two more, of *labels*: one for updated cells, and one for rows that were inserted again.
//! Labels are derivations too, so they travel and die like any other. They hold no key and no value.
//!
//! Invariant: a label depends only on its dots. Cost: about ten bytes for each, and none for a row
//! that was inserted once and never updated.

use driftwood_lattice::{
    Actor, Dot,
    table::{Incarnation, Transition},
};

use super::reads::Reads;
use crate::{Derivation, Relation, RelationId, Row, Type, Value, inputs::origin};

/// The columns of the two carriers.
pub(super) const TYPES: [&[Type]; 2] =
    [&[Type::Bool, Type::Bool, Type::Int, Type::Int], &[Type::Int; 3]];

/// A write of one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CellLabel {
    /// The label rests on this too. An edge may have seen an update without its insert, and a holder
    /// that has that edge's frontier must not be taken to have the label.
    pub presence: Dot,
    pub dot: Dot,
    /// Its number in [`Reads::columns`].
    pub column: usize,
    pub version: u64,
    /// Whether its value fails the column's conditions, as `active = false` does.
    pub excludes: bool,
}

/// An insert that replaced a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct InsertLabel {
    pub presence: Dot,
    /// Its number in [`Reads::tables`].
    pub table: usize,
    /// See [`origin`].
    pub origin: Dot,
}

/// Adds to the two `carriers` the labels that a change of one row of `table` gives rise to.
pub(super) fn publish(
    reads: &Reads,
    (table, relation): (RelationId, &Relation),
    transition: &Transition<Row>,
    carriers: &mut [Vec<Derivation>; 2],
) {
    let Transition { presence, before, after: Some(after), .. } = *transition else { return };
    let origin = origin::of_replacement(relation, after);
    if let (Some(origin), None) = (origin, before) {
        let table = reads.tables.binary_search(&table).expect("it is read");
        carriers[1].push(InsertLabel { presence, table, origin }.encode());
    }
    for (number, column) in reads.columns_of(table) {
        let dot_in = |incarnation: &Incarnation<Row>| incarnation.dot_of(presence, column.id);
        let (dot, update) = (dot_in(after), after.updates().find(|it| it.column() == column.id));
        // Whoever holds a row from a first insert already knows that its values pass.
        if before.map(dot_in) == Some(dot) || update.is_none() && origin.is_none() {
            continue;
        }
        let excludes = column.conditions.iter().any(|test| !test.holds(&relation.row_of(after)));
        if update.is_some() || excludes {
            let version = update.map_or(0, |update| update.version());
            let label = CellLabel { presence, dot, column: number, version, excludes };
            carriers[0].push(label.encode());
        }
    }
}

impl CellLabel {
    fn encode(self) -> Derivation {
        let Self { presence, dot, column, version, excludes } = self;
        let row: [Value; 4] = [
            (presence < dot).into(),
            excludes.into(),
            (column as i64).into(),
            version.cast_signed().into(),
        ];
        Derivation { row: Row::new(row), support: [presence, dot].into_iter().collect() }
    }

    pub fn decode(Derivation { row, support }: &Derivation) -> Option<Self> {
        let ([first, second], [is_presence_first, excludes]) = (
            <[Dot; 2]>::try_from(&support.dots()[..]).ok()?,
            [0, 1].map(|place| row[place] == Value::Bool(true)),
        );
        let (presence, dot) = if is_presence_first { (first, second) } else { (second, first) };
        let (column, version) = (row[2].as_int()? as usize, row[3].as_int()?.cast_unsigned());
        Some(Self { presence, dot, column, version, excludes })
    }
}

impl InsertLabel {
    fn encode(self) -> Derivation {
        let row = [self.table as u64, self.origin.actor.0, self.origin.seq];
        let row = Row::new(row.map(|number| number.cast_signed().into()));
        Derivation { row, support: [self.presence].into_iter().collect() }
    }

    pub fn decode(Derivation { row, support }: &Derivation) -> Option<Self> {
        let number = |place: usize| Some(row[place].as_int()?.cast_unsigned());
        let origin = Dot { actor: Actor(number(1)?), seq: number(2)? };
        Some(Self { presence: support.iter().next()?, table: number(0)? as usize, origin })
    }
}
