//! Where a view's plan is cut in two: what is sent, and what its holder works out.
//!
//! Below the cut are the *carriers*: the largest subplans that only scan tables, map, filter, join,
//! multiply, unite and intersect. More input never takes a row out of these, so their derivations
//! can be merged. Above it is whatever is not monotone, which needs the carriers and some levels.
//!
//! Invariant: the cut depends on the application alone, so publishers and holders agree on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{factors::Factors, leaders::Ranking, shape::key_of};
use crate::{
    App, Expr, Key, Plan, RelationId, Value,
    calendar::is_daily,
    operators::{GatePlan, Limit},
    plan::conjunction,
    slice::Selection,
};

/// What the state of one view carries.
#[derive(Default)]
pub(crate) struct Cut {
    /// Each once, from left to right.
    pub carriers: Vec<Arc<Plan>>,
    /// Tallies that are read only under the keys of a carrier's rows.
    pub lookups: Vec<CarrierLookup>,
    /// Tallies that are carried exact, and whatever the carriers hold. Each has the conditions on its
    /// key, of which a key must meet one to be sent. Keys never change, so the states still merge.
    pub whole_tallies: BTreeMap<RelationId, Vec<Option<Expr>>>,
    /// Those of which only the leaders are sent.
    pub rankings: BTreeMap<RelationId, Ranking>,
    /// The variables that are sent even where they give no row of the view, because the holder
    /// does the matching, or the choosing.
    pub unmatched: BTreeSet<RelationId>,
    /// Each ranking that has been met, and whether it is a top's.
    ranked: Vec<(Ranking, bool)>,
}

/// A lookup whose key comes from a carrier's row.
#[derive(Clone, serde::Serialize)]
pub(crate) struct CarrierLookup {
    pub carrier: usize,
    pub tally: RelationId,
    pub key: Vec<Expr>,
    /// If it is a gate, all that the count is used for.
    pub limits: Option<Vec<Limit>>,
    /// Whether no operator lies between the two.
    #[serde(skip)]
    pub is_direct: bool,
    /// Whether its key starts with the reader's date.
    #[serde(skip)]
    pub is_daily: bool,
}

impl CarrierLookup {
    /// The keys that `lookups` read for this row of `carrier`. A lookup by `CURRENT_DATE` gives its
    /// key [on any day](Key::on_any_day), and no other gives one that starts with null.
    pub fn keys(
        lookups: &[Self],
        carrier: usize,
        row: &[Value],
    ) -> impl Iterator<Item = (RelationId, Key)> {
        let lookups = lookups.iter().filter(move |lookup| lookup.carrier == carrier);
        lookups.filter_map(|lookup| {
            let key = lookup.key_of(row);
            (key.first() != Some(&Value::Null) || lookup.is_daily).then_some((lookup.tally, key))
        })
    }

    pub fn key_of(&self, row: &[Value]) -> Key {
        match self.is_daily {
            true => Key::on_day(Value::Null, &Expr::eval_key(&self.key[1..], row)),
            false => Expr::eval_key(&self.key, row),
        }
    }
}

/// For each table, the columns that matter.
pub(crate) type ColumnsRead = BTreeMap<RelationId, BTreeSet<usize>>;

impl Cut {
    pub fn of(app: &App, relation: RelationId) -> Self {
        let mut cut = Self::default();
        let factors = Factors::of(app, relation).plans;
        factors.iter().for_each(|plan| _ = cut.descend(app, plan));
        cut.note_product(&Vec::from_iter(&factors));
        cut.settle_rankings();
        // Nothing is sent of a local tally.
        cut.lookups.retain(|lookup| !app[lookup.tally].is_local());
        cut.whole_tallies.retain(|&tally, _| !app[tally].is_local());
        cut.rankings.retain(|&tally, _| !app[tally].is_local());
        cut.unmatched.retain(|&variable| !app[variable].is_local());
        cut
    }

    /// The cut that a game of `c662031f` takes for granted, if that can read the view and has more in it.
    /// Such a game would apply a changed view to what it holds, and not wait for the rest.
    pub fn wide(app: &App, relation: RelationId) -> Option<Self> {
        let mut cut = Self::of(app, relation);
        let mut is_wider = !std::mem::take(&mut cut.rankings).is_empty();
        for lookup in &mut cut.lookups {
            let has_factor = |limits: &mut Vec<Limit>| limits.iter().any(|it| it.factor.is_some());
            is_wider |= lookup.limits.take_if(has_factor).is_some();
        }
        (is_wider && !app.has_later_sql(relation)).then_some(cut)
    }

    pub fn reads_tally(&self, tally: RelationId) -> bool {
        self.whole_tallies.contains_key(&tally)
            || self.lookups.iter().any(|lookup| lookup.tally == tally)
    }

    /// Whether claims choose among the keys of a tally.
    pub fn slices_a_tally(&self) -> bool {
        self.whole_tallies.values().flatten().flatten().any(Expr::reads_claims)
    }

    /// The conditions of which a key of a whole tally must meet one. None if all its keys are sent.
    pub fn conditions_on(&self, tally: RelationId) -> Option<Vec<Expr>> {
        self.whole_tallies[&tally].iter().cloned().collect()
    }

    /// The sliced carriers without which `view` has no row, if it has others that would be sent all the same.
    pub fn vital_slices(&self, app: &App, view: RelationId) -> Vec<usize> {
        let (mut waiting, mut vital) = (Factors::of(app, view).plans, Vec::new());
        while let Some(plan) = waiting.pop().filter(|_| self.carriers.len() > 1) {
            if let Some(carrier) = self.carriers.iter().position(|it| *it == plan) {
                vital.extend(plan.reads_claims().then_some(carrier));
                continue;
            }
            match &*plan {
                Plan::Union { .. } => {}
                Plan::Fold { group, .. } if group.is_empty() => {}
                Plan::LeftJoin { left, .. } => waiting.push(left.clone()),
                _ => waiting.extend(plan.inputs().into_iter().cloned()),
            }
        }
        vital
    }

    /// The columns that the carriers depend on. Derivations rest on the dots of these alone.
    pub fn columns_read(&self, app: &App) -> ColumnsRead {
        let mut read = ColumnsRead::new();
        for carrier in &self.carriers {
            note_columns(app, carrier, (0..carrier.width(app)).collect(), &mut read);
        }
        read
    }

    /// Notes what `plan` needs, and returns its place if it is itself a carrier.
    fn descend(&mut self, app: &App, plan: &Arc<Plan>) -> Option<usize> {
        if is_carrier(app, plan) {
            if !self.carriers.contains(plan) {
                self.carriers.push(plan.clone());
            }
            return self.carriers.iter().position(|carrier| carrier == plan);
        }
        if matches!(**plan, Plan::Filter { .. }) || GatePlan::find(plan, app).is_some() {
            self.note_left_joins(app, plan);
        }
        match (&**plan, GatePlan::find(plan, app)) {
            (_, Some(gate)) => {
                self.look_up(app, gate.input, gate.tally, gate.key, Some(gate.limits))
            }
            (Plan::Lookup { input, tally, key }, _) => self.look_up(app, input, *tally, key, None),
            (Plan::Scan(tally), _) => self.whole_tallies.entry(*tally).or_default().push(None),
            (Plan::Filter { input, condition }, _)
                if let Plan::Scan(tally) = **input
                    && app[tally].tally_kind().is_some() =>
            {
                let is_on_key = |it: &&Expr| {
                    !it.reads_today() && it.columns().iter().all(|&at| at < app[tally].key_len)
                };
                let on_key = condition.conjuncts().into_iter().filter(is_on_key).cloned();
                self.whole_tallies.entry(tally).or_default().push(conjunction(on_key.collect()));
            }
            (other, _) => {
                match other {
                    Plan::Join { .. } | Plan::Intersect { .. } => {
                        self.unmatched.extend(plan.scanned())
                    }
                    // Only claims below it can have kept such a filter above the cut.
                    Plan::Filter { .. } if is_monotone(app, plan) => {
                        self.unmatched.extend(plan.scanned())
                    }
                    Plan::Product { .. } => self.note_product(&plan.inputs()),
                    Plan::LeftJoin { right, whole_right: None, .. } => self.note_sent(app, right),
                    Plan::Top { .. } | Plan::Fold { .. } => {
                        let is_top = matches!(other, Plan::Top { .. });
                        match Ranking::of(plan, app) {
                            Some(ranking) => self.ranked.push((ranking, is_top)),
                            None if is_top => self.note_sent(app, plan),
                            None => {}
                        }
                    }
                    _ => {}
                }
                plan.inputs().into_iter().for_each(|input| _ = self.descend(app, input));
            }
        }
        None
    }

    /// Notes that the holder gets all the rows under `plan`, though it may show only some.
    fn note_sent(&mut self, app: &App, plan: &Plan) {
        let tallies = plan.variables().into_iter().filter(|&id| app[id].tally_kind().is_some());
        self.unmatched.extend(tallies.chain(plan.scanned()));
    }

    /// The rows of a left join are sent before any test of them, as that of `NOT EXISTS`. If its
    /// right side is local, only the device itself could have made that test.
    fn note_left_joins(&mut self, app: &App, plan: &Plan) {
        match plan {
            Plan::LeftJoin { right, .. }
                if right.variables().iter().any(|&id| !app[id].is_local()) =>
            {
                self.unmatched.extend(plan.scanned());
            }
            _ => plan.inputs().into_iter().for_each(|input| self.note_left_joins(app, input)),
        }
    }

    /// Leaders are enough only for a tally that is scanned for nothing else.
    fn settle_rankings(&mut self) {
        for (ranking, is_top) in &self.ranked {
            let alike = self.ranked.iter().filter(|(other, _)| other == ranking).count();
            if alike == self.whole_tallies[&ranking.tally].len() {
                self.rankings.insert(ranking.tally, ranking.clone());
            } else if *is_top {
                self.unmatched.insert(ranking.tally);
            }
        }
    }

    /// Each side is sent even to a holder whose slice of another side is empty.
    fn note_product(&mut self, sides: &[&Arc<Plan>]) {
        let sliced = sides.iter().filter(|side| side.reads_claims()).count();
        let beside_a_slice = sides.iter().filter(|side| sliced > usize::from(side.reads_claims()));
        self.unmatched.extend(beside_a_slice.flat_map(|side| side.scanned()));
    }

    fn look_up(
        &mut self,
        app: &App,
        input: &Arc<Plan>,
        tally: RelationId,
        key: &[Expr],
        limits: Option<Vec<Limit>>,
    ) {
        if let Some(carrier) = self.descend(app, input) {
            let (key, is_daily) = (key.to_vec(), is_daily(&app[tally], key));
            self.lookups.push(CarrierLookup {
                carrier,
                tally,
                key,
                limits,
                is_direct: true,
                is_daily,
            });
        } else if let Some((carrier, traced)) = self.trace(app, input, key.to_vec())
            && let is_daily = is_daily(&app[tally], &traced)
            && (is_daily || !traced.iter().any(Expr::reads_today))
        {
            let limits = limits.and_then(|it| self.trace_limits(app, input, key, it, carrier));
            self.lookups.push(CarrierLookup {
                carrier,
                tally,
                key: traced,
                limits,
                is_direct: false,
                is_daily,
            });
        } else {
            self.whole_tallies.entry(tally).or_default().push(None);
            self.unmatched.extend((!key.is_empty()).then_some(tally));
        }
    }

    /// The limits of a gate over `plan`, in the rows of `carrier`, if they come from the same row as its `key`.
    fn trace_limits(
        &self,
        app: &App,
        plan: &Arc<Plan>,
        key: &[Expr],
        mut limits: Vec<Limit>,
        carrier: usize,
    ) -> Option<Vec<Limit>> {
        let read = Vec::from_iter(limits.iter_mut().flat_map(Limit::expressions_mut));
        let both = read.iter().map(|it| &**it).chain(key).cloned().collect();
        let (source, mut values) = self.trace(app, plan, both)?;
        let traced_key = (source, values.split_off(read.len()));
        let is_known = !values.iter().any(Expr::reads_today);
        read.into_iter().zip(values).for_each(|(expr, value)| *expr = value);
        (is_known && source == carrier && self.trace(app, plan, key.to_vec())? == traced_key)
            .then_some(limits)
    }

    /// If each row of `plan` takes its `key` from a row of one carrier: that, and the key over its rows.
    fn trace(&self, app: &App, plan: &Arc<Plan>, key: Vec<Expr>) -> Option<(usize, Vec<Expr>)> {
        if let Some(carrier) = self.carriers.iter().position(|carrier| carrier == plan) {
            return (!key.is_empty()).then_some((carrier, key));
        }
        let through = |input, source: &dyn Fn(usize) -> Option<Expr>| {
            let rewrite = |part: &Expr| match part.as_column() {
                Some(column) => source(column),
                // Computed columns are not put inside an expression, which could double at each step.
                None => (part
                    .columns()
                    .into_iter()
                    .all(|at| source(at).is_some_and(|it| it.as_column().is_some())))
                .then(|| part.substitute(&|at| source(at).expect("it was just found"))),
            };
            self.trace(app, input, key.iter().map(rewrite).collect::<Option<_>>()?)
        };
        let within = |input: &Arc<Plan>| {
            let width = input.width(app);
            move |at| (at < width).then_some(Expr::Column(at))
        };
        match &**plan {
            Plan::Map { input, columns } => through(input, &|at| Some(columns[at].clone())),
            Plan::Filter { input, .. } | Plan::Lookup { input, .. } | Plan::Top { input, .. } => {
                through(input, &within(input))
            }
            Plan::Fold { input, group, .. } if !group.is_empty() => {
                through(input, &|at| group.get(at).copied().map(Expr::Column))
            }
            Plan::Product { left, right }
            | Plan::Join { left, right, .. }
            | Plan::LeftJoin { left, right, .. } => {
                let of_right = |at: usize| at.checked_sub(left.width(app)).map(Expr::Column);
                // An expression could make a key of the nulls that stand in for a right row.
                let is_sound = !matches!(**plan, Plan::LeftJoin { .. })
                    || key.iter().all(|part| part.as_column().is_some());
                through(left, &within(left))
                    .or_else(|| through(right, &of_right).filter(|_| is_sound))
            }
            _ => None,
        }
    }
}

/// Whether all of `plan` can lie below the cut.
pub(crate) fn is_carrier(app: &App, plan: &Plan) -> bool {
    is_monotone(app, plan) && (!plan.reads_claims() || Selection::fits(plan))
}

/// Whether `plan` has no tally, fold, top, left join or `CURRENT_DATE`, its subqueries aside.
pub(crate) fn is_monotone(app: &App, plan: &Plan) -> bool {
    match plan {
        Plan::Scan(variable) => app[*variable].tally_kind().is_none(),
        Plan::Fold { .. } | Plan::Lookup { .. } | Plan::Top { .. } | Plan::LeftJoin { .. } => false,
        _ if plan.expressions().into_iter().any(Expr::reads_today) => false,
        _ => plan.inputs().into_iter().all(|input| is_monotone(app, input)),
    }
}

/// Adds to `read` what decides which rows `plan` has, and their `wanted` columns.
pub(crate) fn note_columns(
    app: &App,
    plan: &Plan,
    wanted: BTreeSet<usize>,
    read: &mut ColumnsRead,
) {
    if let Plan::Scan(table) = plan {
        read.entry(*table).or_default().extend(&wanted);
    }
    for query in plan.subqueries() {
        note_columns(app, query, (0..query.width(app)).collect(), read);
    }
    for (input, wanted) in columns_of_inputs(app, plan, wanted) {
        note_columns(app, input, wanted, read);
    }
}

/// Each input of `plan`, with its columns that decide which rows `plan` has, and their `wanted` columns.
pub(crate) fn columns_of_inputs<'a>(
    app: &App,
    plan: &'a Plan,
    mut wanted: BTreeSet<usize>,
) -> Vec<(&'a Arc<Plan>, BTreeSet<usize>)> {
    let want = |wanted: &mut BTreeSet<usize>, expr: &Expr, offset: usize| {
        expr.each_column(&mut |column| _ = wanted.insert(offset + column));
    };
    match plan {
        Plan::Map { columns, .. } => {
            std::mem::take(&mut wanted)
                .iter()
                .for_each(|&place| want(&mut wanted, &columns[place], 0));
        }
        Plan::Filter { condition, .. } => want(&mut wanted, condition, 0),
        Plan::Join { left, on, condition, .. } | Plan::LeftJoin { left, on, condition, .. } => {
            condition.iter().for_each(|condition| want(&mut wanted, condition, 0));
            for (left_key, right_key) in on {
                want(&mut wanted, left_key, 0);
                want(&mut wanted, right_key, left.width(app));
            }
        }
        Plan::Top { input, order, .. } => {
            wanted.extend(order.iter().map(|key| key.column).chain(key_of(app, input)))
        }
        Plan::Intersect { left, .. } => wanted.extend(0..left.width(app)),
        Plan::Fold { input, group, .. } => {
            let wants_aggregate = wanted.last().is_some_and(|&last| last >= group.len());
            wanted = match wants_aggregate {
                true => (0..input.width(app)).collect(),
                false => group.iter().copied().collect(),
            };
        }
        Plan::Lookup { input, key, .. } => {
            wanted.remove(&input.width(app));
            key.iter().for_each(|part| want(&mut wanted, part, 0));
        }
        Plan::Scan(_) | Plan::Product { .. } | Plan::Union { .. } => {}
    }
    if let Plan::Product { left, right }
    | Plan::Join { left, right, .. }
    | Plan::LeftJoin { left, right, .. } = plan
    {
        let width = left.width(app);
        let of_right = wanted.split_off(&width).iter().map(|column| column - width).collect();
        vec![(left, wanted), (right, of_right)]
    } else {
        plan.inputs().into_iter().map(|input| (input, wanted.clone())).collect()
    }
}
