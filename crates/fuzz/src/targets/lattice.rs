//! The encodings of a set of dots, and of a row that devices write.

use driftwood_flow::Value;
use driftwood_lattice::{Actor, Dot, DotSet, Lattice, RowState, laws, table::ColumnId};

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

/// Whatever three devices forge, edges that merge it in any order must agree, and be able to store it.
pub fn rows(input: &[u8]) -> Option<()> {
    let encoded: [&[u8]; 3] = postcard::from_bytes(input).ok()?;
    let [a, b, c] = encoded.map(RowState::<Value>::decode);
    let (a, b, c) = (a?, b?, c?);
    let all = a.joined(&b).joined(&c);
    assert_eq!(all, c.joined(&b).joined(&a));
    assert!([&a, &b, &c].iter().all(|it| all.covers(it)));
    let mut stored = a.clone();
    stored.absorb([&b, &c]);
    for state in [all, stored] {
        assert_eq!(RowState::decode(&state.encode()), Some(state));
    }
    Some(())
}

pub fn row_states() -> Samples {
    let cell = |column, text: &str| (ColumnId(column), Value::from(text));
    let row = RowState::default().insert(100, 7, [cell(1, "leak"), cell(2, "open")]);
    let writes = [row.update(200, [cell(2, "done")]).unwrap(), row.delete().unwrap(), row];
    [("writes".to_owned(), postcard::to_stdvec(&writes.map(|it| it.encode())).unwrap())].into()
}
