//! Writes to the cluster in one order, across edges and followers.
//!
//! A delete removes only the rows that its edge has seen. So each write is prepared at an edge that
//! has all earlier ones, logged in PostgreSQL, and only then committed. Otherwise an insert that a
//! dead follower left on a dead edge could outlive the row's delete.

use std::{
    collections::{BTreeSet, HashMap},
    mem,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use driftwood_client::{
    Client, Error,
    api::{ColumnLists, Durability, ErrorCode, JsonRow, Operation, ReadRequest, Schema},
};
use serde_json::Value as Json;

use crate::{
    Interruption, Progress,
    lease::{Lease, LoggedWrite},
};

/// A round up to this size is one write. It holds 5,000 rows and 2 MB of PostgreSQL's, though a changed
/// key takes two operations, and a flag six bytes. An edge takes 16 MB.
const WHOLE: Size = Size { operations: 10_000, bytes: 15 << 20 };
/// Nor does such a round have more text than this in its values, with each key twice, and bytes as base64.
const WHOLE_TEXT_BYTES: usize = 6 << 20;
/// A row whose columns' names take more than this goes as a list, or they would not fit in a whole round.
const NAMES_BYTES_MAX: usize = 1 << 10;
/// A larger round shows in parts anyway, so it is written in these.
const PART: Size = Size { operations: 5000, bytes: 2 << 20 };

#[derive(Clone, Copy)]
struct Size {
    operations: usize,
    bytes: usize,
}

pub struct Writer {
    pub lease: Lease,
    /// What has been done since this was last taken.
    pub progress: Progress,
    client: Client,
    /// The names of each table's key columns, for errors.
    keys: HashMap<String, Vec<String>>,
    /// The columns of the rows that go as lists.
    columns: ColumnLists,
    next_number: i64,
    batch: Vec<Operation>,
    /// The size of each of those as JSON, and their sum.
    sizes_bytes: Vec<usize>,
    batch_bytes: usize,
    batch_max: Size,
    /// The size of the strings among this round's values.
    text_bytes: usize,
}

impl Writer {
    /// Makes the writes of earlier followers safe, and has all later reads and writes follow them.
    pub fn resume(
        mut client: Client,
        cluster: &dyn Fn() -> Result<Vec<Client>>,
        mut lease: Lease,
    ) -> Result<Self> {
        let logged = lease.logged_writes()?;
        let next_number = logged.last().map_or(0, |write| write.number + 1);
        // Only the earlier write's token is used. The later one may stand for somebody else's edit
        // that was lost with a disk before it was safe, and then no edge will ever reach it.
        if let Some(token) = logged.first().and_then(|write| write.read_token.clone()) {
            client = client.with_read_token(token);
        }
        for mut write in logged {
            match settle(&mut client, &mut write) {
                // Another subject made the stamp. If the cluster's keys have changed, the token is void too.
                Err(error)
                    if has_code(&error, ErrorCode::Invalid)
                        || has_code(&error, ErrorCode::InDoubt) =>
                {
                    match client.read_token() {
                        Err(Error::Refused { code: ErrorCode::Invalid, .. }) => {
                            client.forget_read_tokens()
                        }
                        outcome => _ = outcome?,
                    }
                    let edges = cluster()?;
                    client = lease.hold_during(|| reach_safe_writes(client, edges))?;
                }
                Err(error) if has_code(&error, ErrorCode::Behind) => {
                    return Err(error.context(
                        "no edge that answers has the follower's earlier writes (if the cluster \
                         was restored from a backup, run once with --reset)",
                    ));
                }
                outcome => outcome.and_then(|()| lease.log(&write))?,
            }
        }
        lease.note_comparing()?;
        let (progress, keys, batch, sizes_bytes, batch_bytes) = Default::default();
        let (client, batch_max) = (client.insisting_on_current(), WHOLE);
        Ok(Self {
            lease,
            progress,
            client,
            keys,
            columns: ColumnLists::default(),
            next_number,
            batch,
            sizes_bytes,
            batch_bytes,
            batch_max,
            text_bytes: 0,
        })
    }

    pub fn schema(&mut self) -> Result<Schema> {
        let schema = self.client.schema()?;
        for relation in &schema.relations {
            let key = relation.columns[..relation.key_len].iter().map(|it| it.name.clone());
            self.keys.insert(relation.name.clone(), key.collect());
        }
        Ok(schema)
    }

    pub fn read_all(&mut self, table: &str, mut visit: impl FnMut(JsonRow)) -> Result<()> {
        let limit = Some(20_000);
        for page in
            self.client.pages(ReadRequest { relation: table.into(), limit, ..Default::default() })
        {
            page?.rows.into_iter().for_each(&mut visit);
            self.lease.renew()?;
        }
        Ok(())
    }

    /// Fails unless an edge answers that has all that was written.
    pub fn check_cluster(&mut self) -> Result<()> {
        Ok(self.client.read_token().map(drop)?)
    }

    /// Adds to the open batch, and writes parts of that while it is too large.
    pub fn push(&mut self, mut operation: Operation) -> Result<()> {
        match operation {
            Operation::Delete { .. } => self.progress.deleted += 1,
            _ => self.progress.written += 1,
        }
        self.text_bytes += text_bytes(&operation);
        if let Some((table, row)) = operation.cells()
            && row.keys().map(|name| name.len() + r#""":,"#.len()).sum::<usize>() > NAMES_BYTES_MAX
        {
            let key = &self.keys[table];
            self.columns.shorten(&mut operation, key);
        }
        let size_bytes = serde_json::to_vec(&operation)?.len();
        if self.text_bytes > WHOLE_TEXT_BYTES {
            self.batch_max = PART;
        }
        self.batch.push(operation);
        self.sizes_bytes.push(size_bytes);
        self.batch_bytes += size_bytes;
        while self.batch.len() > self.batch_max.operations
            || self.batch_bytes > self.batch_max.bytes
        {
            self.batch_max = PART;
            self.write_part()?;
        }
        Ok(())
    }

    /// Ends a round. Returns once all that was pushed is safe.
    pub fn flush(&mut self) -> Result<()> {
        let (batch, is_large) = (mem::take(&mut self.batch), self.batch_bytes > PART.bytes);
        self.text_bytes = 0;
        (self.sizes_bytes, self.batch_bytes, self.batch_max) = (Vec::new(), 0, WHOLE);
        if batch.is_empty() { Ok(()) } else { self.write(&batch, is_large) }
    }

    fn write_part(&mut self) -> Result<()> {
        let mut bytes = 0;
        let fitting = self.sizes_bytes.iter().take(PART.operations).take_while(|&&size| {
            bytes += size;
            bytes <= PART.bytes
        });
        let count = fitting.count().max(1);
        self.batch_bytes -= self.sizes_bytes.drain(..count).sum::<usize>();
        let part = Vec::from_iter(self.batch.drain(..count));
        self.write(&part, false)
    }

    fn write(&mut self, operations: &[Operation], is_large: bool) -> Result<()> {
        let columns = self.columns.clone();
        let prepare =
            |client: &mut Client| Ok(client.prepare_lists_in_order(operations.into(), columns));
        let stamp = match self.send(is_large, prepare)? {
            Ok(stamp) => stamp,
            // Only the edge knows how long the stamp would be.
            Err(Error::Refused { code: ErrorCode::TooLarge, .. }) if operations.len() > 1 => {
                return operations
                    .chunks(operations.len().div_ceil(2))
                    .try_for_each(|half| self.write(half, is_large));
            }
            Err(error) => return Err(self.locate(&error, operations).unwrap_or(error.into())),
        };
        // The first write follows none, and its token is not yet known to outlive a lost disk.
        let read_token = Some(self.client.read_token()?).filter(|_| self.next_number > 0);
        let write = LoggedWrite { number: self.next_number, read_token, stamp };
        self.lease.log(&write)?;
        self.next_number += 1;
        self.send(is_large, |client| commit(client, write.stamp))
    }

    /// On a slow link, a write that is larger than a part may take longer than the lease lasts.
    fn send<T: Send>(
        &mut self,
        is_large: bool,
        request: impl FnOnce(&mut Client) -> Result<T> + Send,
    ) -> Result<T> {
        let client = &mut self.client;
        if is_large { self.lease.hold_during(|| request(client)) } else { request(client) }
    }

    /// Turns the edge's `ops[3]: …` into the table and key of that operation.
    fn locate(&self, error: &Error, operations: &[Operation]) -> Option<anyhow::Error> {
        let (index, cause) = error.refused_operation()?;
        let operation = operations.get(index)?;
        let key = match operation {
            Operation::Insert { variable, row } => {
                self.keys[variable].iter().map(|name| row[name].clone()).collect()
            }
            Operation::Update { key, .. } | Operation::Delete { key, .. } => key.clone(),
            _ => return None,
        };
        let key = Vec::from_iter(key.iter().map(Json::to_string)).join(", ");
        Some(anyhow!("table {}, key ({key}) does not fit: {cause}", operation.variable()))
    }
}

fn text_bytes(operation: &Operation) -> usize {
    let size = |value: &Json| value.as_str().map_or(0, str::len);
    match operation {
        Operation::Insert { row, .. } => row.values().map(size).sum(),
        Operation::Update { key, set, .. } => key.iter().chain(set.values()).map(size).sum(),
        Operation::Delete { key, .. } => key.iter().map(size).sum(),
        _ => 0,
    }
}

/// Has `client` follow every write that is safe, for when the logged ones can no longer be named.
/// Each is at two edges or more, so a token that has passed through all edges but one stands for it.
fn reach_safe_writes(mut client: Client, edges: Vec<Client>) -> Result<Client> {
    let mut relations = client.schema()?.relations.into_iter();
    let Some(table) = relations.find(|it| it.is_plain_table() && it.readable) else {
        return Ok(client);
    };
    // A read of any table gives a token for all the edits of its edge.
    let read = ReadRequest { relation: table.name, limit: Some(1), ..Default::default() };
    let (mut token, count) = (client.read(&read)?.token, edges.len());
    let mut passed = BTreeSet::from([client.seat()]);
    for edge in edges {
        let mut edge = edge.with_patience(Duration::ZERO).with_read_token(token.clone());
        if let Ok(page) = edge.read(&read) {
            token = page.token;
            passed.insert(edge.seat());
        }
    }
    ensure!(
        passed.len() + 1 >= count,
        Interruption(
            "the follower's last writes have another seal key or subject, and may be only at edges \
             that do not answer or are cut off (if those are gone for good, run once with --reset)"
        )
    );
    Ok(client.with_read_token(token))
}

/// Commits a logged write again, and gives it a token that edges have reached.
fn settle(client: &mut Client, write: &mut LoggedWrite) -> Result<()> {
    write.read_token = Some(client.read_token()?);
    commit(client, write.stamp.clone()).context("cannot settle the follower's last writes")
}

fn commit(client: &mut Client, stamp: String) -> Result<()> {
    match client.commit_in_order(stamp)?.state {
        Durability::Safe => Ok(()),
        Durability::Saved => Err(Interruption("no edge that answers can make a write safe").into()),
    }
}

fn has_code(error: &anyhow::Error, wanted: ErrorCode) -> bool {
    let cause = error.downcast_ref().map(|error| match error {
        Error::InDoubt { cause, .. } => &**cause,
        other => other,
    });
    matches!(cause, Some(Error::Refused { code, .. }) if *code == wanted)
}

pub fn is_transient(error: &Error) -> bool {
    match error {
        Error::InDoubt { cause, .. } => cause.is_passing(),
        other => other.is_passing(),
    }
}
