//! What a phone may hold: only what is safe or its own, never less than before, and in the end
//! just what the edges show.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use driftwood_flow::{RelationId, Replica, Row};
use driftwood_lattice::{DotSet, Lattice, Level};
use driftwood_protocol::device::Device;

use super::{
    copies::Name,
    days::key_of,
    phones::{Phone, Tables},
    record::{Claim, Effect, Place, Probe, Reading},
    rows,
    schema::{WIDEST, relation},
    world::World,
};

impl World {
    /// Moves a phone on to what it shows now. It `has_reset` if it has announced so since it was
    /// last read.
    pub fn advance_phone(&mut self, number: usize, next: Reading, has_reset: bool) -> Result<()> {
        self.check_counts_are_safe(number, &next)?;
        self.check_edits_are_safe(number, &next, has_reset)?;
        if has_reset {
            self.check_reset(number, &next)?;
            self.phones[number].folder.reading = Reading::default();
        }
        self.phones[number].folder.reading.advance(next)
    }

    fn check_counts_are_safe(&self, number: usize, next: &Reading) -> Result<()> {
        let folder = &self.phones[number].folder;
        let claims = self.record.claims.iter().enumerate();
        let allowed =
            claims.filter(|(at, it)| it.copies.has_been_safe() || folder.wrote.contains(at));
        let ceilings = raised(BTreeMap::new(), allowed.map(|(_, claim)| claim.effect));
        for (place @ &(tally, key), level) in &next.levels {
            let ceiling = ceilings.get(place).copied().unwrap_or_default();
            // Each digit of a probe is one write, so a greater safe write cannot cover for it.
            let has_unsafe_digit = Probe::are_at(*place) && level.up & !ceiling.up != 0;
            ensure!(
                ceiling.covers(level) && !has_unsafe_digit,
                "{}[{key}] is {level:?}, but its own writes and the safe ones come to {ceiling:?}",
                WIDEST[tally].name
            );
        }
        Ok(())
    }

    fn check_edits_are_safe(&self, number: usize, next: &Reading, has_reset: bool) -> Result<()> {
        let Phone { device, folder, .. } = &self.phones[number];
        let states = device.subscribed().map(|id| device.holder().state(id));
        let derivations = states.flat_map(|state| state.carriers().flatten());
        let shown = DotSet::from_iter(derivations.flat_map(|it| it.support.iter()));
        for claim in self.record.claims.iter().filter(|claim| !claim.copies.has_been_safe()) {
            let is_shown = matches!(&claim.name, Some(Name::Edit(dots)) if dots.intersects(&shown));
            ensure!(!is_shown, "it shows {:?}, which only one edge has had", claim.name);
        }
        for id in folder.reading.tracers_not_in(next).filter(|_| !has_reset) {
            let is_delete =
                |claim: &&Claim| matches!(claim.effect, Effect::Deletes(it) if it == id);
            let mut deletes = self.record.claims.iter().filter(is_delete);
            let is_safe = deletes.any(|claim| claim.copies.has_been_safe());
            ensure!(is_safe, "it has dropped tracer {id}, whose delete no two edges have had");
        }
        Ok(())
    }

    /// A reset needs a real loss, and reads may go back in it only if the phone had what was lost.
    fn check_reset(&mut self, number: usize, next: &Reading) -> Result<()> {
        self.tell_story(format!("phone {number} resets"));
        self.note_path("phones_reset");
        let folder = &self.phones[number].folder;
        // A restore starts every phone afresh, once. Any row may rest on a version of the application.
        let is_for_restore = self.record.is_restored && !folder.is_past_restore;
        if is_for_restore || !folder.versions.is_disjoint(&self.record.lost_versions) {
            return Ok(());
        }
        let claims = self.record.claims.iter().enumerate();
        let lost = claims.filter(|&(at, claim)| match folder.wrote.contains(&at) {
            true if claim.is_in_doubt || self.record.shares_stamp(claim) => true,
            // `retire --gone` says not to wait for that edge, though it may yet bring the write back.
            _ => claim.copies.was_out_of_reach || self.record.is_safe_and_lost(claim),
        });
        let lost = Vec::from_iter(lost.map(|(_, claim)| claim));
        ensure!(!lost.is_empty(), "it resets, though nothing safe has left the edges' disks");
        // A reset takes a step for each piece, and what was lost may have gone in an earlier one.
        if folder.had_a_loss || lost.iter().any(|claim| self.may_hold(number, claim)) {
            self.phones[number].folder.had_a_loss = true;
            return Ok(());
        }
        let advanced = folder.reading.clone().advance(next.clone());
        advanced.context("it had nothing that is lost, but goes back in a reset")
    }

    /// Whether a phone may have been sent a write, or made it.
    fn may_hold(&self, number: usize, claim: &Claim) -> bool {
        let folder = &self.phones[number].folder;
        let is_above_zero =
            |place| folder.reading.levels.get(&place).is_some_and(|it| *it != Level::default());
        match &claim.name {
            Some(Name::Edit(dots)) => dots.intersects(&folder.offered),
            _ if matches!(claim.effect, Effect::Row(_)) => true,
            _ => claim.effect.place().is_some_and(is_above_zero),
        }
    }

    /// A phone that is current has exactly the rows that its edge's tables give under its own counts,
    /// whichever sides of a partition it has met. So the edge has every edit that the phone has shown.
    ///
    /// `served` are those tables, at each reply. Nothing is judged if they changed during the sync.
    pub fn check_rows_are_exact(&mut self, number: usize, served: &[Option<Tables>]) -> Result<()> {
        let Some(replica) = self.replica_that_served(number, served) else { return Ok(()) };
        let device = &self.phones[number].device;
        device.subscribed().try_for_each(|id| compare_rows(device, &replica, id))?;
        self.note_path("current_phones_compared");
        Ok(())
    }

    /// Even a phone that is not current has dropped each key that its edge does not list, unless it has
    /// a derivation of that key in which the edge knows no dot to be dead, or lacks a dot. The latter is a known issue.
    pub fn check_removals_have_arrived(
        &mut self,
        number: usize,
        served: &[Option<Tables>],
    ) -> Result<()> {
        let Some(mut replica) = self.replica_that_served(number, served) else { return Ok(()) };
        let (device, catalog) = (&self.phones[number].device, replica.catalog());
        let tables =
            ["contracts", "campaigns", "tracers", "offers"].map(|it| catalog.table(relation(it)));
        let dead = DotSet::join_all(tables.map(|table| table.dead()));
        let seen = catalog.seen().clone();
        // In these, a row and its derivations begin with the same key.
        let keyed = ["campaigns", "tracers", "live", "ads", "offered", "own_tracers"].map(relation);
        let is_sliced = |id| served.iter().flatten().any(|it| it.app.is_sliced(id));
        // No edge tells a phone anything of the slice of its earlier claims.
        let is_moving = |id| is_sliced(id) && self.phones[number].may_show_earlier_slices();
        for id in device.subscribed().filter(|&id| keyed.contains(&id) && !is_moving(id)) {
            let (published, ended) = (replica.publish(id), device.holder().state(id).dead());
            let derivations = device.holder().state(id).carriers().flatten();
            let alive = derivations.filter(|it| {
                !it.support.iter().any(|dot| dead.contains(dot))
                    || it.support.iter().any(|dot| !seen.contains(dot))
            });
            // It is no removal if the edge hides a row for a contest of inserts that the phone has seen ended.
            // The holder of a slice cannot tell which those are.
            let stale = published
                .shadows()
                .iter()
                .filter(|it| is_sliced(id) || ended.contains(it.0) || ended.contains(it.1));
            let stale = DotSet::from_iter(stale.map(|&(loser, _)| loser));
            let hidden = published
                .carriers()
                .flatten()
                .filter(|it| it.support.iter().any(|dot| stale.contains(dot)));
            let excused =
                alive.chain(hidden).map(|it| it.row.clone()).chain(replica.read(id).iter());
            let excused = BTreeSet::from_iter(excused.map(|row| row[0].clone()));
            for row in device.holder().read(id).into_iter().flat_map(|rows| rows.iter()) {
                let name = &WIDEST[id].name;
                ensure!(
                    excused.contains(&row[0]),
                    "its {name} keeps {row:?}, which its edge has removed"
                );
            }
        }
        self.note_path("phones_that_are_not_current_compared");
        Ok(())
    }

    /// The tables that `served` a whole sync, under the phone's counts.
    fn replica_that_served(&mut self, number: usize, served: &[Option<Tables>]) -> Option<Replica> {
        let Tables { app, catalog } = served.last()?.as_ref()?;
        let is_same =
            |it: &Tables| it.catalog.seen() == catalog.seen() && it.app.digest() == app.digest();
        let model = self.model_for(number, app);
        let Phone { device, folder, .. } = &self.phones[number];
        let follows = device.subscribed().all(|id| app.get(id).is_some());
        if !follows || !served.iter().all(|it| it.as_ref().is_some_and(is_same)) {
            return None;
        }
        let mut replica = Replica::new(model);
        replica.set_calendar(device.holder().calendar());
        replica.merge(catalog);
        for &(tally, key) in folder.reading.levels.keys().filter(|it| app.get(it.0).is_some()) {
            let key = key_of((tally, key));
            replica.raise(tally, &key, device.holder().level(tally, &key));
        }
        replica.step();
        Some(replica)
    }

    /// Notes how many phones are left with a write that no edge has any more.
    pub fn note_phones_ahead(&mut self, claim: usize) {
        let claim = &self.record.claims[claim];
        let path =
            if claim.stamp().is_some() { "lost_counts_on_phones" } else { "lost_edits_on_phones" };
        let phones = (0..self.phones.len()).filter(|&number| self.may_hold(number, claim)).count();
        (0..phones).for_each(|_| self.note_path(path));
    }

    /// A phone that has synced with edges that agree equals them, whatever was lost before, but for
    /// its own updates that are still on their way, and the totals that it `may_lack`.
    pub fn judge_phone(
        &mut self,
        number: usize,
        edges: &Reading,
        on_the_way: &BTreeSet<usize>,
        may_lack: &BTreeSet<Place>,
    ) -> Result<()> {
        // Where it may lack a total, its rows must follow from as much of that as it has.
        let mut due = edges.clone();
        for (&place, level) in due.levels.iter_mut().filter(|it| may_lack.contains(it.0)) {
            let held = self.phones[number].folder.reading.level(place);
            *level = Level { up: level.up.min(held.up), down: level.down.min(held.down) };
        }
        let is_modelled = self.mix.has_slices || !may_lack.is_empty();
        let sliced = is_modelled.then(|| self.model_of_edges(number, &due)).transpose()?;
        let replica = sliced.as_ref().map_or_else(|| self.first_replica(), Ok)?;
        let Phone { device, folder, .. } = &self.phones[number];
        if self.mix.has_rows && on_the_way.is_empty() {
            rows::compare_forms(device, replica)?;
        }
        let on_the_way = on_the_way.iter().map(|&claim| self.record.claims[claim].effect);
        let ceilings = raised(edges.levels.clone(), on_the_way);
        let mut ahead = BTreeSet::new();
        for (place @ &(tally, key), level) in &folder.reading.levels {
            let (name, theirs) = (&WIDEST[tally].name, edges.levels[place]);
            if self.phones[number].is_outside_slices(*place) {
                continue;
            }
            let is_explained = ceilings[place].covers(level);
            ensure!(is_explained, "its {name}[{key}] is {level:?}, and the edges' {theirs:?}");
            ahead.extend((!theirs.covers(level)).then_some(tally));
        }
        let app = replica.app();
        for id in device.subscribed().filter(|&id| app.get(id).is_some()) {
            let is_ahead = app.variables_of(id).iter().any(|variable| ahead.contains(variable));
            if !is_ahead {
                compare_rows(device, replica, id)?;
            }
        }
        Ok(())
    }

    fn first_replica(&self) -> Result<&Replica> {
        let first = self.layout.edges().find_map(|edge| self.edge(edge));
        Ok(first.context("every edge is down")?.replica())
    }

    /// What the edges' tables and counts give for the phone's claims.
    fn model_of_edges(&mut self, number: usize, edges: &Reading) -> Result<Replica> {
        let app = self.first_replica()?.app().clone();
        let mut model = Replica::new(self.model_for(number, &app));
        model.set_calendar(self.first_replica()?.calendar());
        model.merge(self.first_replica()?.catalog());
        edges
            .levels
            .iter()
            .for_each(|(&(tally, key), &it)| model.raise(tally, &key_of((tally, key)), it));
        model.step();
        Ok(model)
    }
}

/// A game reads in the columns that it was built with.
fn compare_rows(device: &Device, replica: &Replica, id: RelationId) -> Result<()> {
    let (app, built) = (replica.app(), device.holder().app());
    if app.table_fed_by(id).is_some() {
        return rows::compare_feed(device, replica);
    }
    let Some(rows) = device.holder().read(id) else { return Ok(()) };
    // A game that is ahead of its edge has columns that the edge lacks.
    let columns = built[id].columns.iter().enumerate();
    let (my_places, places): (Vec<_>, Vec<_>) =
        columns.filter_map(|(at, it)| Some((at, app[id].column(&it.name)?))).unzip();
    let shown = |row: Row, places: &[usize]| {
        Row::new(Vec::from_iter(places.iter().map(|&at| row[at].clone())))
    };
    let theirs =
        Vec::from_iter(BTreeSet::from_iter(replica.read(id).iter().map(|it| shown(it, &places))));
    let mine = Vec::from_iter(rows.iter().map(|it| shown(it, &my_places)));
    let name = &built[id].name;
    ensure!(mine == theirs, "its {name} is {mine:?}, and the edges' {theirs:?}");
    Ok(())
}

/// What `levels` come to after these writes.
pub(super) fn raised(
    mut levels: BTreeMap<Place, Level>,
    effects: impl Iterator<Item = Effect>,
) -> BTreeMap<Place, Level> {
    for effect in effects {
        match effect {
            Effect::Adds(place, Level { up, down }) => {
                let level = levels.entry(place).or_default();
                *level = Level { up: level.up + up, down: level.down + down };
            }
            Effect::Reaches(place, level) => _ = levels.entry(place).or_default().merge(&level),
            _ => {}
        }
    }
    levels
}
