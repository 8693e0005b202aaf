//! `driftwood-lab sim`: the shipped edge and device code, on a virtual clock, network and disk.
//!
//! A seed fixes everything. It draws a `Mix` of faults, plays it against phones and operators,
//! checks the invariants after every commit, then heals everything and demands agreement.

mod absences;
mod assurances;
mod changes;
mod copies;
mod disk;
mod double_losses;
mod edges;
mod faults;
mod ghosts;
mod holdings;
mod mix;
mod network;
mod operators;
mod packs;
mod phones;
mod record;
mod restores;
mod schema;
#[cfg(test)]
mod scripts;
mod seals;
mod upgrades;
mod verdict;
mod world;

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
};

use indicatif::{ParallelProgressIterator, ProgressBar, ProgressStyle};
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
    /// Inject no faults, and check instead that every sync is fresh.
    #[arg(long)]
    calm: bool,
    /// Keep keepers away for long, or for good, so that their mates fold without them.
    #[arg(long, conflicts_with = "calm")]
    absences: bool,
    /// End each history with the loss of a whole ledger, and its sealing.
    #[arg(long, conflicts_with_all = ["calm", "absences"])]
    seals: bool,
    /// Give the sealed ledger a summary of a few buckets, like that of a ledger with many writers.
    #[arg(long, requires = "seals")]
    coarse_summaries: bool,
    /// Apply new SQL files too, and update the phones' games, among all else.
    #[arg(long)]
    upgrades: bool,
    /// Have administrators grow the cluster, retire edges and replace machines, amid the faults.
    #[arg(long, conflicts_with_all = ["calm", "absences", "seals"])]
    changes: bool,
    /// End each history with the loss of every disk, and a restore from a backup.
    #[arg(long, conflicts_with_all = ["calm", "absences", "seals", "changes"])]
    restores: bool,
    /// End each history with the loss of two disks, which alone had some safe writes.
    #[arg(long, conflicts_with_all = ["calm", "absences", "seals", "changes", "restores"])]
    double_losses: bool,
    /// Give the links between edges so little bandwidth that messages queue, also after healing.
    #[arg(long, conflicts_with = "calm")]
    slow_links: bool,
    /// Keep the shipped sizes of packs, which no simulated view reaches, and cut no download.
    #[arg(long)]
    no_packs: bool,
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
    #[serde(skip)]
    stories: Vec<(String, Vec<String>)>,
}

/// Plays the histories, and fails if any of them does.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} histories, {eta} left")?;
    let summary = (options.first_seed..options.first_seed + options.seeds)
        .into_par_iter()
        .progress_with(ProgressBar::new(options.seeds).with_style(style))
        .map(|seed| play(seed, options.mix(seed)))
        .reduce(Summary::default, Summary::plus);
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
    let Summary { histories, failures, slowest_agreement_ms: slowest_ms, .. } = summary;
    println!(
        "{histories} histories, {failures} failed; the slowest agreed {slowest_ms} ms after healing"
    );
    if options.json {
        println!("{}", serde_json::to_string(&summary)?);
    }
    match summary.failed_seeds.first() {
        Some(seed) => {
            anyhow::bail!("replay the first failure with --first-seed {seed} --seeds 1 --trace")
        }
        None => Ok(()),
    }
}

impl Options {
    fn mix(&self, seed: u64) -> Mix {
        let mix = match () {
            () if self.calm => Mix::calm(seed),
            () if self.absences => Mix::with_absences(seed),
            () if self.seals => Mix::with_a_seal(seed),
            () if self.changes => Mix::with_changes(seed),
            () if self.restores => Mix::with_a_restore(seed),
            () if self.double_losses => Mix::with_double_losses(seed),
            () => Mix::draw(seed),
        };
        let mix = Mix { has_upgrades: self.upgrades, ..mix };
        let mix = if self.slow_links { mix.with_slow_links(seed) } else { mix };
        let mix = if self.coarse_summaries { mix.with_coarse_summaries(seed) } else { mix };
        if self.no_packs { mix } else { mix.with_packs(seed) }
    }
}

fn play(seed: u64, mix: Mix) -> Summary {
    let mut world = World::new(seed, mix.clone());
    let outcome = catch_unwind(AssertUnwindSafe(|| world.play()));
    let outcome = outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("the code panicked")));
    let mut summary = Summary { histories: 1, ..Summary::default() };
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
    fn plus(mut self, other: Self) -> Self {
        self.histories += other.histories;
        self.failures += other.failures;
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
