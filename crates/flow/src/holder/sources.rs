//! Whether a holder shows a view as edges send it, or derives it from the variables that it holds.
//!
//! The rule: it derives a view only from inputs that are whole for its present claims, as far as the view reads them.
//! If it also holds the view, that must gain something, which is its own writes to rows. The inputs must then have
//! come and still be fetched, and the definition is the one under which the view is held.
//!
//! Invariant: a view that was derived for earlier claims stays as it is, until the inputs for the new ones come.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{Holder, LaterTables};
use crate::{
    Claims, Plan, RelationId,
    graph::Sign,
    rows::{condition_of_reads, stays_within},
    view::maintained::Maintained,
};

/// How a held relation falls short of what an edge would send now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// It is the slice of earlier claims.
    pub is_earlier_slice: bool,
    /// It has missed downloads, since the role may not read it.
    pub is_denied: bool,
}

/// How a view is being derived.
#[derive(PartialEq)]
pub(super) struct Derived {
    pub plan: Arc<Plan>,
    pub later: LaterTables,
    claims: Claims,
}

impl Holder {
    /// Says whose slices it holds. The edge chooses the rows of tables, but levels are shared by all
    /// views and by the holder's own writes. So where claims choose among a tally's keys, it filters too.
    pub fn set_claims(&mut self, claims: &Claims) {
        self.set_reader(claims, self.shortfalls.clone());
    }

    /// Whose slices it holds.
    pub fn claims(&self) -> &Claims {
        &self.claims
    }

    /// Sets the claims, together with what then falls short of what it holds.
    pub fn set_reader(&mut self, claims: &Claims, shortfalls: BTreeMap<RelationId, Shortfall>) {
        let are_claims_new = std::mem::replace(&mut self.claims, claims.clone()) != *claims;
        let is_change = are_claims_new || self.shortfalls != shortfalls;
        self.shortfalls = shortfalls;
        if are_claims_new {
            self.hold_again();
        }
        if is_change {
            self.choose_sources();
        }
    }

    /// The held relations whose rows a view shows now, and would stop showing once a whole state of `relation` has come.
    /// So that state must have all their edits, or the view would go back.
    pub fn shown_in_place_of(&self, relation: RelationId) -> BTreeSet<RelationId> {
        let inputs = |plan: &Plan| {
            BTreeSet::from_iter(plan.variables().into_iter().map(|id| self.app.feed_of(id)))
        };
        if let Some(Derived { plan, .. }) = self.derived.get(&relation) {
            let gives_way = self.awaited.contains(&relation) && !self.plans.contains_key(&relation);
            return if gives_way { inputs(plan) } else { BTreeSet::new() };
        }
        let is_incomplete =
            self.awaited.contains(&relation) || self.shortfalls.contains_key(&relation);
        let shown = self.plans.iter().filter(|(view, _)| !self.derived.contains_key(view));
        let readers =
            shown.filter(|(_, (plan, _))| is_incomplete && inputs(plan).contains(&relation));
        readers.map(|(&view, _)| view).collect()
    }

    /// Starts and stops deriving views, as the rule says.
    pub(super) fn choose_sources(&mut self) {
        let (app, mut chosen) = (self.app.clone(), BTreeMap::new());
        for (view, _) in app.relations().filter(|(_, it)| it.is_view()) {
            let now = self.derived.get(&view);
            let awaits_slices = |it: &Derived| {
                let Shortfall { is_earlier_slice, is_denied } = self.shortfall_of(&it.plan);
                it.claims != self.claims && is_earlier_slice && !is_denied
            };
            if now.is_some_and(awaits_slices) {
                continue;
            }
            let wanted = self.choose_plan(view);
            if now != wanted.as_ref() {
                chosen.insert(view, wanted);
            }
        }
        self.derive(chosen);
    }

    /// Stops deriving the views whose plans are `outdated`. Choose again afterwards.
    pub(super) fn stop_deriving(&mut self, is_outdated: impl Fn(&Plan) -> bool) {
        let outdated = self.derived.iter().filter(|(_, it)| is_outdated(&it.plan));
        self.derive(outdated.map(|(&view, _)| (view, None)).collect());
    }

    /// How to derive `view`, unless it is to be shown as it is held, or not at all.
    fn choose_plan(&self, view: RelationId) -> Option<Derived> {
        let are_held = |inputs: BTreeSet<_>| inputs.iter().all(|id| self.held.contains_key(id));
        let is_sent = self.held.contains_key(&view) && !self.awaited.contains(&view);
        let (plan, later) = match self.plans.get(&view) {
            Some(planned) => are_held(planned.0.variables()).then(|| planned.clone())?,
            None if is_sent || !are_held(self.app.variables_of(view)) => return None,
            None => (self.app.plan_to_derive(view, &self.app)?, LaterTables::new()),
        };
        let Shortfall { is_earlier_slice, is_denied } = self.shortfall_of(&plan);
        // A view that is no longer sent either can follow those of its inputs that are.
        let is_stuck = is_denied && !self.shortfalls.get(&view).is_some_and(|it| it.is_denied);
        let is_awaited = |id| self.awaited.contains(&self.app.feed_of(id));
        if is_earlier_slice || is_sent && (is_stuck || plan.variables().into_iter().any(is_awaited))
        {
            return None;
        }
        let condition = |table: RelationId| {
            condition_of_reads(self.policies.get(&table)?, self.claims.role(), table)
        };
        stays_within(&self.app_with(&later), &plan, &condition).then(|| Derived {
            plan,
            later,
            claims: self.claims.clone(),
        })
    }

    /// That of all the inputs of `plan` together.
    fn shortfall_of(&self, plan: &Plan) -> Shortfall {
        let inputs = plan.variables().into_iter();
        let each = inputs.filter_map(|id| self.shortfalls.get(&self.app.feed_of(id)));
        each.fold(Shortfall::default(), |all, it| Shortfall {
            is_earlier_slice: all.is_earlier_slice || it.is_earlier_slice,
            is_denied: all.is_denied || it.is_denied,
        })
    }

    /// Has each of the `chosen` views derived in that way, or not at all. Watchers hear the difference.
    fn derive(&mut self, chosen: BTreeMap<RelationId, Option<Derived>>) {
        if chosen.is_empty() {
            return;
        }
        self.pass_on_rises();
        let (views, mut plans) = (Vec::from_iter(chosen.keys().copied()), Vec::new());
        for (view, derived) in chosen {
            self.tell_watchers(view, Sign::Removed);
            if self.derived.remove(&view).is_some() {
                self.computed.iter_mut().for_each(|views| views.forget(view));
                self.fed_rows.remove(&view);
            }
            plans.extend(
                derived.iter().filter(|it| it.later.is_empty()).map(|it| (view, it.plan.clone())),
            );
            self.derived.extend(derived.map(|it| (view, it)));
        }
        self.computed.retain(|views| views.views().next().is_some());
        if !plans.is_empty() {
            let rows_of = |table| self.held[&table].view.read(table).expect("it is held");
            let (app, claims) = (&self.app, &self.claims);
            self.computed.push(Maintained::of_plans(
                app,
                &plans,
                claims,
                &mut self.tallies,
                rows_of,
            ));
        }
        for view in views {
            if self.derived.get(&view).is_some_and(|it| !it.later.is_empty()) {
                self.derive_alone(view);
            }
            self.tell_watchers(view, Sign::Added);
        }
    }
}
