//! `driftwood device`, as a process, against a real edge.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use driftwood_testkit::Edges;
use serde_json::{Value as Json, json};

const SQL: &str = "
    CREATE TABLE plays (song TEXT, year BIGINT, count PN_COUNTER, PRIMARY KEY (song, year));
    GRANT SELECT, INSERT ON plays TO phone;";

/// One edge, and the folders `a` and `b`, each a device.
struct Site(Edges);

/// A process that ends with the test.
struct Running(Child);

impl Site {
    fn new() -> Self {
        let site = Self(Edges::started(SQL, 1));
        for name in ["a", "b"] {
            site.0.profile_as(name, "phone").save(&site.0.root.path().join("phone.toml")).unwrap();
            site.text(&format!("{name} init app.sql --profile phone.toml"));
        }
        site
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(Path::new(env!("CARGO_BIN_EXE_driftwood")));
        command.current_dir(self.0.root.path()).arg("device").args(line.split(' '));
        command
    }

    fn text(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn json(&self, line: &str) -> Json {
        self.text(&format!("{line} --json")).parse().unwrap()
    }

    fn spawn(&self, line: &str) -> (Running, impl FnMut() -> Json + use<>) {
        let mut child =
            self.command(line).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        (Running(child), move || lines.next().unwrap().unwrap().parse().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn one_device_writes_and_another_reads() {
    let site = Site::new();
    site.text("a add plays blue,1971 blue,1971 green,1990");
    site.text("a add plays green,1990 --amount -3");
    assert_eq!(site.json("a status")["safe"], 0);
    assert_eq!(site.json("a sync")["safe"], true);
    assert_eq!(site.json("a status")["safe"], 4);

    site.text("b sync --at 0");
    assert_eq!(site.json("b get plays green,1990"), json!({ "value": -2 }));
    assert_eq!(site.json("b list plays"), site.json("a list plays"));
    let table = "song   year  count\nblue   1971  2\ngreen  1990  -2\n2 of 2 rows\n";
    assert_eq!(site.text("b list plays"), table);
}

#[test]
fn an_add_of_nothing_is_not_called_saved() {
    let site = Site::new();
    let text = site.text("a add plays blue,1971 --amount 0");
    assert_eq!(text, "Saved 0 on this device, 0 in all. 1 write changed nothing.\n");
    assert_eq!(site.json("a add plays blue,1971 red,1"), json!({ "written": 2, "saved": 2 }));
    assert_eq!(site.json("a add plays red,1 --amount 0"), json!({ "written": 0, "saved": 2 }));
}

#[test]
fn a_mistake_fails_with_advice() {
    let site = Site::new();
    for (line, advice) in [
        ("c status", "init"),
        ("a add nothing 1", "check the SQL file"),
        ("a add plays blue,last", "give an integer"),
        ("a add plays blue", "each key column"),
        ("a sync --at 9", "seat"),
    ] {
        let output = site.command(line).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(advice), "{line}: {message}");
    }
}

#[test]
fn a_shell_that_is_killed_keeps_every_write_that_it_acknowledged() {
    let site = Site::new();
    let mut saved = 0;
    for round in 1..=20 {
        let (mut shell, mut answer) = site.spawn("a --json shell --sync-every 0.001");
        let input = shell.0.stdin.as_mut().unwrap();
        write!(input, "nonsense\n\n{}", "add plays 'so what,1959'\n".repeat(200)).unwrap();
        assert!(answer()["error"]["message"].is_string());
        let acknowledged = (0..round * 5).map(|_| answer()["saved"].as_u64().unwrap()).last();
        drop(shell);
        saved = site.json("a status")["saved"].as_u64().unwrap();
        assert!(Some(saved) >= acknowledged);
    }
    site.text("a sync");
    site.text("b sync");
    assert_eq!(site.json("b list plays")["rows"][0]["count"], saved);
    assert_eq!(site.json("a status")["writers"], 1);
}

#[test]
fn watch_prints_the_rows_and_then_their_changes() {
    let site = Site::new();
    let (_watching, mut event) = site.spawn("b --json watch plays --sync-every 0.05");
    assert!(event()["reset"].is_array());
    site.text("a add plays blue,1971");
    site.text("a sync");
    assert_eq!(event()["added"], json!([{ "song": "blue", "year": 1971, "count": 1 }]));
}
