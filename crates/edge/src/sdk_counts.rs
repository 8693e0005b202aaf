//! How many devices have synced in the last day with each version of the SDK, so that an operator can tell
//! when an old one is gone. It takes under 1 MB, and is not stored.
//!
//! A device may claim any version, and each label is a series in the metrics. So a subject adds few labels,
//! and a new label displaces the smallest. Invariant: every device of the last day counts, if only as `other`.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Mutex, PoisonError},
    time::Instant,
};

use driftwood_protocol::SdkVersion;
use xxhash_rust::xxh3::xxh3_64;

use crate::api::DeviceCount;

/// A device counts for the rest of its hour, and then for this many.
const WINDOW_HOURS: u64 = 24;
const LABELS_MAX: usize = 32;
/// Within the window. Two, as the first device to use a version is often the first to use the next.
const NEW_LABELS_PER_SUBJECT: usize = 2;
const ADDITIONS_KEPT: usize = 1024;

/// Devices by the version of their SDK.
pub(crate) struct SdkCounts {
    started: Instant,
    labels: Mutex<Labels>,
}

#[derive(Default)]
struct Labels {
    versions: BTreeMap<SdkVersion, ByHour>,
    other: ByHour,
    /// Oldest first.
    additions: VecDeque<Addition>,
    /// Hours since the edge started.
    hour: u64,
}

type ByHour = BTreeMap<u64, DeviceCount>;

/// Who has added a label, and when.
struct Addition {
    subject_hash: u64,
    hour: u64,
}

impl SdkCounts {
    pub fn new() -> Self {
        Self { started: Instant::now(), labels: Mutex::default() }
    }

    pub fn count(&self, version: SdkVersion, subject: &str) {
        self.with_labels(|labels| labels.count(version, subject));
    }

    pub fn by_label(&self) -> BTreeMap<String, DeviceCount> {
        self.with_labels(|labels| labels.by_label())
    }

    fn with_labels<T>(&self, act: impl FnOnce(&mut Labels) -> T) -> T {
        let mut labels = self.labels.lock().unwrap_or_else(PoisonError::into_inner);
        labels.advance_to(self.started.elapsed().as_secs() / 3600);
        act(&mut labels)
    }
}

impl Labels {
    fn advance_to(&mut self, hour: u64) {
        if std::mem::replace(&mut self.hour, hour) == hour {
            return;
        }
        let oldest = hour.saturating_sub(WINDOW_HOURS);
        for hours in self.versions.values_mut().chain([&mut self.other]) {
            hours.retain(|&hour, _| hour >= oldest);
        }
        self.versions.retain(|_, hours| !hours.is_empty());
        self.additions.retain(|it| it.hour >= oldest);
    }

    fn count(&mut self, version: SdkVersion, subject: &str) {
        if !self.versions.contains_key(&version) {
            self.try_add(version, xxh3_64(subject.as_bytes()));
        }
        let hours = self.versions.get_mut(&version).unwrap_or(&mut self.other);
        hours.entry(self.hour).or_default().insert(subject);
    }

    fn try_add(&mut self, version: SdkVersion, subject_hash: u64) {
        let added = self.additions.iter().filter(|it| it.subject_hash == subject_hash);
        if added.count() >= NEW_LABELS_PER_SUBJECT {
            return;
        }
        if self.additions.len() == ADDITIONS_KEPT {
            self.additions.pop_front();
        }
        self.additions.push_back(Addition { subject_hash, hour: self.hour });
        if self.versions.len() == LABELS_MAX {
            self.move_smallest_to_other();
        }
        self.versions.insert(version, ByHour::new());
    }

    fn move_smallest_to_other(&mut self) {
        // The busiest hour stands for the day, which would take a merge to count.
        let peak = |hours: &ByHour| hours.values().map(DeviceCount::devices).max();
        let smallest = self.versions.keys().copied().min_by_key(|it| peak(&self.versions[it]));
        for (hour, count) in smallest.and_then(|it| self.versions.remove(&it)).unwrap_or_default() {
            self.other.entry(hour).or_default().merge(&count);
        }
    }

    fn by_label(&self) -> BTreeMap<String, DeviceCount> {
        let named = self.versions.iter().map(|(version, hours)| (version.to_string(), hours));
        let other = (!self.other.is_empty()).then(|| ("other".to_owned(), &self.other));
        let merged = |hours: &ByHour| {
            let mut day = DeviceCount::default();
            hours.values().for_each(|count| day.merge(count));
            day
        };
        named.chain(other).map(|(label, hours)| (label, merged(hours))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(patch: u32) -> SdkVersion {
        SdkVersion { major: 1, minor: 2, patch }
    }

    fn devices(labels: &Labels, label: &str) -> Option<u64> {
        labels.by_label().get(label).map(DeviceCount::devices)
    }

    #[test]
    fn a_device_counts_once_until_a_day_after_its_last_sync() {
        let mut labels = Labels::default();
        labels.count(version(0), "gone");
        for hour in 0..=25 {
            labels.advance_to(hour);
            labels.count(version(0), "busy");
            assert_eq!(devices(&labels, "1.2.0"), Some(if hour < 25 { 2 } else { 1 }));
        }
        labels.advance_to(50);
        assert_eq!(labels.by_label(), BTreeMap::new());
    }

    #[test]
    fn one_subject_adds_two_labels_a_day() {
        let mut labels = Labels::default();
        (0..100).for_each(|patch| labels.count(version(patch), "hostile"));
        assert_eq!(Vec::from_iter(labels.by_label().into_keys()), ["1.2.0", "1.2.1", "other"]);
        labels.advance_to(25);
        labels.count(version(7), "hostile");
        assert_eq!(Vec::from_iter(labels.by_label().into_keys()), ["1.2.7"]);
    }

    #[test]
    fn many_subjects_neither_keep_a_new_version_out_nor_displace_a_larger_one() {
        let mut labels = Labels::default();
        let flood = |labels: &mut Labels| {
            (1..2000).for_each(|patch| labels.count(version(patch), &format!("hostile-{patch}")));
        };
        flood(&mut labels);
        ["a", "b", "c"].iter().for_each(|subject| labels.count(version(0), subject));
        flood(&mut labels);
        assert_eq!(devices(&labels, "1.2.0"), Some(3));
        assert!(devices(&labels, "other") > Some(1800));
        assert_eq!((labels.versions.len(), labels.additions.len()), (LABELS_MAX, ADDITIONS_KEPT));
    }
}
