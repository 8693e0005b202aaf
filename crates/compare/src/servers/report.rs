//! The report: every point tried, and each system at its top rate.

use std::{collections::BTreeMap, fmt};

use driftwood_lab::{load::report::shown, workload::Plan};
use serde::Serialize;

use super::{
    System,
    point::{Point, Verdict},
    search::bounds,
    stage::Stage,
};

/// The figures of one comparison.
#[derive(Serialize)]
pub struct Report {
    /// Whether every answer was right, at every rate.
    pub passed: bool,
    seed: u64,
    cores: Vec<usize>,
    /// One that was not measured has no points, and `null` for each figure.
    #[serde(flatten)]
    curves: BTreeMap<System, Curve>,
}

/// One system at every rate tried. The figures are those of the highest rate that it met.
#[derive(Default, Serialize)]
pub struct Curve {
    pub syncs_per_cpu_s: Option<f64>,
    pub top_rate: Option<f64>,
    wait_p99_ms: Option<f64>,
    /// Why the next rate failed. Unless it is the server, the top rate is only a lower bound.
    limit: Option<Verdict>,
    /// In order of rate.
    pub points: Vec<Point>,
}

impl Report {
    pub fn new(plan: &Plan, stage: &Stage) -> Self {
        let systems = <System as strum::VariantArray>::VARIANTS.iter();
        let curves = systems.map(|&system| (system, Curve::default())).collect();
        Self {
            passed: true,
            seed: plan.seed(),
            cores: Vec::from_iter(stage.server_cores()),
            curves,
        }
    }

    pub fn add(&mut self, system: System, curve: Curve) {
        self.passed &= curve.points.iter().all(|point| point.verdict != Verdict::Wrong);
        self.curves.insert(system, curve);
    }

    pub fn curve(&self, system: System) -> &Curve {
        &self.curves[&system]
    }

    pub fn measured(&self) -> impl Iterator<Item = (System, &Curve)> {
        let curves = self.curves.iter().map(|(&system, curve)| (system, curve));
        curves.filter(|(_, curve)| !curve.points.is_empty())
    }
}

impl Curve {
    pub fn new(mut points: Vec<Point>) -> Self {
        points.sort_by(|a, b| a.offered_rate.total_cmp(&b.offered_rate));
        let (top, failed) = bounds(&points);
        Self {
            syncs_per_cpu_s: top.and_then(|top| top.syncs_per_cpu_s),
            top_rate: top.map(|top| top.offered_rate),
            wait_p99_ms: top.and_then(|top| top.wait_p99_ms),
            limit: failed.map(|failed| failed.verdict),
            points,
        }
    }

    /// At the top rate, or else at the lowest, where the fewest syncs were tried twice.
    pub fn typical_point(&self) -> Option<&Point> {
        bounds(&self.points).0.or(self.points.first())
    }
}

const POINT_HEAD: [&str; 11] = [
    "offered/s",
    "finished/s",
    "p50 ms",
    "p99 ms",
    "CPU s",
    "per CPU-s",
    "bytes down",
    "bytes up",
    "busiest %",
    "others %",
    "tool %",
];

fn point_cells(point: &Point) -> [String; 11] {
    let percent = |share: f64| shown(Some(100.0 * share), 0);
    [
        shown(Some(point.offered_rate), 0),
        shown(Some(point.finished_rate), 0),
        shown(point.wait_p50_ms, 1),
        shown(point.wait_p99_ms, 1),
        shown(Some(point.reading.cpu_s), 1),
        shown(point.syncs_per_cpu_s, 0),
        shown(point.bytes_down_mean, 0),
        shown(point.bytes_up_mean, 0),
        percent(point.reading.busiest_core_share),
        percent(point.reading.others_share),
        percent(point.reading.tool_share),
    ]
}

fn row<const N: usize>(name: impl ToString, cells: [impl fmt::Display; N], remark: &str) -> String {
    let cells = cells.map(|cell| format!("{cell:>11}")).concat();
    format!("{:<10}{cells}  {remark}", name.to_string()).trim_end().to_owned()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nSeed {}, on cores {:?}\n", self.seed, self.cores)?;
        writeln!(f, "{}", row("", POINT_HEAD, ""))?;
        for (system, curve) in self.measured() {
            for point in &curve.points {
                writeln!(f, "{}", row(system, point_cells(point), &point.verdict.to_string()))?;
                point.findings.iter().try_for_each(|finding| writeln!(f, "    {finding}"))?;
            }
        }

        let head = ["per CPU-s", "top rate", "p99 ms", "ratio"];
        writeln!(f, "\n{}", row("", head, "above the top rate"))?;
        let ours = self.curve(System::Driftwood).syncs_per_cpu_s;
        for (system, curve) in self.measured() {
            let ratio = ours.zip(curve.syncs_per_cpu_s).map(|(ours, theirs)| ours / theirs);
            let (per_cpu_s, top_rate) = (shown(curve.syncs_per_cpu_s, 0), shown(curve.top_rate, 0));
            let cells = [per_cpu_s, top_rate, shown(curve.wait_p99_ms, 1), shown(ratio, 2)];
            let limit = curve.limit.map_or("not tried".into(), |limit| limit.to_string());
            writeln!(f, "{}", row(system, cells, &limit))?;
        }
        writeln!(f, "\nThe ratio is Driftwood's syncs per CPU-second over that system's.")?;
        for (system, _) in self.measured() {
            omissions(system).iter().try_for_each(|line| writeln!(f, "{line}"))?;
        }
        write!(f, "\n{}", if self.passed { "PASSED" } else { "FAILED" })
    }
}

/// What a system is spared that Driftwood does.
fn omissions(system: System) -> Option<String> {
    match system {
        System::Driftwood => None,
        System::Floor => {
            Some("The floor keeps one copy, counts nothing and checks no token.".into())
        }
        System::Redis | System::Postgres => Some(format!(
            "{system} has one primary, no failover and one password for all phones, \
             which cannot enforce caps offline."
        )),
    }
}
