//! Writes to the rows of device tables, as edits of their versions.
//!
//! Any edge may take any write, any number of times: it inserts the join of the write and of the versions
//! that it has, in place of those. Edges that do so apart leave a key with several, which readers join.
//!
//! Invariant: a version is removed only by an edit that inserts one above it, or because its day has closed.
//! Cost: each write sends its whole row to every edge.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_flow::{Author, Catalog, Edit, Key, RelationId, RowWrite};
use driftwood_lattice::{DotSet, Lattice, RowState};

use super::Edits;
use crate::{EdgeId, Millis, edge::Io, stored};

/// About the most rows that one edit rewrites. A batch must be able to enclose it.
const EDIT_BYTES: usize = 2 << 20;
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
    /// All that this edge knows of a row, with `write` merged in.
    pub fn merged_row(&self, mut write: RowWrite) -> RowWrite {
        write.state.merge(&self.latest.catalog().row_state(write.table, &write.key));
        write
    }

    /// Whether this edge has `write`, or has no more use for it.
    pub fn has_row(&self, RowWrite { table, key, state }: &RowWrite) -> bool {
        self.latest.has_closed(*table, key)
            || self.latest.catalog().row_state(*table, key).covers(state)
    }

    /// Whether devices are sent `write`, or never will be.
    pub fn publishes_row(&self, RowWrite { table, key, state }: &RowWrite) -> bool {
        self.latest.has_closed(*table, key)
            || self.safe.catalog().row_state(*table, key).covers(state)
    }

    /// The edit that takes checked `writes`, with its encoding. `None` if all are of closed days.
    pub fn prepare_rows(&mut self, writes: Vec<RowWrite>) -> Option<(Catalog, Bytes)> {
        let mut by_key = BTreeMap::<_, RowState<_>>::new();
        for RowWrite { table, key, state } in writes {
            if !self.latest.has_closed(table, &key) {
                by_key.entry((table, key)).or_default().merge(&state);
            }
        }
        let catalog = self.latest.catalog();
        let bytes: usize = by_key.keys().map(|(table, key)| catalog.row_bytes(*table, key)).sum();
        // Small writes to many large rows stand beside those rows' versions, until a sweep.
        let rewrites = bytes <= EDIT_BYTES;
        let edits = Vec::from_iter(by_key.into_iter().map(|((table, key), state)| {
            let write = RowWrite { table, key, state };
            if rewrites { self.merged_row(write) } else { write }.as_version()
        }));
        self.draft_versions(&edits, rewrites)
    }

    fn draft_versions(&mut self, edits: &[Edit], replaces: bool) -> Option<(Catalog, Bytes)> {
        let base = if replaces { self.latest.catalog() } else { &Catalog::default() };
        let edit = self.rows.author.write(&self.vocabulary, base, edits);
        let edit = edit.expect("the keys have been checked");
        (!edits.is_empty()).then(|| (stored::encode(&edit), edit)).map(|(bytes, it)| (it, bytes))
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
        let (mut edits, mut bytes) = (Vec::new(), 0);
        for (table, key) in before.intersection(&self.rows.untidy).cloned() {
            if bytes > EDIT_BYTES {
                break;
            } else if latest.has_closed(table, &key) {
                edits.push(Edit::Delete { table: table.versions(), key });
            } else {
                bytes += latest.catalog().row_bytes(table, &key);
                let unchanged = RowWrite { table, key, state: RowState::default() };
                edits.push(self.merged_row(unchanged).as_version());
            }
        }
        if let Some((edit, bytes)) = self.draft_versions(&edits, true) {
            io.note("rows_swept");
            self.commit(edit, bytes, &DotSet::new(), io);
        }
    }
}
