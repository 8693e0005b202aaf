//! Rows that many writers edit, judged by who had seen what.

use std::collections::BTreeSet;

use driftwood_lattice::{Lattice, RowState, laws, table::ColumnId};
use proptest::{collection::vec, prelude::*};

type State = RowState<usize>;

const WRITERS: usize = 4;
const COLUMNS: [ColumnId; 3] = [ColumnId(7), ColumnId(8), ColumnId(9)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    Insert,
    Update(usize),
    Delete,
    /// Merges all that another writer has.
    Hear(usize),
    /// Merges one write again, or early.
    Retry(usize),
    /// Goes back to what it had after so many steps.
    Restore(usize),
}

/// A write's number is also each value that it writes.
struct Write {
    act: Act,
    delta: State,
    seen: BTreeSet<usize>,
}

#[derive(Clone, Default)]
struct Writer {
    state: State,
    seen: BTreeSet<usize>,
}

fn histories() -> impl Strategy<Value = Vec<(usize, u64, Act)>> {
    let act = prop_oneof![
        2 => Just(Act::Insert),
        4 => (0..COLUMNS.len()).prop_map(Act::Update),
        1 => Just(Act::Delete),
        4 => (0..WRITERS).prop_map(Act::Hear),
        1 => (0..99_usize).prop_map(Act::Retry),
        1 => (0..99_usize).prop_map(Act::Restore),
    ];
    // The clocks are wrong in every way, and often equal.
    vec((0..WRITERS, 0..6_u64, act), 0..40)
}

/// The writes, and every state that a writer has had.
fn play(history: &[(usize, u64, Act)]) -> (Vec<Write>, Vec<Writer>) {
    let (mut writes, mut past) = (Vec::<Write>::new(), vec![Writer::default()]);
    let mut writers = vec![Writer::default(); WRITERS];
    for &(who, clock, act) in history {
        let (mut writer, number) = (writers[who].clone(), writes.len());
        let delta = match act {
            Act::Insert => {
                Some(writer.state.insert(clock, number as u32, COLUMNS.map(|it| (it, number))))
            }
            Act::Update(column) => writer.state.update(clock, [(COLUMNS[column], number)]),
            Act::Delete => writer.state.delete(),
            Act::Hear(other) => {
                writer.state.merge(&writers[other].state);
                writer.seen.extend(&writers[other].seen);
                None
            }
            Act::Retry(write) if write < number => {
                writer.state.merge(&writes[write].delta);
                writer.seen.insert(write);
                None
            }
            Act::Retry(_) => None,
            Act::Restore(step) => {
                writer = past[step % past.len()].clone();
                None
            }
        };
        if let Some(delta) = delta {
            writer.state.merge(&delta);
            assert_eq!(writer.state.is_present(), act != Act::Delete, "its own write shows");
            assert!(delta.values().all(|(column, _)| writer.state.get(column) == Some(&number)));
            writes.push(Write { act, delta, seen: writer.seen.clone() });
            writer.seen.insert(number);
        }
        past.push(writer.clone());
        writers[who] = writer;
    }
    (writes, past)
}

proptest! {
    #[test]
    fn a_row_is_a_lattice(history in histories(), seed: u64) {
        let (writes, past) = play(&history);
        let deltas = Vec::from_iter(writes.into_iter().map(|it| it.delta));
        let states = Vec::from_iter(past.into_iter().map(|it| it.state));
        let samples = deltas.iter().rev().take(6).chain(states.iter().rev().step_by(5));
        laws::check(&Vec::from_iter(samples.cloned()))?;
        laws::check_deltas(&deltas, &states, seed)?;
    }

    #[test]
    fn no_value_outlives_a_write_that_had_seen_it(history in histories()) {
        let (writes, _) = play(&history);
        let all = State::join_all(writes.iter().map(|it| &it.delta));
        for (column, value) in all.values() {
            let overwrites = |it: &&Write| it.act == Act::Delete || it.delta.get(column).is_some();
            prop_assert!(writes.iter().filter(overwrites).all(|it| !it.seen.contains(value)));
        }
    }

    #[test]
    fn a_row_is_there_just_if_an_insert_has_seen_the_last_delete(history in histories()) {
        let (writes, _) = play(&history);
        let all = State::join_all(writes.iter().map(|it| &it.delta));
        let numbers = |act| {
            Vec::from_iter((0..writes.len()).filter(|&number| writes[number].act == act))
        };
        let (inserts, deletes) = (numbers(Act::Insert), numbers(Act::Delete));
        let follows_all = |these: &[usize], those: &[usize]| {
            these.iter().any(|&it| those.iter().all(|other| writes[it].seen.contains(other)))
        };
        prop_assert!(all.is_present() || !follows_all(&inserts, &deletes));
        prop_assert!(!all.is_present() || !follows_all(&deletes, &inserts));
        // Whatever it shows of inserts is of one.
        let inserted = all.values().map(|(_, value)| value).filter(|it| inserts.contains(it));
        prop_assert!(BTreeSet::from_iter(inserted).len() <= 1);
        prop_assert_eq!(all.values().count(), if all.is_present() { COLUMNS.len() } else { 0 });
    }

    #[test]
    fn whatever_decodes_obeys_the_laws(history in histories(), at: prop::sample::Index, byte: u8) {
        let states = Vec::from_iter(play(&history).1.into_iter().rev().take(3).map(|it| it.state));
        let mut bytes = postcard::to_stdvec(&states[0]).unwrap();
        *at.get_mut(&mut bytes) = byte;
        if let Ok(damaged) = postcard::from_bytes::<State>(&bytes) {
            laws::check(&[states, vec![damaged]].concat())?;
        }
    }
}

#[test]
fn edits_of_different_columns_both_stand_and_the_later_clock_wins_one_column() {
    let row = State::default().insert(10, 0, COLUMNS.map(|it| (it, 0)));
    let edit = |clock, column: usize, value| row.update(clock, [(COLUMNS[column], value)]).unwrap();
    let all = State::join_all(&[row.clone(), edit(30, 0, 1), edit(20, 0, 2), edit(20, 1, 3)]);
    assert_eq!(Vec::from_iter(all.values().map(|(_, value)| *value)), [1, 3, 0]);
}

#[test]
fn a_thousand_edits_take_no_more_room_than_one() {
    let mut row = State::default().insert(1 << 40, 0, COLUMNS.map(|it| (it, 0)));
    let mut sizes = BTreeSet::new();
    for edit in 0..1000 {
        let clock = (1 << 40) + (1 << 21) + edit;
        row.merge(&row.update(clock, [(COLUMNS[0], edit as usize % 100)]).unwrap());
        sizes.insert(postcard::to_stdvec(&row).unwrap().len());
    }
    assert_eq!(sizes.len(), 1);
}
