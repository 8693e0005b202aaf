//! What every part of a run shares.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use driftwood_edge::cluster::{ClusterFolder, OPERATOR_ROLE, TokenSigner};
use driftwood_flow::{App, Limits, RelationId};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    cluster::{APP_SQL, Cluster, Cores, Scratch, Setup},
    gate::Gate,
    https::{Https, Spares},
    model::Model,
    operator::Operator,
    phone::{Facts, Members, Packer, Shelf},
    sabotage::Sabotage,
    score::Score,
    targeting,
};
use crate::workload::Plan;

/// Outlasts every run, skew and offline period.
pub const TOKEN_LIFETIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
/// Over all edges.
const SPARES_MAX: usize = 4096;
/// The time between the model's snapshots.
const TICK: Duration = Duration::from_millis(100);
/// The time between two looks at the edges' processes and folders.
const PATROL: Duration = Duration::from_secs(1);

/// One run: what will be asked, of whom, and what has been answered.
pub struct Run {
    pub plan: Arc<Plan>,
    pub model: Model,
    pub score: Score,
    pub cluster: Cluster,
    pub scratch: Arc<Scratch>,
    pub cores: Cores,
    pub https: Arc<Https>,
    /// Light phones upload their batches of the history over these, to spare the handshakes.
    pub spares: Spares,
    pub gate: Gate,
    pub operator: Operator,
    pub signer: TokenSigner,
    pub app: Pinecrest,
    pub packer: Packer,
    pub facts: Facts,
    pub shelf: Shelf,
    pub members: Members,
    pub sabotage: Option<Sabotage>,
    /// Tells syncs that are still retrying to stop.
    pub give_up: CancellationToken,
}

/// The application, as a phone needs to know it.
pub struct Pinecrest {
    pub app: Arc<App>,
    pub version: driftwood_protocol::VersionId,
    /// The view that phones hold.
    pub ads: RelationId,
    pub impressions: RelationId,
    /// What one batch of a phone's may add to those.
    pub limits: Limits,
}

impl Run {
    /// Starts the edges.
    pub fn start(
        plan: Plan,
        scratch: Arc<Scratch>,
        cores: Cores,
        sabotage: Option<Sabotage>,
        setup: Setup,
    ) -> anyhow::Result<Self> {
        let app = Pinecrest::compile(&setup.app_sql)?;
        let cluster = Cluster::start(setup, scratch.clone(), cores.clone())?;
        Self::on(cluster, app, plan, scratch, cores, sabotage)
    }

    /// Uses the edges that `folder` describes, which somebody else runs.
    pub fn attach(
        plan: Plan,
        folder: ClusterFolder,
        scratch: Arc<Scratch>,
        sabotage: Option<Sabotage>,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(
            plan.targeting().is_none(),
            "only `load` plays a workload with [targeting]"
        );
        let cores = Cores::split(0)?;
        let app = Pinecrest::compile(APP_SQL)?;
        let cluster = Cluster::attach(folder, scratch.clone(), cores.clone());
        Ok(Self { gate: Gate::narrow(), ..Self::on(cluster, app, plan, scratch, cores, sabotage)? })
    }

    fn on(
        cluster: Cluster,
        app: Pinecrest,
        plan: Plan,
        scratch: Arc<Scratch>,
        cores: Cores,
        sabotage: Option<Sabotage>,
    ) -> anyhow::Result<Self> {
        let plan = Arc::new(plan);
        let https = Arc::new(Https::new(cluster.folder())?);
        let signer = cluster.folder().signer()?;
        let token = signer.mint("operator", OPERATOR_ROLE, 0, TOKEN_LIFETIME);
        Ok(Self {
            model: Model::new(plan.clone()),
            score: Score::new(&plan),
            operator: Operator::new(https.clone(), token, plan.edges()),
            spares: Spares::new(plan.edges(), SPARES_MAX.div_ceil(plan.edges())),
            gate: Gate::new(&plan),
            packer: Packer::new(app.impressions, plan.campaign_count()),
            app,
            facts: Facts::default(),
            shelf: Shelf::default(),
            members: Members::default(),
            give_up: CancellationToken::new(),
            plan,
            cluster,
            scratch,
            cores,
            https,
            signer,
            sabotage,
        })
    }

    /// Keeps the model's snapshots fresh, the gate turning, and an eye on the edges.
    /// Returns only if an edge stops by itself.
    pub async fn keep_time(self: &Arc<Self>) -> anyhow::Error {
        let tick = self.every(TICK, |run| Ok(_ = run.model.tick()));
        let patrol = self.every(PATROL, |run| {
            run.cluster.measure_disks();
            run.cluster.check_alive()
        });
        tokio::select! {
            error = tick => error.unwrap_or_else(Into::into),
            error = patrol => error.unwrap_or_else(Into::into),
            never = self.gate.keep_turning() => match never {},
        }
    }

    /// Does a chore on a thread of its own, again and again, until it fails.
    fn every(
        self: &Arc<Self>,
        period: Duration,
        chore: fn(&Self) -> anyhow::Result<()>,
    ) -> AbortOnDropHandle<anyhow::Error> {
        let run = self.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let run = run.clone();
                let chore = tokio::task::spawn_blocking(move || chore(&run));
                let (done, ()) = tokio::join!(chore, tokio::time::sleep(period));
                if let Err(error) = done.map_err(anyhow::Error::from).flatten() {
                    return error;
                }
            }
        }))
    }
}

impl Pinecrest {
    fn compile(sql: &str) -> anyhow::Result<Self> {
        let app = Arc::new(App::from_sql(sql)?);
        let find = |name| app.find(name).with_context(|| format!("Pinecrest has no `{name}`"));
        let (ads, impressions) = (find(targeting::VIEW).or(find("ads"))?, find("impressions")?);
        let limits =
            app.may_write("phone", impressions).context("phones may not write impressions")?;
        Ok(Self {
            limits,
            version: driftwood_protocol::VersionId::first(&app),
            ads,
            impressions,
            app,
        })
    }
}
