//! What every reply but a success holds.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of an error. A `Retry-After` header comes with it when trying again is worthwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// What went wrong.
    pub error: ErrorDetail,
}

/// What went wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// For programs.
    pub code: ErrorCode,
    /// For people: what happened, and what to do next.
    pub message: String,
}

/// The kinds of error. Each has one HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: the request is malformed, or does not suit the schema.
    Invalid,
    /// 401: the token is missing, expired or not this cluster's.
    Unauthorized,
    /// 403: the token's role lacks the right.
    Forbidden,
    /// 404: no such route, variable or view.
    NotFound,
    /// 405: the route does not take this method.
    MethodNotAllowed,
    /// 408: the request's body did not arrive in time.
    SlowRequest,
    /// 409: the request is well formed, but does not suit what this edge holds.
    Conflict,
    /// 409: the stamp can no longer be committed, and an earlier commit of it may have counted.
    InDoubt,
    /// 410: the key is of a day that its tally has closed.
    Closed,
    /// 413: the request or its answer is too large.
    TooLarge,
    /// 429: this subject writes too fast, or holds too many connections.
    SlowDown,
    /// 503: the edge has more work than it can take.
    Overloaded,
    /// 503: the edge cannot prove its disk current, and has not yet heard from the others.
    CatchingUp,
    /// 503: the edge has not received all that the read token stands for.
    Behind,
    /// 503: the threshold was not reached in time.
    NotReached,
    /// 503: the edge is stopping, or its disk has failed.
    Unavailable,
    /// 507: the disk is full.
    DiskFull,
}
