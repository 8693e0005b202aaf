//! Slices that are read on the replica itself, as an edge's HTTP API does.
//!
//! A slice that someone reads is *open*: its rows are fed to the plan above the cut, as on a holder.
//! A step only marks the open slices that it touches. Each is brought up to date when it is next read.
//!
//! Invariant: a slice that is not marked has the rows that it would have if it were opened afresh.
//! Cost: opening costs the slice, and so does reading it after an edit that touches it.

use std::{
    collections::BTreeMap,
    mem::take,
    sync::{Arc, Weak},
};

use foldhash::{HashMap, HashSet};

use crate::{
    App, Born, Calendar, Changes, Claims, Key, RelationId, Row, Rows, SliceDelta, Slices, Value,
    graph::{Excess, Purpose, SharedRoom, Sign},
    inputs::tallies::Tallies,
    read::{Form, Watches},
    view::{cut::Cut, maintained::Maintained, publication::Publication},
};

/// Slices that nobody watches stay open, for their next pages, up to this weight for each view.
const IDLE_WEIGHT_MAX: usize = 50_000;
/// No more slices of a view are watched or held once those that are have this weight, about 400 MB.
const WATCHED_WEIGHT_MAX: usize = 2_000_000;
/// A slice weighs this, and one more for each of its rows and keys.
const EMPTY_WEIGHT: usize = 200;

/// What some claims give for those that a view reads. Equal ones have the same slice of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct SliceName(pub(super) Vec<Vec<Value>>);

/// Keeps a slice [watched](crate::Replica::watch_slice) until it is dropped.
#[derive(Debug)]
pub struct SliceWatch(Arc<()>);

/// Keeps a slice [open](crate::Replica::hold_slice) until it is dropped. A slice may have many.
#[derive(Debug)]
pub struct SliceHold(Arc<()>);

/// One sliced view, ready to be read.
pub(crate) struct SlicedView {
    pub publication: Publication,
    view: RelationId,
    /// By id.
    rows: Vec<Option<CarrierRow>>,
    open: BTreeMap<SliceName, OpenSlice>,
    /// The keys that have bounds, under their forms [on any day](Key::on_any_day). Only if it reads dates.
    days: Option<Days>,
    /// How many times a slice has been asked for.
    uses: u64,
}

type Days = HashMap<(RelationId, Key), HashSet<Key>>;

#[derive(Clone, PartialEq)]
struct CarrierRow {
    carrier: usize,
    row: Row,
}

struct OpenSlice {
    /// The plan above the cut.
    view: Maintained,
    /// What that has been fed, in the order of the ids.
    fed: Vec<(u32, CarrierRow)>,
    /// The levels of `keys`, and of keys that it once had.
    tallies: Tallies,
    keys: HashSet<(RelationId, Key)>,
    /// Those of `keys` that have risen since it was brought up to date.
    risen: HashSet<(RelationId, Key)>,
    /// The terms that were searched for its rows and keys. None once any of them has been touched.
    terms: Option<HashSet<Key>>,
    watches: Watches,
    watcher: Weak<()>,
    holders: Weak<()>,
    last_use: u64,
}

impl SliceWatch {
    /// False once an upgrade, or another watch of the same slice, has ended it.
    pub fn is_live(&self) -> bool {
        Arc::weak_count(&self.0) > 0
    }
}

impl SliceHold {
    /// False once an upgrade has ended it.
    pub fn is_live(&self) -> bool {
        Arc::weak_count(&self.0) > 0
    }
}

impl SlicedView {
    /// Its publication must be loaded before a slice is opened.
    pub fn new(app: &App, view: RelationId, purpose: Purpose, tallies: &mut Tallies) -> Self {
        let publication = Publication::empty(app, view, Cut::of(app, view), purpose, tallies);
        let days = app.follows_calendar(view).then(Days::default);
        Self { publication, view, rows: Vec::new(), open: BTreeMap::new(), days, uses: 0 }
    }

    /// Forgets the keys of closed days. [`Self::outdate`] must follow.
    pub fn derive_again(&mut self, app: &App, room: SharedRoom, tallies: &mut Tallies) {
        let fresh = Self::new(app, self.view, Purpose::Sharing(room), tallies);
        *self = Self { open: take(&mut self.open), uses: self.uses, ..fresh };
        self.publication.slices_mut().take_touched();
    }

    /// The calendar has changed, so each open slice is built again when it is next read.
    pub fn outdate(&mut self) {
        self.open.retain(|_, slice| slice.is_kept());
        self.open.values_mut().for_each(|slice| slice.terms = None);
    }

    /// Takes in what has happened since the last step.
    pub fn step(&mut self) {
        let Some(SliceDelta { born, died, bounds, .. }) = self.publication.take_slice_delta()
        else {
            return;
        };
        died.into_iter().for_each(|id| self.rows[id as usize] = None);
        let len = born.iter().map(|born| born.id as usize + 1).fold(self.rows.len(), usize::max);
        self.rows.resize(len, None);
        for Born { id, carrier, derivation } in born {
            self.rows[id as usize] = Some(CarrierRow { carrier, row: derivation.row });
        }
        let mut on_any_day = Vec::new();
        if let Some(days) = &mut self.days {
            for (tally, key) in bounds.keys() {
                let Some(any) = key.on_any_day() else { continue };
                days.entry((*tally, any.clone())).or_default().insert(key.clone());
                on_any_day.push((*tally, any));
            }
        }
        if self.open.is_empty() {
            return;
        }
        let touched = self.publication.slices_mut().take_touched();
        let risen = HashSet::from_iter(bounds.into_keys().chain(on_any_day));
        for slice in self.open.values_mut() {
            slice.terms.take_if(|terms| !terms.is_disjoint(&touched));
            slice.risen.extend(slice.keys.intersection(&risen).cloned());
        }
    }

    /// Opens the slice of `claims`, or brings it up to date.
    pub fn open(&mut self, app: &App, claims: &Claims, levels: &Tallies) {
        self.step();
        let (view, name) = (self.view, app.slice_name(self.view, claims));
        if !self.open.contains_key(&name) {
            self.close_idle();
        }
        let slices = self.publication.slices_mut();
        if self.open.is_empty() {
            slices.take_touched();
        }
        let slice = self
            .open
            .entry(name)
            .or_insert_with(|| OpenSlice::new(app, view, claims, levels.calendar()));
        if slice.tallies.calendar() != levels.calendar() {
            slice.replace(view, OpenSlice::new(app, view, claims, levels.calendar()));
        }
        self.uses += 1;
        slice.last_use = self.uses;
        if !slice.is_watched() {
            slice.watches = Watches::default();
        }
        if slice.terms.is_none() {
            slice.find_rows(slices, &self.rows, claims);
        }
        slice.raise(levels, self.days.as_ref());
    }

    /// None unless the slice is open and up to date.
    pub fn read(&self, name: &SliceName) -> Option<Rows<'_>> {
        let slice = self.open.get(name).filter(|it| it.terms.is_some() && it.risen.is_empty())?;
        slice.view.read(self.view).filter(|_| self.publication.suspended_join().is_none())
    }

    /// The join above the cut that keeps an open slice from being read, if any does.
    pub fn suspended_join(&self, name: &SliceName) -> Option<Excess> {
        self.open.get(name)?.view.suspended_join(self.view)
    }

    /// Starts to note the changes of an open slice. None if too many are watched.
    pub fn watch(&mut self, name: &SliceName) -> Option<SliceWatch> {
        self.has_room_to_keep(name).then_some(())?;
        let (slice, watch) = (self.open.get_mut(name)?, Arc::new(()));
        (slice.watcher, slice.watches) = (Arc::downgrade(&watch), Watches::default());
        let form = Form::of(slice.view.read(self.view).as_ref());
        slice.watches.watch(self.view, form, &mut slice.tallies);
        Some(SliceWatch(watch))
    }

    /// Keeps an open slice open. None if too many are kept.
    pub fn hold(&mut self, name: &SliceName) -> Option<SliceHold> {
        self.has_room_to_keep(name).then_some(())?;
        let slice = self.open.get_mut(name)?;
        let hold = slice.holders.upgrade().unwrap_or_default();
        slice.holders = Arc::downgrade(&hold);
        Some(SliceHold(hold))
    }

    fn has_room_to_keep(&self, name: &SliceName) -> bool {
        let kept = self.open.values().filter(|slice| slice.is_kept());
        self.open.get(name).is_some_and(OpenSlice::is_kept)
            || kept.map(OpenSlice::weight).sum::<usize>() < WATCHED_WEIGHT_MAX
    }

    pub fn take_changes(&mut self, name: &SliceName) -> Option<Changes> {
        let OpenSlice { watches, view, .. } = self.open.get_mut(name)?;
        watches.take(|relation| view.read(relation)).pop().map(|(_, changes)| changes)
    }

    /// Closes the slices that nobody watches or holds, but for the one read last and as many more as fit.
    fn close_idle(&mut self) {
        let idle = self.open.values().filter(|slice| !slice.is_kept());
        let weights = BTreeMap::from_iter(idle.map(|slice| (slice.last_use, slice.weight())));
        let mut total = 0;
        let first_too_many = weights.into_iter().rev().skip(1).find(|(_, weight)| {
            total += weight;
            total > IDLE_WEIGHT_MAX
        });
        if let Some((too_old, _)) = first_too_many {
            self.open.retain(|_, slice| slice.is_kept() || slice.last_use > too_old);
        }
    }
}

impl OpenSlice {
    fn new(app: &App, view: RelationId, claims: &Claims, calendar: Calendar) -> Self {
        let mut tallies = Tallies::new(app);
        tallies.set_calendar(calendar);
        Self {
            view: Maintained::of_carriers(app, view, &app[view], claims, &mut tallies),
            fed: Vec::new(),
            tallies,
            keys: HashSet::default(),
            risen: HashSet::default(),
            terms: None,
            watches: Watches::default(),
            watcher: Weak::new(),
            holders: Weak::new(),
            last_use: 0,
        }
    }

    /// Starts again from `fresh`. Its watcher hears only the difference.
    fn replace(&mut self, view: RelationId, fresh: Self) {
        let mut watches = take(&mut self.watches);
        for (slice, sign) in [(&*self, Sign::Removed), (&fresh, Sign::Added)] {
            slice.view.read(view).inspect(|rows| watches.note_all(view, rows, sign));
        }
        let (watcher, holders) = (take(&mut self.watcher), take(&mut self.holders));
        *self = Self { watches, watcher, holders, ..fresh };
    }

    fn is_watched(&self) -> bool {
        self.watcher.strong_count() > 0
    }

    fn is_kept(&self) -> bool {
        self.is_watched() || self.holders.strong_count() > 0
    }

    fn weight(&self) -> usize {
        EMPTY_WEIGHT + self.fed.len() + self.keys.len()
    }

    /// Searches the index again, and feeds the view the difference.
    fn find_rows(&mut self, slices: &Slices, rows: &[Option<CarrierRow>], claims: &Claims) {
        let found = slices.search(claims);
        let row_of = |id: u32| (id, rows[id as usize].clone().expect("a member is alive"));
        let now = Vec::from_iter(found.ids.into_iter().map(row_of));
        let before = take(&mut self.fed);
        for (these, others, sign) in [(&before, &now, Sign::Removed), (&now, &before, Sign::Added)]
        {
            for (id, it) in these {
                let place = others.binary_search_by_key(id, |(id, _)| *id);
                let is_in_both = place.is_ok_and(|place| others[place].1 == *it);
                if !is_in_both && self.view.feed(it.carrier, &it.row, sign) {
                    self.view.run(&mut self.tallies, &[], &mut self.watches);
                }
            }
        }
        self.view.run(&mut self.tallies, &[], &mut self.watches);
        let looked_up = now.iter().flat_map(|(_, it)| slices.looked_up(it.carrier, &it.row));
        let keys = HashSet::from_iter(looked_up.chain(found.scanned_keys));
        self.risen.extend(keys.difference(&self.keys).cloned());
        (self.fed, self.keys, self.terms) = (now, keys, Some(found.terms));
    }

    fn raise(&mut self, levels: &Tallies, days: Option<&Days>) {
        if self.risen.is_empty() {
            return;
        }
        for place @ (tally, key) in &take(&mut self.risen) {
            for key in days.and_then(|days| days.get(place)).into_iter().flatten().chain([key]) {
                self.tallies.raise(*tally, key, levels.level(*tally, key));
            }
        }
        let rises = self.tallies.take_rises();
        self.view.run(&mut self.tallies, &rises, &mut self.watches);
    }
}
