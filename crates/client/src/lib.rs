//! A blocking client of the HTTP API, for servers and operators. Devices use `driftwood` instead.
//!
//! A [`Client`] stays with one edge until it fails, then moves to the next. Moving is harmless: a
//! write counts once wherever it is retried, and a read shows nothing older than the last one.
//!
//! ```no_run
//! use driftwood_client::{Client, Profile, api::*};
//!
//! let mut client = Client::new(&Profile::load("operator.toml".as_ref())?)?;
//! let add = Operation::Add { variable: "likes".into(), key: vec![7.into()], amount: 1 };
//! client.write(vec![add], Durability::Safe)?;
//! for page in client.pages(ReadRequest { relation: "likes".into(), ..Default::default() }) {
//!     println!("{:?}", page?.rows);
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod changes;
mod client;
mod endpoint;
mod error;
mod read;
mod tokens;
mod write;

pub use changes::{Changes, Event};
pub use client::Client;
pub use driftwood_api::{self as api, Profile};
pub use error::Error;
