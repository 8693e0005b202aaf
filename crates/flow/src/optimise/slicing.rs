//! What the optimiser does for claims, so that a view can be derived once for all who ask.
//!
//! The aim is that each carrier is a [`Selection`](crate::slice::Selection): a plan without claims, then one filter with all
//! of them, then a map. Assembly holds those conditions back until a carrier ends. `lift.rs` takes them
//! out of unions. Here, a join that only filters becomes a subquery.

use std::sync::Arc;

use super::{
    block::{Block, Source, Sources},
    optimise,
};
use crate::{App, BinaryOp, Expr, Plan, plan::conjunction, view::cut::is_monotone};

/// `plan` with each subquery optimised. The parts of its key that no column decides move into it.
pub(super) fn optimise_subqueries(plan: &Arc<Plan>, app: &App) -> Arc<Plan> {
    let plan = plan.with_inputs(|input| optimise_subqueries(input, app));
    plan.with_subqueries(|key, query| {
        let (constant, kept): (Vec<_>, Vec<_>) =
            (0..key.len()).partition(|&part| key[part].columns().is_empty());
        let equal = |part| Expr::binary(BinaryOp::Eq, Expr::Column(part), key[part].clone());
        let query =
            optimise_subqueries(query, app).filter(constant.into_iter().map(equal).collect());
        let key = kept.iter().map(|&part| key[part].clone()).collect();
        Expr::InQuery(key, optimise(&query.pick(&kept), app))
    })
}

impl Block {
    /// If some sources with a condition on claims are joined only to filter the others: the same rows,
    /// with a subquery in their place. A join would have a row for each pair of a row and a slice.
    pub(super) fn with_a_subquery(&self, app: &App) -> Option<Arc<Plan>> {
        if !self.conditions.iter().any(Expr::reads_claims) {
            return None;
        }
        let is_of_tables = |&source: &usize| is_monotone(app, &self.sources[source].plan);
        let mut hidden = Sources::from_iter((0..self.sources.len()).filter(is_of_tables));
        for expr in self.outputs.iter().chain(self.lookups.iter().flat_map(|it| &it.key)) {
            self.each_origin(expr, |source| _ = hidden.remove(&source));
        }
        for lookup in &self.lookups {
            self.each_origin(&Expr::Column(lookup.value), |source| _ = hidden.remove(&source));
        }
        while let Some(first) = hidden.pop_first() {
            let mut group = Sources::from([first]);
            while let Some(&linked) = hidden.iter().find(|it| self.are_linked(&group, **it)) {
                hidden.remove(&linked);
                group.insert(linked);
            }
            if let Some(plan) = self.with_subquery_of(&group, app) {
                return Some(plan);
            }
        }
        None
    }

    fn are_linked(&self, group: &Sources, source: usize) -> bool {
        let mut read = self.conditions.iter().map(|condition| self.sources_of(condition));
        read.any(|read| read.contains(&source) && !read.is_disjoint(group))
    }

    fn sources_of(&self, expr: &Expr) -> Sources {
        let mut sources = Sources::new();
        self.each_origin(expr, |source| _ = sources.insert(source));
        sources
    }

    /// None unless `group` reads claims, and only equalities tie it to at most one other source.
    fn with_subquery_of(&self, group: &Sources, app: &App) -> Option<Arc<Plan>> {
        let others = &Sources::from_iter(0..self.sources.len()) - group;
        let is_within = |expr: &Expr, sources| self.sources_of(expr).is_subset(sources);
        let (mut inner, mut outer) = (Vec::new(), Vec::new());
        let (mut inner_key, mut outer_key) = (Vec::new(), Vec::new());
        for condition in &self.conditions {
            match condition {
                _ if is_within(condition, &others) => outer.push(condition.clone()),
                _ if is_within(condition, group) => inner.push(condition.clone()),
                Expr::Binary(BinaryOp::Eq, a, b) if !condition.reads_claims() => {
                    let mut ways = [(a, b), (b, a)].into_iter();
                    let (a, b) =
                        ways.find(|(a, b)| is_within(a, group) && is_within(b, &others))?;
                    inner_key.push((**a).clone());
                    outer_key.push((**b).clone());
                }
                _ => return None,
            }
        }
        let tied = Sources::from_iter(outer_key.iter().flat_map(|part| self.sources_of(part)));
        let filtered = if tied.is_empty() { &others } else { &tied };
        if !inner.iter().any(Expr::reads_claims)
            || others.is_empty()
            || tied.len() > 1
            || filtered.iter().any(|&source| !can_be_filtered(&self.sources[source].plan, app))
        {
            return None;
        }
        let query = self.plan_of(group, inner, &inner_key);
        outer.push(Expr::InQuery(outer_key, optimise(&query, app)));
        Some(self.plan_of(&others, outer, &self.outputs))
    }

    /// The plainest plan for `outputs` of some sources, with their lookups, where `conditions` hold.
    fn plan_of(&self, sources: &Sources, conditions: Vec<Expr>, outputs: &[Expr]) -> Arc<Plan> {
        let chosen = || sources.iter().map(|&source| &self.sources[source]);
        let mut values = Vec::from_iter(chosen().flat_map(|source| source.values.clone()));
        let placed = |expr: &Expr, values: &[usize]| {
            let place = |value| values.iter().position(|&it| it == value).expect("it is chosen");
            expr.substitute(&|value| Expr::Column(place(value)))
        };
        let plans = chosen().map(|Source { plan, .. }| plan.clone());
        let mut plan = plans.reduce(Plan::product).expect("there is a source");
        for lookup in &self.lookups {
            if self.sources_of(&Expr::Column(lookup.value)).is_subset(sources) {
                let key = lookup.key.iter().map(|part| placed(part, &values)).collect();
                plan = plan.lookup(lookup.tally, key);
                values.push(lookup.value);
            }
        }
        let condition = conjunction(conditions).map(|all| placed(&all, &values));
        let columns = outputs.iter().map(|output| placed(output, &values)).collect();
        plan.filter(Vec::from_iter(condition)).map(columns)
    }
}

/// A subquery filters rows of tables. It cannot filter those of a tally, which a holder never drops.
fn can_be_filtered(plan: &Plan, app: &App) -> bool {
    plan.scanned().into_iter().all(|variable| app[variable].tally_kind().is_none())
}
