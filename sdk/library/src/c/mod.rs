//! The C interface. cbindgen makes `sdk/c/driftwood.h` of it, comments and all.
//!
//! Invariant: no panic crosses into C, a null is an error and not a crash, and nothing is called back.
//!
//! # Safety
//! Every function asks the same of its caller: a pointer is null or points to what its type says, a
//! string is ended by a zero, an enum holds one of its values, and nothing is used after it is freed.

#![allow(unsafe_code, clippy::missing_safety_doc)]

mod arguments;
mod device;
mod events;
mod result;
mod rows;
mod version;
