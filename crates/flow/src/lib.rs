//! What is derived: convergent, incremental dataflow.

mod app;
mod budget;
mod calendar;
mod claims;
mod expr;
mod graph;
mod holder;
mod inputs;
mod joins;
mod operators;
mod optimise;
mod plan;
mod query;
mod read;
mod replica;
mod rows;
mod slice;
mod sql;
mod tally_kind;
pub mod typed;
mod upgrade;
mod value;
mod view;
mod why;

pub use app::{
    App, AppError, ByRelation, Column, Concurrent, Definition, Draft, Export, Grant, Limits, Merge,
    Policy, Relation, RelationId, Right, WriteCheck,
};
pub use budget::{Budget, Spent};
pub use calendar::{Calendar, Retention};
pub use claims::Claims;
pub use expr::{BinaryOp, Builtin, Claim, Expr, Function, TimeField, TypeError, UnaryOp};
pub use graph::DenseMap;
pub use holder::{Holder, Shortfall, Withheld};
pub use inputs::{Author, Catalog, Edit, EditError, PageStart};
pub use joins::{JoinCheck, JoinName, LargeJoin};
pub use plan::{Aggregate, Outline, OutlineNode, Plan, SortKey, TooLarge};
pub use query::{Gathered, Query, QueryError};
pub use read::{Bookmark, Changes, Rows, Snapshot, Step};
pub use replica::Replica;
pub use rows::{Generated, Generator, RowWrite};
pub use slice::{Born, Member, SliceDelta, SliceHold, SliceName, SliceWatch, Slices};
pub use sql::{SqlError, closest};
pub use tally_kind::{Combine, TallyKind, TallyOp, TallyOpError};
pub use upgrade::{Change, Clash, ViewSignature};
pub use value::{
    Blob, Date, Key, Numeric, ParseValueError, Physical, Precision, Real, Row, Timestamp, Type,
    Uuid, Value, abbreviate,
};
pub use view::{
    Content, Derivation, Edition, Likeness, Need, Signature, Support, ViewShape, ViewState,
    ViewStateError,
};
pub use view::{Excerpt, Judge, Memberships, Preview, Previewed, Wanted, read_ahead};
pub use why::{Reason, Trail, Why};
