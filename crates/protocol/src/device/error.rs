//! Why a device turns a call down.

use driftwood_flow::{EditError, Relation, TallyOpError};

use crate::{OpenError, download::DownloadError};

/// Why a device turned a call down. Each name is that of the variable or view.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeviceError {
    /// Only a tally takes such a write.
    #[error("a device cannot write `{0}` so: it is not a counter, set, flag, maximum or minimum")]
    NotATally(String),
    /// Only a table that devices write takes their rows.
    #[error("a device cannot write rows of `{0}`: that takes a table WITH (writers = 'devices')")]
    NotForDevices(String),
    /// The row does not suit its table, or is not there to update.
    #[error(transparent)]
    Row(#[from] EditError),
    /// The role may not write the tally.
    #[error("this role may not write `{0}`; use another token, or GRANT INSERT in the SQL file")]
    MayNotWrite(String),
    /// A policy on the tally does not let the token write this key.
    #[error("a policy on `{0}` does not let this token write that key; check the token's claims")]
    AgainstPolicy(String),
    /// Only a write that edges have declined, or that is in doubt, can be discarded.
    #[error("this write is neither refused nor waiting nor in doubt, so it cannot be discarded")]
    NotDeclined,
    /// The role may not read the relation.
    #[error("this role may not read `{0}`; use another token, or GRANT SELECT in the SQL file")]
    MayNotRead(String),
    /// The tally is declared `WITH (export = 'only')`.
    #[error(
        "`{0}` has export = 'only', so no edge or device holds it; read it where it is exported to"
    )]
    OnlyExported(String),
    /// The key is of a day that the tally no longer keeps.
    #[error(
        "that day of `{0}` is closed, so its values are no longer held; only an export has them"
    )]
    DayClosed(String),
    /// An edge was asked for a tally that is declared `LOCAL`.
    #[error("`{0}` is local: each device has its own, which no edge can read or write")]
    Local(String),
    /// No time zone is so far from UTC.
    #[error("{0} minutes is no offset from UTC; give one from -1080 to 1080")]
    NoSuchOffset(i32),
    /// The key does not suit the tally, for this reason.
    #[error("this is no key of `{0}`: {1}")]
    WrongKey(String, String),
    /// The operation does not suit the tally.
    #[error("`{0}`: {1}")]
    WrongOperation(String, TallyOpError),
    /// All that was added to this key of a `PN_COUNTER`, or all that was taken, would not fit a `BIGINT`.
    #[error("this key of `{0}` cannot count that far in that direction; use another key")]
    CounterFull(String),
    /// One call is beyond the SQL file's limits, or fits in no batch. It could not count whole.
    #[error(
        "this is more than one write may add to `{0}`, so none of it is saved; add it in smaller \
         parts, each within the grant's max_amount and max_keys, 50,000 operations and about 1 MB"
    )]
    OverLimit(String),
    /// The cluster's SQL file shares no variable with the device's.
    #[error("the cluster runs another application; check the edges' addresses, and the SQL file")]
    OtherApp,
    /// An edge's reply does not answer the request.
    #[error("the edge's reply does not answer the request; try another edge")]
    WrongReply,
    /// A piece of a view cannot be used.
    #[error(transparent)]
    Download(#[from] DownloadError),
    /// What is on disk cannot be used.
    #[error(transparent)]
    Disk(#[from] OpenError),
}

impl DeviceError {
    /// Refuses to read what nothing in the cluster holds.
    pub fn unless_live(relation: &Relation) -> Result<(), Self> {
        if relation.is_live() { Ok(()) } else { Err(Self::OnlyExported(relation.name.clone())) }
    }
}

/// Why no sync can make a device current. Its writes, and its other subscriptions, still go through.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    /// The token's role is in no grant.
    #[error("the application grants nothing to the role `{0}`; use a token with another role")]
    UnknownRole(String),
    /// A subscription is to something that the role has no right to, or that the cluster lacks.
    #[error(
        "the cluster's SQL file does not let the role `{role}` read `{relation}`; \
         unsubscribe, use another token, or apply a file that grants it"
    )]
    MayNotRead {
        /// The token's role.
        role: String,
        /// The name of the variable or view.
        relation: String,
    },
}
