//! Ranges of one writer's sequence, with and without the hashes at their ends.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Mark;

/// The updates of one writer that lie above `after`, up to and including `last`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// How many of the writer's updates come before the run.
    pub after: u64,
    /// The place of its last update.
    pub last: u64,
}

impl Run {
    /// How many updates it has.
    pub fn len(self) -> u64 {
        self.last.saturating_sub(self.after)
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.last <= self.after
    }

    /// Whether it has every update of `other`.
    pub fn covers(self, other: Self) -> bool {
        other.is_empty() || self.after <= other.after && other.last <= self.last
    }

    /// The updates that both have, which may be none.
    #[must_use]
    pub fn within(self, other: Self) -> Self {
        Self { after: self.after.max(other.after), last: self.last.min(other.last) }
    }
}

/// A set of updates of one writer: runs in order, none empty and no two touching. Nearly always one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Run>")]
pub(crate) struct Runs(SmallVec<[Run; 1]>);

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Run> {
        self.0.iter().copied()
    }

    pub fn overlaps(&self, run: Run) -> bool {
        let next = self.0.get(self.0.partition_point(|it| it.last <= run.after));
        next.is_some_and(|it| !it.within(run).is_empty())
    }

    /// How many updates it has.
    pub fn len(&self) -> u64 {
        self.iter().map(Run::len).sum()
    }

    /// Whether it has the update that ends at `place`.
    pub fn contains(&self, place: u64) -> bool {
        self.overlaps(Run { after: place.saturating_sub(1), last: place })
    }

    /// How far it goes on from `place` without a break.
    pub fn end_from(&self, place: u64) -> u64 {
        let next = self.0.get(self.0.partition_point(|it| it.last <= place));
        next.filter(|it| it.after <= place).map_or(place, |it| it.last)
    }

    /// Adds `run`, and says whether that changed anything.
    pub fn insert(&mut self, run: Run) -> bool {
        let is_news = self.end_from(run.after) < run.last;
        if is_news {
            *self = self.with(&run.into());
        }
        is_news
    }

    /// Takes `run` out, and says whether that changed anything.
    pub fn remove(&mut self, run: Run) -> bool {
        let is_news = self.overlaps(run);
        if is_news {
            *self = self.without([run]);
        }
        is_news
    }

    #[must_use]
    pub fn with(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    /// The updates that both have.
    #[must_use]
    pub fn within(&self, other: &Self) -> Self {
        self.without(self.without(other.iter()).iter())
    }

    /// What is left without `others`, which must be in order.
    #[must_use]
    pub fn without(&self, others: impl IntoIterator<Item = Run>) -> Self {
        let (mut left, mut others) = (SmallVec::new(), others.into_iter().peekable());
        for Run { mut after, last } in self.iter() {
            while after < last {
                while others.next_if(|other| other.last <= after).is_some() {}
                let next = others.peek().copied().unwrap_or(Run { after: last, last });
                left.extend(
                    (after < next.after).then(|| Run { after, last: next.after.min(last) }),
                );
                after = next.last;
            }
        }
        Self(left)
    }
}

impl FromIterator<Run> for Runs {
    fn from_iter<I: IntoIterator<Item = Run>>(runs: I) -> Self {
        let mut runs =
            SmallVec::<[Run; 1]>::from_iter(runs.into_iter().filter(|run| !run.is_empty()));
        runs.sort_unstable();
        runs.dedup_by(|next: &mut Run, run| {
            let touches = next.after <= run.last;
            if touches {
                run.last = run.last.max(next.last);
            }
            touches
        });
        Self(runs)
    }
}

impl From<Run> for Runs {
    fn from(run: Run) -> Self {
        Self::from_iter([run])
    }
}

impl From<Vec<Run>> for Runs {
    fn from(runs: Vec<Run>) -> Self {
        Self::from_iter(runs)
    }
}

/// A run with the writer's hash at each end. The default is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(Option<Mark>, Mark)", into = "(Option<Mark>, Mark)")]
pub struct Span {
    /// The place before its first update, as the writer gave it.
    pub start: Mark,
    /// The place after its last. The hash is of the updates that were really counted.
    pub end: Mark,
}

impl Span {
    /// Its updates.
    pub fn run(self) -> Run {
        Run { after: self.start.seq, last: self.end.seq }
    }

    /// The union with a span that starts within this one, or at its end.
    pub(crate) fn joined(self, next: Self) -> Self {
        let follows = next.start.seq == self.end.seq;
        let end = if follows && !self.end.lacks_hash() && !next.start.lacks_hash() {
            // The next updates are hashed on top of these, whatever their writer says came before
            // them. So a fork shows in every later receipt, and not only in one that may be lost.
            self.end.then(next.end.since(next.start))
        } else if next.end.seq < self.end.seq {
            self.end
        } else {
            next.end
        };
        Self { end, ..self }
    }
}

impl From<(Option<Mark>, Mark)> for Span {
    fn from((start, end): (Option<Mark>, Mark)) -> Self {
        Self { start: start.filter(|it| it.seq <= end.seq).unwrap_or_default(), end }
    }
}

impl From<Span> for (Option<Mark>, Mark) {
    fn from(Span { start, end }: Span) -> Self {
        (Some(start).filter(|it| it.seq > 0), end)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn runs() -> impl Strategy<Value = Vec<Run>> {
        vec((0..40_u64, 0..8_u64).prop_map(|(after, len)| Run { after, last: after + len }), 0..9)
    }

    fn places(runs: impl IntoIterator<Item = Run>) -> BTreeSet<u64> {
        runs.into_iter().flat_map(|run| run.after..run.last).collect()
    }

    proptest! {
        #[test]
        fn runs_are_sets(a in runs(), b in runs()) {
            let (mine, theirs) = (Runs::from(a.clone()), Runs::from(b.clone()));
            let (a, b) = (places(a), places(b));
            for (runs, due) in [(mine.with(&theirs), &a | &b), (mine.without(theirs.iter()), &a - &b)] {
                prop_assert_eq!(places(runs.iter()), due);
                prop_assert_eq!(&runs, &Runs::from_iter(runs.iter()));
            }
        }
    }
}
