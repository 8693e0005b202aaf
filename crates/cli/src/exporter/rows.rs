//! Device tables at the destination.
//!
//! Writes come in any order, so the table `driftwood_export_rows` keeps each key's state, deleted or not.
//! It also lists the keys that have yet to be [compared](super::compare) with the edges'.
//!
//! Invariant: the application's table has the rows of those states, but for any that it has refused.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use driftwood::lattice::RowState;
use driftwood_flow::{Calendar, Column, Key, Relation, RelationId, Row, RowWrite, Type, Value};

use super::sink::Transaction;

pub const TABLE: &str = "driftwood_export_rows";
pub const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS driftwood_export_rows (
    tally BIGINT, key BYTEA, state BYTEA NOT NULL, PRIMARY KEY (tally, key))";

/// Leaves out each [`Note`] that has nothing to compare.
pub const IS_LISTED: &str = "(tally >= 0 OR length(state) > 8)";

/// Rows in one statement. Each may have 64 KB.
const ROWS_MAX: usize = 2000;

/// The most that the keys of one request take. An edge refuses a body of over 256 KB.
const ASKED_BYTES_MAX: usize = 200 << 10;

/// The rows of [`TABLE`] that have this `tally`.
#[derive(Clone, Copy)]
pub struct Section(pub i64);

/// The commits whose writes can be compared with an edge's rows.
#[derive(Clone, Copy)]
pub struct Span {
    /// The edges may have lost the writes up to this one, so the destination may have their only copy.
    pub doubted: u64,
    /// The edge has every later write up to this one.
    pub horizon: u64,
}

/// The first and the last commit that have written a key since an edge had it alike.
#[derive(Clone, Copy)]
struct Note {
    first: u64,
    /// `None` if there is nothing to compare until the next write.
    last: Option<u64>,
}

impl Note {
    /// The destination has a write that an edge has lacked, and keeps it.
    const AHEAD: Self = Self { first: 0, last: None };

    fn encode(self) -> Vec<u8> {
        [self.first].into_iter().chain(self.last).flat_map(u64::to_be_bytes).collect()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (first, rest) = bytes.split_first_chunk()?;
        let last = rest.first_chunk().copied().map(u64::from_be_bytes);
        Some(Self { first: u64::from_be_bytes(*first), last })
    }
}

/// A key that is not as an edge has it.
#[derive(Hash)]
pub struct Difference {
    /// The key, with the edge's state.
    theirs: Stored,
    /// The last commit that has written it.
    commit: u64,
}

/// A key of a device table, and its state, as the destination keeps them.
pub type Stored = (Vec<u8>, Vec<u8>);

/// What a key of the application's table should have.
pub struct Outcome {
    pub stored_key: Vec<u8>,
    pub key: Key,
    pub row: Option<Row>,
}

/// One device table, under the name that it has at the destination.
pub struct Table {
    pub id: RelationId,
    pub relation: Relation,
}

impl Table {
    /// Each key with its state.
    fn states(&self) -> Section {
        Section(self.id.0.into())
    }

    /// Each key that has yet to be compared, with its [`Note`]. Earlier releases ignore those.
    fn checks(&self) -> Section {
        Section(!self.states().0)
    }

    /// Merges `writes`, each as a key with its state, in that `commit`.
    pub fn merge(
        &self,
        writes: &[(Key, Value)],
        commit: u64,
        transaction: &mut dyn Transaction,
    ) -> Result<()> {
        for writes in writes.chunks(ROWS_MAX) {
            let mut by_key = BTreeMap::<_, Vec<_>>::new();
            for (encoded, _) in writes {
                let write = RowWrite::decode(self.id, encoded).context("a row is damaged")?;
                by_key.entry(postcard::to_stdvec(&write.key)?).or_default().push(write.state);
            }
            let keys = Vec::from_iter(by_key.keys().cloned());
            let before = BTreeMap::from_iter(transaction.row_states(self.states(), &keys)?);
            let merged = |(key, writes): (Vec<u8>, Vec<_>)| {
                let mut state =
                    before.get(&key).map(|it| decode(it)).transpose()?.unwrap_or_default();
                state.absorb(&writes);
                Ok((key, state.encode()))
            };
            let stored = by_key.into_iter().map(merged).collect::<Result<Vec<_>>>()?;
            transaction.set_row_states(self.states(), &stored)?;
            self.leave_unchecked(keys, commit, transaction)?;
            self.show(stored, transaction)?;
        }
        Ok(())
    }

    fn leave_unchecked(
        &self,
        keys: Vec<Vec<u8>>,
        commit: u64,
        transaction: &mut dyn Transaction,
    ) -> Result<()> {
        let notes = self.notes(&keys, transaction)?;
        let noted = |key| {
            let first = notes.get(&key).map_or(commit, |it: &Note| it.first);
            (key, Note { first, last: Some(commit) }.encode())
        };
        transaction.set_row_states(self.checks(), &Vec::from_iter(keys.into_iter().map(noted)))
    }

    fn notes(
        &self,
        keys: &[Vec<u8>],
        transaction: &mut dyn Transaction,
    ) -> Result<BTreeMap<Vec<u8>, Note>> {
        let stored = transaction.row_states(self.checks(), keys)?.into_iter();
        Ok(stored.filter_map(|(key, note)| Some((key, Note::decode(&note)?))).collect())
    }

    /// The next keys that have yet to be compared, as many as one request can name.
    pub fn unchecked(
        &self,
        after: &[u8],
        transaction: &mut dyn Transaction,
    ) -> Result<Vec<Vec<u8>>> {
        let (keys, mut bytes) = (transaction.row_keys(self.checks(), after, ROWS_MAX)?, 0);
        let fits = |key: &Vec<u8>| {
            bytes += key.len();
            bytes <= ASKED_BYTES_MAX
        };
        Ok(keys.into_iter().take_while(fits).collect())
    }

    /// Compares keys with an edge's `states`. It mends each difference that `has_lasted`, and returns the others.
    /// The edge's state replaces the key's own, unless the edges may have lost a write of it. Then the two are merged.
    pub fn check(
        &self,
        states: &[RowWrite],
        span: Span,
        has_lasted: impl Fn(&Difference) -> bool,
        transaction: &mut dyn Transaction,
    ) -> Result<Vec<Difference>> {
        let keys = stored_keys(states)?;
        let notes = self.notes(&keys, transaction)?;
        let before = BTreeMap::from_iter(transaction.row_states(self.states(), &keys)?);
        let (mut checked, mut ahead, mut taken, mut left) = (vec![], vec![], vec![], vec![]);
        for (key, RowWrite { state: theirs, .. }) in keys.into_iter().zip(states) {
            let Some(&Note { first, last: Some(commit) }) = notes.get(&key) else { continue };
            if commit > span.horizon {
                continue;
            }
            // Edges have no row of a closed day, and none that a restore has undone.
            if theirs.is_unwritten() || theirs.is_update() {
                checked.push(key);
                continue;
            }
            let own = before.get(&key).map(|it| decode(it)).transpose()?.unwrap_or_default();
            let mut mended = theirs.clone();
            if first <= span.doubted {
                mended.clone_from(&own);
                mended.absorb([theirs]);
            }
            if !is_alike(&own, &mended) {
                let difference = Difference { theirs: (key.clone(), theirs.encode()), commit };
                if !has_lasted(&difference) {
                    left.push(difference);
                    continue;
                }
                taken.push((key.clone(), mended.encode()));
            }
            match theirs.has(&mended) {
                true => checked.push(key),
                false => ahead.push((key, Note::AHEAD.encode())),
            }
        }
        transaction.remove_row_states(self.checks(), &checked)?;
        transaction.set_row_states(self.checks(), &ahead)?;
        transaction.set_row_states(self.states(), &taken)?;
        self.show(taken, transaction).map(|()| left)
    }

    /// Takes in the edges' `states`, and returns their stored keys. If the cluster `is_restored`, each replaces its
    /// key's own. A row changes only by what the destination lacked.
    pub fn load(
        &self,
        states: &[RowWrite],
        is_restored: bool,
        transaction: &mut dyn Transaction,
    ) -> Result<Vec<Vec<u8>>> {
        let keys = stored_keys(states)?;
        let notes = self.notes(&keys, transaction)?;
        let before = BTreeMap::from_iter(transaction.row_states(self.states(), &keys)?);
        let (mut stored, mut shown, mut ahead) = (Vec::new(), Vec::new(), Vec::new());
        for (key, RowWrite { state: theirs, .. }) in keys.iter().zip(states) {
            let mut state = before.get(key).map(|it| decode(it)).transpose()?.unwrap_or_default();
            let is_news = !state.has(theirs);
            state.absorb([theirs]);
            shown.extend(is_news.then(|| (key.clone(), state.encode())));
            let kept = if is_restored { theirs } else { &state };
            stored.push((key.clone(), kept.encode()));
            if !theirs.has(kept) && !notes.contains_key(key) {
                ahead.push((key.clone(), Note::AHEAD.encode()));
            }
        }
        transaction.set_row_states(self.checks(), &ahead)?;
        transaction.set_row_states(self.states(), &stored)?;
        self.show(shown, transaction).map(|()| keys)
    }

    /// Has any insert beat the keys that are not `loaded`, and that the edges would have by their `calendar`.
    pub fn demote_others(
        &self,
        loaded: &HashSet<Vec<u8>>,
        calendar: Calendar,
        transaction: &mut dyn Transaction,
    ) -> Result<()> {
        let mut after = Vec::new();
        while let mut keys = transaction.row_keys(self.states(), &after, ROWS_MAX)?
            && let Some(last) = keys.last()
        {
            after.clone_from(last);
            keys.retain(|it| !loaded.contains(it));
            let mut demoted = Vec::new();
            for (key, state) in transaction.row_states(self.states(), &keys)? {
                if !self
                    .relation
                    .retention
                    .has_closed(&postcard::from_bytes::<Key>(&key)?, calendar)
                {
                    demoted.push((key, decode(&state)?.as_oldest().encode()));
                }
            }
            transaction.set_row_states(self.states(), &demoted)?;
        }
        Ok(())
    }

    /// Sets each column that `is_new` in the rows that the table has. One that somebody has erased stays away, and
    /// one that a restore has undone keeps its other values.
    pub fn fill_columns(&self, is_new: &[bool], transaction: &mut dyn Transaction) -> Result<()> {
        let is_written = |&at: &usize| at < self.relation.key_len || is_new[at];
        let places = Vec::from_iter((0..is_new.len()).filter(is_written));
        let mut narrow = self.relation.clone();
        narrow.columns = places.iter().map(|&at| self.relation.columns[at].clone()).collect();
        let mut after = Vec::new();
        while places.len() > narrow.key_len
            && let keys = transaction.row_keys(self.states(), &after, ROWS_MAX)?
            && let Some(last) = keys.last()
        {
            after.clone_from(last);
            let (mut shown, mut rows) = (Vec::new(), Vec::new());
            for (key, state) in transaction.row_states(self.states(), &keys)? {
                let row =
                    self.relation.row_in(&postcard::from_bytes::<Key>(&key)?, &decode(&state)?);
                if let Some(row) = row {
                    rows.push(Row::new(places.iter().map(|&at| row[at].clone())));
                    shown.push(key);
                }
            }
            let refused = transaction.update_rows(&narrow, &rows)?;
            self.show_keys(
                &Vec::from_iter(refused.into_iter().map(|at| shown[at].clone())),
                transaction,
            )?;
        }
        Ok(())
    }

    /// Writes every row again.
    pub fn show_all(&self, transaction: &mut dyn Transaction) -> Result<()> {
        let mut after = Vec::new();
        while let keys = transaction.row_keys(self.states(), &after, ROWS_MAX)?
            && let Some(last) = keys.last()
        {
            after.clone_from(last);
            self.show_keys(&keys, transaction)?;
        }
        Ok(())
    }

    /// Writes the rows that these keys have now.
    pub fn show_keys(&self, keys: &[Vec<u8>], transaction: &mut dyn Transaction) -> Result<()> {
        self.show(transaction.row_states(self.states(), keys)?, transaction)
    }

    fn show(&self, stored: Vec<Stored>, transaction: &mut dyn Transaction) -> Result<()> {
        if stored.is_empty() {
            return Ok(());
        }
        let outcome = |(stored_key, state): Stored| {
            let key: Key = postcard::from_bytes(&stored_key)?;
            let row = self.relation.row_in(&key, &decode(&state)?);
            Ok(Outcome { stored_key, key, row })
        };
        let outcomes = stored.into_iter().map(outcome).collect::<Result<Vec<_>>>()?;
        transaction.put_rows(&self.relation, &outcomes)
    }
}

fn stored_keys(states: &[RowWrite]) -> Result<Vec<Vec<u8>>> {
    Ok(states.iter().map(|it| postcard::to_stdvec(&it.key)).collect::<Result<_, _>>()?)
}

fn is_alike(one: &RowState<Value>, other: &RowState<Value>) -> bool {
    one.has(other) && other.has(one)
}

fn decode(state: &[u8]) -> Result<RowState<Value>> {
    RowState::decode(state).with_context(|| format!("a state in {TABLE} is damaged"))
}

/// `table` with one more column, for [`Outcome::note`].
pub fn with_note(table: &Relation) -> Relation {
    let mut table = table.clone();
    table.columns.push(Column::new("driftwood_row", Type::Bytes));
    table
}

impl Outcome {
    /// 1 if the key has a row and otherwise 0, and then the stored key.
    pub fn note(&self) -> Value {
        [&[u8::from(self.row.is_some())][..], &self.stored_key].concat().as_slice().into()
    }
}
