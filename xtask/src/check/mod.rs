//! `cargo xtask test`: everything that a change must pass, in two phases.
//!
//! First, side by side, all that a busy machine cannot fail: installing, building, linting, and the
//! tests that only compute. Then, one at a time, all that judges by the clock. See `journal/ci.md`.

mod needs;
mod programs;
mod steps;

use std::{env, process::Command, thread};

use anyhow::Result;

use self::{
    needs::Plan,
    programs::Programs,
    steps::{Steps, side_by_side},
};
use crate::{
    earlier, faults, javascript, python,
    shell::{self, cargo},
    tools,
};

const FAULT_CASES: &str = "fault cases";
const SCRIPTS_LINTS: &str = "scripts' lints";

/// Each step that shares the machine starts a thread for every core. This bounds their memory.
const CORES_PER_STEP: usize = 4;

pub fn lint_scripts() -> Result<()> {
    python::check()?;
    javascript::check()
}

pub fn run() -> Result<()> {
    let is_ci = env::var("CI").is_ok_and(|it| it == "true");
    let plan = Plan::for_this_machine(is_ci)?;
    announce(&plan);
    tools::install_components()?;
    let steps = Steps::new(shell::target()?.join("steps"))?;
    if let Some(programs) = run_untimed(&steps, &plan)? {
        // Otherwise the first tests' syncs would wait behind gigabytes that the builds wrote.
        shell::run(Command::new("sync").arg("-f").arg(shell::target()?))?;
        for program in programs.alone.iter().filter(|it| plan.runs(&it.source)) {
            let name = &program.source;
            steps.run_alone(name, program.command().args(plan.arguments(name)));
        }
        steps.run_alone("doc examples", &mut cargo("test --workspace --doc --no-fail-fast"));
        if plan.runs(FAULT_CASES) {
            steps.run_alone(FAULT_CASES, xtask(&["faults"])?.args(plan.arguments(FAULT_CASES)));
        }
    }
    let verdict = steps.verdict();
    list_skips("These were NOT run:", &plan);
    verdict?;
    eprintln!("\n{} passed.", if plan.skips.is_empty() { "Everything" } else { "Everything else" });
    Ok(())
}

fn announce(plan: &Plan) {
    list_skips("On this machine, these will be skipped:", plan);
    if !plan.packages.is_empty() {
        eprintln!("\nThese will be installed with apt-get: {}.", plan.packages.join(", "));
    }
    eprintln!(
        "\nLinters for scripts are fetched into target/, and Kotlin into ~/.m2, if need be.\n"
    );
}

fn list_skips(heading: &str, plan: &Plan) {
    if !plan.skips.is_empty() {
        eprintln!("\n{heading}");
        plan.skips.iter().for_each(|skip| eprintln!("  {skip}"));
    }
}

/// The first phase. Gives no programs if they do not build.
fn run_untimed(steps: &Steps, plan: &Plan) -> Result<Option<Programs>> {
    // Cargo locks a folder while it builds there, so the lints have their own.
    let lints = shell::target()?.join("lints");
    let lint = |arguments| {
        let mut command = cargo(arguments);
        command.env("CARGO_TARGET_DIR", &lints).env("RUSTDOCFLAGS", "-D warnings");
        command
    };
    // The steps of one chain run in order, until one fails.
    let mut chains = vec![
        vec![
            ("format", lint("fmt --all --check")),
            ("lints", lint("clippy --workspace --all-targets -- -D warnings")),
            // Libraries only: the `driftwood` command and library would write to the same folder.
            ("documentation", lint("doc --workspace --lib --no-deps")),
        ],
        vec![
            ("packages", xtask(&[&["install"], &*plan.packages].concat())?),
            (SCRIPTS_LINTS, xtask(&["lint-scripts"])?),
        ],
        vec![("planted bugs' types", xtask(&["mutants", "--check"])?)],
    ];
    if plan.runs(FAULT_CASES) {
        chains.push(vec![("release build", cargo(faults::BUILD))]);
        if earlier::is_in_history() {
            for commit in earlier::COMMITS {
                chains.push(vec![(commit, xtask(&["build-earlier", commit])?)]);
            }
        }
    }

    let width = thread::available_parallelism()?.get().div_ceil(CORES_PER_STEP);
    let run_chain = |chain: Vec<(&str, Command)>| {
        _ = chain
            .into_iter()
            .all(|(name, mut command)| !plan.runs(name) || steps.run_beside(name, &mut command));
    };
    thread::scope(|scope| {
        scope.spawn(|| side_by_side(width, chains, run_chain));
        if !steps.run_beside("test build", &mut cargo(programs::BUILD)) {
            return Ok(None);
        }
        let programs = Programs::list()?;
        side_by_side(width, Vec::from_iter(&programs.untimed), |program| {
            steps.run_beside(&program.source, &mut program.command());
        });
        Ok(Some(programs))
    })
}

/// Another chore, in a process of its own so that its output can be kept apart.
fn xtask(arguments: &[&str]) -> Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(arguments);
    Ok(command)
}
