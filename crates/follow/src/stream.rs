//! The replication connection, on a temporary slot. PostgreSQL drops the slot with the connection,
//! so a follower that is away holds back no WAL.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use driftwood_postgres::{Database, Incoming, Replication};
use postgres_protocol::escape::escape_identifier;
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc::{self, Receiver, Sender},
    task::JoinHandle,
    time::timeout,
};

use crate::{Interruption, NO_TRANSACTION_TIMEOUT, feedback, table::TEXT_FORMS};

/// How many messages are read ahead. Each may hold a whole row.
const BUFFERED_MESSAGES: usize = 256;
/// The tag of `XLogData`, and the length of its header. The stream's other messages are keepalives.
const DATA: u8 = b'w';
const DATA_HEADER_BYTES: usize = 25;
/// `wal_sender_timeout` applies only once the stream runs. Until then, the second timeout drops the slot
/// of a follower that hangs.
const SETTINGS: &str = "SET lock_timeout = 0; SET idle_session_timeout = '30s'";
const ENDED: Interruption = Interruption("PostgreSQL ended replication");

/// The changes of every transaction that commits once the stream [has started](Self::has_started).
pub struct Stream {
    starting: JoinHandle<Result<Receiver<Result<Received>>>>,
    received: Option<Receiver<Result<Received>>>,
    confirmed: Arc<AtomicU64>,
    /// Its thread shows PostgreSQL that the follower is alive, while that is busy.
    runtime: Runtime,
}

pub enum Received {
    /// A message of [`pgoutput`](crate::pgoutput).
    Output(Bytes),
    Keepalive,
}

impl Stream {
    pub fn open(database: &Database, publication: &str) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let confirmed = Arc::<AtomicU64>::default();
        let starting =
            runtime.spawn(start(database.clone(), publication.into(), confirmed.clone()));
        Ok(Self { starting, received: None, confirmed, runtime })
    }

    /// A slot is made only when every transaction that was writing has ended, which may take long.
    pub fn has_started(&mut self, wait: Duration) -> Result<bool> {
        if self.received.is_none()
            && let Ok(ended) =
                self.runtime.block_on(async { timeout(wait, &mut self.starting).await })
        {
            self.received = Some(ended?.context("cannot start logical replication")?);
        }
        Ok(self.received.is_some())
    }

    /// `None` if nothing comes within `wait`.
    pub fn next(&mut self, wait: Duration) -> Result<Option<Received>> {
        let received = self.received.as_mut().expect("the stream has started");
        match self.runtime.block_on(async { timeout(wait, received.recv()).await }) {
            Ok(message) => message.ok_or(ENDED)?.map(Some),
            Err(_elapsed) => Ok(None),
        }
    }

    /// Lets PostgreSQL drop its WAL up to `position`, which every synchronous standby must have.
    pub fn confirm(&self, position: u64) {
        self.confirmed.store(position, Relaxed);
    }
}

async fn start(
    database: Database,
    publication: String,
    confirmed: Arc<AtomicU64>,
) -> Result<Receiver<Result<Received>>> {
    let slot = format!("driftwood_{:016x}", rand::random::<u64>());
    // A string in a replication command has no escape but the doubled quote.
    let names = escape_identifier(&publication).replace('\'', "''");
    let options = format!("proto_version '1', publication_names '{names}', messages 'true'");
    let create =
        format!("CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')");
    let mut connection = Replication::open(&database).await?;
    connection.run(&format!("{NO_TRANSACTION_TIMEOUT}; {TEXT_FORMS}; {SETTINGS}")).await?;
    connection.run(&create).await?;
    connection.start(&format!("START_REPLICATION SLOT {slot} LOGICAL 0/0 ({options})")).await?;
    // `wal_sender_timeout` runs from here, whatever the follower is busy with.
    let (sender, receiver) = mpsc::channel(BUFFERED_MESSAGES);
    let Replication { incoming, outgoing } = connection;
    tokio::spawn(async move {
        let Err(error) = tokio::select! {
            ended = pass_on(incoming, &sender) => ended,
            ended = feedback::report(outgoing, &confirmed) => ended,
        };
        _ = sender.send(Err(error)).await;
    });
    Ok(receiver)
}

async fn pass_on(mut incoming: Incoming, to: &Sender<Result<Received>>) -> Result<Infallible> {
    loop {
        let message = incoming.next().await?.ok_or(ENDED)?;
        let received = match message.first() {
            Some(&DATA) => Received::Output(message.slice(DATA_HEADER_BYTES.min(message.len())..)),
            _ => Received::Keepalive,
        };
        to.send(Ok(received)).await.map_err(|_| ENDED)?;
    }
}
