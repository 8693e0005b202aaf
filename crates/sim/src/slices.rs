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
use driftwood_lattice::{DotSet, Lattice};
use driftwood_protocol::{EdgeId, SyncReply, VersionId, Write, device::Identity};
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
    /// The games for which it has had replies since a sync last ended current. Its slices are of these.
    games: BTreeSet<i64>,
    /// The digests of the SQL files that it has followed or been sent in that time.
    files: BTreeSet<u64>,
    /// Those of its last request and reply.
    last_files: BTreeSet<u64>,
    /// The levels that no row needed while a slice was being replaced. The next launch may lack them.
    erasable: BTreeSet<Place>,
    /// The phone, and its launch, in which it was last checked. A clone is another phone.
    launch: Option<(usize, u32)>,
    /// The removed dots that it knew then, leaving out those of `ads`.
    dead_beside_ads: DotSet,
    tracers: BTreeSet<i64>,
    /// The tracers that it has dropped from the slice that shows.
    dropped: BTreeSet<i64>,
}

impl Phone {
    fn game(&self) -> Option<i64> {
        self.identity.claims.text(&["game"])?.parse().ok()
    }

    /// Whether its slices may still be those of earlier claims.
    pub fn may_show_earlier_slices(&self) -> bool {
        self.folder.slices.games.iter().any(|&game| Some(game) != self.game())
    }

    /// Notes a reply to a request that was made under the SQL file `followed`.
    pub fn note_reply(&mut self, followed: VersionId, reply: &SyncReply) {
        let (game, history) = (self.game(), &mut self.folder.slices);
        history.games.extend(game);
        let sent = reply.version.iter().map(|it| it.id);
        history.last_files = sent.chain([followed]).map(|it| it.digest).collect();
        history.files.extend(&history.last_files);
    }

    /// Notes that all its slices are those of its present claims.
    pub fn note_slices_arrived(&mut self) {
        self.folder.slices.games = self.game().into_iter().collect();
        self.folder.slices.files = self.folder.slices.last_files.clone();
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

    /// Whether a SQL file that the phone has lately had slices `ads`.
    fn may_slice_ads(&self, number: usize) -> bool {
        let Phone { device, folder, .. } = &self.phones[number];
        let mut files = folder.slices.files.iter().copied().chain([device.holder().app().digest()]);
        files.any(|digest| self.record.files_that_slice_ads.contains(&digest))
    }

    /// The removed dots that the phone knows of. A slice has none, so it may forget those of `ads`
    /// when that becomes one.
    pub fn read_dead_dots(&mut self, number: usize) -> Result<DotSet> {
        let (ads, may_slice_ads) = (relation("ads"), self.may_slice_ads(number));
        let Phone { device, folder, .. } = &mut self.phones[number];
        let dead_of = |id| device.holder().state(id).dead();
        let others = DotSet::join_all(device.subscribed().filter(|&id| id != ads).map(dead_of));
        let before = std::mem::replace(&mut folder.slices.dead_beside_ads, others.clone());
        // A dot that `ads` still knows must not cover for its loss elsewhere.
        let is_checked = self.mix.has_slices && self.mix.has_upgrades;
        ensure!(
            !is_checked || folder.resets < device.resets() || others.covers(&before),
            "phone {number} has forgotten the removed dots {:?}",
            before.difference(&others)
        );
        if may_slice_ads {
            folder.reading.dots = folder.reading.dots.intersection(&before);
            return Ok(others);
        }
        Ok(others.joined(dead_of(ads)))
    }

    /// Checks a phone's slices after a commit: each is of one game, only that of the present claims
    /// gains rows, and until another replaces it no row leaves without a safe delete, or comes back.
    pub fn check_slices(&mut self, number: usize, has_reset: bool) -> Result<()> {
        let phone = &mut self.phones[number];
        let Some(game) = phone.game() else { return Ok(()) };
        let is_moving = phone.may_show_earlier_slices();
        let rows = phone.device.holder().read(relation("own_tracers"));
        let tracers = rows.iter().flat_map(|rows| rows.iter()).filter_map(|row| row[0].as_int());
        let (tracers, history) = (BTreeSet::from_iter(tracers), &mut phone.folder.slices);
        let games_of = |ids: &BTreeSet<i64>| BTreeSet::from_iter(ids.iter().map(|id| id % GAMES));
        let games = games_of(&tracers);
        ensure!(games.len() < 2 && games.is_subset(&history.games), "it has tracers {tracers:?}");
        let foreign = tracers.difference(&history.tracers).find(|&id| id % GAMES != game);
        ensure!(foreign.is_none(), "the slice of its earlier claims has gained tracer {foreign:?}");

        let before = std::mem::replace(&mut history.tracers, tracers);
        // An empty slice does not show whose it is.
        let may_be_replaced = is_moving && (games.is_empty() || games != games_of(&before));
        if has_reset || may_be_replaced {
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
        self.excuse_erased_levels(number);
        Ok(())
    }

    /// When a slice replaces another, or a whole view, the levels that no row needs leave the disk.
    /// So each of those may fall once, at the next launch, unless a row has needed it meanwhile.
    fn excuse_erased_levels(&mut self, number: usize) {
        let may_slice_ads = self.may_slice_ads(number);
        let phone = &mut self.phones[number];
        let is_moving = phone.may_show_earlier_slices();
        let may_replace_ads = may_slice_ads && (is_moving || phone.folder.slices.files.len() > 1);
        let may_erase = |&(tally, _): &Place| match tally == relation("impressions") {
            true => may_replace_ads,
            false => is_moving,
        };
        let places = self.record.ceilings.keys().copied();
        let unneeded = BTreeSet::from_iter(places.filter(|&place| !phone.depends_on(place)));
        let (history, levels) = (&mut phone.folder.slices, &mut phone.folder.reading.levels);
        history.erasable.extend(unneeded.iter().copied().filter(may_erase));
        if history.launch.replace((number, phone.launch)) != Some((number, phone.launch)) {
            std::mem::take(&mut history.erasable).iter().for_each(|it| _ = levels.remove(it));
        }
        history.erasable.retain(|place| unneeded.contains(place));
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
