//! The `driftwood` command.

// These take the place of the standard macros, which panic if standard error is closed or full.
macro_rules! eprint {
    ($($words:tt)*) => { crate::write_error(&crate::terminal::harmless(&format!($($words)*))) };
}
macro_rules! eprintln {
    ($($words:tt)*) => { eprint!("{}\n", format_args!($($words)*)) };
}

mod answer;
mod check;
mod claims;
mod cluster;
mod device;
mod explain;
mod exporter;
mod key;
mod operator;
mod recovery;
mod table;
mod terminal;
mod text;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use driftwood::flow::SqlError;
use driftwood_edge::{ServeError, ServeOptions, signals};

/// Convergent shared state, and views of it that converge too.
#[derive(Parser)]
#[command(
    name = "driftwood",
    version = driftwood_version::version(),
    after_help = "\
To start:
  driftwood check app.sql
  driftwood cluster up app.sql --edges 3
  driftwood status                          (in another terminal)"
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Check an application's SQL file, and describe it.
    Check(check::Options),
    /// Show a view's graph, and which part of it runs on devices.
    Explain(explain::Options),
    /// Run an edge: alone, or as one of a cluster.
    Serve(ServeOptions),
    /// Run a cluster on this machine, make the files of one for many, or change one.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Mint a token, or a whole profile for a device or a user.
    Token(cluster::TokenOptions),
    /// Take the tokens of an outside login service.
    #[command(subcommand)]
    Auth(cluster::AuthCommand),
    /// Refuse the tokens of devices or users, at every edge.
    Revoke(cluster::RevokeOptions),
    /// Renew keys or certificates while the cluster serves.
    Rotate(cluster::RotateOptions),
    #[command(flatten)]
    Operator(operator::Command),
    #[command(flatten)]
    Recovery(recovery::Command),
    /// Drive a device: write and read offline, and sync.
    Device(device::Options),
}

fn run(command: Command) -> anyhow::Result<()> {
    signals::stand_in_for_init()?;
    match command {
        Command::Check(options) => check::run(&options),
        Command::Explain(options) => explain::run(&options),
        Command::Serve(options) => serve(options),
        Command::Cluster(command) => command.run(),
        Command::Token(options) => options.run(),
        Command::Auth(command) => command.run(),
        Command::Revoke(options) => options.run(),
        Command::Rotate(options) => options.run(),
        Command::Operator(command) => command.run(),
        Command::Recovery(command) => command.run(),
        Command::Device(options) => device::run(options),
    }
}

fn main() -> ExitCode {
    let outcome = run(Arguments::parse().command);
    let Some(error) = outcome.err().filter(|it| !it.is::<answer::ReaderEnded>()) else {
        return ExitCode::SUCCESS;
    };
    let code = match error.downcast_ref() {
        Some(ServeError::AskedToStop) => return ExitCode::from(cluster::RESTART_CODE),
        Some(ServeError::Replaced(_)) => ExitCode::from(cluster::DEPARTED_CODE),
        _ => ExitCode::FAILURE,
    };
    match error.downcast::<SqlError>() {
        Ok(mistake) => write_error(&format!("{:?}", miette::Report::new(mistake))),
        Err(error) => eprintln!("error: {error:#}"),
    }
    code
}

fn write_error(text: &str) {
    drop(std::io::Write::write_all(&mut std::io::stderr(), text.as_bytes()));
}

fn serve(options: ServeOptions) -> anyhow::Result<()> {
    Ok(driftwood_edge::serve(&ServeOptions { build: Some(driftwood_version::BUILD), ..options })?)
}
