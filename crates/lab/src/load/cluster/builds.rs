//! Edges that change their build at each restart, as in a rolling upgrade, and what each process saw.

use std::{collections::BTreeMap, path::PathBuf};

use driftwood_edge::{
    api::EdgeStatus,
    cluster::{ClusterFile, ClusterFolder},
};

#[derive(Default)]
pub struct Builds {
    /// An edge's first restart runs the first of these, and so on. Any further one runs the last.
    pub programs: Vec<PathBuf>,
    starts: BTreeMap<usize, usize>,
    /// The last status of each of an edge's processes, in order.
    processes: BTreeMap<u16, Vec<EdgeStatus>>,
}

/// Rewrites a new `cluster.toml` without the fields that an edge of `c662031f` refuses.
pub fn as_the_oldest_release_made_it(folder: &ClusterFolder) -> anyhow::Result<ClusterFolder> {
    let file = ClusterFile { founded: None, ..folder.file().clone() };
    std::fs::write(folder.path().join("cluster.toml"), toml::to_string(&file)?)?;
    Ok(ClusterFolder::open(folder.path())?)
}

impl Builds {
    /// Counts a start of `edge`, and gives its program unless that is the usual one.
    pub fn on_start(&mut self, edge: usize) -> Option<PathBuf> {
        let restarts = *self.starts.entry(edge).and_modify(|count| *count += 1).or_default();
        self.programs.iter().take(restarts).next_back().cloned()
    }

    pub fn note(&mut self, status: &EdgeStatus) {
        if !self.programs.is_empty() {
            let processes = self.processes.entry(status.edge).or_default();
            processes.pop_if(|last| last.run == status.run);
            processes.push(status.clone());
        }
    }

    /// Prints what each process made of the others' messages. Fails if one could not read some, or
    /// if an edge has not run every program.
    pub fn check(&self) -> anyhow::Result<()> {
        for (edge, processes) in &self.processes {
            for EdgeStatus { version, events, .. } in processes {
                let counts = events.iter().filter(|(name, _)| name.starts_with("messages_"));
                let counts = Vec::from_iter(counts.map(|(name, count)| format!("{count} {name}")));
                eprintln!("edge {edge} as {version}: {}", counts.join(", "));
                anyhow::ensure!(
                    !events.contains_key("messages_malformed"),
                    "edge {edge} could not read some messages"
                );
            }
            anyhow::ensure!(
                processes.len() > self.programs.len(),
                "the workload did not restart edge {edge} once for each program"
            );
        }
        Ok(())
    }
}
