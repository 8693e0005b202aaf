//! `driftwood status`.

use driftwood_client::{Profile, api::ClusterStatus};
use driftwood_protocol::{EdgeId, Layout};
use serde_json::{Value as Json, json};

use crate::harness::{Desk, PINECREST, assert_says};

#[test]
fn status_fails_while_an_edge_is_down_and_passes_once_it_has_caught_up() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(4);
    assert_says(&desk.run("status --wait 60"), "All 4 edges agree, and every ledger is whole.");
    cluster.kill(3);
    desk.run("write insert contracts id=1 active=true");
    desk.fails("status", "down: Connection refused");
    desk.fails("status", "silent: 3");

    let _again =
        desk.start("serve app.sql --cluster driftwood-cluster --edge 3 --exit-with-parent");
    let status = desk.json("status --wait 60");
    assert_eq!(
        (&status["agree"], &status["edges"][3]["digests"][0]["rows"]),
        (&json!(true), &json!(1))
    );
}

#[test]
fn status_names_the_edge_and_the_variable_that_differ() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    // A second edge with the same keys, which never hears of the first.
    let stray = &driftwood_edge::cluster::Addresses::loopback(1).unwrap()[0];
    let serve = "serve app.sql --cluster stray --witness stray-witness --exit-with-parent";
    desk.shell("mkdir stray && cd driftwood-cluster && cp -r cluster.toml ca.pem edges ../stray");
    desk.run("cluster found --cluster stray");
    let _stray =
        desk.start(&format!("{serve} --listen {} --listen-peers {}", stray.client, stray.peer));
    let profile = desk.profile();
    let edges = vec![stray.url(), profile.edges[0].clone(), profile.edges[0].clone()];
    Profile { edges, ..profile }.save(&desk.path("split.toml")).unwrap();
    // Until the second edge answers, `status` asks the first in its place, as the roster says.
    desk.run("schema --profile split.toml --at 0 --patience 60");
    desk.run("status --profile split.toml --wait 60");

    desk.run("write add impressions 7");
    desk.fails("status --profile split.toml", "the edges differ");
    let output = desk.feed("status --profile split.toml --json", "").unwrap_err();
    let status: Json = serde_json::from_str(output.lines().next().unwrap()).unwrap();
    assert_eq!(status["edges"][0]["differs_in"], json!(["impressions"]));
    assert_eq!((&status["agree"], &status["edges"][1]["differs_in"]), (&json!(false), &json!([])));
}

#[test]
fn among_a_thousand_edges_only_those_in_trouble_are_listed() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let mut profile = desk.profile();
    profile.edges = vec![profile.edges[0].clone(); 1000];
    profile.edges[777] = "https://127.0.0.1:1".into();
    profile.save(&desk.path("large.toml")).unwrap();
    let text = desk.feed("status --profile large.toml", "").unwrap_err();
    assert_says(&text, "777   https://127.0.0.1:1");
    assert!(text.lines().count() < 60, "{text}");
}

#[test]
fn status_counts_each_device_once_however_often_and_wherever_it_syncs() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(3);
    assert!(!desk.run("status --wait 60").contains("SDK"));
    let urls = desk.profile().edges;
    for (subject, edge) in [("roaming", 0), ("roaming", 1), ("roaming", 2), ("settled", 1)] {
        desk.run(&format!("token {subject} --role phone --save {subject}-{edge}.toml"));
        let (folder, path) = (format!("{subject}-{edge}"), format!("{subject}-{edge}.toml"));
        let profile = Profile::load(&desk.path(&path)).unwrap();
        Profile { edges: vec![urls[edge].clone()], ..profile }.save(&desk.path(&path)).unwrap();
        desk.run(&format!("device {folder} init app.sql --profile {path}"));
        desk.run(&format!("device {folder} add impressions 7"));
        desk.run(&format!("device {folder} sync"));
    }
    let version = env!("CARGO_PKG_VERSION");
    let metrics = desk.shell(&format!(
        "curl -s --cacert driftwood-cluster/ca.pem -H 'Authorization: Bearer {}' {}/metrics",
        desk.profile().token,
        urls[1]
    ));
    assert_says(&metrics, &format!("driftwood_devices{{sdk=\"{version}\"}} 2"));
    desk.run("device settled-1 sync");
    assert_says(&desk.run("status --wait 60"), &format!("each edge started: {version} (2)"));
}

#[test]
fn a_note_says_which_edge_takes_over_a_copy_from_which() {
    let layout = Layout::for_edges(4).retiring(EdgeId(1)).unwrap();
    let notes = ClusterStatus::new(Vec::new(), &layout).notes.join("\n");
    assert_says(&notes, "Copies are moving: ledger 0 from edge 1 to edge 3");
}
