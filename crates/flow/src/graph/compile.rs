//! From plans to a graph.
//!
//! Invariant: equal plans become one node, whichever views they are in.

use std::{collections::BTreeSet, sync::Arc};

use foldhash::HashMap;

use super::{Batch, Bounded, BoundedJoin, Graph, Load, Node, NodeId, Operator, Purpose, Tuple};
use crate::{
    App, Claims, Derivation, Expr, Plan, Row,
    inputs::tallies::Tallies,
    operators::{
        Distinct, Filter, Fold, Gate, GatePlan, Join, Lookup, Map, Meter, Padding, SemiJoin, Top,
        Union,
    },
    plan::AntiJoin,
    view::cut::columns_of_inputs,
};

/// Builds a [`Graph`]. Declare its sources first: compiling stops at them.
pub(crate) struct Compiler<'a, T> {
    app: &'a App,
    tallies: &'a mut Tallies,
    graph: Graph<T>,
    /// What filters read. Without them, every claim is null.
    pub claims: Option<&'a Claims>,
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
        Self { app, tallies, graph, claims: None }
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
        let mut inputs = Vec::new();
        for (side, input) in plan.inputs().into_iter().enumerate() {
            let node = compile(self, input);
            inputs.push(self.metered(node, input, plan.kept_expressions(side)));
        }
        match &**plan {
            Plan::Map { columns, .. } => self.operator(Map::new(columns), &inputs),
            Plan::Filter { condition, .. } => {
                let bound = self.claims.map(|claims| condition.with_claims(claims));
                self.operator(Filter::new(bound.as_ref().unwrap_or(condition)), &inputs)
            }
            Plan::Product { .. }
            | Plan::Join { .. }
            | Plan::Intersect { .. }
            | Plan::LeftJoin { .. } => {
                self.bounded(Bounded::Join(Join::new(plan).into()), plan, &inputs)
            }
            Plan::Union { .. } => self.operator(Union, &inputs),
            Plan::Scan(_) | Plan::Fold { .. } | Plan::Lookup { .. } | Plan::Top { .. } => {
                unreachable!("scans are sources, and the others are above the cut")
            }
        }
    }

    /// `node`, which gives the rows of `plan`, behind a meter if `kept` computes text from them.
    fn metered(&mut self, node: NodeId, plan: &Arc<Plan>, kept: Vec<&Expr>) -> NodeId {
        Meter::new(kept).map_or(node, |meter| self.bounded(Bounded::Text(meter), plan, &[node]))
    }

    fn bounded(&mut self, join: Bounded<T>, plan: &Arc<Plan>, inputs: &[NodeId]) -> NodeId {
        let beneath = self.graph.sources_and_joins(inputs);
        let share = self.graph.purpose.new_share();
        let join = BoundedJoin { join, plan: plan.clone(), beneath, share }.into();
        self.push(Node::Join { join, left: inputs[0], right: inputs[inputs.len() - 1] })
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

    /// The same, but enough for the `wanted` columns: of a join whose one side only filters the other,
    /// one pair for each row. A derivation may then go though none of its dots has died, as only a slice allows.
    pub fn least_derivations(&mut self, plan: &Arc<Plan>, wanted: BTreeSet<usize>) -> NodeId {
        match &**plan {
            Plan::Map { input, columns } => {
                let (_, wanted) = columns_of_inputs(self.app, plan, wanted).remove(0);
                let node = self.least_derivations(input, wanted);
                let node = self.metered(node, input, plan.kept_expressions(0));
                self.operator(Map::new(columns), &[node])
            }
            Plan::Join { left, right, on, .. } => {
                let width = left.width(self.app);
                let is_known_without = |side: usize, at: usize| {
                    let own =
                        if side == 0 { (at < width).then_some(at) } else { at.checked_sub(width) };
                    own.is_none_or(|own| {
                        on.iter().any(|(a, b)| [a, b][side].as_column() == Some(own))
                    })
                };
                let only_filters =
                    |&side: &usize| wanted.iter().all(|&at| is_known_without(side, at));
                let Some(inner) = (0..2).find(only_filters) else { return self.derivations(plan) };
                let inputs = [(0, left), (1, right)].map(|(side, input)| {
                    let node = self.derivations(input);
                    self.metered(node, input, plan.kept_expressions(side))
                });
                let join = Bounded::SemiJoin(SemiJoin::of_pairs(plan, 1 - inner).into());
                self.bounded(join, plan, &inputs)
            }
            _ => self.derivations(plan),
        }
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
                let node = this.rows(input);
                let input = this.metered(node, input, plan.kept_expressions(0));
                let kind = this.app[*tally].tally_kind().expect("only tallies are looked up");
                this.tallies.follow(*tally);
                this.operator(Lookup::new(*tally, kind, key), &[input])
            }
            (Plan::Top { input, order, limit }, _) => {
                let input = this.rows(input);
                this.operator(Top::new(order, *limit), &[input])
            }
            (Plan::LeftJoin { left, right, .. }, _) => {
                let inputs = [this.rows(left), this.monotone(plan, Self::rows)];
                this.operator(Padding::new(left.width(this.app), right.width(this.app)), &inputs)
            }
            _ if let Some(found) = AntiJoin::find(plan, this.app) => this.anti_join(&found),
            _ => this.monotone(plan, Self::rows),
        })
    }

    fn anti_join(&mut self, plan: &AntiJoin) -> NodeId {
        // A holder is fed the narrowed side, and has no other.
        let is_fed = self.graph.compiled.get(plan.right);
        let is_fed = is_fed.is_some_and(|it| matches!(self.graph.nodes[it.0], Node::Source(_)));
        let sides = [plan.left, if is_fed { plan.right } else { plan.whole_right }];
        let inputs = [0, 1].map(|side| {
            let node = self.rows(sides[side]);
            self.metered(node, sides[side], plan.join.kept_expressions(side))
        });
        let join =
            Bounded::SemiJoin(SemiJoin::of_padded(plan.join, plan.right.width(self.app)).into());
        let node = self.bounded(join, plan.join, &inputs);
        let bound = self.claims.map(|claims| plan.filter.with_claims(claims));
        self.operator(Filter::new(bound.as_ref().unwrap_or(plan.filter)), &[node])
    }

    fn gate(&mut self, gate: GatePlan) -> NodeId {
        let mut node = self.rows(gate.input);
        for condition in &gate.other_conditions {
            node = self.operator(Filter::new(condition), &[node]);
        }
        let node = self.metered(node, gate.input, gate.key.iter().chain(gate.columns).collect());
        self.operator(Gate::new(gate), &[node])
    }
}
