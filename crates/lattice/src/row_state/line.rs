//! Which devices' inserts an insert descends from, so that each can tell whether its own was replaced unseen.
//!
//! It decides only what is reported, and never which row shows. A server asks nothing later, so its inserts
//! only pass a line on, however many they are.
//!
//! Cost: three bytes for a row that has replaced another, and about eight for each device, of the last few.

use serde::{Deserialize, Serialize};

use super::{Birth, Name, Origin, RowState};

/// The devices whose inserts led to one, which may be its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Line {
    /// The time of each writer's last, latest first.
    inserts: Vec<(u64, Writer)>,
    /// Those up to this time may be missing.
    forgotten: Option<u64>,
}

type Writer = [u8; 3];

const WRITERS_MAX: usize = 16;

fn writer_of(birth: Birth) -> Writer {
    let [_, writer @ ..] = birth.tag.to_le_bytes();
    writer
}

impl Line {
    /// That of an insert which replaces the one of this `name`, or its delete.
    pub fn after(name: Name, origin: Origin, line: Option<&Self>) -> Self {
        // A first insert is known by the root of its line.
        let forgotten = (origin != Origin::First).then(|| name.born());
        line.cloned().unwrap_or(Self { inserts: Vec::new(), forgotten })
    }

    /// Whether it has that insert, or a later one of its writer. `None` if it does not reach back so far.
    pub fn has(&self, birth: Birth) -> Option<bool> {
        let has_it = self.inserts.iter().any(|it| it.1 == writer_of(birth) && it.0 >= birth.time);
        (has_it || self.forgotten < Some(birth.time)).then_some(has_it)
    }

    /// Whether it began with an insert that is older than that one.
    pub fn begins_before(&self, birth: Birth) -> bool {
        self.forgotten.is_some_and(|it| it < birth.time)
    }

    /// The same with ages at `born` for its times, or the other way round. `None` if no writes could give it.
    pub fn mirrored(&self, born: u64) -> Option<Self> {
        let inserts =
            self.inserts.iter().map(|&(at, writer)| Some((born.checked_sub(at)?, writer)));
        let forgotten = match self.forgotten {
            Some(at) => Some(born.checked_sub(at)?),
            None => None,
        };
        let line = Self { inserts: inserts.collect::<Option<_>>()?, forgotten };
        (line.inserts.len() <= WRITERS_MAX).then_some(line)
    }
}

impl<V> RowState<V> {
    /// Has the inserts that descend from this one remember it. That is for a writer who will ask its fate later.
    pub fn sign(&mut self) {
        for (name, part) in self.parts.iter_mut().filter(|it| !it.0.is_deleted()) {
            let Some((birth, line)) = name.birth.zip(part.line.as_mut()) else { continue };
            line.inserts.retain(|it| it.1 != writer_of(birth));
            line.inserts.insert(0, (birth.time, writer_of(birth)));
            if line.inserts.len() > WRITERS_MAX {
                line.forgotten = line.forgotten.max(line.inserts.pop().map(|it| it.0));
            }
        }
    }

    /// That of an insert which has come, or of its delete.
    pub(super) fn line_of(&self, name: Name) -> Option<&Line> {
        let parts = self.parts.iter().filter(|it| it.0.birth == name.birth);
        parts.filter_map(|it| it.1.line.as_ref()).max()
    }
}
