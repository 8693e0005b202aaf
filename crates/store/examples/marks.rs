//! Gives a stopped edge the marks of many phones that will never return, and times cold reads of them.
//!
//!     cargo run --release -p driftwood-store --example marks -- FOLDER 4000000
//!
//! It is for measuring an edge's memory and its start. Never run it on a folder that matters.

use std::{error::Error, path::Path, time::Instant};

use driftwood_protocol::Storage;
use driftwood_store::{Options, Store};
use xxhash_rust::xxh3::xxh3_128;

/// Where ledger 0 has its marks.
const MARKS: [u8; 3] = [6, 0, 0];
/// Where it may have a census of them, which must then be taken again.
const CENSUS: [u8; 4] = [5, 0, 0, b'#'];
/// 100 updates, and their hash.
const MARK: [u8; 5] = [100, 1, 2, 3, 4];
const READS: u32 = 50_000;

fn key(phone: u32) -> Vec<u8> {
    [&MARKS[..], &xxh3_128(&phone.to_le_bytes()).to_be_bytes()].concat()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a stopped edge's folder, and a number of marks".into());
    };
    let (mut store, count) = (Store::open(Path::new(folder), Options::default())?, count.parse()?);
    let mut keys = Vec::from_iter((0..count).map(key));
    keys.sort_unstable();
    keys.iter().for_each(|key| store.put(key, &MARK));
    store.delete(&CENSUS);
    store.commit()?;

    // As an edge's is.
    store.limit_cache(1024)?;
    for (what, first) in [("a known phone", 0), ("a new phone", count)] {
        let began = Instant::now();
        let found = (first..first + READS).filter_map(|phone| store.get(&key(phone))).count();
        println!("{what}: {:?} a read, {found} found", began.elapsed() / READS);
    }
    let began = Instant::now();
    (0..READS).for_each(|phone| store.scan(&key(phone), &mut |_, _| {}));
    println!("a known phone, by a scan: {:?} a read", began.elapsed() / READS);
    Ok(())
}
