//! Getting each batch to its keepers and onto other disks: the exchange, its retries, and hinted handoff.

pub(super) mod backlog_age;
pub(super) mod carried;
pub(super) mod copying;
pub(super) mod draining;
pub(super) mod exchange;
mod inquiries;
pub(super) mod merging;
pub(super) mod overlaid;
mod paging;
pub(super) mod receipts;
pub(super) mod retry_queue;
pub(super) mod undelivered;
