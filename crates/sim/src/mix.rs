//! What kind of history a seed plays. Each has its own few faults, turned up high: a history with
//! a little of everything seldom gets deep into any one path.

use driftwood_protocol::{Tuning, download::PackSizes};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use strum::VariantArray;

use super::{faults::Fault, network::Capacity};

#[derive(Clone, Debug)]
pub(super) struct Mix {
    pub edges: u16,
    pub phones: usize,
    pub duration_ms: u64,
    /// Most edges are in one zone, so that some keep no ledger.
    pub has_guests: bool,
    pub action_gap_ms: u64,
    pub fault_gap_ms: u64,
    /// A fault is drawn evenly from these.
    pub faults: Vec<Fault>,
    /// How many of a ledger's disks may be old or empty at once.
    pub bad_disks: usize,
    pub weather: Weather,
    /// Of the links between edges, if it has a limit. Healing does not lift it.
    pub capacity: Option<Capacity>,
    /// The share of syncs that go to a random edge.
    pub roaming: f64,
    pub download_piece_bytes: u32,
    /// The share of requests for a part at which the cache misbehaves.
    pub cache_faults: f64,
    pub tuning: Tuning,
    /// Nothing fails and the sizes are the shipped ones, so the promises about time hold.
    pub is_calm: bool,
    /// New SQL files are applied, and games updated.
    pub has_upgrades: bool,
    /// The tallies are exported, by two exporters that come and go.
    pub has_export: bool,
    /// How long a day lasts, if the application has days.
    pub day_ms: Option<u64>,
    /// Phones hold slices too, and their claims change.
    pub has_slices: bool,
    /// The SQL file has policies, and phones' roles and claims keep changing.
    pub has_tokens: bool,
    /// Games are shipped before any edge has their file, even without tokens.
    pub has_early_games: bool,
    /// Each stamp is committed with the reader's token.
    pub has_order: bool,
    /// An edge that loses its disk keeps the rules that are beside its witness.
    pub keeps_rules: bool,
    /// Disks are slow, edges starved and links late.
    pub has_slow_edges: bool,
    /// Keepers are away for long, and in the end one is gone for good.
    pub has_absences: bool,
    /// In the end a ledger loses all its disks, and is sealed.
    pub has_a_seal: bool,
    /// The mean time between changes of the layout, if there are any.
    pub change_gap_ms: Option<u64>,
    /// In the end every disk is lost, and the cluster is restored.
    pub has_a_restore: bool,
    /// In the end pairs of edges lose their disks, with what only they had.
    pub has_double_losses: bool,
    /// Now and then some write that is on so many disks loses them all.
    pub aimed_disks: Option<usize>,
    /// The setting `replace-after`. If it is given, edges fall silent for longer than that.
    pub replace_after_s: Option<u32>,
}

/// What the network does to each message. Shares run from 0 to 1.
#[derive(Clone, Copy, Debug)]
pub(super) struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The usual delay is up to this, which also reorders.
    pub delay_ms: u64,
    /// The share that is held for up to ten seconds.
    pub stragglers: f64,
    /// The share of replies to phones, and of parts of packs, at which the link drops.
    pub cuts: f64,
}

impl Weather {
    pub const CALM: Self =
        Self { loss: 0.0, duplication: 0.0, delay_ms: 20, stragglers: 0.0, cuts: 0.0 };
}

impl Mix {
    /// With three to eight midnights. It draws nothing, so a seed keeps its faults.
    pub fn with_days(self, seed: u64) -> Self {
        Self { day_ms: Some(self.duration_ms / (3 + seed / 2 % 6) + 1), ..self }
    }

    /// No faults, and no clients but those that a script moves.
    pub fn quiet(edges: u16) -> Self {
        Self {
            edges,
            phones: 2,
            duration_ms: 0,
            has_guests: false,
            action_gap_ms: 0,
            fault_gap_ms: 0,
            faults: Vec::new(),
            bad_disks: 1,
            weather: Weather::CALM,
            capacity: None,
            roaming: 0.0,
            download_piece_bytes: 1 << 20,
            cache_faults: 0.0,
            tuning: Tuning::default(),
            is_calm: false,
            has_upgrades: false,
            has_export: false,
            day_ms: None,
            has_slices: false,
            has_tokens: false,
            has_early_games: false,
            has_order: false,
            keeps_rules: false,
            has_slow_edges: false,
            has_absences: false,
            has_a_seal: false,
            change_gap_ms: None,
            has_a_restore: false,
            has_double_losses: false,
            aimed_disks: None,
            replace_after_s: None,
        }
    }

    pub fn is_scripted(&self) -> bool {
        self.action_gap_ms == 0
    }

    /// The cluster and the clients that `seed` draws, without its faults.
    pub fn calm(seed: u64) -> Self {
        let (weather, tuning) = (Weather::CALM, Tuning::default());
        let mix = Self { has_slow_edges: false, ..Self::draw(seed) };
        Self { faults: Vec::new(), weather, tuning, is_calm: true, ..mix }
    }

    /// Mates fold without an absent keeper at once, and mostly no phone keeps a third copy. What
    /// they fold is on two disks, so only one may be bad at a time.
    pub fn with_absences(seed: u64) -> Self {
        let mix = Self::draw(seed);
        let retained_updates = if seed.is_multiple_of(4) { 3 } else { 0 };
        Self {
            edges: mix.edges.clamp(3, 7),
            duration_ms: 2 * mix.duration_ms,
            fault_gap_ms: 2 * mix.fault_gap_ms,
            bad_disks: 1,
            tuning: Tuning { unfolded_bytes: 0, retained_updates, ..mix.tuning },
            has_absences: true,
            ..mix
        }
    }

    /// No other disk is lost and no witness cloned, so that nothing else excuses a wrong count.
    pub fn with_a_seal(seed: u64) -> Self {
        let mut mix = Self::draw(seed);
        let lossy = [Fault::WipeDisk, Fault::OldDisk, Fault::CorruptDisk, Fault::PhoneForked];
        mix.faults.retain(|fault| !lossy.contains(fault));
        Self {
            edges: if mix.edges > 4 { 9 } else { 6 },
            duration_ms: 5000,
            has_a_seal: true,
            ..mix
        }
    }

    /// With pages so small that a summary takes many, as that of a ledger with many writers does.
    pub fn with_large_summaries(self, seed: u64) -> Self {
        let page_bytes = 25 << (seed % 4);
        Self { tuning: Tuning { page_bytes, ..self.tuning }, ..self }
    }

    /// As with a seal, and no phone is copied: a copy may hold what its original has reported as lost.
    pub fn with_a_restore(seed: u64) -> Self {
        let mut mix = Self::with_a_seal(seed);
        mix.faults.retain(|fault| ![Fault::PhoneRestored, Fault::PhoneCloned].contains(fault));
        Self { has_a_seal: false, has_a_restore: true, ..mix }
    }

    /// Every ledger has a third keeper, which outlives the two.
    pub fn with_double_losses(seed: u64) -> Self {
        let mix = Self::draw(seed);
        let edges = mix.edges.clamp(3, 12);
        Self { edges, duration_ms: 4000, bad_disks: 2, has_double_losses: true, ..mix }
    }

    /// Partitions keep writes on few disks for long. In a quarter, pairs of keepers fold by themselves.
    pub fn with_aimed_losses(seed: u64, disks: usize) -> Self {
        let mut mix = Self::draw(seed);
        let partitions = [Fault::Partition, Fault::PartitionOneWay, Fault::PartitionNonTransitive];
        mix.faults.extend(partitions.repeat(1 + mix.faults.len() / 6));
        if seed.is_multiple_of(4) {
            mix.tuning.unfolded_bytes = 0;
        }
        let edges = if mix.edges < 4 { 6 } else { mix.edges.min(12) };
        let duration_ms = mix.duration_ms + 5000;
        Self { edges, duration_ms, bad_disks: 2, aimed_disks: Some(disks), ..mix }
    }

    /// With no lost disk, nothing excuses a fork's write from counting whole or not at all.
    pub fn with_forks(seed: u64) -> Self {
        let mut mix = Self::draw(seed);
        let lossy = [Fault::WipeDisk, Fault::OldDisk, Fault::CorruptDisk];
        mix.faults.retain(|fault| !lossy.contains(fault));
        let extra = [Fault::PhoneForked, Fault::Partition];
        mix.faults.extend(extra.repeat(1 + mix.faults.len() / 4));
        Self { edges: mix.edges.min(9), ..mix }
    }

    /// A small cluster that changes. In a third of them, pairs of keepers fold by themselves too.
    pub fn with_changes(seed: u64) -> Self {
        let mix = Self::draw(seed);
        let pairs = Self { has_absences: false, ..Self::with_absences(seed) };
        Self {
            edges: mix.edges.min(9),
            duration_ms: 3 * mix.duration_ms,
            change_gap_ms: Some(if seed.is_multiple_of(2) { 1000 } else { 4000 }),
            ..if seed.is_multiple_of(3) { pairs } else { mix }
        }
    }

    /// The same, in a cluster that soon replaces a silent edge, and has edges to spare. In half, pairs
    /// of keepers fold at once. What they fold is on two disks, so only one may be bad at a time.
    pub fn with_healing(mut self, seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed.rotate_left(48));
        self.replace_after_s = Some(pick(rng, &[5, 5, 8]));
        if self.edges < 5 {
            self.edges = pick(rng, &[4, 5, 6, 7, 9]);
        }
        self.edges = self.edges.min(15);
        self.duration_ms = self.duration_ms.max(rng.random_range(25_000..50_000));
        (self.fault_gap_ms, self.action_gap_ms) = (4 * self.fault_gap_ms, 2 * self.action_gap_ms);
        if rng.random_bool(0.5) && !self.has_double_losses && self.aimed_disks.is_none() {
            (self.tuning.unfolded_bytes, self.tuning.retained_updates) = (0, 0);
            self.tuning.retained_bytes = pick(rng, &[0, self.tuning.retained_bytes]);
            self.bad_disks = 1;
        }
        self
    }

    /// The same, with slices. In a third, phones often cross partitions, and can carry few edits.
    pub fn with_slices(mut self, seed: u64) -> Self {
        if seed % 3 == 1 && !self.is_calm {
            self.faults.extend(vec![Fault::Partition; 1 + self.faults.len() / 3]);
            (self.roaming, self.tuning.relay_bytes) = (1.0, 300);
        }
        Self { has_slices: true, ..self }
    }

    /// The same, with packs so small that these views fill them, a faulty cache, and links that drop.
    pub fn with_packs(mut self, seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed.rotate_left(32));
        self.tuning.packs = PackSizes {
            part_bytes: pick(rng, &[1, 20, 100, 1000]),
            least_bytes: pick(rng, &[0, 0, 60, 300]),
            checkpoint_edits: pick(rng, &[1, 3, 10]),
        };
        self.cache_faults = pick(rng, &[0.0, 0.3, 1.0]);
        self.weather.cuts = pick(rng, &[0.0, 0.05, 0.3]);
        self
    }

    /// The same, on links so slow that these small messages queue, and with pieces to match.
    pub fn with_slow_links(mut self, seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed.rotate_left(16));
        let (bytes_per_s, latency_ms) = (pick(rng, &[10_000, 30_000]), pick(rng, &[0, 100]));
        self.capacity = Some(Capacity { bytes_per_s, latency_ms });
        self.tuning.piece_bytes = 400;
        self
    }

    /// The same, with slow edges. Other faults are rarer, and most links lose nothing, since "current" is
    /// judged only where links have worked for seconds.
    pub fn with_slow_edges(mut self, seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed.rotate_left(40));
        if self.edges < 4 {
            self.edges = pick(rng, &[3, 6, 6, 9, 12]);
        }
        self.edges = self.edges.min(15);
        self.duration_ms = self.duration_ms.max(rng.random_range(30_000..45_000));
        (self.fault_gap_ms, self.action_gap_ms) = (8 * self.fault_gap_ms, 2 * self.action_gap_ms);
        if rng.random_bool(0.8) {
            (self.weather.loss, self.weather.stragglers) = (0.0, 0.0);
        }
        Self { has_slow_edges: true, ..self }
    }

    /// The same, with a tree of two or three levels. Its edges are always busy, or now and then.
    pub fn with_waves(mut self, seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed.rotate_left(24));
        self.edges = self.edges.clamp(pick(rng, &[9, 9, 10, 15]), 24);
        self.tuning.fan_out = 2;
        self.tuning.busy_totals = pick(rng, &[0, 0, 20]);
        self
    }

    pub fn draw(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let edges = match rng.random_range(0..200) {
            0 => rng.random_range(25..=60),
            1..=8 => rng.random_range(10..25),
            _ => pick(rng, &[1, 2, 3, 3, 3, 3, 4, 4, 5, 5, 6, 7, 9]),
        };
        let share = pick(rng, &[0.15, 0.3, 0.7]);
        let mut faults = Vec::new();
        for &fault in Fault::VARIANTS {
            // A cloned witness excuses some losses, so most histories must be without one.
            let share = if fault == Fault::PhoneForked { 0.05 } else { share };
            let weight = if rng.random_bool(share) { pick(rng, &[1, 1, 4]) } else { 0 };
            faults.extend(vec![fault; weight]);
        }
        let mut mix = Self {
            phones: rng.random_range(1..=5),
            duration_ms: rng.random_range(5_000..25_000),
            action_gap_ms: pick(rng, &[50, 150, 400]),
            fault_gap_ms: pick(rng, &[200, 700, 2000]),
            faults,
            bad_disks: pick(rng, &[1, 1, 2]),
            weather: Weather {
                loss: pick(rng, &[0.0, 0.0, 0.02, 0.1, 0.3]),
                duplication: pick(rng, &[0.0, 0.02, 0.2]),
                delay_ms: pick(rng, &[2, 20, 100, 400]),
                stragglers: pick(rng, &[0.0, 0.01, 0.1]),
                cuts: 0.0,
            },
            roaming: pick(rng, &[0.0, 0.2, 1.0]),
            download_piece_bytes: pick(rng, &[100, 1 << 20]),
            tuning: Tuning {
                fan_out: pick(rng, &[2, 3, 7]),
                page_bytes: pick(rng, &[400, 1 << 20]),
                log_bytes: pick(rng, &[100, 1000, 1 << 20]),
                prompt_cells: pick(rng, &[0, 512]),
                // Some histories have more edits than a phone is given to carry.
                relay_bytes: if edges % 3 == 1 { 300 } else { 1 << 20 },
                ..Tuning::default()
            },
            ..Self::quiet(edges)
        };
        mix.has_slow_edges = rng.random_bool(0.25);
        mix.keeps_rules = rng.random_bool(0.5);
        mix.tuning.lone_bytes = mix.tuning.log_bytes / 10;
        mix.tuning.piece_bytes = mix.tuning.piece_bytes.min(mix.tuning.page_bytes);
        mix
    }
}

fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there are choices")
}
