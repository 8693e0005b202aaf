//! Debian's PostgreSQL server, for those who run one in a folder of their own.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};

/// The database's superuser. It is also the system's user that a server runs as in place of root.
pub const USER: &str = "postgres";
/// What `initdb` is told, after the folder's name.
pub const INITDB_OPTIONS: [&str; 6] =
    ["--username", USER, "--auth=trust", "--no-locale", "--encoding=UTF8", "--no-sync"];

/// The folder of `initdb` and `postgres`, which are installed if they are missing.
pub fn programs() -> Result<PathBuf> {
    newest_programs().or_else(|_| crate::install("postgresql").and_then(|()| newest_programs()))
}

fn newest_programs() -> Result<PathBuf> {
    let versions = fs::read_dir("/usr/lib/postgresql")?.flatten();
    let programs = versions.map(|version| version.path().join("bin"));
    let is_server = |programs: &PathBuf| programs.join("postgres").exists();
    programs.filter(is_server).max().context("no PostgreSQL server is in /usr/lib/postgresql")
}
