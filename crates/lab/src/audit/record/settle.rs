//! The end of a round: every replica is read, again and again, until all is as promised.

use std::{thread, time::Duration};

use driftwood_client::Client;
use driftwood_protocol::EdgeId;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use super::{
    Dice, Run,
    caller::Caller,
    follower::Follower,
    owner::{Owner, read_all},
    phone::Phone,
    phone_app::Request,
};
use crate::audit::{
    app::Relation,
    check::has_settled,
    history::{Entry, Event, Query, Replica, Synced},
};

/// The promise.
const AGREEMENT_US: u64 = 60_000_000;
/// An edge that can catch up by itself has done so by then.
const OPERATOR_US: u64 = 10_000_000;
const SILENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(500);

/// Notes the settlement, whether or not it came in time. Says if it did.
pub(super) fn settle(
    run: &Run,
    owners: &mut [Owner],
    followers: &[Follower],
    dice: &mut Dice,
) -> bool {
    let (healed_us, edges) = (run.log.now_us(), run.running());
    loop {
        let is_last = run.log.now_us() - healed_us >= AGREEMENT_US;
        let mut replicas = Vec::from_iter(edges.iter().copied().map(Replica::Edge));
        thread::scope(|scope| {
            for phone in owners.iter_mut().flat_map(|owner| &mut owner.phones) {
                replicas.push(phone.replica());
                let edge = edges.choose(dice).copied();
                scope.spawn(move || survey_phone(phone, edge));
            }
        });
        thread::scope(|scope| {
            for &edge in &edges {
                let query = Query { relations: Relation::VARIANTS.to_vec(), ..Query::default() };
                scope.spawn(move || Caller::new(run, SILENCE).read(edge, query, &[]));
            }
        });
        replicas.extend(followers.iter().map(Follower::replica));

        let mut history = run.log.entries();
        let (during_us, at) = (run.log.since(healed_us), replicas[0]);
        history.push(Entry { during_us, at, event: Event::Settled { replicas } });
        let is_settled = has_settled(&history);
        if is_settled || is_last {
            return is_settled;
        }
        history.pop();
        drop(history);
        if run.log.now_us() - healed_us >= OPERATOR_US {
            give_up_the_destroyed(run, &edges).unwrap_or_else(|why| eprintln!("{why}"));
        }
        thread::sleep(PAUSE * (1 + (run.log.now_us() - healed_us) / 5_000_000) as u32);
    }
}

/// Does what `driftwood status` asks of an operator: tells each edge that waits only for destroyed
/// ones to stop waiting. The checker judges whether it had a reason to wait.
fn give_up_the_destroyed(run: &Run, running: &[usize]) -> anyhow::Result<()> {
    let folder = run.cluster.folder();
    let layout = &folder.file().ledgers;
    for &edge in running.iter().filter(|_| run.administrator.is_none()) {
        let began_us = run.log.now_us();
        let mut client = Client::only_at(&folder.administrator()?, edge)?;
        let waits_for = client.status().map(|it| it.waits_for).unwrap_or_default();
        let waits_for = Vec::from_iter(waits_for.into_iter().map(usize::from));
        if waits_for.is_empty() || waits_for.iter().any(|it| running.contains(it)) {
            continue;
        }
        let keepers = layout.ledgers_of(EdgeId(edge as u16)).flat_map(|it| layout.keepers(it));
        let keepers = keepers.map(|keeper| usize::from(keeper.0));
        let mates = keepers.filter(|it| *it != edge && running.contains(it)).collect();
        // One that cannot be told never agrees, and is reported for that.
        _ = client.stop_waiting();
        run.log.note(began_us, Replica::Edge(edge), Event::StoppedWaiting { waits_for, mates });
    }
    Ok(())
}

fn survey_phone(phone: &mut Phone, edge: Option<usize>) {
    let synced = phone.ask(Request::Sync(edge));
    if let Event::Sync { answer: Ok(Synced { safe: true, current: true }), .. } = synced {
        phone.ask(read_all(phone));
        phone.ask(Request::Status);
    }
}
