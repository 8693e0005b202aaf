//! How what keepers and carriers say about a ledger travels.

use driftwood_wire::edge::{self as proto, marks, offered::Form, pact};

use super::recovery::given_up::{Copied, MarksAsk};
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
        fields::{needed, read, write},
        numbered, variants,
    },
};

fields!(Batch => proto::Batch { id: needed, chain, body: uncopied, edits } unused { under });
fields!(Holding => proto::Holding {
    id: needed, on_disk, standing, folded: defaulted, is_evidence, admissions: defaulted,
    is_destroyed, is_unpublished, in_doubt, totals: maybe_opaque, is_copied, is_stranded, is_sole,
} unused { may_be_hidden, is_undecided, under });
fields!(Admissions => proto::Admissions { of_batch, of_others });
fields!((BatchId, Runs) => proto::BatchRuns { id: needed, runs });
fields!((Batch, Runs) => proto::Admitted { batch: needed, runs });
variants!(Offered => Form { Id, Batch, Admitted, Inquiry, Held, Durable, Sole } in proto::Offered.form);

fields!(FoldedAsk => proto::FoldedAsk { ledger, generation, ticket, digests, at_least: opaque });
fields!(FoldedAnswer => proto::FoldedAnswer {
    ledger, generation, ticket, pledge, behind, differs, marks: opaque, totals: opaque,
    doubts: opaque, lost_totals: opaque, doubts_by_writer: opaque, applied: opaque, is_in_doubt, past,
} unused { unproven });
numbered!(Pledge => proto::Pledge { Pledged, Bound });
numbered!(Past => proto::Past { Unknown, Missing, Known, Inherited, Sealed });

variants!(MarksMessage => marks::Message { Ask, Reached, Want, Folded, Copy, Copied });
fields!(MarksAsk => proto::MarksAsk { nonce, marks: opaque });
fields!(Copied => proto::Copied { nonce, lacked: opaque, held_as, lacks_entries });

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
