//! The exit status of a command whose output cannot be written.

use std::{fs, io};

use crate::harness::Desk;

const HITS: &str = "CREATE TABLE hits (id TEXT PRIMARY KEY, count COUNTER);
    GRANT ALL ON hits TO operator; GRANT INSERT ON hits TO phone;";

#[test]
fn a_change_succeeds_without_its_report_and_a_listing_only_if_its_reader_has_left() {
    let desk = Desk::new(HITS);
    let _cluster = desk.up(1);
    let succeeds_on_a_full_disk = |line: &str| {
        let full = || fs::File::create("/dev/full").unwrap();
        desk.command(line).stdout(full()).stderr(full()).status().unwrap().success()
    };
    let add = r#"{"op": "add", "variable": "hits", "key": ["a"], "amount": 100}"#;
    fs::write(desk.path("ops.jsonl"), add).unwrap();
    fs::write(desk.path("hits.csv"), "id,count\na,10\n").unwrap();
    for line in [
        "write add hits a",
        "import hits hits.csv",
        "write bulk ops.jsonl",
        "token phone-1 --role phone --save phone.toml",
        "device phone init app.sql --profile phone.toml",
        "device phone add hits a --amount 1000",
        "device phone sync",
    ] {
        assert!(succeeds_on_a_full_disk(line), "{line}");
    }
    assert_eq!(desk.json("read hits a")["rows"][0]["count"], 1111);

    for line in ["read hits --all", "export hits", "revoke", "token phone-2 --role phone"] {
        assert!(!succeeds_on_a_full_disk(line), "{line}");
        let (_, unread) = io::pipe().unwrap();
        assert!(desk.command(line).stdout(unread).status().unwrap().success(), "{line}");
    }
}
