//! From some pages to what one transaction adds to the destination.
//!
//! Cost: one lookup for each distinct key of each batch. A copy that the marks cover is not decoded.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_flow::{App, Key, RelationId, TallyKind, Value};
use driftwood_lattice::{Lane, Lattice, Level};
use foldhash::HashMap;

use super::{Destination, Entry, Page, Part};
use crate::{Updates, WireError, cell::Keys, ranges::Runs, stored};

/// A ledger and one of its writers. The destination keeps a mark under each.
pub type WriterKey = [u8; 18];

/// Why an export cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExportError {
    /// The edge serves another destination.
    #[error("the cluster is exported to another destination, and two would each get only a part")]
    OtherDestination,
    /// The destination lacks a commit that it once had.
    #[error(
        "this destination has lost commits, as after a restore from a backup, and the edges have \
         already dropped what those held"
    )]
    WentBack,
    /// A page or a mark does not decode, or does not suit the application.
    #[error("an edge's page or a writer's mark at the destination is damaged")]
    Malformed,
}

impl From<WireError> for ExportError {
    fn from(_: WireError) -> Self {
        Self::Malformed
    }
}

/// The entries of some pages, by writer.
pub struct Round(BTreeMap<WriterKey, Vec<Entry>>);

/// What to write in one transaction.
#[derive(Debug, Default)]
pub struct Additions {
    /// For each tally, a value to merge into each of some keys, in the keys' order. A counter's is added,
    /// and that of a maximum or a minimum is offered. That of a flag or a set is true.
    pub rows: BTreeMap<RelationId, Vec<(Key, Value)>>,
    /// The marks that have changed, in order.
    pub marks: Vec<(WriterKey, Bytes)>,
    /// How many updates the rows stand for.
    pub updates: u64,
}

impl Round {
    /// `destination` must have been read in the transaction that will commit the round.
    pub fn new<'a>(
        destination: Destination,
        pages: impl IntoIterator<Item = &'a Page>,
    ) -> Result<Self, ExportError> {
        let mut by_writer = BTreeMap::<_, Vec<_>>::new();
        for page in pages {
            destination.check(page)?;
            for (ledger, record) in &page.entries {
                let (entry, mut key) = (stored::decode::<Entry>(record)?, [0; 18]);
                key[..2].copy_from_slice(&ledger.0.to_be_bytes());
                key[2..].copy_from_slice(&entry.writer.0);
                by_writer.entry(key).or_default().push(entry);
            }
        }
        Ok(Self(by_writer))
    }

    /// The writers whose marks [`Self::sum`] will ask for, in order.
    pub fn writers(&self) -> impl Iterator<Item = &WriterKey> {
        self.0.keys()
    }

    /// Sums the updates that lie outside `marks`. `app` must have every tally that the edges know.
    pub fn sum(
        &self,
        app: &App,
        marks: &BTreeMap<WriterKey, Vec<u8>>,
    ) -> Result<Additions, ExportError> {
        let (mut sums, mut changed) = (Sums::default(), Vec::new());
        for (writer, entries) in &self.0 {
            let before = marks.get(writer).map(|it| stored::decode::<Runs>(it)).transpose()?;
            let mut mark = before.clone().unwrap_or_default();
            for entry in entries {
                // Twins share stamps, so the mark moves only after all the parts.
                for part in &entry.parts {
                    if !part.counted.without(entry.stamps.iter()).is_empty() {
                        return Err(ExportError::Malformed);
                    }
                    sums.add(app, part, &part.counted.without(mark.iter()))?;
                }
                mark = mark.with(&entry.stamps);
            }
            if before.as_ref() != Some(&mark) {
                changed.push((*writer, stored::encode(&mark)));
            }
        }
        let rows = sums.tallies.into_iter().map(|(id, tally)| (id, tally.into_rows()));
        Ok(Additions { rows: rows.collect(), marks: changed, updates: sums.updates })
    }
}

#[derive(Default)]
struct Sums {
    tallies: BTreeMap<RelationId, TallySums>,
    updates: u64,
}

struct TallySums {
    kind: TallyKind,
    /// The keys that are one integer.
    ints: HashMap<i64, Level>,
    others: HashMap<Key, Level>,
}

impl Sums {
    /// Adds the exported updates of `part` that have the stamps `fresh`.
    fn add(&mut self, app: &App, part: &Part, fresh: &Runs) -> Result<(), ExportError> {
        if fresh.is_empty() {
            return Ok(());
        }
        let updates = Updates::decode(&part.body)?;
        let place = |seq: u64| {
            let place = seq.checked_sub(part.after).filter(|&it| it <= updates.len() as u64);
            place.map(|it| it as usize).ok_or(ExportError::Malformed)
        };
        let ranges = fresh.iter().map(|run| Ok(place(run.after)?..place(run.last)?));
        let ranges = Result::<Vec<_>, ExportError>::from_iter(ranges)?;
        let groups = updates.cells().groups();
        let kinds: Option<Vec<_>> = groups.iter().map(|group| group.kind(app)).collect();
        let groups = Vec::from_iter(groups.iter().zip(kinds.ok_or(ExportError::Malformed)?));
        let combines = Vec::from_iter(groups.iter().map(|(it, kind)| (it.len(), kind.combine())));
        let amounts = updates.totals(&ranges, &combines);
        let mut rest = &amounts[..];
        for (group, kind) in groups {
            let amounts = rest.split_off(..group.len()).expect("there is an amount for each cell");
            if app[group.tally].is_exported() {
                let tally = self.tallies.entry(group.tally).or_insert_with(|| TallySums::new(kind));
                tally.add(&group.keys, group.lane, amounts);
            }
        }
        self.updates += updates.count_of(&ranges, |tally| app[tally].is_exported());
        Ok(())
    }
}

impl TallySums {
    fn new(kind: TallyKind) -> Self {
        Self { kind, ints: HashMap::default(), others: HashMap::default() }
    }

    fn add(&mut self, keys: &Keys, lane: Lane, amounts: &[u64]) {
        let combine = self.kind.combine();
        for (at, &amount) in amounts.iter().enumerate().filter(|&(_, &amount)| amount > 0) {
            let level = match keys {
                Keys::Ints(keys) => self.ints.entry(keys[at]).or_default(),
                // A writer may list an integer in this form too, and a key must make one row.
                Keys::Any(keys) => match *keys[at] {
                    [Value::Int(key)] => self.ints.entry(key).or_default(),
                    _ => self.others.entry(keys[at].clone()).or_default(),
                },
            };
            level.merge(&Level::in_lane(lane, combine.apply(level.lane(lane), amount)));
        }
    }

    fn into_rows(self) -> Vec<(Key, Value)> {
        let levels = self.ints.into_iter().map(|(key, it)| (key.into(), it)).chain(self.others);
        let mut rows = Vec::from_iter(levels.map(|(key, level)| (key, self.kind.value(level))));
        rows.sort_unstable();
        rows
    }
}
