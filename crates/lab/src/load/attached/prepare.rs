//! Before the load: phones install the catalog, and then miss all the history's edits.
//!
//! Machine 0 writes. Each step returns once this machine's edges show exactly what was written, so
//! whoever runs the steps knows when to take the next. One that timed out can be taken again.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use driftwood_edge::{
    api::{Digests, Health},
    cluster::ClusterFolder,
};
use driftwood_protocol::EdgeId;
use tokio::time::{sleep, timeout};

use super::{
    Folder,
    history::Header,
    machine::{Machine, Settings},
    share::{Share, Terms, tables_after},
};
use crate::{
    load::{
        fraction,
        history::Editor,
        model::Tables,
        phone::{Errand, Installed},
        run::Run,
        sabotage::Sabotage,
        settle::read_tables,
    },
    workload::{PhoneId, PlannedEdit, PlannedSync},
};

const POLL_EVERY: Duration = Duration::from_millis(500);
const STEP_MAX: Duration = Duration::from_secs(300);

/// The options of `driftwood-lab attach install`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The workload. Its faults are left out: inject your own.
    file: PathBuf,

    /// A folder with the new cluster's cluster.toml, ca.pem and authority/token.key.
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,

    /// This machine's number, from 0. It plays at the edges I, I + N, I + 2N and so on.
    #[arg(long, value_name = "I")]
    machine: usize,

    /// How many machines play [default: one for each edge].
    #[arg(long, value_name = "N")]
    machines: Option<usize>,

    #[command(flatten)]
    folder: Folder,

    /// How many of this machine's phones are real, each a process: those that sync most often.
    #[arg(long, value_name = "N", default_value_t = 4)]
    real: usize,

    /// Multiplies phones: 0.1, or 1/60.
    #[arg(long, value_name = "F", value_parser = fraction)]
    scale: Option<f64>,

    /// Seeds every draw, in place of the file's seed.
    #[arg(long, value_name = "S")]
    seed: Option<u64>,

    /// Plays only the first so many seconds of the load.
    #[arg(long, value_name = "S")]
    stop_s: Option<f64>,

    /// Plants an error, to show that the check finds it.
    #[arg(long, value_name = "KIND")]
    sabotage: Option<Sabotage>,
}

/// Loads the catalog, and has every phone that is no new install download it.
pub async fn install(options: &Options) -> anyhow::Result<()> {
    let began = Instant::now();
    let (settings, machine) = options.settle()?;
    let run = &machine.run;
    for &edge in &machine.share.edges {
        let is_ready = async || run.operator.get::<Health>(edge, "/ready").await;
        persist(is_ready).await.with_context(|| format!("edge {edge} is not ready"))?;
    }
    let ready_s = began.elapsed().as_secs_f64();
    let expected = expected_tables(run, &[])?;
    if machine.header.machine == 0 && compare_tables(run, 0, &expected).await.is_err() {
        Editor::load_catalog(run).await?;
    }
    await_tables(&machine, &expected).await?;
    let catalog_s = began.elapsed().as_secs_f64();

    let installed = persist(async || Installed::fetch(run, machine.share.edges[0]).await).await?;
    fs::write(machine.view_path(), postcard::to_stdvec(&installed)?)?;
    fs::File::open(machine.view_path())?.sync_all()?;
    for planned in machine.header.real.iter().map(|&id| run.plan.phone(id)) {
        if planned.history.is_some() {
            let sync = PlannedSync::empty(planned.id, 0, planned.home);
            let mut phone = machine.real_phone(planned.id, 0)?;
            phone.begin(run, &sync, Vec::new(), Errand::before(None)).await?;
            let synced =
                timeout(STEP_MAX, phone.finish(run, &sync, drop)).await.unwrap_or(Ok(None))?;
            synced.with_context(|| format!("{phone} cannot install"))?;
        }
    }
    settings.save(&machine.dir)?;
    let all_s = began.elapsed().as_secs_f64();
    println!("ready {ready_s:.0} s, catalog {catalog_s:.0} s, installed {all_s:.0} s");
    Ok(())
}

/// Makes the history's edits.
pub async fn age(machine: &Machine) -> anyhow::Result<()> {
    let (began, run) = (Instant::now(), &*machine.run);
    let expected = expected_tables(run, run.plan.edits().0)?;
    if machine.header.machine == 0 && compare_tables(run, 0, &expected).await.is_err() {
        Editor::new(run).play_until(0.0).await?;
    }
    await_tables(machine, &expected).await?;
    println!("aged {:.0} s", began.elapsed().as_secs_f64());
    Ok(())
}

impl Options {
    fn settle(&self) -> anyhow::Result<(Settings, Machine)> {
        let Self { file, machine, scale, seed, stop_s, sabotage, folder: Folder { dir }, .. } =
            self;
        let workload = driftwood_text::read(file).with_context(|| format!("{}", file.display()))?;
        let folder = ClusterFolder::open(&self.cluster)?;
        let (cluster, edges) = (folder.file().id, folder.file().edges.len());
        let machines = self.machines.unwrap_or(edges);
        ensure!(
            *machine < machines && machines <= edges,
            "every machine needs one of {edges} edges"
        );
        let (scale, seed, stop_s) = (*scale, *seed, *stop_s);
        let terms = Terms { workload, cluster, edges, machines, scale, seed, stop_s };
        let plan = terms.plan()?;
        let is_own = |&id: &PhoneId| terms.machine_of(plan.home_of(id)) == *machine;
        let phones = Vec::from_iter((0..plan.phone_count()).filter(is_own));
        let share = terms.shares(&plan, phones.iter().copied()).swap_remove(*machine);

        let keepers = share.edges.iter().map(|&edge| (edge, keepers(&folder, edge))).collect();
        let header = Header { terms, machine: *machine, real: busiest(&share, self.real), keepers };
        let (cluster, first_caps) = (self.cluster.canonicalize()?, plan.first_caps().to_vec());
        let seconds = share.syncs.chunk_by(|a, b| a.due_s.floor() == b.due_s.floor());
        let (peak_syncs, sabotage) = (seconds.map(<[_]>::len).max().unwrap_or(0), *sabotage);
        let settings = Settings { header, cluster, sabotage, first_caps, phones, peak_syncs };
        fs::create_dir_all(dir)?;
        let machine = Machine::new(dir, &settings, plan, share)?;
        Ok((settings, machine))
    }
}

fn keepers(folder: &ClusterFolder, edge: usize) -> Vec<usize> {
    let layout = &folder.file().ledgers;
    let keepers =
        layout.ledgers_near(EdgeId(edge as u16)).into_iter().flat_map(|it| layout.keepers(it));
    keepers.map(|keeper| keeper.0.into()).collect()
}

/// The phones that sync most often, since a fault is likeliest to catch them at it.
fn busiest(share: &Share, count: usize) -> Vec<PhoneId> {
    let syncs = BTreeMap::from_iter(share.syncs.iter().map(|sync| (sync.phone, sync.number)));
    let mut phones = Vec::from_iter(syncs);
    phones.sort_by_key(|&(_, syncs)| Reverse(syncs));
    phones.into_iter().take(count).map(|(phone, _)| phone).collect()
}

/// Waits until each of the machine's edges has exactly these tables.
async fn await_tables(machine: &Machine, expected: &Tables) -> anyhow::Result<()> {
    for &edge in &machine.share.edges {
        let is_there = async || compare_tables(&machine.run, edge, expected).await;
        persist(is_there).await.with_context(|| format!("edge {edge} lacks what was written"))?;
    }
    Ok(())
}

/// The catalog after these edits, with its payloads named as the model names them.
fn expected_tables(run: &Run, edits: &[PlannedEdit]) -> anyhow::Result<Tables> {
    let mut expected = tables_after(&run.plan, edits);
    for row in expected.campaigns.iter_mut().flatten() {
        row.payload = run.model.payload(run.plan.payload(row.payload))?;
    }
    Ok(expected)
}

async fn compare_tables(run: &Run, edge: usize, expected: &Tables) -> anyhow::Result<()> {
    // Far cheaper than reading the rows.
    let campaigns = expected.campaigns.iter().flatten().count() as u64;
    ensure!(campaign_rows(run, edge).await? == campaigns, "campaigns are missing");
    ensure!(read_tables(run, edge).await? == *expected, "its tables differ");
    Ok(())
}

async fn campaign_rows(run: &Run, edge: usize) -> anyhow::Result<u64> {
    let digests: Digests = run.operator.get(edge, "/v1/digests").await?;
    let campaigns = digests.relations.iter().find(|relation| relation.name == "campaigns");
    Ok(campaigns.context("the edge has no campaigns")?.rows)
}

/// Tries again until it succeeds, or for [`STEP_MAX`].
pub async fn persist<T, E>(attempt: impl AsyncFn() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + STEP_MAX;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_EVERY).await,
            outcome => return outcome,
        }
    }
}
