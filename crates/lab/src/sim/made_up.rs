//! What carriers have added for updates that their keepers skipped under a shared stamp.
//!
//! Such an amount is a difference of two totals, and no sum of probes. So it is read from the disks,
//! and taken off a total before the total's digits are read.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use driftwood_lattice::Lane;
use driftwood_protocol::{LedgerId, StoredForm, Update, Updates, WriterId};

use super::{
    copies::Contents,
    record::{Claim, Effect, Place, Record},
};

/// For each key and ledger, and each place in the sequence of what is made up: the amounts that
/// carriers have put there. A keeper counts at most one of those.
#[derive(Default)]
pub(super) struct MadeUp {
    amounts: BTreeMap<(Place, LedgerId), BTreeMap<u64, BTreeSet<u64>>>,
    /// The keys of each rival batch, by its ledger and its place in that sequence.
    rivals: BTreeMap<(LedgerId, u64), BTreeSet<BTreeSet<Place>>>,
}

impl MadeUp {
    /// Whether a total of probes is one of distinct probes, and of made-up amounts, each at most once.
    pub fn explains(&self, place: Place, total: u64) -> bool {
        self.readings(place, total).next().is_some()
    }

    /// Each sum of distinct probes that a total may be, once made-up amounts are taken off it.
    pub fn readings(&self, place: Place, total: u64) -> impl Iterator<Item = u64> {
        let mut rests = BTreeSet::from([total]);
        let here = self.amounts.iter().filter(|((at, _), _)| *at == place);
        for rivals in here.flat_map(|(_, stamps)| stamps.values()) {
            let less =
                rests.iter().flat_map(|rest| rivals.iter().filter_map(|&it| rest.checked_sub(it)));
            rests.extend(Vec::from_iter(less));
        }
        rests.into_iter().filter(|rest| rest & 0xaaaa_aaaa_aaaa_aaaa == 0)
    }
}

impl Record {
    /// Notes what a disk has of it. In all, no more may be made up than a keeper can have skipped.
    pub fn note_made_up(&mut self, disk: &Contents) -> Result<()> {
        let writer = WriterId::of_shortfalls();
        for run in disk.runs.iter().filter(|run| run.writer == writer) {
            let StoredForm::Batch(body) = &run.form else { continue };
            let mut amounts = BTreeMap::new();
            for Update { cell, amount } in Updates::decode(body)?.unpack() {
                let place = (cell.tally, cell.key[0].as_int().context("keys are numbers")?);
                if amount > 0 && cell.lane == Lane::Up {
                    amounts.insert(place, amount);
                }
            }
            let rivals = &mut self.made_up.rivals;
            rivals
                .entry((run.ledger, run.after))
                .or_default()
                .insert(amounts.keys().copied().collect());
            for (place, amount) in amounts {
                let stamps = self.made_up.amounts.entry((place, run.ledger)).or_default();
                if stamps.entry(run.after).or_default().insert(amount) {
                    // A rival for other keys may have won, and then nothing was added to this one.
                    let is_in_all = |after| {
                        self.made_up.rivals[&(run.ledger, after)]
                            .iter()
                            .all(|it| it.contains(&place))
                    };
                    let certain = stamps.iter().filter(|&(&after, _)| is_in_all(after));
                    let made_up: u64 = certain.filter_map(|(_, amounts)| amounts.first()).sum();
                    let skipped = self.may_be_skipped(place, run.ledger);
                    ensure!(
                        skipped.is_none_or(|skipped| made_up.max(amount) <= skipped),
                        "{made_up:#b} is made up at {place:?}, where keepers skipped {skipped:?} at most"
                    );
                }
            }
        }
        Ok(())
    }

    /// The most that a carrier's sum at `place` can be above a keeper's total. `None` if it is no counter.
    ///
    /// Under each stamp the carrier has at most the greatest add, and the keeper at least the least,
    /// unless a filler has skipped it. An update of another key adds nothing here.
    fn may_be_skipped(&self, place: Place, ledger: LedgerId) -> Option<u64> {
        let amount = |claim: &Claim| match claim.effect {
            Effect::Adds(at, level) if at == place => Some(level.up),
            _ => None,
        };
        self.claims.iter().find_map(amount)?;
        let mut stamps = BTreeMap::new();
        for claim in self.claims_for(ledger) {
            let added = amount(claim).unwrap_or(0);
            let kept = if claim.copies.is_skipped { 0 } else { added };
            let (least, most) = stamps.entry(claim.stamp()).or_insert((kept, added));
            (*least, *most) = (kept.min(*least), added.max(*most));
        }
        Some(stamps.values().map(|(least, most)| most - least).fold(0, u64::saturating_add))
    }
}
