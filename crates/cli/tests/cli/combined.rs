//! The commands that change a cluster, with each other and with faults. Counts must be exact.

use std::fs;

use crate::{
    changes::addresses,
    harness::{Desk, PINECREST, eventually},
};

#[test]
fn a_phone_that_slept_through_every_change_is_counted_once_and_gets_the_new_list() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(3);
    desk.run("write insert contracts id=1 active=true");
    for id in [7, 8, 9] {
        desk.run(&format!("write insert campaigns id={id} contract=1 cap=5 payload=YWQ="));
    }
    desk.run("status --wait 60");
    desk.run("token sleeper --role phone --save phone.toml");
    desk.run("device phone init app.sql --profile phone.toml");
    desk.run("device phone add impressions 7");
    desk.run("device phone sync");
    desk.run("device phone add impressions 7 7");
    assert_eq!(list(&desk), [7, 8, 9]);

    let without_8 = PINECREST.replace("WHERE k.active", "WHERE c.id <> 8 AND k.active");
    fs::write(desk.path("new.sql"), without_8).unwrap();
    let mut grow = desk.start("cluster grow --to 6");
    desk.run("apply new.sql");
    assert!(grow.child.wait().unwrap().success());
    for change in ["cluster retire 0", "rotate authority", "rotate token-key", "cluster retire 1"] {
        desk.run(change);
    }
    desk.run("write add impressions 7 --amount 2");

    eventually(|| desk.feed("device phone sync", "").is_ok() && list(&desk) == [9]);
    desk.run("status --wait 60");
    desk.counts(5);
}

#[test]
fn two_keepers_on_an_old_backup_hide_nothing_that_the_third_has_folded() {
    let desk = Desk::new(PINECREST);
    desk.run(&format!("cluster init {}", addresses(3).join(" ")));
    let serve = |seat| desk.serve("driftwood-cluster", seat);
    let edges = [0, 1, 2].map(serve);
    desk.run("status --wait 60");
    desk.run("write add impressions 7");
    desk.run("backup old");
    desk.run("write add impressions 7 --amount 100");
    eventually(|| desk.json("status --wait 60")["ledgers"]["0"]["unfolded_batches"] == 0);

    drop(edges);
    let _restored = [0, 1].map(|seat| {
        fs::remove_dir_all(desk.folder().data_path(seat)).unwrap();
        desk.run(&format!("restore old --edge {seat}"));
        serve(seat)
    });
    desk.run("write add impressions 7 --amount 10");

    let _third = serve(2);
    desk.counts(111);
    desk.run("status --wait 60");
    desk.counts(111);
}

/// The campaigns that the phone shows.
fn list(desk: &Desk) -> Vec<u64> {
    let list = desk.json("device phone list ads");
    list["rows"].as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
}
