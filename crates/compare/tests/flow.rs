//! `driftwood-lab flow`, at its smallest.

use std::process::Command;

#[test]
fn the_flow_benchmark_gets_right_answers_and_ends_with_its_figures() {
    let output = Command::new(env!("CARGO_BIN_EXE_driftwood-compare"))
        .args(["flow", "--campaigns", "1000", "--edits", "5000", "--repeats", "1", "--json"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let stdout = String::from_utf8(output.stdout).unwrap();
    let report: serde_json::Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    for figures in [&report, &report["differential"]] {
        for key in ["build_ms", "rss_mb", "toggle_us", "batch_us"] {
            assert!(figures.get(key).is_some(), "{key} is missing from {figures}");
        }
    }
    assert!(report["metadata"]["edits"].as_u64() >= Some(5_000));
}
