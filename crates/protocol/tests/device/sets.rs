//! A write to a `SET` beats all that its replica has seen, whatever that replica shows at the time.

use std::sync::{Arc, LazyLock};

use driftwood_flow::{App, Claims, RelationId, TallyOp};
use driftwood_protocol::{
    Caller, Durability, EdgeId, LedgerId, Request, STORAGE_VERSION, Start, Tuning, Write,
    device::Device,
};

use crate::{cluster::Cluster, phone::Phone};

const VARIABLES: &str = "
    CREATE SET muted (id BIGINT);
    CREATE TABLE plays (id BIGINT PRIMARY KEY, count COUNTER);
    CREATE TABLE songs (id BIGINT PRIMARY KEY);
    GRANT ALL ON muted, plays, songs TO phone;";
const VIEWS: &str = "
    CREATE VIEW low AS SELECT id FROM muted WHERE id < 100;
    CREATE VIEW mine AS SELECT id FROM muted WHERE id = (auth.jwt() ->> 'id')::BIGINT;
    GRANT SELECT ON low, mine TO phone;";

static APP: LazyLock<Arc<App>> =
    LazyLock::new(|| App::from_sql(&[VARIABLES, VIEWS].concat()).unwrap().into());

fn id(name: &str) -> RelationId {
    APP.find(name).unwrap()
}

fn start(size: u16) -> (Cluster, Phone) {
    let cluster = Cluster::running(APP.clone(), size, Tuning::default());
    (cluster, Phone::built_with(APP.clone(), "ann", "phone"))
}

fn write(phone: &mut Phone, key: i64, op: TallyOp) {
    phone.device.write(&mut phone.disk, [(id("muted"), key.into(), op)]).unwrap();
}

fn write_at(cluster: &mut Cluster, seat: u16, key: i64, op: TallyOp) {
    let caller = Caller { role: "phone".into(), claims: Claims::new("server") };
    let writes = vec![Write::Tally(id("muted"), key.into(), op)];
    cluster.try_ask(seat, Request::Write(caller, writes, Durability::Safe)).unwrap();
}

fn muted(cluster: &mut Cluster) -> Vec<i64> {
    cluster.run(10_000);
    let rows = cluster.edge(0).replica().read(id("muted"));
    rows.iter().filter_map(|row| row[0].as_int()).collect()
}

/// The phone has seen that 1 is there, and that 2 was removed. It then does the opposite to each.
fn reverses_what_it_has_seen(relation: &str, forget: impl FnOnce(&mut Cluster, &mut Phone)) {
    let (mut cluster, mut phone) = start(3);
    for (key, op) in [(1, TallyOp::Insert), (2, TallyOp::Insert), (2, TallyOp::Remove)] {
        write_at(&mut cluster, 0, key, op);
    }
    assert_eq!(muted(&mut cluster), [1]);
    phone.device.subscribe(&mut phone.disk, id(relation)).unwrap();
    assert!(phone.sync(&mut cluster, 0).current);

    forget(&mut cluster, &mut phone);
    assert_eq!(phone.device.holder().level(id("muted"), &1.into()).up, 0);
    write(&mut phone, 1, TallyOp::Remove);
    write(&mut phone, 2, TallyOp::Insert);
    phone.drain(&mut cluster, 0);
    assert_eq!(muted(&mut cluster), [2]);
}

#[test]
fn a_phone_writes_on_from_a_set_that_it_no_longer_holds() {
    reverses_what_it_has_seen("muted", |_, phone| {
        let start = Start { vouched: true, entropy: 0 };
        let device = Device::open(APP.clone(), &phone.identity, start, &mut phone.disk).unwrap();
        device.unsubscribe(&mut phone.disk, id("muted"));
        phone.update(APP.clone());
    });
}

#[test]
fn a_phone_writes_on_from_an_old_download_that_it_dropped_on_a_full_disk() {
    let (mut cluster, mut phone) = start(1);
    for (key, op) in [(1, TallyOp::Insert), (2, TallyOp::Insert), (2, TallyOp::Remove)] {
        write_at(&mut cluster, 0, key, op);
    }
    assert_eq!(muted(&mut cluster), [1]);
    phone.device.subscribe(&mut phone.disk, id("muted")).unwrap();
    assert!(phone.sync(&mut cluster, 0).current);
    phone.disk.0.retain(|key, _| !is_of_lengths(key));

    let (mut reader, start) = (phone.identity.clone(), Start { vouched: true, entropy: 0 });
    reader.role = "reader".into();
    let device = Device::open(APP.clone(), &reader, start, &mut phone.disk).unwrap();
    device.unsubscribe_on_a_full_disk(&mut phone.disk, id("muted"));
    phone.update(APP.clone());
    write(&mut phone, 1, TallyOp::Remove);
    write(&mut phone, 2, TallyOp::Insert);
    phone.drain(&mut cluster, 0);
    assert_eq!(muted(&mut cluster), [2]);
}

fn is_of_lengths(key: &[u8]) -> bool {
    key[1..].starts_with(b"lengths") || key[1..].starts_with(b"more lengths")
}

#[test]
fn a_phone_writes_on_from_a_large_set_that_has_changed_often() {
    const KEYS: i64 = 6000;
    let (mut cluster, mut phone) = start(1);
    let mut other = Phone::built_with(APP.clone(), "bob", "phone");
    let all = |op| (0..KEYS).map(move |key| (id("muted"), key.into(), op));
    phone.device.subscribe(&mut phone.disk, id("muted")).unwrap();
    for op in [TallyOp::Insert, TallyOp::Remove].into_iter().cycle().take(6) {
        other.device.write(&mut other.disk, all(op)).unwrap();
        other.drain(&mut cluster, 0);
        cluster.run(10_000);
        assert!(phone.sync(&mut cluster, 0).current);
    }
    let lengths = phone.disk.0.iter().filter(|(key, _)| is_of_lengths(key));
    assert!(lengths.map(|(_, record)| record.len()).sum::<usize>() < 21 * KEYS as usize);

    let start = Start { vouched: true, entropy: 0 };
    let device = Device::open(APP.clone(), &phone.identity, start, &mut phone.disk).unwrap();
    device.unsubscribe(&mut phone.disk, id("muted"));
    // Damage takes the record of the layers' sizes.
    let sizes = phone.disk.0.keys().find(|key| key[1..].starts_with(b"more lengths")).cloned();
    phone.disk.0.remove(&sizes.unwrap());
    phone.update(APP.clone());
    phone.device.write(&mut phone.disk, all(TallyOp::Insert)).unwrap();
    phone.drain(&mut cluster, 0);
    assert_eq!(muted(&mut cluster).len(), KEYS as usize);
}

#[test]
fn a_phone_writes_on_from_a_view_that_its_game_has_dropped() {
    reverses_what_it_has_seen("low", |_, phone| {
        phone.update(App::from_sql(VARIABLES).unwrap().into());
    });
}

#[test]
fn a_phone_writes_on_from_the_slices_of_earlier_claims() {
    reverses_what_it_has_seen("mine", |cluster, phone| {
        for key in 1..=3 {
            phone.take_token("phone", Claims::new("ann").with("id", key));
            assert!(phone.sync(cluster, 0).current);
        }
        phone.update(APP.clone());
    });
}

#[test]
fn a_phone_writes_on_from_a_set_whichever_copy_of_it_is_damaged() {
    let downloads: fn(&[u8]) -> bool = |key| key[0] == 19;
    for is_damaged in [downloads, |key| key[1..].starts_with(b"lengths")] {
        reverses_what_it_has_seen("muted", |_, phone| {
            let mut disk = phone.disk.clone();
            let damaged = disk.0.iter_mut().filter(|(key, _)| is_damaged(key));
            assert!(damaged.map(|(_, value)| std::mem::take(value).len()).sum::<usize>() > 0);
            let (identity, strays) = (&phone.identity, Default::default());
            let salvaged =
                Device::salvage(APP.clone(), identity, STORAGE_VERSION, disk, &strays, None);
            phone.disk = salvaged.unwrap().disk;
            phone.update(APP.clone());
        });
    }
}

#[test]
fn a_phone_writes_on_from_its_own_writes_after_a_reset() {
    let (mut cluster, mut phone) = start(3);
    write(&mut phone, 1, TallyOp::Insert);
    write(&mut phone, 1, TallyOp::Remove);
    phone.drain(&mut cluster, 0);
    (0..3).for_each(|seat| cluster.wipe_with(seat, APP.clone()));
    cluster.run(30_000);
    (0..3).for_each(|_| _ = phone.sync(&mut cluster, 0));
    let length = |phone: &Phone| phone.device.holder().level(id("muted"), &1.into()).up;
    assert_eq!((phone.device.resets(), length(&phone)), (1, 0));
    write(&mut phone, 1, TallyOp::Insert);
    assert_eq!(length(&phone), 3);
}

#[test]
fn an_edge_writes_on_from_a_phones_write_that_it_has_not_shown_yet() {
    let (mut cluster, _) = start(6);
    for number in 0..12 {
        let (seat, key, is_removed) = (number % 6, i64::from(number), number >= 6);
        let mut phone = Phone::built_with(APP.clone(), &format!("phone {number}"), "phone");
        // A batch that comes with a download is shown at once only where it changes that.
        phone.device.subscribe(&mut phone.disk, id("songs")).unwrap();
        let plays = (0..5000).map(|key| (id("plays"), key.into(), TallyOp::Add(1)));
        phone.device.write(&mut phone.disk, plays).unwrap();
        write(&mut phone, key, TallyOp::Insert);
        if is_removed {
            write(&mut phone, key, TallyOp::Remove);
        }
        assert!(phone.sync(&mut cluster, seat).safe);
        let opposite = if is_removed { TallyOp::Insert } else { TallyOp::Remove };
        write_at(&mut cluster, seat, key, opposite);
    }
    assert_eq!(muted(&mut cluster), Vec::from_iter(6..12));
}

#[test]
fn an_edge_that_reaches_no_keeper_writes_on_from_a_phones_write_that_it_only_carries() {
    for is_alone in [true, false] {
        let (mut cluster, mut phone) = start(6);
        let keepers = cluster.edge(0).charter().layout.keepers(LedgerId(0)).to_vec();
        let others = Vec::from_iter((0..6).filter(|&seat| !keepers.contains(&EdgeId(seat))));
        cluster.apart.extend(&others[..if is_alone { 1 } else { 3 }]);
        for (key, op) in [(1, TallyOp::Insert), (2, TallyOp::Insert), (2, TallyOp::Remove)] {
            write(&mut phone, key, op);
        }
        cluster.run(10_000);
        assert_eq!(phone.sync(&mut cluster, others[0]).safe, !is_alone);
        cluster.restart(others[0]);
        write_at(&mut cluster, others[0], 1, TallyOp::Remove);
        write_at(&mut cluster, others[0], 2, TallyOp::Insert);
        cluster.run(5_000);
        let sent = cluster.edge(others[0]).replica_for_devices().level(id("muted"), &1.into());
        assert_eq!(sent.up == 0, is_alone, "devices are sent only what is safe");
        cluster.apart.clear();
        cluster.run(20_000);
        assert_eq!(muted(&mut cluster), [2]);
    }
}

#[test]
fn a_phone_reports_each_write_to_a_set_that_it_may_not_read() {
    let grants = "GRANT INSERT ON muted TO guest; GRANT SELECT ON low TO guest;";
    let app = Arc::new(App::from_sql(&[VARIABLES, VIEWS, grants].concat()).unwrap());
    for (role, blind) in [("guest", 2), ("phone", 0)] {
        let mut phone = Phone::built_with(app.clone(), "ann", role);
        write(&mut phone, 100, TallyOp::Insert);
        write(&mut phone, 101, TallyOp::Remove);
        phone.update(app.clone());
        assert_eq!(phone.device.status().blind, blind);
    }
}
