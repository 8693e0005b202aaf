//! Tallies with several values, decimals, a single assignment, or an estimate of distinct texts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::{
    App, Author, Calendar, Claims, Content, Date, Edit, EditError, Holder, Key, Limits, Numeric,
    Replica, Row, Value,
};
use driftwood_lattice::{Lattice, Level, laws};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::{compile, relation};

const SCHEMA: &str = "
    CREATE TABLE ads (id BIGINT PRIMARY KEY, budget NUMERIC);
    CREATE TABLE stats (
        ad BIGINT PRIMARY KEY, shown COUNTER, balance PN_COUNTER(9,2), low MINIMUM, seen FLAG);
    CREATE TABLE dollars (ad BIGINT PRIMARY KEY, spent COUNTER(18,2));
    CREATE TABLE winner (ad BIGINT PRIMARY KEY, person TEXT ONCE);
    CREATE TABLE reach (ad BIGINT PRIMARY KEY, people APPROX_DISTINCT);
    CREATE TABLE visits (shown COUNTER, clicks COUNTER);
    CREATE TABLE leader (name TEXT ONCE);";
const NULL: Value = Value::Null;

fn with(more: &str) -> Arc<App> {
    compile(&format!("{SCHEMA} {more}")).into()
}

fn number(text: &str) -> Value {
    text.parse::<Numeric>().unwrap().into()
}

fn insert(replica: &mut Replica, name: &str, row: &[Value]) {
    for (tally, key, op) in replica.app().compound(name).unwrap().writes(row).unwrap() {
        let (kind, level) =
            (replica.app()[tally].tally_kind().unwrap(), replica.level(tally, &key));
        let (lane, amount) = kind.amount(op, level).unwrap();
        let total = kind.combine().apply(level.lane(lane), amount);
        replica.raise(tally, &key, level.joined(&Level::in_lane(lane, total)));
    }
}

fn with_ads(app: &Arc<App>, budgets: &[Value]) -> Replica {
    let (mut replica, table) = (Replica::new(app.clone()), app.find("ads").unwrap());
    let row = |(id, it): (i64, &Value)| Row::new([id.into(), it.clone()]);
    let edits = Vec::from_iter((0..).zip(budgets).map(|it| Edit::Insert { table, row: row(it) }));
    replica.merge(&replica.prepare(&mut Author::new(1), &edits).unwrap());
    replica
}

fn rows(replica: &mut Replica, name: &str) -> Vec<Row> {
    replica.step();
    replica.read(replica.app().find(name).unwrap()).iter().collect()
}

/// What has been written to one key.
#[derive(Default)]
struct Model {
    shown: i64,
    cents: i64,
    low: Option<i64>,
    seen: bool,
    people: BTreeSet<String>,
}

#[test]
fn random_writes_read_as_a_model_says_after_repeated_and_reordered_deltas() {
    let app = with(
        "CREATE VIEW joined AS SELECT id, shown, balance, low, seen FROM ads LEFT JOIN stats ON ad = id;",
    );
    for seed in 0..40 {
        let (rng, mut replica) = (&mut StdRng::seed_from_u64(seed), with_ads(&app, &[NULL; 5]));
        let views = ["stats", "joined", "winner", "reach"].map(|name| app.find(name).unwrap());
        let mut deltas = BTreeMap::from(views.map(|view| (view, vec![replica.publish(view)])));
        let mut models = BTreeMap::<i64, Model>::new();
        for _ in 0..rng.random_range(1..25) {
            let (ad, n) = (rng.random_range(0..5), rng.random_range(1..4));
            let (model, mut row) =
                (models.entry(ad).or_default(), [ad.into(), NULL, NULL, NULL, NULL]);
            let (chosen, cents) = (rng.random_range(1..16), if rng.random() { n } else { -n });
            if chosen & 1 > 0 {
                (row[1], model.shown) = (n.into(), model.shown + n);
            }
            if chosen & 2 > 0 {
                (row[2], model.cents) = (number(&format!("{cents}e-2")), model.cents + cents);
            }
            if chosen & 4 > 0 {
                (row[3], model.low) = (n.into(), model.low.into_iter().chain([n]).min());
            }
            if chosen & 8 > 0 {
                (row[4], model.seen) = (true.into(), true);
            }
            insert(&mut replica, "stats", &row);
            let person = format!("person {n}");
            for name in ["winner", "reach"] {
                insert(&mut replica, name, &[ad.into(), person.as_str().into()]);
            }
            model.people.insert(person);
            for (view, delta) in replica.step().deltas {
                deltas.get_mut(&view).unwrap().push(delta);
            }
            assert_eq!(replica.read(views[0]).len(), models.len() as u64);
        }

        let stats = |(&ad, it): (&i64, &Model)| {
            let (balance, low) = (number(&format!("{}e-2", it.cents)), it.low.map(Value::Int));
            Row::new([ad.into(), it.shown.into(), balance, low.unwrap_or(NULL), it.seen.into()])
        };
        let (unwritten, count) =
            (Model::default(), |it: &Model| Value::Int(it.people.len() as i64));
        let least = |it: &Model| Value::from(it.people.first().unwrap().as_str());
        let expected: [Vec<Row>; 4] = [
            models.iter().map(stats).collect(),
            (0..5).map(|ad| stats((&ad, models.get(&ad).unwrap_or(&unwritten)))).collect(),
            models.iter().map(|(&ad, it)| Row::new([ad.into(), least(it), count(it)])).collect(),
            models.iter().map(|(&ad, it)| Row::new([ad.into(), count(it)])).collect(),
        ];
        for (view, expected) in views.into_iter().zip(expected) {
            assert_eq!(rows(&mut replica, &app[view].name), expected, "seed {seed}");
            let (mut deltas, mut holder) = (deltas[&view].clone(), Holder::new(app.clone()));
            let before = replica.read(view).digest();
            replica.watch(view);
            assert_eq!(replica.read(view).digest(), before, "maintained, for seed {seed}");
            laws::check(&deltas[..deltas.len().min(5)]).unwrap();
            laws::check_deltas(&deltas, &[replica.publish(view)], seed).unwrap();
            deltas.extend_from_within(..deltas.len() / 2);
            deltas.shuffle(rng);
            deltas.iter().for_each(|delta| _ = holder.merge(view, delta));
            holder.step();
            assert_eq!(Vec::from_iter(holder.read(view).unwrap().iter()), expected, "seed {seed}");
        }
    }
}

#[test]
fn until_it_is_watched_a_rise_costs_nothing_and_it_pages_and_counts_through_closed_days() {
    let app = with(
        "CREATE TABLE daily (day DATE, ad BIGINT, a COUNTER, b COUNTER(9,2), PRIMARY KEY (day, ad))
         PARTITION BY (day) WITH (keep = 1, export = 'never');",
    );
    let [daily, shown] = ["daily", "stats.shown"].map(|name| app.find(name).unwrap());
    let mut replica = Replica::new(app.clone());
    insert(&mut replica, "stats", &[1.into(), 1.into()]);
    replica.step();
    assert!(!replica.may_change(shown)(1, 1));

    let day = |number: i64| Date::try_from(number).unwrap();
    let write = |replica: &mut Replica, on, ads: [i64; 2]| {
        insert(replica, "daily", &[day(on).into(), ads[0].into(), 1.into(), NULL]);
        insert(replica, "daily", &[day(on).into(), ads[1].into(), NULL, 1.into()]);
        rows(replica, "daily")
    };
    let both = write(&mut replica, 10, [2, 1]);
    assert_eq!((both.len(), replica.read(daily).len()), (2, 2));
    assert_eq!(Vec::from_iter(replica.read(daily).after(&both[0])), both[1..]);
    assert_eq!(Vec::from_iter(replica.read(daily).with_prefix(&both[1][..2])), both[1..]);
    replica.set_calendar(Calendar { today: None, agreed: Some(day(11)) });
    assert_eq!((write(&mut replica, 11, [1, 1]).len(), replica.read(daily).len()), (1, 1));

    replica.watch(daily);
    insert(&mut replica, "daily", &[day(11).into(), 1.into(), 1.into(), NULL]);
    let added = Vec::from_iter(replica.step().changes[0].1.added());
    assert_eq!(added, [Row::new([day(11).into(), 1.into(), 2.into(), number("1")])]);
}

#[test]
fn without_a_key_counters_start_at_zero_and_a_variable_has_no_row_until_it_is_bound() {
    let mut replica = Replica::new(with(""));
    assert_eq!(rows(&mut replica, "visits"), [Row::new([0.into(), 0.into()])]);
    assert_eq!(rows(&mut replica, "leader"), []);
    insert(&mut replica, "visits", &[NULL, 2.into()]);
    insert(&mut replica, "leader", &["ada".into()]);
    assert_eq!(rows(&mut replica, "visits"), [Row::new([0.into(), 2.into()])]);
    assert_eq!(rows(&mut replica, "leader"), [Row::new(["ada".into(), 1.into()])]);
}

#[test]
fn a_decimal_limit_is_sent_coarsely_and_is_exact_between_and_beyond_the_counts() {
    let budgets =
        ["-1e40", "-0.001", "0", "0.005", "0.02", "0.029", "92233720368547758.07", "1e40"];
    let budgets = [&budgets.map(number)[..], &[NULL]].concat();
    for op in ["<", "<=", ">", ">="] {
        let query = "AS SELECT id FROM ads LEFT JOIN dollars ON ad = id WHERE";
        let app = with(&format!(
            "CREATE VIEW v {query} spent {op} budget; CREATE VIEW exact {query} spent + 0 {op} budget;"
        ));
        let [view, part] = ["v", "dollars.spent_e2"].map(|name| app.find(name).unwrap());
        assert_eq!(app.contents(view)[1..], [Content::CoarseLevels(part)]);
        let (mut replica, mut holder) = (with_ads(&app, &budgets), Holder::new(app.clone()));
        holder.merge(view, &replica.publish(view));
        for up in (0..5).chain([i64::MAX as u64 - 1, i64::MAX as u64]) {
            (0..9).for_each(|id: i64| replica.raise(part, &id.into(), Level { up, down: 0 }));
            replica.step().deltas.iter().for_each(|(_, delta)| _ = holder.merge(view, delta));
            holder.step();
            let expected = rows(&mut replica, "exact");
            assert_eq!(rows(&mut replica, "v"), expected, "{op} at {up}");
            assert_eq!(Vec::from_iter(holder.read(view).unwrap().iter()), expected, "{op} at {up}");
        }
    }
}

#[test]
fn a_view_sends_only_the_values_and_the_keys_that_it_needs() {
    let sent = |query: &str| {
        let app = with(&format!("CREATE VIEW v AS SELECT {query}; GRANT SELECT ON v TO phone;"));
        assert_eq!(app.check_as_new(None), Ok(()), "{query}");
        (app.contents(app.find("v").unwrap()), app)
    };
    let (contents, app) = sent("id FROM ads LEFT JOIN stats ON ad = id WHERE shown < 5");
    assert_eq!(contents[1..], [Content::CoarseLevels(app.find("stats.shown").unwrap())]);
    let (contents, _) = sent("* FROM stats WHERE ad = auth.jwt()->>'ad'");
    assert!(matches!(contents[..], [_, _, _, _]), "{contents:?}");
    assert!(contents.iter().all(|it| matches!(it, Content::FilteredTally(..))), "{contents:?}");
    for query in ["* FROM dollars ORDER BY spent DESC LIMIT 3", "MAX(spent) FROM dollars"] {
        assert!(matches!(sent(query).0[..], [Content::Leaders(..)]), "{query}");
    }
}

#[test]
fn estimates_have_no_bias_and_the_stated_error_and_never_fall() {
    let (mut replica, mut earlier) = (Replica::new(with("")), vec![0; 100]);
    for (from, to) in [(0, 10), (10, 11), (11, 300), (300, 2_500), (2_500, 2_501), (2_501, 10_000)]
    {
        for (ad, person) in (0..100).flat_map(|ad: i64| (from..to).map(move |it| (ad, it))) {
            insert(&mut replica, "reach", &[ad.into(), format!("{ad}-{person}").as_str().into()]);
        }
        let now =
            Vec::from_iter(rows(&mut replica, "reach").iter().map(|it| it[1].as_int().unwrap()));
        assert!(now.iter().zip(&earlier).all(|(now, earlier)| now >= earlier));
        let errors = now.iter().map(|&it| it as f64 / f64::from(to) - 1.0);
        let mean = errors.clone().sum::<f64>() / 100.0;
        let standard = (errors.map(|it| it * it).sum::<f64>() / 100.0).sqrt();
        assert!(mean.abs() < 0.01 && standard < 0.04, "{mean} and {standard} at {to}");
        earlier = now;
    }
}

#[test]
fn a_million_texts_take_1024_registers_and_a_hostile_writer_breaks_nothing() {
    let mut replica = Replica::new(with(""));
    let registers = replica.app().find("reach.people").unwrap();
    for person in 1..=1_000_000 {
        insert(&mut replica, "reach", &[1.into(), format!("player-{person}").as_str().into()]);
    }
    // Stored registers rest on the hash, and every platform must give this. So does a version in Python.
    assert_eq!(rows(&mut replica, "reach")[0][1], 1_088_646.into());
    assert_eq!(replica.read(registers).len(), 1024);

    for register in -5..1030 {
        replica.raise(registers, &Key::new([1.into(), register.into()]), Level { up: !0, down: 0 });
    }
    assert!(rows(&mut replica, "reach")[0][1].as_int().unwrap() > 1 << 59);
}

#[test]
fn threshold_reads_take_what_only_rises() {
    let app = with("");
    for (query, stays_true) in [
        ("* FROM winner WHERE ad = 1", true),
        ("* FROM leader", true),
        ("* FROM winner WHERE bindings > 1", true),
        ("* FROM winner WHERE bindings = 1", false),
        ("* FROM winner WHERE person = 'ada'", false),
        ("* FROM reach WHERE people >= 100", true),
        ("* FROM reach WHERE people < 100", false),
        ("* FROM stats WHERE shown >= 5 AND low <= 2 AND seen", true),
        ("* FROM (SELECT SUM(shown) AS n FROM stats) WHERE n > 5", true),
        ("* FROM stats WHERE balance >= 5", false),
        ("* FROM stats WHERE low >= 5", false),
        ("* FROM dollars WHERE spent >= 2.5", true),
        ("* FROM dollars WHERE spent < 2.5", false),
    ] {
        let checked = app.query(&format!("SELECT {query}"), &[], |_| true).unwrap();
        assert_eq!(checked.check_as_threshold().is_ok(), stays_true, "{query}");
    }
}

#[test]
fn a_row_that_does_not_suit_is_refused_whole() {
    let app = with("");
    for (name, row, problem) in [
        ("dollars", vec![1.into(), number("0.001")], "takes a NUMERIC(18,2), not NUMERIC '0.001'"),
        ("dollars", vec![1.into(), number("1e16")], "takes a NUMERIC(18,2)"),
        ("dollars", vec![1.into(), 2.5.into()], "not DOUBLE PRECISION"),
        ("dollars", vec![1.into(), number("-1")], "only grows"),
        ("dollars", vec![NULL, 1.into()], "`ad` cannot be NULL"),
        (
            "stats",
            vec![1.into(), NULL, NULL, NULL, false.into()],
            "shown or balance or low or seen",
        ),
        ("stats", vec![1.into(), 1.into(), NULL, i64::MAX.into(), NULL], "`low` cannot take"),
        ("winner", vec![1.into(), "x".repeat(513).as_str().into()], "512 bytes"),
        ("reach", vec![1.into(), 7.into()], "takes a TEXT, not BIGINT"),
    ] {
        let error: EditError = app.compound(name).unwrap().writes(&row).unwrap_err();
        assert!(error.to_string().contains(problem), "{error}");
    }
}

#[test]
fn grants_and_policies_bind_every_part_and_limits_are_in_whole_numbers() {
    let app = with(
        "GRANT INSERT ON dollars TO phone; GRANT ALL ON stats TO phone WITH (max_amount = 5);
         CREATE POLICY own ON stats FOR INSERT TO phone WITH CHECK (stats.ad = auth.jwt()->>'ad');",
    );
    let amount = |name| app.may_write("phone", app.find(name).unwrap()).unwrap().amount;
    assert_eq!(amount("dollars.spent_e2"), 100 * Limits::DEFAULT.amount);
    assert_eq!(["stats.shown", "stats.balance_e2", "stats.low"].map(amount), [5, 500, 5]);
    let may_read = |name| app.may_read("phone", app.find(name).unwrap());
    assert_eq!(["stats", "stats.seen", "dollars"].map(may_read), [true, true, false]);
    for part in &app.compound("stats").unwrap().parts {
        let check = app.write_check("phone", &Claims::new("a").with("ad", 1), part.tally).unwrap();
        assert!(check.allows(&[1.into()]) && !check.allows(&[2.into()]));
    }
}

#[test]
fn a_value_may_be_added_but_not_dropped_or_read_otherwise() {
    let file = |values: &str| {
        compile(&format!(
            "CREATE TABLE t (k BIGINT PRIMARY KEY, {values}); GRANT ALL ON t TO phone;"
        ))
    };
    let old = file("spent COUNTER(18,2)");
    let new = file("spent COUNTER(18,2), clicks COUNTER");
    assert_eq!(new.changes_from(&old).unwrap()[0].to_string(), "add the variable t.clicks");
    assert_eq!(relation(&new, "t").key_len, 1);
    assert!(old.changes_from(&new).is_err());
    for other in
        ["spent COUNTER(18,3)", "spent MAXIMUM(18,2)", "spent COUNTER", "spent NUMERIC ONCE"]
    {
        assert!(file(other).changes_from(&old).is_err(), "{other}");
        assert!(old.changes_from(&file(other)).is_err(), "{other}");
    }
}

#[test]
fn one_that_is_only_exported_has_no_view_and_keeps_its_name() {
    let bill = "CREATE TABLE bill (a COUNTER, b COUNTER) WITH (export = 'only');";
    assert_eq!(with(&format!("{bill} GRANT ALL ON bill TO phone;")).grants().len(), 2);
    for (more, problem) in [
        ("CREATE VIEW v AS SELECT a FROM bill", "export = 'only'"),
        ("GRANT SELECT ON bill TO phone", "export = 'only'"),
        ("CREATE SET bill (a BIGINT)", "declared twice"),
    ] {
        for file in [format!("{bill} {more};"), format!("{more}; {bill}")] {
            let error = App::from_sql(&file).unwrap_err();
            assert!(error.to_string().contains(problem), "{error}");
        }
    }
}
