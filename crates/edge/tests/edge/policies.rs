//! A client that writes outside its policy, by every way in.

use driftwood_edge::{ServeOptions, Server, cluster::Profile};
use driftwood_flow::{App, Claims};
use driftwood_protocol::{Charter, SavedUnder, SyncReply, Versions};
use serde_json::{Value, json};

use crate::harness::{Client, Cluster, PINECREST, add, contract, delete, impressions};

fn confined() -> String {
    format!(
        "{PINECREST}
         GRANT ALL ON contracts, impressions TO agency;
         CREATE POLICY own ON impressions FOR INSERT TO phone, agency
         WITH CHECK (campaign = ANY(auth.jwt()->'own'));
         CREATE POLICY own ON contracts FOR INSERT TO agency WITH CHECK (id = ANY(auth.jwt()->'own'));"
    )
}

fn owner_of_1(cluster: &Cluster, role: &str) -> Client {
    let token = cluster.token_with(&Claims::new("mallory").with("own", [1]), role);
    Client::new(&Profile { token, ..cluster.operator_profile() }, 0)
}

#[test]
fn no_write_over_http_gets_past_a_policy_nor_does_the_rest_of_its_request() {
    let cluster = Cluster::start(&confined(), 1);
    let (operator, agency) = (cluster.operator(0), owner_of_1(&cluster, "agency"));
    operator.write([contract(2)]);
    let update = |id| json!({"op": "update", "variable": "contracts", "key": [id], "set": {"active": false}});
    // Row 3 is missing, and the answer must not tell that.
    for forbidden in [
        contract(2),
        update(2),
        update(3),
        delete("contracts", json!([2])),
        add("impressions", 2, 1),
    ] {
        let ops = json!({"ops": [contract(1), add("impressions", 1, 1), forbidden]});
        for path in ["/v1/write", "/v1/write/prepare"] {
            assert!(agency.post(path, ops.clone()).fails(403, "forbidden").contains("a policy"));
        }
    }
    owner_of_1(&cluster, "phone").try_write([add("impressions", 2, 1)]).fails(403, "forbidden");
    cluster.client(0, "nobody", "agency").try_write([contract(1)]).fails(403, "forbidden");
    assert_eq!(operator.rows("contracts"), json!([{"id": 2, "active": true}]));

    agency.write([contract(1), update(1), add("impressions", 1, 1)]);
    assert_eq!(operator.rows("impressions"), json!([{"campaign": 1, "count": 1}]));
}

#[test]
fn only_a_true_earlier_token_of_the_same_subject_gets_an_upload_past_a_policy() {
    let cluster = Cluster::start(&confined(), 1);
    let (mallory, stranger) = (owner_of_1(&cluster, "phone"), Cluster::make(&confined(), 1));
    let file = Some(App::from_sql(&confined()).unwrap().digest());
    let send = |token: &str| {
        let mut request = impressions(2, 5);
        request.saved_under =
            Some(Box::new(SavedUnder { token: token.into(), file, ..SavedUnder::default() }));
        SyncReply::decode(&mallory.sync(&request).body).unwrap()
    };
    let expired = |cluster: &Cluster, sub, own: Value| {
        cluster
            .folder
            .signer()
            .unwrap()
            .sign(&json!({"sub": sub, "role": "phone", "exp": 1, "own": own}))
    };
    let (genuine, useless) =
        (expired(&cluster, "mallory", json!([2])), expired(&cluster, "mallory", json!([3])));
    let forged =
        [genuine.rsplit_once('.').unwrap().0, useless.rsplit_once('.').unwrap().1].join(".");
    let (foreign, stolen) =
        (expired(&stranger, "mallory", json!([2])), expired(&cluster, "ada", json!([2])));
    for token in ["", "junk", &useless, &forged, &foreign, &stolen, &"x".repeat(1 << 20)] {
        let reply = send(token);
        assert!(reply.declined.len() == 1 && !reply.receipts[0].safe, "{token:.80}");
    }
    assert_ne!(mallory.sync(&impressions(2, 5)).status, 200);
    let bearer = Client::new(&Profile { token: genuine.clone(), ..cluster.operator_profile() }, 0);
    bearer.sync(&impressions(2, 5)).fails(401, "unauthorized");
    assert_eq!(cluster.operator(0).rows("impressions"), json!([]));

    assert!(send(&genuine).receipts[0].safe);
    assert_eq!(cluster.operator(0).rows("impressions"), json!([{"campaign": 2, "count": 5}]));
}

#[test]
fn a_token_over_the_limit_is_refused() {
    let cluster = Cluster::start(PINECREST, 1);
    let whoami = |bytes| {
        let token = cluster.token_with(&Claims::new("a").with("x", "x".repeat(bytes)), "phone");
        Client::new(&Profile { token, ..cluster.operator_profile() }, 0).get("/v1/whoami")
    };
    whoami(12_000).ok();
    assert!(whoami(12_500).fails(401, "unauthorized").contains("16 KB"));
}

/// Three edges that were started with no policy. A file with one has since been applied, which also
/// lowers a limit, and a subject revoked. Then edge 2 was stopped, and lost its disk.
fn cluster_with_later_rules_and_a_wiped_edge() -> Cluster {
    let first = format!("{PINECREST} GRANT INSERT ON impressions TO partner;");
    let mut cluster = Cluster::start(&first, 3);
    let founded = Versions::founded(App::from_sql(&first).unwrap().into());
    let later = confined() + "GRANT INSERT ON impressions TO partner WITH (max_amount = 1);";
    let later = App::from_sql(&later).unwrap().into();
    let versions = founded.propose(later, &founded.current().unwrap()).unwrap().versions;
    let mut change = Charter { versions, ..Charter::default() };
    change.revoked.revoke("thief", u64::from(u32::MAX));
    let change = json!({"versions": change.versions, "revoked": change.revoked});
    for edge in 0..3 {
        cluster.client(edge, "ada", "administrator").post("/v1/charter", change.clone()).ok();
    }
    cluster.stop_edge(2);
    std::fs::remove_dir_all(cluster.folder.data_path(2)).unwrap();
    cluster
}

fn assert_edge_2_goes_by_the_later_rules(cluster: &Cluster) {
    let token = cluster.token_with(&Claims::new("mallory").with("own", [1]), "phone");
    let mallory = Client::new(&Profile { token, ..cluster.operator_profile() }, 2);
    mallory.try_write([add("impressions", 2, 1)]).fails(403, "forbidden");
    assert_ne!(mallory.sync(&impressions(2, 5)).status, 200);
    let write_as =
        |subject, role| cluster.client(2, subject, role).try_write([add("impressions", 1, 9)]);
    write_as("pat", "partner").fails(413, "too_large");
    assert_eq!(write_as("thief", "operator").status, 401);
    mallory.write([add("impressions", 1, 1)]);
}

#[test]
fn a_wiped_edge_that_is_cut_off_goes_by_the_rules_that_it_had() {
    let mut cluster = cluster_with_later_rules_and_a_wiped_edge();
    (0..2).for_each(|edge| cluster.stop_edge(edge));
    cluster.start_edge(2);
    assert_edge_2_goes_by_the_later_rules(&cluster);
}

#[test]
fn an_edge_that_has_lost_its_witness_too_hears_the_rules_before_its_clients() {
    let mut cluster = cluster_with_later_rules_and_a_wiped_edge();
    (0..2).for_each(|edge| cluster.stop_edge(edge));
    let witness = Some(cluster.path("new witness"));
    cluster.start_with(&ServeOptions { witness, ..cluster.options(2) });
    // The first write arrives before any other edge can have been heard.
    let peer = cluster.options(0);
    let peer = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        Server::start(&peer).unwrap()
    });
    assert_edge_2_goes_by_the_later_rules(&cluster);
    peer.join().unwrap();
}
