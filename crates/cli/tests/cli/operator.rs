//! `driftwood schema`, `write`, `read`, `wait`, `watch` and `digest`.

use std::fs;

use serde_json::json;

use crate::harness::{Desk, EVERY_KIND, PINECREST, assert_says};

fn contracts(count: usize) -> String {
    (1..=count).map(|id| format!("{{\"active\":true,\"id\":{id}}}\n")).collect()
}

#[test]
fn every_kind_of_variable_can_be_written_and_read() {
    let desk = Desk::new(EVERY_KIND);
    let _cluster = desk.up(1);
    assert_eq!(desk.json("schema")["relations"].as_array().unwrap().len(), 10);
    assert_says(&desk.run("schema"), "shelf TEXT, id BIGINT");
    let note = |body, weight| json!([{ "shelf": "7", "id": -1, "body": body, "weight": weight }]);
    let steps = [
        ("insert notes shelf=7 id=-1 body=aGk=", "notes 7", note(json!("aGk="), 1.5)),
        ("update notes 7,-1 body=NULL weight=2", "notes 7,-1", note(json!(null), 2.0)),
        ("delete notes 7,-1", "notes", json!([])),
        ("add views 1", "views 1", json!([{ "id": 1, "count": 1 }])),
        ("add stock -2 --amount -3", "stock -2", json!([{ "id": -2, "count": -3 }])),
        ("offer best 1 --value 9", "best", json!([{ "id": 1, "score": 9 }])),
        ("offer fastest 1 --value -4", "fastest", json!([{ "id": 1, "time": -4 }])),
        ("insert opened id=1", "opened 2", json!([])),
        ("insert tags tag=a,b", "tags a,b", json!([{ "tag": "a,b" }])),
        ("delete tags a,b", "tags", json!([])),
    ];
    for (write, read, rows) in steps {
        assert_eq!(desk.json(&format!("write {write}"))["state"], "safe");
        assert_eq!(desk.json(&format!("read {read}"))["rows"], rows, "after {write}");
    }
    desk.run("wait opened 1 --present --timeout 60");
    desk.run("wait fastest 1 --at-most -4 --timeout 60");
    assert_eq!(desk.run("read best"), "id  score\n1   9\n1 of 1 row.\n");
}

#[test]
fn a_mistake_says_what_to_do_and_changes_nothing() {
    let desk = Desk::new(PINECREST);
    desk.fails("read ads", "Give --profile FILE or set DRIFTWOOD_PROFILE");
    let cluster = desk.up(1);
    let before = desk.json("digest");
    let mistakes = [
        ("read adz", "use one of contracts, campaigns, impressions, ads"),
        ("read ads seven", "give an integer"),
        ("read ads --at 1", "there is no edge 1"),
        ("read ads --after nonsense", "the `next` of a page"),
        ("read ads --read-token nonsense", "no such read token"),
        ("read ads --profile app.sql", "app.sql is not valid"),
        ("write insert contracts id=x active=true", "error: column id is BIGINT"),
        ("write insert contracts id=1", "active needs a value"),
        ("write insert contracts id=1 activ=true", "it has id, active"),
        ("write insert contracts 1", "COLUMN=VALUE"),
        ("write insert ads id=1", "write to its variables"),
        ("write update contracts 1 active=true", "insert it"),
        ("write add contracts 1", "is a table"),
        ("write bulk", "nothing to write"),
        ("wait contracts 1 --present", "could become false again"),
        ("wait impressions 1", "--at-least"),
        ("wait impressions 1 --at-least 1 --timeout 0.05", "not reached"),
    ];
    mistakes.into_iter().for_each(|(line, advice)| desk.fails(line, advice));
    assert_eq!(desk.json("digest"), before);
    drop(cluster);
    desk.fails("read ads --patience 0", "check that the cluster is running");
}

#[test]
fn rows_written_in_bulk_are_read_back_line_for_line_and_page_by_page() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(3);
    fs::write(desk.path("rows"), contracts(12_345)).unwrap();
    let reply = desk.json("import contracts rows");
    assert_eq!((&reply["written"], &reply["state"]), (&json!(12_345), &json!("safe")));
    let token = reply["token"].as_str().unwrap();
    assert!(
        desk.shell(&format!("driftwood read contracts --all --json --at 2 --read-token {token}"))
            == contracts(12_345)
    );

    let first = desk.json("read contracts --limit 2");
    let second =
        desk.json(&format!("read contracts --limit 1 --after {}", first["next"].as_str().unwrap()));
    assert_eq!(second["rows"], json!([{ "id": 3, "active": true }]));
    assert_says(&desk.run("read contracts"), "20 of 12,345 rows. For more, add --after");
    assert_says(&desk.run("digest"), "12,345");
}

#[test]
fn a_bulk_write_that_stops_names_the_line_and_can_go_on_without_counting_twice() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let add = |key| {
        format!("{{\"op\":\"add\",\"variable\":\"impressions\",\"key\":[{key}],\"amount\":1}}\n")
    };
    let lines = |key| ["\n".into(), add("7").repeat(2500), add(key)].concat();
    for (key, advice) in
        [("true", "line 2502: column campaign"), ("{", "line 2502: expected an operation")]
    {
        assert_says(&desk.feed("write bulk --skip 2001", &lines(key)).unwrap_err(), advice);
    }
    assert_says(&desk.feed("write bulk", &lines("true")).unwrap_err(), "Go on with --skip 2001");
    assert_says(
        &desk.feed("write bulk --skip 2001", &lines("7")).unwrap(),
        "Wrote 501 operations. Safe",
    );
    assert_eq!(desk.json("read impressions 7")["rows"][0]["count"], 2501);
}

#[test]
fn a_wait_ends_when_a_write_at_another_edge_reaches_the_threshold() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(3);
    let wait = desk.start("wait impressions 7 --at-least 10 --at 1 --json");
    desk.run("write add impressions 7 --amount 9 --saved");
    desk.run("write add impressions 7 --amount 3 --at 2");
    assert_says(&wait.line(), r#""count":12"#);
}

#[test]
fn a_watch_resumes_at_its_cursor() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let for_people = desk.start("watch contracts");
    assert_says(&for_people.line(), "has 0 rows");
    let watch = desk.start("watch contracts --json");
    watch.event("reset");
    let cursor = watch.event("current")["cursor"].clone();
    drop(watch);

    desk.run("write insert contracts id=1 active=true");
    let resumed =
        desk.start(&format!("watch contracts --json --cursor {}", cursor.as_str().unwrap()));
    assert_eq!(resumed.event("change")["added"], json!([{ "id": 1, "active": true }]));
    assert_eq!(for_people.line(), "+ 1  true");
}
