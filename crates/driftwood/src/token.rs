//! What a device reads from its own token. Only edges check the signature and the expiry.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_protocol::device::Identity;
use serde::Deserialize;

use crate::{Error, LedgerId};

/// A bearer token, and who it says the bearer is.
#[derive(Clone)]
pub(crate) struct Token {
    pub(crate) text: String,
    pub(crate) identity: Identity,
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    role: String,
    #[serde(default)]
    home: u16,
}

impl Token {
    pub(crate) fn parse(text: &str) -> Result<Self, Error> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let json = text.split('.').nth(1).and_then(|part| BASE64_URL_SAFE_NO_PAD.decode(part).ok());
        let Some(Claims { sub, role, home }) = json.and_then(|it| serde_json::from_slice(&it).ok())
        else {
            let advice =
                "the token is not a JWT with the claims sub and role; get one from the cluster";
            return Err(Error::Config(advice.into()));
        };
        Ok(Self {
            text: text.into(),
            identity: Identity { subject: sub, role, home: LedgerId(home) },
        })
    }
}
