//! A device shows what a view's SQL gives, whether it derives the view or is sent it.

use std::sync::Arc;

use driftwood_flow::{App, Claims, Edit, Key, Row, Value};
use driftwood_protocol::{Caller, Durability, Request, Tuning, Write};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{cluster::Cluster, phone::Phone};

const TEAMS: [&str; 2] = ["red", "blue"];
const MINE: &str = "auth.jwt()->>'team'";

/// A worker is sent all that these read. `$` stands for its team, and `?` for a condition that files differ in.
const OWN_VIEWS: [(&str, &str); 8] = [
    ("todo", "SELECT id, site FROM forms WHERE team = $ AND ?"),
    (
        "named",
        "SELECT f.id, s.name FROM forms f LEFT JOIN sites s ON s.id = f.site WHERE team = $ AND ?",
    ),
    (
        "receipts",
        "SELECT f.id, l.n FROM forms f JOIN lines l ON l.team = f.team AND l.id = f.id WHERE f.team = $ AND ?",
    ),
    (
        "bare",
        "SELECT id FROM forms f WHERE team = $ AND ? AND NOT EXISTS (SELECT 1 FROM lines l WHERE l.team = f.team AND l.id = f.id)",
    ),
    ("totals", "SELECT site, COUNT(*) AS n FROM forms WHERE team = $ AND ? GROUP BY site"),
    ("first_two", "SELECT id FROM forms WHERE team = $ AND ? ORDER BY site, id LIMIT 2"),
    (
        "assigned",
        "SELECT id FROM forms WHERE team = $ AND ? AND site IN (SELECT site FROM crews WHERE team = $)",
    ),
    (
        "idle",
        "SELECT id FROM sites s WHERE NOT EXISTS (SELECT 1 FROM forms f WHERE f.site = s.id AND team = $ AND ?)",
    ),
];
/// These read other teams' rows too.
const SHARED_VIEWS: [(&str, &str); 3] = [
    (
        "unvisited",
        "SELECT id FROM sites s WHERE NOT EXISTS (SELECT 1 FROM forms f WHERE f.site = s.id AND ?)",
    ),
    ("per_team", "SELECT team, COUNT(*) AS n FROM forms WHERE ? GROUP BY team"),
    (
        "unmatched",
        "SELECT id FROM forms f WHERE team = $ AND ? AND NOT EXISTS (SELECT 1 FROM lines l WHERE l.id = f.id)",
    ),
];

/// One of the files that the cluster, or a game, may have.
#[derive(Clone, Copy, Default)]
struct File {
    condition: usize,
    has_new_column: bool,
    has_auditor: bool,
}

impl File {
    fn app(self) -> Arc<App> {
        let condition = ["site >= 0", "site > 0", "site <> 1"][self.condition];
        let column = if self.has_new_column { "area TEXT," } else { "" };
        let mut sql = format!(
            "CREATE TABLE sites (id BIGINT PRIMARY KEY, {column} name TEXT);
             CREATE TABLE crews (team TEXT, site BIGINT, PRIMARY KEY (team, site));
             CREATE TABLE forms (team TEXT, id BIGINT, site BIGINT NOT NULL, PRIMARY KEY (team, id)) WITH (writers = 'devices');
             CREATE TABLE lines (team TEXT, id BIGINT, n BIGINT NOT NULL, PRIMARY KEY (team, id)) WITH (writers = 'devices');
             GRANT ALL ON sites, crews, forms, lines TO operator;
             GRANT ALL ON forms, lines TO worker, foreman;
             GRANT SELECT ON sites, crews TO worker, foreman;
             CREATE POLICY mine ON forms TO worker USING (team = {MINE});
             CREATE POLICY mine ON lines TO worker USING (team = {MINE});"
        );
        for (name, query) in OWN_VIEWS.iter().chain(&SHARED_VIEWS) {
            let query = query.replace('$', MINE).replace('?', condition);
            sql += &format!("CREATE VIEW {name} AS {query};");
            sql +=
                &format!("GRANT SELECT ON {name} TO worker, foreman, viewer WITH UNMATCHED ROWS;");
        }
        if self.has_auditor {
            sql += "GRANT SELECT ON forms TO auditor;";
        }
        Arc::new(App::from_sql(&sql).unwrap())
    }
}

fn all_views() -> impl Iterator<Item = &'static str> {
    OWN_VIEWS.into_iter().chain(SHARED_VIEWS).map(|it| it.0)
}

fn phone_of(app: Arc<App>, role: &str, team: &str, names: &[&str]) -> Phone {
    let mut phone = Phone::built_with(app.clone(), role, role);
    phone.take_token(role, Claims::new(role).with("team", team));
    for name in names {
        phone.device.subscribe(&mut phone.disk, app.find(name).unwrap()).unwrap();
    }
    phone
}

fn read(phone: &Phone, name: &str) -> Option<Vec<Row>> {
    let holder = phone.device.holder();
    Some(holder.read(holder.app().find(name)?)?.iter().collect())
}

fn read_all(phone: &Phone) -> Vec<(&'static str, Option<Vec<Row>>)> {
    all_views().map(|name| (name, read(phone, name))).collect()
}

fn serve(cluster: &mut Cluster, edit: Edit) {
    let (caller, writes) = (Caller::new("ops", "operator"), vec![Write::Table(edit)]);
    cluster.try_ask(0, Request::Write(caller, writes, Durability::Safe)).unwrap();
}

/// An insert or a delete in `table`, which starts with a team unless it is `sites`.
fn random_edit(app: &App, table: &str, team: &str, rng: &mut StdRng) -> Edit {
    let (id, mut number) = (app.find(table).unwrap(), || Value::Int(rng.random_range(0..4)));
    let row = match table {
        "sites" => {
            [number()].into_iter().chain(app[id].columns[1..].iter().map(|_| "a".into())).collect()
        }
        "crews" => vec![team.into(), number()],
        _ => vec![team.into(), number(), number()],
    };
    match rng.random_bool(0.7) {
        true => Edit::Insert { table: id, row: Row::new(row) },
        false => Edit::Delete { table: id, key: Key::new(row[..app[id].key_len].to_vec()) },
    }
}

/// A tablet is held against a new phone that may read no table, and so is sent each view as the edges derive it.
fn play(seed: u64) {
    let (rng, mut file) = (&mut StdRng::seed_from_u64(seed), File::default());
    let mut cluster = Cluster::running(file.app(), 1, Tuning::default());
    let (mut role, mut team) = ("worker", TEAMS[0]);
    let names = Vec::from_iter(all_views().chain(["sites", "crews"]));
    let mut tablet = phone_of(file.app(), role, team, &names);
    for step in 0..8 {
        let app = cluster.edge(0).replica().app().clone();
        for table in ["sites", "crews", "forms", "lines"] {
            serve(&mut cluster, random_edit(&app, table, TEAMS[rng.random_range(0..2)], rng));
        }
        let before = read_all(&tablet);
        let draw = rng.random_range(0..6);
        match draw {
            0 => file.condition = rng.random_range(0..3),
            1 => file.has_new_column = true,
            2 => file.has_auditor ^= true,
            3 => tablet.update(file.app()),
            _ => {
                (role, team) = (["worker", "foreman"][draw - 4], TEAMS[rng.random_range(0..2)]);
                tablet.take_token(role, Claims::new("worker").with("team", team));
                if rng.random_bool(0.3) {
                    tablet.update(tablet.device.holder().app().clone());
                }
            }
        }
        if file.app().digest() != app.digest() {
            cluster.apply(0, file.app());
        }
        if draw < 4 {
            assert_eq!(read_all(&tablet), before, "seed {seed}, step {step}");
        }
        cluster.run(1000);
        assert!(tablet.sync(&mut cluster, 0).current, "seed {seed}, step {step}");

        let own = tablet.device.holder().app().clone();
        for table in ["forms", "lines", "forms"] {
            let edit = random_edit(&own, table, team, rng);
            tablet.device.write_with_rows(&mut tablet.disk, [], &[edit], 0).unwrap();
        }
        let offline = read_all(&tablet);
        assert!(tablet.sync(&mut cluster, 0).current, "seed {seed}, step {step}");
        let mut viewer = phone_of(file.app(), "viewer", team, &names[..names.len() - 2]);
        assert!(viewer.sync(&mut cluster, 0).current);
        let sent = read_all(&viewer);
        let derived = if role == "worker" { OWN_VIEWS.len() } else { sent.len() };
        assert_eq!(offline[..derived], sent[..derived], "seed {seed}, step {step}");
        assert_eq!(read_all(&tablet), sent, "seed {seed}, step {step}");
    }
}

#[test]
fn own_writes_show_as_edges_will_derive_them_under_any_token_and_file() {
    (0..std::env::var("VIEW_SEEDS").map_or(12, |it| it.parse().unwrap())).for_each(play);
}

/// One edge, at which each team has a form on a site of its own.
fn with_two_forms() -> Cluster {
    let app = File::default().app();
    let mut cluster = Cluster::running(app.clone(), 1, Tuning::default());
    let insert = |table, row: Vec<Value>| Edit::Insert {
        table: app.find(table).unwrap(),
        row: Row::new(row),
    };
    for (site, team) in (0..).zip(TEAMS) {
        serve(&mut cluster, insert("sites", vec![site.into(), "a".into()]));
        serve(&mut cluster, insert("forms", vec![team.into(), site.into(), site.into()]));
    }
    cluster
}

#[test]
fn no_view_is_derived_from_less_than_it_reads() {
    let (mut cluster, app) = (with_two_forms(), File::default().app());
    let mut tablet = phone_of(app.clone(), "worker", "red", &["sites", "crews", "forms", "lines"]);
    assert!(tablet.sync(&mut cluster, 0).current);
    for (name, rows) in read_all(&tablet) {
        let is_own = OWN_VIEWS.iter().any(|it| it.0 == name);
        assert_eq!(rows.is_some(), is_own, "{name}");
        assert_eq!(app.inputs_for_own_rows("worker", app.find(name).unwrap()).is_some(), is_own);
    }
}

#[test]
fn a_new_token_changes_no_view_until_its_slices_have_come() {
    for (role, team) in [("worker", "blue"), ("foreman", "red")] {
        let (mut cluster, app) = (with_two_forms(), File::default().app());
        let names = Vec::from_iter(all_views().chain(["sites", "crews"]));
        let mut tablet = phone_of(app.clone(), "worker", "red", &names);
        assert!(tablet.sync(&mut cluster, 0).current);
        let sent = read_all(&tablet);
        let row = Row::new(["red".into(), 7.into(), 0.into()]);
        let insert = Edit::Insert { table: app.find("forms").unwrap(), row };
        tablet.device.write_with_rows(&mut tablet.disk, [], &[insert], 0).unwrap();
        let written = read_all(&tablet);
        assert_ne!(written, sent);
        tablet.take_token(role, Claims::new("worker").with("team", team));
        assert_eq!(read_all(&tablet), written);
        tablet.update(app);
        assert_eq!(read_all(&tablet), written);
    }
}

#[test]
fn the_inputs_that_a_view_has_fetched_deny_no_sync_and_go_with_it() {
    let (mut cluster, app) = (with_two_forms(), File::default().app());
    let todo = app.find("todo").unwrap();
    let mut tablet = phone_of(app.clone(), "worker", "red", &["todo"]);
    assert!(tablet.sync(&mut cluster, 0).current);
    assert_eq!(read(&tablet, "forms").map(|it| it.len()), Some(1));
    assert!(tablet.device.subscribed().eq([todo]));

    tablet.take_token("viewer", Claims::new("worker").with("team", "blue"));
    assert!(tablet.sync(&mut cluster, 0).current);
    assert_eq!(read(&tablet, "todo"), Some(vec![Row::new([1.into(), 1.into()])]));
    tablet.update(app);
    assert_eq!(read(&tablet, "forms"), None);
}

#[test]
fn a_game_of_the_first_release_is_not_served_a_view_that_it_cannot_compile() {
    let views = [
        ("SELECT SUM(n) AS n FROM t", true),
        ("SELECT id AS avg, n AS filter FROM t WHERE n NOT IN (1, 2)", true),
        ("SELECT SUM(n) FILTER (WHERE n > 1) AS n FROM t", false),
        ("SELECT AVG(n) AS n FROM t", false),
        ("SELECT id FROM t WHERE name NOT ILIKE 'a%'", false),
        ("SELECT id FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.id = t.n)", false),
        ("SELECT t.id FROM t LEFT JOIN t u ON u.id = t.n", false),
        ("SELECT n FROM mean", false),
    ];
    for (query, is_served) in views {
        let sql = format!(
            "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, name TEXT);
             CREATE VIEW mean AS SELECT AVG(n) AS n FROM t;
             CREATE VIEW v AS {query}; GRANT SELECT ON v TO phone;"
        );
        let app = Arc::new(App::from_sql(&sql).unwrap());
        let mut cluster = Cluster::running(app.clone(), 1, Tuning::default());
        let mut phone = phone_of(app, "phone", "red", &["v"]);
        assert_eq!(phone.sync_as_earlier_release(&mut cluster, true).current, is_served, "{query}");
        assert!(phone.sync_as_earlier_release(&mut cluster, false).current, "{query}");
        assert!(phone.sync(&mut cluster, 0).current, "{query}");
    }
}

/// A phone that cannot carry the edits of the side that it has left.
mod crossing {
    use super::*;

    fn app() -> Arc<App> {
        let sql = "
            CREATE TABLE ads (id BIGINT PRIMARY KEY, price BIGINT NOT NULL, site BIGINT);
            CREATE TABLE blocks (id BIGINT PRIMARY KEY, ad BIGINT NOT NULL);
            CREATE TABLE sites (id BIGINT PRIMARY KEY, name TEXT);
            CREATE TABLE shown (id BIGINT PRIMARY KEY, count COUNTER);
            CREATE TABLE forms (id BIGINT PRIMARY KEY, note TEXT) WITH (writers = 'devices');
            CREATE VIEW allowed AS SELECT id FROM ads a WHERE NOT EXISTS (SELECT 1 FROM blocks b WHERE b.ad = a.id);
            CREATE VIEW cheapest AS SELECT id FROM ads ORDER BY price LIMIT 1;
            CREATE VIEW placed AS SELECT a.id, s.name FROM ads a LEFT JOIN sites s ON s.id = a.site;
            CREATE VIEW affordable AS SELECT a.id FROM ads a LEFT JOIN shown s ON s.id = a.id WHERE s.count + a.price < 25;
            CREATE VIEW sold_once AS SELECT ad FROM blocks GROUP BY ad HAVING COUNT(*) < 2;
            CREATE VIEW listed AS SELECT f.id FROM forms f JOIN sites s ON s.id = 1;
            GRANT ALL ON ads, blocks, sites, forms TO operator;
            GRANT SELECT ON ads, blocks, sites, forms TO phone;
            GRANT SELECT ON allowed, cheapest, placed, affordable, sold_once, listed TO phone WITH UNMATCHED ROWS;";
        Arc::new(App::from_sql(sql).unwrap())
    }

    fn insert(table: &str, numbers: &[i64]) -> Edit {
        let (app, numbers) = (app(), numbers.iter().map(|&it| Value::Int(it)));
        let table = app.find(table).unwrap();
        let row = numbers.chain(std::iter::repeat(Value::Null)).take(app[table].columns.len());
        Edit::Insert { table, row: Row::new(Vec::from_iter(row)) }
    }

    fn delete(table: &str, id: i64) -> Edit {
        Edit::Delete { table: app().find(table).unwrap(), key: id.into() }
    }

    fn write(cluster: &mut Cluster, seat: u16, edits: impl IntoIterator<Item = Edit>) {
        let writes = edits.into_iter().map(Write::Table).collect();
        let request = Request::Write(Caller::new("ops", "operator"), writes, Durability::Safe);
        cluster.try_ask(seat, request).unwrap();
        cluster.run(2000);
    }

    fn ids(phone: &Phone, name: &str) -> Vec<i64> {
        read(phone, name).unwrap().iter().map(|row| row[0].as_int().unwrap()).collect()
    }

    /// Edges 0 and 1 have made the `first` edits, and edges 2 and 3 the `second`. The phone has been on both sides.
    fn cross(names: &[&str], first: Vec<Edit>, second: Vec<Edit>) -> (Cluster, Phone) {
        let mut cluster = Cluster::running(app(), 4, Tuning::default());
        cluster.stop_relaying();
        let ads = [[1, 10, 1], [2, 20, 1], [3, 30, 1]].map(|it| insert("ads", &it));
        let others = [
            ("blocks", &[1, 2][..]),
            ("blocks", &[2, 2]),
            ("blocks", &[3, 3]),
            ("sites", &[1]),
            ("forms", &[1]),
            ("forms", &[2]),
        ];
        write(&mut cluster, 0, ads.into_iter().chain(others.map(|it| insert(it.0, it.1))));
        cluster.apart.extend([2, 3]);
        cluster.run(15_000);
        write(&mut cluster, 0, first.into_iter().chain([insert("sites", &[9])]));
        write(&mut cluster, 2, second);
        let mut phone = phone_of(app(), "phone", "red", names);
        assert!(phone.sync(&mut cluster, 0).current && !phone.sync(&mut cluster, 2).current);
        (cluster, phone)
    }

    #[test]
    fn no_row_appears_that_no_edge_has_shown() {
        let second = || {
            let blocks = [
                delete("blocks", 3),
                insert("blocks", &[4, 3]),
                delete("blocks", 1),
                insert("blocks", &[5, 2]),
            ];
            blocks.into_iter().chain([delete("ads", 1), insert("ads", &[4, 5, 1])]).collect()
        };
        for names in [&["allowed", "cheapest", "sold_once"][..], &["ads", "blocks"]] {
            let (_, phone) = cross(names, vec![], second());
            assert!(ids(&phone, "allowed").iter().all(|&id| id == 1), "{names:?}");
            assert_eq!((ids(&phone, "cheapest"), ids(&phone, "sold_once")), (vec![1], vec![3]));
        }
    }

    #[test]
    fn a_row_leaves_only_if_the_merge_leaves_it_out() {
        let second = vec![insert("ads", &[1, 11, 7]), insert("ads", &[2, 40, 1]), delete("ads", 3)];
        let (_, phone) = cross(&["placed", "affordable"], vec![], second);
        assert_eq!((ids(&phone, "placed"), ids(&phone, "affordable")), (vec![1, 2], vec![1]));
    }

    #[test]
    fn a_deleted_row_of_a_device_table_leaves_and_stays_away() {
        let (mut cluster, mut phone) = cross(
            &["forms"],
            vec![],
            vec![delete("forms", 2), insert("forms", &[1]), insert("forms", &[3])],
        );
        assert_eq!(ids(&phone, "forms"), [1]);
        phone.update(app());
        assert!(!phone.sync(&mut cluster, 0).current);
        assert_eq!(ids(&phone, "forms"), [1]);
        write(&mut cluster, 2, [insert("forms", &[2])]);
        cluster.apart.clear();
        cluster.run(20_000);
        assert!(phone.sync(&mut cluster, 0).current);
        assert_eq!(ids(&phone, "forms"), [1, 2, 3]);
    }

    #[test]
    fn the_first_download_of_its_tables_takes_no_view_back() {
        let (mut cluster, mut phone) =
            cross(&["listed"], vec![delete("forms", 1)], vec![insert("sites", &[8])]);
        for name in ["forms", "sites"] {
            phone.device.subscribe(&mut phone.disk, app().find(name).unwrap()).unwrap();
        }
        assert!(!phone.sync(&mut cluster, 2).current);
        assert_eq!(ids(&phone, "listed"), [2]);
    }
}
