//! What PostgreSQL's catalog says of a publication. Logical replication tells nothing of DDL, so
//! this is read again with every snapshot.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use driftwood_client::api::Schema;
use driftwood_postgres::Connection;
use postgres::{Row, Statement};
use postgres_protocol::escape::escape_identifier;

use crate::Interruption;

/// A published table. A session lasts only while this stays the same.
#[derive(Clone, PartialEq, Eq)]
pub struct Source {
    pub oid: u32,
    pub schema: String,
    pub name: String,
    pub columns: Vec<SourceColumn>,
    /// The columns of its replica identity index, or else of its primary key.
    pub key: Vec<String>,
    /// Whether the stream has the old key of a row whose key changes. A partition logs its own identity.
    pub streams_old_keys: bool,
    /// `LOCK` needs a right to the whole table, and the role may have one only to some columns.
    pub is_lockable: bool,
    /// The publication's `WHERE`.
    filter: Option<String>,
    is_partitioned: bool,
    /// Changes if the table, or a partition, may have been out of the publication for a while.
    membership: String,
}

#[derive(Clone, PartialEq, Eq)]
pub struct SourceColumn {
    pub name: String,
    /// As SQL writes it.
    pub type_name: String,
    /// The function that writes its values as text. A domain has that of its base type.
    pub output: String,
}

pub struct Published {
    pub source: Source,
    /// Changes with any DDL that may change rows unheard, as `ALTER COLUMN … USING` does.
    pub revision: String,
}

impl Source {
    /// The table as `FROM` and `LOCK` name it. Tables that inherit from it are published apart.
    pub fn in_sql(&self) -> String {
        let only = if self.is_partitioned { "" } else { "ONLY " };
        format!("{only}{}", self.full_name())
    }

    fn full_name(&self) -> String {
        format!("{}.{}", escape_identifier(&self.schema), escape_identifier(&self.name))
    }

    /// Whether it still has the name and the files that it has in the open snapshot. Unlike `pg_class`,
    /// the functions tell of the present.
    pub fn is_as_in_snapshot(&self, database: &mut Connection) -> Result<bool> {
        let query = "SELECT to_regclass($2)::oid IS NOT DISTINCT FROM $1::oid AND NOT EXISTS (
            SELECT FROM pg_class
            WHERE oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree($1::oid)) || $1::oid)
                AND relfilenode <> coalesce(pg_relation_filenode(oid), 0))";
        Ok(database.query_one(query, &[&self.oid, &self.full_name()])?.get(0))
    }

    /// Which of the rows that [`Self::in_sql`] gives were published at the time of the snapshot.
    pub fn condition(&self) -> String {
        let filter = self.filter.as_deref().unwrap_or("true");
        if !self.is_partitioned {
            return format!("({filter})");
        }
        // A query also reads partitions that were attached after its snapshot, with the rows they had then.
        format!(
            "({filter}) AND tableoid = ANY (ARRAY(
                WITH RECURSIVE tree (part) AS (
                    SELECT {}::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = part
                )
                SELECT part FROM tree))",
            self.oid
        )
    }
}

/// Reads one publication's tables.
pub struct Catalog {
    publication: String,
    /// The names of the tables that the cluster has had in this session, and of their columns. They decide
    /// whether a generated column is followed, or a table beside an export.
    tables: BTreeSet<String>,
    columns: BTreeSet<String>,
    query: Statement,
}

impl Catalog {
    pub fn new(database: &mut Connection, publication: &str, schema: &Schema) -> Result<Self> {
        let query = database.prepare(include_str!("catalog.sql"))?;
        let (tables, columns) = Default::default();
        let mut catalog = Self { publication: publication.into(), tables, columns, query };
        catalog.learn(schema);
        Ok(catalog)
    }

    /// Says whether the cluster has gained a table or a column.
    pub fn learn(&mut self, schema: &Schema) -> bool {
        let known = self.columns.len();
        for table in schema.relations.iter().filter(|it| it.is_plain_table()) {
            self.tables.insert(table.name.clone());
            self.columns
                .extend(table.columns.iter().map(|it| format!("{}.{}", table.name, it.name)));
        }
        self.columns.len() > known
    }

    pub fn read(&self, database: &mut Connection) -> Result<Vec<Published>> {
        let [names, columns] = [&self.tables, &self.columns].map(Vec::from_iter);
        let tables = database.query(&self.query, &[&self.publication, &names, &columns])?;
        for table in &tables {
            ensure!(
                !table.get::<_, bool>("has_unlogged_part"),
                "table {} has an unlogged or foreign partition, whose changes PostgreSQL does not \
                 publish; detach it, or run ALTER TABLE … SET LOGGED",
                table.get::<_, &str>("tablename")
            );
        }
        Ok(tables.iter().map(published).collect())
    }
}

fn published(row: &Row) -> Published {
    let list = |name| row.get::<_, Vec<String>>(name).into_iter();
    let columns = list("names").zip(list("types")).zip(list("outputs"));
    let source = Source {
        oid: row.get("oid"),
        schema: row.get("schemaname"),
        name: row.get("tablename"),
        columns: columns
            .map(|((name, type_name), output)| SourceColumn { name, type_name, output })
            .collect(),
        key: row.get("key"),
        streams_old_keys: row.get("streams_old_keys"),
        is_lockable: row.get("is_lockable"),
        filter: row.get("rowfilter"),
        is_partitioned: row.get("is_partitioned"),
        membership: row.get("membership"),
    };
    Published { source, revision: row.get("revision") }
}

/// Fails unless the server can tell of every change to the publication's tables.
pub fn check_server(database: &mut Connection, publication: &str) -> Result<()> {
    let query = "SELECT current_setting('server_version_num')::int >= 150000 AS is_recent,
        current_setting('wal_level') = 'logical' AS is_logical, pg_is_in_recovery() AS is_standby";
    let server = database.query_one(query, &[])?;
    ensure!(server.get::<_, bool>("is_recent"), "following needs PostgreSQL 15 or later");
    ensure!(
        !server.get::<_, bool>("is_standby"),
        Interruption("the server is a standby, and not the primary")
    );
    ensure!(
        server.get::<_, bool>("is_logical"),
        "PostgreSQL needs wal_level = logical; set that, and restart it"
    );
    let query = "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate
        FROM pg_publication WHERE pubname = $1";
    let name = escape_identifier(publication);
    let found = database.query_opt(query, &[&publication])?.with_context(|| {
        format!("the database has no publication {name}; run CREATE PUBLICATION {name} FOR TABLE …")
    })?;
    ensure!(
        found.get::<_, bool>(0),
        "the publication leaves out some kinds of change; run \
         ALTER PUBLICATION {name} SET (publish = 'insert, update, delete, truncate')"
    );
    Ok(())
}
