//! Writes the Python bindings for maturin, which runs the workspace's program of this name.
//!
//! UniFFI's own command is a feature of the crate that the library links, which would then wait for
//! the generators in every build of the workspace.

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use driftwood_sdk_bundle::write_bindings;
use uniffi_bindgen::bindings::TargetLanguage;

#[derive(Parser)]
enum Command {
    Generate {
        #[arg(long)]
        library: PathBuf,
        #[arg(long)]
        out_dir: PathBuf,
        #[arg(long = "language", value_parser = ["python"])]
        _language: String,
        #[arg(long = "no-format")]
        _no_format: bool,
    },
}

fn main() -> Result<()> {
    let Command::Generate { library, out_dir, .. } = Command::parse();
    write_bindings(TargetLanguage::Python, &library, &out_dir)
}
