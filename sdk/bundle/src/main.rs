//! `bundle LIBRARY OUT [NPM ADDON]`: rewrites the header, and writes the SDKs. `cargo xtask sdk` also gives
//! the parts of the npm package, which the fault cases do without.

use std::{env, fs, path::PathBuf};

use anyhow::{Result, bail};
use driftwood_sdk_bundle::{Language, bundle_javascript, header, header_path};

fn main() -> Result<()> {
    let paths = Vec::from_iter(env::args_os().skip(1).map(PathBuf::from));
    let [library, out, javascript @ ..] = &paths[..] else {
        bail!("give the native library, and a folder for the SDKs");
    };
    // Touching a source would have the next build link the library again.
    let header = header()?;
    if fs::read_to_string(header_path())? != header {
        fs::write(header_path(), header)?;
    }
    match javascript {
        [] => {}
        [npm, addon] => bundle_javascript(npm, addon, &out.join("javascript"))?,
        _ => bail!("for JavaScript, give the npm package's folder and Node's addon"),
    }
    Language::ALL.iter().try_for_each(|it| it.bundle(library, &out.join(it.folder())))
}
