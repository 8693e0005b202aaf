//! Writing. Cost: one small commit and three fsyncs for each call, however many writes it holds.

use std::time::SystemTime;

use driftwood_device::Call;
use driftwood_flow::Generator;
use driftwood_protocol::{
    Storage,
    device::{Device as Core, DeviceError},
};
use driftwood_store::{Term, random};

use crate::state::Commit;
use crate::{Device, Error, Key, Operation, Row, StoreError, TallyOp, Undelivered, Value, WriteId};

/// One write to one key of a tally, for [`Device::write`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    /// The variable's name.
    pub tally: &'a str,
    /// The key. For several columns, use [`Key::new`].
    pub key: Key,
    /// What to do.
    pub op: TallyOp,
}

impl<'a> Write<'a> {
    /// Does `op` to `key` of `tally`.
    pub fn new(tally: &'a str, key: impl Into<Key>, op: TallyOp) -> Self {
        Self { tally, key: key.into(), op }
    }

    /// Adds to a counter.
    pub fn add(tally: &'a str, key: impl Into<Key>, amount: i64) -> Self {
        Self::new(tally, key, TallyOp::Add(amount))
    }
}

impl Device {
    /// Puts a row in a table that devices write, in place of any with its key. Returns it too, with the
    /// defaults of the columns that were left out.
    ///
    /// ```no_run
    /// # use driftwood::{Device, Error, Key};
    /// # fn example(device: &Device) -> Result<(), Error> {
    /// let (_, form) = device.insert_row("forms", [("team", "red".into()), ("note", "leak".into())])?;
    /// let key = Key::new(form[..2].to_vec());
    /// device.update_row("forms", key.clone(), [("done", true.into())])?;
    /// device.delete_row("forms", key)?;
    /// # Ok(())
    /// # }
    /// ```
    pub fn insert_row<'a>(
        &self,
        table: &str,
        row: impl IntoIterator<Item = (&'a str, Value)>,
    ) -> Result<(WriteId, Row), Error> {
        let (write, mut rows) = self.apply([Operation::insert(table, row)])?;
        Ok((write, rows.remove(0)))
    }

    /// Changes some columns of a row that this device holds.
    pub fn update_row<'a>(
        &self,
        table: &str,
        key: impl Into<Key>,
        columns: impl IntoIterator<Item = (&'a str, Value)>,
    ) -> Result<WriteId, Error> {
        Ok(self.apply([Operation::update(table, key, columns)])?.0)
    }

    /// Removes a row, if this device holds it.
    pub fn delete_row(&self, table: &str, key: impl Into<Key>) -> Result<WriteId, Error> {
        Ok(self.apply([Operation::delete(table, key)])?.0)
    }

    /// As [`Self::write`], for operations on rows and on tallies. Also returns the rows that it has
    /// inserted, in order, with their defaults filled in.
    pub fn apply(
        &self,
        operations: impl IntoIterator<Item = Operation>,
    ) -> Result<(WriteId, Vec<Row>), Error> {
        let (claims, now) = {
            let state = self.state();
            (state.token.identity.claims.clone(), (state.clock)())
        };
        let since_1970 = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let now_us = since_1970.as_micros().try_into().unwrap_or(i64::MAX);
        let random = &|| random().to_le_bytes();
        let generator = Generator { subject: claims.subject(), now_us, random };
        let call = Call::new(self.app(), operations, &generator)?;
        let write = self.save(|core, disk| call.save(core, disk))?;
        Ok((write, call.inserted_rows().cloned().collect()))
    }

    /// Adds `amount` to a counter. Like every write, it is on disk when it returns.
    pub fn add(&self, tally: &str, key: impl Into<Key>, amount: i64) -> Result<WriteId, Error> {
        self.write(&[Write::add(tally, key, amount)])
    }

    /// Puts `key` in a set, or raises its flag.
    pub fn insert(&self, tally: &str, key: impl Into<Key>) -> Result<WriteId, Error> {
        self.write(&[Write::new(tally, key, TallyOp::Insert)])
    }

    /// Takes `key` out of a set, if this device knows it to be there.
    pub fn remove(&self, tally: &str, key: impl Into<Key>) -> Result<WriteId, Error> {
        self.write(&[Write::new(tally, key, TallyOp::Remove)])
    }

    /// Offers `value` to a maximum or a minimum.
    pub fn offer(&self, tally: &str, key: impl Into<Key>, value: i64) -> Result<WriteId, Error> {
        self.write(&[Write::new(tally, key, TallyOp::Offer(value))])
    }

    /// The first writes after `after` that are not safe, with the reason. Start from `WriteId(0)`, and go
    /// on from the last one's id until the answer is empty.
    ///
    /// ```no_run
    /// # use driftwood::{Device, Error, Holdup, WriteId};
    /// # fn example(device: &Device) -> Result<(), Error> {
    /// for it in device.undelivered(WriteId(0))? {
    ///     if it.reason == Holdup::Refused {
    ///         println!("not allowed: {:?} on {:?} of {}", it.op, it.key, it.tally);
    ///         device.discard(&[it.write])?;
    ///     }
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub fn undelivered(&self, after: WriteId) -> Result<Vec<Undelivered>, Error> {
        self.state().transact(Commit::WhenThereIsRoom, |core, disk| core.undelivered(disk, after))
    }

    /// A write that stands for all that are [in doubt](crate::Stage::InDoubt), until they are [discarded](Self::discard).
    pub fn open_doubt(&self) -> Result<Option<WriteId>, Error> {
        Ok(self.state().core()?.open_doubt())
    }

    /// Lets go of writes that are refused or waiting, in one commit. They are never sent again, and their
    /// stage is `Refused`. A write that is [in doubt](crate::Stage::InDoubt) stands for all of those: they
    /// keep their stage, and syncs can be safe again. It stops with an error at any other write.
    pub fn discard(&self, writes: &[WriteId]) -> Result<(), Error> {
        self.transact(|core, disk| writes.iter().try_for_each(|&write| core.discard(disk, write)))
    }

    /// Saves all of `writes` in one commit, or none of them. They also count together, or not at all.
    ///
    /// So they must be within the role's limits for one batch, 50,000 operations and about 1 MB. A larger call
    /// fails with [`DeviceError::OverLimit`](crate::DeviceError::OverLimit).
    ///
    /// ```no_run
    /// # use driftwood::{Device, Error, Write};
    /// # fn example(device: &Device, songs: &[i64]) -> Result<(), Error> {
    /// let plays: Vec<_> = songs.iter().map(|&song| Write::add("plays", song, 1)).collect();
    /// device.write(&plays)?;
    /// # Ok(())
    /// # }
    /// ```
    pub fn write(&self, writes: &[Write]) -> Result<WriteId, Error> {
        let resolve =
            |write: &Write| Ok((self.relation(write.tally)?, write.key.clone(), write.op));
        let writes = writes.iter().map(resolve).collect::<Result<Vec<_>, Error>>()?;
        self.save(|core, disk| core.write(disk, writes.iter().cloned()))
    }

    fn save(
        &self,
        write: impl Fn(&mut Core, &mut dyn Storage) -> Result<WriteId, DeviceError>,
    ) -> Result<WriteId, Error> {
        let try_to_save = || self.transact_with(Commit::Now(Term::Provisional), &write);
        // A failed commit has the log folded in, which may be all the room that it needed.
        let save = || match try_to_save() {
            Err(Error::Store(StoreError::Full)) => try_to_save(),
            saved => saved,
        };
        match save() {
            // A download can be fetched again, so it must not take the room of a write.
            Err(Error::Store(StoreError::Full)) if self.state().core()?.has_partial_downloads() => {
                self.transact(|core, disk| {
                    core.drop_partial_downloads(disk);
                    Ok(())
                })?;
                save()
            }
            saved => saved,
        }
    }
}
