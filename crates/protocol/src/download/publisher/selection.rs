//! Choosing the records that a device lacks, for a piece or for a pack.
//!
//! Cost: a look at each record that is newer than the device's moment. With no moment, also at
//! older ones, but for whole spans that the device's frontier covers.

use driftwood_lattice::Dot;

use super::{
    feed::{Feed, Names},
    frontier::Frontier,
    ordered_log::{BUCKETS, Cargo, Entry, OrderedLog},
    values::Stay,
};
use crate::download::format::Section;

/// A round goes through the buckets twice: for the large values, then for the records that name them.
pub(super) const STEPS: u16 = 2 * BUCKETS;

/// One record that is to be sent.
#[derive(Clone, Copy, Default)]
pub(super) struct SelectedRecord<'a> {
    /// Its place in a round.
    pub step: u16,
    pub shape: u32,
    pub bytes: [&'a [u8]; 2],
}

impl<'a> SelectedRecord<'a> {
    /// A row or a bound.
    fn of<C: Cargo>(log: &'a OrderedLog<C>, entry: &'a Entry<C>) -> Self {
        Self { step: BUCKETS + entry.bucket, shape: entry.shape, bytes: log.bytes(entry) }
    }

    pub fn len(&self) -> usize {
        self.bytes[0].len() + self.bytes[1].len()
    }

    pub fn is_value(&self) -> bool {
        self.step < BUCKETS
    }
}

/// The size of `records`.
pub(super) fn length(records: &[SelectedRecord]) -> usize {
    records.iter().map(SelectedRecord::len).sum()
}

/// `records` in the order of the `group` of their steps, which is below `groups`, and otherwise as they were.
pub(super) fn sorted_by_group<'a>(
    records: &[SelectedRecord<'a>],
    groups: usize,
    group: impl Fn(u16) -> usize,
) -> Vec<SelectedRecord<'a>> {
    let mut places = vec![0; groups + 1];
    records.iter().for_each(|record| places[group(record.step) + 1] += 1);
    (1..groups).for_each(|at| places[at] += places[at - 1]);
    let mut sorted = vec![SelectedRecord::default(); records.len()];
    for record in records {
        let place = &mut places[group(record.step)];
        sorted[*place] = *record;
        *place += 1;
    }
    sorted
}

impl Feed {
    /// At least the size of the rows and values that came after `tick`, and of the bounds after `bounds_tick`.
    pub fn bytes_after(&self, tick: u64, bounds_tick: u64) -> usize {
        self.row_bytes_after(tick, bounds_tick) + self.values.bytes_after(tick)
    }

    /// The same without the values.
    pub fn row_bytes_after(&self, tick: u64, bounds_tick: u64) -> usize {
        self.rows.own_bytes_after(tick) + self.bounds.own_bytes_after(bounds_tick)
    }

    /// The values with these names that a row uses, each once.
    pub fn select_named(&self, names: impl Iterator<Item = Dot>) -> Vec<SelectedRecord<'_>> {
        let mut ticks = Vec::from_iter(names.filter_map(|it| self.values.tick_of(self.find(it)?)));
        ticks.sort_unstable();
        ticks.dedup();
        let mut records = Vec::new();
        self.add_values(&mut records, ticks.iter().map(|&it| self.values.log.get(it)).collect());
        records
    }

    /// Adds the values that came after the tick `had`, and that the device `lacks`.
    pub fn select_values<'a>(
        &'a self,
        records: &mut Vec<SelectedRecord<'a>>,
        had: u64,
        lacks: impl Fn(&Entry<Stay>) -> bool,
    ) {
        self.add_values(records, self.values.log.after(had).filter(|it| lacks(it)).collect());
    }

    /// Adds the values whose names are beyond `frontier`.
    pub fn select_new_values<'a>(
        &'a self,
        records: &mut Vec<SelectedRecord<'a>>,
        frontier: &Frontier,
    ) {
        let log = &self.values.log;
        let new = log.beyond(0, frontier).filter(|value| !frontier.contains(value.newest));
        self.add_values(records, new.collect());
    }

    /// The values lie all over the heap. A loop that does nothing but visit them lets the misses overlap.
    fn add_values<'a>(
        &'a self,
        records: &mut Vec<SelectedRecord<'a>>,
        values: Vec<&'a Entry<Stay>>,
    ) {
        records.extend(values.into_iter().map(|it| SelectedRecord {
            step: it.bucket,
            shape: it.shape,
            bytes: self.values.bytes(it),
        }));
    }

    /// Adds the rows that were born after the tick `had`, and have a dot beyond `frontier`.
    pub fn select_rows<'a>(
        &'a self,
        records: &mut Vec<SelectedRecord<'a>>,
        had: u64,
        frontier: &Frontier,
    ) {
        let rows = self.rows_beyond(had, frontier);
        records.extend(rows.map(|it| SelectedRecord::of(&self.rows, it)));
    }

    /// Copies the same rows, and the bounds that have risen after `bounds_tick`, in the order of their logs.
    pub fn copy_rows(
        &self,
        section: &mut Section,
        had: u64,
        frontier: &Frontier,
        bounds_tick: u64,
    ) {
        section.reserve(self.row_bytes_after(had, bounds_tick));
        self.rows.copy(self.rows_beyond(had, frontier), section);
        self.bounds.copy(self.bounds.after(bounds_tick), section);
    }

    fn rows_beyond(&self, had: u64, frontier: &Frontier) -> impl Iterator<Item = &Entry<Names>> {
        let (log, has) = (&self.rows, |&dot: &_| frontier.contains(dot));
        let lacks = move |row: &&Entry<_>| !(has(&row.newest) && log.dots(row).iter().all(has));
        log.beyond(had, frontier).filter(lacks)
    }

    /// Adds the bounds that have risen after the tick `had`.
    pub fn select_bounds<'a>(&'a self, records: &mut Vec<SelectedRecord<'a>>, had: u64) {
        records.reserve(self.bounds.most_after(had));
        records.extend(self.bounds.after(had).map(|it| SelectedRecord::of(&self.bounds, it)));
    }
}
