//! Writes from servers and operators.
//!
//! A write is first *stamped*: its edits get their dots, and its updates their place in a
//! writer's sequence. From then on it is a delta like any other, which any edge may merge any
//! number of times. A client that wants to retry has it stamped beforehand.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::{Catalog, Edit, Key, Limits, RelationId, TallyKind, TallyOp};
use driftwood_lattice::{Dot, DotSet, Lane, Lattice, Level};

use super::{
    calls,
    delivery::{Delivery, Reflection},
    pace::{Pace, Price},
    reach,
    tied::{Tied, Unshown, is_overlaid},
    written_rows::WrittenRows,
};
use crate::{
    Caller, Cell, Durability, EdgeId, Epoch, Millis, ReadToken, Refusal, Response, Stamp, Update,
    Updates, Write,
    batch::{Batch, BatchId},
    device::DeviceError,
    download::abridge,
    edge::{
        Io, State,
        durability::{is_awaited, would_recover},
        edits::Order,
        identity::Identity,
        links::{Links, Written},
        message::Message,
        own_adds::{Bounds, OwnAdd, Priors},
        tree::{ClosedSlots, Slot},
        tuning::DETOUR_MS,
    },
};

/// Each slot is looked for in every lone batch, so beyond this many it is cheaper to show everything.
const SLOTS_SHOWN_MAX: usize = 64;

/// When the stamp will be committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Commit {
    Now,
    PerhapsLater,
}

pub(super) struct OpenWrite {
    pub delivery: Option<Delivery>,
    wanted: Durability,
    own_dots: DotSet,
    /// Its own edits, and the earlier ones that they rest on.
    dots: DotSet,
    /// What its cells came to at the edge that stamped it.
    levels: BTreeMap<Cell, u64>,
    /// What it adds to each counter, if a token can list so many.
    amounts: Vec<(Cell, u64)>,
    /// It is safe only with the batches that this edge took before it.
    batches_before: u64,
    /// If it follows a token, it is safe only once another edge has this, and so all that the token stands for.
    token_tie: Option<Dot>,
    /// Its edit, until reads see its updates too.
    unshown: Option<Unshown>,
    /// Its updates, until reads see them.
    add: Option<OwnAdd>,
    /// The slots of their cells, from then on.
    slots: Vec<Slot>,
    /// What it gives to cells that merge by max, from then until it is safe.
    unsafe_levels: Vec<(Slot, u64)>,
    /// When to act next if no keeper has answered, and how many edges have been sent its bounds.
    retry_at: Millis,
    tries: usize,
}

pub(super) fn stamp(
    caller: &Caller,
    writes: Vec<Write>,
    commit: Commit,
    identity: &mut Identity,
    pace: &mut Pace,
    state: &mut State,
    io: &mut Io,
) -> Result<Stamp, Refusal> {
    show_levels_read(&writes, state);
    let mut levels = BTreeMap::new();
    identity.take_own_names();
    let (mut edits, updates, rows) = sort(caller, writes, identity, &mut levels, state)?;
    let [versions, beside] = rows.versions(commit, state);
    edits.extend(versions);
    // A refused write must use up no dots.
    let mut author = identity.author.clone();
    let app = state.edits.latest.app().digest();
    let (ties, rests_on, priors, declarations, origin, lists_deleted_keys, order) =
        Default::default();
    let mut stamp = Stamp {
        app,
        edit: None,
        batch: None,
        ties,
        rests_on,
        levels,
        priors,
        declarations,
        origin,
        lists_deleted_keys,
        order,
    };
    stamp.origin.expiries = rows.expiries;
    if !edits.is_empty() || !beside.is_empty() {
        let may_travel = commit == Commit::PerhapsLater || !updates.is_empty();
        let prepared = state.edits.prepare(&mut author, &edits, &beside, may_travel)?;
        stamp.lists_deleted_keys = prepared.lists_deleted_keys && !prepared.rests_on.is_empty();
        (stamp.edit, stamp.rests_on) = (Some(prepared.encoding), prepared.rests_on);
    }
    if !updates.is_empty() {
        let packed = Updates::pack(&updates);
        if packed.len() < updates.len() {
            return Err(Refusal::TooLarge);
        }
        packed.check(state.edits.latest.app(), &caller.role)?;
        let body = packed.encode();
        // Without the padding, the price would tell a writer the lengths in a set.
        let bytes = body.len() + packed.padding();
        if let Some(price) = Price::of_updates(&[&caller.role], &packed, bytes, 0, state)? {
            let price = if commit == Commit::Now { price } else { price + Price::WRITER };
            pace.admit(caller, price, state, io)?;
        }
        let home = state.ledgers.own_home(identity.stream.home);
        let (writer, base) = (identity.stream_to(home), identity.stream.mark);
        identity.stream.mark = packed.end(base);
        let batch = Batch::stamp(home, writer, base, &packed, body)?;
        if commit == Commit::PerhapsLater {
            let epoch = restoration(state);
            stamp.priors =
                Priors::take(home, &packed, epoch, &mut state.ledgers, &mut state.tree, io);
            stamp.ties = abridge(io.links.ties.own().clone(), Stamp::TIES_BYTES_MAX);
            let disks = state.roll_call.disk_incarnations();
            let keepers = state.amendments.charter.layout.keepers(home).iter();
            stamp.origin.keepers =
                keepers.filter_map(|&it| Some((it, disks.of(it)?.to_le_bytes()))).collect();
            state.own_adds.note_prepared(batch.id, &packed, &state.tree);
        }
        stamp.batch = Some(batch.into());
    }
    if commit == Commit::PerhapsLater {
        let edited = edits.iter().chain(&beside).map(Edit::table);
        let written = edited.chain(updates.iter().map(|it| it.cell.tally));
        let app = state.edits.latest.app();
        let digest = |id| app[app.table_stored_as(id).unwrap_or(id)].declaration_digest();
        stamp.declarations = BTreeSet::from_iter(written).into_iter().map(digest).collect();
        stamp.origin.files = state.edits.unsettled.encrypt_files(
            &DotSet::new(),
            Stamp::FILES_BYTES_MAX,
            &state.amendments,
        );
    }
    identity.author = author;
    // No later process uses this one's dots, so a stamp that takes only those needs no commit.
    if commit == Commit::Now || stamp.batch.is_some() {
        identity.save(io.disk);
    }
    Ok(stamp)
}

/// A write to a set counts on from the tree's level, and one to a `PN_COUNTER` needs room above that.
/// But the tree may lack what the books have counted since the last round.
fn show_levels_read(writes: &[Write], State { edits, ledgers, tree, .. }: &mut State) {
    let mut slots = Vec::new();
    for write in writes {
        let Write::Tally(tally, key, _) = write else { continue };
        let kind = edits.latest.app().get(*tally).and_then(|it| it.tally_kind());
        if matches!(kind, Some(TallyKind::Set | TallyKind::PnCounter)) {
            let slot = |lane| tree.cells.find(&Cell { tally: *tally, lane, key: key.clone() });
            slots.extend([Lane::Up, Lane::Down].into_iter().filter_map(slot));
        }
    }
    match slots.len() {
        0 => {}
        1..=SLOTS_SHOWN_MAX => ledgers.show_to_reader(&slots, tree),
        _ => ledgers.show_all(tree),
    }
}

/// Whether this edge needs a later SQL file in order to commit `stamp`.
pub(in crate::edge) fn lacks_file(stamp: &Stamp, state: &State) -> bool {
    !state.amendments.charter.versions.has(stamp.app) && !can_do_without_file(stamp, state)
}

/// Whether every disk that kept the ledger of `stamp` may have been lost since. An edge that is alone need not
/// know: its books have all that is left.
fn may_outlive_priors(stamp: &Stamp, state: &State) -> bool {
    let (keepers, disks) = (&stamp.origin.keepers, state.roll_call.disk_incarnations());
    let is_gone =
        |&(seat, disk): &(_, _)| disks.of(seat).is_some_and(|it| it.to_le_bytes() != disk);
    state.ledgers.is_alone() || !keepers.is_empty() && keepers.iter().all(is_gone)
}

/// Whether this edge's files declare all that `stamp` writes just as the stamp's own file does.
fn can_do_without_file(stamp: &Stamp, state: &State) -> bool {
    let mut declared = BTreeSet::new();
    for version in state.amendments.charter.versions.standing() {
        let variables = version.app.relations().filter(|(_, relation)| !relation.is_view());
        declared.extend(variables.map(|(_, variable)| variable.declaration_digest()));
    }
    // An edit that cannot be read without the file is to be tried again, and not called malformed.
    let is_readable = stamp.edit.as_ref().is_none_or(|edit| state.edits.decode(edit).is_ok());
    !stamp.declarations.is_empty() && stamp.declarations.is_subset(&declared) && is_readable
}

/// The epoch in which a stamp's priors hold.
fn restoration(state: &State) -> Epoch {
    Epoch(state.amendments.charter.restoration)
}

/// Checks the caller's rights, and separates the edits from the updates.
fn sort(
    caller: &Caller,
    writes: Vec<Write>,
    identity: &Identity,
    levels: &mut BTreeMap<Cell, u64>,
    state: &State,
) -> Result<(Vec<Edit>, Vec<Update>, WrittenRows), Refusal> {
    let app = state.edits.latest.app();
    let (mut edits, mut updates, mut checks) = (Vec::new(), Vec::new(), BTreeMap::new());
    let mut rows = WrittenRows::new(identity.inserter());
    for write in writes {
        let variable = match &write {
            Write::Table(edit) => edit.table(),
            Write::Tally(tally, ..) => *tally,
        };
        let relation = app.get(variable).ok_or(Refusal::UnknownRelation)?;
        if app.may_write(&caller.role, variable).is_none() {
            return Err(Refusal::MayNotWrite(relation.name.clone()));
        }
        if relation.is_local() {
            return Err(Refusal::Invalid(DeviceError::Local(relation.name.clone()).to_string()));
        }
        let check = (checks.entry(variable))
            .or_insert_with(|| app.write_check(&caller.role, &caller.claims, variable));
        if let Some(check) = check {
            let key = match &write {
                Write::Table(Edit::Insert { row, .. }) => {
                    row.get(..relation.key_len).unwrap_or(&[])
                }
                Write::Table(Edit::Update { key, .. } | Edit::Delete { key, .. })
                | Write::Tally(_, key, _) => &key[..],
            };
            if !relation.accepts_key(key) {
                return Err(Refusal::Invalid(
                    DeviceError::WrongKey(relation.name.clone(), relation.key_problem(key))
                        .to_string(),
                ));
            } else if !check.allows(key) {
                return Err(Refusal::AgainstPolicy(relation.name.clone()));
            }
        }
        if identity.catching_up && needs_past(relation.tally_kind()) {
            return Err(Refusal::CatchingUp);
        }
        match write {
            Write::Table(edit) if relation.is_device_table() => {
                // Only the export, the limits and the pace need it in a batch.
                let is_free = app.may_write_tables(&caller.role)
                    || app.may_write(&caller.role, variable) == Some(Limits::NONE);
                updates.extend(rows.write(&edit, relation.is_exported() || !is_free, state)?);
            }
            Write::Table(edit) => edits.push(edit),
            Write::Tally(tally, key, op) => {
                updates.push(update(caller, tally, key, op, levels, state)?)
            }
        }
    }
    // No read will ever show the others, so no read token may wait for them.
    levels.retain(|cell, _| state.tree.cells.is_live(cell.tally));
    Ok((edits, updates, rows))
}

/// Whether a write to this kind of tally, or to a table, depends on what its edge has seen.
///
/// An edit replaces only the rows that its edge has, and that goes for an insert too. A write to a
/// set counts on from the key's history. Made without that past, either would lose to older writes.
fn needs_past(kind: Option<TallyKind>) -> bool {
    use TallyKind::{Counter, Flag, GrowSet, Max, Min, PnCounter, Set};
    match kind {
        None | Some(Set) => true,
        Some(Counter | PnCounter | GrowSet | Flag | Max | Min) => false,
    }
}

/// Also raises `levels`, which has what earlier operations of the same request reached.
fn update(
    caller: &Caller,
    tally: RelationId,
    key: Key,
    op: TallyOp,
    levels: &mut BTreeMap<Cell, u64>,
    state: &State,
) -> Result<Update, Refusal> {
    let relation = &state.edits.latest.app()[tally];
    let kind = relation.tally_kind().ok_or(Refusal::UnknownCell)?;
    let cell = |lane| Cell { tally, lane, key: key.clone() };
    let mut known = |lane| match kind.accepts(lane, 0) {
        true => *levels.entry(cell(lane)).or_insert_with_key(|cell| state.tree.total(cell)),
        false => 0,
    };
    let level = Level { up: known(Lane::Up), down: known(Lane::Down) };
    let refusal = |error| Refusal::Invalid(format!("`{}`: {error}", relation.name));
    let (lane, amount) = kind.amount(op, level).map_err(refusal)?;
    // A refusal must not tell the total to a role that may not read it, so for those it is rounded up.
    let may_read = state.edits.latest.app().may_read(&caller.role, tally);
    let rounding = if may_read { 0 } else { !state.tree.total(&cell(lane)) & (u64::MAX >> 2) };
    if !kind.has_room(level.lane(lane).saturating_add(rounding), amount) {
        return Err(Refusal::Invalid(DeviceError::CounterFull(relation.name.clone()).to_string()));
    }
    levels.insert(cell(lane), kind.combine().apply(level.lane(lane), amount));
    Ok(Update { cell: cell(lane), amount })
}

impl OpenWrite {
    pub fn forget(&mut self, closed: &ClosedSlots) {
        self.add.iter_mut().for_each(|add| add.forget(closed));
        closed.redirect(&mut self.slots);
        self.unsafe_levels.retain(|&(slot, _)| !closed.contains(slot));
    }

    pub fn start(
        mut stamp: Stamp,
        commit: Commit,
        wanted: Durability,
        state: &mut State,
        io: &mut Io,
    ) -> Result<Self, Refusal> {
        if lacks_file(&stamp, state) {
            return Err(Refusal::BehindStamp);
        }
        let edit = stamp.edit.as_ref().map(|bytes| state.edits.decode(bytes)).transpose()?;
        let updates = stamp.batch.as_deref().map(Batch::updates).transpose()?.unwrap_or_default();
        calls::name_rescued(&mut stamp, &updates, &state.edits.vocabulary);
        // A seal's summary tells whether it has counted, unless a total that is above the summary may have it.
        if let Some(batch) = &stamp.batch
            && !state.ledgers.runs_under_seal(batch.id, &updates, &mut state.tree.cells).is_empty()
        {
            return Err(Refusal::Sealed(batch.id.ledger));
        }
        // It shows without some earlier edits only once they are known to be lost, and those never become safe.
        if let Some((edit, bytes)) = edit.as_ref().zip(stamp.edit.as_ref())
            && stamp.order == Order::Free
            && stamp.lists_deleted_keys
            && !edit.seen().is_empty()
            && !state.edits.seen().covers(&stamp.rests_on)
            && state.edits.has_full_effect(edit, bytes)
        {
            stamp.rests_on = stamp.rests_on.intersection(state.edits.seen());
        }
        let with_earlier = |edit: &Catalog| DotSet::join_all([edit.seen(), &stamp.rests_on]);
        let dots = edit.as_ref().map(with_earlier).unwrap_or_default();
        let own_dots = edit.as_ref().map(|edit| edit.seen().clone()).unwrap_or_default();
        let may_outlive_priors =
            commit == Commit::PerhapsLater && may_outlive_priors(&stamp, state);
        let (mut tied, mut unshown) = (None, None);
        if let Some(batch) = stamp.batch.as_deref_mut() {
            let edit = stamp.edit.as_mut().map(|bytes| (bytes, &own_dots, &stamp.rests_on));
            tied = Tied::enclose(batch, edit, &stamp.order, state, io);
        }
        if let Order::AfterCounts(token) = &stamp.order {
            state.edits.note_after_counts(&own_dots, token.levels.as_ref(), &state.tree, io.disk);
        }
        if let Some((edit, bytes)) = edit.zip(stamp.edit) {
            match tied.as_ref().and_then(|it| it.of_unshown_write) {
                Some(tie) => unshown = Some(Unshown { edit, bytes, rests_on: stamp.rests_on, tie }),
                None => {
                    let piled = state.edits.piled_rows(&edit);
                    state.edits.commit(edit, bytes, &stamp.rests_on, io);
                    state.edits.join_versions(piled, io);
                }
            }
        }
        // A stamp of storage version 6 or earlier names the cluster's disks in place of its restoration.
        let priors = stamp.priors.within([restoration(state), state.roll_call.disks()]);
        let priors = (commit == Commit::PerhapsLater).then_some(&priors);
        let mut add = (stamp.batch.as_ref())
            .and_then(|batch| state.own_adds.begin(batch.id, &updates, priors, &mut state.tree));
        if let Some(add) = &mut add {
            add.may_outlive_priors = may_outlive_priors;
            // Its priors may count a tied write, which must not show here without what that follows.
            if !state.edits.seen().covers(&stamp.ties.difference(io.links.ties.own())) {
                add.cap_priors(&state.tree);
            }
        }
        let amounts = add.as_ref().filter(|_| updates.cells().len() <= ReadToken::LEVELS_MAX);
        let amounts = amounts.map(|it| it.sums(&state.tree)).unwrap_or_default();
        let delivery = stamp
            .batch
            .map(|batch| Delivery::start(*batch, &updates, Reflection::Counts, state, io));
        // A device's batch, which `rescue` has brought. Its adds must not show without its rows.
        add.take_if(|_| delivery.iter().any(Delivery::has_rows_for_keepers));
        // This edge has reached the token, though another that has sent it the same stamp may not have.
        let of_servers = delivery.iter().filter(|it| it.id.digest.is_none());
        of_servers.for_each(|it| state.ledgers.count_waiting(it.id, &mut state.tree, io));
        let batches_before = if delivery.is_some() { state.ledgers.progress().0 } else { 0 };
        let mut write = Self {
            delivery,
            wanted,
            own_dots,
            dots,
            levels: stamp.levels,
            amounts,
            batches_before,
            token_tie: tied.and_then(|it| it.of_token),
            unshown,
            add,
            slots: Vec::new(),
            unsafe_levels: Vec::new(),
            retry_at: io.now + DETOUR_MS,
            tries: 0,
        };
        // A peer may be sent the edit before the next flush.
        if !write.own_dots.is_empty() {
            write.poll(false, state, io);
        }
        Ok(write)
    }

    /// Has reads here see its updates, once a keeper has answered or the first has had its time.
    pub fn poll(&mut self, gives_up: bool, state: &mut State, io: &mut Io) {
        let Some(delivery) = &self.delivery else { return };
        let is_unanswered = delivery.is_unanswered(&state.ledgers);
        let is_due = gives_up || self.retry_at <= io.now;
        if let Some(add) = self.add.take_if(|_| is_due || delivery.is_reflected()) {
            let State { own_adds, ledgers, tree, .. } = state;
            self.unsafe_levels = add.levels(tree);
            self.slots = own_adds.show(add, !is_unanswered, ledgers, tree, io);
            // Its edit must not leave without the bounds that show its adds.
            if !self.own_dots.is_empty() && is_overlaid(&self.slots, tree) {
                io.tie(true);
            }
        }
        if let Some(unshown) = self.unshown.take_if(|_| is_due || delivery.is_reflected()) {
            unshown.show(state, io);
        }
        // Devices are sent these by the time that the client is told "safe", whatever later writes wait for.
        if !self.unsafe_levels.is_empty() && self.durability(state, io.links) == Durability::Safe {
            for (slot, level) in std::mem::take(&mut self.unsafe_levels) {
                state.tree.release_level(slot, level, io.disk);
            }
        }
        if is_due && self.wanted == Durability::Safe && !self.would_show_again(state, io.links) {
            self.send_bounds(delivery.id, state, io);
        }
    }

    /// Whether this edge would show its updates again after losing its disk. Only a keeper counts a
    /// batch, so without one it takes an edge that has stored how this one shows it.
    fn would_show_again(&self, state: &State, links: &Links) -> bool {
        let mut unanswered = self.delivery.iter().filter(|it| it.is_unanswered(&state.ledgers));
        unanswered
            .all(|it| links.confirmations.any_totals(it.id, |edge| is_awaited(edge, state, links)))
    }

    /// Sends that to the next edge which this one would wait for, at best one that has the batch.
    fn send_bounds(&mut self, id: BatchId, state: &mut State, io: &mut Io) {
        let is_fit = |&edge: &EdgeId| {
            is_awaited(edge, state, io.links) && !io.links.is_clogged(edge, io.now)
        };
        let mut members = Vec::from_iter(io.links.alive(io.now).filter(is_fit));
        members
            .sort_by_key(|&edge| !io.links.confirmations.any(Written::Batch(id), |it| it == edge));
        // A client is not told "safe" before the batch has a second copy anyway.
        if let Some(&member) = members.iter().cycle().nth(self.tries)
            && !state.ledgers.is_lone(id)
        {
            let bounds = Bounds::of_add(id.ledger, &self.slots, &state.ledgers, &mut state.tree);
            io.links.send_totals(member, Message::KeepBounds(id, bounds));
            (self.retry_at, self.tries) = (io.now + DETOUR_MS, self.tries + 1);
        }
    }

    fn durability(&self, state: &State, links: &Links) -> Durability {
        let are_batches_safe = self.batches_before <= state.ledgers.progress().1
            && self.delivery.iter().all(|delivery| delivery.is_safe_alone(&state.ledgers))
            && self.would_show_again(state, links);
        let is_token_safe = self.token_tie.is_none_or(|tie| {
            let has_tie = |edge| links.ties.is_confirmed_by(edge, tie);
            state.ledgers.is_alone()
                || links.peers().any(|edge| has_tie(edge) && is_awaited(edge, state, links))
        });
        let are_edits_safe = is_token_safe
            && state.edits.is_safe(&self.dots)
            && would_recover(Written::Edits(&self.dots), state, links);
        match are_edits_safe && are_batches_safe {
            true => Durability::Safe,
            false => Durability::Saved,
        }
    }

    pub fn is_ready(&self, state: &State, links: &Links) -> bool {
        self.delivery.iter().all(Delivery::is_reflected)
            && state.edits.seen().covers(&self.own_dots)
            && self.durability(state, links) >= self.wanted
    }

    pub fn finish(&self, identity: &Identity, state: &mut State, links: &Links) -> Response {
        let batch = self.delivery.as_ref().map(|delivery| delivery.id);
        let token = reach::of_write(
            &self.own_dots,
            &self.levels,
            (batch, &self.amounts),
            identity,
            state,
            links,
        );
        Response::Written(self.durability(state, links), token)
    }
}
