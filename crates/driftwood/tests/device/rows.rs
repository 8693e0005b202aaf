//! Rows that devices write, when a disk is full.

use driftwood::{App, Config, Device, Error, Key, StoreError, Value};
use driftwood_edge::ServeOptions;
use driftwood_testkit::{Edges, eventually};

const SQL: &str = "
    CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT NOT NULL) WITH (writers = 'devices');
    GRANT ALL ON notes TO phone WITH (max_keys = 1000000);";

fn open(edges: &Edges, name: &str) -> Device {
    let profile = edges.profile_as(name, "phone");
    let app = App::from_sql(SQL).unwrap();
    let mut config = Config::new(app, profile.edges, profile.ca, profile.token);
    config.retry.patience = std::time::Duration::ZERO;
    Device::open(edges.path(name), config).unwrap()
}

fn write_note(device: &Device, id: i64) -> Result<(), Error> {
    let body = String::from_iter((0..60_000).map(|_| rand::random_range('!'..='~')));
    device.insert_row("notes", [("id", id.into()), ("body", body.as_str().into())]).map(drop)
}

#[test]
fn a_full_device_saves_and_shows_nothing_of_a_row() {
    let edges = Edges::stopped(SQL, 1);
    let device = open(&edges, "ada");
    device.set_disk_bytes_max(Some(1 << 20)).unwrap();
    let saved = (0..100).take_while(|&id| write_note(&device, id).is_ok()).count();
    assert!(matches!(write_note(&device, 100), Err(Error::Store(StoreError::Full))));
    assert!(saved > 0 && device.rows("notes").unwrap().len() == saved);
    assert_eq!(device.status().unwrap().saved, saved as u64);
}

#[test]
fn a_row_that_a_full_edge_cannot_store_stays_on_its_device_until_there_is_room() {
    let mut edges = Edges::stopped(SQL, 1);
    edges.start_with(&ServeOptions { max_data_mb: Some(2), ..edges.options(0) });
    let (device, mut count) = (open(&edges, "ada"), 0);
    let is_safe = || device.sync().is_ok_and(|it| it.safe);
    eventually(is_safe);
    while is_safe() {
        write_note(&device, count).unwrap();
        count += 1;
        assert!(count < 100, "the disk never fills");
    }
    assert_eq!(device.rows("notes").unwrap().len(), count as usize);

    edges.stop_edge(0);
    edges.start_edge(0);
    eventually(is_safe);
    let other = open(&edges, "bo");
    other.subscribe("notes").unwrap();
    eventually(|| other.sync().is_ok_and(|it| it.current));
    assert!(other.rows("notes").unwrap() == device.rows("notes").unwrap());
}

#[test]
fn a_folded_row_leaves_the_copy_of_the_outbox_of_a_device_that_stays_open() {
    const TEXT: &str = "the code of the safe is 4711";
    let edges = Edges::started(SQL, 1);
    let device = open(&edges, "ada");
    let copy_has_it = || {
        let copy = std::fs::read(edges.path("ada").join("driftwood.outbox")).unwrap();
        copy.windows(TEXT.len()).any(|it| it == TEXT.as_bytes())
    };
    device.insert_row("notes", [("id", 1.into()), ("body", TEXT.into())]).unwrap();
    device.delete_row("notes", 1).unwrap();
    assert!(copy_has_it());
    eventually(|| device.sync().is_ok() && !copy_has_it());
}

#[test]
fn a_number_that_is_not_finite_is_refused_wherever_it_is_given() {
    let sql = "
        CREATE TABLE gauges (id BIGINT PRIMARY KEY, level DOUBLE) WITH (writers = 'devices');
        CREATE TABLE hits (level DOUBLE PRIMARY KEY, count COUNTER);
        GRANT ALL ON gauges, hits TO phone;";
    let edges = Edges::stopped(sql, 1);
    let profile = edges.profile_as("ada", "phone");
    let config = Config::new(App::from_sql(sql).unwrap(), profile.edges, profile.ca, profile.token);
    let device = Device::open(edges.path("ada"), config).unwrap();
    let (_, row) = device.insert_row("gauges", [("id", 1.into()), ("level", 0.5.into())]).unwrap();
    for number in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY] {
        let level = || Value::from(number);
        let refusal = device.update_row("gauges", 1, [("level", level())]).unwrap_err();
        assert!(refusal.to_string().contains("`gauges.level` cannot hold NaN"), "{refusal}");
        assert!(device.insert_row("gauges", [("id", 1.into()), ("level", level())]).is_err());
        assert!(device.add("hits", Key::new([level()]), 1).is_err());
        assert!(device.query("SELECT id FROM gauges WHERE level < $1", &[level()]).is_err());
    }
    assert_eq!(device.rows("gauges").unwrap(), [row]);
    assert_eq!(device.status().unwrap().saved, 1);
}
