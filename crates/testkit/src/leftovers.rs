//! Checking that a program has cleaned up after itself.

use std::fs;

use tempfile::TempDir;

/// Fails unless `dir` is empty, and no process names it.
pub fn assert_nothing_left(dir: &TempDir) {
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    for process in fs::read_dir("/proc").unwrap().flatten() {
        let arguments = fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
        assert!(!arguments.contains(dir.path().to_str().unwrap()), "{arguments} still runs");
    }
}
