//! Compound tallies, from SQL through edges, devices and the export.

use driftwood_testkit::Postgres;
use serde_json::json;

use crate::harness::{Desk, assert_says};

const SQL: &str = "
    CREATE TABLE ads (id BIGINT PRIMARY KEY);
    CREATE TABLE stats (ad BIGINT PRIMARY KEY, shown COUNTER, spent COUNTER(18,6)) WITH (export = 'also');
    CREATE TABLE bill (ad BIGINT PRIMARY KEY, due COUNTER(9,2)) WITH (export = 'only');
    CREATE TABLE winner (ad BIGINT PRIMARY KEY, person TEXT ONCE);
    CREATE TABLE reach (ad BIGINT PRIMARY KEY, people APPROX_DISTINCT);
    CREATE LOCAL TABLE mine (ad BIGINT PRIMARY KEY, shown COUNTER, clicks COUNTER);
    GRANT ALL ON ads, stats, bill, winner, reach TO operator;
    GRANT SELECT ON ads TO phone;
    GRANT SELECT, INSERT ON stats, winner, reach, mine TO phone;
    GRANT INSERT ON bill TO phone;
    GRANT INSERT ON winner TO voter;
    CREATE POLICY own ON stats FOR INSERT TO phone WITH CHECK (ad < 5);";

fn start_phone(desk: &Desk, name: &str) {
    desk.run(&format!("token {name} --role phone --save {name}.toml"));
    desk.run(&format!("device {name} init app.sql --profile {name}.toml"));
}

#[test]
fn rows_from_servers_and_devices_add_up_at_edges_on_devices_and_in_the_export() {
    let (desk, postgres) = (Desk::new(SQL), Postgres::start());
    let _cluster = desk.up(1);
    start_phone(&desk, "a");
    desk.run("write insert ads id=2");
    desk.run("write insert stats ad=1 shown=2 spent=2.50");
    desk.feed("import stats --format csv", "ad,shown,spent\n1,,0.000001\n3,7,").unwrap();
    desk.run("write insert bill ad=1 due=0.25");
    for row in ["stats ad=1 shown=1 spent=2.5", "bill ad=1 due=3", "mine ad=1 clicks=2"] {
        desk.run(&format!("device a insert {row}"));
    }
    for (line, advice) in [
        ("write add stats 1", "insert a row"),
        ("write insert stats ad=1 shown=1 spent=0.0000001", "NUMERIC(18,6)"),
        ("read bill", "export = 'only'"),
        ("device a add stats 1", "insert a row"),
        ("device a delete stats 1", "insert a row"),
        ("device a insert stats ad=5 shown=1", "policy"),
        ("device a insert stats ad=1 shown=1 spent=1000001", "more than one write may add"),
    ] {
        desk.fails(line, advice);
    }
    desk.run("device a sync");

    let rows =
        json!([{"ad": 1, "shown": 3, "spent": "5.000001"}, {"ad": 3, "shown": 7, "spent": "0"}]);
    desk.run("wait stats 1 --column shown --at-least 3 --timeout 60");
    assert_eq!(desk.json("read stats")["rows"], rows);
    assert_eq!(desk.json("device a list stats")["rows"], rows);
    assert_eq!(
        desk.json("device a list mine")["rows"],
        json!([{"ad": 1, "shown": 0, "clicks": 2}])
    );
    for program in ["driftwood", "driftwood device a"] {
        let query = "query --json 'SELECT spent FROM ads LEFT JOIN stats ON ad = id - 1'";
        assert_says(&desk.shell(&format!("{program} {query}")), "5.000001");
    }

    desk.run(&format!("export --to {} --once --patience 60", postgres.url()));
    let query = "SELECT shown, spent_e6, due_e2
        FROM stats_shown JOIN stats_spent_e6 USING (ad) JOIN bill_due_e2 USING (ad)";
    let row = postgres.client().query_one(query, &[]).unwrap();
    assert_eq!([0, 1, 2].map(|at| row.get::<_, i64>(at)), [3, 5_000_001, 325]);

    let more = SQL.replace("(18,6))", "(18,6), clicks COUNTER)");
    std::fs::write(desk.path("next.sql"), more).unwrap();
    desk.run("apply next.sql");
    desk.run("write insert stats ad=3 shown=1 clicks=4");
    desk.run("device a insert stats ad=3 shown=1");
    desk.run("device a sync");
    assert_eq!(
        desk.json("device a get stats 3")["rows"],
        json!([{"ad": 3, "shown": 9, "spent": "0"}])
    );
}

#[test]
fn a_variable_is_bound_once_and_shows_when_it_was_bound_apart() {
    let desk = Desk::new(SQL);
    let _cluster = desk.up(1);
    ["a", "b"].into_iter().for_each(|name| start_phone(&desk, name));
    desk.fails("wait winner 1 --present --timeout 1", "not");
    desk.run("device b insert winner ad=1 person=ben");
    desk.fails("device b insert winner ad=1 person=bob", "already bound");
    desk.run("device b sync");
    assert_says(&desk.run("wait winner 1 --present --timeout 60"), "ben");
    desk.run("write insert winner ad=1 person=ben");
    desk.fails("write insert winner ad=1 person=al", "already bound");
    desk.run("write insert winner ad=2 person=al");
    desk.fails("write insert winner ad=2 person=cy", "already bound");
    let twice = desk.feed("import winner --format csv", "ad,person\n3,x\n3,y").unwrap_err();
    assert_says(&twice, "already bound");

    // Neither a device that has not heard, nor a role that may not read, is refused.
    desk.run("device a insert winner ad=1 person=ada");
    desk.run("token v --role voter --save voter.toml");
    desk.run("write insert winner ad=1 person=val --profile voter.toml");
    for (name, people) in [("a", ["x", "y"]), ("b", ["y", "z"])] {
        people
            .iter()
            .for_each(|it| _ = desk.run(&format!("device {name} insert reach ad=1 people={it}")));
        desk.run(&format!("device {name} sync"));
    }
    desk.run("write insert reach ad=1 people=7");
    desk.run("wait winner 1 --at-least 3 --timeout 60");
    desk.run("wait reach 1 --at-least 4 --timeout 60");
    desk.run("device a sync");
    for read in ["read", "device a get"] {
        let rows = |name| desk.json(&format!("{read} {name} 1"))["rows"].clone();
        assert_eq!(rows("winner"), json!([{"ad": 1, "person": "ada", "bindings": 3}]));
        assert_eq!(rows("reach"), json!([{"ad": 1, "people": 4}]));
    }
}

#[test]
fn only_the_registers_of_an_estimate_can_be_written_and_they_copy_it() {
    let desk = Desk::new(SQL);
    let _cluster = desk.up(1);
    start_phone(&desk, "a");
    for register in [0, 1023] {
        desk.run(&format!("device a offer reach.people 1,{register} --value 1"));
    }
    desk.fails("device a offer reach.people 1,1024 --value 1", "0 to 1023");
    for register in [-1, 1024] {
        let rows = format!("ad,register,people\n1,{register},1");
        assert_says(
            &desk.feed("import reach.people --format csv", &rows).unwrap_err(),
            "0 to 1023",
        );
    }

    desk.feed("import reach --format csv", "ad,people\n1,x\n1,y\n1,z").unwrap();
    let registers = desk.run("export reach.people --format csv").replace("\n1,", "\n2,");
    desk.feed("import reach.people --format csv", &registers).unwrap();
    assert_eq!(desk.json("read reach 2")["rows"], json!([{"ad": 2, "people": 3}]));
}

#[test]
fn a_decimal_counter_at_its_limit_stops_or_refuses_as_a_whole_one_does() {
    let desk = Desk::new(
        "CREATE TABLE whole (k BIGINT PRIMARY KEY, n COUNTER);
         CREATE TABLE paid (k BIGINT PRIMARY KEY, n COUNTER(18,6));
         CREATE TABLE owed (k BIGINT PRIMARY KEY, n PN_COUNTER(18,6));
         GRANT ALL ON whole, paid, owed TO operator;",
    );
    let _cluster = desk.up(1);
    let ten_times = |name: &str, amount: &str| {
        let rows = format!("k,n\n{}", format!("1,{amount}\n").repeat(10));
        desk.feed(&format!("import {name} --format csv"), &rows)
    };
    ten_times("whole", "999999999999999999").unwrap();
    ten_times("paid", "999999999999.999999").unwrap();
    assert_says(&ten_times("owed", "999999999999.999999").unwrap_err(), "cannot count that far");
    assert_eq!(desk.json("read whole")["rows"][0]["n"], i64::MAX);
    assert_eq!(desk.json("read paid")["rows"][0]["n"], "9223372036854.775807");
}

#[test]
#[should_panic(expected = "the copy has another estimate")]
fn known_issue_an_imported_estimate_counts_as_one_text() {
    let desk = Desk::new(SQL);
    let _cluster = desk.up(1);
    desk.feed("import reach --format csv", "ad,people\n1,x\n1,y\n1,z").unwrap();
    let estimates = desk.run("export reach --format csv").replace("\n1,", "\n2,");
    if desk.feed("import reach --format csv", &estimates).is_ok() {
        let copy = &desk.json("read reach 2")["rows"][0];
        assert_eq!(copy["people"], 3, "the copy has another estimate");
    }
}
