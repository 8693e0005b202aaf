//! The memory that replies to devices hold until they are written.
//!
//! Small replies, such as those that name a pack, are not charged, so slow readers of large ones
//! cannot keep them out. [`Readers`](crate::readers::Readers) bounds how many of them wait.
//!
//! Invariant: a large reply is charged before the core builds more, or is dropped.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;

use crate::readers::SMALL_REPLY_BYTES;

const ALL_BYTES: usize = 48 << 20;
/// With less room than this, a sync is refused before the work rather than after.
const SPARE_BYTES: usize = ALL_BYTES / 8;

/// All the replies that have not been written yet.
#[derive(Clone, Default)]
pub(crate) struct Replies {
    bytes: Arc<AtomicUsize>,
}

/// Stands in for the last of a reply's chunks, and so lives until that is written.
struct Receipt {
    replies: Replies,
    bytes: usize,
    last: Bytes,
}

impl Replies {
    /// Whether a new sync is likely to find room for its reply.
    pub fn has_room(&self) -> bool {
        self.bytes.load(Relaxed) + SPARE_BYTES <= ALL_BYTES
    }

    /// Whether more than half of the room is taken.
    pub fn is_short(&self) -> bool {
        self.bytes.load(Relaxed) > ALL_BYTES / 2
    }

    /// The same bytes, charged for as long as the last chunk lives. `None` if there is no room.
    pub(super) fn charge(&self, mut chunks: Vec<Bytes>) -> Option<Vec<Bytes>> {
        let bytes = chunks.iter().map(Bytes::len).sum();
        if bytes <= SMALL_REPLY_BYTES {
            return Some(chunks);
        }
        let last = chunks.pop()?;
        let fits = self.bytes.fetch_add(bytes, Relaxed) + bytes <= ALL_BYTES;
        chunks.push(Bytes::from_owner(Receipt { replies: self.clone(), bytes, last }));
        fits.then_some(chunks)
    }
}

impl AsRef<[u8]> for Receipt {
    fn as_ref(&self) -> &[u8] {
        &self.last
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.replies.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_reply_is_charged_until_it_is_dropped_and_one_that_does_not_fit_is_not() {
        let replies = Replies::default();
        let charge = |bytes| replies.charge(vec![vec![1; bytes].into(), vec![2; 10].into()]);
        let large = charge(ALL_BYTES / 2).unwrap();
        assert_eq!(large[1], [2; 10][..]);
        assert!(replies.is_short() && charge(ALL_BYTES / 2).is_none());
        drop(large);
        assert_eq!(replies.bytes.load(Relaxed), 0);
    }

    #[test]
    fn a_small_reply_passes_when_large_ones_hold_all_the_room() {
        let replies = Replies::default();
        let charge = |bytes| replies.charge(vec![vec![1; bytes].into()]);
        let _large = charge(ALL_BYTES).unwrap();
        assert!(charge(SMALL_REPLY_BYTES + 1).is_none() && charge(SMALL_REPLY_BYTES).is_some());
    }
}
