//! Closed by default.

use driftwood_edge::cluster::Claims;
use driftwood_flow::App;
use driftwood_protocol::download::{Cursor, DownloadState};
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn every_route_but_the_probes_and_packs_needs_a_token() {
    let cluster = Cluster::start(PINECREST, 1);
    let mut stranger = cluster.operator(0);
    stranger.authorization = None;
    let document: Value = driftwood_edge::openapi().parse().unwrap();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let url = path.replace("{name}", "ads").replace("{id}", &"0".repeat(32));
            let reply = stranger.send(&method.to_uppercase(), &url, &[]);
            match path.as_str() {
                "/health" | "/ready" => drop(reply.ok()),
                "/v1/packs/{id}" => drop(reply.fails(404, "not_found")),
                _ => drop(reply.fails(401, "unauthorized")),
            }
        }
    }
}

#[test]
fn bad_tokens_are_refused_even_on_a_connection_that_had_a_good_one() {
    let (cluster, other) = (Cluster::start(PINECREST, 1), Cluster::make(PINECREST, 1));
    let mut client = cluster.operator(0);
    let good = client.authorization.clone().unwrap();
    let claims = Claims { sub: "late".into(), role: "operator".into(), home: 0, exp: 1_000_000 };
    let expired = cluster.folder.signer().unwrap().sign(&claims);
    let phone = cluster.client(0, "phone-1", "phone").authorization.unwrap();
    let (operator_claims, _) = good.rsplit_once('.').unwrap();
    let (_, phone_signature) = phone.rsplit_once('.').unwrap();
    let unsigned = format!("Bearer eyJhbGciOiJub25lIn0.{}.", good.split('.').nth(1).unwrap());

    for (authorization, reason) in [
        (format!("Bearer {expired}"), "expired"),
        (other.operator(0).authorization.unwrap(), "not signed by this cluster"),
        (format!("{operator_claims}.{phone_signature}"), "not signed by this cluster"),
        (unsigned, "alg must be EdDSA"),
        ("Bearer nonsense".into(), "not a JWT"),
        (good.replace("Bearer", "Basic"), "send a token"),
    ] {
        client.authorization = Some(good.clone());
        client.get("/v1/schema").ok();
        client.authorization = Some(authorization);
        let message = client.get("/v1/schema").fails(401, "unauthorized");
        assert!(message.contains(reason), "{message}");
    }
}

#[test]
fn a_phone_reads_its_view_and_adds_impressions_and_nothing_else() {
    let cluster = Cluster::start(PINECREST, 1);
    let (operator, phone) = (cluster.operator(0), cluster.client(0, "phone-1", "phone"));
    operator.write([contract(1), campaign(7, 10)]);
    phone.write([add("impressions", 7, 1)]);
    assert_eq!(phone.rows("ads"), json!([{"id": 7, "payload": "YWQ="}]));
    let names = |reply: Reply| {
        reply.ok()["relations"]
            .as_array()
            .unwrap()
            .iter()
            .map(|r| r["name"].clone())
            .collect::<Value>()
    };
    assert_eq!(names(phone.get("/v1/schema")), json!(["impressions", "ads"]));
    assert_eq!(names(phone.get("/v1/digests")), json!(["ads"]));

    let before = operator.get("/v1/digests").ok();
    let mut download = impressions(7, 1);
    let app = App::from_sql(PINECREST).unwrap();
    let contracts = app.edition(app.find("contracts").unwrap());
    download.downloads.push(DownloadState::new(contracts, Cursor::default()).request().clone());
    let threshold = json!({"variable": "impressions", "key": [7], "until": {"at_least": 1}});
    for reply in [
        phone.get("/v1/relations/contracts"),
        phone.get("/v1/relations/contracts/changes"),
        phone.post("/v1/read", json!({"relation": "impressions"})),
        phone.post("/v1/threshold", threshold),
        phone.post("/v1/read-token", json!({"reads": [{"relation": "campaigns"}]})),
        phone.sync(&download),
        phone.try_write([add("impressions", 7, 1), campaign(8, 10)]),
        phone.post("/v1/write/prepare", json!({"ops": [delete("campaigns", json!([7]))]})),
        phone.get("/v1/status"),
        phone.get("/metrics"),
        cluster.client(0, "someone", "unheard-of").sync(&impressions(7, 1)),
    ] {
        reply.fails(403, "forbidden");
    }
    phone.try_write([add("impressions", 7, 10_000_001)]).fails(413, "too_large");
    phone.sync(&impressions(7, 10_000_001)).fails(413, "too_large");
    assert_eq!(operator.get("/v1/digests").ok(), before);
}

#[test]
fn a_phone_that_sends_another_phones_stamps_writes_only_as_itself() {
    let cluster = Cluster::start(PINECREST, 1);
    let (thief, victim) =
        (cluster.client(0, "thief", "phone"), cluster.client(0, "victim", "phone"));
    assert_eq!(thief.sync(&impressions(1, 1)).status, 200);
    assert_eq!(victim.sync(&impressions(2, 5)).status, 200);
    let counts = json!([{"campaign": 1, "count": 1}, {"campaign": 2, "count": 5}]);
    assert_eq!(cluster.operator(0).rows("impressions"), counts);
}

#[test]
fn a_stamp_is_good_only_for_its_caller_and_only_unaltered() {
    let (cluster, other) = (Cluster::start(PINECREST, 1), Cluster::start(PINECREST, 1));
    let operator = cluster.operator(0);
    let prepared = operator.post("/v1/write/prepare", json!({"ops": [contract(1)]})).ok();
    let stamp = prepared["stamp"].as_str().unwrap();
    let altered = format!("{}{}", if stamp.starts_with('A') { 'B' } else { 'A' }, &stamp[1..]);
    let read_token = operator.get("/v1/relations/ads").ok()["token"].take();

    for (client, stamp) in [
        (cluster.client(0, "operator", "phone"), stamp),
        (cluster.client(0, "colleague", "operator"), stamp),
        (other.operator(0), stamp),
        (cluster.operator(0), &altered),
        (cluster.operator(0), read_token.as_str().unwrap()),
    ] {
        client.post("/v1/write/commit", json!({"stamp": stamp})).fails(400, "invalid");
    }
    assert_eq!(operator.rows("contracts"), json!([]));
}

#[cfg(unix)]
#[test]
fn secrets_are_for_their_owner_alone_and_edges_need_no_signing_key() {
    use std::os::unix::fs::PermissionsExt;

    let mut cluster = Cluster::make(PINECREST, 1);
    for secret in [
        "authority/ca.key",
        "authority/token.key",
        "edges/0/key.pem",
        "edges/0/seal.key",
        "operator.toml",
    ] {
        let mode = cluster.folder.path().join(secret).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{secret}");
    }
    std::fs::remove_dir_all(cluster.folder.path().join("authority")).unwrap();
    cluster.start_edge(0);
    cluster.operator(0).write([contract(1)]);
}

#[test]
fn an_edge_that_has_not_caught_up_obeys_no_administrator_since_the_key_may_have_been_dropped() {
    let mut cluster = Cluster::make(PINECREST, 2);
    cluster.start_edge(0);
    let administrator = cluster.client(0, "thief", "administrator");
    let known = administrator.get("/v1/charter").ok();
    let mut takeover = known.clone();
    takeover["roster"]["1"]["tenure"] = 1.into();
    administrator.post("/v1/charter", takeover).fails(503, "catching_up");
    administrator.post("/v1/credentials", json!({})).fails(503, "catching_up");
    administrator.get("/v1/backup").fails(503, "catching_up");
    assert_eq!(administrator.post("/v1/charter", known.clone()).ok()["charter"], known);
}
