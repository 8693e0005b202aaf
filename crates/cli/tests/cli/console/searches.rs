//! "No rows" is said only when there are none.

use driftwood_testkit::until;

use super::signed_in;
use crate::harness::Desk;

const STOCK: &str = "CREATE TABLE stock (id BIGINT PRIMARY KEY, name TEXT, cap BIGINT);
                     GRANT ALL ON stock TO operator;";

#[test]
fn a_search_goes_on_to_the_last_of_a_quarter_of_a_million_rows() {
    let desk = Desk::new("CREATE TABLE ids (id BIGINT PRIMARY KEY); GRANT ALL ON ids TO operator;");
    let _cluster = desk.up(1);
    let rows = String::from_iter((0..250_000).map(|id| format!("{{\"id\":{id}}}\n")));
    desk.feed("import ids", &rows).unwrap();
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/ids\"]");
    browser.sees("#summary", "250,000 rows");
    browser.types("#search", "id=249999");
    let is_over = |text: &String| text.contains("249999") || text.contains("No rows");
    assert!(until(|| browser.text("#rows"), is_over).contains("249999"));
    browser.types("#search", "id=250000");
    browser.sees("#rows", "No rows match");
    assert_eq!(browser.count("#next:enabled"), 0);
}

#[test]
fn a_search_takes_quotes_and_spaces_and_a_mistake_is_not_called_no_rows() {
    let desk = Desk::new(STOCK);
    let _cluster = desk.up(1);
    desk.feed("import stock --format csv", "id,name,cap\n1,Oat milk,99\n2,Rye bread,100\n")
        .unwrap();
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/stock\"]");
    for (search, name) in
        [("cap >= 100", "Rye bread"), ("name = 'Oat milk'", "Oat milk"), ("\"rye b\"", "Rye bread")]
    {
        browser.types("#search", search);
        browser.sees("#rows tbody tr:only-child", name);
    }
    browser.types("#search", "id in (1,2)");
    browser.sees("#rows", "has no IN");
    browser.types("#search", "price > 1");
    browser.sees("#rows", "no column \"price\"");
    assert!(!browser.text("#rows").contains("No rows"));
}

#[test]
fn a_new_sql_file_leaves_no_search_above_rows_that_it_does_not_filter() {
    let desk = Desk::new(STOCK);
    let _cluster = desk.up(1);
    desk.feed("import stock --format csv", "id,name,cap\n1,Oats,99\n2,Rye,100\n").unwrap();
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/stock\"]");
    browser.types("#search", "rye");
    browser.sees("#rows tbody tr:only-child", "Rye");
    let longer = format!("{STOCK} CREATE TABLE more (id BIGINT PRIMARY KEY);");
    std::fs::write(desk.path("longer.sql"), longer).unwrap();
    desk.run("apply longer.sql");
    browser.sees("#rows", "Oats");
    assert_eq!(browser.evaluate("document.getElementById('search').value"), "");
}

#[test]
fn why_is_asked_again_of_a_null_in_a_key() {
    let desk = Desk::new(&format!(
        "{STOCK} CREATE VIEW names AS SELECT name, count(*) AS n FROM stock GROUP BY name;
         GRANT SELECT ON names TO operator;"
    ));
    let _cluster = desk.up(1);
    desk.run("write insert stock id=1 cap=1");
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/names\"]");
    for button in ["#rows button", "#ask button"] {
        browser.click(button);
        browser.sees("#why", "In names");
        assert_eq!(browser.count("#why .against"), 0);
        browser.click("#close");
    }
}

#[test]
fn a_search_is_counted_and_outlasts_a_reload_and_next_does_not_scroll() {
    let desk = Desk::new(STOCK);
    let _cluster = desk.up(1);
    let rows = String::from_iter((0..100).map(|id| format!("{{\"id\":{id}}}\n")));
    desk.feed("import stock", &rows).unwrap();
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/stock\"]");
    browser.types("#search", "id < 45");
    browser.sees("#summary", "At least 20 found, of 100 rows");
    browser.reload();
    browser.sees("#summary", "At least 20 found");

    let top = browser.evaluate("(scrollTo(0, 9999), scrollY)");
    assert_ne!(top, 0);
    // The page is drawn while its rows are still being read.
    assert_eq!(browser.evaluate("(document.getElementById('next').click(), scrollY)"), top);
    browser.sees("#summary", "At least 40 found");
    browser.click("#next:enabled");
    browser.sees("#summary", "45 found, of 100 rows");
}

#[test]
fn why_takes_a_boolean_as_sql_writes_it() {
    let desk = Desk::new(
        "CREATE TABLE jobs (id BIGINT PRIMARY KEY, done BOOLEAN NOT NULL);
         CREATE VIEW states AS SELECT done, count(*) AS n FROM jobs GROUP BY done;
         GRANT ALL ON jobs, states TO operator;",
    );
    let _cluster = desk.up(1);
    desk.run("write insert jobs id=1 done=true");
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/states\"]");
    browser.types("#ask input", "TRUE\n");
    browser.sees("#why", "In states");
}
