//! Real edges, on a perfect network and a clock that the caller moves.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use driftwood_flow::App;
use driftwood_protocol::{
    Caller, Edge, EdgeId, Layout, MemoryStorage, Millis, OpenError, Output, Refusal, RelayKeys,
    Request, RequestId, Response, Start, Tuning, download::PackId,
};

use crate::library::{self, APP};

const TICK_MS: Millis = 500;
/// Messages cross this often in a tick, so that a conversation without end cannot stop the clock.
const HOPS_PER_TICK: usize = 6;

pub struct Cluster {
    size: u16,
    /// For the edges that start from now on.
    pub tuning: Tuning,
    pub app: Arc<App>,
    /// The edge whose messages, both ways, are lost.
    pub cut_off: Option<u16>,
    now_ms: Millis,
    starts: u128,
    /// Those that are running.
    pub edges: BTreeMap<u16, (Edge, MemoryStorage)>,
    /// Every message that was sent: from, to, and the bytes.
    pub traffic: Vec<(u16, u16, Bytes)>,
    /// Every pack that an edge has made.
    pub packs: BTreeMap<PackId, Bytes>,
    reply: Option<Result<Response, Refusal>>,
}

pub fn caller(role: &str) -> Caller {
    Caller::new(&format!("{role}-1"), role)
}

impl Cluster {
    /// A cluster with `size` seats, and no edge running.
    pub fn new(size: u16) -> Self {
        let (edges, traffic, packs) = Default::default();
        // So small that a short story has long messages, checkpoints and a tree with levels.
        let tuning = Tuning {
            fan_out: 2,
            piece_bytes: 600,
            page_bytes: 600,
            log_bytes: 400,
            ..Tuning::default()
        };
        Self {
            size,
            tuning,
            app: APP.clone(),
            cut_off: None,
            now_ms: 0,
            starts: 0,
            edges,
            traffic,
            packs,
            reply: None,
        }
    }

    /// A cluster with an edge running on each of `disks`.
    pub fn resume(disks: &[MemoryStorage]) -> Self {
        let mut cluster = Self::new(disks.len() as u16);
        (0..).zip(disks).for_each(|(seat, disk)| cluster.start(seat, disk.clone()).unwrap());
        cluster
    }

    /// Starts an edge, in place of any in that seat. Only an empty disk is in doubt.
    pub fn start(&mut self, seat: u16, mut disk: MemoryStorage) -> Result<(), OpenError> {
        self.starts += 1;
        let entropy = self.starts * 0x9e37_79b9_7f4a_7c15_f39c_c061;
        let start = Start { vouched: !disk.0.is_empty(), entropy };
        let (app, layout, id) = (self.app.clone(), Layout::for_edges(self.size), EdgeId(seat));
        let mut edge =
            Edge::open_tuned(app, layout, id, start, self.tuning, &mut disk, self.now_ms)?;
        edge.set_relay_keys(&RelayKeys::new(["the cluster's secret"]));
        // The frozen transcripts name the edits of edges that kept their names at each start.
        edge.set_process(0);
        if self.size == 1 {
            edge.found(self.now_ms, &mut disk);
        }
        self.edges.insert(seat, (edge, disk));
        Ok(())
    }

    pub fn disks(&self) -> Vec<MemoryStorage> {
        self.edges.values().map(|(_, disk)| disk.clone()).collect()
    }

    pub fn run(&mut self, duration_ms: Millis) {
        for _ in 0..duration_ms / TICK_MS {
            self.now_ms += TICK_MS;
            self.exchange();
        }
    }

    pub fn deliver(&mut self, from: u16, to: u16, message: Bytes) {
        let is_lost = self.cut_off.is_some_and(|seat| seat == from || seat == to);
        if !is_lost && let Some((edge, disk)) = self.edges.get_mut(&to) {
            edge.handle_message(self.now_ms, disk, EdgeId(from), message);
        }
    }

    /// Flushes every edge and delivers what it sends, until all are quiet.
    pub fn exchange(&mut self) {
        self.exchange_until(|_| false);
    }

    /// Runs until `is_reached` holds after a flush. What that flush sent is still delivered.
    pub fn run_until(&mut self, is_reached: impl Fn(&Self) -> bool) {
        while !self.exchange_until(&is_reached) {
            self.now_ms += TICK_MS;
        }
    }

    fn exchange_until(&mut self, is_reached: impl Fn(&Self) -> bool) -> bool {
        for _ in 0..HOPS_PER_TICK {
            let first = self.traffic.len();
            for (&seat, (edge, disk)) in &mut self.edges {
                for output in edge.flush(self.now_ms, disk) {
                    match output {
                        Output::Send { to, message, .. } => {
                            self.traffic.push((seat, to.0, message))
                        }
                        Output::Reply { response, .. } => self.reply = Some(response),
                        Output::Pack { id, bytes } => _ = self.packs.insert(id, bytes),
                        Output::Changed(_) => {}
                    }
                }
            }
            let is_reached = is_reached(self);
            for at in first..self.traffic.len() {
                let (from, to, message) = self.traffic[at].clone();
                self.deliver(from, to, message);
            }
            if is_reached || first == self.traffic.len() {
                return is_reached;
            }
        }
        false
    }

    pub fn ask(&mut self, seat: u16, request: Request) -> Result<Response, Refusal> {
        let (edge, disk) = self.edges.get_mut(&seat).unwrap();
        edge.handle_request(self.now_ms, disk, RequestId(0), request);
        self.exchange();
        let deadline = self.now_ms + 1500;
        while self.reply.is_none() && self.now_ms < deadline {
            self.run(TICK_MS);
        }
        self.reply.take().expect("every request is answered within 1.5 s")
    }

    /// Reads everything at one edge, and gives the digests.
    pub fn read(&self, seat: u16) -> Vec<u64> {
        // A disk holds its application, so a damaged one may have another.
        let replica = self.edges[&seat].0.replica();
        let rows = replica.app().relations().map(|(id, _)| replica.read(id));
        rows.inspect(library::read).map(|rows| rows.digest()).collect()
    }
}
