//! Each phone's life: its home, and when and how it syncs.
//!
//! Cost: nothing is kept. A phone is drawn again from the seed whenever it is needed.

use rand::RngExt;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use super::{
    Workload,
    draws::{Draws, draws, gap, other_than, skewed},
    file::{Arrival, Cohort},
};

/// A phone's number. Cohorts take consecutive numbers, in the order of the file.
pub type PhoneId = u32;

/// All that one phone will do.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedPhone {
    /// Its number.
    pub id: PhoneId,
    /// Its cohort's place in the file.
    pub cohort: usize,
    /// The edge that it normally uses.
    pub home: usize,
    /// Its syncs in the history before the last, in order.
    pub earlier: Vec<PlannedSync>,
    /// Its last sync before the load, unless it is a new install.
    pub history: Option<PlannedSync>,
    /// Its syncs during the load, in order.
    pub syncs: Vec<PlannedSync>,
}

/// One sync. [`super::Plan::batch`] gives its impressions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedSync {
    /// Whose it is.
    pub phone: PhoneId,
    /// 0 in the history, and from 1 during the load.
    pub number: u32,
    /// In the history, how many more syncs follow it there.
    pub before_last: u8,
    /// When it is due, in seconds from the start of the load; negative in the history.
    pub due_s: f64,
    /// The edge that it tries first.
    pub edge: usize,
    /// How many impressions it hands over.
    pub impressions: u32,
    /// Whether the answer to its first request is lost.
    pub lose_reply: bool,
    /// Whether the first answer with a list that reaches a light phone breaks off after its receipts.
    pub cut_reply: bool,
    /// Whether the phone first goes back to the disk that it had just before its previous sync.
    pub restored: bool,
}

impl PlannedSync {
    /// A sync beyond the plan, with no impressions and no mishap.
    pub fn empty(phone: PhoneId, number: u32, edge: usize) -> Self {
        Self {
            phone,
            number,
            before_last: 0,
            due_s: 0.0,
            edge,
            impressions: 0,
            lose_reply: false,
            cut_reply: false,
            restored: false,
        }
    }

    /// Tells its draws from those of every other sync.
    pub(super) fn name(&self) -> u64 {
        u64::from(self.phone) << 32 | u64::from(self.before_last) << 24 | u64::from(self.number)
    }
}

impl PlannedPhone {
    /// With the generator for the rest of the phone.
    pub(super) fn draw_home(workload: &Workload, id: PhoneId) -> (usize, Draws) {
        let mut draws = draws(workload.seed, "phone", id.into());
        (skewed(&mut draws, workload.edges, workload.traffic.edge_skew), draws)
    }

    pub(super) fn draw(workload: &Workload, id: PhoneId, cohort_index: usize) -> Self {
        let cohort = &workload.cohorts[cohort_index];
        let (home, ref mut draws) = Self::draw_home(workload, id);
        let fresh = draws.random_bool(cohort.fresh);
        let [low_h, high_h] = cohort.offline_h;
        let history = (!fresh).then(|| PlannedSync {
            due_s: -3600.0 * draws.random_range(low_h..=high_h),
            impressions: batch_size(draws, cohort.repeat_impressions, cohort.sigma),
            ..PlannedSync::empty(id, 0, home)
        });

        let mut syncs = Vec::new();
        let mut due_s = first_due_s(draws, cohort, workload.duration_s);
        while due_s <= workload.duration_s {
            let mean = match (syncs.is_empty(), fresh) {
                (true, true) => 0.0,
                (true, false) => cohort.impressions,
                (false, _) => cohort.repeat_impressions,
            };
            let roams = draws.random_bool(cohort.roam);
            syncs.push(PlannedSync {
                phone: id,
                number: syncs.len() as u32 + 1,
                before_last: 0,
                due_s,
                edge: if roams { other_than(draws, workload.edges, home) } else { home },
                impressions: batch_size(draws, mean, cohort.sigma),
                lose_reply: draws.random_bool(cohort.lose_reply),
                // Without a draw for the default, a workload that has no cuts keeps its plan.
                cut_reply: cohort.cut_reply > 0.0 && draws.random_bool(cohort.cut_reply),
                restored: draws.random_bool(cohort.restored) && !(fresh && syncs.is_empty()),
            });
            due_s += if cohort.every_s > 0.0 { gap(draws, cohort.every_s) } else { f64::INFINITY };
        }
        let earlier = history.map(|last| earlier_syncs(workload, cohort, last)).unwrap_or_default();
        Self { id, cohort: cohort_index, home, earlier, history, syncs }
    }

    /// Its syncs in the history, in order.
    pub fn past_syncs(&self) -> impl Iterator<Item = &PlannedSync> {
        self.earlier.iter().chain(&self.history)
    }

    /// The syncs of the history, and then those of the load.
    pub fn all_syncs(&self) -> impl Iterator<Item = &PlannedSync> {
        self.past_syncs().chain(&self.syncs)
    }
}

/// They have a generator of their own, so that `past_syncs` changes no other draw of the phone.
fn earlier_syncs(workload: &Workload, cohort: &Cohort, last: PlannedSync) -> Vec<PlannedSync> {
    let draws = &mut draws(workload.seed, "earlier syncs", last.phone.into());
    let sync = |before_last| PlannedSync {
        before_last,
        due_s: last.due_s * f64::from(before_last + 1),
        impressions: batch_size(draws, cohort.repeat_impressions, cohort.sigma),
        ..last
    };
    (1..cohort.past_syncs).rev().map(sync).collect()
}

fn first_due_s(draws: &mut Draws, cohort: &Cohort, duration_s: f64) -> f64 {
    let window_s = cohort.window_s.unwrap_or(duration_s - cohort.start_s).max(0.0);
    let even: f64 = draws.random();
    let into_window = match cohort.arrival {
        Arrival::Uniform => even,
        Arrival::Ramp => even.sqrt(),
        Arrival::Burst => -(1.0 - even * (1.0 - (-5.0_f64).exp())).ln() / 5.0,
        Arrival::Waves => (f64::from(draws.random_range(0..5)) + even / 10.0) / 5.0,
        Arrival::Steady => return cohort.start_s + gap(draws, cohort.every_s),
    };
    cohort.start_s + into_window * window_s
}

/// Log-normal with this mean, rounded.
fn batch_size(draws: &mut Draws, mean: f64, sigma: f64) -> u32 {
    let normal: f64 = draws.sample(StandardNormal);
    (mean * (sigma * normal - sigma * sigma / 2.0).exp()).round() as u32
}
