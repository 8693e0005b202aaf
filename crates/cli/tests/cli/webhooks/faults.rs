//! Events arrive though their senders are killed, wiped, cut off, retired or restored.

use std::{
    fs, io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use driftwood_edge::{
    ServeOptions,
    cluster::ClusterFolder,
    network::{Dialling, Direct, Network, Stream},
};
use driftwood_protocol::{EdgeId, Election};
use driftwood_testkit::{Edges, for_a_while};

use super::*;
use crate::harness::{Desk, Running, eventually};

/// In the order in which they take over.
fn senders(profile: &Profile) -> [usize; 3] {
    let layout = Client::new(profile).unwrap().charter().unwrap().layout;
    std::array::from_fn(|rank| Election::electors(&layout)[rank].0.into())
}

fn data(desk: &Desk, seat: usize) -> PathBuf {
    ClusterFolder::open(&desk.path("driftwood-cluster")).unwrap().data_path(seat as u16)
}

fn serve(desk: &Desk, seat: usize) -> Running {
    desk.start(&format!("serve app.sql --cluster driftwood-cluster --edge {seat}"))
}

/// Leaves the event of campaign 1 in every sender's queue, and nowhere else: its row has left the view.
fn queue_an_event_whose_row_is_gone(desk: &Desk, receiver: &Receiver) -> [usize; 3] {
    desk.run(&format!("webhook add capped {}", receiver.url));
    write(&desk.profile(), 0, capped(1));
    let senders = senders(&desk.profile());
    await_waiting(&desk.profile(), &senders, 1);
    write(&desk.profile(), 0, [campaign(1, 100)]);
    desk.run("status --wait 60");
    senders
}

#[test]
fn an_event_outlives_its_row_and_the_edge_that_was_posting_it() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let cluster = desk.up(4);
    receiver.answer(|_| None);
    let [first, second, third] = queue_an_event_whose_row_is_gone(&desk, &receiver);
    eventually(|| !receiver.requests().is_empty());
    cluster.kill(first);
    fs::remove_dir_all(data(&desk, first)).unwrap();
    receiver.answer(|_| Some(200));
    write(&desk.profile(), second, capped(2));
    await_taken(&receiver, [(1, 1), (2, 1)]);
    await_waiting(&desk.profile(), &[second, third], 0);

    // It returns with an empty disk, posts what is new, and repeats nothing.
    let before = receiver.requests().len();
    let _wiped = serve(&desk, first);
    desk.run("status --wait 60");
    write(&desk.profile(), first, capped(3));
    await_taken(&receiver, [(1, 1), (2, 1), (3, 1)]);
    for_a_while(|| assert_eq!(receiver.requests().len(), before + 1));
}

#[test]
fn an_event_waits_for_its_receiver_while_every_sender_is_killed_and_then_wiped_in_turn() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let cluster = desk.up(4);
    receiver.answer(|_| Some(503));
    let senders = queue_an_event_whose_row_is_gone(&desk, &receiver);
    senders.iter().for_each(|&seat| cluster.kill(seat));
    // One queue does not even open.
    let queue = fs::read_dir(data(&desk, senders[1]).join("webhooks")).unwrap().next().unwrap();
    for file in fs::read_dir(queue.unwrap().path()).unwrap() {
        fs::write(file.unwrap().path(), [0xA5; 8192]).unwrap();
    }
    let mut edges = senders.map(|seat| serve(&desk, seat));
    for (edge, seat) in edges.iter_mut().zip(senders) {
        desk.run("status --wait 60");
        await_waiting(&desk.profile(), &senders, 1);
        edge.child.kill().unwrap();
        edge.child.wait().unwrap();
        fs::remove_dir_all(data(&desk, seat)).unwrap();
        *edge = serve(&desk, seat);
    }
    receiver.answer(|_| Some(200));
    await_taken(&receiver, [(1, 1)]);
    await_waiting(&desk.profile(), &senders, 0);
}

#[test]
fn a_sender_that_retires_leaves_its_events_on_three_edges() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let _cluster = desk.up(4);
    receiver.answer(|_| Some(503));
    let [first, ..] = queue_an_event_whose_row_is_gone(&desk, &receiver);
    desk.run(&format!("cluster retire {first}"));
    await_waiting(&desk.profile(), &Vec::from_iter((0..4).filter(|&it| it != first)), 1);
    receiver.answer(|_| Some(200));
    await_taken(&receiver, [(1, 1)]);
}

/// Each is so large that it takes an offer of its own.
const LARGE_EVENTS: i64 = 60;

/// Leaves large events in every sender's queue, and nowhere else.
fn queue_large_events(desk: &Desk, receiver: &Receiver) -> [usize; 3] {
    let (profile, senders) = (desk.profile(), senders(&desk.profile()));
    receiver.answer(|_| Some(503));
    desk.run(&format!("webhook add capped {}", receiver.url));
    for id in 0..LARGE_EVENTS {
        let mut operations = capped(id);
        operations[0]["row"]["name"] = "x".repeat(300_000).into();
        write(&profile, 0, operations);
    }
    await_waiting(&profile, &senders, LARGE_EVENTS.cast_unsigned());
    write(&profile, 0, (0..LARGE_EVENTS).map(|id| campaign(id, 100)));
    desk.run("status --wait 60");
    senders
}

/// Counted on the disk, since the status may be a second old.
fn events_on_disk(desk: &Desk, seat: usize) -> i64 {
    let folder = fs::read_dir(data(desk, seat).join("webhooks")).unwrap().next().unwrap();
    let queue = rusqlite::Connection::open(folder.unwrap().path().join("queue.sqlite")).unwrap();
    queue.query_row("SELECT count(body) FROM events", [], |row| row.get(0)).unwrap()
}

#[test]
fn replace_and_status_succeed_only_once_a_new_disk_has_every_event() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let cluster = desk.up(3);
    let [first, second, third] = queue_large_events(&desk, &receiver);
    for seat in [first, second] {
        cluster.kill(seat);
        fs::remove_dir_all(data(&desk, seat)).unwrap();
        desk.run(&format!("cluster replace {seat}"));
        assert_eq!(events_on_disk(&desk, seat), LARGE_EVENTS);
        cluster.up.event("started");
    }
    cluster.kill(third);
    fs::remove_dir_all(data(&desk, third)).unwrap();
    let _wiped = serve(&desk, third);
    desk.run("status --wait 60");
    assert_eq!(events_on_disk(&desk, third), LARGE_EVENTS);
    receiver.answer(|_| Some(200));
    await_taken(&receiver, (0..LARGE_EVENTS).map(|id| (id, 1)));
}

#[test]
fn a_restored_cluster_has_its_webhooks() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let cluster = desk.up(1);
    desk.run(&format!("webhook add capped {}", receiver.url));
    desk.run("backup saved");
    drop(cluster);
    fs::remove_dir_all(data(&desk, 0)).unwrap();
    desk.run("restore saved --all");
    let _edge = serve(&desk, 0);
    write(&desk.profile(), 0, capped(1));
    await_taken(&receiver, [(1, 1)]);
}

/// The network of the edge `own`, on which nothing reaches or leaves the edge `island` until it is mended.
#[derive(Debug)]
struct Cut {
    own: u16,
    island: u16,
    is_mended: Arc<AtomicBool>,
}

impl Network for Cut {
    fn dial<'a>(&'a self, edge: EdgeId, address: &'a str) -> Dialling<'a> {
        match [self.own, edge.0].contains(&self.island) && !self.is_mended.load(SeqCst) {
            true => Box::pin(async { Err(io::ErrorKind::HostUnreachable.into()) }),
            false => Direct.dial(edge, address),
        }
    }

    fn admit_client(&self, socket: Box<dyn Stream>) -> Box<dyn Stream> {
        socket
    }
}

#[test]
fn each_side_of_a_partition_posts_what_it_sees_and_the_rest_follows_the_healing() {
    let (mut edges, receiver) = (Edges::stopped(APP, 3), Receiver::start());
    let island = Election::electors(&edges.folder.file().ledgers)[0].0;
    let is_mended = Arc::new(AtomicBool::new(true));
    let options = [0, 1, 2].map(|own| {
        let network = Arc::new(Cut { own, island, is_mended: is_mended.clone() });
        ServeOptions { network: Some(network), ..edges.options(own) }
    });
    options.iter().for_each(|it| edges.start_with(it));
    let (desk, profile) = (Desk::new(APP), edges.operator_profile());
    edges.folder.administrator().unwrap().save(&desk.path("admin.toml")).unwrap();
    profile.save(&desk.path("operator.toml")).unwrap();
    desk.run(&format!("webhook add capped {} --profile admin.toml", receiver.url));
    write(&profile, 0, [campaign(1, 1), campaign(2, 1), campaign(3, 2)]);
    desk.run("status --wait 60 --profile operator.toml");
    await_waiting(&profile, &[0, 1, 2], 0);

    // The restart closes its links.
    edges.stop_edge(island);
    is_mended.store(false, SeqCst);
    edges.start_with(&options[usize::from(island)]);
    let apart = serde_json::from_value(json!([impressions(1, 1), impressions(3, 1)])).unwrap();
    Client::only_at(&profile, island.into()).unwrap().write(apart, Durability::Saved).unwrap();
    write(&profile, usize::from(island + 1) % 3, [impressions(2, 1), impressions(3, 1)]);
    await_taken(&receiver, [(1, 1), (2, 1)]);
    is_mended.store(true, SeqCst);
    await_taken(&receiver, [(1, 1), (2, 1), (3, 2)]);
    await_waiting(&profile, &[0, 1, 2], 0);
}
