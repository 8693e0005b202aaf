//! Driftwood at one rate: a run of `load`, with all its checks, under the comparison's gauge.

use std::sync::Arc;

use driftwood_lab::{
    load::{cluster::Setup, history, play, run::Run, settle::settle, watch::Watch},
    workload::Plan,
};

use super::{
    gauge::{self, Reading},
    point::{Point, hopeless},
    stage::Stage,
};

/// Plays a plan that was shortened and scaled from `whole`.
pub fn play(
    stage: &Stage,
    plan: Plan,
    whole: &Plan,
    witness_on_disk: bool,
) -> anyhow::Result<Point> {
    // A real phone's wait includes its own merge. A hundred in a short run would be the slowest 1%.
    let share = (f64::from(plan.phone_count()) / f64::from(whole.phone_count())).min(1.0);
    let real_phones = (history::REAL_PHONES as f64 * share).ceil() as usize;
    let mut scratch = stage.scratch()?;
    scratch.has_lasting_witnesses = witness_on_disk;
    let scratch = Arc::new(scratch);
    let setup = Setup::for_plan(&plan);
    stage.run(async {
        let run = Arc::new(Run::start(plan, scratch.clone(), stage.cores.clone(), None, setup)?);
        tokio::select! {
            point = phases(stage, &run, real_phones) => point,
            error = run.keep_time() => Err(error),
        }
    })
}

async fn phases(stage: &Stage, run: &Arc<Run>, real_phones: usize) -> anyhow::Result<Point> {
    let phones = history::play(run, real_phones, history::STEPS_MAX).await?;
    let watch = Watch::start(run).await?;
    let load = async {
        tokio::select! {
            played = play::load(run, phones) => Some(played),
            () = hopeless(&run.plan, &run.score) => None,
        }
    };
    let (played, reading) = gauge::measure(stage, load).await;
    let Some(played) = played.transpose()? else {
        return Ok(Point::new(&run.plan, &run.score, reading, None));
    };
    let settled = settle(run, played.phones, played.last_write_at, &watch).await?;
    // Copying, folding and gossip go on after the last reply, and count until the edges agree.
    let reading = Reading { cpu_s: settled.cpu_s - played.start.cpu_s, ..reading };
    Ok(Point::new(&run.plan, &run.score, reading, settled.miscount))
}
