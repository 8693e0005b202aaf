//! What a phone still gets wrong at an edge that lacks edits, or a SQL file, which it does not carry.
//!
//! Each test first checks the list that the phone has once the sides have met.

use super::{
    beyond_the_bound::{apart_and_healed, carrying_nothing, item},
    *,
};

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

#[test]
#[should_panic(expected = "the removal has not arrived")]
fn known_issue_a_later_file_cannot_judge_by_a_long_value_that_only_the_earlier_side_has() {
    let (mut scene, mut visitor) = carrying_nothing();
    scene.heal();
    scene.split();
    scene.write(2, Write::Table(update("items", 1, 3, body(100))));
    assert!(visitor.phone.sync(&mut scene.cluster, 2).current);
    apply(&mut scene, &SHOP.source().replace("o.active AND", "o.active AND i.body = '' AND"));
    let (apart, healed) = apart_and_healed(scene, visitor, 0);
    assert_eq!(healed, [0]);
    assert_eq!(apart, healed, "the removal has not arrived");
}
