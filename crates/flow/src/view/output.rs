//! The rows of a view, or of one factor of it, in order.
//!
//! A holder that has merged the states of replicas which knew different updates may have two
//! versions of one row, until either replica learns of both.
//!
//! Invariant: where keys are unique, the greatest row of each key is shown and no other.
//! Cost: logarithmic for each change.

use crate::{
    Row, Value,
    graph::{Bag, Batch, Sign},
    read::Census,
};

/// What a view shows.
pub(crate) struct Output {
    /// Each behind a copy of its first value, which nearly always settles a comparison without a
    /// visit to the row.
    rows: Bag<(Value, Row)>,
    /// How many leading columns identify a row, if versions of one row may meet here.
    key_len: Option<usize>,
    /// Of the rows shown.
    census: Census,
}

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
            let is_near =
                |(first, _): &(Value, Row)| self.key_len == Some(0) || Some(first) == row.first();
            let look = |beside: [Option<&_>; 2]| beside.into_iter().flatten().any(is_near);
            let Some(may_have_rival) = self.rows.apply_beside(entry(row.clone()), sign, look)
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
            let mut row = rows.next()?;
            while let Some(rival) =
                rows.next_if(|next| self.key_len.is_some_and(|n| next[..n] == row[..n]))
            {
                row = rival;
            }
            Some(row.clone())
        })
    }

    fn greatest_rival(&self, row: &Row) -> Option<&Row> {
        let key = &row[..self.key_len?];
        self.all_from(key)
            .take_while(|other| other.starts_with(key))
            .filter(|other| *other != row)
            .last()
    }

    fn all_from(&self, start: &[Value]) -> impl Iterator<Item = &Row> + use<'_> {
        self.rows.starting_at(&entry(Row::new(start.iter().cloned()))).map(|(_, row)| row)
    }
}

fn entry(row: Row) -> (Value, Row) {
    (row.first().cloned().unwrap_or_default(), row)
}
