//! A list that lacks a count from five seconds ago is not called current, wherever that is held up. And
//! neither a split nor slow edges set off so much work that edges get slower.

use driftwood_protocol::{SyncReply, SyncRequest};

use super::{
    super::network::Capacity,
    slow::{campaigns, operator},
    *,
};

/// With as many levels as a tree of 1,000 edges.
fn tall() -> Result<World> {
    let mut world = settled_with(102, Tuning { fan_out: 4, ..Tuning::default() })?;
    world.mix.weather.delay_ms = 1;
    world.run_for(10_000)?;
    Ok(world)
}

impl World {
    pub(super) fn calls_lists_current(&mut self, edge: EdgeId) -> Result<bool> {
        let (version, uploads, downloads, check, takes_packs, relay) = Default::default();
        let request = SyncRequest {
            sdk: Default::default(),
            version,
            uploads,
            downloads,
            unreflected: Vec::new(),
            check,
            takes_packs,
            relay,
            saved_under: None,
        };
        let Response::Synced(chunks) = self.request(edge, Request::Sync(operator(), request))?
        else {
            bail!("that answers no sync");
        };
        let reply = SyncReply::decode(&chunks.concat().into())?;
        Ok(!reply.catching_up && !reply.may_be_stale)
    }

    /// Counts a new key at each of the `writers` in turn, for twenty seconds. Says how often one of
    /// the `readers` lacked an old one, and said so.
    pub(super) fn watch_lists(&mut self, writers: &[EdgeId], readers: &[EdgeId]) -> Result<usize> {
        let (tally, began) = (relation("impressions"), self.now);
        let (mut written, mut admissions) = (Vec::new(), 0);
        for (key, &writer) in (100_i64..).zip(writers.iter().cycle()) {
            if self.now > began + 20_000 {
                break;
            }
            self.save(writer, vec![Write::Tally(tally, key.into(), TallyOp::Add(1))])?;
            written.push((key, self.now));
            self.run_for(100)?;
            for &reader in readers {
                let lacks_one = |world: &Self| {
                    let mut old = written.iter().filter(|&&(_, at)| at + 5000 <= world.now);
                    old.any(|&(key, _)| {
                        world.core(reader).replica().level(tally, &key.into()).up == 0
                    })
                };
                if lacks_one(self) {
                    let is_wrong = self.calls_lists_current(reader)? && lacks_one(self);
                    assert!(!is_wrong, "edge {reader} is stale after {} ms", self.now - began);
                    admissions += 1;
                }
            }
        }
        Ok(admissions)
    }
}

fn every(step: usize, first: u16) -> Vec<EdgeId> {
    (first..102).step_by(step).map(EdgeId).collect()
}

#[test]
fn every_list_is_current_without_faults() -> Result<()> {
    let (mut world, all) = (tall()?, every(1, 0));
    assert_eq!(world.watch_lists(&every(3, 0), &all)?, 0);
    all.into_iter().try_for_each(|edge| world.calls_lists_current(edge).map(|it| assert!(it)))
}

#[test]
fn no_stale_list_is_current_just_after_a_split_and_each_side_soon_has_current_ones() -> Result<()> {
    let long_links = Capacity { bytes_per_s: 100_000_000, latency_ms: 250 };
    [None, Some(long_links)].into_par_iter().try_for_each(|capacity| {
        let (mut world, side) = (tall()?, every(2, 0));
        world.mix.capacity = capacity;
        world.cut_off(&side);
        // Each writer has a mate on its side.
        let stale = world.watch_lists(&every(6, 0), &side)?;
        // On short links, new contacts may report before any count is five seconds old.
        assert!(stale > 0 || capacity.is_none(), "no list was stale");
        every(1, 0).into_iter().try_for_each(|edge| {
            let is_current = world.calls_lists_current(edge)?;
            let why = world.core(edge).staleness(world.now);
            assert!(is_current, "edge {edge}, {capacity:?}: {why:?}");
            Ok(())
        })
    })
}

#[test]
fn no_stale_list_is_current_beyond_an_edge_that_is_starved() -> Result<()> {
    let mut world = tall()?;
    let (starved, readers): (Vec<_>, Vec<_>) =
        every(1, 0).into_iter().partition(|it| it.0 % 5 == 1);
    // Just short of seeming dead.
    starved.into_iter().for_each(|edge| world.node(edge).commit_ms = 2800);
    assert!(world.watch_lists(&readers, &readers)? > 0, "no list was stale");
    Ok(())
}

#[test]
fn no_stale_list_is_current_at_an_edge_that_keeps_no_ledger() -> Result<()> {
    let (mut world, guest, absent) = (tall()?, EdgeId(102), EdgeId(103));
    world.mix.duration_ms = u64::MAX;
    // No newcomer is given a ledger until both run.
    world
        .network
        .cut(&Vec::from_iter((0..103).flat_map(|it| [(EdgeId(it), absent), (absent, EdgeId(it))])));
    world.appoint_beside(A, super::changes::more("east", 2));
    world.run_for(20_000)?;
    assert!(world.status(guest).ledgers.is_empty() && world.calls_lists_current(guest)?);
    let (starved, writers): (Vec<_>, Vec<_>) =
        every(1, 0).into_iter().partition(|it| it.0 % 5 == 1);
    starved.into_iter().for_each(|edge| world.node(edge).commit_ms = 2800);
    assert!(world.watch_lists(&writers, &[guest])? > 0, "no list was stale");
    Ok(())
}

#[test]
fn no_list_is_current_without_an_edit_that_is_held_up_several_edges_away() -> Result<()> {
    let (mut world, others) = (tall()?, every(1, 3));
    for route in [A, B, C].into_iter().flat_map(|from| others.iter().map(move |&to| (from, to))) {
        world.network.chokes.insert(route, 4000);
    }
    world.save(A, campaigns(0..5))?;
    // Five seconds, and the two hellos after which the writer's mates announce it.
    world.run_for(6600)?;
    for _ in 0..5 {
        for &edge in &others {
            assert!(!world.calls_lists_current(edge)?, "edge {edge} lacks the edit");
        }
    }
    world.network.chokes.clear();
    world.run_for(10_000)?;
    others.into_iter().try_for_each(|edge| world.calls_lists_current(edge).map(|it| assert!(it)))
}

impl World {
    /// How often all edges together note `event` while `story` is played.
    fn count(&mut self, event: &str, story: impl FnOnce(&mut Self) -> Result<()>) -> Result<u64> {
        let noted = |world: &mut Self| -> u64 {
            let count = |edge| world.status(edge).events.get(event).copied().unwrap_or(0);
            every(1, 0).into_iter().map(count).sum()
        };
        let before = noted(self);
        story(self)?;
        Ok(noted(self) - before)
    }

    fn starve_all(&mut self, turn_ms: u64) {
        self.edges.iter_mut().for_each(|node| node.turn_ms = turn_ms);
    }
}

const CARRIER: EdgeId = EdgeId(60);

#[test]
fn edges_that_all_run_late_keep_their_links() -> Result<()> {
    let mut world = tall()?;
    world.starve_all(4000);
    world.run_for(30_000)?;
    for _ in 0..300 {
        world.run_for(100)?;
        assert!(world.status(CARRIER).links.iter().all(|link| link.1), "a link is given up");
    }
    world.starve_all(0);
    world.run_for(10_000)?;
    every(1, 0)
        .into_iter()
        .try_for_each(|edge| world.calls_lists_current(edge).map(|it| assert!(it)))
}

#[test]
fn a_new_contact_after_a_split_does_not_ask_for_the_whole_state() -> Result<()> {
    let mut world = tall()?;
    world.cut_off(&every(2, 0));
    // The two keepers that make each of the 34 ledgers' pacts ask each other.
    assert_eq!(world.count("questions_answered", |world| world.run_for(20_000))?, 68);
    Ok(())
}
