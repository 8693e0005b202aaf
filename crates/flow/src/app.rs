//! An application: its variables, its views, and who may do what with them.

mod draft;
mod error;
mod export;
mod identity;
mod policy;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use driftwood_lattice::table::Heading;
pub use driftwood_lattice::table::Merge;
use serde::{Deserialize, Serialize};

pub(crate) use self::identity::digest;
pub use self::{
    draft::Draft,
    error::AppError,
    export::Export,
    identity::{ByRelation, RelationId},
    policy::{Policy, WriteCheck},
};
use crate::{
    Claim, Edition, Generated, Plan, Precision, Retention, TallyKind, Type, Value, rows::Inner,
    view::edition,
};

/// A checked application. Immutable.
#[derive(Clone, Debug, Default)]
pub struct App {
    relations: Vec<(RelationId, Relation)>,
    places: ByRelation<usize>,
    /// The relations behind its [device tables](crate::rows), which are found only by id.
    pub(crate) inner: BTreeMap<RelationId, Inner>,
    pub(crate) grants: Vec<Grant>,
    pub(crate) policies: Vec<Policy>,
    pub(crate) source: Arc<str>,
    /// The views that [`find_keys`](crate::optimise::find_keys) has planned again, as they were before.
    pub(crate) first_plans: BTreeMap<RelationId, Relation>,
    /// The views whose editions have been [narrowed](edition::narrow), each with the form before.
    pub(crate) wide_forms: BTreeMap<RelationId, u32>,
    /// The views that release `c662031f` cannot compile from their text.
    pub(crate) later_views: BTreeSet<RelationId>,
    /// The roles and views that are granted `WITH UNMATCHED ROWS`. That changes nothing that is
    /// sent, so it is no part of the digest.
    pub(crate) unmatched_grants: BTreeSet<(String, RelationId)>,
    /// The roles that are granted `EXPORT`.
    exporters: BTreeSet<String>,
    pub(crate) uses_days: bool,
    /// Filled on first use, once the application is finished.
    digest: OnceLock<u64>,
}

/// A variable or a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Relation {
    /// Its name.
    pub name: String,
    /// Its columns, those of the key first.
    pub columns: Vec<Column>,
    /// How many leading columns identify a row. For a view, all of them unless fewer provably do.
    pub key_len: usize,
    /// Where its rows come from.
    pub definition: Definition,
    /// Whether it is exported. Only a tally or a device table can be.
    #[serde(skip_serializing_if = "Export::is_never")]
    pub export: Export,
    /// Whether it is local or partitioned. Only a tally or a device table can be.
    #[serde(skip_serializing_if = "Retention::is_default")]
    pub retention: Retention,
    /// The ids of the columns after the key.
    #[serde(skip)]
    pub(crate) heading: Heading,
    /// The form of its [`Edition`](crate::Edition).
    #[serde(skip)]
    pub(crate) form: u32,
    /// The claims that its plan reads.
    #[serde(skip)]
    pub(crate) claims: Vec<Claim>,
    #[serde(skip)]
    pub(crate) reads_device_table: bool,
}

/// Where a relation's rows come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Definition {
    /// Rows whose columns merge separately. Only servers write them, unless inserts [merge](Concurrent::Merge).
    Table(Concurrent),
    /// Written by anyone, devices too: a level for each key. Unless the kind is a set, one column
    /// follows the key, and holds the value.
    Tally(TallyKind),
    /// Derived.
    View(Arc<Plan>),
}

/// What a table shows after concurrent inserts of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Concurrent {
    /// One of the rows, the same one everywhere.
    PickOne,
    /// All of them: a multi-value register for each key.
    KeepAll,
    /// Their join. That takes no dots, so devices write such a table too.
    Merge,
}

/// A column of a relation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type.
    pub ty: Type,
    /// Whether it may be null.
    pub nullable: bool,
    /// What an insert that leaves it out writes.
    pub default: Value,
    /// How a table merges edits of it.
    pub merge: Merge,
    /// The limits of a variable's `NUMERIC(digits, scale)`.
    // Ids are hashes of columns, so a column without limits must serialize as if it had no such field.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub precision: Option<Precision>,
    /// What the writer fills in, in place of `default`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generated: Option<Generated>,
}

/// Something that a role may do with a relation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The role, as tokens name it.
    pub role: String,
    /// The variable or view.
    pub relation: RelationId,
    /// What the role may do.
    pub right: Right,
}

/// What a [`Grant`] allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// Reading, and subscribing.
    Read,
    /// Writing. The limits apply to tallies and device tables.
    Write(Limits),
}

/// What one writer may put in one tally in one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// For a counter, the sum of the amounts; for other kinds, the number of writes.
    pub amount: u64,
    /// The number of distinct keys.
    pub keys: u64,
}

impl Limits {
    /// No limits.
    pub const NONE: Self = Self { amount: u64::MAX, keys: u64::MAX };

    /// What a grant gets if it names none: ample for a device, yet a bound on a stolen token.
    pub const DEFAULT: Self = Self { amount: 1_000_000, keys: 10_000 };
}

impl Column {
    /// A column that is never null, has no default, and merges by last writer.
    pub fn new(name: &str, ty: Type) -> Self {
        Self {
            name: name.into(),
            ty,
            nullable: false,
            default: Value::Null,
            merge: Merge::default(),
            precision: None,
            generated: None,
        }
    }

    /// Its type as SQL writes it, with any precision.
    pub fn type_name(&self) -> String {
        self.precision.map_or_else(|| self.ty.to_string(), |precision| precision.to_string())
    }

    /// Its precision, if `value` is a number with more digits than that allows.
    #[inline]
    pub fn precision_exceeded_by(&self, value: &Value) -> Option<Precision> {
        self.precision.filter(|it| matches!(value, Value::Numeric(number) if !it.holds(number)))
    }
}

impl App {
    /// Every variable and view, in the order of declaration, but each after all that it reads.
    pub fn relations(&self) -> impl ExactSizeIterator<Item = (RelationId, &Relation)> {
        self.relations.iter().map(|(id, relation)| (*id, relation))
    }

    /// The same with other declarations of some variables. It serves only to plan and run a view over those.
    pub(crate) fn with_relations(&self, others: &BTreeMap<RelationId, Relation>) -> Self {
        let mut app = self.clone();
        for (id, relation) in &mut app.relations {
            others.get(id).into_iter().for_each(|other| relation.clone_from(other));
        }
        app
    }

    /// The relation with this name.
    pub fn find(&self, name: &str) -> Option<RelationId> {
        self.relations().find(|(_, relation)| relation.name == name).map(|(id, _)| id)
    }

    /// The relation with this id. Index instead, if the id is known to be this application's.
    #[inline]
    pub fn get(&self, id: RelationId) -> Option<&Relation> {
        let declared = self.places.get(id).map(|&place| &self.relations[place].1);
        declared.or_else(|| Some(&self.inner.get(&id)?.relation))
    }

    /// The variables that `relation` is derived from: just itself, if it is one.
    pub fn variables_of(&self, relation: RelationId) -> BTreeSet<RelationId> {
        match &self[relation].definition {
            Definition::View(plan) => plan.variables(),
            _ => BTreeSet::from([relation]),
        }
    }

    /// Every grant.
    pub fn grants(&self) -> &[Grant] {
        &self.grants
    }

    /// The roles that are granted anything.
    pub fn roles(&self) -> BTreeSet<&str> {
        self.grants.iter().map(|it| &it.role).chain(&self.exporters).map(String::as_str).collect()
    }

    /// Whether `role` may read `relation`. One that [is confined](Self::is_confined) may read only the table's feed.
    pub fn may_read(&self, role: &str, relation: RelationId) -> bool {
        let fed = self.table_fed_by(relation);
        self.rights(role, fed.unwrap_or(relation)).any(|right| right == Right::Read)
            && (fed.is_some() || !self.is_confined(role, relation))
    }

    /// Whether `role` may write some table that is not for devices. Nothing limits that, so it is a role for servers.
    pub fn may_write_tables(&self, role: &str) -> bool {
        let is_table =
            |it: &Relation| matches!(it.definition, Definition::Table(_)) && !it.is_device_table();
        self.relations()
            .any(|(id, relation)| is_table(relation) && self.may_write(role, id).is_some())
    }

    /// Whether some role of devices may read `relation`: one that writes no table.
    pub fn is_for_devices(&self, relation: RelationId) -> bool {
        let mut roles = self.roles().into_iter();
        roles.any(|role| self.may_read(role, relation) && !self.may_write_tables(role))
    }

    /// The limits within which `role` may write `relation`, if it may at all.
    pub fn may_write(&self, role: &str, relation: RelationId) -> Option<Limits> {
        self.rights(role, relation).find_map(|right| match right {
            Right::Write(limits) => Some(limits),
            Right::Read => None,
        })
    }

    /// Identifies what the data means: the relations, but not their order, the grants, comments or spacing.
    pub fn fingerprint(&self) -> u64 {
        let mut relations = BTreeMap::from_iter(self.relations());
        relations.extend(self.first_plans.iter().map(|(id, view)| (*id, view)));
        digest(&relations)
    }

    /// The application as it was planned by releases that found no keys inside an `OR`. Devices may
    /// still hold its editions.
    pub fn as_first_planned(&self) -> Self {
        let mut app = self.clone();
        for (id, view) in std::mem::take(&mut app.first_plans) {
            *app.relation_mut(id) = view;
        }
        app
    }

    /// The application as some earlier release planned it, if one gave it this `edition`.
    pub fn as_once_planned(&self, edition: Edition) -> Option<Self> {
        let mut wide = self.clone();
        for (id, form) in std::mem::take(&mut wide.wide_forms) {
            wide.relation_mut(id).form = form;
        }
        [wide.as_first_planned(), wide].into_iter().rfind(|app| app.has_edition(edition))
    }

    /// Identifies the application with its grants and policies. Files that differ only in style have the same.
    pub fn digest(&self) -> u64 {
        *self.digest.get_or_init(|| {
            let plain = digest(&(self.fingerprint(), &self.grants));
            let plain = self.policies.iter().fold(plain, |hash, policy| digest(&(hash, policy)));
            self.exporters.iter().fold(plain, |hash, role| digest(&(hash, "export", role)))
        })
    }

    /// Makes it stand for the application with this [`digest`](Self::digest), of which it is the
    /// [known part](Self::known_part_of).
    #[must_use]
    pub fn with_digest(self, digest: u64) -> Self {
        Self { digest: digest.into(), ..self }
    }

    /// The SQL that it was compiled from. Empty if it was built in another way.
    pub fn source(&self) -> &str {
        &self.source
    }

    pub(crate) fn push(&mut self, relation: Relation) -> RelationId {
        let (id, place) = (relation.id(), self.relations.len());
        self.places.get_or_insert_with(id, || place);
        self.uses_days |= relation.uses_days();
        self.relations.push((id, relation));
        self.relations[place].1.form = edition::form(self, id);
        self.add_inner_relations(id);
        id
    }

    pub(crate) fn relation_mut(&mut self, id: RelationId) -> &mut Relation {
        let place = *self.places.get(id).expect("the relation is this application's");
        &mut self.relations[place].1
    }

    fn rights(&self, role: &str, relation: RelationId) -> impl Iterator<Item = Right> {
        let granted = move |grant: &&Grant| grant.role == role && grant.relation == relation;
        self.grants.iter().filter(granted).map(|grant| grant.right)
    }
}

impl PartialEq for App {
    fn eq(&self, other: &Self) -> bool {
        self.relations == other.relations
            && self.grants == other.grants
            && self.exporters == other.exporters
            && self.policies == other.policies
    }
}

impl Eq for App {}

impl std::ops::Index<RelationId> for App {
    type Output = Relation;

    fn index(&self, id: RelationId) -> &Relation {
        self.get(id).expect("the relation is this application's")
    }
}

impl Relation {
    pub(crate) fn new(
        name: &str,
        columns: Vec<Column>,
        key_len: usize,
        definition: Definition,
    ) -> Self {
        let heading = columns.iter().skip(key_len).map(Column::id).collect();
        let claims = if let Definition::View(plan) = &definition { plan.claims() } else { vec![] };
        Self {
            name: name.into(),
            columns,
            key_len,
            definition,
            export: Export::Never,
            retention: Retention::default(),
            heading,
            form: 0,
            claims,
            reads_device_table: false,
        }
    }

    /// The position of the column with this name.
    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// Whether it is derived, and not a variable.
    pub fn is_view(&self) -> bool {
        matches!(self.definition, Definition::View(_))
    }

    /// The kind of tally, if this is one.
    pub fn tally_kind(&self) -> Option<TallyKind> {
        if let Definition::Tally(kind) = self.definition { Some(kind) } else { None }
    }

    /// Whether a row could start with these values.
    pub fn could_start_with(&self, values: &[Value]) -> bool {
        let suits = |(value, column): (&Value, &Column)| {
            value.type_of().map_or(column.nullable, |ty| ty == column.ty)
        };
        values.len() <= self.columns.len() && values.iter().zip(&self.columns).all(suits)
    }

    /// The longest key, in bytes of text and binary data, that may be written.
    pub const KEY_BYTES_MAX: usize = 512;

    /// Whether `key` may be written to this variable: the right types, no null, not too long.
    pub fn accepts_key(&self, key: &[Value]) -> bool {
        let length =
            |v: &Value| v.as_text().map(str::as_bytes).or(v.as_bytes()).map_or(0, <[_]>::len);
        key.len() == self.key_len
            && key.iter().zip(&self.columns).all(|(value, column)| {
                value.type_of() == Some(column.ty)
                    && value.is_finite()
                    && column.precision_exceeded_by(value).is_none()
            })
            && key.iter().map(length).sum::<usize>() <= Self::KEY_BYTES_MAX
    }

    /// Why it does not [accept](Self::accepts_key) `key`, in a few words.
    pub fn key_problem(&self, key: &[Value]) -> String {
        let of_column = |(value, column): (&Value, &Column)| match value.type_of() {
            None => Some(format!("`{}` cannot be NULL", column.name)),
            Some(ty) if ty != column.ty => {
                Some(format!("`{}` is {}, not {ty}", column.name, column.ty))
            }
            _ if !value.is_finite() => Some(format!("`{}` cannot be {value}", column.name)),
            _ => column
                .precision_exceeded_by(value)
                .map(|it| format!("`{}` is {it}, which cannot hold {value}", column.name)),
        };
        if key.len() != self.key_len {
            let (wanted, given) = (self.key_len, key.len());
            return format!(
                "it has {wanted} column(s), not {given}; give a value for each key column"
            );
        }
        let too_long =
            || format!("its text and bytes may take {} bytes in all", Self::KEY_BYTES_MAX);
        key.iter().zip(&self.columns).find_map(of_column).unwrap_or_else(too_long)
    }
}
