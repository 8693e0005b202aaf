//! Edges' cores in lockstep. A step is one link's delay, so within it they all run in parallel.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use anyhow::bail;
use bytes::Bytes;
use driftwood_flow::{App, Replica};
use driftwood_protocol::{
    Edge, EdgeId, Layout, MemoryStorage, Millis, Output, Request, RequestId, Staleness, Start,
    Storage, Tuning,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::index};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use crate::load::cluster::APP_SQL;

/// One way, so 40 ms for a round trip.
pub const STEP_MS: Millis = 20;
/// What a link adds to each message, and what TLS adds to each record of up to 16 KB.
const FRAME_BYTES: usize = 4;
const RECORD_BYTES: usize = 22;
/// Edges start at different moments within this, so that their rounds are not in phase.
const STAGGER_MS: Millis = 1000;
/// What a turn, a packet either way, and a kilobyte sent, received or stored count as work, in
/// microseconds. A real edge paid about this, among a thousand on one machine.
const TURN_US: u64 = 250;
const PACKET_US: u64 = 90;
const KILOBYTE_US: u64 = 60;
/// As in a real edge: a turn takes messages for so long, and syncs are let in about once a second while they wait longer than the target.
const GROUP_MS: u64 = 20;
const DELAY_TARGET_MS: Millis = 100;

pub struct Cluster {
    pub now: Millis,
    pub app: Arc<App>,
    pub layout: Layout,
    /// How much work each edge can do in a second. Without a bound, a turn takes no time.
    pub work_ms_per_s: Option<u64>,
    /// How many steps a message takes beyond the first.
    pub delay_steps: usize,
    /// What each edge has put out in each of those.
    in_flight: VecDeque<Vec<Vec<Output>>>,
    tuning: Tuning,
    seats: Vec<Seat>,
    rng: StdRng,
}

#[derive(Default)]
struct Seat {
    edge: Option<Edge>,
    starts_at: Millis,
    disk: Disk,
    side: u16,
    slowness: Option<Slowness>,
    /// Each with the time at which it came. A slow edge keeps batches in the second lane.
    messages: [VecDeque<(EdgeId, Bytes, Millis)>; 2],
    admitted_at: Millis,
    /// What its last turn has put out, and when that turn ends.
    outputs: Vec<Output>,
    busy_until: Millis,
    /// Until when routine messages wait.
    dozes_until: Millis,
    /// Some other message has come.
    is_woken: bool,
    /// The work that has taken no time yet.
    owed_us: u64,
    requests: Vec<Request>,
    request_count: u64,
}

/// What holds one edge up.
#[derive(Clone, Copy)]
pub struct Slowness {
    /// How much work it can do in a second.
    pub work_ms_per_s: u64,
    /// Each turn takes up to this much longer, at random.
    pub stall_ms: Millis,
}

/// What an edge has received, stored and spent.
#[derive(Default)]
pub struct Meter {
    pub gossip_bytes: u64,
    /// What one peer released at once. Batches count too.
    pub packets: u64,
    pub disk_bytes: u64,
    pub commits: u64,
    pub cpu_ns: u64,
    pub turns: u64,
    /// Unlike the CPU time, this is the same on every machine.
    pub work_us: u64,
}

#[derive(Default)]
struct Disk {
    storage: MemoryStorage,
    has_written: bool,
    meter: Meter,
}

impl Cluster {
    pub fn start(edges: u16, tuning: Tuning, seed: u64) -> anyhow::Result<Self> {
        let (app, layout) = (Arc::new(App::from_sql(APP_SQL)?), Layout::for_edges(edges));
        let seats = (0..edges).map(|_| Seat::default()).collect();
        let rng = StdRng::seed_from_u64(seed);
        let (work_ms_per_s, delay_steps, in_flight) = Default::default();
        let mut cluster =
            Self { now: 0, app, layout, work_ms_per_s, delay_steps, in_flight, tuning, seats, rng };
        cluster.heal()?;
        Ok(cluster)
    }

    /// Puts each edge on one of so many sides, at random.
    pub fn split(&mut self, sides: u16) {
        self.seats.iter_mut().for_each(|seat| seat.side = self.rng.random_range(0..sides));
    }

    /// Slows so many edges down, which are drawn at random.
    pub fn slow_down(&mut self, count: usize, slowness: Slowness) {
        let drawn = index::sample(&mut self.rng, self.seats.len(), count.min(self.seats.len()));
        drawn.into_iter().for_each(|place| self.seats[place].slowness = Some(slowness));
    }

    pub fn kill(&mut self, share: f64) {
        let doomed = self.seats.iter_mut().filter(|_| self.rng.random_bool(share));
        doomed.for_each(|seat| (seat.edge, seat.outputs) = (None, Vec::new()));
    }

    /// Ends any split, and starts the edges that are down.
    pub fn heal(&mut self) -> anyhow::Result<()> {
        self.split(1);
        for (id, seat) in (0..).zip(&mut self.seats).filter(|(_, seat)| seat.edge.is_none()) {
            let start =
                Start { vouched: !seat.disk.storage.0.is_empty(), entropy: self.rng.random() };
            seat.starts_at = self.now + self.rng.random_range(0..STAGGER_MS);
            let (app, layout, disk) = (self.app.clone(), self.layout.clone(), &mut seat.disk);
            let mut edge =
                Edge::open_tuned(app, layout, EdgeId(id), start, self.tuning, disk, self.now)?;
            if self.now == 0 || edge.is_unfounded() {
                edge.found(self.now, disk);
            }
            seat.edge = Some(edge);
        }
        Ok(())
    }

    pub fn is_up(&self, edge: EdgeId) -> bool {
        let seat = &self.seats[usize::from(edge.0)];
        seat.edge.is_some() && seat.starts_at <= self.now
    }

    /// Whether the edge is up, and lets a sync in.
    pub fn admits(&mut self, edge: EdgeId) -> bool {
        let (is_up, now) = (self.is_up(edge), self.now);
        let seat = &mut self.seats[usize::from(edge.0)];
        let is_late = seat.messages[1].front().is_some_and(|it| it.2 + DELAY_TARGET_MS < now);
        let admits = is_up && (!is_late || seat.admitted_at + 1000 <= now);
        seat.admitted_at = if admits { now } else { seat.admitted_at };
        admits
    }

    /// For each running edge that is not slow, why it is not current.
    pub fn staleness(&self) -> impl Iterator<Item = Option<Staleness>> {
        let seats = self.seats.iter().filter(|seat| seat.slowness.is_none());
        seats.filter_map(|seat| Some(seat.edge.as_ref()?.staleness(self.now)))
    }

    /// What a running edge sends to devices.
    pub fn lists_of(&self, edge: EdgeId) -> Option<&Replica> {
        self.seats[usize::from(edge.0)].edge.as_ref().map(Edge::replica_for_devices)
    }

    /// An edge, slow or not, that is current though its lists fail `test`.
    pub fn current_without(&self, test: impl Fn(&Replica) -> bool) -> Option<usize> {
        let is_wrong = |edge: &Edge| !test(edge.replica_for_devices()) && edge.is_current(self.now);
        self.seats.iter().position(|seat| seat.edge.as_ref().is_some_and(is_wrong))
    }

    /// The edge must be up. A refusal fails the next step.
    pub fn ask(&mut self, edge: EdgeId, request: Request) {
        self.seats[usize::from(edge.0)].requests.push(request);
    }

    /// Whether every edge is up, has caught up, and passes `test`.
    pub fn all(&self, test: impl Fn(&Replica) -> bool) -> bool {
        let passes = |edge: &Edge| !edge.is_catching_up() && test(edge.replica());
        self.seats.iter().all(|seat| seat.edge.as_ref().is_some_and(passes))
    }

    /// What each running edge on the side of `edge` shows, unless it is slow.
    pub fn beside(&self, edge: EdgeId) -> impl Iterator<Item = &Replica> {
        let side = self.seats[usize::from(edge.0)].side;
        let seats = self
            .seats
            .iter()
            .filter(move |it| it.side == side && it.starts_at <= self.now && it.slowness.is_none());
        seats.filter_map(|seat| seat.edge.as_ref().map(Edge::replica))
    }

    /// How often each running edge has noted `event`.
    pub fn noted(&self, event: &str) -> impl Iterator<Item = u64> {
        let edges = self.seats.iter().filter_map(|seat| seat.edge.as_ref());
        edges.map(move |edge| edge.status(self.now).events.get(event).copied().unwrap_or(0))
    }

    /// Those of the edges that are up.
    pub fn take_meters(&mut self) -> Vec<Meter> {
        let take =
            |seat: &mut Seat| seat.edge.as_ref().and(Some(std::mem::take(&mut seat.disk.meter)));
        self.seats.iter_mut().filter_map(take).collect()
    }

    pub fn step(&mut self) -> anyhow::Result<()> {
        let step = |seat: &mut Seat| seat.step(self.work_ms_per_s, self.now);
        self.in_flight.push_back(self.seats.par_iter_mut().map(step).collect());
        self.now += STEP_MS;
        let has_arrived = self.in_flight.len() > self.delay_steps;
        let outputs = self.in_flight.pop_front_if(|_| has_arrived).unwrap_or_default();
        for (from, outputs) in (0..).map(EdgeId).zip(outputs) {
            let (side, mut reached) = (self.seats[usize::from(from.0)].side, BTreeSet::new());
            for output in outputs {
                match output {
                    Output::Send { to, message, is_batches, is_awaited } if self.is_up(to) => {
                        let seat = &mut self.seats[usize::from(to.0)];
                        if seat.side == side {
                            seat.is_woken |= is_awaited || !Edge::is_routine(&message);
                            seat.receive(from, message, is_batches, reached.insert(to), self.now);
                        }
                    }
                    Output::Reply { response: Err(refusal), .. } => bail!("edge {from}: {refusal}"),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

impl Seat {
    fn receive(
        &mut self,
        from: EdgeId,
        message: Bytes,
        is_batches: bool,
        begins_packet: bool,
        now: Millis,
    ) {
        let meter = &mut self.disk.meter;
        let records = usize::from(begins_packet) + message.len() / (16 << 10);
        let payload_bytes = if is_batches { 0 } else { message.len() };
        meter.gossip_bytes += (payload_bytes + FRAME_BYTES + records * RECORD_BYTES) as u64;
        meter.packets += u64::from(begins_packet);
        self.owed_us += PACKET_US * u64::from(begins_packet);
        let lane = usize::from(is_batches && self.slowness.is_some());
        self.messages[lane].push_back((from, message, now));
    }

    /// Gives what a turn has put out, once that turn has had its time.
    fn step(&mut self, work_ms_per_s: Option<u64>, now: Millis) -> Vec<Output> {
        if self.busy_until < now + STEP_MS && self.outputs.is_empty() && self.is_due(now) {
            self.turn(now);
            let work_us = std::mem::take(&mut self.owed_us);
            self.disk.meter.work_us += work_us;
            let rate = self.slowness.map(|it| it.work_ms_per_s).or(work_ms_per_s);
            let mut rng = StdRng::seed_from_u64(now ^ self.starts_at << 32);
            let stall_ms = self.slowness.map_or(0, |it| rng.random_range(0..=it.stall_ms));
            self.busy_until =
                self.busy_until.max(now) + rate.map_or(0, |it| work_us / it) + stall_ms;
        }
        match self.busy_until < now + STEP_MS {
            true => std::mem::take(&mut self.outputs),
            false => Vec::new(),
        }
    }

    fn is_due(&self, now: Millis) -> bool {
        let Some(edge) = &self.edge else { return false };
        edge.next_timer().max(self.starts_at) <= now
            || !self.requests.is_empty()
            || self.is_woken
            || self.dozes_until <= now && self.messages.iter().any(|lane| !lane.is_empty())
    }

    fn turn(&mut self, now: Millis) {
        let Self { edge: Some(edge), disk, .. } = self else { return };
        let (began_ns, stored_before, mut bytes) = (cpu_ns(), disk.meter.disk_bytes, 0);
        // The lanes take turns.
        let room_us = self.slowness.map_or(u64::MAX, |it| GROUP_MS * it.work_ms_per_s);
        let mut lane = 0;
        while KILOBYTE_US * bytes / 1000 < room_us
            && let Some((from, message, came_at)) =
                self.messages[lane].pop_front().or_else(|| self.messages[1 - lane].pop_front())
        {
            lane = 1 - lane;
            let dozed_ms = self.dozes_until.min(now).saturating_sub(came_at.max(self.busy_until));
            bytes += message.len() as u64;
            edge.note_wait(now - dozed_ms, now - dozed_ms - came_at);
            edge.handle_message(now - dozed_ms, disk, from, message);
        }
        for request in self.requests.drain(..) {
            self.request_count += 1;
            edge.handle_request(now, disk, RequestId(self.request_count), request);
        }
        self.outputs = edge.flush(now, disk);
        self.dozes_until = now + edge.doze_ms(now);
        self.is_woken = self.messages.iter().any(|lane| !lane.is_empty());
        disk.meter.commits += u64::from(std::mem::take(&mut disk.has_written));
        disk.meter.cpu_ns += cpu_ns() - began_ns;
        disk.meter.turns += 1;
        let mut peers = BTreeSet::new();
        for output in &self.outputs {
            if let Output::Send { to, message, .. } = output {
                peers.insert(to);
                bytes += message.len() as u64;
            }
        }
        bytes += disk.meter.disk_bytes - stored_before;
        self.owed_us += TURN_US + PACKET_US * peers.len() as u64 + KILOBYTE_US * bytes / 1000;
    }
}

fn cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    (time.tv_sec * 1_000_000_000 + time.tv_nsec).cast_unsigned()
}

impl Storage for Disk {
    fn get(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.storage.get(key)
    }

    fn scan(&mut self, prefix: &[u8], visit: &mut dyn FnMut(&[u8], &[u8])) {
        self.storage.scan(prefix, visit);
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.has_written = true;
        self.meter.disk_bytes += (key.len() + value.len()) as u64;
        self.storage.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.has_written = true;
        self.storage.delete(key);
    }

    fn delete_prefix(&mut self, prefix: &[u8]) {
        self.has_written = true;
        self.storage.delete_prefix(prefix);
    }

    fn report_damage(&mut self, what: &'static str) {
        panic!("the stored {what} cannot be read, though no disk here is ever damaged");
    }
}
