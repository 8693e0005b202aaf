//! Several edges, as one.

use driftwood_flow::App;
use driftwood_protocol::{
    MemoryStorage, SyncReply,
    download::{Progress, Subscriptions},
};
use serde_json::json;

use crate::harness::*;

#[test]
fn concurrent_writes_at_every_edge_converge_to_exact_counts() {
    const EDGES: u16 = 7;
    let cluster = Cluster::start(PINECREST, EDGES);
    cluster.operator(0).write([contract(1), campaign(0, 70)]);
    std::thread::scope(|scope| {
        for edge in 0..EDGES {
            let client = cluster.operator(edge);
            let id = move |n| i64::from(edge) * 10 + n;
            scope.spawn(move || {
                (1..=10).for_each(|n| {
                    drop(client.write([campaign(id(n), 5), add("impressions", 0, 1)]))
                })
            });
        }
    });
    cluster.await_agreement();
    let client = cluster.operator(EDGES - 1);
    assert_eq!(client.rows("impressions"), json!([{"campaign": 0, "count": 70}]));
    assert_eq!(client.get("/v1/relations/ads?key=0").ok()["total"], 70);
    assert_eq!(client.rows("ads?key=0"), json!([]));
}

#[test]
fn a_stamped_write_counts_once_wherever_and_whenever_it_is_retried() {
    let cluster = Cluster::start(PINECREST, 5);
    let ops = json!({"ops": [contract(1), add("impressions", 7, 3)]});
    let stamp = cluster.operator(0).post("/v1/write/prepare", ops).ok()["stamp"].take();
    assert_eq!(cluster.operator(0).rows("contracts"), json!([]));
    let commit =
        |edge| cluster.operator(edge).post("/v1/write/commit", json!({"stamp": stamp})).ok();

    let token = commit(4)["token"].take();
    let path = format!("/v1/relations/contracts?token={}", token.as_str().unwrap());
    eventually("the write is seen", || cluster.operator(1).get(&path).status == 200);
    cluster.operator(1).write([delete("contracts", json!([1]))]);
    (0..5).for_each(|edge| drop(commit(edge)));

    cluster.await_agreement();
    assert_eq!(cluster.operator(2).rows("contracts"), json!([]));
    assert_eq!(cluster.operator(2).rows("impressions"), json!([{"campaign": 7, "count": 3}]));
}

#[test]
fn a_write_is_called_safe_only_when_another_edge_has_it() {
    let mut cluster = Cluster::start(PINECREST, 2);
    let write = |client: Client, id| {
        let request = json!({"ops": [contract(id), add("impressions", id, 1)], "wait": "safe"});
        client.post("/v1/write", request).ok()["state"].take()
    };
    assert_eq!(write(cluster.operator(0), 1), "safe");
    cluster.stop_edge(1);
    assert_eq!(write(cluster.operator(0), 2), "saved");

    cluster.stop_edge(0);
    cluster.start_edge(1);
    assert_eq!(cluster.operator(1).rows("contracts"), json!([{"id": 1, "active": true}]));
    assert_eq!(cluster.operator(1).rows("impressions"), json!([{"campaign": 1, "count": 1}]));
}

#[test]
fn a_roaming_phone_is_counted_once_and_gets_a_list_that_reflects_its_batch() {
    let cluster = Cluster::start(PINECREST, 5);
    let payload = "AAAA".repeat(100);
    let large =
        |id| insert("campaigns", json!({"id": id, "contract": 1, "cap": 5, "payload": payload}));
    cluster.operator(0).write((0..9000).map(large).chain([contract(1)]));
    cluster.await_agreement();

    let app = std::sync::Arc::new(App::from_sql(PINECREST).unwrap());
    let ads = app.find("ads").unwrap();
    for edge in [4, 3, 0] {
        let (phone, disk) =
            (cluster.client(edge, "phone-1", "phone"), &mut MemoryStorage::default());
        let mut held = Subscriptions::open(app.clone(), &Default::default(), disk).unwrap();
        held.subscribe(disk, ads);
        eventually("the phone is safe and has its list", || {
            let mut request = impressions(7, 5);
            request.downloads.push(held.request(ads));
            let reply = SyncReply::decode(&phone.sync(&request).body).unwrap();
            let progress = held.receive(disk, &request.downloads[0], reply.pieces[0].clone());
            reply.receipts[0].safe && progress.unwrap() == Progress::Done
        });
        held.holder_mut().step();
        assert_eq!(held.holder().read(ads).unwrap().len(), 8999);
    }
    cluster.await_agreement();
    assert_eq!(cluster.operator(1).rows("impressions"), json!([{"campaign": 7, "count": 5}]));
}
