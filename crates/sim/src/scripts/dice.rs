//! A seed's history is fixed, and survives a change to the protocol.

use super::*;
use crate::{dice::Source, digest::Digest};

/// With every fault that does not depend on the cluster's state, and lossy links.
fn stormy(seed: u64) -> Mix {
    let weather = Weather { loss: 0.1, duplication: 0.1, stragglers: 0.05, ..Weather::CALM };
    let faults = vec![Fault::Kill, Fault::PowerLoss, Fault::Pause, Fault::Partition];
    Mix { edges: 6, weather, faults, fault_gap_ms: 300, ..Mix::draw(seed) }
}

/// Plays up to the healing, with or without an extra message that edge A sends every 100 ms.
fn up_to_the_healing(seed: u64, has_extra_messages: bool) -> Result<World> {
    let mut world = World::new(seed, stormy(seed));
    world.install_phones()?;
    world.act_and_strike();
    while world.now < world.mix.duration_ms {
        world.run_for(100)?;
        if has_extra_messages {
            world.transmit((A, B), &Bytes::from_static(b"one more"));
        }
    }
    Ok(world)
}

#[test]
fn a_seed_replays_exactly() {
    let story = || {
        let mut world = World::new(7, Mix::draw(7));
        world.play().unwrap();
        (world.story, world.faults, world.paths, world.digest)
    };
    assert_eq!(story(), story());
}

#[test]
fn more_messages_change_neither_the_faults_nor_the_workload() -> Result<()> {
    // Which tracer is deleted, and what is said of a write, follow from what the edges show.
    let is_drawn = |line: &&String| {
        ["FAULT", " writes ", " takes ", " prepares "].iter().any(|word| line.contains(word))
            && !line.contains("Delete")
    };
    for seed in 0..10 {
        let [plain, busier] = [up_to_the_healing(seed, false)?, up_to_the_healing(seed, true)?];
        assert_ne!(plain.digest, busier.digest);
        let drawn = |world: &World| Vec::from_iter(world.story.iter().filter(is_drawn).cloned());
        assert!(drawn(&plain).len() > 20);
        assert_eq!(drawn(&plain), drawn(&busier), "seed {seed}");
    }
    Ok(())
}

#[test]
fn one_more_message_leaves_the_fates_of_later_ones_on_its_link() {
    let later_draw = |earlier_messages| {
        let mut world = World::new(1, Mix::quiet(3));
        (0..earlier_messages).for_each(|_| _ = world.rng_of(Source::Link((A, B))));
        world.now += 1;
        [(); 2].map(|()| world.rng_of(Source::Link((A, B))))
    };
    assert_eq!(later_draw(1), later_draw(2));
    assert_ne!(later_draw(1)[0], later_draw(1)[1]);
}

#[test]
fn the_digest_notices_a_stored_byte_a_sent_byte_and_a_delay() -> Result<()> {
    let digest = |stored: &[u8], sent: &'static [u8], delay_ms| -> Result<Digest> {
        let mut world = settled(3)?;
        world.network.cut(&[(A, B)]);
        driftwood_protocol::Storage::put(&mut world.node(A).disk, b"\xff", stored);
        world.run_for(delay_ms)?;
        world.transmit((A, B), &Bytes::from_static(sent));
        world.run_for(2000 - delay_ms).map(|()| world.digest)
    };
    let first = digest(b"a", b"a", 0)?;
    assert_eq!(first, digest(b"a", b"a", 0)?);
    for other in [digest(b"b", b"a", 0)?, digest(b"a", b"b", 0)?, digest(b"a", b"a", 1)?] {
        assert_ne!(first, other);
    }
    Ok(())
}
