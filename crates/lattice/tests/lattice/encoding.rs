//! What values look like as bytes, and which bytes are refused.

use driftwood_lattice::*;
use serde::{Serialize, de::DeserializeOwned};

fn bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn is_refused<L: DeserializeOwned>(shape: &impl Serialize) -> bool {
    postcard::from_bytes::<L>(&bytes(shape)).is_err()
}

/// postcard has no field tags, so nothing else would notice that a format had changed.
#[test]
fn a_set_of_dots_keeps_its_bytes() {
    let dots = DotSet::from_iter([DotRun { actor: Actor(7), first: 1, last: 1 }]);
    assert_eq!(bytes(&dots), [1, 7, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0]);
}

#[test]
fn a_run_past_the_last_sequence_number_is_refused() {
    assert!(is_refused::<DotSet>(&vec![(Actor(1), vec![(u64::MAX, 1_u64)])]));
}
