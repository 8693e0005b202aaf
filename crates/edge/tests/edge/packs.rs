//! Packs, as devices and caches fetch them.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::TcpStream,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_edge::{
    ServeOptions, Server,
    network::{Dialling, Direct, Network, Stream},
};
use driftwood_flow::App;
use driftwood_protocol::{
    EdgeId, SyncReply, SyncRequest,
    download::{Cursor, DownloadState, Fetch, Next, Piece},
};
use serde_json::json;
use ureq::http::{HeaderMap, HeaderName};

use crate::harness::*;

/// Fills the view `ads` with rows of about a kilobyte.
pub fn load_ads(cluster: &Cluster, rows: i64) {
    cluster.operator(0).write([contract(1)].into_iter().chain(campaigns(0..rows)));
}

fn campaigns(ids: Range<i64>) -> impl Iterator<Item = serde_json::Value> {
    ids.map(|id| {
        let payload = BASE64_STANDARD.encode([(); 1000].map(|()| rand::random::<u8>()));
        insert("campaigns", json!({"id": id, "contract": 1, "cap": 100, "payload": payload}))
    })
}

/// The first sync of a phone that has nothing.
pub fn install(takes_packs: bool) -> SyncRequest {
    sync_of(&new_download_state(), takes_packs)
}

fn new_download_state() -> DownloadState {
    let app = App::from_sql(PINECREST).unwrap();
    DownloadState::new(app.edition(app.find("ads").unwrap()), Cursor::default())
}

fn sync_of(download_state: &DownloadState, takes_packs: bool) -> SyncRequest {
    SyncRequest {
        downloads: vec![download_state.request().clone()],
        takes_packs,
        ..impressions(7, 1)
    }
}

/// The pack that the edge names to a new phone.
pub fn named_pack(cluster: &Cluster) -> Fetch {
    let mut fetch = None;
    eventually("the edge names a pack", || {
        let reply = cluster.client(0, "honest", "phone").sync(&install(true));
        assert_eq!(reply.status, 200, "{reply:?}");
        fetch = Fetch::parse(&SyncReply::decode(&reply.body).unwrap().pieces[0]).unwrap();
        fetch.is_some()
    });
    fetch.unwrap()
}

pub fn path_of(fetch: &Fetch) -> String {
    format!("/v1/packs/{}", fetch.id())
}

/// Checks every part against its hash.
#[track_caller]
pub fn assert_is_pack(mut bytes: &[u8], mut fetch: Fetch) {
    while let Some(length) = fetch.part_bytes() {
        fetch.open(bytes.split_off(..length).unwrap()).unwrap();
    }
    assert!(bytes.is_empty());
}

/// One connection without TLS.
pub struct Plain(pub BufReader<TcpStream>);

impl Plain {
    pub fn connect(cluster: &Cluster) -> Self {
        Self::over(TcpStream::connect(&cluster.folder.file().edges[0].client).unwrap())
    }

    pub fn over(stream: TcpStream) -> Self {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        Self(BufReader::new(stream))
    }

    pub fn send(&mut self, method: &str, path: &str, headers: &[(&str, &str)]) {
        let headers = String::from_iter(headers.iter().map(|it| format!("{}: {}\r\n", it.0, it.1)));
        let request = format!("{method} {path} HTTP/1.1\r\n{headers}\r\n");
        self.0.get_mut().write_all(request.as_bytes()).unwrap();
    }

    pub fn receive(&mut self, method: &str) -> io::Result<Reply> {
        let lines =
            (&mut self.0).lines().take_while(|line| !line.as_ref().is_ok_and(String::is_empty));
        let lines: Vec<_> = lines.collect::<Result<_, _>>()?;
        let (status, headers) = lines.split_first().ok_or(io::ErrorKind::UnexpectedEof)?;
        let headers = headers.iter().map(|line| line.split_once(": ").unwrap());
        let headers =
            headers.map(|it| (it.0.parse::<HeaderName>().unwrap(), it.1.parse().unwrap()));
        let headers: HeaderMap = headers.collect();
        let length = match &status[9..12] {
            "304" => 0,
            _ => headers["content-length"].to_str().unwrap().parse().unwrap(),
        };
        let mut body = vec![0; if method == "HEAD" { 0 } else { length }];
        self.0.read_exact(&mut body)?;
        Ok(Reply { status: status[9..12].parse().unwrap(), headers, body: body.into() })
    }

    pub fn ask(&mut self, method: &str, path: &str, headers: &[(&str, &str)]) -> Reply {
        self.send(method, path, headers);
        self.receive(method).unwrap()
    }

    fn has_ended(&mut self) -> bool {
        self.0
            .fill_buf()
            .map_or_else(|it| it.kind() == io::ErrorKind::ConnectionReset, <[u8]>::is_empty)
    }
}

fn check_ranges(fetch: Fetch, mut ask: impl FnMut(&str, &str, &[(&str, &str)]) -> Reply) {
    let (path, end) = (path_of(&fetch), fetch.range().end as usize);
    let whole = ask("GET", &path, &[]);
    assert_eq!(whole.status, 200);
    assert_eq!(whole.headers["cache-control"], "public, max-age=86400, immutable");
    assert_is_pack(&whole.body, fetch);
    let head = ask("HEAD", &path, &[]);
    assert_eq!((head.status, head.body.len()), (200, 0));
    assert_eq!(head.headers["content-length"], end.to_string());

    for (range, span) in [
        ("bytes=0-", 0..end),
        ("bytes=70001-", 70_001..end),
        ("bytes=5-5", 5..6),
        ("bytes=9-18446744073709551615", 9..end),
        ("bytes=-10", end - 10..end),
    ] {
        let part = ask("GET", &path, &[("Range", range)]);
        let told = format!("bytes {}-{}/{end}", span.start, span.end - 1);
        assert_eq!((part.status, part.headers["content-range"].to_str().unwrap()), (206, &*told));
        assert!(part.body == whole.body[span], "{range}");
    }
    for ignored in ["bytes=0-1,5-6", "bytes=6-5", "lines=1-", "bytes=x-"] {
        let reply = ask("GET", &path, &[("range", ignored)]);
        assert!(reply.status == 200 && reply.body == whole.body, "{ignored}");
    }
    assert_eq!(ask("GET", &path, &[("range", &format!("bytes={end}-"))]).status, 416);
    assert!(whole.headers.contains_key("date"));
    let etag = whole.headers["etag"].to_str().unwrap();
    let (weak, listed) = (format!("W/{etag}"), format!("\"other\", {etag}"));
    for (method, condition, status) in [
        ("GET", ("if-none-match", etag), 304),
        ("HEAD", ("if-none-match", &weak), 304),
        ("GET", ("if-none-match", &listed), 304),
        ("GET", ("if-none-match", "*"), 304),
        ("GET", ("if-none-match", "\"other\""), 206),
        ("GET", ("if-match", &listed), 206),
        ("GET", ("if-match", &weak), 412),
        ("GET", ("if-range", etag), 206),
        ("GET", ("if-range", &weak), 200),
        ("GET", ("if-range", "Fri, 08 Jan 2027 12:00:00 GMT"), 200),
        ("HEAD", ("accept", "*/*"), 200),
    ] {
        let reply = ask(method, &path, &[condition, ("range", "bytes=9-")]);
        assert_eq!(reply.status, status, "{method} {condition:?}");
        assert!(status == 412 || reply.headers["etag"] == etag);
    }
    for unknown in [&"0".repeat(32), "nonsense"] {
        let reply = ask("GET", &format!("/v1/packs/{unknown}"), &[]);
        reply.fails(404, "not_found");
        assert_eq!(reply.headers["cache-control"], "no-store");
    }
}

#[test]
fn a_pack_comes_whole_or_by_range_over_one_plain_connection_and_over_tls_with_no_token() {
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 1000);
    let (fetch, mut plain) = (named_pack(&cluster), Plain::connect(&cluster));
    check_ranges(fetch.clone(), |method, path, headers| plain.ask(method, path, headers));
    assert_eq!(
        plain.ask("GET", &format!("http://edge.test{}?x", path_of(&fetch)), &[]).status,
        200
    );
    let mut stranger = cluster.operator(0);
    stranger.authorization = None;
    check_ranges(fetch, |method, path, headers| stranger.open(method, path, headers, &[]).into());
}

#[test]
fn plain_http_serves_nothing_but_packs_and_probes_whatever_the_token() {
    let cluster = Cluster::start(PINECREST, 1);
    let token = cluster.operator(0).authorization.unwrap();
    let (pack, long) = (format!("/v1/packs/{}", "0".repeat(32)), "x".repeat(40_000));
    for (method, path, header) in [
        ("GET", "/v1/schema", ("authorization", &*token)),
        ("GET", "/metrics", ("authorization", &*token)),
        ("GET", "/console/", ("accept", "*/*")),
        ("POST", "/health", ("accept", "*/*")),
        ("POST", &pack, ("accept", "*/*")),
        // A cache in front might take the body for a second request, or the other way round.
        ("GET", &pack, ("content-length", "5")),
        ("GET", &pack, ("transfer-encoding", "chunked")),
        ("GET", &pack, ("cookie", &long)),
    ] {
        let mut plain = Plain::connect(&cluster);
        assert!(plain.ask(method, path, &[header]).fails(400, "invalid").contains("use https"));
        assert!(plain.has_ended());
    }
}

#[test]
fn probes_by_plain_http_say_what_those_over_tls_say() {
    let mut cluster = Cluster::start(PINECREST, 2);
    let probe = |cluster: &Cluster, path| Plain::connect(cluster).ask("GET", path, &[]).status;
    cluster.await_agreement();
    assert_eq!([probe(&cluster, "/health"), probe(&cluster, "/ready")], [200, 200]);
    (0..2).for_each(|seat| cluster.stop_edge(seat));
    std::fs::remove_dir_all(cluster.folder.data_path(0)).unwrap();
    cluster.start_edge(0);
    assert_eq!([probe(&cluster, "/health"), probe(&cluster, "/ready")], [200, 503]);
}

#[test]
fn requests_sent_together_are_answered_in_order_and_all_their_bytes_are_counted() {
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 1000);
    let (fetch, mut plain) = (named_pack(&cluster), Plain::connect(&cluster));
    let (before, bytes) = (metric(&cluster, "client_sent_bytes"), fetch.range().end as usize);
    plain.send("GET", &path_of(&fetch), &[]);
    plain.send("GET", &path_of(&fetch), &[("range", "bytes=-7"), ("connection", "close")]);
    assert_is_pack(&plain.receive("GET").unwrap().body, fetch);
    assert_eq!(plain.receive("GET").unwrap().body.len(), 7);
    assert!(plain.has_ended());

    assert!(metric(&cluster, "client_sent_bytes") > before + bytes);
    let figures = ["packs_made", "pack_kept_bytes", "pack_sent_bytes"];
    assert_eq!(figures.map(|name| metric(&cluster, name)), [1, bytes, bytes + 7]);
}

/// Passes clients' bytes on, as a network with faults would, and counts those that go out.
#[derive(Debug, Default)]
struct Relay(Arc<AtomicUsize>);

impl Network for Relay {
    fn dial<'a>(&'a self, edge: EdgeId, address: &'a str) -> Dialling<'a> {
        Direct.dial(edge, address)
    }

    fn admit_client(&self, mut socket: Box<dyn Stream>) -> Box<dyn Stream> {
        let ((near, mut far), sent) = (tokio::io::duplex(4096), self.0.clone());
        tokio::spawn(async move {
            let copied = tokio::io::copy_bidirectional(&mut far, &mut socket).await;
            sent.fetch_add(copied.map_or(0, |(out, _)| out as usize), Relaxed);
        });
        Box::new(near)
    }
}

#[test]
fn a_plain_download_goes_through_the_network_that_the_edge_was_given() {
    let (mut cluster, relay) = (Cluster::make(PINECREST, 1), Arc::new(Relay::default()));
    cluster.start_with(&ServeOptions { network: Some(relay.clone()), ..cluster.options(0) });
    cluster.await_ready(0);
    load_ads(&cluster, 1000);
    let (fetch, mut plain) = (named_pack(&cluster), Plain::connect(&cluster));
    let bytes = fetch.range().end as usize;
    check_ranges(fetch, |method, path, headers| plain.ask(method, path, headers));
    drop(plain);
    eventually("the relay has counted the downloads", || relay.0.load(Relaxed) > 6 * bytes);
}

#[test]
fn a_wiped_edge_sends_only_what_is_new_to_a_phone_that_last_synced_before_the_wipe() {
    let mut cluster = Cluster::start(PINECREST, 2);
    load_ads(&cluster, 600);
    cluster.await_agreement();
    let ask = |cluster: &Cluster, download_state: &DownloadState, takes_packs| {
        let mut piece = None;
        eventually("the edge gives a list", || {
            let reply =
                cluster.client(1, "honest", "phone").sync(&sync_of(download_state, takes_packs));
            piece = SyncReply::decode(&reply.body).unwrap().pieces.pop();
            piece.is_some()
        });
        piece.unwrap()
    };
    let mut download_state = new_download_state();
    let whole = ask(&cluster, &download_state, false);
    let piece = Piece::decode(download_state.request(), &whole).unwrap();
    assert_eq!(download_state.advance(&piece, Vec::new), Next::Apply);
    cluster.operator(0).write(campaigns(600..800));

    cluster.stop_edge(1);
    std::fs::remove_dir_all(cluster.folder.data_path(1)).unwrap();
    cluster.start_edge(1);
    cluster.await_ready(1);
    cluster.await_agreement();
    let news = ask(&cluster, &download_state, true);
    assert!(news.len() < whole.len() / 2);
    let piece = Piece::decode(download_state.request(), &news).unwrap();
    assert_eq!(download_state.advance(&piece, Vec::new), Next::Apply);
}

#[test]
fn syncs_name_the_cache_that_the_edge_was_given() {
    let mut cluster = Cluster::start(PINECREST, 1);
    let sync = |cluster: &Cluster| cluster.client(0, "honest", "phone").sync(&impressions(7, 1));
    assert!(!sync(&cluster).headers.contains_key("packs-at"));
    cluster.stop_edge(0);

    let with = |url: &str| ServeOptions { packs_at: Some(url.into()), ..cluster.options(0) };
    for wrong in ["cdn.example.com", "ftp://cdn.example.com", "http://cdn.example.com/?edge=0"] {
        assert!(Server::start(&with(wrong)).err().unwrap().to_string().contains("--packs-at"));
    }
    cluster.start_with(&with("https://cdn.example.com/0/"));
    assert_eq!(sync(&cluster).headers["packs-at"], "https://cdn.example.com/0");
}
