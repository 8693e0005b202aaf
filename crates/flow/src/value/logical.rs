//! Logical types: those that are an integer or some bytes underneath, and a string to users.
//!
//! Each has a file of its own that implements [`Logical`], a variant of [`Value`] and of [`Type`],
//! and a place in the list at the end of this file. Hashes and encodings see only its [`Physical`]
//! form, and SQL constants, JSON and CSV only its text, so none of them names it.
//!
//! Invariant: equal values have one physical form and one text.

use std::{cmp::Ordering, fmt, mem::discriminant, str::FromStr};

use super::{Date, Numeric, Real, Timestamp, Type, Uuid, Value};

/// What a logical type must say of itself. `Display` writes it as PostgreSQL does.
pub(super) trait Logical: FromStr<Err = ParseValueError> + fmt::Display {
    /// Its names in SQL, the usual one first.
    const NAMES: &[&str];
    /// The text of some value.
    const EXAMPLE: &str;

    fn physical(&self) -> Physical<'_>;

    /// `None` unless [`Self::physical`] could have given this.
    fn from_physical(physical: Physical) -> Option<Self>;

    /// Its text in JSON and CSV.
    fn to_text(&self) -> String {
        self.to_string()
    }
}

/// A value as hashes and encodings see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the same as `Value`")]
pub enum Physical<'a> {
    Null,
    Bool(bool),
    Int(i64),
    Real(Real),
    Text(&'a str),
    Bytes(&'a [u8]),
}

/// Why a text is no value of some type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ParseValueError(pub(super) &'static str);

macro_rules! logical_types {
    ($($name:ident),*) => {
        impl Type {
            /// The types that are an integer or some bytes underneath, and a string in JSON.
            pub const LOGICAL: &[Self] = &[$(Self::$name),*];

            /// The value of this [logical](Self::LOGICAL) type that `text` spells.
            pub fn parse(self, text: &str) -> Result<Value, ParseValueError> {
                match self {
                    $(Self::$name => text.trim_ascii().parse().map(Value::$name),)*
                    _ => Err(ParseValueError("this type is not written as a string")),
                }
            }

            /// The value of this [logical](Self::LOGICAL) type that has this physical form, if one has.
            pub fn decode(self, physical: Physical) -> Option<Value> {
                match self {
                    $(Self::$name => $name::from_physical(physical).map(Value::$name),)*
                    _ => None,
                }
            }

            /// Its names in SQL, the usual one first.
            pub fn names(self) -> &'static [&'static str] {
                match self {
                    Self::Bool => &["BOOLEAN", "BOOL"],
                    Self::Int => &["BIGINT", "INTEGER", "INT", "SMALLINT", "INT2", "INT4", "INT8"],
                    Self::Real => &["DOUBLE PRECISION", "DOUBLE", "FLOAT", "REAL", "FLOAT8"],
                    Self::Text => &["TEXT", "VARCHAR", "CHARACTER VARYING"],
                    Self::Bytes => &["BYTEA", "BLOB"],
                    $(Self::$name => $name::NAMES,)*
                }
            }

            /// Some value of this type. Plans hold these and are hashed, so none may change.
            pub fn example(self) -> Value {
                match self {
                    Self::Bool => false.into(),
                    Self::Int => Value::Int(0),
                    Self::Real => 0.0.into(),
                    Self::Text => "".into(),
                    Self::Bytes => [].as_slice().into(),
                    $(Self::$name => self.parse($name::EXAMPLE).expect("the example is valid"),)*
                }
            }
        }

        impl Value {
            /// The value's type; null has none.
            #[inline]
            pub fn type_of(&self) -> Option<Type> {
                match self {
                    Self::Null => None,
                    Self::Bool(_) => Some(Type::Bool),
                    Self::Int(_) => Some(Type::Int),
                    Self::Real(_) => Some(Type::Real),
                    Self::Text(_) => Some(Type::Text),
                    Self::Bytes(_) => Some(Type::Bytes),
                    $(Self::$name(_) => Some(Type::$name),)*
                }
            }

            /// The value as hashes and encodings see it. [`Type::decode`] is the way back.
            #[inline]
            pub fn physical(&self) -> Physical<'_> {
                match self {
                    Self::Null => Physical::Null,
                    Self::Bool(value) => Physical::Bool(*value),
                    Self::Int(value) => Physical::Int(*value),
                    Self::Real(value) => Physical::Real(*value),
                    Self::Text(text) => Physical::Text(text),
                    Self::Bytes(bytes) => Physical::Bytes(bytes),
                    $(Self::$name(value) => value.physical(),)*
                }
            }

            /// The text of a value of a [logical](Type::LOGICAL) type. Both [`Type::parse`] and
            /// PostgreSQL read it.
            pub fn logical_text(&self) -> Option<String> {
                match self {
                    $(Self::$name(value) => Some(value.to_text()),)*
                    _ => None,
                }
            }

            /// What a value of a logical type becomes when it is cast to `TEXT`.
            pub(crate) fn logical_sql_text(&self) -> Option<String> {
                match self {
                    $(Self::$name(value) => Some(value.to_string()),)*
                    _ => None,
                }
            }
        }

        // These three do what derives would. Derived for this many variants they are no longer
        // inlined, which slows integers: see journal/types.md.
        impl Clone for Value {
            #[inline(always)]
            fn clone(&self) -> Self {
                match self {
                    Self::Int(value) => Self::Int(*value),
                    Self::Text(text) => Self::Text(text.clone()),
                    Self::Bytes(bytes) => Self::Bytes(bytes.clone()),
                    _ => self.clone_any(),
                }
            }
        }

        impl Value {
            #[inline(never)]
            fn clone_any(&self) -> Self {
                match self {
                    Self::Null => Self::Null,
                    Self::Bool(value) => Self::Bool(*value),
                    Self::Int(value) => Self::Int(*value),
                    Self::Real(value) => Self::Real(*value),
                    Self::Text(text) => Self::Text(text.clone()),
                    Self::Bytes(bytes) => Self::Bytes(bytes.clone()),
                    $(Self::$name(value) => Self::$name(value.clone()),)*
                }
            }
        }

        impl PartialEq for Value {
            #[inline(always)]
            fn eq(&self, other: &Self) -> bool {
                match (self, other) {
                    (Self::Int(a), Self::Int(b)) => a == b,
                    (Self::Bool(a), Self::Bool(b)) => a == b,
                    (Self::Text(a), Self::Text(b)) => a == b,
                    (Self::Bytes(a), Self::Bytes(b)) => a == b,
                    _ => discriminant(self) == discriminant(other) && self.cmp_any(other).is_eq(),
                }
            }
        }

        impl Ord for Value {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                if let (Self::Int(a), Self::Int(b)) = (self, other) {
                    return a.cmp(b);
                }
                self.cmp_any(other)
            }
        }

        impl Value {
            #[inline(never)]
            fn cmp_any(&self, other: &Self) -> Ordering {
                let rank = |value: &Self| value.type_of().map(|ty| ty as u8);
                match (self, other) {
                    (Self::Bool(a), Self::Bool(b)) => a.cmp(b),
                    (Self::Int(a), Self::Int(b)) => a.cmp(b),
                    (Self::Real(a), Self::Real(b)) => a.cmp(b),
                    (Self::Text(a), Self::Text(b)) => a.cmp(b),
                    (Self::Bytes(a), Self::Bytes(b)) => a.cmp(b),
                    $((Self::$name(a), Self::$name(b)) => a.cmp(b),)*
                    _ => rank(self).cmp(&rank(other)),
                }
            }
        }

        $(
            impl From<$name> for Value {
                fn from(value: $name) -> Self {
                    Self::$name(value)
                }
            }

            impl fmt::Debug for $name {
                fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                    fmt::Display::fmt(self, f)
                }
            }
        )*
    };
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

logical_types!(Date, Timestamp, Numeric, Uuid);
