//! What a state of one view may hold, so that one can be checked before it is built.

use std::collections::BTreeMap;

use driftwood_lattice::Level;

use super::{
    bounds::send,
    cut::{CarrierLookup, Cut},
};
use crate::{
    App, Claims, Expr, Key, Plan, RelationId, Type, Value, ViewState, operators::Limit, plan::Keys,
};

/// The carriers and tallies of one view.
pub struct ViewShape<'a> {
    app: &'a App,
    cut: Cut,
    /// The type of each column of each carrier, where it has one.
    carriers: Vec<Vec<Option<Type>>>,
}

impl<'a> ViewShape<'a> {
    /// The shape of `view`, if there is such a relation.
    pub fn of(app: &'a App, view: RelationId) -> Option<Self> {
        let cut = app.get(view).map(|_| Cut::of(app, view))?;
        let domains = cut.carriers.iter().map(|plan| plan.domains(app).expect("it was checked"));
        let carriers = domains.map(|all| all.iter().map(|domain| domain.ty).collect()).collect();
        Some(Self { app, cut, carriers })
    }

    /// How many columns the rows of `carrier` have, if there is such a carrier.
    pub fn width(&self, carrier: usize) -> Option<usize> {
        self.carriers.get(carrier).map(Vec::len)
    }

    /// Whether `carrier` is one of the two in which an earlier release sent labels of writes. A
    /// device's folder may still have those, and they are of no use.
    pub fn held_labels(&self, carrier: usize) -> bool {
        (self.carriers.len()..self.carriers.len() + 2).contains(&carrier)
    }

    /// For each carrier, the columns that identify its rows. If none are known to, that is all of them.
    pub fn keys(&self) -> Vec<Vec<usize>> {
        self.cut.carriers.iter().map(|plan| key_of(self.app, plan)).collect()
    }

    /// Whether `carrier` exists, and may hold this row.
    pub fn fits_row(&self, carrier: usize, row: &[Value]) -> bool {
        let mut types = row.iter().map(Value::type_of).enumerate();
        self.width(carrier) == Some(row.len())
            && types.all(|(column, found)| self.fits_column(carrier, column, found))
    }

    /// Whether this column exists, and may hold a value of type `found`, which is none for a null.
    pub fn fits_column(&self, carrier: usize, column: usize, found: Option<Type>) -> bool {
        let expected = self.carriers.get(carrier).and_then(|columns| columns.get(column));
        expected.is_some_and(|expected| expected.zip(found).is_none_or(|(a, b)| a == b))
    }

    /// The keys whose bounds the holder of this row of `carrier` needs.
    pub fn looked_up(
        &self,
        carrier: usize,
        row: &[Value],
    ) -> impl Iterator<Item = (RelationId, Key)> {
        CarrierLookup::keys(&self.cut.lookups, carrier, row)
    }

    /// The least bounds with which `state` reads as it does with `levels`. A gate needs only the limits reached.
    pub fn bounds_for(
        &self,
        claims: &Claims,
        state: &ViewState,
        levels: &BTreeMap<(RelationId, Key), Level>,
    ) -> BTreeMap<(RelationId, Key), Level> {
        let (mut readers, mut bounds) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (carrier, derivations) in state.carriers().enumerate() {
            for lookup in self.cut.lookups.iter().filter(|it| it.carrier == carrier) {
                for row in derivations.iter().map(|it| &it.row) {
                    let place = (lookup.tally, lookup.key_of(row));
                    readers.entry(place).or_default().push((&lookup.limits, row));
                }
            }
        }
        for (&(tally, ref key), &level) in levels {
            let keys = key.on_any_day().into_iter().chain([key.clone()]);
            for (limits, row) in keys.filter_map(|key| readers.get(&(tally, key))).flatten() {
                let thresholds = limits.iter().flatten().filter_map(|it| it.threshold(row));
                let reached = thresholds.filter(|&it| it <= Limit::count(level)).max();
                let coarse = Level { up: reached.unwrap_or(0), down: 0 };
                send(&mut bounds, tally, key, if limits.is_some() { coarse } else { level });
            }
            if self.scans(claims, tally, key) {
                send(&mut bounds, tally, key, level);
            }
        }
        bounds
    }

    /// Whether a holder with these `claims` is sent this key of `tally`, whichever rows it has.
    pub fn scans(&self, claims: &Claims, tally: RelationId, key: &Key) -> bool {
        let holds = |condition: &Expr| condition.with_claims(claims).holds(key);
        let mut conditions = self.cut.whole_tallies.get(&tally).into_iter().flatten();
        self.fits_bound(tally, key) && conditions.any(|it| it.as_ref().is_none_or(holds))
    }

    /// The tallies of which a holder may be sent keys that none of its rows looks up.
    pub fn scanned(&self) -> impl Iterator<Item = RelationId> {
        self.cut.whole_tallies.keys().copied()
    }

    /// Whether the view reads `tally`, and this is a key of it.
    pub fn fits_bound(&self, tally: RelationId, key: &Key) -> bool {
        self.cut.reads_tally(tally) && self.app[tally].accepts_key(key)
    }
}

/// The columns that identify the rows of `plan`. If none are known to, that is all of them.
pub(super) fn key_of(app: &App, plan: &Plan) -> Vec<usize> {
    let keys = Keys::of(plan, app);
    let mut key = Vec::from_iter(0..keys.width());
    for column in (0..keys.width()).rev() {
        if keys.is_key(key.iter().copied().filter(|&other| other != column)) {
            key.retain(|&other| other != column);
        }
    }
    key
}
