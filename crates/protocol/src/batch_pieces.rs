//! A batch that goes in pieces, so that one large write passes a link that drops, or a strict proxy.
//!
//! The device repeats its request, each time with one piece in place of the batch. The edge's shell
//! keeps the pieces in memory, and hands the request to its core once it has them all.
//!
//! Invariant: the core gets the batch byte for byte, or nothing. So neither core knows of this, and
//! pieces that an edge forgets are only sent again.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_wire::device as proto;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Updates, WireError, wire::Wire};

const PIECE_BYTES: usize = 16 << 10;
/// Each piece has a bit in [`Lacking`].
const _: () = assert!(Updates::BYTES_MAX <= PIECE_BYTES * u64::BITS as usize);
/// An edge keeps so many pieces, which is 32 MB.
const KEPT_PIECES_MAX: usize = 2048;
/// It keeps so many batches of one subject, who may have several devices.
const SUBJECTS_BATCHES_MAX: usize = 8;
/// An attempt ends after so many requests without headway, for each piece of its batch.
const MISSES_PER_PIECE: u32 = 8;

/// A batch's hash.
pub type Name = [u8; 16];

/// One piece of a batch. If it is empty, it only asks what the edge lacks.
#[derive(Clone, Debug)]
pub struct BatchPiece {
    name: Name,
    count: u32,
    place: u32,
    content: Bytes,
}

/// An edge's answer to a piece: a bit for each that it lacks, the first lowest.
pub type Lacking = [u8; 8];

/// At a device: one attempt to send a batch.
pub struct Sending {
    batch: Bytes,
    next: BatchPiece,
    /// The most pieces that an edge has had.
    taken: u32,
    /// The answers since that rose.
    misses: u32,
    noise: u64,
}

/// At an edge: the pieces of each subject's last batches.
///
/// A whole batch stays too, since its request may be delayed or its reply lost. The batch that has
/// had no new piece for longest gives way, never the newcomer.
#[derive(Default)]
pub struct KeptPieces {
    batches: BTreeMap<(String, Name), KeptBatch>,
    arrivals: u64,
}

#[derive(Default)]
struct KeptBatch {
    name: Name,
    count: u32,
    pieces: BTreeMap<u32, Box<[u8]>>,
    last_arrival: u64,
}

impl Sending {
    /// Begins with a question. `batch` is encoded [`Updates`], and `entropy` differs between attempts.
    pub fn new(batch: Bytes, entropy: u64) -> Self {
        let count = batch.len().div_ceil(PIECE_BYTES) as u32;
        let next = BatchPiece { name: name(&batch), count, place: 0, content: Bytes::new() };
        Self { batch, next, taken: 0, misses: 0, noise: entropy }
    }

    /// What to send next.
    pub fn piece(&self) -> &BatchPiece {
        &self.next
    }

    /// The batch, and the most of its pieces that an edge has had.
    pub fn progress(&self) -> (Name, u32) {
        (self.next.name, self.taken)
    }

    /// Takes an edge's answer, and says whether to go on.
    pub fn receive(&mut self, lacking: Lacking) -> bool {
        let (lacking, count) = (u64::from_le_bytes(lacking), self.next.count);
        let taken = count.saturating_sub(lacking.count_ones());
        self.misses = if taken > self.taken { 0 } else { self.misses + 1 };
        self.taken = self.taken.max(taken);
        // Behind a load balancer, what one edge lacks may always go to another.
        let is_any = self.misses >= 2;
        let places = Vec::from_iter((0..count).filter(|place| is_any || lacking >> place & 1 == 1));
        if places.is_empty() {
            return false;
        }
        self.noise = xxh3_64(&self.noise.to_le_bytes());
        self.next.place = places[(self.noise % places.len() as u64) as usize];
        let start = self.next.place as usize * PIECE_BYTES;
        self.next.content = self.batch.slice(start..self.batch.len().min(start + PIECE_BYTES));
        self.misses <= MISSES_PER_PIECE * count
    }
}

impl KeptPieces {
    /// Adds a piece from `subject`. Returns its batch, if that is now whole.
    pub fn join(&mut self, subject: &str, piece: &BatchPiece) -> Result<Bytes, Lacking> {
        let (key, is_same) =
            ((subject.into(), piece.name), |it: &KeptBatch| it.count == piece.count);
        let mut batch = (self.batches.remove(&key).filter(is_same)).unwrap_or(KeptBatch {
            name: piece.name,
            count: piece.count,
            ..KeptBatch::default()
        });
        if !piece.content.is_empty()
            && batch.pieces.insert(piece.place, piece.content[..].into()).is_none()
        {
            self.arrivals += 1;
            batch.last_arrival = self.arrivals;
            self.make_room(subject, batch.pieces.len());
        }
        let joined = batch.join();
        if !batch.pieces.is_empty() {
            self.batches.insert(key, batch);
        }
        joined
    }

    /// For one more batch of `subject`, with so many `pieces`.
    fn make_room(&mut self, subject: &str, pieces: usize) {
        let own = self.batches.range((subject.into(), [0; 16])..=(subject.into(), [u8::MAX; 16]));
        if own.clone().count() >= SUBJECTS_BATCHES_MAX {
            let oldest = own.map(|(_, it)| it.last_arrival).min();
            self.batches.retain(|_, it| Some(it.last_arrival) != oldest);
        }
        while pieces + self.count() > KEPT_PIECES_MAX {
            let oldest = self.batches.values().map(|it| it.last_arrival).min();
            self.batches.retain(|_, it| Some(it.last_arrival) != oldest);
        }
    }

    fn count(&self) -> usize {
        self.batches.values().map(|it| it.pieces.len()).sum()
    }
}

impl KeptBatch {
    /// Pieces that do not add up to its name are all dropped.
    fn join(&mut self) -> Result<Bytes, Lacking> {
        if self.pieces.len() == self.count as usize {
            let whole = Vec::from_iter(self.pieces.values().map(|it| &it[..])).concat();
            if name(&whole) == self.name {
                return Ok(whole.into());
            }
            self.pieces.clear();
        }
        let lacking = (0..self.count).filter(|place| !self.pieces.contains_key(place));
        Err(lacking.map(|place| 1 << place).sum::<u64>().to_le_bytes())
    }
}

impl Wire for BatchPiece {
    type Proto = proto::BatchPiece;

    fn to_wire(&self) -> Self::Proto {
        let Self { name, count, place, content } = self.clone();
        proto::BatchPiece { name: Bytes::copy_from_slice(&name), count, place, content }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let proto::BatchPiece { name, count, place, content } = proto;
        let fits = place < count && count <= u64::BITS && content.len() <= PIECE_BYTES;
        let name = name[..].try_into().ok().filter(|_| fits).ok_or(WireError::Malformed)?;
        Ok(Self { name, count, place, content })
    }
}

fn name(batch: &[u8]) -> Name {
    *blake3::hash(batch).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch(bytes: usize) -> Bytes {
        (0..bytes).map(|at| (at % 251) as u8).collect()
    }

    /// How many attempts of so many `requests` it takes, if those go to so many `edges` in turn.
    fn attempts(batch: &Bytes, requests: usize, edges: usize) -> u64 {
        let mut turns = (0..edges).cycle();
        let mut edges = Vec::from_iter((0..edges).map(|_| KeptPieces::default()));
        for attempt in 1..1000 {
            let mut sending = Sending::new(batch.clone(), attempt);
            for edge in turns.by_ref().take(requests) {
                let piece = BatchPiece::from_wire(sending.piece().to_wire()).unwrap();
                match edges[edge].join("ann", &piece) {
                    Ok(whole) if whole == batch => return attempt,
                    Ok(_) => panic!("another batch has arrived"),
                    Err(lacking) if sending.receive(lacking) => {}
                    Err(_) => break,
                }
            }
        }
        panic!("the batch never arrives");
    }

    #[test]
    fn each_attempt_that_moves_a_piece_brings_the_end_nearer() {
        assert_eq!(attempts(&batch(Updates::BYTES_MAX), 2, 1), 64);
        assert_eq!(attempts(&batch(2 * PIECE_BYTES + 1), 2, 1), 3);
    }

    #[test]
    fn a_batch_arrives_though_each_request_goes_to_another_edge() {
        (2..6).for_each(|edges| assert!(attempts(&batch(200_000), usize::MAX, edges) <= 3));
    }

    #[test]
    fn a_subjects_batches_do_not_erase_each_other_and_only_its_last_are_kept() {
        let mut kept = KeptPieces::default();
        let piece = |byte: u8, place| BatchPiece {
            name: name(&[byte; 2]),
            count: 2,
            place,
            content: vec![byte].into(),
        };
        let last = SUBJECTS_BATCHES_MAX as u8;
        (0..=last).for_each(|byte| assert!(kept.join("ann", &piece(byte, 0)).is_err()));
        assert_eq!(kept.count(), SUBJECTS_BATCHES_MAX);
        (1..=last)
            .for_each(|byte| assert_eq!(kept.join("ann", &piece(byte, 1)).unwrap(), [byte; 2][..]));
    }

    #[test]
    fn an_edge_joins_only_sound_pieces_of_one_subject_and_keeps_a_bounded_number() {
        let (mut kept, content) = (KeptPieces::default(), batch(1));
        let first = BatchPiece { name: name(&[0, 0]), count: 2, place: 0, content };
        let second = BatchPiece { place: 1, ..first.clone() };
        (0..=KEPT_PIECES_MAX).for_each(|it| assert!(kept.join(&it.to_string(), &first).is_err()));
        assert!(kept.join("0", &second).is_err() && kept.join("9", &second).is_ok());
        assert_eq!(kept.count(), KEPT_PIECES_MAX);
        let wrong = BatchPiece { content: batch(2), ..second };
        assert_eq!(kept.join("10", &wrong), Err(3_u64.to_le_bytes()));
    }
}
