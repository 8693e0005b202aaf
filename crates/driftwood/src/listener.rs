//! Streams of changes.
//!
//! Invariant: a listener that applies its events in order holds exactly the relation's rows. One
//! that falls behind holds nothing up: its queue is dropped, and it is given the rows afresh.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use driftwood_flow::RelationId;

use crate::read::PRODUCT_ROWS_MAX;
use crate::state::State;
use crate::{Changes, Device, Error, Row};

/// How many events may wait for one listener.
const QUEUE_EVENTS_MAX: usize = 256;

/// The changes of one variable or view, from [`Device::listen`].
pub struct Listener {
    device: Device,
    name: String,
    id: u64,
}

/// What a [`Listener`] hears.
#[derive(Clone, Debug)]
pub enum Event {
    /// All the rows: forget any others. This comes first, and again if events were missed,
    /// or a new SQL file has given the view another shape.
    ///
    /// It also comes when the device takes the cluster's state, because something that it had been
    /// shown is lost. Only then may reads go back, and [`Status::resets`](crate::Status::resets) rises.
    Reset(Vec<Row>),
    /// The rows that one write or one download removed and added.
    Changed(Arc<Changes>),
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
        let relation = self.relation(name)?;
        let mut state = self.state();
        state.core()?.holder().read(relation).ok_or_else(|| Error::NotHeld(name.into()))?;
        state.core()?.watch(relation);
        let queues = &mut state.queues;
        queues.last_id += 1;
        queues.by_id.insert(queues.last_id, Queue { relation, changes: None });
        Ok(Listener { device: self.clone(), name: name.into(), id: queues.last_id })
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
        state.core()?;
        if let Some(changes) = state.queues.changes(self.id) {
            return Ok(changes.pop_front().map(Event::Changed));
        }
        let all = self.device.held(state, &self.name)?;
        if all.is_product() && all.len() > PRODUCT_ROWS_MAX as u64 {
            return Err(Error::TooManyRows(self.name.clone()));
        }
        let rows = all.iter().collect();
        *state.queues.changes(self.id) = Some(VecDeque::new());
        Ok(Some(Event::Reset(rows)))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.device.state().queues.by_id.remove(&self.id);
    }
}

/// What waits for each listener.
#[derive(Default)]
pub(crate) struct Queues {
    by_id: BTreeMap<u64, Queue>,
    last_id: u64,
}

struct Queue {
    relation: RelationId,
    /// `None` while the listener is due a reset.
    changes: Option<VecDeque<Arc<Changes>>>,
}

impl Queues {
    pub(crate) fn publish(&mut self, changes: Vec<(RelationId, Changes)>) {
        for (relation, changes) in changes {
            let is_listed = !changes.is_break() && changes.row_count() <= PRODUCT_ROWS_MAX as u64;
            let changes = Arc::new(changes);
            for queue in self.by_id.values_mut().filter(|queue| queue.relation == relation) {
                match &mut queue.changes {
                    Some(waiting) if is_listed && waiting.len() < QUEUE_EVENTS_MAX => {
                        waiting.push_back(changes.clone());
                    }
                    _ => queue.changes = None,
                }
            }
        }
    }

    /// Makes every listener start again, and returns the relations that they listen to.
    pub(crate) fn reset(&mut self) -> impl Iterator<Item = RelationId> {
        self.by_id.values_mut().for_each(|queue| queue.changes = None);
        self.by_id.values().map(|queue| queue.relation)
    }

    fn changes(&mut self, id: u64) -> &mut Option<VecDeque<Arc<Changes>>> {
        &mut self.by_id.get_mut(&id).expect("a queue lasts as long as its listener").changes
    }
}
