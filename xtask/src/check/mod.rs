//! `cargo xtask test`: everything that a change must pass.
//!
//! What judges by the clock has cores of its own, and mostly waits on them. What only computes gives
//! way to it, and so fills those waits. The release build comes first, since the fault cases cannot
//! start without it. See `journal/ci.md`.

mod cores;
mod needs;
mod programs;
mod steps;

use std::{
    env,
    io::{self, PipeWriter, Write},
    iter,
    process::Command,
    sync::OnceLock,
    thread,
};

use anyhow::Result;
use parking_lot::Mutex;

use self::{
    cores::Priority,
    needs::Plan,
    programs::{Program, Programs},
    steps::{Steps, side_by_side},
};
use crate::{
    earlier, faults, javascript, python,
    shell::{self, cargo},
    tools,
};

const DOCUMENTATION: &str = "documentation";
const FAULT_CASES: &str = "fault cases";
const NPM_PACKAGE: &str = "npm package";
const SCRIPTS_LINTS: &str = "scripts' lints";

/// Each step that only computes starts a thread for every core. This bounds their memory.
const CORES_PER_STEP: usize = 4;
/// What a test program that may judge by the clock has to itself.
const CORES_PER_PROGRAM: usize = 4;
/// The first runs the load tool beside its edges, and a tool that is short of cores misses wrong answers.
const CORES_OF_FIRST_PROGRAM: usize = 8;
/// One such program runs for every so many cores. The fault cases have the other cores meanwhile.
const MACHINE_CORES_PER_PROGRAM: usize = 10;

/// Which tests to run.
#[derive(clap::Args)]
pub struct Options {
    /// Leave out the slowest test programs and fault cases: for use before a merge.
    #[arg(long)]
    quick: bool,
    /// Only play each fault case without its trigger. All must pass: run it before a release.
    #[arg(long, conflicts_with = "quick")]
    controls: bool,
}

/// One run of the command.
struct Check {
    plan: Plan,
    steps: Steps,
    cores: Vec<usize>,
    /// Set once the packages' step has ended.
    installed: OnceLock<()>,
    /// Set once nothing is left that would take a core from a test.
    quiet: OnceLock<()>,
}

pub fn lint_scripts() -> Result<()> {
    python::check()?;
    javascript::check()
}

pub fn run(options: &Options) -> Result<()> {
    if options.controls {
        return shell::run(fault_cases()?.env("CONTROL", "1"));
    }
    let is_ci = env::var("CI").is_ok_and(|it| it == "true");
    let plan = Plan::for_this_machine(is_ci, options.quick)?;
    announce(&plan);
    tools::install_components()?;
    let (steps, cores) = (Steps::new(shell::target()?.join("steps"))?, cores::allowed()?);
    let check = Check { plan, steps, cores, installed: OnceLock::new(), quiet: OnceLock::new() };
    check.run()?;
    let Check { plan, steps, .. } = check;
    let verdict = steps.verdict();
    list_skips("These were NOT run:", &plan);
    if options.quick {
        eprintln!("  the longer fault cases: --quick");
    }
    verdict?;
    eprintln!("\n{} passed.", if plan.skips.is_empty() { "Everything" } else { "Everything else" });
    Ok(())
}

fn announce(plan: &Plan) {
    list_skips("These will be skipped:", plan);
    if !plan.packages.is_empty() {
        eprintln!("\nThese will be installed with apt-get: {}.", plan.packages.join(", "));
    }
    eprintln!(
        "\nTools for scripts and for WebAssembly are fetched into target/, and Kotlin into ~/.m2, if need be.\n"
    );
}

fn list_skips(heading: &str, plan: &Plan) {
    if !plan.skips.is_empty() {
        eprintln!("\n{heading}");
        plan.skips.iter().for_each(|skip| eprintln!("  {skip}"));
    }
}

impl Check {
    fn run(&self) -> Result<()> {
        let mut install = xtask(&[&["install"], &*self.plan.packages].concat())?;
        let mut lint_scripts = xtask(&["lint-scripts"])?;
        let mut npm_package = xtask(&["npm"])?;
        let mut earlier_releases = xtask(&["earlier"])?;
        let lints = lints()?;
        // The fault cases hear through this pipe which cores the test programs are done with.
        let (returned, returns) = io::pipe()?;
        let mut cases = fault_cases()?;
        cases.env_remove("CONTROL").args(self.plan.arguments(FAULT_CASES)).stdin(returned);
        cases.arg("--lent").args(self.programs_cores().flatten().map(usize::to_string));

        thread::scope(|scope| {
            scope.spawn(move || {
                let is_installed = self.step("packages", &mut install);
                _ = self.installed.set(());
                cores::lower_this_thread(Priority::Idle);
                _ = is_installed && self.step(SCRIPTS_LINTS, &mut lint_scripts);
            });
            // The SDKs' tests and the fault cases ask for it too, and then find it built. It may have to install Node.
            scope.spawn(move || {
                self.installed.wait();
                cores::lower_this_thread(Priority::Low);
                self.step(NPM_PACKAGE, &mut npm_package);
            });
            let earlier = scope.spawn(move || {
                !(self.plan.runs(FAULT_CASES) && earlier::is_in_history())
                    || self.step("earlier releases", &mut earlier_releases)
            });
            scope.spawn(move || {
                cores::pin_this_thread(&self.cores);
                let is_built = self.plan.runs(FAULT_CASES)
                    && self.step("release build", &mut cargo(faults::BUILD));
                let is_built = earlier.join().expect("a step does not panic") && is_built;
                self.installed.wait();
                _ = self.quiet.set(());
                _ = is_built && self.steps.run_aloud(FAULT_CASES, &mut cases);
            });
            scope.spawn(|| {
                cores::lower_this_thread(Priority::Idle);
                side_by_side(self.width(), lints, |chain| {
                    _ = chain.into_iter().all(|(name, mut command)| self.step(name, &mut command));
                });
            });
            self.run_programs(returns)
        })
    }

    /// Builds the test programs and runs them.
    fn run_programs(&self, returns: PipeWriter) -> Result<()> {
        let build = || {
            cores::lower_this_thread(Priority::Low);
            self.step("test build", &mut cargo(programs::BUILD))
        };
        if !thread::scope(|scope| scope.spawn(build).join().expect("the build does not panic")) {
            return Ok(());
        }
        let Programs { untimed, timed } = Programs::list()?;
        let timed = timed.iter().map(|program| (&*program.source, self.command(program)));
        let examples = ("doc examples", cargo("test --workspace --doc --no-fail-fast"));
        let queue = Mutex::new(timed.chain([examples]));
        let next = || queue.lock().next();

        thread::scope(|scope| {
            scope.spawn(|| {
                cores::lower_this_thread(Priority::Idle);
                side_by_side(self.width(), untimed, |program| {
                    self.step(&program.source, &mut self.command(&program));
                });
            });
            self.quiet.wait();
            // Otherwise the first tests' syncs would wait behind gigabytes that the builds wrote.
            shell::run(Command::new("sync").arg("-f").arg(shell::target()?))?;
            for own in self.programs_cores() {
                let (mut returns, first) = (returns.try_clone()?, next());
                scope.spawn(move || {
                    cores::pin_this_thread(own);
                    for (name, mut command) in first.into_iter().chain(iter::from_fn(next)) {
                        self.step(name, &mut command);
                    }
                    // The fault cases may have ended.
                    _ = returns.write_all(format!("{}\n", cores::list(own)).as_bytes());
                });
            }
            Ok(())
        })
    }

    /// The cores of each test program that runs at one time.
    fn programs_cores(&self) -> impl Iterator<Item = &[usize]> {
        let programs = (self.cores.len() / MACHINE_CORES_PER_PROGRAM).max(1);
        let (rest, first) =
            self.cores.split_at(self.cores.len().saturating_sub(CORES_OF_FIRST_PROGRAM));
        iter::once(first).chain(rest.rchunks(CORES_PER_PROGRAM)).take(programs)
    }

    /// How many steps that only compute may run at once.
    fn width(&self) -> usize {
        self.cores.len().div_ceil(CORES_PER_STEP)
    }

    fn command(&self, program: &Program) -> Command {
        let mut command = program.command();
        command.args(self.plan.arguments(&program.source));
        command
    }

    /// Says whether the step passed, or is skipped.
    fn step(&self, name: &str, command: &mut Command) -> bool {
        !self.plan.runs(name) || self.steps.run_logged(name, command)
    }
}

/// The steps of one chain run in order, until one fails.
fn lints() -> Result<Vec<Vec<(&'static str, Command)>>> {
    // Cargo locks a folder while it builds there, so the lints have their own.
    let folder = shell::target()?.join("lints");
    let lint = |arguments| {
        let mut command = cargo(arguments);
        command.env("CARGO_TARGET_DIR", &folder).env("RUSTDOCFLAGS", "-D warnings");
        command
    };
    Ok(vec![
        vec![
            ("format", lint("fmt --all --check")),
            ("lints", lint("clippy --profile chores --workspace --all-targets -- -D warnings")),
            // Libraries only: the `driftwood` command and library would write to the same folder.
            (DOCUMENTATION, lint("doc --profile chores --workspace --lib --no-deps")),
        ],
        vec![("planted bugs' types", xtask(&["mutants", "--check"])?)],
    ])
}

fn fault_cases() -> Result<Command> {
    let mut command = xtask(&["faults", "--logs"])?;
    command.arg(shell::target()?.join("steps/faults"));
    Ok(command)
}

/// Another chore, in a process of its own so that its output can be kept apart.
fn xtask(arguments: &[&str]) -> Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(arguments);
    Ok(command)
}
