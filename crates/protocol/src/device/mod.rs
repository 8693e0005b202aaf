//! A device, without IO: what it writes, keeps, sends and believes.
//!
//! A write is stamped at once as the next update of the open *stream*, goes into the *outbox* on
//! disk, and raises the device's one number for its key. A sync ([`Session`]) sends what is not
//! safe yet and fetches the subscribed views. An update leaves the outbox only when it is folded.
//!
//! Invariants:
//! - A stamp never changes, and is never given to two updates. A stream is written to only while
//!   the witness vouches for the disk; any other is closed, and only delivered.
//! - Every call that writes to the disk also writes the device's record, so no commit can make a
//!   doubtful disk vouched for while its old stream is still open.

mod allowance;
mod blind;
mod carried;
mod claims;
mod days;
mod error;
mod expired;
mod gaps;
mod grants;
mod homing;
mod inputs;
mod local_declarations;
mod local_entries;
mod local_levels;
mod losses;
mod outbox;
mod own_inserts;
mod own_levels;
mod page;
mod record;
mod replica;
mod rows;
mod salvage;
mod session;
mod sharing;
mod slices;
mod status;
mod stream;
mod tokens;
mod undelivered;
mod unread;
mod unreflected;
mod uploads;
mod withdrawals;
mod writes;

pub use days::Uptime;
pub use error::{Denial, DeviceError};
pub(crate) use homing::Homing;
pub(crate) use record::has_sound_record;
pub use replica::{Device, Identity};
pub use salvage::{Salvaged, Spare, Strays};
pub use session::{Exchange, Outcome, Session};
pub use status::{Stage, Status, WriteId};
pub use undelivered::{Holdup, Undelivered};
