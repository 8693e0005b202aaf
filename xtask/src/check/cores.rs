//! Where a thread runs, and how it ranks. All that a thread starts inherits both.

use std::{fs, process::Command, thread};

use anyhow::{Context, Result};

use crate::shell;

/// How readily a thread gives its core to others.
#[derive(Clone, Copy)]
pub enum Priority {
    /// It gets a seventieth of a core that an ordinary thread wants.
    Low,
    /// It runs only where nothing else wants to, and is put aside as soon as something does.
    Idle,
}

/// The cores in this thread's affinity mask, or as many of them as a container's quota pays for.
pub fn allowed() -> Result<Vec<usize>> {
    let status = fs::read_to_string("/proc/thread-self/status")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let mut cores = Vec::new();
    for range in list.context("the kernel names no allowed cores")?.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<usize>()?..=last.parse()?);
    }
    cores.truncate(thread::available_parallelism()?.get());
    Ok(cores)
}

pub fn list(cores: &[usize]) -> String {
    Vec::from_iter(cores.iter().map(usize::to_string)).join(",")
}

pub fn pin_this_thread(cores: &[usize]) {
    set("taskset", &["--pid", "--cpu-list", &list(cores)]);
}

pub fn lower_this_thread(priority: Priority) {
    set("renice", &["-n", "19", "--pid"]);
    if let Priority::Idle = priority {
        set("chrt", &["--idle", "--pid", "0"]);
    }
}

/// A sandbox may refuse. The tests then still run, with less shelter from each other.
fn set(program: &str, arguments: &[&str]) {
    let is_set = fs::read_link("/proc/thread-self").is_ok_and(|thread| {
        shell::succeeds(Command::new(program).args(arguments).args(thread.file_name()))
    });
    if !is_set {
        eprintln!("warning: `{program}` failed, so tests may compete for cores");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_thread_starts_inherits_its_cores_and_priority_and_no_other_thread_does() -> Result<()>
    {
        let child = || {
            let ask = "grep Cpus_allowed_list /proc/self/status; nice; chrt --pid $$";
            String::from_utf8(Command::new("sh").args(["-c", ask]).output().unwrap().stdout)
        };
        let before = allowed()?;
        let last = *before.last().unwrap();
        let confined = thread::spawn(move || {
            pin_this_thread(&[last]);
            lower_this_thread(Priority::Idle);
            child()
        });
        let said = confined.join().unwrap()?;
        assert!(said.contains(&format!("\t{last}\n19\n")) && said.contains("SCHED_IDLE"), "{said}");
        assert_eq!(allowed()?, before);
        Ok(())
    }
}
