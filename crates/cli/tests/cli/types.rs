//! Dates, times, exact numbers and UUIDs, from files through an edge to files and devices.

use serde_json::json;

use crate::harness::{Desk, assert_says};

const SQL: &str = "
    CREATE TABLE sales (id UUID PRIMARY KEY, day DATE, at TIMESTAMPTZ, price NUMERIC(30,3));
    CREATE TABLE days (day DATE PRIMARY KEY, at TIMESTAMPTZ);
    CREATE TABLE large (id BIGINT PRIMARY KEY, n NUMERIC);
    CREATE TABLE spend (day DATE, sale UUID, count COUNTER, PRIMARY KEY (day, sale));
    CREATE VIEW total AS SELECT SUM(n) AS n FROM large;
    CREATE VIEW owed AS SELECT s.day, SUM(s.price * n.count * 1.1) AS owed
        FROM sales s LEFT JOIN spend n ON n.day = s.at::DATE AND n.sale = s.id GROUP BY s.day;
    GRANT ALL ON sales, days, large, spend, total, owed TO operator;
    GRANT SELECT ON sales, days, owed TO phone;
    GRANT SELECT, INSERT ON spend TO phone;";

const ID: &str = "3f2b8c1e-7a54-4d09-b6e3-91c0d5a7f248";

#[test]
fn each_program_s_spelling_gives_the_same_row_and_an_export_reads_back() {
    let desk = Desk::new(SQL);
    let _cluster = desk.up(1);
    let exported = format!("id,day,at,price\n{ID},2027-02-01,2027-01-31T21:30:00Z,1.234\n");
    desk.feed("import sales --format csv", &exported).unwrap();
    for (options, file) in [
        ("csv", format!("id,day,at,price\n{ID},2027-02-01,2027-01-31 22:30:00+01,1.2340")),
        ("csv --date-order mdy", format!("id,day,at,price\n{{{ID}}},2/1/2027,1/31/2027 9:30 PM,1.234")),
        ("csv --date-order dmy --decimal ,", format!("id;day;at;price\n{ID};01.02.2027;31.01.2027 21:30;1,234")),
        ("jsonl", json!({"id": ID.to_uppercase(), "day": "2027-02-01T00:00:00.000", "at": "2027-01-31T21:30:00+00:00", "price": 1.234}).to_string()),
        ("tsv", desk.run("export sales --format tsv")),
        ("jsonl", desk.run("export sales")),
    ] {
        let import = |more| desk.feed(&format!("import sales --format {options}{more}"), &file).unwrap();
        assert_says(&import(" --changed-only"), "Left 1 row unchanged");
        import("");
        assert_eq!(desk.run("export sales --format csv"), exported, "{file}");
    }

    desk.feed("import sales", &format!(r#"{{"id": "{ID}", "price": 12345678901234567890.125}}"#))
        .unwrap();
    assert_eq!(
        desk.json(&format!("read sales {ID}"))["rows"][0]["price"],
        "12345678901234567890.125"
    );
    for (column, text, cause) in [
        ("day", "01/02/2027", "--date-order dmy"),
        ("day", "1/31/27", "no century"),
        ("day", "2027-02-29", "a day that exists"),
        ("at", "infinity", "column at is TIMESTAMPTZ"),
        ("price", "1.2345", "27 digits before the point, and 3 after"),
        ("price", "1.23457E+15", "may have lost digits"),
    ] {
        let complaint = desk
            .feed("import sales --format csv", &format!("id,{column}\n{ID},{text}"))
            .unwrap_err();
        assert_says(&complaint, "line 2");
        assert_says(&complaint, cause);
    }
}

#[test]
fn a_sum_that_is_too_long_is_null_until_it_fits_again() {
    let desk = Desk::new(SQL);
    let _cluster = desk.up(1);
    for (rows, total) in [("1,1\n2,1e-100", json!(null)), ("2,0.25", json!("1.25"))] {
        desk.feed("import large --format csv", &format!("id,n\n{rows}")).unwrap();
        assert_eq!(desk.json("read total")["rows"][0]["n"], total);
    }
}

#[test]
fn a_device_counts_by_day_and_holds_the_same_rows_as_its_edge() {
    let desk = Desk::new(SQL);
    let _cluster = desk.up(1);
    desk.feed(
        "import sales --format csv",
        &format!("id,day,at,price\n{ID},1969-12-31,2027-01-31 23:59,0.1"),
    )
    .unwrap();
    // Enough rows of integers alone to be packed in a block, on both sides of 1970.
    let days = (1..=9999)
        .step_by(99)
        .map(|year| format!("{year:04}-01-01,{year:04}-12-31 01:02:03.000004\n"));
    desk.feed("import days --format csv", &format!("day,at\n{}", String::from_iter(days))).unwrap();
    desk.run("token a --role phone --save phone.toml");
    desk.run("device a init app.sql --profile phone.toml");
    desk.run(&format!("device a add spend 2027-01-31,{ID} --amount 3"));
    desk.run("device a sync");
    assert_eq!(desk.json("read owed")["rows"], json!([{"day": "1969-12-31", "owed": "0.33"}]));
    for name in ["sales", "days", "spend", "owed"] {
        let held = desk.json(&format!("device a list {name} --limit 1000"));
        assert_eq!(held["rows"], desk.json(&format!("read {name} --limit 1000"))["rows"], "{name}");
    }
}
