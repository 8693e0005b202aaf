//! What has become of a write, as far as the state of its key tells.
//!
//! A state has no list of the writes that it has beaten, so it cannot always tell whether the winner had seen one.
//! An insert says which it has replaced, where that line began, and [which devices](super::line) were last in it.

use super::{Birth, Name, Origin, RowState};
use crate::Lattice;

/// What has become of a write. A later variant is worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// The row is as the write wanted it, or for an update, one of its own cells shows.
    Stands,
    /// A write that had seen it has replaced it.
    Replaced,
    /// It is an update whose insert has not come.
    Waits,
    /// It has lost to a write that may or may not have seen it.
    Beaten,
    /// It has lost to a write that had not seen it.
    Overruled,
}

impl Origin {
    /// The tag of the insert that began the line of `name`.
    pub(super) fn root(self, name: Name) -> Option<[u8; 4]> {
        match self {
            Self::First => name.birth.map(|it| it.tag.to_le_bytes()),
            Self::After { root, .. } => root,
            Self::Awaited | Self::Old | Self::Unknown => None,
        }
    }
}

impl<V: Clone + Ord> RowState<V> {
    /// Whether to absorb `other` would gain nothing: it shows the same row, and has no further update waiting.
    pub fn has(&self, other: &Self) -> bool {
        let all = self.joined(other);
        let rank = |it: &Self| it.shown().map(|it| it.0.rank());
        let is_held = |(&name, part): (&Name, &super::Part<V>)| {
            !all.is_awaited(name) || self.covers(&Self::of(name, part.origin, part.cells.clone()))
        };
        rank(&all) == rank(self) && all.cells() == self.cells() && all.parts.iter().all(is_held)
    }

    /// What has become of one `write`, which this state [has](Self::has).
    pub fn fate_of(&self, write: &Self) -> Fate {
        let Some((row, origin)) = self.shown() else { return Fate::Waits };
        let cells = self.cells();
        let mut shows =
            write.values().map(|(id, it)| cells.get(&id).is_some_and(|own| own.1 == *it));
        let Some((name, own_origin)) = write.shown() else {
            // A form repeats the values that it has not changed, so one like value says nothing.
            let is_of_row =
                write.parts.keys().any(|it| it.birth.is_none() || it.birth == row.birth);
            let has_won =
                is_of_row && write.cells().iter().any(|(id, it)| cells.get(id) == Some(it));
            return match () {
                () if write.parts.keys().any(|&name| self.is_awaited(name)) => Fate::Waits,
                () if has_won || shows.all(|it| it) => Fate::Stands,
                () => Fate::Beaten,
            };
        };
        let is_alike = name.is_deleted() == row.is_deleted() && shows.all(|it| it);
        if is_alike || row.rank() == name.rank() {
            return Fate::Stands;
        }
        let roots = origin.root(row).zip(own_origin.root(name));
        let is_own = row.birth.map(Birth::writer) == name.birth.map(Birth::writer)
            && origin.root(row) == own_origin.root(name);
        let descends = || {
            // A first insert can only begin a line.
            if own_origin == Origin::First {
                return self.line_of(row)?.begins_before(name.birth?).then_some(false);
            }
            let is_signed = write.line_of(name)?.has(name.birth?) == Some(true);
            self.line_of(row).filter(|_| is_signed)?.has(name.birth?)
        };
        match origin {
            // An insert does not say whether it has seen the row, or its delete.
            _ if name.is_deleted() => Fate::Beaten,
            _ if row.birth == name.birth => Fate::Replaced,
            Origin::After { parent, .. } if is_own && parent < name.birth => Fate::Replaced,
            Origin::After { parent, .. } if parent == name.birth => Fate::Replaced,
            Origin::After { parent, .. } if parent < name.birth => Fate::Overruled,
            Origin::First => Fate::Overruled,
            _ if roots.is_some_and(|(ours, theirs)| ours != theirs) => Fate::Overruled,
            _ if roots.is_some() && own_origin == Origin::First => Fate::Replaced,
            _ => match descends() {
                Some(true) => Fate::Replaced,
                Some(false) => Fate::Overruled,
                None => Fate::Beaten,
            },
        }
    }

    /// Whether `name` is that of updates whose insert has not come, and might still win.
    fn is_awaited(&self, name: Name) -> bool {
        self.shown().is_none_or(|(row, _)| match name.birth {
            None => name.life > row.life,
            Some(_) => name.birth > self.latest().and_then(|it| it.0.birth),
        })
    }
}
