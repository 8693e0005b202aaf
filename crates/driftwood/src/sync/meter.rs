//! A layer between TLS and TCP that counts bytes, and tells a slow upload from a silent edge.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use driftwood_device::sync::{SLOW_LINK_BYTES_PER_S, Traffic, Waits, first_answer_limit};
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, NextTimeout, Transport,
};

/// The bytes of one sync, on all its connections. Clones share the counts.
#[derive(Clone, Debug, Default)]
pub(super) struct Meter {
    up: Arc<AtomicU64>,
    down: Arc<AtomicU64>,
    longest_wait_ms: Arc<AtomicU64>,
    has_timed_out: Arc<AtomicBool>,
    has_ended: Arc<AtomicBool>,
}

#[derive(Debug)]
pub(super) struct Metered<T> {
    transport: T,
    meter: Meter,
    /// When the slowest link will have carried the last request. Bytes that come back prove nothing
    /// about that: TLS sends some unasked.
    carried_at: Instant,
    is_sending: bool,
    /// How long the handshakes may take, until the first read.
    connect_within: Option<Duration>,
}

impl Meter {
    pub(super) fn traffic(&self) -> Traffic {
        Traffic { bytes_up: self.up.load(Relaxed), bytes_down: self.down.load(Relaxed) }
    }

    /// Fails every later read, so that a source which keeps sending cannot keep a thread for ever.
    pub(super) fn end(&self) {
        self.has_ended.store(true, Relaxed);
    }

    pub(super) fn note_failure(&self, error: &Error) {
        self.has_timed_out.fetch_or(matches!(error, Error::Timeout(_)), Relaxed);
    }

    /// Since this was last called.
    pub(super) fn take_waits(&self) -> Waits {
        let longest = Duration::from_millis(self.longest_wait_ms.swap(0, Relaxed));
        Waits { has_timed_out: self.has_timed_out.swap(false, Relaxed), longest }
    }
}

impl<T: Transport> Connector<T> for Meter {
    type Out = Either<T, Metered<T>>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        inner: Option<T>,
    ) -> Result<Option<Self::Out>, Error> {
        let connect_within = details.config.timeouts().connect;
        // A tunnel runs inside the connection to the proxy, which has been through here already.
        Ok(inner.map(|transport| match details.config.proxy() {
            Some(_) => Either::A(transport),
            None => Either::B(Metered {
                transport,
                meter: self.clone(),
                carried_at: Instant::now(),
                is_sending: false,
                connect_within,
            }),
        }))
    }
}

impl<T> Metered<T> {
    fn extend(&self, timeout: NextTimeout) -> NextTimeout {
        let grace = self.carried_at.saturating_duration_since(Instant::now());
        let per_read = timeout.per_read.map(|silence| silence.saturating_add(grace).into());
        let per_write = timeout.per_write.map(|silence| silence.saturating_add(grace).into());
        NextTimeout { per_read, per_write, ..timeout }
    }
}

impl<T: Transport> Transport for Metered<T> {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.transport.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        if !std::mem::replace(&mut self.is_sending, true) {
            self.carried_at = Instant::now();
        }
        let sent = self.transport.transmit_output(amount, self.extend(timeout));
        sent.inspect_err(|error| self.meter.note_failure(error))?;
        self.carried_at += Duration::from_secs_f64(amount as f64 / SLOW_LINK_BYTES_PER_S);
        self.meter.up.fetch_add(amount as u64, Relaxed);
        Ok(())
    }

    fn await_input(&mut self, mut timeout: NextTimeout) -> Result<bool, Error> {
        if self.meter.has_ended.load(Relaxed) {
            return Err(Error::ConnectionFailed);
        }
        // Only a sync's first attempt gives the handshakes less than the usual silence.
        let is_hurried = |limit: &Duration| timeout.per_read.is_some_and(|it| *limit < *it);
        if let Some(limit) = self.connect_within.take().filter(is_hurried) {
            let connected_in = limit.saturating_sub(*timeout.after);
            timeout.after = first_answer_limit(limit, connected_in).min(*timeout.after).into();
        }
        let before = self.buffers().input().len();
        let began = Instant::now();
        let progress = self.transport.await_input(self.extend(timeout));
        let progress = progress.inspect_err(|error| self.meter.note_failure(error))?;
        self.meter.longest_wait_ms.fetch_max(began.elapsed().as_millis() as u64, Relaxed);
        let arrived = self.buffers().input().len().saturating_sub(before);
        self.is_sending = false;
        self.meter.down.fetch_add(arrived as u64, Relaxed);
        Ok(progress)
    }

    fn is_open(&mut self) -> bool {
        self.transport.is_open()
    }
}
