//! The bare product of campaigns and contracts: declared, counted, probed and paged.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context as _, Result, ensure};
use driftwood_flow::{Row, Rows, Value};
use rand::{RngExt as _, SeedableRng as _, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use super::{
    driftwood::{APP_SQL, Driftwood, campaign_row, contract_row},
    measure::{data_mb, micros, peak_rss_mb, quantile, rss_mb, timed},
    pipeline::load,
    scenario::Scenario,
};

const PAIRS_SQL: &str = "CREATE VIEW pairs AS
    SELECT c.id, c.contract, c.cap, c.payload, k.id AS other_contract, k.active
    FROM campaigns c CROSS JOIN contracts k;";

/// The rows in a page.
pub const PAGE_ROWS: usize = 1_000;
const PAGES: usize = 200;
const PROBES: usize = 10_000;

/// What was measured.
#[derive(Serialize, Deserialize)]
pub struct Product {
    pub rows: u64,
    pub build_ms: f64,
    pub count_us: f64,
    pub probe_us: f64,
    pub page_us: f64,
    pub rss_mb: Option<f64>,
    pub data_mb: Option<f64>,
    pub peak_rss_mb: Option<f64>,
}

/// Measures the product, in place of the application's own view. Fails on a wrong answer.
pub fn run(scenario: &Scenario) -> Result<Product> {
    let (variables, _) = APP_SQL.split_once("CREATE VIEW").context("the application has a view")?;
    let (mut build, mut count) = (Duration::ZERO, Duration::ZERO);
    let sql = format!("{variables}{PAIRS_SQL}");
    let mut engine = timed(&mut build, || Driftwood::new(&sql, "pairs"))?;
    load(&mut engine, scenario, &mut build)?;

    let pairs = engine.replica.read(engine.view);
    let rows = timed(&mut count, || pairs.len());
    let expected = scenario.campaigns.len() as u64 * scenario.active.len() as u64;
    ensure!(rows == expected, "the product has {rows} rows, not {expected}");

    let mut rng = SmallRng::seed_from_u64(scenario.seed);
    let probes: Result<Vec<_>> = (0..PROBES).map(|_| probe(&pairs, scenario, &mut rng)).collect();
    let pages: Result<Vec<_>> =
        (0..PAGES).map(|_| page(&pairs, scenario, &draw_pair(scenario, &mut rng))).collect();
    page_from_the_start(&pairs)?;
    Ok(Product {
        rows,
        build_ms: micros(build) / 1e3,
        count_us: micros(count),
        probe_us: quantile(probes?, 0.5),
        page_us: quantile(pages?, 0.5),
        rss_mb: rss_mb(),
        data_mb: data_mb(),
        peak_rss_mb: peak_rss_mb(),
    })
}

/// Times the question whether a row is in the product. Half of the rows asked for are not.
fn probe(pairs: &Rows<'_>, scenario: &Scenario, rng: &mut SmallRng) -> Result<f64> {
    let (mut row, present) = (draw_pair(scenario, rng), rng.random_bool(0.5));
    if !present {
        row[if rng.random_bool(0.5) { 2 } else { 4 }] = Value::Int(-1);
    }
    let mut spent = Duration::ZERO;
    ensure!(timed(&mut spent, || pairs.contains(&row)) == present, "wrong probe of {row:?}");
    Ok(micros(spent))
}

/// Times the page that follows `cursor`.
fn page(pairs: &Rows<'_>, scenario: &Scenario, cursor: &[Value]) -> Result<f64> {
    let mut spent = Duration::ZERO;
    let page: Vec<Row> = timed(&mut spent, || pairs.after(cursor).take(PAGE_ROWS).collect());
    let distinct: BTreeSet<_> = page.iter().map(|row| &**row).chain([cursor]).collect();
    ensure!(distinct.len() == page.len() + 1, "a page repeats a row");
    let last = page.last().map_or(cursor, |row| row);
    ensure!(page.len() == PAGE_ROWS || pairs.after(last).next().is_none(), "a page is short");
    for row in &page {
        let id = |column: usize| row[column].as_int().and_then(|id| usize::try_from(id).ok());
        let real = id(0).zip(id(4)).and_then(|(c, k)| pair(scenario, c, k));
        ensure!(real.is_some_and(|real| real == **row), "{row:?} is not in the product");
    }
    Ok(micros(spent))
}

/// Checks that pages, one after another, skip nothing.
fn page_from_the_start(pairs: &Rows<'_>) -> Result<()> {
    let mut all = pairs.iter();
    let mut cursor = all.next().context("the product is empty")?;
    for _ in 0..PAGES {
        let mut page: Vec<_> = pairs.after(&cursor).take(PAGE_ROWS).collect();
        ensure!(all.by_ref().take(PAGE_ROWS).eq(page.iter().cloned()), "a page skips a row");
        cursor = page.pop().context("the pages ended early")?;
    }
    Ok(())
}

fn draw_pair(scenario: &Scenario, rng: &mut SmallRng) -> Vec<Value> {
    let campaign = rng.random_range(0..scenario.campaigns.len());
    pair(scenario, campaign, rng.random_range(0..scenario.active.len())).expect("both exist")
}

fn pair(scenario: &Scenario, campaign: usize, contract: usize) -> Option<Vec<Value>> {
    let id = campaign as u32;
    let left = campaign_row(id, *scenario.campaigns.get(campaign)?, &scenario.payload(id));
    let right = contract_row(contract as u32, *scenario.active.get(contract)?);
    Some(left.into_iter().chain(right).collect())
}
