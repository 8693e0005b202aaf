//! What every device does around its core, without IO, clocks or randomness.
//!
//! The native library and the browser both read, listen and fail through this crate. They and the
//! simulator each give [`sync`] a [`Shell`](sync::Shell), and so fail over, wait and resume in the same way.

pub mod checksum;
mod error;
mod queues;
pub mod read;
pub mod sync;
mod token;
mod write;

pub use error::{DiskError, Error, ErrorKind};
pub use queues::{Event, Queues};
pub use token::{Token, only_device_role};
pub use write::{Call, Columns, Operation};
