//! Fault histories that once gave wrong answers, played on real edges and the device library.
//!
//! Each test asserts only what a client can see: HTTP, the library, and the `driftwood` command.
//! `journal/stories.md` has what each printed before its fix.

#![allow(dead_code, reason = "the other stories follow")]

mod diverged_edges;
mod phone;
mod scene;
mod waiting;
