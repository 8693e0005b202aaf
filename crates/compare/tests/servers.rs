//! `driftwood-lab compare` on real processes. Answers are checked here, and speeds are not.

use std::{fs, path::Path, process::Command};

use driftwood_testkit::assert_nothing_left;
use parking_lot::Mutex;
use serde_json::Value as Json;
use tempfile::TempDir;

/// Lists are held to their 5 s by the wall clock, so no test may starve another.
static MACHINE: Mutex<()> = Mutex::new(());

/// The report of a comparison that passes, at one low rate.
fn compare(workload: &str, arguments: &[&str]) -> Json {
    // PostgreSQL runs as its own user, who may not be let into the build's folders.
    let dir = TempDir::new_in("/var/tmp").unwrap();
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../lab/tests/lab").join(workload);
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftwood-compare"));
    command.arg("compare").arg(file).args(["--json", "--rates", "60", "--dir"]).arg(dir.path());
    let output = command.args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_nothing_left(&dir);
    let stdout = String::from_utf8(output.stdout).unwrap();
    serde_json::from_str(stdout.lines().last().expect("a report")).unwrap()
}

#[test]
fn the_floor_plays_the_same_syncs_as_driftwood_with_replies_of_the_same_size() {
    let _turn = MACHINE.lock();
    let plot = tempfile::NamedTempFile::new().unwrap();
    let report = compare(
        "small.toml",
        &["--only", "driftwood,floor", "--plot", plot.path().to_str().unwrap()],
    );
    let (ours, floor) = (&report["driftwood"]["points"][0], &report["floor"]["points"][0]);
    assert_eq!(ours["syncs_due"], floor["syncs_due"]);
    let down = |point: &Json| point["bytes_down_mean"].as_f64().unwrap();
    assert!((down(ours) - down(floor)).abs() < 200.0, "{report}");
    for key in ["syncs_per_cpu_s", "top_rate", "wait_p99_ms"] {
        assert!(report["floor"].get(key).is_some());
        assert_eq!(report["redis"].get(key), Some(&Json::Null));
    }
    assert!(fs::read_to_string(plot.path()).unwrap().contains("Driftwood"));
}

#[test]
fn the_floor_sends_as_many_packs_as_driftwood_and_as_large() {
    let _turn = MACHINE.lock();
    let report = compare("pack-each.toml", &["--only", "driftwood,floor"]);
    let figure = |system: &str, key: &str| report[system]["points"][0][key].as_f64().unwrap();
    assert!(figure("floor", "pack_share") > 0.1, "{report}");
    for (key, slack) in [("pack_share", 0.01), ("pack_bytes_mean", 1.0), ("bytes_down_mean", 200.0)]
    {
        assert!((figure("driftwood", key) - figure("floor", key)).abs() < slack, "{key}: {report}");
    }
}

/// `compare` installs a rival that is missing.
#[test]
fn the_rivals_count_each_impression_once_and_give_right_lists() {
    let _turn = MACHINE.lock();
    for name in ["redis", "postgres"] {
        let point = &compare("small.toml", &["--only", name])[name]["points"][0];
        assert!(point["syncs_finished"].as_u64() > Some(0), "{point}");
        for zero in ["wrong_answers", "lost", "doubled"] {
            assert_eq!(point[zero], 0, "{point}");
        }
    }
}
