//! The thread that drains one edge.

use std::{
    sync::{
        Arc, Weak,
        mpsc::{self, Sender},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use driftwood_client::{Client, Profile, api::ExportSource};
use driftwood_protocol::export::{Destination, DrainRequest, Page, Receipt};

use crate::operator::Access;

/// Its thread ends soon after it is dropped.
pub struct Drainer {
    pub url: String,
    _is_wanted: Arc<()>,
}

/// A page. Its edge is asked nothing more until it is [acknowledged](Self::acknowledge).
pub struct Fetched {
    pub seat: u16,
    pub page: Page,
    pub asked_at: Instant,
    /// It was asked for with generation 0, and so is empty whatever the spool holds.
    pub is_claim: bool,
    /// The request before it has failed.
    pub was_away: bool,
    /// If that has changed. It is fetched after the page, so its files have all the page's tallies.
    pub source: Option<ExportSource>,
    committed: Sender<Destination>,
}

struct Worker {
    seat: u16,
    url: String,
    access: Access,
    request: DrainRequest,
    pause: Duration,
    pages: Sender<Fetched>,
    is_wanted: Weak<()>,
    is_failing: bool,
}

impl Drainer {
    pub fn start(
        seat: u16,
        url: String,
        access: &Access,
        destination: Destination,
        pause: Duration,
        pages: &Sender<Fetched>,
    ) -> Self {
        let is_wanted = Arc::new(());
        let worker = Worker {
            seat,
            url: url.clone(),
            access: access.clone(),
            request: first_request(destination),
            pause,
            pages: pages.clone(),
            is_wanted: Arc::downgrade(&is_wanted),
            is_failing: false,
        };
        thread::spawn(|| worker.run());
        Self { url, _is_wanted: is_wanted }
    }
}

/// It names no commit. An edge of an earlier release would store that in place of its own, which has
/// yet to be checked.
fn first_request(destination: Destination) -> DrainRequest {
    let destination = Destination { commits: 0, ..destination };
    DrainRequest { destination, receipt: Receipt::default() }
}

impl Fetched {
    /// Says that the page is committed at `destination`.
    pub fn acknowledge(self, destination: Destination) {
        _ = self.committed.send(destination);
    }
}

impl Worker {
    fn run(mut self) {
        while let Err(error) = self.drain() {
            if !std::mem::replace(&mut self.is_failing, true) {
                eprintln!("Edge {} cannot be drained, and is tried again: {error:#}", self.seat);
            }
            thread::sleep(self.pause);
        }
    }

    /// Ends well once it is no longer wanted.
    fn drain(&mut self) -> Result<()> {
        // Read again after each failure, since the token may have been renewed.
        let profile = Profile { edges: vec![self.url.clone()], ..self.access.administrator()? };
        let mut client = Client::only_at(&profile, 0)?.with_patience(Duration::ZERO);
        let mut charter_digest = None;
        while self.is_wanted.strong_count() > 0 {
            let asked_at = Instant::now();
            let page = Page::decode(&client.drain(&self.request.encode())?)?;
            let is_news = charter_digest.replace(page.charter_digest) != Some(page.charter_digest);
            let source = is_news.then(|| client.export_source()).transpose()?;
            let was_away = std::mem::take(&mut self.is_failing);
            if was_away {
                eprintln!("Edge {} is drained again.", self.seat);
            }
            let (receipt, has_more) = (page.receipt.clone(), page.has_more);
            let (seat, is_claim) = (self.seat, self.request.destination.generation == 0);
            let (committed, commit) = mpsc::channel();
            _ = self.pages.send(Fetched {
                seat,
                page,
                asked_at,
                is_claim,
                was_away,
                source,
                committed,
            });
            let Ok(destination) = commit.recv() else { break };
            self.request = match is_claim {
                true => first_request(destination),
                false => DrainRequest { destination, receipt },
            };
            if !has_more {
                // All drainers wake together, so that their pages share a transaction.
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                let past_ms = now.as_millis() % self.pause.as_millis();
                thread::sleep(self.pause - Duration::from_millis(past_ms as u64));
            }
        }
        Ok(())
    }
}
