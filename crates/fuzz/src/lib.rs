//! Every decoder, with the code behind it, as a function of untrusted bytes.
//!
//! Each [`Target`] has samples of what an honest sender writes, most of them recorded from one
//! short story on four edges and a phone. They are checked in under `fuzz/seeds`, where they are
//! both the fuzzer's first corpus and the golden files of the wire and disk formats.

mod cluster;
mod frames;
mod library;
mod phone;
mod server;
mod story;
mod targets;
#[cfg(test)]
mod transcripts;

pub use targets::{Samples, TARGETS, Target};
