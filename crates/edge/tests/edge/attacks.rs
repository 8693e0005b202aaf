//! Clients that try to take what others need.

use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_edge::Server;
use driftwood_protocol::{Upload, download::Fetch};
use rustls::{ClientConnection, StreamOwned};
use serde_json::json;
use socket2::{Domain, Socket, Type};

use crate::{harness::*, links::trusting, packs::*};

/// How many connections an edge holds for clients.
const CONNECTIONS: usize = 4096;

/// A test that fills a port takes 8,000 descriptors, and several together could run out.
fn take_turns() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

fn connect(address: &str) -> TcpStream {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    TcpStream::connect(address).unwrap()
}

/// A connection that takes hardly more than its owner reads.
fn connect_narrowly(cluster: &Cluster) -> TcpStream {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let address: SocketAddr = cluster.folder.file().edges[0].client.parse().unwrap();
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(8 << 10).unwrap();
    socket.connect(&address.into()).unwrap();
    socket.into()
}

/// A plain connection on which `path` has been asked for, and nothing read.
fn begin_download(cluster: &Cluster, path: &str) -> Plain {
    let mut plain = Plain::over(connect_narrowly(cluster));
    plain.send("GET", path, &[]);
    plain
}

/// A download that goes on only when it is told to.
struct Download {
    plain: Plain,
    body: Vec<u8>,
}

impl Download {
    fn begin(cluster: &Cluster, path: &str) -> Self {
        let mut plain = begin_download(cluster, path);
        // This leaves the body unread.
        assert_eq!(plain.receive("HEAD").unwrap().status, 200);
        Self { plain, body: Vec::new() }
    }

    fn read(&mut self, bytes: u64) {
        (&mut self.plain.0).take(bytes).read_to_end(&mut self.body).unwrap();
    }

    fn finish(mut self, fetch: Fetch) {
        self.read(fetch.range().end - self.body.len() as u64);
        assert_is_pack(&self.body, fetch);
    }
}

/// A connection on which `request` has been sent, with a phone's token.
fn send(cluster: &Cluster, subject: &str, request: &str) -> impl Read + use<> {
    send_over(connect(&cluster.folder.file().edges[0].client), cluster, subject, request)
}

fn send_over(
    tcp: TcpStream,
    cluster: &Cluster,
    subject: &str,
    request: &str,
) -> StreamOwned<ClientConnection, TcpStream> {
    let token = cluster.folder.signer().unwrap().mint(subject, "phone", 0, PATIENCE);
    let config = Arc::new(trusting(cluster).with_no_client_auth());
    let tls = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(tls, tcp);
    stream.sock.set_nodelay(true).unwrap();
    let request = format!("{request}\r\nauthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

#[test]
fn silent_connections_give_way_to_a_phone() {
    let _turn = take_turns();
    let cluster = Cluster::start(PINECREST, 1);
    let address = &cluster.folder.file().edges[0].client;
    let mut silent = Vec::new();
    // A few at a time, or admission control would close them before they had filled the port.
    eventually("the port has been full, and has made room", || {
        silent.extend((0..128).map(|_| connect(address)));
        assert_eq!(cluster.client(0, "honest", "phone").sync(&impressions(7, 1)).status, 200);
        metric(&cluster, "evicted_connections") > 100
    });
}

#[test]
fn a_burst_of_silent_connections_does_not_keep_a_phone_out() {
    let _turn = take_turns();
    let cluster = Cluster::start(PINECREST, 1);
    let address = &cluster.folder.file().edges[0].client;
    let _silent = Vec::from_iter((0..CONNECTIONS + 100).map(|_| connect(address)));
    assert_eq!(cluster.client(0, "honest", "phone").sync(&impressions(7, 1)).status, 200);
}

#[test]
fn idle_connections_with_good_tokens_give_way_to_a_phone_but_streams_do_not() {
    let _turn = take_turns();
    let cluster = Cluster::start(PINECREST, 1);
    let mut stream = cluster.operator(0).stream("contracts", None).skip(2);
    let idle = |n: usize| send(&cluster, &n.to_string(), "GET /v1/schema HTTP/1.1");
    let _idle = Vec::from_iter((0..CONNECTIONS).map(idle));
    assert_eq!(cluster.client(0, "honest", "phone").sync(&impressions(7, 1)).status, 200);
    assert!(metric(&cluster, "evicted_connections") > 0, "it got in only by a time limit");
    cluster.operator(0).write([contract(1)]);
    assert_eq!(stream.next().unwrap().2["added"], json!([{"id": 1, "active": true}]));
}

#[test]
fn stalled_readers_of_a_pack_give_way_to_a_phone_and_to_a_reader_that_goes_on() {
    let _turn = take_turns();
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 6000);
    let fetch = named_pack(&cluster);
    let (path, mut stalled) = (path_of(&fetch), Vec::new());
    let mut oldest = Download::begin(&cluster, &path);
    while stalled.len() < CONNECTIONS + 100 {
        stalled.extend((0..200).map(|_| begin_download(&cluster, &path)));
        oldest.read(200 << 10);
    }
    Download::begin(&cluster, &path_of(&named_pack(&cluster))).finish(fetch.clone());
    oldest.finish(fetch);
    assert!(metric(&cluster, "evicted_connections") > 1000, "they left only by a time limit");
    let end = stalled[0].receive("GET").unwrap_err().kind();
    assert_eq!(end, io::ErrorKind::ConnectionReset, "the kernel kept what it had not sent");
}

#[test]
fn silent_connections_do_not_push_out_a_reader_of_a_pack() {
    let _turn = take_turns();
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 1000);
    let fetch = named_pack(&cluster);
    let download = Download::begin(&cluster, &path_of(&fetch));
    let address = &cluster.folder.file().edges[0].client;
    let _silent = Vec::from_iter((0..CONNECTIONS + 100).map(|_| connect(address)));
    eventually("the port has made room", || metric(&cluster, "evicted_connections") > 100);
    download.finish(fetch);
}

#[test]
#[cfg(target_os = "linux")]
fn little_of_a_pack_is_buffered_for_a_reader_that_has_stalled() {
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 3000);
    let path = path_of(&named_pack(&cluster));
    let _plain = begin_download(&cluster, &path);
    eventually("the edge waits for the reader", || metric(&cluster, "slow_readers") == 1);
    let plain_bytes = metric(&cluster, "pack_sent_bytes");
    let request = format!("GET {path} HTTP/1.1");
    let _tls = send_over(connect_narrowly(&cluster), &cluster, "mallory", &request);
    eventually("the edge waits for both", || metric(&cluster, "slow_readers") == 2);
    let tls_bytes = metric(&cluster, "pack_sent_bytes") - plain_bytes;
    assert!(plain_bytes <= 128 << 10 && tls_bytes <= 192 << 10, "{plain_bytes}, {tls_bytes}");
}

#[test]
fn stalled_readers_of_large_pages_never_keep_a_phone_out_and_soon_lose_their_pages() {
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 4000);
    let path = "/v1/relations/ads?limit=100000";
    let ask = |n: usize| {
        let request = format!("GET {path} HTTP/1.1");
        let mut stream = send_over(connect_narrowly(&cluster), &cluster, &n.to_string(), &request);
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let _stalled = Vec::from_iter((0..40).map(ask));
    let fetch = named_pack(&cluster);
    Download::begin(&cluster, &path_of(&fetch)).finish(fetch);
    eventually("they are evicted", || metric(&cluster, "evicted_connections") > 0);
    eventually("a page is served", || cluster.operator(0).get(path).status == 200);
}

#[test]
fn while_stalled_readers_hold_large_replies_a_download_with_no_pack_comes_in_small_pieces() {
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 4000);
    let (sync, mut stalled) = (install(false), Vec::new());
    let body = sync.encode();
    let head = format!("POST /v1/device/sync HTTP/1.1\r\ncontent-length: {}", body.len());
    eventually("a piece is small", || {
        let subject = stalled.len().to_string();
        let mut stream = send_over(connect_narrowly(&cluster), &cluster, &subject, &head);
        stream.write_all(&body).unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stalled.push(stream);
        let reply = cluster.client(0, "honest", "phone").sync(&sync);
        assert_eq!(reply.status, 200, "{reply:?}");
        (32 << 10..128 << 10).contains(&reply.body.len())
    });
}

#[test]
fn strangers_at_the_peer_port_give_way_to_a_mate() {
    let mut cluster = Cluster::make(PINECREST, 2);
    cluster.start_edge(0);
    let address = &cluster.folder.file().edges[0].peer;
    let _silent = Vec::from_iter((0..400).map(|_| connect(address)));
    cluster.start_edge(1);
    cluster.await_agreement();
    assert!(metric(&cluster, "evicted_connections") > 100, "it got in only by a time limit");
}

#[test]
fn one_phone_holds_only_a_few_connections_however_slow_it_is() {
    let cluster = Cluster::start(PINECREST, 1);
    let unfinished = "POST /v1/device/sync HTTP/1.1\r\ncontent-length: 4000000";
    let slow = Vec::from_iter((0..100).map(|_| send(&cluster, "mallory", unfinished)));
    let another = || cluster.client(0, "mallory", "phone").get("/v1/schema");
    assert!(another().fails(429, "slow_down").contains("8 connections"));
    assert_eq!(cluster.client(0, "honest", "phone").sync(&impressions(7, 1)).status, 200);
    drop(slow);
    eventually("its places are free again", || another().status == 200);
}

#[test]
fn a_connection_that_leaves_tls_serves_only_packs_and_keeps_nothing_of_its_token() {
    let cluster = Cluster::start(PINECREST, 1);
    load_ads(&cluster, 1000);
    let (fetch, address) = (named_pack(&cluster), &cluster.folder.file().edges[0].client);
    let leave_tls = |_| {
        let mut tls = send_over(connect(address), &cluster, "ann", "HEAD /v1/edges HTTP/1.1");
        let mut head = [0; 1000];
        assert!(tls.read(&mut head).unwrap() > 0 && head.starts_with(b"HTTP/1.1 200"));
        let mut plain = Plain::over(tls.sock);
        assert_is_pack(&plain.ask("GET", &path_of(&fetch), &[]).body, fetch.clone());
        plain
    };
    // More than one subject may hold.
    for mut plain in Vec::from_iter((0..10).map(leave_tls)) {
        assert!(plain.ask("GET", "/v1/edges", &[]).fails(400, "invalid").contains("use https"));
    }
}

#[test]
fn a_phone_that_writes_too_fast_is_told_how_long_to_wait() {
    let cluster = Cluster::start(PINECREST, 1);
    let phone = cluster.client(0, "mallory", "phone");
    let mut most = impressions(7, 10_000_000);
    most.uploads = (0..16).map(|nonce| Upload { nonce, ..most.uploads[0].clone() }).collect();
    let began = std::time::Instant::now();
    // Each request gets one more of them in, since those that it repeats are free.
    let mut replies = (0..16).map(|_| phone.sync(&most)).enumerate();
    let (taken, delayed) = replies.find(|(_, reply)| reply.status != 200).unwrap();
    assert!((10..=11).contains(&taken), "{taken} allowances at once");
    delayed.fails(429, "slow_down");
    let wait_s: u64 = delayed.headers["retry-after"].to_str().unwrap().parse().unwrap();
    // An allowance costs a minute, and ten are on credit.
    let owed_s = (60 * (taken as u64 - 10)).saturating_sub(began.elapsed().as_secs() + 1);
    assert!((owed_s.max(1)..=62).contains(&wait_s), "it is told to wait {wait_s} s");
    most.uploads.truncate(taken);
    assert_eq!(phone.sync(&most).status, 200, "a resend is free");
    assert_eq!(cluster.operator(0).rows("impressions")[0]["count"], taken * 10_000_000);
}

#[test]
fn nothing_that_a_client_sends_is_ever_decompressed() {
    let cluster = Cluster::start(PINECREST, 1);
    // A zstd frame of 10,000 blocks, each 128 KB of spaces: 40 KB for 1.3 GB.
    let header = [0x28, 0xb5, 0x2f, 0xfd, 0x00, 0x38];
    let block = |is_last| [0x02 | u8::from(is_last), 0x00, 0x10, b' '];
    let bomb = [&header[..], &block(false).repeat(9999), &block(true)].concat();
    for path in ["/v1/write", "/v1/read", "/v1/device/sync"] {
        let reply = cluster.operator(0).open("POST", path, &[("content-encoding", "zstd")], &bomb);
        Reply::from(reply).fails(400, "invalid");
    }
}

#[test]
fn an_edge_with_a_damaged_database_says_so_and_tells_its_mates_nothing() {
    let mut cluster = Cluster::start(PINECREST, 3);
    let payload = "Pinecrest sells the finest pine!";
    let row = json!({"id": 7, "contract": 1, "cap": 5, "payload": BASE64_STANDARD.encode(payload)});
    cluster.operator(0).write([contract(1), insert("campaigns", row)]);
    cluster.await_agreement();
    let before = cluster.operator(1).get("/v1/digests").ok();

    cluster.stop_edge(0);
    let path = cluster.folder.data_path(0).join("driftwood.db");
    let mut file = std::fs::read(&path).unwrap();
    let copies = file.windows(payload.len()).enumerate().filter(|it| it.1 == payload.as_bytes());
    Vec::from_iter(copies.map(|(at, _)| at)).into_iter().for_each(|at| file[at] ^= 1);
    std::fs::write(&path, file).unwrap();
    let error = Server::start(&cluster.options(0)).err().unwrap().to_string();
    assert!(error.contains("damaged"), "{error}");

    std::fs::remove_dir_all(cluster.folder.data_path(0)).unwrap();
    cluster.start_edge(0);
    cluster.await_agreement();
    assert_eq!(cluster.operator(0).get("/v1/digests").ok(), before);
}

#[test]
fn a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends() {
    let cluster = Cluster::start(PINECREST, 1);
    let client = cluster.operator(0);
    assert_eq!(client.send("POST", "/nowhere", b"body").headers["connection"], "close");
    assert!(!client.get("/nowhere").headers.contains_key("connection"));
}
