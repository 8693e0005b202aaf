//! How large a join may grow before it is suspended, so that it costs its views and not the replica.
//!
//! Invariant: a join's room depends only on its plan and on the data under it, and not on which
//! other views share its graph. So replicas with the same data suspend the same joins.

use std::sync::Arc;

use super::{Batch, Graph, Node, NodeId, Tuple};
use crate::{
    Plan,
    operators::{Join, JoinSize},
};

/// About a second's work, and memory that an edge of 1 GiB can spare for a view that devices hold.
const ROOM: JoinSize = JoinSize { pairs: 10_000_000, bytes: 160_000_000 };
/// A join may also be this many times as large as the data under it. Then it is the data that is large.
const TIMES_DATA_MAX: u64 = 20;

/// How much a source holds.
#[derive(Default)]
pub(super) struct Load {
    rows: u64,
    bytes: u64,
}

/// A join, with what decides its room.
pub(super) struct BoundedJoin<T> {
    pub join: Join<T>,
    pub plan: Arc<Plan>,
    /// The sources and the joins that feed it, however indirectly.
    pub beneath: Vec<NodeId>,
}

/// A join that is larger than some share of its room.
pub(crate) struct Excess {
    pub plan: Arc<Plan>,
    pub rows: [u64; 2],
    pub size: JoinSize,
    pub room: JoinSize,
}

/// What a graph is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Serving,
    /// Finding out whether its joins would fit. It stops once it has no room even for their sides.
    Trial,
}

impl Load {
    fn add(&mut self, other: &Self) {
        self.rows += other.rows;
        self.bytes += other.bytes;
    }

    fn room(&self) -> JoinSize {
        JoinSize {
            pairs: ROOM.pairs.max(TIMES_DATA_MAX * self.rows),
            bytes: ROOM.bytes.max(TIMES_DATA_MAX * self.bytes),
        }
    }

    pub fn count<T: Tuple>(&mut self, changes: &Batch<T>) {
        for (tuple, sign) in changes.iter() {
            self.rows = sign.applied_to(self.rows);
            self.bytes = sign.applied_by(tuple.weight_bytes(), self.bytes);
        }
    }
}

impl<T: Tuple> BoundedJoin<T> {
    /// Its room, given the nodes before it. The joins beneath it have taken their share of memory.
    pub fn room(&self, nodes: &[Node<T>]) -> JoinSize {
        let (mut taken_bytes, mut data) = (0, Load::default());
        for node in &self.beneath {
            match &nodes[node.0] {
                Node::Source(load) => data.add(load),
                Node::Join { join, .. } if !join.join.is_suspended() => {
                    taken_bytes += join.join.size().bytes;
                }
                _ => {}
            }
        }
        let room = data.room();
        JoinSize { bytes: room.bytes.saturating_sub(taken_bytes), ..room }
    }

    fn excess(&self, room: JoinSize) -> Excess {
        Excess { plan: self.plan.clone(), rows: self.join.rows(), size: self.join.size(), room }
    }
}

impl<T: Tuple> Graph<T> {
    /// The sources and the joins among `tops` and all that feeds them, in order.
    pub fn sources_and_joins(&self, tops: &[NodeId]) -> Vec<NodeId> {
        let mut is_reached = vec![false; self.nodes.len()];
        tops.iter().for_each(|top| is_reached[top.0] = true);
        let mut found = Vec::new();
        for (place, node) in self.nodes.iter().enumerate().rev() {
            if !is_reached[place] {
                continue;
            }
            if let Node::Operator { left, right, .. } | Node::Join { left, right, .. } = node {
                (is_reached[left.0], is_reached[right.0]) = (true, true);
            }
            found.extend((!matches!(node, Node::Operator { .. })).then_some(NodeId(place)));
        }
        found.reverse();
        found
    }

    /// The first join under `tops` that is suspended.
    pub fn suspended_join(&self, tops: &[NodeId]) -> Option<Excess> {
        self.has_suspended_join.then(|| self.join_beyond(tops, 1)).flatten()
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

    /// In a trial, the join whose sides, with those of the joins before it, fill the room.
    pub(super) fn failed_trial(&self) -> Option<Excess> {
        let nodes = if self.purpose == Purpose::Trial { &self.nodes[..] } else { &[] };
        let (mut data, mut sides_bytes) = (Load::default(), 0);
        for node in nodes {
            match node {
                // The sources come first.
                Node::Source(load) => data.add(load),
                Node::Join { join, .. } => {
                    sides_bytes += join.join.sides_bytes();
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
