//! The bytes of a piece, on the wire and on a device's disk.
//!
//! ```text
//! header   postcard: see `Header`
//! shapes        postcard: the shapes that the records use, and the actors that those use, with their numbers
//! removed dots  runs of dots, about a byte each; in a piece of a slice, its `Listing`
//! answers       the wanted values
//! records       large values, then derivations, shadows and bounds: a shape's number, and what it leaves open
//! ```
//!
//! A record does not depend on its neighbours, so an edge encodes it once and sends it in any number
//! of pieces. Records that many devices get together may be packed as a `block`, and the parts of a pack
//! may travel as `columns`.
//!
//! Among the records of a large piece are *stops*, each with the step of the round at which it could
//! have ended. A device whose link drops keeps what came before the last: see [`Piece::shorten`].

mod block;
mod bundle;
mod codebook;
mod columns;
mod piece;
mod record;
mod removed_dots;
mod varint;
mod writer;

pub use bundle::{Bundle, Part};
use codebook::Numbers;
pub(super) use codebook::{Codebook, EncodedRecord, is_large, string};
pub(super) use columns::Compressor;
pub use columns::expand as expand_part;
pub use piece::Piece;
pub(super) use piece::{Header, Seen};
pub use record::{Field, Item};
pub(super) use removed_dots::encode as encode_removed_dots;
pub(super) use writer::{Section, SharedRecords, Writer};
