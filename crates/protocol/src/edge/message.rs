//! Everything that edges say to each other. Any message may be lost, repeated or overtaken.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftwood_lattice::{Dot, DotSet};
use driftwood_wire::{Features, edge::Accounts};

use super::{
    catch_up::Credit,
    clients::{GrowthMessage, LookupMessage},
    currency::Lead,
    disk_incarnations::DiskIncarnations,
    edits::{DeferredStamp, Holdings, Missing, Page},
    gather::Gathered,
    incarnation_history::Forebears,
    ledger::{
        FoldedAnswer, FoldedAsk, Holding, MarksMessage, Offered, PactMessage, Position, Summary,
        SummaryAsk, SummaryPage,
    },
    links::{Places, Session, Silent, TieNews, TiedCells},
    outage::Progress,
    own_adds::Bounds,
    quorum::{Absences, LastingNote},
    repair::RepairMessage,
    roll_call::CallStage,
    spool::{SpoolAsk, SpoolPage},
    tree::{Buckets, Entries, Node, Report, Watch},
};
use crate::{
    Charter, LedgerId,
    batch::{Batch, BatchId},
};

#[derive(Debug)]
pub(super) struct Envelope {
    /// Changes whenever the sender starts, and with it whatever the sender was known to hold.
    pub run: u64,
    /// The [`era`](Charter::era) of the sender's charter.
    pub era: u64,
    /// What the sender understands.
    pub features: Features,
    pub message: Message,
    pub places: Places,
    pub resting: Option<Resting>,
    pub ties: TieNews,
}

/// Says that a message's totals count batches which are not known to be on three disks, but are on the receiver's.
#[derive(Debug)]
pub(super) struct Resting {
    /// The receiver's run that has them.
    pub run: u64,
    /// Those that it may not have yet.
    pub enclosed: Vec<Batch>,
    /// Release 0.1.0 names none, and may mean any.
    pub names_ledgers: bool,
    /// The ledgers of those that are short of three disks even with the receiver's.
    pub ledgers: Vec<LedgerId>,
}

#[derive(Debug)]
pub(super) enum Message {
    Hello(Hello),

    /// "I have these edits."
    News(DotSet),
    /// "Send me these edits."
    Want(DotSet),
    /// Encoded catalog deltas, and the edits that must be merged before them.
    Edits {
        edits: Vec<Bytes>,
        earlier: DotSet,
    },
    /// "Some of what you want has left my log, or needs my totals: [`Message::Ask`] for it."
    Unlogged,

    /// "I hold these batches. Do you?"
    Offer(Session, Vec<Offered>),
    /// The answer to an offer, with its session.
    Have(Session, Vec<Holding>),
    /// About folding without a silent keeper.
    Pact(LedgerId, PactMessage),

    /// Totals that have changed.
    Report(Report),
    /// "Our totals differ. Here are my digests: send what does not match."
    Compare(Vec<(Node, Buckets)>),
    /// The answer to a comparison.
    Totals(Vec<(Node, Entries)>),
    /// "No keeper may have these safe levels. Show them, and pass them on over so many links."
    Levels {
        hops: u8,
        levels: Entries,
    },

    /// "This is what I have. Send the rest."
    Ask(Ask),
    Answer(Answer),
    /// "You lack more edits than an answer holds. Take these, and ask again unless the answer follows."
    Page {
        nonce: u64,
        page: Page,
        has_answer: bool,
    },

    /// Part of a long message.
    Piece(Piece),
    /// The answer to a piece.
    Arrived(Arrived),

    /// "Your charter is not one that I know."
    WantCharter,
    Charter(Box<SentCharter>),

    /// "Our epochs differ. These are the disk incarnations that I know."
    DiskIncarnations {
        disk_incarnations: DiskIncarnations,
        is_reply: bool,
    },
    /// "I have come this far."
    RollCall(CallStage),

    /// "I have left out these members. Note that, once you have these edits."
    Absences(Absences, DotSet),
    /// "These are the absences that I hold for you."
    Noted(Absences),

    /// "My disk has failed. Say hello, so that I can tell whether I am behind."
    WantHello,

    /// "Keep this, in case my ledger loses all its disks."
    Summary(LedgerId, SummaryPage),
    /// The answer. A page is not kept if the holder lacks one that it follows.
    SummaryKept {
        ledger: LedgerId,
        position: Position,
        is_kept: bool,
    },

    /// About a book that its edge has given up, and may erase once the keepers have all of it.
    Marks(LedgerId, MarksMessage),

    /// "I have the edits of these edges."
    Gathered(Gathered),

    /// "I have heard two runs in your seat. Show that you are the one that still runs."
    Challenge(Session),
    /// The answer to a challenge, with its session.
    Echo(Session),

    /// "If you have counted this batch, send the totals that do not match these digests."
    WantCounted(BatchId, Vec<(Node, Buckets)>),
    /// The answer, once it has.
    Counted(BatchId, Vec<(Node, Entries)>),

    /// About how much lasting state a subject may add.
    Growth(GrowthMessage),

    /// "No keeper has answered for this batch, and I show it thus. Keep that, in case I lose my disk."
    KeepBounds(BatchId, Bounds),
    /// "A keeper has sent me these totals for this batch. Keep them, in case I lose my disk."
    KeepTotals(BatchId, Node, Entries),
    /// The answer.
    TotalsKept(BatchId),

    /// About the totals of updates that a device's lists must reflect.
    Lookup(LookupMessage),

    /// From a retired edge: "These stamps wait for edits that I will never take. Keep them."
    Stamps(Vec<DeferredStamp>),
    /// The answer, with their names.
    StampsKept(Vec<Dot>),

    /// From release `c662031f`, which calls no add under these totals safe until its mates have answered.
    OrphanedTotals(Accounts),
    /// The answer, which vouches for each of them in full.
    Evidence(Accounts),

    /// About giving a silent edge's ledgers to others.
    Repair(RepairMessage),

    /// "I have adopted totals without their batches. Send what you still have to export."
    SpoolAsk(SpoolAsk),
    /// The answer.
    SpoolPage(SpoolPage),

    /// From a later release. It is counted and ignored, as if it had been lost.
    Unknown,
}

/// A charter on its way to another edge, which may be of a release that knows other parts.
#[derive(Debug)]
pub(super) struct SentCharter {
    /// At the receiver, the parts that it knows.
    pub charter: Charter,
    /// What the sender's hellos call the whole.
    pub digest: u64,
    /// The receiver cannot compile its SQL files, so `charter` has none.
    pub has_unreadable_sql: bool,
}

/// The heartbeat of a link.
#[derive(Debug)]
pub(super) struct Hello {
    /// The sender needs this link, so the receiver should say hello on it too.
    pub needs_you: bool,
    pub hears_you: bool,
    /// The receiver is in the sender's [quorum](super::quorum).
    pub counts_on_you: bool,
    pub charter_digest: u64,
    /// Of the edits that the sender has.
    pub edits_digest: u64,
    /// Of the totals that both hold, if the sender's have stopped changing.
    pub totals_digest: Option<u64>,
    pub watches: Vec<Watch>,
    /// The subtrees in which the sender has no contact, each with a digest of its totals.
    pub unreached: Vec<(Node, u64)>,
    pub roll_call: CallStage,
    pub progress: Progress,
    pub is_caught_up: bool,
    /// The sender has stopped catching up, but still [holds uploads](super::clients::Unjudged).
    pub lacks_rules: bool,
    pub gathered_digest: Option<u64>,
    pub silent: Silent,
    /// For each seat, the hops of a silence that `silent` does not list, or 0.
    pub more_silent: Bytes,
    /// Rounds since the sender heard of an edge that was silent, or slow to get an edit.
    pub calm: u8,
    /// For how long the sender has had some batch of a ledger that both keep, which the receiver lacks.
    pub backlog_age_ms: u64,
    /// The sender [lacks old writes](super::lag) or its mates' counts, so others should report its totals.
    pub is_backlogged: bool,
    /// The sender is a [straggler](super::links::Straggling).
    pub is_straggling: bool,
    /// The sender is not current.
    pub is_stale: bool,
    /// The sender has not refused the receiver's charter. So if it is in an earlier era, it is only late.
    pub takes_your_charter: bool,
    pub lead: Option<Lead>,
    pub date_votes: Vec<super::days::DateVotes>,
}

#[derive(Debug)]
pub(super) struct Ask {
    pub nonce: u64,
    pub charter_digest: u64,
    pub edits: Holdings,
    pub totals: Vec<(Node, Buckets)>,
    pub ledgers: Vec<FoldedAsk>,
    pub summaries: Vec<SummaryAsk>,
    /// From an edge that is catching up: "Send what you carry for my ledgers, from this batch on."
    pub carried_from: Option<BatchId>,
    /// "But not these, which I have." They are in order.
    pub held: Vec<BatchId>,
    /// How many it has after the last of those, up to as many as one question names.
    pub more_held: u32,
    /// It still takes a reply that was made [under an earlier layout](super::outdated).
    pub takes_outdated: bool,
    pub is_catching_up: bool,
    /// For a read token that is older than the recent ones.
    pub wants_all_forebears: bool,
    /// It wants only the ties, and so needs no totals but those that they stand for.
    pub is_for_ties: bool,
}

#[derive(Debug)]
pub(super) struct Answer {
    pub nonce: u64,
    pub disk_incarnation: u64,
    pub forebears: Forebears,
    pub has_more_forebears: bool,
    /// If it is not the asker's.
    pub charter: Option<Box<SentCharter>>,
    pub edits: Missing,
    /// Those of them that [follow counts](super::edits::Order).
    pub after_counts: DotSet,
    /// Those of them that must not show without the `bounds` either.
    pub after_bounds: DotSet,
    /// The sender's [ties](super::links::Ties) that the asker has not confirmed.
    pub ties: Box<DotSet>,
    /// For those of them that stand for a few cells alone.
    pub tied_cells: Vec<TiedCells>,
    /// Its totals are only of those cells, so it does not bring all that its sender has.
    pub is_for_ties: bool,
    pub totals: Vec<(Node, Entries)>,
    /// What the sender's reads see beyond those.
    pub bounds: Bounds,
    pub ledgers: Vec<FoldedAnswer>,
    pub roll_call: CallStage,
    /// For an asker that is catching up. They show whether its seat has had an edge before it.
    pub disk_incarnations: Option<DiskIncarnations>,
    pub credit: Credit,
    pub is_caught_up: bool,
    /// The sender [has](super::quorum::Quorum::vouches_for) all that its seat ever confirmed to the asker's.
    pub vouches: bool,
    /// What the asker's predecessor last told the sender.
    pub absences: Option<Absences>,
    /// A page of the batches that the sender carries for the asker's ledgers, if it asked for one.
    pub carried: Vec<Batch>,
    /// Each of them is on a disk of neither the sender nor the asker too.
    pub has_third_copies: bool,
    /// For an edge that is catching up, which may have lost its own.
    pub lasting_notes: BTreeSet<LastingNote>,
    /// Where the next page begins, if there is one.
    pub next_carried: Option<BatchId>,
    pub summaries: Vec<(LedgerId, Summary)>,
}

#[derive(Debug)]
pub(super) struct Piece {
    pub topic: Topic,
    pub parcel: u64,
    pub offset: usize,
    pub parcel_bytes: usize,
    /// Empty to ask whether all before `offset` has come.
    pub bytes: Bytes,
}

/// How much of a parcel has come.
#[derive(Debug)]
pub(super) struct Arrived {
    pub topic: Topic,
    pub parcel: u64,
    /// The bytes up to the first that is missing.
    pub received: usize,
    /// An empty piece has come, and some before it have not.
    pub has_gap: bool,
}

/// The kinds of message that can be long. One parcel of each may be under way on a link.
///
/// A second is dropped. So two messages that are each repeated once a round must not share a topic:
/// the one that comes first in the round would shut the other out for good. That goes for two of one
/// kind as well, if they are about different nodes or ledgers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    Edits,
    Report(Node),
    Totals,
    Answer,
    Page,
    Stamps,
    News,
    Charter,
    Summary(LedgerId),
    Want,
    Ask,
    DiskIncarnations,
    Absences,
    GivenUp(LedgerId),
    Gathered,
    /// Each long offer has a topic of its own.
    Offer(u64),
    Counted,
    OrphanedTotals(LedgerId),
    Evidence(LedgerId),
    Spool(LedgerId),
    Lookup,
    /// From a later release.
    Unknown {
        kind: i32,
        subject: u64,
    },
}

impl Message {
    /// `None` for messages that have a bound of their own.
    pub fn topic(&self) -> Option<Topic> {
        match self {
            Self::Edits { .. } => Some(Topic::Edits),
            Self::Report(report) => Some(Topic::Report(report.node)),
            Self::Totals(_) => Some(Topic::Totals),
            Self::Counted(..) => Some(Topic::Counted),
            Self::Lookup(message) => message.topic(),
            Self::Answer(_) => Some(Topic::Answer),
            Self::Stamps(_) => Some(Topic::Stamps),
            Self::OrphanedTotals(question) => {
                Some(Topic::OrphanedTotals(LedgerId(question.ledger as u16)))
            }
            Self::Evidence(answer) => Some(Topic::Evidence(LedgerId(answer.ledger as u16))),
            Self::Page { .. } => Some(Topic::Page),
            Self::Charter(_) => Some(Topic::Charter),
            Self::News(_) => Some(Topic::News),
            Self::Want(_) => Some(Topic::Want),
            Self::Ask(_) => Some(Topic::Ask),
            Self::DiskIncarnations { .. } => Some(Topic::DiskIncarnations),
            Self::Absences(..) => Some(Topic::Absences),
            Self::Marks(ledger, MarksMessage::Folded(_) | MarksMessage::Copy(_)) => {
                Some(Topic::GivenUp(*ledger))
            }
            Self::Summary(ledger, _) => Some(Topic::Summary(*ledger)),
            Self::Gathered(_) => Some(Topic::Gathered),
            Self::SpoolPage(page) => Some(Topic::Spool(page.ledger)),
            _ => None,
        }
    }

    /// Whether it may pass between edges of different eras. A parcel is judged once it is whole.
    pub fn is_timeless(&self) -> bool {
        matches!(self, Self::WantCharter | Self::Charter(_) | Self::Piece(_) | Self::Arrived(_))
            || matches!(self, Self::Challenge(_) | Self::Echo(_))
    }

    /// Whether it says what the sender's disk holds, and has no session in it to show since when.
    pub fn speaks_for_a_disk(&self) -> bool {
        matches!(
            self,
            Self::News(_)
                | Self::Edits { .. }
                | Self::Page { .. }
                | Self::StampsKept(_)
                | Self::Answer(_)
                | Self::Noted(_)
                | Self::Pact(..)
                | Self::Marks(..)
                | Self::SpoolPage(_)
                | Self::TotalsKept(_)
        )
    }

    /// Whether it has totals or edits that its receiver would show, and not all that the sender shows.
    pub fn shows_writes(&self) -> bool {
        match self {
            Self::Have(_, holdings) => holdings.iter().any(Holding::answers_inquiry),
            Self::Edits { .. } | Self::Report(_) | Self::Totals(_) | Self::Levels { .. } => true,
            Self::Counted(..) | Self::KeepTotals(..) | Self::KeepBounds(..) => true,
            _ => matches!(self, Self::Lookup(LookupMessage::Answer { .. })),
        }
    }

    /// Whether it is only ever sent for a client that waits.
    pub fn is_awaited(&self) -> bool {
        match self {
            Self::Offer(_, offers) => offers.iter().any(|it| matches!(it, Offered::Inquiry(_))),
            Self::Have(_, holdings) => holdings.iter().any(Holding::answers_inquiry),
            _ => matches!(self, Self::KeepTotals(..) | Self::Lookup(_) | Self::Growth(_)),
        }
    }

    pub fn is_batches(&self) -> bool {
        matches!(self, Self::Offer(..) | Self::Have(..) | Self::Marks(..))
            || matches!(self, Self::KeepTotals(..) | Self::KeepBounds(..) | Self::TotalsKept(_))
            || matches!(self, Self::SpoolAsk(_) | Self::SpoolPage(_))
            || matches!(self, Self::Piece(Piece { topic: Topic::Offer(_) | Topic::Spool(_), .. }))
    }

    /// Whether it asks for work on behalf of a device, and its sender tries again or elsewhere if no answer comes.
    pub fn is_new_work(&self) -> bool {
        matches!(self, Self::Offer(..) | Self::Lookup(LookupMessage::Ask { .. }))
    }
}
