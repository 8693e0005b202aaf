//! `driftwood apply`, against real edges and real phones, while writes go on.
//!
//! To measure at full size: `DRIFTWOOD_CAMPAIGNS=40000 cargo test --test cli under_writes -- --nocapture`.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use driftwood::{App, Config, Device, Event, Value, Write};
use driftwood_client::{Client, Profile};
use serde_json::{Value as Json, from_value, json};

use crate::harness::*;

const PAYLOAD_BYTES: usize = 200;

/// A column, a variable and a view are added. `ads` stays as it is.
fn widened() -> String {
    PINECREST.replace(
        "cap      BIGINT NOT NULL,",
        "cap BIGINT NOT NULL, paused BOOLEAN NOT NULL DEFAULT FALSE,",
    ) + "CREATE TABLE clicks (campaign BIGINT PRIMARY KEY, count COUNTER);
           CREATE VIEW resting AS SELECT id FROM campaigns WHERE paused;
           GRANT INSERT ON clicks TO phone;
           GRANT ALL ON clicks, resting TO operator;"
}

/// `ads` leaves out what is paused, and gains a column.
fn changed() -> String {
    let filtered = widened().replace("k.active AND", "k.active AND NOT c.paused AND");
    filtered.replace("c.id, c.payload", "c.id, c.payload, c.contract")
}

fn apply(desk: &Desk, sql: &str) -> Json {
    fs::write(desk.path("new.sql"), sql).unwrap();
    desk.json("apply new.sql")
}

fn write(client: &mut Client, ops: Json) {
    client.write(from_value(ops).unwrap(), Default::default()).unwrap();
}

fn load(desk: &Desk, campaigns: usize) {
    let contracts = campaigns * 3 / 10;
    let rows = (0..contracts).map(|id| format!("{}\n", json!({"id": id, "active": true})));
    desk.feed("import contracts", &String::from_iter(rows)).unwrap();
    let rows = (0..campaigns).map(|id| {
        let payload = format!("{id:0width$}", width = PAYLOAD_BYTES.div_ceil(3) * 4);
        let row =
            json!({"id": id, "contract": id % contracts, "cap": 1_000_000, "payload": payload});
        format!("{row}\n")
    });
    desk.feed("import campaigns", &String::from_iter(rows)).unwrap();
    desk.run("status --wait 60");
}

/// Opens the game in the folder `name`, built with `sql`.
fn game(desk: &Desk, name: &str, sql: &str) -> Device {
    desk.run(&format!("token {name} --role phone --save {name}.toml"));
    let Profile { edges, ca, token, .. } =
        Profile::load(&desk.path(&format!("{name}.toml"))).unwrap();
    let mut config = Config::new(App::from_sql(sql).unwrap(), edges, ca, token);
    config.store.witness_folder = desk.path("witnesses");
    let device = Device::open(desk.path(name), config).unwrap();
    device.subscribe("ads").unwrap();
    device
}

/// The bytes that came down.
fn sync(device: &Device) -> u64 {
    let report = device.sync().unwrap();
    assert!(report.safe && report.current, "{report:?}");
    report.bytes_down
}

fn gossip_bytes(profile: &Profile) -> u64 {
    let sent = |seat| Client::only_at(profile, seat).unwrap().status().unwrap().sent;
    (0..profile.edges.len()).map(sent).map(|sent| sent.wire_bytes - sent.batch_bytes).sum()
}

/// Repeats `step` until `stop`. Returns how often, and the longest that it took.
fn repeat(stop: &AtomicBool, mut step: impl FnMut()) -> (i64, Duration) {
    let (mut count, mut longest) = (0, Duration::ZERO);
    while !stop.load(SeqCst) {
        let began = Instant::now();
        step();
        (count, longest) = (count + 1, longest.max(began.elapsed()));
        thread::sleep(Duration::from_millis(10));
    }
    (count, longest)
}

/// Applies `sql` while a server edits and reads, and a phone counts. None of them may fail once.
/// Adds the server's edits to `edits`, and returns how many impressions the phone added.
fn apply_under_writes(desk: &Desk, phone: &Device, name: &str, sql: &str, edits: &mut u64) -> i64 {
    let (stop, profile) = (AtomicBool::new(false), desk.profile());
    let at = |seat| Client::only_at(&profile, seat).unwrap().with_patience(Duration::ZERO);
    let (mut writer, mut reader, before) = (at(1), at(2), gossip_bytes(&profile));
    let edit =
        json!([{"op": "update", "variable": "campaigns", "key": [1], "set": {"cap": 999_999}}]);
    let read = || from_value(json!({"relation": "ads", "key": [2]})).unwrap();
    thread::scope(|scope| {
        let writes = scope.spawn(|| repeat(&stop, || write(&mut writer, edit.clone())));
        let reads = scope
            .spawn(|| repeat(&stop, || assert_eq!(reader.read(&read()).unwrap().rows.len(), 1)));
        let syncs = scope
            .spawn(|| repeat(&stop, || _ = (phone.add("impressions", 0, 1).unwrap(), sync(phone))));
        fs::write(desk.path("new.sql"), sql).unwrap();
        let began = Instant::now();
        let applied = desk.feed("apply new.sql --json", "");
        let took = began.elapsed();
        stop.store(true, SeqCst);
        assert_says(&applied.unwrap(), r#""edges":[0,1,2]"#);
        let [(written, write), (_, read), (impressions, sync)] =
            [writes, reads, syncs].map(|it| it.join().unwrap());
        *edits += written as u64;
        let gossip = gossip_bytes(&profile) - before;
        println!(
            "{name}: took {took:.0?}; longest write {write:.0?}, read {read:.0?}, sync {sync:.0?}; {gossip} bytes of gossip"
        );
        // The payloads alone would be four times this, for each edge.
        assert!(gossip < 100_000, "{gossip} bytes of gossip");
        impressions
    })
}

#[test]
fn a_cluster_under_writes_takes_new_files_and_phones_of_every_age_catch_up() {
    let campaigns = std::env::var("DRIFTWOOD_CAMPAIGNS").map_or(2000, |text| text.parse().unwrap());
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(3);
    load(&desk, campaigns);
    let [busy, idle, away, updated] =
        ["busy", "idle", "away", "updated"].map(|name| game(&desk, name, PINECREST));
    let [_, whole, _, _] = [&busy, &idle, &away, &updated].map(sync);
    let quiet = sync(&idle);
    away.write(&vec![Write::add("impressions", 0, 1); 5000]).unwrap();
    updated.add("impressions", 0, 7).unwrap();

    let mut edits = 0;
    let mut impressions = apply_under_writes(&desk, &busy, "the same file", PINECREST, &mut edits);
    impressions += apply_under_writes(&desk, &busy, "additions", &widened(), &mut edits);
    let unchanged = sync(&idle);
    // It is also given each recent edit to relay, and a slow machine has time for more of those.
    // So it is the new file, once more, until its edge has heard that every edge has that.
    let bytes_max = quiet + 1500 + 160 * edits + widened().len() as u64;
    assert!(unchanged < bytes_max, "{unchanged} bytes after {edits} edits, and {quiet} before");

    // The game is updated offline, and is ahead of the cluster in its view.
    drop(updated);
    let updated = game(
        &desk,
        "updated",
        &changed().replace(", c.contract", ", NULLIF(c.contract, -1) AS contract"),
    );
    assert_eq!(updated.rows("ads").unwrap().len(), campaigns);
    assert_eq!(updated.get("ads", 5).unwrap().unwrap()[2], Value::Null);
    updated.add("clicks", 5, 1).unwrap();

    desk.run("write update campaigns 3 paused=true");
    let mut listener = idle.listen("ads").unwrap();
    listener.next(Duration::ZERO).unwrap();
    let watch = desk.start("watch ads --json");
    watch.event("reset");
    impressions += apply_under_writes(&desk, &busy, "a changed view", &changed(), &mut edits);
    let began = Instant::now();
    let switch = sync(&idle);
    println!(
        "a phone: {whole} bytes at first, {quiet} for no change, {unchanged} after additions, {switch} in {:.0?} for the changed view",
        began.elapsed()
    );
    assert!(switch < whole / 5, "{switch} bytes, against {whole} for the whole view");
    let Some(Event::Changed(changes)) = listener.next(Duration::ZERO).unwrap() else {
        panic!("no change")
    };
    assert_eq!(
        (Vec::from_iter(changes.removed().map(|row| row[0].clone())), changes.added().count()),
        (vec![3.into()], 0)
    );
    while !watch.line().contains(r#""contract":"#) {}

    // Rows that rest on a default are not taken for new, even by an edge that never met the phone.
    let elsewhere = idle.sync_at(&desk.profile().edges[2]).unwrap().bytes_down;
    assert!(elsewhere < quiet + 2000, "{elsewhere} bytes, against {quiet} with no change");

    let _ = [&busy, &away, &updated].map(sync);
    for old in [&busy, &away] {
        assert_eq!(old.rows("ads").unwrap(), idle.rows("ads").unwrap());
    }
    assert_eq!(
        (idle.rows("ads").unwrap().len(), idle.get("ads", 5).unwrap().unwrap().len()),
        (campaigns - 1, 2)
    );
    assert_eq!(updated.get("ads", 5).unwrap().unwrap()[2], 5.into());
    desk.run("status --wait 60");
    assert_eq!(desk.json("read impressions 0")["rows"][0]["count"], impressions + 5007);
    assert_eq!(desk.json("read clicks 5")["rows"][0]["count"], 1);
    assert_eq!(desk.json("read resting")["rows"], json!([{"id": 3}]));
}

#[test]
fn a_plan_is_printed_an_unsafe_file_is_refused_and_a_version_outlives_restarts() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    fs::write(desk.path("new.sql"), changed()).unwrap();
    for line in ["apply new.sql --dry-run", "check new.sql --from app.sql"] {
        assert_says(&desk.run(line), "add the column campaigns.paused");
    }
    desk.fails("read resting", "does not exist");
    fs::write(desk.path("new.sql"), PINECREST.replace("cap      BIGINT NOT NULL", "cap BIGINT"))
        .unwrap();
    for line in ["apply new.sql", "check new.sql --from app.sql"] {
        desk.fails(line, "`campaigns.cap` cannot change whether it may be NULL");
        desk.fails(line, "new.sql:11:");
    }
    desk.run("token ops --role operator --save ops.toml");
    fs::write(desk.path("new.sql"), widened()).unwrap();
    desk.fails("apply new.sql --profile ops.toml", "administrator");

    cluster.kill(2);
    let applied = apply(&desk, &widened());
    assert_eq!((&applied["edges"], &applied["silent"]), (&json!([0, 1]), &json!([2])));
    // A repetition must not outrank what the silent edge takes meanwhile.
    assert_eq!(apply(&desk, &widened())["version"], applied["version"]);
    desk.run("write add clicks 1 --amount 4");
    cluster.kill(1);
    desk.fails("apply new.sql", "has not spread");
    assert_eq!(desk.json("apply new.sql --dry-run")["version"], applied["version"]);
    desk.fails("apply new.sql --undo new.sql", "give a version's name");
    desk.fails("apply new.sql --undo 4000000000-00000000", "no edge has a version 4000000000");
    let undoing = desk.json("apply new.sql --undo 3-00000000 --dry-run");
    assert!(undoing["version"].as_str().unwrap().starts_with("4-"), "{undoing}");
    drop(cluster);

    // Each edge is started with the first file again.
    let _cluster = desk.up(3);
    desk.run("status --wait 60");
    assert_eq!(desk.json("read clicks 1 --at 2")["rows"][0]["count"], 4);
    assert_eq!(apply(&desk, &widened())["version"], applied["version"]);
    desk.fails("apply app.sql", "is missing from the new file");
}
