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
}

impl RowEdits {
    pub fn new(run: u64) -> Self {
        Self { author: Author::new(run.into()), rounds: 0, untidy: BTreeSet::new(), cut: (0, 0) }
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
                edits.push(Edit::Delete { table: table.versions(), key });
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
            latest.closed_rows(table).take(SWEPT_KEYS_MAX).map(move |key| (table, key.clone()))
        });
        let contested = latest.contested_rows().iter().take(SWEPT_KEYS_MAX).cloned();
        let before = std::mem::replace(&mut self.rows.untidy, closed.chain(contested).collect());
        self.join_versions(before.intersection(&self.rows.untidy).cloned().collect(), io);
    }
}

impl Edge {
    /// The safe rows that an exporter asks for. `None` unless it exports that device table.
    pub fn rows_for_export(&self, RowsRequest { table, after }: &RowsRequest) -> Option<RowsPage> {
        let replica = self.state.edits.safe.replica();
        let is_exported = |it: &&Relation| it.is_device_table() && it.is_exported();
        self.state.edits.vocabulary.get(*table).filter(is_exported)?;
        let (catalog, mut last) = (replica.catalog(), after.as_ref());
        let (mut rows, mut bytes) = (Vec::new(), 0);
        let start = after.clone().unwrap_or_else(|| Key::new([]));
        for (key, ..) in catalog.table(table.versions()).entries_from(start) {
            if rows.len() == PAGE_KEYS_MAX || bytes > EDIT_BYTES {
                break;
            } else if last.replace(key) != Some(key) {
                let mut state = RowState::default();
                state.absorb([&catalog.row_state(*table, key)]);
                bytes += catalog.row_bytes(*table, key);
                rows.push(RowWrite { table: *table, key: key.clone(), state }.encode());
            }
        }
        let charter = &self.state.amendments.charter;
        let calendar = Calendar { today: None, agreed: charter.date };
        let is_whole = self.state.edits.unsettled.reaches_every_edge;
        Some(RowsPage { restoration: charter.restoration, is_whole, calendar, rows })
    }
}
