//! Cutting the records of a pack into parts, and encoding each.

use std::{collections::VecDeque, hint::black_box};

use bytes::Bytes;

use crate::download::{
    PackEncoding, Request,
    format::{Codebook, Compressor, Writer},
    pack::PartName,
    publisher::{feed::Feed, selection::SelectedRecord},
};

/// The parts, one after another and not yet encrypted, and their names but for the hashes. `records`
/// are in the order of their steps. `None` if some part would be larger than any piece may be.
pub(super) fn write(
    feed: &Feed,
    mut records: &[SelectedRecord],
    encoding: PackEncoding,
    part_bytes: usize,
) -> Option<(Vec<u8>, VecDeque<PartName>)> {
    let mut removed_dots = feed.removed_dots.encode(None, None, usize::MAX).0.concat();
    let record_bytes: usize = records.iter().map(SelectedRecord::len).sum();
    let (mut pack, mut parts) =
        (Vec::with_capacity(removed_dots.len() + record_bytes), VecDeque::new());
    let mut compressor = (encoding == PackEncoding::Columns).then(Compressor::new);
    // Rows shrink to about so many tenths, and the more of them together, the better.
    let row_tenths = if compressor.is_some() { 4 } else { 5 };
    loop {
        let removed_dots = std::mem::take(&mut removed_dots);
        let count =
            count_in_part(records, part_bytes.saturating_sub(removed_dots.len()), row_tenths);
        let own = records.split_off(..count).expect("they were counted");
        // The records lie all over their logs. A loop that only reads them lets the misses overlap.
        black_box(own.iter().fold(0, |all, record| all ^ record.bytes[0][0]));
        let start = pack.len();
        match &mut compressor {
            Some(compressor) => {
                let own = own.iter().map(|record| (record.shape, record.bytes));
                compressor.compress(&feed.codebook, &removed_dots, own, &mut pack)?;
            }
            None => pack.append(&mut as_piece(&feed.codebook, removed_dots.into(), own)),
        }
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
fn count_in_part(records: &[SelectedRecord], room_bytes: usize, row_tenths: usize) -> usize {
    let (mut count, mut value_bytes, mut row_bytes) = (0, 0, 0);
    for step in records.chunk_by(|a, b| a.step == b.step) {
        let bytes = if step[0].is_value() { &mut value_bytes } else { &mut row_bytes };
        *bytes += step.iter().map(SelectedRecord::len).sum::<usize>();
        count += step.len();
        if value_bytes + row_bytes * row_tenths / 10 >= room_bytes {
            break;
        }
    }
    count
}

fn as_piece(codebook: &Codebook, removed_dots: Bytes, records: &[SelectedRecord]) -> Vec<u8> {
    let mut writer = Writer::new(vec![removed_dots]);
    let (values, rows) = records.split_at(records.partition_point(SelectedRecord::is_value));
    values.iter().for_each(|value| writer.values.copy(value.shape, value.bytes));
    writer.records.pack(rows.iter().map(|row| (row.shape, row.bytes[0])).collect(), codebook);
    writer.finish_without_header(codebook)
}
