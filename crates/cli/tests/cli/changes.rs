//! `driftwood cluster grow`, `replace`, `retire` and `restart`.

use std::fs;

use driftwood_client::{Client, api::Durability};
use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_protocol::{EdgeId, LedgerId};
use serde_json::json;

use crate::{
    harness::{Desk, PINECREST, Running, assert_says, eventually},
    trust::machines,
};

impl Desk {
    #[track_caller]
    pub fn counts(&self, count: u64) {
        let line = format!("wait impressions 7 --at-least {count} --timeout 60");
        assert_eq!(self.json(&line)["rows"][0]["count"], count);
    }

    /// Runs an edge from a copy of the files that it is told to have, as another machine would.
    pub fn machine(&self, name: &str, seat: u16) -> Running {
        let keys = format!("edges/{seat}");
        eventually(|| self.folder().is_issued(seat));
        fs::create_dir_all(self.path(name).join(&keys)).unwrap();
        let keys = ["cert.pem", "key.pem", "seal.key"].map(|file| format!("{keys}/{file}"));
        for file in keys.iter().map(String::as_str).chain(["cluster.toml", "ca.pem"]) {
            fs::copy(self.folder().path().join(file), self.path(name).join(file)).unwrap();
        }
        self.serve(name, seat)
    }

    pub fn serve(&self, name: &str, seat: u16) -> Running {
        self.start(&format!("serve app.sql --cluster {name} --edge {seat} --exit-with-parent"))
    }

    pub fn folder(&self) -> ClusterFolder {
        ClusterFolder::open(&self.path("driftwood-cluster")).unwrap()
    }
}

pub fn addresses(count: usize) -> Vec<String> {
    let edges = Addresses::loopback(count).unwrap();
    edges.iter().map(|it| format!("{},{}", it.client, it.peer)).collect()
}

#[test]
fn a_device_follows_a_cluster_that_outgrows_and_retires_the_only_edge_that_it_was_given() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(1);
    desk.run("token phone-1 --role phone --save phone.toml");
    desk.run("device phone init app.sql --profile phone.toml");
    desk.run("device phone add impressions 7 7");
    desk.fails("cluster retire 0", "the last that serves");

    assert_eq!(desk.json("cluster grow --to 4")["ledgers"], 2);
    desk.run("device phone sync");
    assert_eq!(desk.json("cluster retire 0")["handed_over"], true);
    desk.run("cluster retire 0");
    desk.run("device phone add impressions 7");
    desk.run("device phone sync");
    desk.counts(3);

    desk.run("cluster restart");
    desk.run("cluster restart --at-once");
    drop(cluster);
    let _again = desk.up(3);
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
    desk.counts(3);
}

#[test]
fn a_dead_edge_is_retired_only_when_said_to_be_gone_and_not_without_a_majority() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(5);
    desk.run("write add impressions 7 --amount 5");
    desk.run("status --wait 60");
    cluster.kill(0);
    desk.fails("cluster retire 0 --timeout 1", "add --gone");
    desk.fails("cluster restart", "no answer from edge 0");
    cluster.kill(1);
    desk.fails("cluster retire 0 --gone --timeout 1", "a majority of edges 0, 1, 2");
    assert_eq!(desk.folder().file().ledgers.version(), 0);

    desk.fails("cluster replace 2", "still answers");
    desk.fails("cluster replace 1 --timeout 1", "carry on");
    eventually(|| {
        let complaint = desk.feed("cluster replace 1 --timeout 1", "").unwrap_err();
        complaint.contains("It waits for edge 0") || complaint.contains("replace any keeper")
    });
    desk.run("cluster replace 0");
    desk.run("cluster replace 1");
    assert_says(&desk.run("status --wait 60"), "All 5 edges agree");
    desk.counts(5);
}

#[test]
fn a_ledger_outlives_three_deaths_in_a_row_with_no_operator_and_an_edge_rejoins() {
    let desk = Desk::new(PINECREST);
    desk.run(&format!("cluster init {}", addresses(6).join(" ")));
    let mut machines = Vec::from_iter((0..6).map(|seat| desk.machine(&format!("m{seat}"), seat)));
    desk.run("status --wait 60");
    desk.fails("cluster set replace-after 1s", "at least 5s");
    desk.fails("cluster set replace-after 600", "such as 30s");
    assert_says(&desk.run("cluster set replace-after never"), "is never at 6 edges");
    assert_says(&desk.run("cluster set replace-after 5s"), "is 5s at 6 edges");

    let profile = desk.folder().administrator().unwrap();
    let agree_on = |away: &[u16]| {
        (0..6).filter(|seat| !away.contains(seat)).all(|seat| {
            Client::only_at(&profile, seat.into()).unwrap().status().is_ok_and(|it| {
                it.away == away && it.ledgers.iter().all(|book| book.awaited.is_empty())
            })
        })
    };
    for seat in 0..3 {
        desk.run(&format!("write add impressions 7 --at {seat}"));
        drop(machines.remove(0));
        eventually(|| agree_on(&Vec::from_iter(0..=seat)));
    }
    // A total that had outlived its ledger would show too, but without the marks of its writers.
    desk.run("write add impressions 7 --at 3");
    desk.counts(4);
    let mut survivor = Client::only_at(&profile, 3).unwrap();
    eventually(|| {
        survivor.status().unwrap().ledgers.iter().map(|it| it.writers).sum::<usize>() == 4
    });

    let _returned = desk.serve("m0", 0);
    eventually(|| agree_on(&[1, 2]));
}

#[test]
fn machines_that_others_run_are_added_replaced_and_kept_out_once_replaced() {
    let (desk, at) = (Desk::new(PINECREST), addresses(5));
    desk.run(&format!("cluster init {}@a {}@a {}@b", at[0], at[1], at[2]));
    let mut machines = Vec::from_iter((0..3).map(|seat| desk.machine(&format!("m{seat}"), seat)));
    desk.run("write add impressions 7 --amount 5");

    let grow = format!("cluster grow {}@c", at[3]);
    eventually(|| desk.feed(&format!("{grow} --timeout 1"), "").unwrap_err().contains("--edge 3"));
    machines.push(desk.machine("m3", 3));
    desk.run(&grow);
    let layout = desk.folder().file().ledgers.clone();
    let mut domains =
        Vec::from_iter(layout.keepers(LedgerId(0)).iter().map(|&it| layout.domain(it)));
    domains.sort();
    assert_eq!(domains, ["a", "b", "c"].map(Some));

    drop(machines.remove(2));
    let replace = format!("cluster replace 2 {}", at[4]);
    desk.fails(&format!("{replace} --timeout 0"), "--edge 2");
    machines.push(desk.machine("new", 2));
    desk.run(&replace);
    let mut old = desk.serve("m2", 2);
    eventually(|| old.child.try_wait().unwrap().is_some());
    assert!(!old.child.wait().unwrap().success());

    drop(machines.remove(0));
    assert_eq!(desk.json("cluster retire 0 --gone")["handed_over"], false);
    desk.run("write add impressions 7 --amount 2");
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
    desk.counts(7);
}

/// Replaces edge 2, whose old machine alone has saved 5 impressions and a contract. Gives its mates,
/// and the new machine, which has saved 2 impressions.
fn replace_a_machine_with_lone_writes(desk: &Desk) -> ([Running; 2], Running) {
    drop(machines(desk));
    let mut alone = desk.serve("m2", 2);
    desk.run("write add impressions 7 --amount 5 --at 2");
    desk.run("write insert contracts id=1 active=true --at 2");
    alone.child.kill().unwrap();
    drop(alone);
    let mates = [0, 1].map(|seat| desk.serve(&format!("m{seat}"), seat));
    eventually(|| desk.feed("schema --at 0", "").is_ok());
    desk.fails("cluster replace 2 --timeout 0", "--edge 2");
    let new = desk.machine("new", 2);
    desk.run("cluster replace 2");
    desk.run("write add impressions 7 --amount 2 --at 2");
    desk.counts(2);
    (mates, new)
}

#[test]
fn a_replaced_machine_may_be_a_thiefs_and_gets_nothing_in_by_itself() {
    let desk = Desk::new(PINECREST);
    let (_mates, new) = replace_a_machine_with_lone_writes(&desk);
    // The two share a port.
    drop(new);
    desk.fails("serve app.sql --cluster m2 --edge 2", "start that on a copy of this data folder");
    let _new = desk.serve("new", 2);
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
    let contracts = desk.json("read contracts --at 0");
    assert_eq!(contracts["rows"].as_array().unwrap().len(), 0);
    desk.counts(2);
}

#[test]
fn what_only_a_replaced_machine_had_saved_is_handed_over_as_its_last_words_say() {
    let desk = Desk::new(PINECREST);
    let (_mates, new) = replace_a_machine_with_lone_writes(&desk);
    drop(new);
    desk.fails("serve app.sql --cluster m2 --edge 2", "start that on a copy of this data folder");
    desk.shell("rm -r new/data && cp -r m2/data new");
    let _new = desk.serve("new", 2);
    desk.counts(7);
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
    assert_eq!(desk.json("read contracts --at 0")["rows"][0]["id"], 1);
}

/// See `journal/bugs/gone-edge-that-knows-nobody.md`.
#[test]
fn a_gone_edge_in_doubt_hands_over_though_all_that_it_knew_have_retired() {
    return_among_strangers(false);
}

#[test]
fn an_edge_that_knows_it_has_retired_hands_over_to_strangers() {
    return_among_strangers(true);
}

/// Edge 2 is retired as gone, and returns once its mates have retired too. Either it has been
/// told that it has retired, or it has lost its witness.
fn return_among_strangers(is_told: bool) {
    let (desk, at) = (Desk::new(PINECREST), addresses(5));
    desk.run(&format!("cluster init {}", at[..3].join(" ")));
    let first = [0, 1, 2].map(|seat| desk.machine(&format!("m{seat}"), seat));
    desk.run("status --wait 60");
    let mut gone = Client::only_at(&desk.folder().administrator().unwrap(), 2).unwrap();
    drop(first);
    let alone = desk.serve("m2", 2);
    desk.run("write add impressions 7 --amount 5 --at 2");
    drop(alone);
    let start_mates = || [0, 1].map(|seat| desk.serve(&format!("m{seat}"), seat));
    let mates = start_mates();
    desk.run("cluster retire 2 --gone");
    drop(mates);
    if is_told {
        let _alone = desk.serve("m2", 2);
        eventually(|| {
            desk.fails("cluster retire 2 --timeout 1", "gave up");
            gone.charter().is_ok_and(|it| it.layout.is_retired(EdgeId(2)))
        });
    }
    let _mates = start_mates();
    let grow = format!("cluster grow {}", at[3..].join(" "));
    eventually(|| desk.feed(&format!("{grow} --timeout 1"), "").unwrap_err().contains("--edge 3"));
    let _heirs = [3, 4].map(|seat| desk.machine(&format!("m{seat}"), seat));
    for line in [&grow, "cluster retire 0", "cluster retire 1"] {
        desk.run(line);
    }

    let witness = if is_told { "" } else { " --witness new" };
    let serve = format!("serve app.sql --cluster m2 --edge 2 --exit-with-parent{witness}");
    let _returned = desk.start(&serve);
    desk.run("cluster retire 2 --timeout 10");
    desk.counts(5);
}

#[test]
fn a_folder_forgets_a_restore_that_no_edge_runs_on_so_that_a_new_edge_stops_none() {
    let desk = Desk::new(PINECREST);
    let running = machines(&desk);
    desk.run("write add impressions 7 --amount 5");
    desk.run("backup saved");
    drop(running);
    desk.run("restore saved --all --data unused");
    let _two = [0, 1].map(|seat| desk.serve(&format!("m{seat}"), seat));
    desk.counts(5);
    desk.fails("revoke", "delete the line `restoration`");

    let third = desk.serve("m2", 2);
    desk.run("status --wait 60");
    desk.run("revoke");
    drop(third);
    desk.fails("cluster replace 2 --timeout 0", "--edge 2");
    let _new = desk.machine("new", 2);
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
    desk.counts(5);
}

#[test]
fn an_edge_on_a_folder_from_before_a_restore_passes_on_nothing_of_its_charter() {
    let desk = Desk::new(PINECREST);
    let running = machines(&desk);
    desk.run("write add impressions 7 --amount 5");
    desk.run("backup saved");
    let mistake = format!(
        "{PINECREST} CREATE VIEW by_mistake AS SELECT id FROM campaigns; GRANT SELECT ON by_mistake TO operator;"
    );
    fs::write(desk.path("mistake.sql"), mistake).unwrap();
    desk.run("apply mistake.sql");
    desk.run("read by_mistake --at 2");
    desk.run("revoke thief");
    drop(running);
    desk.run("restore saved --all");
    let _restored = [0, 1].map(|seat| desk.serve("driftwood-cluster", seat));
    desk.run("cluster stop-waiting 0 1");
    // Which of two edges fetches the other's charter first is a race.
    for _ in 0..5 {
        desk.fails("serve app.sql --cluster m2 --edge 2", "from before the cluster was restored");
    }
    for seat in 0..2 {
        // Neither need be current, since the third keeper may have counts that they lack.
        desk.await_answer(&format!("read campaigns --at {seat}"));
        // Asked once: `fails` would ask again until an answer that is not current had gone away.
        let leak = desk.feed_once(&format!("read by_mistake --at {seat}"), "");
        assert_says(&leak.unwrap_err(), "by_mistake");
    }
    // The restored edges have that from beside their own witnesses.
    assert_says(&desk.run("revoke"), "thief");
}

#[test]
fn an_empty_edge_whose_file_names_an_unused_restore_stops_no_other() {
    let desk = Desk::new(PINECREST);
    let running = machines(&desk);
    desk.run("write add impressions 7 --amount 5");
    desk.run("backup saved");
    drop(running);
    desk.run("restore saved --all --data unused");
    let _two = [0, 1].map(|seat| desk.serve(&format!("m{seat}"), seat));
    let _new = desk.machine("new", 2);
    // Each of these writes waits in vain for the others, and so shows that the edge has dialled them.
    let mut new = Client::only_at(&desk.profile(), 2).unwrap();
    let add = json!([{ "op": "add", "variable": "impressions", "key": [8], "amount": 1 }]);
    for _ in 0..2 {
        eventually(|| {
            let written = new.write(serde_json::from_value(add.clone()).unwrap(), Durability::Safe);
            written.is_ok_and(|it| it.state == Durability::Saved)
        });
    }
    for seat in 0..2 {
        desk.run(&format!("write add impressions 7 --at {seat}"));
    }
    desk.counts(7);
}

#[test]
fn a_replacement_that_reaches_no_edge_changes_nothing_unless_it_is_forced() {
    let desk = Desk::new(PINECREST);
    desk.run(&format!("cluster init {}", addresses(3).join(" ")));
    desk.shell("cp -r driftwood-cluster before");
    desk.fails("cluster replace 2 --timeout 0", "add --force");
    desk.shell("diff -r driftwood-cluster before");
    desk.fails("cluster replace 2 --force --timeout 0", "--edge 2");
}

#[test]
fn a_cluster_grows_though_a_new_one_would_refuse_its_file() {
    let view = r"CREATE VIEW v AS SELECT id FROM campaigns WHERE 'a_b' LIKE 'a\_b';";
    let (desk, at) = (Desk::new(&format!("{PINECREST}{view}")), addresses(2));
    desk.run(&format!("cluster init {}", at[0]));
    desk.fails("serve app.sql --cluster driftwood-cluster", "escapes nothing");
    // An edge that is not told that it is the first takes the file, as an earlier version did.
    desk.shell("rm driftwood-cluster/edges/0/standing");
    let _first = desk.start("serve app.sql --cluster driftwood-cluster");
    eventually(|| desk.feed("schema", "").is_ok());
    desk.run("cluster found");
    desk.run("write add impressions 7 --amount 5");

    let grow = format!("cluster grow {}", at[1]);
    eventually(|| desk.feed(&format!("{grow} --timeout 1"), "").unwrap_err().contains("--edge 1"));
    let _second = desk.serve("driftwood-cluster", 1);
    desk.run(&grow);
    desk.counts(5);
}
