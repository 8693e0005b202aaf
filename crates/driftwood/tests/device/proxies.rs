//! Syncs and commands through what stands between a client and an edge.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use driftwood::{Error, Write};
use driftwood_client::{Client, Profile};
use driftwood_testkit::Gateway;
use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1};

use crate::cluster::{Cluster, play};

const EXPIRED: &str = r#"{"error": {"code": "unauthorized", "message": "the token has expired"}}"#;

fn client(cluster: &Cluster, edges: Vec<String>) -> Client {
    let config = cluster.config("a");
    Client::starting_at(&Profile { edges, token: config.token, ca: config.ca_pem }, 0).unwrap()
}

#[test]
fn a_terminator_without_x25519_or_without_tls_1_3_is_reached() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    for gateway in [
        Gateway { groups: vec![SECP256R1], ..Gateway::default() },
        Gateway { groups: vec![SECP384R1], ..Gateway::default() },
        Gateway {
            groups: vec![SECP256R1],
            versions: vec![&rustls::version::TLS12],
            ..Gateway::default()
        },
    ] {
        let url = gateway.start(&cluster);
        assert!(phone.sync_at(&url).unwrap().current);
        client(&cluster, vec![url]).schema().unwrap();
    }
}

#[test]
fn a_refusal_by_a_gateway_or_by_edges_with_wrong_clocks_is_not_the_last_word() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    for (status, body) in [(404, "<html>"), (401, ""), (403, r#"{"error": "no"}"#), (401, EXPIRED)]
    {
        let wrong = || Gateway::answering(status, body).start(&cluster);
        let urls = vec![wrong(), wrong(), cluster.url(0)];
        phone.set_edges(&urls).unwrap();
        play(&phone, 1);
        assert!(phone.sync().unwrap().safe, "{status} {body}");
        client(&cluster, urls).schema().unwrap();
    }
    cluster.assert_count(4);
}

#[test]
fn a_token_that_every_edge_refuses_is_shown_to_three() {
    let (cluster, refuser) = (Cluster::stopped(1), Gateway::answering(401, EXPIRED));
    let (phone, urls) = (cluster.phone("a"), [(); 8].map(|()| refuser.start(&cluster)));
    phone.set_edges(&urls).unwrap();
    assert!(matches!(phone.sync(), Err(Error::Unauthorized { .. })));
    assert_eq!(refuser.requests.swap(0, SeqCst), 3);
    let error = client(&cluster, urls.into()).schema().unwrap_err();
    assert_eq!((&*error.to_string(), refuser.requests.load(SeqCst)), ("the token has expired", 3));
}

#[test]
fn a_backlog_gets_through_a_proxy_that_refuses_large_bodies() {
    let cluster = Cluster::running(1);
    let limited = |body_bytes_max| Gateway { body_bytes_max, ..Gateway::default() }.start(&cluster);
    let phone = cluster.phone("a");
    let songs = (0..40_000_i64).map(|n| n.wrapping_mul(0x1234_5678_9abc_def1));
    let plays = Vec::from_iter(songs.map(|song| Write::add("plays", song, 1)));
    plays.chunks(10_000).for_each(|call| _ = phone.write(call).unwrap());
    play(&phone, 1);
    let error = phone.sync_at(&limited(1000)).unwrap_err();
    assert!(error.to_string().contains("413"), "{error}");
    drop(phone);

    let phone = cluster.phone("a");
    let report = phone.sync_at(&limited(64 << 10)).unwrap();
    assert!(report.safe && report.current);
    cluster.assert_count(1);
    let reader = cluster.phone("b");
    reader.sync().unwrap();
    assert_eq!(reader.rows("plays").unwrap().len(), 40_001);
}

#[test]
fn a_proxy_is_shown_its_password() {
    let (cluster, proxy) = (Cluster::stopped(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut config = cluster.config("a");
    config.proxy = Some(format!("http://ann:p%40ss@{}", proxy.local_addr().unwrap()));
    let head = thread::spawn(move || {
        let lines = BufReader::new(proxy.accept().unwrap().0).lines().map(Result::unwrap);
        Vec::from_iter(lines.take_while(|line| !line.is_empty()))
    });
    assert!(cluster.open("a", config).sync_at(&cluster.url(0)).is_err());
    assert!(head.join().unwrap().contains(&"Proxy-Authorization: Basic YW5uOnBAc3M=".into()));
}
