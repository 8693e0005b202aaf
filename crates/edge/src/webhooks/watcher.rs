//! Follows a webhook's view as a stream of changes does, and records its rows in the queue.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use driftwood_flow::{App, Claims, Date, RelationId, Row};
use driftwood_protocol::device::DeviceError;
use tokio::time::sleep;

use super::{Hook, PAUSE, event::Event, now_s, queue::QueueError};
use crate::{
    api::{ErrorCode, row_to_json},
    driver::{Committed, Cursor, Inbox, Step},
    failure::Failure,
};

/// As for a stream's snapshot. It bounds the delivered keys on disk too.
const ROWS_MAX: u64 = 500_000;
/// For one transaction, so that deliveries and offers get their turns at the queue.
const ROWS_AT_ONCE: usize = 2000;
/// At midnight even a right clock is outvoted, until the old votes are renewed or lapse.
const OUTVOTED_MAX: Duration = Duration::from_secs(30);

/// What takes the queue to now.
struct Look {
    changes: Changes,
    cursor: Cursor,
    app: Arc<App>,
    view: RelationId,
    /// This edge's date, if the view depends on the date.
    today: Option<Date>,
    /// Whether most edges say that this date has not come.
    is_early: bool,
}

enum Changes {
    Steps(Vec<Arc<Step>>),
    Snapshot(Vec<Row>),
}

/// The relation that a webhook on `name` follows, or why none can.
pub(crate) fn find_view(app: &App, name: &str) -> Result<RelationId, Failure> {
    let missing = || format!("there is no view {name:?} in the SQL file that is in force");
    let view = app.find(name).ok_or_else(|| Failure::new(ErrorCode::NotFound, missing()))?;
    DeviceError::unless_live(&app[view]).map_err(|it| Failure::invalid(it.to_string()))?;
    if app.is_sliced(view) {
        return Err(Failure::invalid(format!(
            "{name} reads a token's claims, and a webhook has none"
        )));
    }
    Ok(view)
}

pub(super) async fn watch(hook: &Hook, inbox: &Inbox) -> Result<Infallible, QueueError> {
    let mut cursor = None;
    // The latest date that this edge has shown since `cursor` while it was outvoted, and since when.
    let mut early: Option<(Option<Date>, Instant)> = None;
    loop {
        let name = hook.webhook.view.clone();
        let look = move |committed: &mut Committed| look(committed, &name, cursor);
        let is_news = move |it: &Result<Look, _>| {
            !it.as_ref().is_ok_and(|it| Some(it.cursor) == cursor && early.is_none())
        };
        // After a failure it reads instead, since clients may have taken every place to wait in.
        let found = match hook.is_watching.load(Relaxed) {
            true => inbox.wait(move |it| Some(look(it)).filter(is_news)).await.flatten(),
            false => inbox.read(look).await,
        };
        hook.is_watching.store(found.is_ok(), Relaxed);
        match found {
            // This edge's clock may be wrong, and an event cannot be taken back.
            Ok(Look { today, is_early: true, .. }) => {
                let (date, since) = early.get_or_insert((today, Instant::now()));
                *date = today.max(*date);
                if since.elapsed() > OUTVOTED_MAX {
                    hook.set_blocked(Some("this edge's date is ahead of most edges'".into()));
                }
                sleep(PAUSE).await;
            }
            // It was wrong, so the steps since the cursor have rows whose day has not come.
            Ok(look) if early.is_some_and(|(date, _)| date > look.today) => {
                (cursor, early) = (None, None);
            }
            Ok(look) => {
                early = None;
                cursor = Some(look.cursor);
                if record(hook, look).await? {
                    hook.set_blocked(None);
                } else {
                    // The rows that found no room are found again in the view.
                    cursor = None;
                    await_room(hook).await?;
                }
            }
            Err(Failure { detail, .. }) => {
                // An edge that is catching up or overloaded says so in other ways.
                let is_passing = matches!(
                    detail.code,
                    ErrorCode::CatchingUp | ErrorCode::Overloaded | ErrorCode::Unavailable
                );
                hook.set_blocked((!is_passing).then_some(detail.message));
                sleep(PAUSE).await;
            }
        }
    }
}

fn look(committed: &mut Committed, name: &str, cursor: Option<Cursor>) -> Result<Look, Failure> {
    // An old disk has rows that left the view long ago.
    committed.check_stale(false)?;
    let app = committed.replica().app().clone();
    let view = find_view(&app, name)?;
    let feed = committed.feed(&Claims::default(), view)?;
    let head = feed.head();
    let steps = cursor.and_then(|cursor| Some(feed.after(cursor)?.cloned().collect()));
    let rows = committed.replica().read(view);
    if rows.len() > ROWS_MAX {
        let message = format!("{name} has more than {ROWS_MAX} rows");
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    let today = committed.replica().calendar().today.filter(|_| app.follows_calendar(view));
    // Silence is no reason to wait: this may be the only sender left, and steps are only in memory.
    let is_early = today.is_some() && committed.is_date_outvoted();
    // Nothing is recorded then, so no snapshot is needed.
    let steps = steps.or_else(|| is_early.then(Vec::new));
    let changes = steps.map_or_else(|| Changes::Snapshot(rows.iter().collect()), Changes::Steps);
    Ok(Look { changes, cursor: head, app, view, today, is_early })
}

/// Says whether the queue had room for every new row.
async fn record(hook: &Hook, Look { changes, app, view, .. }: Look) -> Result<bool, QueueError> {
    // Lazy, so that rows are encoded and hashed off the network's threads.
    let events = |rows: &[Row]| {
        let (id, app) = (hook.id, app.clone());
        let event =
            move |row: Row| Event::of_row(id, &app[view].name, row_to_json(&app[view], &row));
        Vec::from(rows).into_iter().map(event)
    };
    let changes: Vec<(&[Row], &[Row])> = match &changes {
        Changes::Steps(steps) => steps.iter().map(|it| (&*it.removed, &*it.added)).collect(),
        Changes::Snapshot(rows) => {
            hook.with_queue(|queue| queue.leave_all(now_s())).await?;
            vec![(&[], rows)]
        }
    };
    let mut has_room = true;
    for (removed, added) in changes {
        for rows in removed.chunks(ROWS_AT_ONCE) {
            let left = events(rows);
            hook.with_queue(|queue| queue.leave(left, now_s())).await?;
        }
        for rows in added.chunks(ROWS_AT_ONCE) {
            let entered = events(rows);
            has_room &= hook.with_queue(|queue| queue.enter(entered, now_s())).await?;
        }
    }
    Ok(has_room)
}

async fn await_room(hook: &Hook) -> Result<(), QueueError> {
    hook.set_blocked(Some("its queue is full".into()));
    while !hook.with_queue(|queue| queue.has_ample_room()).await? {
        sleep(PAUSE).await;
    }
    Ok(())
}
