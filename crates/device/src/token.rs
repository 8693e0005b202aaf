//! What a device reads from its own token. Only edges check the signature and the expiry.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_flow::{App, Claims};
use driftwood_protocol::{Issuers, LedgerId, device::Identity};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::Error;

/// A bearer token, and who it says the bearer is.
#[derive(Clone)]
pub struct Token {
    /// As it is sent.
    pub text: String,
    /// What it says.
    pub identity: Identity,
}

#[derive(Deserialize)]
struct Registered {
    sub: String,
    role: Option<String>,
    #[serde(default)]
    iss: Value,
    #[serde(default)]
    aud: Value,
    #[serde(default)]
    home: Value,
}

impl Token {
    /// `role` is for an outside issuer's token that names none.
    pub fn parse<S>(text: &str, role: Option<&str>) -> Result<Self, Error<S>> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let json = text.split('.').nth(1).and_then(|part| BASE64_URL_SAFE_NO_PAD.decode(part).ok());
        let payload: Option<Map<String, Value>> =
            json.and_then(|it| serde_json::from_slice(&it).ok());
        let wrong = |advice: &str| Error::Config(advice.into());
        if text.len() > Claims::TOKEN_BYTES_MAX {
            return Err(wrong("the token is over 16 KB; give it fewer or shorter claims"));
        }
        let not_a_token = || {
            wrong("the token is not a JWT with the claims sub and role; get one from the cluster")
        };
        let payload = payload.ok_or_else(not_a_token)?;
        let claims = Registered::deserialize(&payload).map_err(|_| not_a_token())?;
        // Edges tell the two kinds apart in the same way, and both must come to the same subject.
        let has_audience = !claims.aud.is_null() && claims.aud != Value::Array(Vec::new());
        let (subject, role) = match claims.iss.as_str().filter(|_| has_audience) {
            None => (claims.sub, claims.role.ok_or_else(not_a_token)?),
            Some(iss) => {
                let role = claims.role.or(role.map(Into::into)).ok_or_else(|| {
                    wrong("the token names no role, and the SQL file has not just one for devices; set the option `role`")
                })?;
                (Issuers::subject(iss, &claims.sub), role)
            }
        };
        let home = LedgerId(u16::deserialize(claims.home).unwrap_or(0));
        let claims = Claims::from_json(&subject, payload);
        Ok(Self {
            text: text.into(),
            identity: Identity { claims, role, home, token: text.into() },
        })
    }
}

/// The one role of `app` that writes no table and is not the operators', if it has just one.
pub fn only_device_role(app: &App) -> Option<&str> {
    let is_for_devices = |role: &&str| !app.may_write_tables(role) && *role != "operator";
    let mut roles = app.roles().into_iter().filter(is_for_devices);
    roles.next().filter(|_| roles.next().is_none())
}
