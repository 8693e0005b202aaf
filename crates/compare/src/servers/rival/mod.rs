//! Redis and PostgreSQL, each set up for the same job (`journal/comparing.md`).
//!
//! Both follow one design. A batch is deduplicated and put in an *inbox*, on two disks. Now and then
//! a *roll-up* counts the inbox and applies the edits. The list is a log of *segments*, in which each
//! campaign has one record, so a phone is sent the segments from its cursor on. It is also told
//! which campaigns its own batch takes to their caps, if that is not counted yet.
//!
//! Invariant: their answers are checked by the model that checks Driftwood's.

mod history;
mod phones;
pub(super) mod postgres;
mod redis;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use driftwood_lab::{
    load::{link::Meter, model::Model},
    workload::{CampaignId, Change, PhoneId, Plan},
};

use self::phones::Phones;
pub use self::{postgres::Postgres, redis::Redis};
use super::{
    dial::{Dialer, once_started},
    gauge, play,
    point::Point,
    process::Servers,
    stage::Stage,
};

/// The time between the model's snapshots.
const TICK: Duration = Duration::from_millis(100);

/// One connection to a rival.
pub trait Rival: Sized + Send + 'static {
    /// Longer is cheaper, until the list is too old or a roll-up keeps phones waiting.
    const ROLL_UP_EVERY: Duration;

    /// Installs what is missing, and starts the servers. They may not be listening yet.
    fn deploy(stage: &Stage) -> anyhow::Result<Servers>;

    /// As a phone, which is nearest to `edge`.
    fn connect(
        dialer: &Dialer,
        edge: usize,
        meter: &Arc<Meter>,
    ) -> impl Future<Output = anyhow::Result<Self>> + Send;

    /// As an operator, who must not queue behind phones.
    async fn connect_operator(dialer: &Dialer) -> anyhow::Result<Self> {
        Self::connect(dialer, 0, &Arc::default()).await
    }

    /// Returns once the batch is on two disks. Without a cursor, asks for no list.
    fn sync(
        &mut self,
        batch: &Batch,
        cursor: Option<u32>,
    ) -> impl Future<Output = anyhow::Result<Answer>> + Send;

    /// Forgets everything, and makes room for this many campaigns.
    async fn reset(&mut self, campaigns: usize) -> anyhow::Result<()>;

    /// Makes the edits in order. One to a row that is absent does nothing.
    async fn edit(&mut self, edits: &[Edit<'_>]) -> anyhow::Result<()>;

    async fn roll_up(&mut self) -> anyhow::Result<()>;

    /// Each campaign's count at the last roll-up.
    async fn counts(&mut self) -> anyhow::Result<Vec<u64>>;
}

/// A phone's impressions, summed by campaign. It counts if its number is the phone's highest yet.
pub struct Batch {
    phone: PhoneId,
    number: u32,
    sums: Vec<(CampaignId, u64)>,
}

/// What a sync brings.
pub struct Answer {
    /// Each is records, end to end: a campaign, a length and a payload; or a campaign's complement,
    /// if it has left the list. Numbers take four bytes, big-endian.
    segments: Vec<Bytes>,
    /// The listed campaigns that the phone's own batch takes to their caps.
    capped: Vec<CampaignId>,
}

/// A change, as the arguments that both rivals take. Those that its kind does not use are zero.
#[derive(Default)]
pub struct Edit<'a> {
    kind: &'static str,
    id: u32,
    contract: u32,
    value: u64,
    payload: &'a [u8],
}

impl<'a> Edit<'a> {
    fn new(plan: &'a Plan, change: Change) -> Self {
        let edit = |kind, id| Self { kind, id, ..Self::default() };
        match change {
            Change::Insert(id, row) => {
                let payload = plan.payload(row.payload);
                Self { contract: row.contract, value: row.cap, payload, ..edit("insert", id) }
            }
            Change::Remove(id) => edit("remove", id),
            Change::SetCap(id, value) => Self { value, ..edit("cap", id) },
            Change::Move(id, contract) => Self { contract, ..edit("move", id) },
            Change::SetActive(id, active) => Self { value: active.into(), ..edit("active", id) },
        }
    }
}

/// Plays one plan, from an empty database.
pub fn play<R: Rival>(stage: &Stage, servers: &Servers, plan: Plan) -> anyhow::Result<Point> {
    stage.run(async {
        let mut operator =
            once_started(async || R::connect_operator(&servers.dialer).await).await?;
        operator.reset(plan.campaign_count()).await?;
        let phones = history::play(&mut operator, plan, &servers.dialer).await?;
        load(stage, &Arc::new(phones), operator).await
    })
}

async fn load<R: Rival>(
    stage: &Stage,
    phones: &Arc<Phones<R>>,
    mut operator: R,
) -> anyhow::Result<Point> {
    let Phones { plan, model, score, dialer, .. } = &**phones;
    let (line, mut roller) = (play::line_up(&**phones), R::connect_operator(dialer).await?);
    let work = async {
        let syncs = async {
            play::load(phones, line).await;
            anyhow::Ok(())
        };
        tokio::try_join!(syncs, edit_when_due(&mut operator, plan, model))
    };
    let work = async {
        tokio::select! {
            done = work => done.map(drop),
            failed = roll_up_for_ever(&mut roller) => failed,
            failed = keep_time(model) => failed,
        }
    };
    let (done, mut reading) = gauge::measure(stage, work).await;
    done?;
    // What the last roll-up counts was part of the load.
    let (done, last) = gauge::measure(stage, roller.roll_up()).await;
    done?;
    reading.cpu_s += last.cpu_s;
    phones.check_final_list(&mut operator).await?;
    Ok(Point::new(plan, score, reading, Some(model.miscount(&roller.counts().await?))))
}

/// One after another: a single primary would put them in some order anyway.
async fn edit_when_due(
    operator: &mut impl Rival,
    plan: &Plan,
    model: &Model,
) -> anyhow::Result<()> {
    let start = Instant::now();
    for planned in plan.edits().1 {
        play::until(start, planned.due_s).await;
        edit(operator, plan, model, &[planned.change]).await?;
    }
    Ok(())
}

async fn edit(
    operator: &mut impl Rival,
    plan: &Plan,
    model: &Model,
    changes: &[Change],
) -> anyhow::Result<()> {
    let sent = model.send_edits(0, changes);
    operator.edit(&Vec::from_iter(changes.iter().map(|&it| Edit::new(plan, it)))).await?;
    model.accept_edits(0, &sent);
    Ok(())
}

async fn roll_up_for_ever<R: Rival>(roller: &mut R) -> anyhow::Result<()> {
    loop {
        let (rolled, ()) = tokio::join!(roller.roll_up(), tokio::time::sleep(R::ROLL_UP_EVERY));
        rolled?;
    }
}

async fn keep_time(model: &Arc<Model>) -> anyhow::Result<()> {
    loop {
        let model = model.clone();
        let tick = tokio::task::spawn_blocking(move || model.tick());
        tokio::join!(tick, tokio::time::sleep(TICK)).0?;
    }
}
