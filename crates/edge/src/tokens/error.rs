//! Why a token is refused.

/// Why a token is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// Its time is over.
    #[error("the token has expired; get a new one")]
    Expired,
    /// Its time has not come, by so many seconds.
    #[error("the token is not valid yet: its nbf is {0} s ahead of this edge's clock")]
    Early(u64),
    /// It is forged, or another cluster's, or its key has been dropped.
    #[error("the token was not signed by this cluster, or not with a key in use; get one that was")]
    Foreign,
    /// Its subject has been shut out.
    #[error("this token's subject has been revoked; ask whoever runs the cluster")]
    Revoked,
    /// It is not a token.
    #[error(
        "the token is not a JWT: three parts in base64url, of which two are JSON objects that name nothing twice"
    )]
    Malformed,
    /// It is over the limit.
    #[error("the token is over 16 KB; give it fewer or shorter claims")]
    TooLong,
    /// It lacks a claim.
    #[error("the token has no {0}, which it needs")]
    Missing(&'static str),
    /// A claim has the wrong type.
    #[error("the token's {claim} must be {expected}")]
    Mistyped {
        /// The claim's name.
        claim: &'static str,
        /// What it should be.
        expected: &'static str,
    },
    /// Its header names another algorithm than these.
    #[error("the token's alg must be {0}")]
    Algorithm(&'static str),
    /// Its header asks for an extension.
    #[error("the token's header has crit, and edges understand no extension")]
    Critical,
    /// It has an audience, but no issuer that the cluster trusts.
    #[error(
        "the token has an aud, but its iss is no issuer that this cluster trusts. Add that with \
         `driftwood auth add`, or leave aud out of the cluster's own tokens"
    )]
    UnknownIssuer,
    /// It is meant for another service.
    #[error(
        "the token's aud does not name the audience that `driftwood auth list` shows for its issuer"
    )]
    Audience,
    /// Its issuer may not give that role.
    #[error("the token's role is not one that its issuer may give; see `driftwood auth list`")]
    Role,
    /// This edge has no such key of its issuer.
    #[error(
        "the token's kid and alg match no key that this edge has of its issuer; the key has been \
         withdrawn, or the edge has not been able to fetch it"
    )]
    UnknownKey,
    /// It names a key of its issuer, which did not sign it.
    #[error("the token was not signed by its issuer's key")]
    Forged,
}
