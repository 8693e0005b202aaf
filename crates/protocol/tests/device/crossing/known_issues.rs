//! What a phone still gets wrong at an edge that lacks edits, or a SQL file, which it does not carry.
//!
//! Each test first checks the list that the phone has once the sides have met.

use super::{
    beyond_the_bound::{apart_and_healed, carrying_nothing, item, narrower_sql, without_the_file},
    *,
};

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
#[should_panic(expected = "the removal has not arrived")]
fn known_issue_a_phone_keeps_a_removed_row_that_its_earlier_side_has_edited() {
    // The first side has changed the cap of item 0.
    let (mut scene, visitor) = carrying_nothing();
    scene.write(2, Write::Table(delete("items", 0)));
    let (apart, healed) = apart_and_healed(scene, visitor, 2);
    assert_eq!(healed, [1]);
    assert_eq!(apart, healed, "the removal has not arrived");
}

#[test]
#[should_panic(expected = "the removal has not arrived")]
fn known_issue_a_phone_keeps_a_removed_row_if_it_does_not_carry_the_file_of_its_view() {
    let (mut scene, visitor) = without_the_file(2);
    scene.write(2, Write::Table(delete("items", 1)));
    let (apart, healed) = apart_and_healed(scene, visitor, 2);
    assert_eq!(healed, [0]);
    assert_eq!(apart, healed, "the removal has not arrived");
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
