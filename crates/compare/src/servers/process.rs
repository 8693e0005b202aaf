//! The processes of a system other than Driftwood.
//!
//! Invariant: nothing outlives the run. Dropping the [`Servers`] ends them and removes their
//! files, and the kernel kills them if the tool dies first.

use std::{
    ffi::OsStr,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use anyhow::Context;
use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_lab::load::cluster::Scratch;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use super::{dial::Dialer, stage::Stage};

/// Makes OpenSSL choose an edge's cipher and, like an edge, spend nothing on session tickets.
const OPENSSL_SETTINGS: &str = "openssl_conf = all\n[all]\nssl_conf = ssl\n\
    [ssl]\nsystem_default = tls\n[tls]\nCiphersuites = TLS_AES_128_GCM_SHA256\nNumTickets = 0\n";
const LOG_TAIL_LINES: usize = 12;

/// Some processes, with a folder, and addresses and certificates like those of Driftwood's edges.
pub struct Servers {
    pub keys: ClusterFolder,
    pub dialer: Dialer,
    /// Whom they run as, if not the tool's user.
    user: Option<&'static str>,
    /// Each with the signal that ends it at once.
    processes: Vec<(Child, Signal)>,
    log: File,
    scratch: Scratch,
}

impl Servers {
    /// None runs yet.
    pub fn new(stage: &Stage) -> anyhow::Result<Self> {
        let scratch = stage.scratch()?;
        let addresses = Addresses::loopback(stage.edge_cores.len())?;
        let keys = ClusterFolder::create(&scratch.disk("keys"), addresses)?;
        fs::write(scratch.disk("openssl.cnf"), OPENSSL_SETTINGS)?;
        let log = File::options().create(true).append(true).open(scratch.disk("servers.log"))?;
        Ok(Self { dialer: Dialer::new(&keys)?, keys, user: None, processes: vec![], log, scratch })
    }

    /// For servers that refuse to run as root: if the tool does, gives their folder to `user`.
    pub fn leave_root_for(&mut self, user: &'static str) -> anyhow::Result<()> {
        if is_root() {
            run_to_end(Command::new("chown").args(["--recursive", user]).arg(self.path("")))?;
            self.user = Some(user);
        }
        Ok(())
    }

    /// A path in their folder, which is also where they run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.disk(name)
    }

    /// A command that runs `program` on these cores.
    pub fn command(&self, program: impl AsRef<OsStr>, cores: &[usize]) -> Command {
        let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &cores.join(","), "setpriv", "--pdeathsig=KILL"]);
        if let Some(user) = self.user {
            command.args(["--reuid", user, "--regid", user, "--clear-groups"]);
        }
        command.arg(program).current_dir(self.path(""));
        command.env("OPENSSL_CONF", self.path("openssl.cnf")).stdin(Stdio::null());
        command
    }

    /// Call it on the main thread: the kernel kills a server when the thread that started it ends.
    pub fn start(&mut self, command: &mut Command, stop: Signal) -> anyhow::Result<()> {
        command.stdout(self.log.try_clone()?).stderr(self.log.try_clone()?);
        // In a group of its own, Ctrl-C reaches only the tool, which then cleans up in order.
        let child = command.process_group(0).spawn();
        self.processes.push((child.with_context(|| format!("cannot start {command:?}"))?, stop));
        Ok(())
    }

    /// The id of the process that was started last.
    pub fn last_id(&self) -> Option<u32> {
        self.processes.last().map(|(child, _)| child.id())
    }

    /// Sends that process a `signal`, and waits for it to end.
    pub fn stop_last(&mut self, signal: Signal) -> anyhow::Result<()> {
        let (mut child, _) = self.processes.pop().context("no server runs")?;
        kill_process(Pid::from_child(&child), signal)?;
        Ok(child.wait().map(drop)?)
    }

    /// Adds what the servers last said to an error.
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        let log = fs::read_to_string(self.path("servers.log")).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
        anyhow::anyhow!("{error:#}\n\nThe servers' log ends:\n{tail}")
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for (child, stop) in self.processes.iter_mut().rev() {
            // Either fails only if it has already ended.
            _ = kill_process_group(Pid::from_child(child), *stop);
            _ = child.wait();
        }
    }
}

/// Fails, with what the command said, unless it succeeds.
pub fn run_to_end(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    anyhow::ensure!(output.status.success(), "{command:?} failed: {said}");
    Ok(())
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// The port of an address on loopback.
pub fn port(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(_, port)| port)
}
