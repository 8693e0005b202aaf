//! How transfers of edits travel. The edits themselves are opaque: see [`encoding`](super::encoding).

use driftwood_wire::edge::{self as proto, answer, page_of_answer};

use super::{
    DeferredStamp, Holdings, Missing, Page,
    transfer::{Step, Transfer},
};
use crate::{
    WireError,
    wire::{
        Wire, fields,
        fields::{defaulted, maybe_opaque, read, write},
    },
};

fields!(DeferredStamp => proto::DeferredStamp { name: needed, lacking: defaulted, edit });
fields!(Holdings => proto::Holdings { seen: defaulted, transfer });
fields!(Step => proto::Step { transfer, pages });
fields!(Transfer => proto::Transfer {
    step: needed, passed: defaulted, pass: defaulted, next: opaque, reached: defaulted,
});

impl Wire for Missing {
    type Proto = Option<answer::Edits>;

    fn to_wire(&self) -> Self::Proto {
        Some(match self {
            Self::Logged(edits) => {
                answer::Edits::Logged(proto::LoggedEdits { edits: write(edits) })
            }
            Self::State { unsettled, difference, follows } => {
                answer::Edits::State(proto::Difference {
                    unsettled: write(unsettled),
                    difference: write(difference),
                    follows: write(follows),
                })
            }
        })
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(match proto.ok_or(WireError::Unknown)? {
            answer::Edits::Logged(it) => Self::Logged(read(it.edits)?),
            answer::Edits::State(it) => Self::State {
                unsettled: read(it.unsettled)?,
                difference: it.difference,
                follows: read(it.follows)?,
            },
        })
    }
}

impl Wire for Page {
    type Proto = Option<page_of_answer::Page>;

    fn to_wire(&self) -> Self::Proto {
        Some(match self {
            Self::Logged(edits) => {
                page_of_answer::Page::Logged(proto::LoggedEdits { edits: write(edits) })
            }
            Self::Rows { rows, next, seen, follows } => page_of_answer::Page::Rows(proto::Rows {
                rows: write(rows),
                next: maybe_opaque::write(next),
                seen: defaulted::write(seen),
                follows: write(follows),
            }),
        })
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(match proto.ok_or(WireError::Unknown)? {
            page_of_answer::Page::Logged(it) => Self::Logged(read(it.edits)?),
            page_of_answer::Page::Rows(it) => Self::Rows {
                rows: it.rows,
                next: maybe_opaque::read(it.next)?,
                seen: defaulted::read(it.seen)?,
                follows: read(it.follows)?,
            },
        })
    }
}
