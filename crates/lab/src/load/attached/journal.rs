//! The file to which a machine appends what it does, and from which it resumes.
//!
//! Invariant: nothing is sent before the journal that announces it is on disk. So a power cut can
//! take only the news of an answer, and then the phone asks again. Batches are announced a little
//! ahead, many with one fsync. One that was due when the journal ended may have been sent.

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
    /// Entries that go to the file with the next.
    unwritten: Mutex<Vec<u8>>,
    /// How many writes this process has made.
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
    /// A batch may be sent from `due_ms` on. It has the outbox, if its phone is light.
    Announced { sync: u32, due_ms: i64, outbox: Option<Vec<u8>> },
    /// What the history will say.
    Event { at_ms: i64, event: Event },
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
        let (mut entries, whole_bytes) = read(dir)?;
        file.set_len(whole_bytes)?;
        let recorded_ms = recorded_start_ms(&entries);
        let unix_ms = recorded_ms.or(start_ms).context("give the load's start, with --start")?;
        ensure!(
            start_ms.is_none_or(|it| it == unix_ms),
            "this run has another start: leave it out"
        );

        let (start, written) = (instant_of(unix_ms)?, entries.len());
        assume_sent(&mut entries, start);
        let mut last_ms = i64::MIN;
        for entry in &entries {
            let Entry::Event { at_ms, event } = entry else { continue };
            last_ms = *at_ms;
            event.list().into_iter().flat_map(Changes::iter).for_each(|(id, to)| list.set(id, to));
        }
        let tail = Mutex::new(Tail { at_ms: last_ms, list });
        let (unwritten, appended, synced) = Default::default();
        let journal = Self { file: Arc::new(file), start, tail, unwritten, appended, synced };
        entries[written..].iter().for_each(|entry| journal.append(entry));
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
        let (header, (mut entries, _)) = (Settings::load(dir)?.header, read(dir)?);
        let start_ms = recorded_start_ms(&entries).context("nothing has been played")?;
        assume_sent(&mut entries, instant_of(start_ms)?);
        let (bytes, timings) = (BTreeMap::new(), BTreeMap::new());
        let mut history = History { header, start_ms, events: vec![], bytes, timings };
        for entry in entries {
            match entry {
                Entry::Event { at_ms, event } => history.events.push((at_ms, event)),
                Entry::Spent { cohort, bytes: [down, up], timing } => {
                    history.timings.entry(cohort).or_default().record(&timing);
                    let sums = history.bytes.entry(cohort).or_default();
                    *sums = [sums[0] + down, sums[1] + up];
                }
                Entry::Start { .. } | Entry::Announced { .. } => {}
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
        self.append_event(&mut self.tail.lock(), event);
    }

    /// Records that a batch will leave its phone, and no sooner than `due_at`.
    pub fn announce(&self, sync: u32, due_at: Instant, outbox: Option<Vec<u8>>) {
        self.defer(&Entry::Announced { sync, due_ms: ms_between(self.start, due_at), outbox });
    }

    /// Records an event that shows a list.
    pub fn note_list(&self, list: &List, event: impl FnOnce(Changes) -> Event) {
        let mut tail = self.tail.lock();
        let changes = Changes::between(&tail.list, list);
        tail.list = list.clone();
        self.append_event(&mut tail, event(changes));
    }

    /// Records something that has no time, with the next event or [`Self::sync`].
    pub fn defer(&self, entry: &Entry) {
        let body = postcard::to_stdvec(entry).expect("an entry is only numbers and text");
        let (length, check) = ((body.len() as u32).to_le_bytes(), xxh3_64(&body).to_le_bytes());
        self.unwritten.lock().extend([&length[..], &check, &body].concat());
    }

    fn append(&self, entry: &Entry) {
        self.defer(entry);
        self.write();
    }

    /// Panics if it cannot: a run is worthless without its journal.
    fn write(&self) {
        let unwritten = &mut *self.unwritten.lock();
        if !unwritten.is_empty() {
            (&*self.file).write_all(unwritten).expect("the journal's disk has room");
            unwritten.clear();
            self.appended.fetch_add(1, SeqCst);
        }
    }

    /// Returns once all that has been recorded is on the disk. All who wait together share one sync.
    pub async fn sync(&self) -> anyhow::Result<()> {
        // The others of a group come first.
        tokio::task::yield_now().await;
        self.write();
        let wanted = self.appended.load(SeqCst);
        let mut synced = self.synced.lock().await;
        if *synced < wanted {
            let (file, appended) = (self.file.clone(), self.appended.load(SeqCst));
            tokio::task::spawn_blocking(move || file.sync_data()).await??;
            *synced = appended;
        }
        Ok(())
    }

    fn append_event(&self, tail: &mut Tail, event: Event) {
        tail.at_ms = tail.at_ms.max(ms_between(self.start, Instant::now()));
        self.append(&Entry::Event { at_ms: tail.at_ms, event });
    }
}

/// Adds the sending of each batch that is due, and was only announced: a power cut may have taken
/// its record. It is dated as early as it can have been.
fn assume_sent(entries: &mut Vec<Entry>, start: Instant) {
    let (mut announced, mut last_ms) = (BTreeMap::new(), i64::MIN);
    for entry in &*entries {
        match *entry {
            Entry::Announced { sync, due_ms, .. } => _ = announced.insert(sync, due_ms),
            Entry::Event { at_ms, ref event } => {
                last_ms = at_ms;
                match event {
                    Event::Sent { sync } => _ = announced.remove(sync),
                    // Those that were not due then are announced again.
                    Event::Resumed => announced.clear(),
                    _ => {}
                }
            }
            Entry::Start { .. } | Entry::Spent { .. } => {}
        }
    }
    let now_ms = ms_between(start, Instant::now());
    let mut due = Vec::from_iter(announced.into_iter().filter(|&(_, due_ms)| due_ms <= now_ms));
    due.sort_by_key(|&(_, due_ms)| due_ms);
    entries.extend(due.into_iter().map(|(sync, due_ms)| Entry::Event {
        at_ms: due_ms.max(last_ms),
        event: Event::Sent { sync },
    }));
}

fn ms_between(from: Instant, to: Instant) -> i64 {
    (to - from).as_millis() as i64 - (from - to).as_millis() as i64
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

    #[test]
    fn an_announced_batch_counts_as_sent_after_a_crash_only_if_it_was_due() {
        let dir = tempfile::tempdir().unwrap();
        let open = |start_ms| Journal::open(dir.path(), start_ms, List::default()).unwrap();
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        let (journal, _) = open(Some(now_ms - 5000));
        for (sync, due_s) in [(1, 2.0), (2, 1.0), (3, 3600.0)] {
            journal.announce(sync, journal.at(due_s), None);
        }
        journal.write();
        drop(journal);
        let sent = |entry| match entry {
            Entry::Event { at_ms, event: Event::Sent { sync } } => Some((sync, at_ms)),
            _ => None,
        };
        for _ in 0..2 {
            let sent = Vec::from_iter(open(None).1.into_iter().filter_map(sent));
            assert_eq!(sent, [(2, 1000), (1, 2000)]);
        }
    }
}
