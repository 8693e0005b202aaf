//! One short, honest history, and all the bytes that it makes. It is the same on every machine.

use std::sync::LazyLock;

use bytes::Bytes;
use driftwood_flow::{App, Catalog, Edit};
use driftwood_protocol::{
    Charter, Durability, MemoryStorage, ReadToken, Request, Response, Stamp, Write,
};

use crate::{
    cluster::{Cluster, caller},
    library::{self, id},
    phone::Phone,
};

/// Enough for one ledger's keepers, and an edge that only carries.
pub const EDGES: u16 = 4;

pub static STORY: LazyLock<Story> = LazyLock::new(Story::play);

pub struct Story {
    /// The edges' disks before the phone's return, which is where most targets begin.
    pub disks: Vec<MemoryStorage>,
    pub install: Sync,
    pub return_: Sync,
    pub stamp: Stamp,
    pub read_tokens: [ReadToken; 2],
    /// Between edges: from, to, and the bytes.
    pub traffic: Vec<(u16, u16, Bytes)>,
    /// Edge 0's disk and its tables at the end, when it holds a batch that cannot be folded.
    pub last: (MemoryStorage, Catalog),
}

/// One sync, and the phone's disk before it.
pub struct Sync {
    pub disk: MemoryStorage,
    pub requests: Vec<Bytes>,
    pub replies: Vec<Bytes>,
}

impl Story {
    fn play() -> Self {
        let mut cluster = Cluster::new(EDGES);
        (0..EDGES).for_each(|seat| cluster.start(seat, MemoryStorage::default()).unwrap());
        cluster.run(5000);
        cluster.edit(0, [library::stock(1), library::stock(2)].concat());
        let mut phone = Phone::install();
        phone.borrow(1);
        let install = Sync::record(&mut phone, &mut cluster, 0);
        cluster.run(6000);
        let disks = cluster.disks();

        cluster.edit(1, [library::revise(1), library::stock(3)].concat());
        phone.borrow(2);
        phone.device.set_piece_bytes(&mut phone.disk, id("books"), 64);
        let return_ = Sync::record(&mut phone, &mut cluster, 3);
        cluster.start(2, MemoryStorage::default()).unwrap();
        cluster.run(8000);
        // Again, with long messages whole, and with an edge that has gone back unnoticed.
        (cluster.tuning.piece_bytes, cluster.tuning.page_bytes) = (1 << 20, 1 << 20);
        let mut restarted = cluster.disks();
        (restarted[2], restarted[3]) = (MemoryStorage::default(), disks[3].clone());
        (0..).zip(restarted).for_each(|(seat, disk)| cluster.start(seat, disk).unwrap());
        cluster.run(8000);

        let tallies = library::borrow(3).into_iter().map(|(id, key, op)| Write::Tally(id, key, op));
        let writes = library::revise(2).into_iter().map(Write::Table).chain(tallies).collect();
        let Ok(Response::Prepared(stamp)) =
            cluster.ask(0, Request::Prepare(caller("operator"), writes))
        else {
            panic!("an honest write was not stamped");
        };
        cluster.edges.remove(&1);
        cluster.ask(0, Request::Commit(stamp.clone(), Durability::Safe)).unwrap();

        let (mut edge, disk) = cluster.edges.remove(&0).unwrap();
        let read_tokens =
            [Some(&1.into()), None].map(|key| edge.read_token(None, id("loans"), key));
        let last = (disk, edge.replica().catalog().clone());
        Self { disks, install, return_, stamp, read_tokens, traffic: cluster.traffic, last }
    }
}

impl Sync {
    pub fn record(phone: &mut Phone, cluster: &mut Cluster, seat: u16) -> Self {
        let mut sync = Self { disk: phone.disk.clone(), requests: Vec::new(), replies: Vec::new() };
        let ended = phone.sync(|request| {
            sync.requests.push(request.encode());
            cluster.answer(seat, request).inspect(|reply| sync.replies.push(reply.clone()))
        });
        ended.expect("an honest sync ends");
        sync
    }
}

impl Cluster {
    /// Gives edge 0 a new SQL file, and lets it spread.
    pub fn apply(&mut self, sql: &str) {
        let (app, versions) = (App::from_sql(sql).unwrap(), &self.edges[&0].0.charter().versions);
        let versions = versions.propose(app.into(), &versions.current().unwrap()).unwrap().versions;
        self.ask(0, Request::Amend(Charter { versions, ..Charter::default() }.into())).unwrap();
        self.run(6000);
    }

    /// An operator's write. Says whether the edge took it.
    pub fn edit(&mut self, seat: u16, edits: Vec<Edit>) -> bool {
        let writes = edits.into_iter().map(Write::Table).collect();
        self.ask(seat, Request::Write(caller("operator"), writes, Durability::Safe)).is_ok()
    }
}
