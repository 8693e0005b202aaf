//! The shipped sync loop on the virtual clock: it chooses the edges, waits and resumes by itself.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use bytes::Bytes;
use driftwood_device::sync::{
    self, Commit, Network, Platform, Retry, Stall, SyncReport, Traffic, Waits,
};
use driftwood_device::{DiskError, Error, ErrorKind};
use driftwood_protocol::{
    Remnant, Storage, SyncReply, SyncRequest,
    device::{Device, DeviceError},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::tokens::verify_earlier;

const EDGES: u16 = 5;

/// The surroundings of one sync of phone 0. Waiting runs the world.
struct Shell<'a> {
    world: RefCell<&'a mut World>,
    rng: RefCell<StdRng>,
    /// The share of bodies that are cut short.
    cuts: f64,
    traffic: Cell<Traffic>,
    waits: Cell<Waits>,
}

#[derive(Debug)]
struct Full;

impl std::fmt::Display for Full {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("the disk is full")
    }
}

impl std::error::Error for Full {}

impl DiskError for Full {
    fn full() -> Self {
        Self
    }

    fn kind(&self) -> ErrorKind {
        ErrorKind::DiskFull
    }
}

struct Link<'a, 'w> {
    shell: &'a Shell<'w>,
    edge: EdgeId,
    silence: Duration,
}

struct Reply {
    status: u16,
    body: Bytes,
    is_cut: bool,
}

impl<'a, 'w> sync::Shell for &'a Shell<'w> {
    type DiskError = Full;
    type Link = Link<'a, 'w>;

    fn now(&self) -> Duration {
        Duration::from_millis(self.world.borrow().now)
    }

    /// A phone's clock is whatever its owner likes.
    fn unix_ms(&self) -> Option<u64> {
        Some(self.rng.borrow_mut().random_range(0..3_600_000))
    }

    async fn sleep(&self, time: Duration) -> bool {
        self.world.borrow_mut().run_for(time.as_millis() as u64).unwrap();
        true
    }

    fn is_stopped(&self) -> bool {
        false
    }

    fn take_turn(&self) -> impl Sized {}

    fn token(&self) -> String {
        String::new()
    }

    async fn with_core<T>(&self, call: impl FnOnce(&mut Device) -> T) -> Result<T, Error<Full>> {
        Ok(call(&mut self.world.borrow_mut().phones[0].device))
    }

    async fn transact<T>(
        &self,
        _: Commit,
        call: impl FnOnce(&mut Device, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error<Full>> {
        let mut world = self.world.borrow_mut();
        let Phone { device, folder, .. } = &mut world.phones[0];
        let outcome = call(device, &mut folder.disk);
        if world.commit_phone(0).unwrap() { Ok(outcome?) } else { Err(Full.into()) }
    }

    fn link(&self, edge: &str, silence: Duration, _: Duration) -> Link<'a, 'w> {
        let edge = EdgeId(edge.trim_start_matches("https://edge-").parse().unwrap());
        Link { shell: self, edge, silence }
    }

    fn traffic(&self) -> Traffic {
        self.traffic.get()
    }

    fn take_waits(&self) -> Waits {
        self.waits.take()
    }
}

impl Link<'_, '_> {
    /// What the edge's shell would answer, unless it is silent.
    fn sync(&self, names: &[u8], body: Bytes) -> Result<Option<(u16, Bytes)>> {
        let mut world = self.shell.world.borrow_mut();
        let (identity, request) = (&world.phones[0].identity, SyncRequest::decode(&body)?);
        let version = request.version;
        let request = Request::Sync(identity.caller(), verify_earlier(identity.subject(), request));
        let deadline = world.now + self.silence.as_millis() as u64;
        let answer = world.call_and_wait(self.edge, request)?;
        let chunks = match answer.filter(|_| world.now <= deadline) {
            None => return Ok(None),
            Some(Ok(Response::Synced(chunks))) => chunks,
            Some(_) => return Ok(Some((503, Bytes::new()))),
        };
        let edits = world.node(self.edge).reading.dots.clone();
        driftwood_lattice::Lattice::merge(&mut world.phones[0].folder.offered, &edits);
        world.phones[0].note_reply(version, &SyncReply::decode(&chunks.concat().into())?);
        let sent = if names.is_empty() { chunks } else { Remnant::leave_out(names, chunks) };
        Ok(Some((200, sent.concat().into())))
    }

    fn pack(&self, id: &str, from: usize) -> Option<(u16, Bytes)> {
        let mut world = self.shell.world.borrow_mut();
        world.run_for(10).unwrap();
        world.note_path(if from == 0 { "packs_begun" } else { "packs_resumed" });
        let pack = world.node(self.edge).process.as_ref()?.packs.get(&id.parse().ok()?);
        Some(pack.map_or((404, Bytes::new()), |pack| (206, pack.slice(from..))))
    }
}

impl sync::Link for Link<'_, '_> {
    type Response = Reply;

    async fn send(&self, request: sync::Request) -> Result<Reply, String> {
        let number_in = |name| {
            let (_, value) = request.headers.iter().find(|(it, _)| *it == name)?;
            value.trim_matches(|it: char| !it.is_ascii_digit()).parse().ok()
        };
        let mut traffic = self.shell.traffic.get();
        traffic.bytes_up += request.body.as_ref().map_or(1, Bytes::len) as u64;
        let answer = match (request.body.clone(), request.url.split_once("/v1/packs/")) {
            (Some(mut body), _) => {
                let names = body.split_to(number_in(Remnant::HEADER).unwrap_or(0));
                self.sync(&names, body).unwrap()
            }
            (None, Some((_, id))) => self.pack(id, number_in("range").unwrap_or(0)),
            // It only tries the link.
            (None, None) => self.pack("0".repeat(32).as_str(), 0),
        };
        traffic.bytes_down += answer.as_ref().map_or(0, |(_, body)| 1 + body.len() as u64);
        self.shell.traffic.set(traffic);
        let Some((status, mut body)) = answer else {
            self.shell.waits.set(Waits { has_timed_out: true, ..Waits::default() });
            return Err("silence".into());
        };
        let rng = &mut *self.shell.rng.borrow_mut();
        let is_cut = !body.is_empty() && rng.random_bool(self.shell.cuts);
        if is_cut {
            body.truncate(rng.random_range(0..body.len()));
        }
        Ok(Reply { status, body, is_cut })
    }
}

impl sync::Response for Reply {
    fn status(&self) -> u16 {
        self.status
    }

    fn header(&self, _: &str) -> Option<&str> {
        None
    }

    async fn read_to_end(self, into: &mut Vec<u8>, _: u64) -> Result<(), String> {
        into.extend(self.body);
        if self.is_cut { Err("cut".into()) } else { Ok(()) }
    }

    fn into_body(self) -> impl sync::Body {
        self
    }
}

impl sync::Body for Reply {
    async fn read(&mut self, _: Duration) -> Result<Vec<u8>, Stall> {
        let arrived = std::mem::take(&mut self.body);
        if arrived.is_empty() { Err(Stall::Ended) } else { Ok(arrived.into()) }
    }
}

fn network(seed: u64) -> Result<Network> {
    let edges = (0..EDGES).map(|seat| format!("https://edge-{seat}")).collect();
    let platform = [Platform::Native, Platform::Browser][seed as usize % 2];
    Ok(Network::new(edges, Retry::default(), platform, seed)?)
}

impl World {
    fn run_sync_loop(&mut self, network: &Network, cuts: f64) -> Result<SyncReport> {
        let rng = RefCell::new(StdRng::seed_from_u64(self.rng.random()));
        let (traffic, waits) = Default::default();
        let shell = Shell { world: RefCell::new(self), rng, cuts, traffic, waits };
        Ok(sync::run_blocking(sync::sync(network, &&shell))?)
    }

    fn write_a_probe_on_phone(&mut self) -> Result<()> {
        let probe = self.record.next_probe();
        self.write_on_phone(0, probe)
    }
}

#[test]
fn one_call_of_the_loop_ends_safe_and_current_though_edges_fail_and_bodies_are_cut() {
    let history = |seed: u64| -> Result<crate::Counts> {
        let tuning = Mix::quiet(EDGES).with_packs(seed).tuning;
        let (mut world, network) =
            (World::new(seed, Mix { tuning, ..Mix::quiet(EDGES) }), network(seed)?);
        world.install_phones()?;
        for _ in 0..4 {
            (0..10).for_each(|_| world.operate());
            world.run_for(5000)?;
            let fault = [Fault::Kill, Fault::Pause, Fault::PowerLoss].choose(&mut world.rng);
            let edge = world.any_edge();
            world.inject(*fault.context("there are some")?, edge, 0, 4000)?;
            world.write_a_probe_on_phone()?;
            let report = world.run_sync_loop(&network, 0.25)?;
            anyhow::ensure!(report.safe && report.current, "{report:?}");
            if report.attempts > 1 {
                world.note_path("tried_again");
            }
        }
        world.heal_and_judge()?;
        Ok(world.paths)
    };
    let paths: Vec<_> =
        (0..40).into_par_iter().map(|seed| history(seed).context(seed).unwrap()).collect();
    for path in ["tried_again", "packs_begun", "packs_resumed"] {
        assert!(paths.iter().any(|paths| paths.contains_key(path)), "no history reached {path}");
    }
}

#[test]
fn the_loop_gives_up_when_its_patience_ends_and_the_next_sync_delivers() -> Result<()> {
    let (mut world, network) = (settled(EDGES)?, network(0)?);
    world.inject(Fault::TotalPowerCut, A, 0, 4 * 60_000)?;
    world.write_a_probe_on_phone()?;
    let began = world.now;
    assert!(world.run_sync_loop(&network, 0.0).is_err());
    // It begins no wait that would end after 30 s, and the longest is 5 s.
    assert!((25_000..=33_000).contains(&(world.now - began)), "{} ms", world.now - began);
    world.run_for(60_000)?;
    assert!(world.run_sync_loop(&network, 0.0)?.safe);
    world.heal_and_judge().map(drop)
}

/// The phone's ledger is on the last three of nine edges, and its write reaches a cap.
fn parted_from_its_keepers() -> Result<World> {
    let mut world = settled(9)?;
    let contract = Row::new([0.into(), true.into()]);
    let mut rows = super::slow::campaigns(0..1);
    rows.push(Write::Table(Edit::Insert { table: relation("contracts"), row: contract }));
    world.save(A, rows)?;
    world.run_for(3000)?;
    // Until it has written, it takes the ledger of each edge that it meets.
    world.sync(0, EdgeId(8))?;
    world.cut_off(&[6, 7, 8].map(EdgeId));
    world.write_on_phone(0, (relation("impressions"), 0, TallyOp::Add(10)))?;
    world.run_for(15_000)?;
    Ok(world)
}

#[test]
fn the_loop_ends_early_if_only_a_healing_could_make_it_current() -> Result<()> {
    let mut world = parted_from_its_keepers()?;
    let began = world.now;
    let report = world.run_sync_loop(&network(0)?, 0.0)?;
    assert!(report.safe && !report.current, "{report:?}");
    assert!(world.now - began < 12_000, "{} ms", world.now - began);
    Ok(())
}

#[test]
fn the_loop_goes_on_until_it_has_tried_the_one_edge_across_a_partition() -> Result<()> {
    for seed in 0..8 {
        let mut world = parted_from_its_keepers()?;
        let edges = (0..7).map(|seat| format!("https://edge-{seat}")).collect();
        let network = Network::new(edges, Retry::default(), Platform::Native, seed)?;
        let report = world.run_sync_loop(&network, 0.0)?;
        assert!(report.safe && report.current, "{report:?}");
    }
    Ok(())
}
