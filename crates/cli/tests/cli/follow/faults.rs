//! Kills and pauses of followers, edges and PostgreSQL.

use std::{
    sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use driftwood_postgres::Database;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::Signal;

use super::*;
use crate::harness::signal;

/// Does something when it is dropped, and so also when a test fails.
pub struct Finally<F: FnMut()>(pub F);

impl<F: FnMut()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0();
    }
}

pub fn pause(follower: &Running, meanwhile: impl FnOnce()) {
    signal(follower.child.id(), Signal::STOP);
    let _resume = Finally(|| signal(follower.child.id(), Signal::CONT));
    meanwhile();
}

fn kill(process: &mut Running) {
    assert_eq!(process.child.try_wait().unwrap(), None, "it has ended by itself");
    process.child.kill().unwrap();
    process.child.wait().unwrap();
}

#[test]
fn an_insert_that_a_dead_follower_left_on_a_dead_edge_does_not_outlive_its_delete() {
    let mut site = Site::of_items();
    let mut follower = site.follow();
    (1..3).for_each(|seat| site.edges.stop_edge(seat));
    site.change_items("INSERT INTO items VALUES (7)");
    kill(&mut follower);
    site.edges.stop_edge(0);
    (1..3).for_each(|seat| site.edges.start_edge(seat));
    site.postgres.run("UPDATE items SET id = 8");
    let _follower = site.follow();
    site.edges.start_edge(0);
    site.change_items("");
}

#[test]
fn a_delete_is_not_made_at_an_edge_that_lacks_the_row() {
    for restarts in [false, true] {
        let mut site = Site::of_items();
        let line = format!("{} --patience 0.1", site.command());
        let mut follower = site.desk.start(&line);
        next(&follower, "following");
        site.edges.stop_edge(2);
        (7..10).for_each(|id| site.change_items(&format!("INSERT INTO items VALUES ({id})")));
        pause(&follower, || {
            (0..2).for_each(|seat| site.edges.stop_edge(seat));
            site.edges.start_edge(2);
            site.postgres.run("DELETE FROM items WHERE id = 7");
        });
        if restarts {
            kill(&mut follower);
            follower = site.desk.start(&line);
        }
        waits_for_its_earlier_writes(&follower);
        (0..2).for_each(|seat| site.edges.start_edge(seat));
        site.change_items("");
    }
}

#[test]
fn a_write_that_was_prepared_after_an_edit_that_is_lost_with_its_disk_holds_nothing_up() {
    let mut site = Site::of_items();
    let _follower = site.follow();
    (1..3).for_each(|id| site.change_items(&format!("INSERT INTO items VALUES ({id})")));
    (1..3).for_each(|seat| site.edges.stop_edge(seat));
    site.desk.run("write insert items id=99 --saved");
    site.postgres.run("INSERT INTO items VALUES (7)");
    site.shows("items", "TABLE items UNION VALUES (99, NULL::int, NULL) ORDER BY 1");
    wipe(&mut site.edges, 0);
    (0..3).for_each(|seat| site.edges.start_edge(seat));
    site.change_items("");
    site.change_items("UPDATE items SET id = id + 10");
}

#[test]
fn a_cluster_that_is_restored_is_followed_again_after_a_reset() {
    let mut site = Site::of_items();
    let follower = site.desk.start(&format!("{} --patience 0.1", site.command()));
    let folder = site.edges.folder.path().display().to_string();
    site.change_items("INSERT INTO items VALUES (0)");
    site.desk.run(&format!("backup saved --cluster {folder}"));
    (0..3).for_each(|_| site.change_items("UPDATE items SET id = id + 1"));
    (0..3).for_each(|seat| wipe(&mut site.edges, seat));
    site.desk.run(&format!("restore saved --all --cluster {folder}"));
    (0..3).for_each(|seat| site.edges.start_edge(seat));
    waits_for_its_earlier_writes(&follower);
    drop(follower);
    let _follower = site.desk.start(&format!("{} --reset", site.command()));
    site.change_items("");
}

fn waits_for_its_earlier_writes(follower: &Running) {
    until(|| next(follower, "retrying").to_string(), |said| said.contains("earlier writes"));
}

fn wipe(edges: &mut Edges, seat: u16) {
    edges.stop_edge(seat);
    fs::remove_dir_all(edges.folder.data_path(seat)).unwrap();
}

#[test]
fn a_follower_that_hangs_is_replaced_and_does_no_harm_when_it_wakes() {
    let site = Site::of_items();
    let first = site.desk.start(&format!("{} --takeover 3", site.command()));
    next(&first, "following");
    let mut second = site.desk.start(&site.command());
    second.event("standing_by");
    site.postgres.run("INSERT INTO items SELECT generate_series(1, 20000)");
    until(|| site.desk.json("read items 1")["rows"][0]["id"] == 1, |&has_begun| has_begun);
    pause(&first, || site.change_items("DELETE FROM items"));
    next(&first, "standing_by");
    site.change_items("INSERT INTO items VALUES (0)");
    kill(&mut second);
    site.change_items("DELETE FROM items");
    drop(first);
    let mut client = site.postgres.client();
    until(|| client.query("TABLE pg_replication_slots", &[]).unwrap().len(), |&slots| slots == 0);
}

/// How many rows the table has after every transaction of [`slide`].
const WINDOW: i64 = 200;

/// Each transaction deletes the lowest id, and inserts one above the highest. It does not wait for
/// the disk, so a snapshot can show what a crash will undo.
fn slide(url: &str, is_over: &AtomicBool) {
    let statements =
        "SET synchronous_commit = off; INSERT INTO items SELECT max(id) + 1 FROM items;
        DELETE FROM items WHERE id = (SELECT min(id) FROM items)";
    let (database, mut connection) = (Database::from_url(url).unwrap(), None);
    while !is_over.load(Relaxed) {
        connection = connection.or_else(|| database.connect().ok());
        connection.take_if(|client| client.batch_execute(statements).is_err());
        thread::sleep(Duration::from_millis(2));
    }
}

/// Checks that an edge shows only states that PostgreSQL had, in their order.
fn watch(profile: &Profile, seat: usize, lowest: &AtomicI64, is_over: &AtomicBool) {
    while !is_over.load(Relaxed) {
        if let Some(Json::Array(rows)) = rows(profile, seat, "items") {
            let ids = Vec::from_iter(rows.iter().map(|row| row["id"].as_i64().unwrap()));
            assert_eq!(ids, Vec::from_iter(ids[0]..ids[0] + WINDOW), "at edge {seat}");
            assert!(
                lowest.swap(ids[0], Relaxed) <= ids[0],
                "row {} is back at edge {seat}",
                ids[0]
            );
        }
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn through_kills_of_everything_edges_show_only_whole_transactions_and_never_go_back() {
    let (desk, mut postgres) = (Desk::new(&granted(ITEMS)), Postgres::start());
    postgres.run(&format!(
        "{ITEMS} INSERT INTO items SELECT generate_series(1, {WINDOW});
        CREATE PUBLICATION catalog FOR TABLE items"
    ));
    drop(desk.up(3));
    let serve =
        |seat| desk.start(&format!("serve app.sql --cluster driftwood-cluster --edge {seat}"));
    let mut edges = [0, 1, 2].map(serve);
    let (url, profile) = (postgres.url(), desk.profile());
    let mut followers = [(); 2].map(|()| desk.start(&command(&url)));
    let first_id = |seat| rows(&profile, seat, "items").and_then(|rows| rows[0]["id"].as_i64());
    (0..3).for_each(|seat| _ = until(|| first_id(seat), Option::is_some));

    let (is_over, lowest) = (AtomicBool::new(false), [0; 3].map(AtomicI64::new));
    thread::scope(|scope| {
        let _end = Finally(|| is_over.store(true, Relaxed));
        let (profile, is_over) = (&profile, &is_over);
        scope.spawn(|| slide(&url, is_over));
        for (seat, lowest) in lowest.iter().enumerate() {
            scope.spawn(move || watch(profile, seat, lowest, is_over));
        }
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..12 {
            for _ in 0..random.random_range(1..=3) {
                thread::sleep(Duration::from_millis(random.random_range(0..200)));
                match random.random_range(0..6) {
                    seat @ 0..3 => {
                        kill(&mut edges[seat]);
                        edges[seat] = serve(seat);
                    }
                    3 => postgres.restart(),
                    other => {
                        kill(&mut followers[other % 2]);
                        followers[other % 2] = desk.start(&command(&url));
                    }
                }
            }
            let seen = || lowest.each_ref().map(|it| it.load(Relaxed));
            let before = seen().into_iter().max().unwrap();
            until(seen, |now| now.iter().all(|&id| id > before));
        }
    });
    let last = postgres.client().query_one("SELECT min(id) FROM items", &[]).unwrap().get(0);
    (0..3).for_each(|seat| _ = until(|| first_id(seat), |&id| id == last));
    followers.iter_mut().for_each(kill);
}
