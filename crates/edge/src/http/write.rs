//! Writes: from JSON to the core's terms. The core checks the rights and the limits.

use std::{sync::OnceLock, time::SystemTime};

use axum::{Extension, Json, body::Body, extract::State};
use driftwood_flow::{
    Date, Definition, Edit, Generator, Relation, RelationId, TallyKind, TallyOp, TallyOpError,
    Value,
};
use driftwood_protocol::{Caller, Refusal, Request, Response, Stamp, Write};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::value::RawValue;

use super::{Pinned, Shared, body::parse_json, write_room::VALUES_MAX};
use crate::{
    api::{
        ColumnLists, CommitRequest, ErrorCode, Operation, PrepareReply, PrepareRequest, WriteReply,
        WriteRequest, columns_from_json, row_from_json_with, whole_key_from_json,
    },
    failure::Failure,
};

/// Room for the largest stamp, in base64.
const BULK_BYTES: usize = 16 << 20;
/// For roles that write no table. Parsed JSON is many times larger, and devices are many.
const TALLIES_BYTES: usize = 1 << 20;
/// The core takes no rows with more text than this, but would encode them all to find that out.
const TEXT_BYTES_MAX: usize = Stamp::PLAIN_EDIT_BYTES_MAX;
/// Room for the rest of a commit's body.
const AROUND_STAMP_BYTES: usize = 1 << 10;

/// A [`WriteRequest`] whose operations are parsed one at a time. Parsed, each is ten times its size.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a write")]
struct UnparsedWrite<'a> {
    #[serde(borrow)]
    ops: Vec<&'a RawValue>,
    #[serde(default)]
    wait: crate::api::Durability,
}

/// The same for a [`PrepareRequest`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a write")]
struct UnparsedPrepare<Op, Columns> {
    ops: Vec<Op>,
    #[serde(default)]
    columns: Columns,
    token: Option<String>,
}

/// Write, singly or in bulk
///
/// All the operations take effect, or none. Not safe to retry: use `prepare` and `commit` for that.
#[utoipa::path(
    post, path = "/v1/write", tag = "write", request_body = WriteRequest,
    responses((status = OK, description = "Saved or safe", body = WriteReply)),
)]
pub(super) async fn write(
    State(service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<WriteReply>, Failure> {
    let body = service.receive(body, service.write_limit_bytes(&caller)).await?;
    service.take_room(&caller, &body).await?;
    let UnparsedWrite { ops, wait } = parse_json(&body)?;
    let dated = OnceLock::new();
    let request = |writes: Vec<_>| {
        dated.get_or_init(|| service.perishable(writes.iter().map(Write::place)));
        Request::Write(caller.clone(), writes, wait.into())
    };
    let response = service.ask_to_write(&caller, &ops, &ColumnLists::default(), request).await?;
    service.written(response, &dated.into_inner().unwrap_or_default(), 0)
}

/// Stamp a write, so that it is safe to retry
///
/// Changes nothing that anyone can see. Commit the stamp at any edge, any number of times.
#[utoipa::path(
    post, path = "/v1/write/prepare", tag = "write", request_body = PrepareRequest,
    responses((status = OK, description = "The stamp", body = PrepareReply)),
)]
pub(super) async fn prepare(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<PrepareReply>, Failure> {
    let body = service.receive(body, service.write_limit_bytes(&caller)).await?;
    let UnparsedPrepare::<IgnoredAny, IgnoredAny> { token, .. } = parse_json(&body)?;
    service.reach(token).await?;
    service.take_room(&caller, &body).await?;
    let UnparsedPrepare::<&RawValue, _> { ops, columns, .. } = parse_json(&body)?;
    let request = |writes| Request::Prepare(caller.clone(), writes);
    let Response::Prepared(stamp) = service.ask_to_write(&caller, &ops, &columns, request).await?
    else {
        unreachable!("preparing is answered by Prepared");
    };
    let stamp = service.keyring.keys().cipher.stamp(&caller, &stamp);
    if stamp.len() + AROUND_STAMP_BYTES > service.commit_limit_bytes(&caller) {
        return Err(Refusal::TooLarge.into());
    }
    Ok(Json(PrepareReply { stamp }))
}

/// Commit a stamped write
///
/// However often it is sent, and to whichever edges, it counts once.
#[utoipa::path(
    post, path = "/v1/write/commit", tag = "write", request_body = CommitRequest,
    responses((status = OK, description = "Saved or safe", body = WriteReply)),
)]
pub(super) async fn commit(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<WriteReply>, Failure> {
    let limit_bytes = service.commit_limit_bytes(&caller);
    let (CommitRequest { stamp, wait, token }, body) =
        service.receive_json(body, limit_bytes).await?;
    let stamp = service.open_stamp(&caller, stamp)?;
    let earlier = service.reach(token).await?;
    service.take_room(&caller, &body).await?;
    let stamp = Stamp::decode(&stamp).map_err(Refusal::from)?;
    let updates = stamp.updates();
    let mut dated = service.perishable(updates.iter().map(|it| (it.cell.tally, &*it.cell.key)));
    dated.extend(stamp.row_expiries());
    let of_rows = stamp.writes_rows_of(&service.app).then(|| stamp.clone());
    let overruled = match of_rows.clone() {
        Some(stamp) => service.inbox.read(move |edge| Ok(edge.count_overruled(&stamp))).await?,
        None => Some(0),
    };
    let request = Request::Commit(earlier.iter().fold(stamp, Stamp::after), wait.into());
    let response = match (service.inbox.request(request).await?, earlier) {
        (Response::Written(state, own), Some(earlier)) => {
            let join =
                service.inbox.finish(move |edge| edge.join_commit_tokens(earlier, &own, state));
            Response::Written(state, join.await?)
        }
        (response, _) => response,
    };
    let overruled = match of_rows.filter(|_| overruled.is_none()) {
        Some(stamp) => service.inbox.finish(move |edge| edge.count_overruled(&stamp)).await?,
        None => overruled,
    };
    service.written(response, &dated, overruled.unwrap_or(0))
}

impl Pinned {
    async fn ask_to_write(
        &self,
        caller: &Caller,
        ops: &[&RawValue],
        columns: &ColumnLists,
        request: impl Fn(Vec<Write>) -> Request,
    ) -> Result<Response, Failure> {
        let request = &request;
        let attempt = |service: Self| async move {
            let request = request(service.writes(caller, ops, columns)?).into();
            service.inbox.request(Request::Under(service.app.digest(), request)).await
        };
        self.clone().until_current(attempt).await
    }

    /// Under a key that has been dropped or lost, nothing tells a stamp that has counted from a forged one.
    fn open_stamp(&self, caller: &Caller, text: String) -> Result<Vec<u8>, Failure> {
        let keys = self.keyring.keys();
        keys.cipher.open_stamp(caller, &text).ok_or_else(|| {
            let advice = "commit a stamp unchanged, with the subject and role that prepared it";
            if self.keyring.expects_a_seal_key(&keys) {
                let message = format!(
                    "this edge is fetching an earlier seal key, which may open this stamp; try another \
                     edge, and {advice}"
                );
                return Failure::new(ErrorCode::CatchingUp, message);
            }
            if !keys.lacks_any_seal_key && !self.charter.borrow().secrets.has_dropped_a_seal_key() {
                return Failure::invalid(format!("this cluster made no such stamp for this caller; {advice}"));
            }
            let message = format!(
                "this stamp cannot be opened; {advice}. If it is from before the seal key was rotated, \
                 an earlier commit of it may have counted, so read before you write it again"
            );
            Failure::new(ErrorCode::InDoubt, message)
        })
    }

    /// For each of these keys that can expire, the agreed date on which it does.
    fn perishable<'a>(&self, keys: impl Iterator<Item = (RelationId, &'a [Value])>) -> Vec<Date> {
        keys.filter_map(|(tally, key)| self.app.get(tally)?.expires_on(key)).collect()
    }

    fn written(
        &self,
        response: Response,
        expiries: &[Date],
        overruled: u64,
    ) -> Result<Json<WriteReply>, Failure> {
        let agreed = self.charter.borrow().date;
        let Response::Written(state, token) = response else {
            unreachable!("a write is answered by Written");
        };
        Ok(Json(WriteReply {
            state: state.into(),
            token: self.keyring.keys().cipher.read_token(&token),
            expired: expiries.iter().filter(|&&date| Some(date) <= agreed).count() as u64,
            overruled,
        }))
    }

    fn write_limit_bytes(&self, caller: &Caller) -> usize {
        if self.app.may_write_tables(&caller.role) { BULK_BYTES } else { TALLIES_BYTES }
    }

    /// A stamp holds each key twice, and perhaps the SQL files, in base64.
    fn commit_limit_bytes(&self, caller: &Caller) -> usize {
        BULK_BYTES.min(3 * self.write_limit_bytes(caller) + Stamp::FILES_BYTES_MAX * 4 / 3)
    }

    fn writes(
        &self,
        caller: &Caller,
        ops: &[&RawValue],
        columns: &ColumnLists,
    ) -> Result<Vec<Write>, Failure> {
        if ops.is_empty() {
            return Err(Failure::invalid("`ops` is empty; give at least one operation"));
        }
        let (mut values, mut bytes) = (0, 0);
        let convert = |(index, op): (usize, &&RawValue)| {
            let write = parse_json(op.get().as_bytes()).and_then(|mut op| {
                columns.expand(&mut op).map_err(Failure::invalid)?;
                self.write(caller, &op)
            });
            let write = write.map_err(|mut failure| {
                failure.detail.message.insert_str(0, &format!("ops[{index}]: "));
                failure
            })?;
            if let Write::Table(Edit::Insert { row, .. }) = &write {
                values += row.len();
                bytes += row.iter().map(text_bytes).sum::<usize>();
            }
            if let Write::Table(Edit::Update { columns, .. }) = &write {
                values += columns.len();
            }
            if bytes > TEXT_BYTES_MAX {
                let message = format!(
                    "this write is too large: with their defaults, its rows take over {} MB; send it \
                     in smaller parts",
                    TEXT_BYTES_MAX >> 20
                );
                return Err(Failure::new(ErrorCode::TooLarge, message));
            }
            if values > VALUES_MAX {
                let message = format!(
                    "one write may have {VALUES_MAX} values, counting the columns that it leaves \
                     out; send it in smaller parts"
                );
                return Err(Failure::new(ErrorCode::TooLarge, message));
            }
            Ok(write)
        };
        ops.iter().enumerate().map(convert).collect()
    }

    fn write(&self, caller: &Caller, op: &Operation) -> Result<Write, Failure> {
        let id = self.find(op.variable())?;
        let relation = &self.app[id];
        let write = match relation.definition {
            Definition::View(_) => {
                Err(format!("{} is a view; write to its variables", relation.name))
            }
            // Before the columns, whose errors would describe a variable that is not the caller's.
            _ if self.app.may_write(&caller.role, id).is_none() => {
                return Err(Refusal::MayNotWrite(relation.name.clone()).into());
            }
            Definition::Table(_) => edit(id, relation, caller, op).map(Write::Table),
            Definition::Tally(kind) => tally_write(id, relation, kind, op),
        };
        write.map_err(Failure::invalid)
    }
}

fn text_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    }
}

fn edit(
    table: RelationId,
    relation: &Relation,
    caller: &Caller,
    op: &Operation,
) -> Result<Edit, String> {
    Ok(match op {
        Operation::Insert { row, .. } => {
            let now_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
            let generator = Generator { subject: caller.subject(), now_us, random: &rand::random };
            let row = row_from_json_with(relation, row, |it| generator.default_of(it))?;
            Edit::Insert { table, row }
        }
        Operation::Update { key, set, .. } => {
            let columns = columns_from_json(relation, set)?;
            Edit::Update { table, key: whole_key_from_json(relation, key)?, columns }
        }
        Operation::Delete { key, .. } => {
            Edit::Delete { table, key: whole_key_from_json(relation, key)? }
        }
        Operation::Add { .. } | Operation::Offer { .. } => {
            return Err(format!("{} is a table: insert, update or delete a row", relation.name));
        }
    })
}

fn tally_write(
    tally: RelationId,
    relation: &Relation,
    kind: TallyKind,
    op: &Operation,
) -> Result<Write, String> {
    let whole = |key| whole_key_from_json(relation, key);
    let (key, op) = match op {
        Operation::Add { key, amount, .. } => (whole(key)?, TallyOp::Add(*amount)),
        Operation::Offer { key, value, .. } => (whole(key)?, TallyOp::Offer(*value)),
        Operation::Delete { key, .. } => (whole(key)?, TallyOp::Remove),
        Operation::Insert { row, .. } => {
            let key = relation.columns[..relation.key_len].iter().filter_map(|c| row.get(&c.name));
            let key: Vec<_> = key.cloned().collect();
            if key.len() != relation.key_len || row.len() != key.len() {
                return Err(format!("give exactly the columns of {}'s key", relation.name));
            }
            (whole_key_from_json(relation, &key)?, TallyOp::Insert)
        }
        Operation::Update { .. } => return Err(TallyOpError(kind).to_string()),
    };
    kind.amount(op, Default::default()).map_err(|error| error.to_string())?;
    Ok(Write::Tally(tally, key, op))
}
