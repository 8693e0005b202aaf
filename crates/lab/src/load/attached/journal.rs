//! The file to which a machine appends what it does, and from which it resumes.
//!
//! Invariant: nothing is sent before the journal that announces it is on disk. So a power cut can
//! take only the news of an answer, and then the phone asks again.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    history::{Changes, Event, History},
    machine::Settings,
};
use crate::load::{model::List, timing::Timing};

const FILE: &str = "journal";
const HISTORY_FILE: &str = "history";

/// An open journal.
pub struct Journal {
    file: Arc<File>,
    /// When the load starts.
    start: Instant,
    tail: Mutex<Tail>,
    /// How many entries this process has appended.
    appended: AtomicU64,
    /// How many of those are on the disk. It is locked while the file is synced.
    synced: tokio::sync::Mutex<u64>,
}

/// What the next event follows.
struct Tail {
    at_ms: i64,
    list: List,
}

/// One record of the file. Only events and sums go into the history.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// When the load starts, in Unix time.
    Start { unix_ms: i64 },
    /// When a light phone's batch is sent, this has its outbox too.
    Event { at_ms: i64, event: Event, outbox: Option<Vec<u8>> },
    /// What a finished sync received and sent, and how long it took.
    Spent { cohort: usize, bytes: [u64; 2], timing: Timing },
}

impl Journal {
    /// Opens the journal in `dir`, and gives what it holds. A new one needs the start.
    pub fn open(
        dir: &Path,
        start_ms: Option<i64>,
        mut list: List,
    ) -> anyhow::Result<(Self, Vec<Entry>)> {
        let file = File::options().create(true).append(true).open(dir.join(FILE))?;
        file.try_lock().context("this machine's share is being played already")?;
        let (entries, whole_bytes) = read(dir)?;
        file.set_len(whole_bytes)?;
        let recorded_ms = recorded_start_ms(&entries);
        let unix_ms = recorded_ms.or(start_ms).context("give the load's start, with --start")?;
        ensure!(
            start_ms.is_none_or(|it| it == unix_ms),
            "this run has another start: leave it out"
        );

        let mut last_ms = i64::MIN;
        for entry in &entries {
            let Entry::Event { at_ms, event, .. } = entry else { continue };
            last_ms = *at_ms;
            event.list().into_iter().flat_map(Changes::iter).for_each(|(id, to)| list.set(id, to));
        }
        let tail = Mutex::new(Tail { at_ms: last_ms, list });
        let (start, (appended, synced)) = (instant_of(unix_ms)?, Default::default());
        let journal = Self { file: Arc::new(file), start, tail, appended, synced };
        match recorded_ms {
            Some(_) => journal.note(Event::Resumed),
            None => journal.append(&Entry::Start { unix_ms }),
        }
        journal.file.sync_data()?;
        File::open(dir)?.sync_all()?;
        Ok((journal, entries))
    }

    /// Writes the history of what the journal in `dir` holds now.
    pub fn pack(dir: &Path) -> anyhow::Result<()> {
        let (header, (entries, _)) = (Settings::load(dir)?.header, read(dir)?);
        let start_ms = recorded_start_ms(&entries).context("nothing has been played")?;
        let (bytes, timings) = (BTreeMap::new(), BTreeMap::new());
        let mut history = History { header, start_ms, events: vec![], bytes, timings };
        for entry in entries {
            match entry {
                Entry::Event { at_ms, event, .. } => history.events.push((at_ms, event)),
                Entry::Spent { cohort, bytes: [down, up], timing } => {
                    history.timings.entry(cohort).or_default().record(&timing);
                    let sums = history.bytes.entry(cohort).or_default();
                    *sums = [sums[0] + down, sums[1] + up];
                }
                Entry::Start { .. } => {}
            }
        }
        history.save(&dir.join(HISTORY_FILE))
    }

    /// The moment that is so long after the start.
    pub fn at(&self, seconds: f64) -> Instant {
        self.start + Duration::from_secs_f64(seconds.max(0.0))
    }

    /// Records what has just happened.
    pub fn note(&self, event: Event) {
        self.append_event(&mut self.tail.lock(), event, None);
    }

    /// Records that a batch is about to leave its phone.
    pub fn note_sent(&self, sync: u32, outbox: Option<Vec<u8>>) {
        self.append_event(&mut self.tail.lock(), Event::Sent { sync }, outbox);
    }

    /// Records an event that shows a list.
    pub fn note_list(&self, list: &List, event: impl FnOnce(Changes) -> Event) {
        let mut tail = self.tail.lock();
        let changes = Changes::between(&tail.list, list);
        changes.iter().for_each(|(id, payload)| tail.list.set(id, payload));
        self.append_event(&mut tail, event(changes), None);
    }

    /// Records something that has no time. Panics if it cannot: a run is worthless without.
    pub fn append(&self, entry: &Entry) {
        let body = postcard::to_stdvec(entry).expect("an entry is only numbers and text");
        let (length, check) = ((body.len() as u32).to_le_bytes(), xxh3_64(&body).to_le_bytes());
        let written = (&*self.file).write_all(&[&length[..], &check, &body].concat());
        written.expect("the journal's disk has room");
        self.appended.fetch_add(1, SeqCst);
    }

    /// Returns once all that has been recorded is on the disk. All who wait together share one sync.
    pub async fn sync(&self) -> anyhow::Result<()> {
        let wanted = self.appended.load(SeqCst);
        let mut synced = self.synced.lock().await;
        if *synced < wanted {
            let (file, appended) = (self.file.clone(), self.appended.load(SeqCst));
            tokio::task::spawn_blocking(move || file.sync_data()).await??;
            *synced = appended;
        }
        Ok(())
    }

    fn append_event(&self, tail: &mut Tail, event: Event, outbox: Option<Vec<u8>>) {
        let now = Instant::now();
        let (after, before) = (now - self.start, self.start - now);
        tail.at_ms = tail.at_ms.max(after.as_millis() as i64 - before.as_millis() as i64);
        self.append(&Entry::Event { at_ms: tail.at_ms, event, outbox });
    }
}

/// The entries before the first that is torn, and the bytes that they take.
fn read(dir: &Path) -> anyhow::Result<(Vec<Entry>, u64)> {
    let bytes = fs::read(dir.join(FILE)).context("cannot read the journal")?;
    let mut rest = &bytes[..];
    let entries = Vec::from_iter(std::iter::from_fn(|| {
        let (length, after) = rest.split_first_chunk()?;
        let (check, after) = after.split_first_chunk()?;
        let (body, after) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let entry = (xxh3_64(body).to_le_bytes() == *check).then(|| postcard::from_bytes(body))?;
        rest = after;
        entry.ok()
    }));
    Ok((entries, (bytes.len() - rest.len()) as u64))
}

fn recorded_start_ms(entries: &[Entry]) -> Option<i64> {
    if let Entry::Start { unix_ms } = entries.first()? { Some(*unix_ms) } else { None }
}

fn instant_of(unix_ms: i64) -> anyhow::Result<Instant> {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.try_into()?);
    match time.elapsed() {
        Ok(ago) => Instant::now().checked_sub(ago).context("the start is too long ago"),
        Err(ahead) => Ok(Instant::now() + ahead.duration()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_tail_is_dropped_and_later_entries_are_kept() {
        let dir = tempfile::tempdir().unwrap();
        let open = |start_ms| Journal::open(dir.path(), start_ms, List::default()).unwrap();
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        open(Some(now_ms)).0.note(Event::Sent { sync: 1 });
        let whole = fs::read(dir.path().join(FILE)).unwrap();
        for (tail, count) in [(&[0; 40][..], 2), (&whole[..5], 2)] {
            fs::write(dir.path().join(FILE), [&whole, tail].concat()).unwrap();
            assert_eq!(open(None).1.len(), count);
            assert!(matches!(open(None).1[count], Entry::Event { event: Event::Resumed, .. }));
        }
    }
}
