//! Streams of changes.
//!
//! Invariant: a listener that applies its events in order holds exactly the relation's rows. One
//! that falls behind holds nothing up: its queue is dropped, and it is given the rows afresh.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use driftwood_flow::{Changes, RelationId, Row};
use driftwood_protocol::device::Device as Core;

use crate::Error;
use crate::read::{self, PRODUCT_ROWS_MAX};

/// How many events may wait for one listener.
const QUEUE_EVENTS_MAX: usize = 256;

/// What a listener hears.
#[derive(Clone, Debug)]
pub enum Event {
    /// All the rows: forget any others. This comes first, and again if events were missed,
    /// or a new SQL file has given the view another shape.
    ///
    /// It also comes when the device takes the cluster's state, because something that it had been
    /// shown is lost. Only then may reads go back, and `Status::resets` rises.
    Reset(Vec<Row>),
    /// The rows that one write or one download removed and added.
    Changed(Arc<Changes>),
}

/// What waits for each listener.
#[derive(Default)]
pub struct Queues {
    by_id: BTreeMap<u64, Queue>,
    last_id: u64,
}

struct Queue {
    relation: RelationId,
    /// `None` while the listener is due a reset.
    changes: Option<VecDeque<Arc<Changes>>>,
}

impl Queues {
    /// Adds a listener to `name`, and returns its id. Its first event is a reset.
    pub fn listen<S>(&mut self, core: &mut Core, name: &str) -> Result<u64, Error<S>> {
        let relation = read::relation(core.holder().app(), name)?;
        core.holder().read(relation).ok_or_else(|| Error::NotHeld(name.into()))?;
        core.watch(relation);
        self.last_id += 1;
        self.by_id.insert(self.last_id, Queue { relation, changes: None });
        Ok(self.last_id)
    }

    /// The next event of the listener `id`, if it has one.
    pub fn take<S>(&mut self, core: &Core, id: u64) -> Result<Option<Event>, Error<S>> {
        let Queue { relation, changes } = self.by_id.get_mut(&id).ok_or(Error::Closed)?;
        if let Some(changes) = changes {
            return Ok(changes.pop_front().map(Event::Changed));
        }
        let name = &core.holder().app()[*relation].name;
        let all = read::held(core, name, &[])?;
        if all.is_product() && all.len() > PRODUCT_ROWS_MAX as u64 {
            return Err(Error::TooManyRows(name.clone()));
        }
        *changes = Some(VecDeque::new());
        Ok(Some(Event::Reset(all.iter().collect())))
    }

    /// Removes the listener `id`.
    pub fn forget(&mut self, id: u64) {
        self.by_id.remove(&id);
    }

    /// Call it with the core's changes, once they are committed.
    pub fn publish(&mut self, changes: Vec<(RelationId, Changes)>) {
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
    pub fn reset(&mut self) -> impl Iterator<Item = RelationId> {
        self.by_id.values_mut().for_each(|queue| queue.changes = None);
        self.by_id.values().map(|queue| queue.relation)
    }
}
