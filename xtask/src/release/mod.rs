//! `cargo xtask release`: builds all that is shipped, for this machine's platform, in `target/dist`.

mod image;

use std::{
    env::consts::{ARCH, OS},
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};
use driftwood_packages::python_program;

use crate::{
    sdk,
    shell::{self, cargo, root, target},
    tools,
};

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Each program or file that a release is built with, and the Debian package that has it.
const TO_BUILD: &[(&str, &str)] = &[
    ("javac", "default-jdk-headless"),
    ("mvn", "maven"),
    ("python3", "python3"),
    ("umoci", "umoci"),
    (image::ROOT_CERTIFICATES, "ca-certificates"),
];

/// The same, for `--check`.
const TO_CHECK: &[(&str, &str)] = &[("jq", "jq"), ("mcs", "mono-mcs"), ("mono", "mono-runtime")];

#[derive(clap::Args)]
pub struct Options {
    /// Then install each file outside the checkout, and sync a device with it against real edges.
    #[arg(long)]
    check: bool,
}

pub fn run(options: &Options) -> Result<()> {
    ensure!(OS == "linux", "a release is built on Linux. Elsewhere, try `cargo xtask sdk`");
    tools::install_programs(TO_BUILD)?;
    if options.check {
        tools::install_programs(TO_CHECK)?;
    }
    let dist = target()?.join("dist");
    _ = fs::remove_dir_all(&dist);
    fs::create_dir(&dist)?;
    let file = |name, ending| dist.join(format!("{name}-{VERSION}-{OS}-{ARCH}{ending}"));

    let command = build_command()?;
    fs::copy(&command, file("driftwood", ""))?;
    image::build(&command, &file("driftwood-image", ".tar"))?;
    let sdks = sdk::build()?;
    pack(&sdks.join("c"), "driftwood-c", &file("driftwood-c", ".tar.gz"))?;
    // Unity takes npm's form of archive, whose folder has this name.
    pack(&sdks.join("unity"), "package", &file("org.driftwood.sdk", ".tgz"))?;
    pack(&sdks.join("javascript"), "package", &file("driftwood-npm", ".tgz"))?;
    fs::copy(build_jar(&sdks.join("kotlin"))?, file("driftwood", ".jar"))?;
    fs::copy(sdks.join("kotlin/pom.xml"), dist.join(format!("driftwood-{VERSION}.pom")))?;
    build_wheel(&dist)?;
    fs::copy(root().join("LICENSE"), dist.join("LICENSE"))?;
    // Last, so that a folder with checksums is a whole release.
    write_checksums(&dist)?;
    eprintln!("\nThe release is in {}.", dist.display());

    if options.check {
        let check = || shell::outside_cargo(root().join("xtask/check-release.sh"));
        shell::run(check().arg(&dist))?;
        if root().join(".git").exists() {
            shell::run(check().arg("--from-git"))?;
        } else {
            eprintln!("SKIPPED: installing from a git URL, since this is no clone");
        }
    }
    Ok(())
}

/// Links statically, so that one file serves any distribution, and the image needs no base.
fn build_command() -> Result<PathBuf> {
    let mut build = cargo("rustc --release --locked --package driftwood-cli --bin driftwood");
    shell::run(build.args(["--", "-Ctarget-feature=+crt-static", "-Cstrip=symbols"]))?;
    Ok(target()?.join("release/driftwood"))
}

fn build_jar(project: &Path) -> Result<PathBuf> {
    let platform = format!("-Djna.platform={OS}-{}", ARCH.replace('_', "-"));
    let goals = ["--batch-mode", "--quiet", &platform, "package"];
    shell::run(Command::new("mvn").current_dir(project).args(goals))?;
    Ok(project.join(format!("target/driftwood-{VERSION}.jar")))
}

/// Maturin takes the wheel's platform tag from the symbols that the library needs.
fn build_wheel(dist: &Path) -> Result<()> {
    let maturin = python_program(&target()?.join("tools/maturin"), "maturin", "1.17.3")?;
    let mut build = shell::outside_cargo(maturin);
    build.current_dir(root().join("sdk/python")).args(["build", "--out"]).arg(dist);
    shell::run(sdk::with_small_sqlite(&mut build))
}

/// Writes `folder` to a compressed `archive`, in which it is called `name`.
fn pack(folder: &Path, name: &str, archive: &Path) -> Result<()> {
    let mut tar = Command::new("tar");
    tar.args(["--owner=0", "--group=0", "--sort=name", &format!(r"--transform=s/^\./{name}/")]);
    shell::run(tar.arg("-czf").arg(archive).arg("-C").arg(folder).arg("."))
}

fn write_checksums(dist: &Path) -> Result<()> {
    let names = fs::read_dir(dist)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.sort();
    let sums = File::create(dist.join("SHA256SUMS"))?;
    shell::run(Command::new("sha256sum").current_dir(dist).args(names).stdout(sums))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_manifest_names_this_release() -> Result<()> {
        for (path, text) in [
            ("sdk/kotlin/pom.xml", format!("\n  <version>{VERSION}</version>")),
            ("sdk/javascript/package.json", format!(r#""version": "{VERSION}""#)),
            ("sdk/unity/package.json", format!(r#""version": "{VERSION}""#)),
            ("deploy/kubernetes/driftwood.yaml", format!("image: driftwood:{VERSION}\n")),
        ] {
            assert!(fs::read_to_string(root().join(path))?.contains(&text), "{path} lacks {text}");
        }
        Ok(())
    }

    #[test]
    fn an_archive_unpacks_under_its_name_and_the_checksums_notice_a_change() -> Result<()> {
        let dist = tempfile::tempdir()?;
        let passes =
            |script| shell::succeeds(Command::new("sh").current_dir(&dist).args(["-c", script]));
        pack(&root().join("sdk/unity"), "package", &dist.path().join("a.tgz"))?;
        write_checksums(dist.path())?;
        assert!(passes("sha256sum -c SHA256SUMS && tar -tzf a.tgz package/package.json"));
        assert!(!passes("echo >> a.tgz; sha256sum -c SHA256SUMS"));
        Ok(())
    }
}
