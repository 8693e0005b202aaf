//! A blocking connection. The library's own cannot give up a query at a server that is frozen, and takes
//! a commit for done though its wait for a synchronous standby was cancelled.
//!
//! Invariant: a statement that succeeds is as durable as `synchronous_commit` asks, provided that
//! `client_min_messages` lets warnings through.

use std::{
    future::poll_fn,
    pin::pin,
    sync::mpsc::{self, Receiver, Sender},
    time::{Duration, SystemTime},
};

use anyhow::{Error, Result};
use futures_util::TryStreamExt;
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_postgres::{
    AsyncMessage, Client, Config, Row, Statement, ToStatement,
    types::{ToSql, Type},
};

use crate::{CONNECT_TIMEOUT, Database};

/// How often a query that has no answer yet is checked on.
const CHECK_GAP: Duration = Duration::from_secs(10);
/// How often a caller that waits for rows gets a turn.
const TURN_GAP: Duration = Duration::from_millis(200);
const GOODBYE_TIMEOUT: Duration = Duration::from_millis(100);

type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

/// A session at one server.
pub struct Connection {
    /// It is dropped before the driver, which then says goodbye.
    client: Client,
    driver: Driver,
    database: Database,
    backend: Backend,
    /// What the driver has met, and no query is told of.
    failures: Receiver<Error>,
}

/// Why a connection is given up, though it has reported no error.
#[derive(Debug, thiserror::Error)]
pub enum Doubt {
    /// The login has not ended within `connect_timeout`.
    #[error("the server does not answer")]
    Silent,
    /// There was a failover, or the end of the session went unheard.
    #[error("a query has no answer, and the primary at this address does not have its session")]
    Orphaned,
    /// PostgreSQL calls such a commit a success.
    #[error("a commit's wait for a synchronous standby was cancelled, so the standby may lack it")]
    Unreplicated,
}

/// Reads and writes the socket, but only while a caller waits.
struct Driver {
    task: JoinSet<()>,
    runtime: Runtime,
}

/// The server's process for a session.
struct Backend {
    server_started_at: SystemTime,
    pid: i32,
}

impl Connection {
    pub(crate) fn open(database: &Database) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (report, failures) = mpsc::channel();
        let (client, task, backend) = runtime.block_on(in_time(database, async {
            let (client, task) = log_in(database, report).await?;
            let query = "SELECT pg_postmaster_start_time(), pg_backend_pid()";
            let row = client.query_typed_one(query, &[]).await?;
            Ok((client, task, Backend { server_started_at: row.try_get(0)?, pid: row.try_get(1)? }))
        }))?;
        let driver = Driver { task, runtime };
        Ok(Self { client, driver, database: database.clone(), backend, failures })
    }

    /// Runs statements that have no parameters.
    pub fn batch_execute(&mut self, statements: &str) -> Result<()> {
        self.wait(self.client.batch_execute(statements))
    }

    /// Parses a statement once, for many uses.
    pub fn prepare(&mut self, statement: &str) -> Result<Statement> {
        self.wait(self.client.prepare(statement))
    }

    /// Runs a statement, and says how many rows it has changed.
    pub fn execute(
        &mut self,
        statement: &(impl ToStatement + ?Sized),
        values: Parameters,
    ) -> Result<u64> {
        self.wait(self.client.execute(statement, values))
    }

    /// All the rows of a query.
    pub fn query(
        &mut self,
        query: &(impl ToStatement + ?Sized),
        values: Parameters,
    ) -> Result<Vec<Row>> {
        self.wait(self.client.query(query, values))
    }

    /// The only row of a query.
    pub fn query_one(&mut self, query: &str, values: Parameters) -> Result<Row> {
        self.wait(self.client.query_one(query, values))
    }

    /// The same, for a query that may have none.
    pub fn query_opt(&mut self, query: &str, values: Parameters) -> Result<Option<Row>> {
        self.wait(self.client.query_opt(query, values))
    }

    /// Gives `visit` each row as it comes, and `None` several times a second while none does.
    pub fn scan(
        &mut self,
        query: &str,
        values: Parameters,
        mut visit: impl FnMut(Option<Row>) -> Result<()>,
    ) -> Result<()> {
        let starting = self.client.query_raw(query, values.iter().copied());
        let mut rows = pin!(self.wait_with_turns(starting, || visit(None))?);
        while let Some(row) = self.wait_with_turns(rows.try_next(), || visit(None))? {
            visit(Some(row))?;
        }
        Ok(())
    }

    fn wait<T>(&self, answer: impl Future<Output = Result<T, postgres::Error>>) -> Result<T> {
        self.wait_with_turns(answer, || Ok(()))
    }

    fn wait_with_turns<T>(
        &self,
        answer: impl Future<Output = Result<T, postgres::Error>>,
        mut turn: impl FnMut() -> Result<()>,
    ) -> Result<T> {
        let mut watched = pin!(async {
            tokio::select! {
                biased;
                answer = answer => Ok(answer),
                // Boxed only once it is polled, since it is large and most rows are at hand.
                () = async { Box::pin(self.until_orphaned()).await } => Err(Doubt::Orphaned),
            }
        });
        loop {
            match self.driver.runtime.block_on(async { timeout(TURN_GAP, &mut watched).await }) {
                Ok(answer) => return self.failures.try_recv().map_or_else(|_| Ok(answer??), Err),
                Err(_elapsed) => turn()?,
            }
        }
    }

    /// No deadline would do, since a scan, a lock or a standby may rightly take any time.
    async fn until_orphaned(&self) {
        loop {
            sleep(CHECK_GAP).await;
            if let Ok(true) = in_time(&self.database, self.is_orphaned()).await {
                return;
            }
        }
    }

    async fn is_orphaned(&self) -> Result<bool> {
        let (client, _task) = log_in(&self.database, mpsc::channel().0).await?;
        let query = "SELECT NOT pg_is_in_recovery()
            AND (pg_postmaster_start_time() <> $1 OR NOT EXISTS (SELECT FROM pg_stat_get_activity($2)))";
        let Backend { server_started_at, pid } = &self.backend;
        let values: [(&(dyn ToSql + Sync), _); 2] =
            [(server_started_at, Type::TIMESTAMPTZ), (pid, Type::INT4)];
        Ok(client.query_typed_one(query, &values).await?.try_get(0)?)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        _ = self.runtime.block_on(async { timeout(GOODBYE_TIMEOUT, self.task.join_next()).await });
    }
}

/// The library's `connect_timeout` covers only TCP, which a frozen server's kernel answers.
async fn in_time<T>(database: &Database, work: impl Future<Output = Result<T>>) -> Result<T> {
    let limit = database.config.get_connect_timeout().unwrap_or(&CONNECT_TIMEOUT);
    // The host's first address may use up a whole timeout.
    timeout(*limit * 2, work).await.map_err(|_| Doubt::Silent)?
}

/// Also gives the task that serves the client. To drop that closes the socket.
async fn log_in(database: &Database, report: Sender<Error>) -> Result<(Client, JoinSet<()>)> {
    let open = |config: Config| async move { config.connect(database.tls.for_library()).await };
    let (client, mut socket) = database.log_in(open, |it| Some(it.code()?.code())).await?;
    let mut task = JoinSet::new();
    task.spawn(async move {
        while let Some(message) = poll_fn(|context| socket.poll_message(context)).await {
            match message {
                // This warning has no SQLSTATE of its own, and its text is translated.
                Ok(AsyncMessage::Notice(it)) if it.routine() == Some("SyncRepWaitForLSN") => {
                    _ = report.send(Doubt::Unreplicated.into());
                }
                Ok(_) => {}
                Err(error) => {
                    _ = report.send(error.into());
                    break;
                }
            }
        }
    });
    Ok((client, task))
}
