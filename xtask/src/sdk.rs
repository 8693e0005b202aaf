//! `cargo xtask sdk`: builds the native library for size, and every SDK around it, in `target/sdk`.

use std::{
    env::consts::{DLL_PREFIX, DLL_SUFFIX},
    fs,
};

use anyhow::Result;

use crate::shell::{self, cargo, target};

pub fn run() -> Result<()> {
    shell::run(&mut cargo("build --profile small --package driftwood-sdk"))?;
    let library = target()?.join(format!("small/{DLL_PREFIX}driftwood_sdk{DLL_SUFFIX}"));
    let out = target()?.join("sdk");
    _ = fs::remove_dir_all(&out);
    shell::run(cargo("run --package driftwood-sdk-bundle --").arg(&library).arg(&out))?;
    let size_mb = fs::metadata(&library)?.len() as f64 / 1e6;
    eprintln!("\nThe SDKs are in {}. The stripped library is {size_mb:.2} MB.", out.display());
    Ok(())
}
