//! Fault histories that once gave wrong answers, played on real edges and the device library.
//!
//! Each test asserts only what a client can see: HTTP, the library, and the `driftwood` command.
//! `journal/stories.md` has what each printed before its fix.

mod carried_counts;
mod catching_up;
mod diverged_edges;
mod full_disk;
mod lost_disks;
mod phone;
mod scene;
mod sealed_ledger;
mod stamps;
