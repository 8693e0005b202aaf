//! A token taken apart, and the rules of RFC 7519 and RFC 8725 for its registered claims.
//!
//! The library checks signatures. Its check of claims would parse them twice, and name no claim.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_flow as flow;
use jsonwebtoken::{Algorithm, DecodingKey};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use super::{TokenError, verified};
use crate::cluster::{Claims, LEEWAY_S};

/// Nothing in it is to be believed until [`Self::is_signed_by`] has said so.
pub(super) struct Jwt<'a> {
    pub header: Header,
    pub body: Body,
    message: &'a str,
    signature: &'a str,
}

/// Members that point to a key, such as `jku` and `jwk`, are never followed.
#[derive(Deserialize)]
pub(super) struct Header {
    pub alg: String,
    pub kid: Option<String>,
    crit: Option<Value>,
}

/// Untyped, so that a refusal can name the claim that is wrong.
#[derive(Deserialize)]
pub(super) struct Body {
    iss: Option<Value>,
    sub: Option<Value>,
    aud: Option<Value>,
    exp: Option<Value>,
    nbf: Option<Value>,
    iat: Option<Value>,
    jti: Option<Value>,
    role: Option<Value>,
    home: Option<Value>,
    #[serde(flatten)]
    others: Map<String, Value>,
}

impl<'a> Jwt<'a> {
    pub fn parse(token: &'a str) -> Result<Self, TokenError> {
        if token.len() > flow::Claims::TOKEN_BYTES_MAX {
            return Err(TokenError::TooLong);
        }
        let parts = || {
            let (message, signature) = token.rsplit_once('.')?;
            let (header, body) = message.split_once('.')?;
            Some(Self { header: object(header)?, body: object(body)?, message, signature })
        };
        let jwt = parts().ok_or(TokenError::Malformed)?;
        if jwt.header.crit.is_some() { Err(TokenError::Critical) } else { Ok(jwt) }
    }

    /// The caller chooses `algorithm` by the key, and never by the token.
    pub fn is_signed_by(&self, key: &DecodingKey, algorithm: Algorithm) -> bool {
        verified::verify(self.signature, self.message, key, algorithm)
    }
}

impl Body {
    pub fn issuer(&self) -> Result<Option<&str>, TokenError> {
        text("iss", &self.iss)
    }

    pub fn role(&self) -> Result<Option<&str>, TokenError> {
        text("role", &self.role)
    }

    pub fn issued_s(&self) -> Result<Option<u64>, TokenError> {
        date("iat", &self.iat)
    }

    /// An empty list counts: it names no audience, so nobody may accept the token.
    pub fn has_audience(&self) -> Result<bool, TokenError> {
        self.audiences().map(|_| self.aud.is_some())
    }

    pub fn audiences(&self) -> Result<Vec<&str>, TokenError> {
        let audiences = match &self.aud {
            None => Some(Vec::new()),
            Some(Value::Array(several)) => several.iter().map(Value::as_str).collect(),
            Some(one) => one.as_str().map(|one| vec![one]),
        };
        audiences
            .ok_or(TokenError::Mistyped { claim: "aud", expected: "a string or a list of them" })
    }

    /// A number of a ledger. Only the cluster's own tokens need have it right.
    pub fn home(&self) -> Result<u16, TokenError> {
        let home = self.home.as_ref().map_or(Some(0), |it| it.as_u64()?.try_into().ok());
        home.ok_or(TokenError::Mistyped { claim: "home", expected: "a ledger's number" })
    }

    /// What SQL can read of the token. `subject` is the cluster's name for its bearer.
    pub fn for_sql(&self, subject: &str) -> flow::Claims {
        let mut named = self.others.clone();
        let sub = self.sub.as_ref().filter(|sub| *sub != subject);
        for (name, value) in [("iss", self.iss.as_ref()), ("aud", self.aud.as_ref()), ("sub", sub)]
        {
            named.extend(value.map(|value| (name.to_owned(), value.clone())));
        }
        flow::Claims::from_json(subject, named)
    }

    /// Checks the types of the registered claims, and that the token's time has come.
    pub fn claims(&self, role: &str, home: u16) -> Result<Claims, TokenError> {
        self.issuer()?;
        text("jti", &self.jti)?;
        self.issued_s()?;
        let sub = text("sub", &self.sub)?.ok_or(TokenError::Missing("sub"))?;
        let exp = date("exp", &self.exp)?.ok_or(TokenError::Missing("exp"))?;
        let nbf = date("nbf", &self.nbf)?.unwrap_or(0);
        let claims = Claims { sub: sub.to_owned(), role: role.to_owned(), home, exp };
        match nbf.saturating_sub(jsonwebtoken::get_current_timestamp()) {
            ahead_s if ahead_s > LEEWAY_S => Err(TokenError::Early(ahead_s)),
            _ => Ok(claims),
        }
    }
}

fn object<T: DeserializeOwned>(part: &str) -> Option<T> {
    let json = BASE64_URL_SAFE_NO_PAD.decode(part).ok()?;
    // serde would also fill a struct from an array.
    serde_json::from_slice(&json).ok().filter(|_| json.trim_ascii_start().starts_with(b"{"))
}

fn text<'a>(claim: &'static str, value: &'a Option<Value>) -> Result<Option<&'a str>, TokenError> {
    let mistyped = TokenError::Mistyped { claim, expected: "a string" };
    value.as_ref().map(|it| it.as_str().ok_or(mistyped)).transpose()
}

/// Seconds since 1970, which may have a fraction.
fn date(claim: &'static str, value: &Option<Value>) -> Result<Option<u64>, TokenError> {
    let mistyped = TokenError::Mistyped { claim, expected: "a number of seconds since 1970" };
    value.as_ref().map(|it| it.as_f64().map(|seconds| seconds as u64).ok_or(mistyped)).transpose()
}
