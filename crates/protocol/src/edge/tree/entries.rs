//! Some cells with a number for each, as they travel and are stored.
//!
//! Cost: in a storm nearly every cell changes, and one then takes a bit for its name and about two
//! bytes for its number. A clone shares those bytes.

use bytes::Bytes;
use driftwood_flow::RelationId;
use driftwood_lattice::Lane;
use serde::{Deserialize, Serialize};

use super::numbers::Numbers;
use crate::cell::{CellList, Group, Keys};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Entries(pub(super) Vec<(Names, Numbers)>);

/// Some keys of one lane of one tally.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Names {
    Listed(Group),
    /// A bit for each integer key, from 0.
    Marked {
        tally: RelationId,
        lane: Lane,
        bits: Bytes,
    },
}

/// The same while they are worked on, where many are of small integer keys.
#[derive(Debug, Default)]
pub(in crate::edge) struct Unpacked {
    pub(super) lanes: Vec<DenseLane>,
    pub(super) rest: Entries,
}

#[derive(Debug)]
pub(super) struct DenseLane {
    pub tally: RelationId,
    pub lane: Lane,
    /// By key, from 0. It is 0 for a key that is left out.
    pub numbers: Vec<u64>,
    /// How many are not 0.
    pub count: usize,
}

impl From<Entries> for Unpacked {
    fn from(rest: Entries) -> Self {
        Self { lanes: Vec::new(), rest }
    }
}

impl Unpacked {
    pub fn pack(&self) -> Entries {
        let mut entries = self.rest.clone();
        self.lanes.iter().for_each(|it| entries.push_dense(it.tally, it.lane, &it.numbers));
        entries
    }

    /// How many numbers it has, or a few more.
    pub fn capacity(&self) -> usize {
        self.rest.capacity() + self.lanes.iter().map(|it| it.count).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty() && self.lanes.iter().all(|it| it.count == 0)
    }
}

impl Entries {
    /// `values` has one number for each of `cells`.
    pub fn listed(cells: &CellList, mut values: &[u64]) -> Self {
        let run = |group: &Group| {
            let values = values.split_off(..group.len()).unwrap_or_default();
            (Names::Listed(group.clone()), Numbers::pack(values))
        };
        Self(cells.groups().iter().map(run).collect())
    }

    /// Adds those of `numbers` that are not 0, by their places, naming them in the shorter way.
    pub(super) fn push_dense(&mut self, tally: RelationId, lane: Lane, numbers: &[u64]) {
        // Whether one is 0 is a toss-up in a storm, so nothing branches on it.
        let (mut values, mut count) = (vec![0; numbers.len()], 0);
        let byte = |eight: &[u64]| {
            eight.iter().enumerate().fold(0, |byte, (bit, &number)| {
                values[count] = number;
                count += usize::from(number > 0);
                byte | u8::from(number > 0) << bit
            })
        };
        let (bits, values) = (Vec::from_iter(numbers.chunks(8).map(byte)), &values[..count]);
        let names = match values.len() {
            0 => return,
            count if count < bits.len() => Names::Listed(listed(tally, lane, &bits)),
            _ => Names::Marked { tally, lane, bits: bits.into() },
        };
        self.0.push((names, Numbers::pack(values)));
    }

    /// The same cells, with `amount` added to each number.
    pub fn raised_by(&self, amount: u64) -> Self {
        let raised = |(names, numbers): &(Names, Numbers)| {
            let count = match names {
                Names::Listed(group) => group.len(),
                Names::Marked { bits, .. } => bits.iter().map(|it| it.count_ones() as usize).sum(),
            };
            let numbers =
                Vec::from_iter(numbers.iter().take(count).map(|it| it.saturating_add(amount)));
            (names.clone(), Numbers::pack(&numbers))
        };
        Self(self.0.iter().map(raised).collect())
    }

    /// How many numbers it has, or a few more.
    pub fn capacity(&self) -> usize {
        self.0.iter().map(|(_, numbers)| numbers.capacity()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn listed(tally: RelationId, lane: Lane, bits: &[u8]) -> Group {
    let mut keys = Vec::new();
    each_marked(bits, |key| keys.push(key.into()));
    Group { tally, lane, keys: Keys::Ints(keys) }
}

/// Visits the number of each bit that is set, in order.
#[inline]
pub(super) fn each_marked(bits: &[u8], mut visit: impl FnMut(u32)) {
    for (first, bytes) in (0..).step_by(64).zip(bits.chunks(8)) {
        let mut word = bytes.iter().rev().fold(0_u64, |word, &byte| word << 8 | u64::from(byte));
        while word != 0 {
            visit(first + word.trailing_zeros());
            word &= word - 1;
        }
    }
}
