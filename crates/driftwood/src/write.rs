//! Writing. Cost: one small commit and two fsyncs for each call, however many writes it holds.

use driftwood_store::Term;

use crate::state::Commit;
use crate::{Device, Error, Key, StoreError, TallyOp, Undelivered, WriteId};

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
        let commit = Commit::Now(Term::Provisional);
        let try_to_save =
            || self.transact_with(commit, |core, disk| core.write(disk, writes.iter().cloned()));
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
