//! Keys, pages, thresholds and read tokens.

use serde_json::{Value, json};

use crate::harness::*;

fn note(shelf: &str, id: i64) -> Value {
    insert("notes", json!({"shelf": shelf, "id": id}))
}

/// All the rows of a read, fetched `limit` at a time.
fn paged(client: &Client, relation: &str, key: Value, limit: usize) -> Value {
    let (mut rows, mut after) = (Vec::new(), Value::Null);
    loop {
        let request = json!({"relation": relation, "key": key, "limit": limit, "after": after});
        let mut page = client.post("/v1/read", request).ok();
        after = page["next"].take();
        let page = page["rows"].as_array_mut().unwrap();
        assert!(page.len() == limit || after.is_null());
        rows.append(page);
        if after.is_null() {
            return rows.into();
        }
    }
}

#[test]
fn pages_add_up_to_the_whole_also_under_a_key_and_of_a_product() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    client
        .write(["a", "b", "c"].into_iter().flat_map(|shelf| (0..5).map(move |id| note(shelf, id))));
    client.write(["blue", "green", "red"].map(|name| insert("colours", json!({"name": name}))));

    for (relation, key, query, count) in [
        ("notes", json!([]), "", 15),
        ("notes", json!(["b"]), "key=b", 5),
        ("notes", json!(["b", 3]), "key=b&key=3", 1),
        ("notes", json!(["z"]), "key=z", 0),
        ("painted", json!([]), "", 45),
        ("painted", json!(["green"]), "key=green", 15),
        ("painted", json!(["green", "b"]), "key=green&key=b", 5),
    ] {
        let whole = client.rows(&format!("{relation}?{query}"));
        assert_eq!(whole.as_array().unwrap().len(), count, "{relation} {key}");
        for limit in [1, 2, 5] {
            assert_eq!(paged(&client, relation, key.clone(), limit), whole, "{relation} {key}");
        }
    }
}

#[test]
fn a_row_that_changes_between_pages_is_not_given_twice() {
    let cluster = Cluster::start(PINECREST, 1);
    let client = cluster.operator(0);
    client.write([campaign(1, 10), campaign(2, 10)]);
    let first = client.get("/v1/relations/campaigns?limit=1").ok();
    assert_eq!(first["total"], 2);
    client.write([campaign(1, 20)]);
    let rest = client.rows(&format!("campaigns?after={}", first["next"].as_str().unwrap()));
    assert_eq!(rest, client.rows("campaigns?key=2"));
}

#[test]
fn a_page_of_large_rows_ends_early() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    for id in 0..100 {
        client.write([insert(
            "notes",
            json!({"shelf": "a", "id": id, "body": "AAAA".repeat(20_000)}),
        )]);
    }
    let page = client.get("/v1/relations/notes").ok();
    assert!(page["rows"].as_array().unwrap().len() < 100 && page["next"].is_string());
}

#[test]
fn a_threshold_read_waits_for_writes_at_other_edges() {
    let cluster = Cluster::start(KINDS, 2);
    let request = |timeout_ms| json!({"variable": "views", "key": [1], "until": {"at_least": 5}, "timeout_ms": timeout_ms});
    let (reader, writer) = (cluster.operator(0), cluster.operator(1));
    writer.write([add("views", 1, 4)]);
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| reader.post("/v1/threshold", request(30_000)));
        reader.post("/v1/threshold", request(200)).fails(503, "not_reached");
        writer.write([add("views", 1, 2)]);
        assert_eq!(waiting.join().unwrap().ok()["rows"], json!([{"id": 1, "count": 6}]));
    });
}

#[test]
fn only_conditions_that_stay_true_are_thresholds() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    let offer = |variable| json!({"op": "offer", "variable": variable, "key": [1], "value": 3});
    client.write([offer("best"), offer("fastest"), insert("opened", json!({"id": 1}))]);
    let ask = |variable, key, until| {
        client.post(
            "/v1/threshold",
            json!({"variable": variable, "key": key, "until": until, "timeout_ms": 1000}),
        )
    };
    ask("best", json!([1]), json!({"at_least": 3})).ok();
    ask("fastest", json!([1]), json!({"at_most": 3})).ok();
    ask("opened", json!([1]), json!("present")).ok();
    ask("fastest", json!([2]), json!({"at_most": 3})).fails(503, "not_reached");

    ask("views", json!([1]), json!({"at_most": 3})).fails(400, "invalid");
    ask("stock", json!([1]), json!({"at_least": 0})).fails(400, "invalid");
    ask("tags", json!(["a"]), json!("present")).fails(400, "invalid");
    ask("colours", json!(["red"]), json!("present")).fails(400, "invalid");
}

#[test]
fn an_edge_that_is_behind_a_read_token_says_so_and_answers_once_it_is_not() {
    let mut cluster = Cluster::start(PINECREST, 2);
    cluster.stop_edge(1);
    let writer = cluster.operator(0);
    let written = writer.write([contract(1), add("impressions", 7, 3)]);
    let read = writer.get("/v1/relations/impressions").ok()["token"].take();
    let reads =
        json!({"reads": [{"relation": "impressions", "key": [7]}, {"relation": "contracts"}]});
    let asked = writer.post("/v1/read-token", reads).ok()["token"].take();
    let paths = [written.as_str(), read.as_str().unwrap(), asked.as_str().unwrap()]
        .map(|token| format!("impressions?token={token}"));

    cluster.stop_edge(0);
    cluster.start_edge(1);
    let reader = cluster.operator(1);
    assert_eq!(reader.rows("impressions"), json!([]));
    for path in &paths {
        reader.get(&format!("/v1/relations/{path}")).fails(503, "behind");
    }

    cluster.start_edge(0);
    for path in &paths {
        eventually("the token is reached", || {
            reader.get(&format!("/v1/relations/{path}")).status == 200
        });
        assert_eq!(reader.rows(path), json!([{"campaign": 7, "count": 3}]));
    }
}

#[test]
fn two_read_tokens_join_into_one_that_stands_for_both() {
    let mut cluster = Cluster::start(PINECREST, 2);
    cluster.stop_edge(1);
    let client = cluster.operator(0);
    let old = client.get("/v1/relations/contracts").ok()["token"].take();
    let new = client.write([add("impressions", 7, 1)]);
    let joined = [(&old, &json!(new)), (&json!(new), &old)]
        .map(|(token, also)| json!({"reads": [], "token": token, "also": also}))
        .map(|both| client.post("/v1/read-token", both).ok()["token"].take());
    cluster.stop_edge(0);

    cluster.start_edge(1);
    let read = |token| {
        cluster.operator(1).post("/v1/read", json!({"relation": "contracts", "token": token}))
    };
    read(old).ok();
    joined.into_iter().for_each(|token| _ = read(token).fails(503, "behind"));
}

#[test]
fn pages_add_up_to_the_whole_though_large_values_differ_only_at_their_ends() {
    let sql = "CREATE TABLE texts (id BIGINT PRIMARY KEY, body TEXT NOT NULL);
        CREATE VIEW bodies AS SELECT body FROM texts;
        CREATE VIEW pairs AS SELECT a.body, b.body AS other FROM texts a, texts b;
        GRANT ALL ON texts, bodies, pairs TO operator;";
    let cluster = Cluster::start(sql, 1);
    let client = cluster.operator(0);
    let text =
        |id| insert("texts", json!({"id": id, "body": format!("a{}{id}", "é".repeat(99_000))}));
    client.write((0..3).map(text));
    for relation in ["bodies", "pairs"] {
        assert!(paged(&client, relation, json!([]), 1) == client.rows(relation), "{relation}");
    }
    let first = client.get("/v1/relations/bodies?limit=1").ok();
    client.write([delete("texts", json!([0]))]);
    let rest = client.rows(&format!("bodies?after={}", first["next"].as_str().unwrap()));
    assert!(rest == client.rows("bodies"));
}

#[test]
fn a_view_whose_join_has_grown_too_large_says_so_at_every_edge_until_it_fits_again() {
    let sql = "CREATE TABLE a (id BIGINT PRIMARY KEY); CREATE TABLE b (id BIGINT PRIMARY KEY);
        CREATE VIEW few AS SELECT COUNT(*) AS n FROM a, b WHERE a.id + b.id = 1;
        CREATE VIEW size AS SELECT COUNT(*) AS n FROM a;
        GRANT ALL ON a, b, few, size TO operator;";
    let cluster = Cluster::start(sql, 2);
    let rows = |table, count| (0..count).map(move |id: i64| insert(table, json!({"id": id})));
    cluster.operator(0).write(rows("a", 12_000));
    cluster.operator(1).write(rows("b", 1_000));
    cluster.await_agreement();
    for client in [0, 1].map(|edge| cluster.operator(edge)) {
        assert!(
            client.get("/v1/relations/few").fails(409, "conflict").contains("12,000,000 pairs")
        );
        client.get("/v1/relations/few/changes").fails(409, "conflict");
        client.post("/v1/why", json!({"view": "few", "key": []})).fails(409, "conflict");
        assert_eq!(client.get("/v1/status").ok()["large_joins"].as_array().unwrap().len(), 1);
        assert_eq!(client.rows("size"), json!([{"n": 12_000}]));
    }
    cluster.operator(0).write((10..1_000).map(|id| delete("b", json!([id]))));
    cluster.await_agreement();
    (0..2).for_each(|edge| assert_eq!(cluster.operator(edge).rows("few"), json!([{"n": 2}])));
}

#[test]
fn a_real_is_found_as_it_is_shown_and_no_integer_is_rounded_into_one() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    let weighing =
        |weight: i64| [insert("notes", json!({"shelf": "a", "id": 7, "weight": weight}))];
    client.try_write(weighing((1 << 53) + 1)).fails(400, "invalid");
    // The second is 2^60, as JavaScript writes it.
    for weight in [1 << 60, 1_152_921_504_606_847_000, 1] {
        client.write(weighing(weight));
    }
    assert_eq!(client.rows("notes?search=1.0"), client.rows("notes"));
}

#[test]
fn a_threshold_that_an_unwritten_counter_meets_gives_its_row() {
    let cluster = Cluster::start(KINDS, 1);
    let request = json!({"variable": "views", "key": [7], "until": {"at_least": 0}});
    let page = cluster.operator(0).post("/v1/threshold", request).ok();
    assert_eq!(page["rows"], json!([{"id": 7, "count": 0}]));
}
