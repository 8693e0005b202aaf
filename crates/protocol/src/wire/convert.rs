//! How an internal type becomes its wire type, and back.

use super::WireError;

/// An internal type that travels. Its wire type is generated from the files in `crates/wire/proto`.
pub(crate) trait Wire: Sized {
    type Proto;

    fn to_wire(&self) -> Self::Proto;

    /// Checks whatever the wire type cannot: ranges, lengths, and fields that must be there.
    fn from_wire(proto: Self::Proto) -> Result<Self, WireError>;
}

/// Reads a field that the message makes no sense without.
pub(crate) fn required<T: Wire>(field: Option<T::Proto>) -> Result<T, WireError> {
    T::from_wire(field.ok_or(WireError::Malformed)?)
}

/// Writes a field that is left out when it is the default.
pub(crate) fn unless_default<T: Wire + Default + PartialEq>(value: &T) -> Option<T::Proto> {
    (*value != T::default()).then(|| value.to_wire())
}

/// Reads what [`unless_default`] wrote.
pub(crate) fn or_default<T: Wire + Default>(field: Option<T::Proto>) -> Result<T, WireError> {
    field.map_or_else(|| Ok(T::default()), T::from_wire)
}

impl<T: Wire> Wire for Option<T> {
    type Proto = Option<T::Proto>;

    fn to_wire(&self) -> Self::Proto {
        self.as_ref().map(T::to_wire)
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        proto.map(T::from_wire).transpose()
    }
}

impl<T: Wire> Wire for Vec<T> {
    type Proto = Vec<T::Proto>;

    fn to_wire(&self) -> Self::Proto {
        self.iter().map(T::to_wire).collect()
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        proto.into_iter().map(T::from_wire).collect()
    }
}

impl<T: Wire> Wire for Box<T> {
    type Proto = T::Proto;

    fn to_wire(&self) -> Self::Proto {
        T::to_wire(self)
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        T::from_wire(proto).map(Self::new)
    }
}
