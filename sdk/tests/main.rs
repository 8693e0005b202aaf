//! Each SDK, as it is shipped, in one scenario against a running cluster. They run side by side.

mod cluster;
mod javascript;
mod player;
mod programs;
mod scenario;

use std::{fs, process::Command};

use driftwood_sdk_bundle::{Language, header, header_path};
use driftwood_testkit::Edges;

use crate::programs::Programs;

#[test]
fn a_c_game_that_is_killed_offline_returns_with_exact_counts_and_the_edges_list() {
    scenario::play(&Programs::c());
}

#[test]
fn a_c_sharp_game_does_the_same() {
    scenario::play(&Programs::c_sharp());
}

#[test]
fn a_kotlin_game_does_the_same() {
    scenario::play(&Programs::kotlin());
}

#[test]
fn a_python_game_does_the_same() {
    scenario::play(&Programs::python());
}

#[test]
fn swift_is_generated_though_nothing_compiles_it() {
    let folder = programs::bundle(Language::Swift);
    let swift = fs::read_to_string(folder.path().join("Driftwood.swift")).unwrap();
    assert!(swift.contains("open class Device"));
}

#[test]
fn the_c_header_is_current() {
    let is_current = fs::read_to_string(header_path()).unwrap() == header().unwrap();
    assert!(is_current, "run `cargo xtask sdk`, and bring sdk/unity/Runtime/Native.cs into line");
}

#[test]
fn a_python_game_can_tell_which_build_it_has() {
    let folder = programs::bundle(Language::Python);
    let mut game = Command::new("python3");
    game.current_dir(&folder).args(["-c", "import driftwood; print(driftwood.version())"]);
    let said = programs::output_of(&mut game);
    assert_eq!(said.trim(), driftwood_version::version());
    assert!(said.starts_with(concat!(env!("CARGO_PKG_VERSION"), " (")), "{said}");
}

#[test]
fn a_python_game_names_its_proxy_and_its_role() {
    const GAME: &str = r#"
import driftwood, socket, sys
proxy = socket.create_server(("127.0.0.1", 0))
proxy.settimeout(60)
device = driftwood.Device(
    "device", witness_folder="witness", edges=["https://edge.invalid:7400"], ca_pem=sys.argv[1],
    sql="CREATE SET s (id BIGINT PRIMARY KEY); GRANT SELECT ON s TO a, b;",
    token="e30.eyJpc3MiOiJsb2dpbiIsImF1ZCI6ImdhbWUiLCJzdWIiOiJhIn0.", role="a",
    proxy=f"http://ann:pass@127.0.0.1:{proxy.getsockname()[1]}",
)
print(*iter(proxy.accept()[0].makefile().readline, "\n"))
device.close()
"#;
    let (folder, edges) = (programs::bundle(Language::Python), Edges::stopped("", 1));
    let mut game = Command::new("python3");
    game.current_dir(&folder).args(["-c", GAME, &edges.operator_profile().ca]);
    let output = game.output().unwrap();
    let head = String::from_utf8_lossy(&output.stdout);
    assert!(
        head.contains("CONNECT edge.invalid:7400") && head.contains("YW5uOnBhc3M="),
        "{output:?}"
    );
}

#[test]
fn a_python_game_reads_many_rows_and_keeps_its_collector_as_it_was() {
    const GAME: &str = r#"
import datetime, driftwood, gc, sys
device = driftwood.Device(
    "device", witness_folder="witness", edges=[sys.argv[2]], ca_pem=sys.argv[1], sync_interval=None,
    sql="CREATE TABLE t (id BIGINT PRIMARY KEY, day DATE) WITH (writers = 'devices'); GRANT ALL ON t TO a;",
    token="e30.eyJpc3MiOiJsb2dpbiIsImF1ZCI6ImdhbWUiLCJzdWIiOiJhIn0.", role="a",
)
rows = [(id, datetime.date.fromordinal(700_000 + id) if id > 600 else None) for id in range(10_240)]
for start in range(0, len(rows), 512):
    device.write(*[driftwood.Write.insert_row("t", {"id": id, "day": day}) for id, day in rows[start:start + 512]])
for limit in (0, 512, None):
    assert device.rows("t", limit=limit) == rows[:limit] and gc.isenabled(), limit
gc.disable()
assert device.rows("t")[-1].id == 10_239 and not gc.isenabled()
device.close()
"#;
    let (folder, edges) = (programs::bundle(Language::Python), Edges::stopped("", 1));
    let mut game = Command::new("python3");
    game.current_dir(&folder).args(["-c", GAME, &edges.operator_profile().ca, &edges.url(0)]);
    programs::output_of(&mut game);
}
