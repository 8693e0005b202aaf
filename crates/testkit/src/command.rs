//! The `driftwood` command. The workspace's tests build it, but one crate's alone do not.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
    time::SystemTime,
};

/// The crates that the command is made of.
const CRATES: [&str; 12] = [
    "lattice",
    "flow",
    "protocol",
    "device",
    "store",
    "driftwood",
    "api",
    "edge",
    "client",
    "postgres",
    "follow",
    "cli",
];

/// Built first if it is missing, or older than its source.
pub static DRIFTWOOD: LazyLock<PathBuf> = LazyLock::new(|| {
    // A test program lies in `deps`, below the folder of the commands.
    let program = env::current_exe().unwrap().parent().unwrap().with_file_name("driftwood");
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let built_at = last_change(&program);
    if CRATES.iter().any(|name| last_change(&crates.join(name).join("src")) > built_at) {
        let built = Command::new(env!("CARGO")).args(["build", "-p", "driftwood-cli"]).status();
        assert!(built.unwrap().success());
    }
    program
});

fn last_change(path: &Path) -> Option<SystemTime> {
    match fs::read_dir(path) {
        Ok(entries) => entries.filter_map(|entry| last_change(&entry.ok()?.path())).max(),
        Err(_) => fs::metadata(path).and_then(|it| it.modified()).ok(),
    }
}
