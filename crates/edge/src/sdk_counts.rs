//! How many devices run each version of the SDK, so that an operator can tell when an old one has died out.
//!
//! An edge keeps nothing about a device, so it counts their requests.

use std::{
    collections::BTreeMap,
    sync::{Mutex, PoisonError},
};

use driftwood_protocol::SdkVersion;

/// Each gets a series in the metrics, and a device may claim any version. Further ones count as `other`.
const VERSIONS_MAX: usize = 32;

/// Sync requests by version. `None` stands for those past the bound.
#[derive(Default)]
pub(crate) struct SdkCounts(Mutex<BTreeMap<Option<SdkVersion>, u64>>);

impl SdkCounts {
    pub fn count(&self, version: SdkVersion) {
        let mut counts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let has_room = counts.len() < VERSIONS_MAX || counts.contains_key(&Some(version));
        *counts.entry(has_room.then_some(version)).or_default() += 1;
    }

    pub fn by_label(&self) -> BTreeMap<String, u64> {
        let counts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let label = |it: Option<SdkVersion>| it.map_or("other".into(), |it| it.to_string());
        counts.iter().map(|(&version, &count)| (label(version), count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_past_the_bound_share_one_label() {
        let counts = SdkCounts::default();
        (0..100)
            .chain([0])
            .for_each(|patch| counts.count(SdkVersion { major: 1, minor: 2, patch }));
        let labels = counts.by_label();
        assert_eq!((labels.len(), labels["1.2.0"], labels["other"]), (33, 2, 68));
    }
}
