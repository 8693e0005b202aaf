//! A cluster that changes under load, by the real `driftwood cluster` commands.
//!
//! `cluster up` runs the edges, from one to all of them. Each round is one change, and each command
//! is killed once on its way and run again.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use driftwood_edge::cluster::{Addresses, ClusterFolder};
use parking_lot::Mutex;
use rand::RngExt;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value as Json;

use super::{Dice, Run};
use crate::{
    audit::{
        app::APP_SQL,
        history::{Event, Replica},
    },
    load::cluster::Scratch,
    workload::FaultKind,
};

/// The edge that is destroyed and replaced, and the one that retires: two of the electors.
const REPLACED: usize = 1;
const RETIRED: usize = 0;
const COMMAND_PATIENCE_S: &str = "300";

/// One round's change.
#[derive(Clone, Copy, Debug)]
pub(super) enum Change {
    GrowTo(usize),
    Replace,
    Retire,
    Restart,
    RestartAtOnce,
}

/// The cluster, and the `cluster up` that runs it. Dropping it ends every edge.
pub(super) struct Administrator {
    pub folder: ClusterFolder,
    /// Of every edge that there will be.
    pub addresses: Vec<Addresses>,
    scratch: Arc<Scratch>,
    program: PathBuf,
    up: Child,
    processes: Arc<Mutex<BTreeMap<u64, u64>>>,
}

impl Change {
    pub fn plan(edges: usize) -> [Self; 6] {
        use Change::*;
        [GrowTo(3), GrowTo(edges), Replace, Retire, Restart, RestartAtOnce]
    }
}

impl Administrator {
    /// Starts the first edge.
    pub fn start(program: &Path, edges: usize, scratch: Arc<Scratch>) -> Result<Self> {
        ensure!(edges > 3, "the cluster grows to 3 edges and then to --edges, so give more");
        fs::write(scratch.disk("app.sql"), APP_SQL)?;
        let addresses = Addresses::loopback(edges)?;
        let folder = ClusterFolder::create(&scratch.disk("cluster"), addresses[..1].to_vec())?;
        let mut up = command(program, &scratch, "up");
        let up = up.arg(scratch.disk("app.sql")).stdout(Stdio::piped()).spawn();
        let mut up = up.with_context(|| format!("cannot run {}; build it", program.display()))?;
        let processes = Arc::new(Mutex::new(BTreeMap::new()));
        let (events, started) = (up.stdout.take().context("it is piped")?, processes.clone());
        thread::spawn(move || {
            for line in BufReader::new(events).lines().map_while(Result::ok) {
                let event: Json = serde_json::from_str(&line).unwrap_or_default();
                started.lock().extend(event["edge"].as_u64().zip(event["process"].as_u64()));
            }
        });
        Ok(Self { folder, addresses, scratch, program: program.into(), up, processes })
    }

    /// Makes the change, with load before it and after.
    pub fn make(&self, change: Change, run: &Run, calm: Duration, dice: &mut Dice) -> Result<()> {
        let before = run.seats.lock().clone();
        run.focus_on(if matches!(change, Change::Replace) { REPLACED } else { before[0] });
        thread::sleep(calm);
        let (began, began_us) = (Instant::now(), run.log.now_us());
        let note = |edge, event| run.log.note(began_us, Replica::Edge(edge), event);
        let fault = |kind, alone| Event::Fault { kind, held_us: began_us..began_us, alone };
        match change {
            Change::GrowTo(count) => {
                // Callers try the new edges while they are still joining.
                *run.seats.lock() = (0..count).collect();
                let added = self.addresses[before.len()..count].iter();
                self.run("grow", Vec::from_iter(added.map(both)), dice)?;
            }
            Change::Replace => {
                self.destroy(REPLACED)?;
                let peer = Addresses::loopback(1)?.remove(0).peer;
                let moved = Addresses { peer, ..self.addresses[REPLACED].clone() };
                self.run("replace", vec![REPLACED.to_string(), both(&moved)], dice)?;
                note(REPLACED, fault(FaultKind::WipeDisk, true));
            }
            Change::Retire => {
                note(RETIRED, Event::Retiring);
                self.run("retire", vec![RETIRED.to_string()], dice)?;
                run.seats.lock().retain(|&edge| edge != RETIRED);
                run.focus_on(REPLACED);
            }
            Change::Restart | Change::RestartAtOnce => {
                let at_once = matches!(change, Change::RestartAtOnce).then(|| "--at-once".into());
                self.run("restart", Vec::from_iter(at_once), dice)?;
                before.iter().for_each(|&edge| _ = note(edge, fault(FaultKind::Kill, false)));
            }
        }
        eprintln!("{change:?} took {:.1} s", began.elapsed().as_secs_f64());
        thread::sleep(calm);
        Ok(())
    }

    fn destroy(&self, edge: usize) -> Result<()> {
        let process = self.processes.lock().get(&(edge as u64)).copied();
        let process =
            process.and_then(|id| Pid::from_raw(id as i32)).context("it never started")?;
        kill_process(process, Signal::KILL)?;
        // A rename, since the process may still be making files.
        Ok(fs::rename(self.folder.data_path(edge as u16), self.scratch.disk("destroyed"))?)
    }

    fn run(&self, name: &str, arguments: Vec<String>, dice: &mut Dice) -> Result<()> {
        let mut command = command(&self.program, &self.scratch, name);
        command.args(&arguments).args(["--timeout", COMMAND_PATIENCE_S]).stdout(Stdio::null());
        let mut first = command.stderr(Stdio::null()).spawn()?;
        thread::sleep(Duration::from_millis(dice.random_range(0..1500)));
        first.kill()?;
        if first.wait()?.success() {
            return Ok(());
        }
        let second = command.stderr(Stdio::piped()).output()?;
        let said = String::from_utf8_lossy(&second.stderr);
        ensure!(second.status.success(), "`cluster {name}` failed:\n{said}");
        Ok(())
    }
}

impl Drop for Administrator {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.up), Signal::TERM);
        _ = self.up.wait();
    }
}

fn command(program: &Path, scratch: &Scratch, name: &str) -> Command {
    let mut command = Command::new(program);
    command.args(["cluster", name, "--json", "--cluster"]).arg(scratch.disk("cluster"));
    command.env("DRIFTWOOD_WITNESS_DIR", scratch.witness("edges"));
    command
}

fn both(addresses: &Addresses) -> String {
    format!("{},{}", addresses.client, addresses.peer)
}
