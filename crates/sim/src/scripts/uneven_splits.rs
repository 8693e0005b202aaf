//! Under a load that leaves no edge at rest, totals find their way around the links that have failed.

use super::*;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);
const F: EdgeId = EdgeId(5);

fn part(world: &mut World, some: &[EdgeId], others: &[EdgeId]) {
    let pairs = some.iter().flat_map(|&one| others.iter().map(move |&other| (one, other)));
    world.network.cut(&Vec::from_iter(pairs.flat_map(|(a, b)| [(a, b), (b, a)])));
}

/// E's totals change twice a second, up to `levels.end`.
fn run_under_load(world: &mut World, levels: std::ops::Range<u8>) -> Result<()> {
    for level in levels {
        let write = world.tally_write((relation("best"), 0, TallyOp::Offer(level.into())));
        world.write_at(E, write, false);
        world.run_for(500)?;
    }
    Ok(())
}

#[test]
fn an_edge_gets_the_counts_that_its_contact_is_cut_off_from() -> Result<()> {
    for edges in [6, 24] {
        let mut world = settled(edges)?;
        part(&mut world, &[B], &[A, C]);
        run_under_load(&mut world, 1..16)?;
        let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(200)));
        world.write_at(A, write, false);
        run_under_load(&mut world, 16..26)?;
        assert_eq!(world.read_level(E, "impressions")?, 200, "of {edges} edges");
    }
    Ok(())
}

#[test]
fn a_side_shares_what_only_its_last_edge_heard_before_a_split() -> Result<()> {
    for stays_linked in [false, true] {
        let mut world = settled(6)?;
        run_under_load(&mut world, 1..6)?;
        part(&mut world, &[A, B, C], &[D, E]);
        let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(200)));
        world.write_at(A, write, false);
        run_under_load(&mut world, 6..11)?;
        if !stays_linked {
            part(&mut world, &[A, B, C], &[F]);
        }
        run_under_load(&mut world, 11..31)?;
        for edge in [F, D, E] {
            assert_eq!(world.read_level(edge, "impressions")?, 200, "at {edge:?}");
        }
    }
    Ok(())
}

/// A and D are cut off. Their trees have one impression, and A shows 101.
pub(super) fn with_a_bound_at_a() -> Result<World> {
    let mut world = settled(6)?;
    world.cut_off(&[A, D]);
    world.run_for(5000)?;
    world.write_over_http(B, "impressions", TallyOp::Add(100))?;
    world.run_for(3000)?;
    let stamp = world.prepare_add(B, 1)?;
    world.commit(A, &stamp)?;
    Ok(world)
}

#[test]
fn a_heard_bound_becomes_no_total_in_a_split() -> Result<()> {
    let mut world = with_a_bound_at_a()?;
    let token = world.token_of_a_read(A)?;
    world.request(D, Request::Reach(token))?;
    world.run_for(20_000)?;
    assert_eq!(
        (world.read_level(D, "impressions")?, world.sent_level(D, "impressions")?),
        (101, 1)
    );
    assert_eq!(world.times_anywhere("roll_calls"), 0);
    Ok(())
}

#[test]
fn a_bound_that_hides_adds_outlives_a_restart() -> Result<()> {
    let mut world = with_a_bound_at_a()?;
    let token = world.token_of_a_read(A)?;
    world.request(D, Request::Reach(token))?;
    world.run_for(2000)?;
    world.hand_over_impressions(0, A, 50)?;
    for _ in ["before a restart", "after it"] {
        world.run_for(15_000)?;
        assert_eq!(world.read_level(D, "impressions")?, 101);
        assert!(world.core(D).is_current(world.now));
        world.kill(D);
    }
    Ok(())
}
