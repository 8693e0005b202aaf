//! What some tests need of a machine, and so what a run installs and what it skips.

use std::{cell::LazyCell, fmt, fs, path::Path, process::Command};

use anyhow::Result;

use super::{
    DOCUMENTATION, FAULT_CASES, NPM_PACKAGE, SCRIPTS_LINTS,
    programs::{CLI, LAB, POSTGRES, SDK, SERVERS, STORIES, TIMED},
};
use crate::{earlier, faults, javascript, npm, shell, tools};

/// Those tests of a step whose names contain one of `filters`. With no filter, the whole step.
#[derive(Clone, Copy)]
struct Tests {
    step: &'static str,
    filters: &'static [&'static str],
}

const fn tests(step: &'static str, filters: &'static [&'static str]) -> Tests {
    Tests { step, filters }
}

#[derive(Clone, Copy)]
enum Need {
    /// Each program, and the Debian package that has it.
    Programs(&'static [(&'static str, &'static str)]),
    PythonEnvironments,
    TargetOnDisk,
    VarTmpOnDisk,
    NamespacesAndLoopDevices,
    Postgresql18,
    WebAssembly,
}

const POSTGRESQL: Need = Need::Programs(&[("pg_ctlcluster", "postgresql")]);

const NEEDS: &[(Tests, Need)] = &[
    (tests(SCRIPTS_LINTS, &[]), Need::Programs(javascript::PROGRAMS)),
    (tests(SCRIPTS_LINTS, &[]), Need::PythonEnvironments),
    (
        tests(CLI, &["console::"]),
        Need::Programs(&[("chromium", "chromium"), ("chromedriver", "chromium-driver")]),
    ),
    (
        tests(CLI, &["deploy::prometheus_finds", "deploy::the_alerts_fire"]),
        Need::Programs(&[("promtool", "prometheus")]),
    ),
    (tests(CLI, &["deploy::the_systemd_unit"]), Need::Programs(&[("systemd-analyze", "systemd")])),
    (tests(CLI, &["deploy::the_statefulset"]), Need::PythonEnvironments),
    (tests(CLI, &["follow::", "tutorial::the_example_of_targeted_ads"]), POSTGRESQL),
    (tests(NPM_PACKAGE, &[]), Need::Programs(javascript::PROGRAMS)),
    (tests(NPM_PACKAGE, &[]), Need::WebAssembly),
    (tests(SDK, &["javascript::"]), Need::Programs(javascript::PROGRAMS)),
    (tests(SDK, &["javascript::"]), Need::WebAssembly),
    (tests(SDK, &["javascript::chromium"]), Need::Programs(&[("chromium", "chromium")])),
    (tests(SDK, &["javascript::firefox"]), Need::Programs(&[("firefox-esr", "firefox-esr")])),
    (tests(SDK, &["a_python_game"]), Need::Programs(&[("python3", "python3")])),
    (
        tests(SDK, &["a_kotlin_game"]),
        Need::Programs(&[("java", "default-jdk-headless"), ("mvn", "maven")]),
    ),
    (
        tests(SDK, &["a_c_sharp_game"]),
        Need::Programs(&[("mcs", "mono-mcs"), ("mono", "mono-runtime")]),
    ),
    (
        tests(SERVERS, &["the_rivals"]),
        Need::Programs(&[
            ("/usr/sbin/pgbouncer", "pgbouncer"),
            ("/usr/bin/redis-server", "redis-server"),
        ]),
    ),
    (tests(SERVERS, &["the_rivals"]), POSTGRESQL),
    (tests(POSTGRES, &[]), POSTGRESQL),
    (tests(CLI, &["exporter::postgresql"]), POSTGRESQL),
    (tests(SERVERS, &[]), Need::VarTmpOnDisk),
    (tests(LAB, &["audit::", "cluster_faults::"]), Need::TargetOnDisk),
    (tests(LAB, &["phone::"]), Need::VarTmpOnDisk),
    (tests(TIMED, &["load::behind_nginx"]), Need::Programs(&[("/usr/sbin/nginx", "nginx")])),
    (tests(TIMED, &[]), Need::TargetOnDisk),
    (tests(FAULT_CASES, faults::POSTGRESQL_18_CASES), Need::Postgresql18),
    (tests(FAULT_CASES, &[]), Need::NamespacesAndLoopDevices),
    (tests(FAULT_CASES, &[]), Need::Programs(faults::PROGRAMS)),
    (tests(FAULT_CASES, &[]), Need::WebAssembly),
];

/// What a quick run leaves out, besides the fault cases that take longer than [`QUICK_CASE_S`].
const SLOW: [&str; 4] = [DOCUMENTATION, SERVERS, STORIES, TIMED];
const QUICK_CASE_S: &str = "5";

/// How a machine falls short of a need.
enum Lack {
    Packages(Vec<&'static str>),
    /// What no package can mend.
    Other(String),
}

impl Need {
    fn lack(self) -> Result<Option<Lack>> {
        Ok(match self {
            Self::Programs(programs) => {
                let missing = programs.iter().filter(|(program, _)| !tools::is_on_path(program));
                let packages = Vec::from_iter(missing.map(|(_, package)| *package));
                (!packages.is_empty()).then_some(Lack::Packages(packages))
            }
            Self::PythonEnvironments => {
                let works =
                    shell::succeeds(Command::new("python3").args(["-c", "import ensurepip"]));
                (!works).then(|| Lack::Packages(vec!["python3-venv"]))
            }
            Self::Postgresql18 => (!faults::can_have_postgresql_18())
                .then(|| Lack::Other("they need micromamba, to install PostgreSQL 18".into())),
            Self::WebAssembly => (!npm::can_have_target())
                .then(|| Lack::Other("they need Rust's target wasm32-unknown-unknown".into())),
            Self::TargetOnDisk => lack_of_disk(&shell::target()?.join("tmp"))?,
            Self::VarTmpOnDisk => lack_of_disk(Path::new("/var/tmp"))?,
            Self::NamespacesAndLoopDevices => {
                faults::check_machine().err().map(|why| Lack::Other(why.to_string()))
            }
        })
    }
}

fn lack_of_disk(folder: &Path) -> Result<Option<Lack>> {
    fs::create_dir_all(folder)?;
    let kind = Command::new("stat").args(["-f", "-c", "%T"]).arg(folder).output()?.stdout;
    let why = format!("they need a real disk, and {} is a tmpfs", folder.display());
    Ok((kind == b"tmpfs\n").then_some(Lack::Other(why)))
}

/// What a run on this machine installs and skips.
#[derive(Default)]
pub struct Plan {
    /// Debian's packages.
    pub packages: Vec<&'static str>,
    pub skips: Vec<Skip>,
    is_quick: bool,
}

/// Tests that are not run, and why.
pub struct Skip {
    tests: Tests,
    why: String,
}

impl Plan {
    /// Installs nothing yet. CI skips nothing: there, what is lacking fails a test.
    pub fn for_this_machine(is_ci: bool, is_quick: bool) -> Result<Self> {
        let mut lacks = Vec::new();
        for (tests, need) in NEEDS {
            lacks.extend(need.lack()?.map(|lack| (*tests, lack)));
        }
        if !earlier::is_in_history() {
            let cases = Vec::from_iter(earlier::cases()?.into_iter().map(|it| &*it.leak()));
            let why = "they need a clone with the whole history".into();
            lacks.push((tests(FAULT_CASES, cases.leak()), Lack::Other(why)));
        }
        let plan = if is_quick { Self::quick() } else { Self::default() };
        Ok(plan.given(lacks, is_ci, driftwood_packages::can_install))
    }

    fn quick() -> Self {
        let skip = |tests| Skip { tests, why: "--quick".into() };
        let skips = SLOW.map(|step| skip(tests(step, &[]))).into();
        Self { packages: Vec::new(), skips, is_quick: true }
    }

    fn given(self, mut lacks: Vec<(Tests, Lack)>, is_ci: bool, can_install: fn() -> bool) -> Self {
        let (mut plan, can_install) = (self, LazyCell::new(can_install));
        // Packages come last, so that none is installed for a step that is skipped anyway.
        lacks.sort_by_key(|(_, lack)| matches!(lack, Lack::Packages(_)));
        for (tests, lack) in lacks {
            match lack {
                _ if !plan.runs(tests.step) => {}
                Lack::Packages(names) if is_ci || *can_install => plan.packages.extend(names),
                Lack::Packages(names) => {
                    let names = names.join(", ");
                    let why =
                        format!("they need {names}; installing takes apt-get, and root or sudo");
                    plan.skips.push(Skip { tests, why });
                }
                Lack::Other(_) if is_ci => {}
                Lack::Other(why) => plan.skips.push(Skip { tests, why }),
            }
        }
        plan
    }

    /// Whether any of `step` is run.
    pub fn runs(&self, step: &str) -> bool {
        self.skipped_in(step).all(|tests| !tests.filters.is_empty())
    }

    /// What the test program `step` is told, to leave out the tests that are skipped.
    pub fn arguments(&self, step: &str) -> Vec<&'static str> {
        let filters = self.skipped_in(step).flat_map(|tests| tests.filters);
        let within = (self.is_quick && step == FAULT_CASES).then_some(["--within", QUICK_CASE_S]);
        filters.map(|filter| ["--skip", filter]).chain(within).flatten().collect()
    }

    fn skipped_in(&self, step: &str) -> impl Iterator<Item = Tests> {
        self.skips.iter().map(|skip| skip.tests).filter(move |tests| tests.step == step)
    }
}

impl fmt::Display for Skip {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.tests {
            Tests { step, filters: [] } => write!(out, "{step}: {}", self.why),
            Tests { step, filters } => {
                write!(out, "{}* in {step}: {}", filters.join("*, "), self.why)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lacks() -> Vec<(Tests, Lack)> {
        vec![
            (tests(CLI, &["console::"]), Lack::Packages(vec!["chromium"])),
            (tests(TIMED, &["nginx"]), Lack::Packages(vec!["nginx"])),
            (tests(TIMED, &[]), Lack::Other("no disk".into())),
        ]
    }

    #[test]
    fn ci_skips_nothing_whatever_it_lacks() {
        let plan = Plan::default().given(lacks(), true, || false);
        assert!(plan.skips.is_empty());
        assert_eq!(plan.packages, ["chromium", "nginx"]);
    }

    #[test]
    fn a_user_who_cannot_install_skips_only_the_tests_that_need_a_package() {
        let plan = Plan::default().given(lacks(), false, || false);
        assert!(plan.packages.is_empty() && plan.runs(CLI) && plan.arguments(SDK).is_empty());
        assert_eq!(plan.arguments(CLI), ["--skip", "console::"]);
    }

    #[test]
    fn nothing_is_installed_for_a_step_that_is_skipped() {
        let plan = Plan::default().given(lacks(), false, || true);
        assert!(!plan.runs(TIMED) && plan.arguments(CLI).is_empty());
        assert_eq!(plan.packages, ["chromium"]);
    }

    #[test]
    fn only_a_quick_run_leaves_out_what_is_slow() {
        let (whole, quick) = (Plan::default(), Plan::quick().given(lacks(), true, || true));
        assert!(whole.runs(TIMED) && whole.arguments(FAULT_CASES).is_empty());
        assert!(!quick.runs(TIMED) && quick.runs(CLI) && quick.runs(FAULT_CASES));
        assert_eq!(quick.arguments(FAULT_CASES), ["--within", QUICK_CASE_S]);
        assert_eq!(quick.packages, ["chromium"]);
    }

    #[test]
    fn every_need_names_a_step() {
        for (Tests { step, .. }, _) in NEEDS {
            let is_program = shell::root().join(step).is_file();
            assert!(
                is_program || [FAULT_CASES, NPM_PACKAGE, SCRIPTS_LINTS].contains(step),
                "{step}"
            );
        }
    }
}
