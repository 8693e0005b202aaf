//! Reads, threshold reads and streams of changes.

use std::thread;
use std::time::Duration;

use driftwood::{
    App, Device, DeviceError, Error, Event, Key, Listener, Row, TallyOp, Value, Write,
};

use crate::cluster::{Cluster, LIMIT, play};

fn row<const N: usize>(values: [i64; N]) -> Row {
    Row::new(values.map(Value::Int))
}

fn next(listener: &mut Listener) -> Option<Event> {
    listener.next(Duration::ZERO).unwrap()
}

#[test]
fn rows_are_read_whole_by_key_and_by_page() {
    let cluster = Cluster::stopped(1);
    let phone = cluster.phone("a");
    phone.write(&[3, 1, 2, 3].map(|song| Write::add("plays", song, 1))).unwrap();
    let rows = [row([1, 1]), row([2, 1]), row([3, 2])];
    assert_eq!(phone.rows("plays").unwrap(), rows);
    assert_eq!(phone.get("plays", 3).unwrap(), Some(row([3, 2])));
    assert_eq!(phone.get("plays", 4).unwrap(), None);
    assert_eq!(phone.page("plays", None, 2).unwrap(), rows[..2]);
    assert_eq!(phone.page("plays", Some(&rows[1]), 2).unwrap(), rows[2..]);
    assert!(matches!(phone.rows("fresh"), Err(Error::NotHeld(_))));
    assert!(matches!(phone.rows("nothing"), Err(Error::UnknownName(_))));
}

#[test]
fn a_listener_hears_a_download_add_a_row_and_offline_writes_remove_it() {
    let cluster = Cluster::running(1);
    let (curator, phone) = (cluster.phone("a"), cluster.phone("b"));
    phone.subscribe("fresh").unwrap();
    let mut listener = phone.listen("fresh").unwrap();
    assert!(matches!(next(&mut listener), Some(Event::Reset(rows)) if rows.is_empty()));

    curator.insert("playlist", 1).unwrap();
    curator.sync().unwrap();
    phone.sync().unwrap();
    assert!(matches!(next(&mut listener), Some(Event::Changed(it)) if it.added().eq([row([1])])));
    play(&phone, 2);
    assert!(next(&mut listener).is_none());
    play(&phone, 1);
    assert!(matches!(next(&mut listener), Some(Event::Changed(it)) if it.removed().eq([row([1])])));
}

#[test]
fn a_listener_that_falls_behind_or_outlives_a_failed_commit_starts_afresh() {
    let cluster = Cluster::stopped(1);
    let phone = cluster.phone("a");
    let mut listener = phone.listen("plays").unwrap();
    next(&mut listener);
    (0..300).for_each(|_| _ = play(&phone, 1));
    assert!(matches!(next(&mut listener), Some(Event::Reset(rows)) if rows == [row([1, 300])]));

    phone.set_disk_bytes_max(Some(0)).unwrap();
    assert!(phone.write(&vec![Write::add("plays", 1, 1); 10_000]).is_err());
    assert!(matches!(next(&mut listener), Some(Event::Reset(rows)) if rows == [row([1, 300])]));
    phone.set_disk_bytes_max(None).unwrap();
    play(&phone, 1);
    assert!(
        matches!(next(&mut listener), Some(Event::Changed(it)) if it.added().eq([row([1, 301])]))
    );
}

#[test]
fn a_threshold_read_waits_for_another_devices_writes() {
    let cluster = Cluster::running(1);
    let (writer, reader) = (cluster.phone("a"), cluster.phone("b"));
    let reaches = |timeout| {
        reader.wait_until("plays", timeout, |rows| rows.iter().any(|row| row[1] >= Value::Int(5)))
    };
    assert!(!reaches(Duration::from_millis(1)).unwrap());
    let _syncing = reader.sync_in_background(Duration::from_millis(20), |_| {});
    thread::scope(|scope| {
        let waiting = scope.spawn(|| reaches(LIMIT));
        play(&writer, 5);
        writer.sync().unwrap();
        assert!(waiting.join().unwrap().unwrap());
    });
}

#[test]
fn a_panic_in_the_applications_reader_leaves_the_device_usable() {
    let cluster = Cluster::stopped(1);
    let phone = cluster.phone("a");
    let clone = phone.clone();
    assert!(thread::spawn(move || clone.read::<()>("plays", |_| panic!("a bug"))).join().is_err());
    play(&phone, 1);
}

#[test]
fn unsubscribing_forgets_the_download_for_good_and_keeps_the_devices_writes() {
    let cluster = Cluster::running(1);
    let (curator, phone) = (cluster.phone("a"), cluster.phone("b"));
    curator.insert("playlist", 1).unwrap();
    curator.sync().unwrap();
    phone.subscribe("fresh").unwrap();
    phone.sync().unwrap();
    let mut listener = phone.listen("fresh").unwrap();
    play(&phone, 2);

    phone.unsubscribe("fresh").unwrap();
    assert!(matches!(listener.next(Duration::ZERO), Err(Error::NotHeld(_))));
    drop((listener, phone));
    let phone = cluster.phone("b");
    assert_eq!(phone.subscriptions().unwrap(), ["plays"]);
    phone.subscribe("fresh").unwrap();
    assert_eq!(phone.rows("fresh").unwrap(), []);
    phone.sync().unwrap();
    assert_eq!(phone.rows("fresh").unwrap(), [row([1])]);
    assert_eq!(phone.status().unwrap().writers, 1);
    cluster.assert_count(2);
}

#[test]
fn a_sync_that_is_under_way_outlives_its_subscription() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    play(&phone, 1);
    let report = phone.sync_with_progress(|_| phone.unsubscribe("plays").unwrap()).unwrap();
    assert!(report.safe && report.current);
}

#[test]
fn a_product_too_large_to_copy_is_read_in_parts_and_gives_its_listener_an_error() {
    let sql = "CREATE SET a (x BIGINT); CREATE VIEW pairs AS SELECT l.x, r.x AS y FROM a l, a r;
        GRANT ALL ON a TO phone;";
    let (phone, _cluster) = offline(sql);
    phone.subscribe("a").unwrap();
    let mut listener = phone.listen("pairs").unwrap();
    next(&mut listener);
    phone.write(&Vec::from_iter((0..1_001).map(|x| Write::new("a", x, TallyOp::Insert)))).unwrap();
    assert!(matches!(listener.next(Duration::ZERO), Err(Error::TooManyRows(_))));
    assert!(matches!(phone.rows("pairs"), Err(Error::TooManyRows(_))));
    assert_eq!(phone.select("pairs", &[7.into()], None, usize::MAX).unwrap().len(), 1_001);

    phone.write(&Vec::from_iter((1..1_001).map(|x| Write::new("a", x, TallyOp::Remove)))).unwrap();
    assert!(matches!(next(&mut listener), Some(Event::Reset(rows)) if rows == [row([0, 0])]));
}

#[test]
fn an_add_that_a_pn_counter_could_not_count_is_refused() {
    let phone = offline("CREATE TABLE cash (balance PN_COUNTER); GRANT ALL ON cash TO phone;");
    let (phone, key) = (&phone.0, || Key::new([]));
    phone.add("cash", key(), i64::MAX).unwrap();
    phone.add("cash", key(), -7).unwrap();
    assert!(matches!(phone.add("cash", key(), 1), Err(Error::Device(DeviceError::CounterFull(_)))));
    assert_eq!(phone.value("cash", key()).unwrap(), Value::Int(i64::MAX - 7));
}

/// A phone of another application, and the cluster that keeps its folder.
fn offline(sql: &str) -> (Device, Cluster) {
    let cluster = Cluster::stopped(1);
    let mut config = cluster.config("a");
    config.app = App::from_sql(sql).unwrap().into();
    (Device::open(cluster.path("a"), config).unwrap(), cluster)
}
