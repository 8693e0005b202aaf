//! One request's view of the application, which may change while the request is served.
//!
//! A handler works with one version from start to end. Whatever it hands the core by position is
//! checked there against the version then in force, and is refused as *outdated* before it has had
//! any effect. So the handler can simply start again.

use std::{ops::Deref, sync::Arc};

use axum::extract::FromRef;
use driftwood_flow::App;

use super::Service;
use crate::failure::Failure;

/// What every handler shares, with the application as it was when the request came.
#[derive(Clone)]
pub(crate) struct Pinned {
    pub app: Arc<App>,
    service: Arc<Service>,
}

impl Pinned {
    /// The same, with the application as it is now.
    pub(super) fn refreshed(&self) -> Self {
        Self::from_ref(&self.service)
    }

    /// Runs `attempt` until the application does not change under it.
    pub(super) async fn until_current<T, Attempt: Future<Output = Result<T, Failure>>>(
        mut self,
        attempt: impl Fn(Self) -> Attempt,
    ) -> Result<T, Failure> {
        loop {
            let outcome = attempt(self.clone()).await;
            let next = self.refreshed();
            match outcome {
                Err(failure) if failure.is_outdated && next.app != self.app => self = next,
                outcome => return outcome,
            }
        }
    }
}

impl FromRef<Arc<Service>> for Pinned {
    fn from_ref(service: &Arc<Service>) -> Self {
        Self { app: service.version().app, service: service.clone() }
    }
}

impl Deref for Pinned {
    type Target = Arc<Service>;

    fn deref(&self) -> &Arc<Service> {
        &self.service
    }
}
