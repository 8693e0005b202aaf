//! The writers of a summary of storage version 6 or earlier, which stored seals still hold.
//!
//! It names writers by parts of their ids. Of more than 16,384, it names only the one with the highest
//! mark in each bucket, and is *coarse*. Nothing makes such a summary any more.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Mark, Span, WriterId, edge::Entries, stored};

const BUCKET_BITS: u32 = 14;

pub(crate) struct OldSummary {
    pub updates: u128,
    pub totals: Entries,
    pub buckets: Buckets,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Buckets {
    highest: BTreeMap<u16, Highest>,
    /// Every other writer's mark, by its bucket and name, unless the summary is coarse.
    others: Option<BTreeMap<(u16, u32), Mark>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Highest {
    seq: u64,
    #[serde(with = "postcard::fixint::le")]
    name: u32,
    #[serde(with = "postcard::fixint::le")]
    chain: u32,
}

/// What the buckets say of one writer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Coverage {
    /// The summary has all of the writer's updates up to here,
    pub all_up_to: Mark,
    /// and none above this.
    pub none_above: u64,
}

/// A writer's bucket, and its name within that.
fn place(writer: WriterId) -> (u16, u32) {
    let bits = u128::from_be_bytes(writer.0);
    ((bits >> (128 - BUCKET_BITS)) as u16, bits as u32)
}

impl OldSummary {
    pub fn decode(record: &[u8]) -> Option<Self> {
        // Version 3 has no hashes, and is always coarse.
        let version_3 = || {
            let (updates, totals, marks): (_, _, BTreeMap<u16, (u64, [u8; 4])>) =
                stored::decode(record).ok()?;
            let highest = marks.into_iter().map(|(bucket, (seq, name))| {
                (bucket, Highest { seq, name: u32::from_le_bytes(name), chain: 0 })
            });
            Some((updates, totals, Buckets { highest: highest.collect(), others: None }))
        };
        let (updates, totals, buckets) = stored::decode(record).ok().or_else(version_3)?;
        Some(Self { updates, totals, buckets })
    }
}

impl Buckets {
    pub fn coverage(&self, writer: WriterId) -> Coverage {
        let (bucket, name) = place(writer);
        let Some(highest) = self.highest.get(&bucket) else { return Coverage::default() };
        let known = match &self.others {
            _ if highest.name == name => Some(Mark { seq: highest.seq, chain: highest.chain }),
            Some(others) => Some(others.get(&(bucket, name)).copied().unwrap_or_default()),
            None => None,
        };
        let none_above = known.map_or(highest.seq, |mark| mark.seq);
        Coverage { all_up_to: known.unwrap_or_default(), none_above }
    }

    pub fn is_coarse(&self) -> bool {
        self.others.is_none()
    }

    /// Whether some of `marks` has reached the highest mark in each bucket.
    pub fn are_reached_by(&self, marks: impl Iterator<Item = (WriterId, Span)>) -> bool {
        let mut unreached = self.highest.clone();
        for (writer, span) in marks.filter(|(_, span)| span.start.seq == 0) {
            let (bucket, _) = place(writer);
            if unreached.get(&bucket).is_some_and(|highest| highest.seq <= span.end.seq) {
                unreached.remove(&bucket);
            }
        }
        unreached.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_of_storage_version_3_covers_what_it_did() {
        let writer = WriterId([7; 16]);
        let (bucket, name) = place(writer);
        let marks = BTreeMap::from([(bucket, (5_u64, name.to_le_bytes()))]);
        let summary = OldSummary::decode(&stored::encode(&(5_u64, Entries::default(), marks)));
        let buckets = summary.unwrap().buckets;
        let Coverage { all_up_to, none_above } = buckets.coverage(writer);
        assert!(all_up_to.lacks_hash() && buckets.is_coarse());
        assert_eq!((all_up_to.seq, none_above), (5, 5));
    }
}
