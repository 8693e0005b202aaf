//! What the follower tells PostgreSQL on the stream: that it is alive, and which WAL may go.
//!
//! PostgreSQL may choose any stream as its synchronous standby, if the name matches, as with `*`, and the
//! stream's latest report has a flush position. Every commit would then wait for the follower. But only
//! a flush position moves a slot. So each report of one is taken back by a second report, in the same
//! write. The slot stays where the first has put it.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use bytes::{BufMut, Bytes, BytesMut};
use driftwood_postgres::Outgoing;
use tokio::time::sleep;

use crate::pgoutput::POSTGRES_EPOCH;

/// Well within any `wal_sender_timeout`, so no request for a report needs an answer of its own.
const REPORT_GAP: Duration = Duration::from_millis(500);
/// A move may cost PostgreSQL a write to its disk.
const SLOT_MOVE_GAP: Duration = Duration::from_secs(10);
const NO_POSITION: u64 = 0;

pub async fn report(mut outgoing: Outgoing, confirmed: &AtomicU64) -> Result<Infallible> {
    let mut move_at = Instant::now();
    loop {
        let (position, mut reports) = (confirmed.load(Relaxed), Vec::new());
        if position != NO_POSITION && Instant::now() >= move_at {
            reports.push(status_update(position, position));
            move_at = Instant::now() + SLOT_MOVE_GAP;
        }
        reports.push(status_update(position, NO_POSITION));
        outgoing.send(&reports).await?;
        sleep(REPORT_GAP).await;
    }
}

fn status_update(written: u64, flushed: u64) -> Bytes {
    let clock = (SystemTime::UNIX_EPOCH + POSTGRES_EPOCH).elapsed().unwrap_or_default();
    // A position here would release commits that wait for a standby to apply them.
    let (applied, wants_reply) = (NO_POSITION, false);
    let mut message = BytesMut::from("r");
    for number in [written, flushed, applied, clock.as_micros() as u64] {
        message.put_u64(number);
    }
    message.put_u8(wants_reply.into());
    message.freeze()
}
