//! The changes of one variable or view. One that is not fetched holds nothing up: it is reset.

use std::{sync::Arc, time::Duration};

use driftwood::{Event, Row};
use parking_lot::Mutex;

use crate::{PickledRows, Rows, bell::Bell, error::Result};

/// Whoever applies its changes in order holds exactly the rows of its variable or view.
#[derive(uniffi::Object)]
pub struct Listener {
    listener: Mutex<driftwood::Listener>,
    columns: Vec<String>,
    changed: Arc<Bell>,
}

/// What one write or one download did.
#[derive(uniffi::Record)]
pub struct Change {
    /// Forget all rows first. The first change is a reset, and so is one that stands for many.
    pub is_reset: bool,
    /// The rows that went. Apply these first: an edited row is removed, and then added.
    pub removed: Rows,
    /// The rows that came.
    pub added: Rows,
}

/// A [`Change`], for Python.
#[derive(uniffi::Record)]
pub struct PickledChange {
    /// Forget all rows first.
    pub is_reset: bool,
    /// The rows that went.
    pub removed: PickledRows,
    /// The rows that came.
    pub added: PickledRows,
}

#[uniffi::export]
impl Listener {
    /// The next change, if there is one within `timeout_ms`. With zero it waits for nothing, not
    /// even for a download that is being merged, so it suits a game's loop.
    pub fn poll(&self, timeout_ms: u32) -> Result<Option<Change>> {
        Ok(self.poll_event(timeout_ms)?.map(|event| self.change(event)))
    }

    /// The next change. A wait that is cancelled may have taken one, so drop the listener with it.
    pub async fn next(&self) -> Result<Change> {
        let event = self.changed.until(|| Ok(self.listener.lock().next(Duration::ZERO)?)).await?;
        Ok(self.change(event))
    }

    /// As `poll`, in the form that Python reads fastest.
    pub fn poll_pickled(&self, timeout_ms: u32) -> Result<Option<PickledChange>> {
        Ok(self.poll_event(timeout_ms)?.map(|event| self.pickled_change(event)))
    }
}

impl Listener {
    pub(crate) fn new(
        listener: driftwood::Listener,
        columns: Vec<String>,
        changed: Arc<Bell>,
    ) -> Self {
        Self { listener: Mutex::new(listener), columns, changed }
    }

    fn poll_event(&self, timeout_ms: u32) -> Result<Option<Event>> {
        Ok(match timeout_ms {
            0 => self.listener.lock().try_next()?,
            _ => self.listener.lock().next(Duration::from_millis(timeout_ms.into()))?,
        })
    }

    fn change(&self, event: Event) -> Change {
        let is_reset = matches!(event, Event::Reset(_));
        let [removed, added] = removed_and_added(event).map(|rows| Rows::new(&self.columns, rows));
        Change { is_reset, removed, added }
    }

    fn pickled_change(&self, event: Event) -> PickledChange {
        let is_reset = matches!(event, Event::Reset(_));
        let [removed, added] =
            removed_and_added(event).map(|rows| PickledRows::new(self.columns.clone(), &rows));
        PickledChange { is_reset, removed, added }
    }
}

fn removed_and_added(event: Event) -> [Vec<Row>; 2] {
    match event {
        Event::Reset(rows) => [Vec::new(), rows],
        Event::Changed(it) => [it.removed().collect(), it.added().collect()],
    }
}
