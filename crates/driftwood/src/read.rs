//! Reading. Every read is from memory, and shows only what is on disk.

use std::time::Duration;

use crate::state::State;
use crate::{Device, DeviceError, Error, Key, Row, Rows, Value};

impl Device {
    /// Every row of the variable or view `name`, in order.
    pub fn rows(&self, name: &str) -> Result<Vec<Row>, Error> {
        self.read(name, |rows| rows.iter().collect())
    }

    /// The first row of `name` that starts with `key`.
    pub fn get(&self, name: &str, key: impl Into<Key>) -> Result<Option<Row>, Error> {
        let key = key.into();
        self.read(name, |rows| rows.with_prefix(&key).next())
    }

    /// Up to `limit` rows of `name`: the first, or those that follow the row `after`.
    pub fn page(&self, name: &str, after: Option<&Row>, limit: usize) -> Result<Vec<Row>, Error> {
        self.read(name, |rows| match after {
            Some(row) => rows.after(row).take(limit).collect(),
            None => rows.iter().take(limit).collect(),
        })
    }

    /// Lends the rows of `name` to `reader`, to count or search without a copy.
    ///
    /// Writes wait for `reader`, so it should be brief, and it must not call the device.
    pub fn read<T>(&self, name: &str, reader: impl FnOnce(Rows) -> T) -> Result<T, Error> {
        Ok(reader(self.held(&mut self.state(), name)?))
    }

    /// What this device knows of one key of a tally, subscribed or not: its own writes, on top of
    /// what edges have told it. For a counter that is a lower bound, which falls only in a
    /// [reset](crate::Event::Reset).
    pub fn value(&self, tally: &str, key: impl Into<Key>) -> Result<Value, Error> {
        let id = self.relation(tally)?;
        let kind =
            self.app()[id].tally_kind().ok_or_else(|| DeviceError::NotATally(tally.into()))?;
        Ok(kind.value(self.state().core()?.holder().level(id, &key.into())))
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
        let relation = self.relation(name)?;
        state.core()?.holder().read(relation).ok_or_else(|| Error::NotHeld(name.into()))
    }
}
