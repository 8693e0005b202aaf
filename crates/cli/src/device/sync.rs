//! Syncing, on demand with a spinner, or in the background.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use driftwood::{BackgroundSync, Device, SyncProgress, SyncReport};
use indicatif::{DecimalBytes, ProgressBar, ProgressFinish};
use serde_json::json;

use super::Folder;
use crate::answer::Answer;

pub fn run(folder: &Folder, at: Option<&str>) -> Result<Answer> {
    let started = Instant::now();
    let spinner =
        ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear).with_message("Syncing");
    spinner.enable_steady_tick(Duration::from_millis(100));
    let report = match at {
        Some(edge) => folder.device.sync_at(url(folder, edge)?),
        None => {
            folder.device.sync_with_progress(|progress| spinner.set_message(describe(progress)))
        }
    }?;
    folder.remember_edge(&report.edge);

    let SyncReport { edge, bytes_up, bytes_down, .. } = &report;
    let (up, down, took) = (DecimalBytes(*bytes_up), DecimalBytes(*bytes_down), started.elapsed());
    let shortfall = shortfall(&report);
    let verdict = if shortfall.is_none() { "Safe and current" } else { "Unfinished" };
    let mut text = format!("{verdict}: {up} up and {down} down at {edge}, in {took:.0?}.");
    if report.in_doubt > 0 {
        text += &format!(" In doubt: {}.", report.in_doubt);
    }
    if let Some(denial) = &report.denied {
        text += &format!("\nNot current: {denial}.");
    }
    if let Some(view) = &report.suspended {
        text += &format!("\nNot current: `{view}` is suspended.");
    }
    let mut answer = Answer::of_change(text, json!(report));
    answer.shortfall = shortfall;
    Ok(answer)
}

/// Syncs until the result is dropped, and says on standard error when the trouble changes.
pub fn in_background(device: &Device, interval: Duration) -> BackgroundSync {
    let mut before = None;
    device.sync_in_background(interval, move |outcome| {
        let trouble = match outcome {
            Ok(report) => report.denied.clone().or_else(|| shortfall(&report).map(Into::into)),
            Err(error) => Some(error.to_string()),
        };
        if trouble != before {
            eprintln!("{}", trouble.as_deref().unwrap_or("Synced again."));
        }
        before = trouble;
    })
}

fn shortfall(report: &SyncReport) -> Option<&'static str> {
    match (report.safe, report.current) {
        (true, true) => None,
        (false, _) if report.short_ledger.is_some() => Some(
            "the writes are saved but not yet safe, as their ledger has lost all its disks; \
             `driftwood status` says what to do",
        ),
        (false, _) if report.refused > 0 => Some(
            "the cluster has refused some writes; `undelivered` lists them, and `discard` lets go of them",
        ),
        (false, _) if report.waiting > 0 => Some(
            "the cluster does not take some writes yet, as when it lacks this device's SQL file, \
             or has just been given a policy; `undelivered` lists them",
        ),
        (false, _) if report.in_doubt > 0 => Some(
            "the writes are not safe, and some are in doubt, as when their ledger lost all its disks; \
             `driftwood ledger doubts` lists those, and `discard` lets go of them",
        ),
        (false, _) => {
            Some("the writes are saved but not yet safe, as the edge is cut off; sync again later")
        }
        (true, false) if report.denied.is_some() => {
            Some("the writes are safe, but the token's role lacks a right that the device needs")
        }
        (true, false) if report.suspended.is_some() => {
            Some("the writes are safe, but a view is suspended; `driftwood status` says why")
        }
        (true, false) => Some("the edge is catching up and sent no views; sync again later"),
    }
}

fn url<'a>(folder: &'a Folder, edge: &'a str) -> Result<&'a str> {
    let Ok(seat) = edge.parse::<usize>() else { return Ok(edge) };
    let edges = &folder.profile.edges;
    let url = edges
        .get(seat)
        .with_context(|| format!("there is no seat {seat}; give one below {}", edges.len()))?;
    Ok(url)
}

fn describe(SyncProgress { edge, attempt, unsent, bytes_down, .. }: SyncProgress) -> String {
    let down = DecimalBytes(bytes_down);
    format!("Syncing with {edge}, attempt {attempt}: {unsent} updates to send, {down} received")
}
