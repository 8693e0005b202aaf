//! The workload's faults, played beside the load, and what each one excuses.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use driftwood_edge::api::ReadRequest;
use tokio::{
    task::spawn_blocking,
    time::{sleep, sleep_until},
};

use super::{
    cluster::{Backup, Fault, Injected},
    model::Disturbance,
    play::Start,
    run::Run,
};
use crate::workload::{FaultKind, Plan, PlannedFault};

/// After a fault, answers must be fresh again within this time.
pub const HEAL_MAX: Duration = Duration::from_secs(15);
const PROBE_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
enum Step {
    BackUp,
    Inject,
    Heal,
}

/// Tells the model of every fault. It must know beforehand: a fault can hold up an update that was
/// accepted just before it. Gives the times in which each excuses something, from the start of the load.
pub fn announce(run: &Run, start: Start) -> Vec<Range<Duration>> {
    let is_harmless = |fault: &PlannedFault| match fault.kind {
        FaultKind::ClockSkew | FaultKind::PacketDuplicate => true,
        // One that lasts for the whole load stands for distance.
        FaultKind::PacketDelay => fault.at_s == 0.0 && fault.for_s >= run.plan.duration_s(),
        _ => false,
    };
    let mut spans = Vec::new();
    for fault in run.plan.faults().iter().filter(|fault| !is_harmless(fault)) {
        // An edge that is left alone can make nothing safe, so it is hit too.
        let spares_two = fault.edges.len() + 2 <= run.plan.edges();
        let edges = if spares_two { fault.edges.clone() } else { (0..run.plan.edges()).collect() };
        let span = start.plus(fault.at_s)..start.plus(end_s(&run.plan, fault)) + HEAL_MAX;
        if fault.kind != FaultKind::PacketDelay {
            run.model.interrupt(span.clone());
        }
        spans.push(span.start - start.at..span.end - start.at);
        run.model.disturb(Disturbance { edges, span });
    }
    spans
}

/// Plays every fault, and gives the time when the last one ended.
pub async fn play(run: Arc<Run>, start: Start) -> anyhow::Result<Option<Instant>> {
    let (mut backups, mut in_force, mut healed_at) = (BTreeMap::new(), BTreeMap::new(), None);
    for (due_s, index, step) in schedule(&run.plan) {
        sleep_until(start.plus(due_s).into()).await;
        let (planned, shared) = (run.plan.faults()[index].clone(), run.clone());
        match step {
            Step::BackUp => {
                let back_up = move || shared.cluster.back_up(&planned.edges);
                backups.insert(index, spawn_blocking(back_up).await??);
            }
            Step::Inject => {
                let (backup, began) = (backups.remove(&index), start.at.elapsed());
                if planned.kind == FaultKind::Destroy {
                    let (dead, end) = (planned.edges.clone(), start.plus(run.plan.duration_s()));
                    tokio::spawn(super::repairs::time(run.clone(), dead, end));
                }
                let injected = spawn_blocking(move || inject(&shared, planned, backup)).await?;
                in_force.extend(injected.map(|injected| (index, (injected, began))));
            }
            Step::Heal => {
                let Some((injected, began)) = in_force.remove(&index) else { continue };
                let started = spawn_blocking(move || shared.cluster.heal(injected)).await??;
                healed_at = Some(Instant::now());
                run.score.totals().faults.spans.push(began..start.at.elapsed());
                for edge in started {
                    tokio::spawn(time_first_answer(run.clone(), edge, planned.kind));
                }
            }
        }
    }
    Ok(healed_at)
}

/// Each step's time and fault, in order. One that is due before the load is taken at its start.
fn schedule(plan: &Plan) -> Vec<(f64, usize, Step)> {
    let mut steps = Vec::new();
    for (index, fault) in plan.faults().iter().enumerate() {
        if fault.kind == FaultKind::OldDisk {
            steps.push((fault.at_s - fault.amount, index, Step::BackUp));
        }
        steps.extend([(fault.at_s, index, Step::Inject), (end_s(plan, fault), index, Step::Heal)]);
    }
    steps.sort_by(|a, b| a.0.total_cmp(&b.0));
    steps
}

/// A destroyed edge never comes back, so the others must do without it from the start.
fn end_s(plan: &Plan, fault: &PlannedFault) -> f64 {
    let for_s = if fault.kind == FaultKind::Destroy { 0.0 } else { fault.for_s };
    plan.duration_s().min(fault.at_s + for_s)
}

/// `None`, and a finding, if the fault cannot be injected.
fn inject(run: &Run, planned: PlannedFault, backup: Option<Backup>) -> Option<Injected> {
    let PlannedFault { kind, at_s, edges, amount, .. } = planned;
    let fault = format!("{kind:?} at {at_s} s, on {} edges from {}", edges.len(), edges[0]);
    let injected = run.cluster.inject(&Fault { kind, edges, amount, backup });
    let injected = injected.map_err(|error| run.score.skipped(&fault, error)).ok()?;
    eprintln!("fault: {fault}");
    if kind.loses_the_disk() {
        run.model.lose_disks(injected.edges());
    }
    *run.score.totals().faults.injected.entry(kind).or_default() += 1;
    Some(injected)
}

/// From an edge's start until it answers a read, which it does only once it has caught up.
async fn time_first_answer(run: Arc<Run>, edge: usize, after: FaultKind) {
    let began = Instant::now();
    let request = ReadRequest { relation: "ads".into(), limit: Some(1), ..ReadRequest::default() };
    while run.operator.read(edge, &request).await.is_err() {
        sleep(PROBE_EVERY).await;
    }
    let mut totals = run.score.totals();
    let longest_s = totals.faults.first_answer_s.entry(after).or_default();
    *longest_s = longest_s.max(began.elapsed().as_secs_f64());
}
