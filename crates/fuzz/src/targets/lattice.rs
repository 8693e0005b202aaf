//! The encoding of a set of dots.

use driftwood_lattice::{Actor, Dot, DotSet, Lattice, laws};

use super::Samples;

/// Splits one set by another, and merges the two.
pub fn pair(input: &[u8]) -> Option<()> {
    let [mut ours, theirs]: [DotSet; 2] = postcard::from_bytes(input).ok()?;
    let (common, rest) = (ours.intersection(&theirs), ours.difference(&theirs));
    assert!(!common.intersects(&rest) && common.joined(&rest) == ours);
    ours.merge(&theirs);
    assert!(!ours.merge(&theirs), "merging again changed {ours:?}");
    laws::check_encoding(&[ours, theirs]).unwrap();
    Some(())
}

pub fn pairs() -> Samples {
    let mut dots = DotSet::new();
    let pair = [Actor(1), Actor(2)].map(|actor| {
        dots.extend([1, 2, 5].map(|seq| Dot { actor, seq }));
        dots.clone()
    });
    [("dots".to_owned(), postcard::to_stdvec(&pair).unwrap())].into()
}
