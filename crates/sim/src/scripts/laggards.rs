//! What a batch costs while one of its keepers is away or slow, and what it costs to catch up.

use super::{super::network::Capacity, *};

const D: EdgeId = EdgeId(3);
const KEYS: u64 = 500;
const GAP_MS: u64 = 20;

/// Six edges, 40 ms apart. Links' windows are as small beside these batches as real ones are at the full rate.
fn cluster() -> Result<World> {
    let tuning = Tuning { piece_bytes: 1 << 10, unfolded_bytes: 1 << 30, ..Tuning::default() };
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
            self.upload_keys_at(edge, phone, keys);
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

    fn unfolded(&self) -> usize {
        self.core(A).status(self.now).ledgers[0].unfolded_batches
    }
}

#[test]
fn trial_slow() -> Result<()> {
    let cases = [(0, 100_000), (300, 1000), (600, 1000), (1200, 1000), (0, 80), (0, 40), (50, 400)];
    cases.into_par_iter().try_for_each(|(turn_ms, speed)| {
        let mut world = cluster()?;
        world.node(C).turn_ms = turn_ms;
        world.node(C).work_bytes_per_ms = Some(speed);
        let batches = world.load(&[A, B], 20_000)?;
        let (unfolded, began) = (world.unfolded(), world.now);
        world.within(120_000, |it| it.unfolded() == 0)?;
        println!(
            "slow {turn_ms} {speed}: unfolded {unfolded} drained {} bytes/batch {} stand-ins {} retried {} shed {} of {batches}",
            world.now - began,
            world.bytes_from_mates(C) / batches,
            world.count_in_all("batches_sent_to_stand_in"),
            world.count_in_all("batches_retried"),
            world.count_in_all("messages_shed"),
        );
        Ok(())
    })
}

#[test]
fn trial_heal() -> Result<()> {
    let cases: [(&[EdgeId], &[EdgeId]); 3] =
        [(&[C], &[A, B]), (&[C, D, EdgeId(4)], &[A, B, C]), (&[D, EdgeId(4), EdgeId(5)], &[D])];
    cases.into_par_iter().try_for_each(|(away, at)| {
        let mut world = cluster()?;
        let cut = world.cut_off(away);
        let batches = world.load(at, 20_000)?;
        let before = [A, B, C].map(|it| world.bytes_from_mates(it));
        world.network.mend(&cut);
        let began = world.now;
        world.run_for(500)?;
        world.within(120_000, |it| {
            it.unfolded() == 0 && it.seats().all(|e| it.core(e).status(it.now).carried_batches == 0)
        })?;
        println!(
            "heal {away:?}: drained {} bytes/batch {:?} stand-ins {} retried {} of {batches}",
            world.now - began,
            [A, B, C].map(|it| (world.bytes_from_mates(it) - before[it.0 as usize]) / batches),
            world.count_in_all("batches_sent_to_stand_in"),
            world.count_in_all("batches_retried"),
        );
        Ok(())
    })
}

/// Some carrier's batch is always on its way from A to its mates.
#[test]
fn a_dead_edge_is_left_out_while_carriers_keep_bringing_batches() -> Result<()> {
    let mut world = cluster()?;
    world.inject(Fault::Kill, EdgeId(5), 0, 600_000)?;
    world.load(&[D], 10_000)?;
    world.wipe(A);
    world.load(&[D], 1000)?;
    world.run_for(10_000)?;
    assert_eq!(world.status(A).waits_for, []);
    Ok(())
}
