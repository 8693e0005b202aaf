//! Writing records. A codebook numbers the actors and the shapes that it has met, and only grows.

use driftwood_flow::{Physical, RelationId, Type, Value};
use driftwood_lattice::{Actor, Dot, Level};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::{
    block,
    record::{Kind, NEAR, Shape, Tag},
    varint::{self, Reader, Source},
};
use crate::download::slice::MEMBERSHIP_CARRIER;

/// Text and bytes longer than this are named, so that they need not travel again.
const LARGE_BYTES: usize = 32;

/// Fewer records than this are smaller as they are than in a block.
const BLOCK_RECORDS_MIN: usize = 8;

/// Most records take less.
const RECORD_BYTES: usize = 56;

/// The numbers by which records refer to actors and shapes.
#[derive(Debug, Default)]
pub struct Codebook {
    actors: Vec<Actor>,
    actor_numbers: HashMap<Actor, u32>,
    shapes: Vec<Known>,
    shape_numbers: HashMap<Shape, u32>,
    last_value_bytes: usize,
    /// The shapes of memberships, by the codes of their dots.
    membership_shapes: HashMap<DotCodes, u32>,
    /// Room for the next record's shape, which is nearly always known already.
    spare: (Vec<u32>, Vec<Tag>),
}

/// See [`Shape::dots`].
type DotCodes = SmallVec<[u32; 4]>;

/// What is kept of a shape.
#[derive(Debug)]
struct Known {
    /// As a piece carries it.
    encoded: SmallVec<[u8; 24]>,
    actors: SmallVec<[u32; 4]>,
    packed_dots: Option<usize>,
    padding_bytes: usize,
}

/// Some numbers of shapes, or of actors, as bits.
#[derive(Clone, Debug, Default)]
pub struct Numbers(SmallVec<[u64; 4]>);

/// An encoded derivation, shadow or bound, or the start of a large value.
#[derive(Debug)]
pub struct EncodedRecord<'a> {
    pub shape: u32,
    pub bytes: Vec<u8>,
    /// The large values that it leaves out, each with the place of its name among the dots.
    pub named: SmallVec<[(usize, &'a Value); 2]>,
}

impl Codebook {
    /// Encodes a derivation. `cells` gives values with the dots that wrote them. A large value that
    /// is none of those, because it is a key or the view computed it, stays in the record.
    pub fn derivation<'a, 'cell, Cells: Iterator<Item = (Dot, &'cell Value)>>(
        &mut self,
        carrier: usize,
        row: &'a [Value],
        support: &[Dot],
        cells: impl Fn() -> Cells,
    ) -> EncodedRecord<'a> {
        let name = |value: &Value| {
            is_large(value).then_some(())?;
            let equal = cells().filter(|&(_, cell)| cell == value);
            equal.filter_map(|(dot, _)| support.binary_search(&dot).ok()).min()
        };
        self.record(Kind::Derivation { carrier: carrier as u16 }, support, row, name)
    }

    /// Appends the record of a [membership](crate::download::slice) to `out`, and gives its shape.
    /// One without dots has no record. It is encoded for each answer, so it allocates nothing.
    pub fn membership(&mut self, dots: &[Dot], out: &mut Vec<u8>) -> Option<u32> {
        dots.first()?;
        let start = out.len();
        let mut codes = DotCodes::new();
        self.put_dots(out, dots, &mut codes);
        let shape = self.membership_shapes.get(&codes).copied().unwrap_or_else(|| {
            let kind = Kind::Derivation { carrier: MEMBERSHIP_CARRIER as u16 };
            let shape =
                self.shape_number(&Shape { kind, dots: codes.to_vec(), fields: Vec::new() });
            *self.membership_shapes.entry(codes).or_insert(shape)
        });
        self.put_shape_before(out, start, shape);
        Some(shape)
    }

    pub fn shadow<'a>(&mut self, loser: Dot, winner: Dot) -> EncodedRecord<'a> {
        self.record(Kind::Shadow, &[loser, winner], &[], |_| None)
    }

    pub fn bound<'a>(
        &mut self,
        tally: RelationId,
        key: &'a [Value],
        level: Level,
    ) -> EncodedRecord<'a> {
        let down = level.down > 0;
        let mut record = self.record(Kind::Bound { tally, down }, &[], key, |_| None);
        varint::put(&mut record.bytes, level.up);
        if down {
            varint::put(&mut record.bytes, level.down);
        }
        record
    }

    /// Encodes all of a large value's record but the value's own bytes, which follow it.
    pub fn value<'a>(&mut self, name: Dot, value: &Value) -> EncodedRecord<'a> {
        let bytes = string(value).map_or(0, <[u8]>::len);
        let repeats = std::mem::replace(&mut self.last_value_bytes, bytes) == bytes;
        let (is_text, length) = (value.as_text().is_some(), repeats.then_some(bytes as u64));
        let mut record = self.record(Kind::Value { is_text, length }, &[name], &[], |_| None);
        if !repeats {
            varint::put(&mut record.bytes, bytes as u64);
        }
        record
    }

    /// The actors, by their numbers.
    pub fn actors(&self) -> &[Actor] {
        &self.actors
    }

    /// The number of an actor that has one.
    pub fn find_actor(&self, actor: Actor) -> Option<u32> {
        self.actor_numbers.get(&actor).copied()
    }

    /// The number of an actor, which is given one if need be.
    pub fn actor_number(&mut self, actor: Actor) -> u32 {
        *self.actor_numbers.entry(actor).or_insert_with(|| {
            self.actors.push(actor);
            self.actors.len() as u32 - 1
        })
    }

    /// How many shapes there are.
    pub fn shape_count(&self) -> usize {
        self.shapes.len()
    }

    /// These records, each with its shape, in as few bytes as may be.
    pub fn pack(&self, mut records: Vec<(u32, &[u8])>) -> Vec<u8> {
        let mut out = Vec::new();
        records.sort_unstable_by_key(|&(shape, _)| shape);
        for alike in records.chunk_by(|a, b| a.0 == b.0) {
            let shape = alike[0].0;
            match self.shapes[shape as usize].packed_dots {
                Some(dots) if alike.len() >= BLOCK_RECORDS_MIN => {
                    let mut numbers = Vec::new();
                    for &(_, bytes) in alike {
                        let mut bytes = Reader(bytes);
                        numbers.extend(std::iter::from_fn(|| bytes.varint().ok()).skip(1));
                    }
                    let columns = numbers.len() / alike.len();
                    block::encode(&mut out, code(shape), &numbers, columns, dots);
                }
                _ => alike.iter().for_each(|(_, bytes)| out.extend_from_slice(bytes)),
            }
        }
        out
    }

    /// These shapes and their actors, as a piece carries them.
    pub(super) fn encode(&self, used: &Numbers) -> Vec<u8> {
        let shapes = || used.iter().map(|number| &self.shapes[number as usize]);
        let mut numbers = Numbers::default();
        shapes().flat_map(|shape| &shape.actors).for_each(|&number| numbers.insert(number));
        let actors = Vec::from_iter(numbers.iter().map(|n| (n, self.actors[n as usize])));
        let mut out = postcard::to_stdvec(&actors).expect("actors serialize");
        shapes().for_each(|shape| out.extend_from_slice(&shape.encoded));
        out
    }

    fn record<'a>(
        &mut self,
        kind: Kind,
        dots: &[Dot],
        row: &'a [Value],
        name: impl Fn(&Value) -> Option<usize>,
    ) -> EncodedRecord<'a> {
        let (mut bytes, mut named) = (Vec::with_capacity(RECORD_BYTES), SmallVec::new());
        let (mut codes, mut fields) = std::mem::take(&mut self.spare);
        codes.clear();
        fields.clear();
        self.put_dots(&mut bytes, dots, &mut codes);
        fields.extend(row.iter().map(|value| match name(value) {
            Some(index) => {
                named.push((index, value));
                Tag::Named(index as u32)
            }
            None => put_field(&mut bytes, value),
        }));
        let shape = Shape { kind, dots: codes, fields };
        let number = self.shape_number(&shape);
        self.spare = (shape.dots, shape.fields);
        self.put_shape_before(&mut bytes, 0, number);
        EncodedRecord { shape: number, bytes, named }
    }

    /// Makes a record of the body that `out` has from `start` on.
    fn put_shape_before(&self, out: &mut Vec<u8>, start: usize, shape: u32) {
        let body_bytes = out.len() - start;
        varint::put(out, code(shape));
        out.resize(out.len() + self.shapes[shape as usize].padding_bytes, 0);
        out[start..].rotate_left(body_bytes);
    }

    fn put_dots(&mut self, body: &mut Vec<u8>, dots: &[Dot], codes: &mut impl Extend<u32>) {
        let mut previous: Option<Dot> = None;
        let code = |&dot: &Dot| {
            let before = previous.replace(dot).filter(|p| p.actor == dot.actor && p.seq < dot.seq);
            match before.map(|before| dot.seq - before.seq - 1) {
                Some(between) if between < NEAR.into() => between as u32,
                _ => {
                    varint::put(body, dot.seq);
                    NEAR + self.actor_number(dot.actor)
                }
            }
        };
        codes.extend(dots.iter().map(code));
    }

    fn shape_number(&mut self, shape: &Shape) -> u32 {
        if let Some(&number) = self.shape_numbers.get(shape) {
            return number;
        }
        *self.shape_numbers.entry(shape.clone()).or_insert_with_key(|shape| {
            let number = self.shapes.len() as u32;
            let encoded = postcard::to_stdvec(&(code(number), shape)).expect("shapes serialize");
            let actors = shape.dots.iter().filter_map(|code| code.checked_sub(NEAR));
            let (encoded, packed_dots) = (encoded.into(), shape.packed_dots());
            let (actors, padding_bytes) = (actors.collect(), shape.padding_bytes());
            self.shapes.push(Known { encoded, actors, packed_dots, padding_bytes });
            number
        })
    }
}

impl Numbers {
    #[inline]
    pub fn insert(&mut self, number: u32) {
        *self.word(number as usize / 64) |= 1 << (number % 64);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().enumerate().rev().for_each(|(place, bits)| *self.word(place) |= bits);
    }

    fn iter(&self) -> impl Iterator<Item = u32> {
        (0..).step_by(64).zip(&self.0).flat_map(|(first, &bits)| {
            let rests = std::iter::successors(Some(bits), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|&rest| rest != 0).map(move |rest| first + rest.trailing_zeros())
        })
    }

    #[inline]
    fn word(&mut self, place: usize) -> &mut u64 {
        if place >= self.0.len() {
            self.0.resize(place + 1, 0);
        }
        &mut self.0[place]
    }
}

/// A shape's number, as a piece has it.
fn code(shape: u32) -> u64 {
    block::MARK + 1 + u64::from(shape)
}

fn put_field(body: &mut Vec<u8>, value: &Value) -> Tag {
    let mut put_string = |bytes: &[u8], tag| {
        varint::put(body, bytes.len() as u64);
        body.extend_from_slice(bytes);
        tag
    };
    let Some(ty) = value.type_of() else { return Tag::Null };
    match value.physical() {
        Physical::Null => Tag::Null,
        Physical::Bool(false) => Tag::False,
        Physical::Bool(true) => Tag::True,
        Physical::Int(number) if ty == Type::Int => {
            let (number, tag) =
                if number < 0 { (!number, Tag::Negative) } else { (number, Tag::Natural) };
            varint::put(body, number as u64);
            tag
        }
        Physical::Int(number) => {
            varint::put(body, (number << 1 ^ number >> 63) as u64);
            Tag::LogicalInt(ty)
        }
        Physical::Real(real) => {
            body.extend_from_slice(&real.get().to_le_bytes());
            Tag::Real
        }
        Physical::Text(text) => put_string(text.as_bytes(), Tag::Text),
        Physical::Bytes(bytes) if ty == Type::Bytes => put_string(bytes, Tag::Bytes),
        Physical::Bytes(bytes) => put_string(bytes, Tag::LogicalBytes(ty)),
    }
}

/// Whether a record may name this value.
#[inline]
pub fn is_large(value: &Value) -> bool {
    string(value).is_some_and(|bytes| bytes.len() > LARGE_BYTES)
}

/// The contents of text or bytes.
#[inline]
pub fn string(value: &Value) -> Option<&[u8]> {
    value.as_bytes().or_else(|| value.as_text().map(str::as_bytes))
}
