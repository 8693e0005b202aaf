//! The figures, as a table and as JSON.

use std::fmt;

use serde::Serialize;

use super::{
    metadata::Metadata,
    pipeline::Figures,
    product::{PAGE_ROWS, Product},
};

const MEMORY_TARGET_MB: f64 = 40.0;
/// How we read "about the same" at ten times the catalog, which no longer fits the CPU's caches.
const GROWTH_TARGET: f64 = 2.0;

/// All that was measured. Driftwood's own figures are at the top level of the JSON.
#[derive(Serialize)]
pub struct Report {
    pub seed: u64,
    pub campaigns: u32,
    #[serde(flatten)]
    pub driftwood: Figures,
    pub publishing: Figures,
    pub differential: Figures,
    pub differential_literal: Figures,
    pub ten_times: Figures,
    pub differential_ten_times: Figures,
    /// Ten times the catalog, with impressions on as many campaigns as before.
    pub ten_times_alike: Figures,
    pub differential_ten_times_alike: Figures,
    pub product: Product,
    pub metadata: Metadata,
}

type Figure = fn(&Figures) -> Option<f64>;
type Time = fn(&Figures) -> f64;

const LINES: [(&str, Figure); 13] = [
    ("first build, ms", |f| Some(f.build_ms)),
    ("toggle a contract, us", |f| Some(f.toggle_us)),
    ("  slowest 1%", |f| Some(f.toggle_p99_us)),
    ("  the largest contract", |f| Some(f.largest_toggle_us)),
    ("batch of counters, us", |f| Some(f.batch_us)),
    ("  slowest 1%", |f| Some(f.batch_p99_us)),
    ("  new counters, in all", |f| Some(f.new_counters as f64)),
    ("  caps reached, in all", |f| Some(f.caps_reached as f64)),
    ("change a cap, us", |f| Some(f.cap_edit_us)),
    ("memory at the end, MB", |f| f.rss_mb),
    ("  at its peak", |f| f.peak_rss_mb),
    ("  before the engine", |f| f.empty_rss_mb),
    ("  without code", |f| f.data_mb),
];

const LEGEND: &str = "\
publishing: also makes the deltas that a replica of the view alone would merge.
differential: caps and impressions meet as weights in one threshold. literal: joined as in the SQL.
x10: ten times the catalog, with impressions all over it. alike: on as many campaigns as at x1.
Times are medians. Memory is the resident size of the engine's whole process, the lab's code too.
";

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} campaigns, seed {}. Every answer was right.\n", self.campaigns, self.seed)?;
        self.engines(f)?;
        let Self { product, metadata, .. } = self;
        writeln!(
            f,
            "Product of {} rows: built in {:.0} ms, counted in {:.1} us, probed in {:.1} us, \
             {PAGE_ROWS} rows paged in {:.0} us.",
            product.rows, product.build_ms, product.count_us, product.probe_us, product.page_us
        )?;
        writeln!(
            f,
            "After {} edits by {} writers: {} rows, {} bytes of data, {} of metadata.\n",
            metadata.edits,
            metadata.writers,
            metadata.rows,
            metadata.data_bytes,
            metadata.metadata_bytes
        )?;
        self.targets(f)
    }
}

impl Report {
    fn engines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = [
            ("driftwood", &self.driftwood),
            ("publishing", &self.publishing),
            ("differential", &self.differential),
            ("literal", &self.differential_literal),
            ("driftwood x10", &self.ten_times),
            ("differ. x10", &self.differential_ten_times),
            ("drift. alike", &self.ten_times_alike),
            ("differ. alike", &self.differential_ten_times_alike),
        ];
        writeln!(f, "{:24}{}", "", columns.map(|(name, _)| format!("{name:>14}")).concat())?;
        for (label, figure) in LINES {
            let cells = columns.map(|(_, figures)| format!("{:>14}", shown(figure(figures), 1)));
            writeln!(f, "{label:24}{}", cells.concat())?;
        }
        writeln!(f, "\n{LEGEND}")
    }

    fn targets(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { driftwood: ours, differential: theirs, metadata, .. } = self;
        let metadata_share = metadata.metadata_bytes as f64 / metadata.data_bytes as f64;
        let targets = [
            ("first build / differential's", Some(ours.build_ms / theirs.build_ms), 5.0),
            ("toggle / differential's", Some(ours.toggle_us / theirs.toggle_us), 1.0),
            ("batch / differential's", Some(ours.batch_us / theirs.batch_us), 0.25),
            ("memory, MB", ours.data_mb, MEMORY_TARGET_MB),
            ("  with all the lab's code", ours.rss_mb, MEMORY_TARGET_MB),
            ("the product's memory, MB", self.product.data_mb, MEMORY_TARGET_MB),
            ("  with all the lab's code", self.product.rss_mb, MEMORY_TARGET_MB),
            ("metadata / data", Some(metadata_share), 0.25),
        ];
        writeln!(f, "{:30}{:>9}{:>9}", "target", "measured", "at most")?;
        for (label, measured, most) in targets {
            writeln!(f, "{}", judged(label, measured, most))?;
        }
        let (toggle, batch): (Time, Time) = (|f| f.toggle_us, |f| f.batch_us);
        let wider = (&self.ten_times, &self.differential_ten_times);
        let alike = (&self.ten_times_alike, &self.differential_ten_times_alike);
        for (label, time, (ours_larger, theirs_larger)) in [
            ("toggle at x10 / toggle", toggle, wider),
            ("batch at x10 / batch", batch, wider),
            ("batch at x10, alike / batch", batch, alike),
        ] {
            let line = judged(label, Some(time(ours_larger) / time(ours)), GROWTH_TARGET);
            writeln!(f, "{line:58}differential: {:.2}", time(theirs_larger) / time(theirs))?;
        }
        Ok(())
    }
}

fn judged(label: &str, measured: Option<f64>, most: f64) -> String {
    let verdict = measured.map_or("", |it| if it <= most { "met" } else { "MISSED" });
    format!("{label:30}{:>9}{most:>9}  {verdict}", shown(measured, 2))
}

fn shown(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.decimals$}"))
}
