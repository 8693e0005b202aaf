//! The `driftwood-lab` command.

use std::{env, ffi::OsString, os::unix::process::CommandExt, process};

use anyhow::Context;
use clap::{Args, Parser, Subcommand};
use driftwood_edge::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Benchmarks, load and checks for Driftwood. Exits non-zero on a wrong answer, never a slow one.
#[derive(Parser)]
#[command(name = "driftwood-lab", version)]
struct Lab {
    #[command(subcommand)]
    command: Command,
}

/// Each command is a module of the library, with its own `Options` and `run`.
#[derive(Subcommand)]
enum Command {
    /// Plays one machine's share of a workload against a running cluster; checks the histories.
    #[command(subcommand)]
    Attach(driftwood_lab::load::attached::Step),
    /// Records real edges and phones under faults, and checks the record against each promise.
    Audit(driftwood_lab::audit::Options),
    /// Runs one phone of an audit.
    #[command(hide = true)]
    AuditPhone(driftwood_lab::audit::PhoneOptions),
    /// Measures what a crowd of writers costs its keepers, other edges, and one real phone.
    Crowd(driftwood_lab::crowd::Options),
    /// Measures the dataflow engine beside differential-dataflow.
    Flow(Passed),
    /// Measures gossip, lag and healing among a thousand edges' cores, on a virtual clock.
    Gossip(driftwood_lab::gossip::Options),
    /// Makes a copy of a phone's files pass for an image of its disk.
    #[command(hide = true)]
    Image(driftwood_lab::image::Options),
    /// Plays a workload against real edges, and checks every answer.
    Load(driftwood_lab::load::Options),
    /// Runs one edge of a load.
    #[command(hide = true)]
    Edge(Box<driftwood_lab::load::cluster::EdgeOptions>),
    /// Finds the top rate of Driftwood, the floor, Redis and PostgreSQL on one workload.
    Compare(Passed),
    /// Measures what the library costs a phone that holds the full catalog.
    Phone(driftwood_lab::phone::Options),
    /// Plays random histories of faults on a virtual clock, network and disk.
    Sim(driftwood_sim::Options),
    /// Measures the import, writes, memory and restart of a large table, beside PostgreSQL.
    Tables(Passed),
}

/// Arguments that `driftwood-compare` reads, `--help` included.
#[derive(Args)]
#[command(disable_help_flag = true)]
struct Passed {
    #[arg(allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Becomes `driftwood-compare`, with the same arguments.
fn run_comparison() -> anyhow::Result<()> {
    let program = env::current_exe()?.with_file_name("driftwood-compare");
    Err(process::Command::new(&program).args(env::args_os().skip(1)).exec()).with_context(|| {
        format!(
            "cannot run {}: build it with `cargo build --release --workspace`",
            program.display()
        )
    })
}

fn main() -> anyhow::Result<()> {
    driftwood_lab::fault::enter()?;
    match Lab::parse().command {
        Command::Attach(step) => driftwood_lab::load::attached::run(&step),
        Command::Audit(options) => driftwood_lab::audit::run(&options),
        Command::AuditPhone(options) => driftwood_lab::audit::serve_phone(&options),
        Command::Crowd(options) => driftwood_lab::crowd::run(&options),
        Command::Gossip(options) => driftwood_lab::gossip::run(&options),
        Command::Image(options) => driftwood_lab::image::run(&options),
        Command::Load(options) => driftwood_lab::load::run(&options),
        Command::Edge(options) => driftwood_lab::load::cluster::serve(&options),
        Command::Compare(_) | Command::Flow(_) | Command::Tables(_) => run_comparison(),
        Command::Phone(options) => driftwood_lab::phone::run(&options),
        Command::Sim(options) => driftwood_sim::run(&options),
    }
}
