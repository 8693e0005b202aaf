//! Reading ahead of a loop over derivations, which lie all over the heap.
//!
//! Such a loop waits on memory for most of its time, and its branches and reference counts keep the
//! processor from waiting for several at once. A loop that only reads has neither, so one runs first.

use std::hint::black_box;

use crate::{Derivation, Value};

/// About as many misses as a processor can have under way, a few times over.
const AHEAD: usize = 64;

/// The same items, each group of which has first been shown to `touch`.
pub fn read_ahead<T>(
    mut items: impl Iterator<Item = T>,
    touch: impl Fn(&T) -> usize,
) -> impl Iterator<Item = T> {
    let groups = std::iter::from_fn(move || {
        let group: Vec<_> = items.by_ref().take(AHEAD).collect();
        black_box(group.iter().fold(0, |all, item| all ^ touch(item)));
        (!group.is_empty()).then_some(group)
    });
    groups.flatten()
}

impl Derivation {
    /// Reads the support, the row, and the start of each value that lies elsewhere.
    pub fn touch_all(&self) -> usize {
        self.support.touch() ^ touch_values(&self.row)
    }
}

/// Reads a row, and the start of each value that lies elsewhere.
pub(crate) fn touch_values(row: &[Value]) -> usize {
    let length = |value: &Value| match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    };
    row.iter().fold(0, |all, value| all ^ length(value))
}
