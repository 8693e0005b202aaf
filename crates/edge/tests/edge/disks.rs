//! Restarts, and disks that are empty, full or someone else's.

use std::{
    fs::File,
    io::{ErrorKind, Write},
    net::TcpStream,
    path::Path,
};

use driftwood_edge::{
    ServeOptions, Server,
    cluster::{Addresses, ClusterFolder, Profile},
};
use driftwood_protocol::Storage;
use driftwood_store::{Options, Store};
use serde_json::json;

use crate::harness::*;

#[test]
fn a_restarted_edge_shows_all_that_it_saved_at_once_and_alone() {
    let mut cluster = Cluster::start(PINECREST, 3);
    cluster.stop_edge(1);
    cluster.stop_edge(2);
    cluster.operator(0).write([contract(1), campaign(7, 10), add("impressions", 7, 4)]);
    let before = cluster.operator(0).get("/v1/digests").ok();
    cluster.stop_edge(0);
    cluster.start_edge(0);
    assert_eq!(cluster.operator(0).get("/v1/digests").ok(), before);
}

#[test]
fn a_flipped_bit_in_the_storage_version_costs_an_edge_nothing() {
    let mut cluster = Cluster::start(PINECREST, 1);
    cluster.operator(0).write([contract(1), campaign(7, 10), add("impressions", 7, 4)]);
    let before = cluster.operator(0).get("/v1/digests").ok();
    let path = cluster.folder.data_path(0).join("driftwood.db");
    for bit in 0..32 {
        cluster.stop_edge(0);
        let mut file = std::fs::read(&path).unwrap();
        file[63 - bit / 8] ^= 1 << (bit % 8);
        std::fs::write(&path, file).unwrap();
        cluster.start_edge(0);
        assert_eq!(cluster.operator(0).get("/v1/digests").ok(), before, "bit {bit}");
    }
}

#[test]
fn a_wiped_edge_gives_only_stale_reads_until_it_has_caught_up() {
    let mut cluster = Cluster::start(PINECREST, 2);
    cluster.operator(0).write([contract(1), add("impressions", 7, 4)]);
    cluster.await_agreement();
    cluster.stop_edge(0);
    cluster.stop_edge(1);
    std::fs::remove_dir_all(cluster.folder.data_path(0)).unwrap();

    cluster.start_edge(0);
    let client = cluster.operator(0);
    client.get("/health").ok();
    for path in ["/ready", "/v1/digests", "/v1/relations/ads", "/v1/relations/ads/changes"] {
        client.get(path).fails(503, "catching_up");
    }
    assert_eq!(client.get("/v1/relations/contracts?stale=true").ok()["stale"], true);
    client.write([add("impressions", 7, 1)]);

    cluster.start_edge(1);
    cluster.await_agreement();
    assert_eq!(client.rows("contracts"), json!([{"id": 1, "active": true}]));
    assert_eq!(client.rows("impressions"), json!([{"campaign": 7, "count": 5}]));
}

fn failed_commits(client: &Client) -> u64 {
    let text = String::from_utf8(client.get("/metrics").body.into()).unwrap();
    let count = text.lines().find_map(|line| line.strip_prefix("driftwood_disk_failures_total "));
    count.unwrap().parse().unwrap()
}

/// Writes some rows of 60 KB.
fn write_large(client: &Client, ids: std::ops::Range<i64>) -> Reply {
    let body = "AAAA".repeat(20_000);
    client.try_write(ids.map(|id| insert("notes", json!({"shelf": "a", "id": id, "body": body}))))
}

#[test]
fn stamps_from_before_and_after_a_failed_commit_all_count() {
    let mut cluster = Cluster::make(KINDS, 1);
    cluster.start_with(&ServeOptions { max_data_mb: Some(2), ..cluster.options(0) });
    let client = cluster.operator(0);
    let prepare = |id: i64| {
        let ops = [insert("notes", json!({"shelf": "a", "id": id, "body": "AAAA"}))];
        client.post("/v1/write/prepare", json!({"ops": ops})).ok()
    };
    let mut stamps = vec![prepare(0), prepare(1)];
    write_large(&client, 100..150).fails(507, "disk_full");
    eventually("the disk takes writes", || client.get("/ready").status == 200);
    stamps.push(prepare(2));
    stamps.into_iter().for_each(|stamp| _ = client.post("/v1/write/commit", stamp).ok());
    assert_eq!(client.get("/v1/relations/notes?limit=1").ok()["total"], 3);
}

#[test]
fn a_full_disk_fails_writes_and_keeps_the_data_and_the_reads() {
    let mut cluster = Cluster::make(KINDS, 1);
    let small = ServeOptions { max_data_mb: Some(2), ..cluster.options(0) };
    cluster.start_with(&small);
    let client = cluster.operator(0);
    let saved = (0..100).take_while(|&id| write_large(&client, id..id + 1).status == 200).count();
    assert!((1..100).contains(&saved));

    for id in 100..150 {
        write_large(&client, id..id + 1).fails(507, "disk_full");
    }
    assert_eq!(failed_commits(&client), 1, "only the first failure costs a rebuild");
    client.get("/ready").fails(507, "disk_full");
    assert!(client.get("/v1/status").ok()["disk_error"].is_string());
    let page = client.get("/v1/relations/notes?limit=1").ok();
    assert_eq!(page["total"], saved);
    client.rows(&format!("colours?token={}", page["token"].as_str().unwrap()));

    for options in [small, cluster.options(0)] {
        cluster.stop_edge(0);
        cluster.start_with(&options);
        assert_eq!(cluster.operator(0).get("/v1/relations/notes?limit=1").ok()["total"], saved);
    }
    write_large(&cluster.operator(0), 100..101).ok();
}

#[test]
fn a_waiting_read_never_sees_a_write_that_a_full_disk_refuses() {
    let mut cluster = Cluster::make(KINDS, 1);
    cluster.start_with(&ServeOptions { max_data_mb: Some(2), ..cluster.options(0) });
    let (reader, writer) = (cluster.operator(0), cluster.operator(0));
    let request = |timeout_ms| json!({"variable": "views", "key": [1], "until": {"at_least": 1}, "timeout_ms": timeout_ms});
    let body = "AAAA".repeat(20_000);
    let notes = (0..40).map(|id| insert("notes", json!({"shelf": "a", "id": id, "body": body})));
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| reader.post("/v1/threshold", request(3000)));
        reader.post("/v1/threshold", request(200)).fails(503, "not_reached");
        writer.try_write(notes.chain([add("views", 1, 1)])).fails(507, "disk_full");
        waiting.join().unwrap().fails(503, "not_reached");
    });
}

#[test]
fn a_read_outlives_the_commit_that_fills_the_disk_and_the_write_is_told_that_it_is_in_doubt() {
    let mut cluster = Cluster::start(KINDS, 2);
    cluster.await_agreement();
    cluster.stop_edge(0);
    let token = write_large(&cluster.operator(1), 99..100).ok()["token"].clone();
    cluster.stop_edge(1);
    cluster.start_with(&ServeOptions { max_data_mb: Some(2), ..cluster.options(0) });

    // A token that the edge cannot reach keeps each read open for a while.
    let path = format!("/v1/relations/notes?token={}", token.as_str().unwrap());
    let (reader, writer) = (cluster.operator(0), cluster.operator(0));
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| write_large(&writer, 0..40).fails(507, "disk_full"));
        while !writing.is_finished() {
            reader.get(&path).fails(503, "behind");
        }
        assert!(writing.join().unwrap().contains("may have taken effect"));
    });
}

#[test]
fn an_edge_takes_writes_again_and_rejoins_its_mate_once_its_disk_has_room() {
    let mut cluster = Cluster::make(KINDS, 2);
    cluster.start_with(&ServeOptions { max_data_mb: Some(2), ..cluster.options(0) });
    cluster.start_edge(1);
    cluster.await_agreement();
    let client = cluster.operator(0);
    write_large(&client, 0..40).fails(507, "disk_full");
    cluster.operator(1).write([add("views", 1, 1)]);

    cluster.await_ready(0);
    client.write([add("views", 1, 2)]);
    cluster.await_agreement();
    assert_eq!(client.rows("notes"), json!([]));
    assert_eq!(client.rows("views"), json!([{"id": 1, "count": 3}]));
}

#[test]
fn an_edge_refuses_the_data_of_another_cluster_seat_or_application() {
    let (mut cluster, other) = (Cluster::make(PINECREST, 2), Cluster::make(PINECREST, 2));
    cluster.start_edge(0);
    cluster.stop_edge(0);
    std::fs::write(cluster.path("kinds.sql"), KINDS).unwrap();
    let data = Some(cluster.folder.data_path(0));
    for options in [
        ServeOptions { data: data.clone(), ..other.options(0) },
        ServeOptions { data, ..cluster.options(1) },
        ServeOptions { app: cluster.path("kinds.sql"), ..cluster.options(0) },
    ] {
        let error = Server::start(&options).err().unwrap().to_string();
        assert!(error.contains("holds the data of another"), "{error}");
    }
    cluster.start_edge(0);
}

/// Its checksum fits, as it would if a bug had written it.
#[test]
fn a_stored_batch_that_does_not_decode_stops_its_keeper_and_its_carrier() {
    const BATCHES: &[u8] = &[4];
    // Edge 3 carries a batch of ledger 0, whose keepers are away. Edge 0 cannot fold one alone.
    for seat in [0, 3] {
        let mut cluster = Cluster::start(PINECREST, 6);
        (0..6).filter(|&other| other != seat).for_each(|other| cluster.stop_edge(other));
        let reply = cluster.client(seat, "phone", "phone").sync(&impressions(7, 4));
        assert_eq!(reply.status, 200);
        cluster.stop_edge(seat);

        let options = Options { witness_folder: cluster.path("witness") };
        let mut store = Store::open(&cluster.folder.data_path(seat), options).unwrap();
        let mut batches = Vec::new();
        store.scan(BATCHES, &mut |key, record| batches.push((key.to_vec(), record.to_vec())));
        let [(key, record)] = &mut batches[..] else { panic!("{batches:?}") };
        // The header and the length stay sound. Only the updates that they stand before do not.
        let header_bytes = if seat == 0 { 6 } else { 5 };
        record[header_bytes..].fill(0xff);
        store.put(key, record);
        store.commit().unwrap();
        drop(store);

        let error = Server::start(&cluster.options(seat)).err().expect("it starts").to_string();
        assert!(error.contains("damaged"), "{error}");
    }
}

#[test]
fn an_edge_refuses_clients_until_it_has_read_its_disk() {
    let cluster = Cluster::make(PINECREST, 1);
    // The last thing that a new edge reads. As a pipe, it holds the edge there.
    let note = cluster.folder.path().join("edges/0/standing");
    let text = std::fs::read(&note).unwrap();
    std::fs::remove_file(&note).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &note, rustix::fs::Mode::RWXU).unwrap();

    let (options, address) = (cluster.options(0), &cluster.folder.file().edges[0].client);
    let opening = std::thread::spawn(move || Server::start(&options).unwrap());
    let mut pipe = File::create(&note).unwrap();
    let early = TcpStream::connect(address).map(drop).map_err(|error| error.kind());
    std::fs::remove_file(&note).unwrap();
    pipe.write_all(&text).unwrap();
    drop(pipe);
    let _server = opening.join().unwrap();
    assert_eq!(early, Err(ErrorKind::ConnectionRefused));
    cluster.await_ready(0);
}

/// Starts a lone edge, and says whether it answers reads. It decides that before it listens.
fn is_founded(options: &ServeOptions) -> bool {
    let server = Server::start(options).unwrap();
    let profile = Profile::load(&server.folder().operator_profile_path()).unwrap();
    Client::new(&profile, 0).get("/ready").status == 200
}

#[test]
fn an_operators_word_founds_an_edge_once_though_a_restore_brings_it_back() {
    let cluster = Cluster::make(PINECREST, 1);
    let (options, note) = (cluster.options(0), cluster.folder.path().join("edges/0/standing"));
    let wipe = || std::fs::remove_dir_all(cluster.folder.data_path(0)).unwrap();
    let first_word = std::fs::read(&note).unwrap();
    assert!(is_founded(&options));
    wipe();
    cluster.folder.found().unwrap();
    let second_word = std::fs::read(&note).unwrap();
    assert!(is_founded(&options));

    wipe();
    // The first of these starts on the empty disk, and the others on what that has left.
    for word in [&second_word, &first_word, &second_word] {
        std::fs::write(&note, word).unwrap();
        assert!(!is_founded(&options));
    }
    cluster.folder.found().unwrap();
    assert!(is_founded(&options));
}

#[test]
fn an_edge_with_no_cluster_folder_may_be_moved_but_serves_no_disk_that_its_witness_disowns() {
    let cluster = Cluster::make(PINECREST, 1);
    let on = |name| ServeOptions {
        cluster: None,
        data: Some(cluster.path(name)),
        listen: "127.0.0.1:0".parse().ok(),
        ..cluster.options(0)
    };
    assert!(is_founded(&on("former")));
    copy_folder(&cluster.path("former"), &cluster.path("moved"));
    let server = Server::start(&on("moved")).unwrap();
    let profile = Profile::load(&server.folder().operator_profile_path()).unwrap();
    Client::new(&profile, 0).write([contract(1)]);
    drop(server);
    assert!(!is_founded(&on("former")));
}

#[test]
fn a_cluster_that_spans_machines_refuses_a_witness_in_memory() {
    let (cluster, memory) =
        (Cluster::make(PINECREST, 1), tempfile::tempdir_in("/dev/shm").unwrap());
    let start = |name, hosts: &[&str], witness: &Path| {
        let at = |host| Addresses { client: format!("{host}:7400"), peer: format!("{host}:7401") };
        _ = ClusterFolder::create(&cluster.path(name), hosts.iter().map(at).collect());
        let (listen, witness) = ("127.0.0.1:0".parse().ok(), Some(witness.into()));
        let (folder, listen_peers) = (Some(cluster.path(name)), listen);
        Server::start(&ServeOptions {
            cluster: folder,
            witness,
            listen,
            listen_peers,
            ..cluster.options(0)
        })
    };
    let apart = ["a.invalid", "b.invalid"];
    let error = start("apart", &apart, memory.path()).err().expect("it starts").to_string();
    assert!(error.contains("in memory") && error.contains("--witness"), "{error}");
    start("lone", &apart[..1], memory.path()).unwrap();
    start("local", &["localhost", "127.0.0.2"], memory.path()).unwrap();
}

/// Not by `cp`: until a child runs its program it holds every socket of this process, and so keeps
/// another test's edge from starting again on its port.
fn copy_folder(from: &std::path::Path, to: &std::path::Path) {
    std::fs::create_dir(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => _ = std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}
