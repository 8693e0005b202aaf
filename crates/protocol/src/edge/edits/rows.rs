//! Writes to the rows of device tables, as edits of their versions.
//!
//! Any edge may take any write, any number of times: it inserts the join of the write and of the versions
//! that it has, in place of those. Edges that do so apart leave a key with several, which readers join.
//!
//! Invariant: a version is removed only by an edit that inserts one above it, or because its day has closed.
//! Cost: each write sends its whole row to every edge.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_flow::{Author, Calendar, Catalog, Edit, Key, Relation, RelationId, RowWrite, Value};
use driftwood_lattice::{Dot, DotSet, Lattice, RowState};

use super::Edits;
use crate::{
    EdgeId, Millis, Refusal,
    edge::{Edge, Io},
    export::{RowsPage, RowsRequest},
    stored,
};

/// About the most rows that one edit rewrites. A batch must be able to enclose it.
const EDIT_BYTES: usize = 2 << 20;
/// A key with this many versions does not wait for a sweep.
const VERSIONS_MAX: usize = 8;
/// The most keys in a page for the export.
const PAGE_KEYS_MAX: usize = 2000;
/// One sweep looks at so many keys of each kind.
const SWEPT_KEYS_MAX: usize = 16_384;
/// How many [remnants](Edits::remnant) of a table stay. Each sweep passes over them.
const REMNANTS_MAX: usize = 4096;
/// Each seat sweeps less often than the one before, so that one edge as a rule does it all.
const SWEEP_PERIODS: u16 = 32;

pub(super) struct RowEdits {
    /// It lasts for one run, so it is never stored.
    author: Author,
    rounds: u16,
    /// The keys that were untidy at the last sweep.
    untidy: BTreeSet<(RelationId, Key)>,
    /// When the log is next to be cut, and up to which position.
    cut: (Millis, u64),
    /// The time of day, if the shell has told it.
    clock_ms: Option<u64>,
}

impl RowEdits {
    pub fn new(run: u64) -> Self {
        let author = Author::new(run.into());
        Self { author, rounds: 0, untidy: BTreeSet::new(), cut: (0, 0), clock_ms: None }
    }
}

impl Edits {
    /// All that this edge knows of a row, with `writes` merged in.
    fn merged_row(&self, table: RelationId, key: Key, writes: &[RowState<Value>]) -> RowWrite {
        let mut state = RowState::default();
        state.absorb([&self.latest.catalog().row_state(table, &key)]);
        state.absorb(writes);
        RowWrite { table, key, state }
    }

    pub fn set_clock(&mut self, unix_ms: u64) {
        self.rows.clock_ms = Some(unix_ms);
    }

    /// What is kept of an exported row of a closed day, whose `state` a fast clock has made: its time, and no value.
    /// A later write here then beats it at the export. This is in no batch, so it deletes nothing there.
    pub fn remnant(&self, table: RelationId, state: &RowState<Value>) -> Option<RowState<Value>> {
        let is_ahead = |it: &RowState<Value>| self.rows.clock_ms.is_some_and(|now| it.time() > now);
        if !is_ahead(state) || state.is_update() || !self.vocabulary.get(table)?.is_exported() {
            return None;
        }
        let mut remnant = RowState::default();
        remnant.absorb([state].into_iter().chain(&state.delete()));
        Some(remnant).filter(is_ahead)
    }

    /// Whether this edge has `write`, or has no more use for it.
    pub fn has_row(&self, RowWrite { table, key, state }: &RowWrite) -> bool {
        self.latest.has_closed(*table, key)
            || self.latest.catalog().row_state(*table, key).has(state)
    }

    /// Whether devices are sent `write`, or never will be.
    pub fn publishes_row(&self, RowWrite { table, key, state }: &RowWrite) -> bool {
        self.latest.has_closed(*table, key) || self.safe.catalog().row_state(*table, key).has(state)
    }

    /// The edit that takes checked `writes`, with its encoding. `None` if all are of closed days.
    pub fn prepare_rows(&mut self, writes: Vec<RowWrite>) -> Option<(Catalog, Bytes)> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for RowWrite { table, key, state } in writes {
            if !self.latest.has_closed(table, &key) {
                by_key.entry((table, key)).or_default().push(state);
            }
        }
        let catalog = self.latest.catalog();
        let mut by_size = Vec::from_iter(by_key);
        by_size.sort_by_cached_key(|((table, key), _)| catalog.row_bytes(*table, key));
        // Writes to the largest of many rows stand beside those rows' versions, until a sweep.
        let (mut rewritten, mut beside, mut bytes) = (Vec::new(), Vec::new(), 0);
        for ((table, key), writes) in by_size {
            bytes += catalog.row_bytes(table, &key);
            if bytes <= EDIT_BYTES {
                rewritten.push(self.merged_row(table, key, &writes).as_version());
            } else {
                let mut state = RowState::default();
                state.absorb(&writes);
                beside.push(RowWrite { table, key, state }.as_version());
            }
        }
        self.draft_versions(&rewritten, &beside)
    }

    /// Adds `versions` of updates to `delta`, in place of none. Returns the versions that they rest on.
    pub(super) fn add_versions(
        &self,
        author: &mut Author,
        versions: &[Edit],
        delta: &mut Catalog,
    ) -> Result<Vec<Dot>, Refusal> {
        if versions.is_empty() {
            return Ok(Vec::new());
        }
        let added = author.write(self.latest.app(), &Catalog::default(), versions);
        let added = added.map_err(|error| Refusal::Invalid(error.to_string()))?;
        delta.merge(&added);
        let of_key =
            |it: RowWrite| self.latest.catalog().table(it.table.versions()).presences(it.key);
        Ok(added.row_writes(&self.vocabulary).flat_map(of_key).collect())
    }

    /// The keys that `edit` writes, and that have too many versions already.
    pub fn piled_rows(&self, edit: &Catalog) -> Vec<(RelationId, Key)> {
        if self.latest.contested_rows().is_empty() {
            return Vec::new();
        }
        let is_piled = |(table, key): &(RelationId, Key)| {
            self.latest.catalog().table(table.versions()).get(key).nth(VERSIONS_MAX).is_some()
        };
        edit.row_writes(&self.vocabulary).map(|it| (it.table, it.key)).filter(is_piled).collect()
    }

    /// Joins the versions of as many of these keys as one edit can hold, or removes them if their day has closed.
    pub fn join_versions(&mut self, keys: Vec<(RelationId, Key)>, io: &mut Io) {
        let (mut edits, mut bytes) = (Vec::new(), 0);
        for (table, key) in keys {
            if bytes > EDIT_BYTES {
                break;
            } else if self.latest.has_closed(table, &key) {
                let state = self.latest.catalog().row_state(table, &key);
                let is_contested =
                    self.latest.catalog().table(table.versions()).get(&key).count() > 1;
                // A sweep names a lone remnant only if the table has too many.
                edits.push(
                    match self.remnant(table, &state).filter(|it| is_contested || *it != state) {
                        Some(state) => RowWrite { table, key, state }.as_version(),
                        None => Edit::Delete { table: table.versions(), key },
                    },
                );
            } else {
                // The removal of each version joins those that are left.
                let count = self.latest.catalog().table(table.versions()).get(&key).count();
                bytes +=
                    self.latest.catalog().row_bytes(table, &key) * count.div_ceil(VERSIONS_MAX);
                edits.push(self.merged_row(table, key, &[]).as_version());
            }
        }
        if let Some((edit, bytes)) = self.draft_versions(&edits, &[]) {
            io.note("rows_swept");
            self.commit(edit, bytes, &DotSet::new(), io);
        }
    }

    /// An edit whose `edits` replace their keys' versions, and whose others stand `beside` theirs.
    fn draft_versions(&mut self, edits: &[Edit], beside: &[Edit]) -> Option<(Catalog, Bytes)> {
        let mut drafts = [(self.latest.catalog(), edits), (&Catalog::default(), beside)]
            .map(|(base, edits)| {
                let draft = || self.rows.author.write(&self.vocabulary, base, edits);
                (!edits.is_empty()).then(draft).map(|it| it.expect("the keys have been checked"))
            })
            .into_iter()
            .flatten();
        let mut edit = drafts.next()?;
        drafts.for_each(|it| _ = edit.merge(&it));
        let bytes = stored::encode(&edit);
        Some((edit, bytes))
    }

    /// The log and the checkpoint hold values that have been overwritten since, and a quiet edge would keep them.
    fn cut_old_log(&mut self, io: &mut Io) {
        let (due, position) = self.rows.cut;
        if io.now < due {
            return;
        }
        let old = self.log.shared_through(position, &self.lone.positions());
        if !old.is_empty() {
            io.note("old_edits_forgotten");
            self.checkpoint(io.disk);
            old.into_iter().for_each(|position| self.log.remove(position, io.disk));
        }
        self.rows.cut = (io.now + self.tuning.forget_ms, self.log.appended_count());
    }

    /// Now and then, joins the versions of keys that have several, and removes the rows of closed days.
    /// Only then do the values that they have beaten leave.
    pub fn sweep_rows(&mut self, seat: EdgeId, io: &mut Io) {
        if !self.vocabulary.has_device_tables() {
            return;
        }
        self.cut_old_log(io);
        self.rows.rounds += 1;
        if self.rows.rounds < 2 + 2 * (seat.0 % SWEEP_PERIODS) {
            return;
        }
        self.rows.rounds = 0;
        let latest = &self.latest;
        let closed = latest.app().device_tables().flat_map(|table| {
            let (edits, mut remnants) = (&*self, 0);
            let is_due = move |key: &&Key| {
                let state = latest.catalog().row_state(table, key);
                let is_remnant = !state.is_present() && edits.remnant(table, &state) == Some(state);
                remnants += usize::from(is_remnant);
                !is_remnant || remnants > REMNANTS_MAX
            };
            let due = latest.closed_rows(table).filter(is_due).take(SWEPT_KEYS_MAX);
            due.map(move |key| (table, key.clone()))
        });
        let contested = latest.contested_rows().iter().take(SWEPT_KEYS_MAX).cloned();
        let untidy = closed.chain(contested).collect();
        let before = std::mem::replace(&mut self.rows.untidy, untidy);
        self.join_versions(before.intersection(&self.rows.untidy).cloned().collect(), io);
    }
}

impl Edge {
    /// The rows that an exporter asks for. `None` unless it exports that device table.
    pub fn rows_for_export(&self, request: &RowsRequest) -> Option<RowsPage> {
        let (table, Edits { latest, safe, vocabulary, .. }) = (request.table, &self.state.edits);
        let is_exported = |it: &&Relation| it.is_device_table() && it.is_exported();
        vocabulary.get(table).filter(is_exported)?;
        let (mut last, is_open) =
            (request.after.as_ref(), |key: &Key| !latest.has_closed(table, key));
        let (catalog, keys): (_, Box<dyn Iterator<Item = &Key>>) = match &request.keys {
            // A write can be exported before this edge knows it to be safe.
            Some(keys) => (latest.catalog(), Box::new(keys.iter())),
            None => {
                let start = last.cloned().unwrap_or_else(|| Key::new([]));
                let entries = safe.catalog().table(table.versions()).entries_from(start);
                let keys = entries
                    .filter_map(move |(key, ..)| (last.replace(key) != Some(key)).then_some(key));
                (safe.catalog(), Box::new(keys.filter(move |key| is_open(key))))
            }
        };
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for key in keys.take(PAGE_KEYS_MAX) {
            let mut state = RowState::default();
            state.absorb(&is_open(key).then(|| catalog.row_state(table, key)));
            rows.push(RowWrite { table, key: key.clone(), state }.encode());
            bytes += catalog.row_bytes(table, key);
            if bytes > EDIT_BYTES {
                break;
            }
        }
        let charter = &self.state.amendments.charter;
        let calendar = Calendar { today: None, agreed: charter.date };
        let seen = latest.catalog().seen().clone();
        Some(RowsPage { restoration: charter.restoration, calendar, rows, seen })
    }
}
