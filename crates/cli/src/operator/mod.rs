//! The operator's commands: the HTTP API from a shell, one file a command.

pub mod apply;
mod bulk;
mod connection;
mod console;
mod digest;
mod follow;
mod query;
mod read;
mod rows;
pub mod schema;
pub mod status;
mod wait;
mod watch;
mod webhook;
mod why;
mod write;

pub use connection::{Access, Connection};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each edge and ledger, and whether all agree. Fails unless all is well.
    Status(status::Options),
    /// Give the running cluster a new SQL file.
    Apply(apply::Options),
    /// Print a link to the web console.
    Console(Connection),
    /// List the variables and views that the profile may use.
    Schema(Connection),
    /// Write once, singly or in bulk, whatever happens to the edge.
    Write(write::Options),
    /// Read a key, a page, or every row.
    Read(read::Options),
    /// Answer one SELECT over what the profile may read.
    Query(query::Options),
    /// Write the rows of a file of CSV or JSON lines into a variable.
    Import(bulk::import::Options),
    /// Write every row of a variable or view to a file, or keep the exported tallies in a database.
    Export(bulk::export::Options),
    /// Copy the tables of a PostgreSQL publication, and follow their changes until interrupted.
    Follow(follow::Options),
    /// Say why a row is in a view, or is not.
    Why(why::Options),
    /// Wait until a key meets a condition that then stays true.
    Wait(wait::Options),
    /// Print each change of a variable or view, until interrupted.
    Watch(watch::Options),
    /// Have the rows that enter a view posted to an address. Needs an administrator.
    Webhook(webhook::Options),
    /// Print a digest of each variable and view at one edge.
    Digest(digest::Options),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Status(options) => status::run(&options),
            Self::Apply(options) => apply::run(&options),
            Self::Console(connection) => console::run(&connection),
            Self::Schema(connection) => schema::run(&connection),
            Self::Write(options) => write::run(options),
            Self::Read(options) => read::run(options),
            Self::Query(options) => query::run(options),
            Self::Import(options) => bulk::import::run(&options),
            Self::Export(options) => bulk::export::run(&options),
            Self::Follow(options) => follow::run(options),
            Self::Why(options) => why::run(&options),
            Self::Wait(options) => wait::run(&options),
            Self::Watch(options) => watch::run(options),
            Self::Webhook(options) => webhook::run(options),
            Self::Digest(options) => digest::run(&options),
        }
    }
}
