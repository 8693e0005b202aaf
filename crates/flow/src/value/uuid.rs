//! `UUID`.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{
    Blob,
    logical::{Logical, ParseValueError, Physical},
};

/// Sixteen bytes, in their order. They are shared, since a [`Value`](super::Value) has room for eight.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "[u8; 16]", into = "[u8; 16]")]
pub struct Uuid(Blob);

impl Logical for Uuid {
    const NAMES: &[&str] = &["UUID"];
    const EXAMPLE: &str = "3f2b8c1e-7a54-4d09-b6e3-91c0d5a7f248";

    #[inline]
    fn physical(&self) -> Physical<'_> {
        Physical::Bytes(&self.0)
    }

    fn from_physical(physical: Physical) -> Option<Self> {
        let Physical::Bytes(bytes) = physical else { return None };
        <[u8; 16]>::try_from(bytes).ok().map(Self::from)
    }
}

impl From<[u8; 16]> for Uuid {
    fn from(bytes: [u8; 16]) -> Self {
        Self(bytes.as_slice().into())
    }
}

impl From<Uuid> for [u8; 16] {
    fn from(uuid: Uuid) -> Self {
        (*uuid.0).try_into().expect("it was made of sixteen bytes")
    }
}

impl FromStr for Uuid {
    type Err = ParseValueError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let invalid = ParseValueError("write 32 hexadecimal digits, in groups of 8-4-4-4-12");
        uuid::Uuid::try_parse(text).map(|uuid| uuid.into_bytes().into()).or(Err(invalid))
    }
}

impl fmt::Display for Uuid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        uuid::Uuid::from_bytes(self.clone().into()).fmt(f)
    }
}
