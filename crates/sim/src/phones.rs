//! Simulated phones: the shipped device core, each on a disk of its own.

use std::{collections::BTreeSet, ops::RangeBounds, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use driftwood_flow::{App, Catalog, RelationId, TallyOp};
use driftwood_lattice::{DotSet, Lattice, Level};
use driftwood_protocol::{
    Coverage, Edge, EdgeId, Refusal, Request, RequestId, Response, Start, SyncReply, SyncRequest,
    VersionId,
    device::{Device, Exchange, Identity, Session, Stage, WriteId},
};
use rand::RngExt;

use super::{
    copies::{Name, UpdateStamp},
    days::{Seen, key_of, level_after},
    dice::Source,
    disk::Disk,
    record::{Effect, Reading, Told},
    schema::{WIDEST, random_tally_op, relation},
    slices::SliceHistory,
    tokens::verify_earlier,
    world::{Call, World},
};

/// What a script's two phones hold.
const SCRIPTED_SUBSCRIPTIONS: [[&str; 7]; 2] = [
    ["campaigns", "impressions", "tracers", "live", "ads", "both_ways", "pairs"],
    ["campaigns", "budget", "tracers", "probes", "live", "ads", "pairs"],
];

pub(super) struct Phone {
    pub device: Device,
    pub identity: Identity,
    pub edge: EdgeId,
    pub folder: Folder,
    pub backups: Vec<Folder>,
    /// Counts starts, so that a reply to an earlier one is dropped.
    pub launch: u32,
    pub is_syncing: bool,
    /// When the last sync that ended safe and current began.
    pub synced_from: Option<u64>,
    /// The same for one that ended current, safe or not.
    pub current_from: Option<u64>,
    /// The claims that were still on their way when its last sync ended.
    pub were_on_the_way: BTreeSet<usize>,
}

impl Phone {
    /// The claims that it may show on top of the edges' counts.
    pub fn on_the_way(&self) -> BTreeSet<usize> {
        &self.claims_at(..) - &self.claims_at(Stage::InDoubt..=Stage::InDoubt)
    }

    /// The claims that it has not let go of, and whose stage is among `stages`.
    pub fn claims_at(&self, stages: impl RangeBounds<Stage>) -> BTreeSet<usize> {
        let claims = self.folder.claims.iter();
        claims.filter(|it| stages.contains(&self.device.stage(it.0))).map(|it| it.1).collect()
    }
}

/// A phone's disk, and what the simulation knows to be on it.
#[derive(Clone, Default)]
pub(super) struct Folder {
    pub disk: Disk,
    /// What the game was built with, once it has been updated.
    pub app: Option<Arc<App>>,
    /// The claims of the writes that are not folded yet.
    pub claims: Vec<(WriteId, usize)>,
    /// The claims of all its writes.
    pub wrote: BTreeSet<usize>,
    /// Those that no sync has ended current with, each after the time at which it was made.
    pub unreflected: Vec<(u64, usize)>,
    /// Those that it has called in doubt.
    pub doubted: BTreeSet<usize>,
    pub reading: Reading,
    /// How many resets it had announced when it was last read.
    pub resets: u64,
    /// An earlier step of the reset that is under way has found it with something lost.
    pub had_a_loss: bool,
    /// A sync has ended current since the cluster was restored.
    pub is_past_restore: bool,
    /// The versions of the application that it has followed since a sync last ended current.
    pub versions: BTreeSet<VersionId>,
    /// Whether a reply has told it of a seal.
    pub knows_seal: bool,
    /// The edits that edges had when they answered it.
    pub offered: DotSet,
    pub slices: SliceHistory,
    pub seen: Seen,
}

/// One phone's sync at one edge.
pub(super) struct Attempt {
    pub phone: usize,
    pub launch: u32,
    pub edge: EdgeId,
    began: u64,
    pub session: Session,
    /// The tables behind each reply that has answered downloads.
    pub served: Vec<Option<Tables>>,
    /// Whether the last reply came from an edge that gives lists, so that no download was left undone.
    has_lists: bool,
}

/// What an edge derives its views from. Not known while it has edits that devices are not sent yet, or
/// another version of the application than the phone.
#[derive(Clone)]
pub(super) struct Tables {
    pub app: Arc<App>,
    pub catalog: Catalog,
}

/// An attempt that waits for a reply.
pub(super) struct OpenSync {
    pub attempt: Attempt,
    pub exchange: Exchange,
    /// The edge's, whenever it has replied. The request may have reached it twice.
    tables: Vec<Option<Tables>>,
}

impl World {
    pub fn install_phones(&mut self) -> Result<()> {
        for number in 0..self.mix.phones {
            let (edge, any_edge) = (self.any_edge(), self.any_edge());
            let keeper = if self.mix.is_scripted() { EdgeId(self.mix.edges - 1) } else { any_edge };
            let home = self.layout.ledgers_near(keeper)[0];
            let identity = Identity::new(&format!("phone {number}"), "phone", home);
            let identity = self.with_any_game(identity);
            self.add_phone(identity, edge, Folder::default())?;
            for id in self.subscriptions(number) {
                let Phone { device, folder, .. } = &mut self.phones[number];
                device.subscribe(&mut folder.disk, id)?;
                device.set_piece_bytes(&mut folder.disk, id, self.mix.download_piece_bytes);
            }
            self.commit_phone(number)?;
            if self.mix.has_tokens {
                self.change_token(number)?;
            }
        }
        Ok(())
    }

    fn subscriptions(&mut self, number: usize) -> Vec<RelationId> {
        if self.mix.is_scripted() {
            return SCRIPTED_SUBSCRIPTIONS[number % 2].map(relation).to_vec();
        }
        let app = self.first_app();
        let readable = app.relations().map(|(id, _)| id).filter(|&id| app.may_read("phone", id));
        // Every second phone holds only slices, since an edge gives such a phone fewer edits to carry.
        let holds_whole_views = !self.mix.has_slices || number % 2 == 1;
        let is_held = |&id: &RelationId| match app.is_sliced(id) {
            true => id == relation("own_tracers") || self.rng.random_bool(0.7),
            false => holds_whole_views && (id == relation("tracers") || self.rng.random_bool(0.3)),
        };
        readable.filter(is_held).collect()
    }

    pub fn add_phone(
        &mut self,
        identity: Identity,
        edge: EdgeId,
        mut folder: Folder,
    ) -> Result<()> {
        let number = self.phones.len();
        let device = self.open_device(number, &identity, folder.app.clone(), &mut folder.disk)?;
        let backups = Vec::new();
        self.phones.push(Phone {
            device,
            identity,
            edge,
            folder,
            backups,
            launch: 0,
            is_syncing: false,
            synced_from: None,
            current_from: None,
            were_on_the_way: BTreeSet::new(),
        });
        Ok(())
    }

    fn open_device(
        &mut self,
        number: usize,
        identity: &Identity,
        app: Option<Arc<App>>,
        disk: &mut Disk,
    ) -> Result<Device> {
        let entropy = self.rng_of(Source::PhoneStart(number)).random();
        let start = Start { vouched: disk.vouched, entropy };
        let device = Device::open(app.unwrap_or(self.first_app()), identity, start, disk)?;
        // A device may be used even if this commit finds the disk full.
        _ = disk.commit();
        Ok(device)
    }

    /// Kills the phone's application, and starts it on whatever is in its folder.
    pub fn relaunch(&mut self, number: usize) -> Result<()> {
        let mut disk = std::mem::take(&mut self.phones[number].folder.disk);
        disk.roll_back();
        let Phone { identity, folder, .. } = &self.phones[number];
        let device = self.open_device(number, &identity.clone(), folder.app.clone(), &mut disk)?;
        let phone = &mut self.phones[number];
        (phone.device, phone.folder.disk, phone.is_syncing) = (device, disk, false);
        phone.launch += 1;
        self.check_phone(number)
    }

    /// Says whether the commit succeeded.
    pub fn commit_phone(&mut self, number: usize) -> Result<bool> {
        let is_saved = self.phones[number].folder.disk.commit().is_ok();
        if is_saved { self.check_phone(number) } else { self.relaunch(number) }.map(|()| is_saved)
    }

    pub fn check_phone(&mut self, number: usize) -> Result<()> {
        self.check_new_doubts(number)?;
        self.check_days_on_phone(number)?;
        let dead = self.read_dead_dots(number)?;
        let Phone { device, folder, .. } = &mut self.phones[number];
        self.digest.add_numbers(&[folder.disk.written.0]);
        let holder = device.holder();
        // A game cannot ask for a tally that it was built without.
        let level = |tally, key: &_| {
            holder.app().get(tally).map_or(Level::default(), |_| holder.level(tally, key))
        };
        let reading = self.record.read(dead, level, holder.read(relation("tracers")));
        let reading = reading.map(|mut it| {
            it.agreed = holder.calendar().agreed;
            it.forms = self.record.forms_on(device);
            it
        });
        let has_reset = std::mem::replace(&mut folder.resets, device.resets()) < device.resets();
        folder.claims.retain(|&(write, claim)| {
            let stage = device.stage(write);
            // A backup may have brought back what was destroyed.
            self.record.claims[claim].copies.is_destroyed = false;
            self.record.claims[claim].outlives_seal |= folder.knows_seal && stage >= Stage::Safe;
            match stage {
                Stage::Saved | Stage::InDoubt => {}
                Stage::Refused => panic!("a write is refused, though its token allowed it"),
                Stage::Safe => self.record.tell(claim, Told::Safe, self.now),
                Stage::Folded => self.record.tell(claim, Told::Folded, self.now),
            }
            stage != Stage::Folded
        });
        self.check_slices(number, has_reset)
            .and(reading)
            .and_then(|it| self.advance_phone(number, it, has_reset))
            .with_context(|| format!("phone {number}"))?;
        let Phone { device, folder, .. } = &mut self.phones[number];
        folder.had_a_loss &= device.is_resetting();
        Ok(())
    }

    /// Writes a little, or syncs.
    pub fn use_phone(&mut self, number: usize) -> Result<()> {
        self.use_days(number)?;
        self.use_rows(number)?;
        if self.use_slices(number)? {
            return Ok(());
        }
        if self.mix.has_tokens && self.befalls("token_changed", 0.3) {
            self.change_token(number)?;
        }
        if self.rng.random_bool(0.5) {
            let roams = self.befalls("phone_roamed", self.mix.roaming);
            let edge = if roams { self.any_edge() } else { self.phones[number].edge };
            return self.sync(number, edge);
        }
        for _ in 0..self.rng.random_range(1..4) {
            if self.rng.random_bool(0.2) {
                let probes = self.record.next_two_probes();
                self.write_together_on_phone(number, &probes)?;
                continue;
            }
            let is_probe = self.rng.random_bool(0.5);
            let op =
                if is_probe { self.record.next_probe() } else { random_tally_op(&mut self.rng) };
            let app = self.phones[number].device.holder().app().clone();
            let op = self.random_click(&app).unwrap_or(op);
            self.write_on_phone(number, op)?;
        }
        Ok(())
    }

    pub fn write_on_phone(&mut self, number: usize, op: (RelationId, i64, TallyOp)) -> Result<()> {
        self.write_together_on_phone(number, &[op])
    }

    /// Makes one write. If it has several operations, each must change something.
    pub fn write_together_on_phone(
        &mut self,
        number: usize,
        ops: &[(RelationId, i64, TallyOp)],
    ) -> Result<()> {
        if self.refuses_as_forbidden(number, ops)? {
            return Ok(());
        }
        let effects =
            Vec::from_iter(ops.iter().map(|&(tally, key, op)| self.record.allow(tally, key, op)));
        let Phone { device, folder, .. } = &mut self.phones[number];
        let before = device.status().saved;
        let write = device.write(
            &mut folder.disk,
            ops.iter().map(|&(tally, key, op)| (tally, key_of((tally, key)), op)),
        )?;
        let effects = effects.into_iter().zip(ops).map(|(effect, &(tally, key, op))| {
            effect.unwrap_or(Effect::Reaches((tally, key), level_after(device, (tally, key), op)))
        });
        let effects = Vec::from_iter(effects);
        if folder.disk.commit().is_err() {
            return self.relaunch(number);
        }
        if write.0 > before {
            self.claim_on_phone(number, &effects, WriteId(before), write)?;
        }
        // Also a remove that changes nothing, since that follows from what the phone was shown.
        let told =
            ops.iter().map(|&(tally, key, op)| format!("{op:?} to {}[{key}]", WIDEST[tally].name));
        self.tell_story(format!("phone {number} writes {}", Vec::from_iter(told).join(" and ")));
        self.check_phone(number)
    }

    /// Records the `effects` of a `write` that has just been saved, after the one `before`.
    pub fn claim_on_phone(
        &mut self,
        number: usize,
        effects: &[Effect],
        before: WriteId,
        write: WriteId,
    ) -> Result<()> {
        let Phone { device, folder, identity, .. } = &mut self.phones[number];
        let claims = self.record.claim_together(effects, identity.subject());
        for (claim, update) in claims.zip(before.0 + 1..=write.0) {
            let (ledger, writer, seq) =
                device.stamp(WriteId(update)).context("the write has no stamp")?;
            self.record.claims[claim].name =
                Some(Name::Update(UpdateStamp { ledger, writer, seq }));
            // A game knows a write by its last update.
            folder.claims.push((write, claim));
            folder.wrote.insert(claim);
            folder.unreflected.push((self.now, claim));
        }
        Ok(())
    }

    pub fn sync(&mut self, number: usize, edge: EdgeId) -> Result<()> {
        self.begin_attempt(number, edge, Device::begin_sync)
    }

    /// A sync that sends no writes.
    #[cfg(test)]
    pub fn download(&mut self, number: usize, edge: EdgeId) -> Result<()> {
        self.begin_attempt(number, edge, |device| device.begin_download())
    }

    fn begin_attempt(
        &mut self,
        number: usize,
        edge: EdgeId,
        begin: fn(&mut Device) -> Session,
    ) -> Result<()> {
        let phone = &mut self.phones[number];
        if std::mem::replace(&mut phone.is_syncing, true) {
            return Ok(());
        }
        let (session, launch) = (begin(&mut phone.device).with_packs(), phone.launch);
        let session =
            session.with_small_pieces(self.befalls("small_pieces", self.mix.weather.cuts));
        self.tell_story(format!("phone {number} syncs at edge {edge}"));
        self.send_exchange(Attempt {
            phone: number,
            launch,
            edge,
            began: self.now,
            session,
            served: Vec::new(),
            has_lists: false,
        })
    }

    fn send_exchange(&mut self, attempt: Attempt) -> Result<()> {
        let Phone { device, folder, identity, .. } = &mut self.phones[attempt.phone];
        let exchange = device.request(&mut folder.disk, &attempt.session)?;
        folder.versions.insert(exchange.request.version);
        let caller = identity.caller();
        let body = exchange.request.encode();
        self.digest.add(&body);
        let request =
            Request::Sync(caller, verify_earlier(identity.subject(), SyncRequest::decode(&body)?));
        self.call(
            attempt.edge,
            request,
            Call::Phone(Box::new(OpenSync { attempt, exchange, tables: Vec::new() })),
        );
        Ok(())
    }

    /// Notes what a phone may learn from the reply that `edge` is about to send.
    pub fn note_offer(&mut self, edge: EdgeId, id: RequestId) {
        if let Some(Call::Phone(sync)) = self.calls.get_mut(&id) {
            let core = self.edges[usize::from(edge.0)].process.as_ref().map(|it| &it.edge);
            let tables = |it: &Edge| Tables {
                app: it.app_for_devices().clone(),
                catalog: it.replica().catalog().clone(),
            };
            sync.tables.push(core.filter(|it| it.status(0).unsafe_edits == 0).map(tables));
            let edits = &self.edges[usize::from(edge.0)].reading.dots;
            self.phones[sync.attempt.phone].folder.offered.merge(edits);
        }
    }

    pub fn on_synced(
        &mut self,
        sync: OpenSync,
        response: Option<Result<Response, Refusal>>,
    ) -> Result<()> {
        let OpenSync { mut attempt, exchange, tables } = sync;
        let number = attempt.phone;
        self.tell_phone_the_time(number)?;
        let phone = &mut self.phones[number];
        let chunks = match response {
            _ if phone.launch != attempt.launch => return Ok(()),
            None | Some(Err(Refusal::Departed)) => {
                phone.is_syncing = false;
                return Ok(());
            }
            Some(Ok(Response::Synced(chunks))) => chunks,
            Some(other) => bail!("a sync was answered with {other:?}"),
        };
        let body = Bytes::from(chunks.concat());
        let reply = SyncReply::decode(&body)?;
        if !reply.declined.is_empty() {
            self.note_path("games_ahead_of_their_edge");
        }
        attempt.has_lists = !reply.catching_up;
        if !reply.pieces.is_empty() && !matches!(reply.relay.coverage, Coverage::Wants(_)) {
            // The edge may still be serving the version before its own.
            attempt
                .served
                .extend(tables.into_iter().map(|it| it.filter(|_| reply.version.is_none())));
        }
        let is_cut = !reply.pieces.is_empty() && self.befalls("reply_cut", self.mix.weather.cuts);
        let phone = &mut self.phones[number];
        phone.note_reply(exchange.request.version, &reply);
        // A phone's clock is whatever its owner likes.
        let clock = self.rng.random_range(0..3_600_000);
        let unsafe_before = phone.claims_at(..Stage::Safe);
        let (device, disk) = (&mut phone.device, &mut phone.folder.disk);
        if is_cut {
            let after_head = reply.pieces.iter().chain([&reply.relay.edits]).map(Bytes::len);
            let lost_bytes = clock as usize % (after_head.sum::<usize>() + 1);
            let head = SyncReply::decode_head(&body.slice(..body.len() - lost_bytes))?;
            let had_staged = device.has_partial_downloads();
            device.receive_head(clock, disk, attempt.session.clone(), &exchange, &head)?;
            if device.has_partial_downloads() && !had_staged {
                *self.paths.entry("cut_pieces_kept").or_default() += 1;
            }
        } else {
            device.receive(clock, disk, &mut attempt.session, &exchange, &reply)?;
        }
        let now_safe = &phone.claims_at(Stage::Safe..) & &unsafe_before;
        self.check_not_known_to_be_dropped(&now_safe, &exchange.request, &reply)?;
        if !self.commit_phone(number)? {
            return Ok(());
        }
        self.phones[number].folder.knows_seal |= !reply.sealed.is_empty();
        if is_cut { self.lose_link(number) } else { self.go_on(attempt) }
    }

    /// Takes the next step of an attempt whose last step is committed, or ends it.
    pub fn go_on(&mut self, attempt: Attempt) -> Result<()> {
        let Attempt { phone: number, began, .. } = attempt;
        let Some(outcome) = attempt.session.outcome() else {
            if attempt.session.fetch().is_none() {
                return self.send_exchange(attempt);
            }
            self.ask_for_part(attempt);
            return Ok(());
        };
        let phone = &mut self.phones[number];
        phone.is_syncing = false;
        phone.synced_from =
            (outcome.settled && outcome.waiting == 0 && outcome.current).then_some(began);
        phone.folder.had_a_loss &= !outcome.current;
        phone.folder.is_past_restore |= self.record.is_restored && outcome.current;
        phone.folder.versions.retain(|_| !outcome.current);
        if outcome.current {
            phone.note_slices_arrived();
        }
        phone.current_from = outcome.current.then_some(began);
        phone.were_on_the_way = phone.on_the_way();
        let status = phone.device.status();
        let is_last_in_doubt = phone.device.stage(WriteId(status.saved)) == Stage::InDoubt;
        ensure!(!(outcome.safe && is_last_in_doubt), "phone {number} is told safe: {status:?}");
        self.tell_story(format!("phone {number} ends its sync: {outcome:?}, {status:?}"));
        if outcome.current && outcome.safe {
            self.check_own_writes_are_reflected(number, began)?;
        }
        if outcome.current {
            self.check_rows_are_fresh(number, began)?;
            let checked = self.check_rows_are_exact(number, &attempt.served);
            checked.with_context(|| format!("phone {number} is told that it is current"))?;
        } else if attempt.has_lists {
            let checked = self.check_removals_have_arrived(number, &attempt.served);
            checked.with_context(|| format!("phone {number} has synced, and is not current"))?;
        }
        Ok(())
    }
}
