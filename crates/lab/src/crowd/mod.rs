//! `driftwood-lab crowd`: what a crowd of writers costs its keepers, other edges, and one phone.
//!
//! Six real edges keep two ledgers. The whole crowd writes to the first, a tenth of it through an
//! edge of the second. Then a real phone installs and returns. Every crowd adds up to the same
//! counts, so its size is all that differs between two rows.

mod phone;
mod writers;

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use driftwood_client::{Client, Profile, api::Durability};
use driftwood_store::usage;
use serde::Serialize;
use serde_json::json;

use crate::load::{
    cluster::{APP_SQL, Cluster, Cores, Scratch, Setup},
    report::MARKS_SPACE,
};

const EDGES: usize = 6;
const KEEPER: usize = 0;
const CARRIER: usize = 3;
const CAMPAIGNS: u64 = 1000;
const PATIENCE: Duration = Duration::from_secs(120);

/// The options of `driftwood-lab crowd`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The sizes of crowd to compare. Each must be a multiple of 2,000.
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "40000,4000000")]
    phones: Vec<u64>,

    /// Ends the output with one line of JSON.
    #[arg(long)]
    json: bool,

    /// Where to keep the edges' and the phone's folders.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    dir: PathBuf,
}

/// The costs beside one crowd.
#[derive(Debug, Serialize)]
struct Costs {
    phones: u64,
    keeper_marks: u64,
    keeper_mark_bytes: u64,
    keeper_rss_bytes: u64,
    carrier_marks: u64,
    carrier_disk_bytes: u64,
    carrier_rss_bytes: u64,
    #[serde(flatten)]
    phone: phone::Costs,
}

/// Measures each crowd on a cluster of its own, and prints a column for each.
pub fn run(options: &Options) -> Result<()> {
    let is_even = |&phones: &u64| phones > 0 && phones.is_multiple_of(2 * CAMPAIGNS);
    ensure!(options.phones.iter().all(is_even), "each crowd must be a multiple of 2,000");
    let impressions = 10 * options.phones.iter().max().copied().unwrap_or(0);
    let measure = |&phones: &u64| Ok(json!(measure(phones, impressions, options)?));
    let crowds = options.phones.iter().map(measure).collect::<Result<Vec<_>>>()?;
    for name in crowds.iter().take(1).flat_map(|crowd| crowd.as_object()).flat_map(|it| it.keys()) {
        let figures = crowds.iter().map(|crowd| format!("{:>14}", crowd[name].to_string()));
        println!("{name:<24}{}", String::from_iter(figures));
    }
    if options.json {
        println!("{}", json!({ "crowds": crowds }));
    }
    Ok(())
}

fn measure(phones: u64, impressions: u64, options: &Options) -> Result<Costs> {
    let scratch = Arc::new(Scratch::create_anywhere(&options.dir)?);
    let setup = Setup { faults: BTreeSet::new(), ..Setup::new(EDGES, APP_SQL) };
    let cluster = Cluster::start(setup, scratch.clone(), Cores::split(EDGES)?)?;
    let operator = Profile::load(&cluster.folder().operator_profile_path())?;
    stock(&operator)?;
    tokio::runtime::Runtime::new()?.block_on(writers::play(&cluster, phones, impressions))?;
    let marks = |edge| usage(&cluster.data_path(edge), MARKS_SPACE);
    let mut carrier = Client::only_at(&operator, CARRIER)?;
    wait_until("every batch is folded", || {
        Ok(carrier.status()?.carried_batches == 0 && marks(KEEPER)?.keys >= phones)
    })?;
    let (keeper, carrier) = (cluster.footprint(KEEPER), cluster.footprint(CARRIER));
    let phone = phone::play(&cluster, &scratch)?;
    wait_until("the phone has its mark", || Ok(marks(KEEPER)?.keys > phones))?;
    Ok(Costs {
        phones,
        keeper_marks: marks(KEEPER)?.keys,
        keeper_mark_bytes: marks(KEEPER)?.bytes,
        keeper_rss_bytes: keeper.rss_bytes,
        carrier_marks: marks(CARRIER)?.keys,
        carrier_disk_bytes: carrier.disk_bytes,
        carrier_rss_bytes: carrier.rss_bytes,
        phone,
    })
}

/// Adds campaigns with caps that no crowd reaches.
fn stock(operator: &Profile) -> Result<()> {
    let insert = |variable, row| json!({ "op": "insert", "variable": variable, "row": row });
    let campaign = |id| json!({ "id": id, "contract": 0, "cap": 1_u64 << 40, "payload": "YWQ=" });
    let mut ops = vec![insert("contracts", json!({ "id": 0, "active": true }))];
    ops.extend((0..CAMPAIGNS).map(|id| insert("campaigns", campaign(id))));
    (0..EDGES).try_for_each(|edge| Client::only_at(operator, edge)?.ready().map(drop))?;
    let mut client = Client::only_at(operator, KEEPER)?;
    client.write(serde_json::from_value(ops.into())?, Durability::Safe)?;
    Ok(())
}

fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let started = Instant::now();
    while !condition()? {
        ensure!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}
