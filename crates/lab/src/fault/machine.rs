//! One process and its disk, and all that can be done to them.
//!
//! Invariant: the process does not outlive its [`Machine`]. The folders are the caller's to remove.

use std::{
    fs, io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::{
    Conditions,
    calls::{DATA_VARIABLE, MEMORY_VARIABLE, WITNESS_VARIABLE},
    dials::Dials,
    unsynced::Unsynced,
};

/// What an edge or a phone runs on.
#[derive(Debug)]
pub struct Machine {
    data: PathBuf,
    memory: PathBuf,
    witness: PathBuf,
    dials: Dials,
    unsynced: Unsynced,
    state: State,
    /// After a power loss this is kept, frozen for good, so that its connections stay unclosed.
    process: Option<Child>,
}

/// What was last done to a machine's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Never started, killed, or without power.
    Down,
    /// Started or resumed. It may since have ended by itself.
    Running,
    /// Frozen.
    Paused,
}

impl Machine {
    /// A machine whose disk is the folder `data`. It keeps its witness and its own notes in the
    /// folder `memory`, which should be on a tmpfs. Both are made if need be.
    pub fn new(data: &Path, memory: &Path) -> io::Result<Self> {
        fs::create_dir_all(data)?;
        fs::create_dir_all(memory)?;
        Ok(Self {
            data: data.canonicalize()?,
            memory: memory.canonicalize()?,
            witness: memory.canonicalize()?.join("witness"),
            dials: Dials::open(memory)?,
            unsynced: Unsynced::open(memory)?,
            state: State::Down,
            process: None,
        })
    }

    /// Keeps the witness in `folder` from the next start on.
    pub fn keep_witness_in(&mut self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        self.witness = folder.canonicalize()?;
        Ok(())
    }

    /// Allows [`Self::cut_power`], at the cost of a log of each write from now on.
    pub fn expect_power_loss(&self) {
        self.dials.expect_power_loss();
    }

    /// Runs a program that calls [`enter`](super::enter), in place of any that runs now.
    /// `DRIFTWOOD_WITNESS_DIR` is set for it. It should exit when its standard input closes.
    pub fn start(&mut self, command: &mut Command) -> io::Result<&mut Child> {
        self.kill();
        self.unsynced.trim()?;
        command.env(DATA_VARIABLE, &self.data).env(MEMORY_VARIABLE, &self.memory);
        command.env(WITNESS_VARIABLE, &self.witness);
        // In a group of its own, Ctrl-C reaches only the lab, which then cleans up in order. And
        // if the lab dies while this is frozen, the kernel hangs up on it.
        let process = command.process_group(0).spawn()?;
        self.state = State::Running;
        Ok(self.process.insert(process))
    }

    /// SIGKILL. Connections close, and unsynced writes stay.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            // Either fails only if it has already ended.
            _ = process.kill();
            _ = process.wait();
        }
        self.state = State::Down;
    }

    /// SIGTERM, and returns once the process has ended. Fails if that takes over `patience`.
    pub fn stop(&mut self, patience: Duration) -> io::Result<()> {
        let deadline = Instant::now() + patience;
        if let Some(process) = self.process() {
            kill_process(Pid::from_child(process), Signal::TERM)?;
            // `wait` would close its input, which ends it by another path.
            while process.try_wait()?.is_none() {
                if Instant::now() > deadline {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        self.kill();
        Ok(())
    }

    /// Freezes a running process, and returns once all its threads have stopped.
    pub fn pause(&mut self) -> io::Result<()> {
        if let (State::Running, Some(process)) = (self.state, &mut self.process) {
            if process.try_wait()?.is_none() {
                let id = Pid::from_child(process);
                kill_process(id, Signal::STOP)?;
                let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                rustix::io::retry_on_intr(|| waitid(WaitId::Pid(id), until))?;
            }
            self.state = State::Paused;
        }
        Ok(())
    }

    /// Wakes a paused process.
    pub fn resume(&mut self) -> io::Result<()> {
        if let (State::Paused, Some(process)) = (self.state, &mut self.process) {
            if process.try_wait()?.is_none() {
                kill_process(Pid::from_child(process), Signal::CONT)?;
            }
            self.state = State::Running;
        }
        Ok(())
    }

    /// Stops the process for good, drops its unsynced writes, and erases its witness. Its
    /// connections and pipes stay open and silent until the next start or kill.
    /// Says how many writes were dropped.
    pub fn cut_power(&mut self) -> io::Result<usize> {
        let dropped = self.cut_power_keeping_witness()?;
        remove_folder(&self.witness).map(|()| dropped)
    }

    /// The same for a machine whose witness is on a second disk, and so loses only what is unsynced.
    pub fn cut_power_keeping_witness(&mut self) -> io::Result<usize> {
        if !self.dials.may_lose_power() {
            return Err(io::Error::other("this machine was not told to expect a power loss"));
        }
        self.pause()?;
        self.state = State::Down;
        self.unsynced.undo()
    }

    /// Kills the process, and erases its disk and its witness.
    pub fn wipe_disk(&mut self) -> io::Result<()> {
        self.remove_disk()?;
        remove_folder(&self.witness)?;
        fs::create_dir(&self.data)
    }

    /// Copies the disk as it is at one instant, as a snapshot would, to a new folder. The process
    /// is frozen meanwhile. The witness is left out.
    pub fn copy_disk(&mut self, to: &Path) -> io::Result<()> {
        let was_running = self.state == State::Running;
        self.pause()?;
        let copied = copy_folder(&self.data, to);
        if was_running {
            self.resume()?;
        }
        copied
    }

    /// Kills the process, and puts a copy of any machine's disk in place of its own. The witness
    /// stays as it is.
    pub fn restore_disk(&mut self, from: &Path) -> io::Result<()> {
        self.remove_disk()?;
        copy_folder(from, &self.data)
    }

    /// Replaces the faults that are felt inside the process. They outlast a restart.
    pub fn set_conditions(&self, conditions: Conditions) {
        self.dials.set(conditions);
    }

    /// What was last done to the process.
    pub fn state(&self) -> State {
        self.state
    }

    /// The process, unless the machine is down.
    pub fn process(&mut self) -> Option<&mut Child> {
        self.process.as_mut().filter(|_| self.state != State::Down)
    }

    /// The folder that is its disk.
    pub fn data_path(&self) -> &Path {
        &self.data
    }

    fn remove_disk(&mut self) -> io::Result<()> {
        self.kill();
        self.unsynced.forget_all()?;
        remove_folder(&self.data)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.kill();
    }
}

fn remove_folder(folder: &Path) -> io::Result<()> {
    if fs::exists(folder)? { fs::remove_dir_all(folder) } else { Ok(()) }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to) } else { fs::copy(from, to).map(drop) }
    })
}
