//! The SQL files that a cluster has been given.
//!
//! A new file *supersedes* those that it may follow, and only their names stay. Files that were
//! applied apart both stand: the greater is in force, and the other is its *rival*, whose data is
//! still taken and kept, until a file that follows both supersedes them. So no vote is needed.
//!
//! Invariant: a file is superseded only by a greater one that has all its variables and columns.
//! So the [vocabulary](Versions::vocabulary) only grows.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::{App, Change, Grant, Right, SqlError, ViewSignature};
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
    /// The same, by a file that took a view from devices, with the views that it let them read.
    /// Games that were built with it still read any later view of such a name in that way.
    /// A file with masks ends so too, and lists those as well.
    Withdrawn(Vec<Grant>, Vec<ViewSignature>),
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

impl Proposal {
    /// Ranks it above the versions with the number `undone`, which only silent edges may have.
    pub fn outrank(&mut self, undone: u32) {
        self.version.number = self.version.number.max(undone.saturating_add(1));
        self.versions.0.entry(self.version.digest).and_modify(|it| it.number = self.version.number);
    }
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
            State::Superseded(_) | State::Withdrawn(..) => None,
        })
    }

    /// The versions that stand, but are not in force.
    pub fn rivals(&self) -> impl Iterator<Item = VersionId> {
        let current = self.current().as_ref().map(Version::id);
        self.standing().map(|version| version.id()).filter(move |&id| Some(id) != current)
    }

    /// Whether any that stands uses dates. If none does, the charter's date is no longer kept up.
    pub fn uses_days(&self) -> bool {
        self.standing().any(|it| it.app.uses_days())
    }

    /// The file, if they are only those of a cluster that has just been founded.
    pub(crate) fn sole(&self) -> Option<Arc<App>> {
        self.current().filter(|it| it.number == 1 && self.0.len() == 1).map(|it| it.app)
    }

    /// Whether the application with this digest is one of them.
    pub fn has(&self, digest: u64) -> bool {
        self.0.contains_key(&digest)
    }

    /// Has `app` follow `base`, which is a standing version, and any other that it safely can.
    pub fn propose(&self, app: Arc<App>, base: &Version) -> Result<Proposal, SqlError> {
        let changes = app.changes_from(&base.app)?;
        app.check_as_new(Some(&base.app))?;
        for entry in self.0.values() {
            let views = match &entry.state {
                State::Standing(rival) => &rival.masked_views(),
                State::Superseded(_) => continue,
                State::Withdrawn(_, views) => views,
            };
            // An earlier release may have let `base` move a view's key, or change its mask.
            let mut kept = views.iter().filter(|view| base.app.check_against(view).is_ok());
            kept.try_for_each(|view| app.check_against(view))?;
        }
        let (mut versions, mut rivals) = (self.clone(), Vec::new());
        for version in self.standing().filter(|it| it.app.digest() != app.digest()) {
            match app.changes_from(&version.app) {
                Ok(_) => {
                    let grants = version.app.device_grants().cloned().collect();
                    let masks = version.app.masked_views();
                    let state = match app.withdraws_a_view_of(&version.app) || !masks.is_empty() {
                        true => {
                            State::Withdrawn(grants, [version.app.device_views(), masks].concat())
                        }
                        false => State::Superseded(grants),
                    };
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
            State::Superseded(_) | State::Withdrawn(..) => entry.number < top.number,
        };
        other.0.iter().all(is_sound)
            && other.0.keys().any(|&digest| self.has(digest))
            && self.clash_with(other).is_none()
    }

    /// The names of two things that would store their data under one id, if `other` were merged.
    /// Nothing could part that data again, so the edges that have them stay apart.
    pub fn clash_with(&self, other: &Self) -> Option<[String; 2]> {
        let mut merged = self.clone();
        merged.merge(other).then_some(())?;
        let standing = Vec::from_iter(merged.standing());
        let mut pairs = standing.iter().enumerate().flat_map(|(place, one)| {
            standing[..place].iter().map(move |another| (&one.app, &another.app))
        });
        let clash =
            pairs.find_map(|(one, another)| one.clashes_with(another).find(|it| it.is_stored))?;
        Some([clash.own, clash.other])
    }

    /// All that any version lets be written, as [`App::vocabulary`] has it. Servers have only the
    /// rights of the version in force, and devices those of its rivals too. A right that stands has the greatest
    /// limits that devices ever had, and the present policies.
    pub fn vocabulary(&self) -> App {
        let current = self.current();
        let apps = self.0.values().filter_map(|entry| match &entry.state {
            State::Standing(app) => Some(&**app),
            State::Superseded(_) | State::Withdrawn(..) => None,
        });
        let of_devices = self.0.values().flat_map(|entry| match &entry.state {
            State::Standing(app) => Vec::from_iter(app.device_grants()),
            State::Superseded(grants) | State::Withdrawn(grants, _) => Vec::from_iter(grants),
        });
        let in_force = Vec::from_iter(current.iter().flat_map(|it| it.app.grants()));
        let standing = apps.clone().flat_map(App::device_grants).chain(in_force.iter().copied());
        let to_write = standing.filter(|it| it.right != Right::Read);
        let standing = BTreeSet::from_iter(to_write.map(|it| (&it.role, it.relation)));
        let of_devices = of_devices.filter(|it| standing.contains(&(&it.role, it.relation)));
        let in_force_first = Vec::from_iter(current.iter().map(|it| &*it.app).chain(apps.clone()));
        App::vocabulary(apps, of_devices.chain(in_force)).under_policies_of(&in_force_first)
    }
}

impl Entry {
    /// Two spellings of one file are ordered too, so that edges keep the same bytes.
    fn rank(&self) -> (u32, usize, &str) {
        match &self.state {
            State::Standing(app) => (self.number, 0, app.source()),
            State::Superseded(_) => (self.number, 1, ""),
            // An earlier release lists no masks.
            State::Withdrawn(_, views) => (self.number, 2 + views.len(), ""),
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

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT);";

    fn after(versions: &Versions, more: &str) -> Result<Versions, SqlError> {
        let app = Arc::new(App::from_sql(&format!("{BASE}{more}")).unwrap());
        Ok(versions.propose(app, &versions.current().unwrap())?.versions)
    }

    fn founded() -> Versions {
        Versions::founded(App::from_sql(BASE).unwrap().into())
    }

    #[test]
    fn files_that_give_one_id_two_meanings_are_not_merged() {
        let set = |number| format!("CREATE SET s{number} (id BIGINT);");
        let [one, another] = [set(57591), set(100880)].map(|it| after(&founded(), &it).unwrap());
        assert!(one.clash_with(&another).is_some() && !one.admits(&another));
        assert!(!another.current().unwrap().app.is_related_to(&one.current().unwrap().app));
        assert!(one.admits(&after(&founded(), &set(0)).unwrap()));
    }

    #[test]
    fn files_that_give_one_columns_id_two_meanings_are_not_merged() {
        let table = |number| format!("CREATE TABLE u (id BIGINT PRIMARY KEY, c{number} BIGINT);");
        let [one, another] = [table(30089), table(34126)].map(|it| after(&founded(), &it).unwrap());
        assert!(one.clash_with(&another).is_some() && !one.admits(&another));
        assert!(one.admits(&after(&founded(), &table(0)).unwrap()));
    }

    #[test]
    fn an_old_grant_widens_the_limits_of_one_that_stands_and_gives_no_right() {
        let file = |grants| format!("CREATE TABLE c (id BIGINT PRIMARY KEY, n COUNTER); {grants}");
        let limited = |amount| format!("GRANT INSERT ON c TO p WITH (max_amount = {amount});");
        let (table, mut versions) = ("GRANT INSERT ON t TO p;", founded());
        for (grants, amount) in
            [(limited(9), Some(9)), (limited(5) + table, Some(9)), (table.into(), None)]
        {
            versions = after(&versions, &file(grants)).unwrap();
            let counter = versions.current().unwrap().app.find("c").unwrap();
            assert_eq!(versions.vocabulary().may_write("p", counter).map(|it| it.amount), amount);
        }
    }

    #[test]
    fn an_edition_that_was_masked_comes_back_only_with_that_mask() {
        let file = |test, filter| {
            format!(
                "CREATE TABLE u (id BIGINT PRIMARY KEY, secret TEXT, listed BOOLEAN);
                CREATE VIEW v AS SELECT t.id, CASE WHEN {test} THEN u.secret END AS it
                    FROM t LEFT JOIN u ON u.id = t.id {filter};
                GRANT SELECT ON v TO phone;"
            )
        };
        let files = [file("u.listed", ""), file("u.listed", "WHERE t.n > 0")];
        let left = files.iter().fold(founded(), |versions, file| after(&versions, file).unwrap());
        let refusal = after(&left, &file("u.listed IS NOT NULL", "")).unwrap_err();
        assert!(refusal.to_string().contains("has hidden"), "{refusal}");
        assert!(after(&left, &file("u.listed IS NOT NULL", "WHERE t.n > 1")).is_ok());
        assert!(after(&left, &files[0]).is_ok());
    }

    #[test]
    fn a_view_that_devices_once_read_comes_back_to_them_only_as_they_read_it() {
        let view = |columns| format!("CREATE VIEW v AS SELECT {columns} FROM t;");
        let granted = |columns| view(columns) + "GRANT SELECT ON v TO phone;";
        let files = [granted("id, n"), view("id, n"), String::new()];
        let dropped =
            files.iter().fold(founded(), |versions, file| after(&versions, file).unwrap());
        for columns in ["id", "id, n / 2.0 AS n", "n, id"] {
            assert!(after(&dropped, &granted(columns)).is_err(), "{columns}");
            assert!(after(&after(&dropped, &view(columns)).unwrap(), &granted(columns)).is_err());
        }
        assert!(after(&dropped, &granted("id, n + 1 AS n, 1 AS more")).is_ok());
    }
}
