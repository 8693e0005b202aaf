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
