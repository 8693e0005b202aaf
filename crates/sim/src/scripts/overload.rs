//! Edges that are offered more than they can do.

use driftwood_protocol::{SyncRequest, Updates, Upload};

use super::{backlogs::impression, slow::operator, *};

const EDGES: u16 = 21;
const BATCHES: u64 = 600;
const KEYS: u64 = 1000;
/// Each batch has one impression of this key.
const SHARED_KEY: u64 = 5000;

fn keys_of(phone: u64) -> impl Iterator<Item = u64> {
    let keys = (1..KEYS).map(move |place| 1000 + (phone * 997 + place * place * 19) % KEYS);
    keys.chain([SHARED_KEY])
}

impl World {
    fn has_drained(&self) -> bool {
        let is_done = |edge| {
            let (core, key) = (self.core(edge), SHARED_KEY.cast_signed().into());
            let status = core.status(self.now);
            core.replica().level(relation("impressions"), &key).up == BATCHES
                && !status.catching_up
                && status.ledgers.iter().all(|it| it.unfolded_batches == 0)
        };
        self.seats().all(is_done)
    }
}

/// The slowest keeper needs 14 s to read each batch once. If it reads all that it is offered, this takes two minutes.
#[test]
fn slow_keepers_drain_what_other_edges_carry_for_them() -> Result<()> {
    let mut world = settled(EDGES)?;
    world.mix.weather.delay_ms = 20;
    for (keeper, speed) in [(A, 50), (B, 100), (C, 100)] {
        world.node(keeper).work_bytes_per_ms = Some(speed);
    }
    for (phone, carrier) in (0..BATCHES).zip((3..EDGES).map(EdgeId).cycle()) {
        world.upload_keys_at(carrier, phone, keys_of(phone));
        if phone == 500 {
            world.inject(Fault::PowerLoss, C, 0, 5000)?;
        }
        world.run_for(10)?;
    }
    world.within(45_000, World::has_drained)
}

/// How many of B's batches A sends to stand-ins, if it hears C ever later, and each of its turns takes `turn_ms`.
fn sent_to_stand_ins(turn_ms: u64) -> Result<u64> {
    let mut world = settled(6)?;
    world.node(A).turn_ms = turn_ms;
    for phone in 0..BATCHES {
        // By then A knows whether it is slow.
        if phone == BATCHES / 2 {
            world.network.delay((C, A));
        }
        world.upload_keys_at(B, phone, [SHARED_KEY].into_iter());
        world.run_for(40)?;
    }
    let sent = world.status(A).events.get("batches_sent_to_stand_in").copied();
    world.speed_up(A);
    world.within(30_000, World::has_drained)?;
    Ok(sent.unwrap_or(0))
}

#[test]
fn a_straggler_leaves_third_disks_to_its_mates() -> Result<()> {
    let [by_prompt, by_slow] = [sent_to_stand_ins(0)?, sent_to_stand_ins(400)?];
    assert!(by_prompt > BATCHES / 4, "the script has gone astray: {by_prompt}");
    assert!(by_slow < BATCHES / 20, "{by_slow} batches went to stand-ins");
    Ok(())
}

/// How many of 200 uploads, by devices that want lists, a wiped edge stores if each turn takes `turn_ms`.
fn stored_of_a_crowd(turn_ms: u64) -> Result<usize> {
    let mut world = settled(3)?;
    world.isolate(A);
    world.wipe(A);
    world.run_for(1000)?;
    world.recall_rules(A);
    world.node(A).turn_ms = turn_ms;
    // A batch on its disk makes it poll, and so notice that it is late.
    world.upload_keys_at(A, u64::MAX, [SHARED_KEY].into_iter());
    world.run_for(2000)?;
    let probe = world.record.next_probe();
    world.write_on_phone(0, probe)?;
    let Phone { device, folder, .. } = &mut world.phones[0];
    let session = device.begin_sync();
    let request = device.request(&mut folder.disk, &session)?.request;
    assert!(!request.downloads.is_empty(), "the script has gone astray");
    let updates = Updates::pack(&[impression(SHARED_KEY)]).encode();

    let (script, replies) = std::sync::mpsc::channel();
    for nonce in 0..200 {
        let upload = Upload { nonce, updates: updates.clone(), ..request.uploads[0].clone() };
        // Under an earlier version, a view that the caller may not read is only left out.
        let (uploads, version) = (vec![upload], Default::default());
        let request = SyncRequest { uploads, version, ..request.clone() };
        let call = Call::Operator(Job::Script(script.clone()));
        world.call(A, Request::Sync(operator(), request), call);
        world.run_for(10)?;
    }
    world.run_for(1000)?;
    let refusals = replies.try_iter().filter(|it| matches!(it, Some(Err(Refusal::CatchingUp))));
    let stored = world.status(A).ledgers[0].unfolded_batches - 1;
    assert_eq!(refusals.count(), 200 - stored);
    Ok(stored)
}

#[test]
fn an_edge_that_is_catching_up_turns_a_crowd_away_only_while_it_is_slow() -> Result<()> {
    assert_eq!(stored_of_a_crowd(0)?, 200);
    let stored = stored_of_a_crowd(500)?;
    assert!((32..=64).contains(&stored), "it has stored {stored} batches in three or four rounds");
    Ok(())
}
