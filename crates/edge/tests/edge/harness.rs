//! A cluster in this process, and a client that sees each reply as it is.

use std::{
    io::{BufRead, BufReader},
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use driftwood_edge::{ServeOptions, cluster::Profile};
use driftwood_flow::App;
use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, LedgerId, Mark, SyncRequest, Update, Updates, Upload};
use driftwood_testkit::{Edges, within};
use serde_json::{Value, json};
use ureq::{
    Agent, Body,
    http::{HeaderMap, Request, Response},
    tls::{Certificate, RootCerts, TlsConfig},
};

pub const PINECREST: &str = include_str!("../../../../examples/pinecrest/app.sql");
pub const KINDS: &str = include_str!("kinds.sql");
/// How long a test waits for what must happen.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub struct Cluster(Edges);

impl Deref for Cluster {
    type Target = Edges;

    fn deref(&self) -> &Edges {
        &self.0
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Edges {
        &mut self.0
    }
}

impl Cluster {
    /// Every edge, started and ready.
    pub fn start(sql: &str, edges: u16) -> Self {
        let cluster = Self(Edges::started(sql, edges));
        (0..edges).for_each(|edge| cluster.await_ready(edge));
        cluster
    }

    /// The files, with no edge running.
    pub fn make(sql: &str, edges: u16) -> Self {
        Self(Edges::stopped(sql, edges))
    }

    // Not through `DerefMut`, so that its argument may borrow the cluster.
    pub fn start_with(&mut self, options: &ServeOptions) {
        self.0.start_with(options);
    }

    pub fn await_ready(&self, edge: u16) {
        let client = self.operator(edge);
        eventually("the edge is ready", || client.get("/ready").status == 200);
    }

    /// Waits until all running edges give the same digests.
    pub fn await_agreement(&self) {
        let clients: Vec<_> = self.running_seats().map(|edge| self.operator(edge)).collect();
        eventually("the edges agree", || {
            let replies: Vec<_> = clients.iter().map(|client| client.get("/v1/digests")).collect();
            replies.iter().all(|reply| reply.status == 200 && reply.body == replies[0].body)
        });
    }

    pub fn operator(&self, edge: u16) -> Client {
        Client::new(&self.operator_profile(), edge)
    }

    pub fn client(&self, edge: u16, subject: &str, role: &str) -> Client {
        Client::new(&self.profile_as(subject, role), edge)
    }
}

#[derive(Clone)]
pub struct Client {
    agent: Agent,
    url: String,
    /// The `Authorization` header.
    pub authorization: Option<String>,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Client {
    pub fn new(profile: &Profile, edge: u16) -> Self {
        let ca = Certificate::from_pem(profile.ca.as_bytes()).unwrap();
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(crypto())
            .root_certs(RootCerts::new_with_certs(&[ca]));
        let config = Agent::config_builder().tls_config(tls.build()).proxy(None);
        Self {
            agent: config.http_status_as_error(false).timeout_global(Some(PATIENCE)).build().into(),
            url: profile.edges[usize::from(edge)].clone(),
            authorization: Some(format!("Bearer {}", profile.token)),
        }
    }

    pub fn open(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Response<Body> {
        let authorization = self.authorization.as_deref().map(|value| ("authorization", value));
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        for (name, value) in headers.iter().chain(&authorization) {
            request = request.header(*name, *value);
        }
        self.agent.run(request.body(body).unwrap()).unwrap()
    }

    pub fn send(&self, method: &str, path: &str, body: &[u8]) -> Reply {
        self.open(method, path, &[], body).into()
    }

    pub fn get(&self, path: &str) -> Reply {
        self.send("GET", path, &[])
    }

    pub fn post(&self, path: &str, body: Value) -> Reply {
        self.send("POST", path, body.to_string().as_bytes())
    }

    pub fn try_write(&self, ops: impl IntoIterator<Item = Value>) -> Reply {
        self.post("/v1/write", json!({"ops": Vec::from_iter(ops)}))
    }

    /// Writes, and gives the read token.
    pub fn write(&self, ops: impl IntoIterator<Item = Value>) -> String {
        self.try_write(ops).ok()["token"].as_str().unwrap().to_owned()
    }

    /// The rows at a path under `/v1/relations/`.
    pub fn rows(&self, path: &str) -> Value {
        self.get(&format!("/v1/relations/{path}")).ok()["rows"].take()
    }

    pub fn sync(&self, request: &SyncRequest) -> Reply {
        self.send("POST", "/v1/device/sync", &request.encode())
    }

    /// A relation's events, each as (name, id, data).
    pub fn stream(
        &self,
        relation: &str,
        last_id: Option<&str>,
    ) -> impl Iterator<Item = (String, Option<String>, Value)> + use<> {
        let headers = Vec::from_iter(last_id.map(|id| ("last-event-id", id)));
        let response =
            self.open("GET", &format!("/v1/relations/{relation}/changes"), &headers, &[]);
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["x-accel-buffering"], "no");
        let mut lines =
            BufReader::new(response.into_body().into_reader()).lines().map(Result::unwrap);
        let blocks = std::iter::from_fn(move || {
            let block: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
            (!block.is_empty()).then_some(block)
        });
        blocks.filter_map(|block| {
            let field =
                |name| block.iter().find_map(|line| Some(line.strip_prefix(name)?.to_owned()));
            Some((field("event: ")?, field("id: "), field("data: ")?.parse().unwrap()))
        })
    }
}

impl From<Response<Body>> for Reply {
    fn from(response: Response<Body>) -> Self {
        let (parts, body) = response.into_parts();
        let body = body.into_with_config().limit(1 << 30).read_to_vec().unwrap().into();
        Self { status: parts.status.as_u16(), headers: parts.headers, body }
    }
}

impl Reply {
    #[track_caller]
    pub fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{self:?}");
        serde_json::from_slice(&self.body).unwrap()
    }

    /// Asserts an error of this status and code, and gives its message.
    #[track_caller]
    pub fn fails(&self, status: u16, code: &str) -> String {
        let body: Value = serde_json::from_slice(&self.body).unwrap_or_default();
        assert_eq!((self.status, body["error"]["code"].as_str()), (status, Some(code)), "{self:?}");
        assert_eq!(self.headers.contains_key("retry-after"), status >= 500 || status == 429);
        body["error"]["message"].as_str().unwrap().to_owned()
    }
}

#[expect(deprecated, reason = "the edge uses ring")]
pub fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// The value of a counter or a gauge in the first edge's metrics.
pub fn metric(cluster: &Cluster, name: &str) -> usize {
    let text = String::from_utf8(cluster.operator(0).get("/metrics").body.into()).unwrap();
    let value = |line: &str| {
        let rest = line.strip_prefix("driftwood_")?.strip_prefix(name)?;
        rest.trim_start_matches("_total").strip_prefix(' ')?.parse().ok()
    };
    text.lines().find_map(value).unwrap()
}

#[track_caller]
pub fn eventually(what: &str, holds: impl FnMut() -> bool) {
    within(PATIENCE, what, holds);
}

pub fn insert(variable: &str, row: Value) -> Value {
    json!({"op": "insert", "variable": variable, "row": row})
}

pub fn delete(variable: &str, key: Value) -> Value {
    json!({"op": "delete", "variable": variable, "key": key})
}

pub fn add(variable: &str, id: i64, amount: i64) -> Value {
    json!({"op": "add", "variable": variable, "key": [id], "amount": amount})
}

pub fn contract(id: i64) -> Value {
    insert("contracts", json!({"id": id, "active": true}))
}

/// A campaign of contract 1.
pub fn campaign(id: i64, cap: i64) -> Value {
    insert("campaigns", json!({"id": id, "contract": 1, "cap": cap, "payload": "YWQ="}))
}

/// A phone's first upload: `count` impressions of one campaign.
pub fn impressions(campaign: i64, count: u64) -> SyncRequest {
    let app = App::from_sql(PINECREST).unwrap();
    let cell =
        Cell { tally: app.find("impressions").unwrap(), lane: Lane::Up, key: campaign.into() };
    let updates = Updates::pack([&Update { cell, amount: count }]).encode();
    let upload =
        Upload { ledger: LedgerId(0), nonce: 1, base: Mark::default(), updates, withdrawn: 0 };
    SyncRequest {
        sdk: Default::default(),
        version: driftwood_protocol::VersionId::first(&app),
        uploads: vec![upload],
        downloads: Vec::new(),
        unreflected: Vec::new(),
        check: None,
        takes_packs: false,
        relay: Default::default(),
        saved_under: None,
    }
}
