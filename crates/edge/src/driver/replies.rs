//! The memory that replies to devices hold until they are written.
//!
//! Most of a reply is slices of segments that other replies hold too, and those are charged once.
//! Charged for each reply, they would let an edge serve only a few dozen slow devices at a time.
//!
//! Invariant: a reply is charged before the core builds more, or is dropped. Cost: a lock for each
//! reply, and a lookup for each of its chunks.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;

use crate::tls::WRITE_BYTES;

const ALL_BYTES: usize = 48 << 20;
/// With less room than this, a sync is refused before the work rather than after.
const SPARE_BYTES: usize = ALL_BYTES / 8;

/// All the replies that have not been written yet.
#[derive(Clone, Default)]
pub(crate) struct Replies(Arc<Mutex<Charges>>);

#[derive(Default)]
struct Charges {
    bytes: usize,
    /// By the address of their first byte.
    slices: HashMap<usize, Slices>,
}

/// The chunks that begin at one address.
#[derive(Default)]
struct Slices {
    count: usize,
    longest_bytes: usize,
}

/// Stands in for the last of a reply's chunks, and so lives until that is written. It holds them
/// all, so that no other buffer gets an address that is still charged.
struct Receipt {
    replies: Replies,
    chunks: Vec<Bytes>,
}

impl Replies {
    /// Whether a new sync is likely to find room for its reply.
    pub fn has_room(&self) -> bool {
        self.lock().bytes + SPARE_BYTES <= ALL_BYTES
    }

    /// The same bytes, charged for as long as the last chunk lives. `None` if there is no room.
    pub(super) fn charge(&self, mut chunks: Vec<Bytes>) -> Option<Vec<Bytes>> {
        let fits = self.lock().add(&chunks) <= ALL_BYTES;
        let receipt = Receipt { replies: self.clone(), chunks: chunks.clone() };
        *chunks.last_mut()? = Bytes::from_owner(receipt);
        fits.then_some(chunks)
    }

    fn lock(&self) -> MutexGuard<'_, Charges> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Charges {
    /// Returns all that is charged now.
    fn add(&mut self, chunks: &[Bytes]) -> usize {
        self.bytes += encrypted_bytes(chunks);
        for chunk in chunks {
            let slices = self.slices.entry(chunk.as_ptr().addr()).or_default();
            self.bytes += chunk.len().saturating_sub(slices.longest_bytes);
            slices.longest_bytes = slices.longest_bytes.max(chunk.len());
            slices.count += 1;
        }
        self.bytes
    }

    fn remove(&mut self, chunks: &[Bytes]) {
        self.bytes -= encrypted_bytes(chunks);
        for chunk in chunks {
            let Entry::Occupied(mut slices) = self.slices.entry(chunk.as_ptr().addr()) else {
                continue;
            };
            slices.get_mut().count -= 1;
            if slices.get().count == 0 {
                self.bytes -= slices.remove().longest_bytes;
            }
        }
    }
}

/// How much of a reply its connection may hold a copy of.
fn encrypted_bytes(chunks: &[Bytes]) -> usize {
    chunks.iter().map(Bytes::len).sum::<usize>().min(WRITE_BYTES)
}

impl AsRef<[u8]> for Receipt {
    fn as_ref(&self) -> &[u8] {
        self.chunks.last().map_or(&[], |chunk| chunk)
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.replies.lock().remove(&self.chunks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_chunks_are_charged_once_and_a_replys_own_each_time() {
        let (replies, segment) = (Replies::default(), Bytes::from(vec![1; ALL_BYTES / 2]));
        let charge = |own_bytes| replies.charge(vec![segment.clone(), vec![2; own_bytes].into()]);
        let small: Option<Vec<_>> = (0..20).map(|_| charge(10)).collect();
        assert_eq!(small.as_ref().unwrap()[0][1], [2; 10][..]);

        let large = charge(ALL_BYTES / 4).unwrap();
        assert!(charge(ALL_BYTES / 4).is_none());
        drop((small, large));
        let charges = replies.lock();
        assert_eq!((charges.bytes, charges.slices.len()), (0, 0));
    }
}
