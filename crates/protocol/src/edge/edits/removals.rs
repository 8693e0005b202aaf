//! Which rows of each key have been removed lately, so that a new edit of that key can stand alone.
//!
//! A table does not know which key a dead row had. But an edit can reach an edge before the earlier
//! edits of its key, or outlive them: its stamp can be committed anywhere.
//! Rows that those edits removed would then show again. So a new insert or delete repeats the
//! removals listed here, and [waits](super::deferred) for the edits whose removals are not listed.
//!
//! Invariant: every row that is dead in the latest tables is listed under its key, or was removed by
//! an edit in that key's `unlisted` or in the common one. Cost: bounded by the two constants.

use std::collections::{VecDeque, hash_map::Entry};

use driftwood_flow::{Catalog, Key, RelationId};
use driftwood_lattice::{Dot, DotRun, DotSet, Lattice};
use foldhash::HashMap;

use super::{encoding::listed_removals, log::Origin};

/// The most removals that an edit repeats for one key.
const ROWS_PER_KEY_MAX: usize = 16;
/// A few MB in all.
const KEYS_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct Removals {
    by_key: HashMap<(RelationId, Key), OfKey>,
    /// The keys of `by_key`, oldest first.
    keys: VecDeque<(RelationId, Key)>,
    unlisted: Unlisted,
}

#[derive(Default)]
struct OfKey {
    /// Oldest first.
    listed: VecDeque<Removal>,
    unlisted: Unlisted,
}

#[derive(Clone, Copy)]
pub(super) struct Removal {
    /// The row's presence dot.
    pub row: Dot,
    /// One dot of the edit that removed it. An edge has all of an edit or none.
    pub edit: Dot,
}

/// Edits whose removals are not listed. Each stands with all earlier dots of its author, so that
/// this takes one run for each author.
#[derive(Default)]
struct Unlisted(DotSet);

impl Unlisted {
    fn add(&mut self, edit: Dot) {
        self.0.insert_run(DotRun { actor: edit.actor, first: 1, last: edit.seq });
    }
}

impl Removals {
    /// Notes what `edit`, whose encoding is `bytes`, is about to remove from `latest`.
    pub fn note(&mut self, origin: Origin, edit: &Catalog, bytes: &[u8], latest: &Catalog) {
        if origin == Origin::Difference {
            // A checkpoint or a peer's state does not say which keys its dead rows had.
            return edit.seen().runs().for_each(|run| self.unlisted.add(run.end()));
        }
        let Some(name) = edit.seen().iter().next() else { return };
        // It may remove a row that has not arrived, whose key only the edit itself can tell.
        let mut absent = Vec::new();
        if latest.lacks_some_killed_by(edit) {
            let listed = listed_removals(bytes);
            if listed.is_none() {
                self.unlisted.add(name);
            }
            for it in listed.unwrap_or_default() {
                let rows = it.rows.difference(latest.seen());
                let rows = rows.difference(latest.table(it.table).dead());
                if rows.len() > ROWS_PER_KEY_MAX as u64 {
                    self.unlisted.add(name);
                }
                let rows = rows.iter().take(ROWS_PER_KEY_MAX);
                absent.extend(rows.map(|row| (it.table, it.key.clone(), row)));
            }
        }
        for (table, key, row) in latest.rows_removed_by(edit).chain(absent) {
            // The row that replaces it is the dot that peers acknowledge with an update of it.
            let name = edit.table(table).get(&key).next().map_or(name, |(presence, _)| presence);
            let of_key = match self.by_key.entry((table, key)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    self.keys.push_back(entry.key().clone());
                    entry.insert(OfKey::default())
                }
            };
            if of_key.listed.len() == ROWS_PER_KEY_MAX {
                of_key.listed.pop_front().into_iter().for_each(|it| of_key.unlisted.add(it.edit));
            }
            of_key.listed.push_back(Removal { row, edit: name });
            if self.keys.len() > KEYS_MAX {
                self.forget_oldest_key();
            }
        }
    }

    fn forget_oldest_key(&mut self) {
        if let Some(of_key) = self.keys.pop_front().and_then(|key| self.by_key.remove(&key)) {
            self.unlisted.0.merge(&of_key.unlisted.0);
            of_key.listed.iter().for_each(|removal| self.unlisted.add(removal.edit));
        }
    }

    /// The listed removals of a key. Adds the edits that hold its older ones to `unlisted`.
    pub fn of_key(
        &self,
        table: RelationId,
        key: Key,
        unlisted: &mut DotSet,
    ) -> impl Iterator<Item = Removal> + use<'_> {
        let of_key = self.by_key.get(&(table, key));
        of_key.inspect(|it| _ = unlisted.merge(&it.unlisted.0));
        of_key.into_iter().flat_map(|it| it.listed.iter().copied())
    }

    /// The edits that may have removed a row of any key.
    pub fn unlisted(&self) -> &DotSet {
        &self.unlisted.0
    }
}
