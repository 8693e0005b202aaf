//! The native library under every SDK: [`driftwood::Device`], in terms that any language has.
//!
//! UniFFI gives it to Kotlin, Python and Swift, and [`c`] gives it to C and C#.
//!
//! Invariant: only the sync thread touches the network, and no application's code runs on it.
//! Applications fetch their events, so each language delivers them on a thread of its own choice.

mod bell;
pub mod c;
mod device;
mod error;
mod listener;
mod options;
mod pickle;
mod sync;
mod values;

pub use device::{Device, Status};
pub use error::DriftwoodError;
pub use listener::{Change, Listener, PickledChange};
pub use options::Options;
pub use pickle::PickledRows;
pub use sync::{SyncReport, SyncWatch};
pub use values::{NamedValue, Operation, Rows, Value, Write};

/// It serves this library alone, and not the game.
#[global_allocator]
static ALLOCATOR: driftwood::Allocator = driftwood::Allocator;

/// Which build this is: its release and commit, and its storage and protocol versions.
#[uniffi::export]
pub fn version() -> String {
    driftwood_version::version().to_owned()
}

uniffi::setup_scaffolding!();
