//! Which tallies leave the cluster through `driftwood export --to`, and who may run that.

use serde::Serialize;

use super::{App, Relation};

/// What `WITH (export = …)` says of a tally. It is part of the tally's id, so it never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub enum Export {
    /// Only edges hold its totals.
    #[default]
    Never,
    /// Edges hold its totals, and so does the export's destination.
    Also,
    /// Only the destination holds its totals. Nothing in the cluster can read it.
    Only,
}

impl Export {
    pub(super) fn is_never(&self) -> bool {
        *self == Self::Never
    }
}

impl Relation {
    /// Whether its updates go to the export.
    pub fn is_exported(&self) -> bool {
        !self.export.is_never()
    }

    /// Whether edges and devices hold its rows, so that it can be read.
    pub fn is_live(&self) -> bool {
        self.export != Export::Only
    }
}

impl App {
    /// Whether any of its tallies is exported.
    pub fn has_exports(&self) -> bool {
        self.relations().any(|(_, relation)| relation.is_exported())
    }

    /// Whether `role` is granted `EXPORT`.
    pub fn may_export(&self, role: &str) -> bool {
        self.exporters.contains(role)
    }
}
