//! The cluster, its operator, and the links to it.

use std::{
    ops::Deref,
    sync::{Arc, Mutex},
};

use driftwood::App;
use driftwood_client::{
    Client,
    api::{Durability, ReadRequest},
};
use driftwood_protocol::Charter;
use driftwood_testkit::{Edges, PATIENCE, Relay, eventually};
use rand::{RngExt, rngs::StdRng};
use serde_json::{Value, json};

const SQL: &str = "
    CREATE TABLE items (id BIGINT PRIMARY KEY, team BIGINT NOT NULL, cap BIGINT NOT NULL, ends DATE NOT NULL);
    CREATE TABLE receipts (id BIGINT PRIMARY KEY, value COUNTER);
    CREATE TABLE plays (id BIGINT PRIMARY KEY, value COUNTER);
    CREATE TABLE credits (id BIGINT PRIMARY KEY, value PN_COUNTER);
    CREATE TABLE best (id BIGINT PRIMARY KEY, value MAXIMUM);
    CREATE TABLE fastest (id BIGINT PRIMARY KEY, value MINIMUM);
    CREATE TABLE banned (id BIGINT PRIMARY KEY, value FLAG);
    CREATE GROW ONLY SET badges (id BIGINT);
    CREATE SET liked (id BIGINT);
    CREATE TABLE slips (id BIGINT PRIMARY KEY, value BIGINT NOT NULL) WITH (writers = 'devices');
    GRANT ALL ON slips TO phone, operator;
    GRANT SELECT ON slips TO guest;
    CREATE VIEW ads AS SELECT i.id FROM items i LEFT JOIN plays p ON p.id = i.id WHERE p.value < i.cap;
    CREATE VIEW ours AS SELECT i.id FROM items i LEFT JOIN plays p ON p.id = i.id
      WHERE i.team = (auth.jwt()->>'team')::BIGINT AND p.value < i.cap;
    CREATE VIEW running AS SELECT id, ends FROM items WHERE CURRENT_DATE <= ends;
    GRANT ALL ON items, receipts, plays, credits, best, fastest, banned, badges, liked, ads TO operator;
    GRANT SELECT ON ads, ours, running, liked, credits TO phone, guest;
    GRANT INSERT ON receipts, plays, credits, best, fastest, banned, badges, liked TO phone;";

/// How many SQL files there are. Their views have the same rows.
pub const FILES: usize = 3;

pub fn file(number: usize) -> Arc<App> {
    let sql = match number {
        0 => SQL.into(),
        1 => SQL.replace("p.value < i.cap", "i.id >= 0 AND p.value < i.cap"),
        _ => format!(
            "{SQL} CREATE POLICY own ON plays FOR INSERT TO phone
            WITH CHECK (id % 2 = (auth.jwt()->>'team')::BIGINT);"
        ),
    };
    App::from_sql(&sql).unwrap().into()
}

pub struct World {
    edges: Edges,
    size: u16,
    stopped: Option<u16>,
    file: usize,
    /// The cap of each item that there has been. An id is used once, and a cap only falls.
    caps: Vec<Option<i64>>,
    /// The items that the operator has played, once for each play.
    pub plays: Vec<i64>,
}

/// A way to an edge, which can be told to break.
pub struct Link {
    pub url: String,
    /// In which direction, and after how many more bytes.
    cut: Arc<Mutex<Option<(bool, usize)>>>,
}

impl Link {
    pub fn cut_after(&self, is_down: bool, bytes: usize) {
        *self.cut.lock().unwrap() = Some((is_down, bytes));
    }
}

impl Deref for World {
    type Target = Edges;

    fn deref(&self) -> &Edges {
        &self.edges
    }
}

impl World {
    pub fn new(size: u16) -> Self {
        let edges = Edges::started(SQL, size);
        let mut world = Self { edges, size, stopped: None, file: 0, caps: vec![], plays: vec![] };
        (0..6).for_each(|_| _ = world.insert(4));
        world
    }

    pub fn size(&self) -> usize {
        self.size.into()
    }

    pub fn relay(&self, seat: usize) -> Link {
        let cut = Arc::new(Mutex::new(None::<(bool, usize)>));
        let planned = cut.clone();
        let relay = Relay::meddling(&self.url(seat), move |chunk| {
            let mut planned = planned.lock().unwrap();
            let Some((_, left)) = planned.as_mut().filter(|it| it.0 == chunk.is_down) else {
                return true;
            };
            let goes_on = chunk.bytes.len() <= *left;
            chunk.bytes.truncate(*left);
            *left -= chunk.bytes.len();
            planned.take_if(|_| !goes_on);
            goes_on
        });
        Link { url: relay.url, cut }
    }

    pub fn some_item(&self, rng: &mut StdRng) -> i64 {
        rng.random_range(self.caps.len().saturating_sub(8)..self.caps.len()) as i64
    }

    /// The first edge never stops, so each edit sees those before it.
    fn operator(&self) -> Client {
        let client = Client::only_at(&self.operator_profile(), 0).unwrap();
        client.with_patience(PATIENCE).insisting_on_safe()
    }

    fn write(&self, operation: Value) -> String {
        let operations = serde_json::from_value(json!([operation])).unwrap();
        self.operator().write(operations, Durability::Safe).unwrap();
        operation.to_string()
    }

    fn insert(&mut self, cap: i64) -> String {
        let id = self.caps.len();
        let today = driftwood::Date::in_utc(std::time::SystemTime::now()).unwrap();
        let ends = driftwood::Date::from_days(today.days() + [-1, 0, 1, 9][id % 4]).unwrap();
        self.caps.push(Some(cap));
        let row = json!({ "id": id, "team": id % 2, "cap": cap, "ends": ends.to_string() });
        self.write(json!({ "op": "insert", "variable": "items", "row": row }))
    }

    pub fn edit(&mut self, rng: &mut StdRng) -> String {
        let (id, cap) = (self.some_item(rng), rng.random_range(1..6));
        match (rng.random_range(0..6), &mut self.caps[id as usize]) {
            (0, listed @ Some(_)) => {
                *listed = None;
                self.write(json!({ "op": "delete", "variable": "items", "key": [id] }))
            }
            (1, Some(old)) => {
                *old = cap.min(*old);
                let set = json!({ "cap": old });
                self.write(json!({ "op": "update", "variable": "items", "key": [id], "set": set }))
            }
            (2 | 3, _) => {
                self.plays.push(id);
                self.write(json!({ "op": "add", "variable": "plays", "key": [id], "amount": 1 }))
            }
            _ => self.insert(cap),
        }
    }

    pub fn apply(&mut self, number: usize) -> String {
        if std::mem::replace(&mut self.file, number) != number {
            let client = Client::only_at(&self.folder.administrator().unwrap(), 0).unwrap();
            let mut client = client.with_patience(PATIENCE);
            let versions = client.charter().unwrap().versions;
            let proposal = versions.propose(file(number), &versions.current().unwrap()).unwrap();
            client.amend(&Charter { versions: proposal.versions, ..Charter::default() }).unwrap();
        }
        format!("apply file {number}")
    }

    pub fn stop_or_start_an_edge(&mut self, rng: &mut StdRng) -> String {
        let seat = rng.random_range(1..3);
        if self.stopped.is_some() || self.size == 1 {
            self.start_every_edge();
        } else if rng.random_ratio(1, 3) {
            self.edges.stop_edge(seat);
            std::fs::remove_dir_all(self.folder.data_path(seat)).unwrap();
            self.edges.start_edge(seat);
            let client = Client::only_at(&self.operator_profile(), seat.into()).unwrap();
            client.with_patience(PATIENCE).ready().unwrap();
            return format!("edge {seat} has lost its disk");
        } else {
            self.edges.stop_edge(*self.stopped.insert(seat));
        }
        format!("stopped: {:?}", self.stopped)
    }

    pub fn start_every_edge(&mut self) {
        if let Some(seat) = self.stopped.take() {
            self.edges.start_edge(seat);
        }
    }

    /// The key and the value of each row, as every edge has them.
    pub fn agreed(&self, relation: &str) -> Vec<(i64, Value)> {
        let request = ReadRequest { relation: relation.into(), ..ReadRequest::default() };
        let read = |seat| {
            let mut client = Client::only_at(&self.operator_profile(), seat).unwrap();
            let rows = client.read(&request).ok()?.rows;
            let pair = |row| {
                let row = serde_json::to_value(row).unwrap();
                (row["id"].as_i64().unwrap(), row["value"].clone())
            };
            Some(Vec::from_iter(rows.iter().map(pair)))
        };
        let mut rows = None;
        eventually(|| {
            rows = read(0);
            rows.is_some() && (1..self.size()).all(|seat| read(seat) == rows)
        });
        rows.unwrap()
    }
}
