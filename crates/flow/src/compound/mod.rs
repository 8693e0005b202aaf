//! Tallies that have several values, or one that is no plain level.
//!
//! Such a *compound* is only a way of declaring and of writing. Each of its values is an ordinary
//! tally, its *part*, and an ordinary view of the parts has the compound's name. To insert a row
//! is to write some of the parts in one call. Replication and storage know nothing else of it.

mod plan;
pub(crate) mod sketch;
mod write;

use crate::{App, Column, Precision, Relation, RelationId, TallyKind, Type};

/// A tally that is kept as its [`Part`]s.
#[derive(Clone, Debug)]
pub struct Compound {
    /// Its name, its key, and the values that an insert may give. This is no relation of the application.
    pub row: Relation,
    /// One for each column after the key.
    pub parts: Vec<Part>,
    /// What it reads as. One that is only exported has none.
    pub view: Option<RelationId>,
}

/// The tally that holds one value of a [`Compound`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// It is named `table.column`.
    pub tally: RelationId,
    /// How it stands for the value.
    pub kind: PartKind,
}

/// How a tally stands for a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartKind {
    /// As it reads.
    Plain(TallyKind),
    /// It counts in units of the number's last decimal.
    Decimal(TallyKind, Precision),
    /// A single-assignment variable: the grow-only set of all that the key has been bound to.
    Once,
    /// An estimate of how many texts differ: a maximum for each register of a HyperLogLog.
    Distinct,
}

impl PartKind {
    /// The most digits of a decimal, whose units must fit a `BIGINT`.
    pub(crate) const DIGITS_MAX: u8 = 18;

    /// The kind of its tally.
    pub fn tally_kind(self) -> TallyKind {
        match self {
            Self::Plain(kind) | Self::Decimal(kind, _) => kind,
            Self::Once => TallyKind::GrowSet,
            Self::Distinct => TallyKind::Max,
        }
    }

    /// Whether its tally has the compound's own key, so that one lookup gives the value.
    pub(crate) fn is_level(self) -> bool {
        matches!(self, Self::Plain(_) | Self::Decimal(..))
    }

    /// What an amount of 1 comes to in its tally's limits.
    pub(crate) fn unit(self) -> u64 {
        match self {
            Self::Decimal(TallyKind::Counter | TallyKind::PnCounter, it) => {
                10u64.pow(it.scale().into())
            }
            _ => 1,
        }
    }

    /// The columns that follow the compound's key in the tally for `value`. The last one names the tally.
    pub(crate) fn columns(self, value: &Column) -> Vec<Column> {
        let integer = |name: &str| Column::new(name, Type::Int);
        match self {
            Self::Plain(_) | Self::Once => vec![value.clone()],
            // The scale is in the name, so it is in the id, and whoever meets the units is told of it.
            Self::Decimal(_, it) => vec![integer(&format!("{}_e{}", value.name, it.scale()))],
            Self::Distinct => vec![integer("register"), integer(&value.name)],
        }
    }
}

impl App {
    /// Every compound, in the order of declaration.
    pub fn compounds(&self) -> &[Compound] {
        &self.compounds
    }

    /// The compound with this name.
    pub fn compound(&self, name: &str) -> Option<&Compound> {
        self.compounds.iter().find(|it| it.row.name == name)
    }

    /// The compound of which `tally` is a part, if it is one.
    pub fn compound_of(&self, tally: RelationId) -> Option<&Compound> {
        self.compounds.iter().find(|it| it.parts.iter().any(|part| part.tally == tally))
    }

    /// The columns in which a write to `name` is given. Only a compound is read in others.
    pub fn written(&self, name: &str) -> Option<&Relation> {
        self.compound(name).map(|it| &it.row).or_else(|| Some(&self[self.find(name)?]))
    }
}
