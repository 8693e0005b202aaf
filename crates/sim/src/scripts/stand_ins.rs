//! A batch goes to a few stand-ins, however slow the edges are.

use super::*;

const EDGES: u16 = 60;

impl World {
    fn carried_in_all(&mut self) -> u64 {
        (0..EDGES).map(|edge| self.status(EdgeId(edge)).carried_batches as u64).sum()
    }

    fn sent_to_stand_ins(&mut self) -> u64 {
        let sent = |edge| self.status(EdgeId(edge)).events.get("batches_sent_to_stand_in").copied();
        (0..EDGES).filter_map(sent).sum()
    }
}

/// Each edge used to seek third disks for all that it carried, and its stand-ins then did the same.
#[test]
fn batches_do_not_spread_from_carrier_to_carrier_when_slow_edges_heal() -> Result<()> {
    // With the longer turns, edges can tell that they run late.
    for turn_ms in [700, 1500] {
        let mut world = settled_with(EDGES, Tuning::default())?;
        world.mix.weather.delay_ms = 1;
        world.run_for(10_000)?;
        let cut = world.cut_off(&Vec::from_iter((0..EDGES).step_by(2).map(EdgeId)));
        world.run_for(15_000)?;
        for edge in 0..EDGES {
            let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(1)));
            world.write_at(EdgeId(edge), write, false);
            world.run_for(50)?;
        }
        world.run_for(5000)?;
        let (carried, sent) = (world.carried_in_all(), world.sent_to_stand_ins());
        assert!(carried >= u64::from(EDGES), "the script has gone astray");

        world.edges.iter_mut().for_each(|node| node.turn_ms = turn_ms);
        world.network.mend(&cut);
        world.run_for(40_000)?;
        let sent = world.sent_to_stand_ins() - sent;
        assert!(sent < carried, "{sent} more copies, with turns of {turn_ms} ms");
        assert_eq!(world.carried_in_all(), 0, "with turns of {turn_ms} ms");
    }
    Ok(())
}
