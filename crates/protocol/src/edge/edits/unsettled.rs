//! The safe edits that some edge may lack, which devices [relay](crate::relay).
//!
//! No edge hears from all the others. So each counts its *calm* rounds: those since one of its own
//! links was silent or long without an edit. It tells the count in its hellos, and keeps it at most
//! one above any link's. A count that exceeds the cluster's diameter thus says that no edge has had
//! such trouble, and the edits from before those rounds are *settled*: on every edge.
//!
//! Invariant: an edit that is settled wrongly, or dropped for room, costs only a sync that is not current.
//! Cost: a byte in each hello, and twice [`Tuning::relay_bytes`](crate::Tuning::relay_bytes) of memory.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use driftwood_flow::{App, Catalog};
use driftwood_lattice::{Dot, DotSet, Lattice};

use super::files::{Files, RelayedFiles};
use crate::{
    EdgeId, OpenError, Overflow, RelayKeys, Storage,
    edge::{Io, amendments::Amendments, links::Neighbours},
    relay::EncryptedEdit,
    storage::Space,
    stored,
};

/// A link has this many rounds to fetch an edit and to say so.
const PATIENCE_ROUNDS: usize = 4;
/// An edit is padded to a multiple of this. Encryption does not hide a length, and a device is
/// given the edits of tables that it may not read.
const STEP_BYTES: usize = 64;

#[derive(Default)]
pub(in crate::edge) struct Unsettled {
    /// The newest that fit, in the order in which they became safe here.
    edits: VecDeque<Recent>,
    /// Their dots.
    kept: DotSet,
    bytes: usize,
    bytes_max: usize,
    keys: RelayKeys,
    /// It is on disk, or each start would have devices carry the log.
    settled: DotSet,
    /// The safe edits at each of the last rounds, newest first.
    rounds: VecDeque<Arc<DotSet>>,
    calm: u8,
    calm_of_links: BTreeMap<EdgeId, u8>,
    /// As of the last round, no edge within its reach had a silent link.
    pub reaches_every_edge: bool,
    /// Its links, if the cluster has been calm for as long as an edit takes to settle.
    calm_links: Option<Vec<EdgeId>>,
    files: Files,
    /// All the other edges, as of the last round.
    everyone: Option<Vec<EdgeId>>,
    /// The last SQL file that a device brought for a preview. While it is here, it is not compiled again.
    pub last_previewed: Option<Arc<App>>,
}

struct Recent {
    dots: DotSet,
    /// It rests on those that are safe here. Some may be only later in its transaction, as a difference is.
    predecessors: DotSet,
    bytes: Bytes,
    encrypted_bytes: usize,
    /// Once a device has needed it, with the cluster's restoration then.
    encrypted: Option<(u64, Bytes)>,
}

/// What is encrypted of an edit.
fn padded(rests_on: &DotSet, bytes: &Bytes) -> Vec<u8> {
    let mut plain = Vec::from(stored::encode(&(rests_on, bytes)));
    plain.resize(plain.len().next_multiple_of(STEP_BYTES), 0);
    plain
}

fn key() -> Vec<u8> {
    Space::Edge.key(&[b"settled edits"])
}

impl Unsettled {
    pub fn open(bytes_max: usize, disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let settled = disk.get(&key()).map(|record| stored::decode(&record)).transpose();
        let settled = settled.map_err(|_| OpenError::Damaged("settled edits"))?.unwrap_or_default();
        Ok(Self { bytes_max, settled, files: Files::open(disk)?, ..Self::default() })
    }

    pub fn set_keys(&mut self, keys: &RelayKeys) {
        if self.keys != *keys {
            self.keys = keys.clone();
            self.edits.iter_mut().for_each(|edit| edit.encrypted = None);
        }
    }

    /// Notes a whole `edit`, whose encoding is `bytes`, as it joins the safe edits.
    pub fn note(&mut self, edit: &Catalog, bytes: &[u8]) {
        // One that is too large must not push out all the others.
        if bytes.len() > self.bytes_max || self.settled.covers(edit.seen()) {
            return;
        }
        let (dots, predecessors) = (edit.seen().clone(), edit.predecessors());
        let bytes = Bytes::copy_from_slice(bytes);
        let encrypted_bytes =
            EncryptedEdit::overhead_bytes(&dots) + padded(&predecessors, &bytes).len();
        self.bytes += encrypted_bytes;
        self.kept.merge(&dots);
        self.edits.push_back(Recent {
            dots,
            predecessors,
            bytes,
            encrypted_bytes,
            encrypted: None,
        });
        while let Some(oldest) = self.edits.pop_front_if(|_| self.bytes > self.bytes_max) {
            self.bytes -= oldest.encrypted_bytes;
            self.kept = self.kept.difference(&oldest.dots);
        }
    }

    /// Those of the `carried` edits that every edge has.
    pub fn settled(&self, carried: &DotSet) -> DotSet {
        carried.intersection(&self.settled)
    }

    /// The edits that every link has confirmed, while no edge has trouble. Those are all but settled.
    pub fn spreading(&self, io: &Io) -> DotSet {
        let Some(links) = &self.calm_links else { return DotSet::new() };
        let is_confirmed =
            |dots: &&DotSet| links.iter().all(|&link| io.links.confirmations.has_edits(link, dots));
        DotSet::join_all(self.edits.iter().map(|edit| &edit.dots).filter(is_confirmed))
    }

    /// Those of the `carried` SQL files that every edge has.
    pub fn settled_files(&self, carried: &DotSet) -> DotSet {
        self.files.settled(carried)
    }

    /// Whether every edge has this one's SQL files, and no others.
    pub fn are_files_agreed(&self) -> bool {
        self.files.are_agreed
    }

    /// Those of the `carried` SQL files that this edge may lack.
    pub fn wanted_files(&self, carried: &DotSet) -> DotSet {
        self.files.wanted(carried)
    }

    /// The SQL files among the `encrypted` edits of a device, if they are news.
    pub fn decrypt_files(&mut self, encrypted: &[u8], restoration: u64) -> Vec<RelayedFiles> {
        self.files.decrypt(encrypted, &self.keys, restoration)
    }

    /// The SQL files, encrypted, if some edge may lack them, they fit, and they are not among `carried`.
    pub fn encrypt_files(
        &mut self,
        carried: &DotSet,
        bytes_max: usize,
        amendments: &Amendments,
    ) -> Bytes {
        self.files.follow(amendments);
        let restoration = amendments.charter.restoration;
        self.files.encrypt(carried, bytes_max, &self.keys, restoration).unwrap_or_default()
    }

    /// The oldest that are not among `carried`, encrypted, until they come to `room_bytes`. Also says
    /// whether there are more. The SQL files come first, if some edge may lack them.
    pub fn encrypt(
        &mut self,
        carried: &DotSet,
        room_bytes: usize,
        safe: &DotSet,
        amendments: &Amendments,
    ) -> (Bytes, bool) {
        let restoration = amendments.charter.restoration;
        let mut all = Vec::from(self.encrypt_files(carried, self.bytes_max, amendments));
        for edit in self.edits.iter_mut().filter(|edit| !carried.covers(&edit.dots)) {
            if all.len() >= room_bytes {
                return (all.into(), true);
            }
            if edit.encrypted.as_ref().is_none_or(|(then, _)| *then != restoration) {
                let plain = padded(&edit.predecessors.intersection(safe), &edit.bytes);
                let encrypted = self.keys.encrypt(restoration, &edit.dots, &plain);
                edit.encrypted = encrypted.map(|encrypted| (restoration, encrypted));
            }
            edit.encrypted.iter().for_each(|(_, encrypted)| all.extend_from_slice(encrypted));
        }
        (all.into(), false)
    }

    pub fn is_settled(&self, dot: Dot) -> bool {
        self.settled.contains(dot)
    }

    /// Whether some edge may lack the SQL files, and they are too large to carry.
    pub fn is_file_too_large(&self) -> bool {
        self.files.overflow(self.bytes_max)
    }

    /// Those of the `safe` edits, and the files, that some edge may lack and [`Self::encrypt`] does not give, or that are `withheld`.
    pub fn overflow(
        &self,
        safe: &DotSet,
        withheld: &DotSet,
        restoration: u64,
        io: &Io,
    ) -> Option<Overflow> {
        let mut dots = safe.difference(&self.settled).difference(&self.kept);
        // In a calm cluster, one small edit must not have every device fetch a basis.
        let withheld = withheld.difference(&self.settled);
        if !withheld.is_empty() {
            dots.merge(&withheld.difference(&self.spreading(io)));
        }
        // A small cluster need not wait for calm rounds to know that an import has arrived everywhere.
        let has_them = |edge: &EdgeId| io.links.confirmations.has_edits(*edge, &dots);
        if !dots.is_empty() && self.everyone.as_ref().is_some_and(|all| all.iter().all(has_them)) {
            dots = DotSet::new();
        }
        if self.is_file_too_large() {
            dots.merge(&self.files.dots());
        }
        (!dots.is_empty()).then_some(())?;
        Some(Overflow { dots, key_id: self.keys.id(restoration)? })
    }

    /// Encrypts something else that a device carries as it does edits.
    pub fn encrypt_padded(
        &self,
        dots: &DotSet,
        mut plain: Vec<u8>,
        restoration: u64,
    ) -> Option<Bytes> {
        plain.resize(plain.len().next_multiple_of(STEP_BYTES), 0);
        self.keys.encrypt(restoration, dots, &plain)
    }

    /// What an edge has encrypted, with its padding.
    pub fn open_any(&self, encrypted: &EncryptedEdit, restoration: u64) -> Option<Vec<u8>> {
        self.keys.open(restoration, encrypted)
    }

    /// The encodings of those that are not among `seen`, oldest first.
    pub fn beyond(&self, seen: &DotSet) -> Vec<Bytes> {
        let unseen = self.edits.iter().filter(|edit| !seen.covers(&edit.dots));
        unseen.map(|edit| edit.bytes.clone()).collect()
    }

    /// The edits that `edit` rests on, and its encoding. `None` unless an edge has encrypted it,
    /// under a key that is still good, and since the cluster was last restored.
    pub fn decrypt(&self, edit: &EncryptedEdit, restoration: u64) -> Option<(DotSet, Vec<u8>)> {
        stored::decode_padded(&self.open_any(edit, restoration)?).ok()
    }

    pub fn calm(&self) -> u8 {
        self.calm
    }

    /// Counts calm rounds from nothing again, so that no edge takes the cluster to be settled.
    pub fn disturb(&mut self) {
        self.calm = 0;
    }

    pub fn on_hello(&mut self, from: EdgeId, calm: u8) {
        self.calm_of_links.insert(from, calm);
    }

    pub fn on_round(
        &mut self,
        safe: &DotSet,
        amendments: &Amendments,
        neighbours: &Neighbours,
        io: &mut Io,
    ) {
        let unchanged = self.rounds.front().filter(|last| ***last == *safe).cloned();
        self.rounds.push_front(unchanged.unwrap_or_else(|| Arc::new(safe.clone())));
        let overdue = self.rounds.get(PATIENCE_ROUNDS);
        let calm_at = |link: &EdgeId| {
            let has_all = overdue.is_none_or(|it| io.links.confirmations.has_edits(*link, it));
            let is_well = has_all && io.links.is_alive(*link, io.now);
            self.calm_of_links.get(link).filter(|_| is_well).map_or(0, |it| it.saturating_add(1))
        };
        // An edge that is away may be alive beyond a split, and devices may go there.
        let away = neighbours.departed.iter().filter(|&&it| amendments.charter.layout.is_away(it));
        let links = neighbours.members.iter().chain(&neighbours.guests).chain(away);
        let others = neighbours.members.iter().chain(&neighbours.outsiders).chain(&neighbours.away);
        self.everyone = Some(others.copied().collect());
        self.calm = links.clone().map(calm_at).fold(self.calm.saturating_add(1), u8::min);
        self.reaches_every_edge = self.calm >= neighbours.hops;

        // At each hop an edit may take all the patience, and word of trouble a round to come back.
        let span = usize::from(neighbours.hops + 1) * (PATIENCE_ROUNDS + 1);
        self.calm_links = (usize::from(self.calm) >= span).then(|| links.copied().collect());
        self.files.follow(amendments);
        self.files.on_round(self.calm, span, io.disk);
        self.rounds.truncate(span + 1);
        if usize::from(self.calm) >= span
            && self.rounds.get(span).is_some_and(|edits| self.settled.merge(edits))
        {
            io.disk.put(&key(), &stored::encode(&self.settled));
            self.edits.retain(|edit| !self.settled.covers(&edit.dots));
            self.bytes = self.edits.iter().map(|edit| edit.encrypted_bytes).sum();
        }
    }
}
