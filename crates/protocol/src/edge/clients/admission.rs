//! Which of a device's writes an edge takes.
//!
//! A write is taken if the device's present token allows it, or the earlier one under which it was saved.
//! One token must allow all of it, by its grants, limits and policies together.
//! Any other is *declined*, and so is one whose [rows](super::row_review) the edge cannot take.
//! The edge then takes nothing of that upload, and names the writes to leave out.
//!
//! Cost: nothing beyond the check of limits, unless a policy applies. That is then tested once for each key.

use std::ops::Range;

use bytes::Bytes;
use driftwood_flow::{App, Limits, RelationId};

use super::{row_review::RowReview, rows};
use crate::{
    Caller, Mark, Refusal, Run, SavedUnder, Update, Updates, Upload, VersionId, WireError,
    WriterId,
    batch::{Batch, BatchId},
    cell::Group,
    edge::State,
    ranges::Runs,
};

/// The tokens by which a request's uploads are judged.
pub(super) struct Rights<'a> {
    pub present: &'a Caller,
    /// `None` for a game that cannot leave writes out, whose whole request is refused instead.
    saved_under: Option<&'a SavedUnder>,
}

/// An upload that has been judged.
pub(super) struct Admitted<'a> {
    /// If some writes are declined, an empty one that only asks how the writer stands at the upload's end.
    /// If it withdraws some, one that only takes their stamps.
    pub batch: Batch,
    pub updates: Updates,
    /// The writes to leave out, by their places in the writer's sequence.
    pub declined: Runs,
    /// What becomes of its rows. If it declines some writes, those are all that are `declined`.
    pub rows: RowReview,
    /// How many updates the upload had.
    pub offered: usize,
    /// Those whose limits set its price: of the token that allows it, or of both.
    pub roles: Vec<&'a str>,
    /// As the upload had them.
    pub nonce: u64,
    pub base: Mark,
}

impl<'a> Rights<'a> {
    pub fn new(present: &'a Caller, saved_under: Option<&'a SavedUnder>) -> Self {
        Self { present, saved_under }
    }

    fn callers(&self) -> impl Iterator<Item = &'a Caller> + use<'a> {
        [self.present].into_iter().chain(self.earlier())
    }

    pub fn earlier(&self) -> Option<&'a Caller> {
        let earlier = self.saved_under?.caller.as_ref();
        earlier.filter(|earlier| earlier.subject() == self.present.subject())
    }

    /// Judges `upload`. Finding the writes to decline is slow, so that is done only if `may_sift` agrees.
    pub fn admit(
        &self,
        Upload { ledger, nonce, base, updates: body, withdrawn }: Upload,
        state: &State,
        may_sift: impl FnOnce() -> Result<(), Refusal>,
    ) -> Result<Admitted<'a>, Refusal> {
        if !state.ledgers.has_room_for(ledger) {
            return Err(Refusal::UnknownLedger(ledger));
        }
        let (app, updates) = (&state.edits.vocabulary, Updates::decode(&body)?);
        if updates.unpacked_bytes() > Updates::UNPACKED_BYTES_MAX {
            return Err(WireError::Malformed.into());
        }
        let (writer, offered) = (WriterId::of_device(self.present.subject(), nonce), updates.len());
        let batch = Batch::stamp(ledger, writer, base, &updates, body);
        let (mut roles, mut declined) = (vec![self.present.role.as_str()], Runs::default());
        let mut rows = RowReview::default();
        if withdrawn > 0 {
            let fits = offered == 0 && withdrawn <= base.seq.min(Updates::COUNT_MAX as u64);
            let after = fits.then(|| base.seq - withdrawn).ok_or(WireError::Malformed)?;
            // Any subject may give up its own stamps, whatever it may write.
            let id = (ledger, writer, after, base.seq).into();
            let batch = Batch::new(id, base.chain, Bytes::new());
            return Ok(Admitted { batch, updates, declined, rows, offered, roles, nonce, base });
        }
        if let Err(refusal) = check(self.present, app, &updates) {
            if self.saved_under.is_none() || refusal == Refusal::UnknownCell {
                return Err(refusal);
            }
            roles.extend(self.earlier().map(|it| it.role.as_str()));
            if let Some(earlier) = self.earlier().filter(|it| check(it, app, &updates).is_ok()) {
                // A subject that is no longer a server is not trusted as one.
                if !state.edits.latest.app().may_write_tables(&earlier.role) {
                    roles = vec![&earlier.role];
                }
            } else if batch.is_ok() {
                may_sift()?;
                declined = self.sift(app, &updates, base.seq);
                if declined.is_empty() {
                    updates.check_limits(app, |tally| self.least_limits(app, tally))?;
                }
            }
        }
        let batch = batch?.with_digest();
        if declined.is_empty() {
            rows = RowReview::of(batch.id, &updates, state);
            declined.clone_from(&rows.declined);
        }
        if declined.is_empty() {
            return Ok(Admitted { batch, updates, declined, rows, offered, roles, nonce, base });
        }
        let none = Updates::default();
        let batch = Batch::stamp(ledger, writer, updates.end(base), &none, none.encode())?;
        let batch = batch.with_digest();
        Ok(Admitted { batch, updates: none, declined, rows, offered, roles, nonce, base })
    }

    /// Whether no edge will take the writes that this one has declined of `admitted`.
    ///
    /// The token under which they were saved must have been judged, in the role that it had then, and by
    /// the latest SQL file. Every edge must have that file too, or another might have taken them and lost
    /// its reply. A `followed` file that this edge lacks may have been undone by a restore, whatever its number.
    pub fn is_final(&self, admitted: &Admitted, followed: VersionId, state: &State) -> bool {
        let Some(SavedUnder { token, file, files, role, .. }) = self.saved_under else {
            return false;
        };
        let versions = &state.amendments.charter.versions;
        let has = |id: &VersionId| {
            (*id == VersionId::default() || versions.has(id.digest))
                && *id <= state.amendments.safe_version.id()
        };
        let is_held = |Run { after, last }| {
            state.ledgers.holds_part_of(BatchId { after, last, ..admitted.batch.id })
        };
        let is_in_its_role = |caller: &Caller| match role.is_empty() {
            true => !state.amendments.charter.issuers.has_dropped_default_role(caller.subject()),
            false => caller.role == *role,
        };
        if !admitted.rows.declined.is_empty() {
            return admitted.rows.is_final && !admitted.declined.iter().any(is_held);
        }
        let judged = if token.is_empty() { Some(self.present) } else { self.earlier() };
        judged.is_some_and(is_in_its_role)
            && file.map_or(!files.is_empty(), |file| versions.has(file))
            && files.iter().all(has)
            && has(&followed)
            && state.edits.unsettled.are_files_agreed()
            && !admitted.declined.iter().any(is_held)
    }

    /// The whole writes that neither token allows, even in a batch of their own.
    fn sift(&self, app: &App, updates: &Updates, base: u64) -> Runs {
        let (all, mut start) = (updates.unpack(), 0);
        let tests = Vec::from_iter(self.callers().map(|it| allows(it, app, updates, &all)));
        let ends = (1..=updates.len()).filter(|&end| updates.is_between_writes(end));
        let writes = ends.map(|end| std::mem::replace(&mut start, end)..end);
        (writes.filter(|write| !tests.iter().any(|allows| allows(write.clone()))))
            .map(|it| Run { after: base + it.start as u64, last: base + it.end as u64 })
            .collect()
    }

    /// A device keeps a batch within the limits of both tokens.
    fn least_limits(&self, app: &App, tally: RelationId) -> Option<Limits> {
        self.callers().filter_map(|caller| app.may_write(&caller.role, tally)).reduce(least)
    }
}

/// The limits that keep within both.
pub(super) fn least(one: Limits, other: Limits) -> Limits {
    Limits { amount: one.amount.min(other.amount), keys: one.keys.min(other.keys) }
}

/// Why `caller` may not hand over the whole batch, if it may not.
fn check(caller: &Caller, app: &App, updates: &Updates) -> Result<(), Refusal> {
    let groups = updates.cells().groups();
    if groups.iter().any(|group| app.get(group.tally).is_none()) {
        return Err(Refusal::BehindVersion);
    }
    updates.check(app, &caller.role)?;
    let mut of_rows = groups.iter().filter(|group| app[group.tally].is_device_table());
    if of_rows.any(|group| group.cells().any(|cell| !rows::is_known(&cell, app))) {
        return Err(Refusal::BehindVersion);
    }
    let is_confined = |group: &&Group| {
        verdicts(caller, app, group).is_some_and(|mut verdicts| verdicts.any(|passes| !passes))
    };
    match groups.iter().find(is_confined) {
        Some(group) => Err(Refusal::AgainstPolicy(app[group.tally].name.clone())),
        None => Ok(()),
    }
}

/// A test of whether `caller` may make one write, by its places among `all` of the `updates`.
fn allows(
    caller: &Caller,
    app: &App,
    updates: &Updates,
    all: &[Update],
) -> impl Fn(Range<usize>) -> bool {
    let mut is_allowed = Vec::new();
    for group in updates.cells().groups() {
        let is_granted =
            group.kind(app).is_some() && app.may_write(&caller.role, group.tally).is_some();
        match is_granted.then(|| verdicts(caller, app, group)).flatten() {
            Some(verdicts) => is_allowed.extend(verdicts),
            None => is_allowed.resize(is_allowed.len() + group.len(), is_granted),
        }
    }
    if app.has_device_tables() {
        let cells = updates.cells().iter().zip(&mut is_allowed);
        cells.for_each(|(cell, is_allowed)| *is_allowed &= rows::is_known(&cell, app));
    }
    let mut passes = Vec::with_capacity(updates.len());
    updates.each(0..updates.len(), |cell, _| passes.push(is_allowed[cell]));

    let fits = |part: Updates| part.check(app, &caller.role).is_ok();
    let allowed = all.iter().zip(&passes).filter(|&(_, &passes)| passes).map(|it| it.0);
    let all_fit = fits(Updates::pack(allowed));
    move |write| {
        !passes[write.clone()].contains(&false) && (all_fit || fits(Updates::pack(&all[write])))
    }
}

/// For each key of `group`, whether it passes the policies of `caller`. `None` if there are none.
fn verdicts(caller: &Caller, app: &App, group: &Group) -> Option<impl Iterator<Item = bool>> {
    let check = app.write_check(&caller.role, &caller.claims, group.tally)?;
    Some(group.cells().map(move |cell| check.allows(&cell.key)))
}
