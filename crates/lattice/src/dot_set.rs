//! A set of dots, kept as runs.
//!
//! Invariant: runs neither overlap nor touch, so equal sets are equal in bytes.
//! A set without gaps is a version vector. Cost: logarithmic in the number of runs.

use std::{cmp::Ordering, fmt, hash};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use crate::{
    Actor, Dot, Lattice,
    run_list::{Packer, RunList, Runs},
};

/// A merge of fewer runs than this inserts them one by one.
const BULK_RUNS: usize = 64;

/// A grow-only set of dots, whose size is the number of its gaps and not of its members.
#[derive(Clone, Default)]
pub struct DotSet {
    runs: RunList,
}

/// Gathers runs into a [`DotSet`]. Those that come in order take no room but the set's.
#[derive(Default)]
pub struct DotSetBuilder {
    in_order: Packer,
    others: Vec<DotRun>,
}

/// Consecutive dots of one actor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DotRun {
    /// Whose they are.
    pub actor: Actor,
    /// The first sequence number.
    pub first: u64,
    /// The last sequence number, inclusive.
    pub last: u64,
}

impl DotRun {
    /// The run's first dot.
    pub fn start(self) -> Dot {
        Dot { actor: self.actor, seq: self.first }
    }

    /// The run's last dot.
    pub fn end(self) -> Dot {
        Dot { actor: self.actor, seq: self.last }
    }
}

impl From<Dot> for DotRun {
    fn from(dot: Dot) -> Self {
        Self { actor: dot.actor, first: dot.seq, last: dot.seq }
    }
}

impl DotSet {
    /// The empty set.
    pub const fn new() -> Self {
        Self { runs: RunList::new() }
    }

    /// Whether there are no dots.
    pub fn is_empty(&self) -> bool {
        self.runs.len() == 0
    }

    /// How many dots it has.
    pub fn len(&self) -> u64 {
        self.runs().map(|run| run.last - run.first + 1).fold(0, u64::saturating_add)
    }

    /// Whether `dot` is a member.
    pub fn contains(&self, dot: Dot) -> bool {
        self.contains_run(dot.into())
    }

    /// Whether every dot of `run` is a member.
    pub fn contains_run(&self, run: DotRun) -> bool {
        self.run_of(run.start()).is_some_and(|mine| mine.last >= run.last)
    }

    /// Whether any dot is in both sets. Costs the runs of `other`.
    pub fn intersects(&self, other: &Self) -> bool {
        other.runs().any(|run| self.overlapping(run).next().is_some())
    }

    /// The highest sequence number of `actor` in the set, or 0.
    pub fn last_seq(&self, actor: Actor) -> u64 {
        self.runs.last_seq(actor).unwrap_or(0)
    }

    /// The highest sequence number up to which the set has every dot of `actor`, or 0.
    pub fn unbroken_seq(&self, actor: Actor) -> u64 {
        self.run_of(Dot { actor, seq: 1 }).map_or(0, |run| run.last)
    }

    /// Adds a dot, and says whether it was new.
    pub fn insert(&mut self, dot: Dot) -> bool {
        self.insert_run(dot.into())
    }

    /// Adds a run, and says whether any of it was new.
    pub fn insert_run(&mut self, run: DotRun) -> bool {
        if run.first > run.last || self.contains_run(run) {
            return false;
        }
        self.runs.insert(run);
        true
    }

    /// The runs, in order.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = DotRun> + '_ {
        let mut runs = self.runs.iter();
        (0..self.runs.len()).map(move |_| runs.next().expect("the runs are counted"))
    }

    /// Every dot, in order. A run from a peer can be of any length: prefer [`Self::runs`].
    pub fn iter(&self) -> impl Iterator<Item = Dot> + '_ {
        self.runs()
            .flat_map(|run| (run.first..=run.last).map(move |seq| Dot { seq, ..run.start() }))
    }

    /// The dots that are also in `other`. Costs the runs of `self`.
    pub fn intersection(&self, other: &Self) -> Self {
        self.runs().flat_map(|run| other.overlapping(run)).collect()
    }

    /// The dots that are not in `other`. Costs the runs of `self`.
    pub fn difference(&self, other: &Self) -> Self {
        let mut rest = DotSetBuilder::default();
        for run in self.runs() {
            let mut next = Some(run.first);
            for cut in other.overlapping(run) {
                if let Some(first) = next.filter(|&first| first < cut.first) {
                    rest.push(DotRun { first, last: cut.first - 1, ..run });
                }
                next = cut.last.checked_add(1);
            }
            if let Some(first) = next {
                rest.push(DotRun { first, ..run });
            }
        }
        rest.finish()
    }

    /// For each actor, the span of its dots, and their runs.
    pub(crate) fn by_actor(&self) -> impl Iterator<Item = (DotRun, Runs<'_>)> {
        self.runs.by_actor()
    }

    fn run_of(&self, dot: Dot) -> Option<DotRun> {
        self.runs.reaching(dot).next().filter(|run| run.start() <= dot)
    }

    /// The parts of `run` that are in the set, in order.
    fn overlapping(&self, run: DotRun) -> impl Iterator<Item = DotRun> + '_ {
        let mine = self.runs.reaching(run.start()).take_while(move |it| it.start() <= run.end());
        mine.map(move |it| DotRun {
            first: it.first.max(run.first),
            last: it.last.min(run.last),
            ..run
        })
    }
}

impl DotSetBuilder {
    /// Adds a run.
    pub fn push(&mut self, run: DotRun) {
        match run.first <= run.last {
            true if self.in_order.accepts(run) => self.in_order.push(run),
            true => self.others.push(run),
            false => {}
        }
    }

    /// The set of all the dots added.
    pub fn finish(mut self) -> DotSet {
        let mut runs = self.in_order.finish();
        if !self.others.is_empty() {
            self.others.sort_unstable();
            runs = runs.union(self.others.into_iter());
        }
        DotSet { runs }
    }
}

impl Lattice for DotSet {
    fn merge(&mut self, other: &Self) -> bool {
        // Building afresh is quicker than many insertions, and fills the chunks.
        if other.runs.len() > BULK_RUNS.max(self.runs.len() / 16) {
            let joined = Self { runs: self.runs.union(other.runs()) };
            return std::mem::replace(self, joined) != *self;
        }
        other.runs().fold(false, |changed, run| self.insert_run(run) | changed)
    }

    fn covers(&self, other: &Self) -> bool {
        other.runs().all(|run| self.contains_run(run))
    }
}

impl<R: Into<DotRun>> Extend<R> for DotSet {
    fn extend<I: IntoIterator<Item = R>>(&mut self, runs: I) {
        for run in runs {
            self.insert_run(run.into());
        }
    }
}

impl<R: Into<DotRun>> FromIterator<R> for DotSet {
    fn from_iter<I: IntoIterator<Item = R>>(runs: I) -> Self {
        let mut builder = DotSetBuilder::default();
        runs.into_iter().for_each(|run| builder.push(run.into()));
        builder.finish()
    }
}

// Equal sets may be cut into different chunks, so these go by the runs.
impl PartialEq for DotSet {
    fn eq(&self, other: &Self) -> bool {
        self.runs.len() == other.runs.len() && self.runs().eq(other.runs())
    }
}

impl Eq for DotSet {}

impl Ord for DotSet {
    fn cmp(&self, other: &Self) -> Ordering {
        self.runs().cmp(other.runs())
    }
}

impl PartialOrd for DotSet {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl hash::Hash for DotSet {
    fn hash<H: hash::Hasher>(&self, state: &mut H) {
        self.runs.len().hash(state);
        self.runs().for_each(|run| run.hash(state));
    }
}

impl fmt::Debug for DotSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.runs().map(|run| (run.actor, run.first..=run.last))).finish()
    }
}

/// Each actor once, then each run as (gap since the run before, length - 1): small numbers.
type Packed = Vec<(Actor, Vec<(u64, u64)>)>;

impl Serialize for DotSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut packed = Packed::new();
        let mut previous = 0;
        for run in self.runs() {
            let length = run.last - run.first;
            match packed.last_mut() {
                Some((actor, runs)) if *actor == run.actor => {
                    runs.push((run.first - previous, length));
                }
                _ => packed.push((run.actor, vec![(run.first, length)])),
            }
            previous = run.last;
        }
        packed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for DotSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let overflow = || D::Error::custom("a run of dots ends beyond the last sequence number");
        let mut set = DotSetBuilder::default();
        for (actor, runs) in Packed::deserialize(deserializer)? {
            let mut last = 0_u64;
            for (gap, length) in runs {
                let first = last.checked_add(gap).ok_or_else(overflow)?;
                last = first.checked_add(length).ok_or_else(overflow)?;
                set.push(DotRun { actor, first, last });
            }
        }
        Ok(set.finish())
    }
}
