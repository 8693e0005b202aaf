//! Status, metrics, overload, the OpenAPI document, and an edge with no configuration.

use driftwood_edge::{
    ServeOptions, Server,
    api::{EdgeStatus, Schema},
    cluster::Profile,
};
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn the_checked_in_openapi_document_is_the_one_that_is_served() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(path, driftwood_edge::openapi()).unwrap();
    }
    let served = Cluster::start(PINECREST, 1).operator(0).get("/v1/openapi.json").body;
    let is_current = served == std::fs::read(path).unwrap();
    assert!(is_current, "run `UPDATE_OPENAPI=1 cargo test -p driftwood-edge openapi`");

    let text = std::str::from_utf8(&served).unwrap();
    let document: Value = text.parse().unwrap();
    for reference in text.split("\"$ref\": \"#").skip(1).map(|rest| rest.split('"').next().unwrap())
    {
        assert!(document.pointer(reference).is_some(), "{reference} is not defined");
    }
}

#[test]
fn the_schema_reads_back_as_its_type() {
    let schema = Cluster::start(KINDS, 1).operator(0).get("/v1/schema").ok();
    let weight =
        json!({"name": "weight", "type": "DOUBLE PRECISION", "nullable": false, "default": 1.5});
    assert_eq!(schema["relations"][0]["columns"][3], weight);
    assert_eq!(serde_json::from_value::<Schema>(schema).unwrap().relations.len(), 10);
}

#[test]
fn status_and_metrics_show_traffic_and_a_silent_mate() {
    let mut cluster = Cluster::start(PINECREST, 3);
    cluster.operator(1).write([contract(1), add("impressions", 7, 1)]);
    cluster.await_agreement();
    let client = cluster.operator(0);
    let status = || serde_json::from_value::<EdgeStatus>(client.get("/v1/status").ok()).unwrap();
    eventually("the batch has come", || status().received.batch_bytes > 0);
    let received = status().received;
    assert!(received.batch_bytes < received.wire_bytes);

    cluster.stop_edge(2);
    eventually("edge 2 is missed", || (status().linked, status().silent) == (vec![1], vec![2]));
    client.get("/some/unknown/path");
    let metrics = String::from_utf8(client.get("/metrics").body.into()).unwrap();
    for line in [
        "driftwood_silent_edges 1\n",
        "driftwood_rows{relation=\"contracts\"} 1\n",
        "driftwood_requests_total{route=\"other\",status=\"404\"} 1\n",
    ] {
        assert!(metrics.contains(line), "no {line:?} in {metrics}");
    }
}

#[test]
fn an_edge_whose_buffers_are_taken_says_when_to_retry_and_recovers() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    client.write((0..700).map(|id| insert("notes", json!({"shelf": "a", "id": id}))));
    client.write((0..700).map(|name| insert("colours", json!({"name": name.to_string()}))));

    // Streams that nobody reads, each with a snapshot of 490,000 rows.
    let open = || client.open("GET", "/v1/relations/painted/changes", &[], &[]);
    let mut unread = Vec::new();
    let refused = (0..20).find_map(|_| match open() {
        response if response.status() == 200 => {
            unread.push(response);
            None
        }
        response => Some(Reply::from(response)),
    });
    refused.unwrap().fails(503, "overloaded");
    drop(unread);
    eventually("the buffers are free", || open().status() == 200);
}

#[test]
fn an_edge_alone_makes_its_keys_once_and_keeps_its_profile_current() {
    let files = Cluster::make(PINECREST, 1);
    let listen = "127.0.0.1:0".parse().ok();
    let options =
        ServeOptions { cluster: None, data: Some(files.path("alone")), listen, ..files.options(0) };
    let profile =
        |server: &Server| Profile::load(&server.folder().operator_profile_path()).unwrap();

    let server = Server::start(&options).unwrap();
    let first = profile(&server);
    let reply =
        Client::new(&first, 0).post("/v1/write", json!({"ops": [contract(1)], "wait": "safe"}));
    assert_eq!(reply.ok()["state"], "safe");
    server.stop().unwrap();

    let server = Server::start(&options).unwrap();
    let second = profile(&server);
    assert_eq!((&second.token, second.edges[0].as_str()), (&first.token, server.url()));
    assert_eq!(Client::new(&second, 0).rows("contracts"), json!([{"id": 1, "active": true}]));
}

#[test]
fn an_edge_that_cannot_start_says_why() {
    let cluster = Cluster::start(PINECREST, 1);
    std::fs::write(cluster.path("wrong.sql"), "\nCREATE TABLE t (id BIGIN PRIMARY KEY);").unwrap();
    let (base, any_port) = (|| cluster.options(0), "127.0.0.1:0".parse().ok());
    for (options, reason) in [
        (base(), "cannot listen"),
        (ServeOptions { listen: any_port, listen_peers: any_port, ..base() }, "is in use"),
        (cluster.options(1), "no edge 1"),
        (ServeOptions { app: cluster.path("wrong.sql"), ..base() }, "line 2"),
        (ServeOptions { cluster: Some(cluster.path("nowhere")), ..base() }, "cluster.toml"),
    ] {
        let error = Server::start(&options).err().unwrap().to_string();
        assert!(error.contains(reason), "{error}");
    }
}
