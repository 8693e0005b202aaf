//! Calls with an edit and an add count once, by whichever ways they reach an edge.

use rand::{RngExt, seq::IndexedRandom};

use super::{
    changes::{finish, more},
    *,
};

const D: EdgeId = EdgeId(3);
const E: EdgeId = EdgeId(4);

/// Three keepers, and D, which waits for E to be given a ledger. Returns the routes that keep E away.
fn with_a_ledgerless_edge(seed: u64) -> Result<(World, Vec<Route>)> {
    let mut world = World::new(seed, Mix::quiet(3).with_rows(5));
    world.install_phones()?;
    world.run_for(3000)?;
    world.mix.duration_ms = u64::MAX;
    let absent = Vec::from_iter([A, B, C, D].into_iter().flat_map(|it| [(it, E), (E, it)]));
    world.network.cut(&absent);
    world.appoint_beside(A, more("new", 2));
    world.run_for(20_000)?;
    assert!(world.status(D).ledgers.is_empty(), "the script has gone astray");
    Ok((world, absent))
}

impl World {
    /// A server's write of a row and a probe, which is the next power of four.
    fn sell_at(&mut self, edge: EdgeId, is_prepared: bool) {
        let probe = self.record.next_probe();
        let writes = vec![self.insert_tracer(), self.tally_write(probe)];
        self.write_together_at(edge, writes, is_prepared);
    }

    fn finish_sync(&mut self, phone: usize, edge: EdgeId) -> Result<()> {
        self.sync(phone, edge)?;
        self.run_until(|it| !it.phones[phone].is_syncing)
    }
}

#[test]
fn a_phone_that_brings_an_edge_its_own_write_doubles_nothing() -> Result<()> {
    let (mut world, absent) = with_a_ledgerless_edge(1)?;
    let deaf = [A, B, C].map(|it| (it, D));
    world.network.cut(&deaf);
    world.sell_at(D, false);
    world.run_for(4000)?;
    world.finish_sync(0, A)?;
    world.finish_sync(0, D)?;
    assert_eq!(world.status(D).events.get("relayed_edits_taken"), Some(&1));
    assert_eq!(world.read_level(D, "probes")?, 1);
    world.network.mend(&[&deaf[..], &absent].concat());
    finish(world).map(drop)
}

/// The judges read each edge after every event, and a probe's total tells which writes are in it, and how often.
fn play_calls(seed: u64) -> Result<()> {
    let (mut world, absent) = with_a_ledgerless_edge(seed)?;
    let edges = [A, B, C, D, D, D];
    for _ in 0..4 {
        let edge = *edges.choose(&mut world.rng).expect("there are some");
        let others = [A, B, C, D].into_iter().filter(|&it| it != edge);
        let (is_deaf, is_mute) =
            [(true, false), (false, true), (true, true)][world.rng.random_range(0..3)];
        let routes =
            others.flat_map(|it| [is_deaf.then_some((it, edge)), is_mute.then_some((edge, it))]);
        let routes = Vec::from_iter(routes.flatten());
        world.network.cut(&routes);
        for _ in 0..10 {
            let (phone, edge) = (world.rng.random_range(0..2), edges[world.rng.random_range(0..6)]);
            match world.rng.random_range(0..8) {
                draw @ 0..=1 => world.sell_at(edge, draw == 1),
                draw @ 2..=3 => world.write_row(phone, draw == 2)?,
                _ => world.finish_sync(phone, edge)?,
            }
            let pause_ms = world.rng.random_range(0..1500);
            world.run_for(pause_ms)?;
        }
        world.network.mend(&routes);
    }
    world.network.mend(&absent);
    finish(world).map(drop)
}

#[test]
fn calls_of_servers_and_phones_count_once_behind_one_way_links() {
    let seeds = std::env::var("CALL_SEEDS").map_or(24, |it| it.parse().expect("it is a number"));
    let failure = |seed| play_calls(seed).err().map(|why| format!("seed {seed}: {why:#}"));
    let failures: Vec<_> = (0..seeds).into_par_iter().filter_map(failure).collect();
    assert_eq!(failures, [""; 0]);
}
