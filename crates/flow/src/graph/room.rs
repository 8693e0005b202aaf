//! How large a join may grow before it is suspended, so that it costs its views and not the replica.
//!
//! A join's own room depends only on its plan and on the data under it, so replicas with the same
//! data agree on which joins outgrow that. Those that are out of proportion to their data must also
//! fit one [`SharedRoom`] together. There the join that grows last gives way, so replicas may differ.
//!
//! Invariant: a view with a suspended join is never read. So replicas differ only in what they refuse.
//!
//! Computed text is bounded in the same way, by a meter, which counts as a join with one side.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use super::{Batch, Graph, Node, NodeId, Sign, Tuple};
use crate::{
    Plan, Row, Value,
    operators::{Join, JoinSize, Meter, SemiJoin},
};

/// About a second's work, and memory that an edge of 1 GiB can spare for a view that devices hold.
pub(crate) const ROOM: JoinSize = JoinSize { pairs: 10_000_000, bytes: 160_000_000 };
/// Twice what the views of a new file may take together.
const SHARED_ROOM_BYTES: u64 = 2 * ROOM.bytes;
/// A join may also be this many times as large as the data under it. Then it is the data that is large.
const TIMES_DATA_MAX: u64 = 20;
/// Computed text may also be this many times as long as the stored text under it.
const TIMES_TEXT_MAX: u64 = 4;

/// How much a source holds.
#[derive(Default)]
pub(super) struct Load {
    rows: u64,
    bytes: u64,
    text_bytes: u64,
}

/// A join, with what decides its room.
pub(super) struct BoundedJoin<T> {
    pub join: Bounded<T>,
    /// The join, or the input of the meter.
    pub plan: Arc<Plan>,
    /// The sources and the joins that feed it, however indirectly.
    pub beneath: Vec<NodeId>,
    pub share: Option<Share>,
}

/// How many bytes the joins that are out of proportion to their data take, in all of a replica's graphs.
#[derive(Clone, Default)]
pub(crate) struct SharedRoom(Arc<AtomicU64>);

/// What one join takes of that.
pub(super) struct Share {
    room: SharedRoom,
    bytes: u64,
}

/// An operator that can be suspended.
pub(super) enum Bounded<T> {
    Join(Box<Join<T>>),
    SemiJoin(Box<SemiJoin<T>>),
    Text(Meter<T>),
}

/// A join that is larger than some share of its room.
pub(crate) struct Excess {
    pub plan: Arc<Plan>,
    /// It is the text computed from the rows of `plan` that is too large.
    pub is_text: bool,
    /// It is the [`SharedRoom`] that it does not fit.
    pub is_with_others: bool,
    pub rows: [u64; 2],
    pub size: JoinSize,
    pub room: JoinSize,
}

/// What a graph is for.
pub(crate) enum Purpose {
    /// Serving, with each join bounded only by its own room.
    Serving,
    /// Serving, beside other graphs.
    Sharing(SharedRoom),
    /// Finding out whether its joins would fit. It stops once it has no room even for their sides.
    Trial,
}

impl Purpose {
    pub(super) fn new_share(&self) -> Option<Share> {
        let Self::Sharing(room) = self else { return None };
        Some(Share { room: room.clone(), bytes: 0 })
    }
}

impl Share {
    /// What the other joins leave.
    fn left_bytes(&self) -> u64 {
        SHARED_ROOM_BYTES.saturating_sub(self.room.0.load(Relaxed) - self.bytes)
    }

    fn set(&mut self, bytes: u64) {
        self.room.0.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
        self.room.0.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Load {
    fn add(&mut self, other: &Self) {
        self.rows += other.rows;
        self.bytes += other.bytes;
        self.text_bytes += other.text_bytes;
    }

    fn room(&self) -> JoinSize {
        JoinSize {
            pairs: ROOM.pairs.max(TIMES_DATA_MAX * self.rows),
            bytes: ROOM.bytes.max(TIMES_DATA_MAX * self.bytes),
        }
    }

    /// What is in proportion to this data, for rows and computed text alike.
    fn proportion_bytes(&self) -> u64 {
        TIMES_DATA_MAX * self.bytes + TIMES_TEXT_MAX * self.text_bytes
    }

    pub fn count<T: Tuple>(&mut self, changes: &Batch<T>) {
        changes.iter().for_each(|(tuple, sign)| self.count_one(tuple, sign));
    }

    fn count_one(&mut self, tuple: &impl Tuple, sign: Sign) {
        self.rows = sign.applied_to(self.rows);
        self.bytes = sign.applied_by(tuple.weight_bytes(), self.bytes);
        let text_bytes = tuple.row().iter().filter_map(Value::text_bytes).sum();
        self.text_bytes = sign.applied_by(text_bytes, self.text_bytes);
    }
}

/// What all the joins that read these `rows` may take together, and still be in proportion to them.
pub(crate) fn proportion_bytes(rows: impl Iterator<Item = Row>) -> u64 {
    let mut data = Load::default();
    rows.for_each(|row| data.count_one(&row, Sign::Added));
    data.proportion_bytes()
}

impl<T: Tuple> Bounded<T> {
    fn run(&mut self, inputs: [&Batch<T>; 2], room: JoinSize, output: &mut Batch<T>) -> bool {
        match self {
            Self::Join(join) => join.run(inputs, room, output),
            Self::SemiJoin(join) => join.run(inputs, room.pairs, output),
            Self::Text(meter) => meter.run(inputs[0], room.bytes, output),
        }
    }

    pub fn is_suspended(&self) -> bool {
        match self {
            Self::Join(join) => join.is_suspended(),
            Self::SemiJoin(join) => join.is_suspended,
            Self::Text(meter) => meter.is_suspended,
        }
    }

    fn size(&self) -> JoinSize {
        match self {
            Self::Join(join) => join.size(),
            Self::SemiJoin(join) => JoinSize { pairs: join.pairs, bytes: 0 },
            Self::Text(meter) => JoinSize { pairs: 0, bytes: meter.bytes },
        }
    }

    fn is_text(&self) -> bool {
        matches!(self, Self::Text(_))
    }
}

impl<T: Tuple> BoundedJoin<T> {
    /// Runs a pass after the `nodes` before it, and says whether it was suspended at any point of it.
    pub fn run(
        &mut self,
        nodes: &[Node<T>],
        inputs: [&Batch<T>; 2],
        output: &mut Batch<T>,
    ) -> bool {
        let (mut room, proportion_bytes) = (self.room(nodes), self.data(nodes).proportion_bytes());
        if let Some(share) = &self.share {
            room.bytes = room.bytes.min(share.left_bytes().max(proportion_bytes));
        }
        let was_interrupted = self.join.run(inputs, room, output);
        if let Some(share) = &mut self.share {
            let bytes = self.join.size().bytes;
            let is_counted = !self.join.is_suspended() && bytes > proportion_bytes;
            share.set(if is_counted { bytes } else { 0 });
        }
        was_interrupted
    }

    fn data(&self, nodes: &[Node<T>]) -> Load {
        let mut data = Load::default();
        for node in &self.beneath {
            if let Node::Source(load) = &nodes[node.0] {
                data.add(load);
            }
        }
        data
    }

    /// Its own room, given the nodes before it. Those of its kind beneath it have taken their part of that.
    fn room(&self, nodes: &[Node<T>]) -> JoinSize {
        let (mut taken_bytes, data) = (0, self.data(nodes));
        for node in &self.beneath {
            if let Node::Join { join, .. } = &nodes[node.0]
                && !join.join.is_suspended()
                && join.join.is_text() == self.join.is_text()
            {
                taken_bytes += join.join.size().bytes;
            }
        }
        let mut room = data.room();
        if self.join.is_text() {
            room.bytes = room.bytes.max(data.proportion_bytes());
        }
        JoinSize { bytes: room.bytes.saturating_sub(taken_bytes), ..room }
    }

    fn excess(&self, room: JoinSize) -> Excess {
        let rows = match &self.join {
            Bounded::Join(join) => join.rows(),
            Bounded::SemiJoin(join) => join.rows,
            Bounded::Text(meter) => [meter.rows, 0],
        };
        let (plan, is_text) = (self.plan.clone(), self.join.is_text());
        Excess { plan, is_text, is_with_others: false, rows, size: self.join.size(), room }
    }
}

impl<T: Tuple> Graph<T> {
    /// The sources and the joins among `tops` and all that feeds them, in order.
    pub fn sources_and_joins(&self, tops: &[NodeId]) -> Vec<NodeId> {
        let is_listed = |&(place, is_reached): &(usize, bool)| {
            is_reached && !matches!(self.nodes[place], Node::Operator { .. })
        };
        self.feeders(tops)
            .into_iter()
            .enumerate()
            .filter(is_listed)
            .map(|it| NodeId(it.0))
            .collect()
    }

    /// The first join under `tops` that is suspended.
    pub fn suspended_join(&self, tops: &[NodeId]) -> Option<Excess> {
        let nodes = self.has_suspended_join.then(|| self.sources_and_joins(tops))?;
        let join = nodes.into_iter().find_map(|node| match &self.nodes[node.0] {
            Node::Join { join, .. } if join.join.is_suspended() => Some(join),
            _ => None,
        })?;
        let room = join.room(&self.nodes);
        if !join.join.size().fits(room) {
            return Some(join.excess(room));
        }
        let shared = JoinSize { bytes: SHARED_ROOM_BYTES, ..room };
        Some(Excess { is_with_others: true, ..join.excess(shared) })
    }

    /// Whether any join is suspended. A pass resumes it if other graphs have made room meanwhile.
    pub fn has_suspended_join(&self) -> bool {
        self.has_suspended_join
    }

    /// The first join under `tops` that takes more than one of `parts` of its room.
    pub fn join_beyond(&self, tops: &[NodeId], parts: u64) -> Option<Excess> {
        let beyond = self.sources_and_joins(tops).into_iter().find_map(|node| {
            let Node::Join { join, .. } = &self.nodes[node.0] else { return None };
            let whole = join.room(&self.nodes);
            let room = JoinSize { pairs: whole.pairs / parts, bytes: whole.bytes / parts };
            (!join.join.size().fits(room)).then(|| join.excess(room))
        });
        beyond.or_else(|| self.failed_trial())
    }

    /// The memory that the joins under `tops` take, and the largest of them, if that is more than one
    /// of `parts` of what is in proportion to their data. Otherwise the same of those joins that are
    /// so by themselves, since they would count in a [`SharedRoom`].
    pub fn disproportion(&self, tops: &[NodeId], parts: u64) -> Option<(u64, Excess)> {
        let (mut data, mut joins) = (Load::default(), Vec::new());
        for node in self.sources_and_joins(tops) {
            match &self.nodes[node.0] {
                Node::Source(load) => data.add(load),
                Node::Join { join, .. } if !join.join.is_suspended() => joins.push(&**join),
                _ => {}
            }
        }
        let bytes_of =
            |joins: &[&BoundedJoin<T>]| joins.iter().map(|it| it.join.size().bytes).sum();
        if data.proportion_bytes() / parts >= bytes_of(&joins) {
            joins.retain(|it| {
                it.join.size().bytes > it.data(&self.nodes).proportion_bytes() / parts
            });
        }
        let largest = joins.iter().max_by_key(|it| it.join.size().bytes)?;
        let room = JoinSize { bytes: ROOM.bytes, ..data.room() };
        Some((bytes_of(&joins), largest.excess(room)))
    }

    /// In a trial, the join whose sides, with those of the joins before it, fill the room.
    pub(super) fn failed_trial(&self) -> Option<Excess> {
        let nodes = if matches!(self.purpose, Purpose::Trial) { &self.nodes[..] } else { &[] };
        let (mut data, mut sides_bytes) = (Load::default(), 0);
        for node in nodes {
            match node {
                // The sources come first.
                Node::Source(load) => data.add(load),
                Node::Join { join, .. } => {
                    let Bounded::Join(sides) = &join.join else { continue };
                    sides_bytes += sides.sides_bytes();
                    if sides_bytes > data.room().bytes {
                        return Some(join.excess(data.room()));
                    }
                }
                Node::Operator { .. } => {}
            }
        }
        None
    }
}
