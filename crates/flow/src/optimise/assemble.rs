//! Turns a block back into operators, with as much as possible below the cut.
//!
//! Each source starts as a *part*. Parts are joined while anything links two of them, the best link
//! first. A part made of tables alone is a *carrier*, whose rows a holder of the view receives, so
//! it is narrowed just before anything else is put on it. Parts that nothing links end as a product.
//! Conditions on claims wait until a carrier ends, so that all below them is the same for every reader.
//! Whatever reads `CURRENT_DATE` waits until after that, since only the reader knows its date.
//!
//! Invariant: every expression left in the block can be computed from what the parts still hold.

use std::sync::Arc;

use super::{
    block::{Block, Source, Sources},
    source::restrict,
};
use crate::{App, BinaryOp, Expr, Plan, view::cut::is_carrier};

pub(super) fn assemble(mut block: Block, app: &App) -> Arc<Plan> {
    let sources = std::mem::take(&mut block.sources).into_iter().enumerate();
    let mut parts: Vec<_> =
        sources.map(|(i, source)| Part::new(i, &source, &mut block, app)).collect();
    while let Some(link) = best_link(&block, &parts) {
        let (mut right, mut left) = (parts.remove(link.right), parts.remove(link.left));
        if link.is_above_cut {
            (left, right) = (left.look_up(&mut block), right.look_up(&mut block));
            (left, right) = (left.cut(&mut block), right.cut(&mut block));
        }
        parts.insert(link.left, left.join(right, &mut block));
    }
    let mut parts: Vec<_> =
        parts.into_iter().map(|part| part.look_up(&mut block).slice(&mut block)).collect();
    if parts.len() > 1 {
        parts = parts.into_iter().map(|part| part.into_factor(&block)).collect();
    }
    let whole = parts.into_iter().reduce(|left, right| left.join(right, &mut block));
    let mut whole = whole.expect("every plan ends in a scan");
    // No carrier could test these claims. They stay in the plan, which is then refused.
    let left_over = block.conditions.iter().filter(|condition| !condition.columns().is_empty());
    whole.plan = whole.plan.filter(left_over.map(|it| locate(it, &whole.layout)).collect());
    whole.project(block.outputs).plan
}

/// A plan over some of the block's sources.
struct Part {
    plan: Arc<Plan>,
    /// What each of the plan's columns holds, in the block's terms.
    layout: Vec<Expr>,
    sources: Sources,
    is_carrier: bool,
}

/// A reason to join two parts. The least is the best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Link {
    is_keyless: bool,
    is_above_cut: bool,
    left: usize,
    right: usize,
}

fn best_link(block: &Block, parts: &[Part]) -> Option<Link> {
    let mut owner_of = vec![0; parts.iter().map(|part| part.sources.len()).sum()];
    for (owner, part) in parts.iter().enumerate() {
        part.sources.iter().for_each(|source| owner_of[*source] = owner);
    }
    let owners = |expr: &Expr| {
        let mut owners = Vec::new();
        block.each_origin(expr, |source| owners.push(owner_of[source]));
        owners.sort_unstable();
        owners.dedup();
        owners
    };
    let link = |expr: &Expr, awaits_lookup: bool| {
        let [left, right, ..] = owners(expr)[..] else { return None };
        let is_key = matches!(expr, Expr::Binary(BinaryOp::Eq, ..))
            && expr.operands().all(|side| owners(side).len() == 1);
        let is_above_cut = awaits_lookup
            || expr.reads_today()
            || !parts[left].is_carrier
            || !parts[right].is_carrier;
        Some(Link { is_keyless: !is_key, is_above_cut, left, right })
    };
    let conditions = block.conditions.iter().filter_map(|c| link(c, block.awaits_lookup(c)));
    let lookups =
        block.lookups.iter().filter_map(|lookup| link(&Expr::Column(lookup.value), false));
    conditions.chain(lookups).min()
}

impl Part {
    fn new(index: usize, source: &Source, block: &mut Block, app: &App) -> Self {
        let (sources, first) = (Sources::from([index]), source.values.start);
        let mut conditions = block.take_conditions(&sources);
        let may_grow = |plan: &Plan| is_carrier(app, plan) && !plan.reads_claims();
        if !may_grow(&source.plan) {
            conditions.extend(block.take_claim_conditions(&sources));
        }
        let conditions =
            conditions.iter().map(|c| c.substitute(&|value| Expr::Column(value - first)));
        let mut wanted = Vec::new();
        for value in block.expressions().flat_map(Expr::columns) {
            if source.values.contains(&value) && !wanted.contains(&(value - first)) {
                wanted.push(value - first);
            }
        }
        let (plan, held) = restrict(&source.plan, conditions.collect(), wanted, app);
        let layout = held.into_iter().map(|column| Expr::Column(first + column)).collect();
        Self { is_carrier: may_grow(&plan), plan, layout, sources }
    }

    /// The two parts joined, on every condition that needs no more than both.
    fn join(self, right: Self, block: &mut Block) -> Self {
        let sources = &self.sources | &right.sources;
        let layout = [&self.layout[..], &right.layout].concat();
        let (mut on, mut rest) = (Vec::new(), Vec::new());
        let is_carrier = self.is_carrier && right.is_carrier;
        let conditions = match self.is_carrier || right.is_carrier {
            true => block.take_conditions(&sources),
            false => block.take_conditions_above_cut(&sources),
        };
        for condition in conditions {
            let key = match &condition {
                Expr::Binary(BinaryOp::Eq, a, b) => [(a, b), (b, a)].into_iter().find(|(a, b)| {
                    block.is_ready(a, &self.sources) && block.is_ready(b, &right.sources)
                }),
                _ => None,
            };
            match key {
                Some((a, b)) => on.push((locate(a, &self.layout), locate(b, &right.layout))),
                None => rest.push(locate(&condition, &layout)),
            }
        }
        Self { plan: self.plan.join(right.plan, on, rest), layout, sources, is_carrier }
    }

    /// The part with every lookup that it can make, each followed by the conditions on it.
    fn look_up(mut self, block: &mut Block) -> Self {
        while let Some(next) = block.next_lookup(&self.sources) {
            self = self.cut(block);
            let lookup = block.lookups.remove(next);
            let key = lookup.key.iter().map(|part| locate(part, &self.layout)).collect();
            self.layout.push(Expr::Column(lookup.value));
            let conditions = block.take_conditions_above_cut(&self.sources);
            let conditions = conditions.iter().map(|c| locate(c, &self.layout)).collect();
            self.plan = self.plan.lookup(lookup.tally, key).filter(conditions);
        }
        let on_date = block.take_conditions_above_cut(&self.sources);
        if !on_date.is_empty() || block.outputs.iter().any(Expr::reads_today) {
            self = self.cut_for(&on_date, block);
            self.plan = self.plan.filter(on_date.iter().map(|c| locate(c, &self.layout)).collect());
        }
        self
    }

    /// As [`Self::cut`], and keeps what is needed for `conditions`, which have left the block.
    fn cut_for(self, conditions: &[Expr], block: &mut Block) -> Self {
        let outputs = block.outputs.len();
        block.outputs.extend_from_slice(conditions);
        let part = self.cut(block);
        block.outputs.truncate(outputs);
        part
    }

    /// If it is a carrier, the part with its conditions on claims.
    fn slice(mut self, block: &mut Block) -> Self {
        if self.is_carrier {
            let conditions = block.take_claim_conditions(&self.sources);
            self.plan =
                self.plan.filter(conditions.iter().map(|c| locate(c, &self.layout)).collect());
        }
        self
    }

    /// Ends a carrier, with only what is needed above it. A tested lookup is ended too, because a
    /// count that is dropped right after its test can be sent coarsely.
    fn cut(mut self, block: &mut Block) -> Self {
        self = self.slice(block);
        let is_tested_lookup = matches!(&*self.plan, Plan::Filter { input, .. }
            if matches!(**input, Plan::Lookup { .. }));
        if !self.is_carrier && !is_tested_lookup {
            return self;
        }
        let wanted = self.wanted(block);
        // What a holder can work out from columns that it gets anyway is not worth sending.
        let is_sent = |value: &usize| wanted.contains(&Expr::Column(*value));
        let is_needed = |e: &&Expr| e.as_column().is_some() || !e.columns().iter().all(is_sent);
        let needed = wanted.iter().filter(is_needed).cloned().collect();
        Self { is_carrier: false, ..self.narrow(needed) }
    }

    /// The part as one side of the final product: it computes all that it can by itself.
    fn into_factor(self, block: &Block) -> Self {
        let mut wanted = self.wanted(block);
        let constants = block.outputs.iter().filter(|output| output.columns().is_empty());
        for constant in constants.filter(|_| self.sources.contains(&0)) {
            push_new(&mut wanted, constant);
        }
        self.narrow(wanted)
    }

    /// The largest pieces of the block's remaining expressions that this part alone can compute.
    fn wanted(&self, block: &Block) -> Vec<Expr> {
        let mut wanted = Vec::new();
        block.expressions().for_each(|expr| self.find_wanted(expr, block, &mut wanted));
        wanted
    }

    fn find_wanted(&self, expr: &Expr, block: &Block, wanted: &mut Vec<Expr>) {
        if expr.reads_claims() || expr.reads_today() || !block.is_ready(expr, &self.sources) {
            expr.operands().for_each(|operand| self.find_wanted(operand, block, wanted));
        } else if !expr.columns().is_empty() {
            push_new(wanted, expr);
        }
    }

    /// The part with just these columns, in any order.
    fn narrow(self, columns: Vec<Expr>) -> Self {
        let is_same = columns.len() == self.layout.len()
            && columns.iter().all(|column| self.layout.contains(column));
        if is_same { self } else { self.project(columns) }
    }

    /// The part with just these columns, in this order.
    fn project(self, layout: Vec<Expr>) -> Self {
        if layout == self.layout {
            return self;
        }
        let columns = layout.iter().map(|column| locate(column, &self.layout)).collect();
        Self { plan: self.plan.map(columns), layout, ..self }
    }
}

/// `expr`, from the block's terms to those of a row that holds `layout`.
fn locate(expr: &Expr, layout: &[Expr]) -> Expr {
    expr.replace(&mut |piece| {
        let column = layout.iter().position(|held| held == piece);
        assert!(column.is_some() || piece.as_column().is_none(), "a value was dropped too early");
        column.map(Expr::Column)
    })
}

fn push_new(list: &mut Vec<Expr>, expr: &Expr) {
    if !list.contains(expr) {
        list.push(expr.clone());
    }
}
