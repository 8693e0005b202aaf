//! Which of a device's writes an edge takes.
//!
//! A write is taken if the device's present token allows it, or the earlier one under which it was saved.
//! Any other is *declined*. The edge then takes nothing of that upload, and names the writes to leave out.
//!
//! Cost: nothing beyond the check of limits, unless a policy applies. That is then tested once for each key.

use driftwood_flow::{App, Limits, RelationId};

use crate::{
    Caller, Refusal, Run, SavedUnder, Updates, Upload, VersionId, WriterId,
    batch::{Batch, BatchId},
    cell::Group,
    edge::State,
    ranges::Runs,
};

/// The tokens by which a request's uploads are judged.
pub(super) struct Rights<'a> {
    present: &'a Caller,
    /// `None` for a game that cannot leave writes out, whose whole request is refused instead.
    saved_under: Option<&'a SavedUnder>,
}

/// An upload that has been judged.
pub(super) struct Admitted {
    /// If some writes are declined, an empty one that only asks how the writer stands at the upload's end.
    pub batch: Batch,
    pub updates: Updates,
    /// The writes to leave out, by their places in the writer's sequence.
    pub declined: Runs,
    /// How many updates the upload had.
    pub offered: usize,
}

impl<'a> Rights<'a> {
    pub fn new(present: &'a Caller, saved_under: Option<&'a SavedUnder>) -> Self {
        Self { present, saved_under }
    }

    /// The present token's role, and then the earlier one's.
    pub fn roles(&self) -> Vec<&'a str> {
        self.callers().map(|caller| caller.role.as_str()).collect()
    }

    fn callers(&self) -> impl Iterator<Item = &'a Caller> + use<'a> {
        [self.present].into_iter().chain(self.earlier())
    }

    fn earlier(&self) -> Option<&'a Caller> {
        let earlier = self.saved_under?.caller.as_ref();
        earlier.filter(|earlier| earlier.subject() == self.present.subject())
    }

    /// Judges `upload`. Finding the writes to decline is slow, so that is done only if `may_sift` agrees.
    pub fn admit(
        &self,
        Upload { ledger, nonce, base, updates: body }: Upload,
        state: &State,
        may_sift: impl FnOnce() -> Result<(), Refusal>,
    ) -> Result<Admitted, Refusal> {
        if !state.ledgers.has_room_for(ledger) {
            return Err(Refusal::UnknownLedger(ledger));
        }
        let (app, updates) = (&state.edits.vocabulary, Updates::decode(&body)?);
        let (writer, offered) = (WriterId::of_device(self.present.subject(), nonce), updates.len());
        let batch = Batch::stamp(ledger, writer, base, &updates, body);
        let Err(refusal) = self.check(app, &updates) else {
            let batch = batch?.with_digest();
            return Ok(Admitted { batch, updates, declined: Runs::default(), offered });
        };
        if self.saved_under.is_none() || refusal == Refusal::UnknownCell {
            return Err(refusal);
        }
        batch?;
        may_sift()?;
        let declined = self.sift(app, &updates, base.seq);
        if declined.is_empty() {
            return Err(refusal);
        }
        let none = Updates::default();
        let batch = Batch::stamp(ledger, writer, updates.end(base), &none, none.encode())?;
        Ok(Admitted { batch: batch.with_digest(), updates: none, declined, offered })
    }

    /// Whether no edge will take the writes that this one has declined of `admitted`.
    ///
    /// The token under which they were saved must have been judged, and by the latest SQL file. Every
    /// edge must have that file too, or another might have taken them and lost its reply.
    pub fn is_final(&self, admitted: &Admitted, followed: VersionId, state: &State) -> bool {
        let Some(SavedUnder { token, file: Some(file), .. }) = self.saved_under else {
            return false;
        };
        let is_held = |Run { after, last }| {
            state.ledgers.holds_part_of(BatchId { after, last, ..admitted.batch.id })
        };
        (token.is_empty() || self.earlier().is_some())
            && state.amendments.charter.versions.has(*file)
            && followed <= state.amendments.safe_version.id()
            && state.edits.unsettled.are_files_agreed()
            && !admitted.declined.iter().any(is_held)
    }

    /// Why the batch cannot be taken whole, if it cannot.
    fn check(&self, app: &App, updates: &Updates) -> Result<(), Refusal> {
        let groups = updates.cells().groups();
        if groups.iter().any(|group| app.get(group.tally).is_none()) {
            return Err(Refusal::BehindVersion);
        }
        updates.check_limits(app, |tally| self.limits(app, tally))?;
        let is_confined = |group: &&Group| {
            self.verdicts(app, group).is_some_and(|mut verdicts| verdicts.any(|passes| !passes))
        };
        match groups.iter().find(is_confined) {
            Some(group) => Err(Refusal::AgainstPolicy(app[group.tally].name.clone())),
            None => Ok(()),
        }
    }

    /// The whole writes that could not be taken even in a batch of their own.
    fn sift(&self, app: &App, updates: &Updates, base: u64) -> Runs {
        let mut is_allowed = Vec::new();
        for group in updates.cells().groups() {
            let is_granted = group.kind(app).is_some() && self.limits(app, group.tally).is_some();
            match is_granted.then(|| self.verdicts(app, group)).flatten() {
                Some(verdicts) => is_allowed.extend(verdicts),
                None => is_allowed.resize(is_allowed.len() + group.len(), is_granted),
            }
        }
        let mut passes = Vec::with_capacity(updates.len());
        updates.each(0..updates.len(), |cell, _| passes.push(is_allowed[cell]));

        let (all, mut start) = (updates.unpack(), 0);
        let fits = |part: Updates| part.check_limits(app, |tally| self.limits(app, tally)).is_ok();
        let allowed = all.iter().zip(&passes).filter(|&(_, &passes)| passes).map(|it| it.0);
        let all_fit = fits(Updates::pack(allowed));
        let ends = (1..=updates.len()).filter(|&end| updates.is_between_writes(end));
        let writes = ends.map(|end| std::mem::replace(&mut start, end)..end);
        let declined = writes.filter(|write| {
            passes[write.clone()].contains(&false)
                || !all_fit && !fits(Updates::pack(&all[write.clone()]))
        });
        declined
            .map(|it| Run { after: base + it.start as u64, last: base + it.end as u64 })
            .collect()
    }

    /// The most generous limits that either token has.
    fn limits(&self, app: &App, tally: RelationId) -> Option<Limits> {
        let each = self.callers().filter_map(|caller| app.may_write(&caller.role, tally));
        each.reduce(|a, b| Limits { amount: a.amount.max(b.amount), keys: a.keys.max(b.keys) })
    }

    /// For each key of `group`, whether it passes the policies of some token that has the grant.
    /// `None` if one such token has no policy.
    fn verdicts(&self, app: &App, group: &Group) -> Option<impl Iterator<Item = bool>> {
        let granted = self.callers().filter(|it| app.may_write(&it.role, group.tally).is_some());
        let checks = granted.map(|it| app.write_check(&it.role, &it.claims, group.tally));
        let checks: Vec<_> = checks.collect::<Option<_>>()?;
        Some(group.cells().map(move |cell| checks.iter().any(|check| check.allows(&cell.key))))
    }
}
