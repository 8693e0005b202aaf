//! What the final counters show when they cannot be exact: some syncs never finished, or the edges
//! do not agree.
//!
//! No counter may ever be above all that was sent. One that is below all that was called safe has
//! either lost impressions or not yet heard of them, so that is said apart.

use std::fmt;

use serde::Serialize;

use super::{
    findings::{Finding, Findings},
    model::Miscount,
};

/// The final counters of every edge that gave them, against the bounds. All figures are impressions.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Bounds {
    edges_read: usize,
    /// At the edge where that is most.
    pub above_sent: u64,
    /// At the edge that lacks least.
    below_safe_at_greatest_edge: u64,
    /// At the edge that lacks most.
    below_safe_at_least_edge: u64,
}

impl Bounds {
    /// Of each edge's distance from the bounds. `None` if no edge was read.
    pub fn judge(by_edge: &[(usize, Miscount)], findings: &mut Findings) -> Option<Self> {
        for (edge, Miscount { doubled, .. }) in by_edge.iter().filter(|it| it.1.doubled > 0) {
            let what =
                format_args!("edge {edge} counts {doubled} impressions beyond all that were sent");
            findings.note(Finding::Miscount, what);
        }
        let lacking = || by_edge.iter().map(|(_, miscount)| miscount.lost);
        Some(Self {
            edges_read: by_edge.len(),
            above_sent: by_edge.iter().map(|(_, miscount)| miscount.doubled).max()?,
            below_safe_at_greatest_edge: lacking().min()?,
            below_safe_at_least_edge: lacking().max()?,
        })
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { edges_read, above_sent, .. } = self;
        let (greatest, least) = (self.below_safe_at_greatest_edge, self.below_safe_at_least_edge);
        write!(f, "{above_sent} above all that was sent; below all that was called safe, ")?;
        write!(f, "{greatest} at the greatest of {edges_read} edges and {least} at the least")
    }
}
