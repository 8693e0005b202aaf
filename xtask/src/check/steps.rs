//! Runs the steps of a check, and keeps each one's time and outcome.

use std::{
    cmp::Reverse,
    fs::{self, File},
    path::PathBuf,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use crate::shell;

/// Quicker steps are left out of the table of times.
const WORTH_LISTING: Duration = Duration::from_secs(5);

/// The steps that have ended. One that fails does not stop the others: see [`Steps::verdict`].
pub struct Steps {
    started: Instant,
    logs: PathBuf,
    ended: Mutex<Vec<Outcome>>,
}

struct Outcome {
    name: String,
    began: Duration,
    took: Duration,
    passed: bool,
}

impl Steps {
    /// Steps write to a file each in `logs`, which is emptied first.
    pub fn new(logs: PathBuf) -> Result<Self> {
        _ = fs::remove_dir_all(&logs);
        fs::create_dir_all(&logs)?;
        Ok(Self { started: Instant::now(), logs, ended: Mutex::default() })
    }

    /// Runs `command` with its output on the terminal. Says whether it passed.
    pub fn run_aloud(&self, name: &str, command: &mut Command) -> bool {
        eprintln!("\n{} {name}: started", self.clock());
        let started = Instant::now();
        self.end(name, started, "", shell::run(command))
    }

    /// Runs `command`, and prints its output in one piece when it ends. Says whether it passed.
    pub fn run_logged(&self, name: &str, command: &mut Command) -> bool {
        let log = self.logs.join(name.replace(|it: char| !it.is_alphanumeric(), "-") + ".log");
        eprintln!("{} {name}: started", self.clock());
        let started = Instant::now();
        let mut run = || {
            let file = File::create(&log)?;
            shell::run(command.stdout(file.try_clone()?).stderr(file))
        };
        let result = run();
        let output = fs::read(&log).unwrap_or_default();
        self.end(name, started, &String::from_utf8_lossy(&output), result)
    }

    fn end(&self, name: &str, started: Instant, output: &str, result: Result<()>) -> bool {
        let (took, passed) = (started.elapsed(), result.is_ok());
        let verdict = match result {
            Ok(()) => format!("passed in {} s", took.as_secs()),
            Err(error) => {
                format!("FAILED in {} s: {error:#}{}", took.as_secs(), self.disk_trouble())
            }
        };
        let heading = if output.is_empty() { String::new() } else { format!("\n--- {name}\n") };
        // One call, so that no other step's lines come between.
        eprintln!("{heading}{output}{} {name}: {verdict}", self.clock());
        self.ended.lock().push(Outcome {
            name: name.into(),
            began: started - self.started,
            took,
            passed,
        });
        passed
    }

    /// On a full disk a step's own log is cut short, and cannot say so.
    fn disk_trouble(&self) -> String {
        let probe = self.logs.join("room");
        let trouble = fs::write(&probe, vec![0; 16 << 20]).err();
        _ = fs::remove_file(probe);
        trouble.map_or_else(String::new, |it| format!("\nThe logs' disk has failed too: {it}"))
    }

    fn clock(&self) -> String {
        format!("[{} s in]", self.started.elapsed().as_secs())
    }

    /// Prints where the time went, and fails if any step did.
    pub fn verdict(self) -> Result<()> {
        let mut ended = self.ended.into_inner();
        ended.sort_by_key(|step| Reverse(step.took));
        let total_s = self.started.elapsed().as_secs();
        eprintln!("\n{} steps took {total_s} s. The longest:", ended.len());
        for step in ended.iter().filter(|step| step.took >= WORTH_LISTING) {
            eprintln!(
                "{:6} s, from {:4} s  {}",
                step.took.as_secs(),
                step.began.as_secs(),
                step.name
            );
        }
        let failed = Vec::from_iter(ended.iter().filter(|it| !it.passed).map(|it| &*it.name));
        ensure!(failed.is_empty(), "these steps failed, as told above:\n  {}", failed.join("\n  "));
        Ok(())
    }
}

/// Does `work` on every item, in order and `width` at a time.
pub fn side_by_side<T: Send>(width: usize, items: Vec<T>, work: impl Fn(T) + Sync) {
    let queue = Mutex::new(items.into_iter());
    let next = || queue.lock().next();
    thread::scope(|scope| {
        for _ in 0..width {
            scope.spawn(|| {
                while let Some(item) = next() {
                    work(item);
                }
            });
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_fails_or_cannot_start_fails_the_run_and_stops_no_other() -> Result<()> {
        for (program, passes) in [("true", true), ("false", false), ("no-such-program", false)] {
            for run in [Steps::run_aloud, Steps::run_logged] {
                let logs = tempfile::tempdir()?;
                let steps = Steps::new(logs.path().into())?;
                let work = |name: &str| _ = run(&steps, name, &mut Command::new(name));
                side_by_side(2, vec![program, "true", "true"], work);
                assert_eq!(steps.ended.lock().len(), 3);
                assert_eq!(steps.verdict().is_ok(), passes);
            }
        }
        Ok(())
    }
}
