//! Closing a device that others are still using.

use std::net::TcpListener;
use std::thread;

use driftwood::{Device, Error};
use driftwood_testkit::url_of;

use crate::cluster::{Cluster, LIMIT, play};

#[test]
fn closing_unlocks_the_folder_and_ends_waits_even_while_an_edge_is_silent() {
    let (cluster, silent) = (Cluster::stopped(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut config = cluster.config("a");
    (config.edges, config.retry.silence) = (vec![url_of(&silent)], LIMIT);
    let phone = cluster.open("a", config);
    play(&phone, 3);
    let mut listener = phone.listen("plays").unwrap();
    assert!(listener.try_next().unwrap().is_some());
    let syncing = phone.sync_in_background(LIMIT, |_| {});
    let _request_in_flight = silent.accept().unwrap();
    let waiting = thread::spawn(move || listener.next(LIMIT));

    syncing.stop();
    phone.close();
    assert!(matches!(waiting.join().unwrap(), Err(Error::Closed)));
    assert!(matches!(phone.add("plays", 1, 1), Err(Error::Closed)));
    let reopened = Device::open(cluster.path("a"), cluster.config("a")).unwrap();
    assert_eq!(reopened.value("plays", 1).unwrap(), 3.into());
}
