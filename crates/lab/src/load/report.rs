//! The report: a summary for people, and the same figures as JSON.

use std::{
    collections::BTreeMap,
    fmt,
    time::{Duration, Instant},
};

use serde::Serialize;

use super::{
    bounds::Bounds,
    census::Phase,
    cluster::Usage,
    currency::CurrencyReport,
    findings::FindingsReport,
    play::Start,
    run::Run,
    score::{CohortScore, Totals, Waits, by_cause, by_kind},
    settle::Settled,
    timeline::{self, Period},
    timing::{Stalls, TimingReport},
    watch::Watch,
};
use crate::workload::FaultKind;

/// The key space in which an edge keeps each writer's folded mark.
pub const MARKS_SPACE: u8 = 6;

/// The figures of one run. `None` is one that was not measured.
#[derive(Serialize)]
pub struct Report {
    pub passed: bool,
    seed: u64,
    edges: usize,
    edge_cores: usize,
    stretch: f64,
    disks_in_memory: bool,
    witnesses_on_disk: bool,
    phones: u32,
    real_phones: u64,
    /// How many different frontiers the light phones returned from.
    frontiers: usize,
    syncs_due: u64,
    syncs_finished: u64,
    #[serde(flatten)]
    timing: TimingReport,
    retries: BTreeMap<String, u64>,
    /// The same, in more detail.
    retry_causes: BTreeMap<String, u64>,
    refusals: u64,
    uploads_after_receipt: u64,
    #[serde(flatten)]
    currency: CurrencyReport,
    lost: Option<u64>,
    doubled: Option<u64>,
    /// If the edges never agreed.
    bounds: Option<Bounds>,
    faults_injected: BTreeMap<FaultKind, u64>,
    faults_skipped: u64,
    /// From an edge's start until its first answer, at worst, by the fault that had stopped it.
    first_answer_s: BTreeMap<FaultKind, f64>,
    /// For each `destroy`: from the end of `replace-after` until its ledgers had three copies again.
    repair_s: Vec<Option<f64>>,
    edge_cpu_s: f64,
    syncs_per_cpu_s: Option<f64>,
    cache_cpu_s: Option<f64>,
    /// The bytes that the cache served without asking an edge, over all bytes down.
    cache_share: Option<f64>,
    caps_reached: usize,
    caps_edited: usize,
    cap_lag_p50_ms: Option<f64>,
    cap_lag_p99_ms: Option<f64>,
    /// Of those that began while no edge was stopped or cut off, or recovering from that.
    cap_lag_calm_p99_ms: Option<f64>,
    impressions_past_cap: u64,
    removals_timed: usize,
    removal_lag_p50_ms: Option<f64>,
    removal_lag_p99_ms: Option<f64>,
    removal_lag_calm_p99_ms: Option<f64>,
    agree_s: Option<f64>,
    /// From the last fault's end, even if syncs went on after it.
    agree_after_faults_s: Option<f64>,
    /// From the last fault's end until waits were back to normal, for good.
    waits_recovered_s: Option<f64>,
    #[serde(flatten)]
    stalls: Stalls,
    edge_rss_max_mb: Option<f64>,
    /// During the load: resident, plus the kernel's memory for its sockets.
    edge_memory_max_mb: Option<f64>,
    edge_disk_max_mb: f64,
    edge_packs_max_mb: Option<f64>,
    gossip_bytes_per_edge_s: f64,
    gossip_bytes_max_edge_s: f64,
    idle_gossip_bytes_per_edge_s: Option<f64>,
    roll_calls: u64,
    ledger_bytes_per_phone: Option<f64>,
    edits_accepted: u64,
    edits_refused: u64,
    edits_unanswered: u64,
    edit_wait_p99_ms: Option<f64>,
    cohorts: BTreeMap<String, CohortReport>,
    phases: BTreeMap<&'static str, Phase>,
    timeline: Vec<Period>,
    tool: ToolReport,
    #[serde(flatten)]
    findings: FindingsReport,
}

#[derive(Serialize)]
struct ToolReport {
    /// All its CPU time during the load, real phones and watching included.
    cpu_ms_per_sync: Option<f64>,
    cores: usize,
    /// How full those were during the load.
    busy_share: Option<f64>,
    rss_max_mb: f64,
    held_back_p99_ms: Option<f64>,
    was_the_limit: bool,
}

#[derive(Serialize)]
pub struct CohortReport {
    syncs_due: u64,
    syncs_finished: u64,
    wait_p50_ms: Option<f64>,
    wait_p99_ms: Option<f64>,
    wait_max_ms: Option<f64>,
    wait_over_link_p50: Option<f64>,
    wait_over_link_p99: Option<f64>,
    bytes_down_mean: Option<f64>,
    bytes_up_mean: Option<f64>,
    #[serde(flatten)]
    timing: TimingReport,
}

impl Report {
    pub fn new(
        run: &Run,
        start: Start,
        healed_at: Option<Instant>,
        settled: &Settled,
        watch: &Watch,
        phases: Vec<(&'static str, Phase)>,
        cache_cpu_s: Option<f64>,
    ) -> Self {
        let caps = run.model.cap_lags(start.at, &run.cluster.running());
        let removals = run.model.removal_lags(start.at, &run.cluster.running());
        let gossip = watch.gossip.busiest(start.stretch * run.plan.duration_s());
        let phases = BTreeMap::from_iter(phases);
        let ledger_bytes_per_phone = ledger_bytes_per_phone(run);
        let totals = &mut *run.score.totals();
        let currency = totals.currency.judge(&run.cluster.running(), &mut totals.findings);
        let (syncs_due, syncs_finished) = (totals.syncs_due(), totals.syncs_finished());
        let edge_cpu_s = settled.cpu_s - start.cpu_s;
        let rss_bytes = run.cluster.usage().map(|edge| edge.rss_peak_bytes).max();
        let cohorts = run.plan.cohorts().zip(&totals.cohorts);
        let timings = CohortScore::all_timings(&totals.cohorts);
        Self {
            passed: !totals.findings.fail_the_run()
                && settled.miscount == Some(Default::default())
                && syncs_finished == syncs_due,
            seed: run.plan.seed(),
            edges: run.plan.edges(),
            edge_cores: run.cores.for_edges(),
            stretch: start.stretch,
            disks_in_memory: run.scratch.is_in_memory(),
            witnesses_on_disk: run.scratch.has_lasting_witnesses,
            phones: run.plan.phone_count(),
            real_phones: totals.real_phones,
            frontiers: totals.frontiers,
            syncs_due,
            syncs_finished,
            timing: TimingReport::new(&timings, syncs_due),
            retries: by_kind(&totals.retries),
            retry_causes: totals.retries.clone(),
            refusals: totals.refusals,
            uploads_after_receipt: totals.uploads_after_receipt,
            currency,
            lost: settled.miscount.map(|miscount| miscount.lost),
            doubled: settled
                .miscount
                .map(|miscount| miscount.doubled)
                .or(settled.bounds.map(|it| it.above_sent)),
            bounds: settled.bounds,
            faults_injected: totals.faults.injected.clone(),
            faults_skipped: totals.faults.skipped,
            first_answer_s: totals.faults.first_answer_s.clone(),
            repair_s: totals.faults.repair_s.clone(),
            edge_cpu_s,
            syncs_per_cpu_s: ratio(syncs_finished, edge_cpu_s),
            cache_cpu_s,
            cache_share: cache_cpu_s.and(totals.cache_share()),
            caps_reached: caps.lags.len(),
            caps_edited: caps.edited,
            cap_lag_p50_ms: quantile_ms(&caps.lags, 0.5),
            cap_lag_p99_ms: quantile_ms(&caps.lags, 0.99),
            cap_lag_calm_p99_ms: quantile_ms(&caps.calm_lags, 0.99),
            removals_timed: removals.lags.len(),
            removal_lag_p50_ms: quantile_ms(&removals.lags, 0.5),
            removal_lag_p99_ms: quantile_ms(&removals.lags, 0.99),
            removal_lag_calm_p99_ms: quantile_ms(&removals.calm_lags, 0.99),
            impressions_past_cap: caps.impressions_past,
            agree_s: settled.agree_after.map(|after| after.as_secs_f64()),
            agree_after_faults_s: settled
                .agreed_at
                .zip(healed_at)
                .map(|(end, start)| (end - start).as_secs_f64()),
            waits_recovered_s: healed_at
                .and_then(|at| totals.slow_syncs.recovery_after(at - start.at))
                .map(|time| time.as_secs_f64()),
            stalls: Stalls::new(&totals.due, &timings, &totals.faults.spans),
            edge_rss_max_mb: rss_bytes.map(|bytes| bytes as f64 / 1e6),
            edge_memory_max_mb: totals.sizes.map(|sizes| sizes.edge_memory_mb),
            edge_packs_max_mb: totals.sizes.map(|sizes| sizes.edge_packs_mb),
            edge_disk_max_mb: run.cluster.measure_disks() as f64 / 1e6,
            gossip_bytes_per_edge_s: gossip.mean,
            gossip_bytes_max_edge_s: gossip.max,
            idle_gossip_bytes_per_edge_s: phases.get("idle").map(|it| it.gossip_bytes_per_s.mean),
            roll_calls: watch.gossip.roll_calls(),
            ledger_bytes_per_phone,
            edits_accepted: totals.edits.waits.count(),
            edits_refused: totals.edits.refused,
            edits_unanswered: totals.edits.unanswered,
            edit_wait_p99_ms: totals.edits.waits.quantile_ms(0.99),
            cohorts: cohorts.map(|((name, _), score)| (name, CohortReport::new(score))).collect(),
            tool: ToolReport::new(totals, phases.get("load"), run.cores.for_tool()),
            phases,
            timeline: totals.timeline.clone(),
            findings: totals.findings.report(),
        }
    }
}

impl ToolReport {
    fn new(totals: &Totals, load: Option<&Phase>, cores: usize) -> Self {
        let cpu_ms = load.map(|load| (1000.0 * load.tool_cpu_s) as u64);
        Self {
            cpu_ms_per_sync: cpu_ms.and_then(|ms| ratio(ms, totals.syncs_finished() as f64)),
            cores,
            busy_share: load.map(|load| load.tool_cpu_s / load.seconds / cores as f64),
            rss_max_mb: Usage::of(std::process::id()).rss_peak_bytes as f64 / 1e6,
            held_back_p99_ms: totals.held_back.quantile_ms(0.99),
            was_the_limit: totals.tool_is_the_limit(),
        }
    }
}

impl CohortReport {
    pub fn new(score: &CohortScore) -> Self {
        Self {
            syncs_due: score.due,
            syncs_finished: score.waits.count(),
            wait_p50_ms: score.waits.quantile_ms(0.5),
            wait_p99_ms: score.waits.quantile_ms(0.99),
            wait_max_ms: score.waits.quantile_ms(1.0),
            wait_over_link_p50: score.over_link.quantile_ms(0.5).map(|ms| ms / 1000.0),
            wait_over_link_p99: score.over_link.quantile_ms(0.99).map(|ms| ms / 1000.0),
            bytes_down_mean: ratio(score.down_bytes, score.waits.count() as f64),
            bytes_up_mean: ratio(score.up_bytes, score.waits.count() as f64),
            timing: TimingReport::new(&score.timings, score.due),
        }
    }
}

/// The pages that folded marks take on every edge's disk, over the marks.
fn ledger_bytes_per_phone(run: &Run) -> Option<f64> {
    let (mut bytes, mut marks) = (0, 0);
    for edge in run.cluster.running() {
        let usage = driftwood_store::usage(&run.cluster.data_path(edge), MARKS_SPACE).ok()?;
        (bytes, marks) = (bytes + usage.bytes, marks + usage.keys);
    }
    // A restored phone has a second mark, and is still one phone.
    let wrote = run.plan.phones().filter(|phone| phone.all_syncs().any(|s| s.impressions > 0));
    let keepers = run.plan.edges().min(driftwood_protocol::Layout::KEEPERS.into());
    ratio(bytes, marks.min((wrote.count() * keepers) as u64) as f64)
}

pub fn quantile_ms(durations: &[Duration], quantile: f64) -> Option<f64> {
    let mut waits = Waits::default();
    durations.iter().for_each(|&duration| waits.record(duration));
    waits.quantile_ms(quantile)
}

pub fn ratio(total: u64, over: f64) -> Option<f64> {
    (over > 0.0).then(|| total as f64 / over)
}

/// A figure to so many decimals, or a dash.
pub fn shown(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.decimals$}"))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, edges, edge_cores, phones, real_phones, .. } = self;
        writeln!(
            f,
            "\nSeed {seed}, {edges} edges on {edge_cores} cores, {phones} phones ({real_phones} real)"
        )?;
        writeln!(f, "The light phones return from {} different frontiers", self.frontiers)?;
        if self.stretch != 1.0 {
            writeln!(
                f,
                "Time was stretched {} times, so every rate is that much lower",
                self.stretch
            )?;
        }
        writeln!(f, "Phones followed the library's choice of edge, and its timeouts")?;
        if !self.witnesses_on_disk {
            writeln!(
                f,
                "The witnesses were in memory, which saves an fsync: see --witness-on-disk"
            )?;
        }
        if self.disks_in_memory {
            writeln!(f, "The disks were in memory, where fsync is free")?;
        }
        writeln!(f)?;
        CohortReport::tables(f, &self.cohorts, &self.timing)?;
        timeline::table(f, &self.timeline)?;
        row(f, "mean/max", Phase::HEAD.map(String::from))?;
        for name in ["history", "load", "idle"] {
            self.phases.get(name).map_or(Ok(()), |phase| row(f, name, phase.cells()))?;
        }
        writeln!(f)?;
        for (name, figures) in self.lines() {
            writeln!(f, "{name:<20}{figures}")?;
        }
        self.bounds.iter().try_for_each(|bounds| writeln!(f, "{:<20}{bounds}", "bounds"))?;
        write!(f, "{}\n{}", self.findings, self.verdict())
    }
}

impl fmt::Display for ToolReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (cpu_ms, held_ms) = (shown(self.cpu_ms_per_sync, 2), shown(self.held_back_p99_ms, 0));
        let percent = shown(self.busy_share.map(|share| 100.0 * share), 0);
        write!(f, "{cpu_ms} ms of CPU a sync, {percent}% of {} cores, ", self.cores)?;
        write!(f, "{:.0} MB, p99 {held_ms} ms late", self.rss_max_mb)?;
        if self.was_the_limit {
            write!(f, ". IT WAS THE LIMIT: use --tool-cores or --stretch")?;
        }
        Ok(())
    }
}

pub fn row<const N: usize>(
    f: &mut fmt::Formatter<'_>,
    name: &str,
    cells: [String; N],
) -> fmt::Result {
    writeln!(f, "{name:<16}{}", cells.map(|cell| format!("{cell:>14}")).concat())
}

impl CohortReport {
    /// Prints each cohort's figures, and the times of `all` together.
    pub fn tables(
        f: &mut fmt::Formatter<'_>,
        cohorts: &BTreeMap<String, Self>,
        all: &TimingReport,
    ) -> fmt::Result {
        let head = [
            "due",
            "finished",
            "p50 ms",
            "p99 ms",
            "max ms",
            "p50 / link",
            "p99 / link",
            "bytes down",
            "bytes up",
        ];
        row(f, "cohort", head.map(String::from))?;
        cohorts.iter().try_for_each(|(name, cohort)| row(f, name, cohort.cells()))?;
        writeln!(f)?;
        let mut timings = Vec::from_iter(cohorts.iter().map(|(name, it)| (&**name, &it.timing)));
        timings.extend((cohorts.len() > 1).then_some(("all", all)));
        TimingReport::tables(f, &timings)
    }

    fn cells(&self) -> [String; 9] {
        [
            self.syncs_due.to_string(),
            self.syncs_finished.to_string(),
            shown(self.wait_p50_ms, 1),
            shown(self.wait_p99_ms, 1),
            shown(self.wait_max_ms, 1),
            shown(self.wait_over_link_p50, 2),
            shown(self.wait_over_link_p99, 2),
            shown(self.bytes_down_mean, 0),
            shown(self.bytes_up_mean, 0),
        ]
    }
}

impl Report {
    fn lines(&self) -> [(&'static str, String); 21] {
        let Self { edge_cpu_s, caps_reached, impressions_past_cap, .. } = self;
        let Self { edits_accepted, edits_refused, edits_unanswered, .. } = self;
        let count = |count: Option<u64>| shown(count.map(|count| count as f64), 0);
        let lags = |figures: [Option<f64>; 3], count: &usize| {
            let [p50, p99, calm] = figures.map(|figure| shown(figure, 0));
            format!("p50 {p50} ms, p99 {p99} ms ({calm} away from faults), over {count}")
        };
        let caps = [self.cap_lag_p50_ms, self.cap_lag_p99_ms, self.cap_lag_calm_p99_ms];
        let removals =
            [self.removal_lag_p50_ms, self.removal_lag_p99_ms, self.removal_lag_calm_p99_ms];
        let (resident, with_sockets) =
            (shown(self.edge_rss_max_mb, 0), shown(self.edge_memory_max_mb, 0));
        let packs = shown(self.edge_packs_max_mb, 0);
        let (gossip, most) = (self.gossip_bytes_per_edge_s, self.gossip_bytes_max_edge_s);
        [
            ("syncs per CPU-s", format!("{} ({edge_cpu_s:.1} s)", shown(self.syncs_per_cpu_s, 0))),
            ("cache", self.cache()),
            ("retries", by_cause(&self.retry_causes)),
            ("refusals", format!("{} syncs", self.refusals)),
            (
                "uploaded again",
                format!("{} batches, after their receipt", self.uploads_after_receipt),
            ),
            ("cap lag", lags(caps, caps_reached)),
            ("removal lag", lags(removals, &self.removals_timed)),
            ("past the cap", format!("{impressions_past_cap} impressions")),
            ("time to agree", format!("{} s", shown(self.agree_s, 2))),
            (
                "edge memory",
                format!("{resident} MB at most; in the load, {with_sockets} with sockets"),
            ),
            ("edge disk", format!("{:.0} MB at most, and {packs} of packs", self.edge_disk_max_mb)),
            ("gossip", format!("{gossip:.0} bytes/s to an edge, {most:.0} at most")),
            ("roll calls", self.roll_calls.to_string()),
            ("ledger", format!("{} bytes a phone", shown(self.ledger_bytes_per_phone, 1))),
            (
                "edits",
                format!(
                    "{edits_accepted} ok, {edits_refused} refused, {edits_unanswered} unanswered"
                ),
            ),
            ("faults", self.faults()),
            ("after a healing", self.stalls.to_string()),
            ("the tool", self.tool.to_string()),
            ("current", self.currency.to_string()),
            ("answers", self.findings.answers()),
            ("impressions", format!("{} lost, {} doubled", count(self.lost), count(self.doubled))),
        ]
    }

    fn cache(&self) -> String {
        let Some(cpu_s) = self.cache_cpu_s else { return "none".into() };
        let percent = shown(self.cache_share.map(|share| 100.0 * share), 1);
        let with_cache = shown(ratio(self.syncs_finished, self.edge_cpu_s + cpu_s), 0);
        format!("{percent}% of bytes down; with its {cpu_s:.1} s, {with_cache} syncs per CPU-s")
    }

    fn faults(&self) -> String {
        let injected: u64 = self.faults_injected.values().sum();
        let mut lines = vec![format!("{injected} injected, {} skipped", self.faults_skipped)];
        if self.faults_injected.contains_key(&FaultKind::PacketDuplicate) {
            lines.push("duplicate packets have no effect: TCP drops them".into());
        }
        let first_answer = |(kind, s)| format!("after {kind:?}, an edge answered within {s:.1} s");
        lines.extend(self.first_answer_s.iter().map(first_answer));
        lines.extend(self.repair_s.iter().map(|took_s| match took_s {
            Some(s) => format!("three copies again {s:.1} s after the set silence"),
            None => "a destroyed edge was not replaced".into(),
        }));
        lines.extend(self.agree_after_faults_s.map(|s| format!("agreed {s:.1} s after the last")));
        lines.extend(
            self.waits_recovered_s.map(|s| format!("waits were back {s:.1} s after the last")),
        );
        lines.join(&format!("\n{:20}", ""))
    }

    fn verdict(&self) -> String {
        let stuck = self.syncs_due - self.syncs_finished;
        match (self.passed, stuck) {
            (true, _) => "PASSED".into(),
            (false, 0) => "FAILED".into(),
            (false, _) => format!("FAILED, and {stuck} syncs did not finish"),
        }
    }
}
