//! The return: a device's updates are taken, made safe, and answered with its views.

use std::cell::LazyCell;

use bytes::Bytes;
use driftwood_flow::Claims;
use driftwood_lattice::{DotSet, Lattice};
use driftwood_wire::device::Feature;

use super::{
    Freshness,
    admission::{Admitted, Rights},
    basis,
    check::OpenCheck,
    debts::{Account, AccountId, Debts},
    delivery::{Delivery, Reflection, Visibility},
    lookup::{Lookup, may_reach_alarm},
    pace::{Pace, Price, excess_ms},
    tied,
};
use crate::{
    Caller, Cell, Coverage, Declined, InDoubt, Millis, Receipt, Refusal, RelayReply, RelayRequest,
    Run, SyncReply, SyncRequest, Update, Updates, VersionId, download,
    edge::{Io, State, ledger::Ledgers, tuning::DETOUR_MS},
};

/// Each this many bytes of relayed edits cost their subject a millisecond. So the most that a device
/// can carry costs about as much as a whole allowance of updates.
const RELAYED_BYTES_PER_MS: usize = 16;

pub(super) struct OpenSync {
    /// One for each upload that was taken. Then one for the note of each that withdraws writes.
    pub deliveries: Vec<Delivery>,
    /// One for each of those uploads.
    prices: Vec<Price>,
    /// How many uploads are [held](super::unjudged) in place of those.
    held: usize,
    declined: Vec<Declined>,
    overruled: Vec<u64>,
    pub lookups: Vec<Lookup>,
    account: AccountId,
    downloads: Vec<download::Request>,
    takes_packs: bool,
    /// The device is of release `c662031f`.
    is_of_first_release: bool,
    relay: RelayRequest,
    relay_account: AccountId,
    /// To the relay's question.
    answer: Bytes,
    pub check: Option<OpenCheck>,
    role: String,
    claims: Claims,
    version: VersionId,
    /// Until when to wait for edits that the device has and this edge lacks.
    patient_until: Millis,
}

impl OpenSync {
    pub fn start(
        caller: &Caller,
        request: SyncRequest,
        pace: &mut Pace,
        state: &mut State,
        io: &mut Io,
    ) -> Result<Self, Refusal> {
        let (app, version) =
            (&state.amendments.safe_version.app, state.amendments.safe_version.id());
        // A device that has another version cannot know what this one has, or allows.
        for download in request.downloads.iter().filter(|_| request.version == version) {
            let relation = app.get(download.relation).ok_or(Refusal::UnknownRelation)?;
            if !app.may_read(&caller.role, download.relation) {
                return Err(Refusal::MayNotRead(relation.name.clone()));
            }
        }
        let claimed = request.check.as_ref().map(|it| Updates::decode(&it.claims.totals));
        let claimed = claimed.transpose()?;
        let rights = Rights::new(caller, request.saved_under.as_deref());
        let admit = |upload| rights.admit(upload, state, || pace.check_credit(caller, io.now));
        let admitted = request.uploads.into_iter().map(admit).collect::<Result<Vec<_>, _>>();
        let mut admitted = admitted.map_err(|refusal| match refusal {
            Refusal::MayNotWrite(_) | Refusal::OverLimit(_) | Refusal::AgainstPolicy(_)
                if request.version > version =>
            {
                Refusal::BehindVersion
            }
            refusal => refusal,
        })?;
        let price = |it: &Admitted| match it.declined.is_empty() {
            true => Price::of_upload(&it.roles, &it.batch, &it.updates, state),
            false => Ok(Price::of_sifting(it.offered)),
        };
        let mut prices = admitted.iter().map(price).collect::<Result<Vec<_>, _>>()?;
        prices.truncate(Price::count_taken(&prices));
        admitted.truncate(prices.len());
        if let Err(refusal) = pace.admit(caller, prices.iter().copied().sum(), state, io) {
            if pace.unapproved_ms.is_none() {
                io.note("uploads_delayed");
            }
            return Err(refusal);
        }
        let mut declined = Vec::new();
        for (upload, it) in admitted.iter().enumerate().filter(|it| !it.1.declined.is_empty()) {
            let is_final = rights.is_final(it, request.version, state);
            let runs = it.declined.iter();
            declined.extend(runs.map(|Run { after, last }| Declined {
                upload,
                after,
                last,
                is_final,
            }));
            io.note("uploads_declined");
        }
        let overruled = admitted.iter().flat_map(|it| &it.rows.overruled).copied().collect();
        let held = if state.unjudged.is_holding { admitted.len() } else { 0 };
        for it in admitted.drain(..held) {
            state.unjudged.hold(&it, &rights, &state.amendments.charter, io);
        }
        let batches = Vec::from_iter(admitted.into_iter().map(|it| (it.batch, it.updates)));
        let check = request.check.zip(claimed).map(|(check, claimed)| {
            OpenCheck::start(*check, &claimed, caller, pace.debts, state, io)
        });
        // Batches that each stay short of an alarm may reach it together. With no download, more follow.
        let is_sole =
            batches.len() == 1 && !batches[0].0.is_note() && !request.downloads.is_empty();
        let is_sole = is_sole && request.unreflected.is_empty();
        // No later release announces those packs.
        let is_of_first_release = request.sdk.features.has(Feature::PacksV1);
        if !request.sdk.features.has(Feature::NarrowTalliesV1) {
            let app = &state.amendments.safe_version.app;
            let asked = request.downloads.iter().map(|it| it.relation);
            let served = asked.filter(|&id| app.may_read(&caller.role, id));
            served.for_each(|id| state.edits.safe.widen(id));
        }
        let is_published =
            request.downloads.iter().all(|it| state.edits.safe.publishes(it.relation));
        if !is_published {
            state.views.refresh();
        }
        // A relation has alarms only once it is published.
        let has_headroom = is_sole && is_published;
        let reflection = if has_headroom { Reflection::Published } else { Reflection::SafeCounts };
        let (unreflected, uploads) = (&request.unreflected, batches.iter().map(|it| &it.1));
        let publisher = is_published.then_some(&state.edits.safe);
        let lookups =
            Lookup::start_all(unreflected, uploads, publisher, caller, pace.debts, state, io);
        let mut relay = request.relay;
        let edits = std::mem::take(&mut relay.edits);
        if may_relay(caller, pace.debts, io.now) {
            let price_ms = edits.len().div_ceil(RELAYED_BYTES_PER_MS) as Millis;
            pace.debts.charge(AccountId::of(caller, Account::Relays), price_ms, io);
            let restoration = state.amendments.charter.restoration;
            for (batch, updates) in state.edits.on_relayed(&edits, restoration, io) {
                tied::take_relayed(&batch, &updates, state, io);
            }
        }
        // A copy of the device must not take withdrawn writes for counted, so their notes go first.
        let withdrawals = batches.iter().filter(|it| it.0.is_note());
        let notes = withdrawals.map(|it| (Ledgers::note_up_to(it.0.id), Updates::default()));
        let notes = Vec::from_iter(notes);
        let note_count = notes.len();
        let start = |(batch, updates)| Delivery::start(batch, &updates, reflection, state, io);
        let mut deliveries = Vec::from_iter(notes.into_iter().chain(batches).map(start));
        deliveries.rotate_left(note_count);
        let sync = Self {
            deliveries,
            prices,
            held,
            declined,
            overruled,
            lookups,
            account: AccountId::of(caller, Account::Writes),
            downloads: request.downloads,
            takes_packs: request.takes_packs,
            is_of_first_release,
            relay,
            relay_account: AccountId::of(caller, Account::Relays),
            answer: Bytes::new(),
            check,
            role: caller.role.clone(),
            claims: caller.claims.in_role(&caller.role),
            version: request.version,
            patient_until: io.now + DETOUR_MS,
        };
        let lacking = sync.lacking(state);
        if !sync.relay.carried.covers(&lacking) {
            state.edits.seek(&lacking, io.now);
        }
        Ok(sync)
    }

    /// A device that must go elsewhere for its lists is told at once. It will be made safe there.
    /// Nor is it kept waiting for a confirmation that no member is there to give.
    pub fn is_ready(
        &self,
        has_lists: bool,
        Freshness { expects_evidence, hears_no_member, .. }: Freshness,
        state: &State,
        now: Millis,
    ) -> bool {
        if !has_lists && (!self.downloads.is_empty() || self.check.is_some()) {
            return true;
        }
        if expects_evidence && !self.downloads.is_empty() {
            return false;
        }
        let is_hopeless = |it: &Delivery| hears_no_member && it.awaits_only_confirmation();
        let has_rows =
            |it: &Delivery| it.are_rows_published(state) || it.is_unanswered(&state.ledgers);
        self.deliveries
            .iter()
            .all(|delivery| delivery.is_published(&state.ledgers) || is_hopeless(delivery))
            && (hears_no_member || self.deliveries.iter().all(has_rows))
            && !self.lookups.iter().any(Lookup::is_waiting)
            && self.check.as_ref().is_none_or(OpenCheck::is_ready)
            && (self.patient_until <= now || self.coverage(state) != Coverage::Lacking)
    }

    /// The edits that the device has shown, and this edge does not.
    fn lacking(&self, State { edits, .. }: &State) -> DotSet {
        let mut lacking = self.relay.shown.difference(edits.safe.catalog().seen());
        self.downloads.iter().for_each(|it| _ = lacking.merge(&edits.safe.lacking(it)));
        lacking
    }

    fn coverage(&self, state: &State) -> Coverage {
        let (safe, RelayRequest { carried, offers, .. }) = (&state.edits.safe, &self.relay);
        let lacking = self.lacking(state);
        let mut wanted = if carried.covers(&lacking) { lacking.clone() } else { DotSet::new() };
        // A device has no basis for a download whose edits it carries. So those are wanted, though others lack.
        if wanted != lacking {
            let each = self.downloads.iter().map(|download| safe.lacking(download));
            each.filter(|dots| carried.covers(dots)).for_each(|dots| _ = wanted.merge(&dots));
        }
        if !wanted.is_empty() || self.has_later_version(state) {
            wanted.merge(&state.edits.unsettled.wanted_files(carried));
        }
        match () {
            () if *offers && !wanted.is_empty() => Coverage::Wants(wanted),
            () if lacking.is_empty() => Coverage::Whole,
            () => Coverage::Lacking,
        }
    }

    fn has_later_version(&self, state: &State) -> bool {
        self.version > state.amendments.safe_version.id()
    }

    /// What to say of relayed edits, beside the answers to the downloads.
    fn relay(&self, state: &mut State, io: &mut Io) -> RelayReply {
        let lacks_file = self.has_later_version(state);
        let (coverage, RelayRequest { carried, room_bytes, .. }) =
            (self.coverage(state), &self.relay);
        let State { edits, amendments, .. } = state;
        // Only a device that is about to be shown this edge's edits has a use for them.
        let app = &amendments.safe_version.app;
        let reads = self.downloads.iter().any(|it| app.may_read(&self.role, it.relation));
        let is_served = reads && !matches!(coverage, Coverage::Wants(_));
        let (safe, restoration) = (edits.safe.catalog().seen(), amendments.charter.restoration);
        // A device brings no totals, so it must not carry an edit that follows counts.
        let after_counts = edits.after_counts.among(safe);
        let spared = carried.clone().joined(&after_counts);
        let (given, has_more) = match is_served && *room_bytes > 0 {
            true if self.downloads.iter().all(|it| app.is_sliced(it.relation)) => {
                // Most edits are of other slices, so it is given only those that it may have to carry.
                let spared = edits.unsettled.spreading(io).joined(&spared);
                edits.unsettled.encrypt(&spared, *room_bytes as usize, safe, amendments)
            }
            true => edits.unsettled.encrypt(&spared, *room_bytes as usize, safe, amendments),
            false => Default::default(),
        };
        if coverage == Coverage::Lacking {
            io.note("devices_ahead");
        }
        let mut settled = edits.unsettled.settled(carried);
        // An edge that lacks edits or a file may not have noticed yet that it is cut off.
        if coverage == Coverage::Whole && !lacks_file {
            settled.merge(&edits.unsettled.settled_files(carried));
        }
        let gathers = is_served && *room_bytes > 0;
        let overflow = gathers
            .then(|| edits.unsettled.overflow(safe, &after_counts, restoration, io))
            .flatten();
        let answer = self.answer.clone();
        RelayReply { coverage, settled, edits: given, has_more, overflow, answer }
    }

    /// Works out the answer to the device's question, unless its subject owes too much.
    pub fn answer_question(&mut self, debts: &mut Debts, state: &mut State, io: &mut Io) {
        if !self.relay.question.is_empty() && excess_ms(debts, self.relay_account, io.now) == 0 {
            io.note("basis_questions");
            let price_ms;
            (self.answer, price_ms) =
                basis::answer(&self.relay.question, &self.role, &self.claims, state);
            debts.charge(self.relay_account, price_ms, io);
        }
    }

    /// Only a keeper knows of a gap, so a carrier can charge for it only now.
    pub fn charge_for_gaps(&self, debts: &mut Debts, ledgers: &Ledgers, io: &mut Io) {
        for (delivery, price) in self.deliveries.iter().zip(&self.prices) {
            if delivery.is_apart(ledgers) {
                debts.charge(self.account, price.gap_ms, io);
            }
        }
    }

    pub fn finish(
        &self,
        has_lists: bool,
        may_be_stale: bool,
        is_best_effort: bool,
        state: &mut State,
        io: &mut Io,
    ) -> Vec<Bytes> {
        let relay = if has_lists { self.relay(state, io) } else { RelayReply::default() };
        let wants_edits = matches!(relay.coverage, Coverage::Wants(_));
        let is_ahead = relay.coverage == Coverage::Lacking;
        let version = &state.amendments.safe_version;
        let is_news = self.version != version.id();
        let (uploads, notes) = self.deliveries.split_at(self.prices.len() - self.held);
        let receipt = |upload: &Delivery| {
            let is_its_own = |it: &&Delivery| it.id == Ledgers::note_up_to(upload.id).id;
            let mut notes = notes.iter().filter(is_its_own);
            let receipt = upload.device_receipt(&state.ledgers);
            let safe = receipt.safe && notes.all(|it| it.receipt(&state.ledgers).safe);
            Receipt { safe, ..receipt }
        };
        let mut reply = SyncReply {
            receipts: (uploads.iter().map(receipt))
                .chain(std::iter::repeat_n(Receipt::default(), self.held))
                .collect(),
            in_doubt: (0..)
                .zip(uploads)
                .flat_map(|(upload, delivery)| {
                    let runs = delivery.in_doubt(&state.ledgers);
                    Vec::from_iter(runs.iter().map(|run| InDoubt {
                        upload,
                        after: run.after,
                        last: run.last,
                    }))
                })
                .collect(),
            declined: self.declined.clone(),
            overruled: self.overruled.clone(),
            homes: state.ledgers.homes(io.links, io.now),
            restoration: state.amendments.charter.restoration,
            undone_restorations: state.amendments.charter.restores.named(),
            sealed: state.ledgers.sealed(),
            epoch: state.roll_call.epoch(),
            verdict: self.check.as_ref().filter(|_| has_lists).map(OpenCheck::verdict),
            catching_up: !has_lists,
            relay,
            may_be_stale,
            is_best_effort,
            may_lack_files: !state.edits.unsettled.reaches_every_edge,
            suspended: None,
            lacks_own_updates: self.held > 0 || self.lookups.iter().any(|lookup| !lookup.is_shown),
            agreed_date: state.amendments.charter.date,
            is_date_confirmed: state.is_date_confirmed,
            unix_s: state
                .amendments
                .charter
                .date
                .and(state.unix_ms)
                .map(|it| (it / 1000).cast_signed()),
            run: io.links.run(),
            version: (is_news && has_lists).then(|| version.into()),
            pieces: Vec::new(),
        };
        self.declined.iter().for_each(|it| reply.receipts[it.upload].safe = false);
        let downloads = self.downloads.iter().filter(|_| has_lists);
        let (app, lacks_file) = (version.app.clone(), self.version > version.id());
        // Even in the same edition, the device's later file may need rows or bounds that this one does not send.
        reply.may_be_stale |= lacks_file;
        let takes_removals = self.relay.takes_part();
        let answer = |download: &download::Request| {
            let safe = &mut state.edits.safe;
            let is_sliced = app.is_sliced(download.relation);
            let is_served = app.get(download.relation).is_some()
                && app.may_read(&self.role, download.relation)
                && !(self.is_of_first_release && app.is_unknown_to_c662031f(download.relation))
                && !wants_edits
                && (takes_removals || !safe.has_diverged(download));
            let piece = match app.has_edition(download.edition()) {
                _ if !is_served => return Vec::new(),
                true if is_sliced => safe.answer_slice(download, &self.claims, is_ahead),
                true if self.takes_packs => safe.answer_with_pack(download),
                true => safe.answer(download),
                false if lacks_file && takes_removals => match is_sliced {
                    true => safe.answer_slice(download, &self.claims, is_ahead),
                    false => safe.answer_in_other_edition(download),
                },
                false => return Vec::new(),
            };
            if piece.is_empty() && state.edits.safe.large_join(download.relation).is_some() {
                reply.suspended = Some(download.relation);
            }
            piece
        };
        let pieces = downloads.map(answer).collect();
        reply.lacks_own_updates |= has_lists && self.has_uncounted_news(state, io);
        reply.lacks_own_updates |= !self.deliveries.iter().all(|it| it.are_rows_published(state));
        reply.encode(pieces)
    }

    /// Whether its lists may change once they show the device's own updates, of all its writers together.
    /// Other devices are not told so, or one could deny them all.
    fn has_uncounted_news(&self, state: &State, io: &mut Io) -> bool {
        let State { ledgers, edits, amendments, .. } = state;
        let least = self.deliveries.iter().map(|it| it.visibility(ledgers)).min();
        if self.downloads.is_empty() || least.is_none_or(|it| it == Visibility::Shown) {
            return false;
        }
        let unshown =
            self.deliveries.iter().filter(|it| it.visibility(ledgers) < Visibility::Shown);
        let writers = unshown.map(|it| (it.id.ledger, it.id.writer)).collect();
        let Some(mut sums) = ledgers.held_sums(&writers, io.disk) else { return true };
        sums.retain(|it| may_reach_alarm(it, &edits.safe));
        // The device's own number is exact for a key that nobody else has written.
        let is_exact = |cell: &Cell| {
            least == Some(Visibility::Withheld)
                && edits.safe.replica().level(cell.tally, &cell.key) == Default::default()
        };
        let may_read = |id: &_| amendments.safe_version.app.may_read(&self.role, *id);
        self.downloads.iter().map(|it| it.relation).filter(may_read).any(|relation| {
            let in_slice = LazyCell::new(|| edits.safe.slice_reads(relation, &self.claims));
            let is_whole = !amendments.safe_version.app.is_sliced(relation);
            sums.iter().any(|&Update { ref cell, amount }| {
                edits.safe.is_sensitive(relation, cell, amount)
                    && (is_whole || in_slice(cell.tally, &cell.key))
                    && !is_exact(cell)
            })
        })
    }
}

pub(super) fn may_relay(caller: &Caller, debts: &Debts, now: Millis) -> bool {
    excess_ms(debts, AccountId::of(caller, Account::Relays), now) == 0
}
