//! `driftwood revoke` and `driftwood rotate`.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use driftwood::{App, Config, Device};
use driftwood_client::{
    Client, Error, Profile,
    api::{Durability, ErrorCode, Operation, ReadRequest},
};
use driftwood_edge::cluster::{ClusterFile, ClusterFolder};
use driftwood_protocol::{EdgeId, Layout, MemberRecord};
use serde_json::json;

use crate::{
    changes::addresses,
    harness::{Desk, PINECREST, Running, assert_says, eventually},
};

pub fn machines(desk: &Desk) -> Vec<Running> {
    desk.run(&format!("cluster init {}", addresses(3).join(" ")));
    let machines = Vec::from_iter((0..3).map(|seat| desk.machine(&format!("m{seat}"), seat)));
    desk.run("status --wait 60");
    machines
}

fn mint(desk: &Desk, subject: &str, role: &str) -> Profile {
    desk.run(&format!("token {subject} --role {role} --save {subject}.toml"));
    Profile::load(&desk.path(&format!("{subject}.toml"))).unwrap()
}

/// It asks once, so that no failure is hidden.
fn client(profile: &Profile, seat: usize) -> Client {
    Client::only_at(profile, seat).unwrap().with_patience(Duration::ZERO)
}

fn is_refused<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Refused { code: ErrorCode::Unauthorized, .. }))
}

fn impression() -> Vec<Operation> {
    vec![Operation::Add { variable: "impressions".into(), key: vec![7.into()], amount: 1 }]
}

fn read(client: &mut Client) -> Result<(), Error> {
    let request =
        ReadRequest { relation: "impressions".into(), key: vec![7.into()], ..Default::default() };
    client.pages(request).try_for_each(|page| page.map(drop))
}

#[test]
fn a_revoked_subject_is_shut_out_everywhere_and_keeps_its_writes_until_it_is_let_back_in() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    let (phone, user) = (mint(&desk, "phone-1", "phone"), mint(&desk, "mallory", "operator"));
    desk.run("device phone init app.sql --profile phone-1.toml");
    desk.run("device phone add impressions 7 7");
    let mut connected = client(&phone, 0);
    connected.schema().unwrap();
    let mut stream = desk.start("watch contracts --profile mallory.toml --json");
    desk.run("write insert contracts id=1 active=true");
    stream.line();

    drop(machines.pop());
    assert_eq!(desk.json("revoke phone-1 mallory")["unheard"], serde_json::json!([2]));
    assert!(is_refused(connected.schema()));
    eventually(|| stream.child.try_wait().unwrap().is_some());
    desk.fails("device phone sync", "revoked");
    assert_says(&desk.run("revoke"), "phone-1");

    fs::remove_dir_all(desk.path("m2/data")).unwrap();
    machines.push(desk.serve("m2", 2));
    Client::only_at(&user, 2).unwrap().ready().unwrap();
    assert!(is_refused(client(&user, 2).schema()));

    desk.run("revoke phone-1 --undo");
    desk.run("device phone sync");
    desk.counts(2);
    assert!(is_refused(client(&user, 1).schema()));
}

#[test]
fn every_key_is_rotated_under_load_and_no_request_fails() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    let (phone, user) = (mint(&desk, "phone-1", "phone"), mint(&desk, "server", "operator"));
    let app = App::from_sql(PINECREST).unwrap();
    let mut config = Config::new(app, phone.edges.clone(), &phone.ca, &phone.token);
    config.store.witness_folder = desk.path("witnesses");
    let device = Device::open(desk.path("phone"), config).unwrap();
    let stolen = fs::read(desk.path("m2/edges/2/key.pem")).unwrap();

    let is_done = AtomicBool::new(false);
    let rounds = || (0..).take_while(|_| !is_done.load(Relaxed));
    let added = thread::scope(|scope| {
        let syncs = rounds().map(|round: usize| {
            device.add("impressions", 7, 1).unwrap();
            device.sync_at(&phone.edges[round % 3]).unwrap();
        });
        let writes = rounds().map(|round| {
            let mut writer = client(&user, round % 3);
            let token = writer.write(impression(), Durability::Saved).unwrap().token;
            let reader = Client::only_at(&user, (round + 1) % 3).unwrap();
            read(&mut reader.with_read_token(token)).unwrap();
        });
        let loads = [scope.spawn(|| syncs.count()), scope.spawn(|| writes.count())];
        let rotations = ["token-key", "seal-key", "certificates", "authority", "authority"];
        let outcomes = rotations.map(|what| desk.feed(&format!("rotate {what} --timeout 60"), ""));
        let settled = desk.feed("wait impressions 7 --at-least 300 --timeout 60", "");
        is_done.store(true, Relaxed);
        outcomes.into_iter().chain([settled]).for_each(|outcome| drop(outcome.unwrap()));
        loads.map(|load| load.join().unwrap()).iter().sum::<usize>()
    });
    desk.counts(added as u64);

    let old_token = client(&user, 0).write(impression(), Durability::Safe).unwrap().token;
    desk.run("rotate seal-key");
    desk.run("rotate seal-key --finish");
    read(&mut client(&user, 1).with_read_token(old_token)).unwrap_err();
    desk.run("rotate token-key --finish");
    assert!(is_refused(client(&user, 1).schema()));
    desk.run("rotate authority --finish");
    assert!(matches!(client(&user, 1).ready(), Err(Error::Unreachable { .. })));

    // An edge that loses its disk starts from the keys that it saved.
    drop(machines.pop());
    fs::remove_dir_all(desk.path("m2/data")).unwrap();
    let renewed = desk.serve("m2", 2);
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
    assert!(is_refused(client(&Profile { token: user.token, ..desk.profile() }, 2).schema()));
    drop(renewed);
    fs::write(desk.path("m2/edges/2/key.pem"), stolen).unwrap();
    desk.fails("serve app.sql --cluster m2 --edge 2", "is not valid");
}

#[test]
fn a_certificate_from_before_a_rotation_cannot_link() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    let path = desk.path("m2/edges/2/key.pem");
    let stolen = fs::read(&path).unwrap();
    desk.run("rotate certificates");
    drop(machines.pop());
    fs::write(&path, stolen).unwrap();
    let _thief = desk.serve("m2", 2);

    let mut thief = Client::only_at(&desk.profile(), 2).unwrap();
    assert_eq!(thief.write(impression(), Durability::Safe).unwrap().state, Durability::Saved);
    assert_eq!(thief.status().unwrap().linked, [0; 0]);
}

#[test]
fn a_stolen_administrators_token_changes_no_key_and_cannot_make_the_leak_last() {
    let desk = Desk::new(PINECREST);
    let _machines = machines(&desk);
    let (stolen, phone) = (mint(&desk, "thief", "administrator"), mint(&desk, "phone-1", "phone"));
    let attacks = [
        json!({ "keys": { "tokens": [[1, "key"]], "token_floor": [1, "key"] } }),
        json!({ "keys": { "generation_floor": u32::MAX } }),
        json!({ "keys": { "expelled": [1] } }),
        json!({ "secrets": { "sealing": [1, "key"] } }),
        json!({ "revoked": { "floor_s": u64::MAX } }),
        json!({ "roster": { "2": { "tenure": u64::MAX, "client": "a:1", "peer": "a:2" } } }),
        json!({ "started": { "2": { "tenure": u64::MAX, "client": "a:1", "peer": "a:2" } } }),
        json!({ "layout": Layout::for_edges(3).without(EdgeId(2)).unwrap() }),
        json!({ "election": { "promised": { "version": 0, "round": u32::MAX, "proposer": 0 } } }),
    ];
    let is_forbidden = |error| matches!(error, Error::Refused { code: ErrorCode::Forbidden, .. });
    let folder = ClusterFolder::open(&desk.path("m0")).unwrap();
    let credentials = folder.credentials(0).unwrap();
    let proofs = [None, desk.folder().endorse(b"something else").ok()];
    for proof in proofs {
        let mut thief = client(&stolen, 0);
        thief.endorsed(proof);
        for attack in &attacks {
            let charter = serde_json::from_value(attack.clone()).unwrap();
            assert!(thief.amend(&charter).is_err_and(is_forbidden), "{attack}");
        }
        assert!(thief.install(&credentials).is_err_and(is_forbidden));
    }
    let stop_all = serde_json::from_value(json!({ "restoration": 1 })).unwrap();
    client(&stolen, 0).amend(&stop_all).unwrap_err();
    assert_eq!(client(&stolen, 0).charter().unwrap().restoration, 0);

    desk.run("revoke phone-1");
    assert!(is_refused(client(&phone, 1).schema()));
    desk.run("rotate token-key");
    desk.run("rotate token-key --finish");
    assert!((0..3).all(|seat| is_refused(client(&stolen, seat).charter())));
}

/// Starts edge 2 on an empty disk, with what `edit` makes of its cluster.toml.
fn wipe_with_file(desk: &Desk, edit: impl FnOnce(&mut ClusterFile)) -> Running {
    let mut file = ClusterFolder::open(&desk.path("m2")).unwrap().file().clone();
    edit(&mut file);
    fs::write(desk.path("m2/cluster.toml"), toml::to_string(&file).unwrap()).unwrap();
    fs::remove_dir_all(desk.path("m2/data")).unwrap();
    desk.serve("m2", 2)
}

#[test]
fn a_stolen_edges_key_reaches_neither_the_other_edges_nor_the_folder_and_is_gone_once_it_is_replaced()
 {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    drop(machines.pop());
    let stolen = wipe_with_file(&desk, |file| file.keys.add_token_key("thief"));
    desk.run("status --wait 60");
    desk.fails("rotate token-key --timeout 2", "Edge 2 has keys that the CA has not endorsed");
    drop(stolen);
    desk.fails("cluster replace 2 --timeout 0", "--edge 2");
    machines.push(desk.machine("new", 2));
    desk.run("cluster replace 2");
    desk.run("rotate token-key");
    for seat in 0..3 {
        let keys = client(&desk.profile(), seat).charter().unwrap().keys;
        assert!(keys.token_keys().all(|key| key != "thief"));
    }
}

#[test]
fn a_seat_is_replaced_whatever_tenure_a_stolen_edge_has_claimed_for_it() {
    for (tenure, is_believed) in [(u64::MAX, false), (MemberRecord::FIRST_RESERVED - 1, true)] {
        let desk = Desk::new(PINECREST);
        let mut machines = machines(&desk);
        desk.run("write add impressions 7 --amount 5");
        desk.counts(5);
        drop(machines.remove(1));
        drop(machines.pop());
        let stolen = wipe_with_file(&desk, |file| file.tenures.push((EdgeId(1), tenure)));
        let heard = || client(&desk.profile(), 0).charter().unwrap();
        eventually(|| {
            let events = client(&desk.profile(), 0).status().unwrap().events;
            events.contains_key("messages_of_other_eras")
        });
        eventually(|| (heard().roster.tenure(EdgeId(1)) == tenure) == is_believed);
        desk.fails("cluster replace 1 --timeout 0", "--edge 1");
        drop(stolen);
        desk.fails("cluster replace 2 --timeout 0", "--edge 2");
        machines.extend([desk.machine("new1", 1), desk.machine("new2", 2)]);
        desk.run("cluster replace 1 --timeout 60");
        desk.run("cluster replace 2 --timeout 60");
        desk.run("rotate authority --timeout 60");
        desk.run("rotate authority --finish --timeout 60");
        assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
        desk.counts(5);
    }
}

#[test]
fn a_backup_of_a_stolen_edge_restores_none_of_its_keys() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    drop(machines.pop());
    machines.push(wipe_with_file(&desk, |file| {
        file.keys.add_token_key("thief");
        file.secrets.add_seal_key("thief");
    }));
    desk.run("status --wait 60");
    assert_eq!(desk.json("backup saved")["snapshots"][0]["edge"], 2);
    machines.clear();

    desk.run("restore saved --all");
    let _restored = desk.up(3);
    for charter in [desk.folder().file().charter(), client(&desk.profile(), 0).charter().unwrap()] {
        assert!(charter.keys.token_keys().all(|key| key != "thief") && charter.secrets.is_empty());
    }
}

#[test]
fn an_edge_with_an_empty_disk_and_its_first_file_learns_of_a_rotation_from_the_others() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    let (first, dropped) = (desk.folder().file().clone(), mint(&desk, "old", "operator"));
    desk.run("rotate token-key");
    desk.run("rotate token-key --finish");
    drop(machines.pop());
    let _wiped = wipe_with_file(&desk, |file| *file = first);
    desk.run("status --wait 60");
    assert!(is_refused(client(&dropped, 2).schema()));
}

#[test]
fn a_folder_without_the_cas_key_revokes_and_changes_no_seat() {
    let desk = Desk::new(PINECREST);
    let _machines = machines(&desk);
    desk.shell("cp -r driftwood-cluster second && rm second/authority/ca.key");
    for line in ["cluster retire 2", "cluster replace 2 --force", "ledger seal 0 --anyway"] {
        desk.fails(&format!("{line} --cluster second --timeout 60"), "authority/ca.key");
    }
    desk.run("revoke phone-1 --cluster second");
    assert_says(&desk.run("revoke"), "phone-1");
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
}

#[test]
fn a_second_folder_rotates_edges_that_it_did_not_make_and_never_brings_back_an_old_ca() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    desk.shell("cp -r driftwood-cluster second");
    drop(machines.pop());
    desk.fails("cluster replace 2 --timeout 0", "--edge 2");
    machines.push(desk.machine("new", 2));
    desk.run("cluster replace 2");
    for what in ["seal-key", "certificates"] {
        desk.run(&format!("rotate {what} --cluster second --timeout 60"));
    }
    desk.run("rotate seal-key --finish");

    desk.run("rotate authority");
    for what in ["seal-key", "token-key", "certificates", "authority"] {
        desk.fails(&format!("rotate {what} --cluster second --timeout 60"), "authority/ca.key");
    }
    let ca = |folder| fs::read(desk.path(folder).join("ca.pem")).unwrap();
    assert!(["m0", "m1", "new"].iter().all(|it| ca(it) == ca("driftwood-cluster")));
    desk.run("write add impressions 7");
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
}

#[test]
fn a_rotation_that_is_run_again_does_not_use_the_key_that_a_stolen_edge_may_have() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    drop(machines.pop());
    desk.fails("rotate seal-key --timeout 1", "edge 2");
    let stolen = fs::read_to_string(desk.path("m1/edges/1/seal.key")).unwrap();
    machines.push(desk.serve("m2", 2));
    desk.run("rotate seal-key");
    desk.run("rotate seal-key --finish");
    assert!(!stolen.contains(&desk.folder().credentials(0).unwrap().seal));
}

#[test]
fn an_edge_that_has_missed_a_rotation_of_certificates_is_mended_by_the_next() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    desk.shell("cp -r m2 old && rm -r old/data");
    desk.run("rotate certificates");
    drop(machines.pop());
    let _old = desk.serve("old", 2);
    desk.run("rotate certificates --timeout 60");
    assert_says(&desk.run("status --wait 60"), "All 3 edges agree");
}

#[test]
fn a_gone_edge_that_has_missed_every_rotation_hands_over_once_it_has_the_files_that_retire_names() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    machines.clear();
    let alone = desk.serve("m2", 2);
    desk.run("write add impressions 7 --amount 5 --at 2");
    drop(alone);
    machines.extend([0, 1].map(|seat| desk.serve(&format!("m{seat}"), seat)));
    desk.run("cluster retire 2 --gone");
    for what in ["token-key", "authority"] {
        desk.run(&format!("rotate {what}"));
    }

    let returned = desk.serve("m2", 2);
    desk.fails("cluster retire 2 --timeout 60", "has missed a rotation");
    drop(returned);
    desk.shell("cd driftwood-cluster && cp --parents cluster.toml ca.pem edges/2/key.pem ../m2");
    let _returned = desk.serve("m2", 2);
    assert_eq!(desk.json("cluster retire 2 --timeout 60")["handed_over"], true);
    desk.counts(5);
}

#[test]
fn a_gone_edge_that_trusts_a_dropped_ca_turns_clients_away_and_stops_once_it_is_revoked() {
    let desk = Desk::new(PINECREST);
    let mut machines = machines(&desk);
    let mut old_client = client(&desk.profile(), 2);
    drop(machines.pop());
    desk.run("cluster retire 2 --gone");
    desk.run("rotate authority");
    desk.run("rotate authority --finish");

    let returned = desk.serve("m2", 2);
    let departed = driftwood_protocol::Refusal::Departed.to_string();
    let is_turned_away = (0..300).any(|_| {
        thread::sleep(Duration::from_millis(200));
        read(&mut old_client).is_err_and(|it| it.to_string().contains(&departed))
    });
    assert!(is_turned_away, "{:?}", read(&mut old_client));
    assert!(old_client.write(impression(), Durability::Saved).is_err());
    desk.run("revoke --edge 2");
    assert!(!returned.ends().success());
}

#[test]
fn a_folder_from_before_every_rotation_restores_the_cluster_only_with_new_keys() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    desk.shell("mkdir kept && cd driftwood-cluster && cp -r authority edges *.toml ca.pem ../kept");
    let dropped = mint(&desk, "old", "operator").token;
    desk.run("write add impressions 7 --amount 5");
    for what in ["token-key", "seal-key", "authority"] {
        desk.run(&format!("rotate {what}"));
        desk.run(&format!("rotate {what} --finish"));
    }
    desk.run("status --wait 60");
    desk.run("backup saved");
    drop(cluster);

    desk.shell("rm -r driftwood-cluster && cp -r kept driftwood-cluster");
    desk.fails("restore saved --all", "lacks the backup's token key and seal key and CA");
    desk.shell("diff -r -x data kept driftwood-cluster");
    desk.run("restore saved --all --new-keys");
    let _restored = desk.up(3);
    desk.counts(5);
    assert!(is_refused(client(&Profile { token: dropped, ..desk.profile() }, 0).schema()));
    desk.run("rotate seal-key");
    // The restore's spare key is a later one than the folder's.
    desk.run("rotate token-key --finish");
    desk.counts(5);
}

#[test]
fn a_key_that_was_dropped_after_the_backup_stays_so_and_a_new_one_commands_the_restored_edges() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    desk.run("write add impressions 7 --amount 5");
    desk.run("status --wait 60");
    desk.run("backup saved");
    desk.shell("mkdir kept && cd driftwood-cluster && cp -r authority edges *.toml ca.pem ../kept");
    let dropped = mint(&desk, "old", "operator");
    desk.run("rotate token-key");
    desk.run("rotate token-key --finish");
    drop(cluster);

    desk.shell("rm -r driftwood-cluster && cp -r kept driftwood-cluster");
    desk.run("restore saved --all");
    let _restored = [0, 1, 2].map(|seat| desk.serve("driftwood-cluster", seat));
    eventually(|| (0..3).all(|seat| is_refused(client(&dropped, seat).schema())));
    desk.run("rotate token-key");
    desk.run("status --wait 60");
    desk.counts(5);
    assert!((0..3).all(|seat| is_refused(client(&dropped, seat).schema())));
    assert_says(&desk.run("revoke phone-1"), "at 3 edges");
}
