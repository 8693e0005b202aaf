//! The kinds of history, as the command line names them.

use clap::Parser;

use super::mix::Mix;

/// What `--sweep` plays `--seeds` of.
const KINDS: &[&str] = &[
    "",
    "--calm",
    "--absences",
    "--seals",
    "--changes",
    "--restores",
    "--double-losses",
    "--aimed 2",
    "--aimed 3",
    "--forks",
    "--upgrades",
    "--slow-links",
    "--slow-edges",
    "--healing",
    "--export",
    "--slices",
    "--tokens",
    "--days",
    "--order",
];

/// What `--sweep` plays `--pairs` of.
const PAIRS: &[&str] = &[
    "--calm --upgrades",
    "--absences --upgrades",
    "--seals --upgrades",
    "--changes --upgrades",
    "--restores --upgrades",
    "--double-losses --upgrades",
    "--aimed 2 --upgrades",
    "--aimed 3 --upgrades",
    "--absences --slow-links",
    "--seals --slow-links",
    "--changes --slow-links",
    "--restores --slow-links",
    "--double-losses --slow-links",
    "--aimed 2 --slow-links",
    "--aimed 3 --slow-links",
    "--forks --slow-links",
    "--upgrades --slow-links",
    "--healing --upgrades",
    "--healing --slow-links",
    "--healing --changes",
    "--healing --double-losses",
    "--healing --aimed 2",
    "--healing --forks",
    "--export --absences",
    "--export --seals",
    "--export --changes",
    "--export --restores",
    "--export --double-losses",
    "--export --aimed 2",
    "--export --forks",
    "--export --upgrades",
    "--export --slow-links",
    "--export --healing",
    "--slices --calm",
    "--slices --absences",
    "--slices --seals",
    "--slices --changes",
    "--slices --restores",
    "--slices --double-losses",
    "--slices --aimed 3",
    "--slices --forks",
    "--slices --upgrades",
    "--slices --slow-links",
    "--slices --healing",
    "--days --calm",
    "--days --export",
    "--days --absences",
    "--days --seals",
    "--days --changes",
    "--days --restores",
    "--days --double-losses",
    "--days --aimed 3",
    "--days --forks",
    "--days --upgrades",
    "--days --healing",
    "--days --slices",
    "--tokens --upgrades",
    "--tokens --seals",
    "--slow-edges --absences",
    "--slow-edges --changes",
    "--slow-edges --waves",
    "--waves",
    "--waves --changes",
];

// The options that choose what a seed plays. A doc comment would replace the command's help.
#[derive(Clone, Debug, Parser)]
#[group(id = "kind")]
#[command(group = clap::ArgGroup::new("plot"))]
pub(super) struct Kind {
    /// Inject no faults, and check instead that every sync is fresh.
    #[arg(long, group = "plot")]
    calm: bool,
    /// Keep keepers away for long, or for good, so that their mates fold without them.
    #[arg(long, group = "plot")]
    absences: bool,
    /// End each history with the loss of a whole ledger, and its sealing.
    #[arg(long, group = "plot")]
    seals: bool,
    /// Give the sealed ledger a summary of many pages, like that of a ledger with many writers.
    #[arg(long, requires = "seals")]
    large_summaries: bool,
    /// Give the tree of totals several levels, and have edges report in waves, as busy ones do.
    #[arg(long)]
    waves: bool,
    /// Apply new SQL files too, and update the phones' games, among all else.
    #[arg(long)]
    upgrades: bool,
    /// Have phones hold slices of views too, and change their claims, among all else.
    #[arg(long)]
    slices: bool,
    /// Confine writes by policies, and keep changing the phones' roles and claims.
    #[arg(long, conflicts_with_all = ["slices", "export"])]
    tokens: bool,
    /// Have administrators grow the cluster, retire edges and replace machines, amid the faults.
    #[arg(long, group = "plot")]
    changes: bool,
    /// End each history with the loss of every disk, and a restore from a backup.
    #[arg(long, group = "plot")]
    restores: bool,
    /// End each history with the loss of two disks, which alone had some safe writes.
    #[arg(long, group = "plot")]
    double_losses: bool,
    /// Now and then destroy all the disks of a write that is on only so many.
    #[arg(long, group = "plot", value_name = "DISKS", value_parser = clap::value_parser!(u8).range(2..=3))]
    aimed: Option<u8>,
    /// Clone phones with their witnesses often, and lose no disk.
    #[arg(long, group = "plot")]
    forks: bool,
    /// Give the links between edges so little bandwidth that messages queue, also after healing.
    #[arg(long, conflicts_with = "calm")]
    slow_links: bool,
    /// Have disks be slow, edges starved of their cores and links late, among rarer faults.
    #[arg(long, conflicts_with = "calm")]
    slow_edges: bool,
    /// Set `replace-after` to a few seconds, and have edges, racks and pairs of keepers silent for longer.
    #[arg(long, conflicts_with_all = ["calm", "absences", "seals", "restores"])]
    healing: bool,
    /// Commit each stamp with a read token, and check that no edge shows it without what that stands for.
    #[arg(long)]
    order: bool,
    /// Export the tallies, with two exporters that are killed and stay away.
    #[arg(long)]
    export: bool,
    /// Have days of a few seconds, tallies that close them, and wrong clocks.
    #[arg(long, conflicts_with = "tokens")]
    days: bool,
    /// Keep the shipped sizes of packs, which no simulated view reaches, and cut no download.
    #[arg(long)]
    no_packs: bool,
}

/// One part of a sweep.
pub(super) struct Leg {
    pub flags: &'static str,
    pub kind: Kind,
    pub seeds: u64,
}

/// Each kind with so many `seeds`, and then each pair of kinds with so many `pairs`.
pub(super) fn sweep(seeds: u64, pairs: u64) -> impl Iterator<Item = Leg> {
    let leg = |flags: &&'static str, seeds| {
        let words = ["sim"].into_iter().chain(flags.split_whitespace());
        let kind = Kind::try_parse_from(words).expect("these are its options");
        Leg { flags, kind, seeds }
    };
    let kinds = KINDS.iter().map(move |flags| leg(flags, seeds));
    kinds.chain(PAIRS.iter().map(move |flags| leg(flags, pairs))).filter(|leg| leg.seeds > 0)
}

impl Kind {
    pub fn mix(&self, seed: u64) -> Mix {
        let mix = match () {
            () if self.calm => Mix::calm(seed),
            () if self.absences => Mix::with_absences(seed),
            () if self.seals => Mix::with_a_seal(seed),
            () if self.changes => Mix::with_changes(seed),
            () if self.restores => Mix::with_a_restore(seed),
            () if self.double_losses => Mix::with_double_losses(seed),
            () if self.forks => Mix::with_forks(seed),
            () => match self.aimed {
                Some(disks) => Mix::with_aimed_losses(seed, disks.into()),
                None => Mix::draw(seed),
            },
        };
        let mix = Mix {
            has_upgrades: self.upgrades,
            has_tokens: self.tokens,
            has_export: self.export,
            has_order: self.order,
            ..mix
        };
        let mix = if self.waves { mix.with_waves(seed) } else { mix };
        let mix = if self.slices { mix.with_slices(seed) } else { mix };
        let mix = if self.healing { mix.with_healing(seed) } else { mix };
        let mix = if self.slow_edges { mix.with_slow_edges(seed) } else { mix };
        let mix = if self.slow_links { mix.with_slow_links(seed) } else { mix };
        let mix = if self.large_summaries { mix.with_large_summaries(seed) } else { mix };
        let mix = if self.days { mix.with_days(seed) } else { mix };
        if self.no_packs { mix } else { mix.with_packs(seed) }
    }
}
