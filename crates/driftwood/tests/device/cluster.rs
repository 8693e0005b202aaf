//! Edges on loopback, in this process.

use std::fs;
use std::ops::Deref;

use driftwood::{App, Config, Device, Value, Write, WriteId};
use driftwood_client::Client;
use driftwood_edge::ServeOptions;
use driftwood_testkit::Edges;
pub use driftwood_testkit::{PATIENCE as LIMIT, eventually};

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
    edges: Edges,
}

impl Deref for Cluster {
    type Target = Edges;

    fn deref(&self) -> &Edges {
        &self.edges
    }
}

impl Cluster {
    /// A cluster none of whose edges is running.
    pub fn stopped(size: usize) -> Self {
        Self { packs_at: None, edges: Edges::stopped(SQL, size as u16) }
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
        let packs_at = self.packs_at.clone();
        self.edges.start_with(&ServeOptions { packs_at, ..self.options(seat as u16) });
    }

    pub fn stop(&mut self, seat: usize) {
        self.edges.stop_edge(seat as u16);
    }

    pub fn config(&self, subject: &str) -> Config {
        let profile = self.profile_as(subject, "phone");
        Config::new(App::from_sql(SQL).unwrap(), profile.edges, profile.ca, profile.token)
    }

    pub fn operator(&self) -> Client {
        let profile = self.profile_as("operator", "operator");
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
        for seat in self.running_seats().map(usize::from) {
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
