//! An edge's proof that it has called a writer's updates safe, which the device shows to other edges.
//!
//! A batch counts only after all that its writer wrote before it. An edge that reaches no keeper cannot
//! see whether those updates exist, and a hostile phone can leave a gap that it never closes.
//!
//! Cost: about 12 bytes in a receipt, in an upload, and on the device for each stream.

use serde::{Deserialize, Serialize};

use crate::{RelayKeys, batch::BatchId};

/// Proves that a writer has no gap up to some place. Only an edge can make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub(crate) seq: u64,
    tag: [u8; 8],
}

impl Voucher {
    /// For the updates up to the end of `id`. It is good only under the same `restoration`.
    pub(crate) fn issue(id: BatchId, restoration: u64, keys: &RelayKeys) -> Option<Self> {
        Self::under(keys.iter().next()?, id, id.last, restoration).into()
    }

    /// Whether it is genuine, and speaks of all that comes before `id`.
    pub(crate) fn leads_to(self, id: BatchId, restoration: u64, keys: &RelayKeys) -> bool {
        // Integers compare in constant time.
        let tag = |it: Self| u64::from_le_bytes(it.tag);
        id.after <= self.seq
            && keys.iter().any(|key| tag(Self::under(key, id, self.seq, restoration)) == tag(self))
    }

    fn under(key: &[u8; 32], id: BatchId, seq: u64, restoration: u64) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(key);
        hasher.update(b"voucher").update(&id.ledger.0.to_le_bytes()).update(&id.writer.0);
        hasher.update(&seq.to_le_bytes()).update(&restoration.to_le_bytes());
        Self { seq, tag: *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LedgerId, WriterId};

    #[test]
    fn a_voucher_is_good_only_for_its_writer_its_ledger_and_its_place() {
        let id = BatchId { ledger: LedgerId(1), writer: WriterId([7; 16]), after: 0, last: 5 };
        let voucher = Voucher::issue(id, 0, &RelayKeys::new(["old"])).unwrap();
        let (next, keys) = (BatchId { after: 5, last: 9, ..id }, RelayKeys::new(["new", "old"]));
        assert!(voucher.leads_to(next, 0, &keys));
        assert!(!voucher.leads_to(next, 1, &keys));
        assert!(!voucher.leads_to(next, 0, &RelayKeys::new(["new"])));
        assert!(!Voucher { seq: 6, ..voucher }.leads_to(next, 0, &keys));
        for other in [
            BatchId { after: 6, ..next },
            BatchId { ledger: LedgerId(2), ..next },
            BatchId { writer: WriterId([8; 16]), ..next },
        ] {
            assert!(!voucher.leads_to(other, 0, &keys));
        }
    }
}
