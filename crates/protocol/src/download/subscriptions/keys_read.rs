//! Which keys of tallies a held relation depends on. Cost: a pass over its rows.

use std::collections::BTreeSet;

use driftwood_flow::{App, Claims, Holder, Key, RelationId, ViewShape};

use super::recall::Needed;

/// The keys that one relation's rows look up, and those that it lists.
pub(crate) struct KeysRead<'a> {
    shape: ViewShape<'a>,
    claims: &'a Claims,
    looked_up: BTreeSet<(RelationId, Key)>,
}

impl<'a> KeysRead<'a> {
    /// For `relation`, which `holder` holds as `app` defines it.
    pub(super) fn new(
        app: &'a App,
        relation: RelationId,
        holder: &Holder,
        claims: &'a Claims,
    ) -> Self {
        let shape = ViewShape::of(app, relation).expect("it is held");
        let mut looked_up = BTreeSet::new();
        for (carrier, derivations) in holder.state(relation).carriers().enumerate() {
            looked_up.extend(derivations.iter().flat_map(|it| shape.looked_up(carrier, &it.row)));
        }
        Self { shape, claims, looked_up }
    }

    pub(super) fn add_to(mut self, needed: &mut Needed) {
        needed.tallies.extend(self.shape.scanned());
        needed.keys.append(&mut self.looked_up);
    }

    pub fn contains(&self, place: &(RelationId, Key)) -> bool {
        self.looked_up.contains(place)
            || place.1.on_any_day().is_some_and(|key| self.looked_up.contains(&(place.0, key)))
            || self.shape.scans(self.claims, place.0, &place.1)
    }
}
