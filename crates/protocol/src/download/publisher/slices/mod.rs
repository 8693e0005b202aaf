//! One published view that is [sliced](crate::download::slice): the rows of all its slices, each
//! encoded once, in flat arrays that the replica's index of slices points into.
//!
//! Nothing is kept for a slice. So a change costs the same however many slices it touches, and an
//! answer costs a pass over one slice.

mod answer;
mod bounds;
mod publishing;
mod values;

use std::sync::Arc;

use driftwood_flow::{Born, Catalog, Member, Need, Replica, SliceDelta, Slices, Value};
use driftwood_lattice::{Dot, DotSet};
use smallvec::SmallVec;

use self::{bounds::Bounds, values::Values};
use super::{feed::newest, frontier::NumberedDot, past_frontiers::PastFrontiers};
use crate::download::{format::Codebook, slice::row_hash};

/// Shapes and bounds that no row needs any more are tolerated up to twice the rest, plus this.
const CLUTTER_SLACK: usize = 4096;

/// What the answers for slices are made from.
#[derive(Default)]
pub(super) struct SliceFeed {
    codebook: Codebook,
    /// By the ids that the replica gives them.
    rows: Vec<Row>,
    values: Values,
    bounds: Bounds,
    past_frontiers: PastFrontiers,
    /// The tick at which the feed was built. It knows nothing of earlier ones.
    first_tick: u64,
    pub tick: u64,
    /// How many shapes and bounds it had then.
    first_clutter: usize,
}

/// Two lines of the cache. An answer reads both ahead.
#[derive(Default)]
#[repr(C, align(64))]
struct Row {
    hash: u64,
    /// When it was born.
    tick: u64,
    /// When the last of its large values came. A device that synced later has them all.
    values_tick: u64,
    shape: u32,
    value_count: u16,
    /// The slots of its large values, and then those of the bounds that it looks up.
    slots: SmallVec<[u32; 2]>,
    /// The dot that a device is likeliest to lack. Testing it first spares a look at the others.
    newest: Option<NumberedDot>,
    bytes: SmallVec<[u8; 24]>,
    dots: Box<[NumberedDot]>,
}

impl SliceFeed {
    /// A feed of `state`, whose ticks come after `tick`.
    pub fn new(state: &SliceDelta, slices: &Slices, replica: &Replica, tick: u64) -> Self {
        let mut feed = Self { tick, ..Self::default() };
        feed.merge(state, slices, replica);
        feed.mark(Arc::new(replica.catalog().seen().clone()));
        (feed.first_tick, feed.first_clutter) = (feed.tick, feed.clutter());
        feed
    }

    /// Takes one step's delta. `replica` is as it was after that step.
    pub fn merge(&mut self, delta: &SliceDelta, slices: &Slices, replica: &Replica) {
        let length = delta.born.iter().map(|born| born.id as usize + 1).max().unwrap_or(0);
        if length > self.rows.capacity() {
            // The rows may take hundreds of megabytes, so they grow by an eighth and do not double.
            self.rows.reserve_exact((length - self.rows.len()).max(self.rows.len() / 8));
        }
        self.rows.resize_with(length.max(self.rows.len()), Row::default);

        // Births come first, so that a value never looks absent while its row is being replaced.
        let before = self.past_frontiers.last().cloned().unwrap_or_default();
        for born in &delta.born {
            self.tick += 1;
            self.rows[born.id as usize] = self.encode(born, slices, replica.catalog(), &before);
        }
        self.tick += 1;
        for &id in &delta.died {
            let row = std::mem::take(&mut self.rows[id as usize]);
            row.values().iter().for_each(|&slot| self.values.release(slot, self.tick));
        }
        for place in delta.bounds.keys() {
            if slices.scans(place.0) {
                self.bounds.slot(place.clone(), Need::Exact);
            }
            let level = replica.level(place.0, &place.1);
            self.bounds.raise(place, level, self.tick, &mut self.codebook);
        }
    }

    /// Notes that the feed now shows exactly the edits of `frontier`.
    pub fn mark(&mut self, frontier: Arc<DotSet>) {
        self.tick += 1;
        self.past_frontiers.push(self.tick, frontier);
    }

    /// Whether a new feed would be much smaller. To devices, one looks like a restart.
    pub fn is_cluttered(&self) -> bool {
        self.clutter() > 2 * self.first_clutter + 6 * self.rows.len() + CLUTTER_SLACK
    }

    /// The dots that these members rest on. Between two steps, the index may have rows that the feed does not.
    fn dots_of(&self, members: &[Member]) -> DotSet {
        let rows = members.iter().filter_map(|member| self.rows.get(member.id as usize));
        let dot = |&NumberedDot { actor, seq }: &_| Dot {
            actor: self.codebook.actors()[actor as usize],
            seq,
        };
        let memberships = members.iter().flat_map(Member::membership).copied();
        rows.flat_map(|row| &row.dots).map(dot).chain(memberships).collect()
    }

    fn clutter(&self) -> usize {
        self.codebook.shape_count() + self.bounds.len() + self.values.len()
    }

    /// `before` has the edits from before this step.
    fn encode(&mut self, born: &Born, slices: &Slices, catalog: &Catalog, before: &DotSet) -> Row {
        let (row, support) = (&born.derivation.row, born.derivation.support.dots());
        let cells = || catalog.cells_under(&support);
        let record = self.codebook.derivation(born.carrier, row, &support, cells);
        let column = |value: &Value| match record.named.iter().find(|it| std::ptr::eq(it.1, value))
        {
            Some(&(index, _)) => Err(support[index]),
            None => Ok(value.clone()),
        };
        let columns = Vec::from_iter(row.iter().map(column));

        let mut slots = SmallVec::new();
        for &(index, value) in &record.named {
            slots.push(self.values.acquire(support[index], value, self.tick, &mut self.codebook));
        }
        let values_tick = slots.iter().map(|&slot| self.values.get(slot).came_at()).max();
        slots
            .extend(slices.needs(born.carrier, row).map(|(key, need)| self.bounds.slot(key, need)));
        let mut number = |&Dot { actor, seq }: &Dot| NumberedDot {
            actor: self.codebook.actor_number(actor),
            seq,
        };
        Row {
            hash: row_hash(born.carrier, &columns, &support),
            tick: self.tick,
            values_tick: values_tick.unwrap_or(0),
            newest: (!support.is_empty())
                .then(|| number(&newest(&support, before, catalog.seen()))),
            shape: record.shape,
            value_count: record.named.len() as u16,
            slots,
            bytes: record.bytes.as_slice().into(),
            dots: support.iter().map(number).collect(),
        }
    }
}

impl Row {
    fn values(&self) -> &[u32] {
        &self.slots[..self.value_count.into()]
    }

    fn bounds(&self) -> &[u32] {
        &self.slots[self.value_count.into()..]
    }
}
