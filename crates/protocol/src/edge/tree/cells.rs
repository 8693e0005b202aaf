//! A number for each cell, so that every vector of totals is a plain array.

use std::{collections::HashMap, sync::Arc};

use driftwood_flow::{
    App, ByRelation, Calendar, Combine, Date, Relation, RelationId, Replica, TallyKind, Value,
};
use driftwood_lattice::{Lane, Level};
use foldhash::{SharedSeed, fast::SeedableRandomState};

use super::{
    ClosedSlots, Entries, Vector,
    entries::{DenseLane, Names, Unpacked, each_marked},
    vector::{Counts, PAGE},
};
use crate::{
    Cell,
    cell::{CellList, Group, Keys},
};

/// A cell's place in this run's vectors. It means nothing on disk or to another edge.
pub(in crate::edge) type Slot = u32;

/// Integer keys below this are found without hashing, at a cost of up to 4 MB a lane.
const SMALL_KEYS: i64 = 1 << 20;

pub(in crate::edge) struct Cells {
    app: Arc<App>,
    /// For each lane of each tally, the slot plus one of each small integer key. A batch names its
    /// cells in order, so these reads run through a little memory, where hashing would jump about.
    small_slots: ByRelation<[Vector<Slot>; 2]>,
    other_slots: HashMap<Cell, Slot, SeedableRandomState>,
    cells: Vec<Cell>,
    short_names: Vec<ShortName>,
    fingerprints: Vec<u64>,
    combines: Vec<Combine>,
    /// The slots of `other_slots`, which are put in the order of their cells before each use.
    others: Vec<Slot>,
    /// The one slot of all the cells that are not [live](Self::is_live), or are closed. Its numbers are always 0.
    discarding: Option<Slot>,
    has_exports: bool,
    /// How many cells have been given a slot in this run.
    pub named_count: u64,
    /// The date that closes days.
    agreed: Option<Date>,
    /// The slots that closed days have left, the lowest last.
    free: Vec<Slot>,
}

/// The usual cell, in a quarter of the memory that a [`Cell`] takes.
#[derive(Clone, Copy)]
struct ShortName {
    tally: RelationId,
    /// A small integer key in the lane `Up`, or else [`Self::LONG`].
    key: u32,
}

impl ShortName {
    const LONG: u32 = u32::MAX;

    fn of(cell: &Cell) -> Self {
        let key = match (cell.lane, &*cell.key) {
            (Lane::Up, &[Value::Int(key @ 0..SMALL_KEYS)]) => key as u32,
            _ => Self::LONG,
        };
        Self { tally: cell.tally, key }
    }

    #[inline]
    fn is_short(self) -> bool {
        self.key != Self::LONG
    }
}

impl Cells {
    /// Devices choose keys, so `seed` must be one that they cannot guess.
    pub fn new(app: Arc<App>, seed: u64) -> Self {
        let hasher = SeedableRandomState::with_seed(seed, SharedSeed::global_fixed());
        Self {
            small_slots: ByRelation::default(),
            other_slots: HashMap::with_hasher(hasher),
            cells: Vec::new(),
            short_names: Vec::new(),
            fingerprints: Vec::new(),
            combines: Vec::new(),
            others: Vec::new(),
            discarding: None,
            named_count: 0,
            agreed: None,
            free: Vec::new(),
            has_exports: app.has_exports(),
            app,
        }
    }

    /// Takes the cells of `app` from now on, which has every tally that was known before.
    pub fn widen(&mut self, app: Arc<App>) {
        self.has_exports = app.has_exports();
        self.app = app;
    }

    /// Whether updates to `tally` are counted in the edges' totals. If not, its keys take no room.
    pub fn is_live(&self, tally: RelationId) -> bool {
        !self.has_exports && !self.app.has_device_tables()
            || self.app.get(tally).is_none_or(|it| it.is_live() && !it.is_device_table())
    }

    /// Cells that have slots stay until [`Self::free_closed`].
    pub fn set_date(&mut self, agreed: Option<Date>) {
        self.agreed = agreed;
    }

    /// Whether the cell is of a [closed day](crate::edge::days). Its updates then go only to the export.
    pub fn is_closed(&self, cell: &Cell) -> bool {
        let calendar = Calendar { today: None, agreed: self.agreed };
        self.agreed.is_some()
            && self
                .app
                .get(cell.tally)
                .is_some_and(|it| it.retention.has_closed(&cell.key, calendar))
    }

    /// Whether counting the cell would take another slot.
    pub fn is_new(&self, cell: &Cell) -> bool {
        self.find(cell).is_none() && !self.is_closed(cell)
    }

    /// Takes their slots from the closed cells, if there are any.
    pub(super) fn free_closed(&mut self) -> Option<ClosedSlots> {
        let (mut slots, open): (Vec<_>, _) =
            self.others.iter().partition(|&&slot| self.is_closed(self.cell(slot)));
        let discarding = self.discarding_slot(self.cell(*slots.first()?).tally);
        slots.sort_unstable();
        for at in slots.iter().map(|&slot| slot as usize) {
            // Its tally has no such key, so no edge would take a number for it.
            let vacant = Cell { key: 0.into(), ..self.cells[at] };
            self.other_slots.remove(&std::mem::replace(&mut self.cells[at], vacant));
            (self.fingerprints[at], self.combines[at]) = (0, Combine::Discard);
        }
        self.others = open;
        self.free.extend(&slots);
        self.free.sort_unstable_by(|a, b| b.cmp(a));
        Some(ClosedSlots { slots, discarding })
    }

    /// How the cells of `list`, which have these `slots`, combine: so many in this way, then so many in that.
    pub fn combines(&self, list: &CellList, mut slots: &[Slot]) -> Vec<(usize, Combine)> {
        let mut runs = Vec::with_capacity(list.groups().len());
        for group in list.groups() {
            let slots = slots.split_off(..group.len()).unwrap_or_default();
            let run = |slots: &[Slot]| (slots.len(), self.combine(slots[0]));
            match group.keys {
                Keys::Ints(_) => runs.push(run(slots)),
                // Some of these may be of closed days.
                Keys::Any(_) => runs
                    .extend(slots.chunk_by(|&a, &b| self.combine(a) == self.combine(b)).map(run)),
            }
        }
        runs
    }

    /// Whether updates to `tally` go to the [spool](crate::edge::spool).
    pub fn is_exported(&self, tally: RelationId) -> bool {
        self.app.get(tally).is_some_and(Relation::is_exported)
    }

    /// Whether some cell of `list` merges by max.
    pub fn has_levels(&self, list: &CellList) -> bool {
        let kinds = list.groups().iter().filter_map(|it| self.app.get(it.tally)?.tally_kind());
        kinds.map(|kind| kind.combine()).any(|it| it == Combine::Max)
    }

    /// Whether the cells of `tally` add up.
    pub fn is_sum(&self, tally: RelationId) -> bool {
        self.app
            .get(tally)
            .and_then(|it| it.tally_kind())
            .is_some_and(|it| it.combine() == Combine::Sum)
    }

    /// Whether the updates to any tally go to the spool.
    pub fn has_exports(&self) -> bool {
        self.has_exports
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    #[inline]
    pub fn cell(&self, slot: Slot) -> &Cell {
        &self.cells[slot as usize]
    }

    #[inline]
    pub fn fingerprint(&self, slot: Slot) -> u64 {
        self.fingerprints[slot as usize]
    }

    #[inline]
    pub fn combine(&self, slot: Slot) -> Combine {
        self.combines[slot as usize]
    }

    /// Whether every cell of a page is a sum.
    #[inline]
    pub(super) fn are_sums(&self, page: u32) -> bool {
        let combines = self.combines[page as usize * PAGE..].iter().take(PAGE);
        combines.fold(true, |all, &it| all & (it == Combine::Sum))
    }

    /// From so many slots on, a pass over all of them costs less than a look at each.
    pub(super) fn many(&self) -> usize {
        let keys = self.lanes().map(|(.., small_slots)| small_slots.len()).sum::<usize>();
        PAGE.max(self.len().max(keys) / 8)
    }

    /// Raises each cell in `replica` to its total, unless that is 0.
    ///
    /// The tree is in the order of the slots, and the replica in that of the keys. Each is read in
    /// its own order, and only `by_slot` out of order.
    pub(super) fn raise_all(&self, replica: &mut Replica, by_slot: &[u64]) {
        let total = |slot: Slot| by_slot.get(slot as usize).copied().unwrap_or(0);
        let mut rest = self.others.clone();
        for (tally, lane, small_slots) in self.lanes() {
            let slots = small_slots.iter().map(|slot| slot.wrapping_sub(1));
            match lane {
                Lane::Up => replica.raise_all_counts(tally, &Vec::from_iter(slots.map(total))),
                Lane::Down => rest.extend(slots),
            }
        }
        let rest = rest.into_iter().map(|slot| (slot, total(slot))).filter(|it| it.1 > 0);
        self.raise(replica, &Vec::from_iter(rest));
    }

    /// Raises the cell of each slot in `replica` to its total.
    pub(super) fn raise(&self, replica: &mut Replica, totals: &[(Slot, u64)]) {
        let name = |slot: Slot| self.short_names[slot as usize];
        let kind = |&(slot, _): &(Slot, u64)| (name(slot).tally, name(slot).is_short());
        for run in totals.chunk_by(|a, b| kind(a) == kind(b)) {
            if let (tally, true) = kind(&run[0]) {
                replica.raise_counts(tally, run.iter().map(|&(slot, it)| (name(slot).key, it)));
                continue;
            }
            for &(slot, total) in run {
                let Cell { tally, lane, key } = self.cell(slot);
                replica.raise(*tally, key, Level::in_lane(*lane, total));
            }
        }
    }

    /// Each lane that has small keys, with their slots.
    fn lanes(&self) -> impl Iterator<Item = (RelationId, Lane, &[Slot])> {
        let both = |(tally, _)| [Lane::Up, Lane::Down].map(|it| (tally, it, self.small(tally, it)));
        self.app.relations().flat_map(both).filter(|it| !it.2.is_empty())
    }

    pub fn find(&self, cell: &Cell) -> Option<Slot> {
        match *cell.key {
            [Value::Int(key @ 0..SMALL_KEYS)] => self.small_slots.get(cell.tally)?
                [cell.lane as usize]
                .get(key as Slot)
                .checked_sub(1),
            _ => self.other_slots.get(cell).copied(),
        }
    }

    /// The slot of a cell, a new one if need be; `None` if the application lacks it, or no edge holds it.
    pub fn slot_of(&mut self, cell: Cell) -> Option<Slot> {
        let combine = cell.kind(&self.app)?.combine();
        (self.is_live(cell.tally) && !self.is_closed(&cell)).then(|| self.slot(cell, combine))
    }

    /// How many of these cells [are new](Self::is_new).
    pub fn count_unknown(&self, group: &Group) -> usize {
        let Keys::Ints(keys) = &group.keys else {
            return group.cells().filter(|cell| self.is_new(cell)).count();
        };
        let known = self.small(group.tally, group.lane);
        let is_known =
            |key| usize::try_from(key).is_ok_and(|it| known.get(it).is_some_and(|&it| it > 0));
        let cell = |key: i64| Cell { tally: group.tally, lane: group.lane, key: key.into() };
        keys.iter().filter(|&&key| !is_known(key) && self.is_new(&cell(key))).count()
    }

    /// The slot of each cell, a new one if need be; `None` if the application lacks any of them.
    pub fn slots(&mut self, list: &CellList) -> Option<Vec<Slot>> {
        let mut slots = Vec::with_capacity(list.len());
        list.groups().iter().try_for_each(|group| self.push_slots(group, &mut slots).map(drop))?;
        Some(slots)
    }

    fn push_slots(&mut self, group: &Group, slots: &mut Vec<Slot>) -> Option<TallyKind> {
        let kind = group.kind(&self.app)?;
        match &group.keys {
            _ if !self.is_live(group.tally) => {
                slots.resize(slots.len() + group.len(), self.discarding_slot(group.tally));
            }
            Keys::Ints(keys) => self.push_int_slots(group.tally, group.lane, kind, keys, slots),
            Keys::Any(_) => slots.extend(group.cells().map(|cell| self.slot(cell, kind.combine()))),
        }
        Some(kind)
    }

    fn discarding_slot(&mut self, tally: RelationId) -> Slot {
        *self.discarding.get_or_insert_with(|| {
            // No index has this cell, so it is never found, listed or sent.
            self.cells.push(Cell { tally, lane: Lane::Up, key: 0.into() });
            self.short_names.push(ShortName { tally, key: ShortName::LONG });
            self.fingerprints.push(0);
            self.combines.push(Combine::Discard);
            self.cells.len() as Slot - 1
        })
    }

    /// Finds the keys that have slots first, in a loop that does nothing else.
    fn push_int_slots<K: Copy + Into<i64>>(
        &mut self,
        tally: RelationId,
        lane: Lane,
        kind: TallyKind,
        keys: &[K],
        slots: &mut Vec<Slot>,
    ) {
        let (known, first) = (self.small(tally, lane), slots.len());
        let find = |key: i64| usize::try_from(key).ok().and_then(|key| known.get(key));
        slots.extend(keys.iter().map(|&key| find(key.into()).unwrap_or(&0).wrapping_sub(1)));
        if !slots[first..].contains(&Slot::MAX) {
            return;
        }
        for (slot, &key) in slots[first..].iter_mut().zip(keys).filter(|(s, _)| **s == Slot::MAX) {
            *slot = self.slot(Cell { tally, lane, key: key.into().into() }, kind.combine());
        }
    }

    fn small(&self, tally: RelationId, lane: Lane) -> &[Slot] {
        self.small_slots.get(tally).map_or(&[], |lanes| lanes[lane as usize].as_slice())
    }

    #[inline(never)]
    fn slot(&mut self, cell: Cell, combine: Combine) -> Slot {
        self.find(&cell).unwrap_or_else(|| {
            if self.is_closed(&cell) {
                return self.discarding_slot(cell.tally);
            }
            let slot = self.free.pop().unwrap_or(self.cells.len() as Slot);
            match *cell.key {
                [Value::Int(key @ 0..SMALL_KEYS)] => {
                    let lanes = self.small_slots.get_or_insert_with(cell.tally, Default::default);
                    *lanes[cell.lane as usize].entry(key as Slot) = slot + 1;
                }
                _ => {
                    self.other_slots.insert(cell.clone(), slot);
                    self.others.push(slot);
                }
            }
            put(&mut self.short_names, slot, ShortName::of(&cell));
            put(&mut self.fingerprints, slot, cell.fingerprint());
            put(&mut self.combines, slot, combine);
            put(&mut self.cells, slot, cell);
            self.named_count += 1;
            slot
        })
    }

    /// The number that `value` gives for each slot, zeros left out, in the order of the cells.
    pub fn entries(&mut self, value: impl Fn(Slot) -> u64) -> Entries {
        self.unpacked(value).pack()
    }

    pub(super) fn unpacked(&mut self, value: impl Fn(Slot) -> u64) -> Unpacked {
        self.others.sort_by_key(|&slot| &self.cells[slot as usize]);
        let (mut cells, mut values) = (CellList::default(), Vec::new());
        for &slot in self.others.iter().filter(|&&slot| value(slot) > 0) {
            cells.push(self.cell(slot));
            values.push(value(slot));
        }
        let dense = |(tally, lane, small_slots): (_, _, &[Slot])| {
            let number = |slot: &Slot| slot.checked_sub(1).map_or(0, &value);
            let numbers = Vec::from_iter(small_slots.iter().map(number));
            DenseLane { tally, lane, count: numbers.iter().filter(|it| **it > 0).count(), numbers }
        };
        let lanes = self.lanes().map(dense).filter(|it| it.count > 0).collect();
        Unpacked { lanes, rest: Entries::listed(&cells, &values) }
    }

    /// As [`Self::entries`], for numbers that are listed. A few of them cost only their own sorting.
    pub fn entries_of(&mut self, mut numbers: Vec<(Slot, u64)>) -> Entries {
        if numbers.len() > self.len() / 64 {
            let mut all = Counts::zeros(self.len());
            numbers.into_iter().for_each(|(slot, number)| all.set(slot, number));
            return self.entries(|slot| all.get(slot));
        }
        numbers.sort_by_key(|&(slot, _)| self.cell(slot));
        let mut cells = CellList::default();
        numbers.iter().for_each(|&(slot, _)| cells.push(self.cell(slot)));
        Entries::listed(&cells, &Vec::from_iter(numbers.iter().map(|&(_, number)| number)))
    }

    /// The slot and number of each entry that suits the application. Totals only rise, so one that
    /// no updates could come to reads as 0, and is never merged or passed on.
    pub fn resolve(&mut self, entries: &Entries) -> impl Iterator<Item = (Slot, u64)> + use<> {
        let (mut slots, mut totals) = (Vec::new(), Vec::new());
        for (names, numbers) in &entries.0 {
            if let Some(kind) = self.push_named(names, numbers.capacity(), &mut slots) {
                let most = kind.total_max();
                totals.extend(numbers.iter().map(|total| if total <= most { total } else { 0 }));
                totals.resize(slots.len(), 0);
            }
        }
        if let Some(discarding) = self.discarding {
            let discarded = totals.iter_mut().zip(&slots).filter(|(_, slot)| **slot == discarding);
            discarded.for_each(|(total, _)| *total = 0);
        }
        slots.into_iter().zip(totals)
    }

    /// The same for one lane, by slot.
    pub(super) fn resolve_lane(&mut self, dense: &DenseLane) -> Vec<u64> {
        let &DenseLane { tally, lane, ref numbers, .. } = dense;
        let kind = Cell { tally, lane, key: 0.into() }.kind(&self.app);
        let Some(kind) = kind.filter(|_| self.is_live(tally)) else { return Vec::new() };
        let (most, known) = (kind.total_max(), self.small(tally, lane));
        let (mut by_slot, mut unknown) = (vec![0; self.len().next_multiple_of(PAGE)], 0);
        for (&slot, &total) in known.iter().zip(numbers) {
            match by_slot.get_mut(slot.wrapping_sub(1) as usize) {
                Some(place) => *place = if total <= most { total } else { 0 },
                None => unknown |= total,
            }
        }
        let new_from = if unknown > 0 { 0 } else { known.len() };
        for (key, &total) in numbers.iter().enumerate().skip(new_from) {
            if (1..=most).contains(&total)
                && self.small(tally, lane).get(key).is_none_or(|&it| it == 0)
            {
                let slot =
                    self.slot(Cell { tally, lane, key: (key as i64).into() }, kind.combine());
                by_slot.resize(self.len().next_multiple_of(PAGE), 0);
                by_slot[slot as usize] = if Some(slot) == self.discarding { 0 } else { total };
            }
        }
        by_slot
    }

    /// What [`Self::resolve`] gives, by slot.
    pub fn vector(&mut self, entries: &Entries) -> Vector<u64> {
        let mut totals = Vector::default();
        totals.raise(self.resolve(entries));
        totals
    }

    /// Counts `amounts` in `totals`, each as its cell combines.
    pub fn add(&self, totals: &mut Vector<u64>, amounts: impl Iterator<Item = (Slot, u64)>) {
        for (slot, amount) in amounts.filter(|it| it.1 > 0) {
            *totals.entry(slot) = self.combine(slot).apply(totals.get(slot), amount);
        }
    }

    /// Adds the slots of some keys. Bits are cheap to forge, so there may be at most `most` of them.
    fn push_named(
        &mut self,
        names: &Names,
        most: usize,
        slots: &mut Vec<Slot>,
    ) -> Option<TallyKind> {
        match *names {
            Names::Listed(ref group) => self.push_slots(group, slots),
            Names::Marked { tally, lane, ref bits } => {
                let kind = Cell { tally, lane, key: 0.into() }.kind(&self.app)?;
                self.is_live(tally).then_some(())?;
                let count = bits.iter().map(|byte| byte.count_ones() as usize).sum::<usize>();
                (count <= most && bits.len() <= SMALL_KEYS as usize / 4).then_some(())?;
                let mut keys = Vec::with_capacity(count);
                each_marked(bits, |key| keys.push(key));
                self.push_int_slots(tally, lane, kind, &keys, slots);
                Some(kind)
            }
        }
    }
}

/// `slot` is in `list`, or just past its end.
fn put<T>(list: &mut Vec<T>, slot: Slot, item: T) {
    match list.get_mut(slot as usize) {
        Some(place) => *place = item,
        None => list.push(item),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_that_no_updates_could_come_to_is_not_merged() {
        let sql = "CREATE TABLE c (k INT PRIMARY KEY, n COUNTER); CREATE GROW ONLY SET s (k INT);";
        let app = Arc::new(App::from_sql(sql).unwrap());
        let cell = |name| Cell { tally: app.find(name).unwrap(), lane: Lane::Up, key: 7.into() };
        let (count, member, most) = (cell("c"), cell("s"), i64::MAX as u64);
        let mut cells = CellList::default();
        [&count, &count, &member, &member].into_iter().for_each(|cell| cells.push(cell));
        let heard = Entries::listed(&cells, &[most + 1, most, 2, 1]);
        let resolved = Vec::from_iter(Cells::new(app.clone(), 0).resolve(&heard));
        assert_eq!(resolved, [(0, 0), (0, most), (1, 0), (1, 1)]);
    }

    #[test]
    fn many_or_few_totals_of_any_size_reach_a_replica() {
        let sql = "CREATE TABLE a (k BIGINT PRIMARY KEY, n COUNTER);
                   CREATE TABLE b (k BIGINT PRIMARY KEY, n COUNTER);";
        let app = Arc::new(App::from_sql(sql).unwrap());
        let mut cells = Cells::new(app.clone(), 0);
        for key in (-3..700).rev().chain([SMALL_KEYS]) {
            let tally = app.find(if key % 5 == 0 { "a" } else { "b" }).unwrap();
            cells.slot(Cell { tally, lane: Lane::Up, key: key.into() }, Combine::Sum);
        }
        for every in [1, 2, 19] {
            let total = |slot: Slot| (u64::from(slot) + 1) << (slot % 3 * 16);
            let (mut replica, all) = (Replica::new(app.clone()), 0..cells.len() as Slot);
            let some = all.clone().map(|slot| (slot, u64::from(slot % every == 0) * total(slot)));
            match every {
                19 => cells.raise(&mut replica, &Vec::from_iter(some)),
                _ => cells.raise_all(&mut replica, &Vec::from_iter(some.map(|it| it.1))),
            }
            for slot in all {
                let level = replica.level(cells.cell(slot).tally, &cells.cell(slot).key);
                assert_eq!(level.up, u64::from(slot % every == 0) * total(slot));
            }
        }
    }

    #[test]
    fn a_dense_lane_gives_what_its_packed_entries_do() {
        let sql = "CREATE TABLE c (k INT PRIMARY KEY, n COUNTER); CREATE GROW ONLY SET s (k INT);";
        let app = Arc::new(App::from_sql(sql).unwrap());
        let mut cells = Cells::new(app.clone(), 0);
        for (name, len, every) in [("c", 300, 7), ("s", 90, 2), ("c", 200, 2), ("c", 900, 1)] {
            let number =
                |key: u64| u64::from(key.is_multiple_of(every)) << (key % 3 * 31 + key % 2);
            let (tally, numbers) = (app.find(name).unwrap(), (0..len).map(number).collect());
            let dense = DenseLane { tally, lane: Lane::Up, numbers, count: 1 };
            let by_slot = (0..).zip(cells.resolve_lane(&dense)).filter(|it| it.1 > 0);
            let entries = Unpacked { lanes: vec![dense], rest: Entries::default() }.pack();
            let mut expected = Vec::from_iter(cells.resolve(&entries).filter(|it| it.1 > 0));
            expected.sort_unstable();
            assert!(!expected.is_empty());
            assert_eq!(Vec::from_iter(by_slot), expected, "{len} of {name}");
        }
    }

    #[test]
    fn many_or_few_entries_reach_an_edge_whose_slots_differ() {
        let app =
            Arc::new(App::from_sql("CREATE TABLE c (k INT PRIMARY KEY, n COUNTER);").unwrap());
        let cell =
            |key: i64| Cell { tally: app.find("c").unwrap(), lane: Lane::Up, key: key.into() };
        let mut here = Cells::new(app.clone(), 0);
        for key in (-3..500).rev().chain([SMALL_KEYS]) {
            here.slot(cell(key), Combine::Sum);
        }
        for every in [1, 2, 100] {
            let value = |slot: Slot| u64::from(slot.is_multiple_of(every)) * (u64::from(slot) + 1);
            let mut there = Cells::new(app.clone(), 1);
            let heard = Vec::from_iter(there.resolve(&here.entries(value)));
            assert_eq!(heard.len(), here.len().div_ceil(every as usize));
            for (slot, number) in heard {
                assert_eq!(number, value(here.find(there.cell(slot)).unwrap()));
            }
        }
    }
}
