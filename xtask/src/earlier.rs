//! The programs of the releases that are still served, built from the history for the cases that run two.

use std::{fs, process::Command};

use anyhow::Result;

use crate::shell::{self, cargo};

/// Every release that is still served.
const COMMITS: [&str; 2] = ["c662031f", "cd8b256e"];

const BUILD: &str = "build --release --locked --package driftwood-cli --package driftwood-sdk \
                     --package driftwood-sdk-bundle --lib --bin driftwood --bin bundle";
/// No case times these programs, and a full release build of each would add minutes to CI.
const QUICK: [(&str, &str); 3] = [
    ("CARGO_PROFILE_RELEASE_DEBUG", "0"),
    ("CARGO_PROFILE_RELEASE_LTO", "off"),
    ("CARGO_PROFILE_RELEASE_OPT_LEVEL", "1"),
];

/// An archive, or a shallow clone, lacks them.
pub fn is_in_history() -> bool {
    COMMITS.iter().all(|commit| shell::succeeds(git().args(["cat-file", "-e", commit])))
}

/// The fault cases that run one: those that name its variable.
pub fn cases() -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(shell::root().join("faults/cases"))? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.contains('-') {
            let text = fs::read_to_string(entry.path())?;
            names.extend(COMMITS.iter().any(|it| text.contains(&variable(it))).then_some(name));
        }
    }
    Ok(names)
}

/// Tells `cases` where each release's command is. Its SDKs are in `../sdk`.
pub fn provide(cases: &mut Command) -> Result<()> {
    build()?;
    for commit in COMMITS {
        cases.env(variable(commit), shell::target()?.join("earlier").join(commit).join("bin"));
    }
    Ok(())
}

/// Builds those that `target/earlier` lacks.
pub fn build() -> Result<()> {
    let home = shell::target()?.join("earlier");
    let (source, built) = (home.join("source"), home.join("build/release"));
    for commit in COMMITS {
        let (bin, sdk) = (home.join(commit).join("bin"), home.join(commit).join("sdk"));
        if bin.join("driftwood").exists() {
            continue;
        }
        _ = fs::remove_dir_all(&source);
        [&source, &bin].into_iter().try_for_each(fs::create_dir_all)?;
        shell::run(git().args(["archive", commit, "--output"]).arg(source.join("source.tar")))?;
        // The releases share their dependencies. With new times, cargo builds their own crates again.
        shell::run(Command::new("tar").args(["-xmf", "source.tar"]).current_dir(&source))?;
        let mut build = cargo(BUILD);
        build.envs(QUICK).env("CARGO_TARGET_DIR", home.join("build"));
        shell::run(build.current_dir(&source))?;
        let library = built.join("libdriftwood_sdk.so");
        shell::run(Command::new(built.join("bundle")).arg(library).arg(sdk))?;
        fs::rename(built.join("driftwood"), bin.join("driftwood"))?;
    }
    _ = fs::remove_dir_all(source);
    _ = fs::remove_dir_all(home.join("build"));
    Ok(())
}

fn variable(commit: &str) -> String {
    format!("BIN_{}", commit.to_uppercase())
}

fn git() -> Command {
    let mut git = Command::new("git");
    git.current_dir(shell::root());
    git
}
