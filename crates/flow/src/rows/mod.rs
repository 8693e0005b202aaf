//! Tables that devices write. `journal/rows.md` has the reasons.
//!
//! Each row is a [`RowState`]. Such a *device table* stores nothing under its own id, but has two inner
//! relations that no file can name:
//!
//! - Its *versions* are an ordinary table of keys and encoded states, which keeps all concurrent inserts.
//!   An edge takes a write by inserting the join in place of the versions that it has.
//! - Its *feed* is an ordinary view of those, sliced by the policies. Devices subscribe to that.
//!
//! Invariant: wherever the table is read, a row is the join of its key's versions. So it does not matter
//! which edges took a write, or how often.

mod feed;
mod generated;
mod policies;
pub(crate) mod versions;
mod write;

use driftwood_lattice::RowState;

pub(crate) use self::{feed::condition_of_reads, policies::stays_within};
pub use self::{
    generated::{Generated, Generator},
    write::RowWrite,
};
use crate::{App, Column, Concurrent, Definition, Relation, RelationId, Type, Value};

/// What is known of one key of a device table.
pub type State = RowState<Value>;

/// One of the two relations behind a device table.
#[derive(Clone, Debug)]
pub(crate) struct Inner {
    table: RelationId,
    pub relation: Relation,
}

impl Relation {
    /// Whether it is a table that devices write: `WITH (writers = 'devices')`, or `LOCAL`.
    pub fn is_device_table(&self) -> bool {
        matches!(self.definition, Definition::Table(Concurrent::Merge))
    }
}

impl RelationId {
    /// The table in which the [`Catalog`](crate::Catalog) has the versions of this device table.
    pub fn versions(self) -> Self {
        self.inner("versions")
    }

    /// The feed of the device table with this id, whether or not an application has it.
    pub fn feed(self) -> Self {
        self.inner("feed")
    }

    /// It is asked for several times for each row, so it allocates nothing.
    fn inner(self, name: &str) -> Self {
        let mut buffer = [0; 16];
        let bytes = postcard::to_slice(&(self, name), &mut buffer).expect("the name is short");
        Self(xxhash_rust::xxh3::xxh3_64(bytes) as u32)
    }
}

impl App {
    /// Whether it has a device table that edges hold.
    pub fn has_device_tables(&self) -> bool {
        !self.inner.is_empty()
    }

    /// Those tables.
    pub fn device_tables(&self) -> impl Iterator<Item = RelationId> {
        self.inner.values().filter(|it| it.relation.is_view()).map(|it| it.table)
    }

    /// What a device subscribes to in order to read `relation`: that itself, unless it is a device table.
    pub fn feed_of(&self, relation: RelationId) -> RelationId {
        if self.is_shared_device_table(relation) { relation.feed() } else { relation }
    }

    /// The device table whose feed this is, if it is one.
    pub fn table_fed_by(&self, feed: RelationId) -> Option<RelationId> {
        self.inner.get(&feed).filter(|it| it.relation.is_view()).map(|it| it.table)
    }

    /// Whether `relation` is a device table, or a view of one.
    pub fn reads_device_table(&self, relation: RelationId) -> bool {
        self.get(relation).is_some_and(|it| it.reads_device_table)
    }

    /// Whether it is a view of a local table, which only a device can derive.
    pub fn reads_local_table(&self, view: RelationId) -> bool {
        let is_local = |&id: &RelationId| self[id].is_device_table() && self[id].is_local();
        self.reads_device_table(view) && self.variables_of(view).iter().any(is_local)
    }

    /// The table under which the catalog has the rows of `table`.
    pub(crate) fn stored_as(&self, table: RelationId) -> RelationId {
        if self.is_shared_device_table(table) { table.versions() } else { table }
    }

    /// The device table whose versions these are, if they are.
    pub fn table_stored_as(&self, versions: RelationId) -> Option<RelationId> {
        self.inner.get(&versions).filter(|it| !it.relation.is_view()).map(|it| it.table)
    }

    fn is_shared_device_table(&self, relation: RelationId) -> bool {
        self.get(relation).is_some_and(|it| it.is_device_table() && !it.is_local())
    }

    /// Adds what belongs to a relation that has just been declared.
    pub(crate) fn add_inner_relations(&mut self, id: RelationId) {
        let reads = self.variables_of(id).into_iter().any(|it| self[it].is_device_table());
        self.relation_mut(id).reads_device_table = reads;
        if self.is_shared_device_table(id) {
            let Relation { name, columns, key_len, .. } = &self[id];
            let columns = [&columns[..*key_len], &[Column::new("$state", Type::Bytes)]].concat();
            let keeps_all = Definition::Table(Concurrent::KeepAll);
            let relation = Relation::new(name, columns, *key_len, keeps_all);
            self.inner.insert(id.versions(), Inner { table: id, relation });
            self.plan_feed(id).expect("it has no policy yet");
        }
    }
}
