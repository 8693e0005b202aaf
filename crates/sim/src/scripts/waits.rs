//! In a partition, an edge does not keep a phone waiting for edges that it knows to be silent.

use driftwood_protocol::SyncReply;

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

#[test]
fn an_edge_that_has_just_started_keeps_a_few_phones_waiting_and_sends_a_crowd_elsewhere()
-> Result<()> {
    let mut world = settled(3)?;
    world.cut_off(&[C]);
    world.kill(C);
    while world.node(C).process.is_none() {
        world.run_for(10)?;
    }
    let Phone { device, folder, .. } = &mut world.phones[0];
    let session = device.begin_sync();
    let request = device.request(&mut folder.disk, &session)?.request;
    let (script, answers) = std::sync::mpsc::channel();
    for (count, answered) in [(99, 0), (1, 100)] {
        for _ in 0..count {
            let request = Request::Sync(Caller::new("phone 0", "phone"), request.clone());
            world.call(C, request, Call::Operator(Job::Script(script.clone())));
        }
        world.run_for(200)?;
        let answers = Vec::from_iter(answers.try_iter());
        assert_eq!(answers.len(), answered);
        for answer in answers {
            let Some(Ok(Response::Synced(chunks))) = answer else { bail!("that answers no sync") };
            assert!(SyncReply::decode(&chunks.concat().into())?.catching_up);
        }
    }
    Ok(())
}
