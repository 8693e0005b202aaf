//! A cluster of real edges, named by letters, and what a story can do to it.
//!
//! Every scene starts with campaigns 1 to 4, each with cap 10 and an active contract of the same
//! number. Partitions are between edges only: phones and operators reach every edge.

use std::{
    cell::Cell,
    path::Path,
    process::{Command, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

use driftwood_client::{
    Client, Error, Profile,
    api::{Durability, EdgeStatus, JsonRow, Operation, ReadRequest},
};
use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_lab::{
    load::cluster::{APP_SQL, Backup, Cluster, Cores, Fault, Injected, Scratch, Setup},
    workload::FaultKind,
};
use driftwood_testkit::{DRIFTWOOD, Relay, until, until_ok};
use serde_json::{Value as Json, json};

use crate::phone::Phone;

/// An edge's seat. A, B and C keep the first ledger; of six edges, the others keep the second.
pub type Edge = usize;
pub const A: Edge = 0;
pub const B: Edge = 1;
pub const C: Edge = 2;
pub const D: Edge = 3;
pub const E: Edge = 4;

pub const CAP: i64 = 10;
pub const ALL_ADS: [i64; 4] = [1, 2, 3, 4];

pub struct Scene {
    cluster: Cluster,
    scratch: Arc<Scratch>,
    /// The operator's. It lists every edge, whatever a story does to the cluster's folder.
    profile: Profile,
    partitions: Vec<Injected>,
    phones: Cell<usize>,
}

impl Scene {
    pub fn new(edges: usize) -> Self {
        let scratch = Scratch::create_anywhere(Path::new(env!("CARGO_TARGET_TMPDIR")));
        let scratch = Arc::new(scratch.unwrap());
        let program = env!("CARGO_BIN_EXE_driftwood-lab").into();
        let setup = Setup { program, ..Setup::new(edges, APP_SQL) };
        // With no core set aside for them, the edges share all.
        let cores = Cores::split_keeping(edges, Some(usize::MAX)).unwrap();
        let cluster = Cluster::start(setup, scratch.clone(), cores).unwrap();
        let profile = Profile::load(&cluster.folder().operator_profile_path()).unwrap();
        let scene = Self { cluster, scratch, profile, partitions: Vec::new(), phones: 0.into() };
        scene.await_whole_ledgers();
        scene
            .write_safely(A, ALL_ADS.map(|id| [insert_contract(id), insert_campaign(id)]).concat());
        scene.agree_on(&ALL_ADS);
        scene
    }

    /// A new phone of the first ledger, which holds `ads` and has never synced.
    pub fn phone(&self) -> Phone {
        self.device("phone", 0, &["ads"])
    }

    /// A new phone of the first ledger, which has recorded these impressions offline.
    pub fn phone_with(&self, campaign: i64, amount: i64) -> Phone {
        let mut phone = self.phone();
        phone.add(campaign, amount);
        phone
    }

    /// A path that is not on the phones' volume.
    pub fn other_volume(&self, name: &str) -> std::path::PathBuf {
        self.scratch.witness(name)
    }

    /// A new device of ledger `home`.
    pub fn device(&self, role: &str, home: u16, subscriptions: &[&str]) -> Phone {
        let name = format!("phone-{}", self.phones.replace(self.phones.get() + 1));
        let signer = self.cluster.folder().signer().unwrap();
        let token = signer.mint(&name, role, home, Duration::from_secs(3600));
        let profile = Profile { token, ..self.profile.clone() };
        Phone::new(self.scratch.disk(&name), profile, subscriptions)
    }
}

/// Faults.
impl Scene {
    /// Replaces the partition in force with one such as `"AB|C"`.
    pub fn split(&mut self, sides: &str) {
        let cut_off = |side: &str| {
            self.inject(FaultKind::Partition, &Vec::from_iter(side.bytes().map(seat_of)))
        };
        // The new cuts come first, so that nothing crosses between the two partitions.
        let partitions = sides.split('|').map(cut_off).collect();
        self.heal();
        self.partitions = partitions;
    }

    /// Splits, and waits until no edge has a link across the cut. Otherwise what an edge sends just
    /// before its disk is lost may wait in the network, and arrive at the healing.
    pub fn sever(&mut self, sides: &str) {
        self.split(sides);
        for side in sides.split('|').map(|side| Vec::from_iter(side.bytes().map(seat_of))) {
            let is_inside = |other: &u16| side.contains(&usize::from(*other));
            for &edge in &side {
                until(|| self.status(edge).linked, |linked| linked.iter().all(is_inside));
            }
        }
    }

    /// Ends the partition.
    pub fn heal(&mut self) {
        for partition in std::mem::take(&mut self.partitions) {
            self.end(partition);
        }
    }

    /// Has the phone sync at `edge`, whose reply never reaches it.
    pub fn lose_reply(&self, phone: &Phone, edge: Edge) {
        let (relay, syncs) = (Relay::losing_replies(phone.url(edge)), self.status(edge).syncs);
        let (device, url) = (phone.device.clone(), relay.url.clone());
        let sync = thread::spawn(move || device.sync_at(&url));
        until(|| self.status(edge).syncs, |&now| now > syncs);
        relay.cut();
        sync.join().unwrap().unwrap_err();
    }

    /// Starts a fault, which lasts until it is given to [`Self::end`].
    pub fn inject(&self, kind: FaultKind, edges: &[Edge]) -> Injected {
        self.cluster.inject(&Fault::new(kind, edges.iter().copied())).unwrap()
    }

    /// Ends a fault, and waits until each edge that it had stopped answers.
    pub fn end(&self, fault: Injected) {
        for edge in self.cluster.heal(fault).unwrap() {
            self.status(edge);
        }
    }

    /// Starts these edges again on empty disks. All are wiped before any starts.
    pub fn wipe(&self, edges: &[Edge]) {
        self.end(self.inject(FaultKind::WipeDisk, edges));
    }

    /// Kills these edges and starts them again, with their disks and witnesses.
    pub fn restart(&self, edges: &[Edge]) {
        self.end(self.inject(FaultKind::Kill, edges));
    }

    /// Cuts their power and starts them again, without their unsynced writes and witnesses.
    pub fn reboot(&self, edges: &[Edge]) {
        self.end(self.inject(FaultKind::PowerLoss, edges));
    }

    pub fn back_up(&self, edges: &[Edge]) -> Backup {
        self.cluster.back_up(edges).unwrap()
    }

    /// Starts these edges again on their disks in `backup`.
    pub fn restore(&self, edges: &[Edge], backup: &Backup) {
        self.end(self.inject_backup(edges, backup));
    }

    /// Stops these edges, and gives them their disks in `backup`.
    pub fn inject_backup(&self, edges: &[Edge], backup: &Backup) -> Injected {
        let old_disk = Fault::new(FaultKind::OldDisk, edges.iter().copied());
        self.cluster.inject(&Fault { backup: Some(backup.clone()), ..old_disk }).unwrap()
    }
}

/// What an operator does over HTTP.
impl Scene {
    /// A client that brings no read token, and tries each request once at this edge.
    pub fn client(&self, edge: Edge) -> Client {
        Client::only_at(&self.profile, edge).unwrap().with_patience(Duration::ZERO)
    }

    /// Writes once, and waits only until that is saved.
    #[track_caller]
    pub fn write(&self, edge: Edge, ops: impl Into<Vec<Operation>>) {
        self.patient_client(edge).write(ops.into(), Durability::Saved).unwrap();
    }

    /// Writes once, and waits until that is safe.
    #[track_caller]
    pub fn write_safely(&self, edge: Edge, ops: impl Into<Vec<Operation>>) {
        let mut client = self.patient_client(edge).insisting_on_safe();
        assert_eq!(client.write(ops.into(), Durability::Safe).unwrap().state, Durability::Safe);
    }

    fn patient_client(&self, edge: Edge) -> Client {
        self.client(edge).with_patience(Duration::from_secs(60))
    }

    /// One read, which does not ask for stale data.
    pub fn rows(&self, edge: Edge, relation: &str) -> Result<Vec<JsonRow>, Error> {
        let request = ReadRequest { relation: relation.into(), ..ReadRequest::default() };
        Ok(self.client(edge).read(&request)?.rows)
    }

    /// The campaigns that the edge lists in `ads`.
    pub fn ads(&self, edge: Edge) -> Result<Vec<i64>, Error> {
        Ok(self.rows(edge, "ads")?.iter().map(|row| row["id"].as_i64().unwrap()).collect())
    }

    /// The impressions of a campaign that the edge shows.
    pub fn count(&self, edge: Edge, campaign: i64) -> Result<i64, Error> {
        let rows = self.rows(edge, "impressions")?;
        let row = rows.iter().find(|row| row["campaign"] == campaign);
        Ok(row.map_or(0, |row| row["count"].as_i64().unwrap()))
    }

    /// Waits until the edge answers, which it does even while it catches up.
    #[track_caller]
    pub fn status(&self, edge: Edge) -> EdgeStatus {
        until_ok(|| {
            self.cluster.check_alive().unwrap();
            self.client(edge).status()
        })
    }

    #[track_caller]
    pub fn await_ads(&self, edges: &[Edge], ads: &[i64]) {
        for &edge in edges {
            let lists = |seen: &Result<Vec<_>, _>| seen.as_ref().is_ok_and(|it| it == ads);
            _ = until(|| (edge, self.ads(edge)), |(_, seen)| lists(seen));
        }
    }

    /// Fails at once if an edge shows more.
    #[track_caller]
    pub fn await_count(&self, edges: &[Edge], campaign: i64, count: i64) {
        for &edge in edges {
            let is_reached = |seen: &Result<_, _>| seen.as_ref().is_ok_and(|&it| it >= count);
            let (_, seen) = until(|| (edge, self.count(edge, campaign)), |it| is_reached(&it.1));
            assert_eq!(seen.unwrap(), count, "the count of campaign {campaign} at edge {edge}");
        }
    }

    /// Waits until all running edges show the same in every relation, and gives their `ads`.
    #[track_caller]
    pub fn agree(&self) -> Vec<i64> {
        let edges = self.edges();
        let relations = |edge| {
            ["contracts", "campaigns", "impressions", "ads"].map(|name| self.rows(edge, name).ok())
        };
        until(
            || Vec::from_iter(edges.iter().copied().map(relations)),
            |all| all[0].iter().all(Option::is_some) && all.iter().all(|it| *it == all[0]),
        );
        until_ok(|| self.ads(edges[0]))
    }

    /// Waits until all running edges list `ads`, and agree on all else.
    #[track_caller]
    pub fn agree_on(&self, ads: &[i64]) {
        self.await_ads(&self.edges(), ads);
        assert_eq!(self.agree(), ads);
    }

    /// Waits until every keeper has caught up with its mates, hears them, and has folded all.
    #[track_caller]
    pub fn await_whole_ledgers(&self) {
        let is_whole = |status: &EdgeStatus| {
            status.caught_up
                && status.ledgers.iter().all(|it| {
                    it.awaited.is_empty() && it.silent.is_empty() && it.unfolded_batches == 0
                })
        };
        for edge in self.edges() {
            until(|| self.status(edge), is_whole);
        }
    }

    /// The edges that run.
    pub fn edges(&self) -> Vec<Edge> {
        self.cluster.running()
    }
}

/// What an administrator does with the `driftwood` command.
impl Scene {
    /// Runs `driftwood` with these words on this cluster. Either way, gives all that it printed.
    pub fn driftwood(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(printed) } else { Err(printed) }
    }

    /// Runs `driftwood cluster grow`, and starts each new edge once it has keys.
    pub fn grow_to(&mut self, count: usize) {
        let seats = self.profile.edges.len()..count;
        let places = Addresses::loopback(seats.len()).unwrap();
        let mut grow = self.command("cluster grow --timeout 120");
        grow.args(places.iter().map(|it| format!("{},{}", it.client, it.peer)));
        let grow = grow.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        for seat in seats {
            let folder = || ClusterFolder::open(self.folder()).unwrap();
            until(folder, |it| seat < it.file().edges.len() && it.is_issued(seat as u16));
            self.cluster.start_newcomer().unwrap();
        }
        let output = grow.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let folder = ClusterFolder::open(self.folder()).unwrap();
        self.profile = folder.profile(self.profile.token.clone()).unwrap();
        self.await_whole_ledgers();
    }

    /// The cluster's folder, which all its edges start from.
    pub fn folder(&self) -> &Path {
        self.cluster.folder().path()
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&*DRIFTWOOD);
        command.args(words.split(' ')).env("DRIFTWOOD_CLUSTER", self.folder());
        command.env("DRIFTWOOD_PROFILE", self.cluster.folder().operator_profile_path());
        command
    }
}

fn seat_of(letter: u8) -> Edge {
    (letter - b'A').into()
}

fn operation(json: Json) -> Operation {
    serde_json::from_value(json).unwrap()
}

pub fn insert_contract(id: i64) -> Operation {
    insert_contract_as(id, true)
}

pub fn insert_contract_as(id: i64, active: bool) -> Operation {
    let row = json!({ "id": id, "active": active });
    operation(json!({ "op": "insert", "variable": "contracts", "row": row }))
}

pub fn delete_contract(id: i64) -> Operation {
    operation(json!({ "op": "delete", "variable": "contracts", "key": [id] }))
}

/// With the contract of the same number, and an empty payload.
pub fn insert_campaign(id: i64) -> Operation {
    let row = json!({ "id": id, "contract": id, "cap": CAP, "payload": "" });
    operation(json!({ "op": "insert", "variable": "campaigns", "row": row }))
}

pub fn switch_contract(id: i64, active: bool) -> Operation {
    let set = json!({ "active": active });
    operation(json!({ "op": "update", "variable": "contracts", "key": [id], "set": set }))
}

pub fn update_campaign(id: i64, set: Json) -> Operation {
    operation(json!({ "op": "update", "variable": "campaigns", "key": [id], "set": set }))
}

pub fn delete_campaign(id: i64) -> Operation {
    operation(json!({ "op": "delete", "variable": "campaigns", "key": [id] }))
}

pub fn add(campaign: i64, amount: i64) -> Operation {
    operation(
        json!({ "op": "add", "variable": "impressions", "key": [campaign], "amount": amount }),
    )
}
