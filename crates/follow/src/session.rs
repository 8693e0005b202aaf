//! Following, for as long as the connections last and the publication keeps its shape.
//!
//! Each *round* takes the cluster from one snapshot of PostgreSQL to a later one.

use std::{
    collections::HashSet,
    convert::Infallible,
    mem, thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use driftwood_postgres::Connection;
use postgres::error::SqlState;

use crate::{
    Event, Follower, Interruption, NO_TRANSACTION_TIMEOUT,
    catalog::{Catalog, Source, check_server},
    changes::{Changed, Changes, Scope, Snapshot},
    dropped::Dropped,
    mirror::Mirror,
    pgoutput::{self, Message},
    stream::{Received, Stream},
    table::{TEXT_FORMS, Table},
    writer::Writer,
};

/// Rounds begin at least this far apart, so that a busy table is read and written in batches.
const ROUND_GAP_MIN: Duration = Duration::from_millis(50);
/// And at most this far, since only a round notices DDL.
const ROUND_GAP_MAX: Duration = Duration::from_secs(1);
/// A stream that owes a marker, and is silent for this long, is taken for broken.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Row security would hide rows in silence, and with this is an error. The timeouts free the locks
/// of a follower that hangs.
const READER_SETTINGS: &str = "SET row_security = off; SET jit = off; SET statement_timeout = 0;
    SET idle_session_timeout = 0; SET idle_in_transaction_session_timeout = '2min';
    SET tcp_user_timeout = '2min'";
const RESHAPED: Interruption = Interruption("the publication or its tables have changed");

pub struct Session<'a> {
    follower: &'a Follower,
    reader: Connection,
    scan_patience: Duration,
    catalog: Catalog,
    stream: Stream,
    changes: Changes,
    tables: Vec<Followed>,
    dropped: Dropped,
    /// Those of them of which the operator was last told.
    replaced: Vec<String>,
    writer: Writer,
    noted_current_at: Option<Instant>,
}

struct Followed {
    mirror: Mirror,
    /// Its revision when it was last compared whole with the stream running.
    revision: Option<String>,
}

impl<'a> Session<'a> {
    /// Checks that every table fits, and reads what the cluster has of each.
    pub fn open(
        follower: &'a Follower,
        mut writer: Writer,
        scan_patience: Duration,
    ) -> Result<Self> {
        let schema = writer.schema()?;
        let mut reader = follower.database.connect()?;
        reader
            .batch_execute(&format!("{NO_TRANSACTION_TIMEOUT}; {TEXT_FORMS}; {READER_SETTINGS}"))?;
        let catalog = Catalog::new(&mut reader, &follower.publication, &schema)?;
        let sources = Vec::from_iter(catalog.read(&mut reader)?.into_iter().map(|it| it.source));
        // Once more, since a follower may have stood by for long. Any later change ends the session.
        check_server(&mut reader, &follower.publication)?;
        // First, so that even a table that does not fit can be given up by publishing it for a while.
        let dropped = Dropped::find(&sources, &mut reader, &mut writer.lease)?;
        if let Some([one, other]) = sources.windows(2).find(|it| it[0].name == it[1].name) {
            bail!("table {} is published from both {} and {}", one.name, one.schema, other.schema);
        }
        let fitted = sources.iter().cloned().map(|source| Table::fit(source, &schema));
        let fitted = fitted.collect::<Result<Vec<_>>>()?;
        let changes = Changes::new(fitted.iter());
        let stream = Stream::open(&follower.database, &follower.publication)?;
        let load = |it| Ok(Followed { mirror: Mirror::load(it, &mut writer)?, revision: None });
        let tables = fitted.into_iter().map(load).collect::<Result<_>>()?;
        let (replaced, noted_current_at) = Default::default();
        Ok(Self {
            follower,
            reader,
            scan_patience,
            catalog,
            stream,
            changes,
            tables,
            dropped,
            replaced,
            writer,
            noted_current_at,
        })
    }

    pub fn run(mut self, tell: &mut dyn FnMut(Event)) -> Result<Infallible> {
        let names = self.tables.iter().map(|it| it.mirror.table.source.name.clone());
        tell(Event::Comparing { tables: names.collect() });
        let mut began = Instant::now();
        // Resting for as long as the last round took keeps the load of polling to a half.
        let rest_max = self.follower.takeover / 2;
        while !self.stream.has_started(began.elapsed().max(ROUND_GAP_MAX).min(rest_max))? {
            tell(Event::Polling);
            began = Instant::now();
            self.round(false, tell)?;
        }
        let unstreamed = self.find_unstreamed()?;
        self.changes.await_unstreamed(unstreamed);
        self.round(true, tell)?;
        tell(Event::Following(mem::take(&mut self.writer.progress)));
        let mut reported_at = Instant::now();
        loop {
            while !self.changes.are_waiting()
                && let Some(wait) = ROUND_GAP_MAX.checked_sub(began.elapsed())
                && let Some(received) = self.stream.next(wait)?
            {
                self.changes.receive(decode(&received)?);
            }
            thread::sleep(ROUND_GAP_MIN.saturating_sub(began.elapsed()));
            began = Instant::now();
            self.round(true, tell)?;
            if reported_at.elapsed() >= self.follower.report_every {
                tell(Event::Progress(mem::take(&mut self.writer.progress)));
                reported_at = Instant::now();
            }
        }
    }

    /// Makes the cluster equal to a new snapshot, and returns once that is safe.
    fn round(&mut self, has_stream: bool, tell: &mut dyn FnMut(Event)) -> Result<()> {
        let (snapshot_time, began) = (self.take_snapshot()?, Instant::now());
        let published = self.catalog.read(&mut self.reader)?;
        // A transaction that wrote a table before it was published is not streamed, and may still
        // be open. Only a new slot waits for those.
        let known = self.tables.iter().map(|it| &it.mirror.table.source);
        ensure!(known.eq(published.iter().map(|it| &it.source)), RESHAPED);
        let position = has_stream.then(|| self.read_stream_to_now()).transpose()?;

        let Changed { tables: scopes, since } = self.changes.take_shown();
        for (table, published) in self.tables.iter_mut().zip(published) {
            let scope = match table.revision.as_ref() == Some(&published.revision) {
                true => scopes.get(&published.source.oid),
                false => Some(&Scope::Whole),
            };
            if let Some(scope) = scope {
                table.mirror.compare(
                    scope,
                    &mut self.reader,
                    &mut self.writer,
                    self.scan_patience,
                )?;
            }
            table.revision = has_stream.then_some(published.revision);
        }
        let replaced = self.dropped.replaced(&mut self.reader)?;
        self.reader.batch_execute("COMMIT")?;
        self.writer.flush()?;
        if mem::replace(&mut self.replaced, replaced) != self.replaced && !self.replaced.is_empty()
        {
            tell(Event::Replaced { tables: self.replaced.clone() });
        }

        position.into_iter().for_each(|position| self.stream.confirm(position));
        let waited = since.and_then(|it| snapshot_time.duration_since(it).ok()).unwrap_or_default();
        let lag_ms = &mut self.writer.progress.lag_ms;
        *lag_ms = ((waited + began.elapsed()).as_millis() as u64).max(*lag_ms);
        if self.noted_current_at.is_none_or(|it| it.elapsed() >= ROUND_GAP_MAX) {
            self.writer.check_cluster()?;
            // The next round may find more to follow.
            let has_grown = self.catalog.learn(&self.writer.schema()?);
            if self.replaced.is_empty() && !has_grown {
                self.writer.lease.note_current(snapshot_time)?;
            }
            self.noted_current_at = Some(began);
        }
        Ok(())
    }

    /// Opens a transaction on the reader, and gives its time by PostgreSQL's clock.
    fn take_snapshot(&mut self) -> Result<SystemTime> {
        // A table that is truncated or rewritten after a snapshot looks empty in it, so the locks
        // come first. Waiting for one while holding another could deadlock a user's migration.
        let sources = self.tables.iter().map(|it| &it.mirror.table.source);
        let (lockable, others): (Vec<_>, Vec<_>) = sources.partition(|it| it.is_lockable);
        let lock = |it: &&Source| format!("LOCK {} IN ACCESS SHARE MODE NOWAIT;", it.in_sql());
        let mut locks = String::from_iter(lockable.iter().map(lock));
        // A query takes the same lock, but only after the snapshot.
        locks.extend(others.iter().map(|it| {
            format!(
                "SET LOCAL lock_timeout = 1; SELECT FROM {} LIMIT 0; RESET lock_timeout;",
                it.in_sql()
            )
        }));
        let begin = format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {locks}");
        while let Err(error) = self.reader.batch_execute(&begin) {
            match error.downcast_ref().and_then(postgres::Error::code) {
                Some(&SqlState::LOCK_NOT_AVAILABLE) => {}
                Some(&SqlState::UNDEFINED_TABLE | &SqlState::INVALID_SCHEMA_NAME) => {
                    bail!(RESHAPED)
                }
                _ => bail!(error),
            }
            self.reader.batch_execute("ROLLBACK")?;
            self.writer.lease.renew()?;
            thread::sleep(ROUND_GAP_MIN);
        }
        for source in others {
            ensure!(source.is_as_in_snapshot(&mut self.reader)?, RESHAPED);
        }
        let (time, snapshot) = self.read_snapshot()?;
        self.changes.advance_to(snapshot);
        Ok(time)
    }

    fn read_snapshot(&mut self) -> Result<(SystemTime, Snapshot)> {
        let query = "SELECT now(), pg_snapshot_xmax(it)::text::bigint,
            ARRAY(SELECT pg_snapshot_xip(it)::text::bigint) FROM pg_current_snapshot() it";
        let row = self.reader.query_one(query, &[])?;
        let in_progress = row.get::<_, Vec<i64>>(2).into_iter().map(|id| id as u32).collect();
        Ok((row.get(0), Snapshot { first_unseen: row.get::<_, i64>(1) as u32, in_progress }))
    }

    /// The transactions that may have logged their commit before the stream's start, and do not show.
    fn find_unstreamed(&mut self) -> Result<HashSet<u32>> {
        // A snapshot lists only the open transactions that are older than some that has ended.
        self.writer.lease.emit_marker()?;
        let (mut open, began) = (self.read_snapshot()?.1.in_progress, Instant::now());
        // Each that is left may cost a comparison of every row, and most end in a moment.
        while !open.is_empty() && began.elapsed() < ROUND_GAP_MAX {
            thread::sleep(ROUND_GAP_MIN);
            let (_, snapshot) = self.read_snapshot()?;
            open.retain(|&id| !snapshot.shows(id));
            self.writer.lease.renew()?;
        }
        Ok(open)
    }

    /// Receives every transaction that has committed, and so all that the snapshot shows.
    fn read_stream_to_now(&mut self) -> Result<u64> {
        let (marker, mut heard_at) = (self.writer.lease.emit_marker()?, Instant::now());
        loop {
            match self.stream.next(ROUND_GAP_MIN)?.as_ref().map(decode).transpose()? {
                Some(Message::Emitted { position, content }) if content == marker.as_bytes() => {
                    return Ok(position);
                }
                Some(message) => {
                    self.changes.receive(message);
                    heard_at = Instant::now();
                }
                None => {
                    ensure!(heard_at.elapsed() < SILENCE_MAX, Interruption("replication is silent"))
                }
            }
            self.writer.lease.renew()?;
        }
    }
}

fn decode(received: &Received) -> Result<Message<'_>> {
    match received {
        Received::Output(bytes) => {
            pgoutput::decode(bytes).context("cannot read a message of pgoutput")
        }
        Received::Keepalive => Ok(Message::Other),
    }
}
