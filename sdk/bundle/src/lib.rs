//! Puts each language's SDK together: what is written by hand, what is generated, and the library.

mod header;
mod language;

pub use header::{header, header_path};
pub use language::{Language, bundle_javascript, sources, write_bindings};
