//! Which cores the edges get, and which the tool keeps for itself.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A split of the machine. Each edge is pinned to one core. With too few, or if asked to, edges share theirs.
#[derive(Clone, Debug)]
pub struct Cores {
    edges: Vec<usize>,
    /// How many each edge has to itself. `None` if they share them all.
    each: Option<usize>,
    tool: Vec<usize>,
}

impl Cores {
    /// Leaves the tool at least a quarter of the cores that this thread may use.
    pub fn split(edges: usize) -> io::Result<Self> {
        Self::split_keeping(edges, None)
    }

    /// Leaves the tool at least so many cores, or else a quarter.
    pub fn split_keeping(edges: usize, tool_cores: Option<usize>) -> io::Result<Self> {
        let mut tool = allowed_cores()?;
        let kept = tool_cores.unwrap_or(tool.len().div_ceil(4)).clamp(1, tool.len());
        let for_edges = edges.min(tool.len() - kept);
        let each = (for_edges == edges).then_some(1);
        let edges = if for_edges == 0 { tool.clone() } else { tool.drain(..for_edges).collect() };
        Ok(Self { edges, each, tool })
    }

    /// Gives all the edges the same `count` cores, and the tool the rest.
    pub fn shared(count: usize) -> io::Result<Self> {
        let mut tool = allowed_cores()?;
        if !(1..tool.len()).contains(&count) {
            let all = tool.len();
            return Err(io::Error::other(format!(
                "the edges cannot have {count} of {all} cores: they need one, and so does the tool"
            )));
        }
        Ok(Self { edges: tool.drain(..count).collect(), each: None, tool })
    }

    /// Gives each edge `count` cores of its own, and the tool the rest.
    pub fn several_each(edges: usize, count: usize) -> io::Result<Self> {
        Ok(Self { each: Some(count), ..Self::shared(edges.saturating_mul(count))? })
    }

    /// How many cores the tool has.
    pub fn for_tool(&self) -> usize {
        self.tool.len()
    }

    /// How many cores the edges have between them.
    pub fn for_edges(&self) -> usize {
        self.edges.len()
    }

    /// Keeps this thread, and those that it starts, off the edges' cores.
    pub fn pin_tool(&self) -> io::Result<()> {
        pin(&self.tool)
    }

    /// Where an edge may run. Forty edges pinned to one core would queue there while others idle.
    pub fn allowed(&self, edge: usize) -> &[usize] {
        self.each.map_or(&self.edges, |count| &self.edges[edge * count..][..count])
    }

    pub fn of_edge(&self, edge: usize) -> usize {
        self.edges[edge % self.edges.len()]
    }
}

/// The cores that this thread may use, from a random one on, so that runs side by side choose different ones.
fn allowed_cores() -> io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    let mut cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let first = rand::random_range(0..cores.len());
    cores.rotate_left(first);
    Ok(cores)
}

pub fn pin(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}
