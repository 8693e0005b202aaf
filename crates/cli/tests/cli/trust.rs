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

use crate::{
    changes::addresses,
    harness::{Desk, PINECREST, Running, assert_says, eventually},
};

fn machines(desk: &Desk) -> Vec<Running> {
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
