//! Each fault really bites a cluster of real edges, and stops biting when it heals.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    panic::{AssertUnwindSafe, catch_unwind},
    path::Path,
    sync::Arc,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    thread::{self, sleep},
    time::Duration,
};

use driftwood_client::{Client, Error, Profile};
use driftwood_edge::{
    api::{Durability, Operation, ReadRequest},
    cluster::OPERATOR_ROLE,
    network::Network,
};
use driftwood_lab::{
    fault::{Conditions, Machine, Wires},
    load::cluster::{APP_SQL, Cluster, Cores, Fault, Injected, Scratch, Setup},
    workload::FaultKind::{self, *},
};
use driftwood_protocol::EdgeId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

/// Long enough for an edge to answer, or for an edit to spread, unless something holds it up.
const A_WHILE: Duration = Duration::from_millis(1500);
const PATIENCE: Duration = Duration::from_secs(120);

struct World(Cluster);

/// What a connection does when it is spoken to.
#[derive(Debug, PartialEq)]
enum Line {
    Silent,
    Ended,
}

impl World {
    fn new(edges: usize) -> Self {
        let scratch = Scratch::create(Path::new(env!("CARGO_TARGET_TMPDIR"))).unwrap();
        let program = env!("CARGO_BIN_EXE_driftwood-lab").into();
        let setup = Setup { program, ..Setup::new(edges, APP_SQL) };
        let cores = Cores::split(edges).unwrap();
        let world = Self(Cluster::start(setup, Arc::new(scratch), cores).unwrap());
        (0..edges).for_each(|edge| until(|| world.client(edge).ready().is_ok()));
        world
    }

    fn inject(&self, kind: FaultKind, edges: &[usize]) -> Injected {
        self.0.inject(&Fault::new(kind, edges.iter().copied())).unwrap()
    }

    fn inject_amount(&self, kind: FaultKind, amount: f64) -> Injected {
        self.0.inject(&Fault { amount, ..Fault::new(kind, [0]) }).unwrap()
    }

    fn heal(&self, fault: Injected) -> Vec<usize> {
        self.0.heal(fault).unwrap()
    }

    /// One whose token lasts an hour, and that tries each request once.
    fn client(&self, edge: usize) -> Client {
        let (folder, hour) = (self.0.folder(), Duration::from_secs(3600));
        let token = folder.signer().unwrap().mint("test", OPERATOR_ROLE, 0, hour);
        let profile: Profile = folder.profile(token).unwrap();
        Client::only_at(&profile, edge).unwrap().with_patience(Duration::ZERO)
    }

    fn try_insert(&self, edge: usize, id: u32) -> Result<(), Error> {
        let row = serde_json::from_value(serde_json::json!({ "id": id, "active": true })).unwrap();
        let insert = Operation::Insert { variable: "contracts".into(), row };
        self.client(edge).write(vec![insert], Durability::Saved).map(drop)
    }

    fn insert(&self, edge: usize, id: u32) {
        until(|| self.try_insert(edge, id).is_ok());
    }

    /// `None` if the edge does not answer.
    fn ids(&self, edge: usize) -> Option<Vec<u64>> {
        let request = ReadRequest { relation: "contracts".into(), ..ReadRequest::default() };
        let rows = self.client(edge).read(&request).ok()?.rows;
        rows.iter().map(|row| row["id"].as_u64()).collect()
    }

    /// Waits until the edge answers, and gives its first answer.
    fn first_ids(&self, edge: usize) -> Vec<u64> {
        let mut ids = None;
        until(|| {
            ids = self.ids(edge);
            ids.is_some()
        });
        ids.unwrap()
    }

    fn await_ids(&self, edge: usize, ids: &[u64]) {
        until(|| self.ids(edge).is_some_and(|held| held == ids));
    }

    fn connect(&self) -> std::io::Result<TcpStream> {
        TcpStream::connect(&self.0.folder().file().edges[0].client)
    }
}

#[track_caller]
fn until(holds: impl FnMut() -> bool) {
    driftwood_testkit::within(PATIENCE, "it holds", holds);
}

/// Sends what is not TLS, which a live edge answers by hanging up.
fn speak(socket: &mut TcpStream, patience: Duration) -> Line {
    socket.set_read_timeout(Some(patience)).unwrap();
    match socket.write_all(b"hello?").and_then(|()| socket.read(&mut [0])) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Line::Silent,
        _ => Line::Ended,
    }
}

#[test]
fn a_kill_closes_connections_and_a_power_loss_or_a_pause_leaves_them_silent() {
    let world = World::new(1);
    world.insert(0, 1);
    for (kind, line) in [(Kill, Line::Ended), (PowerLoss, Line::Silent), (Pause, Line::Silent)] {
        let mut socket = world.connect().unwrap();
        let fault = world.inject(kind, &[0]);
        assert_eq!(speak(&mut socket, A_WHILE), line, "{kind:?}");
        assert!(world.0.running().is_empty());
        assert_eq!(world.heal(fault).is_empty(), kind == Pause);
        assert_eq!(speak(&mut socket, PATIENCE), Line::Ended);
        assert_eq!(world.first_ids(0), [1]);
    }
}

#[test]
fn an_edge_alone_comes_back_with_what_its_old_or_wiped_disk_holds() {
    let world = World::new(1);
    world.insert(0, 1);
    let backup = Some(world.0.back_up(&[0]).unwrap());
    world.insert(0, 2);
    let found_after = |fault| {
        world.0.folder().found().unwrap();
        world.heal(fault);
    };
    found_after(world.0.inject(&Fault { backup, ..Fault::new(OldDisk, [0]) }).unwrap());
    assert_eq!(world.first_ids(0), [1]);
    found_after(world.inject(WipeDisk, &[0]));
    assert!(world.first_ids(0).is_empty());
}

#[test]
fn an_edge_with_its_witness_on_a_second_disk_answers_alone_after_losing_power_in_mid_write() {
    let world = World::new(3);
    let _mates = world.inject(Kill, &[1, 2]);
    let (saved, is_over) = (AtomicU32::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let id = saved.load(Relaxed) + 1;
                _ = world.try_insert(0, id).map(|()| saved.store(id, Relaxed));
            }
        });
        // The writer must stop even if an assertion fails.
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            for _ in 0..8 {
                let before = saved.load(Relaxed);
                until(|| saved.load(Relaxed) >= before + 3);
                let fault = world.inject(Reboot, &[0]);
                let last = u64::from(saved.load(Relaxed));
                world.heal(fault);
                until(|| world.client(0).status().is_ok());
                let request =
                    ReadRequest { relation: "contracts".into(), ..ReadRequest::default() };
                let read = world.client(0).read(&request).expect("it should not be catching up");
                assert!(read.total >= last);
            }
        }));
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn an_edge_runs_again_when_its_last_fault_heals_unless_it_was_destroyed() {
    let world = World::new(1);
    let [pause, kill, wipe] = [Pause, Kill, WipeDisk].map(|kind| world.inject(kind, &[0]));
    assert!(kill.edges().is_empty());
    world.0.folder().found().unwrap();
    assert_eq!([kill, wipe, pause].map(|fault| world.heal(fault)), [vec![], vec![], vec![0]]);
    world.insert(0, 1);

    let [destroy, wipe] = [Destroy, WipeDisk].map(|kind| world.inject(kind, &[0]));
    assert!([destroy, wipe].into_iter().all(|fault| world.heal(fault).is_empty()));
    assert!(world.0.running().is_empty());
    assert_eq!(world.0.data_path(0).read_dir().unwrap().count(), 0);
}

#[test]
fn a_full_disk_refuses_writes_and_still_serves_reads() {
    let world = World::new(1);
    world.insert(0, 1);
    let fault = world.inject(FullDisk, &[0]);
    let refusal = world.try_insert(0, 2).unwrap_err().to_string();
    assert!(refusal.contains("full"), "{refusal}");
    assert_eq!(world.first_ids(0), [1]);
    world.heal(fault);
    world.insert(0, 3);
    assert_eq!(world.first_ids(0), [1, 3]);
}

#[test]
fn skews_add_up_until_a_token_seems_to_have_expired() {
    let world = World::new(1);
    let first = world.inject_amount(ClockSkew, 3000.0);
    world.insert(0, 1);
    let _second = world.inject_amount(ClockSkew, 3000.0);
    let refusal = world.try_insert(0, 2).unwrap_err().to_string();
    assert!(refusal.contains("expired"), "{refusal}");
    world.heal(first);
    world.insert(0, 2);
}

#[test]
fn edits_stay_on_their_side_of_a_partition_until_it_heals() {
    let world = World::new(4);
    let fault = world.inject(Partition, &[0, 3]);
    world.insert(0, 1);
    world.insert(1, 2);
    world.await_ids(3, &[1]);
    world.await_ids(2, &[2]);
    sleep(A_WHILE);
    assert_eq!([0, 1, 2, 3].map(|edge| world.first_ids(edge)), [[1], [2], [2], [1]]);
    world.heal(fault);
    (0..4).for_each(|edge| world.await_ids(edge, &[1, 2]));
}

#[test]
fn an_edge_in_a_one_way_partition_is_not_heard_until_it_heals() {
    let world = World::new(2);
    let fault = world.inject(PartitionOneWay, &[0]);
    world.insert(0, 1);
    sleep(A_WHILE);
    assert!(world.first_ids(1).is_empty());
    world.heal(fault);
    world.await_ids(1, &[1]);
}

/// Edges fetch edits by asking for them, so only a bare link can show that the other way is open.
#[tokio::test]
async fn a_link_that_is_cut_one_way_still_hears_and_holds_back_even_its_close() {
    let folder = tempfile::tempdir().unwrap();
    let inside = |name| folder.path().join(name);
    let machines = ["0", "1"].map(|seat| Machine::new(&inside("data"), &inside(seat)).unwrap());
    let wires = Wires::new(folder.path().into(), EdgeId(0)).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut muted = wires.dial(EdgeId(1), &address).await.unwrap();
    let (mut other, _) = listener.accept().await.unwrap();

    machines[0].set_conditions(Conditions { one_way_partitions: 1, ..Conditions::default() });
    other.write_u8(1).await.unwrap();
    assert_eq!(muted.read_u8().await.unwrap(), 1);
    muted.write_u8(2).await.unwrap();
    drop(muted);
    assert!(timeout(A_WHILE, other.read_u8()).await.is_err());
    assert!(timeout(A_WHILE, wires.dial(EdgeId(1), &address)).await.is_err());

    machines[0].set_conditions(Conditions::default());
    let mut rest = Vec::new();
    other.read_to_end(&mut rest).await.unwrap();
    assert_eq!(rest, [2]);
}

#[test]
fn lost_and_delayed_packets_hold_up_what_an_edge_sends_and_never_damage_it() {
    let world = World::new(2);
    for (kind, amount) in [(PacketLoss, 1.0), (PacketDelay, 4000.0)] {
        let fault = world.inject_amount(kind, amount);
        let mut socket = world.connect().unwrap();
        assert_eq!(speak(&mut socket, A_WHILE), Line::Silent, "{kind:?}");
        world.heal(fault);
        assert_eq!(speak(&mut socket, PATIENCE), Line::Ended);
    }
    let _faults = [PacketLoss, PacketDuplicate, PacketDelay].map(|it| world.inject(it, &[0, 1]));
    (1..=4).for_each(|id| world.insert(id as usize % 2, id));
    (0..2).for_each(|edge| world.await_ids(edge, &[1, 2, 3, 4]));
}
