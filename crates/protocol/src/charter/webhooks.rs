//! The addresses to which the rows of views are posted. The edge's shell does the posting.

use std::{collections::BTreeMap, fmt};

use driftwood_lattice::Lattice;
use serde::{Deserialize, Serialize};

/// Each webhook by its id. One is added once and removed once, and never changes in between.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Webhooks(BTreeMap<u64, Entry>);

/// The greater wins a merge, so a removal does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Entry {
    Added(Webhook),
    Removed,
}

/// Where the rows that enter a view go.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Webhook {
    /// The view's name.
    pub view: String,
    /// The receiver. Only an administrator may see it.
    pub url: String,
    /// The key that signs each request. Only an administrator may see it.
    pub secret: Vec<u8>,
}

impl fmt::Debug for Webhook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Webhook").field("view", &self.view).finish_non_exhaustive()
    }
}

impl Webhooks {
    /// The change that adds `webhook`.
    pub fn adding(id: u64, webhook: Webhook) -> Self {
        Self([(id, Entry::Added(webhook))].into())
    }

    /// The change that removes a webhook for good.
    pub fn removing(id: u64) -> Self {
        Self([(id, Entry::Removed)].into())
    }

    /// The webhook with this id, if it is in force.
    pub fn get(&self, id: u64) -> Option<&Webhook> {
        match self.0.get(&id)? {
            Entry::Added(webhook) => Some(webhook),
            Entry::Removed => None,
        }
    }

    /// The webhooks in force, with their ids.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Webhook)> {
        self.0.keys().filter_map(|&id| Some((id, self.get(id)?)))
    }

    /// The ids that have been removed.
    pub fn removed(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied().filter(|&id| self.is_removed(id))
    }

    /// Whether this id has been removed.
    pub fn is_removed(&self, id: u64) -> bool {
        self.0.get(&id) == Some(&Entry::Removed)
    }

    /// Whether none was ever added.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Lattice for Webhooks {
    fn merge(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (id, entry) in &other.0 {
            if self.0.get(id).is_none_or(|known| known < entry) {
                self.0.insert(*id, entry.clone());
                has_changed = true;
            }
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_wins_in_either_order() {
        let webhook = Webhook { view: "v".into(), url: "u".into(), secret: vec![1] };
        let (added, removed) = (Webhooks::adding(1, webhook), Webhooks::removing(1));
        assert_eq!(added.joined(&removed), removed);
        assert_eq!(removed.joined(&added), removed);
        assert!(!added.clone().merge(&added));
    }
}
