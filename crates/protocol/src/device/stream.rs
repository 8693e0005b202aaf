//! One writer's sequence of updates, and the pages on disk that hold its unfolded tail.
//!
//! Invariant: `folded <= safe <= head.seq`, and every page from the one that holds `folded` on is
//! on disk. Cost: a write rewrites one page; no update is kept in memory.

use serde::{Deserialize, Serialize};

use super::Strays;
use crate::{
    LedgerId, Mark, OpenError, Receipt, Storage, Update, Updates, Voucher,
    storage::{Space, require},
    stored, wire,
};

/// So many updates with integer keys take about 500 bytes.
const PAGE_UPDATES: u64 = 64;

/// One writer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Stream {
    pub ledger: LedgerId,
    pub nonce: u64,
    /// How many updates the device had saved before this stream began.
    pub offset: u64,
    /// The place after the last update.
    pub head: Mark,
    pub safe: u64,
    pub folded: u64,
    /// Whether this folder may write more under it, and so no other may.
    pub open: bool,
    pub forked: bool,
    pub is_sealed: bool,
    /// Where `folded` stood when the device learned that its ledger was sealed or restored.
    pub lost_up_to: Option<Mark>,
    /// How many of the safe updates a keeper's hash has shown to be this folder's, and not a clone's.
    /// Once the stream has forked, all that are above it are in doubt.
    pub verified: u64,
}

/// The updates from `base` on, whose `seq` is a multiple of [`PAGE_UPDATES`].
#[derive(Serialize, Deserialize)]
struct Page {
    base: Mark,
    updates: Vec<Update>,
}

impl Stream {
    pub fn new(ledger: LedgerId, nonce: u64, offset: u64) -> Self {
        let head = Mark::default();
        Self {
            ledger,
            nonce,
            offset,
            head,
            safe: 0,
            folded: 0,
            open: true,
            forked: false,
            is_sealed: false,
            lost_up_to: None,
            verified: 0,
        }
    }

    /// Stamps `updates` and puts them on disk.
    pub fn append(&mut self, disk: &mut dyn Storage, updates: &[Update]) -> Result<(), OpenError> {
        let mut rest = updates;
        while !rest.is_empty() {
            let mut page = self.page_at(disk, self.head.seq)?;
            let room = PAGE_UPDATES as usize - page.updates.len();
            let (fitting, later) = rest.split_at(room.min(rest.len()));
            page.updates.extend_from_slice(fitting);
            disk.put(&self.page_key(self.head.seq), &stored::encode(&page));
            self.head = fitting.iter().fold(self.head, Mark::after);
            rest = later;
        }
        Ok(())
    }

    /// The place at `from`, and the updates that follow it: up to `to`, or about a batch's worth.
    pub fn read(
        &self,
        disk: &mut dyn Storage,
        from: u64,
        to: u64,
    ) -> Result<(Mark, Vec<Update>), OpenError> {
        let to = to.clamp(from, self.head.seq).min(from + Updates::COUNT_MAX as u64);
        let Page { base, mut updates } = self.page_at(disk, from)?;
        let base = updates.drain(..(from - base.seq) as usize).fold(base, |at, it| at.after(&it));
        let mut bytes = 0;
        while from + (updates.len() as u64) < to && bytes < Updates::BYTES_MAX {
            let page = self.page_at(disk, from + updates.len() as u64)?;
            bytes += wire::size(&page);
            updates.extend(page.updates);
        }
        updates.truncate((to - from) as usize);
        Ok((base, updates))
    }

    /// Holds the marks in a receipt for the updates up to `end` against the stream's own, and closes it
    /// if they show a clone. Says whether that is news.
    pub fn find_fork(
        &mut self,
        disk: &mut dyn Storage,
        receipt: Receipt,
        end: u64,
    ) -> Result<bool, OpenError> {
        let Some(standing) = receipt.standing.filter(|_| !self.forked) else {
            return Ok(false);
        };
        let mut differs_at = standing.forked.then_some(end);
        for mark in [standing.applied].into_iter().chain(receipt.further).chain(standing.summarized)
        {
            if differs_at.is_none() && self.disowns(disk, mark)? {
                differs_at = Some(mark.seq);
            }
        }
        let Some(differs_at) = differs_at else { return Ok(false) };
        // If it disputes what another keeper had verified, the keepers differ, and neither is believed.
        let verified = if differs_at <= self.verified { 0 } else { self.verified };
        (self.forked, self.open, self.verified) = (true, false, verified.max(self.folded));
        Ok(true)
    }

    /// Whether a keeper that has counted up to `applied` has counted updates of someone else's.
    ///
    /// A closed stream may be a restored copy's, whose original rightly wrote on.
    fn disowns(&self, disk: &mut dyn Storage, applied: Mark) -> Result<bool, OpenError> {
        if applied.seq > self.head.seq {
            return Ok(self.open);
        }
        Ok(applied.seq >= self.folded
            && self.read(disk, applied.seq, applied.seq)?.0.contradicts(applied))
    }

    /// The ledger has lost its disks. All that is left here must be sent again.
    pub fn note_loss(&mut self, disk: &mut dyn Storage) -> Result<(), OpenError> {
        self.lost_up_to = Some(self.read(disk, self.folded, self.folded)?.0);
        (self.safe, self.verified) = (self.folded, self.verified.min(self.folded));
        Ok(())
    }

    /// Lets go of the updates up to `folded`.
    pub fn fold(&mut self, disk: &mut dyn Storage, folded: u64) {
        let folded = folded.clamp(self.folded, self.head.seq);
        for page in self.folded / PAGE_UPDATES..folded / PAGE_UPDATES {
            disk.delete(&self.page_key(page * PAGE_UPDATES));
        }
        self.lost_up_to.take_if(|lost| lost.seq < folded);
        self.folded = folded;
        self.safe = self.safe.max(folded);
    }

    /// Moves the head on to the end of the last page, among those on `disk` and the `strays`.
    pub fn catch_up(&mut self, disk: &mut dyn Storage, strays: &Strays) {
        let mut head = self.head;
        let mut visit = |key: &[u8], page: &[u8]| {
            if let Ok(Page { base, updates }) = stored::decode(page)
                && key == self.page_key(base.seq)
                && base.seq + updates.len() as u64 > head.seq
            {
                head = updates.iter().fold(base, Mark::after);
            }
        };
        self.scan_pages(disk, &mut visit);
        for (key, pages) in strays {
            pages.iter().filter(|_| key.starts_with(&self.prefix())).for_each(|it| visit(key, it));
        }
        self.head = head;
    }

    /// Ends the stream before its first page that cannot be read, and says whether any is left. But if
    /// edges have all of that page, and lack some later update, it lets go of the page instead.
    pub fn cut_at_damage(&mut self, disk: &mut dyn Storage, strays: &Strays) -> bool {
        // An old record knows nothing of later pages, and would give their write ids out again.
        let (end, mut unknown) = (self.page_key(self.head.seq + PAGE_UPDATES - 1), Vec::new());
        self.scan_pages(disk, &mut |key, _| unknown.extend((*key >= *end).then(|| key.to_vec())));
        unknown.iter().for_each(|key| disk.delete(key));
        if self.safe < self.head.seq {
            let safe_pages = self.folded / PAGE_UPDATES..self.safe / PAGE_UPDATES;
            let is_damaged = |page: &u64| !self.recover_page(disk, page * PAGE_UPDATES, strays);
            if let Some(damaged) = safe_pages.rev().find(is_damaged) {
                self.fold(disk, (damaged + 1) * PAGE_UPDATES);
            }
        }
        let first = self.folded - self.folded % PAGE_UPDATES;
        let places = (first..self.head.seq).step_by(PAGE_UPDATES as usize);
        let (sound, damaged): (Vec<_>, _) =
            places.partition(|&seq| self.recover_page(disk, seq, strays));
        let Some(&cut) = damaged.first() else { return true };
        // Later pages stay for `resume`, unless edges have them all.
        let is_needed = |seq: u64| seq < cut || self.safe < self.head.seq;
        let spent = sound.into_iter().filter(|&seq| !is_needed(seq)).chain(damaged);
        spent.for_each(|seq| disk.delete(&self.page_key(seq)));
        let last = (cut > first).then(|| self.page_at(disk, cut - 1).ok()).flatten();
        self.open = false;
        let Some(Page { base, updates }) = last else {
            self.head.seq = first;
            return false;
        };
        self.head = updates.iter().fold(base, Mark::after);
        (self.safe, self.verified) = (self.safe.min(cut), self.verified.min(cut));
        true
    }

    /// Takes up the next run of pages that damage has cut off, as if all before it were folded, and
    /// says whether there is one. Keepers skip the gap once no edge can fill it. The stream must have
    /// nothing else to send.
    pub fn resume(&mut self, disk: &mut dyn Storage) -> bool {
        let mut run: Option<(Mark, Mark)> = None;
        self.scan_pages(disk, &mut |_, page| {
            if let Ok(Page { base, updates }) = stored::decode(page)
                && run.map_or(base.seq > self.head.seq, |(_, end)| end == base)
            {
                let start = run.map_or(base, |(start, _)| start);
                run = Some((start, updates.iter().fold(base, Mark::after)));
            }
        });
        let Some((start, end)) = run else { return false };
        (self.folded, self.safe, self.head) = (start.seq, start.seq, end);
        (self.lost_up_to, self.verified) = (Some(start), start.seq);
        true
    }

    /// Says whether the page at `seq` is on `disk`, or is now. A page only grows, so a stray one of
    /// the right length is the right one.
    fn recover_page(&self, disk: &mut dyn Storage, seq: u64, strays: &Strays) -> bool {
        let key = self.page_key(seq);
        self.page_at(disk, seq).is_ok()
            || strays.get(&key).into_iter().flatten().any(|page| {
                disk.put(&key, page);
                self.page_at(disk, seq).is_ok()
            })
    }

    /// Whether the ledger has no more need of this device.
    pub fn is_folded(&self) -> bool {
        self.folded == self.head.seq
    }

    /// Removes what is left of a stream that is closed and folded.
    pub fn erase(&self, disk: &mut dyn Storage) {
        disk.delete_prefix(&self.prefix());
    }

    /// Without one, an edge that reaches no keeper only shows the next updates later.
    pub fn voucher(&self, disk: &mut dyn Storage) -> Option<Voucher> {
        stored::decode(&disk.get(&self.voucher_key())?).ok()
    }

    /// Stores a voucher, unless it is a late one, or an upload's `follows_folded` will do as well.
    pub fn keep_voucher(&self, disk: &mut dyn Storage, voucher: Voucher) {
        if self.safe <= voucher.seq && self.folded < voucher.seq {
            disk.put(&self.voucher_key(), &stored::encode(&voucher));
        }
    }

    fn voucher_key(&self) -> Vec<u8> {
        [&self.prefix()[..], b"v"].concat()
    }

    /// The page in which the update after `seq` lies, or will lie.
    fn page_at(&self, disk: &mut dyn Storage, seq: u64) -> Result<Page, OpenError> {
        let first = seq - seq % PAGE_UPDATES;
        if first == self.head.seq {
            return Ok(Page { base: self.head, updates: Vec::new() });
        }
        let length = (self.head.seq - first).min(PAGE_UPDATES);
        let page = disk.get(&self.page_key(seq)).and_then(|it| stored::decode::<Page>(&it).ok());
        let page =
            page.filter(|page| page.base.seq == first && page.updates.len() as u64 == length);
        // The error alone would not do: the call may have written before it came here.
        require(page, "outbox", disk).ok_or(OpenError::Damaged("outbox"))
    }

    fn scan_pages(&self, disk: &mut dyn Storage, visit: &mut dyn FnMut(&[u8], &[u8])) {
        // A page's number starts with a zero, and the voucher's key does not.
        disk.scan(&[&self.prefix()[..], &[0]].concat(), visit);
    }

    fn prefix(&self) -> Vec<u8> {
        Space::Outbox.key(&[&self.nonce.to_be_bytes()])
    }

    fn page_key(&self, seq: u64) -> Vec<u8> {
        [&self.prefix()[..], &(seq / PAGE_UPDATES).to_be_bytes()].concat()
    }
}
