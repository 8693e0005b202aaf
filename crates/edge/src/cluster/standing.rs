//! `edges/N/standing`: whether an edge with a doubtful disk may serve without hearing from others.
//!
//! An empty disk may be new, or wiped. A disk that no witness vouches for may be from before the
//! cluster grew, and so may `cluster.toml`. An edge that believed them would serve an empty list, or
//! call writes safe that can never merge with its mates'. So founding is an explicit act, which the
//! edge uses up when it first catches up. After that it notes here whether it has peers.

use std::{fs, io, path::PathBuf};

use super::{ClusterError, ClusterFolder, folder::write_public};

/// What the note says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// An operator has said that no earlier edge in this seat has had anything that it lacks.
    Founding,
    /// It was the whole cluster when it last ran, so it may outlive a reboot.
    Alone,
    /// It has peers, or cannot tell.
    NotAlone,
}

impl Standing {
    fn text(self) -> &'static str {
        match self {
            Self::Founding => "founding\n",
            Self::Alone => "alone\n",
            Self::NotAlone => "not alone\n",
        }
    }
}

impl ClusterFolder {
    /// Lets each edge take the disk that it next finds, even an empty one, for all that its seat has had.
    pub fn found(&self) -> Result<(), ClusterError> {
        self.file().ledgers.edges().try_for_each(|it| self.set_standing(it.0, Standing::Founding))
    }

    /// For a command that runs a whole cluster here: founds it again if it was one edge when it last ran.
    pub fn found_if_alone(&self) -> Result<(), ClusterError> {
        let is_alone =
            self.only_keeper().is_some_and(|seat| self.standing(seat) == Standing::Alone);
        if is_alone { self.found() } else { Ok(()) }
    }

    /// The seat of the cluster's only keeper, if it has just one.
    pub fn only_keeper(&self) -> Option<u16> {
        let layout = &self.file().ledgers;
        layout.edges().find(|&edge| layout.is_alone(edge)).map(|edge| edge.0)
    }

    pub(crate) fn standing(&self, seat: u16) -> Standing {
        match fs::read_to_string(self.standing_path(seat)) {
            Ok(text) if text == Standing::Founding.text() => Standing::Founding,
            Ok(text) if text == Standing::Alone.text() => Standing::Alone,
            // Earlier versions kept no note.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Standing::Alone,
            _ => Standing::NotAlone,
        }
    }

    pub(crate) fn set_standing(&self, seat: u16, standing: Standing) -> Result<(), ClusterError> {
        write_public(&self.standing_path(seat), standing.text())
    }

    fn standing_path(&self, seat: u16) -> PathBuf {
        self.path().join(format!("edges/{seat}/standing"))
    }
}
