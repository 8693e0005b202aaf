//! New SQL files, applied at any edge at any time, and games that are updated to them.
//!
//! An operator here asks one edge and never waits, so files are often applied apart, or lost with
//! the only disk that had them. Some pairs can never be reconciled.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};
use driftwood_flow::{App, Edit, RelationId, Row, TallyOp, Value};
use driftwood_protocol::{Charter, Edge, EdgeId, Request, Version, Write};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    operators::Job,
    schema::{APP, KEYS, SLICED, relation},
    tokens::{POLICIES, WITH_POLICIES},
    world::{Call, World},
};

const SLICED_ADS: &str = "i.count < l.cap AND l.contract % 3 = auth.jwt()->>'game'";

/// What a file may add. None can be taken back.
const PRIORITY: u8 = 1;
const TIER: u8 = 2;
const AUTHOR: u8 = 4;
const CLICKS: u8 = 8;
const CAP_IN_ADS: u8 = 16;
const EVERYTHING: u8 = 31;

/// How a file differs from `app.sql`.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shape {
    additions: u8,
    /// Files that add `priority` with different defaults cannot follow one another.
    priority_default: u8,
    /// Picks a form of each of several views.
    forms: [u8; 5],
    /// Whether it has `slices.sql` too.
    has_slices: bool,
    has_policies: bool,
}

/// Every file that has been proposed, by its digest.
#[derive(Default)]
pub(super) struct Upgrades(BTreeMap<u64, Shape>);

impl Shape {
    /// A file that declares every relation that any file does.
    pub const WIDEST: Self = Self {
        additions: EVERYTHING,
        priority_default: 0,
        forms: [0; 5],
        has_slices: false,
        has_policies: false,
    };

    #[cfg(test)]
    pub const WITH_A_SPARE_VIEW: Self = Self { forms: [0, 0, 0, 0, 1], ..Self::WIDEST };

    pub fn sliced(self, has_slices: bool) -> Self {
        Self { has_slices, ..self }
    }

    pub fn app(self) -> Arc<App> {
        let has = |addition| self.additions & addition == addition;
        let priority =
            format!("priority BIGINT NOT NULL DEFAULT {}, bid ", 10 + self.priority_default);
        let [live, ads, known, sizes, spare] = self.forms;
        let changes = [
            (has(PRIORITY), "    bid ", priority.as_str()),
            (
                has(TIER),
                "active BOOLEAN NOT NULL",
                "active BOOLEAN NOT NULL, tier BIGINT NOT NULL DEFAULT 9 MERGE MAX",
            ),
            (has(AUTHOR), "note BIGINT NOT NULL", "author BIGINT, note BIGINT NOT NULL"),
            (has(CAP_IN_ADS), "l.id, l.payload", "l.id, l.cap, l.payload"),
            (live == 1 && has(PRIORITY), "WHERE k.active", "WHERE k.active AND c.priority > 7"),
            (live == 2 && has(TIER), "WHERE k.active", "WHERE k.active AND k.tier < 20"),
            (
                live == 3,
                "ON k.id = c.contract WHERE k.active",
                "ON (k.id = c.contract AND k.active) OR (c.cap > 20 AND c.contract = k.id)",
            ),
            (ads == 1, "i.count < l.cap", "i.count <= l.cap"),
            (
                ads == 2,
                "LEFT JOIN impressions i ON i.id = l.id WHERE i.count < l.cap",
                "WHERE l.cap > 9",
            ),
            (ads == 3 && self.has_slices, "i.count < l.cap", SLICED_ADS),
            (known == 1 && has(CLICKS), "id FROM liked", "id FROM clicks"),
            (known == 2 && has(AUTHOR), "id FROM notes", "id FROM notes WHERE author IS NULL"),
            (sizes == 1 && has(PRIORITY), "MAX(bid)", "MAX(priority)"),
        ];
        let changes = changes.into_iter().filter(|&(applies, ..)| applies);
        let mut sql =
            changes.fold(APP.source().to_owned(), |sql, (_, from, to)| sql.replace(from, to));
        if self.has_policies {
            sql += POLICIES;
        }
        if self.has_policies && has(CLICKS) {
            sql += "GRANT SELECT ON clicks TO guest; GRANT SELECT ON clicked TO guest WITH UNMATCHED ROWS;";
        }
        if has(CLICKS) {
            sql += "CREATE TABLE clicks (id BIGINT PRIMARY KEY, count COUNTER);
                CREATE VIEW clicked AS SELECT l.id, l.payload FROM live l JOIN clicks c ON c.id = l.id;
                GRANT ALL ON clicks, clicked TO phone, operator;
                GRANT SELECT ON clicked TO phone WITH UNMATCHED ROWS;";
        }
        sql += "GRANT SELECT ON both_ways TO phone WITH UNMATCHED ROWS;";
        if self.has_slices {
            sql += include_str!("slices.sql");
        }
        if spare == 1 {
            sql += "CREATE VIEW spare AS SELECT id, bid FROM campaigns;";
        }
        Arc::new(App::from_sql(&sql).expect("every shape is valid"))
    }
}

impl Upgrades {
    fn shape(&self, version: &Version) -> Shape {
        let first = Shape::default().sliced(version.app.find("targets").is_some());
        self.0.get(&version.app.digest()).copied().unwrap_or(first)
    }
}

impl World {
    /// Applies a file at some edge, or updates some phone's game to the file that an edge has.
    pub fn upgrade(&mut self) -> Result<()> {
        let edge = self.any_edge();
        let Some(version) = self.version_at(edge) else { return Ok(()) };
        let has_policies = self.mix.has_tokens;
        if (has_policies || self.mix.has_early_games) && self.befalls("game_shipped_early", 0.3) {
            // No edge may have this file until the history heals, so the game's clicks leave gaps.
            let shape = self.upgrades.shape(&version);
            let shape = Shape { additions: shape.additions | CLICKS, has_policies, ..shape };
            let (app, number) = (shape.app(), self.rng.random_range(0..self.phones.len()));
            self.upgrades.0.insert(app.digest(), shape);
            return self.update_game(number, app);
        }
        if self.rng.random_bool(0.35) {
            let number = self.rng.random_range(0..self.phones.len());
            return self.update_game(number, version.app);
        }
        let mut shape = self.upgrades.shape(&version);
        if shape.additions & PRIORITY == 0 {
            shape.priority_default = self.rng.random_bool(0.2).into();
        }
        if self.rng.random_bool(0.6) {
            shape.additions |= 1 << self.rng.random_range(0..5);
        }
        for _ in 0..self.rng.random_range(0..3) {
            shape.forms[self.rng.random_range(0..5)] = self.rng.random_range(0..4);
        }
        self.apply(edge, shape)
    }

    /// After healing: has the file in force add all that any file did, as games may have been built
    /// with one that lost, or that was lost. Says whether it already does.
    pub fn reconcile_versions(&mut self) -> Result<bool> {
        let first = self.layout.edges().next().unwrap_or(EdgeId(0));
        let Some(version) = self.version_at(first) else {
            return Ok(self.upgrades.0.is_empty());
        };
        let shape = self.upgrades.shape(&version);
        let additions = self.upgrades.0.values().fold(0, |all, shape| all | shape.additions);
        let is_whole = shape.additions == additions;
        if !is_whole && self.edge(first).is_some_and(|edge| !edge.is_catching_up()) {
            self.apply(first, Shape { additions, ..shape })?;
        }
        Ok(is_whole)
    }

    pub fn apply(&mut self, edge: EdgeId, shape: Shape) -> Result<()> {
        let Some(versions) = self.edge(edge).map(|it| &it.charter().versions) else {
            return Ok(());
        };
        let shape = Shape { has_policies: self.mix.has_tokens, ..shape };
        let (app, base) = (shape.app(), versions.current().expect("an edge has a version"));
        let proposal = versions.propose(app.clone(), &base)?;
        let rivals = versions.rivals().count();
        if app.source().contains(SLICED_ADS) {
            self.record.files_that_slice_ads.insert(app.digest());
        }
        for (name, count) in [("rivals_met", rivals), ("rivals_left", proposal.rivals.len())] {
            *self.paths.entry(name).or_default() += count as u64;
        }
        *self.faults.entry("file_applied").or_default() += 1;
        self.tell_story(format!("edge {edge} is given version {}: {shape:?}", proposal.version));
        self.upgrades.0.insert(app.digest(), shape);
        let charter = Charter { versions: proposal.versions, ..Charter::default() };
        self.call(edge, Request::Amend(charter.into()), Call::Operator(Job::Apply));
        Ok(())
    }

    fn update_game(&mut self, number: usize, app: Arc<App>) -> Result<()> {
        if app.changes_from(self.phones[number].device.holder().app()).is_err() {
            return Ok(());
        }
        *self.faults.entry("game_updated").or_default() += 1;
        self.tell_story(format!(
            "phone {number} is updated to {:?}",
            self.upgrades.0.get(&app.digest())
        ));
        self.phones[number].folder.app = Some(app.clone());
        self.relaunch(number)?;
        let phone = &mut self.phones[number];
        if let Some(clicked) = app.find("clicked") {
            phone.device.subscribe(&mut phone.folder.disk, clicked)?;
        }
        self.commit_phone(number).map(drop)
    }

    /// The file that an edge is started with. Operators replace it once a version has spread.
    pub fn file_for_start(&mut self) -> Arc<App> {
        let running = Vec::from_iter(self.layout.edges().filter_map(|edge| self.edge(edge)));
        let is_everywhere = |version: &Version| {
            running.len() > 4
                && running.iter().all(|it| it.charter().versions.has(version.app.digest()))
        };
        let version = running.first().and_then(|edge| edge.charter().versions.current());
        version.filter(is_everywhere).map_or_else(|| self.first_app(), |version| version.app)
    }

    /// The file that the history starts with.
    pub fn first_app(&self) -> Arc<App> {
        match &self.mix {
            mix if mix.has_slices => SLICED.clone(),
            mix if mix.has_tokens => WITH_POLICIES.clone(),
            _ => APP.clone(),
        }
    }

    /// Sometimes a write to `clicks` or `billing`, if `app` has those.
    pub fn random_click(&mut self, app: &App) -> Option<(RelationId, i64, TallyOp)> {
        let Some(clicks) = app.find("clicks").filter(|_| self.rng.random_bool(0.3)) else {
            return self.random_dated_op().or_else(|| self.random_bill());
        };
        Some((clicks, self.rng.random_range(0..KEYS), TallyOp::Add(1)))
    }

    /// An edit in the columns of `app.sql`, put in those that `edge` has. It may write new ones.
    pub fn adapt_edit(&mut self, edge: EdgeId, edit: Edit) -> Write {
        let table = edit.table();
        let version = self.version_at(edge).filter(|it| it.app[table] != APP[table]);
        let Some(Version { app, .. }) = version else { return Write::Table(edit) };
        let (was, now) = (&APP[table], &app[table]);
        let number = Value::Int(self.rng.random_range(1..30));
        let added =
            (0..now.columns.len()).filter(|&at| was.column(&now.columns[at].name).is_none());
        let added = added.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.4));
        Write::Table(match (edit, added) {
            (Edit::Insert { row, .. }, Some(at)) if table == relation("notes") => {
                Edit::Update { table, key: row[0].clone().into(), columns: vec![(at, number)] }
            }
            (Edit::Insert { row, .. }, _) => {
                let value = |name| was.column(name).map_or(number.clone(), |at| row[at].clone());
                Edit::Insert { table, row: Row::new(now.columns.iter().map(|it| value(&it.name))) }
            }
            (Edit::Update { key, .. }, Some(at)) => {
                Edit::Update { table, key, columns: vec![(at, number)] }
            }
            (Edit::Update { key, columns, .. }, None) => {
                let moved =
                    |(at, value): (usize, Value)| Some((now.column(&was.columns[at].name)?, value));
                Edit::Update {
                    table,
                    key,
                    columns: columns.into_iter().filter_map(moved).collect(),
                }
            }
            (delete @ Edit::Delete { .. }, _) => delete,
        })
    }

    /// Every edge has the same versions.
    pub fn judge_versions(edges: &[&Edge]) -> Result<()> {
        let agrees = |edge: &&Edge| edge.charter().versions == edges[0].charter().versions;
        ensure!(edges.iter().all(agrees), "the edges have different versions of the application");
        Ok(())
    }

    pub fn version_at(&self, edge: EdgeId) -> Option<Version> {
        self.edge(edge)?.charter().versions.current()
    }

    pub fn edge(&self, edge: EdgeId) -> Option<&Edge> {
        Some(&self.edges[usize::from(edge.0)].process.as_ref()?.edge)
    }
}
