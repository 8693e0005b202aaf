//! What a batch costs while one of its keepers is away or slow, and what it costs to catch up.

use std::collections::BTreeMap;

use super::{super::network::Capacity, *};

const D: EdgeId = EdgeId(3);
const KEYS: u64 = 500;
const GAP_MS: u64 = 20;

/// Six edges, 40 ms apart. Links' windows are as small beside these batches as real ones are at the full rate.
fn cluster() -> Result<World> {
    let unfolded_bytes = std::env::var("UNF").map_or(256 << 10, |it| it.parse().unwrap());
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
    let cases = [(0, 100_000), (300, 1000), (600, 1000), (1200, 1000), (0, 80), (0, 40), (0, 20), (0, 8), (50, 400)];
    cases.into_par_iter().try_for_each(|(turn_ms, speed)| {
        let mut world = cluster()?;
        world.node(C).turn_ms = turn_ms;
        world.node(C).work_bytes_per_ms = Some(speed);
        let batches = world.load(&[A, B], 40_000)?;
        let (unfolded, began) = (world.unfolded(), world.now);
        world.within(220_000, |it| it.unfolded() == 0 && it.core(A).status(it.now).ledgers[0].behind.is_empty() && it.core(C).is_current(it.now))?;
        println!(
            "slow {turn_ms} {speed}: unfolded {unfolded} drained {} bytes/batch {} stand-ins {} retried {} shed {} left out {} of {batches}",
            world.now - began,
            world.bytes_from_mates(C) / batches,
            world.count_in_all("batches_sent_to_stand_in"),
            world.count_in_all("batches_retried"),
            world.count_in_all("messages_shed"),
            world.count_in_all("laggards_left_out"),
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

#[test]
#[ignore]
fn trial_big() -> Result<()> {
    let var = |name, or: u64| std::env::var(name).map_or(or, |it| it.parse().unwrap());
    let edges = var("EDGES", 60) as u16;
    let tuning = Tuning { fan_out: 3, unfolded_bytes: 64 << 10, ..Tuning::default() };
    let mut world = settled_with(edges, tuning)?;
    let capacity = Capacity { bytes_per_s: 100_000_000, latency_ms: 20 };
    (world.mix.capacity, world.mix.weather.delay_ms) = (Some(capacity), 1);
    world.run_for(5000)?;
    let mut cut = Vec::new();
    for edge in (5..edges).step_by(var("SLOW_EVERY", 1000) as usize) {
        world.node(EdgeId(edge)).turn_ms = var("TURN", 0);
    }
    let ledgers = world.layout.ledgers().len() as u64;
    let mut n = 0_u64;
    for second in 0..var("SECS", 90) {
        match second {
            3 => world.inject(Fault::Kill, C, 0, 6_000_000)?,
            15 => (4..edges).step_by(10).chain([15]).try_for_each(|it| world.inject(Fault::PowerLoss, EdgeId(it), 0, 12_000))?,
            50 => cut = world.cut_off(&Vec::from_iter((0..edges).filter(|it| it * 7 % 11 < 4).map(EdgeId))),
            70 => world.network.mend(&cut),
            _ => {}
        }
        for step in 0..50 {
            for _ in 0..var("PER", 2) {
                n += 1;
                let h = n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
                let ledger = LedgerId((h % ledgers) as u16);
                let mut edge = world.layout.keepers(ledger)[(h >> 10) as usize % 3];
                if (h >> 15) % 10 == 0 || world.node(edge).process.is_none() {
                    edge = EdgeId(((h >> 20) % u64::from(edges)) as u16);
                }
                if world.node(edge).process.is_some() {
                    world.upload_keys_for(ledger, edge, n, (0..5).map(|it| 1000 + (h + it) % 50));
                }
            }
            if step == 0 {
                let write = Request::Write(super::slow::operator(), vec![super::tokens::note(n as i64)], Durability::Saved);
                world.call(A, write, Call::Operator(Job::Write(Vec::new())));
            }
            world.run_for(20)?;
        }
        let now = world.now;
        let live = Vec::from_iter(world.edges.iter().filter_map(|it| it.process.as_ref()).map(|it| &it.edge));
        let mut why = BTreeMap::<String, (usize, String)>::new();
        for it in live.iter().filter_map(|it| it.staleness(now)) {
            let text = format!("{it:?}");
            let entry = why.entry(text.chars().filter(|it| !it.is_ascii_digit()).take(24).collect()).or_default();
            *entry = (entry.0 + 1, text);
        }
        let statuses = Vec::from_iter(live.iter().map(|it| it.status(now)));
        println!(
            "{second} up {} catching {} unf {} carried {} standins {} {:?}",
            live.len(),
            statuses.iter().filter(|it| it.catching_up).count(),
            statuses.iter().flat_map(|it| &it.ledgers).map(|it| it.unfolded_batches).sum::<usize>(),
            statuses.iter().map(|it| it.carried_batches).sum::<usize>(),
            world.count_in_all("batches_sent_to_stand_in"),
            Vec::from_iter(why.values()),
        );
    }
    Ok(())
}
