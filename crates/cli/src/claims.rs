//! The option `--claim NAME=VALUE`.

use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use driftwood::flow::{Claims, closest};
use driftwood_client::api::RelationSchema;
use serde_json::{Map, Value};

/// One claim. Its value is text, unless it starts as a JSON list, object or string does.
#[derive(Clone)]
pub struct ClaimOption {
    name: String,
    value: Value,
}

impl FromStr for ClaimOption {
    type Err = Error;

    fn from_str(option: &str) -> Result<Self> {
        let (name, value) = (option.split_once('=').filter(|(name, _)| !name.is_empty()))
            .context("write NAME=VALUE, such as game=chess")?;
        ensure!(
            !Claims::RESERVED.contains(&name) && !["sub", "iss", "aud"].contains(&name),
            "`{name}` has a meaning of its own in a token; give the claim another name"
        );
        let value = match value.starts_with(['[', '{', '"']) {
            true => serde_json::from_str(value).with_context(|| {
                format!(r#"the value is not JSON; write a list as {name}='["red","blue"]'"#)
            })?,
            false => value.into(),
        };
        Ok(Self { name: name.into(), value })
    }
}

impl ClaimOption {
    /// The claims of `subject` that `options` give.
    pub fn gather(subject: &str, options: Vec<Self>) -> Result<Claims> {
        let mut named = Map::new();
        for Self { name, value } in options {
            ensure!(
                named.insert(name.clone(), value).is_none(),
                r#"the claim `{name}` is given twice; write a list as {name}='["red","blue"]'"#
            );
        }
        Ok(Claims::from_json(subject, named))
    }
}

/// Whose slice of a view is asked for.
#[derive(clap::Args)]
pub struct ReaderOptions {
    /// Answer as for a token of this subject. Needs the role operator.
    #[arg(long, value_name = "SUBJECT")]
    subject: Option<String>,
    /// Answer as for a token with this claim. Repeat it for more. Needs the role operator.
    #[arg(long = "claim", value_name = "NAME=VALUE")]
    claims: Vec<ClaimOption>,
}

impl ReaderOptions {
    /// Warns of each given claim that `relation` does not read, since a misspelt one selects no rows.
    pub fn warn_of_unread_claims(&self, RelationSchema { name, sliced_by, .. }: &RelationSchema) {
        // Each is SQL, such as `auth.jwt()->'app'->>'game'`, whose first literal names the claim.
        let read = Vec::from_iter(sliced_by.iter().filter_map(|sql| sql.split('\'').nth(1)));
        let given = self.claims.iter().map(|option| option.name.as_str());
        for claim in given.filter(|claim| !read.contains(claim)) {
            let advice = match closest(claim, &read) {
                Some(guess) => format!("did you mean `{guess}`?"),
                None if sliced_by.is_empty() => "it is not sliced, so all its rows are read".into(),
                None => format!("it is sliced by {}", sliced_by.join(" and ")),
            };
            eprintln!("warning: {name} does not read the claim `{claim}`; {advice}");
        }
    }

    /// The `claims` of a request, if any option is given.
    pub fn to_json(&self) -> Result<Option<Map<String, Value>>> {
        let claims = ClaimOption::gather("", self.claims.clone())?;
        let mut json = claims.named().cloned().unwrap_or_default();
        json.extend(self.subject.clone().map(|subject| ("sub".into(), subject.into())));
        Ok((!json.is_empty()).then_some(json))
    }
}
