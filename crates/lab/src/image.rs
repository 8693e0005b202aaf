//! Makes a copy of a phone's files pass for an image of its whole disk, so that tests have true clones.
//!
//! An image keeps the files' times, by which a phone tells a copy. No tool can set those.

use std::path::PathBuf;

use driftwood_protocol::device::Device;
use driftwood_store::Store;

/// The copy, which no process may have open.
#[derive(clap::Args)]
pub struct Options {
    /// The phone's folder.
    folder: PathBuf,
    /// The folder of its witness.
    witness_folder: PathBuf,
}

/// Has the folder take its files' present times for the original ones.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let witness_folder = options.witness_folder.clone();
    let mut store = Store::open(&options.folder, driftwood_store::Options { witness_folder })?;
    // A commit would have the witness vouch for a folder that it does not.
    if store.start().vouched {
        Device::note_birthmark(store.birthmark(), &mut store);
        store.commit()?;
    }
    Ok(())
}
