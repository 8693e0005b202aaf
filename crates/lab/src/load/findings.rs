//! What a run has found, counted by kind, so that a flood of one kind hides no other.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

/// The most findings of each kind that are kept in words. All are counted.
const EXAMPLES_MAX: usize = 10;

/// A kind of finding, the gravest first. All but the last fail the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// Safe impressions are missing, or some count twice.
    Miscount,
    /// A list or a counter was called current, and no permitted state explains it.
    WrongAndCalledCurrent,
    /// One that was not called current fits no state, however old.
    WrongAndNotCalledCurrent,
    /// An answer is older than one that its reader had before.
    BackwardRead,
    /// A reply is unreadable, or refuses what it must take.
    BadReply,
    /// A change stream does not add up.
    BadStream,
    /// The final tables, or a final list, are not what the edits give.
    WrongAtTheEnd,
    /// The edges do not come to show the same.
    EdgesDisagree,
    /// A list or a counter was not called current, and is older than the faults excuse.
    StaleAndSaidSo,
    /// A sync did not end current, though no fault was near.
    SyncNotCurrent,
    /// An edge gives no current sync, though the faults are over.
    EdgeNotCurrent,
    /// A machine's history has a gap, or a restart that no fault explains.
    BadRecord,
    /// A fault could not be injected.
    FaultSkipped,
}

/// How many findings there are of each kind, and the first few in words.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings(BTreeMap<Finding, Tally>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Tally {
    count: u64,
    examples: Vec<String>,
    /// How many of `count` and of `examples` [`Findings::take_new`] has given.
    #[serde(skip)]
    taken: (u64, usize),
}

/// The findings, as a report gives them.
#[derive(Serialize)]
pub struct FindingsReport {
    wrong_answers: u64,
    backward_reads: u64,
    findings_by_kind: BTreeMap<Finding, u64>,
    findings: Vec<String>,
}

impl Findings {
    /// Counts one, and prints it if it is among the first of its kind.
    pub fn note(&mut self, kind: Finding, what: impl fmt::Display) {
        let tally = self.0.entry(kind).or_default();
        tally.count += 1;
        if tally.examples.len() < EXAMPLES_MAX {
            let example = format!("{kind}: {what}");
            eprintln!("{example}");
            tally.examples.push(example);
        }
    }

    pub fn add(&mut self, other: &Self) {
        for (&kind, more) in &other.0 {
            let tally = self.0.entry(kind).or_default();
            tally.count += more.count;
            tally.examples.extend(more.examples.iter().cloned());
            tally.examples.truncate(EXAMPLES_MAX);
        }
    }

    /// Those that have been noted since the last call.
    pub fn take_new(&mut self) -> Self {
        let new = self.0.iter_mut().filter_map(|(&kind, all)| {
            let (count, shown) = std::mem::replace(&mut all.taken, (all.count, all.examples.len()));
            let (count, examples) = (all.count - count, all.examples[shown..].to_vec());
            (count > 0).then_some((kind, Tally { count, examples, ..Tally::default() }))
        });
        Self(new.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, kind: Finding) -> bool {
        self.0.contains_key(&kind)
    }

    pub fn fail_the_run(&self) -> bool {
        self.0.keys().any(|&kind| kind != Finding::FaultSkipped)
    }

    /// Backward reads are counted apart, and to be told "not current" is no wrong answer.
    pub fn wrong_answers(&self) -> u64 {
        use Finding::*;
        self.count(|kind| {
            !matches!(kind, BackwardRead | SyncNotCurrent | EdgeNotCurrent | FaultSkipped)
        })
    }

    pub fn backward_reads(&self) -> u64 {
        self.count(|kind| kind == Finding::BackwardRead)
    }

    pub fn examples(&self) -> Vec<String> {
        self.0.values().flat_map(|tally| tally.examples.clone()).collect()
    }

    pub fn report(&self) -> FindingsReport {
        FindingsReport {
            wrong_answers: self.wrong_answers(),
            backward_reads: self.backward_reads(),
            findings_by_kind: self.0.iter().map(|(&kind, tally)| (kind, tally.count)).collect(),
            findings: self.examples(),
        }
    }

    fn count(&self, counts: impl Fn(Finding) -> bool) -> u64 {
        self.0.iter().filter(|(kind, _)| counts(**kind)).map(|(_, tally)| tally.count).sum()
    }
}

impl FindingsReport {
    /// The figures of a report's line on answers.
    pub fn answers(&self) -> String {
        format!("{} wrong, {} backward", self.wrong_answers, self.backward_reads)
    }
}

/// The examples, and then how many there are of each kind.
impl fmt::Display for FindingsReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.findings.iter().try_for_each(|finding| writeln!(f, "\n{finding}"))?;
        if !self.findings.is_empty() {
            writeln!(f)?;
        }
        self.findings_by_kind
            .iter()
            .try_for_each(|(kind, count)| writeln!(f, "{count:>10}  {kind}"))
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Miscount => "miscount",
            Self::WrongAndCalledCurrent => "wrong, and called current",
            Self::WrongAndNotCalledCurrent => "wrong, and not called current",
            Self::BackwardRead => "backward read",
            Self::BadReply => "bad reply",
            Self::BadStream => "bad stream",
            Self::WrongAtTheEnd => "wrong at the end",
            Self::EdgesDisagree => "edges disagree",
            Self::StaleAndSaidSo => "stale, and said so",
            Self::SyncNotCurrent => "sync not current",
            Self::EdgeNotCurrent => "edge not current",
            Self::BadRecord => "bad record",
            Self::FaultSkipped => "fault skipped",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_one_kind_hides_no_other_though_it_is_gathered_in_parts() {
        let (mut machine, mut all) = (Findings::default(), Findings::default());
        for number in 0..100 {
            machine.note(Finding::StaleAndSaidSo, number);
            if number % 7 == 0 {
                all.add(&machine.take_new());
            }
        }
        machine.note(Finding::WrongAndCalledCurrent, "the last");
        all.add(&machine.take_new());
        assert!(machine.take_new().is_empty());

        let report = all.report();
        let counts = [(Finding::WrongAndCalledCurrent, 1), (Finding::StaleAndSaidSo, 100)];
        assert_eq!((report.wrong_answers, report.findings_by_kind), (101, counts.into()));
        assert_eq!(report.findings[0], "wrong, and called current: the last");
        assert_eq!(report.findings[1..], machine.examples()[1..]);
        assert_eq!(report.findings.len(), 1 + EXAMPLES_MAX);
    }
}
