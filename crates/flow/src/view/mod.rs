//! Views: how they are kept for reading, and how they travel to replicas that lack their inputs.

pub(crate) mod ahead;
mod basis;
mod bounds;
mod closed_keys;
mod contents;
pub(crate) mod cut;
mod derivable;
mod derivation;
pub(crate) mod edition;
pub(crate) mod factors;
pub(crate) mod held;
mod leaders;
mod likeness;
pub(crate) mod maintained;
pub(crate) mod masks;
pub(crate) mod output;
pub(crate) mod publication;
mod scanned;
mod shape;
mod state;

pub use ahead::read_ahead;
pub use basis::{Excerpt, Judge, Memberships, Preview, Previewed, Wanted};
pub use bounds::Need;
pub use contents::Content;
pub use derivation::{Derivation, Support};
pub use edition::Edition;
pub use likeness::{Likeness, Signature};
pub use shape::ViewShape;
pub use state::{ViewState, ViewStateError};
