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
    browser.types("#search", "price > 1");
    browser.sees("#rows", "no column \"price\"");
    assert!(!browser.text("#rows").contains("No rows"));
}
