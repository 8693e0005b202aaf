//! The slice that a device would hold if it applied its staged pieces.
//!
//! Cost: what the pieces bring is in memory until it is applied, beside 8 bytes for each member.

use std::collections::BTreeMap;

use driftwood_flow::{Value, ViewShape};
use driftwood_lattice::{Dot, DotSet, Lattice};

use super::{Levels, held::HeldSlice, member::Record};
use crate::download::{
    DownloadError, Item, Piece,
    slice::{MEMBERSHIP_CARRIER, checksum},
    subscriptions::update::bound_key,
};

#[derive(Clone, Default)]
pub(in crate::download::subscriptions) struct Draft {
    /// The hashes of the members, in order, as of the last round that has ended.
    pub(super) hashes: Vec<u64>,
    /// Those that the present round has brought.
    arrivals: Vec<u64>,
    /// The checksum of the edge's slice at the end of the last round.
    expected: Option<u64>,
    /// See [`Listing::shadows`](crate::download::slice::Listing::shadows).
    pub(super) shadows: Option<Vec<(Dot, Dot)>>,
    pub(super) records: BTreeMap<u64, Record>,
    pub(super) values: BTreeMap<Dot, Value>,
    pub(super) levels: Levels,
}

impl Draft {
    /// A draft that starts from the members with these hashes, which are in order.
    pub fn new(hashes: Vec<u64>) -> Self {
        Self { hashes, ..Self::default() }
    }

    pub(super) fn has(&self, hash: &u64) -> bool {
        self.hashes.binary_search(hash).is_ok()
    }

    /// Adds what `piece` says. After an error, nothing has been added.
    pub fn add(&mut self, piece: &Piece<'_>, shape: &ViewShape) -> Result<(), DownloadError> {
        let (mut contents, mut fits) = (Contents::default(), true);
        piece.visit_without_removed_dots(|item| fits &= contents.add(item, shape).is_some())?;
        let listing = piece.listing()?;
        if !fits {
            return Err(DownloadError::Malformed);
        }
        for record in contents.records {
            let hash = record.hash();
            self.arrivals.push(hash);
            self.records.insert(hash, record);
        }
        self.values.extend(contents.values);
        for (place, level) in contents.levels {
            self.levels.entry(place).or_default().merge(&level);
        }
        self.expected = listing.as_ref().map(|listing| listing.checksum);
        if let Some(listing) = listing {
            self.hashes.retain(|&hash| listing.keeps(hash));
            self.hashes.append(&mut self.arrivals);
            self.hashes.sort();
            self.hashes.dedup();
            self.shadows = listing.shadows;
        }
        Ok(())
    }

    /// The names of the values that its members need, and that neither it nor `held` has. A row that
    /// a listing has dropped needs none.
    pub fn lacking(&self, held: &HeldSlice) -> Vec<Dot> {
        let listed = self.records.iter().filter(|(hash, _)| self.has(hash));
        let names = listed.flat_map(|(_, record)| record.names());
        names.filter(|&name| self.value(held, name).is_none()).collect()
    }

    /// Whether it has exactly the members that the edge had when the last piece ended a round.
    pub fn is_verified(&self) -> bool {
        self.expected == Some(checksum(self.hashes.iter().copied()))
    }

    /// The dots of its members.
    pub(super) fn dots(&self, held: &HeldSlice) -> DotSet {
        let old = self.hashes.iter().filter_map(|hash| held.members.get(hash));
        let new = self.hashes.iter().filter_map(|hash| self.records.get(hash));
        let new = new.flat_map(|record| record.support.iter().chain(&record.membership)).copied();
        old.flat_map(|member| member.dots()).chain(new).collect()
    }

    pub(super) fn value<'a>(&'a self, held: &'a HeldSlice, name: Dot) -> Option<&'a Value> {
        held.value(name).or_else(|| self.values.get(&name))
    }
}

/// What one piece brings.
#[derive(Default)]
struct Contents {
    records: Vec<Record>,
    values: Vec<(Dot, Value)>,
    levels: Levels,
}

impl Contents {
    /// `None` if the item cannot be part of a slice of this `shape`.
    fn add(&mut self, item: Item<'_, '_>, shape: &ViewShape) -> Option<()> {
        match item {
            Item::Derivation { carrier: MEMBERSHIP_CARRIER, row: [], support } => {
                self.records.last_mut()?.membership = support.into();
            }
            Item::Derivation { carrier, row, support } => {
                let columns = row.iter().map(|field| field.to_value()).collect();
                let record =
                    Record { carrier, columns, support: support.into(), membership: Vec::new() };
                self.records.push(record.fits(shape).then_some(record)?);
            }
            Item::Value { name, value } => self.values.push((name, value.to_value().ok()?)),
            Item::Bound { tally, key, level } => {
                self.levels
                    .entry((tally, bound_key(shape, tally, key)?))
                    .or_default()
                    .merge(&level);
            }
            Item::Shadow { .. } | Item::RemovedDots(_) => return None,
        }
        Some(())
    }
}
