//! A large edit, which a peer acknowledges before it has merged it.

use driftwood_flow::{Edit, Row};
use driftwood_protocol::{Caller, Durability, ReadToken, Request, Response, Tuning, Write};

use crate::cluster::{APP, Cluster, id};

const ROWS: usize = 6000;

fn rows(cluster: &Cluster, seat: u16) -> [usize; 2] {
    let edge = cluster.edge(seat);
    [edge.replica(), edge.replica_for_devices()].map(|it| it.read(id("contracts")).iter().count())
}

/// Edge 0 has just called the edit safe, and edge 1 has it only in its log.
fn acknowledged(log_bytes: usize) -> (Cluster, ReadToken) {
    let mut cluster = Cluster::running(APP.clone(), 2, Tuning { log_bytes, ..Tuning::default() });
    let insert = |key: usize| {
        let row = Row::new([(key as i64).into(), true.into()]);
        Write::Table(Edit::Insert { table: id("contracts"), row })
    };
    let (operator, writes) = (Caller::new("ops", "operator"), (0..ROWS).map(insert).collect());
    cluster.pauses_when_due = Some(1);
    let reply = cluster.try_ask(0, Request::Write(operator, writes, Durability::Safe));
    let Ok(Response::Written(Durability::Safe, token)) = reply else { panic!("{reply:?}") };
    assert_eq!((rows(&cluster, 0), rows(&cluster, 1)), ([ROWS; 2], [0; 2]));
    cluster.paused.clear();
    (cluster, token)
}

#[test]
fn its_token_is_reached_at_once_at_the_peer() {
    let (mut cluster, token) = acknowledged(1 << 20);
    cluster.paused.insert(0);
    cluster.try_ask(1, Request::Reach(token)).unwrap();
    assert_eq!(rows(&cluster, 1), [ROWS; 2]);
}

#[test]
fn it_outlives_its_first_disk_whenever_the_peer_stops_or_checkpoints() {
    for (log_bytes, pause_ms) in [(1 << 20, 0), (1, 0), (1, 50), (1, 2000)] {
        let (mut cluster, _) = acknowledged(log_bytes);
        cluster.wipe(0);
        cluster.run(pause_ms);
        cluster.restart(1);
        cluster.run(10_000);
        assert_eq!([0, 1].map(|seat| rows(&cluster, seat)), [[ROWS; 2]; 2]);
    }
}
