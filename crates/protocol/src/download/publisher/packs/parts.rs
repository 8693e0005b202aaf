//! Cutting the records of a pack into parts, and encoding each.

use std::{collections::VecDeque, hint::black_box};

use crate::download::{
    Request,
    format::Compressor,
    pack::PartName,
    publisher::{feed::Feed, selection::SelectedRecord},
};

/// Rows shrink to about so many tenths, and the more of them together, the better.
const ROW_TENTHS: usize = 4;

/// The parts, one after another and not yet encrypted, and their names but for the hashes. `records`
/// are in the order of their steps. `None` if some part would be larger than any piece may be.
pub(super) fn write(
    feed: &Feed,
    mut records: &[SelectedRecord],
    part_bytes: usize,
) -> Option<(Vec<u8>, VecDeque<PartName>)> {
    let mut removed_dots = feed.removed_dots.encode(None, None, usize::MAX).0.concat();
    let record_bytes: usize = records.iter().map(SelectedRecord::len).sum();
    let (mut pack, mut parts) =
        (Vec::with_capacity(removed_dots.len() + record_bytes), VecDeque::new());
    let mut compressor = Compressor::new();
    loop {
        let removed_dots = std::mem::take(&mut removed_dots);
        let count = count_in_part(records, part_bytes.saturating_sub(removed_dots.len()));
        let own = records.split_off(..count).expect("they were counted");
        // The records lie all over their logs. A loop that only reads them lets the misses overlap.
        black_box(own.iter().fold(0, |all, record| all ^ record.bytes[0][0]));
        let start = pack.len();
        let own = own.iter().map(|record| (record.shape, record.bytes));
        compressor.compress(&feed.codebook, &removed_dots, own, &mut pack)?;
        let bytes =
            u32::try_from(pack.len() - start).ok().filter(|&it| it <= Request::PIECE_BYTES_MAX)?;
        let next_step = records.first().map(|record| record.step);
        parts.push_back(PartName { hash: [0; 16], bytes, next_step });
        if next_step.is_none() {
            return Some((pack, parts));
        }
    }
}

/// How many of `records` fill `room_bytes`. A part has whole steps, so that another edge can go on from its end.
fn count_in_part(records: &[SelectedRecord], room_bytes: usize) -> usize {
    let (mut count, mut value_bytes, mut row_bytes) = (0, 0, 0);
    for step in records.chunk_by(|a, b| a.step == b.step) {
        let bytes = if step[0].is_value() { &mut value_bytes } else { &mut row_bytes };
        *bytes += step.iter().map(SelectedRecord::len).sum::<usize>();
        count += step.len();
        if value_bytes + row_bytes * ROW_TENTHS / 10 >= room_bytes {
            break;
        }
    }
    count
}
