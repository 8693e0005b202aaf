//! What rows that devices write cost: a local write, five edges under load, and the table's metadata.
//!
//! `cargo run --release -p driftwood --example row_costs`

use std::{
    thread,
    time::{Duration, Instant},
};

use driftwood::{App, Config, Device, Key, Operation, Row, Value};
use driftwood_flow::{Author, Catalog, Claims, Edit, RowWrite};
use driftwood_lattice::Lattice;
use driftwood_testkit::Edges;

const SQL: &str = "
    CREATE TABLE forms (team BIGINT, id BIGINT, note TEXT, done BOOLEAN, PRIMARY KEY (team, id))
      WITH (writers = 'devices');
    CREATE VIEW open AS SELECT id, note FROM forms WHERE team = auth.jwt()->>'team' AND NOT done;
    GRANT ALL ON forms TO worker;
    GRANT SELECT ON open TO worker;
    CREATE POLICY mine ON forms TO worker USING (team = auth.jwt()->>'team');";

const TEAMS: i64 = 100;
const ROWS_PER_TEAM: i64 = 400;
const ROWS_PER_SYNC: i64 = 50;
const LOAD: Duration = Duration::from_secs(20);

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

fn main() -> Result<()> {
    let edges = Edges::started(SQL, 5);
    let devices = (0..TEAMS).map(|team| filled_device(&edges, team)).collect::<Result<Vec<_>>>()?;

    let began = Instant::now();
    let written = thread::scope(|scope| {
        let teams = (0..).zip(&devices);
        let threads = teams.map(|(team, device)| scope.spawn(move || keep_editing(device, team)));
        Vec::from_iter(threads).into_iter().map(|it| it.join().unwrap()).sum::<Result<i64>>()
    })?;
    let rate = written as f64 / began.elapsed().as_secs_f64();
    println!("five edges, {TEAMS} devices: {rate:.0} row writes a second are safe and read back");

    devices[0].subscribe("open")?;
    devices[0].sync()?;
    let mut times = Vec::new();
    for turn in 0..1000 {
        let began = Instant::now();
        devices[0].apply([edit(0, turn)])?;
        devices[0].read("open", |rows| rows.len())?;
        times.push(began.elapsed());
    }
    times.sort();
    println!("a local write shows in {:.2?}, and 99% in {:.2?}", times[500], times[990]);
    weigh_metadata()
}

/// A note that brings its row to 200 bytes.
fn note(turn: i64) -> Value {
    format!("{turn:0>183}").as_str().into()
}

fn edit(team: i64, turn: i64) -> Operation {
    let key = Key::new([team.into(), (turn * 7 % ROWS_PER_TEAM).into()]);
    Operation::update("forms", key, [("note", note(turn))])
}

fn filled_device(edges: &Edges, team: i64) -> Result<Device> {
    let token = edges.token_with(&Claims::new(&format!("w{team}")).with("team", team), "worker");
    let (url, ca) = (edges.url(team as usize % 5), edges.operator_profile().ca);
    let mut config = Config::new(App::from_sql(SQL)?, [url], ca, token);
    config.learns_edges = false;
    let device = Device::open(edges.path(format!("device {team}")), config)?;
    let row = |id: i64| {
        [("team", team.into()), ("id", id.into()), ("note", note(0)), ("done", false.into())]
    };
    device.apply((0..ROWS_PER_TEAM).map(|id| Operation::insert("forms", row(id))))?;
    device.sync()?;
    Ok(device)
}

/// Returns how many of its writes are safe.
fn keep_editing(device: &Device, team: i64) -> Result<i64> {
    let (began, safe, mut turn) = (Instant::now(), device.status()?.safe, 0);
    while began.elapsed() < LOAD {
        device.apply((turn..turn + ROWS_PER_SYNC).map(|turn| edit(team, turn)))?;
        device.sync()?;
        turn += ROWS_PER_SYNC;
    }
    Ok((device.status()?.safe - safe).cast_signed())
}

/// Five edges take 4,000,000 updates. Nothing in one names its writer, so each stands for another device.
fn weigh_metadata() -> Result<()> {
    const ROWS: i64 = TEAMS * ROWS_PER_TEAM;
    let (app, mut catalog) = (App::from_sql(SQL)?, Catalog::default());
    let (table, mut authors) = (app.find("forms").unwrap(), [1, 2, 3, 4, 5].map(Author::new));
    for turn in 0..ROWS + 4_000_000 {
        let id = if turn < ROWS { turn } else { rand::random_range(0..ROWS) };
        let key = Key::new([(id / ROWS_PER_TEAM).into(), (id % ROWS_PER_TEAM).into()]);
        let known = catalog.row_state(table, &key);
        let edit = match known.is_present() {
            true => Edit::Update { table, key, columns: vec![(2, note(turn))] },
            false => {
                Edit::Insert { table, row: Row::new([&key[..], &[note(0), false.into()]].concat()) }
            }
        };
        let clock_ms = 1_800_000_000_000 + 1000 * turn.cast_unsigned();
        let mut write =
            RowWrite::of_edit(&app[table], &edit, &known, false, clock_ms, turn as u32)?.unwrap();
        write.state.merge(&known);
        let edit = authors[turn as usize % 5].write(&app, &catalog, &[write.as_version()])?;
        catalog.merge(&edit);
    }
    let bytes = postcard::to_stdvec(&catalog)?.len() as i64 / ROWS;
    println!("after 4,000,000 updates, each of {ROWS} rows of 200 bytes is stored in {bytes}");
    Ok(())
}
