//! Whom an edge must hear after it has lost its disk, and so whose copy makes its edits safe.
//!
//! Its *members* are its mates and a few other edges, fixed by the layout. An edge in doubt waits
//! for all of them. So that one dead member does not block it for good, a running edge tells its
//! mates which members it has *left out* for their silence, and the mates tell its successor.
//!
//! Invariant: an edit is called safe only on the word of a member that no mate takes to be left
//! out. And a mate notes that a member is left out only once it has every edit from before.
//! So whoever has the second copy of a safe edit is among those that the successor waits for.
//! That holds of each mate's note alone, since the mate with a later one may have lost it.
//!
//! That member may have lost its disk too, and a third copy may be anywhere. So a member *vouches*
//! for an edge only once its present disk has had all that edge's edits. Otherwise the successor
//! [hears everyone](super::gather), and for that case an edge leaves out silent outsiders as well.
//!
//! An edge that goes away returns to other mates, which have no note of its. So its former mates keep
//! [the part that still holds](LastingNote), and its successor learns that while it hears everyone.
//! Every edge keeps such a note for a new seat, and an edge that catches up takes those of the others.
//!
//! Cost: a message to each mate, and a commit there, when an edge falls silent or returns. One
//! question on each link after a lost disk or a new layout.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::{DotSet, Lattice};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Io,
    ledger::Ledgers,
    links::{Neighbours, Silences},
    message::Message,
};
use crate::{EdgeId, Layout, OpenError, Storage, storage::Space, stored};

/// A successor's versions start this far above the last it hears of, which may not be the last.
const VERSION_GAP: u64 = 1 << 16;

/// The edges that one edge has left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Absences {
    pub version: u64,
    pub left_out: BTreeSet<EdgeId>,
}

/// What still holds of an edge's absences under later layouts, in which it may have other mates.
///
/// The edge relied on none that it had left out while the note's holder was its mate. Nor has it since,
/// if they have been away in every layout, because an edge that is away is nobody's member.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LastingNote {
    pub edge: EdgeId,
    pub left_out: BTreeSet<EdgeId>,
}

#[derive(Default)]
pub(super) struct Quorum {
    record: StoredQuorum,
    members: BTreeSet<EdgeId>,
    mates: BTreeSet<EdgeId>,
    /// For each mate, the edges that it may take to be left out: those in any note that it has been
    /// sent, until it has acknowledged a later one.
    told: BTreeMap<EdgeId, BTreeSet<EdgeId>>,
    /// The edges whose edits this disk has fetched, under this layout, while they were not in doubt.
    vouched_for: BTreeSet<EdgeId>,
    /// For each edge that has been a mate, whom its [`LastingNote`] leaves out.
    lasting: BTreeMap<EdgeId, BTreeSet<EdgeId>>,
    /// The mates that have noted the present absences.
    noted_by: BTreeSet<EdgeId>,
    /// What a mate must have before it notes them.
    edits: Option<DotSet>,
    /// The edges that it would have left out in the last round, if it was slow then.
    proposed: BTreeSet<EdgeId>,
    /// For each edge that it is about to leave out, how many batches had come when it found that one silent.
    missed_at: BTreeMap<EdgeId, u64>,
    /// A mate that was left out has come back since the last review.
    pub is_review_due: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredQuorum {
    /// `None` until the edge has caught up, since it cannot know what its mates have been told.
    own: Option<Absences>,
    /// The edges that some mate may take to be left out. It follows from `own` and [`Quorum::told`],
    /// which earlier versions did not keep.
    barred: BTreeSet<EdgeId>,
    of_mates: BTreeMap<EdgeId, Absences>,
}

fn key() -> Vec<u8> {
    Space::Edge.key(&[b"quorum"])
}

fn vouched_for_key() -> Vec<u8> {
    Space::Edge.key(&[b"vouched for"])
}

fn told_key() -> Vec<u8> {
    Space::Edge.key(&[b"told"])
}

fn lasting_key() -> Vec<u8> {
    Space::Edge.key(&[b"lasting notes"])
}

fn load<T: DeserializeOwned>(key: &[u8], disk: &mut dyn Storage) -> Result<Option<T>, OpenError> {
    let record = disk.get(key).map(|record| stored::decode(&record)).transpose();
    record.map_err(|_| OpenError::Damaged("quorum"))
}

impl Quorum {
    pub fn open(
        vouched: bool,
        neighbours: &Neighbours,
        disk: &mut dyn Storage,
    ) -> Result<Self, OpenError> {
        if !vouched {
            // An old disk may have absences that ended long ago.
            disk.delete(&key());
            disk.delete(&vouched_for_key());
            disk.delete(&told_key());
        }
        let record: StoredQuorum = load(&key(), disk)?.unwrap_or_default();
        let vouched_for = load(&vouched_for_key(), disk)?.unwrap_or_default();
        let all_barred = |&mate: &EdgeId| (mate, record.barred.clone());
        let told = load(&told_key(), disk)?;
        let told = told.unwrap_or_else(|| neighbours.mates.iter().map(all_barred).collect());
        // These speak of the layout and the edits on the same disk, so they hold on an old one too.
        let lasting = load(&lasting_key(), disk)?.unwrap_or_default();
        let mut quorum = Self { record, vouched_for, told, lasting, ..Self::default() };
        quorum.set_members(neighbours);
        Ok(quorum)
    }

    /// Takes up a layout.
    pub fn set_members(&mut self, neighbours: &Neighbours) {
        self.members.clone_from(&neighbours.members);
        self.mates.clone_from(&neighbours.mates);
        self.review_barred();
    }

    /// The edges that `mate` may take to be left out. It is never asked about itself.
    fn told_to(&self, mate: EdgeId) -> impl Iterator<Item = EdgeId> {
        self.told.get(&mate).into_iter().flatten().copied().filter(move |&it| it != mate)
    }

    fn review_barred(&mut self) {
        let left_out = self.record.own.iter().flat_map(|own| &own.left_out).copied();
        let told = self.mates.iter().flat_map(|&mate| self.told_to(mate));
        self.record.barred = left_out.chain(told).collect();
    }

    pub fn has(&self, edge: EdgeId) -> bool {
        self.members.contains(&edge)
    }

    pub fn has_mate(&self, edge: EdgeId) -> bool {
        self.mates.contains(&edge)
    }

    /// Whether a write may be called safe on this edge's word.
    pub fn counts_on(&self, member: EdgeId) -> bool {
        self.record.own.is_some()
            && self.members.contains(&member)
            && !self.record.barred.contains(&member)
    }

    /// Whether this disk has every edit that `edge` has called safe on this seat's word, or under an
    /// earlier layout on anyone's.
    pub fn vouches_for(&self, edge: EdgeId) -> bool {
        self.vouched_for.contains(&edge)
    }

    /// This edge has just merged all the edits of `edge`, which is not in doubt.
    pub fn vouch_for(&mut self, edge: EdgeId, disk: &mut dyn Storage) {
        if self.vouched_for.insert(edge) {
            disk.put(&vouched_for_key(), &stored::encode(&self.vouched_for));
        }
    }

    /// Under a new layout, an edge's earlier edits may be on none of its members.
    pub fn stop_vouching(&mut self, disk: &mut dyn Storage) {
        self.vouched_for.clear();
        disk.delete(&vouched_for_key());
    }

    /// Keeps what holds of the mates' notes when the layout of the edge `me` changes from `before` to `next`.
    pub fn carry_notes_over(
        &mut self,
        me: EdgeId,
        before: &Layout,
        next: &Layout,
        disk: &mut dyn Storage,
    ) {
        for (&edge, note) in &self.record.of_mates {
            if before.ledgers_near(edge).into_iter().any(|it| before.keepers(it).contains(&me)) {
                self.lasting.entry(edge).or_default().extend(&note.left_out);
            }
        }
        // A new seat has relied on nobody yet.
        for seat in (before.edge_count()..next.edge_count()).map(EdgeId) {
            self.lasting.insert(seat, next.edges().filter(|&it| next.is_away(it)).collect());
        }
        // Any edge may have been back in a layout that this one has missed.
        let is_successor = before.version().checked_add(1) == Some(next.version());
        self.lasting.retain(|&edge, left_out| {
            left_out.retain(|&it| is_successor && next.is_away(it));
            !left_out.is_empty() && !next.is_retired(edge)
        });
        self.save_lasting(disk);
    }

    /// Takes the notes of an edge with the same layout, all of whose edits this one has just merged.
    pub fn adopt_notes(&mut self, notes: &BTreeSet<LastingNote>, disk: &mut dyn Storage) {
        for LastingNote { edge, left_out } in notes {
            self.lasting.entry(*edge).or_default().extend(left_out);
        }
        if !notes.is_empty() {
            self.save_lasting(disk);
        }
    }

    fn save_lasting(&self, disk: &mut dyn Storage) {
        match self.lasting.is_empty() {
            true => disk.delete(&lasting_key()),
            false => disk.put(&lasting_key(), &stored::encode(&self.lasting)),
        }
    }

    /// The notes of the edges that are away or joining. Every other edge tells its present mates itself.
    pub fn lasting_notes(&self, neighbours: &Neighbours) -> BTreeSet<LastingNote> {
        let note = |&edge| Some(LastingNote { edge, left_out: self.lasting.get(&edge)?.clone() });
        neighbours.away.iter().chain(&neighbours.joining).filter_map(note).collect()
    }

    pub fn all_lasting_notes(&self) -> impl Iterator<Item = LastingNote> {
        self.lasting.iter().map(|(&edge, it)| LastingNote { edge, left_out: it.clone() })
    }

    /// What `mate` has last said, for the edge that now has its seat.
    pub fn absences_of(&self, mate: EdgeId) -> Option<Absences> {
        self.record.of_mates.get(&mate).cloned()
    }

    /// Once the edge has caught up: carries on from what each mate had `heard` from its predecessor.
    /// That is `None` for a mate that has not answered.
    pub fn resume<'a>(
        &mut self,
        heard: impl Fn(EdgeId) -> Option<Option<&'a Absences>>,
        io: &mut Io,
    ) {
        if self.record.own.is_none() {
            let latest = self.mates.iter().filter_map(|&mate| heard(mate)?).max();
            for &mate in &self.mates {
                // The note that leaves a mate out also leaves out all that this mate has been told of.
                let note = heard(mate).unwrap_or(latest);
                self.told.insert(mate, note.map(|it| it.left_out.clone()).unwrap_or_default());
            }
            let Absences { version, left_out } = latest.cloned().unwrap_or_default();
            self.announce(Absences { version: version.saturating_add(VERSION_GAP), left_out }, io);
        }
    }

    /// The link to `peer` has come alive. A mate is taken back at once: if the other stopped before
    /// it had heard of that, neither's word would count.
    pub fn on_link(&mut self, peer: EdgeId) {
        self.is_review_due |= self.has_mate(peer) && self.record.barred.contains(&peer);
    }

    /// Leaves out the edges that stay silent, takes back those that answer, and tells the mates.
    pub fn on_round(
        &mut self,
        neighbours: &Neighbours,
        silences: &Silences,
        (seen, ledgers): (&DotSet, &Ledgers),
        io: &mut Io,
    ) {
        let Some(own) = &self.record.own else { return };
        // Only beside a mate whose word counts, so that there always is one. And only if that mate
        // has just spoken: one cut ends an edge's links at slightly different times.
        let is_witness = |&mate: &EdgeId| io.links.is_fresh(mate, io.now) && self.counts_on(mate);
        let has_mate = neighbours.mates.iter().any(is_witness);
        let is_missed = |edge: &EdgeId| silences.has(*edge) || neighbours.away.contains(edge);
        let silent = self.members.iter().copied().filter(|&it| !io.links.is_alive(it, io.now));
        let silent = silent.chain(neighbours.outsiders.iter().copied().filter(is_missed));
        let mut left_out = BTreeSet::from_iter(silent);
        // A mate holds a note back until it has the edits. For batches, this edge holds it back.
        let is_awaited = |peer| io.links.is_alive(peer, io.now) && self.counts_on(peer);
        let missed = left_out.difference(&own.left_out);
        let missed_at = |edge| self.missed_at.get(edge).copied().unwrap_or(ledgers.arrivals());
        let missed_at = BTreeMap::from_iter(missed.map(|edge| (*edge, missed_at(edge))));
        if !missed_at.is_empty() {
            // Under load some new batch is always on its way to the mates. It rests on no edge that was silent before it came.
            let short = ledgers.uncopied_to(is_awaited, io);
            let is_needed = |edge: &EdgeId, arrivals| {
                !has_mate || short.first_arrival < arrivals || short.holders.contains(edge)
            };
            left_out.retain(|edge| missed_at.get(edge).is_none_or(|&it| !is_needed(edge, it)));
        }
        self.missed_at = missed_at;
        // A mate that is away cannot hear that an edge is back. That edge stays left out, so that a
        // successor which does without the mate does not count on it either.
        let away = Vec::from_iter(self.mates.intersection(&left_out).copied());
        left_out.extend(away.into_iter().flat_map(|mate| self.told_to(mate)));
        // In a large split, word of outsiders changes in every round for a while, and each change costs
        // three edges a commit. A slow edge lets it settle.
        // So it does while its members come back one by one. Only its mates cannot wait.
        let mut changed = left_out.symmetric_difference(&own.left_out);
        let may_wait =
            |edge| neighbours.are_many() && !self.mates.contains(edge) && !left_out.contains(edge);
        let is_settling = io.links.slowness_ms() > 0
            && !changed.any(|it| self.members.contains(it) && !may_wait(it))
            && std::mem::replace(&mut self.proposed, left_out.clone()) != left_out;
        if left_out != own.left_out && !is_settling {
            self.announce(Absences { version: own.version.saturating_add(1), left_out }, io);
        }

        let Some(own) = self.record.own.clone() else { return };
        for mate in &self.mates - &self.noted_by {
            let told = self.told.entry(mate).or_default();
            let is_news = !own.left_out.is_subset(told);
            // Whoever a mate is told of is barred until that mate answers. So it is told of nobody
            // new if it may be dying, or if a successor might never hear what it was told.
            let may_hear_news =
                io.links.is_fresh(mate, io.now) && !self.record.barred.contains(&mate);
            if io.links.is_alive(mate, io.now) && (!is_news || may_hear_news) {
                if is_news {
                    told.extend(&own.left_out);
                    self.save(io.disk);
                }
                // Not the latest each time, or under load a mate might never have them all.
                let edits = self.edits.get_or_insert_with(|| seen.clone());
                io.send(mate, Message::Absences(own.clone(), edits.clone()));
            }
        }
    }

    fn announce(&mut self, absences: Absences, io: &mut Io) {
        self.record.own = Some(absences);
        self.noted_by.clear();
        self.edits = None;
        self.save(io.disk);
    }

    /// Notes a mate's absences, if this edge has `seen` all the `edits` that came before them.
    pub fn on_absences(
        &mut self,
        mate: EdgeId,
        absences: Absences,
        (edits, seen): (&DotSet, &DotSet),
        io: &mut Io,
    ) {
        let version = |it: &Absences| it.version;
        if self.record.of_mates.get(&mate).map(version) < Some(absences.version) {
            if !seen.covers(edits) {
                return;
            }
            self.record.of_mates.insert(mate, absences);
            self.save(io.disk);
        }
        io.send(mate, Message::Noted(self.record.of_mates[&mate].clone()));
    }

    /// A mate has said which absences it holds for this edge.
    pub fn on_noted(&mut self, mate: EdgeId, noted: Absences, io: &mut Io) {
        let Some(own) = self.record.own.clone().filter(|own| own.version <= noted.version) else {
            return;
        };
        let told = self.told.entry(mate).or_default();
        if noted != own {
            // They are a predecessor's, which this edge did not hear of while it caught up.
            told.extend(noted.left_out);
            return self.announce(Absences { version: noted.version.saturating_add(1), ..own }, io);
        }
        self.noted_by.insert(mate);
        if *told != own.left_out {
            io.note("members_taken_back");
            *told = own.left_out;
            self.save(io.disk);
        }
    }

    /// A peer has started again, perhaps without what it had noted.
    pub fn on_new_session(&mut self, peer: EdgeId) {
        self.noted_by.remove(&peer);
        self.missed_at.remove(&peer);
    }

    fn save(&mut self, disk: &mut dyn Storage) {
        self.review_barred();
        disk.put(&told_key(), &stored::encode(&self.told));
        disk.put(&key(), &stored::encode(&self.record));
    }
}
