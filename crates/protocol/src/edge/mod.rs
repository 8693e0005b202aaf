//! An edge server, without its sockets, its clock or its database.
//!
//! One impression comes in through [`clients`], is counted by a [`ledger`], climbs the [`tree`],
//! and raises the replicas that [`edits`] keeps, whose views go back to the devices.

mod amendments;
mod ancestry;
mod catch_up;
mod clients;
mod early;
mod edits;
mod gather;
mod handover;
mod identity;
mod lag;
mod ledger;
mod lineages;
mod links;
mod message;
mod outage;
mod own_adds;
mod parts;
mod quorum;
mod read_token;
mod request;
mod restoring;
mod roll_call;
mod status;
mod surplus;
mod tree;
mod tuning;

use std::{collections::BTreeMap, sync::Arc};

use amendments::Amendments;
use ancestry::Ancestry;
use bytes::Bytes;
use catch_up::CatchUp;
use clients::{Clients, Footing};
use driftwood_flow::{App, Definition, Key, RelationId, Replica};
use driftwood_lattice::{Lane, Lattice};
use early::Early;
use edits::Edits;
pub use edits::stored_edits;
use handover::Heirs;
use identity::Identity;
use lag::Lag;
use ledger::Ledgers;
pub use ledger::{CellInDoubt, Doubts, StoredForm, StoredRun, stored_runs};
pub(crate) use ledger::{migrate_pile, migrate_sealed_books};
use links::{Links, Neighbours, Silences};
use message::{Answer, Envelope, Hello, Message, Topic};
pub use outage::Outage;
use outage::Progress;
use parts::Parts;
use quorum::Quorum;
pub use read_token::ReadToken;
pub use request::{Caller, Durability, Output, Request, RequestId, Response, Stamp, Write};
pub use restoring::{Salvage, copy_ledger};
use roll_call::RollCall;
pub(crate) use roll_call::migrate_lineages;
pub use status::{LedgerStatus, Status};
pub(crate) use tree::{Entries, migrate_carried_sums};
use tree::{Reports, Tree};
pub use tuning::Tuning;
use tuning::{POLL_MS, ROUND_MS, SILENCE_MS};

use crate::{
    Cell, Charter, EdgeId, OpenError, Refusal, RelayKeys, Start, Storage, WireError, cell::mix,
    wire,
};

/// Milliseconds on a clock that never goes back. Nothing that is right depends on it.
pub type Millis = u64;

/// One edge's state and behaviour.
///
/// Its shell repeats: hand it a group of messages and requests, [`flush`](Self::flush), commit the
/// storage transaction, and *only then* act on the outputs and serve reads. So nothing is ever
/// shown or promised that is not on disk. If the commit fails, the shell drops the outputs and the
/// edge, and opens it again.
pub struct Edge {
    identity: Identity,
    parts: Parts,
    links: Links,
    neighbours: Neighbours,
    silences: Silences,
    reports: Reports,
    catch_up: CatchUp,
    early: Early,
    lag: Lag,
    outage: Outage,
    clients: Clients,
    heirs: Heirs,
    tuning: Tuning,
    counts: Counts,
    /// The cluster has been restored from a backup, and this disk is from before that.
    is_outlived: bool,
    opened_at: Millis,
    hello_at: Millis,
    next_timer: Millis,
}

#[derive(Default)]
struct Counts {
    events: BTreeMap<&'static str, u64>,
    batch_bytes_in: u64,
    gossip_bytes_in: u64,
}

/// The world, as the parts of an edge see it during one call.
struct Io<'a> {
    now: Millis,
    disk: &'a mut dyn Storage,
    links: &'a mut Links,
    counts: &'a mut Counts,
}

impl Io<'_> {
    fn send(&mut self, to: EdgeId, message: Message) {
        self.links.send(to, message, self.now);
    }

    /// Counts an event, for metrics, and for simulations to show that they reached it.
    fn note(&mut self, event: &'static str) {
        *self.counts.events.entry(event).or_default() += 1;
    }
}

impl Edge {
    /// Starts an edge from what is on `disk`, which may be nothing. A commit must follow.
    ///
    /// `charter`, or a bare layout, is merged with the one on the disk. It must have this edge's
    /// seat, but may be old. `app` must come from SQL. It counts only until the edge has a version
    /// of it on disk, and may be any version that the cluster has had.
    pub fn open(
        app: Arc<App>,
        charter: impl Into<Charter>,
        id: EdgeId,
        start: Start,
        disk: &mut dyn Storage,
        now: Millis,
    ) -> Result<Self, OpenError> {
        Self::open_tuned(app, charter, id, start, Tuning::default(), disk, now)
    }

    /// As [`Self::open`], with other sizes.
    pub fn open_tuned(
        app: Arc<App>,
        charter: impl Into<Charter>,
        id: EdgeId,
        start: Start,
        tuning: Tuning,
        disk: &mut dyn Storage,
        now: Millis,
    ) -> Result<Self, OpenError> {
        let given = charter.into();
        let amendments = Amendments::open(&app, &given, disk)?;
        let stored = amendments.charter.clone();
        let (identity, vouched) = Identity::open(&stored.joined(&given), id, start, disk)?;
        // The disk is read as it was written, and only then brought up to what was given.
        let layout = stored.layout.clone();
        layout.stage(id).ok_or(OpenError::Damaged("charter"))?;
        let (run, secret) =
            (mix(start.entropy as u64, (start.entropy >> 64) as u64), start.entropy as u64);
        let (mut links, mut counts) =
            (Links::new(run, stored.era(), tuning.piece_bytes), Counts::default());
        let vocabulary = Arc::new(stored.versions.vocabulary());
        let is_alone = layout.is_alone(id) && !identity.catching_up;
        let edits = Edits::open(&amendments, &vocabulary, run, is_alone, tuning, disk)?;
        let mut tree = Tree::open(&vocabulary, &layout, id, tuning, secret, disk)?;
        let neighbours = Neighbours::new(&layout, &tree.shape, id);
        let io = &mut Io { now, disk, links: &mut links, counts: &mut counts };
        let mut ledgers = Ledgers::open(id, &stored, vouched, is_alone, tuning, &mut tree, io)?;
        ledgers.honour(&stored.seals, &mut tree, io);
        let roll_call = RollCall::open(&identity, stored.seating(), io.disk)?;
        let quorum = Quorum::open(vouched, &neighbours, io.disk)?;
        let ancestry = Ancestry::open(identity.lineage(), io.disk)?;
        let parts = Parts::new(
            amendments,
            edits,
            ledgers,
            tree,
            (roll_call, quorum, ancestry),
            tuning,
            now,
        );
        let mut edge = Self {
            identity,
            parts,
            links,
            neighbours,
            silences: Silences::default(),
            reports: Reports::default(),
            catch_up: CatchUp::default(),
            early: Early::default(),
            lag: Lag::new(now),
            outage: Outage::default(),
            clients: Clients::open(disk, now)?,
            heirs: Heirs::default(),
            tuning,
            counts,
            is_outlived: false,
            opened_at: now,
            hello_at: now,
            next_timer: now,
        };
        edge.amend(&given, now, disk);
        // That is how a lone edge gets another address. No other edge could tell it anything.
        if edge.identity.has_only_moved && edge.is_unfounded() {
            edge.found(now, disk);
        }
        Ok(edge)
    }

    /// Uses `keys` for the edits that devices relay. It has none until this is called.
    pub fn set_relay_keys(&mut self, keys: &RelayKeys) {
        self.parts.edits.unsettled.set_keys(keys);
    }

    /// Takes a client's request. Exactly one [`Output::Reply`] follows, within 1.5 s.
    pub fn handle_request(
        &mut self,
        now: Millis,
        disk: &mut dyn Storage,
        id: RequestId,
        request: Request,
    ) {
        let request = match request {
            Request::Under(app, request) if app == self.replica().app().digest() => *request,
            request => request,
        };
        let response = match &request {
            Request::Under(..) => Some(Err(Refusal::Outdated)),
            _ if self.is_replaced() => Some(Err(Refusal::Departed)),
            Request::Amend(charter) => Some(self.take_amendment(charter, now, disk)),
            &Request::Seal { ledger, anyway } => Some(self.seal(ledger, anyway, now, disk)),
            Request::StopWaiting => Some(self.stop_waiting(disk)),
            _ => self.is_retired().then_some(Err(Refusal::Departed)),
        };
        if let Some(response) = response {
            return self.clients.settle(id, response, now);
        }
        if let Request::Sync(caller, sync) = &request
            && !sync.relay.edits.is_empty()
            && self.clients.may_relay(caller, now)
        {
            self.take_relayed_files(&sync.relay.edits, now, disk);
        }
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        self.clients.accept(id, request, &mut self.identity, &self.catch_up, &mut self.parts, io);
    }

    /// Takes a message from another edge, which the shell has authenticated.
    pub fn handle_message(
        &mut self,
        now: Millis,
        disk: &mut dyn Storage,
        from: EdgeId,
        message: Bytes,
    ) {
        if self.is_replaced() {
            return;
        }
        let handled = wire::decode(&message).and_then(|envelope: Envelope| {
            *match envelope.message.is_batches() {
                true => &mut self.counts.batch_bytes_in,
                false => &mut self.counts.gossip_bytes_in,
            } += message.len() as u64;
            if let Message::Hello(hello) = &envelope.message {
                self.note_progress(from, hello, now);
            }
            if self.outage.is_on() {
                return Ok(());
            }
            if !self.understands(&envelope) && !matches!(envelope.message, Message::Hello(_)) {
                self.early.keep(self.links.era(), from, message.clone(), now);
            }
            if from != self.identity.seat {
                self.links.hear_places(from, &envelope, message.len(), now);
                self.dispatch(now, disk, from, envelope)
            } else {
                Err(WireError::Malformed)
            }
        });
        if handled.and(self.commit_enclosed_edits(now, disk)).is_err() {
            *self.counts.events.entry("messages_malformed").or_default() += 1;
        }
    }

    /// Commits the edits of the batches that a message has brought, in the transaction that stores those.
    fn commit_enclosed_edits(
        &mut self,
        now: Millis,
        disk: &mut dyn Storage,
    ) -> Result<(), WireError> {
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        let enclosed = self.parts.ledgers.take_enclosed_edits();
        enclosed.iter().try_for_each(|edits| self.parts.edits.commit_enclosed(edits, io))
    }

    /// Tells it that the message which comes next has waited this long in its shell.
    pub fn note_delay(&mut self, now: Millis, waited_ms: Millis) {
        self.lag.note_delay(waited_ms, now);
    }

    fn dispatch(
        &mut self,
        now: Millis,
        disk: &mut dyn Storage,
        from: EdgeId,
        envelope: Envelope,
    ) -> Result<(), WireError> {
        if let Message::WantHello = envelope.message {
            // Its sender takes nothing, so it must go on counting as silent.
            self.say_hello(from, false, now);
            return Ok(());
        }
        let is_new_session = self.links.hear(from, envelope.run, now);
        self.lag.note_message(from, is_new_session, now);
        if is_new_session {
            self.parts.ledgers.on_new_session(from, now);
            let held = self.links.confirmations.held_by(from);
            self.parts.ledgers.recopy(self.links.confirmations.forget(from), now);
            let io = &Io { now, disk, links: &mut self.links, counts: &mut self.counts };
            self.parts.ledgers.forget_holder(from, held, io);
            self.parts.quorum.on_new_session(from);
            self.heirs.on_new_session(from);
            self.parts.edits.deferred.forget_heir(from);
        }
        // A run that has ended may have lost its disk, and its successor may have caught up since.
        // To believe it would call an edit safe that has one copy.
        let may_be_dead = self.links.may_be_dead(from);
        let is_refused = may_be_dead && envelope.message.speaks_for_a_disk();
        let is_hello = matches!(envelope.message, Message::Hello(_));
        if is_refused || may_be_dead && (is_new_session || is_hello) {
            self.links.send(from, Message::Challenge(self.links.session(from)), now);
        }
        if is_refused {
            *self.counts.events.entry("messages_of_unproven_runs").or_default() += 1;
            return Ok(());
        }
        if let Message::Charter(charter) | Message::Answer(Answer { charter: Some(charter), .. }) =
            &envelope.message
        {
            self.hear_charter(charter, now, disk);
        }
        // An edge of this era has stored the same versions.
        if envelope.era == self.links.era() && !may_be_dead {
            self.confirm_version(disk);
        }
        let is_understood = self.understands(&envelope);
        let Envelope { message, resting, .. } = envelope;
        // What an earlier run had may have gone with its disk. And a retired edge takes no batch.
        if resting.as_ref().is_some_and(|it| it.run != self.links.run() || self.is_retired()) {
            *self.counts.events.entry("totals_without_their_batches_dropped").or_default() += 1;
            return Ok(());
        }
        if !is_understood {
            self.on_other_era(from, &message, now, disk);
            return Ok(());
        }
        let (is_retired, heirs_needed) = (self.is_retired(), self.heirs_needed());
        if is_retired && !self.screen(from, &message) {
            return Ok(());
        }
        self.catch_up.gathered.set_disks(self.parts.roll_call.disks());
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        let Parts { amendments, edits, ledgers, tree, own_adds, roll_call, quorum, .. } =
            &mut self.parts;
        if let Some(resting) = resting {
            ledgers.bear_totals(from, &resting.enclosed, tree, io)?;
        }
        match message {
            Message::Hello(hello) => {
                let is_first = io.links.hear_hello(from, &hello, now);
                self.lag.note_hello(hello.progress, now);
                amendments.on_digest(from, hello.charter_digest, io);
                if !may_be_dead {
                    edits.on_hello(from, hello.edits_digest, is_first, io);
                }
                edits.unsettled.on_hello(from, hello.calm);
                roll_call.on_stage(from, hello.roll_call, io.disk);
                self.reports.on_hello(from, &hello, tree, io);
                self.silences.on_hello(from, &hello.silent);
                // Such an edge may count this edge's copies as safe.
                let is_needed = hello.counts_on_you && hello.hears_you && !is_retired;
                if is_needed && hello.is_caught_up && !quorum.vouches_for(from) {
                    self.catch_up.request(from);
                }
                let gathered = &self.catch_up.gathered;
                if gathered.digest().is_some_and(|it| Some(it) != hello.gathered_digest) {
                    io.send(from, Message::Gathered(gathered.clone()));
                }
                if is_first || !hello.hears_you {
                    self.neighbours.choose(&self.links, now);
                    self.say_hello(from, self.neighbours.needed().contains(&from), now);
                }
            }
            Message::WantCharter => {
                io.send(from, Message::Charter(Charter::clone(&amendments.charter).into()))
            }
            Message::News(dots) => {
                self.lag.note_news(from, &dots, now);
                edits.on_news(from, &dots, io);
            }
            Message::Want(_) if io.links.is_sending(from, Topic::Edits) => {}
            Message::Want(dots) => {
                let answer = edits.answer_want(from, &dots, io);
                ledgers.send_edits(from, answer, io);
            }
            Message::Edits { edits: deltas, earlier } => {
                edits.on_edits(from, deltas, earlier, io)?
            }
            Message::Stamps(stamps) => {
                let names = stamps.iter().map(|stamp| stamp.name).collect();
                for stamp in stamps {
                    let batch = edits.batch_of(&stamp.edit)?;
                    edits.commit_passed_on(stamp.edit, &stamp.lacking, io)?;
                    if let Some((batch, updates)) = batch {
                        ledgers.take(&batch, &updates, None, tree, io);
                    }
                }
                io.send(from, Message::StampsKept(names));
            }
            Message::StampsKept(names) => {
                edits.deferred.note_taken_over(from, &names, heirs_needed, io.disk)
            }
            Message::Unlogged => self.catch_up.request(from),
            Message::Offer(session, offers) => {
                if ledgers.lacks_any(&offers) {
                    self.lag.note_missed_batch(now);
                }
                ledgers.on_offer(from, session, offers, tree, io);
            }
            Message::Have(session, holdings) => ledgers.on_have(from, session, holdings, tree, io),
            Message::Pact(ledger, word) => ledgers.on_word(from, ledger, word, tree, io),
            Message::Marks(ledger, word) => ledgers.on_marks_word(from, ledger, word, tree, io),
            Message::Excesses(ledger, totals) => {
                ledgers.on_excesses(from, ledger, &totals, tree, io)
            }
            Message::Evidence(ledger, account) => ledgers.on_evidence(from, ledger, &account, tree),
            Message::Report(report) => self.reports.on_report(from, &report, tree, io),
            Message::Compare(_) if io.links.is_sending(from, Topic::Totals) => {}
            Message::Compare(theirs) => {
                io.links.send_totals(from, Message::Totals(tree.differences(&theirs)))
            }
            Message::Totals(totals) => {
                tree.hear(&totals, io.disk);
                ledgers.note_totals_compared();
            }
            Message::WantCounted(batch, theirs) => {
                clients::reach::on_want_counted(from, batch, &theirs, &mut self.parts, io)
            }
            Message::Counted(batch, totals) => {
                tree.hear(&totals, io.disk);
                self.clients.reflected.note(batch);
            }
            Message::KeepTotals(batch, node, totals) => {
                tree.hear(&[(node, totals)], io.disk);
                io.send(from, Message::TotalsKept(batch));
            }
            Message::KeepBounds(batch, bounds) => {
                own_adds.hear(&bounds, ledgers, tree, io);
                if tree.has_overlay() && ledgers.holds(batch) {
                    ledgers.note_overlaid(batch, false, io);
                }
                io.send(from, Message::TotalsKept(batch));
            }
            Message::TotalsKept(batch) => io.links.confirmations.note_totals(from, batch),
            Message::Summary(ledger, page) => ledgers.on_summary(from, ledger, page, io),
            Message::SummaryKept { ledger, position, is_kept } => {
                ledgers.on_summary_kept(ledger, position, is_kept, io)
            }
            Message::Ask(ask) => {
                self.catch_up.on_ask(from, &ask, io);
                let credit = self.catch_up.credit(&self.identity, &self.neighbours, ledgers);
                catch_up::answer(from, &ask, &self.identity, credit, &mut self.parts, io)
            }
            Message::Absences(absences, before) => {
                quorum.on_absences(from, absences, (&before, edits.seen()), io)
            }
            Message::Noted(absences) => quorum.on_noted(from, absences, io),
            Message::Gathered(theirs) => {
                self.catch_up.gathered.on_gathered(self.identity.seat, theirs, edits.seen())
            }
            Message::Growth(word) => self.clients.on_growth_word(from, word, io),
            Message::Lookup(lookup) => self.clients.on_lookup(from, lookup, &mut self.parts, io),
            Message::WantHello | Message::Charter(_) => {}
            Message::Challenge(session) => io.send(from, Message::Echo(session)),
            Message::Echo(session) => io.links.hear_echo(from, session),
            Message::Answer(answer) => {
                self.catch_up.on_answer(from, answer, &mut self.parts, io)?
            }
            Message::Page { nonce, page, has_answer } => {
                self.catch_up.on_page(from, nonce, page, has_answer, &mut self.parts, io)?
            }
            Message::Lineages { lineages, is_reply } => {
                roll_call.on_lineages(from, &lineages, is_reply, io)
            }
            Message::RollCall(stage) => roll_call.on_stage(from, stage, io.disk),
            Message::Arrived(arrived) => io.links.on_arrived(from, arrived),
            Message::Piece(piece) => {
                if let Some(whole) = io.links.on_piece(from, piece, now) {
                    io.note("parcels_received");
                    let envelope: Envelope = wire::decode(&whole)?;
                    let is_offer = matches!(envelope.message, Message::Offer(..));
                    if envelope.message.topic().is_none() && !is_offer {
                        return Err(WireError::Malformed);
                    }
                    self.dispatch(now, disk, from, envelope)?;
                }
            }
        }
        Ok(())
    }

    fn say_hello(&mut self, to: EdgeId, needs_you: bool, now: Millis) {
        let progress = self.progress();
        let tree = &mut self.parts.tree;
        let reporters = self.neighbours.reporters(&tree.shape, &self.links, now);
        let nodes: Vec<_> =
            reporters.filter(|&(_, edge)| edge == to).map(|(node, _)| node).collect();
        let session = self.links.session(to);
        let hello = Hello {
            needs_you,
            hears_you: self.links.is_heard(to, now),
            counts_on_you: self.neighbours.members.contains(&to),
            charter_digest: self.parts.amendments.digest,
            edits_digest: self.parts.edits.digest(),
            totals_digest: self.reports.digest(to, tree, now).map(u64::to_le_bytes),
            roll_call: self.parts.roll_call.stage(),
            watches: nodes
                .into_iter()
                .map(|node| self.reports.watch(node, session, tree, now))
                .collect(),
            progress,
            is_caught_up: !self.identity.catching_up,
            gathered_digest: self.catch_up.gathered.digest(),
            silent: self.silences.report(),
            calm: self.parts.edits.unsettled.calm(),
        };
        self.links.send(to, Message::Hello(hello), now);
    }

    fn say_hellos(&mut self, now: Millis) {
        self.hello_at = now + ROUND_MS;
        let has_just_started = now < self.opened_at + SILENCE_MS;
        self.silences.on_round(has_just_started, &self.neighbours, &self.links, now);
        self.neighbours.choose(&self.links, now);
        let mut needed = self.neighbours.needed();
        needed.extend(self.neighbours.probes());
        needed.extend(self.neighbours.handing_over.iter().filter(|_| self.identity.catching_up));
        for peer in &needed | &self.links.needing_us(now).collect() {
            self.say_hello(peer, needed.contains(&peer), now);
        }
    }

    /// Does what is due, and returns what the shell must do after it has committed.
    pub fn flush(&mut self, now: Millis, disk: &mut dyn Storage) -> Vec<Output> {
        if self.outage.is_on() {
            return self.flush_in_outage(now, disk);
        }
        self.lag.note_delay(now.saturating_sub(self.next_timer), now);
        for (from, message) in self.early.take(self.links.era(), now) {
            self.handle_message(now, disk, from, message);
        }
        let is_new_round = self.hello_at <= now;
        if is_new_round {
            self.links.on_round(self.lag.note_round(), now);
            let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
            let Parts { edits, amendments, roll_call, .. } = &mut self.parts;
            edits.on_round(amendments, &self.neighbours, roll_call, io);
            self.say_hellos(now);
            self.hand_over_stamps(now, disk);
        }
        self.regain_vote(now, disk);
        if self.charter().layout.is_alone(self.identity.seat) && !self.identity.catching_up {
            self.confirm_version(disk);
        }
        self.mind_outage(now);
        let has_missed_writes = self.is_behind();
        let is_retired = self.is_retired();
        let has_departed = is_retired || self.is_replaced();
        let Self { identity, parts, neighbours, catch_up, clients, .. } = self;
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        if is_new_round {
            // A subtree whose preferred edge is left out may have others that answer.
            if catch_up.on_round(io) && identity.catching_up {
                neighbours.probe_afresh();
            }
            parts.on_round(io);
            parts.ledgers.merge_lone(|it| identity.writes_as(it), &mut parts.tree, io);
        }
        catch_up.gathered.set_disks(parts.roll_call.disks());
        if identity.catching_up && catch_up.is_complete(identity, neighbours, &parts.ledgers, io) {
            identity.catching_up = false;
            // The first edge in a seat has forgotten no vote.
            identity.may_vote |= std::mem::take(&mut catch_up.is_founding);
            parts.refresh();
            identity.save(io.disk);
        }
        if !identity.catching_up {
            parts.quorum.resume(|mate| catch_up.absences_at(mate), io);
        }
        if is_new_round && !is_retired {
            let held = (parts.edits.seen(), &parts.ledgers);
            parts.quorum.on_round(neighbours, &self.silences, held, io);
        }
        clients.resume(has_departed, identity, catch_up, parts, io);
        if is_new_round {
            let awaited = clients.awaited_batches();
            let is_needed = |id| parts.ledgers.holds(id) || awaited.contains(&id);
            io.links.confirmations.retain_batches(is_needed);
        }
        let is_cut_off = self.opened_at + SILENCE_MS <= now && io.links.alive(now).next().is_none();
        clients.poll(is_cut_off, parts, io);
        parts.ledgers.poll(identity.catching_up, &mut parts.tree, io);
        // The first answer brings the edits in bulk. After it, the wait for the rest may be long.
        if (!identity.catching_up || catch_up.has_an_answer()) && !is_retired {
            parts.edits.fetch(io);
        }
        parts.edits.poll(neighbours, io);
        let Parts { ledgers, roll_call, tree, .. } = parts;
        ledgers.watch_excesses(is_new_round, roll_call, tree, io);
        parts.own_adds.release_levels(&parts.ledgers, &mut parts.tree, io.disk);
        let changed = parts.step(now);
        parts.watch_surplus(identity.catching_up, io);
        self.reports.poll(&parts.tree, now);
        self.lag.poll(parts.edits.seen(), io.links, now);
        self.reports.ages.set_late_since(self.lag.late_since(now));
        if is_new_round {
            self.reports.ages.on_round(neighbours, now);
            parts.ledgers.send_summaries(neighbours, &mut parts.tree, io);
            self.reports.on_round(&mut parts.tree, io);
        }

        let is_behind = has_missed_writes || self.lag.is_behind(now);
        let is_starting =
            !neighbours.members.is_empty() && self.lag.is_starting(|| Progress::of(parts), now);
        let is_too_old = !is_cut_off && self.reports.ages.is_too_old(&parts.tree.shape, now);
        let footing =
            Footing { is_cut_off, is_behind, is_starting, may_be_stale: is_starting || is_too_old };
        let replies = clients.answer(footing, identity, catch_up, parts, io);
        if !is_retired {
            let Parts { roll_call, ledgers, .. } = parts;
            roll_call.poll(identity.catching_up, neighbours, ledgers, catch_up, io);
            catch_up.poll(identity, neighbours, parts, io);
        }
        parts.save_shown(io.disk);
        let packs = parts.edits.safe.take_packs().into_iter();
        let packs = packs.map(|(id, bytes)| Output::Pack { id, bytes });
        parts.ledgers.release_totals(io);

        let soon =
            if self.has_deadlines() || self.is_behind() { now + POLL_MS } else { Millis::MAX };
        let soon = if self.clients.has_ready() { now } else { soon };
        let soon = soon.min(self.parts.next_timer().unwrap_or(soon));
        self.next_timer = soon.min(self.hello_at);
        let messages = self.links.flush(now).into_iter().filter(|_| !self.is_replaced());
        messages.chain(changed).chain(packs).chain(replies).collect()
    }

    fn has_deadlines(&self) -> bool {
        self.clients.has_deadlines()
            || self.catch_up.has_deadlines()
            || self.parts.edits.has_deadlines()
            || self.parts.ledgers.has_deadlines()
            || !self.is_retired() && self.parts.roll_call.has_deadlines()
    }

    /// When to [`flush`](Self::flush) next, if nothing arrives before then.
    pub fn next_timer(&self) -> Millis {
        self.next_timer
    }

    /// Whether reads may be older than some that this edge gave before it lost its disk.
    pub fn is_catching_up(&self) -> bool {
        self.identity.catching_up
    }

    /// Whether it may catch up without `edge`, which a pact or its predecessor has left out.
    pub fn may_catch_up_without(&self, edge: EdgeId) -> bool {
        self.catch_up.is_left_out(edge, &self.neighbours, &self.parts.ledgers)
    }

    /// Edges in one epoch have heard of the same disks in every seat.
    pub fn epoch(&self) -> crate::Epoch {
        self.parts.roll_call.epoch()
    }

    /// The cluster's settings, as far as this edge knows them. It is another `Arc` after each change.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.parts.amendments.charter
    }

    /// Has the next flush bring [`Self::replica`] up to date. Under load it otherwise lags by 0.8 s.
    pub fn refresh(&mut self) {
        self.parts.refresh_for_reader();
    }

    /// The variables and views, to be read between a commit and the next message or request.
    pub fn replica(&self) -> &Replica {
        &self.parts.edits.latest
    }

    /// The application by which devices are served: the latest version that a second disk has.
    pub fn app_for_devices(&self) -> &Arc<App> {
        &self.parts.amendments.safe_version.app
    }

    /// The edits that devices are sent. For checks only.
    pub fn edits_for_devices(&self) -> &driftwood_lattice::DotSet {
        self.parts.edits.safe.catalog().seen()
    }

    /// Has [`Output::Changed`] include `relation` from now on.
    pub fn watch(&mut self, relation: RelationId) {
        self.parts.edits.latest.watch(relation);
    }

    /// Undoes [`Self::watch`].
    pub fn unwatch(&mut self, relation: RelationId) {
        self.parts.edits.latest.unwatch(relation);
    }

    /// A token for a read of `relation` made now, under `key` or as a whole, that also stands for
    /// the token that the client had [`reached`](Request::Reach).
    pub fn read_token(
        &mut self,
        reached: Option<&ReadToken>,
        relation: RelationId,
        key: Option<&Key>,
    ) -> ReadToken {
        let app = self.replica().app();
        let cells = match (&app[relation].definition, key) {
            (Definition::Tally(_), Some(key)) if app[relation].accepts_key(key) => {
                let cell = |lane| Cell { tally: relation, lane, key: key.clone() };
                Some(vec![cell(Lane::Up), cell(Lane::Down)])
            }
            _ if app.variables_of(relation).iter().all(|&v| app[v].tally_kind().is_none()) => {
                Some(Vec::new())
            }
            _ => None,
        };
        let token = reached.cloned().unwrap_or_default();
        clients::reach::extend(token, cells.as_deref(), &self.identity, &mut self.parts)
    }

    /// One token that stands for two, both of which this edge has [`reached`](Request::Reach).
    pub fn join_read_tokens(&mut self, first: ReadToken, second: &ReadToken) -> ReadToken {
        let is_listed = second.totals.is_none() && second.more.batch.is_none();
        let cells = is_listed.then(|| Vec::from_iter(second.levels.keys().cloned()));
        clients::reach::extend(first, cells.as_deref(), &self.identity, &mut self.parts)
    }

    /// The other ledgers for which it holds batches.
    pub fn carried_ledgers(&self) -> impl Iterator<Item = crate::LedgerId> {
        self.parts.ledgers.carried().into_iter()
    }

    /// Whether its readers see adds that are in none of the totals that it shares. For checks only.
    pub fn shows_adds_of_its_own(&self) -> bool {
        self.parts.tree.is_overlay_ahead()
    }

    /// Whether it has folded a writer's update number `seq`. Its disk says so only later. For checks only.
    pub fn has_folded(&self, ledger: crate::LedgerId, writer: crate::WriterId, seq: u64) -> bool {
        self.parts.ledgers.has_folded_update(ledger, writer, seq)
    }

    /// What its own copy of `ledger` has counted of `cell`, if it keeps that ledger. Reads show more
    /// if a total has outlived its updates. For checks only: it takes a pass over all the cells.
    pub fn counted(&self, ledger: crate::LedgerId, cell: &Cell) -> Option<u64> {
        self.parts.ledgers.counted(ledger, cell, &self.parts.tree)
    }

    /// How the edge is doing.
    pub fn status(&self, now: Millis) -> Status {
        let links = &self.neighbours.needed() | &self.links.needing_us(now).collect();
        let ledgers = self.parts.ledgers.status(&self.parts.tree, &self.links, now);
        let (batches, unsafe_batches) = self.parts.ledgers.counts();
        Status {
            id: self.identity.seat,
            catching_up: self.identity.catching_up,
            waits_for: match self.identity.catching_up {
                true => self.catch_up.waits_for(&self.neighbours, &self.parts.ledgers),
                false => Vec::new(),
            },
            is_behind: self.is_behind(),
            links: links.into_iter().map(|edge| (edge, self.links.is_alive(edge, now))).collect(),
            carried_batches: batches - ledgers.iter().map(|l| l.unfolded_batches).sum::<usize>(),
            large_joins: self.parts.edits.large_joins(),
            stray_batches: self.parts.ledgers.stray_count(),
            ledgers,
            resets_await: self.parts.roll_call.awaited(&self.neighbours, &self.links, now),
            unsafe_batches,
            unsafe_edits: self.parts.edits.lone_count(),
            batch_bytes_in: self.counts.batch_bytes_in,
            gossip_bytes_in: self.counts.gossip_bytes_in,
            events: self.counts.events.clone(),
        }
    }
}
