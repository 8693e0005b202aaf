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
    /// Nearly as many new writers as a row remembers insert the same values, having seen what this one has.
    Crowd,
}

/// A write's number is also each value that it writes.
struct Write {
    act: Act,
    delta: State,
    seen: BTreeSet<usize>,
    /// Those, and all that they had seen in turn.
    past: BTreeSet<usize>,
}

#[derive(Clone, Default)]
struct Writer {
    state: State,
    seen: BTreeSet<usize>,
    /// It takes a new one when it is restored.
    name: u32,
}

fn histories() -> impl Strategy<Value = Vec<(usize, u64, Act)>> {
    let act = prop_oneof![
        3 => Just(Act::Insert),
        4 => (0..COLUMNS.len()).prop_map(Act::Update),
        1 => Just(Act::Delete),
        4 => (0..WRITERS).prop_map(Act::Hear),
        1 => (0..99_usize).prop_map(Act::Retry),
        1 => (0..99_usize).prop_map(Act::Restore),
    ];
    let act = prop_oneof![60 => act, 1 => Just(Act::Crowd)];
    // The clocks are wrong in every way, and often equal.
    vec((0..WRITERS, 0..6_u64, act), 0..60)
}

/// The writes, and every state that a writer has had.
fn play(history: &[(usize, u64, Act)]) -> (Vec<Write>, Vec<Writer>) {
    let (mut writes, mut past) = (Vec::<Write>::new(), vec![Writer::default()]);
    let mut writers =
        Vec::from_iter((0..WRITERS as u32).map(|name| Writer { name, ..past[0].clone() }));
    for &(who, clock, act) in history {
        let (mut writer, number) = (writers[who].clone(), writes.len());
        let delta = match act {
            Act::Insert => {
                Some(writer.state.insert(clock, writer.name, COLUMNS.map(|it| (it, number))))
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
            Act::Crowd => {
                let names =
                    (0..State::INSERTERS_MAX - 2).map(|it| (1000 * (number + 1) + it) as u32);
                let values = COLUMNS.map(|it| (it, number));
                let inserts =
                    Vec::from_iter(names.map(|it| writer.state.insert(clock, it, values)));
                Some(State::join_all(&inserts))
            }
            Act::Restore(step) => {
                writer = Writer {
                    name: (WRITERS + past.len()) as u32,
                    ..past[step % past.len()].clone()
                };
                None
            }
        };
        if let Some(delta) = delta {
            writer.state.merge(&delta);
            assert_eq!(writer.state.is_present(), act != Act::Delete, "its own write shows");
            assert!(delta.values().all(|(column, _)| writer.state.get(column) == Some(&number)));
            let earlier = writer.seen.iter().flat_map(|&it| &writes[it].past);
            let past = earlier.chain(&writer.seen).copied().collect();
            writes.push(Write { act, delta, seen: writer.seen.clone(), past });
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
        for (column, value) in all.held_values() {
            let overwrites = |it: &&Write| it.act == Act::Delete || it.delta.get(column).is_some();
            prop_assert!(writes.iter().filter(overwrites).all(|it| !it.seen.contains(value)));
        }
    }

    #[test]
    fn an_insert_stands_until_a_delete_has_seen_it(history in histories()) {
        let (writes, _) = play(&history);
        let all = State::join_all(writes.iter().map(|it| &it.delta));
        let numbered = || writes.iter().enumerate();
        let removers = Vec::from_iter(writes.iter().filter(|it| it.act == Act::Delete));
        let inserts = Vec::from_iter(numbered().filter(|(_, it)| it.delta.is_present()));
        let is_crowded = writes.iter().any(|it| it.act == Act::Crowd);
        let is_recent = |it: &Write| !is_crowded || !all.has_forgotten(it.delta.birth().unwrap());
        let is_unseen = |number: &usize| removers.iter().all(|it| !it.past.contains(number));
        for (number, insert) in inserts.iter().filter(|(it, insert)| is_unseen(it) && is_recent(insert)) {
            prop_assert!(all.is_present());
            // It and each edit of it show, or a write of that column that is no earlier.
            let edits = writes.iter().filter(|it| it.seen.contains(number));
            for write in edits.chain([*insert]) {
                for (column, _) in write.delta.values() {
                    let shown = &writes[*all.get(column).unwrap()];
                    prop_assert!(shown.delta.time() >= write.delta.time());
                }
            }
        }
        let may_stand = |number: &usize| removers.iter().all(|it| !it.seen.contains(number));
        prop_assert!(!all.is_present() || inserts.iter().any(|(it, _)| may_stand(it)));
        // Whatever it shows of inserts is of one.
        let inserted = all.values().map(|(_, &it)| it).filter(|&it| writes[it].delta.is_present());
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
fn an_insert_over_a_row_merges_with_the_edits_that_it_has_not_seen() {
    let row = State::default().insert(10, 0, COLUMNS.map(|it| (it, 0)));
    let edit = |clock, column: usize| row.update(clock, [(COLUMNS[column], 2)]).unwrap();
    let again = row.insert(30, 0, COLUMNS.map(|it| (it, 1)));
    let all = State::join_all(&[row.clone(), edit(20, 0), again, edit(40, 1)]);
    assert_eq!(Vec::from_iter(all.values().map(|(_, value)| *value)), [1, 2, 1]);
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

#[test]
fn a_thousand_inserts_take_the_room_of_their_writers_or_of_those_that_are_remembered() {
    for (writers, bytes_max) in [(1, 50), (1000, 250)] {
        let mut row = State::default();
        let first = row.insert(0, 0, COLUMNS.map(|it| (it, 0)));
        row.merge(&first);
        for turn in 1..1000 {
            row.merge(&row.insert(
                (1 << 40) + u64::from(turn),
                turn % writers,
                COLUMNS.map(|it| (it, 0)),
            ));
            assert!(postcard::to_stdvec(&row).unwrap().len() <= bytes_max);
            row.merge(&row.delete().unwrap());
            assert!(!row.merge(&first), "a retry has brought it back");
        }
    }
}

/// The row that a first writer's insert leaves, when so many others insert and delete its key without seeing it.
fn after_unseeing_writers(count: u32) -> State {
    let mut theirs = State::default();
    for writer in (1..=count).flat_map(|it| [it; 50]) {
        theirs.merge(&theirs.insert(20, writer, COLUMNS.map(|it| (it, 1))));
        theirs.merge(&theirs.delete().unwrap());
    }
    theirs.joined(&State::default().insert(10, 0, COLUMNS.map(|it| (it, 0))))
}

#[test]
fn an_insert_outlives_any_number_of_inserts_and_deletes_by_31_other_writers() {
    assert_eq!(after_unseeing_writers(31).get(COLUMNS[0]), Some(&0));
}

#[test]
#[should_panic(expected = "the insert has vanished")]
fn known_issue_an_insert_is_forgotten_behind_those_of_32_other_writers() {
    assert!(after_unseeing_writers(32).is_present(), "the insert has vanished");
}

#[test]
fn an_edit_of_many_inserts_has_its_values_once() {
    let insert = |tag| RowState::default().insert(10, tag, [(COLUMNS[0], String::new())]);
    let row = RowState::join_all(&Vec::from_iter((0..32).map(insert)));
    let edit = row.update(20, [(COLUMNS[0], "x".repeat(1000))]).unwrap();
    assert!(postcard::to_stdvec(&row.joined(&edit)).unwrap().len() < 1250);
}

#[test]
fn states_of_storage_version_11_merge_as_they_did_and_take_new_writes() {
    // A life, a birth's time and tag, and each cell's column, age and value.
    let old = |life: u64, born: Option<u64>, cells: &[(u32, u64, usize)]| -> State {
        let cells = Vec::from_iter(cells.iter().map(|it| (it.0.to_le_bytes(), it.1, it.2)));
        let bytes = postcard::to_stdvec(&(life, born.map(|it| (it, [9_u8; 4])), cells)).unwrap();
        postcard::from_bytes(&bytes).unwrap()
    };
    let shown = |writes: &[&State]| {
        let all = State::join_all(writes.iter().copied());
        laws::check_encoding(std::slice::from_ref(&all)).unwrap();
        all.is_present().then(|| Vec::from_iter(all.values().map(|(_, &value)| value)))
    };
    let insert = old(1, Some(100), &[(7, 0, 1), (8, 0, 2)]);
    let (update, delete) = (old(1, None, &[(8, 150, 3)]), old(2, Some(100), &[]));
    let again = old(41, Some(0), &[(7, 0, 4), (8, 0, 5)]);
    assert_eq!([shown(&[&update]), shown(&[&update, &insert])], [None, Some(vec![1, 3])]);
    assert_eq!(shown(&[&delete, &update, &insert]), None);
    assert_eq!(shown(&[&insert, &again, &update, &delete]), Some(vec![4, 5]));

    let edit = again.update(0, [(COLUMNS[0], 6)]).unwrap();
    assert_eq!(shown(&[&again, &edit]), Some(vec![6, 5]));
    assert_eq!(shown(&[&again.delete().unwrap(), &again, &insert]), None);
    let unseeing = State::default().insert(50, 0, [(COLUMNS[0], 7)]);
    assert_eq!(shown(&[&insert, &delete, &unseeing]), Some(vec![7]));
}
