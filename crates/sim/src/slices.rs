//! Phones that hold slices, and whose claims change.
//!
//! The model of a slice is the same SQL with the claims written in as literals. That is an ordinary
//! view, so none of the code that slices has a part in it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Result, ensure};
use driftwood_flow::{App, Claims, Edit, RelationId, Row, TallyOp, Value};
use driftwood_protocol::{EdgeId, Write, device::Identity};
use rand::RngExt;

use super::{
    dice::Rng,
    phones::Phone,
    record::{Effect, Place},
    schema::{KEYS, relation},
    world::World,
};

const GAMES: i64 = 3;

/// The models that have been compiled, by the digest of the sliced file and the game.
#[derive(Default)]
pub(super) struct Models(BTreeMap<(u64, i64), Arc<App>>);

/// What the simulation knows of the slices in a phone's folder.
#[derive(Clone, Default)]
pub(super) struct SliceHistory {
    /// The games that it has had since a sync last ended current. The slices that show are of these.
    games: BTreeSet<i64>,
    /// Whether it has ever had another game.
    has_moved: bool,
    /// The levels that its rows depend on.
    needed: BTreeSet<Place>,
    tracers: BTreeSet<i64>,
    /// The tracers that it has dropped under its present claims.
    dropped: BTreeSet<i64>,
}

impl SliceHistory {
    /// Whether its slices may still be those of earlier claims.
    pub fn is_moving(&self) -> bool {
        self.games.len() > 1
    }
}

impl Phone {
    fn game(&self) -> Option<i64> {
        self.identity.claims.text(&["game"])?.parse().ok()
    }

    /// Notes that all its slices are those of its present claims.
    pub fn note_slices_arrived(&mut self) {
        self.folder.slices.games = self.game().into_iter().collect();
    }

    /// Whether only other slices read the level at `place`, so that no edge will tell it if that is lost.
    pub fn is_outside_slices(&self, place: Place) -> bool {
        ["taps", "plays"].map(relation).contains(&place.0) && !self.depends_on(place)
    }

    /// Whether some row that it holds depends on the level at `place`.
    fn depends_on(&self, (tally, key): Place) -> bool {
        let holder = self.device.holder();
        let has_row = |view: &&str| {
            holder.state(relation(view)).carriers().flatten().any(|it| it.row[0] == key.into())
        };
        let holds = |name| self.device.subscribed().any(|it| it == relation(name));
        match () {
            () if tally == relation("taps") => ["targeted", "offered"].iter().any(has_row),
            () if tally == relation("plays") => holds("own_plays") && self.game() == Some(key),
            () if tally == relation("impressions") => {
                // One form of `ads` reads no count, and so is sent none.
                let is_gated = !holder.state(relation("ads")).bounds().is_empty();
                holds("impressions") || is_gated && has_row(&"ads")
            }
            () => true,
        }
    }
}

impl World {
    /// `identity`, with the claims of some game if the history has slices.
    pub fn with_any_game(&mut self, identity: Identity) -> Identity {
        if !self.mix.has_slices {
            return identity;
        }
        let game = self.rng.random_range(0..GAMES);
        let claims = Claims::new(identity.subject()).with("game", game).with("name", name_of(game));
        Identity { claims, ..identity }
    }

    /// Sometimes gives the phone other claims, or has it write what only slices read. Says whether it did.
    pub fn use_slices(&mut self, number: usize) -> Result<bool> {
        if !self.mix.has_slices || self.rng.random_bool(0.8) {
            return Ok(false);
        }
        if !self.befalls("claims_changed", 0.3) {
            let op = random_tap(&mut self.rng);
            return self.write_on_phone(number, op).map(|()| true);
        }
        let identity = self.with_any_game(self.phones[number].identity.clone());
        self.tell_story(format!("phone {number} now has {:?}", identity.claims));
        let phone = &mut self.phones[number];
        (phone.identity, phone.current_from, phone.synced_from) = (identity, None, None);
        if self.rng.random_bool(0.3) {
            return self.relaunch(number).map(|()| true);
        }
        phone.device.identify(&mut phone.folder.disk, &phone.identity)?;
        self.commit_phone(number).map(|_| true)
    }

    /// Sometimes has an operator write what only slices read. Says whether one did.
    pub fn operate_slices(&mut self, edge: EdgeId) -> bool {
        if !self.mix.has_slices || self.rng.random_bool(0.65) {
            return false;
        }
        let write = match self.rng.random_bool(0.2) {
            true => {
                let op = random_tap(&mut self.rng);
                self.tally_write(op)
            }
            false => (Write::Table(random_targeting(&mut self.rng)), None),
        };
        let is_retried = self.rng.random_bool(0.5);
        self.write_at(edge, write, is_retried);
        true
    }

    /// The application whose whole views are the phone's slices of those of `app`.
    pub fn model_for(&mut self, number: usize, app: &Arc<App>) -> Arc<App> {
        let Some(game) = self.phones[number].game() else { return app.clone() };
        let compile = || {
            let sql = app.source().replace("auth.jwt()->>'game'", &game.to_string());
            let sql = sql.replace("auth.jwt()->>'name'", &format!("'{}'", name_of(game)));
            Arc::new(App::from_sql(&sql).expect("a literal may stand wherever a claim does"))
        };
        self.models.0.entry((app.digest(), game)).or_insert_with(compile).clone()
    }

    /// Whether the phone's slice reflects `effect`, if that is the edit of one of its game's tracers.
    pub fn slice_shows(&self, number: usize, effect: Effect) -> bool {
        let phone = &self.phones[number];
        let has = |id| phone.folder.slices.tracers.contains(&id);
        match effect {
            Effect::Inserts(id) if phone.game() == Some(id % GAMES) => {
                has(id) || self.record.doomed.contains(&id)
            }
            Effect::Deletes(id) => !has(id),
            _ => true,
        }
    }

    /// Checks a phone's slices after a commit: each is of one game, and under the same claims no row
    /// leaves without a safe delete, or comes back.
    pub fn check_slices(&mut self, number: usize, has_reset: bool) -> Result<()> {
        let phone = &mut self.phones[number];
        let Some(game) = phone.game() else { return Ok(()) };
        let rows = phone.device.holder().read(relation("own_tracers"));
        let tracers = rows.iter().flat_map(|rows| rows.iter()).filter_map(|row| row[0].as_int());
        let (tracers, history) = (BTreeSet::from_iter(tracers), &mut phone.folder.slices);
        history.games.insert(game);
        history.has_moved |= history.is_moving();
        let games = BTreeSet::from_iter(tracers.iter().map(|id| id % GAMES));
        ensure!(games.len() < 2 && games.is_subset(&history.games), "it has tracers {tracers:?}");

        let before = std::mem::replace(&mut history.tracers, tracers);
        if has_reset || history.is_moving() {
            history.dropped.clear();
        } else {
            for &id in before.difference(&history.tracers) {
                let is_deleted = self.record.claims.iter().any(|claim| {
                    matches!(claim.effect, Effect::Deletes(it) if it == id)
                        && claim.copies.has_been_safe()
                });
                ensure!(is_deleted, "its slice has dropped tracer {id}, which has no safe delete");
                history.dropped.insert(id);
            }
            let back = &history.tracers & &history.dropped;
            ensure!(back.is_empty(), "removed tracers came back into its slice: {back:?}");
        }

        // When a slice replaces another, or a whole view, the levels that no row needs are erased.
        let may_have_erased = history.has_moved || self.mix.has_upgrades;
        let needed = self.record.ceilings.keys().copied().filter(|&place| phone.depends_on(place));
        let (needed, folder) = (BTreeSet::from_iter(needed), &mut phone.folder);
        let were_needed = std::mem::replace(&mut folder.slices.needed, needed);
        let has_stayed =
            |place: &Place| were_needed.contains(place) && folder.slices.needed.contains(place);
        folder.reading.levels.retain(|place, _| !may_have_erased || has_stayed(place));
        Ok(())
    }
}

fn name_of(game: i64) -> String {
    format!("game{game}")
}

fn random_tap(rng: &mut Rng) -> (RelationId, i64, TallyOp) {
    let (name, keys) = if rng.random_bool(0.7) { ("taps", KEYS) } else { ("plays", GAMES) };
    (relation(name), rng.random_range(0..keys), TallyOp::Add(rng.random_range(1..6)))
}

fn random_targeting(rng: &mut Rng) -> Edit {
    let (targets, offers) = (relation("targets"), relation("offers"));
    let (target, offer) = (rng.random_range(0..2 * KEYS), rng.random_range(0..KEYS));
    let (game, cap) = (Value::Int(rng.random_range(0..GAMES)), Value::Int(rng.random_range(1..30)));
    let games = Vec::from_iter((0..GAMES).filter(|_| rng.random_bool(0.6)).map(name_of));
    let games = Value::from(games.join(",").as_str());
    let payload = Value::from(&[rng.random::<u8>(); 48][..]);
    let update = |table, key: i64, column, value| Edit::Update {
        table,
        key: key.into(),
        columns: vec![(column, value)],
    };
    match rng.random_range(0..14) {
        0..=4 => {
            Edit::Insert { table: targets, row: Row::new([target.into(), game, offer.into()]) }
        }
        5 => update(targets, target, 1, game),
        6 | 7 => Edit::Delete { table: targets, key: target.into() },
        8 | 9 => Edit::Insert { table: offers, row: Row::new([offer.into(), games, cap, payload]) },
        10 => update(offers, offer, 1, games),
        11 => update(offers, offer, 2, cap),
        12 => update(offers, offer, 3, payload),
        _ => Edit::Delete { table: offers, key: offer.into() },
    }
}
