//! The read tokens that stand for all that a client has read and written.
//!
//! Usually there is one. A read brings it, and gets one that stands for both. A write's token
//! stands only for that write, so the edge is asked to join the two. An edge that is behind cannot,
//! and a write must not fail for that: the old token is then set aside, and joined before a read.
//!
//! Invariant: no token is forgotten in silence.

use crate::{
    Error,
    api::{ReadTokenReply, ReadTokenRequest},
    endpoint::Endpoint,
};

/// Beyond this many, reads fail until the caller forgets them.
const SET_ASIDE_MAX: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct Tokens {
    latest: Option<String>,
    /// The edge that gave `latest`, which need not be asked to reach it.
    issuer: String,
    set_aside: Vec<String>,
    /// That of a stream's last event, which stands for all its events.
    streamed: Option<String>,
    has_overflowed: bool,
}

impl Tokens {
    pub fn starting_from(token: String) -> Self {
        Self { latest: Some(token), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.latest.is_none() && self.set_aside.is_empty() && self.streamed.is_none()
    }

    /// The token that a read must bring, once `edge` has joined all the others to it.
    pub fn for_read(&mut self, edge: &Endpoint) -> Result<Option<String>, Error> {
        if self.has_overflowed {
            return Err(Error::TokensLost);
        }
        self.set_aside.extend(self.streamed.take());
        while let Some(other) = self.set_aside.last() {
            self.replace(edge, join(edge, other, self.latest.as_deref())?);
            self.set_aside.pop();
        }
        Ok(self.latest.clone())
    }

    /// The same, once `edge` has reached it.
    pub fn reached_by(&mut self, edge: &Endpoint) -> Result<String, Error> {
        let request =
            ReadTokenRequest { reads: Vec::new(), token: self.for_read(edge)?, also: None };
        edge.post("/v1/read-token", &request).map(|ReadTokenReply { token }| token)
    }

    /// Takes the token of a read that brought the latest one.
    pub fn replace(&mut self, edge: &Endpoint, token: String) {
        (self.latest, self.issuer) = (Some(token), edge.url.clone());
    }

    /// Whether one token stands for them all, and `edge` gave it.
    pub fn are_from(&self, edge: &Endpoint) -> bool {
        self.issuer == edge.url && self.set_aside.is_empty() && self.streamed.is_none()
    }

    pub fn note_streamed(&mut self, token: &str) {
        self.streamed = Some(token.into());
    }

    /// Gives a new edge a moment to see the rows that a write may be about.
    pub fn before_write(&mut self, edge: &Endpoint) -> Result<(), Error> {
        let Some(latest) = self.latest.as_ref().filter(|_| self.issuer != edge.url) else {
            return Ok(());
        };
        match join(edge, latest, None) {
            Err(error @ Error::Unreachable { .. }) => Err(error),
            _ => Ok(()),
        }
    }

    /// Takes a token that `edge` has just given, and that does not stand for the latest one.
    pub fn add(&mut self, edge: &Endpoint, mut token: String) {
        if let Some(latest) = self.latest.take() {
            match join(edge, &latest, Some(&token)) {
                Ok(joined) => token = joined,
                Err(_) if self.set_aside.len() < SET_ASIDE_MAX => self.set_aside.push(latest),
                Err(_) => self.has_overflowed = true,
            }
        }
        self.replace(edge, token);
    }
}

/// Waits for `edge` to reach both tokens, and gives one that stands for both.
fn join(edge: &Endpoint, token: &str, also: Option<&str>) -> Result<String, Error> {
    let (token, also) = (Some(token.into()), also.map(Into::into));
    let request = ReadTokenRequest { reads: Vec::new(), token, also };
    edge.post("/v1/read-token", &request).map(|ReadTokenReply { token }| token)
}

#[cfg(test)]
mod tests {
    use driftwood_edge::cluster::{Addresses, ClusterFolder};

    use super::*;

    #[test]
    fn tokens_that_cannot_be_joined_are_kept_and_if_too_many_fail_every_read() {
        let root = tempfile::tempdir().unwrap();
        let folder = ClusterFolder::create(&root.path().join("c"), Addresses::loopback(1).unwrap());
        let absent = Endpoint::new(&folder.unwrap().profile(String::new()).unwrap(), 0).unwrap();
        let mut tokens = Tokens::default();
        (0..=SET_ASIDE_MAX).for_each(|n| tokens.add(&absent, n.to_string()));
        assert!(matches!(tokens.for_read(&absent), Err(Error::Unreachable { .. })));
        assert_eq!(tokens.set_aside, Vec::from_iter((0..SET_ASIDE_MAX).map(|n| n.to_string())));
        tokens.add(&absent, "one more".into());
        assert!(matches!(tokens.for_read(&absent), Err(Error::TokensLost)));
    }
}
