//! What every system is measured on: the same cores and disk.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    thread,
};

use anyhow::Context;
use driftwood_lab::load::{
    cluster::{Cores, Scratch},
    raise_file_limit,
};
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};
use tokio_util::sync::CancellationToken;

/// The machine, split between the servers and the tool.
pub struct Stage {
    pub cores: Cores,
    /// Each edge's core.
    pub edge_cores: Vec<usize>,
    dir: PathBuf,
    interrupted: CancellationToken,
}

impl Stage {
    /// Moves this thread off the servers' cores.
    pub fn new(edges: usize, cores: Cores, dir: &Path) -> anyhow::Result<Self> {
        raise_file_limit()?;
        cores.pin_tool()?;
        let edge_cores = (0..edges).map(|edge| cores.of_edge(edge)).collect();
        Ok(Self {
            cores,
            edge_cores,
            dir: std::path::absolute(dir)?,
            interrupted: catch_signals()?,
        })
    }

    /// Every core that some server may use.
    pub fn server_cores(&self) -> BTreeSet<usize> {
        (0..self.edge_cores.len()).flat_map(|edge| self.cores.allowed(edge)).copied().collect()
    }

    /// A new folder, which goes when it is dropped.
    pub fn scratch(&self) -> anyhow::Result<Scratch> {
        Scratch::create(&self.dir)
    }

    /// Runs `work` on a runtime of its own, so that no task of one point lives on into the next.
    pub fn run<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let work = self.interrupted.run_until_cancelled(work);
        Runtime::new()?.block_on(work).context("interrupted")?
    }
}

/// Turns a signal into an error, so that servers are stopped and folders removed.
fn catch_signals() -> std::io::Result<CancellationToken> {
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let (mut interrupt, mut terminate) = {
        let _inside = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    let caught = CancellationToken::new();
    let on_signal = caught.clone().drop_guard();
    thread::spawn(move || {
        let _on_signal = on_signal;
        runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        });
    });
    Ok(caught)
}
