//! One writer's sequence of updates, and the pages on disk that hold its unfolded tail.
//!
//! Invariant: `folded <= safe <= head.seq`, each lies between two writes, and every page from the one
//! that holds `folded` on is on disk. Cost: a write rewrites one page; no update is kept in memory.

use serde::{Deserialize, Serialize};

use super::{
    Strays,
    page::{PAGE_UPDATES, Page},
    writes::Writes,
};
use crate::{
    LedgerId, Mark, OpenError, Receipt, Run, Storage, Update, Updates,
    ranges::Runs,
    storage::{Space, require},
};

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
    /// Earlier releases noted here what a ledger had lost. It keeps the stored form.
    unused: Option<Mark>,
    /// How many of the safe updates a keeper's hash has shown to be this folder's, and not a clone's.
    /// Once the stream has forked, all that are above it are in doubt.
    pub verified: u64,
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
            unused: None,
            verified: 0,
        }
    }

    /// The write ids of its updates above the place `after`, up to `last`.
    pub fn ids(&self, after: u64, last: u64) -> Run {
        let id = |place: u64| self.offset + place.min(self.head.seq);
        Run { after: id(after), last: id(last) }
    }

    /// The places of some of its write `ids`.
    pub fn places(&self, ids: Run) -> Run {
        Run { after: ids.after - self.offset, last: ids.last - self.offset }
    }

    /// Stamps `writes` and puts them on disk.
    pub fn append(&mut self, disk: &mut dyn Storage, writes: &Writes) -> Result<(), OpenError> {
        let mut done = 0;
        while done < writes.updates.len() {
            let mut page = self.page_at(disk, self.head.seq)?;
            let end = writes.updates.len().min(done + PAGE_UPDATES as usize - page.len());
            page.extend(writes, done..end);
            disk.put(&self.page_key(self.head.seq), &page.encode());
            self.head = page.walk(self.head, self.head.seq + (end - done) as u64);
            done = end;
        }
        Ok(())
    }

    /// The place at `from`, and the updates that follow it: up to `to`, or about a batch's worth.
    pub fn read(
        &self,
        disk: &mut dyn Storage,
        from: u64,
        to: u64,
    ) -> Result<(Mark, Writes), OpenError> {
        let to = to.clamp(from, self.head.seq).min(from + Updates::COUNT_MAX as u64);
        let page = self.page_at(disk, from)?;
        let (base, mut writes, mut bytes) = (page.mark_at(from), Writes::default(), 0);
        page.read_into(&mut writes, from..to);
        while from + (writes.updates.len() as u64) < to && bytes < Updates::BYTES_MAX {
            let page = self.page_at(disk, from + writes.updates.len() as u64)?;
            bytes += page.bytes();
            page.read_into(&mut writes, from..to);
        }
        Ok((base, writes))
    }

    /// As [`Self::read`], but it reads on to the end of a write.
    pub fn read_whole(
        &self,
        disk: &mut dyn Storage,
        from: u64,
        to: u64,
    ) -> Result<Writes, OpenError> {
        let mut writes = self.read(disk, from, to)?.1;
        while let next = from + writes.updates.len() as u64
            && next < to.min(self.head.seq)
            && writes.continued.last() == Some(&true)
        {
            let page = self.page_at(disk, next)?;
            let end = page.write_ends().find(|&end| next < end).unwrap_or(to);
            page.read_into(&mut writes, next..end.min(to));
        }
        Ok(writes)
    }

    /// The last place in `places` that lies between two writes, or else the first of them.
    pub fn last_write_end(&self, disk: &mut dyn Storage, places: Run) -> Result<u64, OpenError> {
        let mut place = places.last;
        while places.after < place {
            let page = self.page_at(disk, place - 1)?;
            match page.write_ends().filter(|&end| end <= place).last() {
                Some(end) => return Ok(end.max(places.after)),
                None => place = page.base.seq,
            }
        }
        Ok(places.after)
    }

    /// The first place in `places` that lies between two writes, or else the last of them.
    fn first_write_end(&self, disk: &mut dyn Storage, places: Run) -> u64 {
        let pages = (places.after..places.last).step_by(PAGE_UPDATES as usize);
        let mut pages = pages.filter_map(|seq| self.page_at(disk, seq).ok());
        pages.find_map(|page| page.write_ends().next()).unwrap_or(places.last)
    }

    /// Holds the marks in a receipt for the updates up to `end` against the stream's own, and closes it
    /// if they show a clone. Says whether that is news.
    pub fn find_fork(
        &mut self,
        disk: &mut dyn Storage,
        receipt: Receipt,
        end: u64,
        is_wary: bool,
    ) -> Result<bool, OpenError> {
        let Some(standing) = receipt.standing.filter(|_| !self.forked) else {
            return Ok(false);
        };
        let mut differs_at = standing.forked.then_some(end);
        for mark in
            [standing.applied.end].into_iter().chain(receipt.further).chain(standing.summarized)
        {
            if differs_at.is_none() && self.disowns(disk, mark, is_wary)? {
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
    /// A closed stream may be a restored copy's, whose original rightly wrote on. But a folder that
    /// `is_wary` may have gone back unnoticed before that, so it believes only what a hash has verified.
    fn disowns(
        &self,
        disk: &mut dyn Storage,
        applied: Mark,
        is_wary: bool,
    ) -> Result<bool, OpenError> {
        if applied.seq > self.head.seq {
            return Ok(self.open || is_wary && self.verified.max(self.folded) < self.head.seq);
        }
        Ok(applied.seq >= self.folded
            && self.read(disk, applied.seq, applied.seq)?.0.contradicts(applied))
    }

    /// The ledger has lost its disks. All that is left here must be sent again.
    pub fn note_loss(&mut self) {
        (self.safe, self.verified) = (self.folded, self.verified.min(self.folded));
    }

    /// Lets go of the whole writes up to `folded`. What is sent again must not begin within a write.
    pub fn fold_writes(&mut self, disk: &mut dyn Storage, folded: u64) -> Result<(), OpenError> {
        let folded = match folded < self.head.seq {
            true => self.last_write_end(disk, Run { after: self.folded, last: folded })?,
            false => folded,
        };
        self.fold(disk, folded);
        Ok(())
    }

    /// Lets go of the updates up to `folded`.
    pub fn fold(&mut self, disk: &mut dyn Storage, folded: u64) {
        let folded = folded.clamp(self.folded, self.head.seq);
        for page in self.folded / PAGE_UPDATES..folded / PAGE_UPDATES {
            disk.delete(&self.page_key(page * PAGE_UPDATES));
        }
        self.folded = folded;
        self.safe = self.safe.max(folded);
    }

    /// Folded updates stay until their page is full. This erases those, if any is `chosen`.
    pub fn blank_folded(&self, disk: &mut dyn Storage, chosen: impl Fn(&Update) -> bool) {
        if !self.folded.is_multiple_of(PAGE_UPDATES)
            && let Ok(mut page) = self.page_at(disk, self.folded)
            && page.blank_through(self.folded, chosen)
        {
            // A store's second copy only grows, until an entry is deleted.
            disk.delete(&self.page_key(self.folded));
            disk.put(&self.page_key(self.folded), &page.encode());
        }
    }

    /// Moves the head on to the end of the last page, among those on `disk` and the `strays`.
    pub fn catch_up(&mut self, disk: &mut dyn Storage, strays: &Strays) {
        let (mut head, mut blanked) = (self.head, None);
        let mut visit = |key: &[u8], page: &[u8]| {
            if let Some(page) = Page::decode(page).filter(|it| key == self.page_key(it.base.seq)) {
                blanked = blanked.max(page.blanked_end());
                if page.end().seq > head.seq {
                    head = page.end();
                }
            }
        };
        self.scan_pages(disk, &mut visit);
        for (key, pages) in strays {
            pages.iter().filter(|_| key.starts_with(&self.prefix())).for_each(|it| visit(key, it));
        }
        self.head = head;
        // Those were folded, whatever an old record says.
        blanked.into_iter().for_each(|end| self.fold(disk, end));
    }

    /// Ends the stream before the first write that reaches into a page that cannot be read, and says
    /// whether any is left. But if edges have all of that page, and lack some later update, it lets go of
    /// the page instead.
    pub fn cut_at_damage(&mut self, disk: &mut dyn Storage, strays: &Strays) -> bool {
        // An old record knows nothing of later pages, and would give their write ids out again.
        let (end, mut unknown) = (self.page_key(self.head.seq + PAGE_UPDATES - 1), Vec::new());
        self.scan_pages(disk, &mut |key, _| unknown.extend((*key >= *end).then(|| key.to_vec())));
        unknown.iter().for_each(|key| disk.delete(key));
        self.end_at_last_sound_version(disk, strays);
        if self.safe < self.head.seq {
            let safe_pages = self.folded / PAGE_UPDATES..self.safe / PAGE_UPDATES;
            let is_damaged = |page: &u64| !self.recover_page(disk, page * PAGE_UPDATES, strays);
            if let Some(damaged) = safe_pages.rev().find(is_damaged) {
                let sound = Run { after: (damaged + 1) * PAGE_UPDATES, last: self.safe };
                let folded = self.first_write_end(disk, sound);
                self.fold(disk, folded);
            }
        }
        let first = self.folded - self.folded % PAGE_UPDATES;
        let places = (first..self.head.seq).step_by(PAGE_UPDATES as usize);
        let (sound, damaged): (Vec<_>, _) =
            places.partition(|&seq| self.recover_page(disk, seq, strays));
        damaged.iter().for_each(|&seq| disk.delete(&self.page_key(seq)));
        let page = |&after: &u64| Run { after, last: self.head.seq.min(after + PAGE_UPDATES) };
        let mut head = None;
        for sound in Runs::from_iter(sound.iter().map(page)).iter() {
            // Later pages stay for `resume`, unless edges have them all.
            let is_needed = sound.after == first || self.safe < self.head.seq;
            let end = self.last_write_end(disk, sound).ok().filter(|_| is_needed);
            let end = self.truncate(disk, sound, end.unwrap_or(sound.after));
            head = head.or(end.filter(|it| sound.after == first && self.folded <= it.seq));
        }
        if first == self.head.seq || head == Some(self.head) {
            return true;
        }
        self.open = false;
        let Some(head) = head else {
            self.head.seq = first;
            return false;
        };
        self.head = head;
        (self.safe, self.verified) = (self.safe.min(head.seq), self.verified.min(head.seq));
        true
    }

    /// Drops what a `run` of sound pages has above `end`. Returns the place there, if anything is left.
    fn truncate(&self, disk: &mut dyn Storage, run: Run, end: u64) -> Option<Mark> {
        let last = (run.after < end).then(|| self.page_at(disk, end - 1).ok()).flatten();
        for seq in (end.next_multiple_of(PAGE_UPDATES)..run.last).step_by(PAGE_UPDATES as usize) {
            disk.delete(&self.page_key(seq));
        }
        let last = last?.truncated(end);
        disk.put(&self.page_key(end - 1), &last.encode());
        Some(last.end())
    }

    /// Takes up the whole writes in the next run of pages that damage has cut off, as if all before them
    /// were folded, and says whether there is such a run. The stream must have nothing else to send.
    pub fn resume(&mut self, disk: &mut dyn Storage) -> bool {
        let mut run: Option<(Mark, Mark)> = None;
        self.scan_pages(disk, &mut |_, page| {
            if let Some(page) = Page::decode(page)
                && run.map_or(page.base.seq > self.head.seq, |(_, end)| end == page.base)
            {
                run = Some((run.map_or(page.base, |(start, _)| start), page.end()));
            }
        });
        let Some((start, end)) = run else { return false };
        (self.folded, self.safe, self.head) = (start.seq, start.seq, end);
        self.verified = self.first_write_end(disk, Run { after: start.seq, last: end.seq });
        self.fold(disk, self.verified);
        true
    }

    /// Says whether the page at `seq` is on `disk`, or is now. A page only grows, so a stray one of
    /// the right length is the right one.
    fn recover_page(&self, disk: &mut dyn Storage, seq: u64, strays: &Strays) -> bool {
        let key = self.page_key(seq);
        let sound = self.versions(disk, seq, strays).find(|it| self.is_whole(it, seq));
        sound.map(|page| disk.put(&key, &page.encode())).is_some()
    }

    /// If the last page is lost, but not an earlier version of it, gives up only what that lacks.
    fn end_at_last_sound_version(&mut self, disk: &mut dyn Storage, strays: &Strays) {
        let ends =
            self.versions(disk, self.head.seq.saturating_sub(1), strays).map(|page| page.end());
        let within = ends.filter(|end| (self.safe..=self.head.seq).contains(&end.seq));
        if let Some(end) = within.max_by_key(|end| end.seq).filter(|end| end.seq < self.head.seq) {
            (self.head, self.open) = (end, false);
        }
    }

    /// The sound versions of the page at `seq`: on `disk`, and then among the `strays`.
    fn versions(
        &self,
        disk: &mut dyn Storage,
        seq: u64,
        strays: &Strays,
    ) -> impl Iterator<Item = Page> + use<> {
        let key = self.page_key(seq);
        let mut records = Vec::from_iter(disk.get(&key));
        records.extend(strays.get(&key).into_iter().flatten().cloned());
        let pages = records.into_iter().filter_map(|record| Page::decode(&record));
        pages.filter(move |page| page.base.seq == seq - seq % PAGE_UPDATES)
    }

    /// Whether `page` has all that the one at `seq` must have.
    fn is_whole(&self, page: &Page, seq: u64) -> bool {
        let first = seq - seq % PAGE_UPDATES;
        page.base.seq == first && page.len() as u64 == (self.head.seq - first).min(PAGE_UPDATES)
    }

    /// Whether the ledger has no more need of this device.
    pub fn is_folded(&self) -> bool {
        self.folded == self.head.seq
    }

    /// Removes what is left of a stream that is closed and folded.
    pub fn erase(&self, disk: &mut dyn Storage) {
        disk.delete_prefix(&self.prefix());
    }

    /// The page in which the update after `seq` lies, or will lie.
    fn page_at(&self, disk: &mut dyn Storage, seq: u64) -> Result<Page, OpenError> {
        let first = seq - seq % PAGE_UPDATES;
        if first == self.head.seq {
            return Ok(Page::new(self.head));
        }
        let page = disk.get(&self.page_key(seq)).and_then(|it| Page::decode(&it));
        let page = page.filter(|page| self.is_whole(page, seq));
        // The error alone would not do: the call may have written before it came here.
        require(page, "outbox", disk).ok_or(OpenError::Damaged("outbox"))
    }

    fn scan_pages(&self, disk: &mut dyn Storage, visit: &mut dyn FnMut(&[u8], &[u8])) {
        // A page's number starts with a zero, and another key of storage versions 5 and 6 does not.
        disk.scan(&[&self.prefix()[..], &[0]].concat(), visit);
    }

    fn prefix(&self) -> Vec<u8> {
        Space::Outbox.key(&[&self.nonce.to_be_bytes()])
    }

    fn page_key(&self, seq: u64) -> Vec<u8> {
        [&self.prefix()[..], &(seq / PAGE_UPDATES).to_be_bytes()].concat()
    }
}
