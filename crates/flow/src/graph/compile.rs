//! From plans to a graph.
//!
//! Invariant: equal plans become one node, whichever views they are in.

use std::sync::Arc;

use foldhash::HashMap;

use super::{Batch, BoundedJoin, Graph, Load, Node, NodeId, Operator, Purpose, Tuple};
use crate::{
    App, Derivation, Plan, Row,
    inputs::tallies::Tallies,
    operators::{Distinct, Filter, Fold, Gate, GatePlan, Join, Lookup, Map, Union},
};

/// Builds a [`Graph`]. Declare its sources first: compiling stops at them.
pub(crate) struct Compiler<'a, T> {
    app: &'a App,
    tallies: &'a mut Tallies,
    graph: Graph<T>,
}

impl<'a, T: Tuple> Compiler<'a, T> {
    pub fn new(app: &'a App, tallies: &'a mut Tallies, purpose: Purpose) -> Self {
        let graph = Graph {
            nodes: Vec::new(),
            outputs: Vec::new(),
            changes: Vec::new(),
            compiled: HashMap::default(),
            has_suspended_join: false,
            purpose,
        };
        Self { app, tallies, graph }
    }

    /// Declares that the changes of `plan` will be fed from outside.
    pub fn source(&mut self, plan: Arc<Plan>) -> NodeId {
        let source = self.push(Node::Source(Load::default()));
        self.graph.compiled.insert(plan, source);
        source
    }

    pub fn finish(self) -> Graph<T> {
        self.graph
    }

    fn shared(&mut self, plan: &Arc<Plan>, compile: impl FnOnce(&mut Self) -> NodeId) -> NodeId {
        self.graph.compiled.get(plan).copied().unwrap_or_else(|| {
            let node = compile(self);
            self.graph.compiled.insert(plan.clone(), node);
            node
        })
    }

    /// Compiles an operator that works on any kind of tuple, and its inputs with `compile`.
    fn monotone(
        &mut self,
        plan: &Arc<Plan>,
        compile: fn(&mut Self, &Arc<Plan>) -> NodeId,
    ) -> NodeId {
        let inputs: Vec<_> = plan.inputs().into_iter().map(|input| compile(self, input)).collect();
        match &**plan {
            Plan::Map { columns, .. } => self.operator(Map::new(columns), &inputs),
            Plan::Filter { condition, .. } => self.operator(Filter::new(condition), &inputs),
            Plan::Product { .. } | Plan::Join { .. } | Plan::Intersect { .. } => {
                let beneath = self.graph.sources_and_joins(&inputs);
                let join = BoundedJoin { join: Join::new(plan), plan: plan.clone(), beneath };
                self.push(Node::Join { join: join.into(), left: inputs[0], right: inputs[1] })
            }
            Plan::Union { .. } => self.operator(Union, &inputs),
            Plan::Scan(_) | Plan::Fold { .. } | Plan::Lookup { .. } => {
                unreachable!("scans are sources, and folds and lookups are above the cut")
            }
        }
    }

    fn operator(&mut self, operator: impl Operator<T> + 'static, inputs: &[NodeId]) -> NodeId {
        let (left, right) = (inputs[0], inputs[inputs.len() - 1]);
        self.push(Node::Operator { operator: Box::new(operator), left, right })
    }

    fn push(&mut self, node: Node<T>) -> NodeId {
        self.graph.nodes.push(node);
        self.graph.outputs.push(Batch::default());
        self.graph.changes.push(0);
        NodeId(self.graph.nodes.len() - 1)
    }
}

impl Compiler<'_, Derivation> {
    /// The node that gives the derivations of a carrier.
    pub fn derivations(&mut self, plan: &Arc<Plan>) -> NodeId {
        self.shared(plan, |this| this.monotone(plan, Self::derivations))
    }
}

impl Compiler<'_, Row> {
    /// The node that gives the rows of any plan.
    pub fn rows(&mut self, plan: &Arc<Plan>) -> NodeId {
        self.shared(plan, |this| match (&**plan, GatePlan::find(plan, this.app)) {
            (_, Some(gate)) => this.gate(gate),
            (Plan::Fold { input, group, aggregates }, _) => {
                let input = this.rows(input);
                let distinct = this.operator(Distinct::default(), &[input]);
                this.operator(Fold::new(group, aggregates), &[distinct])
            }
            (Plan::Lookup { input, tally, key }, _) => {
                let input = this.rows(input);
                let kind = this.app[*tally].tally_kind().expect("only tallies are looked up");
                this.tallies.follow(*tally);
                this.operator(Lookup::new(*tally, kind, key), &[input])
            }
            _ => this.monotone(plan, Self::rows),
        })
    }

    fn gate(&mut self, gate: GatePlan) -> NodeId {
        let mut node = self.rows(gate.input);
        for condition in &gate.other_conditions {
            node = self.operator(Filter::new(condition), &[node]);
        }
        self.operator(Gate::new(gate), &[node])
    }
}
