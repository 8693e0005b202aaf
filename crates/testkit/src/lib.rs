//! What the tests of several crates share: real edges, a relay in front of one, PostgreSQL, and ways to wait.

mod cluster;
mod command;
mod gateway;
mod leftovers;
mod postgres;
mod relay;
mod waiting;

pub use cluster::Edges;
pub use command::DRIFTWOOD;
pub use gateway::Gateway;
pub use leftovers::assert_nothing_left;
pub use postgres::Postgres;
pub use relay::{Chunk, Counts, Relay, url_of};
pub use waiting::{PATIENCE, eventually, for_a_while, until, until_ok, within};
