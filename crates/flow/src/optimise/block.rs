//! A run of maps, filters, products, joins and lookups, with their order forgotten.
//!
//! Each column of each source, and each looked-up value, has a number. In a block, `Expr::Column`
//! holds such a number, not a position. Invariant: a lookup's key uses only earlier numbers.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use super::lift::lift_out_of_union;
use crate::{App, BinaryOp, Expr, Plan, RelationId, Value, view::cut::is_monotone};

/// Of the product of `sources`, extended by `lookups`: `outputs`, where all `conditions` hold.
#[derive(Default)]
pub(super) struct Block {
    pub sources: Vec<Source>,
    pub lookups: Vec<Lookup>,
    pub conditions: Vec<Expr>,
    pub outputs: Vec<Expr>,
    /// For each value, the sources that must be joined before it is known.
    origins: Vec<Sources>,
}

/// Some of a block's sources, by position.
pub(super) type Sources = BTreeSet<usize>;

/// A plan that the block does not see into.
pub(super) struct Source {
    pub plan: Arc<Plan>,
    pub values: Range<usize>,
}

pub(super) struct Lookup {
    pub tally: RelationId,
    pub key: Vec<Expr>,
    pub value: usize,
}

/// The largest expression that is copied to where it is used. Copying without a bound would let a
/// chain of views such as `x + x` double in size at every link.
pub(super) const COPIED_TERMS_MAX: usize = 64;

impl Block {
    pub fn flatten(plan: &Arc<Plan>, app: &App) -> Self {
        let mut block = Self::default();
        block.outputs = block.absorb(plan, app);
        block.conditions.retain(|condition| *condition != Expr::Literal(Value::Bool(true)));
        block.drop_unused_lookups();
        block.with_a_subquery(app).map_or(block, |plan| Self::flatten(&plan, app))
    }

    /// Everything that is still to be computed, the outputs first.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        let keys = self.lookups.iter().flat_map(|lookup| &lookup.key);
        self.outputs.iter().chain(keys).chain(&self.conditions)
    }

    /// Calls `visit` with each source that `expr` rests on, directly or through lookups.
    pub fn each_origin(&self, expr: &Expr, mut visit: impl FnMut(usize)) {
        expr.each_column(&mut |value| self.origins[value].iter().for_each(|source| visit(*source)));
    }

    /// Whether `expr` uses a lookup that is still to be made.
    pub fn awaits_lookup(&self, expr: &Expr) -> bool {
        let mut awaits = false;
        expr.each_column(&mut |value| awaits |= self.lookups.iter().any(|l| l.value == value));
        awaits
    }

    /// Whether `expr` can be computed now, from a join of these sources.
    pub fn is_ready(&self, expr: &Expr, sources: &Sources) -> bool {
        let mut is_covered = true;
        self.each_origin(expr, |source| is_covered &= sources.contains(&source));
        is_covered && !self.awaits_lookup(expr)
    }

    /// Removes the conditions without claims or `CURRENT_DATE` that can be tested now, on a join of these sources.
    pub fn take_conditions(&mut self, sources: &Sources) -> Vec<Expr> {
        self.take_ready(sources, |it| !it.reads_claims() && !it.reads_today())
    }

    /// The same above the cut, where the date is known.
    pub fn take_conditions_above_cut(&mut self, sources: &Sources) -> Vec<Expr> {
        self.take_ready(sources, |it| !it.reads_claims())
    }

    /// The same for those with claims. One that reads no column also stays, to be tested on every
    /// part: where it fails, no part may be sent.
    pub fn take_claim_conditions(&mut self, sources: &Sources) -> Vec<Expr> {
        let mut ready = Vec::new();
        for condition in self.take_ready(sources, Expr::reads_claims) {
            if !ready.contains(&condition) {
                ready.push(condition);
            }
        }
        self.conditions.extend(ready.iter().filter(|it| it.columns().is_empty()).cloned());
        ready
    }

    fn take_ready(&mut self, sources: &Sources, is_wanted: fn(&Expr) -> bool) -> Vec<Expr> {
        let conditions = std::mem::take(&mut self.conditions).into_iter();
        let (ready, waiting) =
            conditions.partition(|it| is_wanted(it) && self.is_ready(it, sources));
        self.conditions = waiting;
        ready
    }

    /// The first lookup that can be made on a join of these sources.
    pub fn next_lookup(&self, sources: &Sources) -> Option<usize> {
        self.lookups.iter().position(|lookup| self.origins[lookup.value].is_subset(sources))
    }

    /// Takes in `plan`, and returns its columns.
    fn absorb(&mut self, plan: &Arc<Plan>, app: &App) -> Vec<Expr> {
        let over = |expr: &Expr, row: &[Expr]| expr.substitute(&|column| row[column].clone());
        match &**plan {
            Plan::Map { input, columns } => {
                let row = self.absorb_input(input, app);
                columns.iter().map(|column| over(column, &row)).collect()
            }
            Plan::Fold { input, group, aggregates }
                if aggregates.is_empty() && !group.is_empty() =>
            {
                let row = self.absorb_input(input, app);
                group.iter().map(|column| row[*column].clone()).collect()
            }
            Plan::Filter { input, condition } => {
                let row = self.absorb_input(input, app);
                for conjunct in over(condition, &row).conjuncts() {
                    match conjunct {
                        // Plans are sets, so a join gives no row twice.
                        Expr::InQuery(key, query) if !query.reads_claims() => {
                            for (part, column) in key.iter().zip(self.absorb_input(query, app)) {
                                self.require(&Expr::binary(BinaryOp::Eq, part.clone(), column));
                            }
                        }
                        _ => self.require(conjunct),
                    }
                }
                row
            }
            Plan::Union { left, right }
                if plan.reads_claims()
                    && is_monotone(app, plan)
                    && let Some(lifted) = lift_out_of_union([left, right], app) =>
            {
                self.absorb(&lifted, app)
            }
            Plan::Product { left, right } => {
                [self.absorb_input(left, app), self.absorb_input(right, app)].concat()
            }
            Plan::Join { left, right, on, condition } => {
                let (left, right) = (self.absorb_input(left, app), self.absorb_input(right, app));
                for (a, b) in on {
                    self.require(&Expr::binary(BinaryOp::Eq, over(a, &left), over(b, &right)));
                }
                let row = [left, right].concat();
                condition.iter().for_each(|condition| self.require(&over(condition, &row)));
                row
            }
            Plan::Lookup { input, tally, key } => {
                let mut row = self.absorb_input(input, app);
                let key = key.iter().map(|part| over(part, &row)).collect();
                row.push(Expr::Column(self.add_lookup(*tally, key)));
                row
            }
            _ => self.add_source(plan, app),
        }
    }

    /// As [`Self::absorb`], but a plan with a column too large to copy becomes a source instead.
    fn absorb_input(&mut self, plan: &Arc<Plan>, app: &App) -> Vec<Expr> {
        let (sources, lookups) = (self.sources.len(), self.lookups.len());
        let conditions = self.conditions.len();
        let row = self.absorb(plan, app);
        if row.iter().all(|column| column.terms().is_ok_and(|terms| terms <= COPIED_TERMS_MAX)) {
            return row;
        }
        self.sources.truncate(sources);
        self.lookups.truncate(lookups);
        self.conditions.truncate(conditions);
        self.add_source(plan, app)
    }

    fn require(&mut self, condition: &Expr) {
        self.conditions.extend(condition.conjuncts().into_iter().cloned());
    }

    fn add_source(&mut self, plan: &Arc<Plan>, app: &App) -> Vec<Expr> {
        let values = self.origins.len()..self.origins.len() + plan.width(app);
        self.origins.resize(values.end, Sources::from([self.sources.len()]));
        self.sources.push(Source { plan: plan.clone(), values: values.clone() });
        values.map(Expr::Column).collect()
    }

    fn add_lookup(&mut self, tally: RelationId, key: Vec<Expr>) -> usize {
        if let Some(same) = self.lookups.iter().find(|l| l.tally == tally && l.key == key) {
            return same.value;
        }
        let mut origin = Sources::new();
        key.iter().for_each(|part| self.each_origin(part, |source| _ = origin.insert(source)));
        if origin.is_empty() {
            // A constant key could be looked up anywhere, but its value must live somewhere.
            origin.insert(self.sources.len() - 1);
        }
        let value = self.origins.len();
        self.origins.push(origin);
        self.lookups.push(Lookup { tally, key, value });
        value
    }

    fn drop_unused_lookups(&mut self) {
        let mut used: BTreeSet<_> =
            self.outputs.iter().chain(&self.conditions).flat_map(Expr::columns).collect();
        for lookup in self.lookups.iter().rev() {
            if used.contains(&lookup.value) {
                used.extend(lookup.key.iter().flat_map(Expr::columns));
            }
        }
        self.lookups.retain(|lookup| used.contains(&lookup.value));
    }
}
