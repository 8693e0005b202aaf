//! A published table beside the cluster's table of the same name: whether they fit, and how rows
//! get from one to the other.

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftwood_client::api::{ColumnSchema, RelationKind, RelationSchema, Schema, value_to_json};
use driftwood_flow::{Type, Value};
use driftwood_postgres::Connection;
use driftwood_text::cell::{self, Decimal};
use postgres::{Row, types::ToSql};
use postgres_protocol::escape::escape_identifier;
use serde_json::Value as Json;

use crate::{
    catalog::{Source, SourceColumn},
    changes::Scope,
};

/// Makes a connection write values alike, whatever the server's own settings are.
pub const TEXT_FORMS: &str = "SET DateStyle = 'ISO, YMD'; SET TimeZone = 'UTC';
    SET IntervalStyle = 'postgres'; SET extra_float_digits = 3; SET bytea_output = 'hex'";

pub struct Table {
    pub source: Source,
    /// Those of the cluster's columns that are published, the key's first.
    pub columns: Vec<ColumnSchema>,
    pub unpublished: Vec<ColumnSchema>,
}

/// The context of each error of [`Table::fit`].
#[derive(Debug, thiserror::Error)]
#[error("table {0} does not fit")]
pub struct Misfit(String);

impl Table {
    /// Fails, naming the table and the column, unless the cluster can hold the source's rows.
    pub fn fit(source: Source, schema: &Schema) -> Result<Self> {
        let columns = target(&source, schema).and_then(|it| fit_columns(&source, it));
        let misfit = || Misfit(format!("{}.{}", source.schema, source.name));
        let (columns, unpublished) = columns.with_context(misfit)?;
        Ok(Self { source, columns, unpublished })
    }

    pub fn key(&self) -> &[ColumnSchema] {
        &self.columns[..self.source.key.len()]
    }

    /// The JSON of the key with which `values` start.
    pub fn id(&self, values: &[Json]) -> Box<str> {
        serde_json::to_string(&values[..self.key().len()]).expect("it is JSON").as_str().into()
    }

    /// The published rows within `scope`, as text, given to `visit` as by [`Connection::scan`].
    pub fn select(
        &self,
        database: &mut Connection,
        scope: &Scope,
        visit: impl FnMut(Option<Row>) -> Result<()>,
    ) -> Result<()> {
        let names = Vec::from_iter(self.columns.iter().map(|it| escape_identifier(&it.name)));
        // A cast to text would spell some values otherwise than the stream does.
        let text = |name| format!("CASE WHEN num_nulls({name}) = 0 THEN concat({name}) END");
        let texts = Vec::from_iter(names.iter().map(text)).join(", ");
        let (table, condition) = (self.source.in_sql(), self.source.condition());
        let mut query = format!("SELECT {texts} FROM {table} WHERE {condition}");
        // Keys are passed as one array for each of their columns.
        let mut arrays: Vec<Vec<&str>> = Vec::new();
        if let Scope::Keys { keys, .. } = scope {
            let mut wanted = Vec::new();
            for (place, column) in self.key().iter().enumerate() {
                let theirs = find(&self.source, &column.name).expect("the key is published");
                wanted.push(format!("unnest(${}::text[])::{}", place + 1, theirs.type_name));
                arrays.push(keys.iter().map(|key| &*key[place]).collect());
            }
            let key = names[..wanted.len()].join(", ");
            query += &format!(" AND ({key}) IN (SELECT {})", wanted.join(", "));
        }
        database.scan(
            &query,
            &Vec::from_iter(arrays.iter().map(|it| it as &(dyn ToSql + Sync))),
            visit,
        )
    }

    /// A row, or a key, just as an edge would give it back.
    pub fn values(&self, texts: &[Option<&str>]) -> Result<Vec<Json>> {
        let convert = |(column, text): (&ColumnSchema, &Option<&str>)| {
            let is_narrow = column.ty == Type::Real
                && find(&self.source, &column.name).is_some_and(|it| it.output == "float4out");
            let widened = text.filter(|_| is_narrow).and_then(widen);
            value(column, widened.as_deref().or(*text)).map(|it| value_to_json(&it)).with_context(
                || {
                    let key = Vec::from_iter(texts[..self.key().len()].iter().flatten().copied());
                    let (table, key) = (&self.source.name, key.join(", "));
                    format!("table {table}, key ({key}), column {} does not fit", column.name)
                },
            )
        };
        self.columns.iter().zip(texts).map(convert).collect()
    }
}

/// A `real` prints as the shortest text that reads back as a `real`. As a double, that is another number.
fn widen(text: &str) -> Option<String> {
    let narrow = text.parse::<f32>().ok().filter(|it| it.is_finite())?;
    Some(format!("{:e}", f64::from(narrow)))
}

fn value(column: &ColumnSchema, text: Option<&str>) -> Result<Value> {
    let Some(text) = text else {
        ensure!(column.nullable, "it is null, and the application says NOT NULL");
        return Ok(Value::Null);
    };
    let value = match column.ty {
        Type::Bool => cell::boolean(text).map(Value::from),
        Type::Int => cell::integer(text, Decimal::Point).ok().map(Value::from),
        Type::Real => cell::real(text, Decimal::Point).ok().map(Value::from),
        Type::Text => Some(text.into()),
        Type::Bytes => cell::bytes(text).as_deref().map(Value::from),
        logical => Some(logical.parse(text).map_err(|cause| anyhow!("{text}: {cause}"))?),
    };
    value.with_context(|| format!("{} cannot hold {text}", column.ty))
}

fn find<'a>(source: &'a Source, name: &str) -> Option<&'a SourceColumn> {
    source.columns.iter().find(|column| column.name == name)
}

fn target<'a>(source: &Source, schema: &'a Schema) -> Result<&'a RelationSchema> {
    let name = &source.name;
    let Some(target) = schema.relations.iter().find(|it| it.name == *name) else {
        bail!(
            "the application has no table {name} that this role may use. Add it, or take it out \
             of the publication. If it is a partition, set publish_via_partition_root"
        );
    };
    ensure!(target.kind == RelationKind::Table, "in the application, {name} is not a plain table");
    ensure!(
        !target.written_by_devices,
        "devices write {name}, and to follow it would undo their writes. Take it out of the publication"
    );
    ensure!(target.readable && target.writable, "this role must both read and write {name}");
    Ok(target)
}

/// The target's columns that are published, and the others.
fn fit_columns(
    source: &Source,
    target: &RelationSchema,
) -> Result<(Vec<ColumnSchema>, Vec<ColumnSchema>)> {
    ensure!(!source.key.is_empty(), "it has no primary key in PostgreSQL");
    let key = Vec::from_iter(target.columns[..target.key_len].iter().map(|it| it.name.clone()));
    ensure!(
        key.len() == source.key.len() && key.iter().all(|name| source.key.contains(name)),
        "its key is ({}) in PostgreSQL, and ({}) in the application",
        source.key.join(", "),
        key.join(", ")
    );
    for SourceColumn { name, type_name, output } in &source.columns {
        let Some(ColumnSchema { ty, .. }) = target.columns.iter().find(|it| it.name == *name)
        else {
            bail!(
                "the application has no column {name}. Add it with `driftwood apply`, or publish \
                 a list of columns without it"
            );
        };
        ensure!(
            holds(*ty, output),
            "column {name} is {type_name} in PostgreSQL, and {ty} in the application"
        );
    }
    let (published, others): (Vec<_>, Vec<_>) =
        target.columns.iter().cloned().partition(|it| find(source, &it.name).is_some());
    for column @ ColumnSchema { name, nullable, .. } in &others {
        ensure!(
            !key.contains(name) && (*nullable || column.has_default()),
            "the application needs column {name}, which PostgreSQL does not publish"
        );
    }
    Ok((published, others))
}

/// Whether `ty` can hold values of the PostgreSQL type that has this output function.
fn holds(ty: Type, output: &str) -> bool {
    matches!(
        (ty, output),
        (Type::Text, _)
            | (Type::Bool, "boolout")
            | (Type::Int | Type::Numeric, "int2out" | "int4out" | "int8out" | "numeric_out")
            | (Type::Real, "float4out" | "float8out" | "int2out" | "int4out")
            | (Type::Bytes, "byteaout")
            | (Type::Date, "date_out")
            | (Type::Timestamp, "timestamptz_out")
            | (Type::Uuid, "uuid_out")
    )
}
