//! The project's chores, one a file. To add one, add a variant of `Chore` and a module.

mod api;
mod check;
mod demo;
mod earlier;
mod faults;
mod fuzz;
mod javascript;
#[cfg(test)]
mod known_issues;
#[cfg(test)]
mod links;
mod mutants;
mod npm;
mod python;
mod release;
mod sdk;
mod shell;
mod tools;
mod upgrade;

use std::{num::NonZeroUsize, process::ExitCode};

use clap::Parser;

/// Driftwood's chores.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    /// Start a cluster, and serve a page that shows Pinecrest's ads offline.
    BrowserGame,
    /// Take phones offline, kill an edge, bring them back, and check every count.
    #[command(disable_help_flag = true)]
    Demo {
        /// For the demo: try --help.
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Build the earlier releases that the fault cases run, as a step of `test`.
    #[command(hide = true)]
    Earlier,
    /// Play the fault cases in faults/ on real processes: all, or those named. Needs root.
    #[command(disable_help_flag = true)]
    Faults {
        /// For faults/run: try --help.
        #[arg(allow_hyphen_values = true)]
        words: Vec<String>,
    },
    /// Fuzz every decoder, or those that are named. Needs a C++ compiler.
    Fuzz(fuzz::Options),
    /// Test a real edge against docs/openapi.json, with Schemathesis. Needs Python 3.
    FuzzApi(api::Options),
    /// Freeze the messages of a release, which all later ones must then understand.
    Freeze {
        /// The release, such as 0.2.0.
        release: String,
    },
    /// Write the golden files in fuzz/seeds afresh, after a change of format that was meant.
    Golden,
    /// Install Debian's packages, as a step of `test`.
    #[command(hide = true)]
    Install { packages: Vec<String> },
    /// Lint the Python and JavaScript files, and check their types.
    LintScripts,
    /// Plant bugs in a scratch copy, one at a time, and show which checks catch each.
    Mutants {
        /// From xtask/mutants.toml. Without any, all of them.
        names: Vec<String>,
        /// Only check that every planted bug compiles.
        #[arg(long, conflicts_with = "names")]
        check: bool,
        /// Only build the tests, for a later run.
        #[arg(long, conflicts_with_all = ["names", "check"])]
        build: bool,
        /// How many to play at once. Each should have about three cores.
        #[arg(long, default_value = "1")]
        jobs: NonZeroUsize,
    },
    /// Build the npm package without Node's addon, in target/npm/package.
    #[command(hide = true)]
    Npm {
        /// Build it in target/npm/faults, for the fault cases.
        #[arg(long)]
        for_faults: bool,
    },
    /// Build the command, its container image and the SDKs' packages, in target/dist.
    Release(release::Options),
    /// Build the SDKs for C, Unity, Kotlin, Python, JavaScript and Swift, in target/sdk.
    Sdk,
    /// Check format, lints, tests, doc examples and documentation, and play the fault cases.
    Test(check::Options),
    /// Upgrade edges one by one under load, to a build with other messages, and roll them back.
    Upgrade(upgrade::Options),
}

fn main() -> ExitCode {
    let outcome = match Chore::parse() {
        Chore::BrowserGame => npm::play_browser_game(),
        Chore::Demo { arguments } => demo::run(&arguments),
        Chore::Earlier => earlier::build(),
        Chore::Faults { words } => faults::run(&words),
        Chore::Fuzz(options) => fuzz::run(&options),
        Chore::FuzzApi(options) => api::run(&options),
        Chore::Freeze { release } => fuzz::freeze(&release),
        Chore::Golden => fuzz::rewrite_seeds(),
        Chore::Install { packages } => {
            packages.iter().try_for_each(|it| driftwood_packages::install(it))
        }
        Chore::LintScripts => check::lint_scripts(),
        Chore::Mutants { check: true, .. } => mutants::check_types(),
        Chore::Mutants { build: true, .. } => mutants::build().map(drop),
        Chore::Mutants { names, jobs, .. } => mutants::run(&names, jobs),
        Chore::Npm { for_faults: true } => npm::build_in("faults").map(drop),
        Chore::Npm { for_faults: false } => npm::build().map(drop),
        Chore::Release(options) => release::run(&options),
        Chore::Sdk => sdk::build().map(drop),
        Chore::Test(options) => check::run(&options),
        Chore::Upgrade(options) => upgrade::run(&options),
    };
    // Returning the error would print a backtrace of this program under the real failure.
    outcome
        .inspect_err(|error| eprintln!("\nerror: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
