//! `cargo xtask sdk`: builds the native library for size, and every SDK around it, in `target/sdk`.

use std::{
    env::{
        self,
        consts::{DLL_PREFIX, DLL_SUFFIX},
    },
    fs,
    path::PathBuf,
    process::Command,
};

use anyhow::Result;

use crate::{
    npm,
    shell::{self, cargo, target},
};

/// Leaves out the parts of SQLite that a device never uses.
const SQLITE_UNUSED: &str = "-USQLITE_ENABLE_FTS3 -USQLITE_ENABLE_FTS3_PARENTHESIS \
    -USQLITE_ENABLE_FTS5 -USQLITE_ENABLE_RTREE -USQLITE_ENABLE_STAT4 -DSQLITE_OMIT_JSON";

/// Returns the folder that has the SDKs.
pub fn build() -> Result<PathBuf> {
    // Cargo skips link-time optimisation if it is also to make a Rust library.
    let mut build = cargo("rustc --profile small --package driftwood-sdk --crate-type cdylib");
    // Strips all but the exported symbols, from which the bindings are made.
    build.args(["--", "-Cstrip=debuginfo", "-Clink-arg=-Wl,-x"]);
    shell::run(with_small_sqlite(&mut build))?;
    let name = format!("{DLL_PREFIX}driftwood_sdk{DLL_SUFFIX}");
    let (library, out) = (target()?.join("small").join(name), target()?.join("sdk"));
    _ = fs::remove_dir_all(&out);
    let mut build =
        cargo("rustc --profile small --package driftwood-javascript --crate-type cdylib");
    shell::run(with_small_sqlite(&mut build))?;
    let addon = library.with_file_name(format!("{DLL_PREFIX}driftwood_javascript{DLL_SUFFIX}"));
    shell::run(cargo("run --bin bundle --").args([&library, &out, &npm::build()?, &addon]))?;
    let size_mb = fs::metadata(library)?.len() as f64 / 1e6;
    eprintln!("\nThe SDKs are in {}. The stripped library is {size_mb:.2} MB.", out.display());
    Ok(out)
}

/// Has `build` compile only as much of SQLite as a device uses.
pub fn with_small_sqlite(build: &mut Command) -> &mut Command {
    let flags = format!("{} {SQLITE_UNUSED}", env::var("LIBSQLITE3_FLAGS").unwrap_or_default());
    build.env("LIBSQLITE3_FLAGS", flags.trim())
}
