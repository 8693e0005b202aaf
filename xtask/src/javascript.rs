//! Lints the JavaScript and TypeScript, checks their types, and checks the console's libraries.
//!
//! The tools and their settings are in `xtask/javascript`, and are installed in `target/javascript`.

use std::{fs, path::Path, process::Command};

use anyhow::{Result, ensure};

use crate::{
    shell::{self, root},
    tools,
};

/// Each program that the checks run, and the Debian package that has it.
pub const PROGRAMS: &[(&str, &str)] = &[("node", "nodejs"), ("npm", "npm")];

/// Each file in the console's `vendor`, and where npm has it.
const VENDORED: [(&str, &str); 4] = [
    ("dagre.js", "@dagrejs/dagre/dist/dagre.esm.js"),
    ("dagre.LICENSE.txt", "@dagrejs/dagre/LICENSE"),
    ("preact.js", "preact/dist/preact.mjs"),
    ("preact.LICENSE.txt", "preact/LICENSE"),
];

pub fn check() -> Result<()> {
    let home = root().join("target/javascript");
    let _turn = install(&home)?;
    let modules = home.join("node_modules");
    for (name, source) in VENDORED {
        let (copy, source) =
            (root().join("crates/edge/console/vendor").join(name), modules.join(source));
        ensure!(fs::read(&copy)? == fs::read(&source)?, "copy {source:?} to {copy:?}");
    }
    let run = |program: &Path, arguments: &str| {
        shell::run(Command::new(program).current_dir(root()).args(arguments.split(' ')))
    };
    run(
        &modules.join(".bin/eslint"),
        "--config target/javascript/eslint.config.js crates/edge/console xtask/javascript \
         sdk/javascript/example.js sdk/tests/javascript examples/browser-game",
    )?;
    run(Path::new("node"), "target/javascript/api-types.js")?;
    run(&modules.join(".bin/tsc"), "--project target/javascript")?;
    run(&modules.join(".bin/tsc"), "--project target/javascript/sdk --noEmit")?;
    run(
        &modules.join(".bin/eslint"),
        "--config target/javascript/eslint.config.js target/javascript/sdk/src",
    )
}

/// Writes the npm package's scripts and declarations to `out`.
pub fn compile_sdk(out: &Path) -> Result<()> {
    let home = root().join("target/javascript");
    let _turn = install(&home)?;
    let mut tsc = Command::new(home.join("node_modules/.bin/tsc"));
    shell::run(tsc.arg("--project").arg(home.join("sdk")).arg("--outDir").arg(out))
}

/// Also copies the package's sources to where they find those modules. Nobody else changes `home`
/// until the file that it returns is closed.
fn install(home: &Path) -> Result<fs::File> {
    fs::create_dir_all(home)?;
    let turn = fs::File::create(home.join("turn"))?;
    turn.lock()?;
    tools::install_programs(PROGRAMS)?;
    _ = fs::remove_dir_all(home.join("sdk"));
    shell::run(
        Command::new("cp").arg("-R").arg(root().join("sdk/javascript")).arg(home.join("sdk")),
    )?;
    for file in fs::read_dir(root().join("xtask/javascript"))? {
        let file = file?;
        fs::copy(file.path(), home.join(file.file_name()))?;
    }
    // `npm ci` empties `node_modules`, so this copy is there only after it has succeeded.
    let (lock, installed) =
        (fs::read(home.join("package-lock.json"))?, home.join("node_modules/lock"));
    if fs::read(&installed).ok().as_ref() != Some(&lock) {
        let options = ["ci", "--ignore-scripts", "--no-audit", "--no-fund"];
        shell::run(Command::new("npm").current_dir(home).args(options))?;
        fs::write(installed, lock)?;
    }
    Ok(turn)
}
