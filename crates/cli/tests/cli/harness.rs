//! A folder to work in, and a cluster that is up in it.

use std::{
    env, fs,
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    sync::mpsc::{self, Receiver},
    thread,
};

use driftwood_client::Profile;
pub use driftwood_testkit::eventually;
use driftwood_testkit::{PATIENCE, until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value as Json;
use tempfile::TempDir;

pub const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");
pub const PINECREST: &str = include_str!("../../../../examples/pinecrest/app.sql");
pub const EVERY_KIND: &str = include_str!("../../../edge/tests/edge/kinds.sql");
const NOT_CURRENT: &str = "warning: these rows may not be current, since the edge is behind\n";

/// A folder with an `app.sql`.
pub struct Desk(TempDir);

/// A command that runs until it is dropped.
pub struct Running {
    pub child: Child,
    lines: Receiver<String>,
}

/// `driftwood cluster up`, once it is ready.
pub struct Cluster {
    pub up: Running,
    pub edges: Vec<u32>,
}

impl Desk {
    pub fn new(sql: &str) -> Self {
        // The space is there to catch paths that are not quoted.
        let desk = Self(tempfile::Builder::new().prefix("a desk").tempdir().unwrap());
        fs::write(desk.path("app.sql"), sql).unwrap();
        desk
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = self.program(DRIFTWOOD);
        command.args(line.split(' '));
        command
    }

    /// What a line of shell printed. It must succeed, and finds `driftwood` on its path.
    #[track_caller]
    pub fn shell(&self, line: &str) -> String {
        let path =
            format!("{}:{}", DRIFTWOOD.trim_end_matches("/driftwood"), env::var("PATH").unwrap());
        let output = self.program("sh").args(["-c", line]).env("PATH", path).output().unwrap();
        assert!(output.status.success(), "$ {line}\n{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn program(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.0).env_clear().env("PATH", env::var("PATH").unwrap());
        // `cargo xtask mutants` switches on a planted bug with it.
        command.envs(env::vars().filter(|(name, _)| name == "DRIFTWOOD_MUTANT"));
        command.env("DRIFTWOOD_WITNESS_DIR", self.path("witnesses")).env("TMPDIR", self.0.path());
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command
    }

    /// What the command printed, as an error if it failed. A read waits until its edge is current.
    #[track_caller]
    pub fn feed(&self, line: &str, input: &str) -> Result<String, String> {
        let is_settled = |said: &Result<String, String>| {
            !said.as_ref().is_ok_and(|text| text.contains(NOT_CURRENT))
        };
        let first = self.feed_once(line, input);
        if is_settled(&first) { first } else { until(|| self.feed_once(line, input), is_settled) }
    }

    /// Waits until a read is answered, and says whether it was called current.
    #[track_caller]
    pub fn await_answer(&self, line: &str) -> bool {
        !until(|| self.feed_once(line, ""), Result::is_ok).unwrap().contains(NOT_CURRENT)
    }

    pub fn feed_once(&self, line: &str, input: &str) -> Result<String, String> {
        let mut child = self.command(line).stderr(Stdio::piped()).spawn().unwrap();
        // A command that fails may not read it all.
        _ = child.stdin.take().unwrap().write_all(input.as_bytes());
        let output = child.wait_with_output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!text.contains("panicked"), "{text}");
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        self.feed(line, "").unwrap()
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Json {
        let text = self.run(&format!("{line} --json"));
        serde_json::from_str(&text).unwrap_or_else(|error| panic!("{error}: {text}"))
    }

    #[track_caller]
    pub fn fails(&self, line: &str, advice: &str) {
        assert_says(&self.feed(line, "").unwrap_err(), advice);
    }

    pub fn start(&self, line: &str) -> Running {
        let mut command = self.command(line);
        command.env("DRIFTWOOD_LOG", "warn");
        Running::start(command)
    }

    pub fn up(&self, edges: usize) -> Cluster {
        let up = self.start(&format!("cluster up app.sql --edges {edges} --json"));
        let ready = up.event("ready");
        let process = |edge: &Json| edge["process"].as_u64().unwrap() as u32;
        Cluster { edges: ready["edges"].as_array().unwrap().iter().map(process).collect(), up }
    }

    pub fn profile(&self) -> Profile {
        Profile::load(&self.path("driftwood-cluster/operator.toml")).unwrap()
    }
}

impl Running {
    pub fn start(mut command: Command) -> Self {
        let mut child = command.spawn().unwrap();
        let (output, (sender, lines)) =
            (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
        });
        Self { child, lines }
    }

    #[track_caller]
    pub fn line(&self) -> String {
        self.lines.recv_timeout(PATIENCE).unwrap()
    }

    /// Waits for it to end by itself.
    #[track_caller]
    pub fn ends(mut self) -> ExitStatus {
        eventually(|| self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    /// The next line, which must be this event.
    #[track_caller]
    pub fn event(&self, name: &str) -> Json {
        let event: Json = serde_json::from_str(&self.line()).unwrap();
        assert_eq!(event["event"], name, "{event}");
        event
    }
}

impl Drop for Running {
    /// Politely, so that a cluster's edges have gone before their folder does.
    fn drop(&mut self) {
        if self.child.try_wait().unwrap().is_none() {
            signal(self.child.id(), Signal::TERM);
            self.child.wait().unwrap();
        }
    }
}

impl Cluster {
    pub fn kill(&self, seat: usize) {
        signal(self.edges[seat], Signal::KILL);
        assert_eq!(self.up.event("died")["edge"], seat);
    }
}

pub fn signal(process: u32, signal: Signal) {
    kill_process(Pid::from_raw(process as i32).unwrap(), signal).unwrap();
}

#[track_caller]
pub fn assert_says(text: &str, part: &str) {
    assert!(text.contains(part), "expected {part:?} in:\n{text}");
}
