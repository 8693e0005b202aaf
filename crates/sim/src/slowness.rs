//! Histories in which disks are slow, edges are starved of their cores, and links are late.

use driftwood_protocol::EdgeId;
use rand::{RngExt, seq::IndexedRandom};

use super::{
    faults::Undo,
    sources::TURN_MAX_MS,
    world::{Event, World},
};

#[derive(Clone, Copy, Debug, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Slowness {
    SlowDisk,
    StarvedEdge,
    /// What some edges send to this one waits in a queue that fills. Nothing is lost.
    LateDownlink,
    /// The same, for what it sends.
    LateUplink,
}

impl World {
    /// Slows some edge down for a while. Such spells overlap.
    pub fn slow_down(&mut self) {
        let kinds = <Slowness as strum::VariantArray>::VARIANTS;
        let (edge, kind) = (self.any_edge(), kinds[self.rng.random_range(0..kinds.len())]);
        let for_ms = self.rng.random_range(4000..20_000);
        let most_ms = *[300, TURN_MAX_MS, 2500, 8000].choose(&mut self.rng).unwrap_or(&0);
        let by_ms = self.rng.random_range(most_ms / 2..=most_ms);
        let gap_ms = self.rng.random_range(2000..for_ms + 6000);
        self.after(gap_ms, Event::Slowdown);
        self.after(for_ms, Event::Undo(Undo::SpeedUp(edge)));
        let name: &str = kind.into();
        *self.faults.entry(name).or_default() += 1;
        self.tell_story(format!("FAULT {name}: edge {edge}, by {by_ms} ms, for {for_ms} ms"));
        self.speed_up(edge);
        match kind {
            Slowness::SlowDisk => self.node(edge).commit_ms = by_ms,
            Slowness::StarvedEdge => self.node(edge).turn_ms = by_ms,
            Slowness::LateDownlink | Slowness::LateUplink => {
                let share = *[0.5, 1.0].choose(&mut self.rng).unwrap_or(&1.0);
                for other in self.seats() {
                    let is_up = matches!(kind, Slowness::LateUplink);
                    let route = if is_up { (edge, other) } else { (other, edge) };
                    if self.rng.random_bool(share) {
                        self.network.delay(route);
                    }
                }
            }
        }
    }

    pub fn speed_up(&mut self, edge: EdgeId) {
        (self.node(edge).turn_ms, self.node(edge).commit_ms) = (0, 0);
        self.network.end_delays(edge);
    }
}
