//! `driftwood-lab sim` by itself, which builds much sooner: `cargo run --release -p driftwood-sim --example sim`.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: driftwood_sim::Options,
}

fn main() -> anyhow::Result<()> {
    driftwood_sim::run(&Arguments::parse().options)
}
