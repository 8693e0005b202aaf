//! What a peer lacks of a table, whole or a page at a time.
//!
//! Pages go by presence dot, which a row keeps for life. So the table may change between two of them:
//! together they still have every row and update that was there before the first, and has not died.
//! Cost: that of the rows which a page passes over.

use super::{Cell, FIRST_DOT, Record, Table};
use crate::{Dot, DotSet, Lattice};

impl<R: Record> Table<R> {
    /// The delta that brings up to date a peer which has merged the edits that minted `seen`.
    pub fn since(&self, seen: &DotSet) -> Self {
        let (mut delta, _) = self.page_since(seen, FIRST_DOT, &mut { usize::MAX }, |_| 0);
        delta.dead.merge(&self.dead);
        delta
    }

    /// The rows and updates of [`Self::since`] from the presence dot `start` on, without any
    /// removed dots.
    ///
    /// Each value's `size` is taken from `room`, and the page ends with the row that uses that up. Also
    /// returns where the next page starts, if the peer lacks more.
    pub fn page_since(
        &self,
        seen: &DotSet,
        start: Dot,
        room: &mut usize,
        size: impl Fn(&R::Value) -> usize,
    ) -> (Self, Option<Dot>) {
        let mut page = Self { key_len: self.key_len, ..Self::new() };
        let mut merging = page.merging(|_| {});
        let mut rows = self.live.starting_at(&start).peekable();
        let mut waiting = self.waiting.starting_at(&start).peekable();
        let is_unseen = |cell: &Cell<R::Value>| !seen.contains(cell.stamp.dot);
        loop {
            // No presence dot is both live and awaited, so the two lists interleave.
            let next_awaited = waiting.peek().map(|(presence, _)| *presence);
            let row = rows.next_if(|(presence, _)| next_awaited.is_none_or(|it| *presence < it));
            let (presence, whole, cells) = match row {
                Some((presence, row)) if !seen.contains(*presence) => {
                    (*presence, Some(row), vec![])
                }
                Some((presence, row)) => {
                    (*presence, None, row.updates().filter(is_unseen).collect())
                }
                None => {
                    let Some((presence, cells)) = waiting.next() else { break };
                    (*presence, None, cells.iter().filter(|it| is_unseen(it)).cloned().collect())
                }
            };
            if whole.is_none() && cells.is_empty() {
                continue;
            }
            if *room == 0 {
                return (page, Some(presence));
            }
            let values = whole.iter().flat_map(|it| it.row.values());
            *room =
                room.saturating_sub(values.chain(cells.iter().map(Cell::value)).map(&size).sum());
            match whole {
                Some(row) => merging.add_incarnation(presence, row),
                None => merging.add_cells(presence, &cells),
            }
        }
        (page, None)
    }
}
