//! Gives a sliced view the rows and keys that were there before it, a part at a time.
//!
//! Each variable is gone through in the order of its keys. Invariant: a change of a key that has been
//! passed is taken in as usual, and any other is ignored, since it will be met later.

use super::Publication;
use crate::{
    Catalog, Key, RelationId, Value,
    inputs::tallies::{Rise, Tallies},
    rows::versions,
};

impl Publication {
    pub fn is_loaded(&self) -> bool {
        self.unloaded.is_empty()
    }

    /// Loads up to about so many more rows or keys of one variable. No rise may be waiting.
    pub fn load_part(&mut self, rows_max: usize, catalog: &Catalog, tallies: &mut Tallies) {
        let Some((variable, first)) = self.unloaded.pop_first() else { return };
        let next = match self.scans.get(&variable).map(|it| it.relation.is_device_table()) {
            Some(true) => self.load_merged_rows(variable, first, rows_max, catalog, tallies),
            Some(false) => self.load_rows(variable, &first, rows_max, catalog, tallies),
            None => self.load_keys(variable, &first, rows_max, tallies),
        };
        self.unloaded.extend(next.map(|next| (variable, next)));
    }

    /// Whether loading has yet to reach the key with which `row` starts.
    pub(super) fn is_ahead(&self, variable: RelationId, row: &[Value]) -> bool {
        self.unloaded.get(&variable).is_some_and(|next| row >= &**next)
    }

    /// Returns the first key that is left.
    fn load_rows(
        &mut self,
        table: RelationId,
        first: &Key,
        rows_max: usize,
        catalog: &Catalog,
        tallies: &mut Tallies,
    ) -> Option<Key> {
        let mut entries = catalog.table(table).entries_from(first.clone()).peekable();
        let mut losers = Vec::new();
        for _ in 0..rows_max {
            let Some(&(key, ..)) = entries.peek() else { break };
            losers.clear();
            while let Some((_, presence, incarnation)) = entries.next_if(|next| next.0 == key) {
                let shadows = losers.iter().map(|&loser| (loser, presence));
                self.slices_mut().shadows.extend(shadows);
                let scan = &self.scans[&table];
                if scan.relation.picks_one() && entries.peek().is_some_and(|next| next.0 == key) {
                    losers.push(presence);
                } else {
                    self.feed(scan.source, None, Some(scan.derive(presence, incarnation)), tallies);
                }
            }
        }
        self.run(tallies);
        entries.next().map(|(key, ..)| key.clone())
    }

    fn load_merged_rows(
        &mut self,
        table: RelationId,
        first: Key,
        rows_max: usize,
        catalog: &Catalog,
        tallies: &mut Tallies,
    ) -> Option<Key> {
        let relation = self.scans[&table].relation.clone();
        let mut rows = versions::starting_at(catalog.table(table.versions()), &relation, first);
        for (_, shown) in rows.by_ref().take(rows_max) {
            let scan = &self.scans[&table];
            self.feed(scan.source, None, scan.blanked(shown), tallies);
        }
        self.run(tallies);
        rows.next().map(|(key, _)| key.clone())
    }

    fn load_keys(
        &mut self,
        tally: RelationId,
        first: &Key,
        keys_max: usize,
        tallies: &mut Tallies,
    ) -> Option<Key> {
        tallies.follow(tally);
        let mut levels = tallies.get(tally)?.levels_from(first);
        for (key, level) in levels.by_ref().take(keys_max) {
            self.scan_rise(&Rise::first(tally, key, level));
        }
        levels.next().map(|(key, _)| key.clone())
    }
}
