//! The stream of changes.

use serde_json::{Value, json};

use crate::harness::*;

fn ad(id: i64) -> Value {
    json!({"id": id, "payload": "YWQ="})
}

/// Reads a reset and its snapshot. Gives the rows, and the cursor after them.
pub fn snapshot(
    events: &mut impl Iterator<Item = (String, Option<String>, Value)>,
) -> (Vec<Value>, String) {
    assert_eq!(events.next().unwrap().0, "reset");
    let mut rows = Vec::new();
    loop {
        match events.next().unwrap() {
            (name, Some(cursor), _) if name == "current" => return (rows, cursor),
            (name, None, data) if name == "change" => {
                rows.extend(data["added"].as_array().unwrap().clone())
            }
            other => panic!("{other:?} in a snapshot"),
        }
    }
}

#[test]
fn a_stream_gives_a_snapshot_then_each_change_and_resumes_where_it_broke_off() {
    let cluster = Cluster::start(PINECREST, 1);
    let client = cluster.operator(0);
    client.write((1..=1200).map(|id| campaign(id, 5)).chain([contract(1)]));
    let mut events = client.stream("ads", None);
    assert_eq!(snapshot(&mut events).0, Vec::from_iter((1..=1200).map(ad)));

    client.write([add("impressions", 1, 5)]);
    let (_, cursor, change) = events.next().unwrap();
    assert_eq!(change, json!({"removed": [ad(1)], "added": []}));
    drop(events);

    client.write([campaign(1, 6)]);
    client.write([delete("campaigns", json!([2]))]);
    let missed: Vec<_> =
        client.stream("ads", cursor.as_deref()).take(2).map(|event| event.2).collect();
    assert_eq!(
        missed,
        [json!({"removed": [], "added": [ad(1)]}), json!({"removed": [ad(2)], "added": []})]
    );
}

#[test]
fn a_cursor_of_another_edge_or_run_gives_a_reset_and_a_snapshot() {
    let mut cluster = Cluster::start(PINECREST, 2);
    let (_, cursor) = snapshot(&mut cluster.operator(0).stream("ads", None));
    snapshot(&mut cluster.operator(1).stream("ads", None));
    cluster.operator(0).write([contract(1), campaign(1, 5)]);
    cluster.await_agreement();
    cluster.stop_edge(0);
    cluster.start_edge(0);
    for (edge, cursor) in [(0, cursor.as_str()), (1, &cursor), (1, "nonsense")] {
        assert_eq!(snapshot(&mut cluster.operator(edge).stream("ads", Some(cursor))).0, [ad(1)]);
    }
}

#[test]
fn a_change_too_large_for_the_buffer_gives_a_reset_and_not_a_gap() {
    let cluster = Cluster::start(KINDS, 1);
    let client = cluster.operator(0);
    client.write((0..300).map(|id| insert("notes", json!({"shelf": "a", "id": id}))));
    let mut events = client.stream("painted", None);
    snapshot(&mut events);
    client.write((0..300).map(|name| insert("colours", json!({"name": name.to_string()}))));
    assert_eq!(snapshot(&mut events).0.len(), 300 * 300);
}

#[test]
fn a_stream_ends_cleanly_when_its_edge_stops() {
    let mut cluster = Cluster::start(PINECREST, 1);
    let mut events = cluster.operator(0).stream("ads", None);
    snapshot(&mut events);
    cluster.stop_edge(0);
    assert_eq!(events.next(), None);
}

#[test]
fn a_stream_does_not_resume_at_an_edge_that_is_behind_what_it_has_shown() {
    let mut cluster = Cluster::start(PINECREST, 2);
    cluster.stop_edge(1);
    let mut events = cluster.operator(0).stream("contracts", None);
    snapshot(&mut events);
    cluster.operator(0).write([contract(1)]);
    let cursor = events.next().unwrap().1.unwrap();
    cluster.stop_edge(0);

    cluster.start_edge(1);
    let path = format!("/v1/relations/contracts/changes?cursor={cursor}");
    cluster.operator(1).get(&path).fails(503, "behind");
    cluster.start_edge(0);
    cluster.await_agreement();
    assert_eq!(snapshot(&mut cluster.operator(1).stream("contracts", Some(&cursor))).0.len(), 1);
}

#[test]
fn streams_that_wait_together_each_get_every_change_whoever_leaves() {
    let cluster = Cluster::start(PINECREST, 1);
    let client = cluster.operator(0);
    client.write([contract(1)]);
    let mut streams = Vec::from_iter((0..80).map(|_| client.stream("ads", None)));
    streams.iter_mut().for_each(|events| drop(snapshot(events)));
    for id in 1..=10 {
        // The first of these began the wait that the others share.
        streams.drain(..5);
        client.write([campaign(id, 5)]);
        for events in &mut streams {
            assert_eq!(events.next().unwrap().2, json!({"removed": [], "added": [ad(id)]}));
        }
    }
}
