//! An operator chooses a slice by its claims, and nobody else can.

use serde_json::json;

use super::{link_for, signed_in};
use crate::{
    browser::Browser,
    harness::Desk,
    login::{Key, Login},
};

const NOTES: &str = "
    CREATE TABLE notes (id BIGINT PRIMARY KEY, owner TEXT, team TEXT, app TEXT, body TEXT);
    CREATE VIEW mine AS SELECT id, body FROM notes
    WHERE owner = auth.uid() OR team = ANY(auth.jwt()->'teams') OR app = auth.jwt()->'it''s'->>'app';
    GRANT ALL ON notes, mine TO operator; GRANT SELECT ON mine TO phone;";
const ROWS: &str = "id,owner,team,app,body\n1,ann,red,a,first\n2,bo,blue,b,second\n\
                    3,someone,green,<img/src=x>,third\n";

fn field(claim: &str) -> String {
    format!("#slice input[name$=\"{claim}\"]")
}

#[test]
fn an_operator_chooses_a_slice_by_its_claims_and_asks_why_there() {
    let desk = Desk::new(NOTES);
    let _cluster = desk.up(1);
    desk.feed("import notes --format csv", ROWS).unwrap();
    let browser = signed_in(&desk);
    browser.click("nav a[href=\"#data/mine\"]");
    browser.sees("#summary", "0 rows for this token");
    browser.types(&field("sub"), "ann\n");
    browser.sees("#summary", "1 row for sub = ann");
    browser.sees("#rows", "first");
    browser.types("#ask input", "2\n");
    browser.sees("#why", "Not in this slice of mine");

    // The open question follows the slice.
    browser.types(&field("teams"), "[\"blue\", \"pink\"]\n");
    browser.sees("#rows", "second");
    browser.sees("#why .banner.good", "For sub = ann, teams = [\"blue\", \"pink\"]");
    browser.types(&field("teams"), "[blue\n");
    browser.sees("#slice .mistake", "teams is not JSON");
    browser.sees("#summary", "2 rows for sub = ann, teams = [\"blue\"");
    browser.types(&field("teams"), "red");
    browser.types(&field("app"), "<img/src=x>\n");
    browser.sees("#rows", "third");
    browser.sees("#why", "it's.app = <img/src=x>");
    assert_eq!(browser.count("main img"), 0);

    browser.reload();
    browser.sees("#summary", "2 rows for sub = ann, teams = red, it's.app = <img/src=x>");
    browser.click("#leave");
    assert_eq!(browser.evaluate("location.hash"), "#data/mine");
}

#[test]
fn a_phone_gets_its_own_slice_whatever_its_link_or_its_request_claims() {
    let desk = Desk::new(NOTES);
    let _cluster = desk.up(1);
    desk.feed("import notes --format csv", ROWS).unwrap();
    let page = "&page=data/mine%3Fclaim.sub%3Dann";
    let browser = Browser::open(&(link_for(&desk, "operator") + page));
    browser.sees("#rows", "first");
    browser.go_to(&(link_for(&desk, "phone") + page));
    browser.sees("#summary", "1 row for this token");
    browser.sees("#rows tbody tr:only-child", "third");
    assert_eq!(browser.count("#slice input"), 0);
    let status = browser.evaluate(
        "fetch('../v1/read', {
            method: 'POST',
            headers: { authorization: `Bearer ${sessionStorage['driftwood-token']}` },
            body: JSON.stringify({ relation: 'mine', claims: { sub: 'ann' } }),
        }).then((reply) => reply.status)",
    );
    assert_eq!(status, 403);
}

#[test]
fn a_token_of_an_outside_issuer_signs_in_and_sees_its_slice() {
    let desk = Desk::new(NOTES);
    let _cluster = desk.up(1);
    desk.feed("import notes --format csv", ROWS).unwrap();
    let key = Key::ecdsa("a");
    let login = Login::start(&[&key]);
    desk.run(&format!("{} --role phone", login.add()));
    let browser = Browser::open(&desk.profile().edges[0]);
    browser.types("#token", &format!("{}\n", login.token(&key, json!({"teams": ["blue"]}))));
    browser.sees("#rows tbody tr:only-child", "second");
    assert_eq!((browser.count("nav a"), browser.count("#slice input")), (1, 0));
}
