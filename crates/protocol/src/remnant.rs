//! What a device has of a reply that was cut, so that one record of any size arrives in the end.
//!
//! A piece can be [shortened](crate::download::Piece::shorten) only between records. So the device also cuts
//! the bytes that arrived into *chunks*, and sends their hashes before its next request. The edge builds its
//! reply as always, cuts it in the same way, and leaves those chunks out. Where a chunk ends depends only on the
//! bytes near it, so that works though the record lies elsewhere in the reply, as it does at another edge.
//!
//! Invariant: once it is filled in, a reply is byte for byte what the edge built. So neither core knows of this.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_wire::{Limits, device::LeftOut};

use crate::{WireError, wire};

const CHUNK_BYTES_MIN: usize = 4 << 10;
const CHUNK_BYTES_MAX: usize = 16 << 10;
/// Enough for the holes in a reply of a gigabyte.
const LEFT_OUT_LIMITS: Limits = Limits { messages: 0, number_bytes: 2 << 20 };

/// A chunk's hash. Anyone may have written its bytes, so it is one that nobody can make collide.
type Name = [u8; 16];

/// The chunks that a device has. They are only in memory.
#[derive(Default)]
pub struct Remnant(BTreeMap<Name, Box<[u8]>>);

impl Remnant {
    /// The HTTP header that says how many bytes of names come before a request.
    pub const HEADER: &str = "remnant-bytes";
    /// Enough for 64 MB, which is more than an edge has room to send.
    pub const NAMES_BYTES_MAX: usize = 256 << 10;

    /// How much it holds.
    pub fn bytes(&self) -> usize {
        self.0.values().map(|chunk| chunk.len()).sum()
    }

    /// Adds the start of a reply, after any holes in it have been filled in.
    pub fn keep(&mut self, start: &[u8]) {
        for chunk in chunks(start) {
            if self.0.len() < Self::NAMES_BYTES_MAX / size_of::<Name>() {
                self.0.entry(name(chunk)).or_insert_with(|| chunk.into());
            }
        }
    }

    /// What to send before a request.
    pub fn names(&self) -> Vec<u8> {
        self.0.keys().flatten().copied().collect()
    }

    /// At an edge: the `reply` without the chunks that have these `names`. It shares the reply's memory,
    /// and keeps the end of each of its buffers.
    pub fn leave_out(names: &[u8], reply: Vec<Bytes>) -> Vec<Bytes> {
        let places: BTreeMap<&Name, u32> = names.as_chunks().0.iter().zip(0..).collect();
        let (mut holes, mut sent, mut after_bytes) = (LeftOut::default(), vec![Bytes::new()], 0);
        for buffer in reply {
            let (mut from, mut at) = (0, 0);
            for bytes in chunks(&buffer) {
                if let Some(&chunk) = places.get(&name(bytes)) {
                    holes.after_bytes.push((after_bytes + at - from) as u64);
                    holes.chunks.push(chunk);
                    sent.extend((from < at).then(|| buffer.slice(from..at)));
                    (from, after_bytes) = (at + bytes.len(), 0);
                }
                at += bytes.len();
            }
            after_bytes += buffer.len() - from;
            sent.push(buffer.slice(from..));
        }
        sent[0] = wire::encode_delimited(&[], &holes);
        sent
    }

    /// The reply to a request with [`Self::names`], as far as it goes with the bytes that were `sent`.
    /// Lets go of the chunks that a large reply has no use for.
    pub fn fill_in(&mut self, sent: Bytes, bytes_max: u64) -> Result<Bytes, WireError> {
        let (holes, sent): (LeftOut, _) = wire::decode_delimited(sent, LEFT_OUT_LIMITS)?;
        let (held, mut sent) = (Vec::from_iter(self.0.values()), &sent[..]);
        let (mut is_used, mut bytes) = (vec![false; held.len()], sent.len() as u64);
        for &chunk in &holes.chunks {
            *is_used.get_mut(chunk as usize).ok_or(WireError::Malformed)? = true;
            bytes += held[chunk as usize].len() as u64;
        }
        if bytes > bytes_max || holes.after_bytes.len() != holes.chunks.len() {
            return Err(WireError::Malformed);
        }
        let mut reply = Vec::with_capacity(bytes as usize);
        for (&after_bytes, &chunk) in holes.after_bytes.iter().zip(&holes.chunks) {
            let after_bytes = usize::try_from(after_bytes).or(Err(WireError::Malformed))?;
            let Some(before) = sent.split_off(..after_bytes) else { break };
            reply.extend_from_slice(before);
            reply.extend_from_slice(held[chunk as usize]);
        }
        reply.extend_from_slice(sent);
        // A small reply may only ask for the frontier, or come before the large record.
        if bytes > 2 * CHUNK_BYTES_MAX as u64 {
            let mut is_used = is_used.into_iter();
            self.0.retain(|_, _| is_used.next() == Some(true));
        }
        Ok(reply.into())
    }
}

/// Cuts `bytes` where a hash of the last 64 is greatest. The end, of at least one byte, is in no chunk.
fn chunks(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (mut hash, mut best) = (0_u64, (0, 0));
        for (at, &byte) in
            bytes.get(..CHUNK_BYTES_MAX)?.iter().enumerate().skip(CHUNK_BYTES_MIN - 64)
        {
            hash = (hash << 1).wrapping_add(u64::from(byte).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            if at >= CHUNK_BYTES_MIN && hash >= best.0 {
                best = (hash, at);
            }
        }
        bytes.split_off(..best.1)
    })
}

fn name(chunk: &[u8]) -> Name {
    *blake3::hash(chunk).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn any_record_arrives_over_a_link_that_always_drops_wherever_it_lies_in_each_reply() {
        for seed in 0..60 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut noise = |most: usize| {
                let length = random.random_range(1..=most);
                Vec::<u8>::from_iter((0..length).map(|_| random.random()))
            };
            // Noise, or text that repeats itself.
            let period = noise([2_000_000, 30_000, 1000, 1][seed as usize % 4]);
            let record = Vec::from_iter(period.into_iter().cycle().take(1_000_000));
            let mut remnant = Remnant::default();
            let has_arrived = (0..1_000_000 / (200_000 - (128 << 10))).any(|_| {
                let reply = [noise(300), [noise(9000), record.clone()].concat(), noise(300)];
                let sent =
                    Remnant::leave_out(&remnant.names(), reply.clone().map(Bytes::from).into());
                let sent = Bytes::from(sent.concat());
                let start =
                    remnant.fill_in(sent.slice(..sent.len().min(200_000)), u64::MAX).unwrap();
                assert!(reply.concat().starts_with(&start), "seed {seed}");
                assert_eq!(start == reply.concat(), sent.len() <= 200_000, "seed {seed}");
                remnant.keep(&start);
                sent.len() <= 200_000
            });
            assert!(has_arrived, "seed {seed}");
        }
    }

    #[test]
    fn a_reply_cannot_name_an_unknown_chunk_or_outgrow_its_bound() {
        let mut remnant = Remnant::default();
        remnant.keep(&[7; CHUNK_BYTES_MAX]);
        let mut fill_in = |chunk, count| {
            let holes = LeftOut { after_bytes: vec![0; count], chunks: vec![chunk; count] };
            remnant.fill_in(wire::encode_delimited(&[], &holes), 1 << 20).is_ok()
        };
        assert_eq!([fill_in(0, 10), fill_in(1, 1), fill_in(0, 100)], [true, false, false]);
    }

    #[test]
    fn either_side_may_be_of_a_later_release() {
        let (mut remnant, reply) = (Remnant::default(), Bytes::from(vec![7; CHUNK_BYTES_MAX]));
        remnant.keep(&reply);
        let send = |names: &[u8]| Remnant::leave_out(names, vec![reply.clone()]).concat();
        let (whole, mut sparse) = (send(&[]), send(&remnant.names()));
        assert!(whole.ends_with(&reply) && sparse.len() < reply.len());
        // The list of holes gains a field 15.
        sparse[0] += 2;
        sparse.splice(1..1, [15 << 3, 1]);
        for sent in [whole, sparse] {
            assert_eq!(remnant.fill_in(sent.into(), u64::MAX).unwrap(), reply);
        }
    }
}
