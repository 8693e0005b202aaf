//! The sync loop's surroundings in a browser: `fetch`, timers, and the device's turns.

use std::cell::Cell;
use std::time::Duration;

use driftwood_device::sync::{
    self, Backoff, Commit, Request, SLOW_LINK_BYTES_PER_S, Stall, SyncReport, Traffic, Waits,
};
use driftwood_protocol::Storage;
use driftwood_protocol::device::{Device as Core, DeviceError};
use rand::{SeedableRng, rngs::SmallRng};
use serde_json::{Value as Json, json};

use super::device::Device;
use super::disk::DiskError;
use super::state::{LATEST_SYNC_KEY, Turn};
use super::{Error, host};

/// It lasts for one sync.
struct Shell<'a> {
    device: &'a Device,
    name: [u8; 16],
    meter: &'a Meter,
}

#[derive(Default)]
struct Meter {
    traffic: Cell<Traffic>,
    waits: Cell<Waits>,
}

struct Link<'a> {
    meter: &'a Meter,
    silence: Duration,
    connect_within: Cell<Duration>,
}

/// Dropping it ends the request.
struct Response<'a> {
    meter: &'a Meter,
    silence: Duration,
    /// Its `status`, its `headers`, and the `id` by which JavaScript knows it.
    head: Json,
}

/// One sync. A session is sound only while no other runs, and on the storage that it began on. So a
/// sync starts again if another worker has begun one, or the storage has been evicted.
pub async fn sync(device: &Device) -> Result<SyncReport, Error> {
    let (began, meter, retry) = (host::now(), Meter::default(), device.retry);
    let mut backoff = Backoff::new(retry.backoff_first, retry.backoff_max);
    loop {
        let shell = Shell { device, name: host::random().to_le_bytes(), meter: &meter };
        let mut turn = device.shared.turn().await?;
        let named = turn.transact(Commit::WhenThereIsRoom, |_, disk| {
            disk.put(LATEST_SYNC_KEY, &shell.name);
            Ok(())
        });
        named.await?;
        drop(turn);
        match sync::sync(&device.network, &shell).await {
            Err(Error::Store(DiskError::Overtaken | DiskError::Blocked))
                if host::now() - began < retry.patience =>
            {
                sleep(backoff.next_wait(&mut SmallRng::seed_from_u64(host::random() as u64))).await;
            }
            outcome => return outcome,
        }
    }
}

async fn sleep(time: Duration) {
    host::ask(json!({ "do": "sleep", "ms": time.as_millis() as u64 }), &[]).await;
}

impl Shell<'_> {
    async fn turn(&self) -> Result<Turn<'_>, Error> {
        let turn = self.device.shared.turn().await?;
        let is_latest = turn.stored(LATEST_SYNC_KEY) == Some(&self.name);
        if is_latest { Ok(turn) } else { Err(DiskError::Overtaken.into()) }
    }
}

impl<'a> sync::Shell for Shell<'a> {
    type DiskError = DiskError;
    type Link = Link<'a>;

    fn now(&self) -> Duration {
        host::now()
    }

    fn unix_ms(&self) -> Option<u64> {
        host::unix_ms()
    }

    async fn sleep(&self, time: Duration) -> bool {
        if !time.is_zero() {
            sleep(time).await;
        }
        true
    }

    /// A device is closed by dropping its whole instance.
    fn is_stopped(&self) -> bool {
        false
    }

    /// JavaScript asks for one sync at a time.
    fn take_turn(&self) -> impl Sized {}

    fn token(&self) -> String {
        self.device.shared.token.borrow().clone()
    }

    async fn with_core<T>(&self, call: impl FnOnce(&mut Core) -> T) -> Result<T, Error> {
        self.turn().await?.core().await.map(call)
    }

    async fn transact<T>(
        &self,
        commit: Commit,
        call: impl FnOnce(&mut Core, &mut dyn Storage) -> Result<T, DeviceError>,
    ) -> Result<T, Error> {
        self.turn().await?.transact(commit, call).await
    }

    fn link(&self, _: &str, silence: Duration, connect_within: Duration) -> Link<'a> {
        Link { meter: self.meter, silence, connect_within: Cell::new(connect_within) }
    }

    fn traffic(&self) -> Traffic {
        self.meter.traffic.get()
    }

    fn take_waits(&self) -> Waits {
        self.meter.waits.take()
    }
}

impl Meter {
    /// Has JavaScript wait for the network, and notes how that went.
    async fn ask(&self, request: Json, bytes: &[u8]) -> (Json, Vec<u8>) {
        let began = host::now();
        let (reply, arrived) = host::ask(request, bytes).await;
        let (mut traffic, mut waits) = (self.traffic.get(), self.waits.get());
        if reply["failure"].is_null() {
            waits.longest = waits.longest.max(host::now() - began);
        }
        waits.has_timed_out |= reply["hasTimedOut"] == true;
        // A browser does not say how much of a request that failed has left.
        traffic.bytes_up += if reply["isOffline"] == true { 0 } else { bytes.len() as u64 };
        traffic.bytes_down += arrived.len() as u64 + reply["headBytes"].as_u64().unwrap_or(0);
        self.traffic.set(traffic);
        self.waits.set(waits);
        (reply, arrived)
    }
}

impl<'a> sync::Link for Link<'a> {
    type Response = Response<'a>;

    async fn send(&self, request: Request) -> Result<Response<'a>, String> {
        let Request { url, headers, body, head_within, .. } = request;
        let bytes = body.as_deref().unwrap_or_default();
        // `fetch` shows neither the handshakes nor the upload, so the head must come after all of them.
        let upload = Duration::from_secs_f64(bytes.len() as f64 / SLOW_LINK_BYTES_PER_S);
        let within = self.connect_within.take() + head_within.unwrap_or(self.silence) + upload;
        let fetch = json!({
            "do": "fetch",
            "url": url,
            "method": if body.is_some() { "POST" } else { "GET" },
            "headers": headers,
            "ms": within.as_millis() as u64,
        });
        let (head, _) = self.meter.ask(fetch, bytes).await;
        match head["failure"].as_str() {
            Some(cause) => Err(cause.into()),
            None => Ok(Response { meter: self.meter, silence: self.silence, head }),
        }
    }
}

impl Response<'_> {
    /// No bytes are the body's end.
    async fn read_within(&self, time: Duration) -> (Json, Vec<u8>) {
        let read = json!({ "do": "read", "id": self.head["id"], "ms": time.as_millis() as u64 });
        self.meter.ask(read, &[]).await
    }
}

impl sync::Response for Response<'_> {
    fn status(&self) -> u16 {
        self.head["status"].as_u64().and_then(|it| it.try_into().ok()).unwrap_or(0)
    }

    fn header(&self, name: &str) -> Option<&str> {
        self.head["headers"][name].as_str()
    }

    async fn read_to_end(self, into: &mut Vec<u8>, bytes_max: u64) -> Result<(), String> {
        while into.len() as u64 <= bytes_max {
            let (reply, arrived) = self.read_within(self.silence).await;
            match reply["failure"].as_str() {
                Some(cause) => return Err(cause.into()),
                None if arrived.is_empty() => return Ok(()),
                None => into.extend(arrived),
            }
        }
        Err("the reply is too large".into())
    }

    fn into_body(self) -> impl sync::Body {
        self
    }
}

impl sync::Body for Response<'_> {
    /// Every source is given longer over a part than it may be silent.
    async fn read(&mut self, patience: Duration) -> Result<Vec<u8>, Stall> {
        let (_, arrived) = self.read_within(patience.min(self.silence)).await;
        if arrived.is_empty() { Err(Stall::Ended) } else { Ok(arrived) }
    }
}

impl Drop for Response<'_> {
    fn drop(&mut self) {
        host::order(json!({ "do": "abort", "id": self.head["id"] }));
    }
}
