//! The SQL file with which an edge starts on an empty disk.
//!
//! That file may be a wrong one, so it is only *assumed* until the cluster bears it out. Until then
//! each start may put another in its place. The edge takes adds all the same, and holds devices' uploads.
//!
//! Invariant: a file gives way only to one of the same application that declares all that the disk has data of.

use std::sync::Arc;

use driftwood_flow::{App, RelationId};

use super::{Edge, State, edits::are_stored_edits_of, ledger::stored_batches};
use crate::{Charter, OpenError, Stage, Storage, Versions, storage::Space};

/// It has a record while the disk's file is only assumed.
pub(super) fn key() -> Vec<u8> {
    Space::Edge.key(&[b"assumed file"])
}

pub(super) fn is_noted(disk: &mut dyn Storage) -> Result<bool, OpenError> {
    match disk.get(&key()).as_deref() {
        None => Ok(false),
        Some([1]) => Ok(true),
        Some(_) => Err(OpenError::Damaged("assumed file")),
    }
}

/// Puts the `given` versions in place of the assumed file of the `stored` charter, if that loses nothing.
pub(super) fn replace(stored: &mut Charter, given: Versions, disk: &mut dyn Storage) {
    let Some(assumed) = stored.versions.sole().filter(|it| !given.has(it.digest())) else { return };
    if suits_disk(&given.vocabulary(), &assumed, disk) {
        stored.versions = given;
        stored.save(disk);
    }
}

fn suits_disk(app: &App, assumed: &Arc<App>, disk: &mut dyn Storage) -> bool {
    let declaration = |app: &App, id| app.get(id).map(|it| it.declaration_digest());
    let is_kept = |id: RelationId| declaration(app, id) == declaration(assumed, id);
    let mut tallies = assumed.relations().filter(|(_, it)| it.tally_kind().is_some());
    let has_all_tallies = tallies.all(|(id, _)| is_kept(id));
    // What has been folded no longer says which tallies it was of.
    let mut has_folded = false;
    disk.scan(&Space::Marks.key(&[]), &mut |_, _| has_folded = true);
    let has_tallies_of_batches = stored_batches(disk).is_ok_and(|batches| {
        batches.iter().map(|batch| batch.updates()).all(|updates| {
            updates.is_ok_and(|it| it.cells().groups().iter().all(|group| is_kept(group.tally)))
        })
    });
    app.is_related_to(assumed)
        && (has_all_tallies || !has_folded && has_tallies_of_batches)
        && are_stored_edits_of(app, disk)
}

impl Edge {
    /// Whether all that it knows of the cluster's rules is the files that it was started with.
    pub fn has_assumed_file(&self) -> bool {
        self.state.amendments.is_file_assumed && self.may_lack_rules()
    }

    /// Whether its rules may be older than some that this seat has had. Devices' uploads then wait to be judged.
    pub fn holds_uploads(&self) -> bool {
        self.has_doubtful_rules() && self.may_lack_rules()
    }

    fn has_doubtful_rules(&self) -> bool {
        let State { amendments, unjudged, .. } = &self.state;
        amendments.is_file_assumed || unjudged.may_have_old_rules
    }

    /// Notes that the witness has been lost, and with it the only rules that are sure to be the latest that
    /// this seat has had. The disk may be from a snapshot. A commit must follow.
    pub fn doubt_rules(&mut self, disk: &mut dyn Storage) {
        if self.identity.catching_up {
            self.state.unjudged.set_old_rules(true, disk);
        }
    }

    /// Stops assuming the file once it has the rules of an edge that has caught up, or is such an edge.
    pub(super) fn confirm_file_if_borne_out(&mut self, disk: &mut dyn Storage) {
        if !self.may_lack_rules() {
            self.confirm_file(disk);
            self.state.unjudged.set_old_rules(false, disk);
        }
    }

    pub(super) fn confirm_file(&mut self, disk: &mut dyn Storage) {
        if std::mem::take(&mut self.state.amendments.is_file_assumed) {
            disk.delete(&key());
        }
    }

    /// Whether it is new or in doubt, and in this run has had the charter of no edge that is neither.
    pub(super) fn may_lack_rules(&self) -> bool {
        // New edges may have caught up on each other's word.
        let is_joining = self.charter().layout.stage(self.identity.seat) == Some(Stage::Joining);
        // After `stop-waiting`, here or at a peer, only a silent member may have the rules.
        let misses_a_member = || {
            let is_unheard = |&member| self.catch_up.heard_since(member, 0).is_none();
            !self.state.amendments.is_founded && self.neighbours.members.iter().any(is_unheard)
        };
        let is_in_doubt =
            self.identity.catching_up || self.has_doubtful_rules() && misses_a_member();
        (is_in_doubt || is_joining) && !self.state.amendments.is_corroborated
    }
}
