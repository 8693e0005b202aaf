//! Short ways to write a conversion: field by field, or as opaque bytes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{Wire, WireError};

/// Implements [`Wire`] for a struct, or a tuple, whose fields each go to the wire field of that name.
///
/// A field may name a module here, which says how it travels: `id: needed`, `totals: opaque`.
/// Wire fields that only earlier releases use follow as `unused { .. }`. They are sent empty, and ignored.
macro_rules! fields {
    (($($member:ty),+) => $proto:path { $($field:ident $(: $how:ident)?),+ $(,)? }) => {
        $crate::wire::fields!(@impl ($($member),+), $proto, [($($field),+)], [], $($field $($how)?),+);
    };
    ($type:ty => $proto:path { $($field:ident $(: $how:ident)?),+ $(,)? } $(unused { $($unused:ident),+ })?) => {
        $crate::wire::fields!(@impl $type, $proto, [Self { $($field),+ }], [$($($unused)+)?], $($field $($how)?),+);
    };
    (@impl $type:ty, $proto:path, [$($whole:tt)+], [$($unused:ident)*], $($field:ident $($how:ident)?),+) => {
        impl $crate::wire::Wire for $type {
            type Proto = $proto;

            fn to_wire(&self) -> Self::Proto {
                let $($whole)+ = self;
                Self::Proto {
                    $($field: $crate::wire::fields$(::$how)?::write($field),)+
                    $($unused: Default::default(),)*
                }
            }

            fn from_wire(proto: Self::Proto) -> Result<Self, $crate::WireError> {
                $(let $field = $crate::wire::fields$(::$how)?::read(proto.$field)?;)+
                Ok($($whole)+)
            }
        }
    };
}
pub(crate) use fields;

/// Implements [`Wire`] for an enum whose variants each hold one value, and go to the wire variant of that name.
///
/// `in Message.field` names the message whose only field that `oneof` is, if the enum stands for the message.
macro_rules! variants {
    ($type:ty => $oneof:ty { $($variant:ident),+ $(,)? } $(in $module:ident::$message:ident.$field:ident)?) => {
        impl $crate::wire::Wire for $type {
            type Proto = $crate::wire::variants!(@or Option<$oneof> $(, $module::$message)?);

            fn to_wire(&self) -> Self::Proto {
                let form = Some(match self {
                    $(Self::$variant(it) => <$oneof>::$variant($crate::wire::fields::write(it)),)+
                });
                $(let form = $module::$message { $field: form };)?
                form
            }

            fn from_wire(form: Self::Proto) -> Result<Self, $crate::WireError> {
                type Oneof = $oneof;
                Ok(match form$(.$field)?.ok_or($crate::WireError::Unknown)? {
                    $(Oneof::$variant(it) => Self::$variant($crate::wire::fields::read(it)?),)+
                })
            }
        }
    };
    (@or $default:ty) => { $default };
    (@or $default:ty, $given:ty) => { $given };
}
pub(crate) use variants;

/// Implements [`Wire`] for an enum without values. A wire value that it does not list is malformed.
macro_rules! numbered {
    ($type:ty => $proto:ty { $($variant:ident),+ }) => {
        impl $crate::wire::Wire for $type {
            type Proto = i32;

            fn to_wire(&self) -> i32 {
                i32::from(match self { $(Self::$variant => <$proto>::$variant,)+ })
            }

            fn from_wire(number: i32) -> Result<Self, $crate::WireError> {
                <$proto>::try_from(number).or(Err($crate::WireError::Unknown))?;
                let mut all = [$(Self::$variant),+].into_iter();
                all.find(|it| it.to_wire() == number).ok_or($crate::WireError::Malformed)
            }
        }
    };
}
pub(crate) use numbered;

pub(crate) fn write<T: Wire>(value: &T) -> T::Proto {
    value.to_wire()
}

pub(crate) fn read<T: Wire>(proto: T::Proto) -> Result<T, WireError> {
    T::from_wire(proto)
}

/// A nested message that must be there.
pub(crate) mod needed {
    pub(crate) use crate::wire::required as read;

    pub(crate) fn write<T: super::Wire>(value: &T) -> Option<T::Proto> {
        Some(value.to_wire())
    }
}

/// A nested message that is left out when it is the default.
pub(crate) mod defaulted {
    pub(crate) use crate::wire::{or_default as read, unless_default as write};
}

/// Bytes that stay a part of their message, and so must not be kept for long.
pub(crate) mod uncopied {
    use super::{Bytes, WireError};

    pub(crate) fn write(bytes: &Bytes) -> Bytes {
        bytes.clone()
    }

    pub(crate) fn read(bytes: Bytes) -> Result<Bytes, WireError> {
        Ok(bytes)
    }
}

/// Bulk data, in the postcard form that is also stored or hashed.
pub(crate) mod opaque {
    use super::{Bytes, WireError};

    pub(crate) fn write(value: &impl serde::Serialize) -> Bytes {
        postcard::to_stdvec(value).expect("stored types serialize").into()
    }

    pub(crate) fn read<T: serde::de::DeserializeOwned>(bytes: Bytes) -> Result<T, WireError> {
        match postcard::take_from_bytes(&bytes) {
            Ok((value, [])) => Ok(value),
            _ => Err(WireError::Malformed),
        }
    }
}

/// The same, if there is any.
pub(crate) mod maybe_opaque {
    use super::{Bytes, WireError, opaque};

    pub(crate) fn write(value: &Option<impl serde::Serialize>) -> Option<Bytes> {
        value.as_ref().map(opaque::write)
    }

    pub(crate) fn read<T: serde::de::DeserializeOwned>(
        bytes: Option<Bytes>,
    ) -> Result<Option<T>, WireError> {
        bytes.map(opaque::read).transpose()
    }
}

/// Numbers and flags. One that its internal type has no room for is malformed.
macro_rules! scalars {
    ($($type:ty => $proto:ty),+) => {$(
        impl Wire for $type {
            type Proto = $proto;

            fn to_wire(&self) -> $proto {
                *self as $proto
            }

            fn from_wire(proto: $proto) -> Result<Self, WireError> {
                proto.try_into().or(Err(WireError::Malformed))
            }
        }
    )+};
}
scalars!(bool => bool, u8 => u32, u32 => u32, u64 => u64, usize => u64);

impl Wire for driftwood_flow::Date {
    type Proto = i32;

    fn to_wire(&self) -> i32 {
        self.days() as i32
    }

    fn from_wire(days: i32) -> Result<Self, WireError> {
        Self::from_days(days.into()).ok_or(WireError::Malformed)
    }
}

impl Wire for Bytes {
    type Proto = Self;

    fn to_wire(&self) -> Self {
        self.clone()
    }

    /// A copy, since a slice that is kept would keep its whole message in memory.
    fn from_wire(proto: Self) -> Result<Self, WireError> {
        Ok(Self::copy_from_slice(&proto))
    }
}

impl<T: Wire + Ord> Wire for BTreeSet<T> {
    type Proto = Vec<T::Proto>;

    fn to_wire(&self) -> Self::Proto {
        self.iter().map(write).collect()
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        proto.into_iter().map(read).collect()
    }
}

impl<K: Wire<Proto: Ord> + Ord, V: Wire> Wire for BTreeMap<K, V> {
    type Proto = BTreeMap<K::Proto, V::Proto>;

    fn to_wire(&self) -> Self::Proto {
        self.iter().map(|(key, value)| (write(key), write(value))).collect()
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        proto.into_iter().map(|(key, value)| Ok((read(key)?, read(value)?))).collect()
    }
}
