//! A row's state as bytes: a zero, its inserts, and its cells. Times count from a birth, so most are short.
//!
//! Storage version 11 wrote a *life* in place of the zero. Such states lie in stamped writes and at the
//! export's destination, so they are read as they are, and never rewritten.

use std::{collections::BTreeMap, fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error as _, SeqAccess, Visitor},
};

use super::{Birth, Inserter, RowState};
use crate::table::ColumnId;

/// Stands for all the writers of storage version 11.
pub(super) const OLD_INSERTER: u32 = 0;

/// What a state says of one insert.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Edited,
    Standing,
    Removed,
    Forgotten,
}

#[derive(Serialize, Deserialize)]
struct PackedBirth {
    /// Its time, less that of the one before.
    gap: u64,
    #[serde(with = "postcard::fixint::le")]
    inserter: u32,
}

#[derive(Serialize, Deserialize)]
struct PackedInserts {
    inserts: Vec<(PackedBirth, Stage)>,
    /// How far the state's time is beyond that of every birth and cell.
    lead: u64,
}

#[derive(Serialize, Deserialize)]
struct PackedCell<V> {
    #[serde(with = "postcard::fixint::le")]
    column: u32,
    /// Its time, less that of the last insert that has it.
    age: u64,
    value: V,
}

/// A bit for each insert that has a cell, so that an edit of several has its values once.
/// Up to eight inserts need one byte, which is written with no length.
type Owners = Vec<u8>;

impl<V> RowState<V> {
    fn greatest_held_time(&self) -> u64 {
        let times = |it: &Inserter<V>| it.cells.values().map(|it| it.0).fold(it.latest(), u64::max);
        self.inserters.values().map(times).fold(self.floor.time, u64::max)
    }

    fn stages(&self) -> BTreeMap<Birth, Stage> {
        let mut stages = BTreeMap::from([(self.floor, Stage::Forgotten)]);
        for (&inserter, it) in &self.inserters {
            let edited = it.cells.keys().map(|&(_, born)| (born, Stage::Edited));
            let all = edited.chain([(it.born, Stage::Standing), (it.removed, Stage::Removed)]);
            stages.extend(all.map(|(time, stage)| (Birth { time, inserter }, stage)));
        }
        stages.retain(|birth, _| birth.time > 0);
        stages
    }
}

impl<V: Serialize + Ord> Serialize for RowState<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (stages, mut cells) = (Vec::from_iter(self.stages()), BTreeMap::new());
        for (&inserter, it) in &self.inserters {
            for (&(column, born), (time, value)) in &it.cells {
                let place = stages.partition_point(|it| it.0 < Birth { time: born, inserter });
                let none = || (vec![0_u8; stages.len().div_ceil(8)], 0);
                let (owners, last) = cells.entry((column.0, *time, value)).or_insert_with(none);
                owners[place / 8] |= 1 << (place % 8);
                *last = born.max(*last);
            }
        }
        let cells = cells.into_iter().map(|((column, time, value), (owners, last))| {
            (owners, PackedCell { column, age: time.wrapping_sub(last), value })
        });
        let mut last = 0;
        let inserts = stages.iter().map(|&(Birth { time, inserter }, stage)| {
            (PackedBirth { gap: time - std::mem::replace(&mut last, time), inserter }, stage)
        });
        let lead = self.time - self.greatest_held_time();
        let inserts = PackedInserts { inserts: inserts.collect(), lead };
        if stages.len() > 8 {
            return (0_u64, inserts, Vec::from_iter(cells)).serialize(serializer);
        }
        let cells = cells.map(|(owners, cell)| (owners[0], cell));
        (0_u64, inserts, Vec::from_iter(cells)).serialize(serializer)
    }
}

fn unpack<V: Clone + Ord>(
    PackedInserts { inserts, lead }: PackedInserts,
    cells: impl IntoIterator<Item = (impl AsRef<[u8]>, PackedCell<V>)>,
) -> Option<RowState<V>> {
    let (mut state, mut births, mut time) = (RowState::default(), Vec::new(), 0_u64);
    for (PackedBirth { gap, inserter }, stage) in inserts {
        time = time.checked_add(gap).filter(|&it| it > 0)?;
        births.push(Birth { time, inserter });
        match stage {
            Stage::Edited => {}
            Stage::Standing => state.inserters.entry(inserter).or_default().born = time,
            Stage::Removed => state.inserters.entry(inserter).or_default().removed = time,
            Stage::Forgotten => state.floor = Birth { time, inserter },
        }
    }
    for (owners, PackedCell { column, age, value }) in cells {
        let bits = owners.as_ref();
        let places = (0..8 * bits.len()).filter(|place| bits[place / 8] >> (place % 8) & 1 == 1);
        let owners = places.map(|place| births.get(place)).collect::<Option<Vec<_>>>()?;
        // So a few bytes cannot stand for a great many cells.
        let last = owners.last().filter(|_| owners.len() <= RowState::<V>::INSERTERS_MAX)?;
        let (time, cell) = (last.time.wrapping_add(age), [(ColumnId(column), value)]);
        for birth in owners {
            state.inserters.entry(birth.inserter).or_default().write(birth.time, time, &cell);
        }
    }
    state.tidy();
    state.time = state.greatest_held_time().checked_add(lead)?;
    Some(state)
}

/// The life was odd while the row was present, and each delete, and each insert after one, raised it by one.
/// The inserts of each life become one, all by one inserter, and older than any that a clock has named.
fn unpack_life<V: Clone + Ord>(
    life: u64,
    birth: Option<PackedBirth>,
    cells: Vec<PackedCell<V>>,
) -> Option<RowState<V>> {
    let (mut inserter, born) = (Inserter::removed(life / 2), life.div_ceil(2));
    inserter.born = if birth.is_some() { born } else { 0 };
    let since = birth.map_or(0, |it| it.gap);
    for PackedCell { column, age, value } in cells {
        inserter.write(born, since.checked_add(age)?, &[(ColumnId(column), value)]);
    }
    let mut state =
        RowState { inserters: [(OLD_INSERTER, inserter)].into(), ..RowState::default() };
    state.tidy();
    state.time = state.greatest_held_time();
    Some(state)
}

impl<'de, V: Deserialize<'de> + Clone + Ord> Deserialize<'de> for RowState<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, EitherForm(PhantomData))
    }
}

struct EitherForm<V>(PhantomData<V>);

impl<'de, V: Deserialize<'de> + Clone + Ord> Visitor<'de> for EitherForm<V> {
    type Value = RowState<V>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the state of a row")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let state = match next(&mut parts)? {
            0 => match next::<PackedInserts, _>(&mut parts)? {
                many if many.inserts.len() > 8 => {
                    unpack(many, next::<Vec<(Owners, PackedCell<V>)>, _>(&mut parts)?)
                }
                few => unpack(few, next::<Vec<([u8; 1], PackedCell<V>)>, _>(&mut parts)?),
            },
            life => unpack_life(life, next(&mut parts)?, next(&mut parts)?),
        };
        state.ok_or_else(|| A::Error::custom("no writes could give this row"))
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| A::Error::custom("a row's state ends early"))
}
