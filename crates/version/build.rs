//! Names the commit that is being built.

#[path = "src/source.rs"]
mod source;

use std::{env, path::Path};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // A debug build names no commit, so that committing rebuilds no test.
    let mut name = "debug build".to_owned();
    if env::var("PROFILE").is_ok_and(|it| it == "release") {
        let root = Path::new("../..");
        name = source::describe(root);
        for path in source::watched(root) {
            println!("cargo::rerun-if-changed={}", path.display());
        }
    }
    println!("cargo::rustc-env=DRIFTWOOD_SOURCE={name}");
}
