//! Rules for which another rule usually covers. Each script takes that cover away.

use super::*;

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);

impl World {
    fn lose_everywhere(&mut self, is_lost: fn(&Bytes) -> bool) {
        for from in self.seats() {
            self.network.filters.extend(self.seats().map(|to| ((from, to), is_lost)));
        }
    }

    /// Keeps some total changing at `edge`, so that no two edges compare all of theirs.
    fn run_busily(&mut self, edge: EdgeId, for_ms: u64) -> Result<()> {
        (0..for_ms / 500).try_for_each(|_| {
            let write = self.tally_write((relation("impressions"), 1, TallyOp::Add(1)));
            self.write_at(edge, write, false);
            self.run_for(500)
        })
    }
}

/// D has called a delete from a set safe, on a side with no keeper of its ledger. No level has got through since.
fn with_a_safe_delete_whose_levels_are_lost() -> Result<World> {
    let mut world = settled(9)?;
    world.write_over_http(A, "liked", TallyOp::Insert)?;
    let stamp = world.prepare_op(A, "liked", TallyOp::Remove)?;
    world.cut_off(&[A, B, C]);
    world.run_for(20_000)?;
    world.lose_everywhere(|it| is_of_kind(it, "Levels"));
    assert_eq!(world.commit(D, &stamp)?, Told::Safe);
    Ok(world)
}

#[test]
fn a_phone_is_sent_a_safe_level_though_no_other_edge_echoes_it() -> Result<()> {
    let mut world = with_a_safe_delete_whose_levels_are_lost()?;
    assert_eq!(world.sent_level(D, "liked")?, 2);
    Ok(())
}

#[test]
fn a_safe_level_reaches_its_side_though_the_first_flood_is_lost() -> Result<()> {
    let mut world = with_a_safe_delete_whose_levels_are_lost()?;
    world.run_for(10_000)?;
    let lacks_it = |&edge: &EdgeId| world.read_level(edge, "liked").is_ok_and(|it| it < 2);
    let edge = (D.0..9).map(EdgeId).find(lacks_it).context("the script has gone astray")?;
    world.network.filters.clear();
    world.run_for(3000)?;
    assert_eq!(world.sent_level(edge, "liked")?, 2);
    Ok(())
}

#[test]
fn a_busy_side_compares_the_totals_of_a_ledger_that_is_out_of_reach() -> Result<()> {
    let mut world = settled(9)?;
    let (far, last) = ([A, B, C], EdgeId(8));
    let deaf = (D.0..last.0).map(EdgeId).flat_map(|it| far.map(|from| (from, it)));
    world.lose_everywhere(|it| is_of_kind(it, "Answer"));
    world.run_busily(E, 2000)?;
    world.network.cut(&Vec::from_iter(deaf));
    let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(200)));
    world.write_at(A, write, false);
    world.run_busily(E, 2000)?;
    world.cut_off(&far);
    let counts = [D, last].map(|edge| world.read_level(edge, "impressions").ok());
    assert_eq!(counts, [Some(0), Some(200)], "the script has gone astray");
    world.run_busily(E, 15_000)?;
    assert_eq!(world.read_level(D, "impressions")?, 200);
    Ok(())
}

#[test]
fn a_carrier_copies_a_safe_batch_again_when_its_stand_in_is_wiped() -> Result<()> {
    let mut world = settled(6)?;
    world.hand_over_a_probe(0, A)?;
    world.run_for(2000)?;
    world.cut_off(&[A, B, C]);
    world.run_for(15_000)?;
    world.hand_over_a_probe(0, D)?;
    world.run_for(3000)?;
    let [D, stand_in] = world.carriers()[..] else { bail!("the script has gone astray") };
    // Otherwise the wiped edge would fetch the batch as it catches up.
    world.lose_everywhere(|it| is_of_kind(it, "Answer"));
    world.wipe(stand_in);
    world.run_for(5000)?;
    assert!(world.carriers().len() >= 2);
    Ok(())
}

#[test]
fn an_edge_whose_book_is_not_whole_writes_to_a_ledger_that_counts_at_once() -> Result<()> {
    let mut world = settled(6)?;
    world.write_over_http(A, "impressions", TallyOp::Add(4))?;
    world.run_for(3000)?;
    world.cut_off(&[B, C]);
    world.wipe(A);
    world.run_for(5000)?;
    world.request(A, Request::StopWaiting)?;
    world.write_over_http(A, "impressions", TallyOp::Add(3))?;
    world.run_for(5000)?;
    assert_eq!(world.read_level(D, "impressions")?, 7);
    Ok(())
}

#[test]
fn a_total_whose_report_is_held_up_begins_no_roll_call() -> Result<()> {
    // The last ledger's keepers hold only the sum of the first two.
    let mut world = settled_tall(9)?;
    world.run_busily(A, 10_000)?;
    for from in world.seats() {
        world.network.filters.insert((from, A), |it| is_of_kind(it, "Report"));
    }
    let write = world.tally_write((relation("impressions"), 0, TallyOp::Add(5)));
    world.write_at(D, write, false);
    world.run_busily(A, 3000)?;
    let token = world.token_of_a_read(EdgeId(8))?;
    world.request(A, Request::Reach(token))?;
    world.run_busily(A, 15_000)?;
    assert_eq!(world.times_anywhere("roll_calls"), 0);
    Ok(())
}
