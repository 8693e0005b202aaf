//! Removals that an edge can tell only from the table rows which the phone brings.

use super::{
    beyond_the_bound::{
        apart_and_healed, carrying_nothing, item, narrower_sql, owner, without_the_file,
    },
    *,
};

#[test]
fn a_phone_drops_a_row_that_a_concurrent_insert_has_removed() {
    // Which insert wins depends on the actors, so each side is the phone's first in turn.
    let lists = [(0, 2), (2, 0)].map(|(first, second)| {
        let (mut scene, _) = carrying_nothing();
        let mut visitor = Visitor::new(1, vec!["gated"]);
        scene.heal();
        scene.split();
        scene.write(first, Write::Table(item(2, 0, 9)));
        scene.write(second, Write::Table(item(2, 0, 0)));
        assert!(visitor.sync(&mut scene, first));
        apart_and_healed(scene, visitor, second)
    });
    let (apart, healed) = lists.iter().find(|(_, healed)| *healed == [0, 1]).unwrap();
    assert_eq!(apart, healed, "the removal has not arrived");
}

#[test]
fn a_phone_drops_a_row_that_only_the_file_of_its_edge_leaves_out() {
    let (mut scene, mut visitor) = carrying_nothing();
    scene.write(0, Write::Table(item(2, 0, 1)));
    scene.heal();
    scene.split();
    scene.write(2, Write::Table(update("items", 0, 2, 30.into())));
    assert!(visitor.phone.sync(&mut scene.cluster, 2).current);
    apply(&mut scene, &narrower_sql());
    let (apart, healed) = apart_and_healed(scene, visitor, 0);
    assert_eq!(healed, [0, 1]);
    assert_eq!(apart, healed, "the removal has not arrived");
}

#[test]
fn a_phone_drops_a_row_that_its_edge_has_counted_up_to_a_cap_which_it_lacks() {
    let (mut scene, mut visitor) = carrying_nothing();
    scene.write(0, Write::Table(update("items", 1, 2, 1.into())));
    scene.write(2, Write::Tally(id("hits"), 1.into(), TallyOp::Add(1)));
    assert!(visitor.sync(&mut scene, 0));
    assert_eq!(scene.cluster.edge(2).replica().level(id("hits"), &1.into()).up, 1);
    let (apart, healed) = apart_and_healed(scene, visitor, 2);
    assert_eq!(healed, [0]);
    assert_eq!(apart, healed, "the count has not arrived");
}

#[test]
fn a_phone_drops_a_removed_row_that_its_earlier_side_has_edited() {
    // The first side has changed the cap of item 0.
    let (mut scene, visitor) = carrying_nothing();
    scene.write(2, Write::Table(delete("items", 0)));
    let (apart, healed) = apart_and_healed(scene, visitor, 2);
    assert_eq!(healed, [1]);
    assert_eq!(apart, healed, "the removal has not arrived");
}

#[test]
fn a_phone_drops_a_removed_row_if_it_does_not_carry_the_file_of_its_view() {
    let (mut scene, visitor) = without_the_file(2);
    scene.write(2, Write::Table(delete("items", 1)));
    let (apart, healed) = apart_and_healed(scene, visitor, 2);
    assert_eq!(healed, [0]);
    assert_eq!(apart, healed, "the removal has not arrived");
}

/// The first side has imported items 10 and up under ten new owners, far beyond what a phone carries.
fn imported(items: i64) -> (Scene, Visitor) {
    let (mut scene, visitor) = apart(Tuning::default());
    import(&mut scene, items);
    (scene, visitor)
}

fn import(scene: &mut Scene, items: i64) {
    (10..20).for_each(|id| scene.write(0, Write::Table(owner(id, true))));
    let item = |id: i64| insert("items", [id.into(), (10 + id % 10).into(), 9.into(), body(200)]);
    for some in Vec::from_iter((10..10 + items).map(item).map(Write::Table)).chunks(500) {
        let request = Request::Write(operator(), some.to_vec(), Durability::Safe);
        scene.cluster.try_ask(0, request).unwrap();
    }
}

/// What the questions of one sync have cost.
#[derive(Debug, Default)]
struct Asked {
    questions: usize,
    bytes_up: usize,
    bytes_down: usize,
    edge_time: std::time::Duration,
}

fn asked(scene: &mut Scene, Visitor { phone, .. }: &mut Visitor, seat: u16) -> Asked {
    let (mut session, mut asked) = (phone.device.begin_sync(), Asked::default());
    while session.outcome().is_none() {
        let began = Instant::now();
        let (exchange, reply) = phone.send(&mut scene.cluster, seat, &session);
        if !exchange.request.relay.question.is_empty() {
            asked.edge_time += began.elapsed();
            asked.questions += 1;
            asked.bytes_up += exchange.request.relay.question.len();
            asked.bytes_down += reply.relay.answer.len();
        }
        phone.device.receive(0, &mut phone.disk, &mut session, &exchange, &reply).unwrap();
    }
    asked
}

/// It also prints what that costs. To see it, add `--nocapture`.
#[test]
fn imported_rows_leave_under_an_owner_that_the_other_side_has_ended() {
    const ITEMS: usize = 10_000;
    let (mut scene, mut visitor) = apart(Tuning::default());
    scene.heal();
    scene.write(0, Write::Table(owner(20, true)));
    scene.split();
    import(&mut scene, ITEMS as i64);
    let moved = Vec::from_iter((10..10_010).step_by(100));
    moved.iter().for_each(|&id| scene.write(0, Write::Table(update("items", id, 1, 20.into()))));
    scene.write(2, Write::Table(update("owners", 20, 1, false.into())));

    let [gathering, again, review] = [0, 0, 2].map(|seat| asked(&mut scene, &mut visitor, seat));
    println!("{gathering:?}\n{review:?}");
    let rest = (0..2).chain(10..10_010).filter(|id| !moved.contains(id));
    assert_eq!(visitor.listed(), Vec::from_iter(rest));
    assert!(gathering.questions > 1 && gathering.bytes_down < 24 * ITEMS, "{gathering:?}");
    assert!(review.questions > 1 && review.bytes_up < 32 * ITEMS, "{review:?}");
    assert_eq!(again.questions, 0);
}

#[test]
fn a_sync_that_breaks_off_shows_no_row_that_the_other_side_could_not_judge() {
    for requests in 1.. {
        let (mut scene, mut visitor) = imported(2_000);
        scene.write(0, Write::Table(item(2, 0, 9)));
        scene.write(2, Write::Table(delete("owners", 0)));
        let mut session = visitor.phone.device.begin_sync();
        (0..requests).for_each(|_| visitor.phone.exchange(&mut scene.cluster, 0, &mut session));
        visitor.restart();
        visitor.phone.sync(&mut scene.cluster, 2);
        assert!(visitor.listed().iter().all(|&id| id >= 10), "after {requests} requests");
        if session.outcome().is_some() {
            assert_eq!((requests, visitor.listed().len()), (3, 2_000));
            break;
        }
    }
}

#[test]
fn a_row_that_is_edited_in_the_middle_of_a_sync_is_still_gathered() {
    let (mut scene, mut visitor) = carrying_nothing();
    scene.write(0, Write::Table(update("items", 1, 2, 20.into())));
    let mut session = visitor.phone.device.begin_sync();
    visitor.phone.exchange(&mut scene.cluster, 0, &mut session);
    scene.write(0, Write::Table(update("items", 1, 2, 30.into())));
    assert!(visitor.phone.finish(&mut scene.cluster, 0, session).current);
    scene.write(2, Write::Table(delete("items", 1)));
    assert_eq!(apart_and_healed(scene, visitor, 2), (vec![0], vec![0]));
}

#[test]
fn a_row_stays_that_only_the_earlier_file_of_its_edge_leaves_out() {
    let (mut scene, mut visitor) = carrying_nothing();
    apply(&mut scene, &SHOP.source().replace("o.active AND", ""));
    assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
    scene.write(2, Write::Table(owner(0, false)));
    scene.write(2, Write::Table(delete("items", 1)));
    assert_eq!(apart_and_healed(scene, visitor, 2), (vec![0], vec![0]));
}

#[test]
fn a_later_file_judges_by_a_column_that_the_view_of_the_phone_did_not_read() {
    let (mut scene, mut visitor) = carrying_nothing();
    [owner(1, true), item(2, 1, 9)].into_iter().for_each(|it| scene.write(0, Write::Table(it)));
    scene.heal();
    scene.cluster.run(30_000);
    scene.split();
    scene.write(2, Write::Table(update("owners", 1, 2, 5.into())));
    assert!(visitor.phone.sync(&mut scene.cluster, 2).current);
    apply(&mut scene, &SHOP.source().replace("o.active AND", "o.active AND o.floor > 0 AND"));
    assert_eq!(apart_and_healed(scene, visitor, 0), (vec![2], vec![2]));
}

#[test]
fn a_phone_asks_nothing_within_the_bound_or_after_an_import_that_every_edge_has() {
    let (mut scene, mut visitor) = apart(Tuning::default());
    for seat in [0, 2, 0] {
        scene.write(seat, Write::Table(item(2 + i64::from(seat), 0, 9)));
        assert_eq!(asked(&mut scene, &mut visitor, seat).questions, 0);
    }
    scene.heal();
    import(&mut scene, 2_000);
    scene.cluster.run(2_000);
    assert_eq!(asked(&mut scene, &mut visitor, 0).questions, 0);
}

#[test]
fn a_basis_does_not_grow_with_the_edits_and_is_dropped_once_the_sides_meet() {
    let (mut scene, mut visitor) = carrying_nothing();
    let records = |visitor: &Visitor| {
        let is_basis = |key: &&Vec<u8>| {
            key[1..].starts_with(&[[12].as_slice(), &id("gated").0.to_be_bytes()].concat())
        };
        visitor.phone.disk.0.keys().filter(is_basis).count()
    };
    for cap in 10..40_i64 {
        scene.write(0, Write::Table(update("items", 0, 2, cap.into())));
        assert!(visitor.sync(&mut scene, 0));
        assert_eq!(records(&visitor), 2, "a head and one excerpt");
    }
    scene.heal();
    assert!(visitor.sync(&mut scene, 0));
    assert_eq!(records(&visitor), 0);
}

#[test]
fn questions_are_paced_and_checked_and_no_damaged_one_changes_an_edge() {
    let (mut scene, mut visitor) = imported(2_000);
    assert!(visitor.phone.sync(&mut scene.cluster, 0).current);
    let mut session = visitor.phone.device.begin_sync();
    visitor.phone.exchange(&mut scene.cluster, 2, &mut session);
    let Phone { device, disk, .. } = &mut visitor.phone;
    let mut request = device.request(disk, &session).unwrap().request;
    let (question, tables) =
        (request.relay.question.clone(), scene.cluster.edge(2).replica().catalog().clone());
    let mut answer = |subject: &str, role: &str, question: &[u8]| {
        request.relay.question = Bytes::copy_from_slice(question);
        scene.cluster.sync(2, Caller::new(subject, role), &request).relay.answer
    };
    assert!(answer("stranger", "guest", &question).is_empty());
    let answered = (0..2_000).take_while(|_| !answer("greedy", "phone", &question).is_empty());
    assert!((100..2_000).contains(&answered.count()));
    assert!(!answer("other", "phone", &question).is_empty());
    for (at, byte) in (0..24).flat_map(|at| [0, 1, 3, 127, 255].map(|byte| (at, byte))) {
        let mut damaged = question.to_vec();
        damaged[at] = byte;
        answer("vandal", "phone", &damaged);
    }
    assert_eq!(*scene.cluster.edge(2).replica().catalog(), tables);
}

/// Stop 7 of `docs/promises.md`: owner 1 is under no row of the list, so the phone carries nothing of it.
#[test]
fn a_row_that_is_moved_is_judged_by_what_its_edge_knows_of_the_new_partner() {
    let [ended, renewed] = [false, true].map(|is_active| {
        let (mut scene, mut visitor) = carrying_nothing();
        scene.write(0, Write::Table(owner(1, true)));
        scene.heal();
        scene.split();
        scene.write(0, Write::Table(update("owners", 1, 1, is_active.into())));
        scene.write(2, Write::Table(update("items", 1, 1, 1.into())));
        assert!(visitor.sync(&mut scene, 0) && !visitor.sync(&mut scene, 2));
        assert_eq!(visitor.listed(), [0, 1]);
        let known = (visitor.phone.disk.clone(), scene.cluster.edge(2).replica().catalog().clone());
        (known, apart_and_healed(scene, visitor, 2).1)
    });
    assert!(ended.0 == renewed.0, "the phone or its edge can tell the two histories apart");
    assert_eq!((ended.1, renewed.1), (vec![0], vec![0, 1]));
}
