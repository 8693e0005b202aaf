//! Plays a history, then heals it and checks that everything converges.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context as _, Result, ensure};
use driftwood_flow::{Catalog, Definition, Key, RelationId, Replica, ViewState};
use driftwood_lattice::{Lattice as _, laws};
use rand::{RngExt as _, seq::SliceRandom as _};

use super::{
    damage,
    dice::Dice,
    history::{Event, History, REPLICAS},
    holders::Follower,
    model::Operations,
    previews,
    reached::Reached,
    reads::Checker,
    site::Site,
};

/// The laws are checked on every triple of this many samples.
const LAW_SAMPLES: usize = 4;

/// Fails at the first thing that a replica or a holder gets wrong.
pub fn play(history: &History, reached: &Reached) -> Result<()> {
    let mut world = World::after(history, reached)?;
    world.check_catalog_laws()?;
    for &relation in &world.checker.relations {
        previews::check(&world.sites[0].replica, &world.sites[1].replica, relation, reached)
            .with_context(|| format!("a preview of {relation:?}"))?;
    }
    world.heal().context("when healed")?;

    let (variables, views) = world.variables_and_views();
    for &view in &views {
        world.check_view_laws(view).with_context(|| format!("the state of {view:?}"))?;
        for lossy in [false, true] {
            (world.scramble(&[view], &[view], lossy))
                .with_context(|| format!("{view:?} on a holder, out of order, lossy: {lossy}"))?;
        }
    }
    world.scramble(&views, &views, false).context("a holder of every view, out of order")?;
    let all = world.checker.relations.clone();
    world.scramble(&variables, &all, true).context("a holder of the variables, out of order")?;
    world.scramble(&all, &all, true).context("a holder of everything, out of order")
}

/// Plays a history, and then sends its replicas and some holders damaged copies of what they sent.
pub fn play_then_damage(history: &History, reached: &Reached) -> Result<()> {
    let mut world = World::after(history, reached)?;
    let states = world.sites.iter().map(|site| site.replica.catalog());
    let catalogs: Vec<_> =
        world.log.iter().map(|(delta, _)| delta).chain(states).cloned().collect();
    let (_, views) = world.variables_and_views();
    damage::catalogs(&mut world.sites[0].replica, &catalogs, &mut world.dice, reached);
    for held in [views, world.checker.relations.clone()] {
        damage::view_states(&world.checker.app, &world.pieces(&held), &mut world.dice, reached);
    }
    Ok(())
}

struct World<'a> {
    sites: Vec<Site>,
    /// Every transaction so far.
    log: Vec<(Catalog, Operations)>,
    checker: Checker<'a>,
    dice: Dice,
}

impl<'a> World<'a> {
    fn after(history: &'a History, reached: &'a Reached) -> Result<Self> {
        let mut world = Self::new(history, reached)?;
        for (number, (at, event)) in history.events.iter().enumerate() {
            world.happen(*at, event).with_context(|| format!("event {number}"))?;
        }
        Ok(world)
    }

    /// Replica 0 publishes everything from the start. The others publish a view once they are
    /// asked to, and replica 2 maintains none until it is watched.
    fn new(history: &'a History, reached: &'a Reached) -> Result<Self> {
        let checker = Checker::new(history, reached);
        let mut world =
            Self { sites: vec![], log: vec![], checker, dice: Dice::new(!history.seed) };
        let (variables, views) = world.variables_and_views();
        for number in 0..REPLICAS {
            let app = Arc::clone(&world.checker.app);
            let mut maintained = BTreeSet::from_iter(variables.iter().copied());
            let replica = if number == 2 {
                Replica::inputs_only(app)
            } else {
                maintained.extend(&views);
                Replica::new(app)
            };
            world.sites.push(Site::new(replica, world.dice.random(), maintained));
        }
        for &relation in &world.checker.relations {
            world.sites[0].publish(relation)?;
        }
        Ok(world)
    }

    fn variables_and_views(&self) -> (Vec<RelationId>, Vec<RelationId>) {
        let Checker { app, relations, .. } = &self.checker;
        relations.iter().partition(|&&id| !matches!(app[id].definition, Definition::View(_)))
    }

    /// Counts round, since shrinking takes views away.
    fn view_at(&self, place: usize) -> Option<RelationId> {
        self.variables_and_views().1.into_iter().cycle().nth(place)
    }

    fn happen(&mut self, at: usize, event: &Event) -> Result<()> {
        let reached = self.checker.reached;
        match event {
            Event::Edit(edits) => {
                let made = self.sites[at].edit(edits)?;
                reached.note("a long transaction is refused", edits.len() > 1 && made.is_none());
                self.log.extend(made);
            }
            Event::Raise(tally, key, level) => {
                let site = &mut self.sites[at];
                site.replica.raise(*tally, key, *level);
                site.inputs.raise(*tally, key, *level);
                let level = site.replica.level(*tally, key);
                ensure!(level == site.inputs.level(*tally, key), "the level is {level:?}");
            }
            Event::Deliver(ages) => {
                let mut batch = Catalog::default();
                for (delta, operations) in ages.iter().filter_map(|&n| self.log.iter().nth_back(n))
                {
                    reached.note(
                        "a delta is repeated",
                        self.sites[at].replica.catalog().covers(delta),
                    );
                    batch.merge(delta);
                    self.sites[at].inputs.hear(operations, reached);
                }
                self.sites[at].merge(&batch)?;
            }
            Event::Repair { from } => {
                let mine = self.sites[at].replica.catalog();
                let repair = self.sites[*from].replica.catalog().since(mine.seen());
                reached.note("a lost delta is repaired", !mine.covers(&repair));
                self.catch_up(at, *from, &repair)?;
            }
            Event::Copy { from } => {
                self.catch_up(at, *from, &self.sites[*from].replica.catalog().clone())?;
            }
            Event::Publish(place) => {
                self.view_at(*place).map_or(Ok(()), |view| self.sites[at].publish(view))?;
            }
            Event::Watch(place) => {
                let Some(view) = self.view_at(*place) else { return Ok(()) };
                self.sites[at].watch(view, &mut self.checker)?;
            }
            Event::Step => self.sites[at].step(&mut self.checker)?,
        }
        Ok(())
    }

    /// Merges `news`, after which replica `at` must know all that replica `from` does.
    fn catch_up(&mut self, at: usize, from: usize, news: &Catalog) -> Result<()> {
        let full_merge =
            self.sites[at].replica.catalog().joined(self.sites[from].replica.catalog());
        let theirs = self.sites[from].inputs.clone();
        self.sites[at].merge(news)?;
        self.sites[at].inputs.hear(&theirs.operations, self.checker.reached);
        ensure!(*self.sites[at].replica.catalog() == full_merge, "a repair is not a full merge");
        theirs.levels.into_iter().try_for_each(|((tally, key), level)| {
            self.happen(at, &Event::Raise(tally, Key::new(key), level))
        })
    }

    fn heal(&mut self) -> Result<()> {
        for at in (0..REPLICAS).cycle().take(2 * REPLICAS) {
            self.happen(at, &Event::Repair { from: (at + REPLICAS - 1) % REPLICAS })?;
            self.happen(at, &Event::Step)?;
        }
        let first = self.sites[0].replica.catalog();
        ensure!(self.sites.iter().all(|it| it.replica.catalog() == first), "catalogs differ");
        Ok(())
    }

    fn check_catalog_laws(&mut self) -> Result<()> {
        let deltas: Vec<_> = self.log.iter().map(|(delta, _)| delta.clone()).collect();
        let states: Vec<_> = self.sites.iter().map(|it| it.replica.catalog().clone()).collect();
        laws::check_deltas(&deltas, &states, self.dice.random())?;
        let mut samples = self.shuffled(deltas);
        samples.truncate(LAW_SAMPLES - 2);
        Ok(laws::check(&[&samples, &states[..2]].concat())?)
    }

    fn check_view_laws(&mut self, view: RelationId) -> Result<()> {
        let pieces = self.shuffled(self.pieces(&[view]));
        let pieces: Vec<_> = pieces.into_iter().map(|(_, piece)| piece).collect();
        let followers = self.sites.iter().filter_map(|site| site.followers.get(&view));
        let states: Vec<_> = followers.map(|follower| follower.state(view).clone()).collect();
        laws::check_deltas(&pieces, &states, self.dice.random())?;
        let samples: Vec<_> = pieces.chunks(2).take(LAW_SAMPLES).map(ViewState::join_all).collect();
        let note = |case, happened| self.checker.reached.note(case, happened);
        note("a view carries a shadow", samples.iter().any(|it| !it.shadows().is_empty()));
        note("a view carries a bound", samples.iter().any(|it| !it.bounds().is_empty()));
        note("a view carries a death", samples.iter().any(|it| !it.dead().is_empty()));
        Ok(laws::check(&samples)?)
    }

    /// Sends a new holder what every replica ever published of `held`, in any order and any number
    /// of times. If `lossy`, half is lost, and one replica's last state makes up for it.
    fn scramble(&mut self, held: &[RelationId], read: &[RelationId], lossy: bool) -> Result<()> {
        let mut pieces = Vec::new();
        for piece in self.pieces(held) {
            let copies = if lossy { [0, 0, 1, 2] } else { [1, 1, 1, 2] };
            pieces.extend(std::iter::repeat_n(piece, self.dice.one_of(&copies)));
        }
        for &relation in held.iter().filter(|_| lossy) {
            let site = &mut self.sites[self.dice.random_range(0..REPLICAS)];
            pieces.push((relation, site.replica.publish(relation)));
        }
        let mut follower = Follower::new(&self.checker.app);
        for &relation in read.iter().filter(|_| self.dice.random_bool(0.5)) {
            follower.watch_early(relation);
        }
        for (relation, piece) in self.shuffled(pieces) {
            follower.merge(relation, &piece)?;
            if self.dice.random_bool(0.2) {
                follower.step()?;
                follower.check_midway(&mut self.checker).context("midway")?;
            }
        }
        follower.step()?;
        for &relation in read {
            let expected = self.checker.expected(&self.sites[0].inputs, relation)?;
            follower.check(&mut self.checker, relation, &expected)?;
        }
        Ok(())
    }

    fn pieces(&self, relations: &[RelationId]) -> Vec<(RelationId, ViewState)> {
        let published = self.sites.iter().flat_map(|site| &site.published);
        published.filter(|(relation, _)| relations.contains(relation)).cloned().collect()
    }

    fn shuffled<T>(&mut self, mut items: Vec<T>) -> Vec<T> {
        items.shuffle(&mut *self.dice);
        items
    }
}
