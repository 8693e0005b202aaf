//! The phone's own process: the shipped library, through its public API alone, on one core.
//!
//! It takes an [`Order`] a line on standard input, and answers each with a [`Cost`]. It keeps
//! nothing of its own, so that its memory is the library's. Its witness is on the disk.

use std::{
    fs::File,
    io::{self, BufWriter, Write as _},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use driftwood::{App, Config, Device, Value, Write};
use driftwood_edge::cluster::Profile;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{
    load::cluster::{APP_SQL, Usage, pin},
    workload::CampaignId,
};

/// What a phone is asked to do.
#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// Compile the application, open the folder, and fetch every row of the list.
    Open(Profile),
    /// Record these impressions in one call.
    Record(Vec<CampaignId>),
    /// Record each in a call of its own, in turn with a bare commit.
    RecordEach(Vec<CampaignId>),
    /// Sync until safe and current.
    Sync,
    /// Write the list to [`LIST_FILE`]: each id in eight bytes, and its payload after its length.
    Show,
}

/// What an order cost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cost {
    pub wall_ms: f64,
    pub cpu_ms: f64,
    /// The most that the process has ever had resident.
    pub memory_peak_bytes: u64,
    /// The device's files, SQLite's log included: the most seen meanwhile, and what was left.
    /// The tool fills these in.
    pub disk_peak_bytes: u64,
    pub disk_left_bytes: u64,
    /// For [`Order::RecordEach`], the times of each bare commit and each impression.
    pub turns_us: Vec<[f64; 2]>,
}

pub(super) const LIST_FILE: &str = "list";
pub(super) const DEVICE_FOLDER: &str = "device";

/// Carries out orders on this core until standard input ends. Its files go in `home`.
pub fn serve(core: usize, home: &Path) -> anyhow::Result<()> {
    pin(&[core])?;
    let mut device = None;
    for line in io::stdin().lines() {
        let order = serde_json::from_str(&line?)?;
        let (started, cpu_before) = (Instant::now(), cpu_time());
        let turns_us = obey(order, home, &mut device)?;
        let cost = Cost {
            wall_ms: 1e3 * started.elapsed().as_secs_f64(),
            cpu_ms: 1e3 * (cpu_time() - cpu_before).as_secs_f64(),
            memory_peak_bytes: Usage::of(std::process::id()).rss_peak_bytes,
            turns_us,
            ..Cost::default()
        };
        println!("{}", serde_json::to_string(&cost)?);
    }
    Ok(())
}

fn obey(order: Order, home: &Path, device: &mut Option<Device>) -> anyhow::Result<Vec<[f64; 2]>> {
    let opened = device.as_ref().context("the phone is not open");
    match order {
        Order::Open(profile) => *device = Some(open(home, profile)?),
        Order::Record(batch) => {
            let add = |id| Write::add("impressions", i64::from(id), 1);
            opened?.write(&Vec::from_iter(batch.into_iter().map(add)))?;
        }
        Order::RecordEach(batch) => return record_each(opened?, home, &batch),
        Order::Sync => {
            let report = opened?.sync()?;
            ensure!(report.safe && report.current, "the sync did not finish: {report:?}");
        }
        Order::Show => show(opened?, home)?,
    }
    Ok(Vec::new())
}

fn open(home: &Path, Profile { edges, ca, token }: Profile) -> anyhow::Result<Device> {
    let mut config = Config::new(App::from_sql(APP_SQL)?, edges, ca, token);
    config.store.witness_folder = home.join("no-backup");
    let device = Device::open(home.join(DEVICE_FOLDER), config)?;
    device.subscribe("ads")?;
    std::hint::black_box(device.rows("ads")?);
    Ok(device)
}

fn record_each(
    device: &Device,
    home: &Path,
    batch: &[CampaignId],
) -> anyhow::Result<Vec<[f64; 2]>> {
    let bare = rusqlite::Connection::open(home.join("bare.db"))?;
    bare.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; CREATE TABLE t (n)")?;
    let mut insert = bare.prepare("INSERT INTO t VALUES (?)")?;
    let turn = |&id: &CampaignId| {
        let started = Instant::now();
        insert.execute([id])?;
        let committed = Instant::now();
        device.add("impressions", i64::from(id), 1)?;
        Ok([committed - started, committed.elapsed()].map(|time| 1e6 * time.as_secs_f64()))
    };
    batch.iter().map(turn).collect()
}

fn show(device: &Device, home: &Path) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(home.join(LIST_FILE))?);
    for row in device.rows("ads")? {
        let [Value::Int(id), Value::Bytes(payload)] = &*row else {
            anyhow::bail!("{row:?} is not an id and a payload");
        };
        file.write_all(&[&id.to_le_bytes(), &payload.len().to_le_bytes(), &**payload].concat())?;
    }
    Ok(file.flush()?)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
