//! `cargo xtask fuzz`: libFuzzer on each target in `crates/fuzz`, one core each.

use std::{
    fs::{self, File},
    num::NonZero,
    process::Command,
    sync::Mutex,
    thread,
};

use anyhow::{Context, Result, ensure};

use crate::shell::{self, cargo, root};

/// Overflow checks stay on, so that a number that wraps is a crash.
const BUILD: &str = "fuzz build --sanitizer none --debug-assertions --codegen-units 16";
/// No input of a few kilobytes may cost this much.
const LIMITS: &str = "-max_len=8192 -timeout=30 -rss_limit_mb=1024 -print_final_stats=1";

#[derive(clap::Args)]
pub struct Options {
    /// Folders of fuzz/seeds [default: all].
    targets: Vec<String>,
    /// For each target.
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// Targets at once [default: one for each core].
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
}

pub fn run(options: &Options) -> Result<()> {
    let known = fs::read_dir(root().join("fuzz/seeds"))?;
    let mut known: Vec<_> = known.flatten().flat_map(|it| it.file_name().into_string()).collect();
    known.sort();
    let targets = if options.targets.is_empty() { &known } else { &options.targets };
    ensure!(targets.iter().all(|it| known.contains(it)), "the targets are {}", known.join(", "));
    build()?;

    let jobs = options.jobs.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    eprintln!(
        "\nFuzzing {} targets, {jobs} at once, for {} s each.",
        targets.len(),
        options.seconds
    );
    let (waiting, failed) = (Mutex::new(targets.iter()), Mutex::new(Vec::new()));
    let next = || waiting.lock().unwrap().next();
    let work = || {
        while let Some(target) = next() {
            match fuzz(target, options.seconds) {
                Ok(runs) => println!("{target:<14} {runs:>11} runs, no crash"),
                Err(error) => {
                    println!("{target:<14} FAILED: {error:#}");
                    failed.lock().unwrap().push(target);
                }
            }
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
    ensure!(
        failed.into_inner().unwrap().is_empty(),
        "fix each crash, and commit its input in fuzz/crashes, which the tests replay"
    );
    Ok(())
}

pub fn rewrite_seeds() -> Result<()> {
    let mut test = cargo("test --package driftwood-fuzz --test corpus what_is_written_today");
    shell::run(test.env("DRIFTWOOD_REWRITE_GOLDEN", "1"))
}

fn build() -> Result<()> {
    if !cargo("fuzz --version").output().is_ok_and(|output| output.status.success()) {
        shell::run(&mut cargo("install cargo-fuzz --locked"))?;
    }
    // So that what is fuzzed has the dependencies that are shipped.
    fs::copy(root().join("Cargo.lock"), root().join("fuzz/Cargo.lock"))?;
    shell::run(cargo(BUILD).args(["--target", &host()?, "--target-dir", "fuzz/target"]))
}

fn host() -> Result<String> {
    let output = Command::new("rustc").args(["--print", "host-tuple"]).output()?;
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

/// Runs one target, and gives the number of inputs that it tried.
fn fuzz(target: &str, seconds: u64) -> Result<String> {
    let folder = root().join("fuzz");
    let [corpus, seeds, crashes] =
        ["corpus", "seeds", "crashes"].map(|it| folder.join(it).join(target));
    let log = folder.join("logs").join(target).with_extension("log");
    [&corpus, &crashes, &folder.join("logs")].into_iter().try_for_each(fs::create_dir_all)?;
    let status = Command::new("nice")
        .arg(folder.join("target").join(host()?).join("release/driftwood"))
        .env("DRIFTWOOD_FUZZ_TARGET", target)
        .args(LIMITS.split(' '))
        .arg(format!("-max_total_time={seconds}"))
        .arg(format!("-artifact_prefix={}/", crashes.display()))
        .args([corpus, seeds])
        .stderr(File::create(&log)?)
        .status()?;
    let text = String::from_utf8_lossy(&fs::read(&log)?).into_owned();
    let runs = text.lines().find_map(|line| line.strip_prefix("stat::number_of_executed_units: "));
    let runs = runs.filter(|_| status.success()).map(str::to_owned);
    runs.with_context(|| format!("see {}", log.display()))
}

/// Records today's descriptor and transcripts as those of `release`, which must be new.
pub fn freeze(release: &str) -> Result<()> {
    let folder = root().join("crates/wire/frozen").join(release);
    anyhow::ensure!(!folder.exists(), "{release} is frozen already; name a new release");
    std::fs::create_dir_all(&folder)?;
    let mut test = cargo("test --workspace --lib --test compatibility released_");
    // Half a release would fail every later test, and could not be frozen again.
    shell::run(test.env("DRIFTWOOD_FREEZE", release))
        .inspect_err(|_| _ = fs::remove_dir_all(folder))
}
