//! Builds the npm package, but for the addon that Node loads: its TypeScript, and its WebAssembly.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};

use crate::{
    javascript,
    shell::{self, cargo, root, target},
    tools,
};

const TARGET: &str = "wasm32-unknown-unknown";
/// conda-forge has that target for this compiler, and not for the one before.
const CONDA_PACKAGES: [&str; 2] = ["rust=1.96.0", "rust-std-wasm32-unknown-unknown=1.96.0"];
const BUILD: &str =
    "rustc --locked --profile small --package driftwood-javascript --crate-type cdylib";
/// SQL is compiled by recursion. The default of 1 MB is less than a native thread has.
const STACK: &str = "-Clink-arg=-zstack-size=4194304";

/// Returns the package's folder, which is `target/npm/package`.
pub fn build() -> Result<PathBuf> {
    build_in("package")
}

/// The same, in the folder `name` beside that. A build empties its folder first, so users that run at
/// once each need their own.
pub fn build_in(name: &str) -> Result<PathBuf> {
    let home = target()?.join("npm");
    fs::create_dir_all(&home)?;
    let lock = fs::File::create(home.join("lock"))?;
    lock.lock()?;
    let mut build = cargo_for_webassembly(&home.join("rust"))?;
    build.args(["--target", TARGET, "--", STACK]).env("CARGO_TARGET_DIR", home.join("build"));
    shell::run(&mut build)?;

    let package = home.join(name);
    _ = fs::remove_dir_all(&package);
    javascript::compile_sdk(&package.join("dist"))?;
    let module = home.join("build").join(TARGET).join("small/driftwood_javascript.wasm");
    fs::copy(module, package.join("dist/driftwood.wasm"))?;
    for name in ["package.json", "README.md", "example.js"] {
        fs::copy(root().join("sdk/javascript").join(name), package.join(name))?;
    }
    fs::copy(root().join("LICENSE"), package.join("LICENSE"))?;
    Ok(package)
}

/// Starts a cluster, and serves `examples/browser-game` until Ctrl-C.
pub fn play_browser_game() -> Result<()> {
    let package = build()?;
    shell::run(&mut cargo("build --package driftwood-cli"))?;
    let mut server = Command::new("node");
    server
        .arg(root().join("examples/browser-game/server.js"))
        .arg(target()?.join("debug/driftwood"));
    shell::run(server.arg(package).arg(target()?.join("browser-game")))
}

/// Whether this machine has the WebAssembly target, or a program that gets it.
pub fn can_have_target() -> bool {
    has_target("rustc".as_ref()) || ["micromamba", "rustup"].into_iter().any(tools::is_on_path)
}

fn has_target(rustc: &Path) -> bool {
    let mut ask = Command::new(rustc);
    let folder = ask.args(["--print", "target-libdir", "--target", TARGET]).output();
    folder.is_ok_and(|it| Path::new(String::from_utf8_lossy(&it.stdout).trim()).is_dir())
}

/// The usual compiler if it has the target. Otherwise conda-forge's, which is installed in `prefix`.
fn cargo_for_webassembly(prefix: &Path) -> Result<Command> {
    if has_target("rustc".as_ref()) {
        return Ok(cargo(BUILD));
    }
    if !tools::is_on_path("micromamba") {
        shell::run(Command::new("rustup").args(["target", "add", TARGET]))
            .with_context(|| format!("install Rust's target {TARGET}, then try again"))?;
        return Ok(cargo(BUILD));
    }
    let (bin, installed) = (prefix.join("bin"), prefix.join("installed"));
    if !installed.exists() {
        _ = fs::remove_dir_all(prefix);
        let create = ["create", "--yes", "--quiet", "--channel", "conda-forge", "--prefix"];
        shell::run(Command::new("micromamba").args(create).arg(prefix).args(CONDA_PACKAGES))?;
        fs::write(installed, "")?;
    }
    let mut build = cargo(BUILD);
    // That compiler finds its own linker on the path.
    let path = env::var_os("PATH").unwrap_or_default();
    build.env("PATH", env::join_paths(env::split_paths(&path).chain([bin.clone()]))?);
    build.env("RUSTC", bin.join("rustc"));
    // rustup points this at the libraries of its own compiler.
    build.env_remove("LD_LIBRARY_PATH");
    Ok(build)
}
