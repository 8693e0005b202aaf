//! What a holder shows while it knows of edits that its source lacks, as after crossing a partition.
//!
//! Merging the two states would lose rows. If one side changed a campaign and the other its contract,
//! each knows that the other's derivation is dead, and nobody has derived the row with both changes.
//! So the holder keeps its source's state as it is, and an *overlay* of what it knows besides.
//! The two are compared key by key, in each carrier:
//!
//! | The holder showed the key | The source has it | Shown |
//! |---|---|---|
//! | yes | no | The holder's row, unless the source has removed something that it rests on: see `Rewrites` |
//! | no | yes | The source's row, unless the holder knows that something it rests on is removed |
//! | yes | yes | One of the two rows, even if both are dead, with the newer [limits](super::limits): see `Judge::prefers_own` |
//!
//! A held table needs no such choice: it is merged exactly, [column by column](super::cells).
//!
//! Invariant: but for its limits, every row of a view is one that some replica derived. No key is shown twice.
//! Cost: a pass over the view for each download. The overlay grows with the edits that the source lacks.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::{Dot, DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::{
    cells::{self, LABELS, Labels},
    cut::Cut,
    exclusions,
    limits::Limits,
    maintained::Maintained,
};
use crate::{
    App, Derivation, Relation, RelationId, Row, ViewState, ViewStateError,
    graph::{Batch, Sign},
    inputs::tallies::Tallies,
    plan::Keys,
};

/// How the rows that a holder shows differ from those of its state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overlay {
    /// The deaths and shadows of every source so far. It has no rows.
    removals: ViewState,
    /// The derivations that are shown besides the state's. It has no deaths, as some of them are dead.
    kept: ViewState,
    /// The keys under which the state's derivations are not shown.
    hidden: BTreeSet<CarrierKey>,
}

/// What a holder showed of one relation, just before it took in more.
pub struct Shown {
    removals: ViewState,
    /// The rows that did not come from the state which the source goes on to add to.
    own: Versions,
    /// The rows that did. The source's later versions replace these.
    followed: Versions,
    limit_labels: Vec<Derivation>,
    /// How many updates of each row the source has without the row itself.
    awaited: BTreeMap<Dot, usize>,
    tallies: Tallies,
}

/// A carrier's place, and the key of one of its rows.
type CarrierKey = (usize, Row);
type Versions = BTreeMap<CarrierKey, Vec<Derivation>>;

/// For each carrier, the columns that identify its rows. If none are known to, that is all of them.
pub(super) struct CarrierKeys {
    columns: Vec<Vec<usize>>,
    is_table: bool,
    limits: Limits,
}

impl CarrierKeys {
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
        let mut columns = Vec::from_iter(cut.carriers.iter().map(|it| key_of(Keys::of(it, app))));
        let is_table = cells::has_labels(&app[relation]);
        columns.extend(is_table.then(Vec::new));
        Self { columns, is_table, limits: Limits::of(app, &cut) }
    }

    fn key(&self, carrier: usize, row: &Row) -> CarrierKey {
        (carrier, Row::new(self.columns[carrier].iter().map(|&column| row[column].clone())))
    }

    /// The deaths and the shadows of `state`, with its exclusions among the shadows.
    fn removals(&self, state: &ViewState) -> ViewState {
        let exclusions = state.carriers().skip(self.columns.len()).take(1).flatten();
        let shadows = exclusions.filter_map(exclusions::as_shadow).chain(state.shadows().clone());
        ViewState::from_parts(Vec::new(), state.dead().clone(), shadows.collect(), BTreeMap::new())
    }

    /// The labels of a view's limits.
    fn limit_labels<'a>(&self, state: &'a ViewState) -> impl Iterator<Item = &'a Derivation> {
        state.carriers().skip(self.columns.len() + 1).flatten()
    }

    /// The derivations of `state` that its own shadows do not hide, each with its key.
    fn visible<'a>(
        &'a self,
        state: &'a ViewState,
    ) -> impl Iterator<Item = (CarrierKey, &'a Derivation)> {
        self.all_but(state, losers(state))
    }

    /// Those that a later state is compared with. A table's shadowed rows may yet show again.
    fn compared<'a>(
        &'a self,
        state: &'a ViewState,
    ) -> impl Iterator<Item = (CarrierKey, &'a Derivation)> {
        self.all_but(state, if self.is_table { BTreeSet::new() } else { losers(state) })
    }

    fn all_but<'a>(
        &'a self,
        state: &'a ViewState,
        losers: BTreeSet<Dot>,
    ) -> impl Iterator<Item = (CarrierKey, &'a Derivation)> {
        let carriers = state.carriers().take(self.columns.len());
        let all = carriers.enumerate().flat_map(|(at, all)| all.iter().map(move |d| (at, d)));
        all.filter(move |(_, derivation)| !derivation.support.iter().any(|d| losers.contains(&d)))
            .map(|(carrier, derivation)| (self.key(carrier, &derivation.row), derivation))
    }
}

impl Overlay {
    pub(crate) fn dead(&self) -> &DotSet {
        self.removals.dead()
    }

    /// Checks that an overlay from the disk suits `view`.
    pub fn check(&self, app: &App, view: RelationId) -> Result<(), ViewStateError> {
        self.kept.check(app, view)
    }

    /// Tells `feed` what to add to the rows of `state`, and take from them.
    pub(super) fn differences(
        &self,
        state: &ViewState,
        keys: &CarrierKeys,
        mut feed: impl FnMut(usize, &Row, Sign),
    ) {
        for ((carrier, _), kept) in keys.visible(&self.kept) {
            feed(carrier, &kept.row, Sign::Added);
        }
        if !self.hidden.is_empty() {
            let hidden = keys.visible(state).filter(|(key, _)| self.hidden.contains(key));
            hidden.for_each(|((carrier, _), it)| feed(carrier, &it.row, Sign::Removed));
        }
    }
}

impl Shown {
    /// What `state` shows under `overlay`. If it `is_replaced`, the next comes from another source.
    pub(super) fn new(
        state: &ViewState,
        overlay: &Overlay,
        is_replaced: bool,
        keys: &CarrierKeys,
        tallies: Tallies,
    ) -> Self {
        let (mut own, mut followed) = (Versions::new(), Versions::new());
        for (key, derivation) in keys.compared(state).filter(|it| !overlay.hidden.contains(&it.0)) {
            let versions = if is_replaced { &mut own } else { &mut followed };
            versions.entry(key).or_default().push(derivation.clone());
        }
        for (key, derivation) in keys.compared(&overlay.kept) {
            own.entry(key).or_default().push(derivation.clone());
        }
        let limit_labels = [state, &overlay.kept].into_iter().flat_map(|it| keys.limit_labels(it));
        let removals = keys.removals(state).joined(&overlay.removals);
        Self {
            removals,
            own,
            followed,
            limit_labels: limit_labels.cloned().collect(),
            awaited: BTreeMap::new(),
            tallies,
        }
    }

    /// Notes a presence dot for each update that the source has without its row.
    pub(crate) fn sparing(mut self, awaited: &[Dot]) -> Self {
        awaited.iter().for_each(|&presence| *self.awaited.entry(presence).or_default() += 1);
        self
    }

    /// The overlay for the source's new `state`, whose bounds have been raised in `tallies`.
    pub(super) fn reconcile(
        mut self,
        app: &App,
        relation: RelationId,
        state: &ViewState,
        keys: &CarrierKeys,
        tallies: &Tallies,
    ) -> Overlay {
        self.removals.merge(&keys.removals(state));
        if keys.is_table {
            return self.reconcile_table(&app[relation], state, keys);
        }
        let removals = self.removals;
        let losers = losers(&removals);
        let stands = |derivation: &Derivation| {
            !derivation.support.iter().any(|d| removals.dead().contains(d) || losers.contains(&d))
        };
        let mut judge = Judge::new(app, relation, self.tallies, state, tallies.clone());
        let mut theirs = BTreeMap::<_, Vec<_>>::new();
        keys.visible(state).for_each(|(key, it)| theirs.entry(key).or_default().push(it));
        let rewrites = Rewrites::find(self.own.iter().chain(&self.followed), &theirs, &removals);
        let all_labels = self.limit_labels.iter().chain(keys.limit_labels(state));
        let all_labels = BTreeSet::from_iter(all_labels.filter(|label| stands(label)));
        let labels = Labels::new(all_labels.iter().copied());

        let (mut kept, mut hidden) = (vec![BTreeSet::new(); keys.columns.len()], BTreeSet::new());
        for (key, mut own) in self.own {
            let carrier = key.0;
            let theirs = theirs.remove(&key).unwrap_or_default();
            if theirs.is_empty() {
                for mine in &mut own {
                    rewrites.follow(carrier, mine);
                    // Such an update kills the cell before it, but the source cannot derive the new row.
                    let updates: usize =
                        mine.support.iter().filter_map(|dot| self.awaited.get(&dot)).sum();
                    let (dead, alive) = rewrites.split(mine);
                    if dead.len() <= updates {
                        mine.support = alive.into_iter().collect();
                    }
                }
            }
            let (own_stands, theirs_stand) =
                (own.iter().any(stands), theirs.iter().copied().any(stands));
            let mut merge_limits = |mine: &Derivation, other: &Derivation| {
                let merge = |both| keys.limits.merge(carrier, both, &labels, removals.dead());
                match (own_stands, theirs_stand) {
                    (true, _) => merge([mine, other]),
                    (false, true) => merge([other, mine]),
                    // The row may be gone altogether. So it is listed only if both sides list it.
                    (false, false) => merge([mine, other]).filter(|merged| {
                        judge.at_source.lists(carrier, &other.row)
                            && !judge.would_list(carrier, &mine.row, &merged.row)
                    }),
                }
            };
            let mut is_newer = own_stands && !theirs_stand;
            if let ([mine], [other]) = (&own[..], &theirs[..])
                && let Some(merged) = merge_limits(mine, other)
            {
                (own, is_newer) = (vec![merged], true);
            } else if own_stands || theirs_stand || theirs.is_empty() {
                // A dead row is kept only while the source has the key and offers nothing that stands.
                own.retain(stands);
            }
            if let Some((mine, other)) = own.first().zip(theirs.first())
                && mine.row != other.row
            {
                match is_newer || judge.prefers_own(carrier, &mine.row, &other.row) {
                    true => _ = hidden.insert(key),
                    false => own.clear(),
                }
            }
            kept[carrier]
                .extend(own.into_iter().filter(|mine| theirs.binary_search(&mine).is_err()));
        }
        // A dead row of the source's may take the place of one that was shown, but adds nothing.
        for (key, theirs) in theirs.into_iter().filter(|(_, it)| !it.iter().copied().any(stands)) {
            let shown = self.followed.get(&key);
            if shown.is_none_or(|shown| judge.would_list(key.0, &shown[0].row, &theirs[0].row)) {
                hidden.insert(key);
            }
        }
        let dots = BTreeSet::from_iter(kept.iter().flatten().flat_map(|it| it.support.iter()));
        let is_needed = |label: &&Derivation| label.support.iter().all(|dot| dots.contains(&dot));
        kept.extend([BTreeSet::new(), all_labels.into_iter().filter(is_needed).cloned().collect()]);
        let kept = ViewState::from_parts(kept, DotSet::new(), BTreeSet::new(), BTreeMap::new());
        Overlay { removals, kept, hidden }
    }

    /// The overlay that turns the state of a held table into its merge with what was shown.
    fn reconcile_table(self, table: &Relation, state: &ViewState, keys: &CarrierKeys) -> Overlay {
        let (own_labels, own_rows): (Vec<_>, Vec<_>) =
            self.own.iter().partition(|it| it.0.0 == LABELS);
        let own_labels = own_labels.into_iter().flat_map(|(_, labels)| labels);
        let all_labels = own_labels.chain(state.carriers().skip(LABELS).flatten());
        let labels = Labels::new(all_labels.clone());
        let with_presence = |row: &Derivation| Some((labels.presence(table, row)?, row.clone()));

        let theirs =
            BTreeMap::from_iter(state.carriers().take(1).flatten().filter_map(with_presence));
        let (mut merged, mut dead) = (theirs.clone(), self.removals.dead().clone());
        for (presence, mine) in own_rows.into_iter().flat_map(|it| it.1).filter_map(with_presence) {
            let other = theirs.get(&presence).unwrap_or(&mine);
            merged.insert(presence, labels.merge(table, &mine, other, &mut dead));
        }
        merged.retain(|&presence, _| !dead.contains(presence));

        // Wherever the inserts of a key are not just the state's, the overlay holds them all.
        let [theirs, merged] = [theirs, merged].map(|rows| {
            let mut by_key = BTreeMap::<_, Vec<_>>::new();
            rows.into_iter()
                .for_each(|it| by_key.entry(keys.key(0, &it.1.row)).or_default().push(it));
            by_key
        });
        let differs = |key: &&CarrierKey| theirs.get(key) != merged.get(key);
        let hidden =
            BTreeSet::from_iter(theirs.keys().chain(merged.keys()).filter(differs).cloned());
        let (mut rows, mut shadows) = (BTreeSet::new(), BTreeSet::new());
        for inserts in hidden.iter().filter_map(|key| merged.get(key)) {
            rows.extend(inserts.iter().map(|(_, row)| row.clone()));
            if let Some(((winner, _), losers)) = inserts.split_last().filter(|_| table.picks_one())
            {
                shadows.extend(losers.iter().map(|(loser, _)| (*loser, *winner)));
            }
        }
        let dots = BTreeSet::from_iter(rows.iter().flat_map(|row| row.support.iter()));
        let labels = all_labels.filter(|label| label.support.iter().all(|dot| dots.contains(&dot)));
        let carriers = vec![rows, labels.cloned().collect()];
        Overlay {
            removals: ViewState::from_parts(Vec::new(), dead, BTreeSet::new(), BTreeMap::new()),
            kept: ViewState::from_parts(carriers, DotSet::new(), shadows, BTreeMap::new()),
            hidden,
        }
    }
}

/// Writes of the source's that killed some dots and yet changed no row, as inserting a contract again does.
///
/// Such a write also kills the rows that only the holder's side has, like a new campaign of that
/// contract. A row that both sides have shows which dots took the place of the dead ones.
struct Rewrites<'a> {
    /// From a carrier and some dead dots, to the dots that replace them.
    successors: BTreeMap<(usize, Vec<Dot>), Vec<Dot>>,
    dead: &'a DotSet,
}

impl<'a> Rewrites<'a> {
    fn find<'b>(
        shown: impl Iterator<Item = (&'b CarrierKey, &'b Vec<Derivation>)>,
        theirs: &BTreeMap<CarrierKey, Vec<&Derivation>>,
        removals: &'a ViewState,
    ) -> Self {
        let mut rewrites = Self { successors: BTreeMap::new(), dead: removals.dead() };
        for (key, shown) in shown {
            // With several derivations of a row, there is no telling which replaced which.
            let ([old], Some([new])) = (&shown[..], theirs.get(key).map(Vec::as_slice)) else {
                continue;
            };
            let (dead, alive) = rewrites.split(old);
            let mut added = new.support.dots().to_vec();
            // If another of its dots has changed too, it may be that change which keeps the row in.
            if old.row == new.row
                && !dead.is_empty()
                && !alive.is_empty()
                && alive.iter().all(|dot| added.contains(dot))
            {
                added.retain(|dot| !alive.contains(dot));
                rewrites.successors.insert((key.0, dead), added);
            }
        }
        rewrites
    }

    /// Has `derivation` rest on the successors of its dead dots, if just those have been rewritten.
    fn follow(&self, carrier: usize, derivation: &mut Derivation) {
        let (dead, alive) = self.split(derivation);
        if let Some(added) = self.successors.get(&(carrier, dead)) {
            derivation.support = alive.into_iter().chain(added.iter().copied()).collect();
        }
    }

    fn split(&self, derivation: &Derivation) -> (Vec<Dot>, Vec<Dot>) {
        derivation.support.iter().partition(|&dot| self.dead.contains(dot))
    }
}

/// Chooses between two versions of a row when both sides have changed it, so neither is the newer.
struct Judge {
    before: Probe,
    at_source: Probe,
    now: Probe,
}

impl Judge {
    fn new(
        app: &App,
        relation: RelationId,
        before: Tallies,
        source: &ViewState,
        now: Tallies,
    ) -> Self {
        let mut at_source = Tallies::new(app);
        for ((tally, key), &level) in source.bounds() {
            at_source.raise(*tally, key, level);
        }
        let [before, at_source, now] =
            [before, at_source, now].map(|tallies| Probe::new(app, relation, tallies));
        Self { before, at_source, now }
    }

    /// A condition on a tally, such as a cap, may keep a version out of the view. The row is then
    /// listed just if both sides list it. Where that leaves a choice, it stays as it was shown.
    fn prefers_own(&mut self, carrier: usize, own: &Row, theirs: &Row) -> bool {
        !self.before.lists(carrier, own)
            || self.at_source.lists(carrier, theirs) && self.now.lists(carrier, own)
    }

    /// Whether a row that was kept out of the view would enter it as `theirs`.
    fn would_list(&mut self, carrier: usize, shown: &Row, theirs: &Row) -> bool {
        !self.before.lists(carrier, shown) && self.now.lists(carrier, theirs)
    }
}

/// A view with no rows, to try one row at a time against some levels.
struct Probe {
    view: Maintained,
    tallies: Tallies,
}

impl Probe {
    fn new(app: &App, relation: RelationId, mut tallies: Tallies) -> Self {
        tallies.declare(app);
        tallies.take_rises();
        Self { view: Maintained::of_carriers(app, relation, &app[relation], &mut tallies), tallies }
    }

    /// Whether this row of a carrier makes any difference to the view.
    fn lists(&mut self, carrier: usize, row: &Row) -> bool {
        let mut changes = Batch::default();
        for sign in [Sign::Added, Sign::Removed] {
            self.view.feed(carrier, row, sign);
            self.view.run(&mut self.tallies, &[], &mut changes);
        }
        !changes.is_empty()
    }
}

fn losers(state: &ViewState) -> BTreeSet<Dot> {
    state.shadows().iter().map(|&(loser, _)| loser).collect()
}
