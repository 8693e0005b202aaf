//! A place among rows, written down in a bounded number of bytes however large the row is.
//!
//! Each factor's part of the place is cut short after [`BYTES_MAX`], and then has a hash of the whole
//! beside it. Cut short, it sorts just before all the rows that start alike, so the row is found again
//! by a scan of those. If it has gone meanwhile, they are all read again, and none is missed.

use serde::{Deserialize, Serialize};

use super::{Rows, hash_row};
use crate::{Key, Row, Value};

/// Of text and bytes in one factor's part. A variable's key is never cut short.
const BYTES_MAX: usize = 1024;

/// From [`Rows::bookmark`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    /// The leading values of a row, perhaps cut short.
    pub place: Key,
    /// For each factor whose part is cut short, its number and the hash of the whole part.
    pub hashes: Vec<(usize, u64)>,
}

impl Rows<'_> {
    /// Notes `place`, the leading values of a row. The first `kept` of them are left whole.
    pub fn bookmark(&self, place: &[Value], kept: usize) -> Bookmark {
        let (mut parts, mut hashes) = (Vec::new(), Vec::new());
        for factor in 0..self.factors.len() {
            let part = self.layout.part_of(factor, place);
            parts.push(cut_short(&part, self.layout.share_of(factor, kept)));
            hashes.extend((parts[factor] != part).then(|| (factor, hash_row(&*part))));
        }
        Bookmark { place: self.place_of(&parts, place.len()), hashes }
    }

    /// The place that was noted, or one before it if its row has gone.
    pub fn find(&self, Bookmark { place, hashes }: &Bookmark) -> Key {
        let find = |(factor, rows): (usize, &super::Sorted)| {
            let short = self.layout.part_of(factor, place);
            let Some(&(_, hash)) = hashes.iter().find(|(of, _)| *of == factor) else {
                return short;
            };
            let parts = rows
                .after(short.clone(), Row::new([]))
                .map(|row| Row::new(row[..short.len()].to_vec()));
            // All up to the value that was cut is alike in a run of rows, and that value starts alike.
            let cut = short.iter().rposition(|value| *value != Value::Null).unwrap_or(0);
            let mut alike = parts.take_while(|part| starts_alike(part, &short, cut));
            alike.find(|part| hash_row(&**part) == hash).unwrap_or(short.clone())
        };
        let parts = Vec::from_iter(self.factors.iter().enumerate().map(find));
        self.place_of(&parts, place.len())
    }

    fn place_of(&self, parts: &[Row], len: usize) -> Key {
        let places = self.layout.places().iter().take(len);
        Key::new(places.map(|&(factor, place)| parts[factor][place].clone()))
    }
}

/// `part` as far as [`BYTES_MAX`] after its first `kept` values, and then nulls, which sort first.
fn cut_short(part: &[Value], kept: usize) -> Row {
    let mut room = Some(BYTES_MAX);
    let cut = |(place, value): (usize, &Value)| {
        let Some(left) = room else { return Value::Null };
        let (short, len) = match value {
            _ if place < kept => return value.clone(),
            Value::Text(text) => (text[..text.floor_char_boundary(left)].into(), text.len()),
            Value::Bytes(bytes) => (bytes[..left.min(bytes.len())].into(), bytes.len()),
            _ => (value.clone(), 0),
        };
        room = left.checked_sub(len);
        short
    };
    Row::new(part.iter().enumerate().map(cut))
}

/// Whether `part` equals `short` before the column `cut`, and there starts with its value.
fn starts_alike(part: &[Value], short: &[Value], cut: usize) -> bool {
    fn bytes(value: Option<&Value>) -> Option<&[u8]> {
        value.and_then(|it| it.as_text().map(str::as_bytes).or(it.as_bytes()))
    }
    let values = bytes(part.get(cut)).zip(bytes(short.get(cut)));
    part[..cut] == short[..cut] && values.is_some_and(|(whole, start)| whole.starts_with(start))
}
