//! The rows that enter a view while a webhook's sender is busy.
//!
//! A stream that falls behind its [feed](super::feed) starts again from a snapshot. A webhook must also post
//! the rows that came and went meanwhile, so it keeps them here.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use driftwood_flow::{Changes, Row};

use super::weight_bytes;

const TAP_BYTES: usize = 16 << 20;

#[derive(Clone, Default)]
pub(crate) struct Tap(Arc<Mutex<Entered>>);

#[derive(Default)]
pub(crate) struct Entered {
    pub rows: Vec<Row>,
    weight_bytes: usize,
    /// A row for which there was no room may have left the view again.
    pub has_gap: bool,
    /// The view has become another, so no more rows come here.
    is_cut: bool,
}

impl Tap {
    pub fn is_cut(&self) -> bool {
        lock(&self.0).is_cut
    }

    pub fn take(&self) -> Entered {
        std::mem::take(&mut lock(&self.0))
    }
}

/// The taps of one feed. Each ends when its owner drops it.
#[derive(Default)]
pub(super) struct Taps(Vec<Weak<Mutex<Entered>>>);

impl Taps {
    pub fn open(&mut self) -> Tap {
        let tap = Tap::default();
        self.0.retain(|it| it.strong_count() > 0);
        self.0.push(Arc::downgrade(&tap.0));
        tap
    }

    pub fn record(&self, changes: &Changes) {
        for tap in self.0.iter().filter_map(Weak::upgrade) {
            lock(&tap).record(changes.removed().next().is_some(), changes.added());
        }
    }
}

impl Drop for Taps {
    fn drop(&mut self) {
        self.0.iter().filter_map(Weak::upgrade).for_each(|tap| lock(&tap).is_cut = true);
    }
}

fn lock(tap: &Mutex<Entered>) -> MutexGuard<'_, Entered> {
    tap.lock().expect("nothing panics under this lock")
}

impl Entered {
    fn record(&mut self, has_removed: bool, added: impl Iterator<Item = Row>) {
        self.has_gap |= has_removed && self.weight_bytes > TAP_BYTES;
        self.rows.extend(added.take_while(|row| {
            self.weight_bytes += weight_bytes(row);
            self.weight_bytes <= TAP_BYTES
        }));
    }
}

#[cfg(test)]
mod tests {
    use std::iter::{empty, repeat};

    use super::*;

    #[test]
    fn there_is_a_gap_only_if_a_row_leaves_after_some_have_found_no_room() {
        let (mut entered, row) = (Entered::default(), Row::new([[0; 1000].as_slice().into()]));
        entered.record(true, repeat(row));
        entered.record(false, empty());
        assert!(!entered.has_gap && entered.rows.len() > 10_000);
        entered.record(true, empty());
        assert!(entered.has_gap);
    }
}
