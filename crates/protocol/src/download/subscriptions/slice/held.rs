//! The slice that a device shows. On disk, each member, large value and bound is a record of its own.
//!
//! So a sync writes only what has changed, and a row that leaves the slice leaves the disk in the
//! same commit. Cost: a sync passes over the hashes of all members, in memory.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{
    Derivation, Holder, Key, RelationId, Value, ViewShape, ViewState, abbreviate,
};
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
    /// Each with the number of members that use it.
    values: BTreeMap<Dot, (Value, u32)>,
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
        let values = self.read(disk, VALUES)?.into_iter();
        self.values = values.map(|(name, value)| (name, (value, 0))).collect();
        for record in self.read::<Record>(disk, MEMBERS)? {
            let member = record.resolve(shape, |name| self.value(name));
            self.admit(record.hash(), member.ok_or(DownloadError::Malformed)?);
        }
        let levels = Levels::from_iter(self.read(disk, BOUNDS)?);
        if !levels.keys().all(|(tally, key)| shape.fits_bound(*tally, key)) {
            return Err(DownloadError::Malformed);
        }
        self.show_all(holder, levels);
        Ok(())
    }

    pub fn value(&self, name: Dot) -> Option<&Value> {
        self.values.get(&name).map(|(value, _)| value)
    }

    /// Its values must be held, and it must not be.
    fn admit(&mut self, hash: u64, member: Member) {
        for name in member.names.iter() {
            self.values.entry(name).and_modify(|(_, users)| *users += 1);
        }
        self.members.insert(hash, member);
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
        let mut is_new = is_absent_from(self.members.keys());
        let new = draft.hashes.iter().filter(|hash| is_new(hash));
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

        // Each part is written in the order of its keys, since a device's page cache is small.
        for name in BTreeSet::from_iter(arrivals.iter().flat_map(|(_, it)| it.names.iter())) {
            if !self.values.contains_key(&name) {
                let value = &draft.values[&name];
                disk.put(&self.value_key(name), &stored::encode(&(name, value)));
                self.values.insert(name, (value.clone(), 0));
            }
        }
        for (hash, member) in arrivals {
            let record = stored::encode(&draft.records[&hash]);
            disk.put(&self.key(MEMBERS, &hash.to_be_bytes()), &record);
            self.admit(hash, member);
        }
        self.remove_all_but(disk, holder, &draft.hashes);
        holder.merge(self.relation, &added);
    }

    /// Removes the other members, and the values that only they used. Their dots are not dead: the
    /// same member may come back.
    fn remove_all_but(&mut self, disk: &mut dyn Storage, holder: &mut Holder, kept: &[u64]) {
        let mut is_gone = is_absent_from(kept.iter());
        let gone = Vec::from_iter(self.members.extract_if(.., |hash, _| is_gone(hash)));
        if gone.is_empty() {
            return;
        }
        let mut rows = BTreeSet::from_iter(gone.iter().map(|(_, it)| it.row()));
        // Another membership may still admit a row. Of two members with one row, at least one has a membership.
        let is_admitted = |member: &Member| member.membership.iter().next().is_some();
        let were_admitted = gone.iter().any(|(_, it)| is_admitted(it));
        for member in self.members.values().filter(|it| were_admitted || is_admitted(it)) {
            rows.remove(&member.row());
        }
        holder.remove(self.relation, rows);
        gone.iter().for_each(|(hash, _)| disk.delete(&self.key(MEMBERS, &hash.to_be_bytes())));
        let mut names = Vec::from_iter(gone.iter().flat_map(|(_, it)| it.names.iter()));
        names.sort_unstable();
        for name in names {
            let (_, users) = self.values.get_mut(&name).expect("a member's values are held");
            *users -= 1;
            if *users == 0 {
                disk.delete(&self.value_key(name));
                self.values.remove(&name);
            }
        }
    }

    /// Gives `draft` all the large values, so that it can stand alone.
    pub(super) fn lend_values(&self, draft: &mut Draft) {
        draft.values.extend(self.values.iter().map(|(&name, (value, _))| (name, value.clone())));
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
    let mut carriers = Vec::<Vec<_>>::new();
    for Member { carrier, derivation, .. } in members {
        carriers.resize_with(carriers.len().max(carrier + 1), Vec::new);
        carriers[*carrier].push((abbreviate(&derivation.row), derivation.clone()));
    }
    let in_order = |mut all: Vec<(_, Derivation)>| {
        all.sort_unstable();
        all.into_iter().map(|(_, derivation)| derivation).collect()
    };
    let carriers = carriers.into_iter().map(in_order).collect();
    ViewState::from_parts(carriers, DotSet::new(), BTreeSet::new(), levels)
}

/// Tells whether each hash is absent from `hashes`, in one pass. Both must come in order.
fn is_absent_from<'a>(hashes: impl Iterator<Item = &'a u64>) -> impl FnMut(&u64) -> bool {
    let mut hashes = hashes.peekable();
    move |hash| {
        while hashes.next_if(|&it| it < hash).is_some() {}
        hashes.peek() != Some(&hash)
    }
}
