//! The table `driftwood_export_commits`, which has the [`Series`] of all the destination's commits.

use anyhow::{Result, ensure};
use driftwood_protocol::export::{Destination, ExportError, Series};

use super::sink::Transaction;

pub const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS driftwood_export_commits (
    first_commit BIGINT NOT NULL, last_commit BIGINT PRIMARY KEY, step BIGINT NOT NULL)";

/// Records the commits that an exporter of an earlier release has made since the last series.
pub fn adopt_counted(transaction: &mut dyn Transaction, present: Destination) -> Result<()> {
    let newest = select(transaction, "ORDER BY last_commit DESC LIMIT 1")?.pop();
    let counted = Series::counted(newest.map_or(0, |it| it.last), present.commits);
    counted.map_or(Ok(()), |series| insert(transaction, series))
}

/// Fails unless the destination, which is at `present`, has the commit that each of `named` was at.
pub fn check(
    transaction: &mut dyn Transaction,
    present: Destination,
    named: impl IntoIterator<Item = Destination>,
) -> Result<()> {
    // `--take-over` begins a new generation, and gives up what was lost before it.
    let named = named.into_iter().filter(|it| it.generation >= present.generation);
    let commits = Vec::from_iter(named.map(|it| it.commits).filter(|&commit| commit > 0));
    let Some(oldest) = commits.iter().min() else { return Ok(()) };
    let known = select(transaction, &format!("WHERE last_commit >= {oldest}"))?;
    let has_all = commits.iter().all(|&commit| known.iter().any(|series| series.has(commit)));
    ensure!(has_all, ExportError::WentBack);
    Ok(())
}

/// Numbers the commit that follows `present`, in this exporter's `own` series or else in a new one.
pub fn record(
    transaction: &mut dyn Transaction,
    present: Destination,
    own: Option<Series>,
) -> Result<Series> {
    let series = match own {
        Some(own @ Series { last, .. }) => {
            let delete = format!("DELETE FROM driftwood_export_commits WHERE last_commit = {last}");
            transaction.run(&delete)?;
            own.extended(present.commits)
        }
        None => Series::after(present.commits, rand::random()),
    };
    insert(transaction, series).map(|()| series)
}

fn insert(transaction: &mut dyn Transaction, Series { first, last, step }: Series) -> Result<()> {
    transaction
        .run(&format!("INSERT INTO driftwood_export_commits VALUES ({first}, {last}, {step})"))
}

fn select(transaction: &mut dyn Transaction, clauses: &str) -> Result<Vec<Series>> {
    let query =
        format!("SELECT first_commit, last_commit, step FROM driftwood_export_commits {clauses}");
    let rows = transaction.triples(&query)?.into_iter().map(|row| row.map(i64::cast_unsigned));
    Ok(rows.map(|[first, last, step]| Series { first, last, step }).collect())
}
