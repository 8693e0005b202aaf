//! Why an edge turns a request down. A refused request changes nothing.

use crate::{EdgeId, LedgerId, WireError};

/// Why an edge turned a request down.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The bytes do not decode.
    #[error(transparent)]
    Wire(#[from] WireError),
    /// The write was made under a SQL file that this edge has not been given.
    #[error(
        "this edge lacks the SQL file that this write was made under; try another edge, or apply that file"
    )]
    BehindVersion,
    /// The stamp was prepared under a SQL file that has not reached this edge.
    #[error("this edge lacks the SQL file that the stamp was made under; try again, or elsewhere")]
    BehindStamp,
    /// The application changed while the request was on its way to the core.
    #[error("the application has just changed; try again")]
    Outdated,
    /// An update names no tally of the application, or does not suit it.
    #[error("an update does not suit any tally of this application; check its key and its amount")]
    UnknownCell,
    /// A download names no relation of the application.
    #[error("this application has no such variable or view")]
    UnknownRelation,
    /// An upload names a ledger that the edge has not heard of, and it holds too many such.
    #[error("this edge knows no ledger {0}; try another edge, or check the token's home")]
    UnknownLedger(LedgerId),
    /// The role may not read the relation of this name.
    #[error("this role may not read `{0}`; use another token, or GRANT SELECT in the SQL file")]
    MayNotRead(String),
    /// The role may not write the variable of this name.
    #[error("this role may not write `{0}`; use another token, or GRANT it in the SQL file")]
    MayNotWrite(String),
    /// A policy on the variable of this name does not let the token write some key.
    #[error("a policy on `{0}` does not let this token write that key; check the token's claims")]
    AgainstPolicy(String),
    /// More than the SQL file allows for the tally of this name.
    #[error("this adds more to `{0}` than the SQL file allows at once; send it in smaller parts")]
    OverLimit(String),
    /// The subject keeps adding as much as the SQL file allows, or new writers, or gaps.
    #[error("this subject writes faster than its role allows; try again in {wait_s} s")]
    TooFast {
        /// How long until this edge takes its writes again.
        wait_s: u64,
    },
    /// A write to the set of this name follows millions that this edge has not heard of.
    #[error("a write to `{0}` follows far more changes than this edge has seen; try again later")]
    AheadOfEdge(String),
    /// One write is too large to replicate as a unit.
    #[error("this write is too large; send it in smaller parts")]
    TooLarge,
    /// The rows of one write take more than so many megabytes.
    #[error(
        "this write is too large: as stored, its rows may take {0} MB; send it in smaller parts"
    )]
    RowsTooLarge(usize),
    /// An edit or an operation does not suit its variable, or its row is not there.
    #[error("{0}")]
    Invalid(String),
    /// The edge cannot yet be sure that its data is current.
    #[error("this edge is catching up; try another edge, or try again shortly")]
    CatchingUp,
    /// The edge has missed writes that it could not save, or cannot keep up with.
    #[error(
        "this edge is behind the others, because its disk failed or was full, or it is overloaded; try another"
    )]
    Behind,
    /// An edge that has heard from nobody may trust a key that was dropped because it leaked.
    #[error("no other edge has answered this one; start one, or replace one, and try again")]
    Unanswered,
    /// The edge did not reach a read token in time.
    #[error(
        "this edge has not yet seen all that the read token has; try again, or at another edge"
    )]
    BehindToken,
    /// Only the edge that issued a read token can show that this one has reached it.
    #[error("edge {0} issued the read token and does not answer; try again, or read without it")]
    IssuerSilent(EdgeId),
    /// The edge that issued a read token may have lost totals that it showed.
    #[error("edge {0} issued the read token and may since have lost data; read without the token")]
    IssuerReplaced(EdgeId),
    /// The request is for a keeper of this ledger.
    #[error("this edge does not keep ledger {0}; ask one that does")]
    NotAKeeper(LedgerId),
    /// Sealing would give up a ledger that may still have a disk.
    #[error("ledger {0} is not known to have lost all its disks, so it is not sealed")]
    NotDestroyed(LedgerId),
    /// Only a sealed ledger has updates in doubt.
    #[error("ledger {0} is not sealed, so nothing of it is in doubt")]
    NotSealed(LedgerId),
    /// The write is stamped for a ledger that counts nothing more.
    #[error(
        "ledger {0} lost all its disks and was sealed; if this stamp was committed before, it may \
         have been counted, and if not, prepare the write again"
    )]
    Sealed(LedgerId),
    /// The edge has retired, or another machine has its seat.
    #[error("this edge has left its cluster; use another")]
    Departed,
    /// Too many requests are waiting.
    #[error("this edge is busy; try again shortly, or at another edge")]
    Busy,
}
