//! What happens to messages between edges.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::{EdgeId, Millis};
use rand::RngExt;

use super::world::{Event, World};

/// The longest that a message is held up.
const STRAGGLE_MS: u64 = 10_000;

/// A direction of a link: from, to.
pub(super) type Route = (EdgeId, EdgeId);

#[derive(Default)]
pub(super) struct Network {
    /// How many partitions cut each route.
    cuts: BTreeMap<Route, u32>,
    /// Batches are lost, while gossip gets through.
    pub drops_batches: bool,
    /// Routes on which a script holds messages back.
    pub held: BTreeMap<Route, Vec<Bytes>>,
    /// When the last message on each route that was lost or late can no longer turn up.
    pub troubled_until: BTreeMap<Route, Millis>,
}

impl Network {
    pub fn cut(&mut self, routes: &[Route]) {
        routes.iter().for_each(|&route| *self.cuts.entry(route).or_default() += 1);
    }

    pub fn is_cut(&self, route: Route) -> bool {
        self.cuts.get(&route).is_some_and(|&cuts| cuts > 0)
    }

    pub fn mend(&mut self, routes: &[Route]) {
        for route in routes {
            self.cuts.entry(*route).and_modify(|cuts| *cuts = cuts.saturating_sub(1));
        }
    }
}

impl World {
    pub fn isolate(&mut self, edge: EdgeId) -> Vec<Route> {
        let routes = Vec::from_iter(self.seats().flat_map(|it| [(it, edge), (edge, it)]));
        self.network.cut(&routes);
        routes
    }

    pub fn transmit(&mut self, route: Route, message: &Bytes) {
        let is_on_time = if let Some(held) = self.network.held.get_mut(&route) {
            held.push(message.clone());
            false
        } else {
            !self.network.is_cut(route) && self.travel(|| Event::Message(route, message.clone()))
        };
        if !is_on_time {
            self.network.troubled_until.insert(route, self.now + STRAGGLE_MS);
        }
    }

    /// Schedules an arrival once, twice or not at all, as the weather has it. Says whether it is
    /// on time.
    pub fn travel(&mut self, arrival: impl Fn() -> Event) -> bool {
        let weather = self.mix.weather;
        let copies = match () {
            () if self.befalls("message_lost", weather.loss) => 0,
            () if self.befalls("message_duplicated", weather.duplication) => 2,
            () => 1,
        };
        let mut is_on_time = copies > 0;
        for _ in 0..copies {
            let straggles = self.befalls("message_delayed", weather.stragglers);
            let delay_ms =
                self.rng.random_range(1..=if straggles { STRAGGLE_MS } else { weather.delay_ms });
            self.after(delay_ms, arrival());
            is_on_time &= !straggles;
        }
        is_on_time
    }

    pub fn befalls(&mut self, fault: &'static str, chance: f64) -> bool {
        let happens = chance > 0.0 && self.rng.random_bool(chance);
        if happens {
            *self.faults.entry(fault).or_default() += 1;
        }
        happens
    }
}
