//! `driftwood import` and `driftwood export`.

use std::{fs, io::Write, process::Stdio};

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Desk, EVERY_KIND, assert_says, signal};

#[test]
fn every_kind_of_variable_moves_to_another_cluster_unchanged_in_either_format() {
    let source = Desk::new(EVERY_KIND);
    let _source = source.up(1);
    let note = |shelf, body, weight| json!({"shelf": shelf, "id": i64::MIN, "body": body, "weight": weight});
    let notes = [
        note("a, \"b\"\r\nc ", json!(""), 0.1 + 0.2),
        note("", json!(null), 2.638344616030823e-256),
        note(r"\N", json!("AP8="), -0.5),
        note(r"\\N", json!("AP8="), 3.0),
    ];
    source.feed("import notes", &notes.map(|note| format!("{note}\n")).concat()).unwrap();
    assert_says(&source.run("export notes"), "2.638344616030823e-256");
    let others = [
        ("colours", "name\n\"\"\nred\n"),
        ("views", "id,count\n1,5\n1,2\n"),
        ("stock", "count,id\n-4,1\n"),
        ("best", "id,score\n1,-7\n"),
        ("fastest", "id,time\n1,9\n"),
        ("opened", "id,flag\n1,TRUE\n"),
        ("tags", "tag\nnew\n"),
        ("visitors", "name\nAda\n"),
    ];
    for (name, rows) in others {
        source.feed(&format!("import {name} --format csv"), rows).unwrap();
    }
    assert_eq!(source.run("export views --format csv"), "id,count\n1,7\n");

    for format in ["csv", "jsonl"] {
        let target = Desk::new(EVERY_KIND);
        let _target = target.up(1);
        for name in others.map(|(name, _)| name).into_iter().chain(["notes"]) {
            let file = format!("{name}.{format}");
            source.run(&format!("export {name} {file}"));
            fs::copy(source.path(&file), target.path(&file)).unwrap();
            target.run(&format!("import {name} {file}"));
        }
        assert_eq!(target.json("digest"), source.json("digest"), "{format}");
    }
}

#[test]
fn an_import_that_stops_names_the_line_and_can_go_on_without_counting_twice() {
    let desk = Desk::new(EVERY_KIND);
    let _cluster = desk.up(1);
    let rows = |last| format!("id,count\n{}{last}\n", "7,1\n".repeat(2500));
    let import =
        |options, last| desk.feed(&format!("import views --format csv{options}"), &rows(last));
    let complaint = import("", "7,many").unwrap_err();
    assert_says(&complaint, "line 2502: column count is BIGINT");
    assert_says(&complaint, "Go on with --skip 2001");
    assert_says(&import(" --skip 2001", "7,1").unwrap(), "Wrote 501 rows. Safe");
    assert_eq!(desk.json("read views 7")["rows"][0]["count"], 2501);

    assert_says(
        &desk.feed("import views --format csv", "7,1\n").unwrap_err(),
        "must name the columns",
    );
    desk.fails("import painted", "is a view");
}

#[test]
fn an_import_numbers_lines_as_an_editor_does_whatever_ends_them() {
    let desk = Desk::new(EVERY_KIND);
    let _cluster = desk.up(1);
    for end in ["\n", "\r\n", "\r"] {
        let file = ["name", "", "\"two", "lines\"", "", "", "one,too many", ""].join(end);
        let complaint = desk.feed("import colours --format csv", &file).unwrap_err();
        assert_says(&complaint, "line 7: found 2 fields");
    }
}

#[test]
fn an_import_that_is_stopped_while_it_waits_for_input_says_where_to_go_on() {
    let desk = Desk::new(EVERY_KIND);
    let _cluster = desk.up(1);
    let mut import =
        desk.command("import views --format csv").stderr(Stdio::piped()).spawn().unwrap();
    let mut input = import.stdin.take().unwrap();
    write!(input, "id,count\n{}", "7,1\n".repeat(2500)).unwrap();
    desk.run("wait views 7 --at-least 2000 --timeout 60");
    signal(import.id(), Signal::TERM);
    let output = import.wait_with_output().unwrap();
    assert_says(&String::from_utf8_lossy(&output.stderr), "Go on with --skip 2001");
    assert_eq!(desk.json("read views 7")["rows"][0]["count"], 2000);
}
