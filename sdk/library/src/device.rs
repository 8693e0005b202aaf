//! The handle that an application holds. A call may wait for the disk, but never for the network.

use std::{sync::Arc, time::Duration};

use driftwood::{Row, WriteId};

use crate::{
    Listener, NamedValue, Options, PickledRows, Rows, SyncWatch, Value, Write, bell::Bell,
    error::Result, pickle, sync::Syncer, values,
};

/// A replica in a folder. Any thread may use it.
#[derive(uniffi::Object)]
pub struct Device {
    device: driftwood::Device,
    syncer: Syncer,
    changed: Arc<Bell>,
}

/// How far a device's writes have come, over the life of its folder.
#[derive(uniffi::Record)]
#[repr(C)]
pub struct Status {
    /// How many writes are on this device's disk, or have been.
    pub saved: u64,
    /// How many of those are on two edges' disks. It stops at the first that is still on its way.
    pub safe: u64,
    /// When a sync last ended safe and current, in Unix time. Zero if none has.
    pub last_sync_ms: u64,
    /// How many writers the device has taken. If it rises at each launch, the witness is being lost.
    pub writers: u64,
    /// How many of them a clone used too. Above zero, a backup has reached the witness.
    pub forks: u64,
    /// How many writes will never be safe: after a seal, a clone, a restore, or under a lost total.
    pub in_doubt: u64,
    /// How many writes an edge has declined for now. Later ones go on without them.
    pub waiting: u64,
    /// How many writes are refused for good, and not yet discarded.
    pub refused: u64,
    /// How many writes count nowhere, since their day closed before they were safe, and no export has them.
    pub expired: u64,
    /// How many inserts and removes it has made in a set that its role may not read. Each may have no effect.
    pub blind: u64,
    /// How many inserts of rows have had no effect, and are not yet discarded.
    pub overruled: u64,
}

#[uniffi::export]
impl Device {
    /// Opens the device in its folder, or makes a new one there.
    #[uniffi::constructor]
    pub fn new(options: Options) -> Result<Self> {
        let (mut config, changed) = (options.config()?, Arc::new(Bell::default()));
        let bell = changed.clone();
        config.on_change = Some(Arc::new(move || bell.ring()));
        let device = driftwood::Device::open(&options.folder, config)?;
        Ok(Self { syncer: Syncer::new(device.clone(), options.sync_interval()), device, changed })
    }

    /// Stops syncing, and unlocks the folder. Later calls fail, and so do waits that are under way.
    pub fn shut_down(&self) {
        self.syncer.stop();
        self.device.close();
    }

    /// Holds the variable or view `name` from now on, across launches too. Syncs fill it.
    pub fn subscribe(&self, name: &str) -> Result<()> {
        if !self.device.subscriptions()?.iter().any(|held| held == name) {
            self.device.subscribe(name)?;
            self.syncer.hurry();
        }
        Ok(())
    }

    /// Stops holding `name`, and forgets what was downloaded of it. The device's writes stay.
    pub fn unsubscribe(&self, name: &str) -> Result<()> {
        Ok(self.device.unsubscribe(name)?)
    }

    /// Saves all of `writes` in one commit, or none. Returns how many the device has ever saved.
    pub fn write(&self, writes: &[Write]) -> Result<u64> {
        let writes = writes.iter().map(TryInto::try_into).collect::<Result<Vec<_>>>()?;
        let (WriteId(saved), _) = self.device.apply(writes)?;
        Ok(saved)
    }

    /// The same, in the form that Python writes fastest.
    pub fn pickled_write(&self, writes: &[u8]) -> Result<u64> {
        self.write(&pickle::writes(writes)?)
    }

    /// Puts a row in a table. Returns it, with the defaults of the columns that were left out.
    pub fn insert_row(&self, table: &str, columns: &[NamedValue]) -> Result<Rows> {
        let insert = driftwood::Operation::Insert(table.into(), values::columns(columns)?);
        Ok(Rows::new(&self.columns(table), self.device.apply([insert])?.1))
    }

    /// The first writes after the number `after` that are not safe, one row for each operation. Its columns are
    /// `write`, `reason`, `operation`, `variable`, `number`, and `key1` onwards. Empty if there are no more.
    #[uniffi::method(default(after = 0))]
    pub fn undelivered(&self, after: u64) -> Result<Rows> {
        let writes = self.device.undelivered(WriteId(after))?;
        let last = writes.last().map_or(u64::MAX, |it| it.write.0);
        let doubt = self.device.open_doubt()?.filter(|it| after < it.0 && it.0 <= last);
        Ok(Rows::of_undelivered(&writes, doubt))
    }

    /// Lets go of a refused or waiting write, which is never sent again, or of all that are in doubt.
    pub fn discard(&self, write: u64) -> Result<()> {
        Ok(self.device.discard(&[WriteId(write)])?)
    }

    /// The rows of `name` that start with `key`, in order: up to `limit` of them, from the first
    /// or from the one that follows the row `after`.
    #[uniffi::method(default(key = [], after = None, limit = None))]
    pub fn rows(
        &self,
        name: &str,
        key: &[Value],
        after: Option<Vec<Value>>,
        limit: Option<u32>,
    ) -> Result<Rows> {
        Ok(Rows::new(&self.columns(name), self.select(name, key, after, limit)?))
    }

    /// The same rows, in the form that Python reads fastest.
    pub fn pickled_rows(
        &self,
        name: &str,
        key: &[Value],
        after: Option<Vec<Value>>,
        limit: Option<u32>,
    ) -> Result<PickledRows> {
        Ok(PickledRows::new(self.columns(name), &self.select(name, key, after, limit)?))
    }

    /// Answers one `SELECT` from what the device holds. `$1` stands for the first of `parameters`.
    #[uniffi::method(default(parameters = []))]
    pub fn query(&self, sql: &str, parameters: &[Value]) -> Result<Rows> {
        let answer = self.device.query(sql, &values::key(parameters)?)?;
        Ok(Rows::new(&answer.columns, answer.rows))
    }

    /// The same answer, in the form that Python reads fastest.
    pub fn pickled_query(&self, sql: &str, parameters: &[Value]) -> Result<PickledRows> {
        let answer = self.device.query(sql, &values::key(parameters)?)?;
        Ok(PickledRows::new(answer.columns, &answer.rows))
    }

    /// A threshold read: the answer to a query once it has rows, or with none after the timeout. It fails
    /// unless such a query then has rows for good.
    pub fn wait_for(&self, sql: &str, parameters: &[Value], timeout_ms: u32) -> Result<Rows> {
        let timeout = Duration::from_millis(timeout_ms.into());
        let answer = self.device.wait_for(sql, &values::key(parameters)?, timeout)?;
        Ok(Rows::new(&answer.columns, answer.rows))
    }

    /// How many rows `name` has.
    pub fn count(&self, name: &str) -> Result<u64> {
        Ok(self.device.read(name, |rows| rows.len())?)
    }

    /// What this device knows of one key of a variable that it may write, subscribed or not.
    pub fn value(&self, variable: &str, key: &[Value]) -> Result<Value> {
        Ok(Value::from(&self.device.value(variable, values::key(key)?)?))
    }

    /// The changes of `name`. The first is a reset.
    pub fn listen(&self, name: &str) -> Result<Listener> {
        Ok(Listener::new(self.device.listen(name)?, self.columns(name), self.changed.clone()))
    }

    /// Asks for a sync, and returns at once. The watch's first outcome covers every earlier write.
    pub fn sync(&self) -> SyncWatch {
        self.syncer.ask()
    }

    /// The outcomes of the syncs that end from now on.
    pub fn watch_syncs(&self) -> SyncWatch {
        self.syncer.watch()
    }

    /// How far the writes have come.
    pub fn status(&self) -> Result<Status> {
        let driftwood::Status {
            saved,
            safe,
            last_sync_ms,
            writers,
            forks,
            in_doubt,
            waiting,
            refused,
            expired,
            blind,
            overruled,
            folded: _,
            home: _,
            resets: _,
            version: _,
        } = self.device.status()?;
        Ok(Status {
            saved,
            safe,
            last_sync_ms: last_sync_ms.unwrap_or(0),
            writers,
            forks,
            in_doubt,
            waiting,
            refused,
            expired,
            blind,
            overruled,
        })
    }

    /// Replaces the token, until the device is closed. The new one must name the same subject.
    pub fn set_token(&self, token: &str) -> Result<()> {
        Ok(self.device.set_token(token)?)
    }

    /// What `CURRENT_DATE` gives on this device. Use it in the keys of daily tallies.
    pub fn today(&self) -> Result<Value> {
        Ok((&driftwood::Value::from(self.device.today()?)).into())
    }

    /// Has the device's days begin at the midnight of a zone so many minutes east of UTC, across launches too.
    pub fn set_utc_offset(&self, minutes: i32) -> Result<()> {
        Ok(self.device.set_utc_offset(minutes)?)
    }

    /// Replaces the edges' URLs, until the device is closed.
    pub fn set_edges(&self, edges: Vec<String>) -> Result<()> {
        Ok(self.device.set_edges(edges)?)
    }
}

impl Device {
    fn select(
        &self,
        name: &str,
        key: &[Value],
        after: Option<Vec<Value>>,
        limit: Option<u32>,
    ) -> Result<Vec<Row>> {
        let (key, limit) = (values::key(key)?, limit.map_or(usize::MAX, |limit| limit as usize));
        let after = after.map(|row| values::key(&row)).transpose()?;
        Ok(self.device.select(name, &key, after.as_deref(), limit)?)
    }

    fn columns(&self, name: &str) -> Vec<String> {
        let app = self.device.app();
        let columns = app.find(name).into_iter().flat_map(|id| &app[id].columns);
        columns.map(|column| column.name.clone()).collect()
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        self.shut_down();
    }
}
