//! Reading. Rows are read from memory, and every read shows only what is on disk.

use std::time::Duration;

use driftwood_device::read;

use crate::state::{Commit, State};
use crate::{Answer, Device, Error, Key, Row, Rows, Value};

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
        read::select(self.state().core()?, name, key, after, limit)
    }

    /// Answers one `SELECT` from what the device holds. `$1` stands for the first of `parameters`.
    ///
    /// ```no_run
    /// # fn example(device: &driftwood::Device) -> Result<(), driftwood::Error> {
    /// let sql = "SELECT sku, name FROM products WHERE name ILIKE $1 ORDER BY name LIMIT 20";
    /// let found = device.query(sql, &["%oat%".into()])?.rows;
    /// # Ok(())
    /// # }
    /// ```
    pub fn query(&self, sql: &str, parameters: &[Value]) -> Result<Answer, Error> {
        let query = self.app().query(sql, parameters, |_| true)?;
        let gathered = read::gather(self.state().core()?, &query)?;
        Answer::of(&query, gathered)
    }

    /// A threshold read: the answer to a [query](Self::query) once it has rows, or with none after `timeout`.
    ///
    /// It fails unless such a query then has rows for good, as `… WHERE count >= 100` does.
    pub fn wait_for(
        &self,
        sql: &str,
        parameters: &[Value],
        timeout: Duration,
    ) -> Result<Answer, Error> {
        let query = self.app().query(sql, parameters, |_| true)?;
        query.check_as_threshold()?;
        let mut last = None;
        self.wait(timeout, |state| {
            let answer = last.insert(Answer::of(&query, read::gather(state.core()?, &query)?)?);
            Ok((!answer.rows.is_empty()).then_some(()))
        })?;
        Ok(last.expect("a wait checks at least once"))
    }

    /// Lends the rows of `name` to `reader`, to count or search without a copy.
    ///
    /// Writes wait for `reader`, so it should be brief, and it must not call the device.
    pub fn read<T>(&self, name: &str, reader: impl FnOnce(Rows) -> T) -> Result<T, Error> {
        Ok(reader(read::held(self.state().core()?, name, &[])?))
    }

    /// What this device knows of one key of a tally, subscribed or not: its own writes, on top of
    /// what edges have told it. For a counter that is a lower bound, which falls only in a
    /// [reset](crate::Event::Reset). If the role may read neither the tally nor a view of it, no
    /// edge tells anything, and this is only what the device has written since its last reset.
    pub fn value(&self, tally: &str, key: impl Into<Key>) -> Result<Value, Error> {
        let (key, mut state) = (key.into(), self.state());
        let core = state.core()?;
        let (id, kind) = read::tally(core, tally, &key)?;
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
        let holds =
            |state: &mut State| Ok(condition(read::held(state.core()?, name, &[])?).then_some(()));
        Ok(self.wait(timeout, holds)?.is_some())
    }
}
