//! The `driftwood-lab` command.

use clap::{Parser, Subcommand};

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
    Flow(driftwood_lab::flow::Options),
    /// Measures gossip, lag and healing among a thousand edges' cores, on a virtual clock.
    Gossip(driftwood_lab::gossip::Options),
    /// Plays a workload against real edges, and checks every answer.
    Load(driftwood_lab::load::Options),
    /// Runs one edge of a load.
    #[command(hide = true)]
    Edge(driftwood_lab::load::cluster::EdgeOptions),
    /// Finds the top rate of Driftwood, the floor, Redis and PostgreSQL on one workload.
    Compare(driftwood_lab::compare::Options),
    /// Runs one process of the floor.
    #[command(hide = true)]
    Floor(driftwood_lab::compare::FloorOptions),
    /// Measures what the library costs a phone that holds the full catalog.
    Phone(driftwood_lab::phone::Options),
    /// Plays random histories of faults on a virtual clock, network and disk.
    Sim(driftwood_lab::sim::Options),
}

fn main() -> anyhow::Result<()> {
    driftwood_lab::fault::enter()?;
    match Lab::parse().command {
        Command::Attach(step) => driftwood_lab::load::attached::run(&step),
        Command::Audit(options) => driftwood_lab::audit::run(&options),
        Command::AuditPhone(options) => driftwood_lab::audit::serve_phone(&options),
        Command::Crowd(options) => driftwood_lab::crowd::run(&options),
        Command::Flow(options) => driftwood_lab::flow::run(&options),
        Command::Gossip(options) => driftwood_lab::gossip::run(&options),
        Command::Load(options) => driftwood_lab::load::run(&options),
        Command::Edge(options) => driftwood_lab::load::cluster::serve(&options),
        Command::Compare(options) => driftwood_lab::compare::run(&options),
        Command::Floor(options) => driftwood_lab::compare::serve_floor(&options),
        Command::Phone(options) => driftwood_lab::phone::run(&options),
        Command::Sim(options) => driftwood_lab::sim::run(&options),
    }
}
