//! The SQL files that a cluster has been given.
//!
//! A new file *supersedes* those that it may follow, and only their names stay. Files that were
//! applied apart both stand: the greater is in force, and the other is its *rival*, whose data is
//! still taken and kept, until a file that follows both supersedes them. So no vote is needed.
//!
//! Invariant: a file is superseded only by a greater one that has all its variables and columns.
//! So the [vocabulary](Versions::vocabulary) only grows.

use std::{collections::BTreeMap, sync::Arc};

use driftwood_flow::{App, Change, Grant, SqlError};
use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

use crate::{Version, VersionId, version::as_sql};

/// Every version of a cluster's application, by its digest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Versions(BTreeMap<u64, Entry>);

/// A file that is applied again, to go back to it, takes a new number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    number: u32,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Standing(#[serde(with = "as_sql")] Arc<App>),
    /// With what it let devices write, which they may still have to deliver.
    Superseded(Vec<Grant>),
}

/// What applying a file would do.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// The versions afterwards, to be merged into the charter. The same, if there is nothing to do.
    pub versions: Versions,
    /// The file's version.
    pub version: VersionId,
    /// How it differs from the version that it follows.
    pub changes: Vec<Change>,
    /// The rivals that it cannot follow too, and why. They go on standing.
    pub rivals: Vec<(VersionId, SqlError)>,
}

impl Versions {
    /// Those of a cluster that starts with `app`.
    pub fn founded(app: Arc<App>) -> Self {
        Self(BTreeMap::from([(app.digest(), Entry { number: 1, state: State::Standing(app) })]))
    }

    /// The version in force. None only if there are none at all.
    pub fn current(&self) -> Option<Version> {
        self.standing().max_by_key(Version::id)
    }

    /// The version in force, and its rivals.
    pub fn standing(&self) -> impl Iterator<Item = Version> {
        self.0.values().filter_map(|Entry { number, state }| match state {
            State::Standing(app) => Some(Version { number: *number, app: app.clone() }),
            State::Superseded(_) => None,
        })
    }

    /// The versions that stand, but are not in force.
    pub fn rivals(&self) -> impl Iterator<Item = VersionId> {
        let current = self.current().as_ref().map(Version::id);
        self.standing().map(|version| version.id()).filter(move |&id| Some(id) != current)
    }

    /// Whether the application with this digest is one of them.
    pub fn has(&self, digest: u64) -> bool {
        self.0.contains_key(&digest)
    }

    /// Has `app` follow `base`, which is a standing version, and any other that it safely can.
    pub fn propose(&self, app: Arc<App>, base: &Version) -> Result<Proposal, SqlError> {
        let changes = app.changes_from(&base.app)?;
        let (mut versions, mut rivals) = (self.clone(), Vec::new());
        for version in self.standing().filter(|it| it.app.digest() != app.digest()) {
            match app.changes_from(&version.app) {
                Ok(_) => {
                    let state = State::Superseded(version.app.device_grants().cloned().collect());
                    versions
                        .0
                        .insert(version.app.digest(), Entry { number: version.number, state });
                }
                Err(reason) => rivals.push((version.id(), reason)),
            }
        }
        let current = self.current().as_ref().map(Version::id).unwrap_or_default();
        let mut version = VersionId { digest: app.digest(), ..current };
        if version != current || versions != *self {
            version.number = version.number.saturating_add(1);
            versions.0.insert(
                app.digest(),
                Entry { number: version.number, state: State::Standing(app) },
            );
        }
        Ok(Proposal { versions, version, changes, rivals })
    }

    /// Whether `other` may be merged: it is well formed, and of the same cluster's history.
    ///
    /// An edge with an empty disk knows only the file that it was started with. If that was never
    /// applied, it must not get past the checks by becoming a first version beside the true one.
    pub fn admits(&self, other: &Self) -> bool {
        let Some(top) = other.current() else { return other.0.is_empty() };
        let is_sound = |(&digest, entry): (&u64, &Entry)| match &entry.state {
            State::Standing(app) => {
                app.digest() == digest && (top.number > 1 || other.0.len() == 1)
            }
            State::Superseded(_) => entry.number < top.number,
        };
        other.0.iter().all(is_sound) && other.0.keys().any(|&digest| self.has(digest))
    }

    /// All that any version lets be written, as [`App::vocabulary`] has it. Servers have only the
    /// rights of the version in force; devices, any that they ever had.
    pub fn vocabulary(&self) -> App {
        let current = self.current();
        let apps = self.0.values().filter_map(|entry| match &entry.state {
            State::Standing(app) => Some(&**app),
            State::Superseded(_) => None,
        });
        let of_devices = self.0.values().flat_map(|entry| match &entry.state {
            State::Standing(app) => Vec::from_iter(app.device_grants()),
            State::Superseded(grants) => Vec::from_iter(grants),
        });
        App::vocabulary(apps, of_devices.chain(current.iter().flat_map(|it| it.app.grants())))
    }
}

impl Entry {
    /// Two spellings of one file are ordered too, so that edges keep the same bytes.
    fn rank(&self) -> (u32, bool, &str) {
        match &self.state {
            State::Standing(app) => (self.number, false, app.source()),
            State::Superseded(_) => (self.number, true, ""),
        }
    }
}

impl Lattice for Versions {
    fn merge(&mut self, other: &Self) -> bool {
        let mut changed = false;
        for (&digest, theirs) in &other.0 {
            if self.0.get(&digest).is_none_or(|ours| ours.rank() < theirs.rank()) {
                self.0.insert(digest, theirs.clone());
                changed = true;
            }
        }
        changed
    }
}
