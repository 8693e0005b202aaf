//! The slice that a device shows. On disk, each member, large value and bound is a record of its own.
//!
//! So a sync writes only what has changed, and a row that leaves the slice leaves the disk in the
//! same commit. Cost: a sync that removes a member passes over all the others, in memory.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{Derivation, Holder, Key, RelationId, Value, ViewShape, ViewState};
use driftwood_lattice::{Dot, DotSet, Lattice, Level};
use serde::de::DeserializeOwned;

use super::{
    Levels,
    draft::Draft,
    member::{Member, Record},
};
use crate::{
    Storage,
    download::DownloadError,
    storage::{Space, require},
    stored,
};

const MEMBERS: &[u8] = &[17];
const VALUES: &[u8] = &[18];
const BOUNDS: &[u8] = &[19];

pub(in crate::download::subscriptions) struct HeldSlice {
    relation: RelationId,
    pub(super) members: BTreeMap<u64, Member>,
    values: BTreeMap<Dot, Value>,
}

/// The members of a draft that are not held yet, by hash.
pub(super) type Arrivals = Vec<(u64, Member)>;

impl HeldSlice {
    pub fn new(relation: RelationId) -> Self {
        Self { relation, members: BTreeMap::new(), values: BTreeMap::new() }
    }

    /// Reads it from `disk`, and merges it into `holder`.
    pub fn load(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        shape: &ViewShape,
    ) -> Result<(), DownloadError> {
        self.values = BTreeMap::from_iter(self.read(disk, VALUES)?);
        for record in self.read::<Record>(disk, MEMBERS)? {
            let member = record.resolve(shape, |name| self.values.get(&name));
            self.members.insert(record.hash(), member.ok_or(DownloadError::Malformed)?);
        }
        let levels = Levels::from_iter(self.read(disk, BOUNDS)?);
        if !levels.keys().all(|(tally, key)| shape.fits_bound(*tally, key)) {
            return Err(DownloadError::Malformed);
        }
        self.show_all(holder, levels);
        Ok(())
    }

    pub fn value(&self, name: Dot) -> Option<&Value> {
        self.values.get(&name)
    }

    pub fn has_values(&self) -> bool {
        !self.values.is_empty()
    }

    /// Merges every member into `holder`, with `levels`.
    pub fn show_all(&self, holder: &mut Holder, levels: Levels) {
        holder.merge(self.relation, &state_of(self.members.values(), levels));
    }

    /// Builds the rows that `draft` adds. It is the last step that can fail, and changes nothing.
    pub(super) fn arrivals(&self, draft: &Draft, shape: &ViewShape) -> Option<Arrivals> {
        let new = draft.hashes.iter().filter(|hash| !self.members.contains_key(hash));
        let build = |&hash: &u64| {
            Some((hash, draft.records.get(&hash)?.resolve(shape, |name| draft.value(self, name))?))
        };
        new.map(build).collect()
    }

    /// Makes it, `disk` and `holder` equal to `draft`.
    pub(super) fn apply(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        mut draft: Draft,
        arrivals: Arrivals,
    ) {
        let shown = holder.state(self.relation).bounds();
        let mut levels = std::mem::take(&mut draft.levels);
        levels.retain(|place, level| {
            let before = shown.get(place).copied().unwrap_or_default();
            level.merge(&before);
            *level != before
        });
        levels.iter().for_each(|(place, level)| self.save_bound(disk, place, *level));
        let added = state_of(arrivals.iter().map(|(_, member)| member), levels);

        for (hash, member) in arrivals {
            let record = &draft.records[&hash];
            disk.put(&self.key(MEMBERS, &hash.to_be_bytes()), &stored::encode(record));
            for name in record.names() {
                if !self.values.contains_key(&name) {
                    let value = &draft.values[&name];
                    disk.put(&self.value_key(name), &stored::encode(&(name, value)));
                    self.values.insert(name, value.clone());
                }
            }
            self.members.insert(hash, member);
        }
        self.remove_all_but(disk, holder, &draft.hashes);
        holder.merge(self.relation, &added);
    }

    /// Removes the other members, and the values that only they used. Their dots are not dead: the
    /// same member may come back.
    fn remove_all_but(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        kept: &BTreeSet<u64>,
    ) {
        let gone = Vec::from_iter(self.members.extract_if(.., |hash, _| !kept.contains(hash)));
        if gone.is_empty() {
            return;
        }
        let mut rows = BTreeSet::from_iter(gone.iter().map(|(_, it)| it.row()));
        let mut names = BTreeSet::from_iter(gone.iter().flat_map(|(_, it)| it.names.iter()));
        for member in self.members.values() {
            // Another membership still admits the row.
            rows.remove(&member.row());
            member.names.iter().for_each(|name| _ = names.remove(&name));
        }
        holder.remove(self.relation, rows);
        gone.iter().for_each(|(hash, _)| disk.delete(&self.key(MEMBERS, &hash.to_be_bytes())));
        for name in names {
            disk.delete(&self.value_key(name));
            self.values.remove(&name);
        }
    }

    /// Gives `draft` all the large values, so that it can stand alone.
    pub(super) fn lend_values(&self, draft: &mut Draft) {
        draft.values.extend(self.values.iter().map(|(&name, value)| (name, value.clone())));
    }

    pub fn erase(&mut self, disk: &mut dyn Storage) {
        [MEMBERS, VALUES, BOUNDS].iter().for_each(|part| disk.delete_prefix(&self.key(part, &[])));
        *self = Self::new(self.relation);
    }

    pub fn erase_bounds(
        &self,
        disk: &mut dyn Storage,
        is_closed: impl Fn(&(RelationId, Key)) -> bool,
    ) {
        let bounds = require(self.read::<(_, Level)>(disk, BOUNDS).ok(), "view", disk);
        for (place, _) in bounds.iter().flatten().filter(|(place, _)| is_closed(place)) {
            disk.delete(&self.bound_key(place));
        }
    }

    fn save_bound(&self, disk: &mut dyn Storage, place: &(RelationId, Key), level: Level) {
        disk.put(&self.bound_key(place), &stored::encode(&(place, level)));
    }

    fn bound_key(&self, place: &(RelationId, Key)) -> Vec<u8> {
        // A tally's key may be longer than a store's.
        let name = blake3::hash(&stored::encode(place));
        self.key(BOUNDS, &name.as_bytes()[..16])
    }

    fn read<T: DeserializeOwned>(
        &self,
        disk: &mut dyn Storage,
        part: &[u8],
    ) -> Result<Vec<T>, DownloadError> {
        let mut records = Vec::new();
        disk.scan(&self.key(part, &[]), &mut |_, record| records.push(stored::decode(record)));
        records.into_iter().collect::<Result<_, _>>().or(Err(DownloadError::Malformed))
    }

    fn value_key(&self, Dot { actor, seq }: Dot) -> Vec<u8> {
        self.key(VALUES, [actor.0.to_be_bytes(), seq.to_be_bytes()].as_flattened())
    }

    fn key(&self, part: &[u8], name: &[u8]) -> Vec<u8> {
        Space::Views.key(&[part, &self.relation.0.to_be_bytes(), name])
    }
}

fn state_of<'a>(members: impl Iterator<Item = &'a Member>, levels: Levels) -> ViewState {
    let mut carriers = Vec::<BTreeSet<Derivation>>::new();
    for Member { carrier, derivation, .. } in members {
        carriers.resize_with(carriers.len().max(carrier + 1), BTreeSet::new);
        carriers[*carrier].insert(derivation.clone());
    }
    ViewState::from_parts(carriers, DotSet::new(), BTreeSet::new(), levels)
}
