//! What a batch costs while one of its keepers is away or slow, and what it costs to catch up.

use super::{super::network::Capacity, *};

const D: EdgeId = EdgeId(3);
const KEYS: u64 = 500;
const GAP_MS: u64 = 20;
/// Each batch has one impression of this key.
const SHARED_KEY: u64 = 5000;
/// So much may pile up that no pair folds.
const NO_PACT: usize = 1 << 30;

/// Six edges, 40 ms apart. Links' windows are as small beside these batches as real ones are at the full rate.
fn cluster(unfolded_bytes: usize) -> Result<World> {
    let tuning = Tuning { piece_bytes: 1 << 10, unfolded_bytes, ..Tuning::default() };
    let mut world = settled_with(6, tuning)?;
    let capacity = Capacity { bytes_per_s: 100_000_000, latency_ms: 20 };
    (world.mix.capacity, world.mix.weather.delay_ms) = (Some(capacity), 1);
    world.run_for(3000)?;
    Ok(world)
}

impl World {
    /// Gives `edges` in turn a new phone's batch for the ledger of A, B and C. Says how many that were.
    fn load(&mut self, edges: &[EdgeId], duration_ms: u64) -> Result<u64> {
        for &edge in edges.iter().cycle().take((duration_ms / GAP_MS) as usize) {
            let phone = self.now;
            let keys = (0..KEYS).map(|place| 1000 + (phone * 997 + place * place * 19) % KEYS);
            self.upload_keys_at(edge, phone, keys.chain([SHARED_KEY]));
            self.run_for(GAP_MS)?;
        }
        Ok(duration_ms / GAP_MS)
    }

    fn count_in_all(&self, event: &str) -> u64 {
        let running = self.edges.iter().filter_map(|it| it.process.as_ref());
        running.filter_map(|it| it.edge.status(self.now).events.get(event).copied()).sum()
    }

    fn bytes_from_mates(&self, edge: EdgeId) -> u64 {
        [A, B, C].iter().filter_map(|&from| self.network.sent_bytes.get(&(from, edge))).sum()
    }

    /// Whether every edge shows so many batches, and holds none.
    fn has_settled_at(&self, batches: u64) -> bool {
        self.seats().all(|edge| {
            let (core, key) = (self.core(edge), SHARED_KEY.cast_signed().into());
            let status = core.status(self.now);
            core.replica().level(relation("impressions"), &key).up == batches
                && status.carried_batches == 0
                && status.ledgers.iter().all(|it| it.unfolded_batches + it.behind.len() == 0)
        })
    }

    fn unfolded(&self) -> usize {
        self.core(A).status(self.now).ledgers[0].unfolded_batches
    }
}

/// C can read under half of what comes, and needed nearly two minutes more when it was sent every batch.
#[test]
fn a_keeper_that_cannot_keep_up_is_left_out_and_takes_the_book() -> Result<()> {
    let mut world = cluster(256 << 10)?;
    world.node(C).work_bytes_per_ms = Some(20);
    let mut batches = 0;
    for _ in 0..40 {
        batches += world.load(&[A, B], 1000)?;
        assert!(world.unfolded() < 1000, "{} batches wait", world.unfolded());
    }
    world.within(30_000, |it| it.has_settled_at(batches))
}

#[test]
fn a_keeper_that_is_late_but_keeps_up_is_not_left_out() -> Result<()> {
    let mut world = cluster(0)?;
    world.node(C).turn_ms = 200;
    let batches = world.load(&[A, B], 20_000)?;
    assert_eq!(world.count_in_all("batches_folded_at_two"), 0);
    world.within(5000, |it| it.has_settled_at(batches))
}

#[test]
fn each_batch_goes_to_one_stand_in_and_then_once_to_the_keeper_that_was_away() -> Result<()> {
    let mut world = cluster(NO_PACT)?;
    let before = world.bytes_from_mates(C);
    let batches = world.load(&[A, B], 10_000)?;
    let calm_bytes = world.bytes_from_mates(C) - before;

    let cut = world.cut_off(&[C]);
    world.load(&[A, B], 10_000)?;
    let copies = world.count_in_all("batches_sent_to_stand_in");
    assert!((batches..batches * 6 / 5).contains(&copies), "{copies} copies of {batches}");
    let before = world.bytes_from_mates(C);
    world.network.mend(&cut);
    world.within(10_000, |it| it.has_settled_at(2 * batches))?;
    let bytes = world.bytes_from_mates(C) - before;
    assert!(bytes < calm_bytes * 13 / 10, "{bytes} bytes, and {calm_bytes} in calm weather");
    Ok(())
}

/// Its disk still has the batches that were folded since its last checkpoint.
#[test]
fn a_keeper_that_starts_again_names_its_log_to_its_mates_and_not_to_stand_ins() -> Result<()> {
    let mut world = cluster(NO_PACT)?;
    let batches = world.load(&[A, B, C], 3000)?;
    world.run_for(200)?;
    let routes = [(A, C), (B, C)];
    world.network.cut(&routes);
    world.kill(C);
    world.run_for(2500)?;
    assert!(world.status(C).ledgers[0].unfolded_batches > 50, "the script has gone astray");
    world.network.mend(&routes);
    world.within(5000, |it| it.has_settled_at(batches))?;
    // It does not know yet that the last few had a second copy.
    assert!(world.status(C).events.get("batches_sent_to_stand_in") < Some(&10));
    Ok(())
}

/// Some carrier's batch is always on its way from A to its mates.
#[test]
fn a_dead_edge_is_left_out_while_carriers_keep_bringing_batches() -> Result<()> {
    let mut world = cluster(NO_PACT)?;
    world.inject(Fault::Kill, EdgeId(5), 0, 600_000)?;
    world.load(&[D], 10_000)?;
    world.wipe(A);
    world.load(&[D], 1000)?;
    world.run_for(10_000)?;
    assert_eq!(world.status(A).waits_for, []);
    Ok(())
}
