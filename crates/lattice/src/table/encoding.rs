//! A table as bytes: each actor and heading once, and a few small numbers for each row and each update.
//!
//! Invariant: decoding is a merge into an empty table, so no bytes can break the table's rules.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use super::{
    Cell, ColumnId, Heading, Incarnation, Record, Table,
    cell::{Rank, Stamp},
    incarnation::stamps_of,
};
use crate::{ActorTable, DotSet, PackedDot};

#[derive(Serialize, Deserialize)]
struct Packed<R, V, D> {
    actors: ActorTable,
    key_len: usize,
    dead: D,
    headings: Vec<Vec<ColumnId>>,
    /// Each with the number of its heading.
    live: Vec<(PackedDot, usize, R, Vec<PackedStamp>)>,
    waiting: Vec<(PackedDot, PackedStamp, V)>,
}

type PackedStamp = (ColumnId, Rank, PackedDot);

impl<R: Record<Value: Serialize> + Serialize> Serialize for Table<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut actors = ActorTable::default();
        let pack = |actors: &mut ActorTable, s: &Stamp| (s.column, s.rank, actors.pack(s.dot));
        let (mut headings, mut live, mut waiting) = (Vec::<Vec<_>>::new(), Vec::new(), Vec::new());
        for (presence, incarnation) in self.incarnations() {
            let columns = incarnation.heading().columns();
            let heading = headings.iter().position(|known| known == columns).unwrap_or_else(|| {
                headings.push(columns.to_vec());
                headings.len() - 1
            });
            let stamps = incarnation.stamps.slice.iter().map(|s| pack(&mut actors, s)).collect();
            live.push((actors.pack(presence), heading, &incarnation.row, stamps));
        }
        for (presence, cell) in self.waiting_cells() {
            waiting.push((actors.pack(presence), pack(&mut actors, &cell.stamp), &cell.value));
        }
        let key_len = self.key_len().unwrap_or(0);
        Packed { actors, key_len, dead: &self.dead, headings, live, waiting }.serialize(serializer)
    }
}

impl<'de, R: Record<Value: Deserialize<'de>> + Deserialize<'de>> Deserialize<'de> for Table<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Packed::<R, R::Value, DotSet> { actors, key_len, dead, headings, live, waiting } =
            Packed::deserialize(deserializer)?;
        let unpack = |(column, rank, dot): PackedStamp| {
            actors.unpack::<D::Error>(dot).map(|dot| Stamp { column, rank, dot })
        };
        let mut table = Self { key_len, dead, ..Self::new() };
        let mut merging = table.merging(|_| {});
        let headings = Vec::from_iter(headings.into_iter().map(Heading::from_iter));
        // Rows that were never updated share these.
        let unstamped = Vec::from_iter(headings.iter().map(|it| stamps_of(it, &[])));
        for (presence, heading, row, stamps) in live {
            let stamps: Vec<_> = stamps.into_iter().map(unpack).collect::<Result<_, _>>()?;
            let after_key = row.values().len().checked_sub(key_len);
            let incarnation = (headings.get(heading))
                .filter(|_| stamps.is_sorted_by(|a, b| a.column < b.column))
                .map(|columns| match stamps.is_empty() {
                    true => Incarnation { row, stamps: unstamped[heading].clone() },
                    false => Incarnation::new(row, columns, &stamps),
                })
                .filter(|incarnation| Some(incarnation.columns().count()) == after_key)
                .ok_or_else(|| D::Error::custom("a row's values do not match its columns"))?;
            merging.add_incarnation(actors.unpack(presence)?, &incarnation);
        }
        for (presence, stamp, value) in waiting {
            merging.add_cells(actors.unpack(presence)?, &[Cell { stamp: unpack(stamp)?, value }]);
        }
        Ok(table)
    }
}
