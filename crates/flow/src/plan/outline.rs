//! Views as one graph, for people: variables, the operators over them, and the views at the end.
//!
//! Invariant: as in the graph that runs, equal plans are one node, and a node comes after its inputs.

use std::sync::Arc;

use foldhash::HashMap;

use crate::{App, Definition, Plan, RelationId, view::cut::is_carrier};

/// The graph of some views.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    /// Each after its inputs.
    pub nodes: Vec<OutlineNode>,
    places: HashMap<Arc<Plan>, usize>,
}

/// A variable, an operator or a view.
#[derive(Clone, Debug)]
pub struct OutlineNode {
    /// The variable or view, unless it is an operator.
    pub relation: Option<RelationId>,
    /// The relation's name, or the operator with its expressions.
    pub label: String,
    /// The plan whose rows it gives.
    pub plan: Arc<Plan>,
    /// The places of the nodes that it reads.
    pub inputs: Vec<usize>,
    /// Whether it is an operator that whoever holds the view runs, devices too.
    pub runs_on_holder: bool,
}

impl Outline {
    /// The graph of `relations`, and of all that they read.
    pub fn of(app: &App, relations: impl IntoIterator<Item = RelationId>) -> Self {
        let mut outline = Self::default();
        for id in relations {
            let Definition::View(plan) = &app[id].definition else {
                outline.add(app, &Arc::new(Plan::Scan(id)));
                continue;
            };
            let inputs = vec![outline.add(app, plan)];
            // A view of this view then reads it, and not its last operator.
            let place = outline.push(app, plan, Some(id), inputs);
            if !matches!(**plan, Plan::Scan(_)) {
                outline.places.insert(plan.clone(), place);
            }
        }
        outline
    }

    fn add(&mut self, app: &App, plan: &Arc<Plan>) -> usize {
        if let Some(&place) = self.places.get(plan) {
            return place;
        }
        let below = plan.inputs().into_iter().chain(plan.subqueries());
        let mut inputs: Vec<_> = below.map(|it| self.add(app, it)).collect();
        if let Plan::Lookup { tally, .. } = **plan {
            inputs.push(self.add(app, &Arc::new(Plan::Scan(tally))));
        }
        let variable = if let Plan::Scan(id) = **plan { Some(id) } else { None };
        let place = self.push(app, plan, variable, inputs);
        self.places.insert(plan.clone(), place);
        place
    }

    fn push(
        &mut self,
        app: &App,
        plan: &Arc<Plan>,
        relation: Option<RelationId>,
        inputs: Vec<usize>,
    ) -> usize {
        let label = relation.map_or_else(|| plan.label(app), |id| app[id].name.clone());
        let runs_on_holder = relation.is_none() && !is_carrier(app, plan);
        self.nodes.push(OutlineNode {
            relation,
            label,
            plan: plan.clone(),
            inputs,
            runs_on_holder,
        });
        self.nodes.len() - 1
    }
}
