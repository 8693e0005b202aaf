//! Why, the graph, and searches.

use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn why_is_only_for_those_who_may_read_the_inputs() {
    let cluster = Cluster::start(PINECREST, 1);
    let (operator, phone) = (cluster.operator(0), cluster.client(0, "phone-1", "phone"));
    operator.write([contract(1), campaign(7, 10)]);
    let question = json!({"view": "ads", "key": [7]});
    let why = operator.post("/v1/why", question.clone()).ok();
    assert_eq!((&why["showing"], &why["trails"][0]["row"]["id"]), (&json!(true), &json!(7)));
    phone.post("/v1/why", question).fails(403, "forbidden");
    phone.get("/v1/graph").fails(403, "forbidden");
}

#[test]
fn the_graph_counts_what_passes_through_it() {
    let cluster = Cluster::start(PINECREST, 1);
    let operator = cluster.operator(0);
    operator.write([contract(1), campaign(7, 10), campaign(8, 10)]);
    operator.write([add("impressions", 7, 25)]);
    let graph = operator.get("/v1/graph").ok();
    let figures = |label: &str| {
        let node = graph["nodes"].as_array().unwrap().iter().find(|node| node["label"] == label);
        node.map(|node| json!([node["rows"], node["activity"]])).unwrap()
    };
    assert_eq!(figures("impressions"), json!([1, 25]));
    assert_eq!(figures("Join [campaigns.contract = contracts.id]"), json!([null, 2]));
    assert_eq!(figures("ads"), json!([1, 3]));
}

#[test]
fn a_search_that_passes_over_many_rows_goes_on_in_the_next_page() {
    let cluster = Cluster::start(PINECREST, 1);
    let operator = cluster.operator(0);
    operator.write((0..30_000).map(contract));
    let page = operator.get("/v1/relations/contracts?search=id%3E25000+999+true").ok();
    assert_eq!(page["rows"], json!([]));
    let next = page["next"].as_str().unwrap();
    let rows = operator.rows(&format!("contracts?search=id%3E28000+8999+true&after={next}"));
    assert_eq!(rows, Value::from([json!({"id": 28_999, "active": true})]));
    let message = operator.get("/v1/relations/contracts?search=cap=1").fails(400, "invalid");
    assert!(message.contains("no column"), "{message}");
}

#[test]
fn a_search_takes_quotes_spaces_and_nulls_as_people_type_them() {
    let sql = "CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT, cap BIGINT, live BOOLEAN);
               GRANT ALL ON t TO operator;";
    let cluster = Cluster::start(sql, 1);
    let operator = cluster.operator(0);
    let rows = [
        json!({"id": 1, "name": "Oat milk", "cap": 100, "live": true}),
        json!({"id": 2, "name": "O'Brien's salt and oat bar!", "cap": 99, "live": false}),
        json!({"id": 3, "name": "a=b", "cap": null}),
        json!({"id": 4, "name": "", "cap": -5}),
        json!({"id": 5, "name": "null", "cap": 500}),
        json!({"id": 6, "name": null, "cap": 0}),
    ];
    operator.write(rows.map(|row| json!({"op": "insert", "variable": "t", "row": row})));
    let search = |text: &str| operator.post("/v1/read", json!({"relation": "t", "search": text}));
    let found: &[(&[&str], &[u64])] = &[
        (&["cap>=100", "cap >= 100", "cap>= 100", " CAP >=100 ", "cap > '99'"], &[1, 5]),
        (&["name='Oat milk'", "name = \"Oat milk\"", "name == “Oat milk”", "'t MILK'"], &[1]),
        (&["cap >= 100 AND id < 5", "oat and live = TRUE", "live=t", "milk oat"], &[1]),
        (&["o'brien", "'O''Brien'", "salt and oat", "bar!", "oat live != true"], &[2]),
        (&["name=a=b", "\"a=b\"", "cap = null", "cap IS NULL"], &[3]),
        (&["name=''", "name=", "cap < -1"], &[4]),
        (&["name='null'", "name is not null cap>100"], &[5]),
        (&["name=NULL"], &[6]),
        (&["cap <> NULL"], &[1, 2, 4, 5, 6]),
        (&["name = oat", "'milk oat'"], &[]),
    ];
    for (texts, ids) in found {
        for text in *texts {
            let page = search(text).ok();
            let rows = page["rows"].as_array().unwrap().iter();
            assert_eq!(Vec::from_iter(rows.map(|row| row["id"].as_u64().unwrap())), *ids, "{text}");
        }
    }
    for (text, advice) in [
        ("name = 'Oat", "quote is not closed"),
        ("cap >= many", "give an integer"),
        ("cap >=", "give an integer"),
        ("price > 1", "no column \"price\", only id, name, cap, live"),
        (">= 1", "no column"),
        ("id=1 or id=2", "no OR"),
        ("name LIKE 'O%'", "no LIKE"),
        ("cap < NULL", "IS NULL"),
        ("a b c d e f g h i", "8 terms"),
    ] {
        let message = search(text).fails(400, "invalid");
        assert!(message.contains(advice), "{text}: {message}");
    }
}
