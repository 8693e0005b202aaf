//! Tables: their laws, what concurrent edits mean, and what they keep of their history.

use std::cell::Cell;

use driftwood_lattice::{
    Actor, DotSet, Lattice,
    table::{ColumnId, ColumnRule, Draft, Heading, Merge, Table},
};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::history::{Choice, trials};

/// A row is its key and then one column for each of these.
const RULES: [Merge; 4] = [Merge::LastWriter, Merge::LastWriter, Merge::Max, Merge::Min];

type Row = Vec<u8>;

/// What a column shows in a row that was inserted without it.
const DEFAULT: u8 = 3;

fn heading(columns: impl IntoIterator<Item = u32>) -> Heading {
    columns.into_iter().map(ColumnId).collect()
}

fn rule(column: usize) -> ColumnRule<'static, u8> {
    ColumnRule { id: ColumnId(column as u32), merge: RULES[column - 1], default: &DEFAULT }
}

/// A replica, and the dots of the edits that it has merged. Also a delta, with its own dots.
#[derive(Clone, Default)]
struct Site {
    table: Table<Row>,
    seen: DotSet,
}

impl Site {
    fn write(&mut self, actor: u64, edit: impl FnOnce(&mut Draft<Row>)) -> Self {
        let mut draft = self.table.draft(1, Actor(actor), self.seen.last_seq(Actor(actor)));
        edit(&mut draft);
        let delta = Self { seen: DotSet::from_iter([draft.minted()]), table: draft.finish() };
        self.merge(&delta);
        delta
    }

    fn insert(&mut self, actor: u64, value: u8) -> Self {
        self.write(actor, |draft| {
            draft.insert(&heading(1..=4), vec![0, value, value, value, value])
        })
    }

    fn update(&mut self, actor: u64, column: usize, value: u8) -> Self {
        self.write(actor, |draft| assert!(draft.update(&vec![0], &rule(column), &value)))
    }

    fn delete(&mut self, actor: u64) -> Self {
        self.write(actor, |draft| draft.delete(&vec![0]))
    }

    fn merge(&mut self, other: &Self) {
        self.table.merge(&other.table);
        self.seen.merge(&other.seen);
    }

    fn rows(&self) -> Vec<Row> {
        self.table.starting_at(vec![]).map(|(_, incarnation)| incarnation.row().clone()).collect()
    }
}

/// Two replicas that have one row, of fives.
fn pair() -> (Site, Site) {
    let mut first = Site::default();
    first.insert(9, 5);
    (first.clone(), first)
}

/// The rows once each has merged the other, which must be the same both ways.
fn healed(first: &Site, second: &Site) -> Vec<Row> {
    let table = first.table.joined(&second.table);
    assert_eq!(table, second.table.joined(&first.table));
    Site { table, seen: DotSet::new() }.rows()
}

fn edit(draft: &mut Draft<Row>, Choice { kind, key, inner_key, number, .. }: Choice) {
    let column = 1 + usize::from(kind + inner_key) % RULES.len();
    match kind {
        0 if inner_key == 0 => draft.insert(&heading([2]), vec![key, number]),
        0 => draft.insert(&heading(1..=4), vec![key, number, number, number, number]),
        1 if number < 3 => draft.delete(&vec![key]),
        _ => _ = draft.update(&vec![key], &rule(column), &number),
    }
}

fn choices() -> impl Strategy<Value = Vec<Choice>> {
    let choice = |(actor, kind, key, inner_key, number)| Choice {
        actor: Actor(actor),
        kind,
        key,
        inner_key,
        number,
    };
    vec((0..3_u64, 0..4_u8, 0..2_u8, 0..3_u8, 0..5_u8).prop_map(choice), 1..30)
}

/// The deltas of three writers, each of whom misses some of the others'.
fn history(choices: &[Choice]) -> Vec<Site> {
    let mut sites = vec![Site::default(); 3];
    let write = |&choice: &Choice| {
        let delta =
            sites[choice.actor.0 as usize].write(choice.actor.0, |draft| edit(draft, choice));
        sites.iter_mut().skip(choice.inner_key.into()).for_each(|site| site.merge(&delta));
        delta
    };
    choices.iter().map(write).collect()
}

fn merged<'a>(deltas: impl IntoIterator<Item = &'a Site>) -> Site {
    let mut site = Site::default();
    deltas.into_iter().for_each(|delta| site.merge(delta));
    site
}

proptest! {
    #[test]
    fn tables_are_lawful(trial in trials()) {
        let last_seq = Cell::new(0);
        trial.check_honest(|table: &mut Table<Row>, choice| {
            let mut draft = table.draft(1, choice.actor, last_seq.get());
            edit(&mut draft, choice);
            last_seq.set(draft.minted().last);
            let delta = draft.finish();
            table.merge(&delta);
            delta
        })?;
    }

    #[test]
    fn what_a_peer_lacks_brings_it_as_far_as_the_whole_state(choices in choices(), mine: u32, theirs: u32) {
        let deltas = history(&choices);
        let some = |mask: u32| merged((0..).zip(&deltas).filter(|(n, _)| mask >> n & 1 == 1).map(|(_, d)| d));
        let (site, peer) = (some(mine), some(theirs));
        let repair = site.table.since(&peer.seen);
        prop_assert_eq!(peer.table.joined(&repair), peer.table.joined(&site.table));
        prop_assert!(repair.incarnations().all(|(presence, _)| !peer.seen.contains(presence)));
    }

    #[test]
    fn one_draft_of_many_edits_equals_a_draft_for_each(before in choices(), choices in choices()) {
        let mut together = merged(&history(&before));
        let mut apart = together.clone();
        together.write(7, |draft| choices.iter().for_each(|&choice| edit(draft, choice)));
        for &choice in &choices {
            apart.write(7, |draft| edit(draft, choice));
        }
        prop_assert_eq!(together.table, apart.table);
    }

    #[test]
    fn a_merge_reports_exactly_the_new_removed_dots(choices in choices()) {
        let mut table = Table::new();
        for delta in history(&choices).iter().rev() {
            let before = table.dead().clone();
            let died = table.merge_observed(&delta.table, |_| {}).died;
            prop_assert_eq!(died, table.dead().difference(&before));
        }
    }

    #[test]
    fn damaged_bytes_are_refused_or_merge_without_a_panic(choices in choices(), damage in vec(any::<(Index, u8)>(), 1..4)) {
        let table = merged(&history(&choices)).table;
        let mut bytes = postcard::to_stdvec(&table)?;
        for (place, byte) in damage {
            *place.get_mut(&mut bytes) = byte % 8;
            if let Ok(damaged) = postcard::from_bytes::<Table<Row>>(&bytes) {
                for table in [table.joined(&damaged), damaged.joined(&table)] {
                    prop_assert_eq!(table.starting_at(vec![]).count(), table.incarnations().count());
                }
            }
        }
    }
}

#[test]
fn concurrent_updates_of_different_columns_both_stand() {
    let (mut first, mut second) = pair();
    first.update(1, 1, 6);
    second.update(2, 2, 7);
    assert_eq!(healed(&first, &second), [[0, 6, 7, 5, 5]]);
}

#[test]
fn an_update_beats_one_that_it_saw_whoever_made_them() {
    for (earlier, later) in [(1, 2), (2, 1)] {
        let (mut first, mut second) = pair();
        second.merge(&first.update(earlier, 1, 6));
        second.update(later, 1, 3);
        assert_eq!(healed(&first, &second), [[0, 3, 5, 5, 5]]);
    }
}

#[test]
fn max_and_min_columns_keep_the_extreme_of_all_writes() {
    let (mut first, mut second) = pair();
    for (actor, site, values) in [(1, &mut first, [8, 4]), (2, &mut second, [2, 6])] {
        for value in values {
            site.update(actor, 3, value);
            site.update(actor, 4, value);
        }
    }
    assert_eq!(healed(&first, &second), [[0, 5, 5, 8, 2]]);
}

#[test]
fn an_insert_beats_a_concurrent_delete_but_an_update_does_not() {
    let (mut deleter, mut inserter) = pair();
    let mut updater = inserter.clone();
    deleter.delete(1);
    inserter.insert(2, 7);
    updater.update(3, 1, 7);
    assert_eq!(healed(&deleter, &inserter), [[0, 7, 7, 7, 7]]);
    assert!(healed(&deleter, &updater).is_empty());
}

#[test]
fn an_update_does_not_leak_into_a_row_inserted_again() {
    let (mut first, mut second) = pair();
    first.update(1, 1, 9);
    second.insert(2, 7);
    assert_eq!(healed(&first, &second), [[0, 7, 7, 7, 7]]);
}

#[test]
fn an_update_reaches_every_concurrent_insert_that_it_saw() {
    let (mut first, mut second) = pair();
    first.insert(1, 1);
    first.merge(&second.insert(2, 2));
    first.update(1, 1, 9);
    assert_eq!(healed(&first, &second), [[0, 9, 1, 1, 1], [0, 9, 2, 2, 2]]);
}

#[test]
fn an_update_that_overtakes_its_insert_waits_unseen() {
    let mut writer = Site::default();
    let (insert, update) = (writer.insert(1, 5), writer.update(1, 1, 6));
    assert!(merged([&update]).rows().is_empty());
    assert_eq!(merged([&update, &insert]).table, writer.table);
}

#[test]
fn columns_that_a_row_was_inserted_without_merge_as_if_it_had_their_defaults() {
    let mut first = Site::default();
    first.write(9, |draft| draft.insert(&heading([2]), vec![0, 5]));
    let mut second = first.clone();
    first.update(1, 4, 9);
    second.update(2, 3, 9);
    second.update(2, 1, 7);
    assert_eq!(healed(&first, &second), [[0, 5, 7, 9, DEFAULT]]);
}

#[test]
fn filling_a_new_column_of_many_rows_leaves_one_run_of_removed_dots() {
    let mut site = Site::default();
    site.write(1, |draft| (0..100).for_each(|key| draft.insert(&heading([2]), vec![key, 5])));
    let lack = |site: &Site| {
        let (presence, row) = site.table.get(&vec![7]).next().unwrap();
        row.dot_of(presence, ColumnId(1))
    };
    let before = lack(&site);
    site.write(1, |draft| (0..100).for_each(|key| _ = draft.update(&vec![key], &rule(1), &6)));
    assert!(site.table.dead().contains(before) && lack(&site) != before);
    assert_eq!(site.table.dead().runs().len(), 1);
}

#[test]
fn a_long_history_of_one_writer_leaves_one_run_of_removed_dots() {
    let mut site = Site::default();
    for _ in 0..1_000 {
        site.insert(1, 5);
        site.update(1, 1, 6);
        site.delete(1);
    }
    assert_eq!(site.table.dead(), &site.seen);
    assert!(postcard::to_stdvec(&site.table).unwrap().len() < 20);
}

/// postcard has no field tags, so nothing else would notice that the format had changed.
#[test]
fn deltas_keep_their_bytes() {
    let mut site = Site::default();
    let bytes = |delta: Site| postcard::to_stdvec(&delta.table).unwrap();
    let actor = [1, 7, 0, 0, 0, 0, 0, 0, 0];
    let insert =
        [&actor[..], &[1, 0], &[1, 4, 1, 2, 3, 4], &[1, 0, 1, 0, 5, 0, 5, 5, 5, 5, 0], &[0]]
            .concat();
    assert_eq!(bytes(site.insert(7, 5)), insert);
    let update =
        [&actor[..], &[0], &actor, &[1, 2, 0], &[0, 0], &[1, 0, 1, 1, 0, 1, 0, 6, 9]].concat();
    assert_eq!(bytes(site.update(7, 1, 9)), update);
}
