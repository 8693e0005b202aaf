//! Into the dataflow: tables, views, and the SQL that defines them.

use std::sync::Arc;

use driftwood_flow::{
    App, Author, Catalog, Column, Edit, Holder, Key, QueryError, RelationId, Replica, Row, Type,
    Value, ViewState,
};
use driftwood_lattice::{Lattice, Level};

use super::{Samples, named};
use crate::{
    library::{self, APP},
    story::STORY,
};

/// A catalog, merged into tables that are in use. Incremental views must match rebuilt ones.
pub fn catalog(input: &[u8]) -> Option<()> {
    let catalog: Catalog = postcard::from_bytes(input).ok()?;
    catalog.check(&APP).ok()?;
    let mut replica = stocked();
    APP.relations().for_each(|(id, _)| _ = replica.publish(id));
    replica.merge(&catalog);
    replica.step();
    if let Ok(delta) = replica.prepare(&mut Author::new(1), &library::revise(3)) {
        replica.merge(&delta);
        replica.step();
    }
    let mut rebuilt = Replica::new(APP.clone());
    rebuilt.merge(replica.catalog());
    rebuilt.step();
    for (id, relation) in APP.relations() {
        library::read(&replica.read(id));
        assert!(replica.read(id).iter().eq(rebuilt.read(id).iter()), "{} is wrong", relation.name);
    }
    Some(())
}

pub fn catalogs() -> Samples {
    let delta = |edits: Vec<_>| stocked().prepare(&mut Author::new(2), &edits).unwrap();
    let encode = |catalog: &Catalog| postcard::to_stdvec(catalog).unwrap();
    named([
        ("state", encode(&STORY.last.1)),
        ("inserts", encode(&delta(library::stock(3)))),
        ("update-and-delete", encode(&delta(library::revise(3)))),
    ])
}

/// A relation and two states of it, merged one after the other.
pub fn view_state(input: &[u8]) -> Option<()> {
    let (relation, states): (RelationId, [ViewState; 2]) = postcard::from_bytes(input).ok()?;
    APP.get(relation)?;
    let mut holder = Holder::new(APP.clone());
    for state in &states {
        state.check(&APP, relation).ok()?;
        holder.merge(relation, state);
        holder.step();
        library::read(&holder.read(relation).unwrap());
        assert!(holder.state(relation).covers(state));
    }
    Some(())
}

pub fn view_states() -> Samples {
    let (mut before, mut after) = (stocked(), stocked());
    for edits in [library::revise(3), library::stock(4)] {
        after.merge(&after.prepare(&mut Author::new(edits.len() as u128), &edits).unwrap());
    }
    library::borrow(3)
        .iter()
        .for_each(|(id, key, _)| after.raise(*id, key, Level { up: 7, down: 0 }));
    after.step();
    let sample = |name: &str| {
        let id = library::id(name);
        (
            name.to_owned(),
            postcard::to_stdvec(&(id, [before.publish(id), after.publish(id)])).unwrap(),
        )
    };
    ["books", "votes", "available", "sizes", "known", "browsed", "pairs"].map(sample).into()
}

fn stocked() -> Replica {
    let mut replica = Replica::new(APP.clone());
    replica.merge(&STORY.last.1);
    replica.step();
    replica
}

/// An SQL file. If it compiles it is run, and a holder of each relation must match the replica.
pub fn sql(input: &[u8]) -> Option<()> {
    let source = std::str::from_utf8(input).ok()?;
    let app = App::from_sql(source).inspect_err(|error| _ = &source[error.span.clone()]);
    let app = Arc::new(app.ok()?);
    let (mut replica, mut holder) = (Replica::new(app.clone()), Holder::new(app.clone()));
    app.relations().for_each(|(id, _)| _ = holder.merge(id, &replica.publish(id)));
    let mut author = Author::new(1);
    // Two rows at most in each variable, so that only a very wide product is slow.
    for (turn, is_removal) in [(0, false), (1, false), (0, true), (2, false)] {
        for (id, relation) in app.relations() {
            let row = Row::new(relation.columns.iter().map(|column| awkward_value(column, turn)));
            let key = Key::new(row[..relation.key_len].iter().cloned());
            if relation.tally_kind().is_some() && relation.accepts_key(&key) && turn < 2 {
                let level = Level { up: 1 + u64::from(is_removal), down: 0 };
                replica.raise(id, &key, level);
                // No edge tells a holder of these.
                if relation.is_local() {
                    holder.raise(id, &key, level);
                }
            }
            let edit = if is_removal {
                Edit::Delete { table: id, key }
            } else {
                Edit::Insert { table: id, row }
            };
            replica.prepare(&mut author, &[edit]).iter().for_each(|delta| _ = replica.merge(delta));
        }
        replica.step().deltas.iter().for_each(|(id, delta)| _ = holder.merge(*id, delta));
        holder.step();
        for (id, relation) in app.relations() {
            let (held, whole) = (holder.read(id).unwrap(), replica.read(id));
            library::read(&whole);
            assert_eq!(held.len(), whole.len(), "a holder of {} is wrong", relation.name);
        }
    }
    Some(())
}

fn awkward_value(column: &Column, turn: usize) -> Value {
    match column.ty {
        _ if column.nullable && turn == 1 => Value::Null,
        Type::Bool => (turn != 1).into(),
        Type::Int => [i64::MAX, -1, i64::MIN][turn].into(),
        Type::Real => [f64::MAX, -0.0, 0.5][turn].into(),
        Type::Text => ["é%", "", "12"][turn].into(),
        Type::Bytes => Value::from(&[0xff; 2][..turn]),
        Type::Date | Type::Timestamp if turn < 2 => {
            column.ty.parse(["9999-12-31", "0001-01-01"][turn]).expect("it is in range")
        }
        Type::Numeric if turn < 2 => {
            column.ty.parse(["9e99", "-1e-100"][turn]).expect("it is in range")
        }
        other => other.example(),
    }
}

pub fn sql_files() -> Samples {
    named([
        ("library.sql", library::SQL),
        ("expressions.sql", include_str!("expressions.sql")),
        ("slices.sql", include_str!("../../../../examples/targeted-ads/app.sql")),
    ])
}

/// A one-off query, and after a line break its one parameter, over tables that are in use.
pub fn query(input: &[u8]) -> Option<()> {
    let (sql, parameter) = std::str::from_utf8(input).ok()?.split_once('\n')?;
    let (query, replica) = (APP.query(sql, &[parameter.into()], |_| true).ok()?, stocked());
    _ = query.check_as_threshold();
    let gathered = query.gather::<QueryError>(replica.calendar(), |id, _| Ok(replica.read(id)));
    let rows = gathered.ok()?.answer().ok()?;
    assert!(rows.iter().all(|row| row.len() == query.columns().len()));
    Some(())
}

pub fn queries() -> Samples {
    let of = |(_, relation): (_, &driftwood_flow::Relation)| {
        let (name, key) = (&relation.name, &relation.columns[0].name);
        let absent = format!("NOT EXISTS (SELECT 1 FROM {name} b WHERE b.{key} > a.{key})");
        let sql = format!(
            "SELECT * FROM {name} a WHERE {key}::TEXT ILIKE $1 AND {absent} ORDER BY 1 LIMIT 2\n%"
        );
        (name.clone(), sql.into_bytes())
    };
    APP.relations().take(3).map(of).collect()
}

/// An SQL file of a later release, as a game reads it. The part that the game keeps must compile.
pub fn later_sql(input: &[u8]) -> Option<()> {
    let known = APP.known_part_of(std::str::from_utf8(input).ok()?);
    if known.is_empty() {
        return None;
    }
    if let Err(error) = App::from_sql(&known) {
        panic!("{error}, in the known part:\n{known}");
    }
    Some(())
}

pub fn later_sql_files() -> Samples {
    let statements = "CREATE STREAM taps (at INSTANT);
CREATE VIEW late AS SELECT at FROM taps;
CREATE TABLE \"Keyed\" (id BIGINT NOT NULL, name TEXT);
ALTER TABLE ONLY \"Keyed\" ADD CONSTRAINT k PRIMARY KEY (id);
CREATE TABLE loans (id BIGINT PRIMARY KEY, count COUNTER KEPT FOR 30 DAYS);
GRANT SELECT, WATCH ON late, \"Keyed\" TO phone, operator;
GRANT INSERT ON loans TO phone WITH (max_age = 5, max_keys = 9);
VACUUM;";
    named([
        ("statements.sql", statements.to_owned()),
        ("types.sql", library::SQL.replace("BYTEA", "IMAGE").replace("UNION", "MINGLE WITH")),
    ])
}
