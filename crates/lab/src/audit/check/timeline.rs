//! What came before what, on which disk, and under which faults.

use std::{
    collections::BTreeMap,
    ops::{Index, Range},
};

use crate::{
    audit::history::{Entry, Event, Replica},
    workload::FaultKind,
};

pub(super) struct Timeline<'a> {
    pub entries: &'a [Entry],
    pub settlements: Vec<usize>,
    faults: Vec<usize>,
    retirements: Vec<&'a Entry>,
    disk_losses: Vec<&'a Entry>,
    /// For each copy of a phone's folder, whose it was and when.
    originals: BTreeMap<Replica, (Replica, u64)>,
}

impl<'a> Timeline<'a> {
    pub fn new(entries: &'a [Entry]) -> Self {
        let (mut settlements, mut faults, mut disk_losses) = (Vec::new(), Vec::new(), Vec::new());
        let mut originals = BTreeMap::new();
        for (number, entry) in entries.iter().enumerate() {
            match entry.event {
                Event::Settled { .. } => settlements.push(number),
                Event::Fault { kind, .. } => {
                    faults.push(number);
                    if loses_disk(&kind) && matches!(entry.at, Replica::Edge(_)) {
                        disk_losses.push(entry);
                    }
                }
                // A copy is numbered after its original, so a doctored file cannot make a loop.
                Event::Copied { from, .. } if Replica::Phone(from) < entry.at => {
                    originals.insert(entry.at, (Replica::Phone(from), entry.during_us.start));
                }
                _ => {}
            }
        }
        let retirements = entries.iter().filter(|it| matches!(it.event, Event::Retiring)).collect();
        Self { entries, settlements, faults, retirements, disk_losses, originals }
    }

    /// Whether `later` began after `earlier` had ended, on a disk that had all that one had.
    pub fn precedes(&self, earlier: usize, later: usize) -> bool {
        let (first, second) = (&self[earlier], &self[later]);
        earlier != later
            && first.during_us.end <= second.during_us.start
            && self.inherits(second.at, earlier)
            && !self.loses_disk(Some(first.at), first.during_us.start..second.during_us.end)
    }

    /// Whether `entry` happened at `heir`, or to a folder of which `heir` is a later copy.
    pub fn inherits(&self, mut heir: Replica, entry: usize) -> bool {
        let entry = &self[entry];
        while heir != entry.at {
            match self.originals.get(&heir) {
                Some(&(original, at_us)) if entry.during_us.end <= at_us => heir = original,
                _ => return false,
            }
        }
        true
    }

    /// Whether that edge, or any if there is none, may have lost its disk in that time.
    pub fn loses_disk(&self, edge: Option<Replica>, during_us: Range<u64>) -> bool {
        self.disk_losses.iter().any(|loss| {
            edge.is_none_or(|edge| edge == loss.at) && overlap(&loss.during_us, &during_us)
        })
    }

    /// Whether `edge` had been told to retire by then.
    pub fn is_retiring(&self, edge: Replica, at_us: u64) -> bool {
        self.retirements.iter().any(|it| it.at == edge && it.during_us.start <= at_us)
    }

    /// Whether any edge had been told to retire by then. Phones may go on trying its address.
    pub fn has_retirements_by(&self, at_us: u64) -> bool {
        self.retirements.iter().any(|it| it.during_us.start <= at_us)
    }

    pub fn faults_during(&self, during_us: Range<u64>) -> impl Iterator<Item = usize> {
        self.faults.iter().copied().filter(move |&it| overlap(&self[it].during_us, &during_us))
    }

    /// The kinds of fault that `replica` may have had in that time.
    pub fn suffers(&self, replica: Replica, during_us: Range<u64>) -> Vec<FaultKind> {
        let kind = |fault| match self[fault] {
            Entry { at, event: Event::Fault { kind, .. }, .. } if at == replica => Some(kind),
            _ => None,
        };
        self.faults_during(during_us).filter_map(kind).collect()
    }

    /// Whether nothing that `edge` sent in that time can have reached another edge.
    pub fn is_cut_off(&self, edge: Replica, during_us: Range<u64>) -> bool {
        self.faults.iter().any(|&fault| match &self[fault].event {
            Event::Fault {
                kind: FaultKind::Partition | FaultKind::PartitionOneWay,
                held_us,
                alone,
            } => {
                let is_throughout =
                    held_us.start <= during_us.start && during_us.end <= held_us.end;
                *alone && self[fault].at == edge && is_throughout
            }
            _ => false,
        })
    }

    /// From when `entry` began until all replicas next agreed.
    pub fn until_settled(&self, entry: usize) -> Range<u64> {
        let began_us = self[entry].during_us.start;
        let mut ends_us = self.settlements.iter().map(|&it| self[it].during_us.end);
        began_us..ends_us.find(|&end_us| end_us > began_us).unwrap_or(u64::MAX)
    }
}

impl Index<usize> for Timeline<'_> {
    type Output = Entry;

    fn index(&self, entry: usize) -> &Entry {
        &self.entries[entry]
    }
}

/// Whether a seat holds a new replica after it.
pub(super) fn loses_disk(kind: &FaultKind) -> bool {
    matches!(kind, FaultKind::WipeDisk | FaultKind::OldDisk | FaultKind::Destroy)
}

fn overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start <= second.end && second.start <= first.end
}
