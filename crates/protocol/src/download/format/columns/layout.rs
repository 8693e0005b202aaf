//! Which column each number of a record goes to. Both sides work that out from the part's shapes.
//!
//! A record's *anchor* is the dot by which it is sorted: the first of its longest run of near dots, which
//! as a rule were minted by the insert of its main row. Records of one kind whose anchors have one actor
//! are a *family*. Within it the anchors rise by little, and so does a key that was counted up.

use foldhash::HashMap;

use crate::download::{
    DownloadError::{self, Malformed},
    format::{
        record::{Kind, NEAR, Shape, Tag},
        varint::{Reader, Source},
    },
};

/// The fields beyond so many share their columns with earlier ones.
const FIELD_COLUMNS: usize = 64;

/// The layouts of all the shapes of a part.
#[derive(Default)]
pub(super) struct Layouts {
    pub families: Vec<Family>,
    /// How many columns there are.
    pub columns: usize,
    /// For each shape's number, its family and its place there.
    places: HashMap<u64, (usize, usize)>,
}

pub(super) struct Family {
    /// The column that has each record's place among `layouts`.
    pub shapes_column: usize,
    pub layouts: Vec<Layout>,
}

/// The parts of the records of one shape.
pub(super) struct Layout {
    /// The shape's number, as a record has it.
    pub code: u64,
    pub family: usize,
    /// Among the layouts of its family.
    pub place: usize,
    pub padding_bytes: usize,
    pub slots: Vec<Slot>,
    /// The anchor's slot, or the first if it has no dots.
    anchor: usize,
}

/// One part of a record, with the columns that it goes to.
#[derive(Clone, Copy)]
pub(super) enum Slot {
    Number {
        column: usize,
    },
    /// The sequence number of a dot other than the anchor, which may be a [repeat](super::repeats).
    Dot {
        actor: u32,
        column: usize,
        codes: usize,
    },
    /// A length, and so many bytes.
    String {
        lengths: usize,
    },
    Bytes {
        length: u64,
    },
}

/// What the numbers of a column have in common, beside their kind of record.
#[derive(PartialEq, Eq, Hash)]
enum Role {
    Shapes { family: usize },
    Anchors { family: usize },
    FirstFields { family: usize },
    Fields { place: usize },
    Dots { actor: u32, is_alone: bool },
    Codes,
}

/// Dots of a shape that have one sequence number between them.
struct Run {
    actor: u32,
    dots: usize,
    has_name: bool,
}

impl Layouts {
    /// Reads the shapes section of a piece.
    pub fn read(shapes: &[u8]) -> Result<Self, DownloadError> {
        let (mut bytes, mut all) = (Reader(shapes), Self::default());
        let (mut columns, mut families) = (HashMap::default(), HashMap::default());
        bytes.postcard::<Vec<(u32, driftwood_lattice::Actor)>>()?;
        while !bytes.is_empty() {
            let (code, shape): (u64, Shape) = bytes.postcard()?;
            let kind = match shape.kind {
                Kind::Value { .. } => Kind::Value { is_text: false, length: None },
                kind => kind,
            };
            let mut column = |role: Role| {
                let next = columns.len();
                *columns.entry((kind, role)).or_insert(next)
            };
            let runs = runs_of(&shape);
            let anchor = (0..runs.len()).max_by_key(|&at| (runs[at].has_name, runs[at].dots));
            let actor = anchor.map(|at| runs[at].actor);
            let family = *families.entry((kind, actor)).or_insert_with(|| {
                let shapes_column = column(Role::Shapes { family: all.families.len() });
                all.families.push(Family { shapes_column, layouts: Vec::new() });
                all.families.len() - 1
            });
            let anchor = anchor.unwrap_or(0);
            let of_run = |(at, &Run { actor, dots, .. })| match at == anchor {
                true => Slot::Number { column: column(Role::Anchors { family }) },
                false => Slot::Dot {
                    actor,
                    column: column(Role::Dots { actor, is_alone: dots == 1 }),
                    codes: column(Role::Codes),
                },
            };
            let mut slots = Vec::from_iter(runs.iter().enumerate().map(of_run));
            add_fields(&mut slots, &shape, |place| match place {
                0 => column(Role::FirstFields { family }),
                _ => column(Role::Fields { place: place % FIELD_COLUMNS }),
            });
            let (layouts, padding_bytes) =
                (&mut all.families[family].layouts, shape.padding_bytes());
            all.places.insert(code, (family, layouts.len()));
            layouts.push(Layout {
                code,
                family,
                place: layouts.len(),
                padding_bytes,
                slots,
                anchor,
            });
        }
        Ok(Self { columns: columns.len(), ..all })
    }

    /// The layout of the shape with this number.
    #[inline]
    pub fn get(&self, code: u64) -> Result<&Layout, DownloadError> {
        let &(family, place) = self.places.get(&code).ok_or(Malformed)?;
        Ok(&self.families[family].layouts[place])
    }
}

impl Layout {
    /// The number by which a record is sorted. `record` begins with its first slot.
    #[inline]
    pub fn sort_key(&self, mut record: Reader) -> Result<u64, DownloadError> {
        match self.slots.get(self.anchor) {
            Some(Slot::Number { .. }) => (0..=self.anchor).try_fold(0, |_, _| record.varint()),
            _ => Ok(0),
        }
    }
}

fn runs_of(shape: &Shape) -> Vec<Run> {
    let name = |tag: &Tag| if let Tag::Named(place) = *tag { Some(place) } else { None };
    let (name, mut runs) = (shape.fields.iter().find_map(name), Vec::new());
    for (place, code) in (0..).zip(&shape.dots) {
        runs.extend(code.checked_sub(NEAR).map(|actor| Run { actor, dots: 0, has_name: false }));
        if let Some(run) = runs.last_mut() {
            run.dots += 1;
            run.has_name |= name == Some(place);
        }
    }
    runs
}

/// Adds the slots of all that follows a record's dots. `column` gives the column for a field's place.
fn add_fields(slots: &mut Vec<Slot>, shape: &Shape, mut column: impl FnMut(usize) -> usize) {
    let ending: &[Tag] = match shape.kind {
        Kind::Bound { down, .. } => &[Tag::Natural; 2][..1 + usize::from(down)],
        Kind::Value { length: None, .. } => &[Tag::Bytes],
        Kind::Value { .. } | Kind::Derivation { .. } | Kind::Shadow => &[],
    };
    for (place, tag) in shape.fields.iter().chain(ending).enumerate() {
        slots.push(match tag {
            Tag::Null | Tag::False | Tag::True | Tag::Named(_) => continue,
            Tag::Natural | Tag::Negative | Tag::LogicalInt(_) => {
                Slot::Number { column: column(place) }
            }
            Tag::Real => Slot::Bytes { length: 8 },
            Tag::Text | Tag::Bytes | Tag::LogicalBytes(_) => {
                Slot::String { lengths: column(place) }
            }
        });
    }
    if let Kind::Value { length: Some(length), .. } = shape.kind {
        slots.push(Slot::Bytes { length });
    }
}
