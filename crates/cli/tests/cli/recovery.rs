//! Keepers that are gone, ledgers that are lost, and backups.

use std::{
    fs,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use driftwood::{App, Config, Device, Stage};
use driftwood_client::{Client, Profile, api::Durability};
use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_protocol::LedgerId;
use driftwood_store::{SNAPSHOT_FILE, verify_snapshot};
use driftwood_testkit::Relay;
use serde_json::{Value as Json, json};

use crate::harness::{Desk, PINECREST, Running, assert_says, eventually};

/// A cluster whose edges the test starts and kills one by one.
pub struct Site {
    edges: Vec<Option<Running>>,
    pub desk: Desk,
}

impl Site {
    fn new(edges: usize) -> Self {
        let desk = Desk::new(PINECREST);
        ClusterFolder::create(&desk.path("driftwood-cluster"), Addresses::loopback(edges).unwrap())
            .unwrap();
        let mut site = Self::stopped(desk, edges);
        site.start(0..edges);
        site.desk.run("status --wait 60");
        site
    }

    /// The cluster whose folder is on `desk`.
    pub fn stopped(desk: Desk, edges: usize) -> Self {
        Self { edges: (0..edges).map(|_| None).collect(), desk }
    }

    pub fn start(&mut self, seats: impl IntoIterator<Item = usize>) {
        for seat in seats {
            let serve = format!(
                "serve app.sql --cluster driftwood-cluster --edge {seat} --exit-with-parent"
            );
            self.edges[seat] = Some(self.desk.start(&serve));
        }
    }

    pub fn kill(&mut self, seat: usize) {
        let mut edge = self.edges[seat].take().unwrap();
        edge.child.kill().unwrap();
        edge.child.wait().unwrap();
    }

    pub fn destroy(&mut self, seats: impl IntoIterator<Item = usize>) {
        for seat in seats {
            self.kill(seat);
            fs::remove_dir_all(self.desk.path(&format!("driftwood-cluster/data/{seat}"))).unwrap();
        }
    }

    /// A phone that has met `seat`, and made its ledger its home.
    fn phone(&self, name: &str, seat: usize) -> Device {
        self.desk.run(&format!("token {name} --role phone --home {} --save {name}.toml", seat / 3));
        let Profile { mut edges, ca, token } =
            Profile::load(&self.desk.path(&format!("{name}.toml"))).unwrap();
        let first = seat % edges.len();
        edges.rotate_left(first);
        let mut config = Config::new(App::from_sql(PINECREST).unwrap(), edges, ca, token);
        config.store.witness_folder = self.desk.path("witnesses");
        let phone = Device::open(self.desk.path(name), config).unwrap();
        phone.subscribe("ads").unwrap();
        phone.sync().unwrap();
        phone
    }

    fn ledger(&self, id: u16) -> Json {
        let output = self.desk.feed("status --json", "").unwrap_or_else(|failed| failed);
        output.lines().next().unwrap().parse::<Json>().unwrap()["ledgers"][id.to_string()].clone()
    }

    fn add_campaign(&self, id: i64) {
        self.desk.run("write insert contracts id=1 active=true");
        self.desk
            .run(&format!("write insert campaigns id={id} contract=1 cap=1000000000 payload=YWQ="));
    }

    fn count_at(&self, seat: usize, campaign: i64) -> Option<u64> {
        let page =
            self.desk.feed(&format!("read impressions {campaign} --at {seat} --json"), "").ok()?;
        Some(page.parse::<Json>().unwrap()["rows"][0]["count"].as_u64().unwrap_or(0))
    }

    #[track_caller]
    fn assert_counts(&self, campaign: i64, count: u64) {
        for seat in 0..self.edges.len() {
            eventually(|| self.count_at(seat, campaign) >= Some(count));
        }
        self.desk.run("status --wait 60");
        assert_eq!(self.count_at(0, campaign), Some(count));
    }
}

/// Syncs until the phone has let go of everything.
fn drain(phone: &Device) {
    eventually(|| {
        let is_safe = phone.sync().is_ok_and(|report| report.safe && report.current);
        is_safe && phone.status().is_ok_and(|it| it.folded + it.in_doubt == it.saved)
    });
}

/// Adds 1 to campaign 7, `count` times, each in a batch of its own.
fn add_singly(profile: &Profile, seat: usize, count: usize) {
    let add = json!([{ "op": "add", "variable": "impressions", "key": [7], "amount": 1 }]);
    let add_some = || {
        let mut client = Client::only_at(profile, seat).unwrap();
        for _ in 0..count / 20 {
            client.write(serde_json::from_value(add.clone()).unwrap(), Durability::Safe).unwrap();
        }
    };
    thread::scope(|scope| (0..20).for_each(|_| _ = scope.spawn(add_some)));
}

#[test]
fn the_mates_of_a_dead_keeper_fold_without_it_even_after_one_is_wiped() {
    let mut site = Site::new(3);
    site.kill(2);
    add_singly(&site.desk.profile(), 0, 2400);
    eventually(|| site.ledger(0)["unfolded_batches"] == 0);
    site.desk.fails("status", "Of 1 ledger: 1 short of copies, 0 not folding.");
    site.desk.fails("status", "A pact has left out edge 2: new counts have only two keepers");
    site.desk.fails("status", "nothing piles up. Start edge 2, or if it is gone");

    for seat in [0, 1] {
        site.destroy([seat]);
        site.start([seat]);
        eventually(|| site.ledger(0)["copies"] == 2);
        add_singly(&site.desk.profile(), seat, 20);
        eventually(|| site.ledger(0)["unfolded_batches"] == 0);
    }
    site.start([2]);
    site.assert_counts(7, 2440);
    assert_eq!(site.ledger(0)["copies"], 3);
}

#[test]
fn a_sealed_ledger_keeps_its_totals_releases_its_phones_and_reports_what_they_held() {
    let mut site = Site::new(6);
    let (holder, idler) = (site.phone("holder", 0), site.phone("idler", 1));
    for phone in [&holder, &idler] {
        phone.add("impressions", 7, 50).unwrap();
        drain(phone);
    }
    site.assert_counts(7, 100);
    let held = [(7, 2), (8, 3), (7, 4)].map(|(key, n)| holder.add("impressions", key, n).unwrap());
    site.desk.fails("ledger seal 0", "edge 0 has a copy of ledger 0");

    site.destroy(0..3);
    site.desk.fails("status", "Ledger 0: No keeper answers");
    site.desk.fails("ledger seal 0", "edge 0 does not answer, and may still have ledger 0");
    // The other edges pass the ledger's totals on to each other, but its summaries are lost.
    for seat in 3..6 {
        site.destroy([seat]);
        site.start([seat]);
        let read = format!("read impressions 7 --at {seat} --stale");
        eventually(|| site.desk.feed(&read, "").is_ok_and(|rows| rows.contains("100")));
    }
    site.start(0..3);
    eventually(|| site.ledger(0)["destroyed"] == json!([0, 1, 2]));
    site.desk.fails("status", "`driftwood ledger seal 0`");
    for _ in 0..2 {
        assert_says(&site.desk.run("ledger seal 0"), "Edge 0 now counts in ledger 2");
    }
    site.desk.fails("token newcomer --role phone --home 0", "ledger 0 is sealed");

    eventually(|| holder.sync().is_ok_and(|report| report.in_doubt == 2));
    eventually(|| {
        let report = holder.sync().unwrap();
        assert!(!report.safe, "{report:?}");
        report.attempts == 1
    });
    holder.discard(&held[..1]).unwrap();
    drain(&idler);
    for phone in [&holder, &idler] {
        phone.add("impressions", 7, 1).unwrap();
        drain(phone);
    }
    // Nothing was published of campaign 8, so nothing can count twice there.
    let stages = held.map(|write| holder.stage(write).unwrap());
    assert_eq!(stages, [Stage::InDoubt, Stage::Folded, Stage::InDoubt]);
    assert_eq!([&holder, &idler].map(|it| it.status().unwrap().in_doubt), [2, 0]);
    site.desk.run("write add impressions 7 --at 1");
    site.assert_counts(7, 103);

    site.destroy([0, 1, 3, 4]);
    site.start([0, 1, 3, 4]);
    site.desk.run("status --wait 60");
    site.desk.run("write add impressions 7 --at 4");
    site.assert_counts(7, 104);
    site.assert_counts(8, 3);
    let doubts = site.desk.json("ledger doubts 0");
    let key = json!({ "variable": "impressions", "key": [7], "value": 6, "missing_max": 6 });
    assert_eq!(doubts["keys"], json!([key]));
    assert_says(&site.desk.run("ledger doubts 0"), "2 updates to 1 key, from 1 writer.");
}

#[test]
fn a_cluster_that_is_restored_from_a_backup_under_load_counts_what_follows_exactly() {
    let mut site = Site::new(6);
    site.add_campaign(7);
    let phones = [0, 1, 3, 4].map(|seat| site.phone(&format!("phone-{seat}"), seat));
    let total = |figure: fn(driftwood::Status) -> u64| -> u64 {
        phones.iter().map(|phone| figure(phone.status().unwrap())).sum()
    };
    // A phone leaves an edge that is slow, and may settle in the other ledger. Only that takes a writer.
    let homes = phones.each_ref().map(|_| Mutex::new(Vec::new()));
    let add = |number: usize, amount| {
        let (phone, mut homes) = (&phones[number], homes[number].lock().unwrap());
        homes.push(phone.status().unwrap().home);
        homes.dedup();
        phone.add("impressions", 7, amount).unwrap();
    };
    let is_over = AtomicBool::new(false);
    let play = |number: usize| {
        while !is_over.load(Relaxed) {
            add(number, 1);
            assert!(phones[number].sync().unwrap().safe);
        }
    };
    let (folded_before, saved_after) = thread::scope(|scope| {
        (0..phones.len()).for_each(|number| _ = scope.spawn(move || play(number)));
        eventually(|| total(|it| it.folded) > 40);
        let folded_before = total(|it| it.folded);
        let said = site.desk.feed("backup saved", "");
        let saved_after = total(|it| it.saved);
        eventually(|| total(|it| it.folded) > saved_after + 40);
        is_over.store(true, Relaxed);
        assert_says(&said.unwrap(), "2 ledgers in 2 snapshots");
        (folded_before, saved_after)
    });
    site.add_campaign(8);
    eventually(|| phones[0].sync().is_ok() && phones[0].rows("ads").unwrap().len() == 2);
    phones.iter().for_each(drain);
    let mut listener = phones[0].listen("ads").unwrap();
    while listener.next(Duration::ZERO).unwrap().is_some() {}
    (0..phones.len()).for_each(|number| add(number, 1000));

    site.desk.fails("restore saved --all", "some edges still run");
    site.destroy(0..6);
    site.desk.run("restore saved --all");
    site.desk.fails("restore saved --all", "is not empty");
    site.start(0..6);
    eventually(|| {
        (0..2).all(|id| site.ledger(id)["copies"] == 3 && site.ledger(id)["unfolded_batches"] == 0)
    });
    site.desk.run("status --wait 60");
    let restored = site.count_at(0, 7).unwrap();
    assert!((folded_before..=saved_after).contains(&restored), "{folded_before} {restored}");

    for (number, phone) in phones.iter().enumerate() {
        drain(phone);
        add(number, 1);
        drain(phone);
        assert_eq!(phone.rows("ads").unwrap().len(), 1, "it keeps a campaign that was lost");
        assert_eq!(
            phone.status().map(|it| (it.writers, it.forks, it.in_doubt)).unwrap(),
            (homes[number].lock().unwrap().len() as u64, 0, 0)
        );
    }
    assert!(listener.next(Duration::ZERO).unwrap().is_some());
    add_singly(&site.desk.profile(), 5, 20);
    site.assert_counts(7, restored + 4004 + 20);
    site.add_campaign(9);
    eventually(|| phones[0].sync().is_ok() && phones[0].rows("ads").unwrap().len() == 2);
}

#[test]
fn disks_that_are_wiped_after_a_restore_are_not_taken_for_ones_from_before_it() {
    let mut site = Site::new(3);
    site.desk.run("backup saved");
    site.destroy(0..3);
    site.desk.run("restore saved --all");
    site.start(0..3);
    eventually(|| site.ledger(0)["copies"] == 3);

    site.kill(0);
    site.destroy(1..3);
    site.start(1..3);
    site.desk.run("cluster stop-waiting 1 2");
    // Only the edge that is down has the ledger's past.
    assert!(!site.desk.await_answer("read impressions 7 --at 1"));
    site.desk.run("write add impressions 7 --amount 5 --at 1");
    site.start([0]);
    site.assert_counts(7, 5);
}

#[test]
fn a_ledger_that_is_restored_alone_is_found_short_and_sealed_without_masking() {
    let mut site = Site::new(6);
    add_singly(&site.desk.profile(), 0, 20);
    site.assert_counts(7, 20);
    site.desk.run("backup saved");
    add_singly(&site.desk.profile(), 0, 40);
    site.assert_counts(7, 60);

    site.destroy([4]);
    site.desk.run("restore saved --edge 4");
    site.start([4]);
    site.assert_counts(7, 60);

    site.destroy(0..3);
    site.desk.run("restore saved --edge 1");
    site.start(0..3);
    eventually(|| site.ledger(0)["uncounted"] == 40 && site.ledger(0)["copies"] == 3);
    eventually(|| site.ledger(0)["lost"] == 40);
    let status = site.desk.run("status --wait 60");
    assert_says(&status, "`driftwood ledger seal 0 --anyway`");
    assert!(
        status.starts_with("Ledgers that are short") && !status.contains("is whole"),
        "{status}"
    );
    site.desk.run("ledger seal 0 --anyway");
    site.desk.run("write add impressions 7 --at 1");
    site.assert_counts(7, 61);

    // Any of the ledger's keepers may have given its snapshot.
    let mut files = (0..3).map(|seat| site.desk.path(&format!("saved/edge-{seat}/driftwood.db")));
    let file = files.find(|file| file.exists()).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[5000] ^= 1;
    fs::write(&file, bytes).unwrap();
    site.desk.fails("restore saved --edge 2 --data elsewhere", "is damaged");
}

#[test]
fn a_ledger_that_is_short_of_its_totals_counts_on_and_status_advises_a_seal() {
    let mut site = Site::new(6);
    let phone = site.phone("early", 0);
    add_singly(&site.desk.profile(), 0, 20);
    site.assert_counts(7, 20);
    site.desk.run("backup saved");
    phone.add("impressions", 7, 40).unwrap();
    drain(&phone);
    site.assert_counts(7, 60);

    // The keepers know their past, so they do not take the ledger for destroyed.
    site.destroy(0..3);
    site.desk.run("restore saved --edge 1");
    site.start(0..3);
    eventually(|| site.ledger(0)["uncounted"] == 40 && site.ledger(0)["copies"] == 3);
    phone.add("impressions", 8, 1).unwrap();
    eventually(|| phone.sync().is_ok_and(|it| it.safe && it.short_ledger.is_none()));
    site.assert_counts(8, 1);
    assert_says(&site.desk.run("status --wait 60"), "`driftwood ledger seal 0 --anyway`");

    site.desk.run("ledger seal 0 --anyway");
    site.assert_counts(8, 1);
    assert_says(&site.desk.run("status --wait 60"), "every ledger is whole");
}

#[test]
fn a_backup_from_before_a_seal_counts_the_phones_of_newer_ledgers_and_shuts_out_an_old_disk() {
    let mut site = Site::new(3);
    add_singly(&site.desk.profile(), 0, 20);
    site.desk.run("backup saved");
    site.desk.run("ledger seal 0 --anyway");
    let phone = site.phone("newcomer", 3);
    phone.add("impressions", 7, 100).unwrap();
    drain(&phone);
    phone.add("impressions", 7, 3).unwrap();

    site.destroy(0..2);
    eventually(|| site.ledger(1)["folding"] == false);
    site.desk.fails("backup lacking", "no keeper is known to have all of ledger");
    site.kill(2);
    fs::rename(site.desk.path("driftwood-cluster/data/2"), site.desk.path("old")).unwrap();
    site.desk.run("restore saved --all");
    site.start(0..2);
    let serve = "serve app.sql --cluster driftwood-cluster --edge 2 --data old";
    site.desk.fails(serve, "from before the cluster was restored");
    site.start([2]);
    drain(&phone);
    site.assert_counts(7, 23);
}

#[test]
fn an_interrupted_backup_is_run_again_and_no_other_folder_is_overwritten() {
    let mut site = Site::new(1);
    site.desk.run("backup saved");
    site.desk.shell("cp -r saved copy && mkdir -p other/edge-0 && echo mine > other/edge-0/file");
    site.desk.fails("backup saved", "holds a finished backup");
    site.desk.fails("backup other", "holds other files");
    site.desk.shell("diff -r saved copy && test -f other/edge-0/file");

    // The manifest is written last, so this is what a kill just before the end leaves.
    site.desk.shell("mv saved/manifest.json saved/manifest.draft && mkdir saved/edge-9");
    let running = fs::File::open(site.desk.path("saved/backup.lock")).unwrap();
    running.lock().unwrap();
    site.desk.fails("backup saved", "another backup is being written");
    running.unlock().unwrap();
    site.desk.run("write add impressions 7 --amount 5");
    site.desk.run("backup saved");
    assert!(!site.desk.path("saved/edge-9").exists());

    site.destroy([0]);
    site.desk.run("restore saved --all");
    site.start([0]);
    site.assert_counts(7, 5);
}

#[test]
fn a_snapshot_goes_on_where_its_connection_broke() {
    let site = Site::new(1);
    let folder = ClusterFolder::open(&site.desk.path("driftwood-cluster")).unwrap();
    let mut profile = folder.administrator().unwrap();
    let payload = "YWFh".repeat(20_000);
    for id in 0..10 {
        site.desk
            .run(&format!("write insert campaigns id={id} contract=1 cap=1 payload={payload}"));
    }
    // No connection lasts for a fifth of it.
    let relay = Relay::meddling(&profile.edges[0], |chunk| !chunk.is_down || chunk.offset < 60_000);
    profile.edges[0] = relay.url.clone();
    let copy = site.desk.path("copy");
    fs::create_dir(&copy).unwrap();
    let mut file = fs::File::create(copy.join(SNAPSHOT_FILE)).unwrap();
    Client::only_at(&profile, 0).unwrap().copy_snapshot(&mut file).unwrap();
    assert!(relay.counts.connections.load(Relaxed) > 1 && file.metadata().unwrap().len() > 600_000);
    verify_snapshot(&copy).unwrap();
    // The snapshot that is kept gives way to the next.
    site.desk.run("backup saved");
}

#[test]
fn a_backup_that_resumes_keeps_its_whole_snapshots_and_their_age() {
    let mut site = Site::new(1);
    let began_ms = |output: String| output.parse::<Json>().unwrap()["began_ms"].as_u64().unwrap();
    site.desk.run("write add impressions 7 --amount 2");
    let first_ms = began_ms(site.desk.run("backup saved --json"));
    site.desk.shell("rm saved/manifest.json && cp -r saved torn");
    site.desk.shell("truncate -s 5000 torn/edge-0/driftwood.db");
    site.desk.run("write add impressions 7 --amount 3");
    assert_eq!(began_ms(site.desk.run("backup saved --resume --json")), first_ms);
    assert!(began_ms(site.desk.run("backup torn --resume --json")) > first_ms);

    for (backup, count) in [("saved", 2), ("torn", 5)] {
        site.destroy([0]);
        site.desk.run(&format!("restore {backup} --all"));
        site.start([0]);
        site.assert_counts(7, count);
    }
}

#[test]
fn a_resumed_backup_is_refused_if_the_logs_do_not_reach_back_to_its_first_snapshot() {
    let site = Site::new(6);
    let second = &site.desk.json("backup saved")["snapshots"][1]["edge"];
    site.desk.shell(&format!("rm -r saved/manifest.json saved/edge-{second}"));
    let payload =
        || String::from_iter((0..4000).map(|_| format!("{:016x}", rand::random::<u64>())));
    let row =
        |id| format!("{}\n", json!({"id": id, "contract": 1, "cap": 1, "payload": payload()}));
    site.desk.feed("import campaigns", &String::from_iter((0..200).map(row))).unwrap();
    site.desk.run("status --wait 60");
    site.desk.fails("backup saved --resume", "restored without its adds");
    site.desk.run("backup saved --resume");
}

#[test]
fn an_interrupted_restore_goes_on_with_the_folders_that_it_has_not_written() {
    let mut site = Site::new(3);
    site.add_campaign(7);
    site.desk.run("write add impressions 7 --amount 5");
    site.assert_counts(7, 5);
    site.desk.run("backup saved");
    site.destroy(0..3);
    // No folder can take the place of this link, so the restore stops after the first.
    site.desk.shell(
        "mkdir driftwood-cluster/data/0.restoring && ln -s nowhere driftwood-cluster/data/1",
    );
    site.desk.fails("restore saved --all", "cannot make");
    site.desk.shell("rm driftwood-cluster/data/1 && touch driftwood-cluster/data/0/kept");
    site.desk.run("restore saved --all");
    site.desk.shell(
        "rm driftwood-cluster/data/0/kept && test $(ls -A driftwood-cluster/data | wc -l) = 3",
    );
    site.desk.fails("restore saved --all", "is not empty");

    site.start(0..3);
    site.desk.run("write add impressions 7 --amount 1 --at 0");
    site.assert_counts(7, 6);
    assert_says(&site.desk.run("read campaigns 7 --at 2"), "1000000000");
}

#[test]
fn a_backup_that_is_taken_while_a_move_waits_is_whole_and_the_move_ends_after_its_restore() {
    let mut site = Site::new(4);
    let phones = [site.phone("first", 0), site.phone("second", 3)];
    let add = |amount| {
        for phone in &phones {
            phone.add("impressions", 7, amount).unwrap();
            drain(phone);
        }
    };
    add(5);
    // A seat moves only when every keeper of its ledger answers, so this move never ends.
    site.kill(1);
    let ask_layout = || Client::only_at(&site.desk.profile(), 0).unwrap().charter().unwrap().layout;
    eventually(|| {
        site.desk.feed("cluster retire 0 --timeout 1", "").unwrap_err();
        !ask_layout().is_settled()
    });
    let layout = ask_layout();
    let manifest = site.desk.json("backup saved --anyway");
    for snapshot in manifest["snapshots"].as_array().unwrap() {
        for ledger in snapshot["ledgers"].as_array().unwrap() {
            let mut established = layout.established(LedgerId(ledger.as_u64().unwrap() as u16));
            assert!(established.any(|edge| snapshot["edge"] == edge.0), "{manifest}");
        }
    }

    site.start([1]);
    site.destroy(0..4);
    site.desk.run("restore saved --all");
    site.start(0..4);
    eventually(|| (0..4).all(|seat| site.count_at(seat, 7) == Some(10)));
    add(1);
    site.desk.run("cluster retire 0 --timeout 60");
    site.desk.run("status --wait 60");
    eventually(|| (1..4).all(|seat| site.count_at(seat, 7) == Some(12)));
}
