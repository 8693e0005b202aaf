//! One webhook's events on this edge's disk, in a SQLite file of their own.
//!
//! An event goes from waiting to delivered, and never back, so queues merge in any order. A delivered
//! event keeps only its key, for as long as its row is in the view and a little longer. That is what
//! tells a restarted or wiped edge which rows of the view are old news.

use std::{fs, io, path::Path};

use driftwood_flow::Date;
use driftwood_store::{InPlace, StoreError};
use driftwood_wire::edge::WebhookOffer;
use rusqlite::{Connection, ErrorCode, OptionalExtension, params};

use super::event::Event;

/// An edge records no more rows while this much waits.
const WAITING_BYTES_MAX: i64 = 32 << 20;
/// How long a delivered key outlives its row. Another sender's view may be a little ahead or behind.
const KEY_KEPT_S: i64 = 10 * 60;
/// An offer ends with the event that takes it to this size. Other releases rely on that: see [`is_last`].
const OFFER_BYTES: usize = 256 << 10;

/// `position` rises with each change that other senders must hear of. `body` is null once the event is
/// delivered. `since` is when it began to wait, or else when it was delivered or its row left.
/// `held` has the events of rows that were shown on a `day` which the cluster has not agreed on. No other
/// sender hears of those. `gap` has the first and last time at which rows could not be recorded.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -512;
    PRAGMA journal_size_limit = 4000000;
    BEGIN;
    CREATE TABLE IF NOT EXISTS events (
        position INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT NOT NULL UNIQUE, since INTEGER NOT NULL,
        is_in_view INTEGER NOT NULL, failures INTEGER NOT NULL DEFAULT 0, body TEXT);
    CREATE INDEX IF NOT EXISTS in_turn ON events (failures, position) WHERE body IS NOT NULL;
    CREATE INDEX IF NOT EXISTS by_age ON events (since) WHERE body IS NOT NULL;
    CREATE INDEX IF NOT EXISTS to_forget ON events (since) WHERE body IS NULL AND NOT is_in_view;
    CREATE TABLE IF NOT EXISTS waiting AS SELECT 0 AS events, 0 AS bytes;
    CREATE TRIGGER IF NOT EXISTS count_in AFTER INSERT ON events WHEN new.body IS NOT NULL
        BEGIN UPDATE waiting SET events = events + 1, bytes = bytes + octet_length(new.body); END;
    CREATE TRIGGER IF NOT EXISTS count_out AFTER DELETE ON events WHEN old.body IS NOT NULL
        BEGIN UPDATE waiting SET events = events - 1, bytes = bytes - octet_length(old.body); END;
    CREATE TABLE IF NOT EXISTS held (
        key TEXT NOT NULL UNIQUE, day INTEGER NOT NULL, is_in_view INTEGER NOT NULL, body TEXT NOT NULL);
    CREATE TRIGGER IF NOT EXISTS hold_in AFTER INSERT ON held
        BEGIN UPDATE waiting SET bytes = bytes + octet_length(new.body); END;
    CREATE TRIGGER IF NOT EXISTS hold_out AFTER DELETE ON held
        BEGIN UPDATE waiting SET bytes = bytes - octet_length(old.body); END;
    CREATE TABLE IF NOT EXISTS gap (one INTEGER PRIMARY KEY, first INTEGER NOT NULL, last INTEGER NOT NULL);
    COMMIT;";

pub(super) struct Queue {
    database: Connection,
    files: InPlace,
    webhook: u64,
    /// Another after each opening, since the file may have been lost or put back meanwhile. Never 0.
    pub run: u64,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum QueueError {
    #[error("its queue cannot be read or written: {0}")]
    Database(#[from] rusqlite::Error),
    #[error("its queue cannot be made: {0}")]
    Folder(#[from] io::Error),
    #[error("its queue is no longer in its folder")]
    Moved(#[from] StoreError),
    #[error("its queue has a damaged event")]
    Damaged,
    #[error("its queue is not open")]
    Closed,
    #[error("the edge is stopping")]
    Stopping(#[from] tokio::task::JoinError),
}

#[derive(Debug, PartialEq)]
pub(super) struct Backlog {
    pub events: u64,
    pub waited_s: u64,
}

/// The changes of a queue after some position.
pub(super) struct News {
    pub offer: WebhookOffer,
    /// That of the last change in the offer.
    pub position: i64,
}

/// An event that waits, at its position.
pub(super) struct Waiting {
    pub position: i64,
    /// How often this edge has posted it in vain.
    pub failures: i64,
    pub event: Event,
}

type Result<T> = std::result::Result<T, QueueError>;

impl Queue {
    pub fn open(folder: &Path, webhook: u64) -> Result<Self> {
        fs::create_dir_all(folder)?;
        // SQLite syncs only its own folder, and both that and its parent may be new.
        for parent in folder.ancestors().skip(1).take(2) {
            fs::File::open(parent)?.sync_all()?;
        }
        let file = folder.join("queue.sqlite");
        let database = Connection::open(&file)?;
        database.execute_batch(SCHEMA)?;
        let files = InPlace::database(&file)?;
        Ok(Self { database, files, webhook, run: rand::random_range(1..u64::MAX) })
    }

    /// Runs `work`, and fails unless a fresh open would find what that has read or written.
    pub fn durably<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outcome = work(self);
        self.files.check()?;
        outcome
    }

    /// Records rows that are in the view. Says whether there was room for all that are new.
    pub fn enter(&mut self, events: impl Iterator<Item = Event>, now_s: i64) -> Result<bool> {
        let (transaction, mut has_room) = (self.database.transaction()?, true);
        for event in events {
            let sql = "UPDATE events SET is_in_view = TRUE WHERE key = ?";
            if transaction.prepare_cached(sql)?.execute([&event.key])? == 0 {
                has_room &= has_room_for_more(&transaction)?;
                if has_room {
                    insert(&transaction, &event.key, Some(&event.body), true, now_s)?;
                }
            }
        }
        transaction.commit()?;
        Ok(has_room)
    }

    /// As [`enter`](Self::enter), for rows whose `day` may not have come. They wait for a [release](Self::release).
    pub fn hold(&mut self, events: impl Iterator<Item = Event>, day: Date) -> Result<bool> {
        let (transaction, mut has_room) = (self.database.transaction()?, true);
        for Event { key, body } in events {
            let show = |table| {
                let sql = format!("UPDATE {table} SET is_in_view = TRUE WHERE key = ?");
                transaction.prepare_cached(&sql)?.execute([&key])
            };
            if show("events")? + show("held")? == 0 {
                has_room &= has_room_for_more(&transaction)?;
                if has_room {
                    let sql = "INSERT INTO held VALUES (?, ?, TRUE, ?)";
                    transaction.prepare_cached(sql)?.execute(params![key, day.days(), body])?;
                }
            }
        }
        transaction.commit()?;
        Ok(has_room)
    }

    /// Drops what is held for days after `day`, which a wrong clock has shown. Says whether there was any.
    pub fn drop_held_after(&mut self, day: Date) -> Result<bool> {
        Ok(self.database.execute("DELETE FROM held WHERE day > ?", [day.days()])? > 0)
    }

    /// Makes events of all that is held.
    pub fn release(&mut self, now_s: i64) -> Result<()> {
        let transaction = self.database.transaction()?;
        let sql = "INSERT INTO events (key, body, is_in_view, since)
            SELECT key, body, is_in_view, ? FROM held WHERE TRUE
            ON CONFLICT (key) DO UPDATE SET is_in_view = excluded.is_in_view";
        transaction.execute(sql, [now_s])?;
        transaction.execute("DELETE FROM held", [])?;
        Ok(transaction.commit()?)
    }

    pub fn holds_any(&self) -> Result<bool> {
        Ok(self.database.prepare_cached("SELECT 1 FROM held")?.exists([])?)
    }

    /// Notes that a row which comes and goes now is missed. Its `report` to the receiver waits even in a full queue.
    pub fn note_gap(&mut self, report: &Event, now_s: i64) -> Result<()> {
        let transaction = self.database.transaction()?;
        let sql = "INSERT INTO gap VALUES (1, ?1, ?1) ON CONFLICT DO UPDATE SET last = ?1";
        transaction.execute(sql, [now_s])?;
        if is_delivered(&transaction, &report.key)?.is_none() {
            insert(&transaction, &report.key, Some(&report.body), false, now_s)?;
        }
        Ok(transaction.commit()?)
    }

    /// The first and the last time that was so noted.
    pub fn gap(&self) -> Result<Option<(i64, i64)>> {
        let mut select = self.database.prepare_cached("SELECT first, last FROM gap")?;
        Ok(select.query_row([], |row| row.try_into()).optional()?)
    }

    /// Notes that rows have left the view. Their events go on waiting.
    pub fn leave(&mut self, events: impl Iterator<Item = Event>, now_s: i64) -> Result<()> {
        let transaction = self.database.transaction()?;
        let sql = format!("{LEAVE} key = ?2");
        for event in events {
            transaction.prepare_cached(&sql)?.execute(params![now_s, event.key])?;
            let sql = "UPDATE held SET is_in_view = FALSE WHERE key = ?";
            transaction.prepare_cached(sql)?.execute([event.key])?;
        }
        Ok(transaction.commit()?)
    }

    /// Begins a new reading of the whole view, whose rows then [`enter`](Self::enter).
    pub fn leave_all(&mut self, now_s: i64) -> Result<()> {
        self.database.execute("UPDATE held SET is_in_view = FALSE", [])?;
        Ok(self.database.execute(&format!("{LEAVE} is_in_view"), [now_s]).map(drop)?)
    }

    /// Whether enough has been delivered from a full queue that the view is worth reading again.
    pub fn has_ample_room(&self) -> Result<bool> {
        Ok(waiting_bytes(&self.database)? <= WAITING_BYTES_MAX / 4 * 3)
    }

    /// The events to try next. Those that have failed least come first, so one that the receiver
    /// always refuses holds up no other. If it `has_failed`, the newest of those do, since it may refuse many.
    pub fn next(&self, count: u32, has_failed: bool) -> Result<Vec<Waiting>> {
        let order = match has_failed {
            true => {
                "AND failures = (SELECT min(failures) FROM events WHERE body IS NOT NULL)
                 ORDER BY position DESC"
            }
            false => "ORDER BY failures, position",
        };
        self.waiting(order, [count])
    }

    /// The failed events below some failures and position, from there down. One that fails again moves up.
    pub fn failed_below(
        &self,
        (failures, position): (i64, i64),
        count: u32,
    ) -> Result<Vec<Waiting>> {
        let order = "AND failures > 0 AND (failures, position) < (?, ?) ORDER BY failures DESC, position DESC";
        self.waiting(order, (failures, position, count))
    }

    fn waiting(&self, order: &str, parameters: impl rusqlite::Params) -> Result<Vec<Waiting>> {
        let sql = format!(
            "SELECT position, key, body, failures FROM events WHERE body IS NOT NULL {order} LIMIT ?"
        );
        let mut select = self.database.prepare_cached(&sql)?;
        let waiting = select.query_and_then(parameters, |row| {
            let event = self.check(row.get(1)?, row.get(2)?)?;
            Ok(Waiting { position: row.get(0)?, failures: row.get(3)?, event })
        })?;
        waiting.collect()
    }

    /// Records how this edge's own attempts went.
    pub fn settle(&mut self, delivered: &[String], failed: &[String], now_s: i64) -> Result<()> {
        let transaction = self.database.transaction()?;
        for key in delivered {
            mark_delivered(&transaction, key, now_s)?;
        }
        for key in failed {
            transaction
                .execute("UPDATE events SET failures = failures + 1 WHERE key = ?", [key])?;
        }
        Ok(transaction.commit()?)
    }

    pub fn news_after(&self, mut position: i64) -> Result<News> {
        let sql = "SELECT position, key, body FROM events WHERE position > ? ORDER BY position";
        let mut select = self.database.prepare_cached(sql)?;
        let mut rows = select.query([position])?;
        let mut offer = WebhookOffer { webhook: self.webhook, ..Default::default() };
        let mut bytes = 0;
        while bytes < OFFER_BYTES
            && let Some(row) = rows.next()?
        {
            let (key, body): (String, Option<String>) = (row.get(1)?, row.get(2)?);
            position = row.get(0)?;
            bytes += body.as_ref().unwrap_or(&key).len();
            match body {
                Some(body) => offer.waiting.push(self.check(key, body)?.body),
                None => offer.delivered.push(key),
            }
        }
        Ok(News { offer, position })
    }

    /// The position of the newest event that waits.
    pub fn last_waiting(&self) -> Result<Option<i64>> {
        let sql = "SELECT max(position) FROM events WHERE body IS NOT NULL";
        Ok(self.database.query_row(sql, [], |row| row.get(0))?)
    }

    /// Takes another sender's news, even into a full queue: that sender has its own bound.
    /// Returns the keys of its waiting events that are delivered already.
    pub fn merge(&mut self, offer: WebhookOffer, now_s: i64) -> Result<Vec<String>> {
        let transaction = self.database.transaction()?;
        let mut delivered = Vec::new();
        for key in &offer.delivered {
            mark_delivered(&transaction, key, now_s)?;
        }
        for body in offer.waiting {
            let Event { key, body } = Event::with_body(self.webhook, body);
            match is_delivered(&transaction, &key)? {
                None => insert(&transaction, &key, Some(&body), false, now_s)?,
                Some(true) => delivered.push(key),
                Some(false) => {}
            }
        }
        transaction.commit()?;
        Ok(delivered)
    }

    /// Forgets the delivered keys that are of no more use, and says what waits.
    pub fn tidy(&mut self, now_s: i64) -> Result<Backlog> {
        let sql = "DELETE FROM events WHERE body IS NULL AND NOT is_in_view AND since < ?";
        self.database.prepare_cached(sql)?.execute([now_s - KEY_KEPT_S])?;
        let sql =
            "SELECT events, (SELECT min(since) FROM events WHERE body IS NOT NULL) FROM waiting";
        let (events, oldest): (i64, Option<i64>) =
            self.database.prepare_cached(sql)?.query_row([], |row| row.try_into())?;
        let waited_s = oldest.map_or(0, |since| (now_s - since).max(0));
        Ok(Backlog { events: events.cast_unsigned(), waited_s: waited_s.cast_unsigned() })
    }

    /// The key is the body's checksum.
    fn check(&self, key: String, body: String) -> Result<Event> {
        Some(Event::with_body(self.webhook, body))
            .filter(|it| it.key == key)
            .ok_or(QueueError::Damaged)
    }
}

/// Whether `offer` had room for more, and so has reached the end of its sender's queue.
pub(super) fn is_last(offer: &WebhookOffer) -> bool {
    offer.waiting.iter().chain(&offer.delivered).map(String::len).sum::<usize>() < OFFER_BYTES
}

const LEAVE: &str =
    "UPDATE events SET is_in_view = FALSE, since = iif(body IS NULL, ?1, since) WHERE";

fn insert(
    database: &Connection,
    key: &str,
    body: Option<&str>,
    is_in_view: bool,
    now_s: i64,
) -> Result<()> {
    let sql = "INSERT INTO events (key, body, is_in_view, since) VALUES (?, ?, ?, ?)";
    database.prepare_cached(sql)?.execute(params![key, body, is_in_view, now_s])?;
    Ok(())
}

/// `None` for a key that is not known.
fn is_delivered(database: &Connection, key: &str) -> Result<Option<bool>> {
    let mut select = database.prepare_cached("SELECT body IS NULL FROM events WHERE key = ?")?;
    Ok(select.query_row([key], |row| row.get(0)).optional()?)
}

/// If that is news, the key moves to a new position, for the other senders to hear of.
fn mark_delivered(database: &Connection, key: &str, now_s: i64) -> Result<()> {
    if is_delivered(database, key)? == Some(true) {
        return Ok(());
    }
    let sql = "DELETE FROM events WHERE key = ? RETURNING is_in_view";
    let is_in_view = database.prepare_cached(sql)?.query_row([key], |row| row.get(0)).optional()?;
    insert(database, key, None, is_in_view.unwrap_or(false), now_s)
}

fn has_room_for_more(database: &Connection) -> Result<bool> {
    Ok(waiting_bytes(database)? < WAITING_BYTES_MAX)
}

fn waiting_bytes(database: &Connection) -> Result<i64> {
    Ok(database.prepare_cached("SELECT bytes FROM waiting")?.query_row([], |row| row.get(0))?)
}

impl QueueError {
    /// Whether the file will never be of use again.
    pub fn is_damage(&self) -> bool {
        use rusqlite::Error::{SqlInputError, SqliteFailure};
        match self {
            Self::Database(SqliteFailure(error, _) | SqlInputError { error, .. }) => {
                matches!(error.code, ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase)
            }
            // What is left are values that do not have their columns' types.
            Self::Database(_) | Self::Damaged => true,
            Self::Folder(_) | Self::Moved(_) | Self::Closed | Self::Stopping(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use tempfile::TempDir;

    use super::*;

    fn queue() -> (TempDir, Queue) {
        let data = tempfile::tempdir().unwrap();
        let queue = Queue::open(&data.path().join("webhooks/1"), 1).unwrap();
        (data, queue)
    }

    fn event(body: &str) -> Event {
        Event::with_body(1, body.into())
    }

    fn bodies(queue: &Queue) -> Vec<String> {
        queue.next(100, false).unwrap().into_iter().map(|it| it.event.body).collect()
    }

    #[test]
    fn a_key_is_forgotten_only_once_it_is_delivered_and_its_row_has_long_left() {
        let (_data, mut queue) = queue();
        queue.enter(["waits", "stays", "goes"].map(event).into_iter(), 0).unwrap();
        queue.settle(&[event("stays").key, event("goes").key], &[], 0).unwrap();
        queue.leave(["waits", "goes"].map(event).into_iter(), 5).unwrap();
        queue.tidy(KEY_KEPT_S + 5).unwrap();
        assert_eq!(queue.news_after(0).unwrap().offer.delivered.len(), 2);

        assert_eq!(queue.tidy(1_000_000).unwrap(), Backlog { events: 1, waited_s: 1_000_000 });
        assert_eq!(queue.news_after(0).unwrap().offer.delivered, [event("stays").key]);
        queue.leave_all(1_000_000).unwrap();
        queue.enter(once(event("stays")), 1_000_000).unwrap();
        assert_eq!(bodies(&queue), ["waits"]);
    }

    #[test]
    fn a_full_queue_drops_nothing_and_takes_rows_again_when_it_has_room() {
        let (_data, mut queue) = queue();
        let large = |n| event(&format!("{n}{}", " ".repeat(WAITING_BYTES_MAX as usize / 2)));
        assert!(!queue.enter((0..3).map(large), 0).unwrap());
        assert_eq!(queue.tidy(0).unwrap().events, 2);
        assert!(!queue.has_ample_room().unwrap());

        queue.settle(&[large(0).key], &[], 0).unwrap();
        assert!(queue.has_ample_room().unwrap() && queue.enter((0..3).map(large), 0).unwrap());
        assert!(bodies(&queue) == [large(1).body, large(2).body]);
    }

    #[test]
    fn a_gap_is_reported_once_however_full_the_queue_is() {
        let (_data, mut queue) = queue();
        let large = event(&" ".repeat(WAITING_BYTES_MAX as usize));
        assert!(!queue.enter([large.clone(), event("missed")].into_iter(), 0).unwrap());
        (1..3).for_each(|now_s| queue.note_gap(&event("gap"), now_s).unwrap());
        assert!(bodies(&queue) == [large.body, "gap".into()]);
        assert_eq!(queue.gap().unwrap(), Some((1, 2)));
    }

    #[test]
    fn held_rows_outlive_a_restart_and_only_those_whose_day_has_come_are_events() {
        let (data, mut queue) = queue();
        let day = |number| Date::from_days(number).unwrap();
        queue.hold(["today", "also elsewhere"].map(event).into_iter(), day(1)).unwrap();
        queue.hold(once(event("next month")), day(30)).unwrap();
        queue.leave(once(event("today")), 0).unwrap();
        assert!(bodies(&queue).is_empty() && queue.news_after(0).unwrap().position == 0);

        drop(queue);
        let mut queue = Queue::open(&data.path().join("webhooks/1"), 1).unwrap();
        queue.settle(&[event("also elsewhere").key], &[], 0).unwrap();
        assert!(queue.drop_held_after(day(1)).unwrap());
        queue.release(0).unwrap();
        assert_eq!(bodies(&queue), ["today"]);
        assert_eq!(waiting_bytes(&queue.database).unwrap(), "today".len() as i64);
    }

    #[test]
    fn a_new_event_does_not_wait_behind_many_that_the_receiver_refuses() {
        let (_data, mut queue) = queue();
        queue.enter(["bad", "worse", "worst", "good"].map(event).into_iter(), 0).unwrap();
        queue.settle(&[], &[event("bad").key], 0).unwrap();
        assert_eq!(queue.next(1, true).unwrap()[0].event.body, "good");
    }

    #[test]
    fn a_delivery_wins_a_merge_in_either_order() {
        let waiting = WebhookOffer { waiting: vec!["a".into()], ..Default::default() };
        let delivered = WebhookOffer { delivered: vec![event("a").key], ..Default::default() };
        for offers in [[&waiting, &delivered], [&delivered, &waiting]] {
            let (_data, mut queue) = queue();
            offers.into_iter().for_each(|it| drop(queue.merge(it.clone(), 0).unwrap()));
            assert!(bodies(&queue).is_empty());
            assert_eq!(queue.merge(waiting.clone(), 0).unwrap(), delivered.delivered);
        }
    }

    #[test]
    fn nothing_is_recorded_in_a_queue_whose_folder_is_gone() {
        let (data, mut queue) = queue();
        assert!(queue.durably(|it| it.enter(once(event("a")), 0)).unwrap());
        fs::remove_dir_all(data.path().join("webhooks")).unwrap();
        let outcome = queue.durably(|it| it.enter(once(event("b")), 0));
        assert!(matches!(outcome, Err(QueueError::Moved(_))));
    }

    #[test]
    fn a_damaged_event_is_neither_sent_nor_offered() {
        let (_data, mut queue) = queue();
        queue.enter(once(event("a")), 0).unwrap();
        queue.database.execute("UPDATE events SET body = 'b'", []).unwrap();
        assert!(queue.next(1, false).is_err_and(|it| it.is_damage()));
        assert!(queue.news_after(0).is_err_and(|it| it.is_damage()));
    }
}
