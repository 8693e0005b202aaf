//! From storage versions 2 and 3 to version 4.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_flow::RelationId;

use crate::{EdgeId, LedgerId, Mark, OpenError, Storage, device::Homing, storage::Space, stored};

/// Before storage version 4, streams lacked their last field, `verified`. Version 2 also had two timers
/// after the homing, each of a time, a count and a flag.
pub(super) fn device_record(version: u32, disk: &mut dyn Storage) -> Result<(), OpenError> {
    type Before = (Vec<RelationId>, String);
    type Start = (LedgerId, u64, u64, Mark);
    type Stream = (Start, u64, (u64, [bool; 3], Option<Mark>));
    type Written = (u64, [BTreeMap<RelationId, [u64; 2]>; 2]);
    type Middle = ([u64; 3], Vec<(u64, u64)>, u64, Written, Homing);
    type Timers = [(u64, u8, bool); 2];
    type After = (Option<u64>, Option<u64>);
    let Some(bytes) = disk.get(&Space::Device.key(&[])) else { return Ok(()) };
    let record: Result<(Before, Vec<Stream>, Middle, After), _> = match version {
        2 => stored::decode(&bytes).map(
            |(before, streams, middle, _, after): (_, _, _, Timers, _)| {
                (before, streams, middle, after)
            },
        ),
        _ => stored::decode(&bytes),
    };
    let (before, streams, middle, after) =
        record.map_err(|_| OpenError::Damaged("record of the device"))?;
    let streams = Vec::from_iter(streams.into_iter().map(|stream @ (_, safe, _)| (stream, safe)));
    disk.put(&Space::Device.key(&[]), &stored::encode(&(before, streams, middle, after)));
    Ok(())
}

/// Before storage version 4, a sealed book's marks counted their writers' doubts in place of a hash.
pub(super) fn sealed_books(disk: &mut dyn Storage) -> Result<(), OpenError> {
    /// The number of the variant `Past::Sealed`.
    const SEALED: u32 = 4;
    let mut sealed = Vec::new();
    disk.scan(&Space::Ledgers.key(&[]), &mut |key, record| {
        if let &[_, high, low] = key
            && let Ok(((_awaited, SEALED), _)) =
                stored::decode_front::<(BTreeSet<EdgeId>, u32)>(record)
        {
            sealed.push([high, low]);
        }
    });
    for ledger in sealed {
        let prefix = Space::Marks.key(&[&ledger]);
        let mut marks = Vec::new();
        disk.scan(&prefix, &mut |key, record| {
            marks.push(key.last_chunk::<16>().copied().zip(stored::decode(record).ok()));
        });
        for mark in marks {
            let (writer, Mark { seq, chain: doubts }) = mark.ok_or(OpenError::Damaged("ledger"))?;
            disk.put(&[&prefix[..], &writer].concat(), &stored::encode(&Mark { seq, chain: 0 }));
            if doubts > 0 {
                let key = Space::Ledgers.key(&[&ledger, b"d", &writer]);
                disk.put(&key, &stored::encode(&u64::from(doubts)));
            }
        }
    }
    Ok(())
}
