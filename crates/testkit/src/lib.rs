//! What the tests of several crates share.

mod leftovers;

pub use leftovers::assert_nothing_left;
