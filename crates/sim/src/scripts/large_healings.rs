//! A split heals in a cluster with many links.

use super::*;

/// Two levels, and nine siblings for each edge.
const EDGES: u16 = 84;

fn all() -> impl Iterator<Item = EdgeId> {
    (0..EDGES).map(EdgeId)
}

/// Each of seven sides has added 1 to a count, and each turn takes `turn_ms` from now on.
fn healed(turn_ms: u64) -> Result<World> {
    let mut world = settled(EDGES)?;
    let side = |edge: EdgeId| edge.0 * edge.0 / 5 % 7;
    let routes = all().flat_map(|from| all().map(move |to| (from, to)));
    let routes = Vec::from_iter(routes.filter(|&(from, to)| side(from) != side(to)));
    world.network.cut(&routes);
    world.run_for(20_000)?;
    for edge in all().step_by(12) {
        world.save(edge, vec![Write::Tally(relation("impressions"), 0.into(), TallyOp::Add(1))])?;
    }
    all().for_each(|edge| world.node(edge).turn_ms = turn_ms);
    world.run_for(3000)?;
    world.network.mend(&routes);
    Ok(world)
}

impl World {
    fn all_count_seven(&self, edges: impl Iterator<Item = EdgeId>) -> bool {
        let count = |edge| self.core(edge).replica().level(relation("impressions"), &0.into()).up;
        edges.map(count).all(|it| it == 7)
    }
}

#[test]
fn slow_edges_do_not_wait_for_ever_for_a_level_that_stays_incomplete() -> Result<()> {
    let (mut world, dead) = (healed(300)?, [EdgeId(3), EdgeId(4), EdgeId(5)]);
    world.cut_off(&dead);
    world.run_for(30_000)?;
    assert!(world.all_count_seven(all().filter(|edge| !dead.contains(edge))));
    Ok(())
}
