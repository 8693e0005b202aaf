//! `driftwood-lab audit` on real processes.

use std::{path::Path, process::Command};

use driftwood_lab::workload::FaultKind;
use driftwood_testkit::DRIFTWOOD;
use serde_json::Value as Json;

/// The report, which must agree with the exit status.
fn audit(arguments: &str, option: &str, history: &Path) -> Json {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftwood-lab"));
    command.args(["audit", "--json", "--dir", env!("CARGO_TARGET_TMPDIR")]);
    let output =
        command.args(arguments.split_whitespace()).arg(option).arg(history).output().unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    eprintln!("{}\n{stdout}", String::from_utf8_lossy(&output.stderr));
    let report: Json = serde_json::from_str(stdout.lines().last().expect("a report")).unwrap();
    assert_eq!(report["passed"], output.status.success());
    report
}

#[test]
fn real_edges_and_phones_keep_their_promises_through_every_fault() {
    // It stays, so that a failure can be studied.
    let history = Path::new(env!("CARGO_TARGET_TMPDIR")).join("audit.jsonl");
    let report = audit("--edges 3 --phones 3 --servers 8 --fault-ms 400", "--save", &history);

    assert_eq!(report["passed"], true, "see the output");
    let rounds = |key: &str| report[key].as_array().unwrap().len();
    assert_eq!(rounds("agree_s") + rounds("agree_with_operator_s"), 3);
    // One of these skips an edge that another has already stopped.
    let may_be_skipped =
        [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::Reboot, FaultKind::Pause];
    for kind in FaultKind::ALL.iter().filter(|kind| !may_be_skipped.contains(kind)) {
        assert!(report["faults"][kind.to_string()].as_u64() > Some(0), "no {kind}");
    }
    for promise in
        ["nothing_lost", "nothing_doubled", "never_backward", "views_follow", "agreement"]
    {
        assert!(report["checked"][promise].as_u64() > Some(0), "{promise} was not checked");
    }
    assert_eq!(audit("", "--check", &history), report);
}

#[test]
fn a_cluster_keeps_its_promises_while_the_real_commands_change_it() {
    let program = &*DRIFTWOOD;
    let history = Path::new(env!("CARGO_TARGET_TMPDIR")).join("audit-changes.jsonl");
    let size = "--edges 5 --phones 3 --servers 6 --fault-ms 400 --rest-ms 60";
    let report = audit(&format!("{size} --changes {}", program.display()), "--save", &history);

    assert_eq!(report["passed"], true, "see the output");
    assert_eq!(report["agree_s"].as_array().unwrap().len(), 6);
    assert_eq!(report["faults"]["retired"], 1);
}
