//! A message from another edge: whether to believe it, and which part of the edge takes it.

use bytes::Bytes;
use driftwood_lattice::Lattice;

use super::{
    Edge, Io, Millis, State, catch_up, clients,
    message::{Answer, Envelope, Message, Topic},
    wire::Decoded,
};
use crate::{EdgeId, Storage, WireError};

impl Edge {
    /// Takes a message from another edge, which the shell has authenticated.
    pub fn handle_message(
        &mut self,
        now: Millis,
        disk: &mut dyn Storage,
        from: EdgeId,
        message: Bytes,
    ) {
        let waited_ms = std::mem::take(&mut self.next_waited_ms);
        if self.is_replaced() {
            return;
        }
        self.state.edits.merge_logged();
        self.links.note_delay(now.saturating_sub(self.next_timer), now);
        let handled = self.decode(message.clone()).and_then(|mut envelope| {
            *match envelope.message.is_batches() {
                true => &mut self.counts.batch_bytes_in,
                false => &mut self.counts.gossip_bytes_in,
            } += message.len() as u64;
            if let Message::Hello(hello) = &mut envelope.message {
                hello.watches.iter_mut().for_each(|watch| watch.note_wait(waited_ms));
                self.note_progress(from, hello, now);
            }
            if self.outage.is_on() {
                return Ok(());
            }
            if !self.understands(&envelope) && !matches!(envelope.message, Message::Hello(_)) {
                self.early.keep(self.links.era(), from, message.clone(), now);
            }
            if from != self.identity.seat {
                let came_at = now.saturating_sub(waited_ms);
                self.links.hear_places(from, &envelope, message.len(), came_at, now);
                self.dispatch(now, disk, from, envelope)
            } else {
                Err(WireError::Malformed)
            }
        });
        if handled.is_err() {
            *self.counts.events.entry("messages_malformed").or_default() += 1;
        }
    }

    /// Decodes a message, and counts it if some or all of it is from a later release.
    fn decode(&mut self, message: Bytes) -> Result<Envelope, WireError> {
        let Decoded { envelope, has_unknown_fields } = Envelope::decode(message)?;
        if let Message::Unknown = envelope.message {
            *self.counts.events.entry("messages_unknown").or_default() += 1;
        } else if has_unknown_fields {
            *self.counts.events.entry("messages_with_unknown_fields").or_default() += 1;
        }
        Ok(envelope)
    }

    /// Tells it that the message which comes next has waited this long in its shell. Evidence is dated by
    /// arrivals, so that a long queue here does not make what this edge says seem old.
    pub fn note_wait(&mut self, now: Millis, waited_ms: Millis) {
        self.next_waited_ms = waited_ms;
        self.note_delay(now, waited_ms);
    }

    /// Tells it that the connection to `peer` has been reset or refused. It then waits for no answer from there.
    pub fn note_broken_link(&mut self, now: Millis, peer: EdgeId) {
        self.links.note_break(peer, now);
    }

    /// Something is being done `waited_ms` after it was due.
    pub(super) fn note_delay(&mut self, now: Millis, waited_ms: Millis) {
        self.lag.note_delay(waited_ms, now);
        self.links.note_delay(waited_ms, now);
        self.shedding.note_wait(waited_ms, now);
    }

    pub(super) fn dispatch(
        &mut self,
        now: Millis,
        disk: &mut dyn Storage,
        from: EdgeId,
        envelope: Envelope,
    ) -> Result<(), WireError> {
        let sum = self.state.tree.sum();
        let outcome = self.take_message(now, disk, from, envelope);
        // No roll call asks a retired edge, so its totals may have outlived their writes unnoticed.
        if self.state.tree.sum() > sum && self.charter().layout.is_retired(from) {
            let State { ledgers, roll_call, tree, .. } = &mut self.state;
            ledgers.review_afresh(roll_call, tree, disk);
        }
        outcome
    }

    fn take_message(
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
            self.state.ledgers.on_new_session(from, now);
            let held = self.links.confirmations.held_by(from);
            self.state.ledgers.recopy(self.links.confirmations.forget(from), now);
            let io = &Io { now, disk, links: &mut self.links, counts: &mut self.counts };
            self.state.ledgers.forget_holder(from, held, io);
            self.state.quorum.on_new_session(from);
            self.recipients.on_new_session(from);
            self.state.edits.deferred.forget_recipient(from);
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
            self.hear_charter(from, charter, now, disk);
        }
        // An edge of this era has stored the same versions.
        if envelope.era == self.links.era() && !may_be_dead {
            self.confirm_version(disk);
        }
        let is_understood = self.understands(&envelope);
        if is_understood
            && !self.links.ties.own().covers(&envelope.ties.named)
            && envelope.message.shows_writes()
        {
            *self.counts.events.entry("messages_put_off").or_default() += 1;
            self.put_off.keep(from, envelope, now);
            return Ok(());
        }
        let Envelope { era, message, resting, .. } = envelope;
        // What an earlier run had may have gone with its disk. And a retired edge takes no batch.
        if resting.as_ref().is_some_and(|it| it.run != self.links.run() || self.is_retired()) {
            *self.counts.events.entry("totals_without_their_batches_dropped").or_default() += 1;
            return Ok(());
        }
        if !is_understood {
            self.on_other_era(from, &message, now, disk);
            if !self.is_retired() && self.catch_up.outdated.claim(from, era, &message) {
                let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
                self.catch_up.on_outdated(from, message, resting, &mut self.state, io)?;
            }
            return Ok(());
        }
        let (is_retired, recipients_needed) = (self.is_retired(), self.recipients_needed());
        if is_retired && !self.screen(from, &message) {
            return Ok(());
        }
        self.links.note_understood(from, now);
        match &message {
            Message::Hello(hello) => self.weigh_hello(from, hello, now),
            _ => self.currency.note_message(from),
        }
        // Only now, or a peer whose messages are dropped would pass for silent, and be excused.
        if message.is_new_work() && self.shedding.drops(self.neighbours.mates.contains(&from), now)
        {
            *self.counts.events.entry("messages_shed").or_default() += 1;
            return Ok(());
        }
        self.catch_up.gathered.set_disks(self.state.roll_call.disks());
        let io = &mut Io { now, disk, links: &mut self.links, counts: &mut self.counts };
        let State { amendments, edits, ledgers, tree, own_adds, roll_call, quorum, .. } =
            &mut self.state;
        if let Some(resting) = resting {
            ledgers.bear_totals(from, &resting, tree, io)?;
        }
        match message {
            Message::Hello(hello) => {
                let is_first = io.links.hear_hello(from, &hello, now);
                if is_first || !hello.hears_you {
                    tree.owe_levels(from);
                }
                if is_first {
                    quorum.on_link(from);
                }
                // A mate that does not hear this edge is half cut off, unless this edge is only slow.
                let is_linked = hello.hears_you || io.links.patience_ms() > 0;
                let age_ms = if is_linked { hello.backlog_age_ms } else { 0 };
                self.lag.note_backlog(from, age_ms, hello.progress, tree.sum(), now);
                amendments.on_digest(from, hello.charter_digest, io);
                if hello.is_caught_up && !hello.lacks_rules {
                    amendments.on_caught_up_digest(from, hello.charter_digest);
                }
                if !may_be_dead {
                    edits.on_hello(from, hello.edits_digest, is_first, io);
                }
                edits.unsettled.on_hello(from, hello.calm);
                roll_call.on_stage(from, hello.roll_call, io.disk);
                self.neighbours.on_hello(from, &hello.unreached);
                self.reports.on_hello(from, &hello, &self.neighbours, tree, io);
                // The first answer brings the totals too, and only after their batches.
                if !self.identity.catching_up || self.catch_up.has_an_answer() {
                    self.reports.compare(from, &hello, &self.neighbours, tree, io);
                }
                if let Some(sent_after) = io.links.sent_after(from) {
                    self.clocks.on_hello(&hello.date_votes, &amendments.charter.layout, sent_after);
                }
                self.silences.on_hello(from, &hello, now);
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
                    self.links.press(from);
                    self.say_hello(from, self.neighbours.needed().contains(&from), now);
                }
            }
            Message::WantCharter => io.send(from, Message::Charter(amendments.to_send())),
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
                edits.deferred.note_taken_over(from, &names, recipients_needed, io.disk)
            }
            Message::Unlogged => self.catch_up.request_edits(from),
            Message::Offer(session, offers) => {
                if ledgers.lacks_any(&offers) {
                    self.lag.note_missed_batch(now);
                }
                ledgers.on_offer(from, session, offers, tree, io);
            }
            Message::Have(session, holdings) => ledgers.on_have(from, session, holdings, tree, io),
            Message::Pact(ledger, message) => {
                ledgers.on_pact_message(from, ledger, message, tree, io)
            }
            Message::Marks(ledger, message) => {
                ledgers.on_marks_message(from, ledger, message, tree, io)
            }
            Message::SpoolAsk(ask) => {
                ask.answer(from, || ledgers.backlog_of(ask.ledger), self.tuning.page_bytes, io)
            }
            Message::SpoolPage(page) => ledgers.on_spool_page(from, &page, io),
            Message::OrphanedTotals(mut question) => {
                question.accounts.iter_mut().for_each(|it| it.evidence = it.totals.clone());
                io.send(from, Message::Evidence(question));
            }
            Message::Report(report) => self.reports.on_report(from, &report, tree, io),
            Message::Compare(_) if io.links.is_sending(from, Topic::Totals) => {}
            Message::Compare(theirs) => {
                io.links.send_totals(from, Message::Totals(tree.differences(&theirs)))
            }
            Message::Totals(totals) => {
                tree.hear(&totals, io.disk);
                if self.reports.on_totals(from) {
                    self.state.views.refresh();
                }
            }
            // A book that is not yet whole would take a total that it lacks for a sign of lost disks.
            Message::Levels { .. } if !ledgers.are_all_publishing() => {}
            Message::Levels { hops, levels } => tree.hear_levels(hops, &levels, io.disk),
            Message::WantCounted(batch, theirs) => {
                clients::reach::on_want_counted(from, batch, &theirs, &mut self.state, io)
            }
            Message::Counted(batch, totals) => {
                tree.hear(&totals, io.disk);
                self.clients.reflected.note(batch);
            }
            Message::KeepTotals(batch, node, totals) => {
                ledgers.hear_totals_of(batch, (node, totals), tree, io);
                io.send(from, Message::TotalsKept(batch));
            }
            Message::KeepBounds(batch, bounds) => {
                own_adds.hear(&bounds, ledgers, tree, io);
                if tree.has_overlay() && ledgers.holds(batch) {
                    ledgers.note_overlaid(batch, io);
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
                let answer =
                    catch_up::answer(from, &ask, &self.identity, credit, &mut self.state, io);
                if let Some(answer) = answer {
                    self.catch_up.send_answer(from, answer, io);
                }
            }
            Message::Absences(absences, before) => {
                quorum.on_absences(from, absences, (&before, edits.seen()), io)
            }
            Message::Noted(absences) => quorum.on_noted(from, absences, io),
            Message::Gathered(theirs) => {
                let notes = quorum.lasting_notes(&self.neighbours);
                self.catch_up.gathered.on_gathered(self.identity.seat, notes, theirs, edits.seen())
            }
            Message::Growth(message) => self.clients.on_growth_message(from, message, io),
            Message::Lookup(lookup) => self.clients.on_lookup(from, lookup, &mut self.state, io),
            Message::Repair(message) => self.on_repair_message(from, message, now, disk),
            Message::WantHello | Message::Charter(_) | Message::Evidence(_) | Message::Unknown => {}
            Message::Challenge(session) => io.send(from, Message::Echo(session)),
            Message::Echo(session) => io.links.hear_echo(from, session),
            Message::Answer(answer) => {
                self.catch_up.on_answer(from, answer, &mut self.state, io)?
            }
            Message::Page { nonce, page, has_answer } => {
                self.catch_up.on_page(from, nonce, page, has_answer, &mut self.state, io)?
            }
            Message::DiskIncarnations { disk_incarnations, is_reply } => {
                roll_call.on_disk_incarnations(from, &disk_incarnations, is_reply, io)
            }
            Message::RollCall(stage) => roll_call.on_stage(from, stage, io.disk),
            Message::Arrived(arrived) => io.links.on_arrived(from, arrived),
            Message::Piece(piece) => {
                if let Some(whole) = io.links.on_piece(from, piece, now) {
                    io.note("parcels_received");
                    let envelope = self.decode(whole)?;
                    let may_be_long =
                        matches!(envelope.message, Message::Offer(..) | Message::Unknown);
                    if envelope.message.topic().is_none() && !may_be_long {
                        return Err(WireError::Malformed);
                    }
                    self.dispatch(now, disk, from, envelope)?;
                }
            }
        }
        Ok(())
    }
}
