//! `bundle LIBRARY ADDON NPM OUT`, which `cargo xtask sdk` runs: rewrites the header, and writes every SDK.

use std::{env, fs, path::PathBuf};

use anyhow::{Result, bail};
use driftwood_sdk_bundle::{Language, bundle_javascript, header, header_path};

fn main() -> Result<()> {
    let [library, addon, npm, out] = &Vec::from_iter(env::args_os().skip(1).map(PathBuf::from))[..]
    else {
        bail!(
            "give the native library, Node's addon, the rest of the npm package, and a folder for the SDKs"
        );
    };
    // Touching a source would have the next build link the library again.
    let header = header()?;
    if fs::read_to_string(header_path())? != header {
        fs::write(header_path(), header)?;
    }
    bundle_javascript(npm, addon, &out.join("javascript"))?;
    Language::ALL.iter().try_for_each(|it| it.bundle(library, &out.join(it.folder())))
}
