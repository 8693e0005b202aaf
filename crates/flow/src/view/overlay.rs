//! What a holder shows while it knows of edits that its source lacks, as after crossing a partition.
//!
//! Merging the two states would lose rows. If one side changed a campaign and the other its contract,
//! each knows that the other's derivation is dead, and nobody has derived the row with both changes.
//! So the holder keeps its source's state as it is, and in an *overlay* the last state of each other
//! [`Side`]. After each download it decides afresh every key on which they differ:
//!
//! 1. If [the labels](super::merge) show what the merged tables derive, it shows that.
//! 2. Otherwise it shows some side's row, unless another side has removed the key.
//!
//! Invariant: a key that every side and their merge list is shown. One that a side has removed is
//! shown only if it has been written again. No key is shown twice.
//! Cost: a pass over the view for each download. The overlay grows with the edits that the source lacks.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::{Dot, DotProbe, DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::{
    cut::{CarrierLookup, Cut},
    judge::{Dispute, Judge},
    merge::{Fate, Merger},
    reads::Reads,
    side::Side,
};
use crate::{
    App, Concurrent, Definition, Derivation, Expr, Key, RelationId, Row, Support, ViewState,
    ViewStateError, graph::Sign, inputs::tallies::Tallies, plan::Keys,
};

/// What a holder knows beside its source's state, and how that changes the rows that it shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overlay {
    /// The sides that it has left. Each has an edit that no other has, nor the source.
    sides: Vec<Side>,
    /// Their derivations that the source's state lacks. It has no deaths.
    theirs: ViewState,
    /// The keys whose exact levels the source has told.
    counted: BTreeSet<(RelationId, Key)>,
    /// The keys under which the source's derivations are not shown.
    hidden: BTreeSet<CarrierKey>,
    /// The rows that are shown besides. Their supports are empty.
    added: ViewState,
}

/// What a holder had of one relation, just before it took in more.
pub struct Shown {
    sides: Vec<Side>,
    counted: BTreeSet<(RelationId, Key)>,
    /// Of all sides, by carrier.
    derivations: Vec<BTreeSet<Derivation>>,
    /// What the view was computed from.
    rows: BTreeMap<CarrierKey, Row>,
    tallies: Tallies,
    /// The relations that the holder has. Every side has told it the exact levels of those.
    pub(crate) held: BTreeSet<RelationId>,
}

/// A carrier's place, and the key of one of its rows.
type CarrierKey = (usize, Row);

/// What an overlay needs to know of a view's plan.
pub(super) struct Carriers {
    /// For each carrier, the columns that identify its rows. If none are known to, that is all of them.
    keys: Vec<Vec<usize>>,
    /// For each carrier, whether a key can be derived from only one row of each table.
    pub has_one_derivation: Vec<bool>,
    lookups: Vec<CarrierLookup>,
    reads: Reads,
    /// If the relation is a table, what it does with concurrent inserts.
    pub table: Option<Concurrent>,
}

impl Carriers {
    pub fn of(app: &App, relation: RelationId) -> Self {
        let key_of = |keys: Keys| {
            let mut key = Vec::from_iter(0..keys.width());
            for column in (0..keys.width()).rev() {
                if keys.is_key(key.iter().copied().filter(|&other| other != column)) {
                    key.retain(|&other| other != column);
                }
            }
            key
        };
        let cut = Cut::of(app, relation);
        let (keys, table) = match app[relation].definition {
            Definition::Table(rule) => (vec![Vec::from_iter(0..app[relation].key_len)], Some(rule)),
            _ => (cut.carriers.iter().map(|it| key_of(Keys::of(it, app))).collect(), None),
        };
        let reads = Reads::of(app, &cut);
        let picks = reads.carriers.iter().zip(&keys).map(|(uses, key)| uses.picks_rows(app, key));
        Self { has_one_derivation: picks.collect(), keys, reads, lookups: cut.lookups, table }
    }

    /// The keys that are looked up by each derivation of `states` that rests on one of `edits`.
    pub fn tally_keys_under<'a>(
        &self,
        states: impl Iterator<Item = &'a ViewState>,
        edits: &DotSet,
    ) -> BTreeSet<(RelationId, Key)> {
        let all = states.flat_map(|state| self.derivations(state));
        let beyond = all.filter(|(_, it)| it.support.iter().any(|dot| edits.contains(dot)));
        beyond.flat_map(|(carrier, it)| self.tally_keys(carrier, &it.row)).collect()
    }

    pub fn tally_keys(&self, carrier: usize, row: &Row) -> impl Iterator<Item = (RelationId, Key)> {
        let lookups = self.lookups.iter().filter(move |lookup| lookup.carrier == carrier);
        lookups.map(|lookup| (lookup.tally, Expr::eval_key(&lookup.key, row)))
    }

    /// All the versions of each key that has a contested one, and what becomes of them.
    fn disputes<'a>(
        &self,
        all: impl Iterator<Item = (usize, &'a Derivation)> + Clone,
        is_contested: impl Fn(&Derivation) -> bool,
        merger: &mut Merger,
    ) -> BTreeMap<CarrierKey, Dispute<'a>> {
        let contested = Vec::from_iter(all.clone().filter(|it| is_contested(it.1)));
        contested.iter().for_each(|&(carrier, version)| merger.learn_values(carrier, version));
        let mut disputes = BTreeMap::<_, Dispute>::new();
        for (carrier, version) in contested {
            let fate = merger.fate(carrier, version);
            // A merged row has another key than its version, if its key is the whole row.
            if let Fate::Stands(row) = &fate {
                let dispute = disputes.entry(self.key(carrier, row)).or_default();
                dispute.standing.push((version, row.clone()));
            }
            let dispute = disputes.entry(self.key(carrier, &version.row)).or_default();
            dispute.versions.push((version, fate));
        }
        for (carrier, version) in all.filter(|it| !is_contested(it.1)) {
            if let Some(dispute) = disputes.get_mut(&self.key(carrier, &version.row)) {
                dispute.standing.push((version, version.row.clone()));
                dispute.versions.push((version, Fate::Stands(version.row.clone())));
            }
        }
        disputes
    }

    fn key(&self, carrier: usize, row: &Row) -> CarrierKey {
        (carrier, Row::new(self.keys[carrier].iter().map(|&column| row[column].clone())))
    }

    /// The derivations of `state` but for its labels, each with its carrier.
    fn derivations<'a>(
        &self,
        state: &'a ViewState,
    ) -> impl Iterator<Item = (usize, &'a Derivation)> + use<'a> {
        let carriers = state.carriers().take(self.keys.len()).enumerate();
        carriers.flat_map(|(carrier, all)| all.iter().map(move |it| (carrier, it)))
    }

    /// The rows of `state` that its own shadows do not hide, each with its key.
    fn visible<'a>(&'a self, state: &'a ViewState) -> impl Iterator<Item = (CarrierKey, &'a Row)> {
        let losers = BTreeSet::from_iter(state.shadows().iter().map(|&(loser, _)| loser));
        self.derivations(state)
            .filter(move |(_, it)| !it.support.iter().any(|dot| losers.contains(&dot)))
            .map(|(carrier, it)| (self.key(carrier, &it.row), &it.row))
    }
}

impl Overlay {
    /// Every dot that a side which the holder has left knew to be dead.
    pub(crate) fn dead(&self) -> DotSet {
        DotSet::join_all(self.sides.iter().map(|side| side.state.dead()))
    }

    pub(crate) fn derivations(&self) -> &ViewState {
        &self.theirs
    }

    /// Checks that an overlay from the disk suits `view`.
    pub fn check(&self, app: &App, view: RelationId) -> Result<(), ViewStateError> {
        let sides = self.sides.iter().map(|side| &side.state);
        sides.chain([&self.theirs, &self.added]).try_for_each(|state| state.check(app, view))
    }

    /// Tells `feed` what to add to the rows of `state`, and take from them.
    pub(super) fn differences(
        &self,
        state: &ViewState,
        carriers: &Carriers,
        mut feed: impl FnMut(usize, &Row, Sign),
    ) {
        for (carrier, added) in carriers.derivations(&self.added) {
            feed(carrier, &added.row, Sign::Added);
        }
        if !self.hidden.is_empty() {
            let hidden = carriers.visible(state).filter(|(key, _)| self.hidden.contains(key));
            hidden.for_each(|((carrier, _), row)| feed(carrier, row, Sign::Removed));
        }
    }
}

impl Shown {
    /// What `state` shows under `overlay`. If the next state comes from another source, this one
    /// becomes a side that was `left_at` its frontier.
    pub(super) fn new(
        state: &ViewState,
        overlay: &Overlay,
        left_at: Option<DotSet>,
        carriers: &Carriers,
        tallies: Tallies,
    ) -> Self {
        let (mut sides, mut counted) = (overlay.sides.clone(), overlay.counted.clone());
        sides.extend(left_at.map(|at| Side::new(at, state, std::mem::take(&mut counted))));
        let mut derivations = vec![BTreeSet::new(); carriers.keys.len() + 2];
        extend(&mut derivations, state);
        extend(&mut derivations, &overlay.theirs);
        let own = carriers.visible(state).filter(|(key, _)| !overlay.hidden.contains(key));
        let rows = own.chain(carriers.visible(&overlay.added)).map(|(key, row)| (key, row.clone()));
        Self { sides, counted, derivations, rows: rows.collect(), tallies, held: BTreeSet::new() }
    }

    /// Notes that the source has told the exact levels of these keys.
    pub fn note_counted(&mut self, keys: impl IntoIterator<Item = (RelationId, Key)>) {
        self.counted.extend(keys);
    }

    /// The overlay for the source's new `state`, whose bounds have been raised in `tallies`.
    pub(super) fn reconcile(
        mut self,
        view: (&App, RelationId),
        carriers: &Carriers,
        (state, frontier): (&ViewState, DotSet),
        tallies: &Tallies,
    ) -> Overlay {
        let source = Side::new(frontier, state, self.counted);
        let left = without_covered(self.sides, &source);
        // A source that is only behind has nothing to add, but for its counts.
        let is_behind = left.iter().any(|side| side.frontier.covers(&source.frontier));
        let sides = Vec::from_iter(left.iter().chain((!is_behind).then_some(&source)));
        let contested = Side::contested(&Vec::from_iter(left.iter().chain([&source])));
        let contested = DotProbe::new(&contested);
        let is_contested = |it: &Derivation| it.support.iter().any(|dot| contested.contains(dot));

        // Keep the derivations that some side has. If the sides agree on its dots, the state tells.
        let mut theirs = Vec::new();
        for derivations in &mut self.derivations {
            let is_theirs = |it: &Derivation| {
                let dots = it.support.dots();
                !source.has(&dots) && left.iter().any(|side| side.has(&dots))
            };
            derivations.retain(|it| is_contested(it) && is_theirs(it));
            theirs.push(derivations.clone());
        }
        extend(&mut self.derivations, state);
        let count = carriers.keys.len();
        let (rows, labels) = self.derivations.split_at(count);
        let mut merger = Merger::new(&carriers.reads, &sides, [&labels[0], &labels[1]]);
        let rows = (0..count).flat_map(|at| rows[at].iter().map(move |it| (at, it)));
        let disputes = carriers.disputes(rows, is_contested, &mut merger);

        let tallies = [self.tallies, tallies.clone()];
        let mut judge = Judge::new(view, carriers, &merger, (&sides, &source), tallies, &self.held);
        let mut at_source = BTreeMap::<_, BTreeSet<_>>::new();
        for (key, row) in carriers.visible(state).filter(|(key, _)| disputes.contains_key(key)) {
            at_source.entry(key).or_default().insert(row.clone());
        }
        let (mut hidden, mut added) = (BTreeSet::new(), vec![BTreeSet::new(); count]);
        for (key, dispute) in disputes {
            let rows = judge.decide(key.0, &dispute, self.rows.get(&key));
            if rows != at_source.remove(&key).unwrap_or_default() {
                let bare = |row| Derivation { row, support: Support::from_iter(None::<Dot>) };
                added[key.0].extend(rows.into_iter().map(bare));
                hidden.insert(key);
            }
        }
        let [theirs, added] = [theirs, added].map(|carriers| {
            ViewState::from_parts(carriers, DotSet::new(), BTreeSet::new(), BTreeMap::new())
        });
        Overlay { sides: left, theirs, counted: source.counted, hidden, added }
    }
}

fn extend(carriers: &mut [BTreeSet<Derivation>], state: &ViewState) {
    carriers.iter_mut().zip(state.carriers()).for_each(|(all, more)| all.append(&mut more.clone()));
}

/// Those of `sides` that have an edit which `source` lacks, and which no other side has all of.
fn without_covered(sides: Vec<Side>, source: &Side) -> Vec<Side> {
    let mut kept = Vec::<Side>::new();
    for side in sides.into_iter().rev() {
        if !kept.iter().chain([source]).any(|other| other.frontier.covers(&side.frontier)) {
            kept.retain(|other| !side.frontier.covers(&other.frontier));
            kept.insert(0, side);
        }
    }
    kept
}
