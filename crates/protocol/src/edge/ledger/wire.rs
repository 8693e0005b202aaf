//! How what keepers and carriers say about a ledger travels.

use driftwood_wire::edge::{self as proto, marks, offered::Form, pact};

use super::recovery::given_up::Copied;
use super::{
    FoldedAnswer, FoldedAsk, Holding, MarksMessage, Offered, PactMessage, Past, Pledge, Position,
    Summary, SummaryAsk, SummaryPage, loss::twins::Admissions,
};
use crate::{
    LedgerId, Run, WireError, WriterId,
    batch::{Batch, BatchId},
    edge::Entries,
    ranges::Runs,
    wire::{
        Wire, fields,
        fields::{needed, opaque, read, write},
    },
};

fields!(Batch => proto::Batch { id: needed, chain, body, edits } unused { under });
fields!(Holding => proto::Holding {
    id: needed, on_disk, standing, folded: defaulted, is_evidence, admissions: defaulted,
    is_destroyed, is_unpublished, in_doubt, totals: maybe_opaque, is_copied,
} unused { may_be_hidden, is_undecided, under });
fields!(Admissions => proto::Admissions { of_batch, of_others });
fields!((BatchId, Runs) => proto::BatchRuns { id: needed, runs });

fields!(FoldedAsk => proto::FoldedAsk { ledger, generation, ticket, digests, at_least: opaque });
fields!(FoldedAnswer => proto::FoldedAnswer {
    ledger, generation, ticket, pledge, behind, differs, marks: opaque, totals: opaque,
    doubts: opaque, lost_totals: opaque, doubts_by_writer: opaque, applied: opaque, is_in_doubt, past,
} unused { unproven });

fields!(SummaryAsk => proto::SummaryAsk { ledger, updates: defaulted });
fields!((LedgerId, Summary) => proto::LedgerSummary { ledger, summary: opaque });
fields!(SummaryPage => proto::SummaryPage { position: needed, follows, marks, totals });
fields!((u128, Entries) => proto::SummaryTotals { updates: defaulted, totals: opaque });
fields!(Position => proto::Position { log, number, buckets });

impl Wire for BatchId {
    type Proto = proto::BatchId;

    fn to_wire(&self) -> Self::Proto {
        let Self { ledger, writer, after, last, digest } = *self;
        let writer = needed::write(&writer.0);
        proto::BatchId { ledger: write(&ledger), writer, after, last, digest: write(&digest) }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        let proto::BatchId { ledger, writer, after, last, digest } = proto;
        let writer = WriterId(needed::read(writer)?);
        Ok(Self { ledger: read(ledger)?, writer, after, last, digest: read(digest)? })
    }
}

impl Wire for Runs {
    type Proto = <Vec<Run> as Wire>::Proto;

    fn to_wire(&self) -> Self::Proto {
        self.iter().map(|run| run.to_wire()).collect()
    }

    fn from_wire(runs: Self::Proto) -> Result<Self, WireError> {
        runs.into_iter().map(Run::from_wire).collect()
    }
}

impl Wire for Offered {
    type Proto = proto::Offered;

    fn to_wire(&self) -> Self::Proto {
        let form = match self {
            Self::Id(id) => Form::Id(write(id)),
            Self::Batch(batch) => Form::Batch(write(batch)),
            Self::Admitted(batch, runs) => {
                Form::Admitted(proto::Admitted { batch: needed::write(batch), runs: write(runs) })
            }
            Self::Inquiry(batch) => Form::Inquiry(write(batch)),
            Self::Held(id) => Form::Held(write(id)),
            Self::Durable(id) => Form::Durable(write(id)),
        };
        proto::Offered { form: Some(form) }
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(match proto.form.ok_or(WireError::Unknown)? {
            Form::Id(id) => Self::Id(read(id)?),
            Form::Batch(batch) => Self::Batch(read(batch)?),
            Form::Admitted(it) => Self::Admitted(needed::read(it.batch)?, read(it.runs)?),
            Form::Inquiry(batch) => Self::Inquiry(read(batch)?),
            Form::Held(id) => Self::Held(read(id)?),
            Form::Durable(id) => Self::Durable(read(id)?),
        })
    }
}

impl Wire for PactMessage {
    type Proto = Option<pact::Message>;

    fn to_wire(&self) -> Self::Proto {
        Some(match *self {
            Self::Wish => pact::Message::Wish(proto::Empty {}),
            Self::Parting(it) => pact::Message::Parting(it),
            Self::Parted(it) => pact::Message::Parted(it),
            Self::YouAreBehind(it) => pact::Message::YouAreBehind(it),
            Self::Covered(it) => pact::Message::Covered(it),
        })
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(match proto.ok_or(WireError::Unknown)? {
            pact::Message::Wish(_) => Self::Wish,
            pact::Message::Parting(it) => Self::Parting(it),
            pact::Message::Parted(it) => Self::Parted(it),
            pact::Message::YouAreBehind(it) => Self::YouAreBehind(it),
            pact::Message::Covered(it) => Self::Covered(it),
        })
    }
}

impl Wire for MarksMessage {
    type Proto = Option<marks::Message>;

    fn to_wire(&self) -> Self::Proto {
        Some(match self {
            Self::Ask { nonce, marks } => {
                marks::Message::Ask(proto::MarksAsk { nonce: *nonce, marks: opaque::write(marks) })
            }
            Self::Reached { nonce } => marks::Message::Reached(*nonce),
            Self::Want(ask) => marks::Message::Want(write(ask)),
            Self::Folded(answer) => marks::Message::Folded(write(answer)),
            Self::Copy(answer) => marks::Message::Copy(write(answer)),
            Self::Copied(Copied { nonce, lacked, held_as, lacks_entries }) => {
                marks::Message::Copied(proto::Copied {
                    nonce: *nonce,
                    lacked: opaque::write(lacked),
                    held_as: *held_as,
                    lacks_entries: *lacks_entries,
                })
            }
        })
    }

    fn from_wire(proto: Self::Proto) -> Result<Self, WireError> {
        Ok(match proto.ok_or(WireError::Unknown)? {
            marks::Message::Ask(it) => {
                Self::Ask { nonce: it.nonce, marks: opaque::read(it.marks)? }
            }
            marks::Message::Reached(nonce) => Self::Reached { nonce },
            marks::Message::Want(ask) => Self::Want(read(ask)?),
            marks::Message::Folded(answer) => Self::Folded(read(answer)?),
            marks::Message::Copy(answer) => Self::Copy(read(answer)?),
            marks::Message::Copied(it) => Self::Copied(Copied {
                nonce: it.nonce,
                lacked: opaque::read(it.lacked)?,
                held_as: it.held_as,
                lacks_entries: it.lacks_entries,
            }),
        })
    }
}

impl Wire for Pledge {
    type Proto = i32;

    fn to_wire(&self) -> i32 {
        i32::from(match self {
            Self::Pledged => proto::Pledge::Pledged,
            Self::Bound => proto::Pledge::Bound,
        })
    }

    fn from_wire(number: i32) -> Result<Self, WireError> {
        match number.try_into().or(Err(WireError::Unknown))? {
            proto::Pledge::Unspecified => Err(WireError::Malformed),
            proto::Pledge::Pledged => Ok(Self::Pledged),
            proto::Pledge::Bound => Ok(Self::Bound),
        }
    }
}

impl Wire for Past {
    type Proto = i32;

    fn to_wire(&self) -> i32 {
        i32::from(match self {
            Self::Unknown => proto::Past::Unknown,
            Self::Missing => proto::Past::Missing,
            Self::Known => proto::Past::Known,
            Self::Inherited => proto::Past::Inherited,
            Self::Sealed => proto::Past::Sealed,
        })
    }

    fn from_wire(number: i32) -> Result<Self, WireError> {
        Ok(match number.try_into().or(Err(WireError::Unknown))? {
            proto::Past::Unknown => Self::Unknown,
            proto::Past::Missing => Self::Missing,
            proto::Past::Known => Self::Known,
            proto::Past::Inherited => Self::Inherited,
            proto::Past::Sealed => Self::Sealed,
        })
    }
}
