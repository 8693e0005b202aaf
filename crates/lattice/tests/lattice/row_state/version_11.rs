//! Every short history in which programs of storage version 11 write, read and merge rows beside today's.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_lattice::{Fate, Lattice};

use super::{
    Act, COLUMNS, State, assert_survives, perform, perform_unsigned, row, stored, subsets,
};

type Birth = Option<(u64, [u8; 4])>;
type Packed = (u64, Birth, Vec<([u8; 4], u64, usize)>);

/// A row as version 11 had it.
#[derive(Clone, Debug, Default)]
struct Old {
    life: u64,
    birth: Birth,
    cells: BTreeMap<u32, (u64, usize)>,
}

impl Old {
    fn read(state: &State) -> Self {
        let (life, birth, cells): Packed = postcard::from_bytes(&state.encode()).unwrap();
        let born = birth.map_or(0, |it| it.0);
        let cells = cells.into_iter().map(|it| (u32::from_le_bytes(it.0), (born + it.1, it.2)));
        Self { life, birth, cells: cells.collect() }
    }

    fn sent(&self) -> State {
        let born = self.birth.map_or(0, |it| it.0);
        let cells = self.cells.iter().map(|(id, it)| (id.to_le_bytes(), it.0 - born, it.1));
        let packed: Packed = (self.life, self.birth, cells.collect());
        State::decode(&postcard::to_stdvec(&packed).unwrap()).unwrap()
    }

    fn row(&self) -> Option<Vec<usize>> {
        let is_present = self.life % 2 == 1 && self.birth.is_some();
        is_present.then(|| self.cells.values().map(|it| it.1).collect())
    }

    fn perform(&self, act: Act, clock: u64, number: usize) -> Option<Self> {
        let time = clock.max(self.cells.values().map(|it| it.0 + 1).max().unwrap_or(1));
        let (life, cell) = (self.life, (time, number));
        match act {
            Act::Insert => {
                let birth = Some((time, [0, number as u8, 0, 0]));
                Some(Self { life: life | 1, birth, cells: COLUMNS.map(|it| (it.0, cell)).into() })
            }
            _ if self.row().is_none() => None,
            Act::Update(at) => {
                Some(Self { life, birth: None, cells: [(COLUMNS[at].0, cell)].into() })
            }
            Act::Delete => Some(Self { life: life + 1, birth: self.birth, cells: [].into() }),
        }
    }

    fn join(self, other: Self) -> Self {
        if self.life != other.life {
            return if self.life < other.life { other } else { self };
        }
        let (life, birth, mut cells) = (self.life, self.birth.max(other.birth), BTreeMap::new());
        for side in [self, other] {
            let survives = |time| side.birth == birth || birth.is_none_or(|it| it.0 < time);
            for (&id, &cell) in side.cells.iter().filter(|it| survives(it.1.0)) {
                cells.entry(id).and_modify(|it| *it = cell.max(*it)).or_insert(cell);
            }
        }
        Self { life, birth, cells }
    }

    fn join_all(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), Self::join)
    }
}

#[derive(Debug)]
struct Write {
    act: Act,
    is_old: bool,
    /// The insert that it is, or that its writer's row showed.
    insert: usize,
    /// The writes that its writer had seen, and all that those had.
    past: BTreeSet<usize>,
    delta: State,
    /// What it would have been if every program were old.
    alone: Old,
}

/// What an old and a new edge make of `deltas`, taking them in turn: bit `n` of `olds` says which takes the nth.
fn passed_on<'a>(deltas: impl Iterator<Item = &'a State>, olds: u32) -> State {
    (0..).zip(deltas).fold(State::default(), |state, (place, delta)| {
        let state = match olds >> place & 1 {
            1 => Old::read(&state).join(Old::read(delta)).sent(),
            _ => stored([&state, delta]),
        };
        assert_survives(&state);
        assert_eq!(Old::read(&state).row(), row(&state), "they read {state:?} otherwise");
        state
    })
}

fn judge(writes: &[Write], has_right_clocks: bool) {
    let deltas = || writes.iter().map(|it| &it.delta);
    assert_eq!(State::join_all(deltas()), State::join_all(deltas().rev()), "{writes:#?}");
    let Some(alone) = Old::join_all(writes.iter().map(|it| it.alone.clone())).row() else { return };
    let is_all_old = writes.iter().all(|it| it.is_old);
    for olds in [0, 0b0101, 0b1010, 0b1111].into_iter().filter(|_| has_right_clocks || is_all_old) {
        let mixed = [passed_on(deltas(), olds), passed_on(deltas().rev(), olds)];
        for shown in mixed.iter().map(row) {
            // By today's rule a row may give way to a later insert that its writer had not seen.
            let may_go = |&value: &usize| {
                let own = &writes[writes[value].insert];
                let is_rival = |(number, it): (usize, &Write)| {
                    let is_later = it.delta.birth() > own.delta.birth();
                    it.act == Act::Insert && is_later && !own.past.contains(&number)
                };
                writes.iter().enumerate().any(is_rival)
            };
            let is_kept = |value: &usize| shown.as_ref().is_some_and(|it| it.contains(value));
            assert!(
                alone.iter().all(|it| is_kept(it) || may_go(it)),
                "{olds:b} {shown:?} {alone:?} {writes:#?}"
            );
        }
    }
}

fn explore(writes: &mut Vec<Write>, clocks: &[u64]) -> usize {
    let (number, mut count) = (writes.len(), 0);
    let right = [2000 * (number as u64 + 1)];
    for seen in subsets(number) {
        let known = stored(seen.iter().map(|&it| &writes[it].delta));
        let known_alone = Old::join_all(seen.iter().map(|&it| writes[it].alone.clone()));
        let acts = [Act::Insert, Act::Update(0), Act::Delete];
        for (act, is_old) in acts.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            for &clock in if clocks.is_empty() || act == Act::Delete { &right } else { clocks } {
                let delta = match is_old {
                    true => Old::read(&known).perform(act, clock, number).map(|it| it.sent()),
                    false => perform(&known, act, clock, number),
                };
                let Some(delta) = delta else { continue };
                for olds in [0, 2] {
                    let after = row(&passed_on([&known, &delta].into_iter(), olds));
                    let shows = after.map_or(act == Act::Delete, |it| it.contains(&number));
                    assert!(
                        shows,
                        "{olds} {act:?}, {delta:?}, does not beat {seen:?} of {writes:#?}"
                    );
                }
                let alone = known_alone.perform(act, clock, number);
                let Some(alone) = alone.filter(|_| known_alone.row() == row(&known)) else {
                    continue;
                };
                let is_shown = |it: &Write| it.delta.birth() == known.birth();
                let insert = writes.iter().position(is_shown).filter(|_| act != Act::Insert);
                let past = seen.iter().flat_map(|it| writes[*it].past.iter().chain([it]));
                let (insert, past) = (insert.unwrap_or(number), past.copied().collect());
                writes.push(Write { act, is_old, insert, past, delta, alone });
                judge(writes, clocks.is_empty());
                count += 1 + if number < 3 { explore(writes, clocks) } else { 0 };
                writes.pop();
            }
        }
    }
    count
}

#[test]
fn by_right_clocks_nothing_is_lost_that_version_11_would_keep_alone() {
    assert!(explore(&mut Vec::new(), &[]) > 5000);
}

#[test]
fn by_wrong_clocks_each_write_beats_what_it_has_seen_at_either_version() {
    assert!(explore(&mut Vec::new(), &[1, 5000]) > 50_000);
}

/// Each step writes to a replica, merges another into it, or has an old edge pass it on.
fn wander(replicas: &[State; 2], number: usize, steps: usize) {
    let (clock, [own, other]) = (2000 * (number as u64 + 1), replicas);
    let old = Old::read(own);
    let old_write = |act| Some(old.clone().join(old.perform(act, clock, number)?).sent());
    let write = |act| Some(stored([own, &perform(own, act, clock, number)?]));
    let next = [
        write(Act::Insert),
        write(Act::Delete),
        old_write(Act::Update(0)),
        old_write(Act::Delete),
        Some(old.sent()),
        Some(stored([own, other])),
        Some(own.joined(other)),
    ];
    for next in next.into_iter().flatten().filter(|it| it != own) {
        assert_survives(&next);
        if steps > 1 {
            wander(&[next.clone(), other.clone()], number + 1, steps - 1);
            wander(&[other.clone(), next], number + 1, steps - 1);
        }
    }
}

#[test]
fn every_state_that_old_and_new_edges_hand_each_other_can_be_read_back() {
    let first = perform(&State::default(), Act::Insert, 1000, 0).unwrap();
    wander(&[first.clone(), first], 1, 6);
}

#[test]
fn a_first_insert_is_overruled_by_a_line_that_began_with_an_earlier_old_row() {
    let old = Old::default().perform(Act::Insert, 1000, 0).unwrap().sent();
    let first = perform(&State::default(), Act::Insert, 3000, 1).unwrap();
    let rival = perform(&old, Act::Insert, 4000, 2).unwrap();
    let saved = perform_unsigned(&rival, Act::Insert, 5000, 3).unwrap();
    assert_eq!(stored([&saved, &first]).fate_of(&first), Fate::Overruled);
}
