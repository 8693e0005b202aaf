//! `driftwood-lab tables`: what a large table costs, in three edges and in PostgreSQL with a
//! synchronous standby. Both get the same cores, disk and rows, and every row is read back.

mod edges;
mod postgres;

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};
use driftwood_lab::load::cluster::Cores;
use rand::{prelude::*, rngs::StdRng};
use serde_json::json;

use self::{edges::Edges, postgres::Databases};
use super::stage::Stage;

const CONTRACTS: i64 = 12_000;
const PAYLOAD_BYTES: usize = 200;
const CAPS: usize = 10_000;
const CAP_WRITES: i64 = 5;
const CLIENTS: usize = 64;

/// The options of `driftwood-lab tables`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many campaigns to import. Four fifths of them are in the view.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    rows: u32,

    /// How many single inserts one client makes. Sixty-four clients make ten times as many in all.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    inserts: u32,

    /// Draws the rows.
    #[arg(long, default_value_t = 1)]
    seed: u64,

    /// The cores that the servers share [default: all but one]
    #[arg(long, value_name = "N")]
    edge_cores: Option<usize>,

    /// The `driftwood` command to measure [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    driftwood: Option<PathBuf>,

    /// Leaves out PostgreSQL.
    #[arg(long)]
    no_peer: bool,

    /// Ends the output with one line of JSON.
    #[arg(long)]
    json: bool,

    /// Where to keep the servers' folders.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    dir: PathBuf,
}

#[derive(Clone, Debug, PartialEq)]
struct Campaign {
    id: i64,
    contract: i64,
    cap: i64,
    payload: Vec<u8>,
}

/// A running system with an empty table of campaigns. Each write returns once it is on two disks.
trait System {
    type Client: Send;

    fn connect(&self) -> Result<Self::Client>;
    fn import(&self, csv: &Path) -> Result<()>;
    fn insert(client: &mut Self::Client, campaign: &Campaign) -> Result<()>;
    fn set_caps(client: &mut Self::Client, ids: &[i64], cap: i64) -> Result<()>;
    /// Stops the server that clients use, and gives the seconds from its start until it answers.
    fn restart(&mut self) -> Result<f64>;
    /// That server's resident memory, if it keeps its rows there.
    fn resident_bytes(&self) -> Option<u64>;
    /// In the order of their ids.
    fn campaigns(&self) -> Result<Vec<Campaign>>;
}

type Figures = BTreeMap<&'static str, f64>;

pub fn run(options: &Options) -> Result<()> {
    let all_but_one = thread::available_parallelism()?.get() - 1;
    let cores = Cores::shared(options.edge_cores.unwrap_or(all_but_one))?;
    let stage = Stage::new(3, cores, &options.dir)?;
    let beside = std::env::current_exe()?.with_file_name("driftwood");
    let program = std::path::absolute(options.driftwood.as_ref().unwrap_or(&beside))?;
    let ours = measure(Edges::start(&stage, program)?, &stage, options)?;
    let theirs = match options.no_peer {
        true => Figures::new(),
        false => measure(Databases::start(&stage)?, &stage, options)?,
    };
    println!("{:<32}{:>12}{:>12}", "", "Driftwood", "PostgreSQL");
    for (name, figure) in &ours {
        let peer = theirs.get(name).map_or("-".into(), |figure| format!("{figure:.2}"));
        println!("{name:<32}{figure:>12.2}{peer:>12}");
    }
    if options.json {
        println!("{}", json!({ "driftwood": ours, "postgres": theirs }));
    }
    Ok(())
}

fn measure<S: System>(mut system: S, stage: &Stage, options: &Options) -> Result<Figures> {
    let (mut random, mut figures) = (StdRng::seed_from_u64(options.seed), Figures::new());
    let (rows, inserts) = (options.rows as usize, options.inserts as usize);
    let mut campaigns = Vec::from_iter((0..rows + 11 * inserts).map(|id| draw(id, &mut random)));
    let scratch = stage.scratch()?;
    let csv = scratch.disk("campaigns.csv");
    write_csv(&campaigns[..rows], &csv)?;

    let empty_bytes = system.resident_bytes();
    let per_row = |bytes: Option<u64>, rows| Some((bytes? as f64 - empty_bytes? as f64) / rows);
    figures.insert("import_s", seconds(|| system.import(&csv))?);
    let memory = per_row(system.resident_bytes(), rows as f64);
    figures.extend(memory.map(|bytes| ("row_bytes_after_import", bytes)));

    let (alone, together) = campaigns[rows..].split_at(inserts);
    figures.insert("inserts_per_s_1_client", insert_rate(&system, alone, 1)?);
    figures.insert("inserts_per_s_64_clients", insert_rate(&system, together, CLIENTS)?);

    let (mut client, mut times_ms) = (system.connect()?, Vec::new());
    for cap in 1..=CAP_WRITES {
        let chosen = rand::seq::index::sample(&mut random, rows, CAPS.min(rows));
        chosen.iter().for_each(|id| campaigns[id].cap = cap);
        let ids = Vec::from_iter(chosen.iter().map(|id| id as i64));
        times_ms.push(1e3 * seconds(|| S::set_caps(&mut client, &ids, cap))?);
    }
    drop(client);
    times_ms.sort_by(f64::total_cmp);
    figures.insert("caps_write_ms", times_ms[times_ms.len() / 2]);

    figures.insert("start_s", system.restart()?);
    let memory = per_row(system.resident_bytes(), campaigns.len() as f64);
    figures.extend(memory.map(|bytes| ("row_bytes_after_start", bytes)));
    ensure!(system.campaigns()? == campaigns, "the rows read back are not those written");
    Ok(figures)
}

/// A few contracts have most of the campaigns.
fn draw(id: usize, random: &mut StdRng) -> Campaign {
    let mut payload = vec![0; PAYLOAD_BYTES];
    random.fill_bytes(&mut payload);
    let contract = (CONTRACTS as f64 * random.random::<f64>().powi(3)) as i64;
    Campaign { id: id as i64, contract, cap: random.random_range(1000..100_000), payload }
}

fn write_csv(campaigns: &[Campaign], path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    writeln!(file, "id,contract,cap,payload")?;
    for Campaign { id, contract, cap, payload } in campaigns {
        writeln!(file, "{id},{contract},{cap},\\x{}", hex::encode(payload))?;
    }
    // Otherwise the servers' first commits would wait for this file.
    Ok(file.into_inner()?.sync_all()?)
}

/// Inserts a second, when each of so many `clients` waits for one before it sends the next.
fn insert_rate<S: System>(system: &S, campaigns: &[Campaign], clients: usize) -> Result<f64> {
    let shares = campaigns.chunks(campaigns.len().div_ceil(clients));
    let shares = shares.map(|share| Ok((system.connect()?, share))).collect::<Result<Vec<_>>>()?;
    let insert_all = |(mut client, share): (S::Client, &[Campaign])| {
        share.iter().try_for_each(|campaign| S::insert(&mut client, campaign))
    };
    let taken_s = seconds(|| {
        thread::scope(|scope| {
            let spawn = |share| scope.spawn(move || insert_all(share));
            let threads = Vec::from_iter(shares.into_iter().map(spawn));
            threads.into_iter().try_for_each(|thread| thread.join().expect("a client panicked"))
        })
    })?;
    Ok(campaigns.len() as f64 / taken_s)
}

fn seconds(work: impl FnOnce() -> Result<()>) -> Result<f64> {
    let started = Instant::now();
    work().map(|()| started.elapsed().as_secs_f64())
}

/// Tries again and again while a server starts.
fn patiently<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match attempt() {
            Err(_) if started.elapsed().as_secs() < 120 => {
                thread::sleep(std::time::Duration::from_millis(5));
            }
            outcome => return outcome,
        }
    }
}
