//! The lengths in `SET`s that a device has been sent, or has written.
//!
//! A write to a set is the next length of its key's history, so one that counted on from less than the
//! device has seen would do nothing. These copies outlast the downloads, however those are dropped or
//! damaged. They are never shown, and no check claims them.
//!
//! A key is stored as a number. If two collide, a write counts on from the longer history, and still has its effect.
//! Cost: two to ten bytes a key, and up to twice that if it changes, until its day closes. A write reads a 256th of its set's.

mod shelf;

use std::collections::BTreeMap;

use driftwood_flow::{App, Holder, Key, RelationId, TallyKind, ViewShape};
use driftwood_lattice::{Lattice, Level};
use xxhash_rust::xxh3::xxh3_64;

use self::shelf::Shelf;
use super::{slice::Levels, update::bound_key};
use crate::{
    Storage,
    download::{DownloadError, Item, Piece},
    storage::{Space, require},
    stored,
};

/// How keys are numbered and stored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Form {
    /// By their hashes.
    Hashed,
    /// By the integers that they end in, as gaps. That shows the keys, so it is not for a slice's.
    Dense,
}

/// By the numbers of their keys.
type Lengths = BTreeMap<u64, Level>;

/// Keeps those of `levels` that are of sets in one of the `apps`.
pub(crate) fn keep<'a>(
    disk: &mut dyn Storage,
    apps: [&App; 2],
    levels: impl IntoIterator<Item = (&'a (RelationId, Key), &'a Level)>,
) {
    let (mut shelves, mut forms) = (BTreeMap::<_, BTreeMap<u8, Lengths>>::new(), BTreeMap::new());
    for ((set, key), level) in levels {
        let Some(app) = apps.iter().find(|app| is_set(app, *set)) else { continue };
        let best = *forms.entry(*set).or_insert_with(|| Form::best_for(apps, *set));
        let place = |form: Form| form.place(app, *set, key);
        if let Some((shelf, bucket, number)) = place(best).or_else(|| place(Form::Hashed)) {
            let lengths = shelves.entry(shelf).or_default().entry(bucket).or_default();
            lengths.entry(number).or_default().merge(level);
        }
    }
    shelves.into_iter().for_each(|(shelf, buckets)| shelf.keep(disk, buckets));
}

/// Where there is no room for those: keeps the longest of each set, which then stands for all its keys.
pub(super) fn keep_longest(disk: &mut dyn Storage, apps: [&App; 2], levels: &Levels) {
    let mut sets = BTreeMap::<_, Level>::new();
    levels.iter().for_each(|((set, _), level)| _ = sets.entry(*set).or_default().merge(level));
    for (set, level) in sets.into_iter().filter(|it| apps.iter().any(|app| is_set(app, it.0))) {
        let level = level.joined(&longest(disk, set));
        disk.put(&longest_key(set), &stored::encode(&level));
    }
}

fn longest(disk: &mut dyn Storage, set: RelationId) -> Level {
    let record = disk.get(&longest_key(set));
    record.and_then(|it| require(stored::decode(&it).ok(), "set", disk)).unwrap_or_default()
}

/// Present while some download may have lengths of which there is no copy.
pub(crate) fn uncopied_key() -> Vec<u8> {
    Space::Device.key(&[b"uncopied"])
}

fn longest_key(set: RelationId) -> Vec<u8> {
    Space::Device.key(&[b"longest", &set.0.to_be_bytes()])
}

/// Keeps those that `piece` brings. It is of `relation`, as the first of the `apps` defines it.
pub(super) fn keep_from_piece(
    disk: &mut dyn Storage,
    apps @ [app, _]: [&App; 2],
    relation: RelationId,
    piece: &Piece<'_>,
) -> Result<(), DownloadError> {
    if !app.variables_of(relation).into_iter().any(|it| is_set(app, it)) {
        return Ok(());
    }
    let (shape, mut levels) = (ViewShape::of(app, relation).expect("it is held"), Levels::new());
    piece.visit_without_removed_dots(|item| {
        if let Item::Bound { tally, key, level } = item
            && is_set(app, tally)
            && let Some(key) = bound_key(&shape, tally, key)
        {
            levels.entry((tally, key)).or_default().merge(&level);
        }
    })?;
    keep(disk, apps, &levels);
    Ok(())
}

/// What is kept for `key`: the bottom, if nothing is or `tally` is no set.
pub(crate) fn get(disk: &mut dyn Storage, app: &App, tally: RelationId, key: &Key) -> Level {
    if !is_set(app, tally) {
        return Level::default();
    }
    let of_any_key = longest(disk, tally);
    let kept = Form::ALL.into_iter().filter_map(|form| {
        let (shelf, bucket, number) = form.place(app, tally, key)?;
        Some(shelf.get(disk, bucket, number))
    });
    kept.fold(of_any_key, |longest, level| longest.joined(&level))
}

/// Erases the lengths of the days that `holder` has closed.
pub(super) fn erase_closed(disk: &mut dyn Storage, holder: &Holder) {
    for form in Form::ALL {
        shelf::erase_if(disk, form, |set, day| holder.has_closed(set, day.as_slice()));
    }
}

fn is_set(app: &App, tally: RelationId) -> bool {
    app.get(tally).is_some_and(|it| it.tally_kind() == Some(TallyKind::Set) && !it.is_local())
}

impl Form {
    const ALL: [Self; 2] = [Self::Hashed, Self::Dense];

    fn best_for(apps: [&App; 2], set: RelationId) -> Self {
        let slices_it = |app: &App| {
            app.relations().any(|(id, _)| app.is_sliced(id) && app.variables_of(id).contains(&set))
        };
        if apps.into_iter().any(slices_it) { Self::Hashed } else { Self::Dense }
    }

    /// The shelf, the bucket and the number of `key`, if this form can have it.
    fn place(self, app: &App, set: RelationId, key: &Key) -> Option<(Shelf, u8, u64)> {
        let (number, spread) = match self {
            Self::Hashed => [xxh3_64(&stored::encode(key)); 2].into(),
            Self::Dense => {
                let (last, start) = key.split_last()?;
                let number = xxh3_64(&stored::encode(&start)).wrapping_add_signed(last.as_int()?);
                // Neighbours share a bucket, so that their gaps are small.
                (number, xxh3_64(&(number >> 8).to_le_bytes()))
            }
        };
        let day = key.first().filter(|_| app[set].is_partitioned()).cloned();
        Some((Shelf { form: self, set, day }, spread as u8, number))
    }

    fn read(self, disk: &mut dyn Storage, name: &[u8]) -> Lengths {
        let Some(record) = disk.get(name) else { return Lengths::new() };
        let lengths = match self {
            Self::Hashed => stored::decode(&record).map(|hashes: Vec<_>| {
                hashes.into_iter().map(|(hash, level)| (u64::from_le_bytes(hash), level)).collect()
            }),
            Self::Dense => stored::decode(&record).map(|gaps: Vec<_>| {
                let step = |number: &mut u64, (gap, up)| {
                    *number = number.wrapping_add(gap);
                    Some((*number, Level { up, down: 0 }))
                };
                gaps.into_iter().scan(0, step).collect()
            }),
        };
        require(lengths.ok(), "set", disk).unwrap_or_default()
    }

    fn write(self, disk: &mut dyn Storage, name: &[u8], lengths: Lengths) {
        let hash = |(number, level): (u64, Level)| (number.to_le_bytes(), level);
        let gap = |before: &mut u64, (number, level): (u64, Level)| {
            Some((number - std::mem::replace(before, number), level.up))
        };
        let record = match self {
            Self::Hashed => stored::encode(&BTreeMap::from_iter(lengths.into_iter().map(hash))),
            Self::Dense => stored::encode(&Vec::from_iter(lengths.into_iter().scan(0, gap))),
        };
        disk.put(name, &record);
    }
}
