//! A state as bytes: the row as storage version 11 wrote it, and then a *tail*, which that version skips.
//!
//! So its edges, devices and exporters read every state, and its own are those that have no tail.
//! The parts' lines follow the tail, if any has one.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Birth, Cells, Line, Name, Origin, Part, RowState};
use crate::table::ColumnId;

/// A cell's time counts from its row's birth, so that of an insert takes one byte.
#[derive(Serialize, Deserialize)]
struct PackedCell<V> {
    #[serde(with = "postcard::fixint::le")]
    column: u32,
    age: u64,
    value: V,
}

#[derive(Serialize, Deserialize)]
enum Tail<V> {
    /// The row is the only part.
    Row(Origin),
    /// It is an update of this insert.
    Update(Birth),
    /// All the parts.
    Parts(Vec<PackedPart<V>>),
}

/// A cell has no value if the row has the same in that column.
type PackedPart<V> = (Name, Origin, Vec<PackedCell<Option<V>>>);

fn pack<'a, V: 'a, P>(
    name: Name,
    cells: impl IntoIterator<Item = (ColumnId, &'a (u64, V))>,
    packed: impl Fn(ColumnId, &'a V) -> P,
) -> Vec<PackedCell<P>> {
    let pack = |(id, (time, value)): (ColumnId, &'a (u64, V))| PackedCell {
        column: id.0,
        age: time - name.born(),
        value: packed(id, value),
    };
    cells.into_iter().map(pack).collect()
}

/// `None` if no writes could give these cells.
fn unpack<V, P>(
    name: Name,
    cells: Vec<PackedCell<P>>,
    unpacked: impl Fn(ColumnId, P) -> Option<V>,
) -> Option<Cells<V>> {
    let is_sound =
        (!name.is_deleted() || cells.is_empty()) && cells.is_sorted_by(|a, b| a.column < b.column);
    let unpack = |PackedCell { column, age, value }| {
        let id = ColumnId(column);
        Some((id, (name.born().checked_add(age)?, unpacked(id, value)?)))
    };
    is_sound.then(|| cells.into_iter().map(unpack).collect())?
}

impl<V: Clone + Ord + Serialize + DeserializeOwned> RowState<V> {
    /// The bytes that are stored and sent.
    pub fn encode(&self) -> Vec<u8> {
        let of_update = || Name { life: self.life(), birth: None };
        let (row, cells) = (self.shown().map_or_else(of_update, |it| it.0), self.cells());
        let head = (row, pack(row, cells.iter().map(|(&id, &cell)| (id, cell)), |_, it| it));
        let bytes = postcard::to_stdvec(&head).expect("a row serializes");
        let is_old =
            |(name, part): (&Name, &Part<V>)| part.origin == Origin::Old || name.birth.is_none();
        if self.parts.iter().all(is_old) && Self::decode(&bytes).as_ref() == Some(self) {
            return bytes;
        }
        let packed = |(&name, part): (&Name, &'_ Part<V>)| {
            let own = part.cells.iter().map(|(&id, cell)| (id, cell));
            let is_in_head = |id, value| cells.get(&id).is_some_and(|it| &it.1 == value);
            (name, part.origin, pack(name, own, |id, it| (!is_in_head(id, it)).then(|| it.clone())))
        };
        let tail = match self.parts.iter().next().filter(|_| self.parts.len() == 1) {
            Some((_, part)) if part.origin != Origin::Awaited => Tail::Row(part.origin),
            Some((&Name { birth: Some(birth), .. }, _)) => Tail::Update(birth),
            _ => Tail::Parts(self.parts.iter().map(packed).collect()),
        };
        let bytes = postcard::to_extend(&tail, bytes).expect("a tail serializes");
        if self.parts.values().all(|it| it.line.is_none()) {
            return bytes;
        }
        self.parts.iter().fold(bytes, |bytes, (name, part)| {
            let line = part.line.as_ref().and_then(|it| it.mirrored(name.born()));
            postcard::to_extend(&line, bytes).expect("a line serializes")
        })
    }

    /// Reads what [`Self::encode`] or version 11 wrote.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ((row, cells), tail) = postcard::take_from_bytes::<(Name, _)>(bytes).ok()?;
        let cells = unpack(row, cells, |_, value| Some(value))?;
        if tail.is_empty() {
            return Some(Self::of_version_11(row, cells));
        }
        let (tail, mut lines) = postcard::take_from_bytes(tail).ok()?;
        let mut state = match tail {
            Tail::Row(origin) => Self::of(row, origin, cells),
            Tail::Update(birth) => {
                Self::of(Name { birth: Some(birth), ..row }, Origin::Awaited, cells)
            }
            Tail::Parts(parts) => {
                let value = |id, own: Option<V>| own.or_else(|| Some(cells.get(&id)?.1.clone()));
                let part = |(name, origin, packed)| {
                    Some((name, Part { origin, line: None, cells: unpack(name, packed, value)? }))
                };
                Self { parts: parts.into_iter().map(part).collect::<Option<_>>()? }
            }
        };
        for (name, part) in state.parts.iter_mut() {
            if !lines.is_empty() {
                let line: Option<Line>;
                (line, lines) = postcard::take_from_bytes(lines).ok()?;
                if let Some(line) = line {
                    part.line = Some(line.mirrored(name.born())?);
                }
            }
        }
        let is_sound = state.parts.iter().all(|(&name, part)| part.suits(name));
        state.prune();
        is_sound.then_some(state)
    }

    /// Its updates are not told from its insert, but by their times. They may yet land on another.
    fn of_version_11(row: Name, cells: Cells<V>) -> Self {
        let updates = cells.iter().filter(|it| row.birth.is_none() || it.1.0 > row.born());
        let updates = Cells::from_iter(updates.map(|(&id, cell)| (id, cell.clone())));
        let parts = [
            (
                Name { birth: None, ..row },
                Part { origin: Origin::Awaited, line: None, cells: updates },
            ),
            (row, Part { origin: Origin::Old, line: None, cells }),
        ];
        Self { parts: parts.into_iter().filter(|it| it.1.suits(it.0)).collect() }
    }
}

impl<V> Part<V> {
    /// Whether some writes could give it that `name`.
    fn suits(&self, name: Name) -> bool {
        self.cells.values().all(|it| it.0 >= name.born())
            && (self.line.is_none() || self.origin != Origin::Awaited)
            && match self.origin {
                Origin::Awaited => !name.is_deleted() && !self.cells.is_empty(),
                _ => name.life > 0 && (name.birth.is_some() || name.is_deleted()),
            }
    }
}
