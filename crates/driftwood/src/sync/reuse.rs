//! Takes the TCP connection from under a finished TLS session, so that a pack needs no second one.
//!
//! ureq never gives a transport back. So a layer under TLS hands it over when its agent drops it.

use std::sync::{Arc, Mutex};

use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, NextTimeout, Transport,
};

use crate::device::lock;

/// The connector that adds that layer. Clones share their state.
#[derive(Clone, Debug, Default)]
pub(super) struct Reclaimer(Arc<Mutex<State>>);

#[derive(Debug, Default)]
enum State {
    /// A connection that is dropped is closed.
    #[default]
    Idle,
    Wanted,
    Reclaimed(Box<dyn Transport>),
}

#[derive(Debug)]
pub(super) struct Reclaimable {
    /// Taken only by `drop`.
    transport: Option<Box<dyn Transport>>,
    reclaimer: Reclaimer,
}

/// A connector that gives one open connection, once.
#[derive(Debug)]
pub(super) struct Reclaimed(Mutex<Option<Box<dyn Transport>>>);

impl Reclaimer {
    /// Runs `drop_agent`, and gives the connection that it would have closed.
    pub(super) fn reclaim(&self, drop_agent: impl FnOnce()) -> Option<Reclaimed> {
        *lock(&self.0) = State::Wanted;
        drop_agent();
        let state = std::mem::take(&mut *lock(&self.0));
        let State::Reclaimed(mut transport) = state else { return None };
        let is_usable = transport.buffers().input().is_empty() && transport.is_open();
        is_usable.then(|| Reclaimed(Mutex::new(Some(transport))))
    }
}

impl<T: Transport> Connector<T> for Reclaimer {
    type Out = Either<T, Reclaimable>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        inner: Option<T>,
    ) -> Result<Option<Self::Out>, Error> {
        Ok(inner.map(|transport| match details.needs_tls() {
            false => Either::A(transport),
            true => Either::B(Reclaimable {
                transport: Some(transport.boxed()),
                reclaimer: self.clone(),
            }),
        }))
    }
}

impl Connector for Reclaimed {
    type Out = Box<dyn Transport>;

    fn connect(&self, _: &ConnectionDetails, _: Option<()>) -> Result<Option<Self::Out>, Error> {
        lock(&self.0).take().map(Some).ok_or(Error::ConnectionFailed)
    }
}

impl Reclaimable {
    fn inner(&mut self) -> &mut dyn Transport {
        self.transport.as_deref_mut().expect("it has not been dropped")
    }
}

impl Transport for Reclaimable {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner().buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.inner().transmit_output(amount, timeout)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.inner().await_input(timeout)
    }

    fn is_open(&mut self) -> bool {
        self.inner().is_open()
    }
}

impl Drop for Reclaimable {
    fn drop(&mut self) {
        let mut state = lock(&self.reclaimer.0);
        if let Some(transport) = self.transport.take_if(|_| matches!(*state, State::Wanted)) {
            *state = State::Reclaimed(transport);
        }
    }
}
