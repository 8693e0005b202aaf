//! How the parts of hellos, questions and answers travel.

use driftwood_wire::edge as proto;

use crate::{
    WireError,
    edge::{
        catch_up::Credit,
        currency::Lead,
        gather::Gathered,
        incarnation_history::{Forebears, Revision},
        ledger::Owed,
        links::{Session, TiedCells},
        message::{Answer, Ask, Hello, Resting},
        outage::Progress,
        own_adds::Bounds,
        quorum::{Absences, LastingNote},
        repair::Health,
        roll_call::CallStage,
    },
    wire::{
        Wire, fields,
        fields::{defaulted, read, write},
    },
};

fields!(Resting => proto::Resting { run, enclosed, names_ledgers, ledgers });
fields!(Hello => proto::Hello {
    needs_you, hears_you, counts_on_you, charter_digest, edits_digest, totals_digest, watches,
    roll_call: needed, progress: needed, is_caught_up, gathered_digest, silent, more_silent, calm,
    backlog_age_ms, is_backlogged, date_votes, unreached, lead, lacks_rules, is_straggling,
    is_stale, takes_your_charter,
});
fields!(Lead => proto::Lead { heard_ago_ms, edits, updates_ms, batches, unnamed_ms, carried_ms, safe });
fields!(Owed => proto::Owed { age_ms, named, unnamed_age_ms });
fields!(Progress => proto::Progress { edits, totals: defaulted, date });
fields!(CallStage => proto::CallStage { epoch, called, completed, depth, promotions });

fields!(Ask => proto::Ask {
    nonce, charter_digest, edits: needed, totals, ledgers, summaries, carried_from, held,
    is_catching_up, wants_all_forebears, more_held, takes_outdated, is_for_ties,
});
fields!(Answer => proto::Answer {
    nonce, disk_incarnation, forebears, has_more_forebears, charter, edits, totals, bounds: needed,
    ledgers, roll_call: needed, disk_incarnations: maybe_opaque, credit: needed, is_caught_up,
    vouches, absences, carried, has_third_copies, next_carried, summaries,
    after_counts: defaulted, after_bounds: defaulted, ties: defaulted, lasting_notes,
    tied_cells, is_for_ties,
} unused { proofs });
fields!(TiedCells => proto::TiedCells { tie: needed, cells: opaque });
fields!(Revision => proto::Revision { disk_incarnation, number });
fields!(Credit => proto::Credit { hops, is_founding });
fields!(Bounds => proto::Bounds { totals, future_ledger });
fields!(Absences => proto::Absences { version, left_out });
fields!(LastingNote => proto::LastingNote { edge, left_out });
fields!(Health => proto::Health {
    disk_incarnation, may_vote, is_caught_up, alive, overdue, copied, sound, whole,
});

impl Wire for Session {
    type Proto = u64;

    fn to_wire(&self) -> u64 {
        self.0
    }

    fn from_wire(session: u64) -> Result<Self, WireError> {
        Ok(Self(session))
    }
}

impl Wire for Forebears {
    type Proto = Vec<proto::Revision>;

    fn to_wire(&self) -> Self::Proto {
        write(&self.0)
    }

    fn from_wire(revisions: Self::Proto) -> Result<Self, WireError> {
        read(revisions).map(Self)
    }
}

impl Wire for Gathered {
    type Proto = proto::Gathered;

    fn to_wire(&self) -> Self::Proto {
        let Self { disks, edges, notes, edits, digest: _ } = self;
        proto::Gathered {
            disks: write(disks),
            edges: write(edges),
            notes: write(notes),
            edits: defaulted::write(edits),
        }
    }

    fn from_wire(
        proto::Gathered { disks, edges, notes, edits }: Self::Proto,
    ) -> Result<Self, WireError> {
        let edits = defaulted::read(edits)?;
        Ok(Self {
            disks: read(disks)?,
            edges: read(edges)?,
            notes: read(notes)?,
            edits,
            digest: None,
        })
    }
}

impl Wire for u128 {
    type Proto = proto::Uint128;

    fn to_wire(&self) -> Self::Proto {
        proto::Uint128 { low: *self as u64, high: (self >> 64) as u64 }
    }

    fn from_wire(proto::Uint128 { low, high }: Self::Proto) -> Result<Self, WireError> {
        Ok(Self::from(high) << 64 | Self::from(low))
    }
}

impl Wire for [u8; 16] {
    type Proto = proto::Id;

    fn to_wire(&self) -> Self::Proto {
        let proto::Uint128 { low, high } = u128::from_le_bytes(*self).to_wire();
        proto::Id { low, high }
    }

    fn from_wire(proto::Id { low, high }: Self::Proto) -> Result<Self, WireError> {
        read(proto::Uint128 { low, high }).map(u128::to_le_bytes)
    }
}
