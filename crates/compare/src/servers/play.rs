//! The load, for the systems that Driftwood is compared with. Open loop: a sync starts when it is
//! due, however slow the system is, and its wait counts from then.

use std::{
    sync::{Arc, Once},
    time::{Duration, Instant},
};

use driftwood_lab::{
    load::{link::Meter, score::Score},
    workload::{Plan, PlannedPhone, PlannedSync},
};
use tokio::{task::JoinSet, time::sleep_until};

use super::point::hopeless;

/// How long the last few syncs may stay open after the window.
const STRAGGLE_MAX_S: f64 = 30.0;

/// The phones of one system.
pub trait Fleet: Send + Sync + 'static {
    /// What a phone keeps between syncs.
    type Phone: Send;

    fn plan(&self) -> &Plan;

    fn score(&self) -> &Score;

    /// A phone as it is when the load starts.
    fn phone(&self, planned: &PlannedPhone) -> Self::Phone;

    /// Makes one sync, and says when it finished. Checking its answer is no part of the wait.
    fn sync(
        &self,
        phone: &mut Self::Phone,
        sync: &PlannedSync,
        meter: &Arc<Meter>,
    ) -> impl Future<Output = anyhow::Result<Instant>> + Send;
}

/// The phones that will sync, in the order of their first syncs. Counts those syncs as due.
pub fn line_up(fleet: &impl Fleet) -> Vec<PlannedPhone> {
    let mut phones: Vec<_> = fleet.plan().phones().filter(|it| !it.syncs.is_empty()).collect();
    phones.sort_by(|a, b| a.syncs[0].due_s.total_cmp(&b.syncs[0].due_s));
    for phone in &phones {
        fleet.score().totals().cohorts[phone.cohort].due += phone.syncs.len() as u64;
    }
    phones
}

/// Plays every sync, from now. Returns when all have ended, or the rest are given up.
pub async fn load(fleet: &Arc<impl Fleet>, phones: Vec<PlannedPhone>) {
    let (start, first_failure) = (Instant::now(), Arc::new(Once::new()));
    let mut lives = JoinSet::new();
    let start_all = async {
        for phone in phones {
            until(start, phone.syncs[0].due_s).await;
            let (fleet, first_failure) = (fleet.clone(), first_failure.clone());
            lives.spawn(async move {
                if let Err(error) = live(&*fleet, start, &phone).await {
                    first_failure.call_once(|| eprintln!("a sync will never finish: {error:#}"));
                }
            });
        }
        while lives.join_next().await.is_some() {}
    };
    tokio::select! {
        () = start_all => {}
        () = hopeless(fleet.plan(), fleet.score()) => {}
        () = until(start, fleet.plan().duration_s() + STRAGGLE_MAX_S) => {}
    }
    lives.shutdown().await;
}

/// Waits until this many seconds after `start`.
pub async fn until(start: Instant, due_s: f64) {
    let due_at = start + Duration::from_secs_f64(due_s);
    if Instant::now() < due_at {
        sleep_until(due_at.into()).await;
    }
}

/// One phone's syncs, each queued behind the one before.
async fn live(fleet: &impl Fleet, start: Instant, planned: &PlannedPhone) -> anyhow::Result<()> {
    let mut phone = fleet.phone(planned);
    for sync in &planned.syncs {
        until(start, sync.due_s).await;
        let meter = Arc::default();
        let finished_at = Box::pin(fleet.sync(&mut phone, sync, &meter)).await?;
        let wait = (finished_at - start).saturating_sub(Duration::from_secs_f64(sync.due_s));
        fleet.score().totals().cohorts[planned.cohort].finish(wait, &meter);
    }
    Ok(())
}
