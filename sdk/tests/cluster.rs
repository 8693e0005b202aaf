//! Three edges on loopback, with TLS, tokens and disks, and the backend that issues the tokens.

use std::{
    fmt::Debug,
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use driftwood_client::{
    Client, Profile,
    api::{Durability, ReadRequest},
};
use driftwood_edge::{
    ServeOptions, Server,
    cluster::{Addresses, Claims, ClusterFolder},
};
use serde_json::Value as Json;
use tempfile::TempDir;

/// How long a test waits for something that should happen.
pub const LIMIT: Duration = Duration::from_secs(60);
pub const EDGES: usize = 3;

/// Pinecrest's application, and a variable for each type and operation that it does not use.
const SQL: &str = concat!(
    include_str!("../../examples/pinecrest/app.sql"),
    "CREATE SET tags (a BOOLEAN, b BIGINT, c DOUBLE PRECISION, d TEXT, e BYTEA);
     CREATE SET online (player BIGINT);
     CREATE TABLE best (player BIGINT PRIMARY KEY, score MAXIMUM);
     CREATE TABLE refunds (campaign BIGINT PRIMARY KEY, count COUNTER);
     GRANT SELECT, INSERT ON tags, online, best TO phone;
     GRANT SELECT ON tags, online, best TO operator;"
);

pub struct Cluster {
    _servers: Vec<Server>,
    keys: ClusterFolder,
    operator: Profile,
    root: TempDir,
}

impl Cluster {
    pub fn start() -> Self {
        let root = tempfile::tempdir().unwrap();
        let (app, addresses) = (root.path().join("app.sql"), Addresses::loopback(EDGES).unwrap());
        let keys = ClusterFolder::create(&root.path().join("keys"), addresses).unwrap();
        let operator = Profile::load(&keys.operator_profile_path()).unwrap();
        fs::write(&app, SQL).unwrap();
        fs::write(root.path().join("ca.pem"), &operator.ca).unwrap();
        let serve = |seat| {
            let (app, cluster, edge) = (app.clone(), Some(keys.path().into()), seat as u16);
            Server::start(&ServeOptions { app, cluster, edge, ..ServeOptions::default() }).unwrap()
        };
        Self { _servers: (0..EDGES).map(serve).collect(), keys, operator, root }
    }

    /// Where games run: it has `app.sql` and `ca.pem`.
    pub fn home(&self) -> &Path {
        self.root.path()
    }

    pub fn url(&self, seat: usize) -> String {
        self.operator.edges[seat].clone()
    }

    pub fn token(&self, subject: &str) -> String {
        self.keys.signer().unwrap().mint(subject, "phone", 0, Duration::from_secs(3600))
    }

    pub fn expired_token(&self, subject: &str) -> String {
        let claims = Claims { sub: subject.into(), role: "phone".into(), home: 0, exp: 1 };
        self.keys.signer().unwrap().sign(&claims)
    }

    /// Makes these operations of the HTTP API.
    pub fn write(&self, operations: Vec<Json>) {
        let operations = serde_json::from_value(operations.into()).unwrap();
        Client::new(&self.operator).unwrap().write(operations, Durability::Safe).unwrap();
    }

    /// Waits until every edge has exactly these rows.
    pub fn expect_rows(&self, relation: &str, expected: &[Json]) {
        for seat in 0..EDGES {
            let mut client = Client::only_at(&self.operator, seat).unwrap();
            let request = ReadRequest { relation: relation.into(), ..ReadRequest::default() };
            let read = || -> Vec<Json> {
                let pages = client.pages(request.clone());
                pages.flat_map(|page| page.unwrap().rows).map(Json::from).collect()
            };
            eventually(read, |rows| rows == expected);
        }
    }
}

/// The first thing that `look` finds and that `suits`.
pub fn eventually<T: Debug>(mut look: impl FnMut() -> T, suits: impl Fn(&T) -> bool) -> T {
    let started = Instant::now();
    loop {
        let found = look();
        if suits(&found) {
            return found;
        }
        assert!(started.elapsed() < LIMIT, "it never came right, and ended as {found:?}");
        thread::sleep(Duration::from_millis(20));
    }
}
