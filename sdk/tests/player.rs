//! A game's process. Each language has one, in `players/`, which answers a line with a line.
//!
//! | Command | Answer, or else the kind of error |
//! |---|---|
//! | `open` | `ok`, having subscribed to `ads` and begun to listen to it and to syncs |
//! | `close`, `token TOKEN`, `edge URL` | `ok` |
//! | `intrude` | `ok`, having opened the folder a second time |
//! | `add VARIABLE KEY` | How many writes have been saved |
//! | `kinds` | `ok`, having written and read back every type, with every operation |
//! | `real NUMBER` | `ok`, having put it in a row of `gauge` |
//! | `ask` | `ok`, having asked for a sync |
//! | `outcome` | Of that sync: `pending`, `done` or `unfinished` |
//! | `told` | The same, of the last sync that the listener heard of |
//! | `status` | Writes saved, writes safe, and writers |
//! | `undelivered` | Each such write, with colons between its columns |
//! | `discard WRITE` | `ok` |
//! | `rows`, `heard` | The ads as `ID:HEX`, read by pages or put together from changes |

use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
    sync::mpsc::{Receiver, channel},
    thread,
};

use driftwood_testkit::{PATIENCE, until};

/// Dropping it kills it with SIGKILL.
pub struct Player {
    child: Child,
    answers: Receiver<String>,
}

impl Player {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (lines, (sender, answers)) =
            (BufReader::new(child.stdout.take().unwrap()).lines(), channel());
        thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Self { child, answers }
    }

    pub fn send(&mut self, command: &str) {
        writeln!(self.child.stdin.as_ref().unwrap(), "{command}").unwrap();
    }

    pub fn answer(&mut self) -> String {
        self.answers.recv_timeout(PATIENCE).expect("the player died or hung").trim().into()
    }

    pub fn ask(&mut self, command: &str) -> String {
        self.send(command);
        self.answer()
    }

    pub fn order(&mut self, command: &str) {
        assert_eq!(self.ask(command), "ok", "{command}");
    }

    pub fn expect_eventually(&mut self, command: &str, expected: &str) {
        until(|| self.ask(command), |answer| answer == expected);
    }

    /// How a sync that is asked for now ends. The listener must hear the same.
    pub fn sync(&mut self) -> String {
        self.order("ask");
        let outcome = until(|| self.ask("outcome"), |outcome| outcome != "pending");
        self.expect_eventually("told", &outcome);
        outcome
    }

    /// Kills it, and returns how many answers were still on their way.
    pub fn kill(mut self) -> u64 {
        self.child.kill().unwrap();
        self.answers.iter().count() as u64
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
