//! Founding an edge whose [`Standing`] allows that, and keeping that note true.
//!
//! The note is kept with the keys, so a restore can bring back a word that has been used. Each word
//! is therefore held against what no backup reaches: the witness, and a list beside it.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
};

use driftwood_protocol::Edge;

use super::{Shell, disk::Provenance};
use crate::cluster::Standing;

/// An edge that is well reads its note at most this often.
const REREAD_MS: u64 = 500;

/// What an edge needs to judge its note.
pub(super) struct Founding {
    /// Of the disk that this process started on, until the edge has caught up.
    provenance: Provenance,
    /// Lists the id of each [`Standing::Found`] that has been used up.
    used_path: PathBuf,
    /// The word that the present core has been founded on.
    pub honoured: Option<Standing>,
    has_warned: bool,
    /// What the note said when it was last found to be right, and in which period of [`REREAD_MS`].
    last_reading: Option<(Standing, u64)>,
}

impl Founding {
    pub fn new(provenance: Provenance, used_path: PathBuf) -> Self {
        Self { provenance, used_path, honoured: None, has_warned: false, last_reading: None }
    }

    /// Whether it started on a disk with data, without a witness that should have been there.
    pub fn has_lost_witness(&self) -> bool {
        self.provenance == Provenance::Unwitnessed
    }

    fn allows(&self, standing: Standing, edge: &Edge) -> bool {
        use Provenance::{Blank, Disowned, Rebooted};
        match standing {
            // Among several edges it is a restore's word, and says nothing of a disk that no restore wrote.
            Standing::Found(id) => {
                !self.is_used(id) && (edge.is_unfounded() || !edge.has_unconfirmed_restore())
            }
            // A lone edge is founded in its first commit. Others may start again before they catch up.
            Standing::First if edge.is_unfounded() => matches!(self.provenance, Blank | Rebooted),
            Standing::First => self.provenance != Disowned,
            Standing::Alone => edge.is_unfounded() && self.provenance == Rebooted,
            Standing::NotAlone => false,
        }
    }

    /// A list that cannot be read may have any id.
    fn is_used(&self, id: u64) -> bool {
        match fs::read_to_string(&self.used_path) {
            Ok(ids) => ids.lines().any(|line| line == format!("{id:016x}")),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }

    fn use_up(&self, id: u64) -> io::Result<()> {
        let mut list = File::options().create(true).append(true).open(&self.used_path)?;
        // The first line break ends whatever a full disk left of an earlier id.
        list.write_all(format!("\n{id:016x}\n").as_bytes())?;
        list.sync_all()?;
        self.used_path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }

    fn warn_once(&mut self, error: &dyn std::error::Error) {
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(%error, "cannot write this edge's `standing`; it is founded only if it can");
        }
    }
}

impl Shell {
    /// Founds an edge in doubt if its note allows that.
    pub(super) fn found_if_allowed(&mut self, edge: &mut Edge) {
        if !edge.is_catching_up() {
            return;
        }
        let (folder, seat) = (&self.identity.folder, self.identity.seat.0);
        let standing = folder.standing(seat);
        if self.founding.honoured != Some(standing) && self.founding.allows(standing, edge) {
            // A note that cannot be changed would go on saying this after a disk has been lost.
            match folder.set_standing(seat, standing) {
                Ok(()) => {
                    edge.found(self.now(), &mut self.disk);
                    self.founding.honoured = Some(standing);
                }
                Err(error) => self.founding.warn_once(&error),
            }
        }
    }

    /// Brings the note up to date, before anything that rests on the edge's state leaves it.
    ///
    /// It is read again and again, so that a word which is given to an edge that is well does not stay
    /// to cover a later loss, and so that a write which has failed is tried again.
    pub(super) fn note_standing(&mut self, edge: &Edge) {
        let (folder, seat) = (&self.identity.folder, self.identity.seat);
        let is_alone = !edge.is_catching_up() && edge.charter().layout.is_alone(seat);
        let standing = if is_alone { Standing::Alone } else { Standing::NotAlone };
        let reading = Some((standing, self.now() / REREAD_MS));
        if self.founding.last_reading == reading && !edge.is_catching_up() {
            return;
        }
        self.founding.last_reading = None;
        let (noted, founding) = (folder.standing(seat.0), &mut self.founding);
        // A word is used up only once it has had its effect, and that is on disk.
        let is_pending = match edge.is_catching_up() {
            true => founding.allows(noted, edge),
            false => self.disk.is_frozen() && founding.honoured == Some(noted),
        };
        if is_pending {
            return;
        }
        if !edge.is_catching_up() && !self.disk.is_frozen() {
            founding.provenance = Provenance::Current;
            founding.last_reading = reading.filter(|_| noted == standing);
        }
        if noted == standing {
            return;
        }
        if let Standing::Found(id) = noted
            && !founding.is_used(id)
            && let Err(error) = founding.use_up(id)
        {
            founding.warn_once(&error);
        }
        match folder.set_standing(seat.0, standing) {
            Ok(()) if edge.is_unfounded() => {
                tracing::warn!(
                    "this edge cannot tell that its disk is current, or that it is still alone; see \
                     `driftwood status`, and `driftwood cluster found`"
                )
            }
            Ok(()) => {}
            Err(error) => founding.warn_once(&error),
        }
    }
}
