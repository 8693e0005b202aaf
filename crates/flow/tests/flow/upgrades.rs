//! Replicas that change files in mid-history, and take edits that were made under other files.

use std::{collections::BTreeMap, sync::Arc};

use driftwood_flow::{App, Author, Catalog, Edit, Holder, RelationId, Replica, Row, Value};
use driftwood_lattice::Level;
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

/// Any file has some of these, in any order. Two differ only in their default, as files that were
/// written apart may.
const OPTIONAL: [&[&str]; 3] = [
    &["b BIGINT"],
    &["c BIGINT NOT NULL DEFAULT 2", "c BIGINT NOT NULL DEFAULT 3"],
    &["d BIGINT NOT NULL DEFAULT 2 MERGE MAX"],
];

/// `$` is any column.
const QUERIES: [&str; 8] = [
    "SELECT id, $ AS x FROM t WHERE $ > 1",
    "SELECT t.id, u.a AS x FROM t JOIN u ON u.id = t.$",
    "SELECT t.id, t.$ AS x FROM t LEFT JOIN n ON n.id = t.id WHERE n.count < t.$",
    "SELECT $ AS id, COUNT(*) AS x FROM t GROUP BY 1",
    "SELECT id, SUM($) AS x FROM u GROUP BY id",
    "SELECT id, $ AS x FROM t UNION SELECT id, a FROM u",
    "SELECT id, $ AS x FROM t INTERSECT SELECT id, $ FROM u",
    "SELECT t.id, u.$ AS x FROM t CROSS JOIN u",
];

fn draw_app(rng: &mut StdRng) -> Arc<App> {
    let mut columns = vec!["a BIGINT NOT NULL"];
    for choices in OPTIONAL {
        columns.extend(choices.choose(rng).copied().filter(|_| rng.random_bool(0.6)));
    }
    columns.shuffle(rng);
    let list = columns.join(", ");
    let mut statements = vec![
        format!("CREATE TABLE t (id BIGINT PRIMARY KEY, {list});"),
        format!("CREATE TABLE u (id BIGINT PRIMARY KEY, {list}) ON CONFLICT KEEP ALL;"),
        "CREATE TABLE n (id BIGINT PRIMARY KEY, count COUNTER);".into(),
    ];
    for (number, own) in QUERIES.iter().enumerate() {
        let query = if rng.random_bool(0.8) { own } else { QUERIES.choose(rng).unwrap() };
        let column = if rng.random_bool(0.5) { "a" } else { &columns.choose(rng).unwrap()[..1] };
        if rng.random_bool(0.8) {
            statements.push(format!("CREATE VIEW v{number} AS {};", query.replace('$', column)));
        }
    }
    statements.shuffle(rng);
    Arc::new(App::from_sql(&statements.concat()).unwrap())
}

fn draw_edit(rng: &mut StdRng, app: &App, table: &str) -> Edit {
    let (table, id) = (app.find(table).unwrap(), rng.random_range(0..4_i64));
    let (width, kind) = (app[table].columns.len(), rng.random_range(0..6));
    let column = rng.random_range(1..width);
    let mut value = || Value::Int(rng.random_range(0..5));
    match kind {
        0 => Edit::Delete { table, key: id.into() },
        1 | 2 => {
            let row = Vec::from_iter([id.into()].into_iter().chain((1..width).map(|_| value())));
            Edit::Insert { table, row: Row::new(row) }
        }
        _ => Edit::Update { table, key: id.into(), columns: vec![(column, value())] },
    }
}

fn rows(replica: &Replica, relation: RelationId) -> Vec<Row> {
    let rows = Vec::from_iter(replica.read(relation).iter());
    assert_eq!(rows.len() as u64, replica.read(relation).len());
    rows
}

/// A replica, and a holder of all its relations that is sent only what an upgrade calls for.
struct Site {
    replica: Replica,
    author: Author,
    holders: BTreeMap<RelationId, Holder>,
}

impl Site {
    fn upgrade(&mut self, app: Arc<App>, kept: &mut usize) {
        self.step();
        let old = self.replica.app().clone();
        self.replica.upgrade(app.clone());
        let mut holders = std::mem::take(&mut self.holders);
        for (id, _) in app.relations() {
            let before = holders.remove(&id).filter(|_| app.has_edition(old.edition(id)));
            *kept += usize::from(before.is_some() && old[id] != app[id]);
            let state = before.map_or_else(|| self.replica.publish(id), |it| it.state(id).clone());
            self.holders.entry(id).or_insert(Holder::new(app.clone())).merge(id, &state);
        }
    }

    fn step(&mut self) {
        for (id, delta) in self.replica.step().deltas {
            self.holders.get_mut(&id).unwrap().merge(id, &delta);
        }
        self.holders.values_mut().for_each(|holder| _ = holder.step());
    }
}

#[test]
fn a_replica_that_was_upgraded_equals_one_that_started_on_the_last_file() {
    let mut editions_kept = 0;
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut sites = [0, 1, 2].map(|number| {
            let (app, holders) = (draw_app(rng), BTreeMap::new());
            let mut site =
                Site { replica: Replica::new(app.clone()), author: Author::new(number), holders };
            site.upgrade(app, &mut 0);
            site
        });
        let (mut deltas, mut levels) = (Vec::<Catalog>::new(), [Level::default(); 4]);
        let counter = sites[0].replica.app().find("n").unwrap();
        for _ in 0..80 {
            let site = &mut sites[rng.random_range(0..3)];
            match rng.random_range(0..10) {
                0 => site.upgrade(draw_app(rng), &mut editions_kept),
                1 => {
                    let key = rng.random_range(0..4);
                    levels[key].up += 1;
                    site.replica.raise(counter, &(key as i64).into(), levels[key]);
                }
                2..=4 => deltas.choose(rng).into_iter().for_each(|it| _ = site.replica.merge(it)),
                _ => {
                    let table = if rng.random_bool(0.6) { "t" } else { "u" };
                    let edit = draw_edit(rng, site.replica.app(), table);
                    if let Ok(delta) = site.replica.prepare(&mut site.author, &[edit]) {
                        site.replica.merge(&delta);
                        deltas.push(
                            postcard::from_bytes(&postcard::to_stdvec(&delta).unwrap()).unwrap(),
                        );
                    }
                }
            }
        }
        for site in &mut sites {
            let mut fresh = Replica::new(site.replica.app().clone());
            for replica in [&mut site.replica, &mut fresh] {
                deltas.shuffle(rng);
                deltas.iter().for_each(|delta| _ = replica.merge(delta));
                (0_i64..).zip(levels).for_each(|(key, it)| replica.raise(counter, &key.into(), it));
            }
            site.step();
            fresh.step();
            assert_eq!(site.replica.catalog(), fresh.catalog(), "seed {seed}");
            for (id, relation) in fresh.app().relations() {
                let (name, expected) = (&relation.name, rows(&fresh, id));
                assert_eq!(rows(&site.replica, id), expected, "seed {seed}: {name}");
                let held = Vec::from_iter(site.holders[&id].read(id).unwrap().iter());
                assert_eq!(held, expected, "seed {seed}: the holder of {name}");
            }
        }
    }
    assert!(editions_kept > 500, "only {editions_kept} editions outlived a change of their plan");
}

/// The model knows nothing of dots or headings: a row is a map from declarations to values.
#[test]
fn one_writer_that_changes_files_reads_what_it_wrote_and_defaults_for_the_rest() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut replica, mut author) = (Replica::new(draw_app(rng)), Author::new(1));
        let mut model = BTreeMap::<Value, BTreeMap<(String, Value), Value>>::new();
        for _ in 0..40 {
            if rng.random_bool(0.2) {
                replica.upgrade(draw_app(rng));
            }
            let app = replica.app().clone();
            let edit = draw_edit(rng, &app, "t");
            let columns = &app[edit.table()].columns;
            let name = |at: usize| (columns[at].name.clone(), columns[at].default.clone());
            let Ok(delta) = replica.prepare(&mut author, std::slice::from_ref(&edit)) else {
                continue;
            };
            replica.merge(&delta);
            replica.step();
            match &edit {
                Edit::Delete { key, .. } => _ = model.remove(&key[0]),
                Edit::Insert { row, .. } => {
                    model.insert(
                        row[0].clone(),
                        (0..).map(name).take(row.len()).zip(row.to_vec()).collect(),
                    );
                }
                Edit::Update { key, columns: written, .. } => {
                    let (at, value) = written[0].clone();
                    let cell =
                        model.get_mut(&key[0]).unwrap().entry(name(at)).or_insert(name(at).1);
                    *cell = if columns[at].name == "d" { value.max(cell.clone()) } else { value };
                }
            }
            let expected = model.values().map(|row| {
                Row::new(
                    (0..columns.len()).map(|at| row.get(&name(at)).cloned().unwrap_or(name(at).1)),
                )
            });
            assert_eq!(rows(&replica, edit.table()), Vec::from_iter(expected), "seed {seed}");
        }
    }
}

#[test]
fn a_holder_shows_any_edition_in_the_columns_that_it_was_built_with() {
    let app = |select: &str| {
        let table = "CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT NOT NULL, b BIGINT);";
        Arc::new(App::from_sql(&format!("{table} CREATE VIEW v AS SELECT {select};")).unwrap())
    };
    let shown = |built: &str, source: &str| {
        let (mut replica, mut holder) = (Replica::new(app(source)), Holder::new(app(built)));
        let [table, view] = ["t", "v"].map(|name| holder.app().find(name).unwrap());
        let insert = Edit::Insert { table, row: Row::new([1, 2, 3].map(Value::Int)) };
        replica.merge(&replica.prepare(&mut Author::new(1), &[insert]).unwrap());
        holder.hold_as(view, replica.app());
        holder.merge(view, &replica.publish(view));
        holder.step();
        Vec::from_iter(holder.read(view).unwrap().iter().map(|row| row.to_vec()))
    };
    assert_eq!(shown("id, a FROM t", "id, b, a FROM t"), [[1.into(), 2.into()]]);
    assert_eq!(shown("id FROM t", "x.id, y.a FROM t x CROSS JOIN t y"), [[1.into()]]);
    assert_eq!(shown("id, b FROM t", "id FROM t"), [[1.into(), Value::Null]]);
    assert!(shown("id, a FROM t", "id FROM t").is_empty());
}
