//! Driftwood beside other systems. `driftwood-lab compare`, `flow` and `tables` run this program,
//! which is apart so that nothing else builds a rival's client.

mod flow;
mod servers;

use clap::Parser;
use driftwood_edge::Allocator;
use driftwood_lab::{fault, load::cluster};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Measures Driftwood beside other systems. Exits non-zero on a wrong answer, never a slow one.
#[derive(Parser)]
#[command(bin_name = "driftwood-lab", version)]
enum Command {
    /// Finds the top rate of Driftwood, the floor, Redis and PostgreSQL on one workload.
    Compare(servers::Options),
    /// Measures the dataflow engine beside differential-dataflow.
    Flow(flow::Options),
    /// Measures the import, writes, memory and restart of a large table, beside PostgreSQL.
    Tables(servers::tables::Options),
    /// Runs one edge of a comparison.
    #[command(hide = true)]
    Edge(Box<cluster::EdgeOptions>),
    /// Runs one process of the floor.
    #[command(hide = true)]
    Floor(servers::FloorOptions),
}

fn main() -> anyhow::Result<()> {
    fault::enter()?;
    match Command::parse() {
        Command::Compare(options) => servers::run(&options),
        Command::Flow(options) => flow::run(&options),
        Command::Tables(options) => servers::tables::run(&options),
        Command::Edge(options) => cluster::serve(&options),
        Command::Floor(options) => servers::serve_floor(&options),
    }
}
