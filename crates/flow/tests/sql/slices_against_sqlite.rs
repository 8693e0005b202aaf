//! A slice of a random view has the rows that SQLite gives with the claims written into the query.
//! That holds after edits too, concurrent ones among them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::{
    App, Author, Born, Claims, Derivation, Edit, Holder, Judge, Key, Previewed, RelationId,
    Replica, Row, SliceDelta, SliceWatch, Value, ViewState,
};
use driftwood_lattice::{DotSet, Lattice, Level};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    against_sqlite::{SCHEMA, ask_sqlite, is_as_declared, load_replica, load_sqlite, random_rows},
    compile, explain,
    queries::{Queries, Source},
};

const APPLICATIONS: u64 = 300;
const ROUNDS: usize = 4;

#[test]
fn random_slices_agree_with_sqlite() {
    check_applications(false);
}

#[test]
fn so_do_those_with_limits_and_absence() {
    check_applications(true);
}

fn check_applications(has_absence: bool) {
    let count = std::env::var("SLICE_SEEDS").map_or(APPLICATIONS, |it| it.parse().unwrap());
    let sizes: Vec<_> = (0..count).flat_map(|seed| check_application(seed, has_absence)).collect();
    let with_rows = sizes.iter().filter(|rows| **rows > 0).count();
    println!("{} slices, {with_rows} with rows", sizes.len());
    assert!(sizes.len() as u64 > 20 * count, "too few of the views can be sliced");
    assert!(with_rows > sizes.len() / 4, "too few of the slices test anything");
}

/// Returns how many rows each slice had.
fn check_application(seed: u64, has_absence: bool) -> Vec<usize> {
    let variables = compile(SCHEMA);
    let mut queries = Queries::new(StdRng::seed_from_u64(seed), &variables);
    queries.has_absence = has_absence;
    let (file, views) = random_views(&mut queries);
    let (app, rng) = (Arc::new(compile(&file)), &mut queries.rng);
    let data: Vec<_> = variables.relations().map(|(_, each)| random_rows(each, rng)).collect();
    let mut replica = load_replica(&app, &data);
    let mut authors = [Author::new(2), Author::new(3)];
    // The views are indexed for reading while their inputs change.
    app.relations().for_each(|(id, _)| _ = replica.want_index(id));
    while seed.is_multiple_of(2) && replica.index_more(rng.random_range(1..5)) {
        edit(&mut replica, &variables, &mut authors, rng);
    }
    replica.step();
    let mut feeds = BTreeMap::<_, Feed>::new();
    for (view, _) in app.relations().filter(|(id, _)| app.is_sliced(*id)) {
        feeds.entry(view).or_default().apply(replica.publish_slices(view));
    }
    let mut readers = [(); 3].map(|()| Reader::random(rng));
    readers[0].streamed = Some(BTreeMap::new());
    let mut sizes = Vec::new();
    for round in 0..ROUNDS {
        let data =
            Vec::from_iter(variables.relations().map(|(id, _)| replica.read(id).iter().collect()));
        for reader in &mut readers {
            let sqlite = load_sqlite(&variables, &data);
            for (name, query) in &views {
                let query = Source { sql: reader.write_into(&query.sql), ..query.clone() };
                let (view, expected) = (app.find(name).unwrap(), ask_sqlite(&sqlite, name, &query));
                let claims = reader.claims.clone();
                let context = || {
                    format!(
                        "seed {seed}, round {round}, {name}, {claims:?}\n{file}\n{}",
                        explain(&app, name)
                    )
                };
                assert!(is_as_declared(&app[view], &expected), "{}", context());
                let Some(feed) = feeds.get(&view) else {
                    assert_eq!(
                        BTreeSet::from_iter(replica.read(view).iter()),
                        expected,
                        "{}",
                        context()
                    );
                    continue;
                };
                assert_eq!(reader.download(&replica, view, feed), expected, "{}", context());
                assert_eq!(reader.read(&mut replica, view), expected, "read: {}", context());
                assert!(reader.is_previewed_as_held(&replica, view), "preview: {}", context());
                sizes.push(expected.len());
            }
            reader.frontier = replica.catalog().seen().clone();
        }
        let has_rivals = edit(&mut replica, &variables, &mut authors, rng);
        readers.iter_mut().for_each(|reader| reader.has_met_rivals |= has_rivals);
        for (view, delta) in replica.step().slice_deltas {
            feeds.get_mut(&view).unwrap().apply(delta);
        }
    }
    sizes
}

/// A file, and its views. One that cannot be sliced must be refused as that, and is left out.
fn random_views(queries: &mut Queries) -> (String, Vec<(String, Source)>) {
    let (mut file, mut views) = (SCHEMA.to_string(), Vec::new());
    queries.has_claims = true;
    while views.len() < 4 {
        queries.budget = 3;
        let (name, query) = (format!("v{}", views.len()), queries.query());
        if !query.sql.contains("auth.") && queries.rng.random_bool(0.6) {
            continue;
        }
        let longer = format!("{file}CREATE VIEW {name} AS {};\n", query.sql);
        if let Err(error) = App::from_sql(&longer) {
            let causes = ["claim", "subquery", "IN (SELECT", "too large"];
            assert!(causes.iter().any(|it| error.message.contains(it)), "{error}\n{longer}");
            continue;
        }
        if query.sql.len() < 400 {
            queries.relations.push(Source { sql: name.clone(), ..query.clone() });
        }
        file = longer;
        views.push((name, query));
    }
    (file, views)
}

/// Edits each variable a little. Says whether two authors did so concurrently.
fn edit(replica: &mut Replica, variables: &App, authors: &mut [Author], rng: &mut StdRng) -> bool {
    let (is_concurrent, mut deltas) = (rng.random_bool(0.4), Vec::new());
    for author in &mut authors[..1 + usize::from(is_concurrent)] {
        let mut edits = Vec::new();
        for (table, variable) in variables.relations() {
            for row in random_rows(variable, rng).into_iter().take(3) {
                let key = Key::new(row[..variable.key_len].iter().cloned());
                let column = rng.random_range(0..row.len());
                if variable.tally_kind().is_some() {
                    let up = replica.level(table, &key).up;
                    // The least level of a maximum is the least integer, with which SQLite overflows.
                    if up > 0 || variable.name != "best" {
                        replica.raise(table, &key, Level { up: up + 1, down: 0 });
                    }
                } else if replica.read(table).with_prefix(&key).next().is_none() {
                    edits.push(Edit::Insert { table, row });
                } else if column < variable.key_len {
                    edits.push(Edit::Delete { table, key });
                } else {
                    edits.push(Edit::Update {
                        table,
                        key,
                        columns: vec![(column, row[column].clone())],
                    });
                }
            }
        }
        deltas.push(replica.prepare(author, &edits).unwrap());
    }
    if rng.random_bool(0.5) {
        deltas.reverse();
    }
    deltas.iter().for_each(|delta| _ = replica.merge(delta));
    is_concurrent
}

/// What a publisher keeps of one sliced view.
#[derive(Default)]
struct Feed {
    live: BTreeMap<u32, Born>,
    bounds: BTreeMap<(RelationId, Key), Level>,
}

impl Feed {
    fn apply(&mut self, SliceDelta { born, died, bounds }: SliceDelta) {
        born.into_iter().for_each(|born| assert!(self.live.insert(born.id, born).is_none()));
        died.iter().for_each(|id| assert!(self.live.remove(id).is_some()));
        bounds
            .into_iter()
            .for_each(|(key, level)| _ = self.bounds.entry(key).or_default().merge(&level));
    }
}

struct Reader {
    claims: Claims,
    /// What stands in a query, and what SQLite is given in its place.
    values: Vec<(&'static str, String)>,
    frontier: DotSet,
    held: BTreeMap<RelationId, ViewState>,
    /// The rows that the changes of each watched slice add up to. Only one reader watches.
    streamed: Option<BTreeMap<RelationId, (SliceWatch, BTreeSet<Row>)>>,
    /// A row that was shadowed may come into a slice without any new dot.
    has_met_rivals: bool,
}

impl Reader {
    fn random(rng: &mut StdRng) -> Self {
        let subject = *["a", "ab", "Ab", "é"].choose(rng).unwrap();
        let (n, on) = (rng.random_range(0..4), rng.random_bool(0.7));
        let ns = Vec::from_iter((0..5).filter(|_| rng.random_bool(0.6)).chain([9]));
        let mut claims = Claims::new(subject);
        let mut values = vec![
            ("auth.uid() = ANY(string_to_array(", "INSTR(',' || ".to_string()),
            (", ','))", " || ',', ',' || auth.uid() || ',') > 0".into()),
            ("auth.uid()", Value::from(subject).to_string()),
            ("= ANY(", "IN (".into()),
        ];
        let mut give = |name, sql, json: serde_json::Value, value: String| {
            let is_given = rng.random_bool(0.9);
            if is_given {
                claims = claims.clone().with(name, json);
            }
            values.push((sql, if is_given { value } else { "NULL".into() }));
        };
        match n {
            0 if on => give("n", "auth.jwt()->>'n'", "none".into(), "NULL".into()),
            1 => give("n", "auth.jwt()->>'n'", "1".into(), "1".into()),
            _ => give("n", "auth.jwt()->>'n'", n.into(), n.to_string()),
        }
        give("app", "auth.jwt()->'app'->>'on'", serde_json::json!({ "on": on }), on.to_string());
        give(
            "ns",
            "auth.jwt()->'ns'",
            ns.clone().into(),
            format!("{ns:?}").replace(['[', ']'], ""),
        );
        Self {
            claims,
            values,
            frontier: DotSet::new(),
            held: BTreeMap::new(),
            streamed: None,
            has_met_rivals: false,
        }
    }

    fn write_into(&self, sql: &str) -> String {
        self.values.iter().fold(sql.into(), |sql, (name, value)| sql.replace(name, value))
    }

    /// What the replica itself reads.
    fn read(&mut self, replica: &mut Replica, view: RelationId) -> BTreeSet<Row> {
        replica.open_for(&self.claims, view).unwrap();
        let rows = BTreeSet::from_iter(replica.read_for(&self.claims, view).iter());
        if let Some(streamed) = &mut self.streamed {
            let watch = || (replica.watch_slice(&self.claims, view).unwrap(), rows.clone());
            let (_, sum) = streamed.entry(view).or_insert_with(watch);
            if let Some(changes) = replica.take_slice_changes(&self.claims, view) {
                assert!(changes.removed().all(|row| sum.remove(&row)));
                assert!(changes.added().all(|row| sum.insert(row)));
            }
            assert_eq!(*sum, rows, "the changes do not add up");
        }
        rows
    }

    /// Whether a preview of the keys of all slices has exactly the derivations of its own.
    fn is_previewed_as_held(&self, replica: &Replica, view: RelationId) -> bool {
        let mut everyone = Replica::inputs_only(replica.app().clone());
        everyone.merge(replica.catalog());
        let born = everyone.publish_slices(view).born;
        let (app, claims, frontier) = (replica.app(), &self.claims, &self.frontier);
        let (holder, memberships) = (&Holder::new(app.clone()), BTreeMap::new());
        let judge =
            Judge { holder, relation: view, held: app, previewed: app, frontier, memberships };
        let wanted =
            Vec::from_iter(born.iter().flat_map(|it| judge.wanted(it.carrier, &[&it.derivation])));
        let previewed = Previewed { app, relation: view, claims };
        let preview = replica.preview(previewed, &[], &wanted, true, &mut (1 << 40)).unwrap().state;
        let supports = |state: &ViewState| {
            let of_carrier =
                |all: &BTreeSet<Derivation>| all.iter().map(|it| it.support.clone()).collect();
            Vec::<BTreeSet<_>>::from_iter(state.carriers().map(of_carrier))
        };
        let held = &self.held[&view];
        supports(&preview) == supports(held)
            && preview.bounds().keys().all(|it| held.bounds().contains_key(it))
    }

    /// What a holder reads that is given the slice.
    fn download(&mut self, replica: &Replica, view: RelationId, feed: &Feed) -> BTreeSet<Row> {
        let slices = replica.slices(view).unwrap();
        let (mut carriers, mut keys) =
            (vec![BTreeSet::new(); 100], slices.scanned_keys(&self.claims));
        let had = self.held.entry(view).or_default();
        for members in slices.members(&self.claims).chunk_by(|a, b| a.id == b.id) {
            let Born { carrier, derivation, .. } = &feed.live[&members[0].id];
            let is_old = derivation.support.iter().all(|dot| self.frontier.contains(dot));
            let mut memberships = members.iter().map(|member| member.membership());
            let was_admitted =
                memberships.any(|it| it.iter().all(|&dot| self.frontier.contains(dot)));
            if is_old && was_admitted && !self.has_met_rivals {
                let was_sent =
                    had.carriers().nth(*carrier).is_some_and(|it| it.contains(derivation));
                assert!(was_sent, "a row that has just entered the slice passes for an old one");
            }
            keys.extend(slices.looked_up(*carrier, &derivation.row));
            assert!(carriers[*carrier].insert(derivation.clone()), "two ids have one derivation");
        }
        let bounds = keys.into_iter().filter_map(|key| feed.bounds.get(&key).map(|it| (key, *it)));
        *had = ViewState::from_parts(carriers, DotSet::new(), BTreeSet::new(), bounds.collect());
        had.check(replica.app(), view).unwrap();
        let mut holder = Holder::new(replica.app().clone());
        holder.merge(view, had);
        holder.set_claims(&self.claims);
        holder.step();
        holder.read(view).unwrap().iter().collect()
    }
}
