//! Real edges in the test's own process: TLS on loopback, tokens and disks.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use driftwood_edge::{
    ServeOptions, Server,
    cluster::{Addresses, Claims, ClusterFolder, Profile},
};
use tempfile::TempDir;

/// Edges that a test starts and stops one by one. All stop when it is dropped.
pub struct Edges {
    // First, so that they stop before their folders are removed.
    servers: Vec<Option<Server>>,
    /// The cluster's description and keys.
    pub folder: ClusterFolder,
    /// Holds `app.sql`, the cluster's folder, and whatever else the test puts there.
    pub root: TempDir,
}

impl Edges {
    /// The files of a cluster that runs `sql`, with no edge running.
    pub fn stopped(sql: &str, size: u16) -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("app.sql"), sql).unwrap();
        let addresses = Addresses::loopback(size.into()).unwrap();
        let folder = ClusterFolder::create(&root.path().join("cluster"), addresses).unwrap();
        Self { servers: (0..size).map(|_| None).collect(), folder, root }
    }

    /// The same, with every edge started. They may still be catching up.
    pub fn started(sql: &str, size: u16) -> Self {
        let mut edges = Self::stopped(sql, size);
        (0..size).for_each(|seat| edges.start_edge(seat));
        edges
    }

    /// A place for the test's own files.
    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(name)
    }

    /// What [`Self::start_edge`] starts an edge with.
    pub fn options(&self, seat: u16) -> ServeOptions {
        ServeOptions {
            app: self.path("app.sql"),
            cluster: Some(self.folder.path().to_owned()),
            edge: seat,
            witness: Some(self.path("witness")),
            ..ServeOptions::default()
        }
    }

    /// Starts an edge on whatever its disk holds.
    pub fn start_edge(&mut self, seat: u16) {
        self.start_with(&self.options(seat));
    }

    /// Starts the edge that `options` names.
    pub fn start_with(&mut self, options: &ServeOptions) {
        // A process that another test is starting holds a stopped edge's sockets until it runs its program.
        let mut started = Server::start(options);
        crate::within(std::time::Duration::from_secs(10), "the edge's ports are free", || {
            let is_taken = matches!(started, Err(driftwood_edge::ServeError::Listen(..)));
            if is_taken {
                started = Server::start(options);
            }
            !is_taken
        });
        self.servers[usize::from(options.edge)] = Some(started.unwrap());
    }

    /// Stops an edge gracefully.
    pub fn stop_edge(&mut self, seat: u16) {
        self.servers[usize::from(seat)].take().unwrap().stop().unwrap();
    }

    /// The seats whose edges are running.
    pub fn running_seats(&self) -> impl Iterator<Item = u16> {
        (0..).zip(&self.servers).filter_map(|(seat, server)| server.as_ref().map(|_| seat))
    }

    /// Where clients reach an edge.
    pub fn url(&self, seat: usize) -> String {
        self.folder.file().edges[seat].url()
    }

    /// A phone's token.
    pub fn token(&self, subject: &str) -> String {
        self.token_as(subject, "phone")
    }

    /// A token that is good for an hour.
    pub fn token_as(&self, subject: &str, role: &str) -> String {
        self.token_with(&driftwood_flow::Claims::new(subject), role)
    }

    /// The same, with named claims.
    pub fn token_with(&self, claims: &driftwood_flow::Claims, role: &str) -> String {
        self.folder.signer().unwrap().mint_with(claims, role, 0, Duration::from_secs(3600))
    }

    /// A phone's token that ran out in 1970.
    pub fn expired_token(&self, subject: &str) -> String {
        let claims = Claims { sub: subject.into(), role: "phone".into(), home: 0, exp: 1 };
        self.folder.signer().unwrap().sign(&claims)
    }

    /// A profile with a new token.
    pub fn profile_as(&self, subject: &str, role: &str) -> Profile {
        self.folder.profile(self.token_as(subject, role)).unwrap()
    }

    /// The profile that was made with the cluster.
    pub fn operator_profile(&self) -> Profile {
        Profile::load(&self.folder.operator_profile_path()).unwrap()
    }
}
