//! `edges/N/standing`: whether an edge with a doubtful disk may serve without hearing from others.
//!
//! An empty disk may be new, or wiped. A disk that no witness vouches for may be from before the
//! cluster grew, and so may `cluster.toml`. An edge that believed them would serve an empty list, or
//! call writes safe that can never merge with its mates'. So founding is an explicit act, which the
//! edge uses up when it first catches up. After that it notes here whether it has peers.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use driftwood_api::files::write_public;

use super::{ClusterError, ClusterFolder};

/// What the note says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// No edge has had this seat before. A witness, or any edge, that knows of one overrules it.
    First,
    /// An operator has said that the next disk is all that is left of the seat. Each id is good once.
    Found(u64),
    /// It was the whole cluster when it last ran, so it may outlive a reboot.
    Alone,
    /// It has peers, or cannot tell.
    NotAlone,
}

impl Standing {
    fn text(self) -> String {
        match self {
            Self::First => "founding\n".into(),
            Self::Found(id) => format!("founding {id:016x}\n"),
            Self::Alone => "alone\n".into(),
            Self::NotAlone => "not alone\n".into(),
        }
    }

    /// Anything that is not exactly one of the words, such as a torn note, allows nothing.
    fn parse(text: &str) -> Self {
        let id =
            text.strip_prefix("founding ").and_then(|id| u64::from_str_radix(id.trim(), 16).ok());
        let mut words = [Self::First, Self::Alone].into_iter().chain(id.map(Self::Found));
        words.find(|word| word.text() == text).unwrap_or(Self::NotAlone)
    }
}

impl ClusterFolder {
    /// Lets each edge take the disk that it next finds, even an empty one, for all that its seat has had.
    pub fn found(&self) -> Result<(), ClusterError> {
        self.set_all_standings(Standing::Found(rand::random()))
    }

    pub(super) fn set_all_standings(&self, standing: Standing) -> Result<(), ClusterError> {
        self.file().ledgers.edges().try_for_each(|it| self.set_standing(it.0, standing))
    }

    /// The seat of the cluster's only keeper, if it has just one.
    pub fn only_keeper(&self) -> Option<u16> {
        let layout = &self.file().ledgers;
        layout.edges().find(|&edge| layout.is_alone(edge)).map(|edge| edge.0)
    }

    pub(crate) fn standing(&self, seat: u16) -> Standing {
        match fs::read_to_string(self.standing_path(seat)) {
            Ok(text) => Standing::parse(&text),
            // Earlier versions kept no note.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Standing::Alone,
            Err(_) => Standing::NotAlone,
        }
    }

    pub(crate) fn set_standing(&self, seat: u16, standing: Standing) -> Result<(), ClusterError> {
        let (path, text) = (self.standing_path(seat), standing.text());
        Ok(write_public(&path, &text)
            .or_else(|error| overwrite(&path, &text).map_err(|_| error))?)
    }

    fn standing_path(&self, seat: u16) -> PathBuf {
        self.path().join(format!("edges/{seat}/standing"))
    }
}

/// Unlike a new file, this needs no room, on a file system that writes in place.
fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let mut file = fs::File::options().write(true).open(path)?;
    file.write_all(text.as_bytes())?;
    file.set_len(text.len() as u64)?;
    file.sync_all()
}
