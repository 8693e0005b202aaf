//! How a keeper copies the entries that it lacks, after it has adopted totals without their batches.
//!
//! It reads each mate's log from the newest entry back, and keeps those that fall in its gaps. It is done
//! when no gap is left, which after a pact takes only the last pages. Or else it is done when it has read
//! every mate's log to the start: what none of them has was exported.
//!
//! A mate may still hold such an update in its pending log. So the keeper reads the newest entries again
//! and again, until that mate has folded all that it held at first.
//!
//! Folding goes on meanwhile. Until the keeper is done, its copy of the ledger is not called whole.
//! Cost: at most each mate's log, once for each start of one of the keepers.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_wire::edge as proto;

use super::{drain, log::Log};
use crate::{
    EdgeId, LedgerId, Millis, Storage, WriterId,
    edge::{
        Io,
        links::Session,
        message::{Message, Topic},
        tuning::RETRY_MS,
    },
    export::{Backlog, Destination, Entry},
    ranges::Runs,
    stored,
    wire::fields,
};

/// A former keeper asks every second whether it may let go. Once it has been silent for this long, its
/// log is no longer waited for. It keeps that log, and the exporter drains it.
const FORMER_KEEPER_MS: u64 = 20_000;

#[derive(Default)]
pub(in crate::edge) struct Refill {
    ledger: LedgerId,
    has_gaps: bool,
    scans: BTreeMap<EdgeId, Scan>,
    /// When each was last heard.
    former_keepers: BTreeMap<EdgeId, Millis>,
}

/// The reading of one other edge's log, in passes. Each goes from the log's end back to `floor`.
struct Scan {
    session: Session,
    nonce: u64,
    ask_at: Millis,
    was_asked: bool,
    /// Where the pass before began.
    floor: u64,
    pass: Option<Pass>,
    /// How many batches the edge had received when it first answered.
    received: Option<u64>,
    has_ended_a_pass: bool,
    is_done: bool,
}

struct Pass {
    began_at: u64,
    reached: u64,
    /// The edge had folded those batches when this pass began.
    is_last: bool,
}

/// "Send your entries from `floor` up to but not including `below`, the newest first."
#[derive(Debug)]
pub(in crate::edge) struct SpoolAsk {
    pub ledger: LedgerId,
    nonce: u64,
    floor: u64,
    /// `None` for the end of the log.
    below: Option<u64>,
    is_repeated: bool,
}

#[derive(Debug)]
pub(in crate::edge) struct SpoolPage {
    pub ledger: LedgerId,
    nonce: u64,
    entries: Vec<Bytes>,
    /// The number of the log's next entry.
    end: u64,
    /// The next question's `below`. It is the `floor` if nothing is left.
    reached: u64,
    /// Only in the first page of a pass.
    backlog: Backlog,
    /// So that a wiped keeper does not give its log to whoever asks first.
    destination: Option<Destination>,
}

fields!(SpoolAsk => proto::SpoolAsk { ledger, nonce, floor, below, is_repeated });
fields!(SpoolPage => proto::SpoolPage {
    ledger, nonce, entries, end, reached, backlog: opaque, destination: maybe_opaque,
});

impl SpoolAsk {
    pub fn answer(
        &self,
        asker: EdgeId,
        backlog: impl FnOnce() -> Backlog,
        page_bytes: usize,
        io: &mut Io,
    ) {
        let &Self { ledger, nonce, floor, below, is_repeated } = self;
        if is_repeated && io.links.is_sending(asker, Topic::Spool(ledger)) {
            return;
        }
        // The asker has the last page, though its word of that may come after this question.
        io.links.withdraw(asker, Topic::Spool(ledger));
        let log = Log::open(ledger, io.disk);
        let (lowest, end) = (floor.max(log.start().entries), log.end().entries);
        let (mut reached, mut entries, mut bytes) = (below.unwrap_or(end).min(end), Vec::new(), 0);
        while reached > lowest
            && bytes < page_bytes
            && let Some(entry) = log.read(reached - 1, io.disk)
        {
            (reached, bytes) = (reached - 1, bytes + entry.len());
            entries.push(entry);
        }
        let page = SpoolPage {
            ledger,
            nonce,
            entries,
            end,
            reached: if reached > lowest { reached } else { floor },
            backlog: below.map_or_else(backlog, |_| Backlog::default()),
            destination: drain::destination(io.disk),
        };
        io.send(asker, Message::SpoolPage(page));
    }
}

impl Refill {
    pub fn open(ledger: LedgerId, disk: &mut dyn Storage) -> Self {
        let has_gaps = Log::open(ledger, disk).has_gaps();
        Self { ledger, has_gaps, scans: BTreeMap::new(), former_keepers: BTreeMap::new() }
    }

    /// Whether some mate may have an entry that this keeper needs.
    pub fn has_gaps(&self) -> bool {
        self.has_gaps
    }

    /// Whether it has each entry that it needs of those which were in the logs when it last found a gap.
    pub fn has_read_all_once(&self) -> bool {
        !self.has_gaps
            || !self.scans.is_empty() && self.scans.values().all(|it| it.has_ended_a_pass)
    }

    pub fn add_gaps(&mut self, gaps: &[(WriterId, Runs)], io: &mut Io) {
        if !gaps.is_empty() {
            io.note("spool_refills_begun");
            Log::open(self.ledger, io.disk).add_gaps(gaps, io.disk);
            self.has_gaps = true;
            self.scans.clear();
        }
    }

    pub fn hear_former_keeper(&mut self, edge: EdgeId, now: Millis) {
        self.former_keepers.insert(edge, now);
    }

    pub fn poll(&mut self, mates: &[EdgeId], io: &mut Io) {
        if !self.has_gaps {
            return;
        }
        self.former_keepers.retain(|_, heard| io.now < *heard + FORMER_KEEPER_MS);
        let sources = mates.iter().chain(self.former_keepers.keys());
        let sessions = BTreeMap::from_iter(sources.map(|&edge| (edge, io.links.session(edge))));
        // An edge that has gone, or started again, may have lost an entry after it gave that to one
        // whose log was read already. So all are read again.
        if !self.scans.iter().map(|(edge, scan)| (edge, &scan.session)).eq(&sessions) {
            self.scans =
                sessions.into_iter().map(|(it, session)| (it, Scan::new(session, io))).collect();
        }
        for (&edge, scan) in self.scans.iter_mut().filter(|(_, scan)| !scan.is_done) {
            if scan.ask_at <= io.now {
                scan.ask_at = io.now + RETRY_MS;
                let (ledger, below) = (self.ledger, scan.pass.as_ref().map(|pass| pass.reached));
                let is_repeated = std::mem::replace(&mut scan.was_asked, true);
                let ask =
                    SpoolAsk { ledger, nonce: scan.nonce, floor: scan.floor, below, is_repeated };
                io.send(edge, Message::SpoolAsk(ask));
            }
        }
        if self.scans.values().all(|scan| scan.is_done) {
            self.give_up(io.disk);
        }
    }

    pub fn give_up(&mut self, disk: &mut dyn Storage) {
        if std::mem::take(&mut self.has_gaps) {
            Log::open(self.ledger, disk).forget_gaps(disk);
        }
    }

    pub fn on_page(&mut self, from: EdgeId, page: &SpoolPage, io: &mut Io) {
        let is_awaited = |scan: &&mut Scan| self.has_gaps && scan.nonce == page.nonce;
        let Some(scan) = self.scans.get_mut(&from).filter(is_awaited) else { return };
        let entries = page.entries.iter().map(|record| stored::decode::<Entry>(record));
        let Ok(entries) = Result::<Vec<_>, _>::from_iter(entries) else {
            return io.note("messages_malformed");
        };
        if let Some(destination) = page.destination {
            drain::claim(destination, io.disk);
        }
        let mut log = Log::open(self.ledger, io.disk);
        for entry in &entries {
            if log.fill_gap(entry, io.disk) {
                io.note("spool_entries_copied");
            }
        }
        self.has_gaps = log.has_gaps();
        scan.advance(page, io);
    }
}

impl Scan {
    fn new(session: Session, io: &mut Io) -> Self {
        let (nonce, ask_at) = (io.links.nonce(), io.now);
        Self {
            session,
            nonce,
            ask_at,
            was_asked: false,
            floor: 0,
            pass: None,
            received: None,
            has_ended_a_pass: false,
            is_done: false,
        }
    }

    fn advance(&mut self, page: &SpoolPage, io: &mut Io) {
        let received = *self.received.get_or_insert(page.backlog.received);
        let is_last = received <= page.backlog.folded;
        let pass = self.pass.get_or_insert(Pass { began_at: page.end, reached: 0, is_last });
        pass.reached = page.reached;
        (self.nonce, self.ask_at, self.was_asked) = (io.links.nonce(), io.now, false);
        if let Some(pass) = self.pass.take_if(|pass| pass.reached <= self.floor) {
            (self.floor, self.has_ended_a_pass, self.is_done) = (pass.began_at, true, pass.is_last);
            self.ask_at = io.now + RETRY_MS;
        }
    }
}
