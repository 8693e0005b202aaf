//! An edge and a phone, as far as downloads go.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use driftwood_flow::{App, Author, Catalog, Edit, Key, RelationId, Replica, Row, Value};
use driftwood_lattice::Level;
use driftwood_protocol::{
    MemoryStorage,
    download::{PackId, PackSizes, Progress, Publisher, Request, Subscriptions},
};

pub fn pinecrest() -> Arc<App> {
    Arc::new(App::from_sql(include_str!("../../../../examples/pinecrest/app.sql")).unwrap())
}

pub fn insert(table: RelationId, row: impl Into<Vec<Value>>) -> Edit {
    Edit::Insert { table, row: Row::new(row.into()) }
}

pub fn update(table: RelationId, id: i64, column: usize, value: impl Into<Value>) -> Edit {
    Edit::Update { table, key: id.into(), columns: vec![(column, value.into())] }
}

pub fn delete(table: RelationId, id: i64) -> Edit {
    Edit::Delete { table, key: id.into() }
}

/// A publisher, and a replica of the same updates that says what a phone should end with.
pub struct Edge {
    pub replica: Replica,
    pub publisher: Publisher,
    pub raised: Vec<(RelationId, Key, Level)>,
    pub packs: BTreeMap<PackId, Bytes>,
    /// Requests for packs all come within one round.
    pub is_crowded: bool,
    /// Only an edge that has these keeps its checkpoints.
    pack_sizes: Option<PackSizes>,
    disk: MemoryStorage,
}

impl Edge {
    pub fn new(app: &Arc<App>, run: u64) -> Self {
        let (replica, mut publisher) =
            (Replica::new(app.clone()), Publisher::new(app.clone(), run));
        publisher.publish_for_devices();
        let (raised, packs, is_crowded, pack_sizes, disk) = Default::default();
        Self { replica, publisher, raised, packs, is_crowded, pack_sizes, disk }
    }

    pub fn set_pack_sizes(&mut self, sizes: PackSizes) {
        self.pack_sizes = Some(sizes);
        self.publisher.open_packs(sizes, &mut self.disk);
    }

    pub fn edit(&mut self, author: &mut Author, edits: &[Edit]) -> Catalog {
        let delta = self.replica.prepare(author, edits).unwrap();
        self.merge(&delta);
        delta
    }

    pub fn merge(&mut self, delta: &Catalog) {
        self.replica.merge(delta);
        self.publisher.merge(delta);
        self.step();
    }

    pub fn raise(&mut self, tally: RelationId, key: Key, level: Level) {
        self.replica.raise(tally, &key, level);
        self.publisher.raise(tally, &key, level);
        self.raised.push((tally, key, level));
        self.step();
    }

    fn step(&mut self) {
        self.replica.step();
        self.publisher.step();
        self.publisher.save(&mut self.disk);
    }

    /// Replaces the publisher by one that has the same updates, and no memory of their order.
    pub fn restart(&mut self, run: u64) {
        self.publisher = Publisher::new(self.replica.app().clone(), run);
        self.publisher.merge(self.replica.catalog());
        if let Some(sizes) = self.pack_sizes {
            self.publisher.open_packs(sizes, &mut self.disk);
            self.publisher.publish_for_devices();
        }
        self.raised
            .iter()
            .for_each(|(tally, key, level)| self.publisher.raise(*tally, key, *level));
        self.publisher.step();
    }

    /// Answers a request that has been through the wire.
    pub fn answer(&mut self, request: &Request) -> Bytes {
        let mut sent: Request =
            postcard::from_bytes(&postcard::to_stdvec(request).unwrap()).unwrap();
        sent.until_step = request.until_step;
        self.publisher.answer(&sent).concat().into()
    }

    pub fn answer_with_pack(&mut self, request: &Request) -> Bytes {
        if !self.is_crowded {
            self.publisher.on_round();
        }
        let answer = self.publisher.answer_with_pack(request).concat().into();
        self.packs.extend(self.publisher.take_packs());
        answer
    }

    pub fn rows(&self, relation: RelationId) -> Vec<Row> {
        sorted(self.replica.read(relation).iter())
    }
}

/// A device that holds one relation.
pub struct Phone {
    app: Arc<App>,
    pub relation: RelationId,
    pub disk: MemoryStorage,
    pub views: Subscriptions,
}

/// What one download took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub requests: usize,
    pub down_bytes: usize,
    pub up_bytes: usize,
}

impl Cost {
    pub fn add(&mut self, request: &Request, piece: &[u8]) {
        self.requests += 1;
        assert!(self.requests < 100_000, "the download does not end");
        self.down_bytes += piece.len();
        self.up_bytes += postcard::to_stdvec(request).unwrap().len();
    }
}

impl Phone {
    pub fn new(app: &Arc<App>, relation: RelationId) -> Self {
        Self::deriving(app, relation, &[relation])
    }

    /// A phone that holds `inputs`, and shows `relation`.
    pub fn deriving(app: &Arc<App>, relation: RelationId, inputs: &[RelationId]) -> Self {
        let mut phone = Self::open(app, relation, MemoryStorage::default());
        inputs.iter().for_each(|&input| phone.views.subscribe(&mut phone.disk, input));
        phone.views.holder_mut().step();
        phone
    }

    pub fn open(app: &Arc<App>, relation: RelationId, mut disk: MemoryStorage) -> Self {
        let mut views = Subscriptions::open(app.clone(), &Default::default(), &mut disk).unwrap();
        views.holder_mut().step();
        Self { app: app.clone(), relation, disk, views }
    }

    /// A phone started from a copy of this one's disk.
    pub fn reopened(&self) -> Self {
        Self::open(&self.app, self.relation, self.disk.clone())
    }

    pub fn in_pieces_of(mut self, piece_bytes: u32) -> Self {
        self.views.set_piece_bytes(&mut self.disk, self.relation, piece_bytes);
        self
    }

    pub fn request(&self) -> Request {
        self.views.request(self.relation)
    }

    pub fn receive(&mut self, request: &Request, piece: Bytes) -> Progress {
        let progress = self.views.receive(&mut self.disk, request, piece).unwrap();
        self.views.holder_mut().step();
        progress
    }

    /// One request and its answer.
    pub fn ask(&mut self, edge: &mut Edge, cost: &mut Cost) -> Progress {
        let request = self.request();
        let piece = edge.answer(&request);
        cost.add(&request, &piece);
        self.receive(&request, piece)
    }

    /// Asks until the download is done.
    pub fn sync(&mut self, edge: &mut Edge) -> Cost {
        let mut cost = Cost::default();
        while self.ask(edge, &mut cost) == Progress::More {
            assert!(cost.requests < 10_000, "the download does not end");
        }
        cost
    }

    pub fn rows(&self) -> Vec<Row> {
        sorted(self.views.holder().read(self.relation).unwrap().iter())
    }

    pub fn disk_bytes(&self) -> usize {
        self.disk.0.values().map(Vec::len).sum()
    }
}

/// A product's rows come in an order of its own.
fn sorted(rows: impl Iterator<Item = Row>) -> Vec<Row> {
    let mut rows: Vec<_> = rows.collect();
    rows.sort();
    rows
}
