//! The Rust types that one column can have, and what may be done with each.

use crate::{Date, Numeric, Timestamp, Type, Uuid, Value};

/// The type of one column: a [`Plain`] type, or an `Option` of one if it may be null.
pub trait Scalar: Sized {
    /// The type without its `Option`.
    type Base: Plain;
    /// `Other`, in an `Option` if this type is in one. That is how null spreads.
    type Spread<Other: Scalar>: Scalar<Base = Other::Base>;
    /// Whether it may be null.
    const NULLABLE: bool;

    /// As a value. A real that is not finite is null.
    fn to_value(&self) -> Value;

    /// `None` if the value is of another type.
    fn from_value(value: &Value) -> Option<Self>;
}

/// `bool`, `i64`, `f64`, `String`, `Vec<u8>`, [`Date`], [`Timestamp`], [`Numeric`] or [`Uuid`].
pub trait Plain: Scalar<Base = Self> {
    /// The same type, as SQL has it.
    const TYPE: Type;
}

/// The types that have arithmetic.
pub trait Number: Plain {}

/// The types that have a length, and can be put end to end.
pub trait Sequence: Plain {}

/// The types that can be cast to `To`.
pub trait CastTo<To: Plain>: Plain {}

macro_rules! plain {
    ($rust:ty, $variant:ident, $to_value:expr, $from_value:expr, casts to $($to:ty),*) => {
        impl Plain for $rust {
            const TYPE: Type = Type::$variant;
        }

        impl Scalar for $rust {
            type Base = Self;
            type Spread<Other: Scalar> = Other;
            const NULLABLE: bool = false;

            fn to_value(&self) -> Value {
                $to_value(self).into()
            }

            fn from_value(value: &Value) -> Option<Self> {
                if let Value::$variant(inner) = value { Some($from_value(inner)) } else { None }
            }
        }

        $(impl CastTo<$to> for $rust {})*
    };
}

plain!(bool, Bool, bool::clone, bool::clone, casts to i64, String);
plain!(i64, Int, i64::clone, i64::clone, casts to bool, f64, String, Numeric);
plain!(f64, Real, f64::clone, |real: &crate::Real| real.get(), casts to i64, String, Numeric);
plain!(
    String, Text, String::as_str, ToString::to_string,
    casts to bool, i64, f64, Vec<u8>, Date, Timestamp, Numeric, Uuid
);
plain!(Vec<u8>, Bytes, Vec::as_slice, <[u8]>::to_vec, casts to String);
plain!(Date, Date, Date::clone, Date::clone, casts to Timestamp, String);
plain!(Timestamp, Timestamp, Timestamp::clone, Timestamp::clone, casts to Date, String);
plain!(Numeric, Numeric, Numeric::clone, Numeric::clone, casts to i64, f64, String);
plain!(Uuid, Uuid, Uuid::clone, Uuid::clone, casts to String);

impl Number for Numeric {}
impl Number for i64 {}
impl Number for f64 {}
impl Sequence for String {}
impl Sequence for Vec<u8> {}

impl<Base: Plain> Scalar for Option<Base> {
    type Base = Base;
    type Spread<Other: Scalar> = Option<Other::Base>;
    const NULLABLE: bool = true;

    fn to_value(&self) -> Value {
        self.as_ref().map_or(Value::Null, Base::to_value)
    }

    fn from_value(value: &Value) -> Option<Self> {
        if *value == Value::Null { Some(None) } else { Base::from_value(value).map(Some) }
    }
}
