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

impl World {
    fn noted_by_all(&self, event: &str) -> u64 {
        let noted = |edge| self.core(edge).status(self.now).events.get(event).copied();
        all().filter_map(noted).sum()
    }
}

/// An edge has nine siblings, and six in seven of their preferred edges were on another side.
#[test]
fn a_healing_costs_a_slow_edge_few_whole_vectors_and_few_reports() -> Result<()> {
    let mut world = healed(300)?;
    let limits = [("totals_sent_whole", 5), ("reports_with_totals", 8)];
    let before = limits.map(|(event, _)| world.noted_by_all(event));
    world.run_for(20_000)?;
    assert!(world.all_count_seven(all()));
    for ((event, most), before) in limits.into_iter().zip(before) {
        let count = world.noted_by_all(event) - before;
        assert!(count <= most * u64::from(EDGES), "{count} of {event}");
    }
    Ok(())
}

/// Hellos go on telling of the split for longer than that.
#[test]
fn slow_edges_are_current_soon_after_a_healing() -> Result<()> {
    let mut world = healed(100)?;
    world.run_for(7000)?;
    assert!(world.all_count_seven(all()));
    for _ in 0..4 {
        assert_eq!(all().find(|&edge| !world.core(edge).is_current(world.now)), None);
        world.run_for(1000)?;
    }
    Ok(())
}
