//! Getting all the edits that a peer has and this edge lacks, a page for each question.
//!
//! Edits that are still in the peer's log come as they were made. Otherwise the peer sends the
//! difference of the two states. A part of that is no state that any edge has had, so the asker *stages*
//! its pages on disk, and merges them with the last, in one transaction.
//!
//! The peer keeps nothing between pages, and its tables may change meanwhile. So one *pass* over them
//! brings only the edits that it had when the pass began. The next pass brings those that came during
//! that one, and the transfer ends with a pass that fits one page.
//!
//! Invariant: each page is from a state that covers the states of the pages before it. So the last
//! state covers all that is staged, and any peer that has come as far can go on, after any restart.
//! Cost: a page of memory at each end, and for a while the difference on the asker's disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_flow::{Catalog, PageStart};
use driftwood_lattice::{DotSet, Lattice};
use serde::{Deserialize, Serialize};

use super::{Edits, log::Origin, pages::Section};
use crate::{EdgeId, OpenError, Storage, WireError, edge::Io, storage::require, stored};

/// How far an unfinished transfer has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::edge) struct Transfer {
    pub(super) step: Step,
    /// The edits that finished passes have brought.
    pub(super) passed: DotSet,
    /// The edits that the peer had when this pass began.
    pub(super) pass: DotSet,
    pub(super) next: PageStart,
    /// The edits that the peer had at the last page.
    pub(super) reached: DotSet,
}

/// Names what is staged. An answer echoes it, since the asker may have gone on meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::edge) struct Step {
    pub(super) transfer: u64,
    pub(super) pages: u32,
}

/// What an asker says of its edits.
#[derive(Debug)]
pub(in crate::edge) struct Holdings {
    pub(super) seen: DotSet,
    pub(super) transfer: Option<Transfer>,
}

/// The last of the edits that an asker lacks. It is part of an answer.
#[derive(Debug)]
pub(in crate::edge) enum Missing {
    /// One by one, as they were made.
    Logged(Vec<Bytes>),
    /// As the difference of two states, less the pages that it `follows`. Those edits that devices are
    /// to [relay](crate::relay) come one by one as well.
    State { unsettled: Vec<Bytes>, difference: Bytes, follows: Option<Step> },
}

/// Some of the edits that an asker lacks. It comes in place of an answer.
#[derive(Debug)]
pub(in crate::edge) enum Page {
    Logged(Vec<Bytes>),
    /// `next` is `None` at the end of a pass. `seen` is what the sender had.
    Rows {
        rows: Bytes,
        next: Option<PageStart>,
        seen: DotSet,
        follows: Option<Step>,
    },
}

/// What a peer can send now: a page, the last of the edits, or both.
pub(in crate::edge) struct Portion {
    pub page: Option<Page>,
    pub last: Option<Missing>,
}

impl Missing {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Logged(edits) => edits.iter().map(Bytes::len).sum(),
            Self::State { unsettled, difference, .. } => {
                unsettled.iter().chain([difference]).map(Bytes::len).sum()
            }
        }
    }
}

impl Transfer {
    /// Notes a page from a peer that had `seen` these edits.
    fn advance(&mut self, next: Option<PageStart>, seen: DotSet) {
        self.step.pages = self.step.pages.saturating_add(1);
        if self.next == PageStart::FIRST {
            self.pass = seen.clone();
        }
        if next.is_none() {
            self.passed = std::mem::take(&mut self.pass);
        }
        (self.next, self.reached) = (next.unwrap_or(PageStart::FIRST), seen);
    }

    pub(super) fn load(disk: &mut dyn Storage) -> Result<Option<Self>, OpenError> {
        let transfer = disk.get(&Section::Transfer.prefix()).map(|it| stored::decode(&it));
        transfer.transpose().map_err(|_| OpenError::Damaged("transfer of tables"))
    }
}

impl Edits {
    /// What to tell a peer when asking for all that is missing. Its answer goes to both replicas,
    /// so it must complete the one that has less.
    pub fn describe(&self) -> Holdings {
        Holdings { seen: self.safe.catalog().seen().clone(), transfer: self.transfer.clone() }
    }

    /// The link is idle for a round trip after each page, so a page is four of the largest windows.
    /// That is also the size of the largest edit, which an edge must have room for anyway.
    fn transfer_page_bytes(&self) -> usize {
        8 * self.tuning.page_bytes
    }

    /// Those of the edits that a peer lacks which [follow counts](super::order).
    pub fn missing_after_counts(&self, theirs: &Holdings) -> DotSet {
        self.after_counts.among(self.seen()).difference(&theirs.seen)
    }

    /// The peer `is_tied` if it may lack a tie, and so the totals that go with any of the edits.
    pub fn missing(&self, theirs: &Holdings, is_tied: bool, io: &mut Io) -> Portion {
        let lacking = self.seen().difference(&theirs.seen);
        let found = self.log.find(&lacking, self.transfer_page_bytes(), io.disk);
        // A page of logged edits shows at once, and totals come only with the last.
        let may_page = || !is_tied && self.after_counts.among(&lacking).is_empty();
        match found.filter(|it| !it.has_more || may_page()) {
            Some(it) if it.has_more => Portion { page: Some(Page::Logged(it.edits)), last: None },
            Some(it) => Portion { page: None, last: Some(Missing::Logged(it.edits)) },
            None => {
                let resumed = theirs.transfer.clone().filter(|it| self.seen().covers(&it.reached));
                self.difference(&theirs.seen, resumed, io)
            }
        }
    }

    fn difference(&self, theirs: &DotSet, resumed: Option<Transfer>, io: &mut Io) -> Portion {
        let tables = self.latest.catalog();
        let held = DotSet::join_all(resumed.iter().map(|it| &it.passed).chain([theirs]));
        let start = resumed.as_ref().map_or(PageStart::FIRST, |it| it.next);
        let follows = resumed.as_ref().map(|it| it.step);
        let (rows, next) = tables.page_since(&held, start, self.transfer_page_bytes());
        if start == PageStart::FIRST && next.is_none() {
            return Portion { page: None, last: Some(self.last(rows, theirs, follows, io)) };
        }
        let (rows, seen) = (stored::encode(&rows), tables.seen().clone());
        // Mostly little has come during a pass. Then the next need not wait for another question.
        let last = resumed.filter(|_| next.is_none()).and_then(|mut transfer| {
            transfer.advance(None, seen.clone());
            let held = held.joined(&transfer.passed);
            let (recent, more) = tables.page_since(&held, PageStart::FIRST, self.tuning.page_bytes);
            more.is_none().then(|| self.last(recent, theirs, Some(transfer.step), io))
        });
        Portion { page: Some(Page::Rows { rows, next, seen, follows }), last }
    }

    fn last(
        &self,
        mut rows: Catalog,
        theirs: &DotSet,
        follows: Option<Step>,
        io: &mut Io,
    ) -> Missing {
        io.note("tables_sent_whole");
        rows.merge(&self.latest.catalog().last_page());
        let (mut unsettled, difference) = (self.unsettled.beyond(theirs), stored::encode(&rows));
        // This answer makes the lone edits safe, and so unsettled.
        let lone = self.lone.newest(self.tuning.relay_bytes).difference(theirs);
        unsettled
            .extend(self.log.find(&lone, usize::MAX, io.disk).into_iter().flat_map(|it| it.edits));
        Missing::State { unsettled, difference, follows }
    }

    /// Whether `missing` follows a page that has yet to come.
    pub fn is_early(&self, missing: &Missing) -> bool {
        let Missing::State { follows: Some(step), .. } = missing else { return false };
        self.has_staged(Step { pages: step.pages.wrapping_sub(1), ..*step })
    }

    pub fn on_page(&mut self, from: EdgeId, page: Page, io: &mut Io) -> Result<(), WireError> {
        let (rows, next, seen) = match page {
            Page::Logged(edits) => return self.take_all(from, &edits, io),
            Page::Rows { follows: Some(step), .. } if !self.has_staged(step) => return Ok(()),
            Page::Rows { rows, next, seen, follows } => {
                self.decode(&rows)?;
                if follows.is_none() {
                    io.note("transfers_begun");
                    self.end_transfer(io.disk);
                }
                (rows, next, seen)
            }
        };
        io.note("pages_of_tables_staged");
        let transfer = self.transfer.get_or_insert_with(|| Transfer {
            step: Step { transfer: io.links.nonce(), pages: 0 },
            passed: DotSet::new(),
            pass: DotSet::new(),
            next: PageStart::FIRST,
            reached: DotSet::new(),
        });
        io.disk.put(&Section::Staged.key(transfer.step.pages.into()), &rows);
        transfer.advance(next, seen);
        io.disk.put(&Section::Transfer.prefix(), &stored::encode(transfer));
        Ok(())
    }

    /// Says whether this edge now has all that the peer had. If not, it must ask again.
    pub fn on_missing(
        &mut self,
        from: EdgeId,
        missing: &Missing,
        io: &mut Io,
    ) -> Result<bool, WireError> {
        match missing {
            Missing::Logged(edits) => self.take_all(from, edits, io)?,
            Missing::State { follows: Some(step), .. } if !self.has_staged(*step) => {
                return Ok(false);
            }
            Missing::State { unsettled, difference, follows } => {
                let last_page = self.decode(difference)?;
                self.take_all(from, unsettled, io)?;
                self.note_held_by(from, last_page.seen(), io);
                if let Some(step) = follows.filter(|_| !self.seen().covers(last_page.seen())) {
                    self.merge_staged(step, &last_page, io.disk);
                }
                self.take(Some(from), Origin::Difference, &last_page, difference, io.disk);
            }
        }
        self.sources.entry(from).and_modify(super::Source::note_answered);
        Ok(true)
    }

    fn take_all(&mut self, from: EdgeId, edits: &[Bytes], io: &mut Io) -> Result<(), WireError> {
        for bytes in edits {
            let edit = self.decode(bytes)?;
            self.note_held_by(from, edit.seen(), io);
            self.take(Some(from), Origin::Peer, &edit, bytes, io.disk);
        }
        Ok(())
    }

    fn has_staged(&self, step: Step) -> bool {
        self.transfer.as_ref().is_some_and(|it| it.step == step)
    }

    fn merge_staged(&mut self, step: Step, last_page: &Catalog, disk: &mut dyn Storage) {
        self.merge_logged();
        self.publish_copied(disk);
        // Removed rows go first, or a table that was written afresh would be in memory twice.
        let removals = self.safe_rows_removed_by(last_page);
        self.safe.merge_with_twin(&mut self.latest, &removals);
        for number in 0..step.pages {
            let key = Section::Staged.key(number.into());
            let page = disk.get(&key).and_then(|it| Some((self.decode(&it).ok()?, it)));
            let Some((page, bytes)) = require(page, "transfer of tables", disk) else { return };
            disk.delete(&key);
            self.log.append(Origin::Difference, page.seen(), &bytes, disk);
            self.safe.merge_with_twin(&mut self.latest, &page);
        }
        self.end_transfer(disk);
    }

    /// The delta that kills only those rows of the safe tables which `delta` would.
    fn safe_rows_removed_by(&self, delta: &Catalog) -> Catalog {
        let mut rows = BTreeMap::<_, DotSet>::new();
        for (table, _, presence) in self.safe.catalog().rows_removed_by(delta) {
            rows.entry(table).or_default().insert(presence);
        }
        let mut removed_dots = Catalog::default();
        rows.into_iter().for_each(|(table, dead)| removed_dots.repeat_deaths(table, dead));
        removed_dots
    }

    /// Drops what is staged, if the same edits have come in another way.
    pub(super) fn drop_needless_transfer(&mut self, disk: &mut dyn Storage) {
        if self.transfer.as_ref().is_some_and(|it| self.seen().covers(&it.reached)) {
            self.end_transfer(disk);
        }
    }

    fn end_transfer(&mut self, disk: &mut dyn Storage) {
        self.transfer = None;
        [Section::Staged, Section::Transfer].iter().for_each(|section| section.erase(disk));
    }
}
