//! A write that both edits a table and adds to a counter.

use super::*;

impl World {
    /// Saves one write at A that inserts a tracer and adds an impression.
    fn save_an_edit_and_an_add(&mut self) -> Result<()> {
        let add = self.tally_write((relation("impressions"), 0, TallyOp::Add(1))).0;
        let insert = self.insert_tracer().0;
        self.save(A, vec![insert, add])
    }

    fn shows_only_part(&self, edge: EdgeId) -> Result<bool> {
        let has_edit = self.core(edge).replica().read(relation("tracers")).len() == 1;
        Ok(has_edit != (self.read_level(edge, "impressions")? == 1))
    }
}

#[test]
#[should_panic(expected = "an edge shows part of a write")]
fn known_issue_other_edges_show_the_edits_and_the_adds_of_a_write_apart() {
    let story = || {
        let (mut world, mut was_torn) = (settled(6)?, false);
        world.save_an_edit_and_an_add()?;
        for _ in 0..500 {
            was_torn |= world.shows_only_part(EdgeId(5))?;
            world.run_for(10)?;
        }
        assert!(!world.shows_only_part(EdgeId(5))?, "the script has gone astray");
        anyhow::Ok(was_torn)
    };
    assert!(!story().unwrap(), "an edge shows part of a write");
}

#[test]
#[should_panic(expected = "part of a write has outlived the rest")]
fn known_issue_a_lost_disk_takes_only_part_of_a_saved_write() {
    let story = || {
        let mut world = settled(3)?;
        world.network.drops_batches = true;
        world.save_an_edit_and_an_add()?;
        world.run_for(100)?;
        world.wipe(A);
        world.run_for(100)?;
        world.network.drops_batches = false;
        world.run_for(60_000)?;
        world.shows_only_part(B)
    };
    assert!(!story().unwrap(), "part of a write has outlived the rest");
}
