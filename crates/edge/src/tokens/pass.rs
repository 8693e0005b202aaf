//! From a token to who its bearer is.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_protocol::{Caller, Charter, Issuer, Issuers};
use jsonwebtoken::{Algorithm, DecodingKey};

use super::{
    IssuerKeys, TokenError,
    jwt::{Body, Jwt},
    key_set::Key,
};
use crate::cluster::{ADMINISTRATOR_ROLE, Claims};

/// A token whose signature has been checked, so that judging it again is cheap.
#[derive(Clone, Debug)]
pub(crate) struct Pass {
    /// With the subject and the role as the cluster knows them.
    pub claims: Claims,
    for_sql: driftwood_flow::Claims,
    signer: Signer,
}

#[derive(Clone, Debug)]
enum Signer {
    /// This token key of the cluster's.
    Cluster(String),
    Outside {
        iss: String,
        audience: String,
        key: Arc<Key>,
    },
}

/// Checks the cluster's own tokens against one key.
pub struct TokenVerifier(DecodingKey);

impl Pass {
    pub fn new(token: &str, charter: &Charter, keys: &IssuerKeys) -> Result<Self, TokenError> {
        Self::of(&Jwt::parse(token)?, None, charter, keys)
    }

    /// Who a device was when it saved writes under `token`, which may have expired. Its issuer may have
    /// been given more roles since.
    pub fn earlier_caller(token: &str, charter: &Charter, keys: &IssuerKeys) -> Option<Caller> {
        let jwt = Jwt::parse(token).ok()?;
        let (iss, issued_s) = (jwt.body.issuer().ok()?, jwt.body.issued_s().ok()?);
        let role = iss.and_then(|iss| charter.issuers.former_default_role(iss, issued_s));
        let pass = Self::of(&jwt, role, charter, keys).ok()?;
        pass.check_trust(charter, keys).ok().map(|()| pass.caller())
    }

    /// `former_role` is for a token that names none, though its issuer has several.
    fn of(
        jwt: &Jwt,
        former_role: Option<&str>,
        charter: &Charter,
        keys: &IssuerKeys,
    ) -> Result<Self, TokenError> {
        match jwt.body.has_audience()? {
            true => Self::outside(jwt, former_role, &charter.issuers, keys),
            false => Self::own(jwt, charter),
        }
    }

    pub fn caller(&self) -> Caller {
        Caller { role: self.claims.role.clone(), claims: self.for_sql.clone() }
    }

    /// The `iss` that `token` claims, unchecked.
    pub fn claimed_issuer(token: &str) -> Option<String> {
        Some(Jwt::parse(token).ok()?.body.issuer().ok()??.to_owned())
    }

    /// Tries the newest key first. While an old one is still good, its tokens cost two checks.
    fn own(jwt: &Jwt, charter: &Charter) -> Result<Self, TokenError> {
        let verify = |key: &str| {
            let claims = TokenVerifier::new(key).ok_or(TokenError::Foreign)?.check(jwt)?;
            let for_sql = jwt.body.for_sql(&claims.sub);
            Ok(Self { claims, for_sql, signer: Signer::Cluster(key.to_owned()) })
        };
        let mut outcomes = charter.keys.token_keys().map(verify);
        let outcome = outcomes.find(|it| !matches!(it, Err(TokenError::Foreign)));
        outcome.unwrap_or_else(|| Err(TokenError::Foreign)).map_err(|error| match error {
            TokenError::Foreign | TokenError::Algorithm(_) if is_outside(jwt, charter) => {
                TokenError::Missing("aud")
            }
            error => error,
        })
    }

    fn outside(
        jwt: &Jwt,
        former_role: Option<&str>,
        issuers: &Issuers,
        keys: &IssuerKeys,
    ) -> Result<Self, TokenError> {
        let iss = jwt.body.issuer()?.ok_or(TokenError::UnknownIssuer)?;
        let issuer = issuers.get(iss).ok_or(TokenError::UnknownIssuer)?;
        let key = keys.current(iss, issuer).signer_of(jwt)?;
        if !jwt.body.audiences()?.contains(&issuer.audience.as_str()) {
            return Err(TokenError::Audience);
        }
        let role = role_of(&jwt.body, issuer, former_role)?;
        let mut claims = jwt.body.claims(role, 0)?;
        if claims.sub.is_empty() {
            // All whom the issuer failed to name would be one subject.
            return Err(TokenError::Mistyped {
                claim: "sub",
                expected: "a string that is not empty",
            });
        }
        claims.sub = Issuers::subject(iss, &claims.sub);
        let signer =
            Signer::Outside { iss: iss.to_owned(), audience: issuer.audience.clone(), key };
        Ok(Self { for_sql: jwt.body.for_sql(&claims.sub), claims, signer })
    }

    /// Whether it is good now.
    pub fn check(&self, charter: &Charter, keys: &IssuerKeys) -> Result<(), TokenError> {
        if self.claims.time_left().is_zero() {
            return Err(TokenError::Expired);
        }
        self.check_trust(charter, keys)
    }

    /// Whether it is good but for its age. That is enough to show what a device could write under it.
    fn check_trust(&self, charter: &Charter, keys: &IssuerKeys) -> Result<(), TokenError> {
        let Claims { sub, role, .. } = &self.claims;
        match &self.signer {
            Signer::Cluster(signer) if charter.keys.token_keys().any(|key| key == signer) => {}
            Signer::Cluster(_) => return Err(TokenError::Foreign),
            Signer::Outside { iss, audience, key } => {
                let issuer = charter.issuers.get(iss).ok_or(TokenError::UnknownIssuer)?;
                if issuer.audience != *audience {
                    return Err(TokenError::Audience);
                } else if role == ADMINISTRATOR_ROLE || !issuer.roles.contains(role) {
                    return Err(TokenError::Role);
                } else if !keys.current(iss, issuer).contains(key) {
                    return Err(TokenError::UnknownKey);
                }
            }
        }
        // An administrator could undo it, unless it locked them all out.
        let is_revoked = charter.revoked.contains(sub) && role != ADMINISTRATOR_ROLE;
        if is_revoked { Err(TokenError::Revoked) } else { Ok(()) }
    }
}

fn is_outside(jwt: &Jwt, charter: &Charter) -> bool {
    jwt.body.issuer().is_ok_and(|iss| iss.is_some_and(|iss| charter.issuers.get(iss).is_some()))
}

/// The role that a token claims, or else its issuer's only one.
fn role_of<'a>(
    body: &'a Body,
    issuer: &'a Issuer,
    former_role: Option<&'a str>,
) -> Result<&'a str, TokenError> {
    match (body.role()?, &issuer.roles[..]) {
        (Some(role), _) => Ok(role),
        (None, [only]) => Ok(only),
        (None, _) => former_role.ok_or(TokenError::Missing("role")),
    }
}

impl TokenVerifier {
    /// From one of the cluster file's keys; `None` if that is no Ed25519 public key.
    pub fn new(token_key: &str) -> Option<Self> {
        let key = BASE64_URL_SAFE_NO_PAD.decode(token_key).ok().filter(|key| key.len() == 32)?;
        Some(Self(DecodingKey::from_ed_der(&key)))
    }

    /// The claims of a good token.
    pub fn verify(&self, token: &str) -> Result<Claims, TokenError> {
        let jwt = Jwt::parse(token)?;
        match jwt.body.has_audience()? {
            true => Err(TokenError::UnknownIssuer),
            false => Some(self.check(&jwt)?)
                .filter(|it| !it.time_left().is_zero())
                .ok_or(TokenError::Expired),
        }
    }

    fn check(&self, jwt: &Jwt) -> Result<Claims, TokenError> {
        if jwt.header.alg != "EdDSA" {
            return Err(TokenError::Algorithm(
                "EdDSA, unless it has an outside issuer's iss and aud",
            ));
        } else if !jwt.is_signed_by(&self.0, Algorithm::EdDSA) {
            return Err(TokenError::Foreign);
        }
        jwt.body.claims(jwt.body.role()?.ok_or(TokenError::Missing("role"))?, jwt.body.home()?)
    }
}
