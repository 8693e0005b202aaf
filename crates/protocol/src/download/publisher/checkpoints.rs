//! Points in a relation's past from which [packs](super::packs) start.
//!
//! Each has a frontier, and the large values that came into the relation or left it before the next.
//! From those an edge can tell which values a device of that time lacks. They are on disk, so a
//! restart costs the returning devices nothing. A wiped edge starts without any, since catching
//! up must not wait for them. Older ones are thinned in proportion to their age.
//!
//! Invariant: they only make downloads smaller. With wrong ones a device would be sent too many
//! values, or would have to ask for some by name. Cost: a few hundred frontiers, and the names of
//! the live values that have left or come back.

use std::collections::BTreeSet;

use driftwood_flow::Edition;
use driftwood_lattice::{Actor, Dot, DotSet, Lattice};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::past_frontiers::partition_point_near_end;
use crate::{
    Storage,
    storage::{Space, require},
    stored,
};

/// A checkpoint may go if that leaves a gap of at most its age divided by this. A download is larger
/// than it need be by about half of the gap, and there is a pack for each gap that devices are in.
const AGE_PER_GAP: u64 = 32;

/// The checkpoints of one edition, oldest first. Time is counted in the dots of their frontiers.
pub(super) struct Checkpoints {
    edition: Edition,
    all: Vec<Checkpoint>,
    /// The times of those that have changed or gone since they were saved.
    unsaved: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub time: u64,
    pub frontier: DotSet,
    /// The values within the frontier whose first move before the next checkpoint was into the relation.
    came: DotSet,
    /// Those whose first move was out of it.
    left: DotSet,
}

/// Names of values, as a word of bits for each 64 dots of an actor. That fits in a processor's cache.
#[derive(Default)]
pub(super) struct Absent(HashMap<(Actor, u64), u64>);

impl Checkpoints {
    /// Only the one for new devices, which is never thinned.
    pub fn new(edition: Edition) -> Self {
        Self { edition, all: vec![Checkpoint::default()], unsaved: BTreeSet::new() }
    }

    /// Those of every edition on `disk`.
    pub fn load_all(disk: &mut dyn Storage) -> Vec<Self> {
        let mut records = Vec::new();
        disk.scan(&Space::Checkpoints.key(&[]), &mut |_, it| records.push(stored::decode(it).ok()));
        let records: Option<Vec<(_, u32, Checkpoint)>> = records.into_iter().collect();
        let mut all = Vec::<Self>::new();
        for (relation, form, checkpoint) in require(records, "checkpoint", disk).unwrap_or_default()
        {
            let edition = Edition { relation, form };
            if all.last().is_none_or(|last| last.edition != edition) {
                all.push(Self::new(edition));
            }
            all.last_mut().expect("there is one").all.push(checkpoint);
        }
        all
    }

    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// Notes that the value `name` has come into the relation, or else has left it.
    pub fn note_move(&mut self, name: Dot, has_come: bool) {
        let last = self.all.last_mut().expect("the first stays");
        // A value beyond the frontier is sent in any case.
        if last.frontier.contains(name) && !last.came.contains(name) && !last.left.contains(name) {
            if has_come { &mut last.came } else { &mut last.left }.insert(name);
            self.unsaved.insert(last.time);
        }
    }

    /// Adds one at `frontier`, if that is at least `gap` after the last. Forgets the names in `dead`.
    pub fn advance(&mut self, frontier: &DotSet, gap: u64, dead: &DotSet) {
        let now = frontier.len();
        if self.all.last().is_some_and(|last| now < last.time + gap.max(1)) {
            return;
        }
        self.all.push(Checkpoint { time: now, frontier: frontier.clone(), ..Default::default() });
        self.unsaved.insert(now);
        let mut place = 2;
        while place + 1 < self.all.len() {
            let (before, after) = (self.all[place - 1].time, self.all[place + 1].time);
            if after - before <= (now - after) / AGE_PER_GAP {
                let gone = self.all.remove(place);
                self.unsaved.extend([before, gone.time]);
                self.all[place - 1].absorb(&gone, dead);
            } else {
                place += 1;
            }
        }
    }

    /// The last that a device with `frontier` has all of.
    pub fn base_of(&self, frontier: &DotSet) -> &Checkpoint {
        let time = frontier.len();
        let earlier = &self.all[..self.all.partition_point(|it| it.time <= time)];
        let covered = partition_point_near_end(earlier, |it| frontier.covers(&it.frontier));
        let base = self.all[..covered].last().filter(|it| frontier.covers(&it.frontier));
        base.unwrap_or(&self.all[0])
    }

    /// The values within the frontier of `base` that were out of the relation at some time between it
    /// and the next checkpoint. Any other that is in it now was in it all that time.
    pub fn absent_after(&self, base: &Checkpoint) -> Absent {
        // A value's earliest move after the base's time tells where it was until then.
        let mut absent = Absent::default();
        for later in self.all.iter().rev().take_while(|it| it.time > base.time) {
            absent.set(&later.came, true);
            absent.set(&later.left, false);
        }
        absent.set(&base.came, true);
        absent.set(&base.left, true);
        absent
    }

    /// The values that left the relation at the checkpoints after the time `earlier`, up to that at
    /// `base`. Among them are all that were [absent after](Self::absent_after) the one, and not the other.
    pub fn left_between(&self, earlier: u64, base: u64) -> impl Iterator<Item = Dot> {
        let later = &self.all[self.all.partition_point(|it| it.time <= earlier)..];
        later.iter().take_while(move |it| it.time <= base).flat_map(|it| it.left.iter())
    }

    pub fn save(&mut self, disk: &mut dyn Storage) {
        let Edition { relation, form } = self.edition;
        for time in std::mem::take(&mut self.unsaved) {
            let key = [self.prefix(), time.to_be_bytes().into()].concat();
            match self.all.binary_search_by_key(&time, |it| it.time) {
                Ok(place) => disk.put(&key, &stored::encode(&(relation, form, &self.all[place]))),
                Err(_) => disk.delete(&key),
            }
        }
    }

    pub fn erase(self, disk: &mut dyn Storage) {
        disk.delete_prefix(&self.prefix());
    }

    fn prefix(&self) -> Vec<u8> {
        let Edition { relation, form } = self.edition;
        Space::Checkpoints.key(&[&relation.0.to_be_bytes(), &form.to_be_bytes()])
    }
}

impl Checkpoint {
    /// Takes over the moves of the `next`, but for those of `dead` values, which never come back.
    fn absorb(&mut self, next: &Self, dead: &DotSet) {
        let alive = |names: DotSet| names.intersection(&self.frontier).difference(dead);
        (self.came, self.left) = (
            alive(next.came.difference(&self.left).joined(&self.came)),
            alive(next.left.difference(&self.came).joined(&self.left)),
        );
    }
}

impl Absent {
    #[inline]
    pub fn contains(&self, Dot { actor, seq }: Dot) -> bool {
        self.0.get(&(actor, seq / 64)).is_some_and(|word| word >> (seq % 64) & 1 == 1)
    }

    fn set(&mut self, names: &DotSet, is_absent: bool) {
        names.iter().for_each(|Dot { actor, seq }| {
            let word = self.0.entry((actor, seq / 64)).or_default();
            *word = *word & !(1 << (seq % 64)) | u64::from(is_absent) << (seq % 64);
        });
    }
}
