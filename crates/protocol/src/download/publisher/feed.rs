//! One published relation: its live records in the order of their birth, its removed dots and its
//! bounds.
//!
//! Every change takes the next *tick*, so what has changed since a tick is the end of a list.
//! Cost: a change is logarithmic in the size of the relation. Large values are shared with the
//! replica.

use std::{panic::resume_unwind, sync::Arc, thread};

use driftwood_flow::{Catalog, Derivation, Key, RelationId, Value, ViewState, read_ahead};
use driftwood_lattice::{Actor, Dot, DotRun, DotSet, Lattice, Level, PackedMap};
use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    frontier::NumberedDot,
    ordered_log::{Cargo, OrderedLog},
    past_frontiers::PastFrontiers,
    removed_dots::RemovedDots,
    values::Values,
};
use crate::download::{
    Request,
    format::{Codebook, EncodedRecord, is_large},
};

/// Shapes that no row needs any more are tolerated up to twice the rest, plus this.
const CLUTTER_SLACK: usize = 4096;

/// What answers are made from.
#[derive(Default)]
pub(super) struct Feed {
    pub codebook: Codebook,
    /// Derivations and shadows: what is true until one of its dots dies.
    pub rows: OrderedLog<Names>,
    pub bounds: OrderedLog<()>,
    /// Depends only on the set of bounds, so that edges that agree have the same.
    pub bounds_digest: u64,
    pub values: Values,
    pub removed_dots: RemovedDots,
    pub past_frontiers: PastFrontiers,
    /// The tick at which the feed was built. It knows nothing of earlier ones.
    pub first_tick: u64,
    pub tick: u64,
    /// The tick at which a row last left.
    pub removal_tick: u64,
    /// The names of the values that have come (true) or left, since this was last emptied.
    pub moves: Vec<(Dot, bool)>,
    /// Each [`block`] in which each of `rows` has a dot, with that row's tick.
    resting: PackedMap<(Block, u64), ()>,
    /// The level and the tick of each of `bounds`.
    levels: HashMap<(RelationId, Key), (Level, u64)>,
    clutter_max: usize,
}

/// An actor's number, and a place among its dots.
type Block = (u32, u32);

/// How many of a row's dots, as its log has them, are first the names of its large values.
#[derive(Default)]
pub(super) struct Names(u16);

impl Cargo for Names {}

/// A new row, with what can be found out about it before it has its place.
struct Birth<'a> {
    newest: Dot,
    carrier: usize,
    born: &'a Derivation,
    /// The cells that may name its large values.
    cells: SmallVec<[(Dot, &'a Value); 1]>,
}

impl Feed {
    /// A feed of `state`, whose ticks come after `tick`.
    pub fn new(state: &ViewState, catalog: &Catalog, tick: u64) -> Self {
        let mut feed = Self { tick, ..Self::default() };
        feed.merge(state, catalog);
        feed.clutter_max = feed.clutter_max_for(state);
        feed.mark(Arc::new(catalog.seen().clone()));
        (feed.first_tick, feed.moves) = (feed.tick, Vec::new());
        feed
    }

    /// Takes one step's delta. `catalog` is as it was after that step.
    pub fn merge(&mut self, delta: &ViewState, catalog: &Catalog) {
        self.tick += 1;
        let died = self.removed_dots.merge(delta.dead(), self.tick);
        // Births come first, so that a value never looks absent while its row is being replaced.
        self.add_rows(delta, catalog);
        died.runs().for_each(|run| self.bury(run));
        for (key, level) in delta.bounds() {
            self.raise(key, *level);
        }
    }

    /// Takes back as much of a bound as is beyond what is still `needed`, so that a new device learns
    /// nothing of a row that has left.
    pub fn lower(&mut self, bound: &(RelationId, Key), needed: Level) {
        if self.levels.get(bound).is_some_and(|(level, _)| !needed.covers(level)) {
            self.tick += 1;
            self.drop_bound(bound);
            self.raise(bound, needed);
        }
    }

    /// Notes that the feed now shows exactly the edits of `frontier`.
    pub fn mark(&mut self, frontier: Arc<DotSet>) {
        self.tick += 1;
        self.past_frontiers.push(self.tick, frontier);
    }

    /// The tick of a request's position, if that is in this feed of this `run`.
    pub fn tick_of(&self, request: &Request, run: u64) -> Option<u64> {
        let position = request.cursor.position.filter(|position| position.run == run)?;
        (self.first_tick..=self.tick).contains(&position.tick).then_some(position.tick)
    }

    pub fn dot(&self, NumberedDot { actor, seq }: NumberedDot) -> Dot {
        Dot { actor: self.codebook.actors()[actor as usize], seq }
    }

    /// The large value with this name, if a row uses it.
    pub fn value(&self, name: Dot) -> Option<&Value> {
        self.values.named(self.find(name)?)
    }

    /// The dot with its actor's number, if that has one.
    pub fn find(&self, Dot { actor, seq }: Dot) -> Option<NumberedDot> {
        Some(NumberedDot { actor: self.codebook.find_actor(actor)?, seq })
    }

    /// Whether it is time for [`Self::tidy`].
    pub fn may_be_cluttered(&self) -> bool {
        // Rows may have come since the limit was set, and finding it again takes a whole derivation.
        let clutter_max = self.clutter_max.max(2 * self.rows.len() + CLUTTER_SLACK);
        self.codebook.shape_count() + self.levels.len() > clutter_max
    }

    /// Starts afresh from the relation's present `state`, if that would drop most of what is held.
    /// To devices that looks like a restart.
    pub fn tidy(&mut self, state: &ViewState, catalog: &Catalog) {
        self.clutter_max = self.clutter_max_for(state);
        if self.may_be_cluttered() {
            *self = Self::new(state, catalog, self.tick);
        } else {
            self.clutter_max += self.clutter_max / 2;
        }
    }

    fn clutter_max_for(&self, state: &ViewState) -> usize {
        2 * (self.rows.len() + state.bounds().len()) + CLUTTER_SLACK
    }

    /// Adds rows and values in the order of their dots. That is all that is known of the order of
    /// those that come in one step, as all do after a start.
    fn add_rows<'a>(&mut self, delta: &'a ViewState, catalog: &'a Catalog) {
        let before = self.past_frontiers.last().cloned().unwrap_or_default();
        let newest = |support: &[Dot]| newest(support, &before, catalog.seen());
        let birth = |(carrier, born): &(usize, &'a Derivation)| {
            let support = born.support.dots();
            let mut cells = SmallVec::new();
            if born.row.iter().any(is_large) {
                let is_shown = |(_, cell): &(_, &Value)| is_large(cell) && born.row.contains(cell);
                catalog.cells_under(&support).filter(is_shown).for_each(|it| cells.push(it));
            }
            Birth { newest: newest(&support), carrier: *carrier, born, cells }
        };
        let carriers = delta.carriers().enumerate();
        let born = carriers.flat_map(|(carrier, all)| all.iter().map(move |it| (carrier, it)));
        let mut births = map_on_threads(&Vec::from_iter(born), birth);
        births.sort_by_key(|birth| birth.newest);
        let (mut values, mut resting) = (Vec::new(), Vec::new());
        for Birth { newest, carrier, born, cells } in
            read_ahead(births.into_iter(), |it| it.born.touch_all())
        {
            let support = born.support.dots();
            let cells = || cells.iter().copied();
            let record = self.codebook.derivation(carrier, &born.row, &support, cells);
            values.extend(record.named.iter().map(|&(index, value)| (support[index], value)));
            self.add_row(&record, &support, newest, &mut resting);
        }
        values.sort_by_key(|&(name, _)| name);
        self.values.reserve(values.len());
        values.into_iter().for_each(|(name, value)| self.add_value(name, value));
        for &(loser, winner) in delta.shadows() {
            let record = self.codebook.shadow(loser, winner);
            self.add_row(&record, &[loser, winner], newest(&[loser, winner]), &mut resting);
        }
        // In order, each lands beside the last, and after a start at the very end.
        resting.sort_unstable();
        resting.into_iter().for_each(|key| _ = self.resting.get_or_insert(key, ()));
    }

    /// The caller must move the row's keys from `resting` to [`Self::resting`].
    fn add_row(
        &mut self,
        record: &EncodedRecord<'_>,
        support: &[Dot],
        newest: Dot,
        resting: &mut Vec<(Block, u64)>,
    ) {
        self.tick += 1;
        let is_name = |index: &usize| record.named.iter().any(|(name, _)| name == index);
        let names = record.named.iter().map(|&(index, _)| index);
        let order = names.chain((0..support.len()).filter(|index| !is_name(index)));
        // A row's dots lie together, so few need their actor looked up.
        let mut last: Option<(Actor, u32)> = None;
        let mut dots = SmallVec::<[_; 8]>::new();
        order.map(|index| support[index]).for_each(|Dot { actor, seq }| {
            let known = last.filter(|last| last.0 == actor);
            let known = known.unwrap_or_else(|| (actor, self.codebook.actor_number(actor)));
            dots.push(NumberedDot { actor: last.insert(known).1, seq });
        });
        resting.extend(blocks(&dots).map(|block| (block, self.tick)));
        let (newest, names) = (self.number(newest), Names(record.named.len() as u16));
        self.rows.push(self.tick, hash(support), record, &dots, newest, names);
    }

    fn add_value(&mut self, name: Dot, value: &Value) {
        let number = self.number(name);
        if !self.values.use_again(number) {
            self.tick += 1;
            let record = self.codebook.value(name, value);
            self.values.add(self.tick, hash(&[name]), &record, number, value);
            self.moves.push((name, true));
        }
    }

    /// Removes whatever rests on a dot of `run`.
    fn bury(&mut self, run: DotRun) {
        let Some(actor) = self.codebook.find_actor(run.actor) else { return };
        let [first, last] = [run.first, run.last].map(|seq| NumberedDot { actor, seq });
        let near = self.resting.starting_at(&(block(first), 0)).map(|&(key, ())| key);
        let near = near.take_while(|&(at, _)| at <= block(last)).map(|(_, tick)| tick);
        let mut ticks: Vec<_> = near.collect();
        ticks.sort_unstable();
        ticks.dedup();
        for tick in ticks {
            let entry = self.rows.get(tick);
            let dots = self.rows.dots(entry);
            if !dots.iter().any(|dot| (first..=last).contains(dot)) {
                continue;
            }
            blocks(dots).for_each(|block| _ = self.resting.remove(&(block, tick)));
            let names = &dots[..entry.cargo.0.into()];
            for &name in names {
                if self.values.release(name, self.tick) {
                    self.moves.push((self.dot(name), false));
                }
            }
            self.rows.remove(tick);
            self.removal_tick = self.tick;
        }
        self.values.forget(first, last);
    }

    fn raise(&mut self, bound: &(RelationId, Key), least: Level) {
        let mut level = self.levels.get(bound).map_or_else(Level::default, |it| it.0);
        if !level.merge(&least) {
            return;
        }
        self.drop_bound(bound);
        self.tick += 1;
        self.bounds_digest ^= bound_digest(bound, level);
        self.levels.insert(bound.clone(), (level, self.tick));
        let record = self.codebook.bound(bound.0, &bound.1, level);
        let hash = bound_digest(bound, Level::default());
        self.bounds.push(self.tick, hash, &record, &[], NumberedDot::default(), ());
    }

    fn drop_bound(&mut self, bound: &(RelationId, Key)) {
        if let Some((level, tick)) = self.levels.remove(bound) {
            self.bounds.remove(tick);
            self.bounds_digest ^= bound_digest(bound, level);
        }
    }

    fn number(&mut self, dot: Dot) -> NumberedDot {
        NumberedDot { actor: self.codebook.actor_number(dot.actor), seq: dot.seq }
    }
}

/// Maps `items` in order. So many as a start has are shared among threads.
fn map_on_threads<T: Sync, U: Send>(items: &[T], map: impl Fn(&T) -> U + Sync) -> Vec<U> {
    const THREADS: usize = 4;
    const THREAD_ITEMS_MIN: usize = 20_000;
    let mut shares = items.chunks(items.len().div_ceil(THREADS).max(THREAD_ITEMS_MIN));
    let map_all = |share: &[T]| Vec::from_iter(share.iter().map(&map));
    let own = shares.next().unwrap_or_default();
    thread::scope(|scope| {
        let others = Vec::from_iter(shares.map(|share| scope.spawn(|| map_all(share))));
        let mut all = map_all(own);
        others
            .into_iter()
            .for_each(|it| all.extend(it.join().unwrap_or_else(|it| resume_unwind(it))));
        all
    })
}

fn bound_digest(bound: &(RelationId, Key), level: Level) -> u64 {
    xxh3_64(&postcard::to_stdvec(&(bound, level)).expect("a bound serializes"))
}

/// The dot of a new row that came last: one that was not there `before`. Dots carry no time, so
/// among those it goes by how far along its actor's sequence each one is.
pub(super) fn newest(support: &[Dot], before: &DotSet, seen: &DotSet) -> Dot {
    let of_actor = |dots: &[Dot]| {
        let last_seq = seen.last_seq(dots[0].actor);
        // The later of an actor's dots is further along.
        let new = dots.iter().rfind(|dot| !before.contains(**dot));
        let dot = *new.unwrap_or(&dots[dots.len() - 1]);
        let along = dot.seq as f64 / last_seq.max(1) as f64;
        // The dot of a default is no edit's, so it cannot tell whether a device has the row.
        ((last_seq > 0, new.is_some(), along.to_bits()), dot)
    };
    support.chunk_by(|a, b| a.actor == b.actor).map(of_actor).max().expect("a row rests on a dot").1
}

/// Dots are indexed eight at a time, since the cells of one insert have consecutive ones.
/// An actor's last block has all its dots from 2^35 on.
fn block(dot: NumberedDot) -> Block {
    (dot.actor, u32::try_from(dot.seq / 8).unwrap_or(u32::MAX))
}

fn blocks(dots: &[NumberedDot]) -> impl Iterator<Item = Block> {
    dots.chunk_by(|&a, &b| block(a) == block(b)).map(|dots| block(dots[0]))
}

/// The same on every edge.
fn hash(dots: &[Dot]) -> u64 {
    dots.iter().fold(0, |hash, dot| xxh3_64_with_seed(&dot.seq.to_le_bytes(), hash ^ dot.actor.0))
}
