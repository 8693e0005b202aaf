//! The rows of a view, or of one factor of it, in order.
//!
//! A holder that has merged the states of replicas which knew different updates may have two
//! versions of one row, until either replica learns of both.
//!
//! Invariant: where keys are unique, the greatest row of each key is shown and no other.
//! Cost: logarithmic for each change.

use driftwood_lattice::table::Abbreviation;

use crate::{
    Row, Value, abbreviate,
    graph::{Bag, Batch, Sign},
    read::Census,
};

/// What a view shows.
pub(crate) struct Output {
    rows: Bag<Entry>,
    /// How many leading columns identify a row, if versions of one row may meet here.
    key_len: Option<usize>,
    /// Of the rows shown.
    census: Census,
}

/// A row behind the abbreviation of its key, which nearly always settles a comparison without a visit to the row.
type Entry = (Abbreviation, Row);

impl Output {
    pub fn new(key_len: Option<usize>) -> Self {
        Self { rows: Bag::default(), key_len, census: Census::default() }
    }

    pub fn census(&self) -> &Census {
        &self.census
    }

    /// Takes in changes, and adds to `shown` what they do to the rows shown.
    pub fn apply(&mut self, changes: &Batch<Row>, shown: &mut Batch<Row>) {
        for (row, sign) in changes.iter() {
            // Rivals lie together, and nearly always there is none.
            let start = self.abbreviate(row);
            let is_near = |(other, _): &Entry| *other == start;
            let look = |beside: [Option<&_>; 2]| beside.into_iter().flatten().any(is_near);
            let Some(may_have_rival) = self.rows.apply_beside((start, row.clone()), sign, look)
            else {
                continue;
            };
            let rival = if may_have_rival { self.greatest_rival(row).cloned() } else { None };
            if rival.as_ref().is_some_and(|rival| rival > row) {
                continue;
            }
            let (before, after) = match sign {
                Sign::Added => (rival, Some(row.clone())),
                Sign::Removed => (Some(row.clone()), rival),
            };
            before.iter().for_each(|row| self.census.apply(row, Sign::Removed));
            after.iter().for_each(|row| self.census.apply(row, Sign::Added));
            shown.replace(before, after);
        }
    }

    /// The rows shown that are not less than `start`, in order.
    pub fn rows_from(&self, start: &[Value]) -> impl Iterator<Item = Row> + use<'_> {
        let mut rows = self.all_from(start).peekable();
        std::iter::from_fn(move || {
            let mut entry = rows.next()?;
            while let Some(rival) = rows.next_if(|next| self.are_rivals(next, entry)) {
                entry = rival;
            }
            Some(entry.1.clone())
        })
    }

    fn greatest_rival(&self, row: &Row) -> Option<&Row> {
        let key = &row[..self.key_len?];
        self.all_from(key)
            .map(|(_, other)| other)
            .take_while(|other| other.starts_with(key))
            .filter(|other| *other != row)
            .last()
    }

    fn are_rivals(&self, a: &Entry, b: &Entry) -> bool {
        a.0 == b.0 && self.key_len.is_some_and(|len| a.1[..len] == b.1[..len])
    }

    fn all_from(&self, start: &[Value]) -> impl Iterator<Item = &Entry> + use<'_> {
        let first = (self.abbreviate(start), Row::new(start.iter().cloned()));
        self.rows.starting_at(&first)
    }

    fn abbreviate(&self, row: &[Value]) -> Abbreviation {
        abbreviate(self.key_len.and_then(|len| row.get(..len)).unwrap_or(row))
    }
}
