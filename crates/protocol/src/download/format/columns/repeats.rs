//! Dots that come together in many records: those of a row that many others are joined with.
//!
//! Once a record has had a dot that an earlier one had, its *partner*, each further dot has a code.
//! That is how far the same number came after the shared dot then, or 0 if it is told in full.

use crate::download::DownloadError::{self, Malformed};

/// The table of last places has two to this power of slots. It is part of the encoding, as is the hash.
const SLOT_BITS: u32 = 16;

const CODE_MAX: usize = 3;

#[derive(Default)]
pub(super) struct Repeats {
    /// The sequence number of every dot so far.
    seqs: Vec<u64>,
    /// By a dot's hash, where it last was among `seqs`. Two dots that collide only cost bytes.
    last_places: Vec<u32>,
    /// The place among `seqs` of the dot that this record shares with its partner.
    partner: Option<usize>,
}

impl Repeats {
    pub fn begin_record(&mut self) {
        self.partner = None;
    }

    pub fn has_partner(&self) -> bool {
        self.partner.is_some()
    }

    /// The code of the next dot, if the record has a partner.
    #[inline]
    pub fn code_of(&self, seq: u64) -> Option<u64> {
        let mut later = self.seqs[self.partner? + 1..].iter().take(CODE_MAX);
        Some(later.position(|&other| other == seq).map_or(0, |place| place as u64 + 1))
    }

    /// What a code other than 0 stands for.
    pub fn seq_of(&self, code: u64) -> Result<u64, DownloadError> {
        let partner = self.partner.filter(|_| code <= CODE_MAX as u64).ok_or(Malformed)?;
        self.seqs.get(partner + code as usize).copied().ok_or(Malformed)
    }

    /// Moves past the next dot.
    #[inline]
    pub fn note(&mut self, actor: u32, seq: u64) {
        if self.last_places.is_empty() {
            self.last_places = vec![0; 1 << SLOT_BITS];
        }
        let hash = (seq ^ u64::from(actor) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = &mut self.last_places[(hash >> (u64::BITS - SLOT_BITS)) as usize];
        let last = std::mem::replace(slot, self.seqs.len() as u32) as usize;
        if self.seqs.get(last) == Some(&seq) {
            self.partner = Some(last);
        }
        self.seqs.push(seq);
    }
}
