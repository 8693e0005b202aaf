//! `CURRENT_DATE`, several caps on one view, local tallies and closed days.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use driftwood_flow::{
    App, Author, Calendar, Changes, Claims, Content, Date, Edit, Holder, Key, RelationId, Replica,
    Row, Value,
};
use driftwood_lattice::Level;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    against_sqlite::{SCHEMA, ask_sqlite, load_replica, load_sqlite, random_rows},
    compile,
    queries::{DAY_NUMBER, Queries, Source},
};

const ADS: &str = "
    CREATE TABLE campaigns (id BIGINT PRIMARY KEY, cap BIGINT NOT NULL, daily BIGINT NOT NULL,
                            starts DATE NOT NULL, ends DATE NOT NULL, owner TEXT);
    CREATE TABLE total (campaign BIGINT PRIMARY KEY, count COUNTER);
    CREATE TABLE spend (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign))
      PARTITION BY (day) WITH (export = 'never');
    CREATE LOCAL TABLE seen (day DATE, campaign BIGINT, count COUNTER, PRIMARY KEY (day, campaign))
      PARTITION BY (day);
    CREATE VIEW ads AS SELECT c.id FROM campaigns c
      LEFT JOIN total t ON t.campaign = c.id
      LEFT JOIN spend s ON s.campaign = c.id AND s.day = CURRENT_DATE
      LEFT JOIN seen f ON f.campaign = c.id AND f.day = CURRENT_DATE
    WHERE t.count < c.cap AND s.count < c.daily AND f.count < 3
      AND CURRENT_DATE BETWEEN c.starts AND c.ends";

fn day(number: i64) -> Value {
    Date::from_days(number).unwrap().into()
}

fn on(number: i64) -> Calendar {
    Calendar { today: Date::from_days(number), agreed: None }
}

fn apply(rows: &mut BTreeSet<Row>, changes: &Changes) {
    assert!(changes.removed().all(|row| rows.remove(&row)));
    assert!(changes.added().all(|row| rows.insert(row)));
}

fn changes_of(all: &[(RelationId, Changes)], view: RelationId) -> impl Iterator<Item = &Changes> {
    all.iter().filter(move |it| it.0 == view).map(|it| &it.1)
}

#[test]
fn random_views_agree_with_sqlite_on_each_day_and_their_watchers_follow() {
    let (variables, claims, mut dated) = (compile(SCHEMA), Claims::new("a").with("n", 1), [0, 0]);
    for seed in 0..1500 {
        let mut queries = Queries::new(StdRng::seed_from_u64(seed), &variables);
        (queries.has_date, queries.has_claims, queries.budget) = (true, seed % 3 > 0, 3);
        let query = queries.query();
        let file = format!("{SCHEMA} CREATE VIEW v AS {}", query.sql);
        let written = query.sql.replace("auth.uid()", "'a'").replace("auth.jwt()->>'n'", "1");
        if !file.contains(DAY_NUMBER) || written.contains("jwt") || file.contains("ANY") {
            continue;
        }
        let app = match App::from_sql(&file) {
            Ok(app) => Arc::new(app),
            Err(error) => {
                let causes = ["CURRENT_DATE", "claim", "subquery", "IN (SELECT"];
                assert!(causes.iter().any(|it| error.message.contains(it)), "{error}\n{file}");
                continue;
            }
        };
        let data =
            Vec::from_iter(variables.relations().map(|it| random_rows(it.1, &mut queries.rng)));
        let (view, mut replica) = (app.find("v").unwrap(), load_replica(&app, &data));
        let (mut held, mut computed) = (Holder::new(app.clone()), Holder::new(app.clone()));
        held.merge(view, &replica.publish(view));
        variables.relations().for_each(|(id, _)| _ = computed.merge(id, &replica.publish(id)));
        let mut holders = if app.is_sliced(view) { vec![] } else { vec![held, computed] };
        holders.iter_mut().for_each(|holder| holder.watch(view));
        replica.watch(view);
        replica.step();
        replica.open_for(&claims, view).unwrap();
        let _watch = replica.watch_slice(&claims, view);
        let mut heard = vec![BTreeSet::from_iter(replica.read_for(&claims, view).iter()); 3];
        dated[usize::from(app.is_sliced(view))] += 1;

        for today in [1, 2, 0] {
            let sql = written.replace(DAY_NUMBER, &format!("({today} + 0)"));
            let expected =
                ask_sqlite(&load_sqlite(&variables, &data), "v", &Source { sql, ..query.clone() });
            replica.set_calendar(on(today));
            changes_of(&replica.step().changes, view).for_each(|it| apply(&mut heard[0], it));
            replica.open_for(&claims, view).unwrap();
            replica.take_slice_changes(&claims, view).inspect(|it| apply(&mut heard[0], it));
            let read = BTreeSet::from_iter(replica.read_for(&claims, view).iter());
            assert_eq!([&read, &heard[0]], [&expected; 2], "day {today}\n{file}");
            for (holder, heard) in holders.iter_mut().zip(&mut heard[1..]) {
                holder.set_calendar(on(today));
                changes_of(&holder.step().changes, view).for_each(|it| apply(heard, it));
                let read = BTreeSet::from_iter(holder.read(view).unwrap().iter());
                assert_eq!([&read, &*heard], [&expected; 2], "held, day {today}\n{file}");
            }
        }
    }
    assert!(dated[0] > 200 && dated[1] > 10, "{dated:?}");
}

#[test]
fn a_holder_lists_what_a_model_does_whatever_the_date_of_its_publisher() {
    let mine = &ADS[ADS.find("CREATE VIEW").unwrap()..].replace("VIEW ads", "VIEW mine");
    let app = Arc::new(compile(&format!("{ADS}; {mine} AND c.owner = auth.uid()")));
    let [campaigns, total, spend, seen, ads, mine] =
        ["campaigns", "total", "spend", "seen", "ads", "mine"].map(|it| app.find(it).unwrap());
    for seed in 0..40 {
        let (rng, author, claims) =
            (&mut StdRng::seed_from_u64(seed), &mut Author::new(1), Claims::new("a"));
        let (mut edge, mut phone) = (Replica::new(app.clone()), Holder::new(app.clone()));
        let (mut rows, mut counts) = (BTreeMap::new(), BTreeMap::<_, i64>::new());
        phone.merge(ads, &edge.publish(ads));
        for step in 0..400 {
            let (today, id) = (10 + step / 80, rng.random_range(0..5_i64));
            let key = Key::new([day(today + rng.random_range(-2..=1)), id.into()]);
            let mut add = |tally, key: &Key, amount| {
                let count = counts.entry((tally, key.clone())).or_default();
                *count += amount;
                Level { up: *count as u64, down: 0 }
            };
            match rng.random_range(0..10) {
                0 => {
                    let [cap, daily, starts, days] =
                        [60, 30, 13, 15].map(|it| rng.random_range(0..it));
                    let row = [
                        id.into(),
                        cap.into(),
                        daily.into(),
                        day(starts),
                        day(starts + days),
                        "a".into(),
                    ];
                    let insert = Edit::Insert { table: campaigns, row: Row::new(row) };
                    edge.merge(&edge.prepare(author, &[insert]).unwrap());
                    rows.insert(id, (cap, daily, starts..=starts + days));
                }
                1 => phone.raise(seen, &key, add(seen, &key, 2)),
                2..4 => edge.raise(total, &id.into(), add(total, &id.into(), 2)),
                _ => edge.raise(spend, &key, add(spend, &key, rng.random_range(1..5))),
            }
            let agreed = Date::from_days(today).filter(|_| seed % 2 == 0);
            edge.set_calendar(Calendar { agreed, ..on(if step % 7 == 0 { 400 } else { today }) });
            phone.set_calendar(Calendar { agreed, ..on(today) });
            let outcome = edge.step();
            outcome.deltas.iter().for_each(|(id, delta)| _ = phone.merge(*id, delta));
            outcome.interrupted.iter().for_each(|&id| _ = phone.merge(id, &edge.publish(id)));
            phone.step();

            let count =
                |tally, key: &[Value]| *counts.get(&(tally, Key::new(key.to_vec()))).unwrap_or(&0);
            let listed = |most_seen| {
                let open = rows.iter().filter(|&(&id, (cap, daily, days))| {
                    let key = [day(today), id.into()];
                    count(total, &key[1..]) < *cap
                        && count(spend, &key) < *daily
                        && count(seen, &key) < most_seen
                        && days.contains(&today)
                });
                Vec::from_iter(open.map(|(&id, _)| Row::new([id.into()])))
            };
            assert_eq!(
                Vec::from_iter(phone.read(ads).unwrap().iter()),
                listed(3),
                "{seed}, {step}"
            );
            for view in [ads, mine].into_iter().filter(|_| step % 7 > 0) {
                edge.open_for(&claims, view).unwrap();
                assert_eq!(Vec::from_iter(edge.read_for(&claims, view).iter()), listed(i64::MAX));
            }
            assert!(phone.read(seen).unwrap().iter().all(|row| row[0] >= day(today - 1)));
        }
    }
}

#[test]
fn each_cap_is_sent_four_times_and_nothing_of_a_local_tally_or_an_unread_column() {
    let app = Arc::new(compile(ADS));
    let [campaigns, total, spend, ads] =
        ["campaigns", "total", "spend", "ads"].map(|it| app.find(it).unwrap());
    let [Content::Rows(columns), levels @ ..] = &app.contents(ads)[..] else { panic!() };
    assert_eq!((columns.len(), levels), (5, &[total, spend].map(Content::CoarseLevels)[..]));

    let mut edge = Replica::inputs_only(app.clone());
    let row = Row::new([7.into(), 1000.into(), 1000.into(), day(0), day(9), Value::Null]);
    edge.merge(
        &edge.prepare(&mut Author::new(1), &[Edit::Insert { table: campaigns, row }]).unwrap(),
    );
    edge.publish(ads);
    for (tally, key) in [(total, 7.into()), (spend, Key::new([day(3), 7.into()]))] {
        let is_sent = |&up: &u64| {
            edge.raise(tally, &key, Level { up, down: 0 });
            !edge.step().deltas.is_empty()
        };
        assert_eq!(Vec::from_iter((1..2000).filter(is_sent)), [250, 500, 750, 1000]);
    }
}

#[test]
fn another_limit_on_a_second_cap_keeps_the_edition_and_is_published_afresh() {
    let [old, new] = [ADS, &ADS.replace("< c.daily", "<= c.daily")].map(|it| Arc::new(compile(it)));
    let ads = old.find("ads").unwrap();
    assert_eq!(old.edition(ads), new.edition(ads));
    assert!(!new.publishes_alike(&old, ads) && old.publishes_alike(&old, ads));
}

#[test]
fn what_no_replica_could_work_out_is_refused() {
    let counter = "(day DATE, id BIGINT, n COUNTER, PRIMARY KEY (day, id))";
    let view = "CREATE VIEW v AS SELECT c.id FROM campaigns c";
    for (sql, message) in [
        (format!("{view} WHERE c.owner = auth.uid() OR c.ends > CURRENT_DATE"), "together with a claim"),
        (format!("{view} WHERE c.id IN (SELECT cap FROM campaigns WHERE owner = auth.uid() AND ends > CURRENT_DATE)"), "together with a claim"),
        (format!("{view} LEFT JOIN total t ON t.campaign = CURRENT_DATE - c.starts WHERE t.count < 1"), "the key starts with"),
        (format!("{view} WHERE c.ends > CURRENT_DATE()"), "no parentheses"),
        ("CREATE TABLE t (id BIGINT PRIMARY KEY, d DATE DEFAULT CURRENT_DATE)".into(), "its own answer"),
        ("GRANT INSERT ON spend TO phone; CREATE POLICY p ON spend FOR INSERT WITH CHECK (day = CURRENT_DATE)".into(), "days later"),
        ("CREATE TABLE t (day DATE PRIMARY KEY) PARTITION BY (day)".into(), "no tally"),
        (format!("CREATE LOCAL TABLE t {counter} WITH (export = 'also')"), "never leaves"),
        (format!("CREATE LOCAL TABLE t {counter} PARTITION BY (id)"), "first column"),
        (format!("CREATE LOCAL TABLE t {counter} PARTITION BY (day) WITH (keep = 0)"), "number of days"),
        (format!("CREATE LOCAL TABLE t {counter} WITH (keep = 2)"), "counts days"),
        ("CREATE LOCAL SET t (id BIGINT) PARTITION BY (id)".into(), "other than a day"),
        (format!("CREATE TABLE t {counter} PARTITION BY (day)"), "what becomes of"),
    ] {
        let error = App::from_sql(&format!("{ADS}; {sql}")).unwrap_err();
        assert!(error.message.contains(message), "{sql}: {error}");
    }
}
