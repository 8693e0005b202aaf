//! The packed map, against the standard one.

use std::collections::BTreeMap;

use driftwood_lattice::PackedMap;
use proptest::{collection::vec, prelude::*};

proptest! {
    /// Changes come in runs, rising or falling, so that chunks fill, split and empty.
    #[test]
    fn it_behaves_as_a_btree_map(runs in vec((0..600_i32, 1..150_i32, -3..=3_i32, any::<bool>()), 1..30)) {
        let (mut packed, mut model) = (PackedMap::new(), BTreeMap::new());
        for (first, length, stride, inserts) in runs {
            for (value, key) in (0..length).map(|n| (n, first + n * stride)) {
                if length % 2 == 0 {
                    let beside = [model.range(..key).next_back(), model.range(key + 1..).next()];
                    packed.alter(key, |old, keys| {
                        assert_eq!((old, keys), (model.get(&key), beside.map(|it| it.map(|it| it.0))));
                        inserts.then_some(value)
                    });
                    _ = if inserts { model.insert(key, value) } else { model.remove(&key) };
                } else if inserts {
                    prop_assert_eq!(packed.get_or_insert(key, value), model.entry(key).or_insert(value));
                } else {
                    prop_assert_eq!(packed.remove(&key), model.remove(&key));
                }
                prop_assert_eq!(packed.get(&(key + 1)), model.get(&(key + 1)));
            }
            prop_assert_eq!(packed.is_empty(), model.is_empty());
            prop_assert!(packed.iter().map(|(key, value)| (key, value)).eq(&model));
            prop_assert!(packed.starting_at(&first).map(|(key, value)| (key, value)).eq(model.range(first..)));
        }
    }
}
