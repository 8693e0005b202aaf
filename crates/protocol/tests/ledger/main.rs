//! Every history of one small ledger: three keepers, a few updates, and a few faults.
//!
//! The shipped `Ledgers` cannot be hashed or kept small, so [`keeper`] restates its rules, function
//! for function, and [`model`] plays them. `journal/model-checking.md` lists what is left out.

mod keeper;
mod model;
mod third_copy;

use keeper::{Batch, Rule};
use model::{EXACT, JOINED, Ledger, WHOLE};
use stateright::{Checker, Model};

const fn batch(writer: usize, after: u8, last: u8) -> Batch {
    Batch { writer, after, last }
}

const ONE_BATCH: &[Batch] = &[batch(0, 0, 1)];
const IN_SEQUENCE: &[Batch] = &[batch(0, 0, 1), batch(0, 1, 2)];
/// As a phone and its restored backup cut three updates.
const OVERLAPPING: &[Batch] = &[batch(0, 0, 2), batch(0, 1, 3)];
const TWO_WRITERS: &[Batch] = &[batch(0, 0, 1), batch(1, 0, 1)];

/// `LEDGER_MORE_FAULTS=1` goes one fault deeper, which takes minutes and gigabytes.
fn holds(mut ledger: Ledger) {
    ledger.faults += std::env::var("LEDGER_MORE_FAULTS").map_or(0, |more| more.parse().unwrap());
    let title = format!("{ledger:?}");
    let checker = ledger.checker().threads(2).spawn_bfs().join();
    println!("{} states: {title}", checker.unique_state_count());
    checker.assert_properties();
}

fn breaks(property: &'static str, rule: Rule, ledger: Ledger) {
    let finish = stateright::HasDiscoveries::AnyFailures;
    let checker = Ledger { without: Some(rule), ..ledger }.checker().finish_when(finish);
    let steps = checker.spawn_bfs().join().assert_any_discovery(property).into_actions();
    println!("without {rule:?}, in {} steps: {steps:?}", steps.len());
}

#[test]
fn one_batch_outlives_three_faults() {
    holds(Ledger::new(ONE_BATCH, 3));
}

#[test]
fn one_batch_outlives_two_faults_and_late_answers() {
    holds(Ledger { delays: true, ..Ledger::new(ONE_BATCH, 2) });
}

#[test]
fn batches_that_overtake_each_other_are_counted_once() {
    holds(Ledger { delays: true, ..Ledger::new(IN_SEQUENCE, 1) });
}

#[test]
fn batches_that_overlap_are_counted_once() {
    holds(Ledger::new(OVERLAPPING, 1));
}

#[test]
fn keepers_that_folded_different_writers_recover() {
    holds(Ledger::new(TWO_WRITERS, 1));
}

fn with_pacts(batches: &'static [Batch], faults: u8) -> Ledger {
    Ledger { pacts: true, ..Ledger::new(batches, faults) }
}

#[test]
fn a_batch_that_any_pair_may_fold_outlives_two_faults() {
    holds(with_pacts(ONE_BATCH, 2));
}

#[test]
fn a_batch_that_any_pair_may_fold_outlives_late_answers() {
    holds(Ledger { delays: true, ..with_pacts(ONE_BATCH, 0) });
}

#[test]
fn pairs_that_fold_different_writers_can_merge() {
    holds(with_pacts(TWO_WRITERS, 0));
}

#[test]
fn each_rule_of_a_pact_is_needed() {
    breaks(JOINED, Rule::AwaitParting, with_pacts(ONE_BATCH, 0));
    breaks(JOINED, Rule::VoidPledges, Ledger { delays: true, ..with_pacts(ONE_BATCH, 0) });
    for rule in
        [Rule::PledgeOnlyWhole, Rule::VouchOnlyBound, Rule::InheritPact, Rule::NoEvidenceForThird]
    {
        breaks(JOINED, rule, with_pacts(ONE_BATCH, 1));
    }
}

#[test]
fn folding_needs_all_three_keepers() {
    breaks(WHOLE, Rule::FoldAtThree, Ledger::new(ONE_BATCH, 0));
}

/// Since batches count in any order, a keeper that covers its mates gets every batch that it had
/// answered for. Stale answers then only cost a folded batch its third copy for a while.
#[test]
fn an_answer_from_a_run_that_has_ended_loses_nothing() {
    for (rule, delays) in [(Rule::ForgetOldSession, false), (Rule::EchoSession, true)] {
        holds(Ledger { delays, without: Some(rule), ..Ledger::new(IN_SEQUENCE, 1) });
    }
}

fn with_receipts(ledger: Ledger) -> Ledger {
    Ledger { receipts: true, delays: true, ..ledger }
}

#[test]
fn late_receipts_lose_nothing() {
    holds(with_receipts(Ledger::new(ONE_BATCH, 2)));
    holds(with_receipts(Ledger::new(IN_SEQUENCE, 1)));
}

#[test]
fn late_receipts_lose_nothing_in_a_pact() {
    holds(with_receipts(with_pacts(ONE_BATCH, 0)));
}

/// Unlike an answer, a receipt may be for a batch that its receiver got only after a wiped sender had covered it.
#[test]
fn a_receipt_from_a_run_that_has_ended_must_not_count() {
    breaks(WHOLE, Rule::EchoSession, with_receipts(Ledger::new(ONE_BATCH, 1)));
}

#[test]
fn a_keeper_must_await_its_mates_unfolded_batches() {
    breaks(WHOLE, Rule::AwaitUnfolded, Ledger::new(ONE_BATCH, 1));
}

#[test]
fn only_a_covering_state_may_be_adopted() {
    breaks(EXACT, Rule::AdoptOnlyCovering, Ledger::new(TWO_WRITERS, 1));
}

#[test]
fn a_doubtful_answer_needs_a_second_from_the_other_mate() {
    breaks(WHOLE, Rule::AskAgainAfterDoubt, Ledger::new(ONE_BATCH, 2));
}
