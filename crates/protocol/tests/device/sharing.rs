//! One disk under several SQL files: those of two tabs, or of an application and its update.

use std::sync::Arc;

use driftwood_flow::{App, Edit, Row, Value};
use driftwood_protocol::{
    LedgerId, MemoryStorage, OpenError, Start,
    device::{Device, Identity},
};

const OLD: &str = "
    CREATE TABLE notes (id BIGINT PRIMARY KEY, stars BIGINT) WITH (writers = 'devices');
    GRANT ALL ON notes TO phone;";
const VIEW: &str = "
    CREATE VIEW best AS SELECT id FROM notes WHERE stars > 3;
    GRANT SELECT ON best TO phone;";

fn open(sql: &str, is_alone: bool, disk: &mut MemoryStorage) -> Result<Device, OpenError> {
    let (app, identity) = (App::from_sql(sql).unwrap(), Identity::new("ann", "phone", LedgerId(0)));
    let start = Start { vouched: true, entropy: 1 };
    Device::open_shared(Arc::new(app), &identity, start, 7, is_alone, disk)
}

fn insert(device: &mut Device, table: &str, row: [i64; 2], disk: &mut MemoryStorage) {
    let table = device.holder().app().find(table).unwrap();
    let edit = Edit::Insert { table, row: Row::new(row.map(Value::Int)) };
    device.write_with_rows(disk, [], &[edit], 1).unwrap();
}

#[test]
fn an_earlier_application_changes_nothing_of_a_later_ones_view_or_of_its_inputs() {
    let (new, disk) = ([OLD, VIEW].concat(), &mut MemoryStorage::default());
    let mut device = open(&new, true, disk).unwrap();
    let best = device.holder().app().find("best").unwrap();
    device.subscribe(disk, best).unwrap();
    let before = disk.clone();
    open(OLD, false, disk).unwrap();
    assert_eq!(*disk, before);

    // One that is alone drops the download, and the device keeps the subscription.
    open(OLD, true, disk).unwrap();
    assert!(disk.0.len() < before.0.len());
    assert!(open(&new, false, disk).unwrap().subscribed().eq([best]));
}

#[test]
fn a_local_table_with_rows_takes_only_changes_that_hide_none() {
    let file = |columns: &str| {
        format!("{OLD} CREATE LOCAL TABLE basket ({columns}); GRANT ALL ON basket TO phone;")
    };
    let (first, mut empty) =
        (file("id BIGINT PRIMARY KEY, units BIGINT"), MemoryStorage::default());
    let mut device = open(&first, true, &mut empty).unwrap();
    let mut filled = empty.clone();
    insert(&mut device, "basket", [1, 12], &mut filled);
    for (columns, hides) in [
        ("id BIGINT PRIMARY KEY, units BIGINT, note TEXT", false),
        ("id BIGINT PRIMARY KEY, units BIGINT, note TEXT NOT NULL DEFAULT ''", false),
        ("id BIGINT PRIMARY KEY, units BIGINT, note TEXT NOT NULL", true),
        ("id BIGINT PRIMARY KEY, units TEXT", true),
        ("id BIGINT PRIMARY KEY, units BIGINT DEFAULT 1", true),
        ("id BIGINT PRIMARY KEY, units COUNTER", true),
        ("id TEXT PRIMARY KEY, units BIGINT", true),
    ] {
        assert!(open(&file(columns), true, &mut empty.clone()).is_ok(), "{columns}");
        let disk = &mut filled.clone();
        let refusal = hides.then(|| OpenError::Redeclared("basket".into()));
        assert_eq!(open(&file(columns), true, disk).err(), refusal, "{columns}");
        let device = open(&first, true, disk).unwrap();
        let basket = device.holder().app().find("basket").unwrap();
        assert_eq!(device.holder().read(basket).unwrap().len(), 1, "{columns}");
    }
}
