//! The variables that a device fetches for the sake of its views.
//!
//! A view shows a device's own rows only if the device derives it. So a device that holds a view of a table which it
//! writes also fetches the view's inputs that its role may read and write, if it holds the others.
//!
//! Invariant: the application has not subscribed to such an input, so it goes with its views, and denies no sync.

use std::collections::BTreeSet;

use driftwood_flow::RelationId;

use super::Device;
use crate::{OpenError, Storage, storage::Space, stored};

const INPUTS: &[u8] = b"fetched inputs";

pub(super) fn load(disk: &mut dyn Storage) -> Result<BTreeSet<RelationId>, OpenError> {
    Ok(stored::load(&Space::Device.key(&[INPUTS]), "subscriptions", disk)?.unwrap_or_default())
}

impl Device {
    /// Says whether `relation` is held only as an input.
    pub(super) fn note_input(
        &mut self,
        disk: &mut dyn Storage,
        relation: RelationId,
        is_input: bool,
    ) {
        let key = Space::Device.key(&[INPUTS]);
        let is_change =
            if is_input { self.inputs.insert(relation) } else { self.inputs.remove(&relation) };
        match (is_change, self.inputs.is_empty()) {
            (false, _) => {}
            (true, true) => disk.delete(&key),
            (true, false) => disk.put(&key, &stored::encode(&self.inputs)),
        }
    }

    /// Starts to fetch the inputs that its views need under the present token and files.
    pub(super) fn fetch_inputs(&mut self, disk: &mut dyn Storage) {
        // An update of the application may have given a local table to a view that edges still send.
        let local = self.subscribed().filter(|&view| self.app.reads_local_table(view));
        for view in Vec::from_iter(local) {
            _ = self.hold(disk, view);
        }
        for input in self.wanted_inputs() {
            if !self.subscriptions.holds(input) {
                self.start_fetching(disk, input);
                self.note_input(disk, input, true);
            }
        }
    }

    /// An input that it holds, and no view needs any more.
    pub(super) fn needless_input(&self) -> Option<RelationId> {
        // Another application's views may need any.
        if self.subscriptions.has_dormant() {
            return None;
        }
        let wanted = if self.inputs.is_empty() { BTreeSet::new() } else { self.wanted_inputs() };
        self.inputs.iter().copied().find(|it| !wanted.contains(it))
    }

    fn wanted_inputs(&self) -> BTreeSet<RelationId> {
        let (app, role) = (self.subscriptions.followed(), self.identity.role.as_str());
        let subscribed = BTreeSet::from_iter(self.subscribed());
        let is_at_hand = |&id: &RelationId| {
            self.app.get(id).is_some()
                && (app.may_write(role, id).is_some() || subscribed.contains(&app.feed_of(id)))
        };
        let views = subscribed
            .iter()
            .filter(|&&view| app.may_read(role, view) && app.reads_rows_of(role, view));
        let inputs = views.filter_map(|&view| app.inputs_for_own_rows(role, view));
        let inputs = inputs.filter(|inputs| inputs.iter().all(is_at_hand)).flatten();
        inputs.filter(|&id| !app[id].is_local()).map(|id| app.feed_of(id)).collect()
    }
}
