//! Syncs over networks that fail.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use driftwood::{Error, Stage, Value};
use driftwood_testkit::{Relay, url_of};

use crate::cluster::{Cluster, LIMIT, eventually, play};

#[test]
fn a_huge_batch_goes_in_pieces_over_one_connection_and_its_bytes_are_reported() {
    let cluster = Cluster::running(1);
    let (phone, relay) = (cluster.phone("a"), Relay::to(&cluster.url(0)));
    phone.set_edges([&relay.url]).unwrap();
    let write = (0..30).map(|_| play(&phone, 10_000)).max().unwrap();
    let mut unsent = Vec::new();
    let report = phone.sync_with_progress(|progress| unsent.push(progress.unsent)).unwrap();

    assert!(report.safe && report.current && report.bytes_down > 0);
    assert!(phone.stage(write).unwrap() >= Stage::Safe);
    assert_eq!(unsent[..3], [300_000, 250_000, 200_000]);
    assert_eq!(relay.counts.connections.load(SeqCst), 1);
    assert_eq!(relay.counts.bytes_up.load(SeqCst), report.bytes_up);
    cluster.assert_count(300_000);

    phone.sync().unwrap();
    assert_eq!(relay.counts.connections.load(SeqCst), 2);
}

#[test]
fn a_reply_that_is_lost_is_retried_at_another_edge_and_counts_once() {
    let cluster = Cluster::running(3);
    let (phone, relay) = (cluster.phone("a"), Relay::losing_replies(&cluster.url(0)));
    play(&phone, 5_000);
    thread::scope(|scope| {
        let syncing = scope.spawn(|| phone.sync_at(&relay.url));
        cluster.assert_count(5_000);
        relay.cut();
        assert!(matches!(syncing.join().unwrap(), Err(Error::Unavailable { .. })));
    });
    assert_eq!(phone.status().unwrap().safe, 0);

    play(&phone, 1);
    phone.set_edges([relay.url, cluster.url(1)]).unwrap();
    let report = phone.sync().unwrap();
    assert!(report.safe && report.attempts > 1);
    assert_eq!(report.edge, cluster.url(1));
    cluster.assert_count(5_001);
}

#[test]
fn a_roaming_phone_is_counted_once_by_its_home() {
    let cluster = Cluster::running(6);
    let phone = cluster.phone("a");
    for seat in [0, 4, 1, 5, 3, 2] {
        play(&phone, 100);
        eventually(|| phone.sync_at(&cluster.url(seat)).is_ok_and(|report| report.safe));
    }
    cluster.assert_count(600);
}

#[test]
fn a_sync_leaves_a_silent_edge_and_a_dead_one_and_then_stays_where_it_is_served() {
    let mut cluster = Cluster::running(3);
    cluster.stop(0);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let phone = cluster.phone("a");
    play(&phone, 10);
    for bad in [url_of(&silent), cluster.url(0)] {
        phone.set_edges([bad, cluster.url(1)]).unwrap();
        let report = phone.sync().unwrap();
        assert!(report.safe && report.edge == cluster.url(1));
    }
    let mut first = None;
    phone.sync_with_progress(|progress| _ = first.get_or_insert(progress.edge.to_owned())).unwrap();
    assert_eq!(first, Some(cluster.url(1)));
}

#[test]
fn an_edge_that_was_left_after_a_short_wait_gets_one_more_chance() {
    let cluster = Cluster::running(1);
    let (phone, silent) = (cluster.phone("a"), TcpListener::bind("127.0.0.1:0").unwrap());
    phone.set_edges([url_of(&silent), cluster.url(0)]).unwrap();
    let firsts = [(); 3].map(|()| {
        let mut first = None;
        phone.sync_with_progress(|it| _ = first.get_or_insert(it.edge.to_owned())).unwrap();
        first.unwrap()
    });
    assert_eq!(firsts, [url_of(&silent), url_of(&silent), cluster.url(0)]);
}

#[test]
fn an_edge_without_its_mates_serves_the_sync_but_does_not_call_it_safe() {
    let mut cluster = Cluster::running(3);
    cluster.stop(1);
    cluster.stop(2);
    let mut config = cluster.config("a");
    config.retry.patience = Duration::ZERO;
    config.retry.silence = LIMIT;
    let phone = cluster.open("a", config);
    play(&phone, 10);
    let report = phone.sync().unwrap();
    assert!(!report.safe && report.current);
    assert_eq!(phone.status().unwrap().last_sync_ms, None);
}

#[test]
fn reads_and_writes_go_on_while_a_sync_waits_for_the_network() {
    let cluster = Cluster::stopped(1);
    let mut config = cluster.config("a");
    config.retry.silence = Duration::from_secs(3600);
    let (phone, silent) = (cluster.open("a", config), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = url_of(&silent);
    thread::scope(|scope| {
        let syncing = scope.spawn(|| phone.sync_at(&url));
        let connection = silent.accept().unwrap();
        play(&phone, 1);
        assert_eq!(phone.value("plays", 1).unwrap(), Value::Int(1));
        assert!(!syncing.is_finished());
        drop(connection);
        assert!(matches!(syncing.join().unwrap(), Err(Error::Unavailable { .. })));
    });
}

#[test]
fn background_syncing_rides_out_an_outage_while_threads_write() {
    let mut cluster = Cluster::stopped(1);
    let mut config = cluster.config("a");
    config.retry.patience = Duration::ZERO;
    config.retry.offline_interval_max = Duration::from_millis(100);
    let (phone, (sender, outcomes)) = (cluster.open("a", config), mpsc::channel());
    let _syncing =
        phone.sync_in_background(Duration::from_millis(5), move |it| _ = sender.send(it));
    assert!(outcomes.recv().unwrap().is_err());

    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..100).for_each(|_| _ = play(&phone, 1)));
        }
        cluster.start(0);
    });
    assert!(phone.wait_for_stage(play(&phone, 1), Stage::Folded, LIMIT).unwrap());
    cluster.assert_count(401);
}

#[test]
fn background_syncing_can_be_woken_and_lets_go_of_the_folder_when_dropped() {
    let cluster = Cluster::running(1);
    let (phone, (sender, outcomes)) = (cluster.phone("a"), mpsc::channel());
    let syncing = phone.sync_in_background(Duration::MAX, move |it| _ = sender.send(it));
    outcomes.recv().unwrap().unwrap();
    let write = play(&phone, 1);
    syncing.wake();
    assert!(phone.wait_for_stage(write, Stage::Safe, LIMIT).unwrap());
    drop((syncing, phone));
    cluster.phone("a");
}

#[test]
fn a_sync_goes_through_a_proxy_and_its_bytes_are_counted_once() {
    let (cluster, proxy) = (Cluster::running(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut config = cluster.config("a");
    config.proxy = Some(url_of(&proxy).replace("https", "http"));
    let tunnel = thread::spawn(move || {
        let mut device = proxy.accept().unwrap().0;
        let lines = BufReader::new(&device).lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let mut edge = TcpStream::connect(head[0].split(' ').nth(1).unwrap()).unwrap();
        device.write_all(b"HTTP/1.1 200 OK\r\n\r\n").unwrap();
        let (mut from, mut to) = (edge.try_clone().unwrap(), device.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut from, &mut to));
        let head_bytes: usize = head.iter().map(|line| line.len() + 2).sum();
        head_bytes as u64 + 2 + io::copy(&mut device, &mut edge).unwrap()
    });
    let report = cluster.open("a", config).sync_at(&cluster.url(0)).unwrap();
    assert_eq!(report.bytes_up, tunnel.join().unwrap());
}

#[test]
fn only_the_clusters_own_ca_is_trusted_and_only_over_tls() {
    let (cluster, other) = (Cluster::running(1), Cluster::stopped(1));
    let phone = other.phone("a");
    let error = phone.sync_at(&cluster.url(0)).unwrap_err();
    assert!(error.to_string().contains("certificate"), "{error}");
    assert!(matches!(phone.sync_at("http://127.0.0.1:1"), Err(Error::Config(_))));
}

#[test]
fn a_panic_ends_only_its_own_sync() {
    let cluster = Cluster::running(1);
    let (phone, (sender, outcomes)) = (cluster.phone("a"), mpsc::channel());
    assert!(phone.sync_with_progress(|_| panic!("in a sync")).is_err());
    let _syncing = phone.sync_in_background(Duration::from_millis(5), move |outcome| {
        sender.send(outcome).unwrap();
        panic!("when told of a sync");
    });
    (0..2).for_each(|_| assert!(outcomes.recv_timeout(LIMIT).unwrap().is_ok()));
}
