//! One edge's process: the lab's own program, run again as the shipped server.

use std::{
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Command, Stdio},
    sync::Arc,
};

use anyhow::Context;
use driftwood_edge::ServeOptions;
use driftwood_protocol::EdgeId;

use super::{Cluster, MACHINES, Seat, cores};
use crate::{fault::Wires, load::cache};

/// In a larger cluster, every start and every fault would bring pages of warnings.
const WARNING_EDGES_MAX: usize = 10;

/// The options of the hidden command that runs one edge.
#[derive(Debug, clap::Args)]
pub struct EdgeOptions {
    /// A core that it may use.
    #[arg(long = "core", required = true)]
    cores: Vec<usize>,

    /// The folder of all the edges' machines, if its network must obey them.
    #[arg(long)]
    machines: Option<PathBuf>,

    #[command(flatten)]
    serve: ServeOptions,
}

/// Runs one edge, as `driftwood serve` does, on its cores.
pub fn serve(options: &EdgeOptions) -> anyhow::Result<()> {
    cores::pin(&options.cores)?;
    let mut serve = ServeOptions { allows_witness_in_memory: true, ..options.serve.clone() };
    if let Some(machines) = options.machines.clone() {
        serve.network = Some(Arc::new(Wires::new(machines, EdgeId(serve.edge))?));
    }
    Ok(driftwood_edge::serve(&serve)?)
}

impl Cluster {
    /// Starts an edge on whatever its disk holds.
    pub(super) fn launch(&self, edge: usize, seat: &mut Seat) -> anyhow::Result<()> {
        let program = self.builds.lock().on_start(edge);
        let mut command = Command::new(program.as_ref().unwrap_or(&self.setup.program));
        command.arg0("driftwood-lab").arg("edge").arg(self.scratch.disk("app.sql"));
        command.args(["--edge", &edge.to_string()]);
        command.args(self.cores.allowed(edge).iter().map(|core| format!("--core={core}")));
        command.arg("--cluster").arg(self.folder.path()).arg("--exit-with-parent");
        if self.setup.faults.iter().any(|kind| kind.is_of_the_network()) {
            command.arg("--machines").arg(self.scratch.witness(MACHINES));
        }
        if let Some(address) = &self.setup.cache {
            command.args(["--packs-at", &cache::url(address, edge)]);
        }
        let level = if self.seats.len() <= WARNING_EDGES_MAX { "warn" } else { "error" };
        command.env("DRIFTWOOD_LOG", std::env::var_os("DRIFTWOOD_LOG").unwrap_or(level.into()));
        command.env_remove("DRIFTWOOD_DATA").stdin(Stdio::piped()).stdout(Stdio::null());
        seat.machine.start(&mut command).map(drop).context("cannot start an edge")
    }
}
