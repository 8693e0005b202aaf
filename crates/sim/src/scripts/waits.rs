//! In a partition, an edge does not keep a phone waiting for edges that it knows to be silent.

use super::*;

/// How long a phone of ledger 0 waits at `edge` for the answer to a batch.
fn wait_ms(world: &mut World, edge: EdgeId) -> Result<u64> {
    let began = world.now;
    world.hand_over_a_probe(0, edge)?;
    while world.phones[0].is_syncing {
        world.run_for(10)?;
    }
    Ok(world.now - began)
}

#[test]
fn keepers_that_have_been_silent_share_one_wait() -> Result<()> {
    let (mut world, carrier) = (settled(6)?, EdgeId(3));
    let routes = world.cut_off(&[A, B, C]);
    world.run_for(12_000)?;
    wait_ms(&mut world, carrier)?;
    assert!(wait_ms(&mut world, carrier)? < 700);
    assert_eq!(world.told(), [Told::Safe; 2]);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}

#[test]
fn an_edge_that_hears_no_member_says_at_once_that_a_batch_is_not_safe() -> Result<()> {
    let (mut world, outsider) = (settled(15)?, EdgeId(14));
    let routes = world.cut_off(&[A, outsider]);
    world.run_for(12_000)?;
    assert!(wait_ms(&mut world, A)? < 300);
    assert_ne!(world.told(), [Told::Safe]);
    world.network.mend(&routes);
    world.heal_and_judge().map(drop)
}
