//! Edits of tables: how they are kept, how they spread, and when devices may see them.
//!
//! An edge holds the tables twice. Its own API reads the *latest* replica. Devices are sent the
//! *safe* one, which lacks the edits that are on no other edge's disk yet: a device is no
//! copy of an edit, so one that died with its edge would stay on that device for good. Until
//! an edge takes an edit from a client, the two share their memory.
//!
//! Edits spread by name first. The edge that takes one tells its links the dots, and the others tell
//! those below them in the tree. Each asks *one* edge for what it lacks, so an edit crosses to each
//! edge once. A digest in every hello finds whatever was lost, and the repair is the same question.

mod log;
mod lone;
mod news;
mod removals;
mod unsettled;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use driftwood_flow::{App, Author, Catalog, Edit, EditError, Key, LargeJoin, RelationId, Replica};
use driftwood_lattice::{DotRun, DotSet, Lattice};
pub use log::stored_edits;
use log::{EditLog, Origin, decode_catalog};
pub(super) use log::{store_tables, stored_tables};
use lone::LoneEdits;
use news::News;
use removals::Removals;
use unsettled::Unsettled;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Io, Tuning,
    amendments::Amendments,
    links::{Neighbours, Written},
    message::{Message, Missing, Topic},
    tuning::RETRY_MS,
};
use crate::{
    EdgeId, Millis, OpenError, Storage, WireError, download::Publisher, relay::SealedEdit, stored,
};

/// How often relayed edits are gone through. A device has each edge's in order, but not all of them.
const RELAY_PASSES: usize = 4;

pub(super) struct Edits {
    pub latest: Replica,
    pub safe: Publisher,
    /// All that any version of the application lets be written.
    pub vocabulary: Arc<App>,
    log: EditLog,
    page_bytes: usize,
    /// In a cluster of one, saved is safe.
    is_alone: bool,
    /// Clients' edits that `safe` still lacks.
    lone: LoneEdits,
    removals: Removals,
    pub news: News,
    pub unsettled: Unsettled,
    digest: Option<u64>,
    sources: BTreeMap<EdgeId, Source>,
}

/// Edits that have their dots, and are merged nowhere yet.
pub(super) struct Prepared {
    pub delta: Catalog,
    /// The earlier edits without which it might not show.
    pub rests_on: DotSet,
}

/// A peer, as somewhere to get edits from.
#[derive(Default)]
struct Source {
    has: DotSet,
    asked: Option<(DotSet, Millis)>,
    /// Its last hello had another digest. One may be chance: an edit was on its way.
    differed: bool,
}

impl Edits {
    pub fn open(
        Amendments { version, safe_version, .. }: &Amendments,
        vocabulary: &Arc<App>,
        run: u64,
        is_alone: bool,
        tuning: Tuning,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        let mut latest = Replica::new(version.app.clone());
        let mut safe = Publisher::new(safe_version.app.clone(), run);
        safe.open_packs(tuning.packs, disk);
        let (mut lone, mut removals) = (LoneEdits::default(), Removals::default());
        let mut unsettled = Unsettled::open(tuning.relay_bytes, disk)?;
        let log =
            EditLog::open(vocabulary, tuning.log_bytes, disk, |position, origin, edit, bytes| {
                removals.note(origin, &edit, latest.catalog());
                if origin == Origin::Peer && !is_alone {
                    unsettled.note(&edit, bytes, safe.catalog().seen());
                }
                match origin {
                    Origin::Client => {
                        latest.merge(&edit);
                        lone.push(position, edit);
                    }
                    Origin::Peer | Origin::Difference => safe.merge_with_twin(&mut latest, &edit),
                }
            })?;
        let mut edits = Self {
            latest,
            safe,
            vocabulary: vocabulary.clone(),
            log,
            page_bytes: tuning.page_bytes,
            is_alone,
            lone,
            removals,
            news: News::default(),
            unsettled,
            digest: None,
            sources: BTreeMap::new(),
        };
        edits.upgrade(&version.app, &safe_version.app, vocabulary.clone());
        Ok(edits)
    }

    /// Has each replica read by its application, and keep all of `vocabulary`.
    pub fn upgrade(&mut self, app: &Arc<App>, safe_app: &Arc<App>, vocabulary: Arc<App>) {
        self.latest.keep_tallies_of(&vocabulary);
        self.latest.upgrade(app.clone());
        self.vocabulary = vocabulary;
        self.upgrade_safe(safe_app);
    }

    pub fn upgrade_safe(&mut self, app: &Arc<App>) {
        self.safe.upgrade(app.clone(), &self.vocabulary);
        self.safe.publish_for_devices();
    }

    /// For each view that is suspended in either replica, the join that is too large.
    pub fn large_joins(&self) -> Vec<LargeJoin> {
        let of = |(view, _)| self.latest.large_join(view).or_else(|| self.safe.large_join(view));
        self.latest.app().relations().filter_map(of).collect()
    }

    /// An edge that is left alone has nobody to wait for.
    pub fn set_alone(&mut self, is_alone: bool, disk: &mut dyn Storage) {
        self.is_alone = is_alone;
        if is_alone {
            self.confirm(&self.seen().clone(), disk);
        }
    }

    pub fn seen(&self) -> &DotSet {
        self.latest.catalog().seen()
    }

    /// A relayed edit is sent to devices at once, but as a client's write it waits its turn.
    pub fn is_safe(&self, dots: &DotSet) -> bool {
        self.is_published(dots) && !self.lone.dots().intersects(dots)
    }

    /// Rises with each edit that is merged.
    pub fn logged_count(&self) -> u64 {
        self.log.appended_count()
    }

    pub fn lone_count(&self) -> usize {
        self.lone.len()
    }

    pub fn decode(&self, edit: &[u8]) -> Result<Catalog, WireError> {
        decode_catalog(edit, &self.vocabulary)
    }

    /// Drafts a client's `edits` against the latest tables, so that they hold at an edge that lacks
    /// the earlier edits of their keys. See [`removals`].
    pub fn prepare(&self, author: &mut Author, edits: &[Edit]) -> Result<Prepared, EditError> {
        let mut delta = self.latest.prepare(author, edits)?;
        let mut rests_on = self.removals.unlisted().clone();
        let mut deaths = BTreeMap::<RelationId, DotSet>::new();
        for edit in edits {
            let table = edit.table();
            let key = match edit {
                Edit::Insert { row, .. } => {
                    Key::new(row[..self.latest.app()[table].key_len].iter().cloned())
                }
                Edit::Update { key, .. } | Edit::Delete { key, .. } => key.clone(),
            };
            let removals = self.removals.of_key(table, key.clone(), &mut rests_on);
            if let Edit::Update { .. } = edit {
                let rows = self.latest.catalog().table(table).get(&key);
                rows.for_each(|(presence, _)| _ = rests_on.insert(presence));
                // A removed row could hide the updated one. But to repeat its removal could leave
                // the key with no row at all, so the update waits for the edit that removed it.
                removals.for_each(|removal| _ = rests_on.insert(removal.edit));
            } else {
                removals.for_each(|it| _ = deaths.entry(table).or_default().insert_run(it.row));
            }
        }
        deaths.into_iter().for_each(|(table, dead)| delta.repeat_deaths(table, dead));
        // An author's earlier dots may include those of stamps that were never committed.
        Ok(Prepared { delta, rests_on: rests_on.intersection(self.seen()) })
    }

    /// Takes a client's edit, whose encoding is `bytes`.
    pub fn commit(&mut self, edit: Catalog, bytes: &[u8], disk: &mut dyn Storage) {
        self.note_news(None, &edit);
        if self.is_alone {
            self.merge_safe(Origin::Peer, &edit, bytes, disk);
        } else if !self.seen().covers(edit.seen()) {
            let position = self.record(Origin::Client, &edit, bytes, disk);
            self.latest.merge(&edit);
            self.lone.push(position, edit);
        }
    }

    fn note_news(&mut self, from: Option<EdgeId>, edit: &Catalog) {
        let new = edit.seen().difference(self.seen());
        self.news.note(from, &new);
    }

    fn record(
        &mut self,
        origin: Origin,
        edit: &Catalog,
        bytes: &[u8],
        disk: &mut dyn Storage,
    ) -> u64 {
        self.digest = None;
        self.removals.note(origin, edit, self.latest.catalog());
        self.log.append(origin, edit.seen(), bytes, disk)
    }

    fn merge_safe(&mut self, origin: Origin, edit: &Catalog, bytes: &[u8], disk: &mut dyn Storage) {
        if !self.seen().covers(edit.seen()) {
            self.record(origin, edit, bytes, disk);
            if origin == Origin::Peer && !self.is_alone {
                self.unsettled.note(edit, bytes, self.safe.catalog().seen());
            }
            self.safe.merge_with_twin(&mut self.latest, edit);
        }
    }

    /// Notes that a peer has `dots` on disk.
    fn confirm(&mut self, dots: &DotSet, disk: &mut dyn Storage) {
        self.lone.note_copied(dots);
        while let Some(lone) = self.lone.pop_safe() {
            if let Some(bytes) = EditLog::confirm(lone.position, disk) {
                self.unsettled.note(&lone.edit, &bytes, self.safe.catalog().seen());
            }
            self.safe.merge(&lone.edit);
        }
    }

    /// Merges the `edits` that a device has relayed, but for any whose predecessors are missing.
    pub fn on_relayed(&mut self, edits: &[u8], restoration: u64, io: &mut Io) {
        let new = SealedEdit::split(edits).filter(|(it, _)| !self.is_published(&it.dots));
        let opened = new.map_while(|(sealed, _)| self.unsettled.unseal(&sealed, restoration));
        let mut waiting = Vec::from_iter(opened);
        for _ in 0..RELAY_PASSES {
            waiting.retain(|(rests_on, bytes)| {
                let is_due = self.is_published(rests_on);
                // It does not decode if it was made under a SQL file that this edge has not heard of.
                if is_due && let Ok(edit) = self.decode(bytes) {
                    self.take_relayed(&edit, bytes, io);
                }
                !is_due
            });
        }
        waiting.iter().for_each(|_| io.note("relayed_edits_without_predecessors"));
    }

    /// The edit was safe where it was sealed, so devices may be sent it here. But no peer is taken to
    /// have it, so it makes no client's write safe.
    fn take_relayed(&mut self, edit: &Catalog, bytes: &[u8], io: &mut Io) {
        io.note("relayed_edits_taken");
        self.note_news(None, edit);
        self.merge_safe(Origin::Peer, edit, bytes, io.disk);
        // A client may have committed the same stamp here.
        if !self.is_published(edit.seen()) {
            self.unsettled.note(edit, bytes, self.safe.catalog().seen());
            self.safe.merge(edit);
        }
    }

    fn is_published(&self, dots: &DotSet) -> bool {
        self.safe.catalog().seen().covers(dots)
    }

    /// Finds the edits that every edge has by now. Call it once a round.
    pub fn settle(&mut self, neighbours: &Neighbours, io: &mut Io) {
        self.unsettled.on_round(self.safe.catalog().seen(), neighbours, io);
    }

    pub fn digest(&mut self) -> u64 {
        *self.digest.get_or_insert_with(|| xxh3_64(&stored::encode(self.latest.catalog().seen())))
    }

    pub fn on_hello(&mut self, from: EdgeId, digest: u64, is_first: bool, io: &mut Io) {
        let differs = digest != self.digest();
        let differed =
            std::mem::replace(&mut self.sources.entry(from).or_default().differed, differs);
        if !differs {
            io.links.confirmations.note(from, Written::Edits(self.seen()));
        }
        if differs && (differed || is_first) {
            io.send(from, Message::News(self.seen().clone()));
        } else if !differs && !self.lone.is_empty() {
            self.confirm(&self.seen().clone(), io.disk);
        }
    }

    pub fn on_news(&mut self, from: EdgeId, dots: &DotSet, io: &mut Io) {
        self.confirm(dots, io.disk);
        io.links.confirmations.note(from, Written::Edits(dots));
        let lacking = dots.difference(self.seen());
        self.sources.entry(from).or_default().has.merge(&lacking);
    }

    pub fn on_want(&self, from: EdgeId, dots: &DotSet, io: &mut Io) {
        let edits = self.log.find(&dots.intersection(self.seen()), self.page_bytes / 2, io.disk);
        io.send(from, edits.map_or(Message::Unlogged, Message::Edits));
    }

    pub fn on_edits(
        &mut self,
        from: EdgeId,
        edits: &[Bytes],
        io: &mut Io,
    ) -> Result<(), WireError> {
        let source = self.sources.entry(from).or_default();
        let asked = source.asked.take().map(|(dots, _)| dots).unwrap_or_default();
        if edits.is_empty() {
            source.has = DotSet::default();
        }
        for bytes in edits {
            let edit = self.decode(bytes)?;
            // Without the edit before it, a delete could uncover a row which that one had replaced.
            // So ask for both, once: what was asked for and has not come, the peer lacks too.
            let mut lacking = edit.predecessors().difference(self.seen());
            if !asked.covers(&lacking) && !self.seen().covers(edit.seen()) {
                io.note("edits_asked_for_in_order");
                let source = self.sources.entry(from).or_default();
                [edit.seen(), &asked, &source.has].iter().for_each(|dots| _ = lacking.merge(dots));
                let wanted = lacking.difference(self.latest.catalog().seen());
                source.asked = Some((wanted.clone(), io.now + RETRY_MS));
                io.send(from, Message::Want(wanted));
                break;
            }
            self.on_edit(from, Origin::Peer, &edit, bytes, io);
            // The peer calls an edit safe once this edge has what that rests on too. Most of it is
            // by the authors of its predecessors, so say now what otherwise waits for a hello.
            let predecessors = edit.predecessors();
            let earlier =
                DotSet::from_iter(predecessors.runs().map(|it| DotRun { first: 1, ..it }));
            self.news.note_for(from, &earlier.intersection(self.latest.catalog().seen()));
        }
        Ok(())
    }

    fn on_edit(&mut self, from: EdgeId, origin: Origin, edit: &Catalog, bytes: &[u8], io: &mut Io) {
        self.confirm(edit.seen(), io.disk);
        io.links.confirmations.note(from, Written::Edits(edit.seen()));
        self.note_news(Some(from), edit);
        self.merge_safe(origin, edit, bytes, io.disk);
    }

    /// What to tell a peer when asking for all that is missing. Its answer goes to both replicas,
    /// so it must complete the one that has less.
    pub fn describe(&self) -> DotSet {
        self.safe.catalog().seen().clone()
    }

    pub fn missing(&self, theirs: &DotSet, io: &mut Io) -> Missing {
        match self.log.find(&self.seen().difference(theirs), usize::MAX, io.disk) {
            Some(edits) => Missing::Logged(edits),
            None => {
                io.note("tables_sent_whole");
                let difference = stored::encode(&self.latest.catalog().since(theirs));
                Missing::State { unsettled: self.unsettled.beyond(theirs), difference }
            }
        }
    }

    pub fn on_missing(
        &mut self,
        from: EdgeId,
        missing: &Missing,
        io: &mut Io,
    ) -> Result<(), WireError> {
        self.sources.remove(&from);
        let (edits, difference) = match missing {
            Missing::Logged(edits) => (edits, None),
            Missing::State { unsettled, difference } => (unsettled, Some(difference)),
        };
        let edits = edits.iter().map(|bytes| (Origin::Peer, bytes));
        for (origin, bytes) in edits.chain(difference.map(|bytes| (Origin::Difference, bytes))) {
            self.on_edit(from, origin, &self.decode(bytes)?, bytes, io);
        }
        Ok(())
    }

    /// Asks for edits that peers have, each from one of them.
    pub fn fetch(&mut self, io: &mut Io) {
        let seen = self.latest.catalog().seen();
        let mut coming = DotSet::default();
        for (&peer, source) in &mut self.sources {
            let is_arriving = io.links.is_receiving(peer, Topic::Edits);
            let is_lost = |(_, lost_at): &mut (DotSet, Millis)| {
                *lost_at <= io.now && !is_arriving && !io.links.is_queued(peer, *lost_at, io.now)
            };
            if let Some((asked, _)) = source.asked.take_if(is_lost) {
                // Let another peer have a turn. If none has them, the digests will tell again.
                // A peer that is only slow is still asked for what it has announced since.
                source.has = source.has.difference(&asked);
            }
            source.asked.iter().for_each(|(dots, _)| _ = coming.merge(dots));
        }
        let is_ready = |source: &Source| source.asked.is_none() && !source.has.is_empty();
        for (&peer, source) in self.sources.iter_mut().filter(|(_, source)| is_ready(source)) {
            // An answer that was given up for lost may be coming after all.
            if io.links.is_receiving(peer, Topic::Edits) {
                continue;
            }
            source.has = source.has.difference(seen);
            let wanted = source.has.difference(&coming);
            if coming.merge(&wanted) {
                source.asked = Some((wanted.clone(), io.now + RETRY_MS));
                io.send(peer, Message::Want(wanted));
            }
        }
    }

    pub fn has_deadlines(&self) -> bool {
        self.sources.values().any(|source| source.asked.is_some())
    }

    /// Tells the links what is new, which is also how an edit is acknowledged; and checkpoints.
    pub fn poll(&mut self, neighbours: &Neighbours, io: &mut Io) {
        self.news.tell(neighbours, io);
        if self.log.is_checkpoint_due() {
            io.note("tables_checkpointed");
            self.log.checkpoint(self.safe.catalog(), &self.lone.positions(), io.disk);
        }
    }
}
