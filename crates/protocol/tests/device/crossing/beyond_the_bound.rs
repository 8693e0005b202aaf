//! A phone at an edge that lacks edits, or a SQL file, which the phone does not carry.

use std::collections::BTreeSet;

use driftwood_flow::Holder;

use super::*;

pub(super) fn carrying_nothing() -> (Scene, Visitor) {
    apart(Tuning { relay_bytes: 0, ..Tuning::default() })
}

/// It leaves items with a cap of 1 out of `gated`.
pub(super) fn narrower_sql() -> String {
    SHOP.source().replace("o.active AND", "o.active AND i.cap > 1 AND")
}

/// Two sides with the same `items`, and a phone that follows a file which only the first side has.
pub(super) fn without_the_file(items: i64) -> (Scene, Visitor) {
    let (mut scene, mut visitor) = carrying_nothing();
    (2..items).for_each(|id| scene.write(0, Write::Table(item(id, 0, 9))));
    scene.heal();
    scene.split();
    apply(&mut scene, &narrower_sql());
    assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
    (scene, visitor)
}

pub(super) fn item(id: i64, owner: i64, cap: i64) -> Edit {
    insert("items", [id.into(), owner.into(), cap.into(), "".into()])
}

/// The phone's list after a sync at `seat` that is not current, and then after the sides have met.
pub(super) fn apart_and_healed(
    mut scene: Scene,
    mut visitor: Visitor,
    seat: u16,
) -> (Vec<i64>, Vec<i64>) {
    scene.cluster.run(2_000);
    assert!(!visitor.phone.sync(&mut scene.cluster, seat).current);
    let apart = visitor.listed();
    scene.heal();
    assert!(visitor.phone.sync(&mut scene.cluster, seat).current);
    (apart, visitor.listed())
}

pub(super) fn owner(id: i64, active: bool) -> Edit {
    insert("owners", [id.into(), active.into(), 0.into()])
}

/// Stop 7 of `docs/promises.md`: two histories that differ only in an edit which the phone does not carry.
#[test]
fn a_phone_takes_no_new_row_and_is_not_current_until_the_sides_meet() {
    let [closed, open] = [0, 9].map(|cap: i64| {
        let (mut scene, mut visitor) = carrying_nothing();
        scene.write(0, Write::Table(item(2, 1, cap)));
        assert!(visitor.sync(&mut scene, 0));
        let list = visitor.rows();
        scene.write(2, Write::Table(owner(1, true)));
        scene.write(2, Write::Table(delete("items", 1)));
        assert!(!visitor.phone.sync(&mut scene.cluster, 2).current);
        assert_eq!(visitor.rows(), [&list[0][..1]]);
        let known = (visitor.phone.disk.clone(), scene.cluster.edge(2).replica().catalog().clone());

        scene.heal();
        assert!(visitor.sync(&mut scene, 2));
        (known, visitor.listed())
    });
    assert!(closed.0 == open.0, "the phone or its edge can tell the two histories apart");
    assert_eq!((closed.1, open.1), (vec![0], vec![0, 2]));
}

/// The view does not have the owner of item 2, and its edge has never heard of that item.
#[test]
fn a_phone_sees_that_an_insert_beats_one_which_it_does_not_carry() {
    // Which insert wins depends on the actors, so each side is the phone's first in turn.
    let lists = [(0, 2), (2, 0)].map(|(first, second)| {
        let [rival, other] = [1, 2].map(|id: i64| {
            let (mut scene, _) = carrying_nothing();
            let mut visitor = Visitor::new(1, vec!["gated"]);
            scene.write(first, Write::Table(owner(id, true)));
            scene.write(first, Write::Table(item(2, id, 9)));
            scene.write(second, Write::Table(owner(1, false)));
            assert!(visitor.sync(&mut scene, first) && !visitor.sync(&mut scene, second));
            let apart = visitor.listed();
            scene.heal();
            assert!(visitor.sync(&mut scene, second));
            assert_eq!(apart, visitor.listed());
            apart
        });
        (rival, other)
    });
    assert!(lists.contains(&(vec![0, 1], vec![0, 1, 2])), "{lists:?}");
}

#[test]
fn a_phone_drops_a_row_that_its_edge_has_removed_and_no_edge_brings_it_back() {
    let removals = [
        Write::Table(delete("items", 1)),
        Write::Table(update("items", 1, 1, 7.into())),
        Write::Table(update("items", 1, 2, 0.into())),
        Write::Table(item(1, 0, 0)),
        Write::Tally(id("hits"), 1.into(), TallyOp::Add(9)),
    ];
    for removal in removals {
        let (mut scene, mut visitor) = carrying_nothing();
        scene.write(2, removal.clone());
        for seat in [2, 0, 3] {
            visitor.sync(&mut scene, seat);
            assert_eq!(visitor.listed(), [0], "{removal:?}, at {seat}");
            visitor.restart();
            scene.write(0, Write::Table(update("items", 1, 3, body(seat.into()))));
        }
        scene.heal();
        assert!(visitor.sync(&mut scene, 0));
        visitor.restart();
        assert_eq!((visitor.listed(), visitor.phone.device.resets()), (vec![0], 0));
    }
}

#[test]
fn a_removal_reaches_a_phone_after_an_import_that_exceeds_the_real_bound() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    for id in 10..40 {
        let row = [id.into(), 1.into(), 9.into(), body(10_000)];
        scene.write(0, Write::Table(insert("items", row)));
    }
    scene.write(0, Write::Table(owner(1, true)));
    assert!(visitor.sync(&mut scene, 0));
    scene.write(2, Write::Table(delete("items", 1)));
    assert!(!visitor.sync(&mut scene, 2));
    let rest = Vec::from_iter([0].into_iter().chain(10..40));
    assert_eq!(visitor.listed(), rest);
    // It can carry the second side's few edits, so it is current again on the first.
    assert!(visitor.sync(&mut scene, 0));
    assert_eq!(visitor.listed(), rest);
}

#[test]
fn a_row_does_not_leave_for_an_update_that_loses_to_one_which_the_phone_has_shown() {
    let (mut scene, mut visitor) = carrying_nothing();
    (0..2).for_each(|_| scene.write(0, Write::Table(update("items", 0, 2, 40.into()))));
    scene.write(2, Write::Table(update("items", 0, 2, 0.into())));
    assert!(visitor.sync(&mut scene, 0));
    assert_eq!(apart_and_healed(scene, visitor, 2), (vec![0, 1], vec![0, 1]));
}

#[test]
fn a_row_stays_if_an_edge_without_the_file_of_its_view_has_only_edited_it() {
    let (mut scene, visitor) = without_the_file(2);
    scene.write(2, Write::Table(update("items", 1, 3, body(5))));
    assert_eq!(apart_and_healed(scene, visitor, 2), (vec![0, 1], vec![0, 1]));
}

#[test]
fn a_row_returns_in_a_reset_if_its_removal_is_lost() {
    let (mut scene, mut visitor) = carrying_nothing();
    scene.write(2, Write::Table(delete("items", 1)));
    assert!(!visitor.sync(&mut scene, 2));
    assert_eq!(visitor.listed(), [0]);
    [2, 3].into_iter().for_each(|seat| scene.cluster.wipe_with(seat, SHOP.clone()));
    scene.heal();
    scene.cluster.run(30_000);
    assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
    assert_eq!((visitor.listed(), visitor.phone.device.resets()), (vec![0, 1], 1));
}

#[test]
fn a_row_stays_if_it_has_a_second_derivation_that_the_edge_cannot_know() {
    let (mut scene, _) = carrying_nothing();
    let mut visitor = Visitor::new(1, vec!["either", "items"]);
    scene.heal();
    scene.split();
    scene.write(0, Write::Table(item(2, 0, 9)));
    for removal in [delete("owners", 0), delete("items", 0), delete("items", 1)] {
        scene.write(2, Write::Table(removal));
    }
    assert!(visitor.sync(&mut scene, 0) && !visitor.sync(&mut scene, 2));
    assert_eq!((visitor.listed(), visitor.rows()[1].len()), (vec![0], 1));
}

#[test]
fn a_removal_reaches_a_view_that_the_phone_computes_from_its_tables() {
    let (mut scene, _) = carrying_nothing();
    let mut visitor = Visitor::new(1, vec!["items", "owners"]);
    scene.write(2, Write::Table(delete("items", 1)));
    // An edit takes no row from the table, though it would from the view.
    scene.write(2, Write::Table(update("items", 0, 2, (-1).into())));
    assert!(visitor.sync(&mut scene, 0) && !visitor.sync(&mut scene, 2));
    for name in ["dear", "items"] {
        let rows = visitor.phone.device.holder().read(id(name)).unwrap();
        assert_eq!(keys(rows.iter()), [0].into(), "{name}");
    }
}

#[test]
fn caps_reach_a_phone_that_does_not_carry_the_file_of_its_view() {
    let (mut scene, mut visitor) = without_the_file(2);
    scene.write(2, Write::Tally(id("hits"), 1.into(), TallyOp::Add(9)));
    scene.cluster.run(2_000);
    assert!(!visitor.phone.sync(&mut scene.cluster, 2).current);
    visitor.restart();
    assert_eq!(visitor.listed(), [0]);
    assert_eq!(apart_and_healed(scene, visitor, 2), (vec![0], vec![0]));
}

#[test]
fn they_all_reach_it_though_they_fill_many_pieces_and_a_sync_has_broken_off() {
    let cap = |item: i64| Write::Tally(id("hits"), item.into(), TallyOp::Add(99));
    // The smaller pieces make it tell its cursor by a digest.
    for (piece_bytes, requests) in (0..8).map(|it| (8, it)).chain([(40, 1)]) {
        let (mut scene, mut visitor) = without_the_file(60);
        visitor.phone.device.set_piece_bytes(&mut visitor.phone.disk, id("gated"), piece_bytes);
        scene.written.resize(60, 0);
        // Only the pieces may bring the counts, so the edge must not be able to read the basis.
        scene.cluster.edge_mut(2).set_relay_keys(&RelayKeys::new(["another secret"]));
        let break_off = |scene: &mut Scene, visitor: &mut Visitor| {
            let mut session = visitor.phone.device.begin_sync();
            (0..requests).for_each(|_| visitor.phone.exchange(&mut scene.cluster, 2, &mut session));
            assert!(session.outcome().is_none(), "{requests} pieces of {piece_bytes} are all");
            session
        };
        for item in (3..60).step_by(3) {
            [item, item + 1].into_iter().for_each(|item| scene.write(2, cap(item)));
        }
        scene.cluster.run(2_000);
        break_off(&mut scene, &mut visitor);
        (0..2).for_each(|item| scene.write(2, cap(item)));
        scene.cluster.run(2_000);
        assert!(!visitor.phone.sync(&mut scene.cluster, 2).current);
        let rest = Vec::from_iter((2..60).step_by(3));
        assert_eq!(visitor.listed(), rest, "after {requests}");

        // The edge gets the file in the middle of a sync, whose download must then skip nothing.
        let mut session = break_off(&mut scene, &mut visitor);
        scene.heal();
        while session.outcome().is_none() {
            visitor.phone.exchange(&mut scene.cluster, 2, &mut session);
        }
        assert_eq!((session.outcome().unwrap().current, visitor.listed()), (true, rest));
    }
}

fn keys(rows: impl IntoIterator<Item = Row>) -> BTreeSet<i64> {
    rows.into_iter().map(|row| row[0].as_int().unwrap()).collect()
}

fn is_shadowed(derivation: &Derivation, state: &ViewState) -> bool {
    state.shadows().iter().any(|&(loser, _)| derivation.support.iter().any(|dot| dot == loser))
}

impl Visitor {
    /// The keys of its first relation.
    pub(super) fn listed(&self) -> Vec<i64> {
        Vec::from_iter(self.rows()[0].iter().map(|row| row[0].as_int().unwrap()))
    }

    pub(super) fn states(&self) -> Vec<ViewState> {
        Vec::from_iter(self.held.iter().map(|it| self.phone.device.holder().state(id(it)).clone()))
    }

    /// A replica with `edits` and the phone's counts.
    fn replica_of(&self, edits: &Catalog) -> Replica {
        let mut replica = Replica::new(SHOP.clone());
        replica.merge(edits);
        for (tally, item) in (0..ITEMS).flat_map(|item| ["hits", "votes"].map(|it| (id(it), item)))
        {
            replica.raise(
                tally,
                &item.into(),
                self.phone.device.holder().level(tally, &item.into()),
            );
        }
        replica.step();
        replica
    }

    /// Checks a sync that was not current, at an edge with `edits`. The phone's states were `before`.
    /// `counts` has the phone's counts joined with that edge's.
    pub(super) fn check_removals(
        &mut self,
        before: &[ViewState],
        edits: &Catalog,
        counts: &Replica,
        story: &str,
    ) {
        let mut edge = self.replica_of(edits);
        let derivations =
            |state: &ViewState| BTreeSet::from_iter(state.carriers().flatten().cloned());
        for (place, (after, rows)) in self.states().iter().zip(self.rows()).enumerate() {
            let name = self.held[place];
            let read = |replica: &Replica| Vec::from_iter(replica.read(id(name)).iter());
            // Only another relation has shown the edits that this edge lacks.
            if edits.seen().covers(self.applied[place].seen())
                && after.dead() != before[place].dead()
                || !derivations(after).is_subset(&derivations(&before[place]))
            {
                assert!(
                    edits.seen().covers(self.applied[place].seen()),
                    "{name} goes back\n{story}"
                );
                assert_eq!(rows, read(&edge), "{name} is not the edge's\n{story}");
                self.applied[place] = edits.clone();
                continue;
            }
            let old = read(&self.replica_of(&self.applied[place]));
            let is_old = rows.iter().all(|row| old.contains(row));
            assert!(is_old || name == "totals", "{name} has a new row\n{story}");

            let (listed, at_edge) = (keys(rows), keys(read(&edge)));
            let both = self.applied[place].clone().joined(edits);
            let mut merge = self.replica_of(&both);
            let merged = merge.publish(id(name));
            let is_untouched = |it: &Derivation| {
                !it.support.iter().any(|dot| merged.dead().contains(dot))
                    && !is_shadowed(it, &merged)
            };
            let keys_of = |state: &ViewState, keep: &dyn Fn(&Derivation) -> bool| {
                keys(derivations(state).into_iter().filter(keep).map(|it| it.row))
            };
            // Its rows are exactly those of the derivations that are left, under the edge's counts.
            let mut holder = Holder::new(SHOP.clone());
            holder.hold_as(id(name), &SHOP);
            holder.merge(id(name), after);
            let own = self.phone.device.holder();
            for tally in ["hits", "votes"].map(id) {
                for key in (0..ITEMS).map(Key::from) {
                    holder.raise(tally, &key, own.level(tally, &key));
                }
            }
            holder.step();
            let all = |holder: &Holder| Vec::from_iter(holder.read(id(name)).unwrap().iter());
            assert_eq!(all(own), all(&holder), "{name} is wrong under its own counts\n{story}");
            for tally in ["hits", "votes"].map(id) {
                for key in (0..ITEMS).map(Key::from) {
                    holder.raise(tally, &key, counts.level(tally, &key));
                }
            }
            holder.step();
            let published = edge.publish(id(name));
            // No count is sent for a cap that neither the edge nor the merge has.
            let sent = &derivations(&published) | &derivations(&merged);
            let sent = BTreeSet::from_iter(sent.into_iter().map(|it| it.row));
            let unsent = keys_of(after, &|it| !sent.contains(&it.row));
            let compared = |holder: &Holder| {
                let is_compared = |row: &Row| !unsent.contains(&row[0].as_int().unwrap());
                Vec::from_iter(holder.read(id(name)).unwrap().iter().filter(is_compared))
            };
            let shown = compared(self.phone.device.holder());
            assert_eq!(shown, compared(&holder), "{name} lacks a count\n{story}");

            // It keeps each derivation that stands in the merge.
            for gone in derivations(&before[place]).difference(&derivations(after)) {
                assert!(
                    !is_untouched(gone),
                    "{name} loses {gone:?}, which no write has beaten\n{story}"
                );
            }
            // It lists only what the merge does, under the counts of both. But see stop 7: the edge may have
            // joined a row with one that is under no row of the list, and that the phone's side has changed.
            let mut counted = self.replica_of(&both);
            for key in (0..ITEMS).map(Key::from) {
                counted.raise(id("hits"), &key, counts.level(id("hits"), &key));
            }
            counted.step();
            let rows_under = |edits: &Catalog, it: &Derivation| {
                let tables = ["items", "owners"].into_iter();
                let places =
                    tables.flat_map(|table| it.support.iter().map(move |dot| (table, dot)));
                let key = |(table, dot)| {
                    Some((table, edits.table(id(table)).incarnation(dot)?.row()[0].clone()))
                };
                BTreeSet::from_iter(places.filter_map(key))
            };
            let own = &self.applied[place];
            let rejoined = keys_of(&published, &|it| {
                let held = derivations(after).into_iter().filter(|held| held.row[0] == it.row[0]);
                let under = BTreeSet::from_iter(held.flat_map(|held| rows_under(own, &held)));
                let is_news = it.support.iter().any(|dot| !own.seen().contains(dot));
                is_news && !is_untouched(it) && !rows_under(edits, it).is_subset(&under)
            });
            let allowed = &keys(read(&counted)) | &rejoined;
            assert!(listed.is_subset(&allowed), "{name} has {listed:?}, not {allowed:?}\n{story}");
            if name == "totals" {
                assert!(listed.is_subset(&keys(old)), "{name} has a new group\n{story}");
                continue;
            }
            // It is no removal if the edge hides a row for a contest of inserts that the phone has seen ended.
            let ended = after.dead();
            let stale = published
                .shadows()
                .iter()
                .filter(|it| ended.contains(it.0) || ended.contains(it.1));
            let stale = DotSet::from_iter(stale.map(|&(loser, _)| loser));
            let hidden =
                keys_of(&published, &|it| it.support.iter().any(|dot| stale.contains(dot)));
            let kept = &keys_of(after, &is_untouched) | &keys(read(&merge));
            let excused = &(&at_edge | &hidden) | &kept;
            assert!(listed.is_subset(&excused), "{name} keeps a removed row\n{story}");

            // A table's row also goes if it has changed in a column that a computed view tests.
            let was_held = keys_of(&before[place], &|it| !is_shadowed(it, &before[place]));
            // An old derivation that the phone's side has removed says nothing of the phone's own.
            let is_news = |it: &Derivation| {
                it.support.iter().any(|dot| !self.applied[place].seen().contains(dot))
            };
            let renewed =
                &at_edge & &keys_of(&published, &|it| is_news(it) && !is_shadowed(it, &published));
            let everywhere = &(&keys(old) & &was_held) & &(&renewed & &keys(read(&merge)));
            let is_keyed_view = !["items", "owners", "either"].contains(&name);
            assert!(!is_keyed_view || everywhere.is_subset(&listed), "{name} loses a row\n{story}");
        }
    }
}

#[test]
fn deletes_and_caps_still_come_from_an_edge_that_answers_no_question() {
    let cap = Write::Tally(id("hits"), 1.into(), TallyOp::Add(9));
    let cases =
        [(carrying_nothing(), Write::Table(delete("items", 1))), (without_the_file(2), cap)];
    for ((mut scene, mut visitor), removal) in cases {
        scene.write(2, removal);
        scene.cluster.run(2_000);
        let phone = &mut visitor.phone;
        let mut session = phone.device.begin_sync();
        while session.outcome().is_none() {
            let (exchange, mut reply) = phone.send(&mut scene.cluster, 2, &session);
            reply.relay.answer.clear();
            phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();
        }
        assert_eq!(visitor.listed(), [0]);
    }
}
