//! What a phone still gets wrong at an edge that lacks edits, or a SQL file, which it does not carry.
//!
//! Each test first checks the list that the phone has once the sides have met.

use super::{
    beyond_the_bound::{carrying_nothing, item, narrower_sql, without_the_file},
    *,
};

/// The phone's list after a sync at `seat` that is not current, and then after the sides have met.
fn apart_and_healed(mut scene: Scene, mut visitor: Visitor, seat: u16) -> (Vec<i64>, Vec<i64>) {
    scene.cluster.run(2_000);
    assert!(!visitor.phone.sync(&mut scene.cluster, seat).current);
    let apart = visitor.listed();
    scene.heal();
    assert!(visitor.phone.sync(&mut scene.cluster, seat).current);
    (apart, visitor.listed())
}

#[test]
#[should_panic(expected = "the removal has not arrived")]
fn known_issue_a_phone_keeps_a_row_that_a_concurrent_insert_has_removed() {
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
#[should_panic(expected = "the removal has not arrived")]
fn known_issue_a_phone_keeps_a_row_that_only_the_file_of_its_edge_leaves_out() {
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
#[should_panic(expected = "the count has not arrived")]
fn known_issue_a_phone_keeps_a_row_that_its_edge_has_counted_up_to_a_cap_which_it_lacks() {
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
#[should_panic(expected = "a row is missing")]
fn known_issue_a_phone_drops_a_row_for_an_update_that_loses_to_one_it_has_shown() {
    let (mut scene, mut visitor) = carrying_nothing();
    (0..2).for_each(|_| scene.write(0, Write::Table(update("items", 0, 2, 40.into()))));
    scene.write(2, Write::Table(update("items", 0, 2, 0.into())));
    assert!(visitor.sync(&mut scene, 0));
    let (apart, healed) = apart_and_healed(scene, visitor, 2);
    assert_eq!(healed, [0, 1]);
    assert_eq!(apart, healed, "a row is missing");
}

#[test]
#[should_panic(expected = "a row is missing")]
fn known_issue_a_phone_drops_a_row_that_an_edge_without_its_file_has_only_edited() {
    let (mut scene, visitor) = without_the_file(2);
    scene.write(2, Write::Table(update("items", 1, 3, body(5))));
    let (apart, healed) = apart_and_healed(scene, visitor, 2);
    assert_eq!(healed, [0, 1]);
    assert_eq!(apart, healed, "a row is missing");
}

#[test]
#[should_panic(expected = "the new row has not arrived")]
fn known_issue_a_phone_that_can_carry_the_edits_of_neither_side_takes_rows_from_neither() {
    let (mut scene, mut visitor) = carrying_nothing();
    scene.write(2, Write::Table(delete("items", 1)));
    assert!(!visitor.sync(&mut scene, 2));
    scene.write(0, Write::Table(item(2, 0, 9)));
    let (apart, healed) = apart_and_healed(scene, visitor, 0);
    assert_eq!(healed, [0, 2]);
    assert_eq!(apart, healed, "the new row has not arrived");
}
