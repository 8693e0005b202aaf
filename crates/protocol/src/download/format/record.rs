//! A record: one derivation, shadow, bound or large value.
//!
//! Most of a record is the same as in thousands of others: what it is, its columns' types, whose
//! dots it rests on, and which of them were minted together. That part is its [`Shape`], which a
//! piece carries once. The record itself is the shape's number and a few varints.

use driftwood_flow::{Physical, Real, RelationId, Type, Value};
use driftwood_lattice::{Actor, Dot, DotRun, Level};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::varint::Source;
use crate::download::DownloadError::{self, Malformed};

/// One thing that a piece says. It borrows from the piece, and from the reader's buffers.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Item<'buffer, 'piece> {
    /// These dots are dead, and so is whatever rests on one of them.
    RemovedDots(DotRun),
    /// A row of one of the view's carriers, and the sorted dots that it rests on.
    Derivation { carrier: usize, row: &'buffer [Field<'piece>], support: &'buffer [Dot] },
    /// While both live, the incarnation `winner` hides whatever rests on `loser`.
    Shadow { loser: Dot, winner: Dot },
    /// A tally holds at least `level` under `key`.
    Bound { tally: RelationId, key: &'buffer [Field<'piece>], level: Level },
    /// A large value, as text or bytes. It comes before the first derivation that names it.
    Value { name: Dot, value: Field<'piece> },
}

/// One column of a record: a [`Value`] that borrows from the piece, or the name of one.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "the same as `Value`")]
pub enum Field<'piece> {
    Null,
    Bool(bool),
    Int(i64),
    Real(Real),
    Text(&'piece str),
    Bytes(&'piece [u8]),
    /// A large value, which an [`Item::Value`] brings in this piece or another.
    Named(Dot),
    /// A value of a logical type, in its [`Physical`] form. A reader gives only valid ones.
    LogicalInt(Type, i64),
    LogicalBytes(Type, &'piece [u8]),
}

impl Field<'_> {
    /// A copy of the value, or else its name.
    pub fn to_value(self) -> Result<Value, Dot> {
        Ok(match self {
            Self::Null => Value::Null,
            Self::Bool(value) => value.into(),
            Self::Int(value) => value.into(),
            Self::Real(value) => Value::Real(value),
            Self::Text(text) => text.into(),
            Self::Bytes(bytes) => bytes.into(),
            Self::Named(name) => return Err(name),
            Self::LogicalInt(ty, value) => ty.decode(Physical::Int(value)).unwrap_or_default(),
            Self::LogicalBytes(ty, bytes) => ty.decode(Physical::Bytes(bytes)).unwrap_or_default(),
        })
    }
}

/// What many records have in common.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Shape {
    pub kind: Kind,
    /// For each dot: below [`NEAR`], how many dots lie between it and the one before. Otherwise
    /// `NEAR` plus the number of its actor, and the record has its sequence number.
    pub dots: Vec<u32>,
    pub fields: Vec<Tag>,
}

/// Dots this close together are usually cells of one insert.
pub(super) const NEAR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Kind {
    Derivation {
        carrier: u16,
    },
    Shadow,
    /// The record ends with the level's `up`, and its `down` if there is one.
    Bound {
        tally: RelationId,
        down: bool,
    },
    /// The record ends with the value's length, unless that is here, and its bytes.
    Value {
        is_text: bool,
        length: Option<u64>,
    },
}

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Tag {
    Null,
    False,
    True,
    Natural,
    /// The record has its complement.
    Negative,
    Real,
    Text,
    Bytes,
    /// A large value, named by this dot of the support.
    Named(u32),
    /// A logical type that is an integer underneath, with its sign in the lowest bit.
    ///
    /// A device asks for a view by a hash that covers the types of what it will be sent. So one
    /// that does not know a type never meets its tag.
    LogicalInt(Type),
    /// A logical type that is bytes underneath.
    LogicalBytes(Type),
}

impl Shape {
    /// The zeros that follow the shape's number. They keep what a piece decodes to in proportion
    /// to its size, however wide its shapes are.
    pub fn padding_bytes(&self) -> usize {
        (self.dots.len() + self.fields.len()) / 16
    }

    /// How many sequence numbers a record has, if it can go in a block: if all else is numbers too.
    pub fn packed_dots(&self) -> Option<usize> {
        let is_row = matches!(self.kind, Kind::Derivation { .. } | Kind::Shadow);
        let has_bytes = self
            .fields
            .iter()
            .any(|t| matches!(t, Tag::Real | Tag::Text | Tag::Bytes | Tag::LogicalBytes(_)));
        let dots = self.dots.iter().filter(|&&code| code >= NEAR).count();
        (is_row && !has_bytes && self.padding_bytes() == 0 && dots > 0).then_some(dots)
    }
}

/// A shape as a reader keeps it, with its actors looked up.
#[derive(Hash)]
pub(super) struct Pattern {
    pub shape: Shape,
    /// One for each of the shape's dots that has a sequence number.
    actors: Vec<Actor>,
}

impl Pattern {
    pub fn new(shape: Shape, actors: &HashMap<u32, Actor>) -> Result<Self, DownloadError> {
        let numbers = shape.dots.iter().filter_map(|code| code.checked_sub(NEAR));
        let actors = numbers.map(|number| actors.get(&number).copied().ok_or(Malformed));
        Ok(Self { actors: actors.collect::<Result<_, _>>()?, shape })
    }

    /// For a value or a bound that is only so many numbers, and then so many bytes.
    pub fn plain_layout(&self) -> Option<(usize, u64)> {
        match (self.shape.kind, &self.shape.dots[..], &self.shape.fields[..]) {
            (Kind::Value { length, .. }, &[code], []) if code >= NEAR => Some((1, length?)),
            (Kind::Bound { down: false, .. }, [], [Tag::Natural]) => Some((2, 0)),
            _ => None,
        }
    }

    /// Reads the dots and the columns of a record of this shape.
    #[inline]
    pub fn read<'piece>(
        &self,
        record: &mut impl Source<'piece>,
        dots: &mut Vec<Dot>,
        fields: &mut Vec<Field<'piece>>,
    ) -> Result<(), DownloadError> {
        record.take(self.shape.padding_bytes() as u64)?;
        dots.clear();
        let mut actors = self.actors.iter();
        for &code in &self.shape.dots {
            dots.push(read_dot(code, record, &mut actors, dots.last())?);
        }
        fields.clear();
        for &tag in &self.shape.fields {
            fields.push(read_field(tag, record, dots)?);
        }
        Ok(())
    }
}

#[inline]
fn read_dot<'piece>(
    code: u32,
    record: &mut impl Source<'piece>,
    actors: &mut std::slice::Iter<'_, Actor>,
    previous: Option<&Dot>,
) -> Result<Dot, DownloadError> {
    if code >= NEAR {
        return Ok(Dot { actor: *actors.next().ok_or(Malformed)?, seq: record.varint()? });
    }
    let previous = previous.ok_or(Malformed)?;
    Ok(Dot { seq: previous.seq.checked_add(u64::from(code) + 1).ok_or(Malformed)?, ..*previous })
}

#[inline]
fn read_field<'piece>(
    tag: Tag,
    record: &mut impl Source<'piece>,
    dots: &[Dot],
) -> Result<Field<'piece>, DownloadError> {
    Ok(match tag {
        Tag::Null => Field::Null,
        Tag::False => Field::Bool(false),
        Tag::True => Field::Bool(true),
        Tag::Natural => Field::Int(record.varint()? as i64),
        Tag::Negative => Field::Int(!record.varint()? as i64),
        Tag::Real => Field::Real(Real::new(f64::from_bits(record.fixed()?)).ok_or(Malformed)?),
        Tag::Text | Tag::Bytes => {
            let length = record.varint()?;
            read_string(record, length, tag == Tag::Text)?
        }
        Tag::Named(index) => Field::Named(*dots.get(index as usize).ok_or(Malformed)?),
        Tag::LogicalInt(ty) => {
            let zigzag = record.varint()?;
            let value = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
            check_logical(ty, Physical::Int(value))?;
            Field::LogicalInt(ty, value)
        }
        Tag::LogicalBytes(ty) => {
            let length = record.varint()?;
            let bytes = record.take(length)?;
            check_logical(ty, Physical::Bytes(bytes))?;
            Field::LogicalBytes(ty, bytes)
        }
    })
}

#[inline(never)]
fn check_logical(ty: Type, physical: Physical) -> Result<(), DownloadError> {
    ty.decode(physical).map(drop).ok_or(Malformed)
}

/// Reads an answer: twice its length, plus one for text, then its bytes. Zero means none.
pub(super) fn read_large<'piece>(
    values: &mut impl Source<'piece>,
) -> Result<Option<Field<'piece>>, DownloadError> {
    match values.varint()? {
        0 => Ok(None),
        head => read_string(values, head >> 1, head & 1 == 1).map(Some),
    }
}

pub(super) fn read_string<'piece>(
    bytes: &mut impl Source<'piece>,
    length: u64,
    is_text: bool,
) -> Result<Field<'piece>, DownloadError> {
    let bytes = bytes.take(length)?;
    if is_text {
        str::from_utf8(bytes).map(Field::Text).map_err(|_| Malformed)
    } else {
        Ok(Field::Bytes(bytes))
    }
}
