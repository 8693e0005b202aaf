//! The first sixteen bytes of some values, in a form that sorts as they do.
//!
//! To compare two rows is to follow a pointer to each, and another to each text. An index that keeps this
//! beside each row follows none in most steps of a search.
//!
//! Invariant: lesser values never have a greater abbreviation. Unequal ones may have the same.

use driftwood_lattice::table::Abbreviation;

use super::{Physical, Value};

const BYTES: usize = size_of::<Abbreviation>();
/// Each type has so many first bytes. An integer's tells its sign and its length.
const TAGS: u8 = 20;

/// That of a row or a key.
pub fn abbreviate(values: &[Value]) -> Abbreviation {
    // A value that begins within the abbreviation has room to end beyond it.
    let (mut bytes, mut at) = ([0; 2 * BYTES + 2], 0);
    for value in values {
        let tag = 1 + value.type_of().map_or(0, |ty| 1 + TAGS * ty as u8);
        bytes[at] = tag;
        at += 1;
        let rest = &mut bytes[at..];
        at += match value.physical() {
            // Its text does not sort as it does.
            _ if matches!(value, Value::Numeric(_)) => BYTES,
            Physical::Null => 0,
            Physical::Bool(value) => {
                bytes[at - 1] += u8::from(value);
                0
            }
            Physical::Int(number) => {
                let magnitude = if number < 0 { !number } else { number };
                let length = 8 - magnitude.leading_zeros() / 8;
                let digits = number.cast_unsigned().unbounded_shl(64 - 8 * length);
                rest[..8].copy_from_slice(&digits.to_be_bytes());
                bytes[at - 1] += if number < 0 { 8 - length } else { 9 + length } as u8;
                length as usize
            }
            Physical::Real(real) => {
                let bits = real.get().to_bits();
                let ordered = if real.get() < 0.0 { !bits } else { bits | 1 << 63 };
                rest[..8].copy_from_slice(&ordered.to_be_bytes());
                8
            }
            Physical::Text(text) => put_string(text.as_bytes(), rest),
            Physical::Bytes(string) => put_string(string, rest),
        };
        if at >= BYTES {
            break;
        }
    }
    let words = bytes.as_chunks().0;
    (u64::from_be_bytes(words[0]), u64::from_be_bytes(words[1]))
}

/// A zero ends a string. One within it is followed by a byte above every tag. Returns how much is written.
fn put_string(string: &[u8], out: &mut [u8]) -> usize {
    let mut at = 0;
    for &byte in string {
        if at >= BYTES {
            break;
        }
        out[at] = byte;
        if byte == 0 {
            at += 1;
            out[at] = u8::MAX;
        }
        at += 1;
    }
    at + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Type;

    #[test]
    fn lesser_values_never_have_a_greater_abbreviation() {
        let integers = (0..64).step_by(4).flat_map(|bits| [(1 << bits) - 1, 1 << bits]);
        let integers = integers.chain([i64::MAX]).flat_map(|it| [it, !it]).map(Value::Int);
        let reals = [f64::MIN, -1.5, -1e-300, 0.0, 1e-300, 1.5, f64::MAX].map(Value::from);
        let ends = ["", "\0", "\0\0", "\0\u{1}", "\u{1}", "a", "\u{10ffff}"];
        let texts = [0, 6, 13, 14, 15].map(|len| ends.map(|end| "a".repeat(len) + end));
        let texts = texts.as_flattened().iter().map(|it| Value::from(it.as_str()));
        let strings = [&[][..], &[0], &[0; 20], &[0, 255], &[255], &[255; 20]].map(Value::from);
        let numbers = ["-10", "-9.5", "9.5", "10"].map(|it| Type::Numeric.parse(it).unwrap());
        let others = Type::all().map(Type::example).chain([Value::Null, true.into()]);
        let values = integers.chain(reals).chain(texts).chain(strings).chain(numbers).chain(others);

        let values = Vec::from_iter(values);
        let mut rows = vec![Vec::new()];
        for first in &values {
            rows.push(vec![first.clone()]);
            rows.extend(values.iter().map(|second| vec![first.clone(), second.clone()]));
        }
        rows.sort();
        for pair in rows.windows(2) {
            assert!(abbreviate(&pair[0]) <= abbreviate(&pair[1]), "{pair:?}");
        }
    }

    #[test]
    fn it_tells_apart_the_keys_of_one_team() {
        let [a, b] = ["0123456a", "0123456b"].map(|id| abbreviate(&["north".into(), id.into()]));
        assert!(a < b);
    }
}
