//! Tables that devices write, with real edges: the example, the export, and what operators do to a cluster.

use std::fs;

use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_testkit::{Postgres, until};
use serde_json::{Value as Json, json};

use crate::{
    harness::{Desk, assert_says, eventually},
    recovery::Site,
};

const INSPECTIONS: &str = include_str!("../../../../examples/inspections/app.sql");
const README: &str = include_str!("../../../../examples/inspections/README.md");
const MANUAL: &str = include_str!("../../../../docs/building/rows.md");

const SHOP: &str = "
    CREATE TABLE orders (
        day DATE, shop TEXT, id UUID DEFAULT gen_random_uuid(), at TIMESTAMPTZ NOT NULL DEFAULT now(),
        total NUMERIC(12,2) NOT NULL, state TEXT NOT NULL DEFAULT 'open', PRIMARY KEY (day, shop, id)
    ) PARTITION BY (day) WITH (writers = 'devices', keep = 30, export = 'also');
    CREATE TABLE customers (shop TEXT, id BIGINT, name TEXT NOT NULL, phone TEXT, PRIMARY KEY (shop, id))
      WITH (writers = 'devices', export = 'also');
    CREATE LOCAL TABLE basket (sku TEXT PRIMARY KEY, quantity BIGINT NOT NULL, note TEXT);
    CREATE TABLE refunds (
        id UUID PRIMARY KEY DEFAULT gen_random_uuid(), at TIMESTAMPTZ DEFAULT now(), cashier TEXT DEFAULT auth.uid());
    GRANT ALL ON orders, customers, basket TO till;
    GRANT ALL ON orders, customers, refunds TO operator;";

impl Desk {
    fn till(&self, name: &str) {
        self.run(&format!("token {name} --role till --save {name}.toml"));
        self.run(&format!("device {name} init app.sql --profile {name}.toml"));
    }

    fn customers(&self) -> String {
        self.run("export customers --format csv").trim().replace('\n', "; ")
    }

    fn names_on(&self, till: &str) -> Vec<Json> {
        let rows = self.json(&format!("device {till} list customers"))["rows"].clone();
        rows.as_array().unwrap().iter().map(|row| row["name"].clone()).collect()
    }
}

#[test]
fn the_manuals_snippets_run() {
    let between = |start, end| MANUAL.split(start).nth(1).unwrap().split(end).next().unwrap();
    let sql = format!(
        "{} CREATE TABLE visits (day DATE PRIMARY KEY) PARTITION BY{}; CREATE LOCAL TABLE{};",
        between("```sql", "```"),
        between("`PARTITION BY", "`"),
        between("`CREATE LOCAL TABLE", "`")
    );
    let desk = Desk::new(&sql);
    let _cluster = desk.up(1);
    desk.run("token ada --role worker --claim team=red --save ada.toml");
    desk.run("device tablet init app.sql --profile ada.toml");
    let form = |done| json!([{"team": "red", "id": "f1", "note": "leak", "done": done}]);
    let lines = Vec::from_iter(between("```sh\n", "```").lines());
    let expected = [form(false), form(true), json!([])];
    assert_eq!(lines.len(), expected.len());
    for (line, rows) in lines.into_iter().zip(expected) {
        desk.shell(&format!("set -e\n{line}\ndriftwood device tablet sync"));
        assert_eq!(desk.json("read forms")["rows"], rows);
    }
}

#[test]
fn the_example_runs_as_its_readme_says() {
    let desk = Desk::new(INSPECTIONS);
    assert_eq!(desk.json("check app.sql")["warnings"], json!([]));
    let _cluster = desk.up(1);
    let script = README.split("```sh").nth(1).unwrap().split("```").next().unwrap();
    let said = desk.shell(&format!("set -e\n{script}"));
    assert_says(&said, "1 Mill Lane");
    let form = json!({"team": "red", "id": "f1", "site": "mill", "note": "leak in the roof", "done": true, "author": "ada"});
    assert_eq!(desk.json("device bo list forms")["rows"], json!([form]));
    assert_eq!(desk.json("read forms")["rows"], json!([form]));
    let summary = json!([{"team": "red", "forms": 1, "done": 1}]);
    assert_eq!(desk.json("device sue list summary")["rows"], summary);
    assert_eq!(desk.json("read summary")["rows"], summary);

    desk.fails("read forms --profile ada.toml", "may not read");
    desk.fails("device ada insert forms team=blue id=f2", "a policy on `forms`");
    desk.fails("device ada update forms red,f9 done=true", "has no row");
    desk.fails("device ada update forms red,f1 team=blue", "part of the key");
    desk.fails("device ada insert forms team=red", "a key of `forms`");
    desk.fails("device ada insert sites id=x address=y", "writers = 'devices'");

    desk.run("device bo insert forms team=red id=f1 note=again");
    desk.run("device ada insert forms team=red id=f1 note=later");
    desk.run("device ada sync");
    desk.run("device bo sync");
    assert_says(&desk.run("device bo status"), "Overruled: 1");
    assert_eq!(desk.json("device bo undelivered")["writes"][0]["columns"]["note"], "again");
    assert_says(&desk.run("device bo discard"), "1 write");
}

#[test]
fn check_says_how_a_role_of_devices_may_write_a_table() {
    let desk = Desk::new(
        &INSPECTIONS.replace("TO supervisor;", "TO supervisor; GRANT ALL ON sites TO worker;"),
    );
    assert_says(
        &desk.run("check app.sql"),
        "`sites` unless it is declared WITH (writers = 'devices')",
    );
}

#[test]
fn writers_fill_in_defaults_and_a_basket_stays_on_its_till() {
    let desk = Desk::new(SHOP);
    let _cluster = desk.up(1);
    desk.till("till");
    let insert = || {
        desk.json("device till insert orders day=2999-01-01 shop=a total=9.99")["rows"][0].clone()
    };
    let [first, second] = [insert(), insert()];
    assert!(first["id"] != second["id"] && first["at"].as_str() < second["at"].as_str());
    desk.run("device till insert basket sku=tea quantity=2");
    desk.run("device till sync");
    assert_eq!(desk.json("read orders")["rows"].as_array().unwrap().len(), 2);
    assert_eq!(
        desk.json("device till list basket")["rows"],
        json!([{"sku": "tea", "quantity": 2, "note": null}])
    );
    desk.run("write insert refunds");
    let refund = desk.json("read refunds")["rows"][0].clone();
    assert!(["id", "at", "cashier"].iter().all(|it| refund[it].is_string()), "{refund}");
}

#[test]
fn the_export_follows_edits_deletes_new_columns_and_refused_rows() {
    let postgres = Postgres::start();
    for to in [postgres.url(), "out".into()] {
        let desk = Desk::new(SHOP);
        let _cluster = desk.up(1);
        let exported = |columns: &str| {
            desk.feed(&format!("export --to {to} --once --patience 60"), "").ok();
            let query =
                format!("SELECT id || ' ' || name || ' ' || {columns} FROM customers ORDER BY id");
            if to != "out" {
                let rows = postgres.client().query(&query, &[]).unwrap();
                return Vec::<String>::from_iter(rows.iter().map(|row| row.get(0))).join("; ");
            }
            let sqlite = rusqlite::Connection::open(desk.path("out/export.sqlite")).unwrap();
            let mut select = sqlite.prepare(&query).unwrap();
            let rows = select.query_map([], |row| row.get::<_, String>(0)).unwrap();
            Vec::from_iter(rows.map(Result::unwrap)).join("; ")
        };
        let phone = "COALESCE(phone, 'none')";
        ["one", "two"].into_iter().for_each(|till| desk.till(till));
        desk.run("device one insert customers shop=a id=1 name=Ann");
        desk.run("device one insert customers shop=a id=2 name=Bob phone=22");
        desk.run("device one sync");
        desk.run("device two sync");
        desk.run("write insert customers shop=a id=3 name=Cy");
        assert_eq!(exported(phone), "1 Ann none; 2 Bob 22; 3 Cy none");

        desk.run("device two update customers a,1 phone=11");
        desk.run("device two update customers a,2 name=Late");
        desk.run("device one update customers a,1 name=Anne");
        desk.run("device one delete customers a,2");
        desk.run("device one sync");
        assert_eq!(exported(phone), "1 Anne none; 3 Cy none");
        desk.run("device two sync");
        assert_eq!(exported(phone), "1 Anne 11; 3 Cy none");

        let wider = SHOP.replace("phone TEXT,", "phone TEXT, tier BIGINT NOT NULL DEFAULT 4,");
        fs::write(desk.path("wider.sql"), wider).unwrap();
        desk.run("apply wider.sql");
        desk.run("write update customers a,3 tier=9");
        assert_eq!(exported("tier"), "1 Anne 4; 3 Cy 9");
        if to == "out" {
            continue;
        }

        postgres.run("ALTER TABLE customers ADD CHECK (tier < 10); CREATE TABLE debts (shop TEXT, id BIGINT, FOREIGN KEY (shop, id) REFERENCES customers); INSERT INTO debts VALUES ('a', 1)");
        desk.run("write update customers a,3 tier=11");
        desk.run("write delete customers a,1");
        desk.run("write insert customers shop=a id=4 name=Di");
        assert_eq!(exported("tier"), "1 Anne 4; 3 Cy 9; 4 Di 4");
        desk.run("write update customers a,3 tier=8");
        postgres
            .run("DROP TABLE debts; ALTER TABLE customers DROP CONSTRAINT customers_tier_check");
        until(|| exported("tier"), |rows| rows == "3 Cy 8; 4 Di 4");
    }
}

#[test]
fn rows_outlive_the_retirement_of_the_only_edge_that_took_them() {
    let desk = Desk::new(SHOP);
    let _cluster = desk.up(1);
    desk.till("till");
    desk.run("device till insert customers shop=a id=1 name=Ann");
    desk.run("device till sync");
    desk.run("cluster grow --to 4");
    desk.run("device till update customers a,1 phone=11");
    desk.run("device till sync --at 0");
    desk.run("device till update customers a,1 name=Anne");
    desk.run("cluster retire 0");
    desk.run("device till sync");
    eventually(|| desk.customers() == "shop,id,name,phone; a,1,Anne,11");
    assert_eq!(desk.names_on("till"), ["Anne"]);
}

#[test]
fn a_restore_takes_edges_and_a_till_back_to_the_backup_but_for_its_unsent_rows() {
    let desk = Desk::new(SHOP);
    ClusterFolder::create(&desk.path("driftwood-cluster"), Addresses::loopback(3).unwrap())
        .unwrap();
    let mut site = Site::stopped(desk, 3);
    site.start(0..3);
    site.desk.run("status --wait 60");
    site.desk.till("till");
    let deliver = |desk: &Desk, line: &str| {
        desk.run(&format!("device till {line}"));
        until(
            || (desk.run("device till sync"), desk.json("device till status")),
            |(_, status)| status["folded"] == status["saved"],
        );
    };
    deliver(&site.desk, "insert customers shop=a id=1 name=Overwritten");
    deliver(&site.desk, "insert customers shop=a id=2 name=Deleted");
    deliver(&site.desk, "update customers a,1 name=Backed-up");
    deliver(&site.desk, "delete customers a,2");
    site.desk.run("backup saved");
    deliver(&site.desk, "update customers a,1 name=Undone");
    site.desk.run("device till insert customers shop=a id=3 name=Unsent");

    site.destroy(0..3);
    site.desk.run("restore saved --all");
    site.start(0..3);
    site.desk.run("status --wait 60");
    let sync = || (site.desk.feed("device till sync", "").is_ok(), site.desk.names_on("till"));
    until(sync, |(_, names)| *names == ["Backed-up", "Unsent"]);
    eventually(|| site.desk.customers() == "shop,id,name,phone; a,1,Backed-up,; a,3,Unsent,");
}
