//! The client, and the commands, while edges and connections fail.

use std::{
    io::{self, Read},
    net::{Shutdown, TcpListener, TcpStream},
    thread,
    time::Duration,
};

use driftwood_client::{
    Client, Error, Profile,
    api::{Durability, ErrorCode, Operation, ReadRequest},
};
use driftwood_edge::cluster::ClusterFolder;
use serde_json::json;

use crate::harness::{Desk, PINECREST, assert_says};

/// Past all the bytes that an edge sends for one write, in steps shorter than any reply.
fn cut_points() -> impl Iterator<Item = u64> {
    (0..4000).step_by(100)
}

/// The URL of a way to `url` that takes one connection, and cuts it after `reply_bytes` came back.
fn cutting(url: &str, reply_bytes: u64) -> String {
    let (listener, edge) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.replace("https://", ""));
    let url = format!("https://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let (client, edge) = (listener.accept().unwrap().0, TcpStream::connect(edge).unwrap());
        drop(listener);
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &client, &mut &edge));
            _ = io::copy(&mut (&edge).take(reply_bytes), &mut &client);
            _ = client.shutdown(Shutdown::Both);
        });
    });
    url
}

fn add(key: i64) -> Vec<Operation> {
    vec![Operation::Add { variable: "impressions".into(), key: vec![key.into()], amount: 1 }]
}

#[test]
fn a_write_that_must_be_in_order_is_not_prepared_at_an_edge_that_is_behind() {
    let mut edges = driftwood_testkit::Edges::started(PINECREST, 3);
    let profile = edges.operator_profile();
    let at = |seat| Client::only_at(&profile, seat).unwrap();
    (0..3).for_each(|seat| _ = at(seat).ready().unwrap());
    edges.stop_edge(2);
    let insert = json!({"op": "insert", "variable": "contracts", "row": {"id": 1, "active": true}});
    let ops = vec![serde_json::from_value(insert).unwrap()];
    let token = at(0).write(ops.clone(), Durability::Safe).unwrap().token;
    (0..2).for_each(|seat| edges.stop_edge(seat));
    edges.start_edge(2);
    let mut client = at(2).with_read_token(token);
    client.prepare(ops.clone()).unwrap();
    let refusal = client.with_patience(Duration::ZERO).prepare_in_order(ops).unwrap_err();
    assert!(matches!(refusal, Error::Refused { code: ErrorCode::Behind, .. }), "{refusal}");
}

#[test]
fn a_write_counts_once_wherever_its_connection_is_cut() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(4);
    let profile = desk.profile();
    let mut seats = Vec::new();
    for reply_bytes in cut_points() {
        let edges = vec![cutting(&profile.edges[0], reply_bytes), profile.edges[3].clone()];
        let mut client = Client::starting_at(&Profile { edges, ..profile.clone() }, 0).unwrap();
        client.write(add(7), Durability::Saved).unwrap();
        seats.push(client.seat());
    }
    assert_eq!((seats[0], seats.last()), (1, Some(&0)), "the cuts do not span a whole write");
    desk.run(&format!("wait impressions 7 --at-least {} --timeout 60", cut_points().count()));
    desk.run("status --wait 60");
    assert_eq!(desk.json("read impressions 7")["rows"][0]["count"], cut_points().count());
}

#[test]
fn a_write_in_doubt_can_be_settled_any_number_of_times() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let profile = desk.profile();
    let in_doubt = cut_points().find_map(|reply_bytes| {
        let edges = vec![cutting(&profile.edges[0], reply_bytes)];
        Profile { edges, ..profile.clone() }.save(&desk.path("cut.toml")).unwrap();
        let complaint =
            desk.feed("write add impressions 7 --profile cut.toml --patience 0", "").unwrap_err();
        Some(complaint.split_once("To settle it: driftwood write commit ")?.1.to_owned())
    });
    let stamp = in_doubt.unwrap();
    let stamp = stamp.trim_end().trim_end_matches('\'').rsplit('/').next().unwrap();
    for _ in 0..2 {
        assert_says(&desk.run(&format!("write commit {stamp}")), "Safe");
    }
    assert_eq!(desk.json("read impressions 7")["rows"][0]["count"], 1);
}

#[test]
fn a_client_reads_all_its_own_writes_at_the_next_edge() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(4);
    let mut profile = desk.profile();
    // Edge 3 does not keep edge 0's ledger, so it hears of those counts late.
    profile.edges = vec![profile.edges[0].clone(), profile.edges[3].clone()];
    let mut client =
        Client::starting_at(&profile, 0).unwrap().with_patience(Duration::from_secs(60));
    (1..=3).for_each(|key| _ = client.write(add(key), Durability::Safe).unwrap());
    cluster.kill(0);
    let page =
        client.read(&ReadRequest { relation: "impressions".into(), ..Default::default() }).unwrap();
    assert_eq!((page.total, client.seat()), (3, 1));
    assert!(page.rows.iter().all(|row| row["count"] == 1));
}

#[test]
fn a_watch_and_a_write_outlive_their_edge() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    let watch = desk.start("watch contracts --json");
    ["reset", "current"].into_iter().for_each(|name| _ = watch.event(name));
    cluster.kill(0);
    ["reset", "current"].into_iter().for_each(|name| _ = watch.event(name));
    assert_says(&desk.run("write insert contracts id=1 active=true"), "through edge 1");
    assert_eq!(watch.event("change")["added"], json!([{ "id": 1, "active": true }]));
}

#[test]
fn a_watch_whose_cursor_died_with_a_disk_says_so_and_starts_afresh() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(1);
    desk.run("write insert contracts id=1 active=true");
    let watch = desk.start("watch contracts --json");
    let [reset, _, current] = ["reset", "change", "current"].map(|name| watch.event(name));
    assert_eq!(reset["may_be_older"], false);
    drop((watch, cluster));
    let folder = ClusterFolder::open(&desk.path("driftwood-cluster")).unwrap();
    std::fs::remove_dir_all(folder.data_path(0)).unwrap();

    desk.fails("cluster up app.sql", "driftwood cluster found");
    desk.run("cluster found");
    let _cluster = desk.up(1);
    let cursor = current["cursor"].as_str().unwrap();
    let watch = desk.start(&format!("watch contracts --json --patience 0 --cursor={cursor}"));
    assert_eq!(watch.event("reset")["may_be_older"], true);
    watch.event("current");
    desk.run("write insert contracts id=2 active=true");
    assert_eq!(watch.event("change")["added"], json!([{ "id": 2, "active": true }]));
}

#[test]
fn an_edge_that_is_cut_off_says_saved_and_not_safe() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(2);
    cluster.kill(1);
    assert_says(
        &desk.run("write insert contracts id=1 active=true"),
        "Saved at edge 0, but not yet safe",
    );
}
