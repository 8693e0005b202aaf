//! Rows that many writers edit. Every short history of one key is played on the shipped type.
//!
//! Each writer has seen any subset of the earlier writes, and each replica gets any subset, in several orders and
//! twice. That covers any number of writers, partitions and retries, and writes that were refused, or that a
//! restore undid, after others had seen them. The judge knows who saw what, and never looks inside a state.

mod version_11;

use std::collections::BTreeSet;

use driftwood_lattice::{Fate, Lattice, RowState, table::ColumnId};

/// A write's number is also each value that it writes.
type State = RowState<usize>;

const COLUMNS: [ColumnId; 2] = [ColumnId(7), ColumnId(8)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    Insert,
    Update(usize),
    Delete,
}

/// Bit `n` says whether write `n` is a server's, which signs nothing.
type Servers = u32;

#[derive(Debug)]
struct Write {
    act: Act,
    is_signed: bool,
    delta: State,
    /// The insert that it is, or that its writer's row showed.
    insert: usize,
    /// That row's values, or the insert of the row that it had seen deleted.
    replaced: Vec<usize>,
    /// By the manual: its clock, or one more than that of what it had seen of the key or the column.
    time: u64,
}

fn subsets(count: usize) -> impl Iterator<Item = Vec<usize>> {
    (0..1 << count).map(move |bits| Vec::from_iter((0..count).filter(|it| bits >> it & 1 == 1)))
}

/// Takes them one by one, through the disk.
fn stored<'a>(deltas: impl IntoIterator<Item = &'a State>) -> State {
    deltas.into_iter().fold(State::default(), |mut state, delta| {
        state.absorb([delta]);
        assert_survives(&state);
        state
    })
}

fn assert_survives(state: &State) {
    assert_eq!(State::decode(&state.encode()).as_ref(), Some(state));
}

fn row(state: &State) -> Option<Vec<usize>> {
    state.is_present().then(|| state.values().map(|it| *it.1).collect())
}

fn perform(known: &State, act: Act, clock: u64, number: usize) -> Option<State> {
    let mut write = perform_unsigned(known, act, clock, number)?;
    write.sign();
    assert_survives(&write);
    Some(write)
}

fn perform_unsigned(known: &State, act: Act, clock: u64, number: usize) -> Option<State> {
    let values = COLUMNS.map(|it| (it, number));
    let write = match act {
        Act::Insert => Some(known.insert(clock, (number as u32) << 8, values)),
        Act::Update(column) => known.update(clock, [values[column]]),
        Act::Delete => known.delete(),
    };
    write.inspect(assert_survives)
}

/// The latest insert that has come or been deleted, and its row, by the manual.
fn expected(writes: &[Write], got: &[usize]) -> (Option<usize>, Option<Vec<usize>>) {
    let all = || got.iter().map(|&it| (it, &writes[it]));
    let whole = all().filter(|it| !matches!(it.1.act, Act::Update(_))).map(|it| it.1.insert);
    let Some(insert) = whole.max_by_key(|&it| (writes[it].time, it)) else { return (None, None) };
    let of_row = |act| all().filter(move |it| it.1.insert == insert && it.1.act == act);
    let value = |column| {
        of_row(Act::Update(column)).max_by_key(|it| (it.1.time, it.0)).map_or(insert, |it| it.0)
    };
    (Some(insert), (of_row(Act::Delete).count() == 0).then(|| vec![value(0), value(1)]))
}

fn judge(writes: &[Write]) {
    let last = writes.len() - 1;
    for got in subsets(last).map(|it| [it, vec![last]].concat()) {
        let deltas = || got.iter().map(|&it| &writes[it].delta);
        let (insert, shown) = expected(writes, &got);
        let (state, joined) = (stored(deltas()), State::join_all(deltas()));
        let retried = stored(deltas().rev().chain(deltas()));
        assert_survives(&joined);
        for replica in [&state, &retried, &joined] {
            assert_eq!(row(replica), shown, "with {got:?} of {writes:#?}");
            assert!(deltas().all(|it| replica.has(it)), "with {got:?} of {writes:#?}");
        }
        assert_eq!(joined, State::join_all(deltas().rev()), "with {got:?} of {writes:#?}");
        for (number, write) in got.iter().map(|&it| (it, &writes[it])) {
            let stands = match (write.act, &shown) {
                (Act::Insert, Some(_)) => insert == Some(number),
                (Act::Update(_), Some(values)) => values.contains(&number),
                (act, row) => act == Act::Delete && row.is_none(),
            };
            let mut line =
                std::iter::successors(insert, |&it| writes[it].replaced.first().copied());
            let was_seen = line.any(|it| it == write.insert);
            let is_true = match state.fate_of(&write.delta) {
                Fate::Stands => stands,
                Fate::Replaced => !stands && was_seen,
                Fate::Waits => !stands && !got.contains(&write.insert),
                Fate::Beaten => !stands && (write.act != Act::Insert || !write.is_signed),
                Fate::Overruled => !stands && insert.is_some() && !was_seen,
            };
            assert!(is_true, "the fate of {number} with {got:?} of {writes:#?}");
        }
    }
}

/// Returns how many histories it has played. With no `clocks`, each is right.
fn explore(writes: &mut Vec<Write>, depth: usize, clocks: &[u64], servers: Servers) -> usize {
    let (number, mut count) = (writes.len(), 0);
    let right = [10 * (number as u64 + 1)];
    let is_signed = servers >> number & 1 == 0;
    let perform = if is_signed { perform } else { perform_unsigned };
    for seen in subsets(number) {
        let known = stored(seen.iter().map(|&it| &writes[it].delta));
        let (insert, shown) = expected(writes, &seen);
        for act in [Act::Insert, Act::Update(0), Act::Update(1), Act::Delete] {
            let own = if clocks.is_empty() || act == Act::Delete { &right } else { clocks };
            for &clock in own {
                let Some(delta) = perform(&known, act, clock, number) else { continue };
                let before = match act {
                    Act::Update(column) => shown.as_ref().map(|it| writes[it[column]].time),
                    _ => seen.iter().map(|&it| writes[writes[it].insert].time).max(),
                };
                let after = row(&known.joined(&delta));
                let shows = after.map_or(act == Act::Delete, |it| it.contains(&number));
                assert!(shows, "{act:?} does not beat {seen:?} of {writes:#?}");
                writes.push(Write {
                    act,
                    is_signed,
                    delta,
                    insert: insert.filter(|_| act != Act::Insert).unwrap_or(number),
                    replaced: Vec::from_iter(insert.filter(|_| !matches!(act, Act::Update(_)))),
                    time: clock.max(before.unwrap_or(0) + 1),
                });
                judge(writes);
                count += 1;
                if number + 1 < depth {
                    count += explore(writes, depth, clocks, servers);
                }
                writes.pop();
            }
        }
    }
    count
}

#[test]
fn every_history_of_five_writes_by_right_clocks_follows_the_manual() {
    assert!(explore(&mut Vec::new(), 5, &[], 0) > 50_000);
}

#[test]
fn every_history_of_five_writes_follows_the_manual_if_servers_make_some_or_all() {
    for servers in [0b01101, 0b11111] {
        assert!(explore(&mut Vec::new(), 5, &[], servers) > 50_000);
    }
}

#[test]
fn every_history_of_four_writes_by_wrong_clocks_follows_the_manual() {
    for servers in [0, 0b1111] {
        assert!(explore(&mut Vec::new(), 4, &[1, 2, 1 << 50], servers) > 50_000);
    }
}

#[test]
fn a_thousand_writers_of_one_key_take_the_room_of_one() {
    let (mut state, mut sizes) = (State::default(), BTreeSet::new());
    let wanted = State::default().insert(9000, 0, COLUMNS.map(|it| (it, 0)));
    for writer in 1..=1000 {
        let draft = State::default().insert(1000 + writer, 0, COLUMNS.map(|it| (it, 1)));
        let edit = draft.update(20_000, [(COLUMNS[0], 2)]).unwrap();
        state.absorb([&draft, &edit, &draft.delete().unwrap(), &wanted]);
        assert_eq!(row(&state), Some(vec![0, 0]));
        sizes.insert(state.encode().len());
    }
    assert_eq!(sizes, [wanted.encode().len()].into());
}

#[test]
fn a_fast_clock_spoils_only_the_column_that_it_has_written() {
    let mut state = perform(&State::default(), Act::Insert, 10, 0).unwrap();
    state.absorb(&perform(&state, Act::Update(0), 1 << 50, 1));
    let early = perform(&state, Act::Update(1), 20, 2).unwrap();
    let again = perform(&state.joined(&early), Act::Update(1), 30, 4).unwrap();
    let late = perform(&state, Act::Update(1), 40, 3).unwrap();
    assert_eq!(row(&stored([&state, &early, &again, &late])), Some(vec![1, 3]));
    let [earlier, later] = [(50, 6), (60, 5)].map(|it| perform(&state, Act::Insert, it.0, it.1));
    assert_eq!(row(&stored([&state, &earlier.unwrap(), &later.unwrap()])), Some(vec![5, 5]));
}

#[test]
fn a_line_of_any_length_stays_small_and_calls_no_insert_overruled_that_is_in_it() {
    let mut line = vec![perform(&State::default(), Act::Insert, 1, 0).unwrap()];
    let rival = perform(&line[0], Act::Insert, 15, 5000).unwrap();
    for number in 1..1000 {
        let row = perform(&line[number - 1], Act::Insert, 10 * number as u64, number).unwrap();
        assert!(row.encode().len() < line[0].encode().len() + 120);
        assert!(line.iter().all(|it| row.fate_of(it) != Fate::Overruled));
        let expected = if number <= 17 { Fate::Overruled } else { Fate::Beaten };
        assert!(number < 2 || row.fate_of(&rival) == expected, "after {number}");
        line.push(stored([&row]));
    }
}
