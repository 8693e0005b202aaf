//! A view as a lattice, for replicas that do not hold its inputs.
//!
//! Invariant: every part only grows, but for derivations and shadows, which are dropped once a dot
//! of theirs is dead. Absence is never evidence of removal, so states of replicas that knew
//! different things merge safely. Cost: the delta, and one scan of the supports if it has new
//! removed dots.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::{ActorTable, Dot, DotProbe, DotSet, Lattice, Level, PackedDot};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ViewShape, ahead::read_ahead};
use crate::{App, Derivation, Key, RelationId, Row, graph::Sign};

/// The state of one view, or a delta of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ViewState {
    /// The last is not empty, so that equal states compare equal.
    carriers: Vec<BTreeSet<Derivation>>,
    dead: DotSet,
    shadows: BTreeSet<(Dot, Dot)>,
    bounds: BTreeMap<(RelationId, Key), Level>,
}

/// A state that cannot be of the view that it came as.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a state of `{view}`, as {reason}: check that both sides run one SQL file")]
pub struct ViewStateError {
    /// The view's name.
    pub view: String,
    /// What does not fit.
    pub reason: &'static str,
}

impl ViewState {
    /// The bottom, which tells nothing.
    pub const fn new() -> Self {
        Self {
            carriers: Vec::new(),
            dead: DotSet::new(),
            shadows: BTreeSet::new(),
            bounds: BTreeMap::new(),
        }
    }

    /// The state with these parts, less what `dead` kills and any bound at the bottom level.
    pub fn from_parts(
        mut carriers: Vec<BTreeSet<Derivation>>,
        dead: DotSet,
        mut shadows: BTreeSet<(Dot, Dot)>,
        mut bounds: BTreeMap<(RelationId, Key), Level>,
    ) -> Self {
        drop_dead(&mut carriers, &mut shadows, &dead, |_, _| {});
        bounds.retain(|_, level| *level != Level::default());
        Self { carriers, dead, shadows, bounds }
    }

    /// The live derivations of each carrier, in the view's fixed order. Empty carriers at the end
    /// are left out.
    pub fn carriers(&self) -> impl ExactSizeIterator<Item = &BTreeSet<Derivation>> + Clone {
        self.carriers.iter()
    }

    /// The dots of the view's tables that are known to be dead.
    pub fn dead(&self) -> &DotSet {
        &self.dead
    }

    /// Pairs of presence dots of one key: while both live, what rests on the first is hidden.
    pub fn shadows(&self) -> &BTreeSet<(Dot, Dot)> {
        &self.shadows
    }

    /// Lower bounds of the levels that the view reads.
    pub fn bounds(&self) -> &BTreeMap<(RelationId, Key), Level> {
        &self.bounds
    }

    /// Whether this is the bottom.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Checks that a state from the network or the disk suits `view`. Do so before merging it.
    pub fn check(&self, app: &App, view: RelationId) -> Result<(), ViewStateError> {
        let name = || app.get(view).map_or_else(|| view.0.to_string(), |view| view.name.clone());
        let error = |reason| ViewStateError { view: name(), reason };
        let require = |holds: bool, reason| holds.then_some(()).ok_or_else(|| error(reason));
        let shape = ViewShape::of(app, view).ok_or_else(|| error("there is no such relation"))?;
        for (carrier, derivations) in self.carriers.iter().enumerate() {
            require(shape.width(carrier).is_some(), "it has too many parts")?;
            let fits = |derivation: &Derivation| shape.fits_row(carrier, &derivation.row);
            require(derivations.iter().all(fits), "a row has other columns")?;
        }
        let fits = |(tally, key): &(RelationId, Key)| shape.fits_bound(*tally, key);
        require(self.bounds.keys().all(fits), "it has a level that the view does not read")
    }

    /// Drops the bounds of closed days. It is no operation of the lattice.
    pub(crate) fn forget_bounds(&mut self, is_closed: impl Fn(RelationId, &Key) -> bool) {
        self.bounds.retain(|(tally, key), _| !is_closed(*tally, key));
    }

    /// Says whether the derivation was there. It is no operation of the lattice.
    pub(crate) fn remove(&mut self, carrier: usize, derivation: &Derivation) -> bool {
        let was_there = self.carriers.get_mut(carrier).is_some_and(|all| all.remove(derivation));
        while self.carriers.pop_if(|last| last.is_empty()).is_some() {}
        was_there
    }

    /// Merges `other`, and tells `observe` of each derivation that comes or goes, with its carrier.
    pub(crate) fn merge_observed(
        &mut self,
        other: &Self,
        mut observe: impl FnMut(usize, &Derivation, Sign),
    ) -> bool {
        // What comes in is alive by its own removed dots, so it is tested only against those known
        // here.
        let arriving: usize = other.carriers.iter().map(BTreeSet::len).sum();
        let probe = (arriving > self.dead.runs().len() / 32).then(|| DotProbe::new(&self.dead));
        let is_alive = |dot: Dot| match &probe {
            Some(probe) => !probe.contains(dot),
            None => !self.dead.contains(dot),
        };
        let mut changed = false;
        for (place, derivations) in other.carriers.iter().enumerate() {
            let arrivals = read_ahead(derivations.iter(), |new| new.touch_all());
            for derivation in arrivals.filter(|new| new.support.iter().all(is_alive)) {
                self.carriers.resize_with(self.carriers.len().max(place + 1), BTreeSet::new);
                if self.carriers[place].insert(derivation.clone()) {
                    observe(place, derivation, Sign::Added);
                    changed = true;
                }
            }
        }
        for pair in other.shadows.iter().filter(|&&(a, b)| is_alive(a) && is_alive(b)) {
            changed |= self.shadows.insert(*pair);
        }
        for (key, level) in &other.bounds {
            changed |= self.bounds.entry(key.clone()).or_default().merge(level);
        }
        if self.dead.merge(&other.dead) {
            drop_dead(&mut self.carriers, &mut self.shadows, &other.dead, |place, derivation| {
                observe(place, derivation, Sign::Removed);
            });
            changed = true;
        }
        changed
    }
}

impl Lattice for ViewState {
    fn merge(&mut self, other: &Self) -> bool {
        self.merge_observed(other, |_, _, _| {})
    }
}

fn drop_dead(
    carriers: &mut Vec<BTreeSet<Derivation>>,
    shadows: &mut BTreeSet<(Dot, Dot)>,
    dead: &DotSet,
    mut dropped: impl FnMut(usize, &Derivation),
) {
    if !(dead.is_empty() || carriers.is_empty() && shadows.is_empty()) {
        let probe = DotProbe::new(dead);
        let is_dead = |dot| probe.contains(dot);
        for (place, derivations) in carriers.iter_mut().enumerate() {
            let all = read_ahead(derivations.iter(), |derivation| derivation.support.touch());
            let dies = |derivation: &Derivation| derivation.support.iter().any(is_dead);
            let mut fates = Vec::from_iter(all.map(dies)).into_iter();
            let died = derivations.extract_if(.., |_| fates.next() == Some(true));
            read_ahead(died, Derivation::touch_all)
                .for_each(|derivation| dropped(place, &derivation));
        }
        shadows.retain(|&(loser, winner)| !is_dead(loser) && !is_dead(winner));
    }
    while carriers.pop_if(|last| last.is_empty()).is_some() {}
}

#[derive(Serialize, Deserialize)]
struct Packed<D, K> {
    actors: ActorTable,
    carriers: Vec<Vec<(Row, Vec<PackedDot>)>>,
    shadows: Vec<(PackedDot, PackedDot)>,
    dead: D,
    bounds: BTreeMap<RelationId, Vec<(K, Level)>>,
}

impl Serialize for ViewState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut actors = ActorTable::default();
        let mut pack = |Derivation { row, support }: &Derivation| {
            (row.clone(), support.iter().map(|dot| actors.pack(dot)).collect())
        };
        let carriers =
            self.carriers.iter().map(|all| all.iter().map(&mut pack).collect()).collect();
        let shadows = self.shadows.iter().map(|&(a, b)| (actors.pack(a), actors.pack(b))).collect();
        let mut bounds = BTreeMap::<_, Vec<_>>::new();
        for ((tally, key), level) in &self.bounds {
            bounds.entry(*tally).or_default().push((key, *level));
        }
        Packed { actors, carriers, shadows, dead: &self.dead, bounds }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ViewState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Packed { actors, carriers, shadows, dead, bounds } = Packed::deserialize(deserializer)?;
        let dot = |packed| actors.unpack::<D::Error>(packed);
        let derivation = |(row, dots): (Row, Vec<PackedDot>)| {
            Ok(Derivation { row, support: dots.into_iter().map(dot).collect::<Result<_, _>>()? })
        };
        let carriers = carriers.into_iter().map(|all| all.into_iter().map(derivation).collect());
        let shadows = shadows.into_iter().map(|(loser, winner)| Ok((dot(loser)?, dot(winner)?)));
        let bounds = bounds.into_iter().flat_map(|(tally, levels)| {
            levels.into_iter().map(move |(key, level)| ((tally, key), level))
        });
        Ok(Self::from_parts(
            carriers.collect::<Result<_, D::Error>>()?,
            dead,
            shadows.collect::<Result<_, D::Error>>()?,
            bounds.collect(),
        ))
    }
}
