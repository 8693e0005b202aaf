//! Checks of what a reader is shown while the load runs.

use std::time::Instant;

use super::{
    Floor, Impressions, List, Model, Wrong,
    edit_log::{EditLog, Window},
};
use crate::{
    load::findings::Finding,
    workload::{Campaign, CampaignId, Change, PayloadId},
};

impl Model {
    /// Checks a phone's list, just after the sync that handed over `own`, and before that is confirmed.
    pub fn check_list(&self, list: &List, floor: &Floor, own: &Impressions) -> Result<(), Wrong> {
        self.check_slice(list, None, floor, own)
    }

    /// The same for a phone that must hold only the campaigns of `slice`, which is in order, if it has one.
    pub fn check_slice(
        &self,
        list: &List,
        slice: Option<&[CampaignId]>,
        floor: &Floor,
        own: &Impressions,
    ) -> Result<(), Wrong> {
        // The latest snapshot lies between the floor and now. So wherever the list agrees with it,
        // it is right, unless the phone's own batch takes the campaign to its cap.
        let latest = self.latest();
        // Counts only grow, so a campaign is no nearer to its cap at the floor than it is now.
        let near = own.iter().filter(|&(id, count)| count >= latest.headroom[id as usize].into());
        let capped_by_own = near.filter_map(|(id, count)| {
            let cap = latest.caps[id as usize];
            ((cap > 0) & (floor.count(id) + count >= cap)).then_some(id)
        });
        let unsure = latest.unsure.iter().copied();
        let sliced = slice.map(|slice| latest.list.only(slice));
        let expected = sliced.as_ref().unwrap_or(&latest.list);
        let mut in_doubt = list.differences(expected).chain(capped_by_own).chain(unsure);
        let (edits, window) = (self.edits.read(), floor.window());
        in_doubt.try_for_each(|id| {
            if slice.is_some_and(|slice| slice.binary_search(&id).is_err()) {
                let foreign = |_| Err(Wrong(format!("campaign {id} is of another game")));
                return list.get(id).map_or(Ok(()), foreign);
            }
            let least = floor.count(id) + own.count(id);
            self.check_shown(&edits, id, list.get(id), least, window)
        })
    }

    /// Checks that a reader's new list is not older than its old one, whose floor was settled at `earlier`.
    ///
    /// [`Self::check_list`] cannot tell: within the allowance, each list is right on its own.
    pub fn check_forward(&self, old: &List, new: &List, earlier: Instant) -> Result<(), Wrong> {
        let (edits, window) = (self.edits.read(), Window::until_now(earlier));
        old.differences(new).try_for_each(|id| match old.get(id) {
            seen @ Some(_) => {
                self.check_shown(&edits, id, new.get(id), 0, Window { seen, ..window })
            }
            None if may_return(&edits, id, window) => Ok(()),
            None => Err(Wrong(format!("campaign {id} came back{}", edits.story(id, window)))),
        })
    }

    /// Checks a counter that was just read.
    pub fn check_count(&self, id: CampaignId, count: u64, floor: &Floor) -> Result<(), Wrong> {
        let (least, most) = (floor.count(id), self.sent(id));
        let wrong = || Wrong(format!("campaign {id} counts {count}, not {least} to {most}"));
        (least..=most).contains(&count).then_some(()).ok_or_else(wrong)
    }

    /// What kind of finding a list is that has failed its check.
    pub fn kind_of_wrong_list(
        &self,
        list: &List,
        slice: Option<&[CampaignId]>,
        is_current: bool,
    ) -> Finding {
        let nothing = Impressions::default();
        self.kind_of_wrong(is_current, |floor| self.check_slice(list, slice, floor, &nothing))
    }

    /// The same for a counter.
    pub fn kind_of_wrong_count(&self, id: CampaignId, count: u64, is_current: bool) -> Finding {
        self.kind_of_wrong(is_current, |floor| self.check_count(id, count, floor))
    }

    fn kind_of_wrong(
        &self,
        is_current: bool,
        check: impl Fn(&Floor) -> Result<(), Wrong>,
    ) -> Finding {
        if is_current {
            Finding::WrongAndCalledCurrent
        } else if check(&self.oldest_floor()).is_ok() {
            Finding::StaleAndSaidSo
        } else {
            Finding::WrongAndNotCalledCurrent
        }
    }

    fn check_shown(
        &self,
        edits: &EditLog,
        id: CampaignId,
        shown: Option<PayloadId>,
        least: u64,
        window: Window,
    ) -> Result<(), Wrong> {
        let most = self.sent(id);
        let active_may_be = |row: Campaign, value| edits.may_be(row.contract, value, window);
        let mut rows = edits.rows(id, window);
        let explained = match shown {
            Some(payload) => rows
                .any(|row| row.payload == payload && least < row.cap && active_may_be(row, true)),
            None => {
                rows.any(|row| most >= row.cap || active_may_be(row, false))
                    || edits.may_be_absent(id, window)
            }
        };
        if explained {
            return Ok(());
        }
        let shown =
            shown.map_or("missing".into(), |payload| format!("listed with payload {payload}"));
        let story = edits.story(id, window);
        Err(Wrong(format!("campaign {id} is {shown}, with a count of {least} to {most}{story}")))
    }
}

/// Whether an edit that the reader may not have had could put the campaign on its list.
/// Impressions cannot: counts only grow.
fn may_return(edits: &EditLog, id: CampaignId, window: Window) -> bool {
    let rows = || edits.rows(id, window);
    edits.unsettled(id, window).any(|change| match change {
        Change::Insert(..) | Change::Move(..) => true,
        Change::SetActive(_, active) => active,
        Change::SetCap(_, cap) => rows().any(|row| row.cap < cap),
        // Removing the winner of two concurrent adds shows the loser.
        Change::Remove(_) => rows().any(|row| rows().any(|other| other.payload != row.payload)),
    })
}
