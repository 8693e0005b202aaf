//! Telling whether a view is the same in two files, though its tables have gained or moved columns.
//!
//! A plan names columns by position. Here each is named instead by a hash of where it comes from,
//! so what the view does not read leaves no trace.
//!
//! Invariant: equal editions have equal states, for equal inputs. Unequal ones may too, at the cost
//! of a download.

use std::collections::BTreeSet;

use serde::Serialize;

use super::{
    cut::{CarrierLookup, Cut},
    factors::Factors,
    masks::Mask,
};
use crate::{App, Column, Definition, Expr, Plan, RelationId, app::digest};

/// A relation, in one form of what its holders receive. Only states of one edition merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition {
    /// The view or variable.
    pub relation: RelationId,
    /// A digest of the form.
    pub form: u32,
}

/// What decides which rows a plan has, and what is in each column.
#[derive(Serialize)]
struct Origins {
    rows: u64,
    columns: Vec<u64>,
}

impl App {
    /// The edition of `relation`, which is one of this application's.
    pub fn edition(&self, relation: RelationId) -> Edition {
        Edition { relation, form: self[relation].form }
    }

    /// Whether it has that relation, in that edition.
    pub fn has_edition(&self, edition: Edition) -> bool {
        self.get(edition.relation).is_some_and(|relation| relation.form == edition.form)
    }

    /// Whether `relation` is a view with an operator that games of `c662031f` cannot read.
    pub(crate) fn has_later_sql(&self, relation: RelationId) -> bool {
        matches!(&self[relation].definition, Definition::View(it) if it.has_top_or_left_join())
    }

    /// Whether a game of `c662031f` cannot compile `relation` from this file. It would read what it is sent by its own
    /// definition, which may have the same edition.
    pub fn is_unknown_to_c662031f(&self, relation: RelationId) -> bool {
        self.later_views.contains(&relation)
    }

    /// Whether it sends the same for `relation` as `other` does, which has that relation.
    ///
    /// An edition does not name the limits of a gate that stands on another or has a factor, nor whether only a maximum is sent. Rows and bounds are true
    /// under any limits, so a holder keeps them. But it needs more bounds once those limits change.
    pub fn publishes_alike(&self, other: &Self, relation: RelationId) -> bool {
        let lookups = |app| {
            let cut = Cut::of(app, relation);
            digest(&(Mask::all_of(app, relation, &cut), cut.lookups, cut.rankings))
        };
        self.has_edition(other.edition(relation)) && lookups(self) == lookups(other)
    }

    /// Whether both have `relation`, with the same columns and for any data the same rows.
    pub fn reads_alike(&self, other: &Self, relation: RelationId) -> bool {
        let meaning = |app: &Self| {
            let columns = &app.get(relation)?.columns;
            let Factors { plans, layout } = Factors::of(app, relation);
            let factors = Vec::from_iter(plans.iter().map(|plan| Origins::of(app, plan)));
            Some((digest(&(columns, factors, layout.places())), app.look_alikes(relation)))
        };
        meaning(self).is_some_and(|mine| Some(mine) == meaning(other))
    }

    /// Whether its `view` is that of `other` with more columns, which need no other state.
    pub(crate) fn only_adds_columns(&self, other: &Self, view: RelationId) -> bool {
        let (Definition::View(mine), Definition::View(theirs)) =
            (&self[view].definition, &other[view].definition)
        else {
            return false;
        };
        if self[view].columns.len() <= other[view].columns.len() || !self.sends_alike(other, view) {
            return false;
        }
        let (mine, theirs) = (Origins::of(self, mine), Origins::of(other, theirs));
        let is_kept = |(column, origin): (&Column, u64)| {
            self[view].column(&column.name).is_some_and(|place| mine.columns[place] == origin)
        };
        mine.rows == theirs.rows && other[view].columns.iter().zip(theirs.columns).all(is_kept)
    }
}

/// A digest of all that lies below the cut of `relation`, as releases made it that sent a whole tally
/// unless it was looked up directly over a carrier. Folders hold it, so [`narrow`] adds the rest.
pub(crate) fn form(app: &App, relation: RelationId) -> u32 {
    let Cut { carriers, lookups, whole_tallies, .. } = Cut::of(app, relation);
    let carriers = Vec::from_iter(carriers.iter().map(|plan| Origins::of(app, plan)));
    let (mut direct, others): (Vec<_>, Vec<_>) = lookups.into_iter().partition(|it| it.is_direct);
    for lookup in &mut direct {
        // Those releases sent exact counts for these. Rounded ones give their games the same rows.
        lookup.limits.take_if(|limits| limits.iter().any(|it| it.factor.is_some()));
    }
    let tallies = whole_tallies.into_keys().chain(others.iter().map(|lookup| lookup.tally));
    let form = digest(&(carriers, direct, BTreeSet::from_iter(tallies)));
    // A game that cannot read these operators must not take their state for that of its own view.
    (if app.has_later_sql(relation) { digest(&(form, "top or left join")) } else { form }) as u32
}

/// Gives `view` another edition if its holders are sent less of a tally than [`form`] says.
pub(crate) fn narrow(app: &mut App, view: RelationId) {
    let cut = Cut::of(app, view);
    // Releases that sent these counts exactly gave the same editions: see `App::publishes_alike`.
    let indirect = cut.lookups.iter().filter(|lookup| !lookup.is_direct);
    let lookups = Vec::from_iter(indirect.map(|it| CarrierLookup { limits: None, ..it.clone() }));
    let conditions = cut.whole_tallies.keys().filter_map(|&id| Some((id, cut.conditions_on(id)?)));
    let conditions = Vec::from_iter(conditions);
    if !lookups.is_empty() || !conditions.is_empty() {
        let wide = app[view].form;
        app.wide_forms.insert(view, wide);
        app.relation_mut(view).form = digest(&(wide, lookups, conditions)) as u32;
    }
}

impl Origins {
    fn of(app: &App, plan: &Plan) -> Self {
        let inputs = Vec::from_iter(plan.inputs().into_iter().map(|input| Self::of(app, input)));
        let subqueries = plan.subqueries().into_iter().map(|query| digest(&Self::of(app, query)));
        let below = Vec::from_iter(inputs.iter().map(|input| input.rows).chain(subqueries));
        let columns = match &inputs[..] {
            [left, right] => {
                let side = |is_left: bool| move |column| digest(&(is_left, column));
                let left = left.columns.iter().map(side(true));
                left.chain(right.columns.iter().map(side(false))).collect()
            }
            _ => inputs.first().map_or(Vec::new(), |input| input.columns.clone()),
        };
        let of = |expr: &Expr| origin(expr, &columns);
        let all_of = |exprs: &[Expr]| Vec::from_iter(exprs.iter().map(of));
        let paired = || {
            let (left, right) = columns.split_at(columns.len() / 2);
            Vec::from_iter(left.iter().zip(right).map(|pair| digest(&pair)))
        };
        let (rows, columns) = match plan {
            Plan::Scan(id) => {
                let columns = app[*id].columns.iter().map(|column| digest(&(id, column)));
                (digest(id), columns.collect())
            }
            Plan::Map { columns, .. } => (below[0], all_of(columns)),
            Plan::Filter { condition, .. } => (digest(&("filter", below, of(condition))), columns),
            Plan::Product { .. } => (digest(&("product", below)), columns),
            Plan::Join { on, condition, .. } | Plan::LeftJoin { on, condition, .. } => {
                let (left, right) = columns.split_at(inputs[0].columns.len());
                let on =
                    Vec::from_iter(on.iter().map(|(a, b)| (origin(a, left), origin(b, right))));
                let kind = if matches!(plan, Plan::Join { .. }) { "join" } else { "left join" };
                (digest(&(kind, below, on, condition.as_ref().map(of))), columns)
            }
            Plan::Top { order, limit, .. } => {
                (digest(&("top", below, &columns, order, limit)), columns)
            }
            Plan::Union { .. } => (digest(&("union", below)), paired()),
            Plan::Intersect { .. } => (digest(&("intersect", below, &columns)), paired()),
            Plan::Fold { group, aggregates, .. } => {
                let keys = group.iter().map(|&column| columns[column]);
                let results = aggregates.iter().map(|aggregate| digest(&(aggregate, &columns)));
                (digest(&("fold", below, &columns, group)), keys.chain(results).collect())
            }
            Plan::Lookup { tally, key, .. } => {
                (below[0], [&columns[..], &[digest(&(tally, all_of(key)))]].concat())
            }
        };
        Self { rows, columns }
    }
}

fn origin(expr: &Expr, columns: &[u64]) -> u64 {
    match expr.as_column() {
        Some(column) => columns[column],
        None => digest(&expr.substitute(&|at| Expr::Literal(columns[at].cast_signed().into()))),
    }
}
