//! `driftwood cluster up`, `cluster init` and `token`.

use std::{
    fs::{self, File},
    net::TcpListener,
    process::Command,
};

use driftwood_edge::cluster::Addresses;
use rustix::process::{Pid, Signal, test_kill_process};

use crate::harness::{Desk, PINECREST, assert_says, eventually, signal};

fn exists(process: u32) -> bool {
    test_kill_process(Pid::from_raw(process as i32).unwrap()).is_ok()
}

/// An orphan that has ended still exists until it is adopted and reaped.
fn runs(process: u32) -> bool {
    let state = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    exists(process) && !state.contains(") Z ")
}

#[test]
fn an_interrupted_cluster_has_stopped_every_edge_when_it_returns_and_keeps_its_data() {
    let desk = Desk::new(PINECREST);
    let mut cluster = desk.up(3);
    desk.run("write add impressions 7 --amount 5");
    signal(cluster.up.child.id(), Signal::INT);
    cluster.up.event("stopped");
    assert!(cluster.up.child.wait().unwrap().success());
    assert!(!cluster.edges.iter().copied().any(exists));

    desk.fails("cluster up app.sql --edges 4", "has 3 edges; leave out --edges");
    let _again = desk.up(3);
    assert_eq!(desk.json("wait impressions 7 --at-least 5 --timeout 60")["rows"][0]["count"], 5);
    desk.fails("cluster up app.sql", "is already up");
}

#[test]
fn a_cluster_that_is_killed_leaves_nothing_running() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(4);
    assert!(cluster.edges.iter().copied().all(runs));
    signal(cluster.up.child.id(), Signal::KILL);
    eventually(|| !cluster.edges.iter().copied().any(runs));
}

#[test]
fn a_cluster_fails_once_every_edge_has_died() {
    let desk = Desk::new(PINECREST);
    let mut cluster = desk.up(1);
    cluster.kill(0);
    assert!(!cluster.up.child.wait().unwrap().success());
}

#[test]
fn the_commands_that_a_cluster_prints_work_when_pasted() {
    let desk = Desk::new(PINECREST);
    let up = desk.start("cluster up app.sql --edges 2");
    let lines = std::iter::repeat_with(|| up.line()).take_while(|line| !line.starts_with("Ctrl-C"));
    // A machine without curl still checks the rest.
    let has_curl = Command::new("curl").arg("--version").output().is_ok();
    let is_runnable =
        |line: &String| line.starts_with("  ") && (has_curl || !line.contains("curl --"));
    let script = Vec::from_iter(lines.filter(is_runnable)).join("\n");
    let output = Command::new("sh")
        .args(["-ec", &script])
        .env("no_proxy", "*")
        .current_dir("/")
        .output()
        .unwrap();
    assert!(output.status.success(), "{script}\n{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    assert_says(&text, "All 2 edges agree");
    assert_says(&text, if has_curl { r#"{"relations":[{"name":"contracts""# } else { "contracts" });
}

#[test]
fn an_edge_that_cannot_start_says_why_and_the_others_stop() {
    let desk = Desk::new(PINECREST);
    let edges = Addresses::loopback(2).unwrap();
    desk.run(&format!("cluster init {} {}", both(&edges[0]), both(&edges[1])));
    let _in_the_way = TcpListener::bind(&edges[1].peer).unwrap();
    desk.fails("cluster up app.sql", &edges[1].peer);
    TcpListener::bind(&edges[0].client).unwrap();
}

#[test]
fn an_edge_runs_from_only_the_files_that_init_names() {
    let desk = Desk::new(PINECREST);
    let address = both(&Addresses::loopback(1).unwrap()[0]);
    assert_says(
        &desk.run(&format!("cluster init {address} --cluster made")),
        "cluster.toml  ca.pem  edges/N/",
    );
    std::fs::create_dir(desk.path("machine")).unwrap();
    for name in ["cluster.toml", "ca.pem", "edges"] {
        std::fs::rename(desk.path("made").join(name), desk.path("machine").join(name)).unwrap();
    }
    let _edge = desk.start("serve app.sql --cluster machine --edge 0 --exit-with-parent");
    desk.run("status --wait 60 --profile made/operator.toml");
}

#[test]
fn init_fills_in_ports_and_refuses_bad_addresses() {
    let desk = Desk::new(PINECREST);
    desk.fails("cluster init https://a.example", "no https://");
    desk.fails("cluster init a.example:7400 a.example:7401", "a.example:7401 is used twice");
    let edges = &desk.json("cluster init a.example [::1]:443,10.0.0.2")["edges"];
    assert_eq!(
        edges[0],
        serde_json::json!({ "client": "a.example:7400", "peer": "a.example:7401" })
    );
    assert_eq!(edges[1], serde_json::json!({ "client": "[::1]:443", "peer": "10.0.0.2:444" }));
    desk.fails("cluster init b.example", "already holds a cluster");
}

#[test]
fn a_minted_profile_has_its_roles_rights_and_no_more() {
    let desk = Desk::new(PINECREST);
    desk.fails("token phone-1 --role phone", "--cluster DIR");
    let _cluster = desk.up(1);
    desk.fails("token phone-1 --role phone --home 1", "there is no ledger 1");
    // It replaces an empty file or a profile, and nothing else.
    for file in ["app.sql", "driftwood-cluster/authority/ca.key"] {
        let before = fs::read(desk.path(file)).unwrap();
        desk.fails(&format!("token phone-1 --role phone --save {file}"), "is not a profile");
        assert_eq!(fs::read(desk.path(file)).unwrap(), before);
    }
    File::create(desk.path("phone.toml")).unwrap();
    desk.run("token phone-0 --role phone --save phone.toml");
    desk.run("token phone-1 --role phone --save phone.toml");
    let mode = File::open(desk.path("phone.toml")).unwrap().metadata().unwrap().permissions();
    assert_eq!(std::os::unix::fs::PermissionsExt::mode(&mode) & 0o077, 0);

    desk.run("device phone init app.sql --profile phone.toml");
    desk.run("device phone add impressions 7 7");
    desk.run("device phone sync");
    desk.run("wait impressions 7 --at-least 2 --timeout 60");
    desk.fails("read contracts --profile phone.toml", "use one of impressions, ads");
    let from_environment =
        desk.command("status").env("DRIFTWOOD_PROFILE", "phone.toml").output().unwrap();
    assert_says(&String::from_utf8_lossy(&from_environment.stderr), "needs the role `operator`");
}

fn both(addresses: &Addresses) -> String {
    format!("{},{}", addresses.client, addresses.peer)
}
