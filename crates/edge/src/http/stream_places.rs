//! Keeps one subject from taking every place for streams.
//!
//! The oldest of a subject's streams gives way, and never the newcomer. One whose network has gone stays
//! open here for many minutes, and its client cannot close it.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex, Weak},
};

use tokio::sync::Notify;

use crate::{api::ErrorCode, failure::Failure};

const STREAMS_MAX: usize = 8;

/// The open streams of each subject that is not trusted, the oldest first.
#[derive(Default)]
pub(super) struct StreamPlaces(Mutex<HashMap<String, VecDeque<Weak<Notify>>>>);

impl StreamPlaces {
    /// Counts a stream against `subject`, if there is one, until the future is dropped. That ends when the stream must.
    pub fn take(&self, subject: Option<&str>) -> impl Future<Output = Failure> + use<> {
        let evicted = Arc::new(Notify::new());
        if let Some(subject) = subject {
            let mut all = self.0.lock().expect("nothing panics under this lock");
            all.retain(|_, streams| {
                streams.retain(|it| it.strong_count() > 0);
                !streams.is_empty()
            });
            let streams = all.entry(subject.to_owned()).or_default();
            streams.push_back(Arc::downgrade(&evicted));
            if streams.len() > STREAMS_MAX {
                streams.pop_front().and_then(|it| it.upgrade()).inspect(|it| it.notify_one());
            }
        }
        async move {
            evicted.notified().await;
            let message =
                format!("one subject may have {STREAMS_MAX} streams, and this was its oldest");
            Failure::new(ErrorCode::SlowDown, message)
        }
    }
}
