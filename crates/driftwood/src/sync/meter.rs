//! A layer between TLS and TCP that counts bytes, and tells a slow upload from a silent edge.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, NextTimeout, Transport,
};

/// A request sits in the socket's buffer long after it was "sent". Allow it this rate, in bytes.
const SLOW_LINK_BYTES_PER_S: f64 = 32_000.0;

/// The bytes of one sync, on all its connections. Clones share the counts.
#[derive(Clone, Debug, Default)]
pub(super) struct Meter {
    up: Arc<AtomicU64>,
    down: Arc<AtomicU64>,
}

#[derive(Debug)]
pub(super) struct Metered<T> {
    transport: T,
    meter: Meter,
    /// Bytes sent since any came back.
    unanswered: usize,
}

impl Meter {
    pub(super) fn bytes_up(&self) -> u64 {
        self.up.load(Relaxed)
    }

    pub(super) fn bytes_down(&self) -> u64 {
        self.down.load(Relaxed)
    }
}

impl<T: Transport> Connector<T> for Meter {
    type Out = Either<T, Metered<T>>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        inner: Option<T>,
    ) -> Result<Option<Self::Out>, Error> {
        // A tunnel runs inside the connection to the proxy, which has been through here already.
        Ok(inner.map(|transport| match details.config.proxy() {
            Some(_) => Either::A(transport),
            None => Either::B(Metered { transport, meter: self.clone(), unanswered: 0 }),
        }))
    }
}

impl<T> Metered<T> {
    fn extend(&self, timeout: NextTimeout) -> NextTimeout {
        let grace = Duration::from_secs_f64(self.unanswered as f64 / SLOW_LINK_BYTES_PER_S);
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
        self.transport.transmit_output(amount, self.extend(timeout))?;
        self.unanswered += amount;
        self.meter.up.fetch_add(amount as u64, Relaxed);
        Ok(())
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let before = self.buffers().input().len();
        let progress = self.transport.await_input(self.extend(timeout))?;
        let arrived = self.buffers().input().len().saturating_sub(before);
        self.unanswered = 0;
        self.meter.down.fetch_add(arrived as u64, Relaxed);
        Ok(progress)
    }

    fn is_open(&mut self) -> bool {
        self.transport.is_open()
    }
}
