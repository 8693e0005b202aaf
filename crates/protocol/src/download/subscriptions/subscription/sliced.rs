//! What a subscription does otherwise if its view is [sliced](crate::download::slice).
//!
//! Its rounds, staged pieces, editions and resets are those of any subscription. But a download that
//! is whole goes into a [`Slice`](super::Slice), and its pieces are not kept.
//!
//! Invariant: a row leaves for being absent only at an edge that has every edit which was shown.

use driftwood_flow::{Claims, Holder, ViewShape};
use driftwood_lattice::{DotSet, Lattice};

use super::Subscription;
use crate::{
    Storage,
    download::{
        DownloadError, Next, Piece, Progress, Subscriptions,
        subscriptions::{
            keys_read::KeysRead,
            slice::{Edits, Levels, SliceIds, Verified},
            source,
            withdrawn::{Withdrawn, digest},
        },
    },
    migration::old_overlay::OldOverlay,
};

/// An id that no claims have.
const MIXED_SLICES: u64 = u64::MAX;

impl Subscription {
    /// Fetches the slice of `claims` from now on. The old one shows until the new one is whole.
    pub fn set_claims(&mut self, disk: &mut dyn Storage, claims: &Claims) {
        self.slice.claims = claims.clone();
        let (relation, SliceIds { held, wanted: before }) =
            (self.archive.relation(), self.slice.ids);
        let wanted =
            self.source.is_sliced(relation).then(|| self.source.slice_id(relation, claims));
        if wanted != before {
            self.slice.set_ids(disk, SliceIds { held, wanted });
            if self.has_staged() {
                disk.put(&Subscriptions::scrub_key(), &[1]);
            }
            self.start_over(disk);
        }
        // No slice removes the rows of a whole state, which may have the same edition.
        let has_whole = !self.is_sliced() || self.archive.applied().next().is_some();
        let has_other = held.is_some() && held != wanted || wanted.is_some() && has_whole;
        if has_other && !self.is_replacing() {
            self.refetch(disk);
        }
    }

    /// The levels that have left the disk with the slice of earlier claims, since this was last called.
    pub fn take_erased(&mut self) -> Levels {
        std::mem::take(&mut self.slice.erased)
    }

    /// Whether the rows that show are the slice of earlier claims, of which no edge will say anything.
    pub fn shows_earlier_slice(&self) -> bool {
        !self.shows_slice_of(&self.slice.claims)
    }

    /// Whether the rows that show, if they are a slice, are those that `claims` select.
    pub fn shows_slice_of(&self, claims: &Claims) -> bool {
        self.slice
            .ids
            .held
            .is_none_or(|id| id == self.held.slice_id(self.archive.relation(), claims))
    }

    /// Whether it is the feed of a device table that has policies.
    pub fn is_confined_table(&self) -> bool {
        self.is_sliced() && self.held.table_fed_by(self.archive.relation()).is_some()
    }

    /// Stores those of the `erased` levels that its rows depend on, and that its own bounds do not reach.
    pub fn keep_levels(&mut self, disk: &mut dyn Storage, holder: &mut Holder, erased: &Levels) {
        let (keys, mut levels) = (self.keys_read(holder), erased.clone());
        levels.retain(|place, _| keys.contains(place));
        if !levels.is_empty() && self.shows_earlier_slice() {
            // The disk now has parts of two slices. Whichever is fetched next must erase the other.
            self.slice.set_ids(disk, SliceIds { held: Some(MIXED_SLICES), ..self.slice.ids });
        }
        self.store_levels(disk, holder, levels);
    }

    /// As much of `levels` as decides what it shows.
    pub fn bounds_for(&self, holder: &Holder, levels: &Levels) -> Levels {
        let relation = self.archive.relation();
        let shape = ViewShape::of(&self.held, relation).expect("it is held");
        shape.bounds_for(&self.slice.claims, holder.state(relation), levels)
    }

    /// The keys of tallies that the rows which show depend on.
    pub fn keys_read(&self, holder: &Holder) -> KeysRead<'_> {
        KeysRead::new(&self.held, self.archive.relation(), holder, &self.slice.claims)
    }

    /// Whether the rows that show are a slice.
    pub fn is_sliced(&self) -> bool {
        self.held.is_sliced(self.archive.relation())
    }

    /// Whether it has large values that the download can use.
    pub(super) fn has_values(&self) -> bool {
        match self.source.is_sliced(self.archive.relation()) {
            true => self.slice.held.has_values(),
            false => self.names.len() > 0,
        }
    }

    /// Whether the download under way is to replace what is held, and not add to it.
    pub(super) fn is_replacing(&self) -> bool {
        self.archive.left_at.is_some()
    }

    /// [`Self::take_piece`], for a piece of a slice.
    pub(super) fn take_piece_of_slice(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        piece: &Piece<'_>,
        bytes: &[u8],
        may_end: bool,
    ) -> Result<Progress, DownloadError> {
        let (source, relation) = (self.source.clone(), self.archive.relation());
        let shape = ViewShape::of(&source, relation).expect("it is held");
        self.slice.stage(piece, &shape, self.is_replacing())?;
        let mut state = self.download_state.clone();
        let next = state.advance_slice_or_hold(piece, || self.slice.lacking(), may_end);
        let had_staged = self.has_staged();
        match next {
            Next::Continue => self.archive.stage(disk, self.download_state.request(), bytes),
            Next::Restart => self.unstage(disk),
            Next::Apply => {
                let edits = &state.cursor().frontier;
                let is_behind = self.would_go_back(edits) && !self.may_go_back;
                if is_behind {
                    // The counts come first, since they decide whether a row with another cap is still listed.
                    self.take_counts(disk, holder, self.slice.staged_levels());
                }
                let Some(verified) = self.slice.verify(&shape, self.is_replacing()) else {
                    return self.fetch_anew(disk);
                };
                if is_behind {
                    self.withdraw_from_slice(disk, holder, edits, &verified);
                    self.asking.dead_there = Some(self.slice.dots_not_in(&verified));
                    self.start_over(disk);
                    return Ok(Progress::Behind);
                }
                self.make_way(disk, holder);
                self.slice.apply(disk, holder, verified);
                self.unstage(disk);
                holder.set_awaited(relation, false);
            }
        }
        if had_staged || next != Next::Apply || state != self.download_state {
            self.archive.save(disk, &state);
            self.download_state = state;
        }
        Ok(if next == Next::Apply { Progress::Done } else { Progress::More })
    }

    /// Takes the removals of a download that cannot be applied, from an edge with `edits`.
    fn withdraw_from_slice(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        edits: &DotSet,
        download: &Verified,
    ) {
        // The rows of another slice or edition cannot be compared, so an edit would look like a removal.
        let SliceIds { held, wanted } = self.slice.ids;
        if held != wanted || !self.held.has_edition(self.download_state.request().edition()) {
            return;
        }
        let relation = self.archive.relation();
        if self.held.table_fed_by(relation).is_some() {
            return self.take_deletes(disk, holder, edits, &download.new_rows());
        }
        let likeness = holder.likeness(relation, &self.held);
        let applied = self.applied_frontier();
        let lacking = &self.shown_frontier().difference(edits);
        let removed =
            self.slice.removed_by(download, Edits { applied, lacking }, &likeness, holder);
        let digests =
            removed.into_iter().map(|(carrier, it)| (carrier, digest(carrier, it))).collect();
        self.hide(disk, holder, edits, digests);
    }

    /// The edge took the device to have a row that it lacks. That happens when a row shows again
    /// with its old dots, because the insert that hid it has been deleted.
    fn fetch_anew(&mut self, disk: &mut dyn Storage) -> Result<Progress, DownloadError> {
        if self.download_state.told().is_empty() {
            // It was told that the device has nothing, so asking again would not help.
            self.start_over(disk);
            return Err(DownloadError::Malformed);
        }
        self.refetch(disk);
        Ok(Progress::More)
    }

    /// Brings the holder and the disk to the state from which a verified download starts.
    fn make_way(&mut self, disk: &mut dyn Storage, holder: &mut Holder) {
        let relation = self.archive.relation();
        if let Some(withdrawn) = self.withdrawn.take() {
            Withdrawn::erase(disk, relation);
            holder.remove(relation, withdrawn.deletes.iter().map(|it| (0, it)));
            self.slice.held.show_all(holder, Levels::new());
        }
        if self.archive.left_at.take().is_none() {
            return;
        }
        // Levels are true of any edition, and on both sides of a partition. So they stay, unless they
        // were shown to other claims.
        let mut levels = holder.state(relation).bounds().clone();
        if self.slice.ids.held != self.slice.ids.wanted {
            for (place, level) in self.levels(disk, holder) {
                self.slice.erased.entry(place).or_default().merge(&level);
            }
            source::forget_levels(disk, relation);
            levels = Levels::new();
            disk.put(&Subscriptions::scrub_key(), &[1]);
        }
        source::save(disk, relation, &self.source, levels);
        self.slice.erase_held(disk);
        self.archive.drop_applied(disk);
        self.archive.save(disk, &self.download_state);
        self.names = Default::default();
        OldOverlay::erase(disk, relation);
        holder.hold_as(relation, &self.source);
        self.held = self.source.clone();
    }
}
