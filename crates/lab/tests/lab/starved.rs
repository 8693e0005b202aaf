//! `driftwood-lab gossip --starved`: the smallest cluster with two levels of many links, short of CPU.
//! Work is priced and not timed, so the verdict is the same on every machine.

use std::process::Command;

#[test]
fn starved_edges_get_through_a_split_and_the_roll_calls_of_its_healing() {
    let output = Command::new(env!("CARGO_BIN_EXE_driftwood-lab"))
        .args(["gossip", "--edges", "66", "--campaigns", "4000", "--scale", "0.4"])
        .args(["--starved", "24", "--json"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let stdout = String::from_utf8(output.stdout).unwrap();
    let report: serde_json::Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    let figure = |phase: &str, name: &str| report["phases"][phase][name].as_f64().unwrap();
    for phase in ["calm", "split", "split_healing"] {
        assert_eq!(figure(phase, "overdue"), 0.0, "{phase}: {stdout}");
        assert!(figure(phase, "turns") < 14.0, "{phase}: {stdout}");
    }
    for phase in ["calm", "split"] {
        assert!(figure(phase, "work_ms") < 15.0, "{phase}: {stdout}");
        assert!(figure(phase, "total_lag_max_ms") <= 5000.0, "{phase}: {stdout}");
    }
    assert!(figure("split_healing", "total_lag_max_ms") <= 15_000.0, "{stdout}");
}
