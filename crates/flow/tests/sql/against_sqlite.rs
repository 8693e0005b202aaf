//! Random views over random data give the rows that SQLite gives, wherever they are read.

use std::{collections::BTreeSet, sync::Arc};

use driftwood_flow::{
    App, Author, Edit, Holder, Key, Relation, Replica, Row, TallyOp, Type, Value,
};
use driftwood_lattice::Level;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rusqlite::{Connection, types::ValueRef};

use crate::{
    compile, explain,
    queries::{Queries, Source},
};

pub const SCHEMA: &str = "
    CREATE TABLE items (id BIGINT PRIMARY KEY, owner BIGINT, size BIGINT NOT NULL, tag TEXT);
    CREATE TABLE owners (id BIGINT PRIMARY KEY, active BOOLEAN, rate DOUBLE PRECISION, tag TEXT);
    CREATE TABLE links (a BIGINT, b BIGINT, PRIMARY KEY (a, b));
    CREATE TABLE hits (id BIGINT PRIMARY KEY, n COUNTER);
    CREATE TABLE best (id BIGINT PRIMARY KEY, n MAXIMUM);
    CREATE SET liked (id BIGINT, tag TEXT);
";

const APPLICATIONS: u64 = 1_500;
const VIEWS_EACH: usize = 4;

#[test]
fn random_views_agree_with_sqlite() {
    let sizes: Vec<_> =
        (0..APPLICATIONS).flat_map(|seed| check_application(seed, Queries::query)).collect();
    let with_several_rows = sizes.iter().filter(|rows| **rows > 1).count();
    println!("{} views, {with_several_rows} with several rows", sizes.len());
    assert!(with_several_rows > sizes.len() / 3, "too few of the views test anything");
}

#[test]
fn random_ors_with_common_conditions_agree_with_sqlite() {
    let check = |seed| check_application(seed, Queries::query_with_ors);
    let sizes: Vec<_> = (0..APPLICATIONS / 2).flat_map(check).collect();
    let with_rows = sizes.iter().filter(|rows| **rows > 0).count();
    println!("{} views, {with_rows} with rows", sizes.len());
    assert!(with_rows > sizes.len() / 3, "too few of the views test anything");
}

#[test]
fn random_views_with_limits_and_absence_agree_with_sqlite() {
    let query = |queries: &mut Queries| {
        queries.has_absence = true;
        // Those that are too large are drawn again.
        std::iter::repeat_with(|| queries.query()).find(|it| it.sql.len() < 1_500).unwrap()
    };
    let sizes: Vec<_> = (0..APPLICATIONS).flat_map(|seed| check_application(seed, query)).collect();
    let with_rows = sizes.iter().filter(|rows| **rows > 0).count();
    assert!(with_rows > sizes.len() / 3, "too few of the views test anything");
}

/// Returns how many rows each view had.
fn check_application(seed: u64, query: fn(&mut Queries) -> Source) -> Vec<usize> {
    let mut rng = StdRng::seed_from_u64(seed);
    let variables = compile(SCHEMA);
    let data: Vec<_> = variables.relations().map(|(_, each)| random_rows(each, &mut rng)).collect();
    let sqlite = load_sqlite(&variables, &data);
    let mut queries = Queries::new(rng, &variables);

    let (mut file, mut expected) = (SCHEMA.to_string(), Vec::new());
    for name in (0..VIEWS_EACH).map(|index| format!("v{index}")) {
        queries.budget = 4;
        let query = query(&mut queries);
        file += &format!("CREATE VIEW {name} AS {};\n", query.sql);
        let rows = ask_sqlite(&sqlite, &name, &query);
        if (1..10).contains(&rows.len()) {
            queries.relations.push(Source { sql: name.clone(), ..query });
        }
        expected.push((name, rows));
    }

    let app = Arc::new(compile(&file));
    let mut replica = load_replica(&app, &data);
    for (name, rows) in &expected {
        let context = || format!("seed {seed}, {name}\n{file}\n{}", explain(&app, name));
        let view = app.find(name).unwrap();
        assert_eq!(&replica.read(view).iter().collect::<BTreeSet<_>>(), rows, "{}", context());
        assert!(is_as_declared(&app[view], rows), "{:?}\n{}", app[view].columns, context());

        let mut holder = Holder::new(app.clone());
        holder.hold(view);
        holder.merge(view, &replica.publish(view));
        holder.step();
        let held: BTreeSet<_> = holder.read(view).unwrap().iter().collect();
        assert_eq!(&held, rows, "at a holder: {}", context());
    }
    expected.iter().map(|(_, rows)| rows.len()).collect()
}

/// Whether the key, the types and the nulls that were worked out for a view are true of its rows.
pub fn is_as_declared(view: &Relation, rows: &BTreeSet<Row>) -> bool {
    let keys: BTreeSet<_> = rows.iter().map(|row| &row[..view.key_len]).collect();
    let mut cells = rows.iter().flat_map(|row| row.iter().zip(&view.columns));
    keys.len() == rows.len()
        && cells
            .all(|(value, column)| value.type_of().map_or(column.nullable, |ty| ty == column.ty))
}

pub fn random_rows(variable: &Relation, rng: &mut StdRng) -> Vec<Row> {
    let mut rows: Vec<Row> = Vec::new();
    for _ in 0..*[0, 4, 6, 6, 9, 9, 9, 9, 12, 12, 12, 12].choose(rng).unwrap() {
        let values = variable.columns.iter().enumerate().map(|(index, column)| match column.ty {
            _ if column.nullable && rng.random_bool(0.2) => Value::Null,
            // A counter at zero has no row.
            Type::Int if index >= variable.key_len => Value::Int(rng.random_range(1..4)),
            Type::Int => Value::Int(rng.random_range(0..5)),
            Type::Bool => rng.random_bool(0.6).into(),
            Type::Real => (f64::from(rng.random_range(-2..5)) / 2.0).into(),
            _ => (*["a", "ab", "Ab", "é", "%"].choose(rng).unwrap()).into(),
        });
        let row = Row::new(values);
        if !rows.iter().any(|other| other[..variable.key_len] == row[..variable.key_len]) {
            rows.push(row);
        }
    }
    rows
}

pub fn load_replica(app: &Arc<App>, data: &[Vec<Row>]) -> Replica {
    let (mut replica, mut edits) = (Replica::new(app.clone()), Vec::new());
    for ((id, variable), rows) in app.relations().zip(data) {
        for row in rows {
            let Some(kind) = variable.tally_kind() else {
                edits.push(Edit::Insert { table: id, row: row.clone() });
                continue;
            };
            let (key, value) = row.split_at(variable.key_len);
            let n = value.first().and_then(Value::as_int).unwrap_or_default();
            let writes = [TallyOp::Add(n), TallyOp::Offer(n), TallyOp::Insert];
            let (_, up) =
                writes.iter().find_map(|op| kind.amount(*op, Level::default()).ok()).unwrap();
            replica.raise(id, &Key::new(key.iter().cloned()), Level { up, down: 0 });
        }
    }
    let delta = replica.prepare(&mut Author::new(1), &edits).unwrap();
    replica.merge(&delta);
    replica.step();
    replica
}

pub fn load_sqlite(variables: &App, data: &[Vec<Row>]) -> Connection {
    let mut script = "PRAGMA case_sensitive_like = ON;".to_string();
    for ((_, Relation { name, columns, .. }), rows) in variables.relations().zip(data) {
        let columns: Vec<_> = columns.iter().map(|c| format!("{} {}", c.name, c.ty)).collect();
        script += &format!("CREATE TABLE {name} ({});", columns.join(", "));
        script.extend(rows.iter().map(|row| format!("INSERT INTO {name} VALUES {row:?};")));
    }
    let sqlite = Connection::open_in_memory().unwrap();
    sqlite.execute_batch(&script).unwrap();
    sqlite
}

/// Stores the query's distinct rows under `name`, and returns them.
pub fn ask_sqlite(sqlite: &Connection, name: &str, query: &Source) -> BTreeSet<Row> {
    let create = format!("CREATE TABLE {name} AS SELECT DISTINCT * FROM ({})", query.sql);
    sqlite.execute_batch(&create).unwrap();
    let mut select = sqlite.prepare(&format!("SELECT * FROM {name}")).unwrap();
    let rows = select.query_map([], |row| {
        let value =
            |(index, (_, ty)): (usize, &(String, Type))| match (row.get_ref_unwrap(index), ty) {
                (ValueRef::Null, _) => Value::Null,
                (ValueRef::Integer(n), Type::Bool) => Value::Bool(n != 0),
                (ValueRef::Integer(n), _) => n.into(),
                (ValueRef::Real(x), _) => x.into(),
                (text, _) => text.as_str().unwrap().into(),
            };
        Ok(Row::new(query.columns.iter().enumerate().map(value)))
    });
    rows.unwrap().map(Result::unwrap).collect()
}
