//! The application, as a caller sees it.

use driftwood_flow::{App, Column, Definition, Merge, Relation, RelationId, TallyKind, Type};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The variables and views that the caller may read or write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Schema {
    /// Identifies the application: sixteen hexadecimal digits.
    pub fingerprint: String,
    /// In the order of declaration.
    pub relations: Vec<RelationSchema>,
}

/// Who the caller is, what it may do besides read and write, and which edge it has reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Whoami {
    /// The token's subject.
    pub subject: String,
    /// The token's role.
    pub role: String,
    /// Whether it may use the routes that need the role `operator`.
    pub operates: bool,
    /// The views of which it may ask why.
    pub explains: Vec<String>,
    /// This edge's seat.
    pub edge: u16,
    /// This edge's URL, as `/v1/edges` gives it.
    pub url: Option<String>,
    /// The version of the application that is in force. The schema changes only when this does.
    pub application: String,
}

/// A variable or a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelationSchema {
    /// Its name.
    pub name: String,
    /// What it is.
    pub kind: RelationKind,
    /// Its columns, those of the key first.
    pub columns: Vec<ColumnSchema>,
    /// How many leading columns make the key.
    pub key_len: usize,
    /// Whether the caller may read it.
    pub readable: bool,
    /// Whether the caller may write it.
    pub writable: bool,
    /// If it is a sliced view, the claims that decide which rows a reader gets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sliced_by: Vec<String>,
    /// Whether it is a table that devices write, local or not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub written_by_devices: bool,
    /// For people: what its kind does not tell, such as that devices write it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remark: Option<String>,
}

/// What a relation is, and so which operations it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RelationKind {
    /// Takes `insert`, `update` and `delete`.
    Table,
    /// Takes `add`, of amounts that are not negative.
    Counter,
    /// Takes `add`.
    PnCounter,
    /// Takes `insert` and `delete`.
    Set,
    /// Takes `insert`.
    GrowSet,
    /// Takes `insert`.
    Flag,
    /// Takes `offer`.
    Max,
    /// Takes `offer`.
    Min,
    /// Derived: takes nothing.
    View,
}

/// A column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ColumnSchema {
    /// Its name.
    pub name: String,
    /// Its type.
    #[serde(rename = "type", with = "sql_type")]
    #[schema(value_type = String, example = "BIGINT")]
    pub ty: Type,
    /// For a `NUMERIC(precision, scale)`, how many digits it holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub precision: Option<u8>,
    /// How many of those digits follow the point.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scale: Option<u8>,
    /// Whether it may be null.
    pub nullable: bool,
    /// What an insert that leaves it out gives it. Absent if that is null, or is `generated`.
    #[serde(default, skip_serializing_if = "serde_json::Value::is_null")]
    pub default: serde_json::Value,
    /// The function that gives its default, such as `now()`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generated: Option<String>,
    /// Its `MERGE` rule. Absent if an update replaces its value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merge: Option<MergeRule>,
}

/// Which value of a column wins, until its row is inserted anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MergeRule {
    /// The greatest.
    Max,
    /// The least.
    Min,
}

impl ColumnSchema {
    fn of(column: &Column) -> Self {
        Self {
            name: column.name.clone(),
            ty: column.ty,
            precision: column.precision.map(|it| it.digits()),
            scale: column.precision.map(|it| it.scale()),
            nullable: column.nullable,
            default: crate::value_to_json(&column.default),
            generated: column.generated.map(|it| it.name().into()),
            merge: match column.merge {
                Merge::LastWriter => None,
                Merge::Max => Some(MergeRule::Max),
                Merge::Min => Some(MergeRule::Min),
            },
        }
    }

    /// Whether an insert that leaves it out gives it anything but null.
    pub fn has_default(&self) -> bool {
        !self.default.is_null() || self.generated.is_some()
    }

    /// Whether an insert that leaves it out is sure to give it `value`.
    pub fn defaults_to(&self, value: &serde_json::Value) -> bool {
        self.generated.is_none() && self.default == *value
    }

    /// Its type as SQL writes it, with any precision.
    pub fn type_name(&self) -> String {
        match self.precision.zip(self.scale) {
            Some((precision, scale)) => format!("{}({precision},{scale})", self.ty),
            None => self.ty.to_string(),
        }
    }
}

/// Types under their SQL names.
mod sql_type {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use super::Type;

    pub fn serialize<S: Serializer>(ty: &Type, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(ty)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Type, D::Error> {
        let name = String::deserialize(deserializer)?;
        Type::named(&name).ok_or_else(|| Error::custom(format!("this release has no type {name}")))
    }
}

impl Schema {
    /// What `role` may know of `app`.
    pub fn new(app: &App, role: &str) -> Self {
        let relations = app.relations().map(|(id, _)| RelationSchema::new(app, id, role));
        Self {
            fingerprint: format!("{:016x}", app.fingerprint()),
            relations: relations.filter(|r| r.readable || r.writable).collect(),
        }
    }
}

impl RelationSchema {
    /// Whether it is a table that only servers write.
    pub fn is_plain_table(&self) -> bool {
        self.kind == RelationKind::Table && !self.written_by_devices
    }

    /// A relation of `app`, and what `role` may do with it.
    pub fn new(app: &App, id: RelationId, role: &str) -> Self {
        let relation = &app[id];
        Self {
            name: relation.name.clone(),
            kind: RelationKind::of(relation),
            columns: relation.columns.iter().map(ColumnSchema::of).collect(),
            key_len: relation.key_len,
            readable: app.may_read(role, id),
            writable: app.may_write(role, id).is_some(),
            sliced_by: app.claims_read(id).iter().map(ToString::to_string).collect(),
            written_by_devices: relation.is_device_table(),
            remark: remark(app, id),
        }
    }
}

pub(super) fn remark(app: &App, id: RelationId) -> Option<String> {
    let relation = &app[id];
    let remarks = [
        (relation.is_local(), "local to each device"),
        (app.reads_local_table(id), "derived only on devices"),
        (relation.is_device_table(), "written by devices"),
        (!relation.is_live(), "only exported"),
        (app.reads_claims(id), "sliced for each reader"),
    ];
    remarks.into_iter().find(|(applies, _)| *applies).map(|(_, text)| text.into())
}

impl RelationKind {
    pub(super) fn of(relation: &Relation) -> Self {
        match relation.definition {
            Definition::Table(_) => Self::Table,
            Definition::Tally(TallyKind::Counter) => Self::Counter,
            Definition::Tally(TallyKind::PnCounter) => Self::PnCounter,
            Definition::Tally(TallyKind::Set) => Self::Set,
            Definition::Tally(TallyKind::GrowSet) => Self::GrowSet,
            Definition::Tally(TallyKind::Flag) => Self::Flag,
            Definition::Tally(TallyKind::Max) => Self::Max,
            Definition::Tally(TallyKind::Min) => Self::Min,
            Definition::View(_) => Self::View,
        }
    }
}
