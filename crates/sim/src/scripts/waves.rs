//! Busy edges, which report their totals in waves and as rises.

use super::*;

const EDGES: u16 = 24;

/// Three levels of edges that are always busy.
fn busy() -> Result<World> {
    let mut world =
        settled_with(EDGES, Tuning { fan_out: 2, busy_totals: 0, ..Tuning::default() })?;
    world.mix.weather.delay_ms = 10;
    world.run_for(10_000)?;
    Ok(world)
}

fn every(step: usize) -> Vec<EdgeId> {
    (0..EDGES).step_by(step).map(EdgeId).collect()
}

impl World {
    /// Adds 1 to the same count at each of `writers`, so many times, half a second apart.
    fn keep_adding(&mut self, writers: &[EdgeId], times: u64) -> Result<()> {
        for _ in 0..times {
            for &writer in writers {
                self.save(
                    writer,
                    vec![Write::Tally(relation("impressions"), 0.into(), TallyOp::Add(1))],
                )?;
            }
            self.run_for(500)?;
        }
        Ok(())
    }

    fn counts_at(&self, edges: &[EdgeId]) -> Vec<u64> {
        let count = |&edge| self.core(edge).replica().level(relation("impressions"), &0.into()).up;
        edges.iter().map(count).collect()
    }

    fn noted_at(&mut self, edge: EdgeId, event: &str) -> u64 {
        self.status(edge).events.get(event).copied().unwrap_or(0)
    }
}

#[test]
fn histories_in_waves_keep_every_promise_though_frames_are_lost() {
    let histories =
        (0..24).into_par_iter().map(|seed| play(seed, Mix::draw(seed).with_waves(seed)));
    let summary = histories.reduce(Summary::default, Summary::plus);
    assert_eq!(summary.failed_seeds, [0; 0], "{:?}", summary.stories.first().map(|story| &story.0));
    for path in ["rises_received", "frames_out_of_turn"] {
        assert!(summary.paths.contains_key(path), "no history reached {path}");
    }
    assert_eq!(summary.paths.get("messages_malformed"), None);
}

#[test]
fn a_count_waits_for_one_wave_and_not_for_one_at_each_level() -> Result<()> {
    let (mut world, all) = (busy()?, every(1));
    for (count, writer) in (1..).zip(every(3)) {
        world.keep_adding(&[writer], 1)?;
        world.run_for(1750)?;
        assert_eq!(world.counts_at(&all), [count; EDGES as usize]);
        assert!(world.calls_lists_current(A)?);
    }
    Ok(())
}

#[test]
fn each_side_of_a_split_in_a_storm_shows_every_later_add_of_its_own() -> Result<()> {
    // The other side has all the keepers of every second ledger.
    let side = Vec::from_iter(every(1).into_iter().filter(|edge| edge.0 % 6 < 3));
    let mut world = busy()?;
    world.keep_adding(&every(3), 13)?;
    world.cut_off(&side);
    world.run_for(15_000)?;
    let expected = Vec::from_iter(world.counts_at(&side).iter().map(|count| count + 1));
    world.keep_adding(&[A], 1)?;
    world.run_for(2000)?;
    assert_eq!(world.counts_at(&side), expected);
    Ok(())
}

#[test]
fn a_watcher_that_has_lost_a_frame_gets_its_totals_and_then_rises_again() -> Result<()> {
    let mut world = busy()?;
    world.keep_adding(&every(3), 12)?;
    // For one wave, which is too short for any link to be given up.
    let routes = world.isolate(B);
    world.keep_adding(&every(3)[1..], 1)?;
    world.run_for(1500)?;
    world.network.mend(&routes);
    world.keep_adding(&every(3), 20)?;
    let before = world.noted_at(B, "rises_received");
    world.keep_adding(&every(3), 8)?;
    world.run_for(2000)?;
    assert!(world.noted_at(B, "rises_received") >= before + 6, "not all three streams went on");
    assert_eq!(world.counts_at(&every(1)), [40 * 8 + 7; EDGES as usize]);
    Ok(())
}

#[test]
fn no_stale_list_is_current_while_waves_are_held_up_by_starved_edges() -> Result<()> {
    let mut world = busy()?;
    let (starved, readers): (Vec<_>, Vec<_>) = every(1).into_iter().partition(|it| it.0 % 5 == 1);
    starved.into_iter().for_each(|edge| world.node(edge).commit_ms = 2800);
    assert!(world.watch_lists(&readers, &readers)? > 0, "no list was stale");
    Ok(())
}
