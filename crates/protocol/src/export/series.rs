//! The numbers of a destination's commits, by which it can tell whether it has lost one.
//!
//! A count would not do: after a failover, the next commit would take a lost one's number. So each
//! exporter numbers its commits in a series of its own, which starts at a random place, and the
//! destination stores how far each series has come. Numbers still only rise, as earlier releases expect.

/// Two series share numbers by a chance of one in this many. It leaves room for 2^35 commits.
const STEP: u64 = 1 << 28;

/// The numbers from `first` to `last`, `step` apart. A destination that stores a series has every commit
/// that ever had one of its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Series {
    /// Its lowest number.
    pub first: u64,
    /// Its highest.
    pub last: u64,
    /// Never 0.
    pub step: u64,
}

impl Series {
    /// A new series, of the one commit that follows the destination's `latest`.
    pub fn after(latest: u64, entropy: u64) -> Self {
        let first = latest + 1 + entropy % STEP;
        Self { first, last: first, step: STEP }
    }

    /// With the commit that follows the destination's `latest`. Only the exporter that began the series
    /// may extend it, and only if it knows the outcome of each of its commits, and none is lost.
    #[must_use]
    pub fn extended(self, latest: u64) -> Self {
        let steps = latest.saturating_sub(self.last) / self.step + 1;
        Self { last: self.last + steps * self.step, ..self }
    }

    /// The commits after `recorded`, up to `latest`. An earlier release made them, and only counted them.
    pub fn counted(recorded: u64, latest: u64) -> Option<Self> {
        (recorded < latest).then_some(Self { first: recorded + 1, last: latest, step: 1 })
    }

    /// Whether `commit` is one of its numbers.
    pub fn has(&self, commit: u64) -> bool {
        (self.first..=self.last).contains(&commit)
            && (commit - self.first).is_multiple_of(self.step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exporters_that_take_turns_give_rising_numbers_and_never_each_others() {
        let one = Series::after(7, 1000);
        let mut both = [one, Series::after(one.last, 5)];
        for _ in 0..10 {
            let [mine, other] = both;
            let extended = mine.extended(other.last);
            assert!(extended.last > other.last && !extended.has(other.last));
            assert!(extended.has(mine.last) && extended.has(extended.last));
            assert!(!mine.has(extended.last));
            both = [other, extended];
        }
    }
}
