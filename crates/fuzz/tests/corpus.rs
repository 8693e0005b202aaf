//! The checked-in inputs: golden files of each format, and every input that ever crashed.

use std::{collections::BTreeMap, env, fs, panic, path::PathBuf};

use driftwood_fuzz::{TARGETS, Target};

fn folder(kind: &str, target: &Target) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../fuzz", kind, target.name].iter().collect()
}

fn files(kind: &str, target: &Target) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(folder(kind, target)).into_iter().flatten().map(Result::unwrap);
    let read =
        |it: fs::DirEntry| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap());
    entries.map(read).collect()
}

/// The files of this kind for which `fails` holds of what their target gives, or `None` on a panic.
fn failures(kind: &str, fails: impl Fn(Option<Option<()>>) -> bool) -> Vec<String> {
    let mut failures = Vec::new();
    for target in &TARGETS {
        for (name, bytes) in files(kind, target) {
            if fails(panic::catch_unwind(|| (target.run)(&bytes)).ok()) {
                failures.push(format!("{}/{name}", target.name));
            }
        }
    }
    failures
}

#[test]
fn what_is_written_today_is_what_the_golden_files_hold() {
    let mut changed = Vec::new();
    for target in &TARGETS {
        let samples = BTreeMap::from_iter((target.samples)());
        if env::var_os("DRIFTWOOD_REWRITE_GOLDEN").is_some() {
            let folder = folder("seeds", target);
            _ = fs::remove_dir_all(&folder);
            fs::create_dir_all(&folder).unwrap();
            samples.iter().for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
        } else if samples != files("seeds", target) {
            changed.push(target.name);
        }
    }
    assert!(
        changed.is_empty(),
        "the bytes of {changed:?} have changed. If you meant that, run `cargo xtask golden`; and if \
         a released format has changed, add a feature for a message, or raise STORAGE_VERSION, with \
         a migration, for a record"
    );
}

#[test]
fn every_golden_file_is_still_accepted() {
    assert_eq!(failures("seeds", |outcome| outcome.flatten().is_none()), [""; 0]);
}

#[test]
fn no_input_that_once_crashed_does_so_again() {
    assert_eq!(failures("crashes", |outcome| outcome.is_none()), [""; 0]);
}
