//! Streams of changes, for threads that wait.

use std::time::Duration;

use crate::state::State;
use crate::{Device, Error, Event};

/// The changes of one variable or view, from [`Device::listen`].
pub struct Listener {
    device: Device,
    id: u64,
}

impl Device {
    /// Listens to the variable or view `name`.
    ///
    /// ```no_run
    /// # use driftwood::{Device, Error, Event};
    /// # fn example(device: &Device) -> Result<(), Error> {
    /// let mut listener = device.listen("plays")?;
    /// while let Some(event) = listener.next(std::time::Duration::from_secs(60))? {
    ///     match event {
    ///         Event::Reset(rows) => println!("{} rows", rows.len()),
    ///         Event::Changed(changes) => changes.added().for_each(|row| println!("+ {row:?}")),
    ///     }
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub fn listen(&self, name: &str) -> Result<Listener, Error> {
        let id = self.state().with_queues(|queues, core| queues.listen(core, name))?;
        Ok(Listener { device: self.clone(), id })
    }
}

impl Listener {
    /// The next event, or `None` if there is none within `timeout`.
    pub fn next(&mut self, timeout: Duration) -> Result<Option<Event>, Error> {
        self.device.wait(timeout, |state| self.take(state))
    }

    /// The next event, or `None` if there is none or another thread is using the device. A game's
    /// loop can call this each frame: it does not even wait for a download that is being merged.
    pub fn try_next(&mut self) -> Result<Option<Event>, Error> {
        self.device.try_state().map_or(Ok(None), |mut state| self.take(&mut state))
    }

    fn take(&self, state: &mut State) -> Result<Option<Event>, Error> {
        state.with_queues(|queues, core| queues.take(core, self.id))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.device.state().queues.forget(self.id);
    }
}
