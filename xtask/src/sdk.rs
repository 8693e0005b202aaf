//! `cargo xtask sdk`: builds the native library for size, and every SDK around it, in `target/sdk`.

use std::{
    env::{
        self,
        consts::{DLL_PREFIX, DLL_SUFFIX},
    },
    fs,
    process::Command,
};

use anyhow::Result;

use crate::shell::{self, cargo, target};

/// Leaves out the parts of SQLite that a device never uses.
const SQLITE_UNUSED: &str = "-USQLITE_ENABLE_FTS3 -USQLITE_ENABLE_FTS3_PARENTHESIS \
    -USQLITE_ENABLE_FTS5 -USQLITE_ENABLE_RTREE -USQLITE_ENABLE_STAT4 -DSQLITE_OMIT_JSON";

pub fn run() -> Result<()> {
    let sqlite = format!("{} {SQLITE_UNUSED}", env::var("LIBSQLITE3_FLAGS").unwrap_or_default());
    // Cargo skips link-time optimisation if it is also to make a Rust library.
    let mut build = cargo("rustc --profile small --package driftwood-sdk --crate-type cdylib");
    // The bindings are made from its symbols, so it is stripped only afterwards.
    build.args(["--", "-Cstrip=none"]);
    shell::run(build.env("LIBSQLITE3_FLAGS", sqlite.trim()))?;
    let name = format!("{DLL_PREFIX}driftwood_sdk{DLL_SUFFIX}");
    let (library, out) = (target()?.join("small").join(&name), target()?.join("sdk"));
    _ = fs::remove_dir_all(&out);
    shell::run(cargo("run --package driftwood-sdk-bundle --").arg(&library).arg(&out))?;
    let strip_each = ["-name", &name, "-exec", "strip", "{}", "+"];
    shell::run(Command::new("find").arg(&out).args(strip_each))?;
    let size_mb = fs::metadata(out.join("c").join(name))?.len() as f64 / 1e6;
    eprintln!("\nThe SDKs are in {}. The stripped library is {size_mb:.2} MB.", out.display());
    Ok(())
}
