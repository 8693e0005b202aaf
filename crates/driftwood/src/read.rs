//! Reading. Rows are read from memory, and every read shows only what is on disk.

use std::time::Duration;

use crate::state::{Commit, State};
use crate::{Device, DeviceError, Error, Key, Row, Rows, Value};

/// A product is held as its sides, so its rows may be far more than there is memory for.
pub(crate) const PRODUCT_ROWS_MAX: usize = 1_000_000;

impl Device {
    /// Every row of the variable or view `name`, in order.
    pub fn rows(&self, name: &str) -> Result<Vec<Row>, Error> {
        self.select(name, &[], None, usize::MAX)
    }

    /// The first row of `name` that starts with `key`.
    pub fn get(&self, name: &str, key: impl Into<Key>) -> Result<Option<Row>, Error> {
        Ok(self.select(name, &key.into(), None, 1)?.pop())
    }

    /// Up to `limit` rows of `name`: the first, or those that follow the row `after`.
    pub fn page(&self, name: &str, after: Option<&Row>, limit: usize) -> Result<Vec<Row>, Error> {
        self.select(name, &[], after.map(|row| &row[..]), limit)
    }

    /// A [page](Self::page) of the rows that start with `key`.
    pub fn select(
        &self,
        name: &str,
        key: &[Value],
        after: Option<&[Value]>,
        limit: usize,
    ) -> Result<Vec<Row>, Error> {
        let relation = &self.app()[self.relation(name)?];
        let place = after.unwrap_or(key);
        if !relation.could_start_with(place) || !place.starts_with(key) {
            return Err(Error::WrongPlace(name.into()));
        }
        let mut state = self.state();
        let rows = self.held_under(&mut state, name, key)?;
        match after {
            Some(row) => collect(name, &rows, rows.after_with_prefix(row, key).take(limit)),
            None => collect(name, &rows, rows.with_prefix(key).take(limit)),
        }
    }

    /// Lends the rows of `name` to `reader`, to count or search without a copy.
    ///
    /// Writes wait for `reader`, so it should be brief, and it must not call the device.
    pub fn read<T>(&self, name: &str, reader: impl FnOnce(Rows) -> T) -> Result<T, Error> {
        Ok(reader(self.held(&mut self.state(), name)?))
    }

    /// What this device knows of one key of a tally, subscribed or not: its own writes, on top of
    /// what edges have told it. For a counter that is a lower bound, which falls only in a
    /// [reset](crate::Event::Reset). If the role may read neither the tally nor a view of it, no
    /// edge tells anything, and this is only what the device has written since its last reset.
    pub fn value(&self, tally: &str, key: impl Into<Key>) -> Result<Value, Error> {
        let id = self.relation(tally)?;
        DeviceError::unless_live(&self.app()[id])?;
        let kind =
            self.app()[id].tally_kind().ok_or_else(|| DeviceError::NotATally(tally.into()))?;
        let key = key.into();
        if !self.app()[id].accepts_key(&key) {
            return Err(DeviceError::WrongKey(tally.into()).into());
        }
        let mut state = self.state();
        let core = state.core()?;
        if core.holder().has_closed(id, &key) {
            return Err(DeviceError::DayClosed(tally.into()).into());
        }
        Ok(kind.value(match core.level_in_memory(id, &key) {
            Some(level) => level,
            None => state
                .transact(Commit::WhenThereIsRoom, |core, disk| Ok(core.level(disk, id, &key)))?,
        }))
    }

    /// A threshold read: waits until `condition` holds of the rows of `name`. False after `timeout`.
    ///
    /// Choose a condition that stays true, such as a count that has reached a number: then every
    /// replica gives the same answer. The rules for [`Self::read`]'s closure apply.
    ///
    /// ```no_run
    /// # use driftwood::{Device, Error, Value};
    /// # fn example(device: &Device) -> Result<(), Error> {
    /// let is_a_hit = device.wait_until("plays", std::time::Duration::from_secs(60), |rows| {
    ///     rows.with_prefix(&[Value::Int(7)]).any(|row| row[1] >= Value::Int(1000))
    /// })?;
    /// # Ok(())
    /// # }
    /// ```
    pub fn wait_until(
        &self,
        name: &str,
        timeout: Duration,
        mut condition: impl FnMut(Rows) -> bool,
    ) -> Result<bool, Error> {
        let holds = |state: &mut State| Ok(condition(self.held(state, name)?).then_some(()));
        Ok(self.wait(timeout, holds)?.is_some())
    }

    pub(crate) fn held<'a>(&self, state: &'a mut State, name: &str) -> Result<Rows<'a>, Error> {
        self.held_under(state, name, &[])
    }

    /// All the rows, for a read of those that start with `key`.
    fn held_under<'a>(
        &self,
        state: &'a mut State,
        name: &str,
        key: &[Value],
    ) -> Result<Rows<'a>, Error> {
        let relation = self.relation(name)?;
        DeviceError::unless_live(&self.app()[relation])?;
        let holder = state.core()?.holder();
        if holder.has_closed(relation, key) {
            return Err(DeviceError::DayClosed(name.into()).into());
        }
        let rows = holder.read(relation).ok_or_else(|| Error::NotHeld(name.into()))?;
        holder.withheld(relation).map_or(Ok(rows), |why| Err(why.into()))
    }
}

/// Copies `some` of `all`, the rows of `name`, unless that is too many of a product.
fn collect(name: &str, all: &Rows, some: impl Iterator<Item = Row>) -> Result<Vec<Row>, Error> {
    let rows_max = if all.is_product() { PRODUCT_ROWS_MAX } else { usize::MAX };
    let rows = Vec::from_iter(some.take(rows_max.saturating_add(1)));
    if rows.len() > rows_max { Err(Error::TooManyRows(name.into())) } else { Ok(rows) }
}
