//! Sets `replace-after`, and times how long the cluster takes to make up for an edge that is destroyed.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_client::{Client, api::EdgeStatus};
use driftwood_edge::cluster::{ClusterFolder, ReplaceAfter};
use driftwood_protocol::{Charter, EdgeId, LedgerId};

use super::run::Run;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// For the first edge to start and catch up.
const START_MAX: Duration = Duration::from_secs(120);

/// Does what `driftwood cluster set replace-after` does, at one edge, which tells the others.
pub fn set(folder: &ClusterFolder, after: ReplaceAfter) -> anyhow::Result<()> {
    let mut charter = folder.file().charter();
    charter.settings.set_replace_after_s(after.seconds);
    let proof = folder.endorse_charter(&charter)?.proof;
    let mut client = Client::only_at(&folder.administrator()?, 0)?.with_patience(START_MAX);
    client.endorsed(Some(proof)).amend(&charter)?;
    Ok(())
}

/// Notes the time from the end of the set silence until the ledgers of `dead` have three copies again.
/// That is left out if the silence lasts beyond `load_ends`.
pub async fn time(run: Arc<Run>, dead: Vec<usize>, load_ends: Instant) -> Option<()> {
    let (died_at, before) = (Instant::now(), charter(&run).await?);
    let due_at = died_at + Duration::from_secs(before.settings.replace_after_s()?.into());
    let dead = Vec::from_iter(dead.into_iter().map(|edge| EdgeId(edge as u16)));
    let ledgers = Vec::from_iter(dead.iter().flat_map(|&edge| before.layout.ledgers_of(edge)));
    let place = (due_at < load_ends).then(|| {
        let times = &mut run.score.totals().faults.repair_s;
        times.push(None);
        times.len() - 1
    })?;
    tokio::time::sleep_until(due_at.into()).await;
    while are_whole(&run, &ledgers, &dead).await.is_none() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    run.score.totals().faults.repair_s[place] = Some(due_at.elapsed().as_secs_f64());
    Some(())
}

async fn charter(run: &Run) -> Option<Charter> {
    for edge in 0..run.plan.edges() {
        if let Ok(charter) = run.operator.get(edge, "/v1/charter").await {
            return Some(charter);
        }
    }
    None
}

/// `Some` if no keeper of `ledgers` is `dead`, and each has all that its mates have.
async fn are_whole(run: &Run, ledgers: &[LedgerId], dead: &[EdgeId]) -> Option<()> {
    let layout = charter(run).await?.layout;
    for &ledger in ledgers {
        for keeper in layout.keepers(ledger) {
            (!dead.contains(keeper)).then_some(())?;
            let status: EdgeStatus = run.operator.get(keeper.0.into(), "/v1/status").await.ok()?;
            status.ledgers.iter().find(|it| it.ledger == ledger.0 && it.awaited.is_empty())?;
        }
    }
    Some(())
}
