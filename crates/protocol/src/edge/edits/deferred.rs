//! Stamps that are saved, but not shown until the edits that they rest on have come.
//!
//! A stamp can be committed at an edge that lacks an earlier [removal](super::removals) of its keys,
//! which it does not repeat. If the edge showed the stamp, the removed row could arrive and show after it.
//! If a [roll call](crate::edge::roll_call) finds that no edge has those edits, they are lost, and
//! the stamp waits no longer. A retired edge takes no edits, so it hands its stamps to other edges.
//!
//! Cost: a record on disk and a few dots in memory for each stamp, while it waits.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_lattice::{Dot, DotSet};
use serde::{Deserialize, Serialize};

use super::pages::Section;
use crate::{
    EdgeId, OpenError, Storage, Ticket, edge::roll_call::RollCall, storage::require, stored,
};

/// Edits that are only on their way come within this many rounds, and need no roll call.
const PATIENCE_ROUNDS: u32 = 4;

/// Each stamp is named by the first of its dots.
#[derive(Default)]
pub(in crate::edge) struct Deferred {
    /// By one dot that they lack.
    waiting: BTreeMap<Dot, BTreeSet<Dot>>,
    rounds: u32,
    /// The roll call that is under way, and the stamps that waited when it was asked for.
    search: Option<(Ticket, BTreeSet<Dot>)>,
    /// At a retired edge, the peers that have taken over each stamp.
    recipients: BTreeMap<Dot, BTreeSet<EdgeId>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::edge) struct DeferredStamp {
    pub name: Dot,
    pub lacking: DotSet,
    pub edit: Bytes,
}

fn key(name: Dot) -> Vec<u8> {
    [Section::Deferred.key(name.actor.0), name.seq.to_be_bytes().into()].concat()
}

/// Hands over each stamp on `disk`, and says whether all of them could be read.
pub(super) fn scan(disk: &mut dyn Storage, mut visit: impl FnMut(DeferredStamp)) -> bool {
    let mut is_sound = true;
    disk.scan(&Section::Deferred.prefix(), &mut |_, record| {
        is_sound &= stored::decode(record).map(&mut visit).is_ok();
    });
    is_sound
}

impl Deferred {
    pub fn open(disk: &mut dyn Storage) -> Result<Self, OpenError> {
        let mut deferred = Self::default();
        let is_sound = scan(disk, |record| deferred.note(record.name, &record.lacking));
        if is_sound { Ok(deferred) } else { Err(OpenError::Damaged("deferred stamp")) }
    }

    /// Keeps the `edit` whose dots begin with `name`, until this edge has all of `lacking`.
    pub fn add(&mut self, name: Dot, lacking: DotSet, edit: Bytes, disk: &mut dyn Storage) {
        if disk.get(&key(name)).is_some() {
            // Its client is about to be told that it is saved, so a damaged record must fail the commit.
            return drop(load(name, disk));
        }
        self.note(name, &lacking);
        disk.put(&key(name), &stored::encode(&DeferredStamp { name, lacking, edit }));
    }

    fn note(&mut self, name: Dot, lacking: &DotSet) {
        // An author's last edit tends to come last.
        let awaited = lacking.runs().last().map_or(name, |run| run.end());
        self.waiting.entry(awaited).or_default().insert(name);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn len(&self) -> usize {
        self.waiting.values().map(BTreeSet::len).sum()
    }

    /// Takes out the edits that lack nothing now, at an edge that has `seen` these.
    pub fn take_due(&mut self, seen: &DotSet, disk: &mut dyn Storage) -> Vec<Bytes> {
        let arrived = self.waiting.extract_if(.., |&awaited, _| seen.contains(awaited));
        let mut due = Vec::new();
        for name in Vec::from_iter(arrived.flat_map(|(_, names)| names)) {
            let Some(record) = load(name, disk) else { continue };
            let lacking = record.lacking.difference(seen);
            if lacking.is_empty() {
                disk.delete(&key(name));
                due.push(record.edit);
            } else {
                self.note(name, &lacking);
            }
        }
        due
    }

    /// Has every edge asked for what the stamps lack. Takes out those that have waited in vain.
    pub fn on_round(&mut self, roll_call: &mut RollCall, disk: &mut dyn Storage) -> Vec<Bytes> {
        if self.is_empty() {
            *self = Self::default();
            return Vec::new();
        }
        self.rounds = self.rounds.saturating_add(1);
        if self.rounds < PATIENCE_ROUNDS {
            return Vec::new();
        }
        let (ticket, names) = match self.search.take() {
            Some((ticket, names)) => (roll_call.renew(Some(ticket)), names),
            None => (roll_call.renew(None), self.waiting.values().flatten().copied().collect()),
        };
        if roll_call.has_reached(ticket) {
            return self.take_if(|name| names.contains(name), disk);
        }
        roll_call.want(ticket);
        self.search = Some((ticket, names));
        Vec::new()
    }

    /// Those that `peer` has not taken over, until they come to `enough_bytes`.
    pub fn page_for(
        &self,
        peer: EdgeId,
        enough_bytes: usize,
        disk: &mut dyn Storage,
    ) -> Vec<DeferredStamp> {
        let is_taken = |name: &Dot| self.recipients.get(name).is_some_and(|it| it.contains(&peer));
        let mut names = self.waiting.values().flatten().filter(|name| !is_taken(name));
        let (mut page, mut bytes) = (Vec::new(), 0);
        while let Some(record) =
            names.next().filter(|_| bytes < enough_bytes).and_then(|&it| load(it, disk))
        {
            bytes += crate::wire::size(&record);
            page.push(record);
        }
        page
    }

    /// Notes that `peer` has stored the stamps with these `names`, and drops those that `enough` peers have.
    pub fn note_taken_over(
        &mut self,
        peer: EdgeId,
        names: &[Dot],
        enough: usize,
        disk: &mut dyn Storage,
    ) {
        names.iter().for_each(|&name| _ = self.recipients.entry(name).or_default().insert(peer));
        let taken = self.recipients.extract_if(.., |_, recipients| recipients.len() >= enough);
        let taken = BTreeSet::from_iter(taken.map(|(name, _)| name));
        self.take_if(|name| taken.contains(name), disk);
    }

    /// A peer has started again, perhaps without its disk.
    pub fn forget_recipient(&mut self, peer: EdgeId) {
        self.recipients.values_mut().for_each(|recipients| _ = recipients.remove(&peer));
    }

    /// Takes out those whose names are `chosen`, whatever they lack.
    fn take_if(&mut self, chosen: impl Fn(&Dot) -> bool, disk: &mut dyn Storage) -> Vec<Bytes> {
        let mut edits = Vec::new();
        self.waiting.retain(|_, names| {
            for name in names.extract_if(.., &chosen) {
                edits.extend(load(name, disk).map(|record| record.edit));
                disk.delete(&key(name));
            }
            !names.is_empty()
        });
        edits
    }
}

fn load(name: Dot, disk: &mut dyn Storage) -> Option<DeferredStamp> {
    let record = disk.get(&key(name)).and_then(|record| stored::decode(&record).ok());
    require(record, "deferred stamp", disk)
}
