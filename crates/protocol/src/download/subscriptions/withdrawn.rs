//! Removals from an edge whose state the device cannot take, since it lacks edits that the device has shown.
//!
//! The device takes no row from such an edge, as any may be older than its own. It takes the counts, and
//! *withdraws* each derivation that the edge knows whole and has overtaken, unless it has derived one
//! [like it](driftwood_flow::Likeness) in its place. The removed dots themselves are not merged: that would
//! drop every row that was only edited, and show any that a dead one had shadowed. The other derivations are
//! judged in a [review](super::inquiry), if the edge is of a release that has those.
//!
//! Invariant: the edits of an edge that has withdrawn something count as shown. So the next download to be
//! applied has them all, and decides for good. If they are lost, the device resets.
//! Cost: a pass over the held derivations, and 16 bytes on disk for each that is withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{
    App, Derivation, Holder, Key, RelationId, Row, Support, Value, ViewShape, ViewState,
};
use driftwood_lattice::{Dot, DotSet, Lattice, Level};
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::update::bound_key;
use crate::{
    Storage,
    download::{DownloadError, Item, Piece},
    storage::Space,
    stored,
};

const WITHDRAWN: &[u8] = &[5];
const DELETES: &[u8] = &[25];

/// The derivations of the applied pieces that the holder does not have.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Withdrawn {
    /// The edits of the applied pieces, and of each edge that has withdrawn something.
    pub shown: DotSet,
    pub digests: BTreeSet<Digest>,
    /// Of a device table, the holder has these versions too, which delete their rows. They have a record of their own.
    #[serde(skip)]
    pub deletes: BTreeSet<Derivation>,
}

/// Names a derivation.
pub(super) type Digest = [u8; 16];

/// What the pieces of a download that cannot be applied say of the rows that are held.
#[derive(Default)]
pub(super) struct Removals {
    pub levels: BTreeMap<(RelationId, Key), Level>,
    pub dead: DotSet,
    shadows: BTreeSet<(Dot, Dot)>,
    successors: BTreeSet<Successor>,
    values: HashMap<Dot, Value>,
}

/// A derivation that the edge has sent.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Successor {
    carrier: usize,
    support: Support,
    /// Each column's value, or else its name.
    row: Vec<Result<Value, Dot>>,
}

impl Withdrawn {
    pub fn load(
        disk: &mut dyn Storage,
        relation: RelationId,
    ) -> Result<Option<Self>, DownloadError> {
        let Some(record) = disk.get(&key(WITHDRAWN, relation)) else { return Ok(None) };
        let withdrawn = stored::decode(&record).or(Err(DownloadError::Malformed))?;
        let deletes = disk.get(&key(DELETES, relation)).map(|record| stored::decode(&record));
        let deletes: Option<Vec<(Row, Vec<Dot>)>> =
            deletes.transpose().or(Err(DownloadError::Malformed))?;
        let version =
            |(row, dots): (_, Vec<_>)| Derivation { row, support: dots.into_iter().collect() };
        Ok(Some(Self {
            deletes: deletes.into_iter().flatten().map(version).collect(),
            ..withdrawn
        }))
    }

    pub fn save(&self, disk: &mut dyn Storage, relation: RelationId) {
        disk.put(&key(WITHDRAWN, relation), &stored::encode(self));
        if !self.deletes.is_empty() {
            let deletes =
                self.deletes.iter().map(|it| (&it.row, Vec::from_iter(it.support.iter())));
            disk.put(&key(DELETES, relation), &stored::encode(&Vec::from_iter(deletes)));
        }
    }

    pub fn erase(disk: &mut dyn Storage, relation: RelationId) {
        disk.delete(&key(WITHDRAWN, relation));
        disk.delete(&key(DELETES, relation));
    }

    /// Takes the derivations out of `holder`, which holds `relation` as `app` defines it.
    pub fn hide(&self, holder: &mut Holder, app: &App, relation: RelationId) {
        let state = holder.state(relation);
        let carriers = state.carriers().enumerate().map(|(carrier, derivations)| {
            let stays = |it: &&Derivation| !self.digests.contains(&digest(carrier, it));
            derivations.iter().filter(stays).chain(&self.deletes).cloned().collect()
        });
        let (dead, shadows) = (state.dead().clone(), state.shadows().clone());
        let rest = ViewState::from_parts(carriers.collect(), dead, shadows, state.bounds().clone());
        holder.hold_as(relation, app);
        holder.merge(relation, &rest);
    }
}

impl Removals {
    /// Adds what `piece` says of a relation that is held in `shape`. The rows of a piece of another
    /// edition cannot be compared with those that are held, so an edit would look like a removal.
    /// Only its counts are taken.
    pub fn read(
        &mut self,
        piece: &Piece<'_>,
        shape: &ViewShape,
        is_same_edition: bool,
    ) -> Result<(), DownloadError> {
        if is_same_edition {
            self.dead.merge(&piece.removed_dots()?);
        }
        piece.visit(|item| match item {
            Item::Bound { tally, key, level } => {
                if let Some(key) = bound_key(shape, tally, key) {
                    self.levels.entry((tally, key)).or_default().merge(&level);
                }
            }
            _ if !is_same_edition => {}
            Item::Shadow { loser, winner } => _ = self.shadows.insert((loser, winner)),
            Item::Value { name, value } => {
                self.values.extend(value.to_value().map(|value| (name, value)));
            }
            Item::Derivation { carrier, row, support } => {
                let row = row.iter().map(|field| field.to_value()).collect();
                let support = support.iter().copied().collect();
                self.successors.insert(Successor { carrier, support, row });
            }
            Item::RemovedDots(_) => {}
        })
    }

    /// The derivations that the edge has sent, but for those with a large value that neither it nor `value_of` gives.
    pub fn new_rows<'a>(&'a self, value_of: impl Fn(Dot) -> Option<&'a Value>) -> Vec<Derivation> {
        let find = |name| self.values.get(&name).or(value_of(name)).cloned();
        let build = |it: &Successor| {
            let row = it.row.iter().map(|value| value.clone().map_or_else(find, Some));
            let row = Row::new(row.collect::<Option<Vec<_>>>()?);
            Some(Derivation { row, support: it.support.clone() })
        };
        self.successors.iter().filter_map(build).collect()
    }

    /// The held derivations to withdraw, each with its carrier. The edge is `lacking` some of the edits that were shown, and
    /// `value_of` finds the large values that the device has.
    pub fn select<'a>(
        &'a self,
        holder: &Holder,
        app: &App,
        relation: RelationId,
        lacking: &DotSet,
        value_of: impl Fn(Dot) -> Option<&'a Value>,
    ) -> Vec<(usize, Digest)> {
        let (state, likeness) = (holder.state(relation), holder.likeness(relation, app));
        let carriers = state.carriers().enumerate();
        let held = carriers.flat_map(|(carrier, all)| all.iter().map(move |it| (carrier, it)));
        let is_dead = |dot| self.dead.contains(dot) || state.dead().contains(dot);
        // A winner that the edge lacks hides nothing there.
        let known_there = state.shadows().iter().filter(|&&(_, winner)| !lacking.contains(winner));
        let shadows = self.shadows.iter().chain(known_there);
        let losers = shadows.filter(|&&(_, winner)| !is_dead(winner)).map(|&(loser, _)| loser);
        let losers = HashSet::from_iter(losers);
        let hidden = HashSet::from_iter(state.shadows().iter().map(|&(loser, _)| loser));

        // Each new derivation stands in for one old one, so that an aggregate loses the rows that it should.
        let known = HashSet::from_iter(held.clone().map(|(carrier, it)| (carrier, &it.support)));
        let mut stand_ins = BTreeMap::<_, usize>::new();
        for Successor { carrier, support, row } in &self.successors {
            // A dot that only the device knows to be dead is no fault: both sides have edited that row.
            let is_listed =
                !support.iter().any(|it| self.dead.contains(it) || losers.contains(&it));
            if is_listed && !known.contains(&(*carrier, support)) {
                let find = |name| self.values.get(&name).or(value_of(name)).cloned();
                let value =
                    |it: &Result<_, _>| it.clone().map_or_else(find, Some).unwrap_or_default();
                let row = Vec::from_iter(row.iter().map(value));
                let signature = likeness.signature(*carrier, &row, holder);
                *stand_ins.entry((*carrier, signature)).or_default() += 1;
            }
        }

        let is_overtaken = |support: &Support| {
            let has_lost = |dot| losers.contains(&dot) && !hidden.contains(&dot);
            // The edge has judged the row without a write that it lacks, which may beat its own.
            let is_known_there = !support.iter().any(|dot| lacking.contains(dot));
            is_known_there && support.iter().any(|dot| self.dead.contains(dot) || has_lost(dot))
        };
        let mut withdrawn = Vec::new();
        for (carrier, derivation) in held {
            let Derivation { row, support } = derivation;
            if is_overtaken(support) && !support.iter().any(|dot| hidden.contains(&dot)) {
                match stand_ins.get_mut(&(carrier, likeness.signature(carrier, row, holder))) {
                    Some(count) if *count > 0 => *count -= 1,
                    _ => withdrawn.push((carrier, digest(carrier, derivation))),
                }
            }
        }
        withdrawn
    }
}

pub(super) fn digest(carrier: usize, Derivation { row, support }: &Derivation) -> Digest {
    let bytes = postcard::to_stdvec(&(carrier, row, &support.dots()[..]));
    xxh3_128(&bytes.expect("a derivation serializes")).to_le_bytes()
}

fn key(record: &[u8], relation: RelationId) -> Vec<u8> {
    Space::Views.key(&[record, &relation.0.to_be_bytes()])
}
