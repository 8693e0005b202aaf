//! Updates to tallies, and the stamps that make each count once.
//!
//! An update is stamped when it is written: (home ledger, writer, sequence). The stamp never
//! changes. A batch is a run of one writer's updates that ends between two writes. Batches count in any
//! order. A restored device cuts different batches from the same sequence, so they may overlap.

use std::{cmp::Ordering, fmt};

use bytes::Bytes;
use driftwood_flow::{App, Key, Relation, RowWrite};
use driftwood_lattice::Lane;
use serde::{Deserialize, Serialize};

use crate::{Cell, LedgerId, Run, Updates, WireError, cell::mix, stored};

/// One sequence of updates. An edge derives it from the caller's token, so none can be forged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterId(pub(crate) [u8; 16]);

/// The order of the bytes. Derived, each step down a tree of batches would call `memcmp`.
impl Ord for WriterId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for WriterId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl WriterId {
    /// The writer that the device named `subject` calls `nonce`.
    pub fn of_device(subject: &str, nonce: u64) -> Self {
        Self::derive("driftwood device writer", subject.as_bytes(), nonce)
    }

    /// The writer with these bytes, as [`Display`](fmt::Display) gives them in hexadecimal.
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        Self(bytes)
    }

    /// The `number`th writer of an edge's disk incarnation.
    pub(crate) fn of_edge(disk_incarnation: u128, number: u64) -> Self {
        Self::derive("driftwood edge writer", &disk_incarnation.to_le_bytes(), number)
    }

    /// The writer under whose mark a ledger notes how far this one's updates are in doubt.
    pub(crate) fn of_notes(self) -> Self {
        Self::derive("driftwood gaps of a writer", &self.0, 0)
    }

    /// The writer under whose marks a sealed ledger notes which of this one's updates its summary had.
    pub(crate) fn of_summary(self) -> Self {
        Self::derive("driftwood summarized updates of a writer", &self.0, 0)
    }

    /// The writer whose mark shows that a sealed ledger has taken its summary.
    pub(crate) fn of_seal() -> Self {
        Self::derive("driftwood seal", &[], 0)
    }

    fn derive(context: &str, name: &[u8], number: u64) -> Self {
        let mut id = [0; 16];
        let mut hasher = blake3::Hasher::new_derive_key(context);
        hasher.update(&number.to_le_bytes()).update(name).finalize_xof().fill(&mut id);
        Self(id)
    }
}

impl fmt::Display for WriterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A place in a writer's sequence. The default is the place before its first update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// How many updates lie before it.
    pub seq: u64,
    /// A running hash of them. Two hashes at one `seq` show that a writer was cloned.
    #[serde(with = "postcard::fixint::le")]
    pub chain: u32,
}

impl Mark {
    /// The place after one more update.
    #[must_use]
    pub fn after(self, update: &Update) -> Self {
        self.next(update.cell.fingerprint(), update.amount)
    }

    #[inline]
    pub(crate) fn next(self, cell_fingerprint: u64, amount: u64) -> Self {
        self.then(Self { seq: 1, chain: mix(cell_fingerprint, amount) as u32 })
    }

    /// The same place, if the write that ends here has this `tag`.
    pub(crate) fn tagged(self, tag: u32) -> Self {
        Self { chain: self.chain.wrapping_add(tag), ..self }
    }

    /// Whether its hash is unknown: storage version 2 kept none in a sealed ledger. A real hash is 0
    /// as rarely as two collide.
    pub(crate) fn lacks_hash(self) -> bool {
        self.seq > 0 && self.chain == 0
    }

    /// Whether other updates have led to the same place.
    pub(crate) fn contradicts(self, other: Self) -> bool {
        self.seq == other.seq && self != other && !self.lacks_hash() && !other.lacks_hash()
    }

    /// The updates from `start` to here, as if they were their writer's first. It undoes [`Self::then`].
    pub(crate) fn since(self, start: Self) -> Self {
        let seq = self.seq - start.seq;
        Self { seq, chain: self.chain.wrapping_sub(start.then(Self { seq, chain: 0 }).chain) }
    }

    /// The place after some more updates, which from the start would have led to `span`. The hash
    /// is a polynomial, so a keeper moves a mark past a whole batch without reading it.
    #[inline]
    pub(crate) fn then(self, span: Self) -> Self {
        const BASE: u32 = 0x9e37_79b5;
        let shifted = self.chain.wrapping_mul(BASE.wrapping_pow(span.seq as u32));
        Self { seq: self.seq + span.seq, chain: shifted.wrapping_add(span.chain) }
    }
}

/// One write to a tally, as [`TallyKind::amount`](driftwood_flow::TallyKind::amount) gave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// What it changes.
    pub cell: Cell,
    /// What it adds, or offers as a maximum.
    pub amount: u64,
}

impl Update {
    /// A write to a row of a device table.
    pub fn of_row(write: &RowWrite) -> Self {
        let key = Key::new(write.encode().iter().cloned());
        Self { cell: Cell { tally: write.table, lane: Lane::Up, key }, amount: 1 }
    }

    /// Whether it is one.
    pub fn is_of_row(&self, app: &App) -> bool {
        app.get(self.cell.tally).is_some_and(Relation::is_device_table)
    }
}

/// Names the updates of one writer that lie above `after`, up to and including `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct BatchId {
    pub ledger: LedgerId,
    pub writer: WriterId,
    pub after: u64,
    pub last: u64,
    /// Of a device's batch, whose clone may send another body under the same stamps. An edge's own
    /// batches have none, and nor have those from before storage version 7.
    pub digest: Option<[u8; 16]>,
}

/// The form of a [`BatchId`] without a digest, as stamps, read tokens and old records have it.
pub(crate) type Stamps = (LedgerId, WriterId, u64, u64);

impl From<Stamps> for BatchId {
    fn from((ledger, writer, after, last): Stamps) -> Self {
        Self { ledger, writer, after, last, digest: None }
    }
}

impl BatchId {
    pub fn stamps(self) -> Stamps {
        (self.ledger, self.writer, self.after, self.last)
    }

    pub fn run(self) -> Run {
        Run { after: self.after, last: self.last }
    }
}

/// Stamped updates, as edges store them and pass them on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub id: BatchId,
    /// The writer's running hash at `id.after`.
    pub chain: u32,
    /// Encoded [`Updates`].
    pub body: Bytes,
    /// The edits of tables that its writes made too, which must not outlive it, nor it them, and what
    /// those writes follow. Empty for a device's.
    pub edits: Bytes,
}

/// A batch in a [`Stamp`](crate::Stamp), whose form clients keep.
pub(crate) mod in_stamp {
    use serde::{Deserializer, Serializer};

    use super::{Batch, Bytes, Deserialize, Serialize, Stamps};

    pub fn serialize<S: Serializer>(batch: &Option<Box<Batch>>, to: S) -> Result<S::Ok, S::Error> {
        batch.as_ref().map(|it| (it.id.stamps(), it.chain, &it.body)).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Box<Batch>>, D::Error> {
        let parts = Option::<(Stamps, u32, Bytes)>::deserialize(from)?;
        Ok(parts.map(|(id, chain, body)| Batch::new(id.into(), chain, body).into()))
    }
}

impl Batch {
    pub fn new(id: BatchId, chain: u32, body: Bytes) -> Self {
        Self { id, chain, body, edits: Bytes::new() }
    }

    /// Stamps `updates`, whose encoding is `body`, from `base` on.
    pub fn stamp(
        ledger: LedgerId,
        writer: WriterId,
        base: Mark,
        updates: &Updates,
        body: Bytes,
    ) -> Result<Self, WireError> {
        let last = base.seq.checked_add(updates.len() as u64).ok_or(WireError::Malformed)?;
        let id = (ledger, writer, base.seq, last).into();
        Ok(Self::new(id, base.chain, body))
    }

    /// Has its id name its body too.
    #[must_use]
    pub fn with_digest(mut self) -> Self {
        let hash = blake3::Hasher::new().update(&self.body).finalize();
        self.id.digest =
            hash.as_bytes().first_chunk().copied().filter(|_| !self.id.run().is_empty());
        self
    }

    /// Whether it only moves a mark. It then holds no updates, and its `chain` is that of its end.
    /// Such batches take a writer past the updates that it has withdrawn, and before storage version 7, past lost ones.
    pub fn is_note(&self) -> bool {
        self.body.is_empty() && self.id.after < self.id.last
    }

    /// How many bytes more it would take in a stamp, if each number were as long as can be.
    pub fn padding(&self) -> usize {
        let amounts = self.updates().map_or(0, |updates| updates.padding());
        let numbers = [self.body.len() as u64, self.id.after, self.id.last, self.chain.into()];
        amounts + stored::padding_for(numbers)
    }

    /// What it takes on a disk or a link, besides its name.
    pub fn bytes(&self) -> usize {
        self.body.len() + self.edits.len()
    }

    /// The place before the first update.
    pub fn base(&self) -> Mark {
        Mark { seq: self.id.after, chain: self.chain }
    }

    /// Decodes the updates, which must be as many as the id says.
    pub fn updates(&self) -> Result<Updates, WireError> {
        if self.is_note() {
            return Ok(Updates::default());
        }
        let updates = Updates::decode(&self.body)?;
        let count = self.id.last.checked_sub(self.id.after);
        if count == Some(updates.len() as u64) { Ok(updates) } else { Err(WireError::Malformed) }
    }
}
