//! The device's side: what it holds, what it asks for, and both on its disk.

mod archive;
mod basis;
mod claims;
mod days;
pub(crate) mod erased_levels;
mod inquiry;
mod keys_read;
mod migration;
mod names;
mod past_bounds;
pub(crate) mod recall;
pub(crate) mod set_lengths;
mod sharing;
mod slice;
mod snapshot;
mod source;
mod subscription;
mod survey;
mod update;
mod withdrawn;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use driftwood_flow::{App, Claims, Holder, Key, RelationId, Shortfall};
use driftwood_lattice::{DotSet, Lattice, Level};

pub use self::inquiry::Offer;
pub(crate) use self::migration::migrate_views;
use self::{
    archive::Archive,
    keys_read::KeysRead,
    recall::{Needed, Recalled},
    slice::Levels,
    subscription::Subscription,
};
use super::{DownloadError, Request};
use crate::{OpenError, SqlFile, Storage, Version, storage::Space, stored};

const VERSION: &[u8] = &[3];
/// The cluster's whole file, if the stored version is only its known part.
const WHOLE_FILE: &[u8] = &[9];

/// Present from the erasure of a slice until the store has been scrubbed.
const SCRUB: &[u8] = &[20];

/// The views and variables that a device holds.
///
/// It merges into its [`Holder`] but never steps it: the owner does, after opening, subscribing and
/// the end of a download, and so learns what changed.
pub struct Subscriptions {
    holder: Holder,
    each: BTreeMap<RelationId, Subscription>,
    /// What the disk holds for other applications, and this one lacks.
    dormant: Vec<RelationId>,
    /// The cluster's, once an edge has told it.
    version: Option<Version>,
    /// Those of the device's token.
    claims: Claims,
    /// The levels of earlier claims' slices. The disk has them only [by hash](erased_levels), but a holder cannot forget.
    erased: Levels,
    /// The edge that has sent the last pieces lacks `version`.
    edge_lacks_file: bool,
    /// Present if it was opened with bounds that only the disk has.
    recalled: Option<Recalled>,
}

/// Where a download stands after a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The holder has everything that the edge had.
    Done,
    /// Nothing shows yet. Ask again, at any edge.
    More,
    /// The edge lacks edits that the device has shown, or its edition. The holder has taken only removals
    /// and counts. Ask elsewhere.
    Behind,
}

impl Subscriptions {
    /// Reads every subscription from `disk`, with any download that was under way.
    ///
    /// Each reads in the columns that `app` gives it. One that `app` lacks is erased, unless the disk is
    /// shared with other applications.
    pub fn open(app: Arc<App>, claims: &Claims, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let version = disk.get(&Space::Views.key(&[VERSION])).map(|record| stored::decode(&record));
        let version: Option<Version> =
            version.transpose().map_err(|_| OpenError::Damaged("version"))?;
        let (mut holder, mut each) = (Holder::new(app.clone()), BTreeMap::new());
        holder.set_claims(claims);
        holder.set_calendar(days::load(disk)?);
        let followed = version.as_ref().map_or(&app, |version| &version.app);
        let (mut dropped, mut dormant) = (Vec::new(), Vec::new());
        for (archive, download_state) in Archive::list(disk)? {
            let relation = archive.relation();
            if app.get(relation).is_none() {
                if Self::is_shared(disk) {
                    dormant.push(relation);
                    continue;
                }
                dropped.extend(Subscription::stored_levels(disk, archive, download_state));
                Archive::new(relation).erase(disk);
                continue;
            }
            let subscription =
                Subscription::restore(disk, &mut holder, followed, archive, download_state);
            each.insert(relation, subscription.map_err(|_| OpenError::Damaged("view"))?);
        }
        // Only now does the holder know every tally, since the game's own file may lack some.
        for ((tally, key), level) in each.keys().flat_map(|&it| source::levels(disk, it)) {
            holder.raise(tally, &key, level);
        }
        let has_past = each.keys().any(|&relation| past_bounds::exist(disk, relation));
        let mut subscriptions = Self {
            recalled: has_past.then(Recalled::default),
            holder,
            each,
            dormant,
            version,
            claims: claims.clone(),
            erased: Levels::new(),
            edge_lacks_file: false,
        };
        if let Some(earlier) = claims::load(disk, claims.subject())
            && !subscriptions.has_tables_of(claims)
            && subscriptions.has_tables_of(&earlier)
        {
            subscriptions.holder.set_claims(&earlier);
        }
        subscriptions.set_claims(disk, claims);
        for levels in &dropped {
            subscriptions.take_over(disk, levels);
            subscriptions.keep_lengths(disk, levels);
        }
        if let Some(record) = disk.get(&Space::Views.key(&[WHOLE_FILE])) {
            // The game may have been updated since, and understand more of it.
            let file: SqlFile = stored::decode(&record).or(Err(OpenError::Damaged("version")))?;
            subscriptions.follow(disk, &file, file.known_part(&app));
        }
        Ok(subscriptions)
    }

    /// The cluster's version of the application, if an edge has told it.
    pub fn version(&self) -> Option<&Version> {
        self.version.as_ref()
    }

    /// The application whose editions are asked for: the cluster's, or until then the device's own.
    pub fn followed(&self) -> &Arc<App> {
        self.version.as_ref().map_or(self.holder.app(), |version| &version.app)
    }

    /// Takes up `version`, the known part of `file`. A relation whose edition or limits change reads as it did
    /// until its next download is whole. It keeps its cursor if the edition stays.
    pub fn follow(&mut self, disk: &mut dyn Storage, file: &SqlFile, version: Version) {
        let key = Space::Views.key(&[WHOLE_FILE]);
        match version.app.source() == file.sql {
            true => disk.delete(&key),
            false => disk.put(&key, &stored::encode(file)),
        }
        disk.put(&Space::Views.key(&[VERSION]), &stored::encode(&version));
        for subscription in self.each.values_mut() {
            subscription.follow(disk, &mut self.holder, &version.app);
            subscription.set_claims(disk, &self.claims);
        }
        self.version = Some(version);
        self.tell_shortfalls();
    }

    /// Holds `relation` from now on, unless it is held already.
    pub fn subscribe(&mut self, disk: &mut dyn Storage, relation: RelationId) {
        self.hold(disk, relation);
        self.keep_levels_in_use(disk);
    }

    fn hold(&mut self, disk: &mut dyn Storage, relation: RelationId) {
        let has_it = self.followed().get(relation).is_some();
        let app = if has_it { self.followed() } else { self.holder.app() }.clone();
        self.each
            .entry(relation)
            .or_insert_with(|| Subscription::new(disk, &mut self.holder, app, relation))
            .set_claims(disk, &self.claims);
    }

    /// Fetches the slices of `claims` from now on. Each old one shows until the new one is whole.
    pub fn set_claims(&mut self, disk: &mut dyn Storage, claims: &Claims) {
        self.claims = claims.clone();
        self.each.values_mut().for_each(|it| it.set_claims(disk, claims));
        self.tell_shortfalls();
        self.keep_levels_in_use(disk);
    }

    /// Whether each table that it holds a slice of has the rows that `claims` select.
    fn has_tables_of(&self, claims: &Claims) -> bool {
        self.each.values().all(|it| !it.is_confined_table() || it.shows_slice_of(claims))
    }

    /// Has the holder choose anew what to derive its views from.
    fn tell_shortfalls(&mut self) {
        let (followed, shown) = (self.followed().clone(), self.shown_frontier());
        let shortfall = |(&relation, it): (&RelationId, &mut Subscription)| {
            // What is granted again stays behind the rest until it has been fetched.
            it.has_missed_downloads = !followed.may_read(self.claims.role(), relation)
                || it.has_missed_downloads && !it.shown_frontier().covers(&shown);
            let (is_earlier_slice, is_denied) = (it.shows_earlier_slice(), it.has_missed_downloads);
            (is_earlier_slice || is_denied)
                .then_some((relation, Shortfall { is_earlier_slice, is_denied }))
        };
        let shortfalls = self.each.iter_mut().filter_map(shortfall).collect();
        self.holder.set_reader(&self.claims, shortfalls);
    }

    /// The claims whose slices are fetched.
    pub fn claims(&self) -> &Claims {
        &self.claims
    }

    /// A level that some row reads must be in the holder. If it was erased it must be on the disk again, or
    /// the next start would go back.
    fn keep_levels_in_use(&mut self, disk: &mut dyn Storage) {
        self.recall(disk, Self::needed);
        let erased = Vec::from_iter(self.each.iter_mut().map(|(&id, it)| (id, it.take_erased())));
        for (relation, levels) in &erased {
            self.keep_lengths(disk, levels);
            erased_levels::keep(disk, *relation, levels);
        }
        let found = erased_levels::find(disk, &self.holder, || {
            let mut needed = Needed::default();
            for (&relation, slice) in self.each.iter().filter(|(_, it)| it.is_sliced()) {
                let keys = slice.keys_read(&self.holder);
                let sent = self.holder.state(relation).bounds().keys();
                needed.keys.extend(sent.filter(|it| keys.contains(it)).cloned());
                keys.add_to(&mut needed);
            }
            needed.keys
        });
        for (place, level) in erased.into_iter().flat_map(|(_, levels)| levels).chain(found) {
            self.erased.entry(place).or_default().merge(&level);
        }
        for subscription in self.each.values_mut().filter(|_| !self.erased.is_empty()) {
            subscription.keep_levels(disk, &mut self.holder, &self.erased);
        }
    }

    /// Removes `relation` from `disk`. A holder cannot forget, so open the rest again.
    pub fn unsubscribe(
        mut self,
        disk: &mut dyn Storage,
        relation: RelationId,
        needs_lengths: impl Fn(RelationId) -> bool,
    ) {
        if let Some(subscription) = self.each.remove(&relation) {
            let mut levels = subscription.levels(disk, &self.holder);
            subscription.erase(disk);
            self.take_over(disk, &levels);
            let others = levels.extract_if(.., |&(set, _), _| !needs_lengths(set)).collect();
            set_lengths::keep_longest(disk, [self.holder.app(), self.followed()], &others);
            self.keep_lengths(disk, &levels);
        }
    }

    /// Of the `levels` of a download that has been erased, stores what other relations show.
    /// A relation that is as recent as that download stores none.
    fn take_over(&mut self, disk: &mut dyn Storage, levels: &Levels) {
        for subscription in self.each.values_mut() {
            let bounds = subscription.bounds_for(&self.holder, levels);
            subscription.keep_levels(disk, &mut self.holder, &bounds);
        }
    }

    /// Most were kept as they came, but not by an earlier release, nor from a review.
    fn keep_lengths(&self, disk: &mut dyn Storage, levels: &Levels) {
        set_lengths::keep(disk, [self.holder.app(), self.followed()], levels);
    }

    /// Keeps the lengths of the sets in every download.
    pub(crate) fn copy_lengths(&self, disk: &mut dyn Storage) {
        for subscription in self.each.values() {
            let levels = subscription.levels(disk, &self.holder);
            self.keep_lengths(disk, &levels);
        }
        disk.delete(&set_lengths::uncopied_key());
    }

    /// The levels of each download that can still be read from a damaged `disk`.
    pub(crate) fn salvage_levels(disk: &mut dyn Storage) -> Vec<Levels> {
        let heads = Archive::list(disk).into_iter().flatten();
        heads
            .filter_map(|(archive, state)| Subscription::stored_levels(disk, archive, state))
            .collect()
    }

    /// Forgets all that was downloaded of `relation`, if it is held, but goes on holding it. Open again.
    pub fn empty(&mut self, disk: &mut dyn Storage, relation: RelationId) {
        if let Some(subscription) = self.each.remove(&relation) {
            subscription.erase(disk);
            self.hold(disk, relation);
        }
    }

    /// Forgets what `relation` has kept of the states that its present one replaced. Open again.
    pub fn forget_earlier(&self, disk: &mut dyn Storage, relation: RelationId) {
        source::forget_levels(disk, relation);
        erased_levels::erase_all(disk);
    }

    /// Has an edge of another edition asked for its removals from the first, since it may have made more.
    pub fn begin_sync(&mut self) {
        self.each.values_mut().for_each(Subscription::begin_sync);
    }

    /// Every edit whose effect some relation has shown.
    pub fn shown_frontier(&self) -> DotSet {
        DotSet::join_all(self.each.values().map(Subscription::shown_frontier))
    }

    /// The edits that `relation` has shown, and that its next request does not tell.
    pub fn untold(&self, relation: RelationId) -> DotSet {
        self.each[&relation].untold()
    }

    /// The highest bound that edges have sent for each key.
    pub fn shown_levels(&self, disk: &mut dyn Storage) -> BTreeMap<(RelationId, Key), Level> {
        let mut levels = self.erased.clone();
        for subscription in self.each.values() {
            for (place, level) in subscription.levels(disk, &self.holder) {
                levels.entry(place).or_default().merge(&level);
            }
        }
        levels
    }

    /// For each slice that is held, the keys of tallies that it depends on.
    pub(crate) fn keys_of_slices(&self) -> Vec<KeysRead<'_>> {
        let sliced = self.each.values().filter(|it| it.is_sliced());
        sliced.map(|it| it.keys_read(&self.holder)).collect()
    }

    pub(crate) fn scrub_key() -> Vec<u8> {
        Space::Views.key(&[SCRUB])
    }

    /// The relation whose download is stored under `key`, if any is.
    pub fn owner_of(key: &[u8]) -> Option<RelationId> {
        let relation = key.strip_prefix(&Space::Views.key(&[])[..])?.get(1..)?.first_chunk()?;
        Some(RelationId(u32::from_be_bytes(*relation)))
    }

    /// Whether some download has pieces that wait for the rest.
    pub fn has_staged(&self) -> bool {
        self.each.values().any(Subscription::has_staged)
    }

    /// How large those pieces are.
    pub fn staged_bytes(&self) -> u64 {
        self.each.values().map(Subscription::staged_bytes).fold(0, u64::saturating_add)
    }

    /// Drops those pieces. Their downloads start again.
    pub fn drop_staged(&mut self, disk: &mut dyn Storage) {
        self.each.values_mut().filter(|it| it.has_staged()).for_each(|it| it.start_over(disk));
    }

    /// Takes a snapshot of each `chosen` relation that has changed since its last. Says whether any has.
    pub fn compact(&mut self, disk: &mut dyn Storage, chosen: impl Fn(RelationId) -> bool) -> bool {
        let chosen = self.each.iter_mut().filter(|it| chosen(*it.0));
        chosen.fold(false, |any, (_, it)| it.compact(disk, &self.holder) | any)
    }

    /// Whether `relation` is held.
    pub fn holds(&self, relation: RelationId) -> bool {
        self.each.contains_key(&relation)
    }

    /// Asks for `relation` in pieces of about `piece_bytes`: smaller ones suit a connection that
    /// often breaks. A download that is under way starts again.
    pub fn set_piece_bytes(&mut self, disk: &mut dyn Storage, relation: RelationId, bytes: u32) {
        if let Some(subscription) = self.each.get_mut(&relation) {
            subscription.set_piece_bytes(disk, bytes);
        }
    }

    /// Fetches the whole of `relation` again, to replace what is held once it is all there.
    pub fn refetch(&mut self, disk: &mut dyn Storage, relation: RelationId) {
        if let Some(subscription) = self.each.get_mut(&relation) {
            subscription.refetch(disk);
        }
    }

    /// Says of which relations a new state may replace the old even if it lacks edits that were shown.
    pub fn let_go_back(&mut self, may_go_back: impl Fn(RelationId) -> bool) {
        self.each.iter_mut().for_each(|(&relation, it)| it.may_go_back = may_go_back(relation));
    }

    /// The relations that are held.
    pub fn relations(&self) -> impl Iterator<Item = RelationId> + '_ {
        self.each.keys().copied()
    }

    /// Their rows.
    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    /// The holder, to step it, watch it, or raise the device's own writes in it.
    pub fn holder_mut(&mut self) -> &mut Holder {
        &mut self.holder
    }

    /// What to ask next about `relation`, at any edge, any number of times.
    ///
    /// # Panics
    /// If the relation is not subscribed to.
    pub fn request(&self, relation: RelationId) -> Request {
        self.each[&relation].request()
    }

    /// What to tell an edge as [`Request::spare_bytes`].
    pub fn spare_bytes(&self, relation: RelationId) -> u32 {
        self.each.get(&relation).map_or(0, Subscription::spare_bytes)
    }

    /// Says what the edge has offered with the pieces that are about to be received.
    pub fn set_offer(&mut self, offer: Option<Offer>) {
        self.each.values_mut().for_each(|it| it.set_offer(offer));
    }

    /// Says whether the edge of those pieces lacks the version that the device follows.
    pub fn set_edge_lacks_file(&mut self, lacks_file: bool) {
        self.edge_lacks_file = lacks_file;
    }

    /// Call it when a download of `relation` is over, with its last `progress`. It may leave a question.
    pub fn follow_up(&mut self, disk: &mut dyn Storage, relation: RelationId, progress: Progress) {
        if let Some(subscription) = self.each.get_mut(&relation) {
            subscription.follow_up(disk, &self.holder, progress);
        }
    }

    /// What to ask about the table rows under `relation`, before anything else is asked about it.
    pub fn question(&self, relation: RelationId) -> Option<&Bytes> {
        self.each.get(&relation)?.question()
    }

    /// Takes an edge's `answer` to that. If a download has waited for it, says where that now stands.
    pub fn receive_answer(
        &mut self,
        disk: &mut dyn Storage,
        relation: RelationId,
        answer: &[u8],
    ) -> Result<Option<Progress>, DownloadError> {
        let subscription = self.each.get_mut(&relation).ok_or(DownloadError::Stale)?;
        let progress = subscription.receive_answer(disk, &mut self.holder, answer)?;
        self.note_progress(disk, relation, progress.unwrap_or(Progress::More));
        Ok(progress)
    }

    /// Takes an edge's answer to `request`. Commit `disk` before showing the result.
    pub fn receive(
        &mut self,
        disk: &mut dyn Storage,
        request: &Request,
        bytes: Bytes,
    ) -> Result<Progress, DownloadError> {
        let others = self.holder.shown_in_place_of(request.relation).into_iter();
        let shown =
            DotSet::join_all(others.filter_map(|it| Some(self.each.get(&it)?.shown_frontier())));
        let subscription = self.each.get_mut(&request.relation);
        let spare_bytes = request.spare_bytes;
        let current = subscription.filter(|it| Request { spare_bytes, ..it.request() } == *request);
        let subscription = current.ok_or(DownloadError::Stale)?;
        subscription.shown_elsewhere = shown;
        let progress = subscription.receive(disk, &mut self.holder, request, &bytes)?;
        self.note_progress(disk, request.relation, progress);
        Ok(progress)
    }

    fn note_progress(&mut self, disk: &mut dyn Storage, relation: RelationId, progress: Progress) {
        // An edge that is behind has sent its counts too.
        let has_counts = progress != Progress::More && !self.edge_lacks_file;
        if let Some(subscription) = self.each.get_mut(&relation).filter(|_| has_counts) {
            subscription.take_up_limits(disk, &mut self.holder);
        }
        if progress == Progress::Done {
            self.each.entry(relation).and_modify(|it| it.has_missed_downloads = false);
            if self.each.get(&relation).is_some_and(Subscription::is_confined_table)
                && claims::load(disk, self.claims.subject()).as_ref() != Some(&self.claims)
            {
                claims::save(disk, &self.claims);
            }
            self.tell_shortfalls();
            self.keep_levels_in_use(disk);
        }
    }
}
