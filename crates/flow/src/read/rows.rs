//! The current rows of a relation.
//!
//! Invariant: equal sets of rows read alike on every replica: in one order, with one digest.
//! Cost: counting is constant, probing and seeking are logarithmic, even for a product.

use std::{cmp::Ordering, collections::BTreeSet, fmt};

use xxhash_rust::xxh3::Xxh3Default;

use super::{Sorted, product::product, sorted::RowIter};
use crate::{Key, Row, Value, rows::versions, view::factors::Layout};

/// The rows of a variable or a view, borrowed from whoever keeps them.
///
/// They come in row order. Those of a product come in the order of its left side, then its right.
#[derive(Clone)]
pub struct Rows<'a> {
    pub(super) factors: Vec<Sorted<'a>>,
    pub(super) layout: Layout,
}

impl<'a> Rows<'a> {
    pub(crate) fn product(factors: Vec<Sorted<'a>>, layout: Layout) -> Self {
        Self { factors, layout }
    }

    pub(crate) fn of_variable(rows: Sorted<'a>, width: usize) -> Self {
        Self::product(vec![rows], Layout::whole(width))
    }

    pub(crate) fn withheld(width: usize) -> Self {
        Self::of_variable(Sorted::Withheld, width)
    }

    /// Whether there are none only because the view cannot be worked out. Tell a reader why, and
    /// never that the view is empty.
    pub fn are_withheld(&self) -> bool {
        matches!(self.factors[0], Sorted::Withheld)
    }

    /// How many there are, or `u64::MAX` if a product has more.
    pub fn len(&self) -> u64 {
        self.factors.iter().fold(1, |len, factor| len.saturating_mul(factor.len()))
    }

    /// How many columns each has.
    pub fn width(&self) -> usize {
        self.layout.width()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether `row` is one of them.
    pub fn contains(&self, row: &[Value]) -> bool {
        row.len() == self.layout.width()
            && self.factors.iter().zip(self.parts(row)).all(|(factor, part)| factor.contains(&part))
    }

    /// The values that the rows have in `columns`. None if the rows are withheld, or if that takes more
    /// than a million combinations of a product's sides.
    pub(crate) fn distinct(&self, columns: &[usize]) -> Option<BTreeSet<Key>> {
        let read = BTreeSet::from_iter(columns.iter().map(|&at| self.layout.places()[at].0));
        let count = read.iter().fold(1_u64, |all, &it| all.saturating_mul(self.factors[it].len()));
        // Of a side that has none of the columns, it matters only whether it has a row.
        let rows = self.combine(move |place, factor| match read.contains(&place) {
            true => factor.iter(),
            false => Box::new(factor.iter().take(1)),
        });
        let is_one_side = self.factors.iter().any(|factor| factor.len() >= count);
        let keys = rows.map(|row| Key::new(columns.iter().map(|&at| row[at].clone())));
        (!self.are_withheld() && (is_one_side || count <= 1 << 20)).then(|| keys.collect())
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = Row> + use<'a> {
        self.combine(|_, factor| factor.iter())
    }

    /// The next page: those that come after `row`'s key. The row may have changed or gone since.
    pub fn after(&self, row: &[Value]) -> impl Iterator<Item = Row> + use<'a> {
        self.after_with_prefix(row, &[])
    }

    /// Those that come after `row` and, like it, have `key` as their leading columns.
    pub fn after_with_prefix(
        &self,
        row: &[Value],
        key: &[Value],
    ) -> impl Iterator<Item = Row> + use<'a> {
        let (rows, mut parts, keys) = (self.clone(), self.parts(row), self.parts(key));
        // Only a factor's key marks the place, since the rest of its row may have changed.
        for ((part, factor), key) in parts.iter_mut().zip(&self.factors).zip(&keys) {
            *part = Row::new(part.iter().take(factor.key_len().max(key.len())).cloned());
        }
        // First those that differ from `row` only in the last factor, then in the last two, ...
        (0..parts.len()).rev().flat_map(move |turning| {
            let (parts, keys) = (parts.clone(), keys.clone());
            rows.combine(move |place, factor| {
                let (part, key) = (parts[place].clone(), keys[place].clone());
                let is_whole_key = part.len() >= factor.key_len();
                match place.cmp(&turning) {
                    Ordering::Less if is_whole_key => factor.with_prefix(part),
                    Ordering::Less => Box::new(std::iter::empty()),
                    Ordering::Equal => {
                        let rest = factor.after(part.clone(), key);
                        Box::new(rest.skip_while(move |row| is_whole_key && row.starts_with(&part)))
                    }
                    Ordering::Greater => factor.with_prefix(key),
                }
            })
        })
    }

    /// Whether they are a product's, which do not come in row order.
    pub fn is_product(&self) -> bool {
        self.factors.len() > 1
    }

    /// Those whose leading columns are `key`.
    pub fn with_prefix(&self, key: &[Value]) -> impl Iterator<Item = Row> + use<'a> {
        let rows: RowIter = match self.factors[..] {
            _ if key.len() > self.layout.width() => Box::new(std::iter::empty()),
            [only] => only.with_prefix(Row::new(key.iter().cloned())),
            _ => {
                let parts = self.parts(key);
                Box::new(self.combine(move |place, it| it.with_prefix(parts[place].clone())))
            }
        };
        rows
    }

    /// The same, with `None` for each deleted key of a device table, which costs as much to pass over as a row.
    pub(crate) fn keys_with_prefix(
        &self,
        key: &[Value],
    ) -> Box<dyn Iterator<Item = Option<Row>> + 'a> {
        let Some(table) = self.factors[0].device_table() else {
            return Box::new(self.with_prefix(key).map(Some));
        };
        let key = Row::new(key.iter().cloned());
        let rows = versions::shown(table, self.factors[0].stored(key.clone()));
        Box::new(rows.map(move |row| row.filter(|it| it.starts_with(&key))))
    }

    /// A hash of them all, for telling whether two replicas agree. A tally is read each time,
    /// and a table or a view only the first time.
    pub fn digest(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        for factor in self.factors.iter().filter(|_| !self.is_empty()) {
            hasher.update(&factor.len().to_le_bytes());
            hasher.update(&factor.hash().to_le_bytes());
        }
        hasher.digest()
    }

    pub(super) fn parts(&self, row: &[Value]) -> Vec<Row> {
        (0..self.factors.len()).map(|factor| self.layout.part_of(factor, row)).collect()
    }

    /// The product of what `open` takes of each factor.
    fn combine<F>(&self, open: F) -> impl Iterator<Item = Row> + use<'a, F>
    where
        F: Fn(usize, Sorted<'a>) -> RowIter<'a>,
    {
        let factors = self.factors.clone();
        product(factors.len(), self.layout.clone(), move |place| open(place, factors[place]))
    }
}

impl fmt::Debug for Rows<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rows").field("len", &self.len()).finish_non_exhaustive()
    }
}
