//! Random graphs of all the operators, on replicas that edit concurrently, against a naive oracle.
//!
//! `FLOW_SEEDS=FIRST..END cargo test -p driftwood-flow random_graphs` plays other histories.
//! A history that fails is shrunk and printed.

use std::{ops::Range, panic, thread};

use crate::oracle::{FIRST_LOGICAL_SEED, History, Reached, TOP_SEEDS, play, play_then_damage};

type Play = fn(&History, &Reached) -> anyhow::Result<()>;

/// Each rare case must come up at least this often.
const REACHED_AT_LEAST: u64 = 20;

#[test]
fn replicas_and_holders_of_any_graph_equal_a_naive_recomputation() {
    play_on_every_core(play, 0..2_000);
}

#[test]
fn so_do_those_over_dates_times_exact_numbers_and_uuids() {
    play_on_every_core(play, FIRST_LOGICAL_SEED..FIRST_LOGICAL_SEED + 1_000);
}

#[test]
fn so_do_those_with_tops_and_left_joins() {
    play_on_every_core(play, TOP_SEEDS.start..TOP_SEEDS.start + 2_000);
}

#[test]
fn no_damaged_state_makes_a_replica_or_a_holder_panic() {
    play_on_every_core(play_then_damage, 2_000..2_500);
}

fn play_on_every_core(play: Play, usual_seeds: Range<u64>) {
    let seeds = chosen_seeds().unwrap_or(usual_seeds.clone());
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let reached = Reached::default();
    thread::scope(|scope| {
        let shares = (0..threads).map(|first| seeds.clone().skip(first).step_by(threads));
        let workers: Vec<_> = shares.map(|it| scope.spawn(move || play_all(play, it))).collect();
        for worker in workers {
            reached.absorb(worker.join().expect("a history failed, as shown above"));
        }
    });
    println!("{reached:#?}");
    if seeds == usual_seeds {
        let rare = reached.rarer_than(REACHED_AT_LEAST);
        assert!(rare.is_empty(), "the generator no longer reaches {rare:?}");
    }
}

fn chosen_seeds() -> Option<Range<u64>> {
    let text = std::env::var("FLOW_SEEDS").ok()?;
    let range = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    Some(range.expect("FLOW_SEEDS looks like 0..1000"))
}

fn play_all(play: Play, seeds: impl Iterator<Item = u64>) -> Reached {
    let reached = Reached::default();
    let failure = |history: &History| {
        let outcome = panic::catch_unwind(panic::AssertUnwindSafe(|| play(history, &reached)));
        outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked"))).err()
    };
    for history in seeds.map(History::draw) {
        if let Some(error) = failure(&history) {
            let small = history.shrink(|history| failure(history).is_some());
            panic!("{small}{:#}", failure(&small).unwrap_or(error));
        }
    }
    reached
}
