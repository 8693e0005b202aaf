//! The parts of a pack in their second encoding: the numbers of their records as columns, deflated.
//!
//! ```text
//! 0            no part in the first encoding begins so, as its shapes are never empty
//! the length of what is deflated, and that:
//!   the shapes and the removed dots, as in any piece, each after its length
//!   the head of each column, and then the planes of each: see `column`
//! the bytes of the records' large values, strings and reals, as they are
//! ```
//!
//! Records go by [family](layout), and are sorted within each. A device expands a part into the first
//! encoding as it arrives, so nothing that stores or reads pieces knows of this one.
//!
//! Cost: a sort of the records. An expanded part is never larger than any piece may be.

mod column;
mod layout;
mod repeats;

use driftwood_flow::read_ahead;
use miniz_oxide::{
    deflate::core::{
        CompressionStrategy, CompressorOxide, TDEFLFlush, compress_to_output,
        create_comp_flags_from_zip_params,
    },
    inflate::decompress_to_vec_with_limit,
};

use self::{
    column::{ColumnReader, Head},
    layout::{Layouts, Slot},
    repeats::Repeats,
};
use super::{
    Codebook, Numbers,
    varint::{self, Reader, Source},
};
use crate::download::{
    DownloadError::{self, Malformed},
    Request,
};

const MARK: u8 = 0;

const PART_BYTES_MAX: usize = Request::PIECE_BYTES_MAX as usize;

/// A shorter plane shares its Huffman code with its short neighbours, since a code takes room too.
const OWN_CODE_BYTES_MIN: usize = 48;

/// Compresses parts. It has some hundred KB of tables, so use one for a whole pack.
pub struct Compressor(Box<CompressorOxide>);

impl Compressor {
    pub fn new() -> Self {
        // Columns have runs and common bytes, but few other repeats, and to search for those is slow.
        let flags = create_comp_flags_from_zip_params(2, -15, CompressionStrategy::RLE as i32);
        Self(Box::new(CompressorOxide::new(flags)))
    }

    /// Appends a part with these `records`, each with its shape, to `out`. `None` if it would expand to more than a piece may hold.
    pub fn compress<'a>(
        &mut self,
        codebook: &Codebook,
        removed_dots: &[u8],
        records: impl Iterator<Item = (u32, [&'a [u8]; 2])> + Clone,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let (mut used, mut record_bytes) = (Numbers::default(), 0);
        for (shape, [own, tail]) in records.clone() {
            used.insert(shape);
            record_bytes += own.len() + tail.len();
        }
        let shapes = codebook.encode(&used);
        let layouts = Layouts::read(&shapes).expect("a codebook's shapes are whole");
        let Split { columns, rest } = Split::new(&layouts, records.map(|(_, bytes)| bytes))
            .expect("a codebook's records fit its shapes");

        let (mut heads, mut planes) = (Vec::new(), Vec::new());
        columns.into_iter().for_each(|numbers| column::encode(numbers, &mut heads, &mut planes));
        planes.splice(..0, [delimited(&shapes), delimited(removed_dots), heads]);
        let expanded_bytes =
            start_of_part(&shapes, removed_dots, record_bytes).len() + record_bytes;
        if expanded_bytes.max(planes.iter().map(Vec::len).sum()) > PART_BYTES_MAX {
            return None;
        }
        out.push(MARK);
        out.append(&mut delimited(&self.deflate(&planes)));
        rest.into_iter().for_each(|bytes| out.extend_from_slice(bytes));
        Some(())
    }

    fn deflate(&mut self, planes: &[Vec<u8>]) -> Vec<u8> {
        let mut out = Vec::new();
        self.0.reset();
        for (place, plane) in planes.iter().enumerate() {
            let flush = match planes.get(place + 1).map(|next| next.len().max(plane.len())) {
                None => TDEFLFlush::Finish,
                Some(OWN_CODE_BYTES_MIN..) => TDEFLFlush::NoSync,
                Some(_) => TDEFLFlush::None,
            };
            let (_, taken) = compress_to_output(&mut self.0, plane, flush, |bytes| {
                out.extend_from_slice(bytes);
                true
            });
            assert_eq!(taken, plane.len(), "only a full output stops the compressor");
        }
        out
    }
}

/// Records, taken apart.
struct Split<'a> {
    columns: Vec<Vec<u64>>,
    /// All that is not a number.
    rest: Vec<&'a [u8]>,
}

impl<'a> Split<'a> {
    fn new(
        layouts: &Layouts,
        records: impl Iterator<Item = [&'a [u8]; 2]>,
    ) -> Result<Self, DownloadError> {
        let (mut read, mut order) = (Vec::new(), vec![Vec::new(); layouts.families.len()]);
        for [own, tail] in records {
            let mut own = Reader(own);
            let layout = layouts.get(own.varint()?)?;
            own.take(layout.padding_bytes as u64)?;
            order[layout.family].push((layout.sort_key(own)?, read.len()));
            read.push((layout, own, Reader(tail)));
        }
        order.iter_mut().for_each(|family| family.sort_unstable_by_key(|&(key, _)| key));

        let (mut columns, mut rest) = (vec![Vec::new(); layouts.columns], Vec::new());
        let mut repeats = Repeats::default();
        // Loops that do nothing else let the misses of the cache overlap.
        let sorted = Vec::from_iter(order.concat().iter().map(|&(_, place)| read[place]));
        for (layout, mut own, mut tail) in
            read_ahead(sorted.into_iter(), |it| it.1.0.first().map_or(0, |&byte| byte.into()))
        {
            columns[layouts.families[layout.family].shapes_column].push(layout.place as u64);
            repeats.begin_record();
            for &slot in &layout.slots {
                let mut number_in =
                    |column: usize| own.varint().inspect(|&number| columns[column].push(number));
                let length = match slot {
                    Slot::Number { column } => number_in(column).and(Ok(0))?,
                    Slot::String { lengths } => number_in(lengths)?,
                    Slot::Bytes { length } => length,
                    Slot::Dot { actor, column, codes } => {
                        let seq = own.varint()?;
                        let code = repeats.code_of(seq);
                        columns[codes].extend(code);
                        columns[column].extend((code.unwrap_or(0) == 0).then_some(seq));
                        repeats.note(actor, seq);
                        0
                    }
                };
                if length > 0 {
                    // Only a large value has a tail, which is all of its bytes.
                    rest.push(if tail.is_empty() { &mut own } else { &mut tail }.take(length)?);
                }
            }
        }
        Ok(Self { columns, rest })
    }
}

/// Appends `part`, which is in either encoding and is not trusted, to `out` in the first.
pub fn expand(part: &[u8], out: &mut Vec<u8>) -> Result<(), DownloadError> {
    let Some(mut rest) = part.strip_prefix(&[MARK]).map(Reader) else {
        out.extend_from_slice(part);
        return Ok(());
    };
    let inflated = decompress_to_vec_with_limit(rest.postcard()?, PART_BYTES_MAX);
    let inflated = inflated.or(Err(Malformed))?;
    let mut inflated = Reader(&inflated);
    let (shapes, removed_dots): (&[u8], &[u8]) = inflated.postcard()?;
    let layouts = Layouts::read(shapes)?;
    let heads = (0..layouts.columns).map(|_| inflated.postcard());
    let heads: Vec<Head> = heads.collect::<Result<_, _>>()?;
    let columns = heads.into_iter().map(|head| ColumnReader::new(head, &mut inflated));
    let records = join(&layouts, columns.collect::<Result<_, _>>()?, rest)?;
    out.append(&mut start_of_part(shapes, removed_dots, records.len()));
    out.extend_from_slice(&records);
    Ok(())
}

/// Undoes a [`Split`].
fn join(
    layouts: &Layouts,
    mut columns: Vec<ColumnReader>,
    mut rest: Reader,
) -> Result<Vec<u8>, DownloadError> {
    let (mut records, mut repeats) = (Vec::new(), Repeats::default());
    for family in &layouts.families {
        while !columns[family.shapes_column].is_empty() {
            let place = usize::try_from(columns[family.shapes_column].read()?).ok();
            let layout = place.and_then(|place| family.layouts.get(place)).ok_or(Malformed)?;
            varint::put(&mut records, layout.code);
            records.resize(records.len() + layout.padding_bytes, 0);
            repeats.begin_record();
            for &slot in &layout.slots {
                match slot {
                    Slot::Number { column } => varint::put(&mut records, columns[column].read()?),
                    Slot::String { lengths } => {
                        let length = columns[lengths].read()?;
                        varint::put(&mut records, length);
                        records.extend_from_slice(rest.take(length)?);
                    }
                    Slot::Bytes { length } => records.extend_from_slice(rest.take(length)?),
                    Slot::Dot { actor, column, codes } => {
                        let code = if repeats.has_partner() { columns[codes].read()? } else { 0 };
                        let seq =
                            if code == 0 { columns[column].read() } else { repeats.seq_of(code) }?;
                        varint::put(&mut records, seq);
                        repeats.note(actor, seq);
                    }
                }
            }
            if records.len() > PART_BYTES_MAX {
                return Err(Malformed);
            }
        }
    }
    let is_all_read = rest.is_empty() && columns.iter().all(ColumnReader::is_empty);
    is_all_read.then_some(records).ok_or(Malformed)
}

/// What comes before the records of a part in the first encoding.
fn start_of_part(shapes: &[u8], removed_dots: &[u8], record_bytes: usize) -> Vec<u8> {
    let lengths = [shapes.len(), removed_dots.len(), 0, record_bytes];
    [&postcard::to_stdvec(&lengths).expect("lengths serialize"), shapes, removed_dots].concat()
}

fn delimited(bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    varint::put(&mut out, bytes.len() as u64);
    out.extend_from_slice(bytes);
    out
}

#[cfg(test)]
mod tests {
    use driftwood_flow::{Edition, Real, RelationId, Value};
    use driftwood_lattice::{Actor, Dot, DotSet, Level};
    use proptest::prelude::*;

    use super::*;
    use crate::download::{
        Cursor, Piece,
        format::{Header, Seen, Writer, encode_removed_dots, string},
    };

    fn number() -> impl Strategy<Value = u64> {
        prop_oneof![0..30_u64, (any::<u64>(), 0..64_u32).prop_map(|(bits, cut)| bits >> cut)]
    }

    fn value() -> impl Strategy<Value = Value> {
        prop_oneof![
            Just(Value::Null),
            any::<bool>().prop_map(Value::from),
            number().prop_map(|it| Value::from(it as i64)),
            number().prop_map(|it| Value::Real(Real::new(it as f64).unwrap())),
            ".{0,50}".prop_map(|it| Value::from(&*it)),
            prop::collection::vec(any::<u8>(), 39..41).prop_map(|it| Value::from(&it[..])),
        ]
    }

    /// All that a part in the first encoding says, sorted.
    fn said_by(part: &[u8]) -> Vec<String> {
        let relation = RelationId(1);
        let mut piece =
            postcard::to_stdvec(&Header::bare(relation, Seen::Also(DotSet::new()))).unwrap();
        expand(part, &mut piece).unwrap();
        let request = Request::first(Edition { relation, form: 0 }, Cursor::default(), 1);
        let mut said = Vec::new();
        Piece::decode(&request, &piece).unwrap().visit(|it| said.push(format!("{it:?}"))).unwrap();
        said.sort();
        said
    }

    proptest! {
        #[test]
        fn any_records_come_back_and_no_damage_makes_a_panic(
            rows in prop::collection::vec(
                (
                    prop::collection::vec(value(), 0..20),
                    prop::collection::btree_set((0..3_u64, number()), 1..7),
                ),
                0..40,
            ),
            damage in any::<(usize, u8)>(),
        ) {
            let (mut codebook, mut records, mut dead) = (Codebook::default(), Vec::new(), DotSet::new());
            for (row, dots) in &rows {
                let dots = Vec::from_iter(dots.iter().map(|&(actor, seq)| Dot { actor: Actor(actor), seq }));
                let cells = || dots.iter().copied().zip(row);
                let record = codebook.derivation(row.len() % 2, row, &dots, cells);
                for &(place, value) in &record.named {
                    records.push((codebook.value(dots[place], value), string(value).unwrap()));
                }
                let level = Level { up: dots[0].seq, down: row.len() as u64 % 2 };
                let bound = codebook.bound(RelationId(2), &row[..row.len().min(2)], level);
                let shadow = codebook.shadow(dots[0], dots[dots.len() - 1]);
                records.extend([record, bound, shadow].map(|it| (it, &[][..])));
                dead.insert(Dot { seq: 1 + row.len() as u64, ..dots[0] });
            }
            let records = records.iter().map(|(it, tail)| (it.shape, [&it.bytes[..], *tail]));
            let dead = encode_removed_dots(dead.runs(), usize::MAX).0;
            let mut part = Vec::new();
            Compressor::new().compress(&codebook, &dead, records.clone(), &mut part).unwrap();
            let mut writer = Writer::new(vec![dead]);
            records.for_each(|(shape, bytes)| writer.records.copy(shape, bytes));
            prop_assert_eq!(said_by(&part), said_by(&writer.finish_without_header(&codebook)));

            let place = damage.0 % part.len();
            part[place] ^= damage.1;
            _ = expand(&part, &mut Vec::new());
        }
    }
}
