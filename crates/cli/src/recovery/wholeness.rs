//! Whether a backup would restore to all that the edges show, and to whole writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    thread,
    time::Duration,
};

use anyhow::{Result, bail};
use driftwood_client::{Profile, api::ClusterStatus};
use driftwood_protocol::SnapshotEdits;
use indicatif::ProgressBar;

use super::{
    manifest::Snapshot,
    scratch::{Scratch, Source},
};
use crate::operator::status::survey;

/// Under load a total may be a moment ahead of its batch, so a ledger is short only if it stays so.
const SECOND_LOOKS: usize = 10;
const PAUSE: Duration = Duration::from_millis(300);

/// Fails if the edges show totals that no keeper has counted, since a restore has only what keepers have.
pub fn check_no_ledger_is_short(profile: &Profile, first: &ClusterStatus) -> Result<()> {
    let short_in = |survey: &ClusterStatus| {
        BTreeSet::from_iter(survey.ledgers.iter().filter(|it| it.1.is_short()).map(|it| *it.0))
    };
    let mut short = short_in(first);
    for _ in 0..SECOND_LOOKS {
        if short.is_empty() {
            break;
        }
        thread::sleep(PAUSE);
        short = &short & &short_in(&survey::take(profile, &ProgressBar::hidden())?);
    }
    match short.first() {
        Some(id) => bail!(
            "ledger {id} is short of the totals that the edges show, so a restore would lower them. \
             First `driftwood ledger seal {id} --anyway`, which keeps them; or use --anyway"
        ),
        None => Ok(()),
    }
}

/// Whether a write with both edits and adds may have spread between two surveys.
pub fn may_have_mixed_writes(before: &ClusterStatus, after: &ClusterStatus) -> bool {
    let taken = |survey: &ClusterStatus| {
        let statuses = survey.edges.iter().flat_map(|edge| &edge.status);
        let counts =
            statuses.map(|it| (it.run, it.events.get("edits_enclosed_in_batches").copied()));
        BTreeMap::from_iter(counts)
    };
    taken(before) != taken(after)
}

/// Whether the snapshots have the adds of each write whose edits they have. It copies one at a time.
pub fn has_whole_writes(backup: &Path, snapshots: &[Snapshot]) -> Result<bool> {
    let scratch = Scratch::at(&backup.join("trial"), backup)?;
    let mut edits = SnapshotEdits::default();
    for snapshot in snapshots {
        let (mut store, _copy) = scratch.open(Source::Backup(snapshot))?;
        edits.add(&mut store, !snapshot.ledgers.is_empty());
        // That is how a store reports a read that failed.
        store.commit()?;
    }
    Ok(edits.have_whole_writes())
}
