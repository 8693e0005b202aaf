//! What a browser needs: a public certificate, and leave for its page's origin.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use driftwood_edge::{ServeError, ServeOptions, Server};
use rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::harness::*;

/// Writes a new certificate for `localhost` and `www.test`, and gives roots that trust only it.
fn issue(cluster: &Cluster) -> RootCertStore {
    let made = rcgen::generate_simple_self_signed(["localhost".into(), "www.test".into()]).unwrap();
    fs::write(cluster.path("public.pem"), made.cert.pem()).unwrap();
    fs::write(cluster.path("public.key"), made.signing_key.serialize_pem()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    roots
}

fn shakes_hands(cluster: &Cluster, roots: &RootCertStore, name: &'static str, alpn: bool) -> bool {
    let config =
        ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions();
    let mut config = config.unwrap().with_root_certificates(roots.clone()).with_no_client_auth();
    config.alpn_protocols = if alpn { vec!["h2".into(), "http/1.1".into()] } else { Vec::new() };
    let mut socket = TcpStream::connect(&cluster.folder.file().edges[0].client).unwrap();
    let mut tls = ClientConnection::new(config.into(), name.try_into().unwrap()).unwrap();
    tls.complete_io(&mut socket).is_ok()
}

#[test]
fn browsers_get_the_public_certificate_as_it_is_renewed_and_our_clients_the_clusters() {
    let mut cluster = Cluster::make(PINECREST, 1);
    let roots = issue(&cluster);
    let (tls_cert, tls_key) = (Some(cluster.path("public.pem")), Some(cluster.path("public.key")));
    let options = ServeOptions { tls_cert, tls_key, ..cluster.options(0) };
    let own_key = Some(cluster.folder.path().join("edges/0/key.pem"));
    let mismatched = Server::start(&ServeOptions { tls_key: own_key, ..options.clone() });
    assert!(matches!(mismatched, Err(ServeError::PublicCertificate(..))));
    cluster.start_with(&options);
    cluster.await_ready(0);

    assert!(shakes_hands(&cluster, &roots, "localhost", true));
    assert!(shakes_hands(&cluster, &roots, "www.test", false));
    let mut profile = cluster.operator_profile();
    profile.edges[0] = profile.edges[0].replace("127.0.0.1", "localhost");
    Client::new(&profile, 0).get("/v1/cluster").ok();

    let renewed = issue(&cluster);
    eventually("the renewal is taken up", || shakes_hands(&cluster, &renewed, "www.test", true));
}

#[test]
fn only_the_origins_that_are_named_may_call_the_api() {
    let mut cluster = Cluster::make(PINECREST, 1);
    let allowing =
        |origin: &str| ServeOptions { allow_origins: vec![origin.into()], ..cluster.options(0) };
    for wrong in ["game.test", "https://game.test/play", "https://*.test", "null"] {
        assert!(matches!(Server::start(&allowing(wrong)), Err(ServeError::Origin(_))), "{wrong}");
    }
    let options = allowing("https://Game.test:443/");
    cluster.start_with(&options);
    cluster.await_ready(0);
    let (operator, mut page) = (cluster.operator(0), cluster.operator(0));
    page.authorization = None;
    let ask = |client: &Client, method, path, origin| {
        let headers = [("origin", origin), ("access-control-request-method", "POST")];
        let reply = Reply::from(client.open(method, path, &headers, &[]));
        let allowed = reply.headers.get("access-control-allow-origin");
        (reply.status, allowed.is_some_and(|it| it == origin), reply.headers)
    };
    let (status, is_allowed, headers) = ask(&page, "OPTIONS", "/v1/write", "https://game.test");
    assert!(status == 200 && is_allowed);
    assert!(headers["access-control-allow-headers"].to_str().unwrap().contains("authorization"));
    assert!(headers["access-control-allow-headers"].to_str().unwrap().contains("remnant-bytes"));
    let exposed = &ask(&operator, "GET", "/v1/edges", "https://game.test").2;
    assert_eq!(exposed["access-control-expose-headers"], "retry-after,packs-at,edges-revision");
    assert!(matches!(ask(&operator, "GET", "/v1/schema", "https://game.test"), (200, true, _)));
    assert!(matches!(ask(&page, "GET", "/v1/schema", "https://game.test"), (401, true, _)));
    assert!(!ask(&page, "OPTIONS", "/v1/write", "https://other.test").1);
    assert!(!ask(&operator, "GET", "/v1/schema", "https://other.test").1);

    cluster.stop_edge(0);
    cluster.start_edge(0);
    assert!(!ask(&cluster.operator(0), "GET", "/health", "https://game.test").1);
}

/// The whole answer, in lower case, to a request by plain HTTP.
fn ask_without_tls(cluster: &Cluster, request: &str, headers: &[(&str, &str)]) -> String {
    let mut socket = TcpStream::connect(&cluster.folder.file().edges[0].client).unwrap();
    let headers = String::from_iter(headers.iter().map(|(name, it)| format!("{name}: {it}\r\n")));
    write!(socket, "{request} HTTP/1.1\r\nhost: a\r\nconnection: close\r\n{headers}\r\n").unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    answer.to_lowercase()
}

#[test]
fn plain_http_serves_a_device_only_if_asked_to_and_only_for_a_local_page_with_a_token() {
    let mut cluster = Cluster::make(PINECREST, 1);
    cluster.start_with(&ServeOptions { local_pages: true, ..cluster.options(0) });
    cluster.await_ready(0);
    let token = format!("Bearer {}", cluster.operator_profile().token);
    let (token, local) = (("authorization", &*token), ("origin", "http://localhost:5173"));
    let answer = ask_without_tls(&cluster, "GET /v1/edges", &[token, local]);
    assert!(answer.starts_with("http/1.1 200"), "{answer}");
    assert!(answer.contains("access-control-allow-origin: http://localhost:5173"), "{answer}");
    for (request, headers, status) in [
        ("GET /v1/edges", &[local][..], 401),
        ("POST /v1/device/sync", &[local], 401),
        ("GET /v1/schema", &[token, local], 404),
        ("GET /v1/edges", &[token], 400),
        ("GET /v1/edges", &[token, ("origin", "http://localhost.test")], 400),
        ("GET /v1/edges", &[token, ("origin", "null")], 400),
    ] {
        let answer = ask_without_tls(&cluster, request, headers);
        assert!(answer.starts_with(&format!("http/1.1 {status}")), "{headers:?}: {answer}");
    }
    cluster.stop_edge(0);
    cluster.start_edge(0);
    assert!(
        ask_without_tls(&cluster, "GET /v1/edges", &[token, local]).starts_with("http/1.1 400")
    );
}

#[test]
fn any_page_may_read_a_pack_and_a_cache_need_keep_only_one_copy() {
    let mut cluster = Cluster::make(PINECREST, 1);
    let allow_origins = vec!["https://game.test".into()];
    cluster.start_with(&ServeOptions { allow_origins, ..cluster.options(0) });
    cluster.await_ready(0);
    let path = format!("/v1/packs/{}", "0".repeat(32));
    for method in ["GET", "OPTIONS"] {
        let headers = [("origin", "https://other.test"), ("access-control-request-method", "GET")];
        let reply = Reply::from(cluster.operator(0).open(method, &path, &headers, &[]));
        assert_eq!(reply.headers["access-control-allow-origin"], "*");
        assert!(!reply.headers.contains_key("vary"));
    }
    let answer = ask_without_tls(&cluster, &format!("GET {path}"), &[]);
    assert!(answer.contains("access-control-allow-origin: *"), "{answer}");
}
