//! The right to follow, and the little that a follower leaves in PostgreSQL for the next.
//!
//! The right is an advisory lock, and writes are logged on the connection that holds it. So a
//! follower that has lost its lock cannot log a write, and the next holder finds all that it did.

use std::{
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use driftwood_postgres::Connection;
use postgres::types::ToSql;

use crate::{Follower, RETRY_PAUSE, catalog::check_server};

/// The prefix of the markers that followers put in the WAL.
const MARKER_PREFIX: &str = "driftwood";
/// The key of a second lock. Its holder has found the logged writes in the cluster, and is not current yet.
const COMPARING: &str = "hashtextextended('driftwood compare ' || $1, 0)";
/// Under this name, `follower_writes` has a note of the tables. A table of its own would need new grants.
const TABLES_NOTE: &str = "'tables of ' || $1";
/// And under this one, the time of the last new write, in seconds since 1970.
const TIME_NOTE: &str = "'last write of ' || $1";

pub struct Lease {
    database: Connection,
    name: String,
    renew_every: Duration,
    used_at: Instant,
    is_comparing: bool,
}

/// A write that may have been committed.
pub struct LoggedWrite {
    pub number: i64,
    /// Stands for all earlier writes.
    pub read_token: Option<String>,
    pub stamp: String,
}

impl Lease {
    /// Waits until no other follower of this name is at work, and calls `standing_by` meanwhile,
    /// with whether that one is [comparing](Self::note_comparing).
    pub fn take(follower: &Follower, mut standing_by: impl FnMut(bool)) -> Result<Self> {
        let (mut database, name) = (follower.database.connect()?, follower.name.clone());
        check_server(&mut database, &follower.publication)?;
        let lock = "SELECT pg_try_advisory_lock(hashtextextended('driftwood follow ' || $1, 0))";
        while !database.query_one(lock, &[&name])?.get::<_, bool>(0) {
            let is_comparing = format!("SELECT NOT pg_try_advisory_xact_lock_shared({COMPARING})");
            standing_by(database.query_one(&is_comparing, &[&name])?.get(0));
            thread::sleep(RETRY_PAUSE);
        }
        let takeover_ms = follower.takeover.as_millis();
        database.batch_execute(&format!(
            "SET idle_session_timeout = {takeover_ms}; SET tcp_user_timeout = {takeover_ms};
             SET synchronous_commit = on; SET client_min_messages = warning;
             SET default_transaction_isolation = 'read committed'"
        ))?;
        (database.batch_execute(include_str!("lease.sql")))
            .context("cannot make the follower's own tables, in the schema driftwood")?;
        Ok(Self {
            database,
            name,
            renew_every: follower.takeover / 4,
            used_at: Instant::now(),
            is_comparing: false,
        })
    }

    /// Shows PostgreSQL that this follower is alive. It is cheap to call often.
    pub fn renew(&mut self) -> Result<()> {
        if self.used_at.elapsed() < self.renew_every { Ok(()) } else { self.run("SELECT $1", &[]) }
    }

    /// Keeps the lease while `work` runs, which must end by itself.
    pub fn hold_during<T: Send>(&mut self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        thread::scope(|scope| {
            let worker = scope.spawn(work);
            while !worker.is_finished() {
                self.renew()?;
                thread::sleep(RETRY_PAUSE / 10);
            }
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// The last two writes, the earlier first.
    pub fn logged_writes(&mut self) -> Result<Vec<LoggedWrite>> {
        // Their own commits may not have waited for the synchronous standbys.
        self.emit_marker()?;
        let query = "SELECT number, read_token, stamp FROM driftwood.follower_writes
            WHERE follower = $1 ORDER BY number";
        let rows = self.database.query(query, &[&self.name])?.into_iter();
        Ok(rows
            .map(|it| LoggedWrite { number: it.get(0), read_token: it.get(1), stamp: it.get(2) })
            .collect())
    }

    /// Logs a write durably, and forgets those before the previous one.
    pub fn log(&mut self, write: &LoggedWrite) -> Result<()> {
        let statement = format!("WITH forgotten AS (
                DELETE FROM driftwood.follower_writes WHERE follower = $1 AND number + 1 < $2
            ), timed AS (
                INSERT INTO driftwood.follower_writes SELECT {TIME_NOTE}, 0, NULL, extract(epoch FROM now())::text
                WHERE NOT EXISTS (SELECT FROM driftwood.follower_writes WHERE follower = $1 AND number = $2)
                ON CONFLICT (follower, number) DO UPDATE SET stamp = excluded.stamp
            )
            INSERT INTO driftwood.follower_writes VALUES ($1, $2, $3, $4)
            ON CONFLICT (follower, number) DO UPDATE SET read_token = $3");
        self.run(&statement, &[&write.number, &write.read_token, &write.stamp])
    }

    /// If another follower has written or been current since `time`, the cluster has the logged writes, and they count.
    pub fn forget_writes_unless_followed_since(&mut self, time: Instant) -> Result<()> {
        let statement = format!("DELETE FROM driftwood.follower_writes
            WHERE follower = $1 AND now() - make_interval(secs => $2) >= ALL (
                SELECT current_as_of FROM driftwood.followers WHERE name = $1
                UNION ALL
                SELECT to_timestamp(stamp::float8) FROM driftwood.follower_writes WHERE follower = {TIME_NOTE})");
        self.run(&statement, &[&time.elapsed().as_secs_f64()])
    }

    /// What [`Self::note_tables`] was last given.
    pub fn noted_tables(&mut self) -> Result<Option<String>> {
        let query =
            format!("SELECT stamp FROM driftwood.follower_writes WHERE follower = {TABLES_NOTE}");
        Ok(self.database.query_opt(&query, &[&self.name])?.map(|row| row.get(0)))
    }

    pub fn note_tables(&mut self, json: &str) -> Result<()> {
        let statement = format!(
            "INSERT INTO driftwood.follower_writes VALUES ({TABLES_NOTE}, 0, NULL, $2)
            ON CONFLICT (follower, number) DO UPDATE SET stamp = $2"
        );
        self.run(&statement, &[&json])
    }

    /// Shows the spares that the logged writes count, until [`Self::note_current`] does.
    pub fn note_comparing(&mut self) -> Result<()> {
        self.is_comparing = true;
        self.run(&format!("SELECT pg_advisory_lock({COMPARING})"), &[])
    }

    /// Puts a new marker in the stream, after every transaction that has committed, and gives it.
    pub fn emit_marker(&mut self) -> Result<String> {
        let suffix = format!(" {:016x}", rand::random::<u64>());
        // Text would come back in the database's own encoding.
        let statement =
            "SELECT pg_logical_emit_message(true, $2, convert_to($1::text || $3::text, 'UTF8'))";
        self.run(statement, &[&MARKER_PREFIX, &suffix])?;
        Ok(self.name.clone() + &suffix)
    }

    /// Notes, for monitoring, that the cluster has safe all that was committed by `time`.
    pub fn note_current(&mut self, time: SystemTime) -> Result<()> {
        let statement = "INSERT INTO driftwood.followers VALUES ($1, $2)
            ON CONFLICT (name) DO UPDATE SET current_as_of = $2";
        self.run(statement, &[&time])?;
        if std::mem::take(&mut self.is_comparing) {
            self.run(&format!("SELECT pg_advisory_unlock({COMPARING})"), &[])?;
        }
        Ok(())
    }

    /// `$1` is the follower's name.
    fn run(&mut self, statement: &str, others: &[&(dyn ToSql + Sync)]) -> Result<()> {
        self.database.execute(statement, &[&[&self.name as _], others].concat())?;
        self.used_at = Instant::now();
        Ok(())
    }
}
