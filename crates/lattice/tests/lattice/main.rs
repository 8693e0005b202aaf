//! The lattice crate, through its public interface.

mod broken;
mod dot_set;
mod encoding;
mod history;
mod lawful;
mod packed_map;
mod row_state;
mod table;
