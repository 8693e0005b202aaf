//! The spool: folded updates that wait on a keeper's disk for the [exporter](crate::export).
//!
//! A keeper appends to its [`log`] in the commit in which it folds. The exporter [`drain`]s the logs of
//! all keepers. A keeper that adopts a mate's totals has a *gap*, which it [`refill`]s from its mates.
//!
//! Invariant: each update that a keeper has folded is in its log, in its gaps, or committed at the
//! destination. Cost: nothing unless the application exports. Then each batch once more on disk, and no
//! memory.

mod drain;
mod log;
mod refill;

pub(super) use drain::{Waits, await_take_over};
pub(super) use log::Log;
pub(super) use refill::{Refill, SpoolAsk, SpoolPage};
