//! Living beside storage version 11, whose programs read and write the same rows.
//!
//! To those a key has *lives*: odd is present, and the later life wins whole. Within a life the later insert wins,
//! and an update lands on any insert that is older than itself. They drop all else that a state says.
//!
//! So a state keeps two winners, the *latest* by birth and the *last* by life, which as a rule are one.
//! If they differ it shows the latest, unless the last is an old insert that may have seen that.
//! Either way it shows the row in the last life, or the next, so that an old program shows the same.

use super::{Name, Origin, Part, RowState};

/// An edge of version 11 cuts its clock to whole seconds.
const OLD_CLOCK_STEP: u64 = 1000;

impl Name {
    /// Whether this is an old update, and its cell of that `time` belongs to `row`.
    pub(super) fn lands_on(self, row: Self, time: u64) -> bool {
        self.birth.is_none() && self.life == row.life && time > row.born()
    }
}

impl<V: Clone + Ord> RowState<V> {
    /// The greatest life that it has.
    pub fn life(&self) -> u64 {
        let last = self.parts.keys().next_back().map_or(0, |it| it.life);
        self.shown().map_or(last, |it| it.0.life.max(last))
    }

    /// Whether a program of version 11 has written its row, or passed that on.
    pub fn is_old(&self) -> bool {
        self.shown().is_some_and(|it| it.1 == Origin::Old)
    }

    /// The same of that row or of one that it descends from.
    pub fn has_old_root(&self) -> bool {
        self.shown().is_some_and(|(name, origin)| origin.root(name).is_none())
    }

    /// Whether an edge of version 11 may have made this state, and dropped `write` from it.
    pub fn has_outlived(&self, write: &Self) -> bool {
        self.shown().is_some_and(|it| it.1 == Origin::Old && it.0.life > write.life())
    }

    /// The insert that the row shows, or its delete.
    pub(super) fn shown(&self) -> Option<(Name, Origin)> {
        let ((latest, origin), last) = self.latest().zip(self.arrived().next_back())?;
        // An old writer's times begin again with each life, and the third is the first that follows another.
        let may_have_seen = last.0.life > 2
            && match last.1 {
                Origin::Old => {
                    origin == Origin::Old
                        || latest.is_deleted()
                        || latest.born() < last.0.born().saturating_add(OLD_CLOCK_STEP)
                }
                // A line that began with such an insert has seen the same.
                own => {
                    own.root(last.0).is_none()
                        && latest.birth != last.0.birth
                        && (origin == Origin::Old || latest.is_deleted())
                }
            };
        let life = last.0.life.checked_add((last.0.life ^ latest.life) & 1);
        Some(match life.filter(|_| latest != last.0 && !may_have_seen) {
            Some(life) => (Name { life, ..latest }, origin),
            None => last,
        })
    }

    /// One in which an old program lets an insert of this `time` beat all that its writer has seen.
    pub(super) fn life_of_insert(&self, time: u64) -> u64 {
        let life = self.life();
        match life % 2 == 1 && self.time() >= time {
            true => life.saturating_add(2),
            false => life | 1,
        }
    }

    /// Gathers the row in one part, and drops the values that it has overwritten.
    pub(super) fn tidy(&mut self) {
        let Some((row, origin)) = self.shown().filter(|_| self.parts.len() > 1) else { return };
        let cells = self.cells().into_iter().map(|(column, cell)| (column, cell.clone()));
        let cells = super::Cells::from_iter(cells);
        let (latest, line) = (self.latest().map(|it| it.0), self.line_of(row).cloned());
        let last = self.arrived().next_back().map_or(row, |it| it.0);
        self.parts.retain(|name, part| {
            if name.birth.is_none() && name.life == row.life {
                part.cells.retain(|column, cell| cells.get(column) == Some(cell));
                return !part.cells.is_empty();
            }
            if *name == last && part.origin > Origin::Old {
                part.cells.clear();
            }
            name.rank() != row.rank()
        });
        // In a later life an old insert would seem to have seen what it has not.
        let name =
            latest.filter(|it| origin == Origin::Old && it.rank() == row.rank() && row != last);
        self.parts.insert(name.unwrap_or(row), Part { origin, line, cells });
        self.prune();
    }
}
