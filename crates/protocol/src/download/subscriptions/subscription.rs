//! One held relation.
//!
//! Pieces are staged on disk until their [`DownloadState`] says that they add up to a whole state. Only
//! then does the [`Holder`] see them, between two of its steps, and the disk count them as applied,
//! in the same transaction. So a reader never sees half of an edit, or a row without its bound.
//!
//! A new edition is staged in the same way, beside the old one, and replaces it in one such step.
//!
//! Invariant: outside a reset, a download shows only if its edge had every edit that was shown before,
//! or had nothing besides. So the rows are always those that some edge derived. Any other download
//! can only [withdraw](super::withdrawn) some of them.
//!
//! Cost: the removed dots are merged before any new row is built, so old and new rows never meet in
//! memory.

mod asking;
mod sliced;

use std::{collections::BTreeMap, sync::Arc};

use driftwood_flow::{App, Claims, Derivation, Holder, RelationId, ViewShape, ViewState};
use driftwood_lattice::{DotProbe, DotSet, Lattice};

use self::asking::Asking;
use super::{
    Progress,
    archive::Archive,
    basis::Basis,
    keys_read::KeysRead,
    names::Names,
    past_bounds, recall, set_lengths,
    slice::{Levels, Slice},
    snapshot, source,
    survey::{Holdings, Survey},
    update::Update,
    withdrawn::{Digest, Removals, Withdrawn},
};
use crate::{
    Storage,
    download::{Cursor, DownloadError, DownloadState, Next, Piece, Request, request::Resume},
    migration::old_overlay::OldOverlay,
};

pub(super) struct Subscription {
    /// Defines what the download state fetches. The holder does not have it yet while the archive has
    /// a `left_at`, or while it [awaits a download](Self::awaits_download).
    source: Arc<App>,
    /// Defines what the holder has.
    held: Arc<App>,
    pub may_go_back: bool,
    /// Edits that views have shown from other downloads, and would show from this one instead.
    pub shown_elsewhere: DotSet,
    /// The role may not read it, or has not fetched it since it may again.
    pub has_missed_downloads: bool,
    download_state: DownloadState,
    archive: Archive,
    /// The large values in the archive's applied pieces, but for most that no row uses.
    names: Names,
    staged: Survey,
    withdrawn: Option<Withdrawn>,
    /// What to ask next of an edge that has another edition. It is kept apart from the download,
    /// which must skip none of its own pieces, and lasts only for one sync.
    removals_request: Option<Request>,
    slice: Slice,
    asking: Asking,
    /// Whether the disk has a [`Basis`].
    has_basis: bool,
}

impl Subscription {
    /// A subscription that has nothing yet.
    pub fn new(
        disk: &mut dyn Storage,
        holder: &mut Holder,
        app: Arc<App>,
        relation: RelationId,
    ) -> Self {
        holder.set_awaited(relation, true);
        holder.hold_as(relation, &app);
        let (archive, download_state) =
            (Archive::new(relation), DownloadState::new(app.edition(relation), Cursor::default()));
        archive.save(disk, &download_state);
        source::save(disk, relation, &app, BTreeMap::new());
        let (names, staged, withdrawn) = Default::default();
        Self {
            source: app.clone(),
            held: app,
            may_go_back: false,
            shown_elsewhere: DotSet::new(),
            has_missed_downloads: false,
            download_state,
            archive,
            names,
            staged,
            withdrawn,
            removals_request: None,
            slice: Slice::new(relation),
            asking: Asking::default(),
            has_basis: false,
        }
    }

    /// Merges the archive's applied pieces into `holder`, and surveys the rest.
    pub fn restore(
        disk: &mut dyn Storage,
        holder: &mut Holder,
        followed: &Arc<App>,
        archive: Archive,
        mut download_state: DownloadState,
    ) -> Result<Self, DownloadError> {
        let (own, relation) = (holder.app().clone(), archive.relation());
        let app = source::load(disk, relation, followed, &own)?;
        // An earlier release may have planned the view in another way. Its rows show until the new
        // edition is whole, as after a change of the SQL.
        let first_plan = (archive.applied_edition(disk).filter(|&it| !app.has_edition(it)))
            .and_then(|edition| app.as_once_planned(edition));
        let is_replanned = first_plan.is_some();
        let app = first_plan.map_or(app, Arc::new);
        let is_moving =
            archive.left_at.is_some() && followed.has_edition(download_state.request().edition());
        let source = if is_moving { followed } else { &app }.clone();
        let shape = ViewShape::of(&source, relation).ok_or(DownloadError::Malformed)?;
        if !source.has_edition(download_state.request().edition()) {
            // An earlier release was in the middle of a download, of an edition that no edge has now.
            if !archive.is_empty() || Slice::is_stored(disk, relation) {
                archive.erase(disk);
                return Ok(Self::new(disk, holder, source, relation));
            }
            // The program was replaced before its first sync.
            download_state =
                download_state.moved_to(source.edition(relation), Cursor::default(), false);
        }
        let is_bare =
            archive.left_at.as_ref().unwrap_or(download_state.cursor()) == &Cursor::default();
        holder.set_awaited(relation, is_bare);
        holder.hold_as(relation, &app);
        let (mut applied, mut names, mut staged) =
            (Survey::default(), Names::default(), Survey::default());
        archive.read(disk, archive.applied(), |piece| {
            piece.removed_dots().map(|d| _ = applied.dead.merge(&d))
        })?;
        let removed_dots = merge_removed_dots(holder, relation, &mut applied, &mut names).0;
        merge_rows(holder, &app, relation, removed_dots, &mut names, |update| {
            update.is_restoring = true;
            archive.read(disk, archive.applied(), |piece| update.read(piece))
        })?;
        let mut slice = Slice::load(disk, holder, &app, relation)?;
        let held =
            Holdings { shape: &shape, names: &names, dead: removed_dots_kept(&archive, holder) };
        archive.read(disk, archive.staged(), |piece| match source.is_sliced(relation) {
            true => slice.stage(piece, &shape, archive.left_at.is_some()),
            false => staged.add(piece, held),
        })?;
        let withdrawn = Withdrawn::load(disk, relation)?;
        let mut subscription = Self {
            source,
            held: app,
            may_go_back: false,
            shown_elsewhere: DotSet::new(),
            has_missed_downloads: false,
            download_state,
            archive,
            names,
            staged,
            withdrawn,
            removals_request: None,
            slice,
            asking: Asking::default(),
            has_basis: Basis(relation).head(disk).is_some(),
        };
        if let Some(overlay) = OldOverlay::load(disk, relation)? {
            subscription.show_old_overlay(disk, holder, &overlay)?;
        }
        if let Some(withdrawn) = &subscription.withdrawn {
            withdrawn.hide(holder, &subscription.held, relation);
        }
        // It was held back when the file came, if only by a token that has changed since.
        let is_held_back = followed.has_edition(subscription.held.edition(relation))
            && followed.source() != subscription.held.source()
            && *subscription.download_state.cursor() != Cursor::default();
        if is_replanned || is_held_back || subscription.awaits_download(followed, holder) {
            subscription.follow(disk, holder, followed);
        }
        Ok(subscription)
    }

    /// Shows the rows that `overlay` did, until a whole state replaces them.
    fn show_old_overlay(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        overlay: &OldOverlay,
    ) -> Result<(), DownloadError> {
        let relation = self.archive.relation();
        let state = overlay.apply(&self.held, relation, holder.state(relation))?;
        holder.hold_as(relation, &self.held);
        holder.merge(relation, &state);
        if self.archive.left_at.is_none() {
            self.refetch(disk);
        }
        self.archive.left_at.iter_mut().for_each(|it| _ = it.frontier.merge(&overlay.shown));
        Ok(())
    }

    /// Fetches the edition that `app` has from now on, if it has one.
    pub fn follow(&mut self, disk: &mut dyn Storage, holder: &mut Holder, app: &Arc<App>) {
        let relation = self.archive.relation();
        let has_stale_masks =
            [&self.held, &self.source].iter().any(|it| app.needs_values_hidden_by(it, relation));
        self.source = if app.get(relation).is_some() { app } else { &self.held }.clone();
        let edition = self.source.edition(relation);
        let is_held = self.held.has_edition(edition);
        if self.download_state.request().edition() != edition {
            let shown =
                self.archive.left_at.take().unwrap_or_else(|| self.download_state.cursor().clone());
            let is_bare = shown == Cursor::default();
            let (cursor, left_at) = match is_held && !OldOverlay::exists(disk, relation) {
                true => (shown, None),
                false => (Cursor::default(), (!is_bare).then_some(shown)),
            };
            self.download_state =
                self.download_state.moved_to(edition, cursor, !is_held && self.has_values());
            self.archive.left_at = left_at;
            self.start_over(disk);
        }
        if has_stale_masks {
            self.refetch(disk);
        }
        if !self.awaits_download(&self.source, holder) {
            self.read_by_source(disk, holder);
        }
    }

    /// Whether `app` has the held edition, and yet must not define the held state until an edge has sent
    /// more: it needs other bounds, or its view may be another, which the device was never granted.
    fn awaits_download(&self, app: &App, holder: &Holder) -> bool {
        let relation = self.archive.relation();
        let is_revoked =
            |role: &str| self.held.may_read(role, relation) && !app.may_read(role, relation);
        app.has_edition(self.held.edition(relation))
            && (!app.sends_alike(&self.held, relation)
                || !app.may_read(holder.claims().role(), relation)
                || self.held.roles().into_iter().any(is_revoked))
            && *self.download_state.cursor() != Cursor::default()
    }

    /// Call it when a download is whole, and its edge had the file that the device follows.
    pub fn take_up_limits(&mut self, disk: &mut dyn Storage, holder: &mut Holder) {
        if !Arc::ptr_eq(&self.source, &self.held) {
            self.read_by_source(disk, holder);
        }
    }

    /// Reads the held state as its source defines it, unless that state is being replaced.
    fn read_by_source(&mut self, disk: &mut dyn Storage, holder: &mut Holder) {
        let relation = self.archive.relation();
        if self.is_replacing() {
            return;
        }
        let is_held = self.held.has_edition(self.source.edition(relation));
        if !self.source.reads_alike(&self.held, relation) || !is_held {
            let state = holder.state(relation).clone();
            holder.hold_as(relation, &self.source);
            holder.merge(relation, &state);
        }
        self.held = self.source.clone();
        source::save(disk, relation, &self.held, BTreeMap::new());
    }

    /// Fetches the whole relation, but for the large values that the device has.
    pub fn refetch(&mut self, disk: &mut dyn Storage) {
        self.archive.left_at.get_or_insert_with(|| self.download_state.cursor().clone());
        let edition = self.download_state.request().edition();
        self.download_state =
            self.download_state.moved_to(edition, Cursor::default(), self.has_values());
        self.start_over(disk);
    }

    /// Every edit whose effect the holder has shown.
    pub fn shown_frontier(&self) -> &DotSet {
        self.withdrawn.as_ref().map_or(self.applied_frontier(), |withdrawn| &withdrawn.shown)
    }

    /// Whether a whole state with these `edits` would undo something that has been shown.
    fn would_go_back(&self, edits: &DotSet) -> bool {
        !edits.covers(self.shown_frontier()) || !edits.covers(&self.shown_elsewhere)
    }

    /// The edits that the held rows were derived from.
    fn applied_frontier(&self) -> &DotSet {
        &self.archive.left_at.as_ref().unwrap_or(self.download_state.cursor()).frontier
    }

    pub fn untold(&self) -> DotSet {
        self.shown_frontier().difference(self.download_state.told())
    }

    /// Removes all of it from `disk`.
    pub fn erase(self, disk: &mut dyn Storage) {
        self.archive.erase(disk);
    }

    /// The [levels](Self::levels) of a download that is not held, if it can be read.
    pub fn stored_levels(
        disk: &mut dyn Storage,
        archive: Archive,
        download_state: DownloadState,
    ) -> Option<Levels> {
        let app = source::compile(disk, archive.relation())?;
        let mut holder = Holder::new(app.clone());
        let subscription = Self::restore(disk, &mut holder, &app, archive, download_state).ok()?;
        Some(subscription.levels(disk, &holder))
    }

    /// The bounds of its state, and those that are kept beside it.
    pub fn levels(&self, disk: &mut dyn Storage, holder: &Holder) -> Levels {
        let relation = self.archive.relation();
        let mut levels = holder.state(relation).bounds().clone();
        for (place, level) in source::levels(disk, relation) {
            levels.entry(place).or_default().merge(&level);
        }
        past_bounds::visit(disk, relation, None, |place, level| {
            levels.entry(place).or_default().merge(&level);
        });
        levels
    }

    pub fn request(&self) -> Request {
        let request = self.removals_request.as_ref().unwrap_or(self.download_state.request());
        Request { slice: self.slice.cursor(self.is_replacing()), ..request.clone() }
    }

    pub fn spare_bytes(&self) -> u32 {
        self.names.spare_bytes().try_into().unwrap_or(u32::MAX)
    }

    pub fn begin_sync(&mut self) {
        self.asking = Asking::default();
        self.removals_request = None;
    }

    pub fn set_piece_bytes(&mut self, disk: &mut dyn Storage, piece_bytes: u32) {
        self.download_state = self.download_state.clone().with_piece_bytes(piece_bytes);
        self.start_over(disk);
    }

    /// Takes the answer to `request`, which is [`Self::request`].
    pub fn receive(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        request: &Request,
        bytes: &[u8],
    ) -> Result<Progress, DownloadError> {
        let piece = Piece::decode(request, bytes)?;
        set_lengths::keep_from_piece(disk, [&self.source, holder.app()], request.relation, &piece)?;
        self.asking.open = None;
        if let Some(edits) = piece.edits_of_other_edition() {
            // An answer to a later round leaves out the removals that are only staged.
            if !self.download_state.cursor().frontier.covers(self.download_state.told()) {
                self.start_over(disk);
                return Ok(Progress::More);
            }
            self.withdraw(disk, holder, edits, &piece)?;
            // A download that is under way has asked for a piece from the middle.
            let has_skipped = self.removals_request.is_none() && request.resume != Resume::Start;
            let resume = if has_skipped { Some(Resume::Start) } else { piece.resume() };
            self.removals_request = resume.map(|resume| request.for_removals(resume));
            return Ok(if resume.is_some() { Progress::More } else { Progress::Behind });
        }
        if self.removals_request.take().is_some() {
            // The edge now has the edition, so the download goes on from where it was.
            return Ok(Progress::More);
        }
        let may_end = !self.needs_extra_round(&piece, bytes);
        if may_end && self.awaits_basis(disk, holder, &piece, bytes)? {
            return Ok(Progress::More);
        }
        self.take_piece(disk, holder, request, &piece, bytes, may_end)
    }

    /// Stages `piece`, which was decoded from `bytes`, or shows the download if that `may_end` with it.
    fn take_piece(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        request: &Request,
        piece: &Piece<'_>,
        bytes: &[u8],
        may_end: bool,
    ) -> Result<Progress, DownloadError> {
        if self.source.is_sliced(request.relation) {
            return self.take_piece_of_slice(disk, holder, piece, bytes, may_end);
        }
        let shape = ViewShape::of(&self.source, request.relation).expect("it is held");
        let dead = removed_dots_kept(&self.archive, holder);
        let held = Holdings { shape: &shape, names: &self.names, dead };
        self.staged.add(piece, held)?;
        let lacking = self.staged.lacking(held).inspect_err(|_| self.start_over(disk))?;

        let mut download_state = self.download_state.clone();
        let next = download_state.advance_or_hold(piece, || lacking, may_end);
        let goes_back = self.would_go_back(&download_state.cursor().frontier);
        if next == Next::Apply && goes_back && !self.may_go_back {
            let withdrawn = self.withdraw(disk, holder, &download_state.cursor().frontier, piece);
            self.start_over(disk);
            return withdrawn.map(|()| Progress::Behind);
        }
        let changed = match next {
            Next::Continue => {
                self.archive.stage(disk, request, bytes);
                true
            }
            Next::Restart => {
                self.unstage(disk);
                true
            }
            Next::Apply => {
                let applied = self.apply(disk, holder, goes_back, piece, bytes);
                let is_changed = applied.inspect_err(|_| self.start_over(disk))?;
                holder.set_awaited(request.relation, false);
                is_changed
            }
        };
        if changed || download_state != self.download_state {
            self.archive.save(disk, &download_state);
            self.download_state = download_state;
        }
        Ok(if next == Next::Apply { Progress::Done } else { Progress::More })
    }

    /// Takes the removals and the counts of a download that ends with `last`, from an edge with `edits`.
    fn withdraw(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        edits: &DotSet,
        last: &Piece<'_>,
    ) -> Result<(), DownloadError> {
        let (app, relation) = (&self.held, self.archive.relation());
        let shape = ViewShape::of(app, relation).expect("it is held");
        let ends_download = last.edits_of_other_edition().is_none();
        let is_same_edition =
            ends_download && app.has_edition(self.download_state.request().edition());
        let mut removals = Removals::default();
        let mut read = |piece: &Piece<'_>| removals.read(piece, &shape, is_same_edition);
        if ends_download {
            self.archive.read(disk, self.archive.staged(), &mut read)?;
        }
        read(last)?;

        // The counts come first, since they decide whether a row with another cap is still listed.
        self.take_counts(disk, holder, std::mem::take(&mut removals.levels));

        if app.table_fed_by(relation).is_some() {
            let versions = removals.new_rows(|it| self.names.get(it));
            self.take_deletes(disk, holder, edits, &Vec::from_iter(&versions));
            return Ok(());
        }
        let lacking = self.shown_frontier().difference(edits);
        let digests = removals.select(holder, app, relation, &lacking, |it| self.names.get(it));
        self.hide(disk, holder, edits, digests);
        self.asking.dead_there = ends_download.then_some(removals.dead);
        Ok(())
    }

    /// Withdraws derivations, each with its carrier, on the word of an edge with `edits`. Not if that could add a row to a view.
    fn hide(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        edits: &DotSet,
        mut digests: Vec<(usize, Digest)>,
    ) {
        let likeness = holder.likeness(self.archive.relation(), &self.held);
        digests.retain(|&(carrier, _)| !likeness.is_frozen(carrier));
        // A version of a device table's row gives way only to a later one, which is not taken here.
        if !digests.is_empty() && self.held.table_fed_by(self.archive.relation()).is_none() {
            let digests = digests.into_iter().map(|(_, digest)| digest);
            self.change_withdrawn(disk, holder, edits, |it| it.digests.extend(digests));
        }
    }

    /// A row of a device table is the join of its versions. So of the `versions` of an edge with other `edits`,
    /// those that delete a row can be taken as they are.
    fn take_deletes(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        edits: &DotSet,
        versions: &[&Derivation],
    ) {
        let relation = self.archive.relation();
        let deletes = holder.deleting_versions(relation, versions);
        if !deletes.is_empty() && !holder.likeness(relation, &self.held).is_frozen(0) {
            let deletes = deletes.into_iter().cloned();
            self.change_withdrawn(disk, holder, edits, |it| it.deletes.extend(deletes));
        }
    }

    fn change_withdrawn(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        edits: &DotSet,
        change: impl FnOnce(&mut Withdrawn),
    ) {
        let (shown, relation) = (self.shown_frontier().clone(), self.archive.relation());
        let withdrawn = self.withdrawn.get_or_insert_default();
        withdrawn.shown = shown.joined(edits);
        change(withdrawn);
        withdrawn.save(disk, relation);
        withdrawn.hide(holder, &self.held, relation);
    }

    /// Shows the counts of a download that cannot be applied.
    fn take_counts(&self, disk: &mut dyn Storage, holder: &mut Holder, mut levels: Levels) {
        if self.is_sliced() {
            let keys = self.keys_read(holder);
            levels.retain(|place, _| keys.contains(place));
        }
        self.store_levels(disk, holder, levels);
    }

    /// Shows those of `levels` that are news, and keeps them beside the state.
    fn store_levels(&self, disk: &mut dyn Storage, holder: &mut Holder, mut levels: Levels) {
        let (app, relation) = (&self.held, self.archive.relation());
        for known in
            [holder.state(relation).bounds(), &source::levels(disk, relation).into_iter().collect()]
        {
            levels.retain(|key, level| known.get(key).is_none_or(|it| !it.covers(level)));
        }
        if !levels.is_empty() {
            levels.iter().for_each(|((tally, key), level)| holder.raise(*tally, key, *level));
            source::save(disk, relation, app, levels);
        }
    }

    /// Gives the holder back what was withdrawn, for the download that is being applied to judge.
    /// Most of it is dead there. But an edge does not send again what has survived.
    fn reinstate(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
    ) -> Result<(), DownloadError> {
        let (archive, relation) = (&self.archive, self.archive.relation());
        let Some(withdrawn) = self.withdrawn.take() else { return Ok(()) };
        Withdrawn::erase(disk, relation);
        holder.remove(relation, withdrawn.deletes.iter().map(|it| (0, it)));
        let keeps_state = archive.left_at.is_none();
        if keeps_state {
            let (carriers, shadows, bounds) = Default::default();
            let dead = holder.state(relation).dead().clone();
            let removed_dots = ViewState::from_parts(carriers, dead, shadows, bounds);
            merge_rows(holder, &self.held, relation, removed_dots, &mut self.names, |update| {
                archive.read(disk, archive.applied(), |piece| update.read(piece))
            })?;
        }
        Ok(())
    }

    /// Shows a whole download, which `goes_back` if it lacks edits that were shown. Says whether the
    /// head has changed.
    ///
    /// The pieces have been surveyed, so only the disk can fail here, and then so will the commit.
    fn apply(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        goes_back: bool,
        last: &Piece<'_>,
        bytes: &[u8],
    ) -> Result<bool, DownloadError> {
        self.reinstate(disk, holder)?;
        if self.archive.left_at.take().is_none() {
            return self.merge_pieces(disk, holder, last, bytes, false);
        }
        // Removed dots hold in any edition, unless the edits that removed them are lost.
        let known = holder.state(self.archive.relation()).dead();
        let dead = if goes_back { DotSet::new() } else { known.clone() };
        self.replace_state(disk, holder, dead, last, bytes)
    }

    /// Holds the staged pieces and `last`, beside the removed dots of `dead`. The levels that were
    /// shown stay, since they are true of any edition, and on both sides of a partition.
    fn replace_state(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        dead: DotSet,
        last: &Piece<'_>,
        bytes: &[u8],
    ) -> Result<bool, DownloadError> {
        let relation = self.archive.relation();
        let mut levels = holder.state(relation).bounds().clone();
        OldOverlay::erase(disk, relation);
        self.slice.erase_held(disk);
        holder.hold_as(relation, &self.source);
        self.held = self.source.clone();
        self.staged.dead.merge(&dead);
        self.merge_pieces(disk, holder, last, bytes, true)?;
        let bounds = holder.state(relation).bounds();
        levels.retain(|key, level| bounds.get(key).is_none_or(|bound| !bound.covers(level)));
        source::save(disk, relation, &self.source, levels);
        Ok(true)
    }

    /// Merges the staged pieces and `last`, which was decoded from `bytes` and is not yet on disk.
    /// They are kept only if they say something new or a snapshot relies on them, which is returned.
    fn merge_pieces(
        &mut self,
        disk: &mut dyn Storage,
        holder: &mut Holder,
        last: &Piece<'_>,
        bytes: &[u8],
        needs_snapshot: bool,
    ) -> Result<bool, DownloadError> {
        let (archive, relation) = (&mut self.archive, self.download_state.request().relation);
        let mut survey = std::mem::take(&mut self.staged);
        let takes_snapshot = needs_snapshot || archive.would_bloat(bytes);
        // Before the removals, since most of those are of rows that are only edited.
        let in_use = takes_snapshot
            .then(|| keys_for_snapshot(&self.held, relation, holder, &self.slice.claims))
            .flatten();
        let (removed_dots, has_removed_dots) =
            merge_removed_dots(holder, relation, &mut survey, &mut self.names);
        // A state that is replaced may have had rows which the device can no longer read.
        let keeps_spares = !needs_snapshot;
        let mut wanted = survey.reused().to_vec();
        if takes_snapshot && keeps_spares {
            wanted.extend(self.names.spare_names());
        }
        self.names.load(disk, archive, &wanted)?;
        drop(wanted);
        if takes_snapshot {
            let state = holder.state(relation);
            snapshot::write(disk, archive, state, in_use, &mut self.names, &survey, keeps_spares);
        }
        drop(survey);
        let has_rows =
            merge_rows(holder, &self.source, relation, removed_dots, &mut self.names, |update| {
                archive.read(disk, archive.staged(), |piece| update.read(piece))?;
                update.read(last)
            })?;
        let is_kept = has_removed_dots || has_rows || takes_snapshot;
        if is_kept {
            archive.stage(disk, self.download_state.request(), bytes);
            archive.apply();
        } else {
            archive.unstage(disk);
        }
        Ok(is_kept)
    }

    /// Keeps only what is alive, and starts any download again. Says whether there was cause to.
    pub fn compact(&mut self, disk: &mut dyn Storage, holder: &Holder) -> bool {
        let relation = self.archive.relation();
        // In these cases the holder does not have all that the applied pieces say.
        let is_partial = self.withdrawn.is_some() || OldOverlay::exists(disk, relation);
        let is_due = self.archive.has_grown() && !is_partial;
        let Some(edition) = self.archive.applied_edition(disk).filter(|_| is_due) else {
            return false;
        };
        self.start_over(disk);
        snapshot::write_alone(
            disk,
            &mut self.archive,
            edition,
            holder.state(relation),
            keys_for_snapshot(&self.held, relation, holder, &self.slice.claims),
            &mut self.names,
        );
        self.archive.save(disk, &self.download_state);
        true
    }

    fn unstage(&mut self, disk: &mut dyn Storage) {
        self.staged = Survey::default();
        self.slice.unstage();
        self.archive.unstage(disk);
    }

    pub fn has_staged(&self) -> bool {
        !self.archive.staged().is_empty()
    }

    pub fn staged_bytes(&self) -> u64 {
        self.archive.staged.bytes
    }

    /// Gives up the download that is under way.
    pub fn start_over(&mut self, disk: &mut dyn Storage) {
        self.download_state.start_over();
        self.asking.open = None;
        self.removals_request = None;
        self.unstage(disk);
        self.archive.save(disk, &self.download_state);
    }
}

/// The keys whose bounds a snapshot keeps, unless it keeps all.
fn keys_for_snapshot<'a>(
    app: &'a App,
    relation: RelationId,
    holder: &Holder,
    claims: &'a Claims,
) -> Option<KeysRead<'a>> {
    let state = holder.state(relation);
    recall::are_too_many(state.bounds().len(), [state])
        .then(|| KeysRead::new(app, relation, holder, claims))
}

/// The removed dots that the staged pieces will meet: none, if they replace the state.
fn removed_dots_kept<'a>(archive: &Archive, holder: &'a Holder) -> &'a DotSet {
    static NONE: DotSet = DotSet::new();
    if archive.left_at.is_some() { &NONE } else { holder.state(archive.relation()).dead() }
}

/// Takes the survey's removed dots and merges them. Returns them, and whether any was new.
fn merge_removed_dots(
    holder: &mut Holder,
    relation: RelationId,
    survey: &mut Survey,
    names: &mut Names,
) -> (ViewState, bool) {
    let (carriers, shadows, bounds) = Default::default();
    let removed_dots =
        ViewState::from_parts(carriers, std::mem::take(&mut survey.dead), shadows, bounds);
    let is_new = holder.merge(relation, &removed_dots);
    if names.len() > 0 {
        survey.make_room(names, &DotProbe::new(removed_dots.dead()));
    }
    (removed_dots, is_new)
}

/// Merges what `read` reads, whose `removed_dots` have been merged. Says whether any of it was new.
fn merge_rows(
    holder: &mut Holder,
    source: &App,
    relation: RelationId,
    removed_dots: ViewState,
    names: &mut Names,
    read: impl FnOnce(&mut Update<'_>) -> Result<(), DownloadError>,
) -> Result<bool, DownloadError> {
    let shape = ViewShape::of(source, relation).expect("it is held");
    let mut update = Update::new(DotProbe::new(removed_dots.dead()), names, shape);
    read(&mut update)?;
    let brings_values = update.brings_values();
    let rows = update.finish(holder.state(relation).dead())?;
    drop(removed_dots);
    let has_rows = holder.merge(relation, &rows);
    // Later pieces may rely on the values, so they must reach the disk even if their rows did not stand.
    Ok(has_rows || brings_values)
}
