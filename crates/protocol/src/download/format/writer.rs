//! Putting a piece together, from records that are encoded already.

use bytes::Bytes;
use driftwood_flow::Value;

use super::{Codebook, Header, Numbers, block, string, varint};
use crate::download::slice::Listing;

/// Fewer bytes than this are copied, which costs less than a chunk of their own.
const CHUNK_BYTES_MIN: usize = 4 << 10;

/// A piece that is being written.
#[derive(Debug, Default)]
pub struct Writer {
    removed_dots: Vec<Bytes>,
    answers: Vec<u8>,
    /// The records of large values.
    pub values: Section,
    /// All other records.
    pub records: Section,
    /// They follow all the others.
    pub shared: SharedRecords,
}

/// Records that several pieces have, without a copy for each.
#[derive(Clone, Debug, Default)]
pub struct SharedRecords {
    shapes: Numbers,
    chunks: [Bytes; 2],
}

/// Records whose order between two stops does not matter.
#[derive(Clone, Debug, Default)]
pub struct Section {
    /// At least those that the records use.
    shapes: Numbers,
    copied: Vec<u8>,
}

impl Writer {
    /// A piece that begins with these encoded removed dots.
    pub fn new(removed_dots: Vec<Bytes>) -> Self {
        Self { removed_dots, ..Self::default() }
    }

    /// Puts the listing of a slice in place of removed dots.
    pub fn set_listing(&mut self, listing: &Listing) {
        self.removed_dots = vec![postcard::to_stdvec(listing).expect("it serializes").into()];
    }

    /// About how large the piece is so far.
    pub fn bytes(&self) -> usize {
        length(&self.removed_dots) + self.answers.len() + self.record_bytes()
    }

    fn record_bytes(&self) -> usize {
        self.values.bytes() + self.records.bytes() + self.shared.bytes()
    }

    /// Its own records, for other pieces to end with.
    pub fn into_shared(self) -> SharedRecords {
        let Self { mut values, records, .. } = self;
        values.shapes.merge(&records.shapes);
        SharedRecords {
            shapes: values.shapes,
            chunks: [values.copied, records.copied].map(Bytes::from),
        }
    }

    /// Makes room for answers.
    pub fn reserve_answers(&mut self, bytes: usize) {
        self.answers.reserve(bytes);
    }

    /// Answers the next wanted name.
    pub fn answer(&mut self, value: Option<&Value>) {
        let bytes = value.and_then(string).unwrap_or_default();
        let is_text = matches!(value, Some(Value::Text(_)));
        varint::put(&mut self.answers, (bytes.len() as u64) << 1 | u64::from(is_text));
        self.answers.extend_from_slice(bytes);
    }

    /// The piece, in chunks.
    pub fn finish(self, header: &Header, codebook: &Codebook) -> Vec<Bytes> {
        let header = postcard::to_stdvec(header).expect("a header serializes");
        join_small([header.into()].into_iter().chain(self.sections(codebook)).collect())
    }

    /// All of the piece that follows its header.
    pub fn finish_without_header(self, codebook: &Codebook) -> Vec<u8> {
        Vec::from_iter(self.sections(codebook)).concat()
    }

    /// The lengths of the sections, and then the sections.
    fn sections(self, codebook: &Codebook) -> impl Iterator<Item = Bytes> + use<> {
        let record_bytes = self.record_bytes();
        let Self { removed_dots, answers, mut values, records, shared } = self;
        values.shapes.merge(&records.shapes);
        values.shapes.merge(&shared.shapes);
        let shapes = codebook.encode(&values.shapes);
        let lengths = [shapes.len(), length(&removed_dots), answers.len(), record_bytes];
        let lengths = postcard::to_stdvec(&lengths).expect("lengths serialize");
        let chunks = [lengths.into(), shapes.into()].into_iter().chain(removed_dots);
        chunks.chain([answers, values.copied, records.copied].map(Bytes::from)).chain(shared.chunks)
    }
}

impl Section {
    /// Makes room for copies.
    pub fn reserve(&mut self, bytes: usize) {
        self.copied.reserve(bytes);
    }

    /// Adds a record: its own bytes, and the large value that follows them if it is a value's.
    #[inline]
    pub fn copy(&mut self, shape: u32, [own, tail]: [&[u8]; 2]) {
        self.shapes.insert(shape);
        self.copied.extend_from_slice(own);
        if !tail.is_empty() {
            self.copied.extend_from_slice(tail);
        }
    }

    /// Adds records that lie together. Each one's shape must be [declared](Self::declare).
    #[inline]
    pub fn copy_run(&mut self, records: &[u8]) {
        self.copied.extend_from_slice(records);
    }

    /// Has the piece carry the shape of a record that is copied in a run, or as the tail of another.
    #[inline]
    pub fn declare(&mut self, shape: u32) {
        self.shapes.insert(shape);
    }

    /// Adds records, each with its shape, in as few bytes as may be.
    pub fn pack(&mut self, records: Vec<(u32, &[u8])>, codebook: &Codebook) {
        records.iter().for_each(|&(shape, _)| self.shapes.insert(shape));
        self.copied.append(&mut codebook.pack(records));
    }

    /// Says that all records before `step` have been added, and no others.
    pub fn stop(&mut self, step: u16) {
        self.copied.extend_from_slice(&block::STOP);
        varint::put(&mut self.copied, step.into());
    }

    pub fn bytes(&self) -> usize {
        self.copied.len()
    }
}

impl SharedRecords {
    pub fn bytes(&self) -> usize {
        length(&self.chunks)
    }
}

fn length(chunks: &[Bytes]) -> usize {
    chunks.iter().map(Bytes::len).sum()
}

/// Makes one chunk of each run of small ones.
fn join_small(mut chunks: Vec<Bytes>) -> Vec<Bytes> {
    chunks.retain(|chunk| !chunk.is_empty());
    let runs = chunks.chunk_by_mut(|a, b| a.len().max(b.len()) < CHUNK_BYTES_MIN);
    runs.map(|run| if let [one] = run { std::mem::take(one) } else { run.concat().into() })
        .collect()
}
