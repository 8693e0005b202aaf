//! Reads, streams and `why` of a sliced view give the caller's slice, and nothing else.

use driftwood_flow::Claims;
use serde_json::{Value, json};

use crate::{harness::*, streams::snapshot};

const TARGETED_ADS: &str = include_str!("../../../../examples/targeted-ads/app.sql");

fn ad(id: i64) -> Value {
    json!({"id": id, "payload": "ad"})
}

fn target(game: &str, campaign: i64) -> Value {
    insert("targets", json!({"game": game, "campaign": campaign}))
}

/// Chess has campaigns 1, 2 and, in Germany, 3. Go has 2 and 4.
fn cluster() -> Cluster {
    let cluster = Cluster::start(TARGETED_ADS, 1);
    let campaign = |id| {
        let country = (id == 3).then_some("DE");
        insert(
            "campaigns",
            json!({"id": id, "contract": 1, "cap": 5, "country": country, "payload": "ad"}),
        )
    };
    let targets = [("chess", 1), ("chess", 2), ("chess", 3), ("go", 2), ("go", 4)];
    let others = targets.map(|(game, id)| target(game, id));
    cluster
        .operator(0)
        .write((1..=4).map(campaign).chain(others).chain([insert("contracts", json!({"id": 1}))]));
    cluster
}

fn client(cluster: &Cluster, role: &str, claims: Value) -> Client {
    let claims = Claims::from_json("someone", claims.as_object().unwrap().clone());
    let mut client = cluster.operator(0);
    client.authorization = Some(format!("Bearer {}", cluster.token_with(&claims, role)));
    client
}

#[test]
fn pages_keys_and_totals_are_those_of_the_slice() {
    let cluster = cluster();
    let phone = |claims| client(&cluster, "phone", claims);
    let chess = phone(json!({"game": "chess", "country": "DE"}));
    let first = chess.post("/v1/read", json!({"relation": "ads", "limit": 2})).ok();
    assert_eq!((&first["rows"], &first["total"]), (&json!([ad(1), ad(2)]), &json!(3)));
    assert_eq!(phone(json!({"game": "chess"})).rows("ads"), json!([ad(1), ad(2)]));
    assert_eq!(phone(json!({"game": "go"})).rows("ads"), json!([ad(2), ad(4)]));
    assert_eq!(phone(json!({})).rows("ads"), json!([]));
    let second = chess.post("/v1/read", json!({"relation": "ads", "after": first["next"]})).ok();
    assert_eq!(second["rows"], json!([ad(3)]));
    assert_eq!(chess.rows("ads?key=4"), json!([]));
    assert_eq!(chess.get("/v1/digests").ok()["relations"], json!([]));
    let threshold = json!({"variable": "ads", "key": [4], "until": "present"});
    chess.post("/v1/threshold", threshold).fails(400, "invalid");
    chess.post("/v1/why", json!({"view": "ads", "key": [4]})).fails(403, "forbidden");
}

#[test]
fn only_an_operator_may_ask_what_other_claims_would_see() {
    let cluster = cluster();
    let read = json!({"relation": "ads", "claims": {"game": "go"}});
    let (operator, chess) =
        (cluster.operator(0), client(&cluster, "phone", json!({"game": "chess"})));
    assert_eq!(operator.post("/v1/read", read.clone()).ok()["rows"], json!([ad(2), ad(4)]));
    chess.post("/v1/read", read).fails(403, "forbidden");
    for (country, is_showing) in [("DE", true), ("FR", false)] {
        let request =
            json!({"view": "ads", "key": [3], "claims": {"game": "chess", "country": country}});
        let why = operator.post("/v1/why", request).ok();
        assert_eq!(why["showing"], is_showing);
        assert!(
            why.to_string()
                .contains(&format!("is {is_showing}: ('DE' IS NULL) OR ('DE' = '{country}')")),
            "{why}"
        );
    }
}

#[test]
fn a_stream_has_the_changes_of_its_slice_and_its_cursor_is_good_for_no_other() {
    let cluster = cluster();
    let [chess, go] = ["chess", "go"].map(|game| client(&cluster, "phone", json!({"game": game})));
    let (operator, mut events) = (cluster.operator(0), chess.stream("ads", None));
    let (rows, start) = snapshot(&mut events);
    assert_eq!(rows, [ad(1), ad(2)]);

    operator.write([target("go", 1), add("impressions", 4, 2)]);
    let steps = [
        (add("impressions", 1, 5), json!({"removed": [ad(1)], "added": []})),
        (target("chess", 4), json!({"removed": [], "added": [ad(4)]})),
        (delete("targets", json!(["chess", 2])), json!({"removed": [ad(2)], "added": []})),
    ];
    for (write, change) in steps.clone() {
        operator.write([write]);
        assert_eq!(events.next().unwrap().2, change);
    }
    let resumed = chess.stream("ads", Some(&start)).take(3).map(|event| event.2);
    assert_eq!(Vec::from_iter(resumed), steps.map(|(_, change)| change));
    assert_eq!(snapshot(&mut go.stream("ads", Some(&start))).0, [ad(2), ad(4)]);
}

#[test]
fn a_sum_over_a_tally_has_only_the_keys_of_the_slice() {
    let cluster = cluster();
    let play = |game, campaign| json!({"op": "add", "variable": "plays", "key": [game, campaign], "amount": 1});
    let (operator, studio) =
        (cluster.operator(0), client(&cluster, "studio", json!({"games": ["go", "ludo"]})));
    operator.write([play("go", 2), play("go", 4), play("chess", 2)]);
    let mut events = studio.stream("plays_by_game", None);
    assert_eq!(snapshot(&mut events).0, [json!({"game": "go", "plays": 2})]);
    for (game, plays) in [("ludo", 1), ("go", 3)] {
        operator.write([play("chess", 2), play(game, 2)]);
        assert_eq!(events.next().unwrap().2["added"], json!([{"game": game, "plays": plays}]));
    }
}
