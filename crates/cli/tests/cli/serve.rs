//! `driftwood serve` as a process.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{Desk, PINECREST, eventually, signal};

/// An edge alone, once it has said where it is. It ends with this process at the latest.
fn serve() -> (Child, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let app = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/pinecrest/app.sql");
    let mut child = Command::new(env!("CARGO_BIN_EXE_driftwood"))
        .args([
            "serve",
            app,
            "--listen",
            "127.0.0.1:0",
            "--witness",
            "witness",
            "--exit-with-parent",
        ])
        .current_dir(&folder)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.contains("https://127.0.0.1:"), "{line}");
    assert!(folder.path().join("driftwood-data/operator.toml").exists());
    (child, folder)
}

#[test]
fn an_edge_stops_cleanly_when_its_parent_goes() {
    let (mut child, _folder) = serve();
    drop(child.stdin.take());
    assert!(child.wait().unwrap().success());
}

#[test]
fn an_edge_stops_cleanly_on_sigterm() {
    let (mut child, _folder) = serve();
    let _kept_open = child.stdin.take();
    let kill = Command::new("sh").args(["-c", &format!("kill -TERM {}", child.id())]).status();
    assert!(kill.unwrap().success());
    assert!(child.wait().unwrap().success());
}

#[test]
fn an_edge_that_is_told_to_stop_first_hands_on_what_only_it_has() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(2);
    desk.run("status --wait 60");
    signal(cluster.edges[1], Signal::STOP);
    desk.run("write insert contracts id=1 active=true --saved");
    signal(cluster.edges[0], Signal::TERM);
    eventually(|| desk.feed("schema --at 0 --patience 0", "").is_err());
    signal(cluster.edges[1], Signal::CONT);
    assert_eq!(cluster.up.event("died")["status"], "exit status: 0");
    eventually(|| desk.json("read contracts --at 1")["total"] == 1);
}

#[test]
fn each_line_of_a_structured_log_is_json() {
    let desk = Desk::new(PINECREST);
    let log = desk.shell("driftwood serve app.sql --listen 127.0.0.1:0 --log-json --exit-with-parent 2>&1 >/dev/null </dev/null");
    let lines = Vec::from_iter(log.lines().map(|line| line.parse::<serde_json::Value>().unwrap()));
    assert_eq!(
        (&lines[0]["fields"]["message"], &lines[0]["fields"]["edge"]),
        (&"serving".into(), &0.into())
    );
}
