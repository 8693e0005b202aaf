//! Folders of other versions. `../folders/make.py` tells what those of storage versions 2, 3 and 6 to 11 hold.

use std::{
    collections::BTreeMap,
    fmt::Display,
    fs,
    path::{Path, PathBuf},
};

use driftwood_edge::cluster::Addresses;
use driftwood_protocol::{STORAGE_VERSION, Storage};
use driftwood_store::{Options, Store};
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    harness::{Desk, PINECREST, eventually},
    recovery::Site,
};

const EDGES: usize = 6;
const PHONES: [&str; 2] = ["phone", "new-phone"];
/// The campaigns that were in the download which broke off.
const LARGE_ADS: std::ops::Range<u64> = 100..172;

/// The folders of `version`, with free ports, and new tokens in place of those that have expired.
fn unpack(version: impl Display) -> Site {
    let desk = Desk::new(PINECREST);
    desk.shell(&format!(
        "tar -xf '{}/tests/folders/version-{version}.tar.xz'",
        env!("CARGO_MANIFEST_DIR")
    ));
    let path = desk.path("driftwood-cluster/cluster.toml");
    let mut text = fs::read_to_string(&path).unwrap();
    for (seat, free) in Addresses::loopback(EDGES).unwrap().iter().enumerate() {
        text = text.replace(&format!("127.0.0.10:{}", 7400 + 2 * seat), &free.client);
        text = text.replace(&format!("127.0.0.1:{}", 7401 + 2 * seat), &free.peer);
    }
    fs::write(path, text).unwrap();
    desk.run("token operator --role operator --save driftwood-cluster/operator.toml");
    for phone in PHONES {
        desk.run(&format!("token {phone} --role phone --home 0 --save {phone}/profile.toml"));
    }
    Site::stopped(desk, EDGES)
}

/// A witness's file ends with its folder's path, and is named for that or for an edge's seat.
fn move_witnesses(desk: &Desk) {
    // An edge keeps its rules there too.
    let is_witness = |path: &Path| path.extension().is_some_and(|it| it == "witness");
    for (path, contents) in
        files(&desk.path("witnesses")).into_iter().filter(|it| is_witness(&it.0))
    {
        // The folders were made in one below /tmp.
        let (id, old_path) =
            contents.split_at(contents.windows(5).position(|it| it == b"/tmp/").unwrap());
        let below = PathBuf::from_iter(Path::new(str::from_utf8(old_path).unwrap()).iter().skip(3));
        let folder = desk.path("").join(below).canonicalize().unwrap();
        let folder = folder.as_os_str().as_encoded_bytes();
        fs::write(&path, [id, folder].concat()).unwrap();
        if !path.file_name().unwrap().to_string_lossy().starts_with("edge-") {
            let name = format!("{:032x}.witness", xxh3_128(folder));
            fs::rename(&path, path.with_file_name(name)).unwrap();
        }
    }
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn column(desk: &Desk, line: &str, name: &str) -> Vec<u64> {
    desk.json(line)["rows"]
        .as_array()
        .unwrap()
        .iter()
        .map(|row| row[name].as_u64().unwrap())
        .collect()
}

/// Waits until every edge has exactly these campaigns and counts.
#[track_caller]
fn assert_counts(desk: &Desk, counts: &[(u64, u64)]) {
    let rows = Json::from_iter(counts.iter().map(|(id, n)| json!({ "campaign": id, "count": n })));
    desk.run("status --wait 60");
    eventually(|| {
        (0..EDGES).all(|seat| desk.json(&format!("read impressions --at {seat}"))["rows"] == rows)
    });
}

/// Syncs until the ledger has folded all that the phone wrote.
fn deliver(desk: &Desk, phone: &str) {
    eventually(|| {
        let is_current = desk.feed(&format!("device {phone} sync --at 1"), "").is_ok();
        let status = desk.json(&format!("device {phone} status"));
        is_current && status["folded"] == status["saved"]
    });
}

fn assert_everything_counts_once(site: &mut Site) {
    // With no edge running, the phone shows what it did before its download broke off.
    for _ in 0..2 {
        assert_eq!(column(&site.desk, "device phone list ads", "id"), [1, 2, 3, 4]);
        assert_eq!(column(&site.desk, "device phone list either", "id"), [1, 2]);
        assert_eq!(column(&site.desk, "device phone list seen", "campaign"), [1, 2]);
        site.desk.run("device phone add impressions 5");
    }
    assert_eq!(site.desk.json("device phone get impressions 2")["value"], 90);

    site.start(0..EDGES);
    let desk = &site.desk;
    assert_counts(desk, &[(1, 5 + 100), (2, 20), (3, 7), (5, 9)]);

    let held: Json =
        fs::read_to_string(desk.path("held-by-clients.json")).unwrap().parse().unwrap();
    let held = |name: &str| held[name].as_str().unwrap();
    desk.run(&format!("read impressions 3 --at 4 --read-token={}", held("token")));
    desk.start(&format!("watch contracts --json --cursor={}", held("cursor"))).event("reset");
    for stamp in ["committed", "prepared", "prepared"] {
        fs::write(desk.path("stamp"), held(stamp)).unwrap();
        desk.run("write commit stamp");
    }
    PHONES.iter().for_each(|phone| deliver(desk, phone));
    let counts = [(1, 5 + 100), (2, 20 + 70), (3, 7 + 30 + 400), (5, 9 + 2)];
    assert_counts(desk, &counts);

    let ads = Vec::from_iter([1, 2, 3, 5].into_iter().chain(LARGE_ADS));
    let at_edge = desk.run("read ads --all --json");
    let at_edge = Vec::from_iter(at_edge.lines().map(|row| row.parse::<Json>().unwrap()));
    assert_eq!(Vec::from_iter(at_edge.iter().map(|row| row["id"].as_u64().unwrap())), ads);
    assert_eq!(column(desk, "read contracts", "id"), [1, 2, 9]);
    assert_eq!(column(desk, "read seen", "campaign"), [1, 2]);
    for phone in PHONES {
        assert!(desk.json(&format!("device {phone} list ads"))["rows"] == json!(at_edge));
    }

    // And so do the folders as this version has left them.
    (0..EDGES).for_each(|seat| site.kill(seat));
    site.start(0..EDGES);
    assert_counts(&site.desk, &counts);
}

/// Otherwise the other tests would pass without migrating those.
#[test]
fn the_folders_of_each_version_have_every_kind_of_record() {
    for version in [2, 3, 6, 7, 8, 9, 10, 11] {
        let desk = &unpack(version).desk;
        let kinds =
            [(2, "checkpoint"), (3, "edit"), (4, "batch"), (5, "book"), (6, "mark"), (7, "tree")];
        // No other of these versions wrote one.
        let floor = (version == 3).then_some((3, (15, "floor")));
        for (seat, (space, kind)) in kinds.map(|it| (0, it)).into_iter().chain(floor) {
            let folder = desk.path(&format!("driftwood-cluster/data/{seat}"));
            let options = Options { witness_folder: desk.path("witnesses") };
            let mut records = 0;
            Store::open(&folder, options).unwrap().scan(&[space], &mut |_, _| records += 1);
            assert!(records > 0, "edge {seat} of version {version} has no {kind}");
        }
    }
}

#[test]
fn folders_of_version_2_count_exactly_with_their_witnesses() {
    count_with_witnesses(2);
}

#[test]
fn folders_of_version_3_count_exactly_with_their_witnesses() {
    count_with_witnesses(3);
}

#[test]
fn folders_of_version_6_count_exactly_with_their_witnesses() {
    count_with_witnesses(6);
}

#[test]
fn folders_of_version_7_count_exactly_with_their_witnesses() {
    count_with_witnesses(7);
}

#[test]
fn folders_of_version_8_count_exactly_with_their_witnesses() {
    count_with_witnesses(8);
}

#[test]
fn folders_of_version_9_count_exactly_with_their_witnesses() {
    count_with_witnesses(9);
}

#[test]
fn folders_of_version_10_count_exactly_with_their_witnesses() {
    count_with_witnesses(10);
}

#[test]
fn folders_of_version_11_count_exactly_with_their_witnesses() {
    count_with_witnesses(11);
}

#[test]
fn folders_of_2c0f1acd_count_exactly_with_their_witnesses() {
    count_with_witnesses("10-of-2c0f1acd");
}

fn count_with_witnesses(version: impl Display) {
    let mut site = unpack(version);
    move_witnesses(&site.desk);
    // It is vouched for, so it answers alone.
    site.start([0]);
    let page: Json = site.desk.shell("driftwood read impressions --at 0 --json").parse().unwrap();
    let counts = page["rows"].as_array().unwrap().iter().map(|row| row["count"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(counts), [105, 20, 7, 9]);
    site.kill(0);
    assert_everything_counts_once(&mut site);
    // The phone's folder is a copy, and its release noted nothing by which to tell that.
    assert_eq!(site.desk.json("device phone status")["writers"], 2);
}

#[test]
fn folders_of_version_2_count_exactly_without_their_witnesses() {
    count_without_witnesses(2);
}

#[test]
fn folders_of_version_3_count_exactly_without_their_witnesses() {
    count_without_witnesses(3);
}

#[test]
fn folders_of_version_6_count_exactly_without_their_witnesses() {
    count_without_witnesses(6);
}

#[test]
fn folders_of_version_7_count_exactly_without_their_witnesses() {
    count_without_witnesses(7);
}

#[test]
fn folders_of_version_8_count_exactly_without_their_witnesses() {
    count_without_witnesses(8);
}

#[test]
fn folders_of_version_9_count_exactly_without_their_witnesses() {
    count_without_witnesses(9);
}

#[test]
fn folders_of_version_10_count_exactly_without_their_witnesses() {
    count_without_witnesses(10);
}

#[test]
fn folders_of_version_11_count_exactly_without_their_witnesses() {
    count_without_witnesses(11);
}

#[test]
fn folders_of_2c0f1acd_count_exactly_without_their_witnesses() {
    count_without_witnesses("10-of-2c0f1acd");
}

fn count_without_witnesses(version: impl Display) {
    let mut site = unpack(version);
    fs::remove_dir_all(site.desk.path("witnesses")).unwrap();
    assert_everything_counts_once(&mut site);
}

#[test]
fn a_backup_of_version_2_is_restored() {
    restore_backup(2);
}

#[test]
fn a_backup_of_version_3_is_restored() {
    restore_backup(3);
}

#[test]
fn a_backup_of_version_6_is_restored() {
    restore_backup(6);
}

#[test]
fn a_backup_of_version_7_is_restored() {
    restore_backup(7);
}

#[test]
fn a_backup_of_version_8_is_restored() {
    restore_backup(8);
}

#[test]
fn a_backup_of_version_9_is_restored() {
    restore_backup(9);
}

#[test]
fn a_backup_of_version_10_is_restored() {
    restore_backup(10);
}

#[test]
fn a_backup_of_version_11_is_restored() {
    restore_backup(11);
}

#[test]
fn a_backup_of_2c0f1acd_is_restored() {
    restore_backup("10-of-2c0f1acd");
}

fn restore_backup(version: impl Display) {
    let mut site = unpack(version);
    fs::remove_dir_all(site.desk.path("driftwood-cluster/data")).unwrap();
    site.desk.run("restore backup --all");
    site.start(0..EDGES);
    assert_counts(&site.desk, &[(1, 5 + 100)]);
    deliver(&site.desk, "phone");
    assert_counts(&site.desk, &[(1, 5 + 100), (2, 20 + 70)]);
    assert_eq!(column(&site.desk, "read ads", "id"), [1, 2, 3, 4]);
}

/// These versions kept no copy of the number. Its lowest three bits make it another release's.
#[test]
fn folders_of_versions_2_and_3_count_exactly_though_their_version_is_damaged() {
    for (version, bit) in [(2, 0), (3, 2)] {
        let mut site = unpack(version);
        let edges = (0..EDGES).map(|seat| (format!("driftwood-cluster/data/{seat}"), seat));
        for (folder, shift) in edges.chain(PHONES.map(String::from).into_iter().zip(0..)) {
            let database = site.desk.path(&format!("{folder}/driftwood.db"));
            let database = rusqlite::Connection::open(database).unwrap();
            database
                .pragma_update(None, "user_version", version ^ 1 << ((bit + shift) % 6))
                .unwrap();
        }
        assert_everything_counts_once(&mut site);
    }
}

#[test]
fn a_folder_from_a_newer_version_is_refused_as_such_and_left_as_it_is() {
    let desk = unpack(2).desk;
    move_witnesses(&desk);
    let serve = "serve app.sql --cluster driftwood-cluster --edge 0";
    for (folder, line) in [("driftwood-cluster/data/0", serve), ("phone", "device phone status")] {
        // The edge's log still holds a page with the old version, so it goes.
        _ = fs::remove_file(desk.path(&format!("{folder}/driftwood.db-wal")));
        let path = desk.path(&format!("{folder}/driftwood.db"));
        let mut database = fs::read(&path).unwrap();
        database[60..64].copy_from_slice(&(STORAGE_VERSION + 1).to_be_bytes());
        let newer = STORAGE_VERSION as u8 + 1;
        database[68..72].copy_from_slice(&[b'D', b'w', newer, !newer]);
        fs::write(path, database).unwrap();

        let all_files = || [folder, "witnesses"].map(|name| files(&desk.path(name)));
        let before = all_files();
        desk.fails(line, "written by a newer version");
        assert!(all_files() == before);
    }
}
