//! Handshakes, who may link to an edge, and links that die without closing.

use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
};

use driftwood_edge::{ServeOptions, cluster::Addresses};
use driftwood_wire::edge::Greeting;
use prost::Message;
use rustls::{
    ClientConfig, ClientConnection, ConfigBuilder, NamedGroup, RootCertStore, StreamOwned,
    client::WantsClientCert,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

use crate::harness::*;

/// Where the fields of a hello start.
const VERSION: usize = 0;
const SEAT_LOW_BYTE: usize = 13;
const CLUSTER: usize = 4;

pub fn trusting(cluster: &Cluster) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.folder.ca_path()).unwrap()).unwrap();
    let config =
        ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions();
    config.unwrap().with_root_certificates(roots)
}

#[test]
fn no_client_can_make_an_edge_use_a_slow_curve() {
    let cluster = Cluster::start(PINECREST, 1);
    let config = Arc::new(trusting(&cluster).with_no_client_auth());
    let mut tls = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
    tls.complete_io(&mut TcpStream::connect(&cluster.folder.file().edges[0].client).unwrap())
        .unwrap();
    assert_eq!(tls.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    let key = std::fs::read_to_string(cluster.folder.path().join("edges/0/key.pem")).unwrap();
    assert!(rcgen::KeyPair::from_pem(&key).unwrap().is_compatible(&rcgen::PKCS_ECDSA_P256_SHA256));
}

/// Succeeds if the edge keeps the link long enough to send a heartbeat.
fn link(
    cluster: &Cluster,
    keys: Option<&Cluster>,
    tamper: impl Fn(&mut Vec<u8>),
) -> io::Result<()> {
    dial(cluster, keys, tamper)?.read_exact(&mut [0])
}

/// Dials edge 0 with the certificate that edge 1 of `keys` has, and says edge 1's hello as `tamper` leaves it.
fn dial(
    cluster: &Cluster,
    keys: Option<&Cluster>,
    tamper: impl Fn(&mut Vec<u8>),
) -> io::Result<StreamOwned<ClientConnection, TcpStream>> {
    let config = trusting(cluster);
    let config = match keys.map(|keys| keys.folder.path().join("edges/1")) {
        None => config.with_no_client_auth(),
        Some(path) => {
            let certificate = CertificateDer::from_pem_file(path.join("cert.pem")).unwrap();
            let key = PrivateKeyDer::from_pem_file(path.join("key.pem")).unwrap();
            config.with_client_auth_cert(vec![certificate], key).unwrap()
        }
    };
    let tls = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    let mut stream =
        StreamOwned::new(tls, TcpStream::connect(&cluster.folder.file().edges[0].peer)?);

    let mut head = [0; 3];
    stream.read_exact(&mut head)?;
    let mut theirs = vec![0; head[2].into()];
    stream.read_exact(&mut theirs)?;
    let cluster = Greeting::decode(&*theirs).unwrap().cluster;
    // The first tenure, and no address.
    let ours = Greeting { cluster, seat: 1, restoration: Some(0), ..Greeting::default() };
    let ours = ours.encode_to_vec();
    let mut hello = [&[head[VERSION], 0, ours.len() as u8], &*ours].concat();
    tamper(&mut hello);
    stream.write_all(&hello)?;
    Ok(stream)
}

#[test]
fn only_an_edge_of_this_cluster_in_its_own_seat_may_link() {
    let (mut cluster, other) = (Cluster::make(PINECREST, 3), Cluster::make(PINECREST, 3));
    cluster.start_edge(0);
    let ours = Some(&cluster);
    link(&cluster, ours, |_| ()).unwrap();

    link(&cluster, None, |_| ()).unwrap_err();
    link(&cluster, Some(&other), |_| ()).unwrap_err();
    link(&cluster, ours, |hello| hello[SEAT_LOW_BYTE] = 2).unwrap_err();
    for field in [VERSION, CLUSTER] {
        link(&cluster, ours, |hello| hello[field] ^= 0x80).unwrap_err();
    }
}

#[test]
fn an_edge_from_before_c662031f_may_not_link() {
    let mut cluster = Cluster::make(PINECREST, 2);
    cluster.start_edge(0);
    let without_its_restore = |hello: &mut Vec<u8>| {
        let greeting = Greeting::decode(&*hello.split_off(3)).unwrap();
        let greeting = Greeting { restoration: None, ..greeting }.encode_to_vec();
        hello[2] = greeting.len() as u8;
        hello.extend(greeting);
    };
    link(&cluster, Some(&cluster), |_| ()).unwrap();
    link(&cluster, Some(&cluster), without_its_restore).unwrap_err();
}

#[test]
fn a_message_that_is_too_long_ends_its_link_and_garbage_ends_nothing() {
    let mut cluster = Cluster::make(PINECREST, 2);
    cluster.start_edge(0);
    link(&cluster, Some(&cluster), |hello| hello.extend([0x7f, 0xff, 0xff, 0xff])).unwrap_err();
    link(&cluster, Some(&cluster), |hello| hello.extend([0, 0, 0, 3, 1, 0xff, 0xff])).unwrap();
    cluster.start_edge(1);
    cluster.await_agreement();
}

#[test]
fn a_link_that_rests_outlasts_a_silence_that_ends_any_other() {
    let mut cluster = Cluster::make(PINECREST, 2);
    cluster.start_edge(0);
    let (heartbeat, rest) = ([0; 4], [0x80, 0, 0, 0]);
    let [mut silent, mut resting] = [heartbeat, rest]
        .map(|it| dial(&cluster, Some(&cluster), |hello| hello.extend(it)).unwrap());
    while silent.read_exact(&mut [0]).is_ok() {}
    // More heartbeats than it can have been sent before its rest.
    for _ in 0..2 {
        resting.write_all(&heartbeat).unwrap();
        resting.read_exact(&mut [0]).unwrap();
    }
}

#[test]
fn an_edge_of_another_cluster_at_a_mates_address_is_told_nothing() {
    let (mut cluster, mut other) = (Cluster::start(PINECREST, 3), Cluster::make(PINECREST, 3));
    cluster.stop_edge(1);
    let listen_peers = cluster.folder.file().edges[1].peer.parse().ok();
    other.start_with(&ServeOptions { listen_peers, ..other.options(1) });

    cluster.operator(0).write([contract(1)]);
    let (intruder, sent) =
        (other.operator(1), |status: Reply| status.ok()["sent"]["wire_bytes"] != 0);
    eventually("the intruder has been dialled", || sent(intruder.get("/v1/status")));
    cluster.await_agreement();
    assert_eq!(intruder.get("/v1/relations/contracts?stale=true").ok()["total"], 0);
    intruder.get("/ready").fails(503, "catching_up");
}

/// Relays connections from `from` to `to`. Each increment of the counter makes those that are
/// open swallow everything from then on, without closing, as if their peer had lost power.
fn relay(from: &str, to: SocketAddr) -> Arc<AtomicUsize> {
    let (listener, outages) = (TcpListener::bind(from).unwrap(), Arc::new(AtomicUsize::new(0)));
    let counter = outages.clone();
    thread::spawn(move || {
        let mut kept_open = Vec::new();
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(to) else { continue };
            for (source, sink) in [(&near, &far), (&far, &near)] {
                let (mut source, mut sink) =
                    (source.try_clone().unwrap(), sink.try_clone().unwrap());
                let (outages, born, mut bytes) = (outages.clone(), outages.load(SeqCst), [0; 4096]);
                thread::spawn(move || {
                    while let Ok(length @ 1..) = source.read(&mut bytes) {
                        if outages.load(SeqCst) == born {
                            drop(sink.write_all(&bytes[..length]));
                        }
                    }
                });
            }
            kept_open.push((near, far));
        }
    });
    counter
}

#[test]
fn a_link_that_dies_without_closing_is_dialled_again() {
    let mut cluster = Cluster::make(PINECREST, 2);
    let hidden = Addresses::loopback(1).unwrap()[0].peer.parse().unwrap();
    let outages = relay(&cluster.folder.file().edges[1].peer, hidden);
    cluster.start_with(&ServeOptions { listen_peers: Some(hidden), ..cluster.options(1) });
    cluster.start_edge(0);
    cluster.await_agreement();

    outages.fetch_add(1, SeqCst);
    cluster.operator(0).write([contract(1)]);
    cluster.await_agreement();
}
