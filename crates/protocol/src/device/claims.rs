//! What a device must find at the edges, if nothing has been lost.
//!
//! Cost: a pass over its bounds, its own numbers and its unsafe updates, and about seven bytes a key.

use std::collections::BTreeMap;

use driftwood_flow::{App, Combine, Key, RelationId};
use driftwood_lattice::{Lane, Lattice, Level};

use super::{Device, WriteId, own_levels::OwnLevel};
use crate::{Cell, Check, Claims, OpenError, Run, Storage, Update, Updates, wire};

/// About the most bytes of totals in one check.
const CHECK_BYTES: usize = 256 << 10;
/// The most runs of edits in one check.
const CHECK_RUNS: usize = 16_384;
/// A session with small pieces divides both by this.
const SMALL_CHECK_DIVISOR: usize = 16;

/// A level for each of some keys of tallies.
pub(super) type Levels = BTreeMap<(RelationId, Key), Level>;

impl Device {
    /// The levels that the device has been shown, has made safe or has in doubt.
    pub(super) fn claimed_levels(&self, disk: &mut dyn Storage) -> Result<Levels, OpenError> {
        let (mut levels, unsafe_totals) =
            (self.subscriptions.shown_levels(disk), self.unsafe_totals(disk)?);
        OwnLevel::scan(disk, &self.app, |place, own| {
            let pending = unsafe_totals.get(&place).copied().unwrap_or_default();
            let safe = lanewise(|lane| match combine(&self.app, place.0) {
                Combine::Sum => own.level.lane(lane).saturating_sub(pending.lane(lane)),
                Combine::Max if own.level.lane(lane) > pending.lane(lane) => own.level.lane(lane),
                Combine::Max | Combine::Discard => 0,
            });
            levels.entry(place).or_default().merge(&safe);
        })?;
        Ok(levels)
    }

    /// These `levels` and the edits that the device has been shown, in as many checks as that takes.
    pub(super) fn checks(&self, levels: Levels, are_small: bool) -> Vec<Check> {
        let divisor = if are_small { SMALL_CHECK_DIVISOR } else { 1 };
        let mut totals = self.unsendable_rows();
        for ((tally, key), level) in levels {
            for lane in [Lane::Up, Lane::Down].into_iter().filter(|&lane| level.lane(lane) > 0) {
                let cell = Cell { tally, lane, key: key.clone() };
                totals.push(Update { cell, amount: level.lane(lane) });
            }
        }

        let (version, shown) = (self.followed_id(), self.subscriptions.shown_frontier());
        let mut runs = shown.runs();
        let (mut checks, mut rest) = (Vec::new(), &totals[..]);
        while checks.is_empty() || !rest.is_empty() || runs.len() > 0 {
            let mut bytes = 0;
            let page = Updates::pack(rest.iter().take_while(|total| {
                let has_room = bytes < CHECK_BYTES / divisor;
                bytes += wire::size(&(&total.cell.key, total.amount));
                has_room
            }));
            rest = &rest[page.len().max(1).min(rest.len())..];
            let edits = runs.by_ref().take(CHECK_RUNS / divisor).collect();
            let claims = Claims { version, edits, totals: page.encode() };
            checks.push(Check { claims, ticket: None });
        }
        checks
    }

    /// What the updates that are still on their way come to.
    ///
    /// One that is in doubt is not on its way, even if it is not safe: a ledger that calls nothing safe
    /// may have skipped it. So a check claims it, and a reset drops it.
    pub(super) fn unsafe_totals(&self, disk: &mut dyn Storage) -> Result<Levels, OpenError> {
        let mut totals = Levels::new();
        let outbox = &self.record.outbox;
        for stream in outbox.streams() {
            let runs = outbox.gaps().undelivered(stream).without(outbox.gaps().refused().iter());
            for Run { after: mut next, last } in runs.iter().map(|ids| stream.places(ids)) {
                while next < last {
                    let updates = stream.read(disk, next, last)?.1.updates;
                    for update in updates {
                        next += 1;
                        if outbox.is_in_doubt(WriteId(stream.offset + next))
                            || update.is_of_row(&self.app)
                        {
                            continue;
                        }
                        let Update { cell: Cell { tally, lane, key }, amount } = update;
                        let total = totals.entry((tally, key)).or_default();
                        *total = on_top(&self.app, tally, *total, Level::in_lane(lane, amount));
                    }
                }
            }
        }
        Ok(totals)
    }
}

/// The level of a key of `tally` at `base`, after updates that come to `added`.
fn on_top(app: &App, tally: RelationId, base: Level, added: Level) -> Level {
    lanewise(|lane| combine(app, tally).apply(base.lane(lane), added.lane(lane)))
}

fn lanewise(number: impl Fn(Lane) -> u64) -> Level {
    Level { up: number(Lane::Up), down: number(Lane::Down) }
}

/// An earlier program may have written a tally that this one lacks. Taking that for a counter can
/// only make a claim smaller.
fn combine(app: &App, tally: RelationId) -> Combine {
    app.get(tally).and_then(|it| it.tally_kind()).map_or(Combine::Sum, |kind| kind.combine())
}
