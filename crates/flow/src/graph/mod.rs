//! Operators wired together, and how changes run through them.
//!
//! Invariant: nodes are in topological order and each runs once a pass, after its inputs. So when
//! a pass ends, every output reflects all that went in: a diamond shows no glitch.
//! Cost: a pass costs the changes that it makes, and a test for each node.

mod batch;
mod compile;
mod dense_map;
mod index;
mod room;

use std::sync::Arc;

pub(crate) use batch::{Batch, Sign};
pub(crate) use compile::Compiler;
pub use dense_map::DenseMap;
use foldhash::HashMap;
pub(crate) use index::{Bag, Index};
use room::{Bounded, BoundedJoin, Load};
pub(crate) use room::{Excess, Purpose, ROOM, SharedRoom, proportion_bytes};

use crate::{
    Plan, Row, Value,
    inputs::tallies::{Rise, Tallies},
};

/// How many changes are gathered before they are run, so that a large delta needs no large buffer.
pub(crate) const PASS_CHANGES_MAX: usize = 1024;

/// A compiled set of plans. It carries plain rows, or derivations: the operators are the same.
pub(crate) struct Graph<T> {
    nodes: Vec<Node<T>>,
    /// What each node has put out in the current pass.
    outputs: Vec<Batch<T>>,
    /// How many changes each node has put out in all passes.
    changes: Vec<u64>,
    /// The node that gives the rows of each plan.
    compiled: HashMap<Arc<Plan>, NodeId>,
    has_suspended_join: bool,
    purpose: Purpose,
}

/// A node, by its place in its graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NodeId(usize);

enum Node<T> {
    /// Fed from outside.
    Source(Load),
    /// An operator with one input has it on both sides, and reads the left.
    Operator { operator: Box<dyn Operator<T>>, left: NodeId, right: NodeId },
    /// A join, whose output can be far larger than its inputs, or the meter of text that can be.
    Join { join: Box<BoundedJoin<T>>, left: NodeId, right: NodeId },
}

/// Turns changes of its inputs into changes of its output.
pub(crate) trait Operator<T>: Send + Sync {
    fn run(&mut self, pass: Pass<T>);
}

/// What an operator is given in one pass.
pub(crate) struct Pass<'a, T> {
    pub left: &'a Batch<T>,
    pub right: &'a Batch<T>,
    /// Already at their new levels.
    pub tallies: &'a mut Tallies,
    pub rises: &'a [Rise],
    pub output: &'a mut Batch<T>,
}

/// What flows through a graph: a row, and whatever rides with it.
pub(crate) trait Tuple: Clone + Ord + Send + Sync + 'static {
    fn row(&self) -> &Row;

    /// `row`, as derived from this tuple.
    fn derive(&self, row: Row) -> Self;

    /// `row`, as derived from this tuple and `other` together.
    fn derive_with(&self, other: &Self, row: Row) -> Self;

    /// A number that cannot be had without reading the memory that it points to.
    fn touch(&self) -> usize;

    /// About how much memory a copy takes. Text and bytes are shared, and not counted.
    fn weight_bytes(&self) -> u64;
}

impl<T: Tuple> Graph<T> {
    /// The changes that `source` will put out in the next pass.
    pub fn source(&mut self, source: NodeId) -> &mut Batch<T> {
        &mut self.outputs[source.0]
    }

    /// Runs a pass, and shows `take` the output of each node of `sinks`, with its place there.
    /// Says whether some join was suspended at any point of it.
    pub fn run(
        &mut self,
        tallies: &mut Tallies,
        rises: &[Rise],
        sinks: &[NodeId],
        mut take: impl FnMut(usize, &Batch<T>, &mut Tallies),
    ) -> bool {
        if self.failed_trial().is_some() {
            self.outputs.iter_mut().for_each(Batch::clear);
            return true;
        }
        let mut was_interrupted = false;
        self.has_suspended_join = false;
        for place in 0..self.nodes.len() {
            let (nodes, node) = self.nodes.split_at_mut(place);
            let (earlier, later) = self.outputs.split_at_mut(place);
            let output = &mut later[0];
            match &mut node[0] {
                Node::Source(load) => load.count(output),
                Node::Operator { operator, left, right } => {
                    let (left, right) = (&earlier[left.0], &earlier[right.0]);
                    operator.run(Pass { left, right, tallies, rises, output });
                }
                Node::Join { join, left, right } => {
                    let inputs = [&earlier[left.0], &earlier[right.0]];
                    was_interrupted |= join.run(nodes, inputs, output);
                    self.has_suspended_join |= join.join.is_suspended();
                }
            }
        }
        for (place, sink) in sinks.iter().enumerate() {
            take(place, &self.outputs[sink.0], tallies);
        }
        for (output, changes) in self.outputs.iter_mut().zip(&mut self.changes) {
            *changes += output.len() as u64;
            output.clear();
        }
        was_interrupted
    }

    /// Drops the operators that none of `sinks` needs. A source that nobody feeds takes the place of each.
    pub fn retain(&mut self, sinks: &[NodeId]) {
        let needed = self.feeders(sinks);
        for (node, is_needed) in self.nodes.iter_mut().zip(needed) {
            if !is_needed && !matches!(node, Node::Source(_)) {
                *node = Node::Source(Load::default());
            }
        }
    }

    /// For each node, whether it is one of `tops` or feeds one, however indirectly.
    fn feeders(&self, tops: &[NodeId]) -> Vec<bool> {
        let mut is_reached = vec![false; self.nodes.len()];
        tops.iter().for_each(|top| is_reached[top.0] = true);
        for (place, node) in self.nodes.iter().enumerate().rev() {
            if is_reached[place]
                && let Node::Operator { left, right, .. } | Node::Join { left, right, .. } = node
            {
                (is_reached[left.0], is_reached[right.0]) = (true, true);
            }
        }
        is_reached
    }

    /// How many changes of `plan` have passed, if it has a node of its own.
    pub fn changes_of(&self, plan: &Plan) -> Option<u64> {
        self.compiled.get(plan).map(|node| self.changes[node.0])
    }
}

impl Tuple for Row {
    fn row(&self) -> &Row {
        self
    }

    fn derive(&self, row: Row) -> Self {
        row
    }

    fn derive_with(&self, _: &Self, row: Row) -> Self {
        row
    }

    fn touch(&self) -> usize {
        self.len()
    }

    fn weight_bytes(&self) -> u64 {
        ((self.len() + 2) * size_of::<Value>()) as u64
    }
}
