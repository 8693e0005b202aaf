//! `driftwood device`: the device library, driven from a shell.

mod action;
mod folder;
mod rows;
mod shell;
mod sync;
mod undelivered;
mod watch;

use std::path::PathBuf;
use std::time::Duration;

use action::Action;
use clap::{Args, Subcommand};
use folder::Folder;

use crate::text::seconds;

/// The options of `driftwood device`.
#[derive(Args)]
#[command(after_help = "\
Example:
  driftwood device ./phone init app.sql --profile phone.toml
  driftwood device ./phone add impressions 7 7 12
  driftwood device ./phone sync
  driftwood device ./phone list ads")]
pub struct Options {
    /// The device's folder.
    folder: PathBuf,

    /// Print one line of JSON for each answer.
    #[arg(long, global = true)]
    json: bool,

    /// For how long a sync keeps trying other edges.
    #[arg(long, global = true, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    patience: Duration,

    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make the folder a device, or give it a new profile. Needs no network.
    Init {
        /// The application's SQL file.
        #[arg(value_name = "APP.sql")]
        app: PathBuf,
        /// The edges, the CA and this device's token.
        #[arg(long, value_name = "FILE")]
        profile: PathBuf,
        /// What to hold [default: everything that the token's role may read].
        #[arg(long, value_name = "NAME", num_args = 0..)]
        subscribe: Option<Vec<String>>,
    },
    #[command(flatten)]
    Action(Action),
    /// Sync in the background, and print each change of a variable or view.
    Watch {
        /// The variable or view.
        name: String,
        /// The longest time between syncs.
        #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = seconds)]
        sync_every: Duration,
    },
    /// Stay open, and run the commands on standard input, one a line, until it closes.
    Shell {
        /// Also sync in the background, at least this often.
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        sync_every: Option<Duration>,
    },
}

/// Runs `driftwood device`.
pub fn run(Options { folder, json, patience, command }: Options) -> anyhow::Result<()> {
    let open = || Folder::open(&folder, patience);
    match command {
        Command::Init { app, profile, subscribe } => {
            let mut folder = Folder::init(&folder, &app, &profile, subscribe)?;
            let status = Action::Status.run(&mut folder)?;
            crate::answer::Answer::of_change(status.text, status.json).print(json)
        }
        Command::Action(action) => action.run(&mut open()?)?.conclude(json),
        Command::Watch { name, sync_every } => watch::run(&open()?.device, &name, sync_every, json),
        Command::Shell { sync_every } => shell::run(&mut open()?, sync_every, json),
    }
}
