//! A relation's changes, as server-sent events.
//!
//! Invariant: a client that applies the events in order holds, at each event with a cursor, rows
//! that this edge showed. A cursor that cannot be honoured gives a `reset` and a snapshot, never a
//! gap. Each id ends in a read token, so that snapshot is no older than what the client has seen.
//! A new version of the application that changes the relation gives a `reset` too.
//! The stream is pulled: a client that does not read holds nothing up.
//!
//! Invariant: slowness ends no stream. Its client would come back for a snapshot, here or at another
//! edge, and that work would make edges slower still (`journal/bugs/one-slow-edge.md`).
//!
//! Invariant: an event says `late` unless its edge was current, and an empty `change` says when that alone has changed.
//!
//! Cost: streams that wait at one cursor share one look by the core, and its JSON.

use std::{convert::Infallible, fmt::Display, future::ready, iter::once, sync::Arc};

use axum::{
    Extension,
    extract::{Path, RawQuery, State, rejection::PathRejection},
    http::HeaderMap,
    response::{
        IntoResponse,
        sse::{Event, KeepAlive, Sse},
    },
};
use driftwood_flow::{self as flow, App, Key, RelationId, Row, Snapshot};
use driftwood_protocol::{Caller, ReadToken, Refusal};
use futures_util::{FutureExt, StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{
    Service, Shared, auth, body, reply, single_flight::SingleFlight, stream_places::StreamPlaces,
};
use crate::{
    api::{Change, ErrorBody, ErrorCode, row_to_json, split_event_id},
    budget::{Budget, Share},
    driver::{Committed, Cursor, Feed, Step, weight_bytes},
    failure::Failure,
    readers::SMALL_REPLY_BYTES,
    tokens::Pass,
};

const SNAPSHOT_ROWS_MAX: u64 = 500_000;
/// What a snapshot is charged for a row before it is taken. Most are shared with the core, and cost less.
const SNAPSHOT_ROW_BYTES: usize = 64;
/// Deleted keys take steps too, and rows that lack a later column are copied.
const SNAPSHOT_BUDGET: flow::Budget = flow::Budget::new(50_000_000, 256_000_000);
/// An event of a snapshot ends at so many rows, or with the row that takes it to so many bytes.
const ROWS_PER_EVENT: usize = 500;
const EVENT_BYTES: usize = 64 << 10;
/// What an event that is kept is charged for its id, which ends in a read token.
const EVENT_ID_BYTES: usize = 512;

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ChangesQuery {
    /// The `id` of the last event received. The header `Last-Event-ID` takes precedence.
    cursor: Option<String>,
    /// A read token, which the stream starts at or above.
    token: Option<String>,
}

/// What takes a client to now.
struct Look {
    progress: Progress,
    cursor: Cursor,
    /// Stands for all the rows at the cursor.
    token: ReadToken,
    /// Names the rows' columns.
    app: Arc<App>,
}

/// What is streamed, and to whom. Either may lose its place in a new version of the application.
struct Subject {
    relation: RelationId,
    name: String,
    caller: Caller,
}

/// What a stream sends next, charged until it is sent.
enum Progress {
    Steps(Vec<Arc<Step>>, Share),
    Snapshot { rows: Box<Snapshot>, is_late: bool, share: Share },
}

/// The data of an event, and whether its rows may be over five seconds old.
#[derive(Serialize)]
struct Dated<T> {
    #[serde(flatten)]
    data: T,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    late: bool,
}

type Events = Box<dyn Iterator<Item = Event> + Send>;

/// What streams are waiting for, by cursor and role. A cursor names its relation and its slice.
#[derive(Default)]
pub(crate) struct Streams {
    waits: SingleFlight<(Cursor, String), Option<Arc<SharedEvents>>>,
    places: StreamPlaces,
}

/// A few steps, encoded once for all who waited for them.
struct SharedEvents {
    events: Vec<Event>,
    /// After the last.
    cursor: Cursor,
    _share: Share,
}

/// Stream a relation's changes
///
/// Server-sent events. `reset`: forget all rows; a snapshot follows. `change`: apply this `Change`.
/// `current`: the snapshot is complete. `error`: an `ErrorBody`, and the stream ends.
/// The data of `change` and `current` has `"late": true` if a page would not be current.
#[utoipa::path(
    get, path = "/v1/relations/{name}/changes", tag = "read",
    params(("name" = String, Path, description = "A variable or a view"), ChangesQuery),
    responses((status = OK, description = "The events", content((Object = "text/event-stream")))),
)]
pub(super) async fn changes(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    Extension(pass): Extension<Pass>,
    name: Result<Path<String>, PathRejection>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Failure> {
    let name = body::name(name)?;
    let ChangesQuery { cursor, token } = body::query(query)?;
    let last_id = headers.get("last-event-id").and_then(|value| value.to_str().ok());
    let (cursor, shown) = last_id.or(cursor.as_deref()).and_then(split_event_id).unzip();
    let cursor = cursor.and_then(|text| text.parse().ok());
    service.reach(shown.map(str::to_owned)).await?;
    service.reach(token).await?;
    let relation = service.find_readable(&caller, &name)?;
    let subject = Arc::new(Subject { relation, name, caller });
    service.inbox.await_index(&service.app, relation).await;

    // The first look comes before the reply's headers, so that it can still fail as a request.
    let (buffers, looked_at) = (service.buffers.clone(), subject.clone());
    let first = service.inbox.read(move |committed| {
        committed.check_stale(false)?;
        look(committed, &looked_at, cursor, &buffers)?.ok_or_else(Failure::overloaded)
    });
    let first = first.await?;
    let counted = (!service.is_caller_trusted()).then(|| subject.caller.subject());
    let eviction = service.streams.places.take(counted).shared();
    let rest = stream::unfold(
        (Arc::clone(&service), subject, Some(first.cursor)),
        move |(service, subject, cursor)| async move {
            let (events, cursor) = next_events(&service, &subject, cursor?).await;
            Some((events, (service, subject, cursor)))
        },
    );

    let refusal = auth::refusal(&service, pass);
    let stopping = service.stopping.clone().cancelled_owned();
    let events = stream::once(ready(events(&service, relation, Ok(first))))
        .chain(rest)
        .flat_map(stream::iter)
        .take_until(eviction.clone())
        .chain(stream::once(async move { eviction.now_or_never() }).filter_map(|failure| {
            ready(failure.map(|it| event("error", &ErrorBody { error: it.detail })))
        }))
        .take_until(stopping)
        .take_until(refusal);
    // Or nginx would hold events back until its buffer is full.
    let unbuffered = [("x-accel-buffering", "no")];
    let events = Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(KeepAlive::new());
    Ok((unbuffered, events.into_response().map(reply::paced)))
}

/// The events after `cursor`, and the cursor after those, unless they end the stream.
async fn next_events(
    service: &Arc<Service>,
    subject: &Arc<Subject>,
    cursor: Cursor,
) -> (Events, Option<Cursor>) {
    let next = match wait_with_others(service, subject, cursor).await {
        Ok(Some(shared)) => {
            let (count, cursor) = (shared.events.len(), shared.cursor);
            return (Box::new((0..count).map(move |n| shared.events[n].clone())), Some(cursor));
        }
        Ok(None) => wait(service, subject.clone(), cursor).await,
        Err(failure) => Err(failure),
    };
    let cursor = next.as_ref().ok().map(|look| look.cursor);
    (events(service, subject.relation, next), cursor)
}

/// Waits for something after `cursor`. `None` if that is anything but a few steps, and so each
/// stream must look for itself: an upgrade may have put two readers of one feed in different slices.
async fn wait_with_others(
    service: &Arc<Service>,
    subject: &Arc<Subject>,
    cursor: Cursor,
) -> Result<Option<Arc<SharedEvents>>, Failure> {
    let mut is_first = false;
    let shared = service.streams.waits.join((cursor, subject.caller.role.clone()), || {
        is_first = true;
        wait_for_steps(service.clone(), subject.clone(), cursor)
    });
    // The first one's place is taken by the wait itself.
    let _place = (!is_first).then(|| service.inbox.place_to_wait()).transpose()?;
    Ok(shared.await)
}

async fn wait_for_steps(
    service: Arc<Service>,
    subject: Arc<Subject>,
    cursor: Cursor,
) -> Option<Arc<SharedEvents>> {
    let look = wait(&service, subject.clone(), cursor).await.ok()?;
    let Progress::Steps(steps, _) = &look.progress else { return None };
    let bytes = steps.iter().map(|step| step.weight_bytes + EVENT_ID_BYTES).sum();
    let _share = (bytes <= SMALL_REPLY_BYTES).then(|| service.buffers.try_take(bytes))??;
    let (cursor, events) = (look.cursor, events(&service, subject.relation, Ok(look)).collect());
    Some(Arc::new(SharedEvents { events, cursor, _share }))
}

/// Waits for something after `cursor`, and for room to send it.
async fn wait(service: &Service, subject: Arc<Subject>, cursor: Cursor) -> Result<Look, Failure> {
    let buffers = service.buffers.clone();
    let progress = service.inbox.wait(move |committed| {
        let has_moved = subject.check(committed).is_err()
            || committed.is_out_of_service()
            || committed.want_index(subject.relation)
                && !subject.feed(committed).is_ok_and(|feed| feed.head() == cursor);
        has_moved.then(|| look(committed, &subject, Some(cursor), &buffers).transpose())?
    });
    progress.await?
}

impl Subject {
    fn feed<'a>(&self, committed: &'a mut Committed) -> Result<&'a Feed, Failure> {
        committed.feed(&self.caller.claims, self.relation).map(|it| &*it)
    }

    fn check(&self, committed: &Committed) -> Result<(), Refusal> {
        let may_read = committed.replica().app().may_read(&self.caller.role, self.relation);
        may_read.then_some(()).ok_or_else(|| Refusal::MayNotRead(self.name.clone()))
    }
}

/// `None` if there is no room for it now.
fn look(
    committed: &mut Committed,
    subject: &Subject,
    cursor: Option<Cursor>,
    buffers: &Budget,
) -> Result<Option<Look>, Failure> {
    subject.check(committed)?;
    committed.check_stale(!committed.is_out_of_service())?;
    let (relation, app) = (subject.relation, committed.replica().app().clone());
    let charge = |bytes| reply::charge(buffers, bytes).ok();
    let feed = subject.feed(committed)?;
    let (head, is_late) = (feed.head(), feed.is_late());
    let steps = cursor.and_then(|cursor| feed.after(cursor)).map(|it| Vec::from_iter(it.cloned()));
    let found = |progress, committed: &mut Committed| {
        let token = committed.read_token(None, relation, &Key::new([]));
        Look { progress, cursor: head, token, app: app.clone() }
    };
    if let Some(steps) = steps {
        let share = charge(steps.iter().map(|step| step.weight_bytes).sum());
        return Ok(share.map(|share| found(Progress::Steps(steps, share), committed)));
    }
    let rows = committed.replica().read_for(&subject.caller.claims, relation);
    let too_large = || {
        let message = format!(
            "a snapshot may have {SNAPSHOT_ROWS_MAX} rows, and copy 256 MB; read this in pages"
        );
        Failure::new(ErrorCode::TooLarge, message)
    };
    if rows.len() > SNAPSHOT_ROWS_MAX {
        return Err(too_large());
    }
    let Some(least) = charge(rows.len() as usize * SNAPSHOT_ROW_BYTES) else { return Ok(None) };
    let rows = Box::new(rows.snapshot(&[], &mut { SNAPSHOT_BUDGET }).map_err(|_| too_large())?);
    let bytes = least.num_permits().max(rows.bytes() as usize);
    drop(least);
    let Some(share) = charge(bytes) else { return Ok(None) };
    Ok(Some(found(Progress::Snapshot { rows, is_late, share }, committed)))
}

/// Lazy, so that only one event at a time is held as JSON.
fn events(service: &Service, relation: RelationId, next: Result<Look, Failure>) -> Events {
    let Look { progress, cursor, token, app } = match next {
        Ok(look) => look,
        Err(failure) => {
            return Box::new(once(event("error", &ErrorBody { error: failure.detail })));
        }
    };
    let token = service.keyring.keys().cipher.read_token(&token);
    let id = move |cursor: &dyn Display| format!("{cursor}.{token}");
    let change = move |removed: &[Row], added: &[Row], late| {
        let json = |rows: &[Row]| rows.iter().map(|row| row_to_json(&app[relation], row)).collect();
        event(
            "change",
            &Dated { data: Change { removed: json(removed), added: json(added) }, late },
        )
    };
    match progress {
        Progress::Steps(steps, share) => Box::new(steps.into_iter().map(move |step| {
            let _charged = &share;
            change(&step.removed, &step.added, step.is_late).id(id(&step.cursor))
        })),
        Progress::Snapshot { rows, is_late, share } => {
            let nothing = serde_json::Map::new();
            // Its id is no cursor, so a client that resumes in mid-snapshot gets another reset.
            let reset = event("reset", &nothing).id(id(&"none"));
            let mut rows = rows.into_rows();
            let parts = std::iter::from_fn(move || {
                let _charged = &share;
                let (mut part, mut bytes) = (Vec::new(), 0);
                while part.len() < ROWS_PER_EVENT
                    && bytes < EVENT_BYTES
                    && let Some(row) = rows.next()
                {
                    bytes += weight_bytes(&row);
                    part.push(row);
                }
                (!part.is_empty()).then(|| change(&[], &part, is_late))
            });
            let end = event("current", &Dated { data: nothing, late: is_late }).id(id(&cursor));
            Box::new(once(reset).chain(parts).chain([end]))
        }
    }
}

fn event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("events are plain data")
}
