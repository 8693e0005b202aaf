//! Rows that devices write, when a disk is full.

use driftwood::{App, Config, Device, Error, StoreError};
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
#[should_panic(expected = "NaN is taken for NULL")]
fn known_issue_rust_takes_a_number_that_is_not_finite_for_null() {
    assert_ne!(driftwood::Value::from(f64::NAN), driftwood::Value::Null, "NaN is taken for NULL");
}
