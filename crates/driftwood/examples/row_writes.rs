//! Times inserts, updates and deletes of a device's rows beside SQLite, and the syncs that deliver them.
//!
//! `cargo run --release -p driftwood --example row_writes [ROWS]`. The table begins with 200,000 rows, or so many.

use std::time::Instant;

use driftwood::{App, Config, Device, Operation};
use driftwood_testkit::Edges;
use rusqlite::Connection;

const SQL: &str = "
    CREATE TABLE notes (id BIGINT PRIMARY KEY, note TEXT, stars BIGINT) WITH (writers = 'devices');
    GRANT ALL ON notes TO operator;";

/// A step of one row is the mean of so many.
const REPEATS: usize = 100;
const CALL_ROWS: usize = 1000;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

#[derive(Clone, Copy, Debug)]
enum Verb {
    Insert,
    Update,
    Delete,
}

fn main() -> Result<()> {
    let rows = std::env::args().nth(1).map_or(Ok(200_000), |it| it.parse())?;
    let edges = Edges::started(SQL, 3);
    let profile = edges.operator_profile();
    let mut config = Config::new(App::from_sql(SQL)?, profile.edges, profile.ca, profile.token);
    config.store.witness_folder = edges.path("witnesses");
    let device = Device::open(edges.path("device"), config)?;
    let mut floor = Connection::open(edges.path("floor.db"))?;
    floor.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
         CREATE TABLE notes (id INTEGER PRIMARY KEY, note, stars)",
    )?;

    println!("{:<20}{:>12}{:>12}{:>12}", "In milliseconds", "Driftwood", "SQLite", "the sync");
    let all = [Verb::Insert, Verb::Update, Verb::Delete];
    for (size, verbs) in [(rows, &all[..1]), (1, &all), (1000, &all), (100_000, &all)] {
        let repeats = if size == 1 { REPEATS } else { 1 };
        let ids = Vec::from_iter((0..size * repeats).map(|_| rand::random_range(0..i64::MAX)));
        for &verb in verbs {
            let calls = || ids.chunks(size.clamp(1, CALL_ROWS));
            let ours = time(|| calls().try_for_each(|ids| write(&device, verb, ids)))?;
            let theirs = time(|| calls().try_for_each(|ids| write_sqlite(&mut floor, verb, ids)))?;
            let sync_ms = time(|| sync(&device))?;
            let [ours, theirs] = [ours, theirs].map(|ms| ms / repeats as f64);
            println!("{:<20}{ours:>12.2}{theirs:>12.2}{sync_ms:>12.1}", format!("{verb:?} {size}"));
            compare(&device, &floor)?;
        }
    }
    Ok(())
}

fn note(id: i64) -> String {
    "n".repeat(id as usize % 200)
}

fn write(device: &Device, verb: Verb, ids: &[i64]) -> Result<()> {
    let operation = |&id: &i64| match verb {
        Verb::Insert => {
            Operation::insert("notes", [("id", id.into()), ("note", note(id).as_str().into())])
        }
        Verb::Update => Operation::update("notes", id, [("stars", 5.into())]),
        Verb::Delete => Operation::delete("notes", id),
    };
    Ok(device.apply(ids.iter().map(operation)).map(drop)?)
}

fn write_sqlite(floor: &mut Connection, verb: Verb, ids: &[i64]) -> Result<()> {
    let transaction = floor.transaction()?;
    for &id in ids {
        let prepare = |sql| transaction.prepare_cached(sql);
        match verb {
            Verb::Insert => {
                prepare("INSERT INTO notes VALUES (?, ?, NULL)")?.execute((id, note(id)))
            }
            Verb::Update => prepare("UPDATE notes SET stars = 5 WHERE id = ?")?.execute([id]),
            Verb::Delete => prepare("DELETE FROM notes WHERE id = ?")?.execute([id]),
        }?;
    }
    Ok(transaction.commit()?)
}

fn sync(device: &Device) -> Result<()> {
    while !device.sync().map(|report| report.safe && report.current)? {}
    Ok(())
}

fn compare(device: &Device, floor: &Connection) -> Result<()> {
    let mut select = floor.prepare("SELECT id, stars FROM notes")?;
    let theirs = select.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?;
    let ours = device.read("notes", |rows| {
        Vec::from_iter(rows.iter().map(|row| (row[0].as_int(), row[2].as_int())))
    })?;
    assert!(ours == theirs.collect::<rusqlite::Result<Vec<_>>>()?, "the rows differ");
    Ok(())
}

fn time(work: impl FnOnce() -> Result<()>) -> Result<f64> {
    let began = Instant::now();
    work().map(|()| 1e3 * began.elapsed().as_secs_f64())
}
