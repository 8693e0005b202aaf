//! Reading by name, with the checks that every read makes.

use driftwood_flow::{App, Gathered, Key, Query, RelationId, Row, Rows, TallyKind, Value};
use driftwood_protocol::device::{Device as Core, DeviceError};

use crate::Error;

/// A product is held as its sides, so its rows may be far more than there is memory for.
pub(crate) const PRODUCT_ROWS_MAX: usize = 1_000_000;

/// The answer to a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The names of its columns.
    pub columns: Vec<String>,
    /// In the order that was asked for.
    pub rows: Vec<Row>,
}

impl Answer {
    /// The answer to `query`, from what it has [gathered](gather).
    pub fn of<S>(query: &Query, gathered: Gathered) -> Result<Self, Error<S>> {
        let columns = query.columns().iter().map(|it| it.name.clone()).collect();
        Ok(Self { columns, rows: gathered.answer()? })
    }
}

/// The variable or view `name`.
pub fn relation<S>(app: &App, name: &str) -> Result<RelationId, Error<S>> {
    app.find(name).ok_or_else(|| Error::UnknownName(name.into()))
}

/// All the rows of `name`, for a read of those that start with `key`.
pub fn held<'a, S>(core: &'a Core, name: &str, key: &[Value]) -> Result<Rows<'a>, Error<S>> {
    let holder = core.holder();
    let relation = relation(holder.app(), name)?;
    DeviceError::unless_live(&holder.app()[relation])?;
    if holder.has_closed(relation, key) {
        return Err(DeviceError::DayClosed(name.into()).into());
    }
    let rows = holder.read(relation).ok_or_else(|| Error::NotHeld(name.into()))?;
    holder.withheld(relation).map_or(Ok(rows), |why| Err(why.into()))
}

/// Up to `limit` of the rows that start with `key`: the first, or those that follow the row `after`.
pub fn select<S>(
    core: &Core,
    name: &str,
    key: &[Value],
    after: Option<&[Value]>,
    limit: usize,
) -> Result<Vec<Row>, Error<S>> {
    let (app, place) = (core.holder().app(), after.unwrap_or(key));
    if !app[relation(app, name)?].could_start_with(place) || !place.starts_with(key) {
        return Err(Error::WrongPlace(name.into()));
    }
    let rows = held(core, name, key)?;
    match after {
        Some(row) => collect(name, &rows, rows.after_with_prefix(row, key).take(limit)),
        None => collect(name, &rows, rows.with_prefix(key).take(limit)),
    }
}

/// A copy of the rows that `query` reads, all of which the device must hold.
pub fn gather<S>(core: &Core, query: &Query) -> Result<Gathered, Error<S>> {
    let holder = core.holder();
    query.gather(holder.calendar(), |id, prefix| held(core, &holder.app()[id].name, prefix))
}

/// The tally `name`, if the value of its `key` may be read.
pub fn tally<S>(core: &Core, name: &str, key: &Key) -> Result<(RelationId, TallyKind), Error<S>> {
    let app = core.holder().app();
    let id = relation(app, name)?;
    DeviceError::unless_live(&app[id])?;
    let kind = app[id].tally_kind().ok_or_else(|| DeviceError::NotATally(name.into()))?;
    if !app[id].accepts_key(key) {
        return Err(DeviceError::WrongKey(name.into(), app[id].key_problem(key)).into());
    }
    if core.holder().has_closed(id, key) {
        return Err(DeviceError::DayClosed(name.into()).into());
    }
    Ok((id, kind))
}

/// Copies `some` of `all`, the rows of `name`, unless that is too many of a product.
fn collect<S>(
    name: &str,
    all: &Rows,
    some: impl Iterator<Item = Row>,
) -> Result<Vec<Row>, Error<S>> {
    let rows_max = if all.is_product() { PRODUCT_ROWS_MAX } else { usize::MAX };
    let rows = Vec::from_iter(some.take(rows_max.saturating_add(1)));
    if rows.len() > rows_max { Err(Error::TooManyRows(name.into())) } else { Ok(rows) }
}
