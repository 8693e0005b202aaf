//! `driftwood cluster restart`: each edge stops gracefully, for whatever supervises it to start it.
//!
//! An edge has restarted once it names another run than it did when the command first began.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use driftwood_client::{Client, api::EdgeStatus};
use driftwood_protocol::EdgeId;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::change::{self, Change};
use crate::text::{counted, listed};

const NOTE: &str = "restart";
/// A later run is taken for another restart, as for another program.
const NOTE_LIFE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Options {
    /// The edges' seats [default: all].
    #[arg(value_name = "N")]
    edges: Vec<u16>,
    /// Stop them all together, and not one by one. Nobody is served meanwhile.
    #[arg(long)]
    at_once: bool,
    #[command(flatten)]
    change: change::Options,
}

/// Each edge's run from before its restart.
type Runs = BTreeMap<EdgeId, u64>;

/// How far the command has come.
#[derive(Serialize, Deserialize)]
struct Note {
    runs: Runs,
    /// The edges whose turn has come.
    reached: BTreeSet<EdgeId>,
    /// When the last of those turns began.
    at: SystemTime,
}

pub fn run(options: &Options) -> Result<()> {
    let change = Change::open(&options.change)?;
    let edges = match options.edges.is_empty() {
        true => Vec::from_iter(change.charter.layout.edges()),
        false => options.edges.iter().copied().map(EdgeId).collect(),
    };
    let (mut note, earlier) = match resume(&change, &edges)? {
        Some(resumed) => resumed,
        None => {
            let runs = present_runs(&change, &edges)?;
            (Note { runs, reached: BTreeSet::new(), at: SystemTime::now() }, Vec::new())
        }
    };
    let mut done = 0;
    for group in edges.chunks(if options.at_once { edges.len().max(1) } else { 1 }) {
        if !group.iter().all(|edge| note.reached.contains(edge)) {
            note.reached.extend(group);
            note.at = SystemTime::now();
            change.note(NOTE, &note)?;
        }
        restart(&change, group, &note.runs, options.at_once)?;
        done += group.len();
        change.say(&format!("{done} of {} restarted: {}.", edges.len(), listed("edge", group)));
    }
    change.forget(NOTE);
    let mut text =
        format!("Restarted {}. Each is ready, with its ledgers whole.", counted(done, "edge"));
    if !earlier.is_empty() {
        text += &format!(
            " That includes {}, from before this run: if the program has changed since, run this again.",
            listed("edge", &earlier)
        );
    }
    change.conclude(text, json!({ "restarted": edges }))
}

/// The note of a run that was interrupted just now, and the edges that have restarted since that began.
fn resume(change: &Change, edges: &[EdgeId]) -> Result<Option<(Note, Vec<EdgeId>)>> {
    let is_of_this_restart = |it: &Note| {
        it.at.elapsed().is_ok_and(|age| age < NOTE_LIFE)
            && it.runs.keys().eq(BTreeSet::from_iter(edges))
    };
    let Some(note) = change.noted(NOTE).filter(is_of_this_restart) else { return Ok(None) };
    let mut statuses = change.ask(edges.iter().copied(), Client::status)?;
    statuses.retain(|(edge, status)| note.runs[edge] != status.run);
    let restarted = Vec::from_iter(statuses.into_iter().map(|(edge, _)| edge));
    // Otherwise somebody has finished that restart by other means, and this is another.
    if !restarted.iter().all(|edge| note.reached.contains(edge)) {
        return Ok(None);
    }
    change.say("Carrying on from an earlier run.");
    Ok(Some((note, restarted)))
}

fn present_runs(change: &Change, edges: &[EdgeId]) -> Result<Runs> {
    let statuses = change.ask(edges.iter().copied(), Client::status)?;
    let runs = Runs::from_iter(statuses.into_iter().map(|(edge, status)| (edge, status.run)));
    let silent = Vec::from_iter(edges.iter().copied().filter(|edge| !runs.contains_key(edge)));
    ensure!(
        silent.is_empty(),
        "no answer from {}; start, replace or retire what is down first",
        listed("edge", &silent)
    );
    Ok(runs)
}

/// Unless `is_forced`, an edge stops only while its ledgers can spare it.
fn restart(change: &Change, edges: &[EdgeId], runs: &Runs, is_forced: bool) -> Result<()> {
    let mut left = BTreeSet::from_iter(edges.iter().copied());
    loop {
        let statuses = change.ask(left.clone(), Client::status)?;
        let mut what = "to start again (which is up to its supervisor)";
        let mut stopping = Vec::new();
        for (edge, status) in statuses {
            match (runs.get(&edge) != Some(&status.run), is_sound(&status)) {
                (true, true) => _ = left.remove(&edge),
                (false, is_sound) if is_sound || is_forced => stopping.push(edge),
                _ => what = "to be ready, with every mate answering",
            }
        }
        if left.is_empty() {
            return Ok(());
        }
        change.ask(stopping, Client::stop_edge)?;
        change.wait_for(&format!("{} {what}", listed("edge", &Vec::from_iter(left.clone()))))?;
    }
}

fn is_sound(status: &EdgeStatus) -> bool {
    let is_whole = status.ledgers.iter().all(|it| it.awaited.is_empty() && it.silent.is_empty());
    status.caught_up && status.disk_error.is_none() && is_whole
}
