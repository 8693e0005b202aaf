//! The variables: tables, which servers edit, and tallies, which anyone raises.

mod catalog;
mod edit;
mod slots;
pub(crate) mod tallies;
pub(crate) mod visible;

pub(crate) use catalog::Observer;
pub use catalog::{Catalog, PageStart};
pub use edit::{Author, Edit, EditError};
pub(crate) use edit::{check_key, check_row, check_update};
