//! One write to one row of a device table, and how it travels: as its key, with its state as one more value.

use std::collections::BTreeMap;

use driftwood_lattice::{Lattice, table::ColumnId};
use smallvec::SmallVec;

use super::State;
use crate::{
    Edit, EditError, Key, Relation, RelationId, Row, Value,
    app::digest,
    inputs::{check_key, check_row, check_update},
};

/// A write, or all that is known of a row. Either can be merged anywhere, any number of times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowWrite {
    /// The device table.
    pub table: RelationId,
    /// The row's key.
    pub key: Key,
    /// What to merge.
    pub state: State,
}

impl RowWrite {
    /// The most that the values after a row's key may take.
    pub const ROW_BYTES_MAX: usize = 64 << 10;
    /// The same with the metadata of the most columns that a table may have.
    const ENCODED_BYTES_MAX: usize = Self::ROW_BYTES_MAX + (32 << 10);
    /// A later clock, in milliseconds since 1970, is taken for this one: the end of the year 9999.
    pub const CLOCK_MS_MAX: u64 = 253_402_300_800_000;

    /// The write that carries out `edit` on a row that is `known` so, at `clock_ms`. `None` if it changes nothing.
    ///
    /// Only an export may still have a row whose day `is_closed`, so a delete of one takes any earlier insert.
    /// `inserter` names the writer, so that like inserts of one moment are not taken for one.
    pub fn of_edit(
        table: &Relation,
        edit: &Edit,
        known: &State,
        is_closed: bool,
        clock_ms: u64,
        inserter: u32,
    ) -> Result<Option<Self>, EditError> {
        let (key, clock) = (edit.key(table)?, clock_ms.min(Self::CLOCK_MS_MAX));
        let ids = table.heading.columns();
        let state = match edit {
            Edit::Insert { row, .. } => {
                check_row(table, row)?;
                let values = ids.iter().copied().zip(row[table.key_len..].iter().cloned());
                Some(known.insert(clock, inserter << 8 | u32::from(digest(row) as u8), values))
            }
            Edit::Update { columns, .. } => {
                let checked = |(place, value): &(usize, Value)| {
                    check_update(table, *place, value)?;
                    Ok((ids[place - table.key_len], value.clone()))
                };
                // An application may pass a whole row that it has read.
                let others = columns.iter().filter(|(place, value)| key.get(*place) != Some(value));
                let values = others.map(checked).collect::<Result<Vec<_>, _>>()?;
                let is_empty = values.is_empty();
                let state = known.update(clock, values).ok_or_else(|| EditError::NoSuchRow {
                    table: table.name.clone(),
                    key: Row::new(key.iter().cloned()),
                })?;
                Some(state).filter(|_| !is_empty)
            }
            Edit::Delete { .. } if is_closed => known.insert(clock, inserter << 8, []).delete(),
            Edit::Delete { .. } => known.delete(),
        };
        let Some(state) = state else { return Ok(None) };
        // Edits that were made apart can take a row past the limit. It may then still be edited, but not grow.
        let room = Self::ROW_BYTES_MAX.max(value_bytes(known));
        if value_bytes(&state) > Self::ROW_BYTES_MAX || value_bytes(&known.joined(&state)) > room {
            return Err(EditError::RowTooLarge { table: table.name.clone() });
        }
        Ok(Some(Self { table: edit.table(), key, state }))
    }

    /// The key, and then the state.
    pub fn encode(&self) -> Row {
        Row::concat(&self.key, &[self.state.encode().as_slice().into()])
    }

    /// Tells it from every other write.
    pub fn digest(&self) -> u64 {
        digest(&(self.table, self.encode()))
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(table: RelationId, encoded: &[Value]) -> Option<Self> {
        let (state, key) = encoded.split_last()?;
        Some(Self { table, key: Key::new(key.iter().cloned()), state: decode_state(state)? })
    }

    /// The edit that puts it in place of its key's versions.
    pub fn as_version(&self) -> Edit {
        Edit::Insert { table: self.table.versions(), row: self.encode() }
    }

    /// Checks a write from elsewhere against `table`, which must have all the columns of every file.
    pub fn check(&self, table: &Relation) -> Result<(), EditError> {
        check_key(table, &self.key)?;
        let unknown = || EditError::OtherDefinition { table: table.name.clone() };
        if self.state.part_count() != 1 {
            return Err(unknown());
        }
        for (id, value) in self.state.values() {
            check_update(
                table,
                table.key_len + table.heading.place(id).ok_or_else(unknown)?,
                value,
            )?;
        }
        Ok(())
    }

    /// The columns of `table` that it writes, each by its name.
    pub fn named_values(&self, table: &Relation) -> Vec<(String, Value)> {
        let columns = table.columns[table.key_len..].iter().zip(table.heading.columns());
        let values = BTreeMap::from_iter(self.state.values());
        columns.filter_map(|(it, id)| Some((it.name.clone(), (*values.get(id)?).clone()))).collect()
    }
}

pub(crate) fn decode_state(value: &Value) -> Option<State> {
    State::decode(value.as_bytes()?)
}

/// Text and bytes count by their length, a number by its digits, and any other value as 8.
fn value_bytes(state: &State) -> usize {
    let bytes = |value: &Value| match value {
        Value::Numeric(number) => number.to_string().len(),
        _ => value.text_bytes().unwrap_or(8) as usize,
    };
    state.values().map(|(_, value)| bytes(value)).sum()
}

impl Relation {
    /// Whether this has the shape of an [encoded](RowWrite::encode) write to it.
    pub fn accepts_row_write(&self, encoded: &[Value]) -> bool {
        encoded.split_last().is_some_and(|(state, key)| {
            self.accepts_key(key)
                && state.as_bytes().is_some_and(|it| it.len() <= RowWrite::ENCODED_BYTES_MAX)
        })
    }

    /// The id of each column after its key. A column's declaration decides it.
    pub fn column_ids(&self) -> &[ColumnId] {
        self.heading.columns()
    }

    /// The row that a key of this device table shows in `state`. A column that it has never had shows its default.
    pub fn row_in(&self, key: &[Value], state: &State) -> Option<Row> {
        let written = state.is_present().then(|| Vec::from_iter(state.values()))?;
        let columns = self.columns[self.key_len..].iter().zip(self.heading.columns());
        let mut values = SmallVec::<[_; 16]>::from_iter(key);
        for (column, id) in columns {
            let place = written.binary_search_by_key(id, |it| it.0);
            let value = place.map_or(&column.default, |place| written[place].1);
            // No honest writer leaves out a required column, and no reader expects a null in one.
            let fits = value.type_of().map_or(column.nullable, |ty| ty == column.ty);
            values.push(fits.then_some(value)?);
        }
        Some(Row::new(values.into_iter().cloned()))
    }
}
