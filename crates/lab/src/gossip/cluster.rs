//! Edges' cores in lockstep. A step is one link's delay, so within it they all run in parallel.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::bail;
use bytes::Bytes;
use driftwood_flow::{App, Replica};
use driftwood_protocol::{
    Edge, EdgeId, Layout, MemoryStorage, Millis, Output, Request, RequestId, Start, Storage, Tuning,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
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

pub struct Cluster {
    pub now: Millis,
    pub app: Arc<App>,
    pub layout: Layout,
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
    messages: Vec<(EdgeId, Bytes)>,
    requests: Vec<Request>,
    request_count: u64,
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
        let mut cluster =
            Self { now: 0, app, layout, tuning, seats, rng: StdRng::seed_from_u64(seed) };
        cluster.heal()?;
        Ok(cluster)
    }

    /// Puts each edge on one of so many sides, at random.
    pub fn split(&mut self, sides: u16) {
        self.seats.iter_mut().for_each(|seat| seat.side = self.rng.random_range(0..sides));
    }

    pub fn kill(&mut self, share: f64) {
        let doomed = self.seats.iter_mut().filter(|_| self.rng.random_bool(share));
        doomed.for_each(|seat| seat.edge = None);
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

    /// The edge must be up. A refusal fails the next step.
    pub fn ask(&mut self, edge: EdgeId, request: Request) {
        self.seats[usize::from(edge.0)].requests.push(request);
    }

    /// Whether every edge is up, has caught up, and passes `test`.
    pub fn all(&self, test: impl Fn(&Replica) -> bool) -> bool {
        let passes = |edge: &Edge| !edge.is_catching_up() && test(edge.replica());
        self.seats.iter().all(|seat| seat.edge.as_ref().is_some_and(passes))
    }

    /// What each running edge on the side of `edge` shows.
    pub fn beside(&self, edge: EdgeId) -> impl Iterator<Item = &Replica> {
        let side = self.seats[usize::from(edge.0)].side;
        let seats = self.seats.iter().filter(move |it| it.side == side && it.starts_at <= self.now);
        seats.filter_map(|seat| seat.edge.as_ref().map(Edge::replica))
    }

    /// Those of the edges that are up.
    pub fn take_meters(&mut self) -> Vec<Meter> {
        let take =
            |seat: &mut Seat| seat.edge.as_ref().and(Some(std::mem::take(&mut seat.disk.meter)));
        self.seats.iter_mut().filter_map(take).collect()
    }

    pub fn step(&mut self) -> anyhow::Result<()> {
        let outputs: Vec<_> = self.seats.par_iter_mut().map(|seat| seat.turn(self.now)).collect();
        self.now += STEP_MS;
        for (from, outputs) in (0..).map(EdgeId).zip(outputs) {
            let (side, mut reached) = (self.seats[usize::from(from.0)].side, BTreeSet::new());
            for output in outputs {
                match output {
                    Output::Send { to, message, is_batches, .. } if self.is_up(to) => {
                        let seat = &mut self.seats[usize::from(to.0)];
                        if seat.side == side {
                            seat.receive(from, message, is_batches, reached.insert(to));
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
    fn receive(&mut self, from: EdgeId, message: Bytes, is_batches: bool, begins_packet: bool) {
        let meter = &mut self.disk.meter;
        let records = usize::from(begins_packet) + message.len() / (16 << 10);
        let payload_bytes = if is_batches { 0 } else { message.len() };
        meter.gossip_bytes += (payload_bytes + FRAME_BYTES + records * RECORD_BYTES) as u64;
        meter.packets += u64::from(begins_packet);
        self.messages.push((from, message));
    }

    fn turn(&mut self, now: Millis) -> Vec<Output> {
        let Self { disk, messages, requests, .. } = self;
        let has_events = !messages.is_empty() || !requests.is_empty();
        let is_due = |edge: &&mut Edge| has_events || edge.next_timer().max(self.starts_at) <= now;
        let Some(edge) = self.edge.as_mut().filter(is_due) else { return Vec::new() };
        let began_ns = cpu_ns();
        messages.drain(..).for_each(|(from, bytes)| edge.handle_message(now, disk, from, bytes));
        for request in requests.drain(..) {
            self.request_count += 1;
            edge.handle_request(now, disk, RequestId(self.request_count), request);
        }
        let outputs = edge.flush(now, disk);
        disk.meter.commits += u64::from(std::mem::take(&mut disk.has_written));
        disk.meter.cpu_ns += cpu_ns() - began_ns;
        outputs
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
