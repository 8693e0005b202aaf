//! What happens to messages between edges.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::{EdgeId, Millis};
use rand::RngExt;

use super::{
    dice::Source,
    world::{Event, World},
};

/// The longest that a message is held up.
const STRAGGLE_MS: u64 = 10_000;
/// What a real edge queues for one link. It drops what does not fit.
const QUEUE_BYTES: u64 = 6 << 20;

/// What each direction of each link can carry.
#[derive(Clone, Copy, Debug)]
pub(super) struct Capacity {
    pub bytes_per_s: u64,
    /// One way, before the weather adds to it.
    pub latency_ms: u64,
}

/// A direction of a link: from, to.
pub(super) type Route = (EdgeId, EdgeId);

#[derive(Default)]
pub(super) struct Network {
    pub now: Millis,
    /// How many partitions cut each route, and since when any has.
    cuts: BTreeMap<Route, (u32, Millis)>,
    /// When each route was last cut, lost a message or let one straggle.
    failed_at: BTreeMap<Route, Millis>,
    delays: BTreeMap<Route, Delay>,
    /// Batches are lost, while gossip gets through.
    pub drops_batches: bool,
    /// When a message last arrived by each route.
    pub heard_at: BTreeMap<Route, Millis>,
    /// Routes that lose every message of more than so many bytes.
    pub chokes: BTreeMap<Route, usize>,
    /// Routes that lose every message which the function picks.
    pub filters: BTreeMap<Route, fn(&Bytes) -> bool>,
    /// Routes on which a script holds messages back.
    pub held: BTreeMap<Route, Vec<Bytes>>,
    /// When the last message on each route that was lost or late can no longer turn up.
    pub troubled_until: BTreeMap<Route, Millis>,
    /// When each route will have carried what it has been given, in microseconds.
    busy_until_us: BTreeMap<Route, u64>,
    /// All that each route has been given.
    pub sent_bytes: BTreeMap<Route, u64>,
}

/// A queue on a route, which fills for a while.
struct Delay {
    began_at: Millis,
    filling_since: Option<Millis>,
    /// When the last message that it has delayed arrives.
    drained_at: Millis,
    longest_ms: Millis,
}

impl Network {
    pub fn cut(&mut self, routes: &[Route]) {
        for &route in routes {
            let (cuts, since) = self.cuts.entry(route).or_default();
            *since = if *cuts == 0 { self.now } else { *since };
            *cuts += 1;
        }
    }

    pub fn is_cut(&self, route: Route) -> bool {
        self.cut_at(route).is_some()
    }

    /// Since when the route has been cut, if it is.
    pub fn cut_at(&self, route: Route) -> Option<Millis> {
        self.cuts.get(&route).filter(|it| it.0 > 0).map(|it| it.1)
    }

    /// Whether every message has got through, or will in its turn, ever `since`.
    pub fn has_worked(&self, route: Route, since: Millis) -> bool {
        !self.is_cut(route) && self.failed_at.get(&route).is_none_or(|&at| at < since)
    }

    /// From now on, messages take ever longer. They keep coming, so the route never seems dead.
    pub fn delay(&mut self, route: Route) {
        let now = self.now;
        self.delays.retain(|&other, it| {
            other != route || it.filling_since.is_some() || it.drained_at > now
        });
        let delay = Delay { began_at: now, filling_since: None, drained_at: now, longest_ms: 0 };
        self.delays.entry(route).or_insert(delay).filling_since.get_or_insert(now);
    }

    pub fn end_delays(&mut self, edge: EdgeId) {
        let routes = self.delays.iter_mut().filter(|it| it.0.0 == edge || it.0.1 == edge);
        routes.for_each(|(_, delay)| delay.filling_since = None);
    }

    /// When the earliest queue began to fill that has delayed messages on some of `routes` after `since`.
    pub fn delayed_from(&self, routes: impl Fn(Route) -> bool, since: Millis) -> Option<Millis> {
        let delays =
            self.delays.iter().filter(|&(&route, it)| routes(route) && it.drained_at > since);
        delays.map(|(_, it)| it.began_at).min()
    }

    /// The most that a queue on `route` has added to a message's way, if it has delayed any after `since`.
    pub fn longest_delay_ms(&self, route: Route, since: Millis) -> Millis {
        self.delays.get(&route).filter(|it| it.drained_at > since).map_or(0, |it| it.longest_ms)
    }

    /// What a filling queue adds to the way of a message.
    fn delay_ms(&mut self, route: Route) -> u64 {
        let Some(Delay { filling_since, drained_at, longest_ms, .. }) = self.delays.get_mut(&route)
        else {
            return 0;
        };
        if let Some(since) = *filling_since {
            *drained_at = (self.now + (self.now - since) / 2).max(*drained_at);
        }
        let delay_ms = drained_at.saturating_sub(self.now);
        *longest_ms = delay_ms.max(*longest_ms);
        delay_ms
    }

    pub fn mend(&mut self, routes: &[Route]) {
        for route in routes {
            self.cuts.entry(*route).and_modify(|(cuts, _)| *cuts = cuts.saturating_sub(1));
            self.failed_at.insert(*route, self.now);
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
        self.digest.add_numbers(&[self.now, route.0.0.into(), route.1.0.into()]);
        self.digest.add(message);
        let is_on_time = if let Some(held) = self.network.held.get_mut(&route) {
            held.push(message.clone());
            false
        } else {
            let arrival = || Event::Message(route, message.clone());
            !self.network.is_cut(route)
                && self.network.chokes.get(&route).is_none_or(|&most| message.len() <= most)
                && self.network.filters.get(&route).is_none_or(|is_lost| !is_lost(message))
                && self.queue(route, message.len()).is_some_and(|ms| {
                    let ms = ms + self.network.delay_ms(route);
                    self.drawing_from(Source::Link(route), |world| world.travel_after(ms, arrival))
                })
        };
        if !is_on_time {
            self.network.failed_at.insert(route, self.now);
            self.network.troubled_until.insert(route, self.now + STRAGGLE_MS);
        }
    }

    /// How long a message takes to cross, behind its sender's commit and all that was sent before.
    /// `None` if its queue is full.
    fn queue(&mut self, route: Route, bytes: usize) -> Option<u64> {
        *self.network.sent_bytes.entry(route).or_default() += bytes as u64;
        let leaves_at = self.now.max(self.edges.get(usize::from(route.0.0))?.commits_until);
        let Some(Capacity { bytes_per_s, latency_ms }) = self.mix.capacity else {
            return Some(leaves_at - self.now);
        };
        let time_us = |bytes: u64| bytes * 1_000_000 / bytes_per_s;
        let busy_until_us = self.network.busy_until_us.entry(route).or_default();
        let ends_us = (*busy_until_us).max(1000 * leaves_at) + time_us(bytes as u64);
        if ends_us > 1000 * leaves_at + time_us(QUEUE_BYTES) {
            return None;
        }
        *busy_until_us = ends_us;
        Some(ends_us / 1000 + latency_ms - self.now)
    }

    /// Carries a request to `edge`, or its reply.
    pub fn travel(&mut self, edge: EdgeId, arrival: impl Fn() -> Event) {
        self.drawing_from(Source::ClientLink(edge), |world| world.travel_after(0, arrival));
    }

    /// Schedules an arrival once, twice or not at all, as the weather has it. Says whether it is
    /// on time.
    fn travel_after(&mut self, least_ms: u64, arrival: impl Fn() -> Event) -> bool {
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
            self.after(least_ms + delay_ms, arrival());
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
