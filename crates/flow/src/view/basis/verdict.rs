//! What a holder asks of a preview, and which of its derivations it then takes to be gone.
//!
//! Invariant: a derivation is judged only if the preview has taken each of its writes into account. So it
//! goes only for a write that beats one of its own, or for a later SQL file.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_lattice::{Dot, DotSet, Lattice};

use super::{Preview, Selection, Wanted, pick};
use crate::{
    App, Derivation, Holder, Key, Member, Plan, RelationId, Support, ViewState,
    view::{cut::Cut, factors::Factors, shape::key_of},
};

/// Compares the derivations of one held relation with previews.
pub struct Judge<'a> {
    /// It has the relation, and the levels of the preview.
    pub holder: &'a Holder,
    /// The view or table.
    pub relation: RelationId,
    /// Defines what is held.
    pub held: &'a Arc<App>,
    /// Defines what is previewed: the same edition, or that of a later file.
    pub previewed: &'a Arc<App>,
    /// The edits that the held derivations were derived from.
    pub frontier: &'a DotSet,
    /// Empty, unless a slice is held.
    pub memberships: Memberships<'a>,
}

/// For each derivation of a slice, with its carrier, the dots of each [membership](Member::membership) that admits it.
pub type Memberships<'a> = BTreeMap<(usize, &'a Derivation), Vec<&'a Support>>;

/// One way in which a carrier's rows reach the view: which of its columns show in the view's key, by name.
struct Route {
    carrier: usize,
    columns: BTreeMap<String, usize>,
}

impl<'a> Judge<'a> {
    /// Whether the carriers of the two can be compared. If not, only the view's keys can, and
    /// [`Self::gone`] needs the previews of all the derivations together.
    pub fn is_same_edition(&self) -> bool {
        self.previewed.has_edition(self.held.edition(self.relation))
    }

    /// The held derivations that no shadow hides, each with its carrier.
    pub fn shown(&self) -> impl Iterator<Item = (usize, &'a Derivation)> + use<'a> {
        let state = self.holder.state(self.relation);
        let losers = BTreeSet::from_iter(state.shadows().iter().map(|&(loser, _)| loser));
        numbered(state).filter(move |(_, it)| !it.support.iter().any(|dot| losers.contains(&dot)))
    }

    /// The dots that a held derivation of `carrier` rests on, and those that admit it to the slice.
    pub fn dots(&self, carrier: usize, derivation: &'a Derivation) -> impl Iterator<Item = Dot> {
        let memberships = self.memberships.get(&(carrier, derivation)).into_iter().flatten();
        derivation.support.iter().chain(memberships.flat_map(|it| it.iter()))
    }

    /// What a preview must have for these `derivations` of `carrier` to be judged.
    pub fn wanted(&self, carrier: usize, derivations: &[&Derivation]) -> Vec<Wanted> {
        let select = |carrier, (here, columns): (Vec<usize>, Vec<usize>)| {
            let keys = derivations.iter().map(|it| pick(&it.row, &here)).collect();
            Wanted { carrier, rows: Selection { columns, keys } }
        };
        if self.is_same_edition() {
            let key = key_of(self.held, &Cut::of(self.held, self.relation).carriers[carrier]);
            return vec![select(carrier, (key.clone(), key))];
        }
        let mut wanted = Vec::new();
        for old in routes(self.held, self.relation).iter().filter(|it| it.carrier == carrier) {
            for new in routes(self.previewed, self.relation) {
                let pair = |(name, &at): (_, &usize)| Some((at, *old.columns.get(name)?));
                let shared = BTreeMap::from_iter(new.columns.iter().filter_map(pair));
                wanted.push(select(new.carrier, shared.into_iter().map(|(a, b)| (b, a)).unzip()));
            }
        }
        wanted
    }

    /// The derivations that the merge leaves out, by the `preview` of what was `wanted`.
    pub fn gone(&self, wanted: &[Wanted], preview: &Preview) -> Vec<(usize, &'a Derivation)> {
        let unknown = self.frontier.difference(&preview.seen).difference(&preview.excerpted);
        let ended = self.ended_contests(preview);
        // The preview of a slice leaves these out, though the holder knows better.
        let hidden = DotSet::from_iter(ended.iter().map(|it| it.0)).difference(&preview.excerpted);
        let is_unknown =
            |dot| [&unknown, &preview.unreadable, &hidden].iter().any(|it| it.contains(dot));
        let is_known = |carrier, it: &'a Derivation| {
            // A row with the most memberships that are sent may have others.
            let memberships = self.memberships.get(&(carrier, it)).map_or(0, Vec::len);
            memberships < Member::MEMBERSHIPS_MAX && !self.dots(carrier, it).any(is_unknown)
        };
        let dead = DotSet::from_iter(ended.iter().map(|it| it.1));
        let standing =
            self.standing(preview, &dead.joined(self.holder.state(self.relation).dead()));
        if !self.is_same_edition() {
            return self.without_keys(standing, is_known);
        }
        let is_wanted = |carrier, it: &Derivation| {
            wanted.iter().any(|wanted| wanted.carrier == carrier && wanted.rows.has(&it.row))
        };
        let asked = Vec::from_iter(self.shown().filter(|&(carrier, it)| is_wanted(carrier, it)));
        let held = BTreeSet::from_iter(asked.iter().map(|&(carrier, it)| (carrier, &it.support)));
        let likeness = self.holder.likeness(self.relation, self.held);
        let signature =
            |carrier, it: &Derivation| (carrier, likeness.signature(carrier, &it.row, self.holder));

        // Each new derivation stands in for one old one, so that an aggregate loses the rows that it should.
        let (mut survivors, mut stand_ins) = (BTreeSet::new(), BTreeMap::<_, usize>::new());
        for (carrier, it) in numbered(&standing) {
            match held.contains(&(carrier, &it.support)) {
                true => _ = survivors.insert((carrier, &it.support)),
                false => *stand_ins.entry(signature(carrier, it)).or_default() += 1,
            }
        }
        let mut has_stand_in = |carrier, it| {
            let left = stand_ins.get_mut(&signature(carrier, it)).filter(|left| **left > 0);
            left.map(|left| *left -= 1).is_some()
        };
        let is_gone = |&(carrier, it): &(usize, &'a Derivation)| {
            is_known(carrier, it)
                && !survivors.contains(&(carrier, &it.support))
                && !has_stand_in(carrier, it)
        };
        asked.iter().copied().filter(is_gone).collect()
    }

    /// The preview's shadows whose winners have been deleted, if a slice is involved. A slice has no removed
    /// dots. But a row that shows, though its winner is among the edits under it, has outlived that winner.
    fn ended_contests(&self, preview: &Preview) -> Vec<(Dot, Dot)> {
        if ![self.held, self.previewed].iter().any(|app| app.is_sliced(self.relation)) {
            return Vec::new();
        }
        let shown =
            DotSet::from_iter(self.shown().flat_map(|(carrier, it)| self.dots(carrier, it)));
        let has_ended =
            |&(loser, winner): &(Dot, Dot)| shown.contains(loser) && self.frontier.contains(winner);
        preview.state.shadows().iter().copied().filter(has_ended).collect()
    }

    /// The preview's derivations, less those that the holder knows to be `dead` or shadowed.
    fn standing(&self, preview: &Preview, dead: &DotSet) -> ViewState {
        let held = self.holder.state(self.relation);
        let unheard = held.shadows().iter().filter(|&&(_, winner)| !preview.seen.contains(winner));
        let hidden = BTreeSet::from_iter(unheard.map(|&(loser, _)| loser));
        let shadows = preview.state.shadows().iter();
        let shadows = shadows.filter(|&&(_, winner)| !dead.contains(winner));
        let losers = BTreeSet::from_iter(shadows.map(|&(loser, _)| loser));
        let replaced = preview.rivals.intersection(dead);
        let (news, is_same) = (preview.seen.difference(self.frontier), self.is_same_edition());
        let stands = |it: &&Derivation| {
            let has = |test: &dyn Fn(Dot) -> bool| it.support.iter().any(test);
            // A dot that only the holder knows to be dead or shadowed may have a successor that it was never sent.
            // It would have been, if the whole derivation is of its own edition and edits.
            let is_old = is_same && !has(&|dot| news.contains(dot));
            !has(&|dot| {
                losers.contains(&dot)
                    || replaced.contains(dot)
                    || is_old && (dead.contains(dot) || hidden.contains(&dot))
            })
        };
        let carriers =
            preview.state.carriers().map(|it| it.iter().filter(stands).cloned().collect());
        let (dead, shadows) = Default::default();
        ViewState::from_parts(carriers.collect(), dead, shadows, preview.state.bounds().clone())
    }

    /// The derivations whose keys the held view lists, and the previewed one does not.
    fn without_keys(
        &self,
        standing: ViewState,
        is_known: impl Fn(usize, &'a Derivation) -> bool,
    ) -> Vec<(usize, &'a Derivation)> {
        let (old, new) =
            (routes(self.held, self.relation), key_names(self.previewed, self.relation));
        let unknown = Vec::from_iter(self.shown().filter(|&(carrier, it)| !is_known(carrier, it)));
        // The rows of one route may be joined with any of another's.
        if old.len() > 1 && !unknown.is_empty() {
            return Vec::new();
        }
        let before = self.holder.alone(self.held, self.relation, self.holder.state(self.relation));
        let after = self.holder.alone(self.previewed, self.relation, &standing);
        let (mut leaving, mut staying) = (BTreeSet::new(), BTreeSet::new());
        for Route { carrier, columns } in &old {
            let shared = columns.iter().filter(|(name, _)| new.contains(*name));
            let (names, columns): (Vec<_>, Vec<usize>) = shared.map(|(a, b)| (&**a, b)).unzip();
            let [Some(listed), Some(mut kept)] = [&before, &after].map(|it| self.keys(it, &names))
            else {
                return Vec::new();
            };
            kept.extend(unknown.iter().map(|(_, it)| pick(&it.row, &columns)));
            for it in self.shown().filter(|it| it.0 == *carrier) {
                match pick(&it.1.row, &columns) {
                    key if kept.contains(&key) => _ = staying.insert(it),
                    key if listed.contains(&key) => _ = leaving.insert(it),
                    _ => {}
                }
            }
        }
        leaving.difference(&staying).copied().collect()
    }

    /// What the relation has at `holder` in the columns with these `names`.
    fn keys(&self, holder: &Holder, names: &[&str]) -> Option<BTreeSet<Key>> {
        let view = &holder.app()[self.relation];
        let columns: Option<Vec<_>> = names.iter().map(|name| view.column(name)).collect();
        holder.read(self.relation)?.distinct(&columns?)
    }
}

fn numbered(state: &ViewState) -> impl Iterator<Item = (usize, &Derivation)> {
    state.carriers().enumerate().flat_map(|(carrier, all)| all.iter().map(move |it| (carrier, it)))
}

/// Each factor of `relation`, with the columns of its key under the view's names for them.
fn keyed_factors(app: &App, relation: RelationId) -> Vec<(Arc<Plan>, BTreeMap<String, usize>)> {
    let Factors { plans, layout } = Factors::of(app, relation);
    let keyed = |(factor, plan): (usize, Arc<Plan>)| {
        let (key, places) = (key_of(app, &plan), app[relation].columns.iter().zip(layout.places()));
        let own = places.filter(|(_, place)| place.0 == factor && key.contains(&place.1));
        (plan, own.map(|(column, place)| (column.name.clone(), place.1)).collect())
    };
    plans.into_iter().enumerate().map(keyed).collect()
}

fn key_names(app: &App, relation: RelationId) -> BTreeSet<String> {
    keyed_factors(app, relation).into_iter().flat_map(|(_, key)| key.into_keys()).collect()
}

fn routes(app: &App, relation: RelationId) -> Vec<Route> {
    let (carriers, mut routes) = (Cut::of(app, relation).carriers, Vec::new());
    let mut open = keyed_factors(app, relation);
    while let Some((plan, columns)) = open.pop() {
        if let Some(carrier) = carriers.iter().position(|it| *it == plan) {
            routes.push(Route { carrier, columns });
            continue;
        }
        for (side, input) in plan.inputs().into_iter().enumerate() {
            let below =
                |(name, &at): (&String, _)| Some((name.clone(), source(app, &plan, side, at)?));
            open.push((input.clone(), columns.iter().filter_map(below).collect()));
        }
    }
    routes
}

/// The column of one of the inputs of `plan` that its `column` is equal to.
fn source(app: &App, plan: &Plan, side: usize, column: usize) -> Option<usize> {
    let across = |left: &Plan, on: &[_]| {
        let width = left.width(app);
        let (owner, column) = if column < width { (0, column) } else { (1, column - width) };
        let pairs = on.iter().map(|(a, b)| [a, b].map(crate::Expr::as_column));
        let partner = pairs.filter(|pair| pair[owner] == Some(column)).find_map(|pair| pair[side]);
        if owner == side { Some(column) } else { partner }
    };
    match plan {
        Plan::Map { columns, .. } => columns[column].as_column(),
        Plan::Lookup { input, .. } => (column < input.width(app)).then_some(column),
        Plan::Fold { group, .. } => group.get(column).copied(),
        Plan::Product { left, .. } | Plan::LeftJoin { left, .. } => across(left, &[]),
        Plan::Join { left, on, .. } => across(left, on),
        _ => Some(column),
    }
}
