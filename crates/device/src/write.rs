//! Writing by name: rows and tallies, in one call.

use driftwood_flow::{App, Edit, Generator, Key, Relation, RelationId, Row, TallyOp, Value};
use driftwood_protocol::{
    Storage,
    device::{Device as Core, DeviceError, WriteId},
};

use crate::{Error, read};

/// Some columns of a row, each with its name.
pub type Columns = Vec<(String, Value)>;

/// One operation of a write. Each names its variable first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Puts a row in a table, in place of any with its key. A column that is left out takes its default.
    Insert(String, Columns),
    /// Changes some columns of the row with this key, which the device must hold.
    Update(String, Key, Columns),
    /// Removes the row with this key, if the device holds one.
    Delete(String, Key),
    /// Writes one key of a tally.
    Tally(String, Key, TallyOp),
}

impl Operation {
    /// As [`Self::Insert`].
    pub fn insert<'a>(table: &str, row: impl IntoIterator<Item = (&'a str, Value)>) -> Self {
        Self::Insert(table.into(), owned(row))
    }

    /// As [`Self::Update`].
    pub fn update<'a>(
        table: &str,
        key: impl Into<Key>,
        columns: impl IntoIterator<Item = (&'a str, Value)>,
    ) -> Self {
        Self::Update(table.into(), key.into(), owned(columns))
    }

    /// As [`Self::Delete`].
    pub fn delete(table: &str, key: impl Into<Key>) -> Self {
        Self::Delete(table.into(), key.into())
    }

    /// Adds to a counter.
    pub fn add(tally: &str, key: impl Into<Key>, amount: i64) -> Self {
        Self::Tally(tally.into(), key.into(), TallyOp::Add(amount))
    }
}

fn owned<'a>(columns: impl IntoIterator<Item = (&'a str, Value)>) -> Columns {
    columns.into_iter().map(|(name, value)| (name.into(), value)).collect()
}

/// The operations of one call, with their names resolved and their defaults filled in.
#[derive(Clone, Debug, Default)]
pub struct Call {
    tallies: Vec<(RelationId, Key, TallyOp)>,
    edits: Vec<Edit>,
    clock_ms: u64,
}

impl Call {
    /// Checks the names in `operations`.
    pub fn new<S>(
        app: &App,
        operations: impl IntoIterator<Item = Operation>,
        generator: &Generator,
    ) -> Result<Self, Error<S>> {
        let clock_ms = (generator.now_us / 1000).try_into().unwrap_or(0);
        let mut call = Self { clock_ms, ..Self::default() };
        let table = |name: &str| match read::relation(app, name)? {
            id if app[id].is_device_table() => Ok::<_, Error<S>>(id),
            _ => Err(DeviceError::NotForDevices(name.into()).into()),
        };
        for operation in operations {
            match operation {
                Operation::Tally(name, key, op) => {
                    call.tallies.push((read::relation(app, &name)?, key, op))
                }
                Operation::Insert(name, given) => {
                    let table = table(&name)?;
                    let defaults = app[table].columns.iter().map(|it| generator.default_of(it));
                    let mut row = Vec::from_iter(defaults);
                    places(&app[table], given)?.into_iter().for_each(|(at, it)| row[at] = it);
                    call.edits.push(Edit::Insert { table, row: Row::new(row) });
                }
                Operation::Update(name, key, given) => {
                    let table = table(&name)?;
                    call.edits.push(Edit::Update {
                        table,
                        key,
                        columns: places(&app[table], given)?,
                    });
                }
                Operation::Delete(name, key) => {
                    call.edits.push(Edit::Delete { table: table(&name)?, key })
                }
            }
        }
        Ok(call)
    }

    /// The rows that it inserts, whole, in order.
    pub fn inserted_rows(&self) -> impl Iterator<Item = &Row> {
        self.edits.iter().filter_map(|edit| match edit {
            Edit::Insert { row, .. } => Some(row),
            _ => None,
        })
    }

    /// Saves all of it, or none.
    pub fn save(&self, core: &mut Core, disk: &mut dyn Storage) -> Result<WriteId, DeviceError> {
        core.write_with_rows(disk, self.tallies.iter().cloned(), &self.edits, self.clock_ms)
    }
}

fn places<S>(table: &Relation, columns: Columns) -> Result<Vec<(usize, Value)>, Error<S>> {
    let place = |(column, value): (String, _)| match table.column(&column) {
        Some(place) => Ok((place, value)),
        None => Err(Error::UnknownColumn { table: table.name.clone(), column }),
    };
    columns.into_iter().map(place).collect()
}
