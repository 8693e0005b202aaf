//! Follows a webhook's view as a stream of changes does, and records its rows in the queue.
//!
//! Invariant: a row that depends on the date becomes an event only once the cluster has agreed on the date
//! under which it was shown, since an event cannot be taken back. Until then it is held on disk.

use std::{
    collections::HashSet,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use driftwood_flow::{App, Claims, Date, RelationId, Row};
use driftwood_protocol::device::DeviceError;
use tokio::time::sleep;

use super::{
    Hook, PAUSE, POLL,
    event::Event,
    in_utc, now_s,
    queue::{Queue, QueueError},
};
use crate::{
    api::{ErrorCode, row_to_json},
    driver::{Committed, Cursor, Inbox, Step, Tap},
    failure::Failure,
};

/// As for a stream's snapshot. It bounds the delivered keys on disk too.
const ROWS_MAX: u64 = 500_000;
/// For one transaction, so that deliveries and offers get their turns at the queue.
const ROWS_AT_ONCE: usize = 2000;
/// At midnight even right clocks take some seconds to agree.
const UNAGREED_MAX: Duration = Duration::from_secs(30);

/// What takes the queue to now.
struct Look {
    changes: Changes,
    cursor: Cursor,
    since: Since,
    /// This edge's date, if the view reads `CURRENT_DATE`.
    today: Option<Date>,
    dating: Dating,
    at_s: i64,
}

/// The rows that have entered since a look, and the view as it was defined then.
#[derive(Clone)]
struct Since {
    tap: Tap,
    app: Arc<App>,
    view: RelationId,
}

/// What the cluster says of this edge's date.
#[derive(Clone, Copy, PartialEq)]
enum Dating {
    /// It has come, or does not matter to the view.
    Agreed,
    /// It may be just past midnight, or most edges may be out of reach.
    Unconfirmed,
    /// Most edges are at least two days behind it.
    Wrong,
}

impl Dating {
    fn of(today: Option<Date>, committed: &Committed) -> Self {
        let agreed = committed.replica().calendar().agreed;
        match today.zip(agreed).map(|(own, agreed)| own.days() - agreed.days()) {
            _ if today <= agreed => Self::Agreed,
            Some(2..) if committed.is_date_outvoted() => Self::Wrong,
            _ => Self::Unconfirmed,
        }
    }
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
    if app.reads_claims(view) {
        return Err(Failure::invalid(format!(
            "{name} reads a token's claims, and a webhook has none"
        )));
    }
    Ok(view)
}

pub(super) async fn watch(hook: &Hook, inbox: &Inbox) -> Result<Infallible, QueueError> {
    let (mut cursor, mut since, mut early_look) = (None, None, None);
    // The date of the last look, and since when the dates have not been agreed.
    let (mut shown, mut unagreed_at) = (None, None);
    // When it last took a look of which it has recorded every row.
    let mut whole_at_s = now_s();
    loop {
        let name = hook.webhook.view.clone();
        let look = move |committed: &mut Committed| look(committed, &name, cursor);
        let is_news = move |it: &Result<Look, _>| {
            !it.as_ref().is_ok_and(|it| Some(it.cursor) == cursor && unagreed_at.is_none())
        };
        // The view has become another twice, and nothing has followed the last.
        if early_look.as_ref().is_some_and(|it: &Look| it.since.tap.is_cut()) {
            note_gap(hook, whole_at_s).await?;
        }
        // After a failure it reads instead, since clients may have taken every place to wait in.
        let found = match (early_look.take(), hook.is_watching.load(Relaxed)) {
            (Some(early), _) => Ok(early),
            (None, true) => inbox.wait(move |it| Some(look(it)).filter(is_news)).await.flatten(),
            (None, false) => inbox.read(look).await,
        };
        hook.is_watching.store(found.is_ok(), Relaxed);
        let look = match found {
            Ok(look) => look,
            Err(Failure { detail, .. }) => {
                // An edge that is catching up or overloaded says so in other ways.
                let is_passing = matches!(
                    detail.code,
                    ErrorCode::CatchingUp | ErrorCode::Overloaded | ErrorCode::Unavailable
                );
                if detail.code == ErrorCode::TooLarge {
                    note_gap(hook, whole_at_s).await?;
                }
                hook.set_blocked((!is_passing).then_some(detail.message));
                sleep(PAUSE).await;
                continue;
            }
        };
        let (today, dating, looked_at_s) = (look.today, look.dating, look.at_s);
        // The queue may hold rows from before a restart.
        let may_hold = cursor.is_none() || unagreed_at.is_some();
        let has_gone_back = std::mem::replace(&mut shown, today) > today;
        // Steps and held rows of a day that has not come are void. The view has the rest of those rows.
        if (may_hold && settle_held(hook, today, dating).await? || has_gone_back)
            && cursor.take().is_some()
        {
            continue;
        }
        // Without a cursor, what came since the last look is void, or is in a gap that has been noted.
        let earlier = since.replace(look.since.clone()).filter(|_| cursor.is_some());
        cursor = Some(look.cursor);
        let watching = look_when_cut(hook, inbox, look.since.tap.clone(), &mut early_look);
        let has_room = dating == Dating::Wrong
            || tokio::select! {
                biased;
                has_room = record(hook, look, earlier, whole_at_s) => has_room?,
                never = watching => match never {},
            };
        if has_room {
            whole_at_s = looked_at_s;
        } else {
            note_gap(hook, whole_at_s).await?;
        }
        if !has_room || dating == Dating::Wrong {
            // The rows that were not recorded are found again in the view.
            cursor = None;
        }
        if dating == Dating::Agreed {
            unagreed_at = None;
            if has_room { hook.set_blocked(None) } else { await_room(hook, whole_at_s).await? }
        } else {
            if unagreed_at.get_or_insert_with(Instant::now).elapsed() > UNAGREED_MAX {
                hook.set_blocked(Some("most edges have not confirmed this edge's date".into()));
            }
            sleep(if cursor.is_some() { POLL } else { PAUSE }).await;
        }
    }
}

/// Looks at once if the view becomes another, as under a new SQL file, since no tap follows the new one yet.
async fn look_when_cut(
    hook: &Hook,
    inbox: &Inbox,
    tap: Tap,
    found: &mut Option<Look>,
) -> Infallible {
    let name = hook.webhook.view.clone();
    let waited = inbox.wait(move |committed| tap.is_cut().then(|| look(committed, &name, None)));
    *found = waited.await.flatten().ok();
    std::future::pending().await
}

/// What is left to do for a former sender: the rows that it holds still wait for their date.
pub(super) async fn await_date(hook: &Hook, inbox: &Inbox) -> Result<Infallible, QueueError> {
    loop {
        let date = inbox.read(|committed| {
            let today = committed.replica().calendar().today;
            Ok((today, Dating::of(today, committed)))
        });
        if let Ok((today, dating)) = date.await {
            settle_held(hook, today, dating).await?;
        }
        sleep(PAUSE).await;
    }
}

/// Drops the held rows that a wrong clock has shown, and releases the others once the date is agreed.
/// Says whether it has dropped any.
async fn settle_held(hook: &Hook, today: Option<Date>, dating: Dating) -> Result<bool, QueueError> {
    let settle = move |queue: &mut Queue| {
        let days_wrong = i64::from(dating == Dating::Wrong);
        let last_day = today.and_then(|it| Date::from_days(it.days() - days_wrong));
        let has_dropped = last_day.map_or(Ok(false), |it| queue.drop_held_after(it))?;
        if dating == Dating::Agreed {
            queue.release(now_s())?;
        }
        Ok(has_dropped)
    };
    hook.with_queue(settle).await
}

fn look(committed: &mut Committed, name: &str, cursor: Option<Cursor>) -> Result<Look, Failure> {
    // An old disk has rows that left the view long ago.
    committed.check_stale(false)?;
    let app = committed.replica().app().clone();
    let view = find_view(&app, name)?;
    let feed = committed.feed(&Claims::default(), view)?;
    let (head, tap) = (feed.head(), feed.tap());
    let steps = cursor.and_then(|cursor| Some(feed.after(cursor)?.cloned().collect()));
    let rows = committed.replica().read(view);
    if rows.len() > ROWS_MAX {
        let message = format!("{name} has more than {ROWS_MAX} rows");
        return Err(Failure::new(ErrorCode::TooLarge, message));
    }
    let today = committed.replica().calendar().today.filter(|_| app[view].reads_today());
    let dating = Dating::of(today, committed);
    // Nothing is recorded then, so no snapshot is needed.
    let steps = steps.or_else(|| (dating == Dating::Wrong).then(Vec::new));
    let changes = steps.map_or_else(|| Changes::Snapshot(rows.iter().collect()), Changes::Steps);
    Ok(Look {
        changes,
        cursor: head,
        since: Since { tap, app, view },
        today,
        dating,
        at_s: now_s(),
    })
}

/// Says whether the queue had room for every new row.
async fn record(
    hook: &Hook,
    look: Look,
    earlier: Option<Since>,
    whole_at_s: i64,
) -> Result<bool, QueueError> {
    let Look { changes, since, today, dating, .. } = look;
    let held_under = today.filter(|_| dating != Dating::Agreed);
    let mut has_room = true;
    match changes {
        Changes::Steps(steps) => {
            for step in steps {
                for rows in step.removed.chunks(ROWS_AT_ONCE) {
                    let left = events(hook, &since, rows);
                    hook.with_queue(|queue| queue.leave(left, now_s())).await?;
                }
                has_room &= enter(hook, &since, &step.added, held_under).await?;
            }
        }
        Changes::Snapshot(rows) => {
            if let Some(earlier) = earlier {
                let (mut passed, present) = (earlier.tap.take(), HashSet::<&Row>::from_iter(&rows));
                passed.rows.retain(|row| !present.contains(row));
                has_room &= enter(hook, &earlier, &passed.rows, held_under).await?;
                if passed.has_gap {
                    note_gap(hook, whole_at_s).await?;
                }
            }
            hook.with_queue(|queue| queue.leave_all(now_s())).await?;
            has_room &= enter(hook, &since, &rows, held_under).await?;
        }
    }
    Ok(has_room)
}

/// Makes events of `rows`, or holds them until the date `held_under` is agreed. Says whether there was room.
async fn enter(
    hook: &Hook,
    of: &Since,
    rows: &[Row],
    held_under: Option<Date>,
) -> Result<bool, QueueError> {
    let mut has_room = true;
    for rows in rows.chunks(ROWS_AT_ONCE) {
        let entered = events(hook, of, rows);
        let enter = move |queue: &mut Queue| match held_under {
            Some(day) => queue.hold(entered, day),
            None => queue.enter(entered, now_s()),
        };
        has_room &= hook.with_queue(enter).await?;
    }
    Ok(has_room)
}

/// Lazy, so that rows are encoded and hashed off the network's threads.
fn events(hook: &Hook, of: &Since, rows: &[Row]) -> impl Iterator<Item = Event> + use<> {
    let (id, app, view) = (hook.id, of.app.clone(), of.view);
    let event = move |row: Row| Event::of_row(id, &app[view].name, row_to_json(&app[view], &row));
    Vec::from(rows).into_iter().map(event)
}

/// For the status and for the receiver, which gets one event for all that is noted with the same `since_s`.
async fn note_gap(hook: &Hook, since_s: i64) -> Result<(), QueueError> {
    let report = Event::of_gap(hook.id, &hook.webhook.view, &in_utc(since_s).to_string());
    hook.with_queue(move |queue| queue.note_gap(&report, now_s())).await
}

async fn await_room(hook: &Hook, whole_at_s: i64) -> Result<(), QueueError> {
    hook.set_blocked(Some("its queue is full".into()));
    while !hook.with_queue(|queue| queue.has_ample_room()).await? {
        sleep(PAUSE).await;
    }
    note_gap(hook, whole_at_s).await
}
