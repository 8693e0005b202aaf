//! Times `driftwood follow`: the first copy, a restart, a large transaction, and the time from a
//! commit until the last of five edges shows it. The arguments are rows, and bytes in each payload.

use std::{
    env, fs,
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use driftwood_client::{Client, api::ReadRequest};
use driftwood_testkit::{DRIFTWOOD, Edges, Postgres};

const TABLE: &str = "CREATE TABLE items (id BIGINT PRIMARY KEY, cap BIGINT, payload TEXT);";
const EDGES: u16 = 5;
const PROBES: usize = 300;

fn main() -> Result<()> {
    let argument = |place| {
        Ok::<i64, anyhow::Error>(env::args().nth(place).context("give ROWS BYTES")?.parse()?)
    };
    let (rows, bytes) = (argument(1)?, argument(2)?);
    let edges = Edges::started(&format!("{TABLE} GRANT ALL ON items TO operator;"), EDGES);
    let postgres = Postgres::start();
    postgres.run(&format!(
        "{TABLE} CREATE PUBLICATION catalog FOR TABLE items;
        INSERT INTO items SELECT id, 0,
            (SELECT string_agg(md5(id || ' ' || n), '') FROM generate_series(1, {bytes} / 32) n)
        FROM generate_series(0, {rows} - 1) id; ANALYZE items"
    ));
    let profile = edges.operator_profile();
    let clients = (0..EDGES.into()).map(|seat| Client::only_at(&profile, seat));
    let mut clients = clients.collect::<Result<Vec<_>, _>>()?;
    clients.iter_mut().try_for_each(|client| client.ready().map(drop))?;

    drop(Follower::start("first copy", &edges, &postgres)?);
    let follower = Follower::start("restart", &edges, &postgres)?;
    probe_under_load(&postgres, &mut clients, rows)?;

    postgres.run("UPDATE items SET cap = -1");
    let began = Instant::now();
    let (mut database, query) =
        (postgres.client(), "SELECT current_as_of > $1 FROM driftwood.followers");
    let committed = std::time::SystemTime::now();
    while !database.query_one(query, &[&committed])?.get::<_, bool>(0) {
        thread::sleep(Duration::from_millis(10));
    }
    println!("every row in one transaction: {:.2?}, {}", began.elapsed(), follower.peak_memory()?);
    let mut updated = 0;
    for page in clients[0].pages(ReadRequest { relation: "items".into(), ..Default::default() }) {
        updated += page?.rows.iter().filter(|row| row["cap"] == -1).count() as i64;
    }
    ensure!(updated == rows, "{updated} rows are right");
    Ok(())
}

/// Updates row 0 again and again, while other rows are updated too, the lowest most often.
fn probe_under_load(postgres: &Postgres, clients: &mut [Client], rows: i64) -> Result<()> {
    let (is_over, began) = (AtomicBool::new(false), Instant::now());
    let (mut busy, mut database) = (postgres.client(), postgres.client());
    let update = "UPDATE items SET cap = cap + 1 WHERE id = $1 RETURNING cap";
    let request =
        ReadRequest { relation: "items".into(), key: vec![0.into()], ..Default::default() };
    let probe = |_| {
        thread::sleep(Duration::from_millis(rand::random_range(0..50)));
        let sent = Instant::now();
        let cap: i64 = database.query_one(update, &[&0_i64])?.get(0);
        for client in &mut *clients {
            while client.read(&request)?.rows[0]["cap"] != cap {
                thread::sleep(Duration::from_millis(2));
            }
        }
        Ok(sent.elapsed())
    };
    let (lags, commits) = thread::scope(|scope| {
        let load = scope.spawn(|| {
            let ids = std::iter::repeat_with(|| (rows as f64).powf(rand::random()) as i64);
            let ids = ids.take_while(|_| !is_over.load(Relaxed));
            ids.map(|id| busy.execute(update, &[&id])).sum::<Result<u64, _>>()
        });
        let lags: Result<Vec<_>> = (0..PROBES).map(probe).collect();
        is_over.store(true, Relaxed);
        (lags, load.join().expect("the load does not panic"))
    });
    let (mut lags, rate) = (lags?, commits? as f64 / began.elapsed().as_secs_f64());
    lags.sort();
    let [p50, p99, most] = [PROBES / 2, PROBES * 99 / 100, PROBES - 1].map(|place| lags[place]);
    println!(
        "to the last edge, at {rate:.0} commits/s: p50 {p50:.0?}, p99 {p99:.0?}, most {most:.0?}"
    );
    Ok(())
}

struct Follower(Child);

impl Follower {
    fn start(what: &str, edges: &Edges, postgres: &Postgres) -> Result<Self> {
        let mut command = Command::new(&*DRIFTWOOD);
        command.args(["follow", &postgres.url(), "--publication", "catalog", "--profile"]);
        command.arg(edges.folder.operator_profile_path()).stdout(Stdio::piped());
        let (began, mut follower) = (Instant::now(), Self(command.spawn()?));
        let lines = BufReader::new(follower.0.stdout.as_mut().context("no output")?).lines();
        let said = lines.map_while(Result::ok).find(|line| line.ends_with("Following."));
        let said = said.context("the follower has ended")?;
        println!("{what}: {:.2?}, {} ({said})", began.elapsed(), follower.peak_memory()?);
        Ok(follower)
    }

    fn peak_memory(&self) -> Result<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        Ok(peak.context("the follower has ended")?.trim().into())
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
