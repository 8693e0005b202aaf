//! `cargo xtask upgrade`: a rolling upgrade and a rollback under load, with every answer checked.
//!
//! The second build is a copy of the source with the edits in `next-release.toml`, so no shipped code knows of it.
//! With `--from`, the first build is an earlier release instead, and the second is this source.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::{
    mutants,
    shell::{self, cargo},
};

#[derive(clap::Args)]
pub struct Options {
    /// Use debug builds, which are quicker to make.
    #[arg(long)]
    debug: bool,
    /// Upgrade from the release whose `driftwood-lab` is in this folder, with no rollback.
    #[arg(long, value_name = "FOLDER")]
    from: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: PathBuf,
    after: String,
    add: String,
}

pub fn run(options: &Options) -> Result<()> {
    let (profile, folder) = if options.debug { ("dev", "debug") } else { ("release", "release") };
    let target = shell::target()?;
    if let Some(release) = &options.from {
        shell::run(cargo("build --workspace --bins --profile").arg(profile))?;
        let earlier = release.join("driftwood-lab").canonicalize();
        let earlier =
            earlier.with_context(|| format!("no driftwood-lab in {}", release.display()))?;
        return upgrade_from(&earlier, &target.join(folder).join("driftwood-lab"));
    }
    let copy = target.join("next-release");
    mutants::write_copy(&copy, edited_files()?)?;

    // Both use one target folder, so that dependencies are built once. Their versions keep their own crates
    // apart. The real one comes last, so that its program stays there.
    let (next, present) = (copy.join("next-lab"), copy.join("present-lab"));
    for (source, program) in [(&*copy, &next), (shell::root(), &present)] {
        let mut build = cargo("build --workspace --bin driftwood-lab --profile");
        shell::run(build.arg(profile).current_dir(source).env("CARGO_TARGET_DIR", &target))?;
        fs::copy(target.join(folder).join("driftwood-lab"), program)?;
    }

    // The load tool plays the phones, so they are games of its own build.
    for (story, first, second) in [
        ("Old games, while the edges are upgraded and rolled back", &present, &next),
        ("New games, while the edges are rolled back and upgraded", &next, &present),
    ] {
        eprintln!("\n{story}:");
        shell::run(load(first).arg("--restart-with").args([second, first]))?;
    }
    Ok(())
}

/// An earlier release may refuse a folder that `present` has written, so no edge goes back.
fn upgrade_from(earlier: &Path, present: &Path) -> Result<()> {
    eprintln!("\nOld games, while the edges are upgraded:");
    shell::run(load(earlier).arg("--restart-with").arg(present))?;
    eprintln!("\nNew games, while the edges are upgraded:");
    shell::run(load(present).arg("--edge-program").arg(earlier).arg("--restart-with").arg(present))
}

fn load(program: &Path) -> Command {
    let mut load = Command::new(program);
    load.args(["load", "workloads/upgrade.toml", "--idle", "1"]).current_dir(shell::root());
    load
}

/// The new text of each file that the next release changes.
fn edited_files() -> Result<BTreeMap<PathBuf, String>> {
    let lists: BTreeMap<String, Vec<Edit>> = toml::from_str(include_str!("../next-release.toml"))?;
    let mut files = BTreeMap::new();
    for Edit { file, after, add } in lists.into_values().flatten() {
        let read = || fs::read_to_string(shell::root().join(&file));
        let text = files.remove(&file).map_or_else(read, Ok).context(file.display().to_string())?;
        ensure!(
            text.matches(&after).count() == 1,
            "{} no longer has `{after}` exactly once; update xtask/next-release.toml",
            file.display()
        );
        files.insert(file, text.replace(&after, &format!("{after}{add}")));
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_edit_of_the_next_release_finds_its_place() {
        super::edited_files().unwrap();
    }
}
