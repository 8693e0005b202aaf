//! Edges on loopback, in this process.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use driftwood::{App, Config, Device, Value, Write, WriteId};
use driftwood_client::Client;
use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_edge::{ServeOptions, Server};

/// How long a test waits for something that should happen.
pub const LIMIT: Duration = Duration::from_secs(60);

/// Phones can write all of this but `songs` and `pages`, which are for large downloads.
const SQL: &str = "
    CREATE TABLE plays (song BIGINT PRIMARY KEY, count COUNTER);
    CREATE SET playlist (song BIGINT PRIMARY KEY);
    CREATE VIEW fresh AS
    SELECT l.song FROM playlist l LEFT JOIN plays p ON p.song = l.song WHERE p.count < 3;
    CREATE TABLE songs (song BIGINT PRIMARY KEY, audio BYTEA NOT NULL);
    CREATE TABLE pages (id BIGINT PRIMARY KEY, head TEXT NOT NULL, body TEXT NOT NULL);
    CREATE VIEW texts AS SELECT id, head || body AS text FROM pages;
    GRANT ALL ON songs, pages TO operator;
    GRANT SELECT ON plays, playlist, fresh, songs, texts TO phone;
    GRANT SELECT ON plays TO listener;
    GRANT INSERT ON plays, playlist TO phone WITH (max_keys = 100000);";

pub struct Cluster {
    /// The cache that edges name, if they are started from now on.
    pub packs_at: Option<String>,
    servers: Vec<Option<Server>>,
    keys: ClusterFolder,
    root: tempfile::TempDir,
}

impl Cluster {
    /// A cluster none of whose edges is running.
    pub fn stopped(size: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("app.sql"), SQL).unwrap();
        let keys =
            ClusterFolder::create(&root.path().join("keys"), Addresses::loopback(size).unwrap());
        Self {
            packs_at: None,
            servers: (0..size).map(|_| None).collect(),
            keys: keys.unwrap(),
            root,
        }
    }

    /// A cluster all of whose edges have caught up.
    pub fn running(size: usize) -> Self {
        let mut cluster = Self::stopped(size);
        (0..size).for_each(|seat| cluster.start(seat));
        let probe = cluster.phone("probe");
        for seat in 0..size {
            eventually(|| probe.sync_at(&cluster.url(seat)).is_ok_and(|report| report.current));
        }
        cluster
    }

    pub fn start(&mut self, seat: usize) {
        let (app, cluster) = (self.path("app.sql"), Some(self.keys.path().into()));
        let (edge, packs_at) = (seat as u16, self.packs_at.clone());
        let options = ServeOptions { app, cluster, edge, packs_at, ..ServeOptions::default() };
        self.servers[seat] = Some(Server::start(&options).unwrap());
    }

    pub fn stop(&mut self, seat: usize) {
        self.servers[seat].take().unwrap().stop().unwrap();
    }

    pub fn url(&self, seat: usize) -> String {
        self.keys.file().edges[seat].url()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn token(&self, subject: &str) -> String {
        self.token_as(subject, "phone")
    }

    pub fn token_as(&self, subject: &str, role: &str) -> String {
        self.keys.signer().unwrap().mint(subject, role, 0, Duration::from_secs(3600))
    }

    pub fn expired_token(&self, subject: &str) -> String {
        let (sub, role) = (subject.into(), "phone".into());
        self.keys.signer().unwrap().sign(&driftwood_edge::cluster::Claims {
            sub,
            role,
            home: 0,
            exp: 1,
        })
    }

    pub fn config(&self, subject: &str) -> Config {
        let profile = self.keys.profile(self.token(subject)).unwrap();
        Config::new(App::from_sql(SQL).unwrap(), profile.edges, profile.ca, profile.token)
    }

    pub fn operator(&self) -> Client {
        let profile = self.keys.profile(self.token_as("operator", "operator")).unwrap();
        Client::new(&profile).unwrap().with_patience(LIMIT).insisting_on_safe()
    }

    /// Opens the folder named `subject`, subscribed to `plays`.
    pub fn phone(&self, subject: &str) -> Device {
        self.open(subject, self.config(subject))
    }

    pub fn open(&self, folder: &str, config: Config) -> Device {
        let device = Device::open(self.path(folder), config).unwrap();
        device.subscribe("plays").unwrap();
        device
    }

    /// Replaces one folder with a copy of another.
    pub fn copy(&self, from: &str, to: &str) {
        let _ = fs::remove_dir_all(self.path(to));
        fs::create_dir(self.path(to)).unwrap();
        for file in fs::read_dir(self.path(from)).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), self.path(to).join(file.file_name())).unwrap();
        }
    }

    /// Checks the count of song 1 at every running edge, through a phone that never writes.
    pub fn assert_count(&self, expected: i64) {
        for seat in (0..self.servers.len()).filter(|&seat| self.servers[seat].is_some()) {
            let reader = self.phone(&format!("reader-{seat}"));
            let count = || reader.value("plays", 1).unwrap();
            eventually(|| reader.sync_at(&self.url(seat)).is_ok() && count() >= expected.into());
            assert_eq!(count(), Value::Int(expected), "at edge {seat}");
        }
    }
}

/// Records `times` separate plays of song 1, in one commit.
pub fn play(device: &Device, times: usize) -> WriteId {
    device.write(&vec![Write::add("plays", 1, 1); times]).unwrap()
}

pub fn eventually(mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < LIMIT, "the condition never came to hold");
        std::thread::sleep(Duration::from_millis(20));
    }
}
