//! Random views with `LIMIT`, `LEFT JOIN`, `NOT EXISTS`, `NOT IN` and `EXCEPT`, against a real PostgreSQL.
//!
//! Three replicas write apart, and pass on their edits with losses, repeats and reordering. A holder
//! is sent all that they publish in the same way. `VIEW_SEEDS=10000` plays more histories.

use std::{collections::BTreeSet, sync::Arc};

use driftwood_flow::{
    App, Author, Edit, Holder, Key, QueryError, RelationId, Replica, Row, TallyOp, Value, ViewState,
};
use driftwood_lattice::Level;
use driftwood_testkit::Postgres;
use postgres::{Client, SimpleQueryMessage};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

/// Every relation and every query has the columns `a` and `b`.
const SCHEMA: &str = "
    CREATE TABLE keyed (a BIGINT PRIMARY KEY, b BIGINT);
    CREATE TABLE other (a BIGINT PRIMARY KEY, b BIGINT NOT NULL);
    CREATE TABLE pairs (a BIGINT, b BIGINT, PRIMARY KEY (a, b));
    CREATE TABLE hits (a BIGINT PRIMARY KEY, b COUNTER);
    CREATE TABLE best (a BIGINT PRIMARY KEY, b MAXIMUM);";

/// `#` is a source, `?` a column's name, and `~` a way of sorting. `^` is the rule for ties, which
/// only PostgreSQL is told.
const FORMS: &[&str] = &[
    "SELECT a, b FROM # x ORDER BY ? ~ ^ LIMIT 2",
    "SELECT a, b FROM # x WHERE a <> 1 ORDER BY b DESC ^ LIMIT 3",
    "SELECT DISTINCT b AS a, b FROM # x ORDER BY 1 ~ ^ LIMIT 2",
    "SELECT x.a % 2 AS a, x.b FROM # x ORDER BY x.a + x.b ~ ^ LIMIT 3",
    "SELECT ? AS a, COUNT(*) AS b FROM # x GROUP BY 1 ORDER BY MAX(x.b) ~ ^ LIMIT 2",
    "SELECT a % 2 AS a, MAX(b) AS b FROM # x GROUP BY 1",
    "SELECT x.? AS a, y.? AS b FROM # x LEFT JOIN # y ON y.? = x.?",
    "SELECT x.a, COALESCE(y.b, -1) AS b FROM # x LEFT JOIN # y ON y.a = x.? AND y.b > x.?",
    "SELECT y.? AS a, z.? AS b FROM # x LEFT JOIN # y ON y.a = x.b LEFT JOIN # z ON z.? = y.?",
    "SELECT x.a, COUNT(y.a) AS b FROM # x LEFT JOIN # y ON y.? = x.? AND y.a <> 2 GROUP BY x.a",
    "SELECT x.a, x.b FROM # x LEFT JOIN # y ON y.? = x.? WHERE y.b IS NULL",
    "SELECT a, b FROM # x WHERE NOT EXISTS (SELECT 1 FROM # y WHERE ? = x.? AND a > 0)",
    "SELECT a, b FROM # x WHERE EXISTS (SELECT * FROM # y WHERE y.? = x.? AND y.b <> x.a)",
    "SELECT a, b FROM # x WHERE ? NOT IN (SELECT ? FROM # y WHERE a < 3)",
    "SELECT a, b FROM # x EXCEPT SELECT ?, ? FROM # y",
    "SELECT COUNT(*) FILTER (WHERE b > 1) AS a, CAST(AVG(?) * 1000 AS BIGINT) AS b FROM # x",
];

#[test]
fn views_and_queries_give_what_postgresql_gives_after_any_delivery() {
    let server = Postgres::start();
    let mut client = server.client();
    let seeds = std::env::var("VIEW_SEEDS").map_or(300, |count| count.parse().unwrap());
    let mut with_rows = 0;
    for seed in 0..seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let queries = [1, 1, 2].map(|depth| query(random, depth));
        let ours = queries.each_ref().map(|sql| sql.replace('^', ""));
        let views = ours.iter().enumerate().map(|(at, sql)| format!("CREATE VIEW v{at} AS {sql};"));
        let app =
            Arc::new(App::from_sql(&(SCHEMA.to_owned() + &String::from_iter(views))).unwrap());
        let (replicas, pieces) = play(&app, random);
        load(&mut client, &replicas[0]);

        for (at, sql) in queries.iter().enumerate() {
            let view = app.find(&format!("v{at}")).unwrap();
            let expected = ask(&mut client, &sql.replace('^', ", 1 NULLS FIRST, 2 NULLS FIRST"));
            let asked = app.query(&ours[at], &[], |_| true).unwrap();
            let gathered =
                asked.gather::<QueryError>(Default::default(), |id, _| Ok(replicas[0].read(id)));
            let mut answer = gathered.unwrap().answer().unwrap();
            answer.sort();
            assert_eq!(answer, expected, "seed {seed}, asked once: {sql}");

            let mut holder = Holder::new(app.clone());
            for (_, piece) in pieces.iter().filter(|(of, _)| *of == view) {
                holder.merge(view, piece);
            }
            holder.step();
            let expected = BTreeSet::from_iter(expected);
            for rows in replicas.iter().map(|it| it.read(view)).chain(holder.read(view)) {
                assert_eq!(BTreeSet::from_iter(rows.iter()), expected, "seed {seed}: {sql}");
            }
            with_rows += u64::from(expected.len() > 1);
        }
    }
    assert!(with_rows > seeds, "too few of the views test anything");
}

fn query(random: &mut StdRng, depth: u32) -> String {
    let mut sql = String::new();
    for character in FORMS.choose(random).unwrap().chars() {
        let choices: &[&str] = match character {
            '#' if depth > 1 && random.random_bool(0.6) => {
                &[&format!("({})", query(random, depth - 1))]
            }
            // A tally by itself would be looked up, and a missing counter then reads 0.
            '#' => &["keyed", "other", "pairs", "(SELECT * FROM hits)", "(SELECT * FROM best)"],
            '?' => &["a", "b"],
            '~' => &["ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS LAST"],
            other => &[&other.to_string()],
        };
        sql += choices.choose(random).unwrap();
    }
    sql
}

/// The replicas once they have healed, and what reaches a holder: some of all that they published,
/// and one last state.
fn play(app: &Arc<App>, random: &mut StdRng) -> (Vec<Replica>, Vec<(RelationId, ViewState)>) {
    let (views, variables): (Vec<_>, Vec<_>) = app.relations().partition(|(_, it)| it.is_view());
    let mut replicas = Vec::from_iter((0..3).map(|_| Replica::new(app.clone())));
    let (mut authors, mut edits, mut levels) = ([1, 2, 3].map(Author::new), Vec::new(), Vec::new());
    let publish = |replica: &mut Replica| {
        Vec::from_iter(views.iter().map(|&(id, _)| (id, replica.publish(id))))
    };
    let mut pieces = Vec::from_iter(replicas.iter_mut().flat_map(publish));
    for _ in 0..60 {
        let (at, &(id, variable)) = (random.random_range(0..3), variables.choose(random).unwrap());
        let (replica, [a, b]) = (&mut replicas[at], [0..6, 1..5].map(|it| random.random_range(it)));
        let is_null = variable.columns[1].nullable && random.random_bool(0.2);
        let row = Row::new([a.into(), if is_null { Value::Null } else { b.into() }]);
        let key = Key::new(row[..variable.key_len].iter().cloned());
        if let Some(kind) = variable.tally_kind() {
            let amounts =
                [TallyOp::Add(b), TallyOp::Offer(b)].map(|op| kind.amount(op, Level::default()));
            let level = Level { up: amounts.into_iter().flatten().next().unwrap().1, down: 0 };
            replica.raise(id, &key, level);
            levels.push((id, key, level));
        } else {
            let edit = match random.random_range(0..5) {
                0 => Edit::Delete { table: id, key },
                1 => Edit::Update { table: id, key, columns: vec![(1, row[1].clone())] },
                _ => Edit::Insert { table: id, row },
            };
            // An update of a row that is not there is refused.
            edits.extend(
                replica.prepare(&mut authors[at], &[edit]).inspect(|it| _ = replica.merge(it)),
            );
        }
        edits.sample(random, 2).for_each(|edit| _ = replica.merge(edit));
        levels.sample(random, 2).for_each(|(id, key, level)| replica.raise(*id, key, *level));
        pieces.extend(replica.step().deltas);
    }
    for replica in &mut replicas {
        edits.shuffle(random);
        edits.iter().for_each(|edit| _ = replica.merge(edit));
        levels.iter().for_each(|(id, key, level)| replica.raise(*id, key, *level));
        pieces.extend(replica.step().deltas);
    }
    let copies = pieces.into_iter().flat_map(|piece| vec![piece; random.random_range(0..3)]);
    let mut pieces = Vec::from_iter(copies.chain(publish(&mut replicas[0])));
    pieces.shuffle(random);
    (replicas, pieces)
}

fn load(client: &mut Client, replica: &Replica) {
    let mut script = String::new();
    for (id, variable) in replica.app().relations().filter(|(_, it)| !it.is_view()) {
        let name = &variable.name;
        script += &format!(
            "CREATE TEMP TABLE IF NOT EXISTS {name} (a BIGINT, b BIGINT); DELETE FROM {name};"
        );
        script.extend(
            replica.read(id).iter().map(|row| format!("INSERT INTO {name} VALUES {row:?};")),
        );
    }
    // The tables have no statistics, so PostgreSQL would take them for large, and compile each query.
    client.batch_execute(&(script + "SET jit = off")).unwrap();
}

/// Sorted, with any equal rows.
fn ask(client: &mut Client, sql: &str) -> Vec<Row> {
    let value = |text: Option<&str>| text.map_or(Value::Null, |it| Value::Int(it.parse().unwrap()));
    let messages = client.simple_query(sql).unwrap_or_else(|error| panic!("{error:?}: {sql}"));
    let mut rows = Vec::from_iter(messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(Row::new([0, 1].map(|at| value(row.get(at))))),
        _ => None,
    }));
    rows.sort();
    rows
}
