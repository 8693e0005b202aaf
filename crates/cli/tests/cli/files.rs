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

const ITEMS: &str = "
    CREATE TABLE items (id BIGINT PRIMARY KEY, name TEXT DEFAULT 'new', unit_price REAL,
                        active BOOLEAN, picture BYTEA);
    CREATE TABLE words (word TEXT PRIMARY KEY, meaning TEXT);
    CREATE TABLE hits (id BIGINT PRIMARY KEY, count COUNTER);
    CREATE TABLE labels (label TEXT PRIMARY KEY);
    CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT NOT NULL);
    GRANT ALL ON items, words, hits, labels, notes TO operator;";

fn import(desk: &Desk, arguments: &str, file: impl AsRef<[u8]>) -> Result<String, String> {
    fs::write(desk.path(arguments.split(' ').nth(1).unwrap()), file).unwrap();
    desk.feed(&format!("import {arguments}"), "")
}

#[test]
fn a_keys_last_row_wins_in_whichever_batch_and_a_refusal_ends_a_long_import_at_its_batch() {
    let desk = Desk::new(
        "CREATE TABLE t (id NUMERIC PRIMARY KEY, day DATE) ON CONFLICT KEEP ALL;
         GRANT ALL ON t TO operator;",
    );
    let _cluster = desk.up(3);
    // The third batch repeats the second's keys in another spelling.
    let line = |n: u32| match n {
        4000..6000 => format!("{}.0,2027-01-02\n", n - 2000),
        12_500 => "0,2027-02-31\n".into(),
        _ => format!("{n},2027-01-01\n"),
    };
    let file = format!("id,day\n{}", String::from_iter((0..18_000).map(line)));
    let refusal = import(&desk, "t a.csv", file).unwrap_err();
    assert_says(&refusal, "line 12502: column day");
    assert_says(&refusal, "Go on with --skip 12001");
    let rows = desk.run("export t --format csv");
    assert_eq!(["2027-01-01", "2027-01-02"].map(|day| rows.matches(day).count()), [8000, 2000]);
}

#[test]
fn a_file_as_another_program_saves_it_gives_the_same_rows() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    let clean = "id,name,unit_price,active,picture\n1,\"\",1234.5,true,Cv8=\n1000,,,false,\n";
    let postgresql = "id,name,unit_price,active,picture\n1,\"\",1234.5,t,\\x0aff\n1000,,,f,\n";
    let pandas = ",id,name,unit_price,active,picture\n0,1.0,\"\",1234.5,True,b'\\n\\xff'\n1,1000.0,,,False,\n";
    let spreadsheet = "\u{feff}Active;;;;;\r\n;;;;;\r\nID;Name;Unit Price;Active;Picture;\r\n\
                       1;\"\";1.234,50;TRUE;Cv8=;\r\n;;;;;\r\n1 000;;;FALSE;;\r\n";
    let typed =
        "id, name, unit_price, active, picture\r1, \"\", 1234.5, yes, Cv8=\r  \r1000, , , no, ";
    let earlier = "id,name,unit_price,active,picture\n1,,1234.5,true,Cv8=\n1000,\\N,,false,\\N\n";
    let json = "\u{feff}{\"id\":1.0,\"name\":\"\",\"unit_price\":1234.5,\"active\":true,\"picture\":\"\\\\x0aff\"}\r\
                {\"id\":1000,\"name\":null,\"active\":false}\r";
    let utf16 = format!("\u{feff}{}", clean.replace(',', "\t"));
    let utf16 = Vec::from_iter(utf16.encode_utf16().flat_map(u16::to_le_bytes));
    for (arguments, file) in [
        ("items a.csv", clean.as_bytes()),
        ("items a.csv", postgresql.as_bytes()),
        ("items a.csv", pandas.as_bytes()),
        ("items a.CSV", spreadsheet.as_bytes()),
        ("items a.csv", typed.as_bytes()),
        (r"items a.csv --null \N", earlier.as_bytes()),
        ("items a.jsonl", json.as_bytes()),
        ("items a.tsv", &utf16),
    ] {
        import(&desk, "items a.csv", "id\n1\n1000\n").unwrap();
        import(&desk, arguments, file).unwrap();
        assert_eq!(desk.run("export items --format csv"), clean, "{}", file.escape_ascii());
    }
    let exported = desk.run(r"export items --format csv --null \N");
    assert_eq!(exported, earlier.replace("1,,", "1,\"\","));
}

#[test]
fn a_file_that_could_be_misread_is_refused_with_its_line_and_the_cause() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    for (file, cause) in [
        (&b"id,name\n1,\"Big sale\n2,Coats\n"[..], "line 2: a quote is not closed"),
        (b"id,name\n1,\"Big sale\n2,\"Coats\"\n", "line 2: a quote is not closed"),
        (b"id,name\n1,\\N\n", r"give --null '\N'"),
        (b"id;unit_price\n1;1.234\n", "--decimal"),
        (b"id\n1.23457E+15\n", "lost digits"),
        (b"id,unit_price\n1,NA\n", "--null='NA'"),
        (b"id,name\n1,caf\xe9\n", "line 2: this is not UTF-8"),
        (b"PK\x03\x04\x00\x00", "save the file as UTF-8 CSV"),
        (b"id,nmae\n1,A\n", "no column nmae"),
        (b"id,name,Name\n1,A,B\n", "name twice"),
        (b"id,name,\n1,A,B\n", "line 2: field 3 has no name"),
        (b"id,name\n1,A\nid,name\n", "line 3: it repeats the header"),
    ] {
        assert_says(&import(&desk, "items a.csv", file).unwrap_err(), cause);
    }
    let skipping = import(&desk, "items a.csv --skip 2", "id,name\n1,\"Big sale\n2,Coats\n");
    assert_says(&skipping.unwrap_err(), "line 2: a quote is not closed");
    assert_eq!(desk.run("export items"), "");
    import(&desk, "items a.csv --decimal ,", "id;unit_price\n1.000;1,234\n").unwrap();
    assert_eq!(desk.json("read items 1000")["rows"][0]["unit_price"], 1.234);
}

#[test]
fn a_title_is_not_taken_for_the_header_nor_a_row_for_a_title() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    let joined = import(&desk, "items a.csv", "id,nmae\n1,A\nid,name\n2,B\n");
    assert_says(&joined.unwrap_err(), "line 2 looks like a row, but the header is line 3");
    import(&desk, "items a.csv", "Saved by,Ann\nid,name\n2,B\n").unwrap();
    for title in ["Word", "Word;", "word,,"] {
        import(&desk, "words a.csv", format!("{title}\nword;meaning\ntea;a drink\n")).unwrap();
        assert_eq!(desk.run("export words --format csv"), "word,meaning\ntea,a drink\n");
    }
}

#[test]
fn a_file_with_decimal_commas_does_not_have_its_thousands_taken_for_fractions() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    for rows in ["1,1.234\n2,\"9,5\"", "1,\"1.234,5\"\n2,1.234", "\"1,000\",1\n2.000.000,1"] {
        let complaint = import(&desk, "items a.csv", format!("id,unit_price\n{rows}")).unwrap_err();
        assert_says(&complaint, "line 3: ");
        assert_says(&complaint, "--decimal ,");
    }
    assert_eq!(desk.run("export items"), "");
    import(&desk, "items a.csv", "id,unit_price\n1,1.234\n2,\"1,234.5\"\n").unwrap();
    import(&desk, "items a.csv", "id,unit_price,name\n1,\"9,5\",1.234\n").unwrap();
}

#[test]
fn an_export_with_tabs_is_imported_without_options() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    import(&desk, "items a.csv", "id,unit_price\n1,1.234\n2,-12.345\n3,1.234e30\n4,0.125\n")
        .unwrap();
    import(&desk, "labels a.csv", "label\n\"a,b\"\n\"a\tb\"\nlabel;label\n\"label\"\n").unwrap();
    for name in ["items", "labels"] {
        desk.run(&format!("export {name} a.tsv"));
        let outcome = desk.json(&format!("import {name} a.tsv --changed-only"));
        assert_eq!(outcome, json!({"written": 0, "unchanged": 4}), "{name}");
    }
}

#[test]
fn an_empty_field_in_text_that_cannot_be_null_names_the_option_that_reads_it() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    assert_says(&import(&desk, "notes a.csv", "id,body\n1,\n").unwrap_err(), r"--null '\N'");
    import(&desk, r"notes a.csv --null \N", "id,body\n1,\n").unwrap();
    assert_eq!(desk.json("read notes 1")["rows"][0]["body"], "");
}

#[test]
fn text_that_looks_like_something_else_survives_an_export() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    let rows =
        [("", json!("")), (" ", json!(null)), (r"\\N", json!(r"\N")), ("word", json!("meaning"))];
    let rows =
        rows.map(|(word, meaning)| format!("{}\n", json!({"word": word, "meaning": meaning})));
    desk.feed("import words", &rows.concat()).unwrap();
    for file in ["a.csv", "a.tsv", r"a.csv --null \N"] {
        desk.run(&format!("export words {file}"));
        let outcome = desk.json(&format!("import words {file} --changed-only"));
        assert_eq!(outcome, json!({"written": 0, "unchanged": 4}), "{file}");
    }
}

#[test]
fn changed_only_leaves_the_same_rows_as_a_whole_import_and_writes_no_others() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    import(&desk, "items a.csv", "id,name,unit_price\n1,new,2.0\n2,old,2\n3,new,2\n4,new,2\n")
        .unwrap();
    // 1 is the same, 2 goes back to its default, 3 changes and changes back, and 5 is new.
    let file = "id,unit_price\n1,2\n2,2\n3,9\n3,2\n5,2\n";
    let outcome = import(&desk, "items a.csv --changed-only", file).unwrap();
    assert_says(&outcome, "Wrote 4 rows. Safe, through edge 0. Left 1 row unchanged.");
    let rows = String::from_iter((1..=5).map(|id| format!("{id},new,2.0,,\n")));
    assert!(desk.run("export items --format csv").ends_with(&format!("picture\n{rows}")));
    let mistyped = desk.feed("import items --changed-only", r#"{"id":1,"unit_price":2,"nmae":""}"#);
    assert_says(&mistyped.unwrap_err(), "no column");
    desk.fails("import hits --changed-only", "every row is a change");
}

#[test]
fn an_export_keeps_a_files_mode_and_follows_a_symlink() {
    let desk = Desk::new(ITEMS);
    let _cluster = desk.up(1);
    desk.shell(
        "mkdir out; echo old > out/shared.csv; chmod 640 out/shared.csv; umask 022
         ln -s shared.csv out/latest.csv; ln -s out/latest.csv a.csv; ln -s out/new.csv b.csv
         driftwood export hits a.csv; driftwood export hits b.csv",
    );
    let found = desk.shell("stat -c %A a.csv b.csv out/*; cat out/shared.csv out/new.csv");
    let link = "lrwxrwxrwx\n";
    assert_eq!(found, format!("{}-rw-r--r--\n-rw-r-----\nid,count\nid,count\n", link.repeat(3)));
    assert_says(&desk.shell("driftwood export hits /dev/stdout --format csv"), "id,count\n");
}

#[test]
fn sql_settings_and_keys_that_were_saved_on_windows_start_a_cluster() {
    let desk = Desk::new(ITEMS);
    drop(desk.up(1));
    let files =
        desk.shell("find . -name '*.toml' -o -name '*.pem' -o -name '*.key' -o -name app.sql");
    for (name, is_utf16) in files.lines().zip([false, true].into_iter().cycle()) {
        let text = fs::read_to_string(desk.path(name)).unwrap();
        let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        let utf16 = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        fs::write(desk.path(name), if is_utf16 { utf16 } else { text.into_bytes() }).unwrap();
    }
    let _cluster = desk.up(1);
    desk.run("token phone --role operator --save phone.toml");
    desk.run("write insert items id=1 --profile phone.toml");
    fs::write(desk.path("bad.toml"), "edges = []\rca = \"\"\rtoken = abc\r").unwrap();
    desk.fails("schema --profile bad.toml", "line 3: ");
}

#[test]
fn a_line_of_spaces_is_a_row_of_one_text_column_only_in_quotes() {
    let desk = Desk::new(EVERY_KIND);
    let _cluster = desk.up(1);
    let import = |file| desk.feed("import tags --format csv", file);
    assert_says(&import("tag\nnew\n  \n").unwrap_err(), "line 3: it has only spaces");
    import("tag\n\"  \"\n").unwrap();
    assert_eq!(desk.run("export tags --format csv"), "tag\n\"  \"\n");
}
