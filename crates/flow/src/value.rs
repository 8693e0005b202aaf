//! Values, rows and keys. All are totally ordered, and cheap to clone.

mod abbreviation;
mod date;
mod logical;
mod numeric;
mod timestamp;
mod uuid;

use std::{cmp::Ordering, fmt, hash, ops::Deref};

use arcstr::ArcStr;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use triomphe::ThinArc;

pub use self::{
    abbreviation::abbreviate,
    date::Date,
    logical::{ParseValueError, Physical},
    numeric::{Numeric, Precision},
    timestamp::Timestamp,
    uuid::Uuid,
};

/// What one column of one row holds. Sixteen bytes; text and bytes are shared, not copied.
#[derive(Debug, Default, Eq, Hash, Serialize, Deserialize)]
#[allow(clippy::derived_hash_with_manual_eq, reason = "`logical.rs` compares as a derive would")]
// With a one-byte tag a value is moved in overlapping pieces, and reading it back stalls.
#[repr(u64)]
pub enum Value {
    /// No value. Also the result of arithmetic that has none: overflow, or a zero divisor.
    #[default]
    Null,
    /// `BOOLEAN`.
    Bool(bool),
    /// `BIGINT`.
    Int(i64),
    /// `DOUBLE PRECISION`.
    Real(Real),
    /// `TEXT`.
    Text(ArcStr),
    /// `BYTEA`.
    Bytes(Blob),
    /// `DATE`.
    Date(Date),
    /// `TIMESTAMPTZ`.
    Timestamp(Timestamp),
    /// `NUMERIC`.
    Numeric(Numeric),
    /// `UUID`.
    Uuid(Uuid),
}

/// The type of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    /// `BOOLEAN`.
    Bool,
    /// `BIGINT`.
    Int,
    /// `DOUBLE PRECISION`.
    Real,
    /// `TEXT`.
    Text,
    /// `BYTEA`.
    Bytes,
    /// `DATE`.
    Date,
    /// `TIMESTAMPTZ`.
    Timestamp,
    /// `NUMERIC`.
    Numeric,
    /// `UUID`.
    Uuid,
}

impl Type {
    /// Every type.
    pub fn all() -> impl Iterator<Item = Self> {
        [Self::Int, Self::Bool, Self::Real, Self::Text, Self::Bytes]
            .iter()
            .chain(Self::LOGICAL)
            .copied()
    }

    /// The type that has this name in SQL, in any case.
    pub fn named(name: &str) -> Option<Self> {
        Self::all().find(|ty| ty.names().iter().any(|known| known.eq_ignore_ascii_case(name)))
    }

    /// Whether it is one of [`Self::LOGICAL`].
    pub fn is_logical(self) -> bool {
        Self::LOGICAL.contains(&self)
    }
}

impl Value {
    /// The length of a text or a byte string.
    pub(crate) fn text_bytes(&self) -> Option<u64> {
        match self {
            Self::Text(text) => Some(text.len() as u64),
            Self::Bytes(bytes) => Some(bytes.len() as u64),
            _ => None,
        }
    }

    /// The result of arithmetic, which is null if it is not finite.
    pub(crate) fn computed(number: f64) -> Self {
        Real::new(number).map_or(Self::Null, Self::Real)
    }

    /// False only if it was made from NaN or an infinity. Every write and every key refuses that.
    pub fn is_finite(&self) -> bool {
        !matches!(self, Self::Real(number) if !number.get().is_finite())
    }

    /// The integer, if this is one.
    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(n) = self { Some(*n) } else { None }
    }

    /// The bytes, if this is `BYTEA`.
    #[inline]
    pub fn as_bytes(&self) -> Option<&[u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }

    /// Whether this is text or bytes whose memory another value shares.
    pub fn is_shared(&self) -> bool {
        match self {
            Self::Text(text) => ArcStr::strong_count(text) != Some(1),
            Self::Bytes(bytes) => ThinArc::strong_count(&bytes.0) > 1,
            _ => false,
        }
    }

    /// The text, if this is `TEXT`.
    #[inline]
    pub fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
}

impl From<bool> for Value {
    fn from(value: bool) -> Self {
        Self::Bool(value)
    }
}

impl From<i64> for Value {
    fn from(value: i64) -> Self {
        Self::Int(value)
    }
}

/// NaN and the infinities give a value that [no column takes](Value::is_finite).
impl From<f64> for Value {
    fn from(value: f64) -> Self {
        Self::Real(Real::new(value).unwrap_or(Real(value.to_bits())))
    }
}

impl From<&str> for Value {
    fn from(value: &str) -> Self {
        Self::Text(value.into())
    }
}

impl From<&[u8]> for Value {
    fn from(value: &[u8]) -> Self {
        Self::Bytes(value.into())
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Bool(value) => value.fmt(f),
            Self::Int(value) => value.fmt(f),
            Self::Real(value) => value.get().fmt(f),
            Self::Text(text) => write!(f, "'{}'", text.replace('\'', "''")),
            Self::Bytes(bytes) => write!(f, "{bytes:?}"),
            logical => {
                let (ty, text) = logical.type_of().zip(logical.logical_text()).ok_or(fmt::Error)?;
                write!(f, "{ty} '{text}'")
            }
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.names()[0])
    }
}

/// A floating-point number with one zero, so that equal numbers have equal bits. Each that is stored is finite.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Real(u64);

impl Real {
    /// `None` for infinities and NaN.
    pub fn new(value: f64) -> Option<Self> {
        // Adding zero turns -0 into +0.
        value.is_finite().then(|| Self((value + 0.0).to_bits()))
    }

    /// The number.
    pub fn get(self) -> f64 {
        f64::from_bits(self.0)
    }
}

impl TryFrom<f64> for Real {
    type Error = &'static str;

    fn try_from(value: f64) -> Result<Self, Self::Error> {
        Self::new(value).ok_or("a number must be finite")
    }
}

impl From<Real> for f64 {
    fn from(real: Real) -> Self {
        real.get()
    }
}

impl Ord for Real {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get().total_cmp(&other.get())
    }
}

impl PartialOrd for Real {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Real {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

/// A shared slice behind one pointer, which compares and hashes as the slice does.
macro_rules! shared_slice {
    ($(#[$doc:meta])* $name:ident, $item:ty) => {
        $(#[$doc])*
        #[derive(Clone)]
        pub struct $name(ThinArc<(), $item>);

        impl Deref for $name {
            type Target = [$item];

            #[inline]
            fn deref(&self) -> &[$item] {
                &self.0.slice
            }
        }

        impl std::borrow::Borrow<[$item]> for $name {
            fn borrow(&self) -> &[$item] {
                self
            }
        }

        impl PartialEq for $name {
            #[inline]
            fn eq(&self, other: &Self) -> bool {
                std::ptr::eq(&**self, &**other) || **self == **other
            }
        }

        impl Eq for $name {}

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                if std::ptr::eq(&**self, &**other) { Ordering::Equal } else { (**self).cmp(other) }
            }
        }

        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl hash::Hash for $name {
            fn hash<H: hash::Hasher>(&self, state: &mut H) {
                (**self).hash(state);
            }
        }
    };
}

shared_slice!(
    /// Immutable bytes.
    Blob,
    u8
);

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Self {
        Self(ThinArc::from_header_and_slice((), bytes))
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("X'")?;
        self.iter().try_for_each(|byte| write!(f, "{byte:02x}"))?;
        f.write_str("'")
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = Blob;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Blob, E> {
                Ok(bytes.into())
            }
        }
        deserializer.deserialize_bytes(Visitor)
    }
}

shared_slice!(
    /// An immutable row of values.
    Row,
    Value
);

impl Row {
    /// A row of these values, in one allocation.
    pub fn new(values: impl IntoIterator<Item = Value, IntoIter: ExactSizeIterator>) -> Self {
        Self(ThinArc::from_header_and_iter((), values.into_iter()))
    }

    /// Whether another `Row` has the same allocation.
    pub(crate) fn is_shared(&self) -> bool {
        !self.0.with_arc(|it| it.is_unique())
    }

    /// The values of `left`, followed by those of `right`.
    pub(crate) fn concat(left: &[Value], right: &[Value]) -> Self {
        let value = |place: usize| left.get(place).unwrap_or_else(|| &right[place - left.len()]);
        Self::new((0..left.len() + right.len()).map(|place| value(place).clone()))
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let values: Vec<_> = self.iter().map(Value::to_string).collect();
        write!(f, "({})", values.join(", "))
    }
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::new)
    }
}

/// The values that identify a row. A key of one column needs no allocation.
#[derive(Clone, Debug)]
pub struct Key(KeyRepr);

#[derive(Clone, Debug)]
enum KeyRepr {
    One(Value),
    /// Any number of values but one.
    Many(Row),
}

impl Key {
    /// A key of these values.
    #[inline]
    pub fn new(values: impl IntoIterator<Item = Value, IntoIter: ExactSizeIterator>) -> Self {
        let mut values = values.into_iter();
        match values.len() {
            1 => Self(KeyRepr::One(values.next().unwrap_or_default())),
            _ => Self(KeyRepr::Many(Row::new(values))),
        }
    }

    /// The integer, if the key is that alone.
    #[inline]
    pub(crate) fn as_int(&self) -> Option<i64> {
        if let KeyRepr::One(Value::Int(n)) = self.0 { Some(n) } else { None }
    }
}

impl<V: Into<Value>> From<V> for Key {
    #[inline]
    fn from(value: V) -> Self {
        Self(KeyRepr::One(value.into()))
    }
}

impl Deref for Key {
    type Target = [Value];

    #[inline]
    fn deref(&self) -> &[Value] {
        match &self.0 {
            KeyRepr::One(value) => std::slice::from_ref(value),
            KeyRepr::Many(row) => row,
        }
    }
}

// Most keys are one integer, and every raise of a counter hashes and compares one. Short inline
// paths for that let the processor overlap the cache misses of one raise with those of the next.
impl hash::Hash for Key {
    #[inline]
    fn hash<H: hash::Hasher>(&self, state: &mut H) {
        match &self.0 {
            KeyRepr::One(Value::Int(n)) => n.hash(state),
            _ => (**self).hash(state),
        }
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (KeyRepr::One(Value::Int(a)), KeyRepr::One(Value::Int(b))) => a == b,
            _ => **self == **other,
        }
    }
}

impl Eq for Key {}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (&self.0, &other.0) {
            (KeyRepr::One(Value::Int(a)), KeyRepr::One(Value::Int(b))) => a.cmp(b),
            _ => (**self).cmp(other),
        }
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::new)
    }
}

const _: () = assert!(size_of::<Value>() == 16 && size_of::<Key>() == 16);
