//! Which wire message each kind of [`Message`] is.

use driftwood_wire::edge::{self as proto, envelope::Message as Kind};

use crate::{
    WireError,
    edge::{
        clients::{GrowthMessage, LookupMessage},
        message::Message,
        repair::RepairMessage,
    },
    wire::{
        Wire,
        fields::{defaulted, maybe_opaque, needed, opaque, read, write},
    },
};

impl Wire for Message {
    type Proto = Option<Kind>;

    fn to_wire(&self) -> Self::Proto {
        Some(match self {
            Self::Hello(it) => Kind::Hello(write(it)),
            Self::News(it) => Kind::News(write(it)),
            Self::Want(it) => Kind::Want(write(it)),
            Self::Edits { edits, earlier } => Kind::Edits(proto::Edits {
                edits: write(edits),
                earlier: defaulted::write(earlier),
            }),
            Self::Unlogged => Kind::Unlogged(proto::Empty {}),
            Self::Offer(session, batches) => {
                Kind::Offer(proto::Offer { session: write(session), batches: write(batches) })
            }
            Self::Have(session, holdings) => {
                Kind::Have(proto::Have { session: write(session), holdings: write(holdings) })
            }
            Self::Pact(ledger, message) => {
                Kind::Pact(proto::Pact { ledger: write(ledger), message: write(message) })
            }
            Self::Report(it) => Kind::Report(write(it)),
            Self::Compare(digests) => Kind::Compare(proto::Compare { digests: write(digests) }),
            Self::Totals(totals) => Kind::Totals(proto::Totals { totals: write(totals) }),
            Self::Levels { hops, levels } => {
                Kind::Levels(proto::Levels { hops: write(hops), levels: opaque::write(levels) })
            }
            Self::Ask(it) => Kind::Ask(write(it)),
            Self::Answer(it) => Kind::Answer(write(it)),
            Self::Page { nonce, page, has_answer } => Kind::Page(proto::PageOfAnswer {
                nonce: write(nonce),
                page: write(page),
                has_answer: write(has_answer),
            }),
            Self::Piece(it) => Kind::Piece(write(it)),
            Self::Arrived(it) => Kind::Arrived(write(it)),
            Self::WantCharter => Kind::WantCharter(proto::Empty {}),
            Self::Charter(it) => Kind::Charter(write(it)),
            Self::DiskIncarnations { disk_incarnations, is_reply } => {
                Kind::DiskIncarnations(proto::DiskIncarnations {
                    disk_incarnations: opaque::write(disk_incarnations),
                    is_reply: write(is_reply),
                })
            }
            Self::RollCall(it) => Kind::RollCall(write(it)),
            Self::Absences(absences, edits) => Kind::Absences(proto::AbsencesToNote {
                absences: needed::write(absences),
                edits: defaulted::write(edits),
            }),
            Self::Noted(it) => Kind::Noted(write(it)),
            Self::WantHello => Kind::WantHello(proto::Empty {}),
            Self::Summary(ledger, page) => Kind::Summary(proto::SummaryToKeep {
                ledger: write(ledger),
                page: needed::write(page),
            }),
            Self::SummaryKept { ledger, position, is_kept } => {
                Kind::SummaryKept(proto::SummaryKept {
                    ledger: write(ledger),
                    position: needed::write(position),
                    is_kept: write(is_kept),
                })
            }
            Self::Marks(ledger, message) => {
                Kind::Marks(proto::Marks { ledger: write(ledger), message: write(message) })
            }
            Self::Gathered(it) => Kind::Gathered(write(it)),
            Self::Challenge(it) => Kind::Challenge(write(it)),
            Self::Echo(it) => Kind::Echo(write(it)),
            Self::WantCounted(batch, digests) => Kind::WantCounted(proto::WantCounted {
                batch: needed::write(batch),
                digests: write(digests),
            }),
            Self::Counted(batch, totals) => {
                Kind::Counted(proto::Counted { batch: needed::write(batch), totals: write(totals) })
            }
            Self::Growth(GrowthMessage::Ask { account, price_ms, nonce }) => {
                Kind::GrowthAsk(proto::GrowthAsk {
                    account: needed::write(account),
                    price_ms: write(price_ms),
                    nonce: write(nonce),
                })
            }
            Self::Growth(GrowthMessage::Answer { nonce, wait_ms }) => {
                Kind::GrowthAnswer(proto::GrowthAnswer {
                    nonce: write(nonce),
                    wait_ms: write(wait_ms),
                })
            }
            Self::KeepBounds(batch, bounds) => Kind::KeepBounds(proto::KeepBounds {
                batch: needed::write(batch),
                bounds: needed::write(bounds),
            }),
            Self::KeepTotals(batch, node, totals) => Kind::KeepTotals(proto::KeepTotals {
                batch: needed::write(batch),
                node: write(node),
                totals: opaque::write(totals),
            }),
            Self::TotalsKept(it) => Kind::TotalsKept(write(it)),
            Self::Lookup(LookupMessage::Ask { nonce, query }) => {
                Kind::LookupAsk(proto::LookupAsk {
                    nonce: write(nonce),
                    query: needed::write(query),
                })
            }
            Self::Lookup(LookupMessage::Answer { nonce, totals, has_all_cells }) => {
                Kind::LookupAnswer(proto::LookupAnswer {
                    nonce: write(nonce),
                    totals: write(totals),
                    has_all_cells: write(has_all_cells),
                })
            }
            Self::Stamps(stamps) => Kind::Stamps(proto::Stamps { stamps: write(stamps) }),
            Self::StampsKept(names) => Kind::StampsKept(proto::StampsKept { names: write(names) }),
            Self::OrphanedTotals(it) => Kind::OrphanedTotals(it.clone()),
            Self::Evidence(it) => Kind::Evidence(it.clone()),
            Self::Repair(RepairMessage::Alert) => Kind::RepairAlert(proto::Empty {}),
            Self::Repair(RepairMessage::Ask { nonce, election }) => {
                Kind::RepairAsk(proto::RepairAsk {
                    nonce: write(nonce),
                    election: maybe_opaque::write(election),
                })
            }
            Self::Repair(RepairMessage::Answer { nonce, election, health }) => {
                Kind::RepairAnswer(proto::RepairAnswer {
                    nonce: write(nonce),
                    election: maybe_opaque::write(election),
                    health: needed::write(health),
                })
            }
            Self::SpoolAsk(it) => Kind::SpoolAsk(write(it)),
            Self::SpoolPage(it) => Kind::SpoolPage(write(it)),
            Self::Unknown => return None,
        })
    }

    fn from_wire(kind: Self::Proto) -> Result<Self, WireError> {
        Ok(match kind.ok_or(WireError::Unknown)? {
            Kind::Hello(it) => Self::Hello(read(it)?),
            Kind::News(it) => Self::News(read(it)?),
            Kind::Want(it) => Self::Want(read(it)?),
            Kind::Edits(it) => {
                Self::Edits { edits: read(it.edits)?, earlier: defaulted::read(it.earlier)? }
            }
            Kind::Unlogged(_) => Self::Unlogged,
            Kind::Offer(it) => Self::Offer(read(it.session)?, read(it.batches)?),
            Kind::Have(it) => Self::Have(read(it.session)?, read(it.holdings)?),
            Kind::Pact(it) => Self::Pact(read(it.ledger)?, read(it.message)?),
            Kind::Report(it) => Self::Report(read(it)?),
            Kind::Compare(it) => Self::Compare(read(it.digests)?),
            Kind::Totals(it) => Self::Totals(read(it.totals)?),
            Kind::Levels(it) => {
                Self::Levels { hops: read(it.hops)?, levels: opaque::read(it.levels)? }
            }
            Kind::Ask(it) => Self::Ask(read(it)?),
            Kind::Answer(it) => Self::Answer(read(it)?),
            Kind::Page(it) => Self::Page {
                nonce: read(it.nonce)?,
                page: read(it.page)?,
                has_answer: read(it.has_answer)?,
            },
            Kind::Piece(it) => Self::Piece(read(it)?),
            Kind::Arrived(it) => Self::Arrived(read(it)?),
            Kind::WantCharter(_) => Self::WantCharter,
            Kind::Charter(it) => Self::Charter(read(it)?),
            Kind::DiskIncarnations(it) => Self::DiskIncarnations {
                disk_incarnations: opaque::read(it.disk_incarnations)?,
                is_reply: read(it.is_reply)?,
            },
            Kind::RollCall(it) => Self::RollCall(read(it)?),
            Kind::Absences(it) => {
                Self::Absences(needed::read(it.absences)?, defaulted::read(it.edits)?)
            }
            Kind::Noted(it) => Self::Noted(read(it)?),
            Kind::WantHello(_) => Self::WantHello,
            Kind::Summary(it) => Self::Summary(read(it.ledger)?, needed::read(it.page)?),
            Kind::SummaryKept(it) => Self::SummaryKept {
                ledger: read(it.ledger)?,
                position: needed::read(it.position)?,
                is_kept: read(it.is_kept)?,
            },
            Kind::Marks(it) => Self::Marks(read(it.ledger)?, read(it.message)?),
            Kind::Gathered(it) => Self::Gathered(read(it)?),
            Kind::Challenge(it) => Self::Challenge(read(it)?),
            Kind::Echo(it) => Self::Echo(read(it)?),
            Kind::WantCounted(it) => Self::WantCounted(needed::read(it.batch)?, read(it.digests)?),
            Kind::Counted(it) => Self::Counted(needed::read(it.batch)?, read(it.totals)?),
            Kind::GrowthAsk(it) => Self::Growth(GrowthMessage::Ask {
                account: needed::read(it.account)?,
                price_ms: read(it.price_ms)?,
                nonce: read(it.nonce)?,
            }),
            Kind::GrowthAnswer(it) => Self::Growth(GrowthMessage::Answer {
                nonce: read(it.nonce)?,
                wait_ms: read(it.wait_ms)?,
            }),
            Kind::KeepBounds(it) => {
                Self::KeepBounds(needed::read(it.batch)?, needed::read(it.bounds)?)
            }
            Kind::KeepTotals(it) => {
                Self::KeepTotals(needed::read(it.batch)?, read(it.node)?, opaque::read(it.totals)?)
            }
            Kind::TotalsKept(it) => Self::TotalsKept(read(it)?),
            Kind::LookupAsk(it) => Self::Lookup(LookupMessage::Ask {
                nonce: read(it.nonce)?,
                query: needed::read(it.query)?,
            }),
            Kind::LookupAnswer(it) => Self::Lookup(LookupMessage::Answer {
                nonce: read(it.nonce)?,
                totals: read(it.totals)?,
                has_all_cells: read(it.has_all_cells)?,
            }),
            Kind::Stamps(it) => Self::Stamps(read(it.stamps)?),
            Kind::StampsKept(it) => Self::StampsKept(read(it.names)?),
            Kind::OrphanedTotals(it) => Self::OrphanedTotals(it),
            Kind::RepairAlert(_) => Self::Repair(RepairMessage::Alert),
            Kind::RepairAsk(it) => Self::Repair(RepairMessage::Ask {
                nonce: read(it.nonce)?,
                election: maybe_opaque::read(it.election)?,
            }),
            Kind::RepairAnswer(it) => Self::Repair(RepairMessage::Answer {
                nonce: read(it.nonce)?,
                election: maybe_opaque::read(it.election)?,
                health: needed::read(it.health)?,
            }),
            Kind::SpoolAsk(it) => Self::SpoolAsk(read(it)?),
            Kind::SpoolPage(it) => Self::SpoolPage(read(it)?),
            Kind::Evidence(it) => Self::Evidence(it),
        })
    }
}
