//! `driftwood-lab load` on real processes: an honest run passes, and a corrupted one fails.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use driftwood_lab::workload::FaultKind;
use driftwood_testkit::assert_nothing_left;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value as Json;
use tempfile::TempDir;

fn command(workload: &str, dir: &TempDir) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftwood-lab"));
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/lab").join(workload);
    command.arg("load").arg(file).args(["--json", "--idle", "1"]).arg("--dir").arg(dir.path());
    command
}

fn folder() -> TempDir {
    TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn load(arguments: &[&str]) -> Json {
    play("small.toml", arguments)
}

fn play(workload: &str, arguments: &[&str]) -> Json {
    let dir = folder();
    let mut lab = command(workload, &dir);
    lab.args(arguments);
    report_of(lab, &dir)
}

/// The report, which must agree with the exit status.
fn report_of(mut lab: Command, dir: &TempDir) -> Json {
    let output = lab.output().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let stdout = String::from_utf8(output.stdout).unwrap();
    let report: Json = serde_json::from_str(stdout.lines().last().expect("a report")).unwrap();
    assert_eq!(report["passed"], output.status.success());
    assert_nothing_left(dir);
    report
}

fn assert_wrong(sabotage: &str, finding: &str) {
    let report = load(&["--sabotage", sabotage]);
    assert_eq!(report["passed"], false);
    assert!(report["wrong_answers"].as_u64() > Some(0));
    assert!(report["findings"].to_string().contains(finding), "{report}");
}

#[test]
fn a_small_run_passes_and_measures_everything() {
    let _turn = crate::alone();
    let report = load(&[]);
    assert_eq!(report["passed"], true, "{report}");
    assert_eq!(report["syncs_finished"], report["syncs_due"]);
    assert!(report["real_phones"].as_u64() >= Some(100));
    for zero in ["wrong_answers", "lost", "doubled", "backward_reads", "syncs_not_current"] {
        assert_eq!(report[zero], 0, "{zero}");
    }
    assert_eq!(report["syncs_current_in_calm"], report["syncs_due"]);
    let figures = "syncs_per_cpu_s cap_lag_p99_ms agree_s edge_rss_max_mb gossip_bytes_per_edge_s \
                   edge_disk_max_mb removal_lag_p99_ms phases/load/pss_mb/max tool/cpu_ms_per_sync \
                   cohorts/returns/wait_p50_ms cohorts/returns/wait_p99_ms \
                   cohorts/installs/bytes_down_mean cohorts/returns/bytes_up_mean \
                   safe_wait_p99_ms typical_ms/connect cohorts/returns/slowest_ms/request";
    for figure in figures.split(' ') {
        assert!(report.pointer(&format!("/{figure}")).unwrap().as_f64() > Some(0.0), "{figure}");
    }
}

#[test]
fn a_run_in_which_phones_hold_slices_passes() {
    let _turn = crate::alone();
    let report = play("targeted.toml", &[]);
    assert_eq!(report["passed"], true, "{report}");
    assert_eq!(report["syncs_finished"], report["syncs_due"]);
}

#[test]
fn a_run_over_slow_links_that_drop_passes_and_no_phone_outruns_its_link() {
    let _turn = crate::alone();
    let report = play("slow-links.toml", &[]);
    assert_eq!(report["passed"], true, "{report}");
    assert!(report["edge_memory_max_mb"].as_f64() > Some(1.0) && report["refusals"].is_number());
    assert!(report["retries"]["connection"].as_u64() > Some(0), "light phones were cut");
    assert!(report["retry_causes"]["connection: request"].as_u64() > Some(0), "{report}");
    assert!(report["retries"]["real phone"].as_u64() > Some(0), "real phones were cut");
    // Of the four round trips in the link's own time, no sync can save more than one.
    assert!(report["cohorts"]["steady"]["wait_over_link_p50"].as_f64() > Some(0.75), "{report}");
}

#[test]
fn behind_nginx_most_bytes_are_hits_and_cut_downloads_resume_by_range() {
    let _turn = crate::alone();
    let report = play("packs.toml", &["--cache"]);
    assert_eq!(report["passed"], true, "{report}");
    // A fifth of the phones are real, and their hits are not counted.
    assert!(report["cache_share"].as_f64() > Some(0.4), "{report}");
    assert!(report["cache_cpu_s"].as_f64() > Some(0.0), "{report}");
    assert!(report["retries"]["source without the pack"].is_null(), "{report}");
    // The history has seven stops.
    assert!(report["frontiers"].as_u64() > Some(7), "{report}");
}

#[test]
fn one_flipped_bit_in_a_part_that_was_checked_before_fails_the_run() {
    let _turn = crate::in_company();
    let report = play("packs.toml", &["--sabotage", "flip-wire-bit"]);
    // Every part is damaged, so phones must stop at their first, and not at one that is new to the tool.
    let count = |text| report["findings"].to_string().matches(text).count();
    assert!(2 * count("at 0 in pack") > count("fail their hash"), "{report}");
}

#[test]
fn a_run_under_every_kind_of_fault_gives_no_wrong_answer() {
    let _turn = crate::alone();
    let report = play("every-fault.toml", &[]);
    assert_eq!(report["passed"], true, "{report}");
    assert_eq!(report["faults_skipped"], 0);
    assert_eq!(report["faults_injected"].as_object().unwrap().len(), FaultKind::ALL.len());
    assert!(report["agree_after_faults_s"].is_number());
}

#[test]
fn faults_do_not_excuse_a_lost_impression() {
    let _turn = crate::in_company();
    let report = play("every-fault.toml", &["--sabotage", "lose-impression"]);
    assert!(report["passed"] == false && report["lost"].as_u64() > Some(0), "{report}");
}

#[test]
fn light_phones_split_a_backlog_of_more_keys_than_a_batch_may_have() {
    let _turn = crate::alone();
    let report = play("many-keys.toml", &["--real-phones", "0"]);
    assert_eq!(report["passed"], true, "{report}");
    assert!(report["real_phones"].as_u64() < report["phones"].as_u64(), "{report}");
}

#[test]
fn edges_of_a_named_program_can_share_a_core_with_their_witnesses_on_disk() {
    let _turn = crate::alone();
    let program = env!("CARGO_BIN_EXE_driftwood-lab");
    let report =
        load(&["--edge-program", program, "--edge-cores=1", "--witness-on-disk", "--scale=0.2"]);
    assert_eq!(report["passed"], true, "{report}");
    assert!(report["edge_cores"] == 1 && report["witnesses_on_disk"] == true, "{report}");
}

#[test]
fn one_edge_alone_passes() {
    let _turn = crate::alone();
    assert_eq!(load(&["--edges", "1", "--scale", "1/2"])["passed"], true);
}

#[test]
fn a_crowd_finishes_within_a_low_limit_on_files() {
    let _turn = crate::alone();
    let dir = folder();
    let lab = command("small.toml", &dir);
    let mut limited = Command::new("sh");
    limited.args(["-c", "ulimit -n 1000 && exec \"$@\"", "sh"]).arg(lab.get_program());
    limited.args(lab.get_args()).args(["--edges", "2", "--scale", "4", "--stretch", "0.01"]);
    let report = report_of(limited, &dir);
    assert_eq!((&report["passed"], report["stretch"].as_f64()), (&true.into(), Some(0.01)));
    assert!(report["syncs_finished"].as_u64() > Some(1000), "more syncs than files");
}

#[test]
fn a_flipped_payload_bit_fails_the_run() {
    let _turn = crate::in_company();
    assert_wrong("flip-payload", "payload");
}

#[test]
fn a_dropped_row_fails_the_run() {
    let _turn = crate::in_company();
    assert_wrong("drop-row", "is missing");
}

#[test]
fn a_dropped_removal_fails_the_run() {
    let _turn = crate::in_company();
    assert_wrong("drop-removal", "is listed");
}

#[test]
fn a_dropped_bound_fails_the_run() {
    let _turn = crate::in_company();
    assert_wrong("drop-bound", "is listed");
}

#[test]
fn one_flipped_bit_in_bytes_that_were_checked_before_fails_the_run() {
    let _turn = crate::in_company();
    assert_wrong("flip-wire-bit", "payload");
}

#[test]
fn a_stale_list_fails_the_run() {
    let _turn = crate::in_company();
    assert_wrong("stale-list", "sync 1: campaign");
}

#[test]
fn resumed_syncs_reflect_their_own_batches_and_the_run_fails_if_they_do_not() {
    let _turn = crate::alone();
    let report = play("resumed.toml", &[]);
    assert_eq!(report["passed"], true, "{report}");
    let report = play("resumed.toml", &["--sabotage", "forget-unreflected"]);
    assert!(report["findings"].to_string().contains("is listed"), "{report}");
}

#[test]
fn a_lost_impression_fails_the_run() {
    let _turn = crate::in_company();
    let report = load(&["--sabotage", "lose-impression"]);
    assert!(
        report["passed"] == false && report["lost"].as_u64() > Some(0) && report["doubled"] == 0
    );
}

#[test]
fn a_doubled_impression_fails_the_run() {
    let _turn = crate::in_company();
    let report = load(&["--sabotage", "double-impression"]);
    assert!(
        report["passed"] == false && report["doubled"].as_u64() > Some(0) && report["lost"] == 0
    );
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let _turn = crate::in_company();
    let dir = folder();
    let mut lab = command("small.toml", &dir).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(lab.stderr.take().unwrap()).lines();
    assert!(progress.by_ref().flatten().any(|line| line.starts_with("history")));
    kill_process(Pid::from_child(&lab), Signal::INT).unwrap();
    assert!(!lab.wait().unwrap().success());
    assert_nothing_left(&dir);
}
