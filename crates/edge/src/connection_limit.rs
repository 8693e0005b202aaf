//! Lets a bounded number of connections in, and makes room when it is full.
//!
//! Connections cost nothing to open, so waiting for their time limits would let anyone lock
//! everybody out. A full port says so instead, and each connection that is of no use leaves.

use std::{pin::pin, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{
    budget::{Budget, Share},
    socket,
};

/// How long a connection has to be of use, even in a crowd.
const GRACE: Duration = Duration::from_secs(1);
const SWEEP_EVERY: Duration = Duration::from_millis(100);

/// The way in to one port.
pub(crate) struct ConnectionLimit {
    size: u32,
    places: Budget,
    full: Notify,
}

impl ConnectionLimit {
    pub fn new(size: u32) -> Arc<Self> {
        Arc::new(Self { size, places: Budget::new(size as usize), full: Notify::new() })
    }

    /// The next connection, and its place. Others wait in the kernel's backlog.
    pub async fn admit(&self, listener: &TcpListener) -> (TcpStream, Share) {
        self.find_place(socket::accept(listener).await).await
    }

    /// The same, for one that has been accepted.
    pub async fn find_place(&self, stream: TcpStream) -> (TcpStream, Share) {
        let mut place = pin!(self.places.take(1));
        loop {
            match timeout(SWEEP_EVERY, &mut place).await {
                Ok(place) => return (stream, place),
                Err(_) => self.full.notify_waiters(),
            }
        }
    }

    /// Waits out the grace, and then until somebody needs a place.
    pub async fn crowding(&self) {
        sleep(GRACE).await;
        self.full.notified().await;
    }

    /// Waits until every connection has left.
    pub async fn emptied(&self) {
        drop(self.places.take(self.size).await);
    }
}
