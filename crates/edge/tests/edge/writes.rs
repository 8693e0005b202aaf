//! Writing, and bad input of every kind.

use driftwood_flow::App;
use driftwood_lattice::Lane;
use driftwood_protocol::{Cell, Update, Updates};
use serde_json::{Value, json};

use crate::harness::*;

fn offer(variable: &str, value: i64) -> Value {
    json!({"op": "offer", "variable": variable, "key": [1], "value": value})
}

fn update(key: Value, set: Value) -> Value {
    json!({"op": "update", "variable": "notes", "key": key, "set": set})
}

#[test]
fn every_kind_of_variable_takes_its_operations() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    client.write([
        insert("notes", json!({"shelf": "a", "id": 1})),
        insert("notes", json!({"shelf": "a", "id": 2})),
        update(json!(["a", 1]), json!({"body": "AP8="})),
        delete("notes", json!(["a", 2])),
        add("views", 1, 2),
        add("views", 1, 3),
        add("stock", 1, 2),
        add("stock", 1, -7),
        offer("best", 9),
        offer("best", 4),
        offer("fastest", 9),
        offer("fastest", 4),
        insert("opened", json!({"id": 1})),
        insert("tags", json!({"tag": "old"})),
        insert("tags", json!({"tag": "new"})),
        delete("tags", json!(["old"])),
        insert("visitors", json!({"name": "Ann"})),
    ]);
    for (relation, row) in [
        ("notes", json!({"shelf": "a", "id": 1, "body": "AP8=", "weight": 1.5})),
        ("views", json!({"id": 1, "count": 5})),
        ("stock", json!({"id": 1, "count": -5})),
        ("best", json!({"id": 1, "score": 9})),
        ("fastest", json!({"id": 1, "time": 4})),
        ("opened", json!({"id": 1, "flag": true})),
        ("tags", json!({"tag": "new"})),
        ("visitors", json!({"name": "Ann"})),
    ] {
        assert_eq!(client.rows(relation), json!([row]), "{relation}");
    }
}

#[test]
fn one_bad_operation_is_named_and_spoils_its_whole_write() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    client.write([insert("notes", json!({"shelf": "a", "id": 1}))]);
    let before = client.get("/v1/digests").ok();

    for (bad, reason) in [
        (insert("notes", json!({"shelf": "a"})), "ops[2]: column id needs a value"),
        (insert("notes", json!({"shelf": "a", "id": "1"})), "column id is BIGINT"),
        (insert("notes", json!({"shelf": "a", "id": 1.5})), "column id is BIGINT"),
        (insert("notes", json!({"shelf": "a", "id": u64::MAX})), "column id is BIGINT"),
        (insert("notes", json!({"shelf": "a", "id": 1, "body": "%"})), "base64"),
        (insert("notes", json!({"shelf": "a", "id": 1, "hue": 1})), "no column \"hue\""),
        (insert("notes", json!({"shelf": "a".repeat(600), "id": 1})), "key"),
        (update(json!(["a", 1]), json!({"weight": null})), "column weight"),
        (update(json!(["a", 1]), json!({"id": 2})), "key"),
        (update(json!(["a", 9]), json!({"weight": 2})), "row"),
        (delete("notes", json!(["a"])), "2 column(s)"),
        (insert("painted", json!({})), "is a view"),
        (add("notes", 1, 1), "is a table"),
        (add("views", 1, -1), "only grows"),
        (insert("views", json!({"id": 1, "count": 5})), "exactly the columns"),
        (delete("visitors", json!(["Ann"])), "only grows"),
        (json!({"op": "upsert"}), "unknown variant"),
    ] {
        let ops = [insert("colours", json!({"name": "red"})), add("views", 1, 1), bad];
        let message = client.try_write(ops).fails(400, "invalid");
        assert!(message.contains(reason), "{message:?} lacks {reason:?}");
    }
    client.try_write([add("views", 1, 1), add("nothing", 1, 1)]).fails(404, "not_found");
    assert_eq!(client.get("/v1/digests").ok(), before);
}

#[test]
fn malformed_requests_get_json_errors() {
    let cluster = Cluster::start(PINECREST, 1);
    let client = cluster.operator(0);
    let nested = "[".repeat(10_000);
    for path in
        ["write", "write/prepare", "write/commit", "read", "read-token", "threshold", "device/sync"]
    {
        let path = format!("/v1/{path}");
        for body in [&b""[..], b"{", b"{}", b"\xff\xfe", b"{\"surprise\":1}", nested.as_bytes()] {
            client.send("POST", &path, body).fails(400, "invalid");
        }
        client.get(&path).fails(405, "method_not_allowed");
    }
    for query in
        ["limit=0", "limit=x", "key=x", "key=1&key=2", "after=x", "token=x", "stale=2", "x=1"]
    {
        client.get(&format!("/v1/relations/ads?{query}")).fails(400, "invalid");
    }
    client.get("/v1/relations/%ff").fails(400, "invalid");
    client.get("/v1/relations/nothing").fails(404, "not_found");
    client.get("/v2").fails(404, "not_found");
    client.try_write([]).fails(400, "invalid");
}

#[test]
fn an_oversized_body_is_refused_with_an_error_that_its_sender_can_read() {
    let cluster = Cluster::start(PINECREST, 1);
    let phone = cluster.client(0, "phone-1", "phone");
    for path in ["/v1/write", "/v1/read", "/v1/device/sync"] {
        phone.send("POST", path, &vec![b' '; 12 << 20]).fails(413, "too_large");
    }
}

#[test]
fn a_sync_of_another_application_or_version_is_refused() {
    let cluster = Cluster::start(PINECREST, 1);
    let phone = cluster.client(0, "phone-1", "phone");
    let mut request = impressions(1, 1);
    let mut bytes = request.encode().to_vec();
    bytes[0] += 1;
    assert!(
        phone.send("POST", "/v1/device/sync", &bytes).fails(400, "invalid").contains("version")
    );
    let other =
        App::from_sql("CREATE TABLE impressions (ad BIGINT PRIMARY KEY, n COUNTER);").unwrap();
    let cell = Cell { tally: other.find("impressions").unwrap(), lane: Lane::Up, key: 1.into() };
    request.uploads[0].updates = Updates::pack([&Update { cell, amount: 1 }]).encode();
    phone.sync(&request).fails(409, "conflict");
    assert_eq!(cluster.operator(0).rows("impressions"), json!([]));
}
