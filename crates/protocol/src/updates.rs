//! A run of one writer's updates, as it travels and is stored.
//!
//! Each distinct cell is named once, and each update is the position of its cell, in as few bits as
//! that takes. A typical return is 5,000 updates of 2,200 cells, in 10 KB. If some write has
//! several updates, a bit for each update follows, which says where the writes end.

mod positions;

use std::{borrow::Cow, cell::LazyCell, collections::BTreeMap, ops::Range};

use bytes::Bytes;
use driftwood_flow::{App, Combine, Limits, RelationId, RowWrite, TallyKind};
use foldhash::{HashMap, HashMapExt};
use positions::Positions;
use serde::Serialize;

use crate::{
    Cell, Mark, Refusal, Update, WireError,
    cell::{CellList, Keys},
    stored, wire,
};

/// A run of updates, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Updates {
    head: Head,
    positions: Positions,
    /// For each cell, how many of its updates have the amount 1.
    ones: Vec<u16>,
    /// A bit for each update, set if its write goes on. Empty if none is set.
    continued: Vec<u8>,
}

/// What is encoded in front of the positions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
struct Head {
    /// The place after these updates, had they been their writer's first. A keeper takes the
    /// writer's word for its hash: a false one can only hide that writer's own forks.
    span: Mark,
    cells: CellList,
    /// The amounts other than 1, each after the number of ones since the last.
    amounts: Vec<(u16, u64)>,
}

impl Updates {
    /// The most updates in one batch.
    pub const COUNT_MAX: usize = 50_000;
    /// The most bytes in one encoded batch.
    pub const BYTES_MAX: usize = 1 << 20;
    /// The most that a client's batch may [come to](Self::unpacked_bytes). That is more than the most
    /// updates, each of a tally's longest key.
    pub(crate) const UNPACKED_BYTES_MAX: usize = 64 << 20;

    /// As many of the first `updates` as fit in one batch: see [`Self::len`]. Each is a write of its own.
    pub fn pack<'a>(updates: impl IntoIterator<Item = &'a Update>) -> Self {
        /// Room for a position and an amount, and for a cell's header if it is alone in its group.
        const STEP_BYTES: usize = 15;
        const CELL_BYTES: usize = 8;
        let (mut head, mut positions) = (Head::default(), Vec::new());
        let updates = updates.into_iter().take(Self::COUNT_MAX);
        let mut firsts = HashMap::with_capacity(updates.size_hint().0 / 2);
        let mut fingerprints = Vec::new();
        let (mut room, mut ones) = (Self::BYTES_MAX - 32, 0);
        for Update { cell, amount } in updates {
            let known = firsts.get(cell).copied();
            let cell_bytes = known.map_or_else(|| CELL_BYTES + wire::size(&cell.key), |_| 0);
            let Some(left) = room.checked_sub(STEP_BYTES + cell_bytes) else { break };
            room = left;
            let position = known.unwrap_or_else(|| {
                fingerprints.push(cell.fingerprint());
                *firsts.entry(cell).or_insert((fingerprints.len() - 1) as u16)
            });
            positions.push(position);
            head.span = head.span.next(fingerprints[usize::from(position)], *amount);
            match *amount {
                1 => ones += 1,
                amount => head.amounts.push((std::mem::take(&mut ones), amount)),
            }
        }
        let mut sorted = Vec::from_iter(firsts);
        sorted.sort_unstable_by(Ord::cmp);
        let mut ranks = vec![0; sorted.len()];
        for (rank, (cell, first)) in (0..).zip(sorted) {
            ranks[usize::from(first)] = rank;
            head.cells.push(cell);
        }
        let ranked = positions.iter().map(|&position| ranks[usize::from(position)]);
        let positions = Positions::pack(ranked, head.width());
        Self::new(head, positions).expect("each position is that of a cell")
    }

    /// `None` if a position is beyond the cells.
    fn new(head: Head, positions: Positions) -> Option<Self> {
        let mut ones = positions.histogram(head.cells.len())?;
        head.others().for_each(|(at, _)| ones[positions.get(at)] -= 1);
        Some(Self { head, positions, ones, continued: Vec::new() })
    }

    /// Groups the updates into writes: `continued` says of each whether its write goes on.
    #[must_use]
    pub fn in_writes(mut self, continued: &[bool]) -> Self {
        let continued = &continued[..continued.len().min(self.len().saturating_sub(1))];
        self.continued.clear();
        for at in (0..continued.len()).filter(|&at| continued[at]) {
            self.continued.resize(self.len().div_ceil(8), 0);
            self.continued[at / 8] |= 1 << (at % 8);
        }
        self
    }

    /// Has the hash at their end differ from that of equal updates with another `tag`.
    #[must_use]
    pub(crate) fn tagged(mut self, tag: u32) -> Self {
        self.head.span = self.head.span.tagged(tag);
        self
    }

    /// Whether the place after the first `count` updates lies between two writes.
    pub(crate) fn is_between_writes(&self, count: usize) -> bool {
        let is_continued =
            |at: usize| self.continued.get(at / 8).is_some_and(|it| it >> (at % 8) & 1 == 1);
        count == 0 || count == self.len() || !is_continued(count - 1)
    }

    /// The part of `range` that is whole writes.
    pub(crate) fn whole_writes(&self, range: Range<usize>) -> Range<usize> {
        let mut places = (range.start..=range.end).filter(|&it| self.is_between_writes(it));
        let start = places.next().unwrap_or(range.end);
        start..places.next_back().unwrap_or(start)
    }

    /// The updates, in order.
    pub fn unpack(&self) -> Vec<Update> {
        let (cells, mut updates) = (Vec::from_iter(self.cells().iter()), Vec::new());
        self.each(0..self.len(), |at, amount| {
            updates.push(Update { cell: cells[at].clone(), amount })
        });
        updates
    }

    /// The bytes of its keys and row writes, each counted as often as an update names it. One bit can
    /// name 96 KB, so this and not the length bounds any work that is done for each update.
    pub(crate) fn unpacked_bytes(&self) -> usize {
        if self.cells().groups().iter().all(|group| matches!(group.keys, Keys::Ints(_))) {
            return self.len() * size_of::<i64>();
        }
        let sizes = Vec::from_iter(self.cells().iter().map(|cell| wire::size(&cell.key)));
        let mut bytes = 0_usize;
        self.each(0..self.len(), |cell, _| bytes = bytes.saturating_add(sizes[cell]));
        bytes
    }

    /// Each cell that an update names, once, with its greatest amount.
    pub(crate) fn greatest(&self) -> impl Iterator<Item = Update> {
        let mut amounts = vec![None; self.cells().len()];
        self.each(0..self.len(), |cell, amount| amounts[cell] = amounts[cell].max(Some(amount)));
        let cells = self.cells().iter().zip(amounts);
        cells.filter_map(|(cell, amount)| Some(Update { cell, amount: amount? }))
    }

    /// Its writes to the rows of device tables, each once. A cell that no update names is no write.
    pub fn row_writes(&self, app: &App) -> Vec<RowWrite> {
        self.row_writes_in(app, std::slice::from_ref(&(0..self.len())))
    }

    /// The same of the updates in some `ranges`, which must be in order.
    pub(crate) fn row_writes_in(&self, app: &App, ranges: &[Range<usize>]) -> Vec<RowWrite> {
        let is_written = |(cell, ones): &(Cell, &u16)| {
            **ones > 0 && app.get(cell.tally).is_some_and(|it| it.is_device_table())
        };
        let (ones, _) = self.tally(ranges);
        let cells = self.cells().iter().zip(&*ones).filter(is_written);
        cells.filter_map(|(cell, _)| RowWrite::decode(cell.tally, &cell.key)).collect()
    }

    /// How many updates there are.
    pub fn len(&self) -> usize {
        self.positions.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether every amount is 1.
    pub(crate) fn are_all_ones(&self) -> bool {
        self.head.amounts.is_empty()
    }

    /// The place after these updates, if they start at `base`.
    pub fn end(&self, base: Mark) -> Mark {
        base.then(self.head.span)
    }

    /// Finds the place after any number of them, if they start at `base`. The two ends cost nothing,
    /// and all other places cost one pass together.
    pub(crate) fn marks(&self, base: Mark) -> impl Fn(usize) -> Mark {
        let inner = LazyCell::new(move || {
            let fingerprints = Vec::from_iter(self.cells().iter().map(|cell| cell.fingerprint()));
            let (mut mark, mut chains) = (base, Vec::with_capacity(self.len()));
            self.each(0..self.len(), |at, amount| {
                chains.push(mark.chain);
                mark = mark.next(fingerprints[at], amount);
            });
            chains
        });
        move |count| match count {
            0 => base,
            _ if count == self.len() => self.end(base),
            _ => Mark { seq: base.seq + count as u64, chain: inner[count] },
        }
    }

    pub(crate) fn cells(&self) -> &CellList {
        &self.head.cells
    }

    /// Visits some of the updates in order, each as its cell's position and its amount.
    #[inline]
    pub(crate) fn each(&self, range: Range<usize>, mut visit: impl FnMut(usize, u64)) {
        let mut start = 0;
        let stretches = self.head.amounts.iter().map(|&(ones, amount)| (ones.into(), amount));
        for (ones, amount) in stretches.chain([(self.len(), 0)]) {
            let end = start + ones;
            let within = start.max(range.start)..end.min(range.end).min(self.len());
            within.for_each(|at| visit(self.positions.get(at), 1));
            if range.contains(&end) {
                visit(self.positions.get(end), amount);
            }
            start = end + 1;
        }
    }

    /// The updates in some `ranges`, which must be in order: how many for each cell have the amount 1,
    /// and each of the others as its cell's position and its amount. For the whole run that costs nothing.
    pub(crate) fn tally(
        &self,
        ranges: &[Range<usize>],
    ) -> (Cow<'_, [u16]>, impl Iterator<Item = (usize, u64)>) {
        let is_within = |at: usize| {
            ranges.get(ranges.partition_point(|it| it.end <= at)).is_some_and(|it| it.start <= at)
        };
        let mut ones = Cow::from(&self.ones);
        if ranges.iter().map(Range::len).sum::<usize>() < self.len() {
            let mut at = 0;
            self.each(0..self.len(), |position, amount| {
                ones.to_mut()[position] -= u16::from(amount == 1 && !is_within(at));
                at += 1;
            });
        }
        let others = self.head.others().filter(move |&(at, _)| is_within(at));
        (ones, others.map(|(at, amount)| (self.positions.get(at), amount)))
    }

    /// What some of the updates come to for each cell. So many cells combine in this way, then so
    /// many in that.
    pub(crate) fn totals(
        &self,
        ranges: &[Range<usize>],
        combines: &[(usize, Combine)],
    ) -> Vec<u64> {
        let (ones, others) = self.tally(ranges);
        let (mut totals, mut ends) = (Vec::with_capacity(ones.len()), Vec::new());
        for &(count, combine) in combines {
            let most = match combine {
                Combine::Sum => u16::MAX,
                Combine::Max => 1,
                Combine::Discard => 0,
            };
            totals.extend(ones[totals.len()..][..count].iter().map(|&n| u64::from(n.min(most))));
            ends.push(totals.len());
        }
        for (at, amount) in others {
            let (_, combine) = combines[ends.partition_point(|&end| end <= at)];
            totals[at] = combine.apply(totals[at], amount);
        }
        totals
    }

    /// Each cell, with the sum of its amounts within `range`. That is also an upper bound for a maximum.
    pub(crate) fn sums(&self, range: Range<usize>) -> impl Iterator<Item = Update> {
        let ranges = [range];
        let (ones, others) = self.tally(&ranges);
        let mut sums = Vec::from_iter(ones.iter().map(|&count| u64::from(count)));
        others.for_each(|(at, amount)| sums[at] = sums[at].saturating_add(amount));
        self.cells().iter().zip(sums).map(|(cell, amount)| Update { cell, amount })
    }

    /// How many of the updates in `ranges` are to the tallies that `is_wanted` picks.
    pub(crate) fn count_of(
        &self,
        ranges: &[Range<usize>],
        is_wanted: impl Fn(RelationId) -> bool,
    ) -> u64 {
        let (ones, others) = self.tally(ranges);
        let (mut wanted, mut first) = (Vec::new(), 0);
        for group in self.cells().groups() {
            wanted.extend(is_wanted(group.tally).then(|| first..first + group.len()));
            first += group.len();
        }
        let others = others.filter(|(at, _)| {
            wanted.get(wanted.partition_point(|it| it.end <= *at)).is_some_and(|it| it.contains(at))
        });
        let sum = |cells: &Range<usize>| ones[cells.clone()].iter().sum::<u16>();
        wanted.iter().map(sum).map(u64::from).sum::<u64>() + others.count() as u64
    }

    /// The updates as bytes.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::from(stored::encode(&self.head));
        bytes.extend(self.positions.as_bytes());
        bytes.extend(&self.continued);
        bytes.into()
    }

    /// How many bytes its amounts take less than a bound that depends only on their number.
    pub(crate) fn padding(&self) -> usize {
        wire::size(&u16::MAX) + self.len() * wire::size(&(u16::MAX, u64::MAX))
            - wire::size(&self.head.amounts)
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        if bytes.len() > Self::BYTES_MAX {
            return Err(WireError::Malformed);
        }
        let (span, mut rest) = stored::decode_front(bytes)?;
        let cells = CellList::take_from(&mut rest).ok_or(WireError::Malformed)?;
        let (amounts, rest) = postcard::take_from_bytes(rest).map_err(|_| WireError::Malformed)?;
        let head = Head { span, cells, amounts };
        let (count, cells, width) = (head.span.seq as usize, head.cells.len(), head.width());
        let amounts_reach: usize =
            head.amounts.iter().map(|&(ones, _)| usize::from(ones) + 1).sum();
        if head.span.seq > Self::COUNT_MAX as u64
            || cells.max(amounts_reach) > count
            || head.amounts.iter().any(|&(_, amount)| amount == 1)
        {
            return Err(WireError::Malformed);
        }
        let (packed, continued) = (rest.split_at_checked((count * width).div_ceil(8)))
            .filter(|(_, continued)| [0, count.div_ceil(8)].contains(&continued.len()))
            .ok_or(WireError::Malformed)?;
        let run = Self::new(head, Positions::from_bytes(packed, width, count))
            .ok_or(WireError::Malformed)?;
        Ok(Self { continued: continued.to_vec(), ..run })
    }

    /// How much some of the updates use of each group's limit, given the kind of its tally: their sum,
    /// or their number. `None` unless each amount `suits` the group with that number.
    pub(crate) fn spent(
        &self,
        range: Range<usize>,
        kinds: &[TallyKind],
        suits: impl Fn(usize, u64) -> bool,
    ) -> Option<Vec<u64>> {
        let ranges = [range];
        let (ones, others) = self.tally(&ranges);
        let (mut spent, mut ends) = (Vec::new(), Vec::new());
        for (number, group) in self.cells().groups().iter().enumerate() {
            let first = ends.last().copied().unwrap_or(0);
            let count: u64 = ones[first..][..group.len()].iter().map(|&n| u64::from(n)).sum();
            spent.push((count == 0 || suits(number, 1)).then_some(count)?);
            ends.push(first + group.len());
        }
        for (at, amount) in others {
            let group = ends.partition_point(|&end| end <= at);
            let cost = if kinds[group].combine() == Combine::Sum { amount } else { 1 };
            spent[group] = suits(group, amount).then(|| spent[group].saturating_add(cost))?;
        }
        Some(spent)
    }

    /// Refuses updates that do not suit `app`, or that go beyond what `role` may write.
    pub(crate) fn check(&self, app: &App, role: &str) -> Result<(), Refusal> {
        self.check_limits(app, |tally| app.may_write(role, tally))
    }

    /// The same, for a writer who has `limits` on each tally that it may write.
    pub(crate) fn check_limits(
        &self,
        app: &App,
        limits: impl Fn(RelationId) -> Option<Limits>,
    ) -> Result<(), Refusal> {
        let groups = self.cells().groups();
        let kinds: Option<Vec<_>> = groups.iter().map(|group| group.kind(app)).collect();
        let kinds = kinds.ok_or(Refusal::UnknownCell)?;
        let suits = |group: usize, amount| kinds[group].accepts(groups[group].lane, amount);
        let spent = self.spent(0..self.len(), &kinds, suits).ok_or(Refusal::UnknownCell)?;
        // Keys are counted for each lane, so a PN-counter's key is not counted twice.
        let mut used = BTreeMap::<RelationId, (u64, [u64; 2])>::new();
        for (group, spent) in groups.iter().zip(spent) {
            let (amount, keys) = used.entry(group.tally).or_default();
            *amount = amount.saturating_add(spent);
            keys[group.lane as usize] += group.len() as u64;
        }
        used.into_iter().try_for_each(|(tally, (amount, [up, down]))| {
            let name = || app[tally].name.clone();
            let limits = limits(tally).ok_or_else(|| Refusal::MayNotWrite(name()))?;
            let fits = amount <= limits.amount && up.max(down) <= limits.keys;
            if fits { Ok(()) } else { Err(Refusal::OverLimit(name())) }
        })
    }
}

/// One update for each cell, in their order, with the sum of its amounts.
///
/// Cost: a pass over lists that are in order already, as a batch's [sums](Updates::sums) are.
pub(crate) fn summed(updates: impl IntoIterator<Item = Update>) -> Vec<Update> {
    let mut sums = Vec::from_iter(updates);
    sums.sort_by(|one, other| one.cell.cmp(&other.cell));
    sums.dedup_by(|next, sum| {
        let is_same = next.cell == sum.cell;
        if is_same {
            sum.amount = sum.amount.saturating_add(next.amount);
        }
        is_same
    });
    sums
}

impl Head {
    /// Each update whose amount is not 1: its place in the run, and its amount.
    fn others(&self) -> impl Iterator<Item = (usize, u64)> {
        self.amounts.iter().scan(0, |next, &(ones, amount)| {
            *next += usize::from(ones) + 1;
            Some((*next - 1, amount))
        })
    }

    /// How many bits a position takes: never none, so that a few bytes cannot become many updates.
    fn width(&self) -> usize {
        self.cells.len().max(2).next_power_of_two().trailing_zeros() as usize
    }
}

#[cfg(test)]
mod tests {
    use driftwood_lattice::Lane;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn positions_of_every_width_read_back() {
        for cells in (0..16).map(|bits| (1 << bits) + 1) {
            let cell = |key: i64| Cell { tally: RelationId(0), lane: Lane::Up, key: key.into() };
            let written = (0..cells).rev().map(|key| Update { cell: cell(key), amount: 1 });
            let run = Updates::pack(&Vec::from_iter(written));
            assert_eq!(Updates::decode(&run.encode()), Ok(run));
        }
    }

    #[test]
    fn a_row_that_is_named_many_times_is_weighed_each_time_and_decoded_once() {
        let sql = "CREATE TABLE t (id BIGINT PRIMARY KEY) WITH (writers = 'devices')";
        let app = App::from_sql(sql).unwrap();
        let table = app.find("t").unwrap();
        let writes = [1, 2].map(|id| RowWrite { table, key: id.into(), state: Default::default() });
        let [first, second] = writes.each_ref().map(Update::of_row);
        let bytes = wire::size(&first.cell.key);
        let run = Updates::pack(&[vec![first.clone(); 99], vec![second.clone()]].concat());
        assert_eq!(run.unpacked_bytes(), 100 * bytes);
        assert_eq!(Vec::from_iter(run.greatest()), [first, second]);
        assert_eq!(run.row_writes_in(&app, &[0..5, 7..99]), writes[..1]);
        assert_eq!(run.row_writes_in(&app, &[0..5, 99..100]), writes);
    }

    #[test]
    fn the_ends_of_writes_read_back_and_cost_nothing_if_each_has_one_update() {
        let cell = Cell { tally: RelationId(0), lane: Lane::Up, key: 1.into() };
        let singly = Updates::pack(&vec![Update { cell, amount: 1 }; 10]);
        assert_eq!(singly.clone().in_writes(&[false; 10]).encode(), singly.encode());
        let continued = Vec::from_iter((1..=10).map(|place| ![3, 4, 9, 10].contains(&place)));
        let run = Updates::decode(&singly.in_writes(&continued).encode()).unwrap();
        let whole = [0..10, 1..10, 0..8, 2..9, 5..8].map(|range| run.whole_writes(range));
        assert_eq!(whole, [0..10, 3..10, 0..4, 3..9, 8..8]);
    }

    #[test]
    fn any_part_of_a_run_reads_back_as_it_was_written() {
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (count, keys) = (rng.random_range(0..200), rng.random_range(1..300));
            let update = |_| {
                let (tally, key) = (rng.random_range(0..2), rng.random_range(-3..keys));
                let key = if tally == 0 { key.into() } else { key.to_string().as_str().into() };
                let amount = [1, 1, 1, 0, 7, u64::MAX][rng.random_range(0..6)];
                Update { cell: Cell { tally: RelationId(tally), lane: Lane::Up, key }, amount }
            };
            let written = Vec::from_iter((0..count).map(update));
            let run = Updates::decode(&Updates::pack(&written).encode()).unwrap();
            let (cells, mut read) = (Vec::from_iter(run.cells().iter()), Vec::new());
            let end = rng.random_range(0..=count);
            let start = rng.random_range(0..=end);
            run.each(start..end, |at, amount| {
                read.push(Update { cell: cells[at].clone(), amount })
            });
            assert_eq!(read, written[start..end]);
            for combine in [Combine::Sum, Combine::Max] {
                let total = |cell: &Cell| {
                    let own = read.iter().filter(|update| update.cell == *cell);
                    own.fold(0, |total, update| combine.apply(total, update.amount))
                };
                let totals =
                    run.totals(std::slice::from_ref(&(start..end)), &[(cells.len(), combine)]);
                assert_eq!(totals, Vec::from_iter(cells.iter().map(total)));
            }

            let mut sums = BTreeMap::from_iter(cells.iter().map(|cell| (cell.clone(), 0_u64)));
            for Update { cell, amount } in read.iter().chain(&read) {
                sums.insert(cell.clone(), sums[cell].saturating_add(*amount));
            }
            let twice = summed(run.sums(start..end).chain(read));
            assert!(twice.into_iter().map(|it| (it.cell, it.amount)).eq(sums));

            let base = Mark { seq: 5, chain: rng.random() };
            for count in [end, count] {
                assert_eq!(run.marks(base)(count), written[..count].iter().fold(base, Mark::after));
            }
        }
    }
}
