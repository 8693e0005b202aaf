//! The large values of a relation, in the order in which they last came into it, and when each was
//! absent from it.
//!
//! Absences are remembered until the name dies, so there are no more names here than live cells.
//! Only a value that is in use is ever sent: a device may not read the rest.

use std::{collections::BTreeMap, ops::Range};

use driftwood_flow::Value;
use foldhash::HashMap;
use smallvec::SmallVec;

use super::{
    frontier::NumberedDot,
    ordered_log::{Cargo, Entry, OrderedLog},
};
use crate::download::format::{EncodedRecord, string};

/// How many absences of one value are remembered. A device that last synced in an earlier one asks.
pub(super) const ABSENCES_MAX: usize = 5;

/// At least so many bytes of the latest values are also kept side by side: more than a small sync needs.
const RECENT_BYTES: usize = 256 << 10;

type Absences = SmallVec<[Range<u64>; 1]>;

#[derive(Default)]
pub(super) struct Values {
    pub log: OrderedLog<Stay>,
    /// Each value's tick in the log, how many rows use it, and the value. After a start, each
    /// device asks for thousands by name.
    present: HashMap<NumberedDot, (u64, u32, Value)>,
    /// The last absence of each is still open.
    gone: BTreeMap<NumberedDot, Absences>,
    /// The size of all that have ever been added.
    added_bytes: u64,
    /// The whole records of the last of those, one after another. The values themselves lie all over the heap.
    recent: Vec<u8>,
}

/// A value, while it is in the relation.
#[derive(Default)]
pub(super) struct Stay {
    value: Value,
    absences: Absences,
    /// [`Values::added_bytes`], just before it came.
    bytes_before: u64,
    /// The size of its whole record.
    bytes: usize,
}

impl Cargo for Stay {
    #[inline]
    fn tail(&self) -> &[u8] {
        string(&self.value).unwrap_or_default()
    }
}

impl Stay {
    /// The ticks during which it was not in the relation, oldest first.
    #[inline]
    pub fn absences(&self) -> &[Range<u64>] {
        &self.absences
    }
}

impl Values {
    /// Makes room for so many, if it has none yet. Later, most are there already.
    pub fn reserve(&mut self, count: usize) {
        if self.present.is_empty() {
            self.present.reserve(count);
        }
    }

    /// Counts one more use of the value with this name, and says whether it is there.
    pub fn use_again(&mut self, name: NumberedDot) -> bool {
        self.present.get_mut(&name).map(|(_, uses, _)| *uses += 1).is_some()
    }

    /// Adds a value that is not there, with its first use.
    pub fn add(
        &mut self,
        tick: u64,
        hash: u64,
        record: &EncodedRecord,
        name: NumberedDot,
        value: &Value,
    ) {
        let mut absences = self.gone.remove(&name).unwrap_or_default();
        let left = absences.pop().map_or(0, |open| open.start);
        absences.push(left..tick);
        if absences.len() > ABSENCES_MAX {
            absences.remove(1);
        }
        self.present.insert(name, (tick, 1, value.clone()));
        let contents = string(value).unwrap_or_default();
        let (bytes_before, bytes) = (self.added_bytes, record.bytes.len() + contents.len());
        self.added_bytes += bytes as u64;
        if bytes > RECENT_BYTES {
            self.recent.clear();
        } else {
            if self.recent.len() + bytes > 2 * RECENT_BYTES {
                self.recent.drain(..self.recent.len() - RECENT_BYTES);
            }
            self.recent.extend_from_slice(&record.bytes);
            self.recent.extend_from_slice(contents);
        }
        let stay = Stay { value: value.clone(), absences, bytes_before, bytes };
        self.log.push(tick, hash, record, &[], name, stay);
    }

    /// A value's record, in one part or two.
    #[inline]
    pub fn bytes<'a>(&'a self, entry: &'a Entry<Stay>) -> [&'a [u8]; 2] {
        let Stay { bytes_before, bytes, .. } = entry.cargo;
        match (self.recent.len() as u64).checked_sub(self.added_bytes - bytes_before) {
            Some(start) => [&self.recent[start as usize..][..bytes], &[]],
            None => self.log.bytes(entry),
        }
    }

    /// At least the size of the values that came after `tick`.
    pub fn bytes_after(&self, tick: u64) -> usize {
        let first = self.log.after(tick).next();
        first.map_or(0, |value| (self.added_bytes - value.cargo.bytes_before) as usize)
    }

    /// Counts one use less, and says whether that was the last.
    pub fn release(&mut self, name: NumberedDot, tick: u64) -> bool {
        let (came, uses, _) = self.present.get_mut(&name).expect("a row's value is present");
        *uses -= 1;
        let is_last = *uses == 0;
        if is_last {
            let mut absences = self.log.remove(*came).absences;
            absences.push(tick..u64::MAX);
            self.present.remove(&name);
            self.gone.insert(name, absences);
        }
        is_last
    }

    /// Forgets the values whose names have died. Their rows must be gone already.
    pub fn forget(&mut self, first: NumberedDot, last: NumberedDot) {
        self.gone.extract_if(first..=last, |_, _| true).for_each(drop);
    }

    /// Its tick in the log, if a row uses the value with this name.
    pub fn tick_of(&self, name: NumberedDot) -> Option<u64> {
        self.present.get(&name).map(|&(tick, ..)| tick)
    }

    /// The value with this name, if a row uses it.
    pub fn named(&self, name: NumberedDot) -> Option<&Value> {
        self.present.get(&name).map(|(.., value)| value)
    }
}
