//! What an audit found, for people and as JSON.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{
    check::{Verdict, Violation, check},
    history::{Answer, Entry, Event, Failure, Replica},
};
use crate::workload::FaultKind;

#[derive(Default, Serialize)]
pub(super) struct Report {
    pub passed: bool,
    /// Of each kind of request, how many ended in each way.
    requests: BTreeMap<&'static str, BTreeMap<String, u64>>,
    /// How many replicas each kind of fault struck.
    faults: BTreeMap<String, u64>,
    /// The kinds that a cluster of this size cannot have.
    faults_skipped: Vec<FaultKind>,
    /// For each round, with the time that reading and checking took.
    agree_s: Vec<f64>,
    /// The same for the rounds that ended only after an operator had given up a destroyed edge.
    agree_with_operator_s: Vec<f64>,
    #[serde(flatten)]
    verdict: Verdict,
}

impl Report {
    pub fn new(history: &[Entry], faults_skipped: Vec<FaultKind>) -> Self {
        let verdict = check(history);
        let mut report =
            Self { passed: verdict.passed(), verdict, faults_skipped, ..Self::default() };
        let mut needed_an_operator = false;
        for Entry { at, event, during_us } in history {
            let is_phone = matches!(at, Replica::Phone(_));
            match event {
                Event::Write { answer, .. } if is_phone => report.count("phone_writes", answer),
                Event::Write { answer, .. } => report.count("edge_writes", answer),
                Event::Read { answer, .. } if is_phone => report.count("phone_reads", answer),
                Event::Read { answer, .. } => report.count("edge_reads", answer),
                Event::Sync { answer, .. } => report.count("syncs", answer),
                Event::StreamRefused { failure, .. } => {
                    report.count::<()>("streams", &Err(failure.clone()))
                }
                Event::Streamed { .. } => report.count("streams", &Ok(())),
                Event::Fault { kind, .. } if is_phone => {
                    report.count_fault(format!("phone_{kind}"))
                }
                Event::Fault { kind, .. } => report.count_fault(kind.to_string()),
                Event::Retiring => report.count_fault("retired".into()),
                Event::Copied { is_clone: true, .. } => report.count_fault("phone_cloned".into()),
                Event::StoppedWaiting { .. } => needed_an_operator = true,
                Event::Settled { .. } => {
                    let rounds = match std::mem::take(&mut needed_an_operator) {
                        true => &mut report.agree_with_operator_s,
                        false => &mut report.agree_s,
                    };
                    rounds.push((during_us.end - during_us.start) as f64 / 1e6)
                }
                _ => {}
            }
        }
        report
    }

    fn count<T>(&mut self, kind: &'static str, answer: &Answer<T>) {
        let outcome = match answer {
            Ok(_) => "ok",
            Err(Failure::Refused { code, .. }) => code,
            Err(Failure::Silent(_)) => "no_answer",
        };
        *self.requests.entry(kind).or_default().entry(outcome.into()).or_default() += 1;
    }

    fn count_fault(&mut self, kind: String) {
        *self.faults.entry(kind).or_default() += 1;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, outcomes) in &self.requests {
            writeln!(out, "{kind:<20}{}", counts(outcomes))?;
        }
        writeln!(out, "{:<20}{}", "faults", counts(&self.faults))?;
        if !self.faults_skipped.is_empty() {
            writeln!(out, "{:<20}{:?}", "not injected", self.faults_skipped)?;
        }
        writeln!(out, "{:<20}{:.1?} s", "agreed after", self.agree_s)?;
        if !self.agree_with_operator_s.is_empty() {
            writeln!(out, "{:<20}{:.1?} s", "needed an operator", self.agree_with_operator_s)?;
        }
        writeln!(out, "{:<20}{}", "excused", counts(&self.verdict.excused))?;
        writeln!(out, "\n{:<20}{:>10}{:>10}", "promise", "checked", "broken")?;
        for (promise, checked) in &self.verdict.checked {
            let broken = self.verdict.broken.get(promise).unwrap_or(&0);
            writeln!(out, "{promise:<20}{checked:>10}{broken:>10}")?;
        }
        for Violation { promise, what, story, .. } in &self.verdict.violations {
            writeln!(out, "\n{promise}: {what}")?;
            story.iter().try_for_each(|line| writeln!(out, "  {line}"))?;
        }
        Ok(())
    }
}

fn counts(counts: &BTreeMap<impl fmt::Display, u64>) -> String {
    Vec::from_iter(counts.iter().map(|(name, count)| format!("{count} {name}"))).join(", ")
}
