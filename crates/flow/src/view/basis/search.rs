//! Deriving only the wanted rows of a carrier: each operator hands its inputs the keys that it needs of them.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::{
    Dot, DotSet, Lattice,
    table::{Incarnation, Table},
};

use super::{Excerpt, Preview, Previewed, Selection, Wanted, deciding_columns, excerpt::ids, pick};
use crate::{
    App, Claims, Derivation, Expr, Key, Plan, RelationId, Replica, Row, Slices, Value, ViewState,
    graph::{Batch, Sign, Tuple},
    inputs::tallies::{Rise, Tallies},
    view::{
        bounds::{Bounds, Outbox},
        cut::{ColumnsRead, Cut},
        masks::Mask,
        scanned::ScannedTally,
    },
};

/// What it costs to look at a row or a key, in the bytes by which a derivation is weighed.
const VISIT_BYTES: u64 = 32;

pub(super) struct Search<'a> {
    replica: &'a Replica,
    pub app: &'a App,
    pub claims: &'a Claims,
    /// For a slice: the rows of the excerpts. Any other that is shadowed is in no slice, and is left out.
    sliced_excerpts: Option<&'a DotSet>,
    /// For each table, the keys that the excerpts have, as a merge would leave them.
    merged: &'a BTreeMap<RelationId, Table<Row>>,
    read: ColumnsRead,
    deciding: ColumnsRead,
    shadows: BTreeSet<(Dot, Dot)>,
    budget_bytes: &'a mut u64,
}

impl Replica {
    /// The `wanted` rows of a relation, if `excerpts` were merged here.
    /// Tallies that are sent whole are left out, unless `with_tallies`.
    ///
    /// All that it looks at or builds is taken from `budget_bytes`. It gives `None` if that runs out, or if
    /// the relation has no such carriers or columns.
    pub fn preview(
        &self,
        Previewed { app, relation, claims }: Previewed,
        excerpts: &[Excerpt],
        wanted: &[Wanted],
        with_tallies: bool,
        budget_bytes: &mut u64,
    ) -> Option<Preview> {
        // An excerpt has no rows of a device table.
        (!app.reads_device_table(relation)).then_some(())?;
        let (cut, deciding) = (Cut::of(app, relation), deciding_columns(app, relation));
        let mut merged = BTreeMap::<_, Table<Row>>::new();
        for Excerpt { table, rows, .. } in excerpts {
            if deciding.contains_key(table) {
                (rows.key_len() == Some(app[*table].key_len)).then_some(())?;
                merged
                    .entry(*table)
                    .or_default()
                    .merge(&self.catalog().table(*table).preview(rows));
            }
        }
        let excerpted = DotSet::join_all(&Vec::from_iter(excerpts.iter().map(Excerpt::dots)));
        let blanks = DotSet::join_all(excerpts.iter().map(|it| &it.blanks));
        let (mut rivals, mut unreadable) = (Vec::new(), Vec::new());
        for (id, table) in &merged {
            let columns = ids(&app[*id], &deciding[id]);
            for (presence, row) in table.incarnations() {
                rivals.push(presence);
                if columns.iter().any(|&it| blanks.contains(row.dot_of(presence, it))) {
                    unreadable.push(presence);
                }
            }
        }

        let (read, shadows) = (cut.columns_read(app), BTreeSet::new());
        let sliced_excerpts = app.is_sliced(relation).then_some(&excerpted);
        let mut search = Search {
            replica: self,
            app,
            claims,
            sliced_excerpts,
            merged: &merged,
            read,
            deciding,
            shadows,
            budget_bytes,
        };
        let masks = Mask::all_of(app, relation, &cut);
        let mut carriers = vec![BTreeSet::new(); cut.carriers.len()];
        // As in a download, no side of a product is given beside one that is empty.
        let is_empty =
            |it: &&Slices| !it.vital_for(claims).is_empty() && it.members(claims).is_empty();
        let vital =
            self.slices(relation).filter(is_empty).map_or(&[][..], |it| it.vital_for(claims));
        let all = Selection { columns: Vec::new(), keys: [Key::new([])].into() };
        let mut is_barred = false;
        for &vital in vital {
            is_barred |= search.derive(&cut.carriers[vital], &all)?.is_empty();
        }
        for Wanted { carrier, rows } in wanted.iter().filter(|_| !is_barred) {
            let plan = cut.carriers.get(*carrier).filter(|it| rows.fits(it.width(app)))?;
            // The holder has only stand-ins for hidden values, and must not be able to guess at them.
            let mask = &masks[*carrier];
            let found =
                search.derive(plan, &rows.passed_down(|at| (!mask.hides(at)).then_some(at)))?;
            carriers[*carrier].extend(found.iter().map(|it| it.derive(mask.apply(&it.row))));
        }
        let bounds = search.bounds(cut, &carriers, with_tallies)?;
        let dead = DotSet::join_all(merged.values().map(Table::dead));
        Some(Preview {
            state: ViewState::from_parts(carriers, dead, search.shadows, bounds),
            seen: self.catalog().seen().clone(),
            excerpted,
            unreadable: DotSet::from_iter(unreadable),
            rivals: DotSet::from_iter(rivals),
        })
    }
}

impl Selection {
    fn fits(&self, width: usize) -> bool {
        self.columns.len() <= width
            && self.columns.iter().all(|&column| column < width)
            && self.keys.iter().all(|key| key.len() == self.columns.len())
    }
}

impl Search<'_> {
    fn spend(&mut self, bytes: u64) -> Option<()> {
        *self.budget_bytes = self.budget_bytes.saturating_sub(bytes);
        (*self.budget_bytes > 0).then_some(())
    }

    fn build(&mut self, derivation: Derivation) -> Option<Derivation> {
        self.spend(derivation.weight_bytes()).map(|()| derivation)
    }

    pub(super) fn spend_on_keys(&mut self, keys: usize, width: usize) -> Option<()> {
        self.spend(VISIT_BYTES * (1 + keys * width) as u64)
    }

    pub(super) fn derive(&mut self, plan: &Plan, wanted: &Selection) -> Option<Vec<Derivation>> {
        self.spend_on_keys(wanted.keys.len(), wanted.columns.len())?;
        let mut found = match plan {
            _ if wanted.keys.is_empty() => Vec::new(),
            Plan::Scan(table) => self.scan(*table, wanted)?,
            Plan::Map { input, columns } => {
                let rows = self.derive(input, &wanted.passed_down(|at| columns[at].as_column()))?;
                let map = |it: Derivation| self.build(it.derive(Expr::eval_row(columns, &it.row)));
                rows.into_iter().map(map).collect::<Option<_>>()?
            }
            Plan::Filter { input, condition } if condition.reads_claims() => {
                self.admit(input, condition, wanted)?
            }
            Plan::Filter { input, condition } => {
                let rows = self.derive(input, wanted)?;
                rows.into_iter().filter(|it| condition.holds(&it.row)).collect()
            }
            Plan::Product { left, right } => self.join([left, right], &[], None, wanted)?,
            Plan::Join { left, right, on, condition } => {
                self.join([left, right], on, condition.as_ref(), wanted)?
            }
            Plan::Union { left, right } => {
                [self.derive(left, wanted)?, self.derive(right, wanted)?].concat()
            }
            Plan::Intersect { left, right } => {
                let sides = [self.derive(left, wanted)?, self.derive(right, wanted)?];
                let whole = |_, row: &Row| Some(Key::new(row.iter().cloned()));
                self.pair(&sides, whole, |left, _| Some(left.clone()))?
            }
            Plan::Fold { .. } | Plan::Lookup { .. } | Plan::Top { .. } | Plan::LeftJoin { .. } => {
                unreachable!("no carrier has one")
            }
        };
        // A key that is computed, or spans both sides of a join, could not be passed down whole.
        found.retain(|it| wanted.has(&it.row));
        Some(found)
    }

    fn scan(&mut self, id: RelationId, wanted: &Selection) -> Option<Vec<Derivation>> {
        let (relation, merged) = (&self.app[id], self.merged.get(&id));
        let (read, deciding) = (ids(relation, &self.read[&id]), self.deciding[&id].clone());
        let place = |column| wanted.columns.iter().position(|&it| it == column);
        let places = Vec::from_iter((0..relation.key_len).map_while(place));
        let prefixes = BTreeSet::from_iter(wanted.keys.iter().map(|key| pick(key, &places)));
        let mut found = Vec::new();
        // The merged rows take the place of the replica's own under their keys.
        let own = (self.replica.catalog().table(id), merged);
        for (table, replaced_by) in merged.map(|it| (it, None)).into_iter().chain([own]) {
            for (presence, stored) in prefixes.iter().flat_map(|it| with_prefix(table, it)) {
                self.spend(VISIT_BYTES)?;
                let row = relation.row_of(stored);
                let is_replaced = replaced_by.is_some_and(|it| it.incarnation(presence).is_some());
                if is_replaced || !wanted.has(&row) {
                    continue;
                }
                let rivals = table.rivals(presence, stored.row()).map(|(rival, _)| rival);
                let winners = rivals.filter(|&rival| relation.picks_one() && rival > presence);
                let shadows = Vec::from_iter(winners.map(|winner| (presence, winner)));
                self.shadows.extend(&shadows);
                if !shadows.is_empty()
                    && self.sliced_excerpts.is_some_and(|it| !it.contains(presence))
                {
                    continue;
                }
                let value = |at| if deciding.contains(&at) { row[at].clone() } else { Value::Null };
                let cells = read.iter().map(|&column| stored.dot_of(presence, column));
                let support = cells.chain([presence]).collect();
                let row = Row::new((0..row.len()).map(value));
                found.push(self.build(Derivation { row, support })?);
            }
        }
        Some(found)
    }

    /// Starts on a side of which something is wanted, and looks up its rows' partners.
    fn join(
        &mut self,
        plans: [&Plan; 2],
        on: &[(Expr, Expr)],
        condition: Option<&Expr>,
        wanted: &Selection,
    ) -> Option<Vec<Derivation>> {
        let width = plans[0].width(self.app);
        let mut of_sides = [
            wanted.passed_down(|at| (at < width).then_some(at)),
            wanted.passed_down(|at| at.checked_sub(width)),
        ];
        let keys = <[Vec<Expr>; 2]>::from(on.iter().cloned().unzip());
        let (first, second) = if of_sides[0].columns.is_empty() { (1, 0) } else { (0, 1) };
        let mut sides = [Vec::new(), Vec::new()];
        sides[first] = self.derive(plans[first], &of_sides[first])?;
        if of_sides[second].columns.is_empty() {
            let found = sides[first].iter().map(|it| Expr::eval_key(&keys[first], &it.row));
            let partners = Selection { columns: (0..on.len()).collect(), keys: found.collect() };
            of_sides[second] = partners.passed_down(|at| keys[second][at].as_column());
        }
        sides[second] = self.derive(plans[second], &of_sides[second])?;
        let key = |side: usize, row: &Row| {
            Some(Expr::eval_key(&keys[side], row)).filter(|key| !key.contains(&Value::Null))
        };
        let is_kept = |row: &Row| wanted.has(row) && condition.is_none_or(|it| it.holds(row));
        self.pair(&sides, key, |left, right| Some(Row::concat(left, right)).filter(is_kept))
    }

    /// What `combine` makes of each left and right row that have the same `key`.
    fn pair(
        &mut self,
        [left, right]: &[Vec<Derivation>; 2],
        key: impl Fn(usize, &Row) -> Option<Key>,
        combine: impl Fn(&Row, &Row) -> Option<Row>,
    ) -> Option<Vec<Derivation>> {
        let mut index = BTreeMap::<_, Vec<_>>::new();
        for (key, right) in right.iter().filter_map(|it| Some((key(1, &it.row)?, it))) {
            index.entry(key).or_default().push(right);
        }
        let mut pairs = Vec::new();
        for left in left {
            for right in key(0, &left.row).and_then(|key| index.get(&key)).into_iter().flatten() {
                self.spend(left.weight_bytes() + right.weight_bytes())?;
                pairs.extend(combine(&left.row, &right.row).map(|it| left.derive_with(right, it)));
            }
        }
        Some(pairs)
    }

    /// The levels that a publication would send with these `carriers`, and no finer ones.
    fn bounds(
        &mut self,
        cut: Cut,
        carriers: &[BTreeSet<Derivation>],
        with_tallies: bool,
    ) -> Option<Outbox> {
        let mut outbox = Outbox::new();
        for &id in cut.whole_tallies.keys().filter(|_| with_tallies) {
            let (conditions, tally) = (cut.conditions_on(id), self.replica.tallies().get(id));
            let bind =
                |any: Vec<Expr>| Vec::from_iter(any.iter().map(|it| it.with_claims(self.claims)));
            let conditions = conditions.map(bind);
            let slice = ScannedTally::new(conditions, None);
            let mut scanned = ScannedTally::new(None, cut.rankings.get(&id));
            for (key, level) in tally.into_iter().flat_map(|it| it.levels_from(&[])) {
                self.spend(VISIT_BYTES)?;
                if slice.has(key, level) {
                    scanned.rise(&Rise::first(id, key, level), &mut outbox);
                }
            }
        }
        for lookup in cut.lookups {
            // Bounds set alarms, so they are given a copy of the levels.
            let (mut levels, mut added) = (Tallies::new(self.app), Batch::default());
            let mut on_any_day = BTreeSet::new();
            for derivation in &carriers[lookup.carrier] {
                let key = lookup.key_of(&derivation.row);
                on_any_day.extend(lookup.is_daily.then(|| key.clone()));
                levels.raise(lookup.tally, &key, self.replica.level(lookup.tally, &key));
                added.push(derivation.clone(), Sign::Added);
            }
            let daily = self.replica.tallies().get(lookup.tally).filter(|_| !on_any_day.is_empty());
            for (key, level) in daily.into_iter().flat_map(|it| it.levels_from(&[])) {
                self.spend(VISIT_BYTES)?;
                if key.on_any_day().is_some_and(|key| on_any_day.contains(&key)) {
                    levels.raise(lookup.tally, key, level);
                }
            }
            Bounds::new(lookup, &mut levels).derivations_changed(&added, &mut levels, &mut outbox);
        }
        Some(outbox)
    }
}

/// The incarnations whose keys start with `prefix`.
fn with_prefix<'a>(
    table: &'a Table<Row>,
    prefix: &'a Key,
) -> Box<dyn Iterator<Item = (Dot, &'a Incarnation<Row>)> + 'a> {
    if prefix.is_empty() {
        return Box::new(table.incarnations());
    }
    let keys = table.starting_at(prefix.clone()).map(|(key, _)| key);
    let mut last = None;
    let keys = keys.take_while(|key| key.starts_with(prefix));
    Box::new(keys.filter(move |&key| last.replace(key) != Some(key)).flat_map(|key| table.get(key)))
}
