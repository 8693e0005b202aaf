//! One phone of `driftwood-lab phone`. It is a program of its own because a process's memory
//! includes its code, and the rest of the lab's would add some 12 MB.

use anyhow::Context;

/// As in the library that games ship.
#[global_allocator]
static ALLOCATOR: driftwood::Allocator = driftwood::Allocator;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let (core, home) =
        arguments.next().zip(arguments.next()).context("give a core and a folder")?;
    driftwood_lab::phone::serve_handset(core.parse()?, home.as_ref())
}
