//! Defaults that the writer of a row works out, once, before it saves the row.

use serde::Serialize;

use crate::{Column, Timestamp, Type, Value};

/// A `DEFAULT` that is no constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Generated {
    /// `gen_random_uuid()`.
    RandomUuid,
    /// `now()`.
    Now,
    /// `auth.uid()`.
    Subject,
}

impl Generated {
    /// Each, as SQL writes it.
    pub(crate) const ALL: &[(&str, Self)] = &[
        ("gen_random_uuid ( )", Self::RandomUuid),
        ("now ( )", Self::Now),
        ("CURRENT_TIMESTAMP", Self::Now),
        ("auth . uid ( )", Self::Subject),
    ];

    /// How SQL writes it.
    pub fn name(self) -> &'static str {
        match self {
            Self::RandomUuid => "gen_random_uuid()",
            Self::Now => "now()",
            Self::Subject => "auth.uid()",
        }
    }

    pub(crate) fn ty(self) -> Type {
        match self {
            Self::RandomUuid => Type::Uuid,
            Self::Now => Type::Timestamp,
            Self::Subject => Type::Text,
        }
    }
}

/// What one writer has for filling in defaults.
pub struct Generator<'a> {
    /// The subject of its token.
    pub subject: &'a str,
    /// Its clock, in microseconds since 1970.
    pub now_us: i64,
    /// Gives random bytes.
    pub random: &'a dyn Fn() -> [u8; 16],
}

impl Generator<'_> {
    /// What an insert that leaves `column` out writes.
    pub fn default_of(&self, column: &Column) -> Value {
        match column.generated {
            None => column.default.clone(),
            Some(Generated::RandomUuid) => {
                let uuid = uuid::Builder::from_random_bytes((self.random)()).into_uuid();
                Value::Uuid(uuid.into_bytes().into())
            }
            Some(Generated::Now) => {
                Timestamp::from_micros(self.now_us).map_or(Value::Null, Value::Timestamp)
            }
            Some(Generated::Subject) => self.subject.into(),
        }
    }
}
