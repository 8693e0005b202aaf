//! `driftwood-lab sim`: the shipped edge and device code, on a virtual clock, network and disk.
//!
//! A seed fixes everything. It draws a `Mix` of faults, plays it against phones and operators,
//! checks the invariants after every commit, then heals everything and demands agreement.

mod absences;
mod aims;
mod assurances;
mod changes;
mod copies;
mod currency;
mod days;
mod dice;
mod digest;
mod disk;
mod double_losses;
mod edges;
mod export;
mod faults;
mod ghosts;
mod healing;
mod holdings;
mod kinds;
mod mix;
mod network;
mod operators;
mod packs;
mod phones;
mod record;
mod restores;
mod rows;
mod schema;
#[cfg(test)]
mod scripts;
mod seals;
mod sides;
mod slices;
mod slowness;
mod sources;
mod spread;
mod tokens;
mod twins;
mod upgrades;
mod verdict;
mod work_queue;
mod world;

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    time::Instant,
};

use anyhow::Context;
use indicatif::{ParallelProgressIterator, ProgressBar, ProgressStyle};
use kinds::{Kind, Leg};
use mix::Mix;
use rayon::prelude::*;
use serde::Serialize;
use world::World;

/// For how many failures the history is printed, and how much of it.
const FAILURES_SHOWN: usize = 5;
const LINES_SHOWN: usize = 40;

/// Options of `driftwood-lab sim`.
#[derive(clap::Args, Debug)]
pub struct Options {
    /// How many histories to play.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The seed of the first; the others follow on.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[command(flatten)]
    kind: Kind,
    /// Play `--seeds` histories of every kind and `--pairs` of every pair of kinds, and list each failure.
    #[arg(long, conflicts_with_all = ["kind", "trace"])]
    sweep: bool,
    /// How many histories of each pair of kinds a sweep plays [default: a quarter of `--seeds`].
    #[arg(long, requires = "sweep")]
    pairs: Option<u64>,
    /// Print a hash of every message and every write to a disk. Moving code must not change it.
    #[arg(long)]
    digest: bool,
    /// Print all of a failed history, and not only its end.
    #[arg(long)]
    trace: bool,
    /// End with one line of JSON.
    #[arg(long)]
    json: bool,
}

type Counts = BTreeMap<&'static str, u64>;
type Fates = BTreeMap<&'static str, Counts>;

#[derive(Default, Serialize)]
struct Summary {
    histories: u64,
    failures: u64,
    faults: Counts,
    /// How often the code under test took each of its rare paths.
    paths: Counts,
    /// How many writes the verdicts required to have survived, and how many they excused.
    writes: Counts,
    /// The same, by what their clients were told, and by the excuse.
    fates: Fates,
    slowest_agreement_ms: u64,
    failed_seeds: Vec<u64>,
    /// The sum of the histories' digests.
    digest: u64,
    #[serde(skip)]
    stories: Vec<(String, Vec<String>)>,
}

/// Plays the histories, and fails if any of them does.
pub fn run(options: &Options) -> anyhow::Result<()> {
    if options.sweep { sweep(options) } else { play_one_kind(options) }
}

fn play_many(kind: &Kind, first_seed: u64, seeds: u64) -> anyhow::Result<Summary> {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} histories, {eta} left")?;
    let end = first_seed.checked_add(seeds).context("the seeds run past 2^64")?;
    Ok((first_seed..end)
        .into_par_iter()
        .progress_with(ProgressBar::new(seeds).with_style(style))
        .map(|seed| play(seed, kind.mix(seed)))
        .reduce(Summary::default, Summary::plus))
}

fn sweep(options: &Options) -> anyhow::Result<()> {
    let (mut all, pairs) = (Summary::default(), options.pairs.unwrap_or(options.seeds / 4));
    for Leg { flags, kind, seeds } in kinds::sweep(options.seeds, pairs) {
        let began = Instant::now();
        let summary = play_many(&kind, options.first_seed, seeds)?;
        let name = if flags.is_empty() { "(plain)" } else { flags };
        let (failures, took_s) = (summary.failures, began.elapsed().as_secs_f64());
        println!("{name:<32}{seeds:>7} histories{failures:>6} failed{took_s:>8.1} s");
        for (seed, (failure, _)) in summary.failed_seeds.iter().zip(&summary.stories) {
            let why = failure.lines().next().unwrap_or_default();
            println!("  sim {flags} --first-seed {seed} --seeds 1 --trace\n    {why:.400}");
        }
        all = all.plus(summary);
    }
    all.print_end(options)?;
    anyhow::ensure!(all.failures == 0, "each failure is listed with the command that replays it");
    Ok(())
}

fn play_one_kind(options: &Options) -> anyhow::Result<()> {
    let summary = play_many(&options.kind, options.first_seed, options.seeds)?;
    for (failure, _) in summary.stories.iter().skip(FAILURES_SHOWN) {
        println!("{}", failure.lines().next().unwrap_or_default());
    }
    for (failure, lines) in summary.stories.iter().take(FAILURES_SHOWN) {
        let skipped = if options.trace { 0 } else { lines.len().saturating_sub(LINES_SHOWN) };
        println!("{failure}\n  {}\n", lines[skipped..].join("\n  "));
    }
    for (title, counts) in
        [("Faults", &summary.faults), ("Rare paths", &summary.paths), ("Writes", &summary.writes)]
    {
        println!("{title}");
        counts.iter().for_each(|(name, count)| println!("  {name:<28}{count:>12}"));
    }
    for (told, fates) in &summary.fates {
        println!("Writes that were {told}");
        let all: u64 = fates.values().sum();
        for (fate, &count) in fates {
            println!("  {fate:<28}{count:>12}{:>8.2}%", 100.0 * count as f64 / all as f64);
        }
    }
    summary.print_end(options)?;
    match summary.failed_seeds.first() {
        Some(seed) => {
            anyhow::bail!("replay the first failure with --first-seed {seed} --seeds 1 --trace")
        }
        None => Ok(()),
    }
}

fn play(seed: u64, mix: Mix) -> Summary {
    let mut world = World::new(seed, mix.clone());
    let outcome = catch_unwind(AssertUnwindSafe(|| world.play()));
    let outcome = outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("the code panicked")));
    let mut summary = Summary { histories: 1, digest: world.digest.0, ..Summary::default() };
    match outcome {
        Ok(agreement_ms) => summary.slowest_agreement_ms = agreement_ms,
        Err(failure) => {
            let heading = format!("Seed {seed} failed: {failure:#}\n{mix:?}");
            summary.stories.push((heading, std::mem::take(&mut world.story)));
            summary.failed_seeds.push(seed);
            summary.failures = 1;
        }
    }
    for (&fate, count) in world.fates.values().flatten() {
        let is_excused = !["required", "never_stored"].contains(&fate);
        *summary.writes.entry(if is_excused { "excused" } else { fate }).or_default() += count;
    }
    Summary { faults: world.faults, paths: world.paths, fates: world.fates, ..summary }
}

fn add(counts: &mut Counts, more: Counts) {
    more.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
}

impl Summary {
    fn print_end(&self, options: &Options) -> anyhow::Result<()> {
        let Self { histories, failures, slowest_agreement_ms: slowest_ms, digest, .. } = self;
        println!(
            "{histories} histories, {failures} failed; the slowest agreed {slowest_ms} ms after healing"
        );
        if options.digest {
            println!("digest {digest:016x}");
        }
        if options.json {
            println!("{}", serde_json::to_string(self)?);
        }
        Ok(())
    }

    fn plus(mut self, other: Self) -> Self {
        self.histories += other.histories;
        self.failures += other.failures;
        self.digest = self.digest.wrapping_add(other.digest);
        add(&mut self.faults, other.faults);
        add(&mut self.paths, other.paths);
        add(&mut self.writes, other.writes);
        for (told, fates) in other.fates {
            add(self.fates.entry(told).or_default(), fates);
        }
        self.slowest_agreement_ms = self.slowest_agreement_ms.max(other.slowest_agreement_ms);
        self.failed_seeds.extend(other.failed_seeds);
        self.stories.extend(other.stories);
        self.stories.iter_mut().skip(FAILURES_SHOWN).for_each(|(_, lines)| *lines = Vec::new());
        self
    }
}
